//! Reads: through the cache under a lease, and otherwise from the servers.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use epochfs_data_client::{DataError, ReadResult, Reader, split_into_requests};
use epochfs_map::Layout;
use epochfs_protocol::metadata::{Lease, LeaseDemand};
use epochfs_runtime::record_coverage;
use futures::{StreamExt, TryStreamExt, stream};

use super::Inode;
use crate::Error;
use crate::extent_map::{ExtentMap, get_total_length, slice_chunks};
use crate::read_ahead::ReadPlan;

/// Upper limit of the requests that one uncached read has in flight.
const MAX_CONCURRENT_REQUEST_COUNT: usize = 16;

/// Removes a read's overlay from the write buffer, also if the read is cancelled.
struct OverlayGuard<'a> {
    inode: &'a Inode,
    read_index: u64,
}

impl OverlayGuard<'_> {
    /// Returns the overlay, and the size that includes its writes.
    fn take_overlay(&self) -> (ExtentMap, u64) {
        let mut state = self.inode.state.lock();
        (state.buffer.finish_read(self.read_index), state.size.bounds.get_size())
    }
}

impl Drop for OverlayGuard<'_> {
    fn drop(&mut self) {
        self.take_overlay();
    }
}

impl Inode {
    /// Returns the bytes of `range` that lie before the end of the file. `range` is not empty.
    pub async fn read(self: &Arc<Self>, range: Range<u64>, plan: &ReadPlan) -> Result<Vec<Bytes>, Error> {
        let _lease_guard = self.lock_lease_shared(LeaseDemand::Read).await?;
        if self.get_lease() == Lease::Uncached {
            return self.read_uncached(range).await;
        }
        self.session.wait_valid().await?;
        // One write can replace bytes and extend the file, so each size is taken together with the buffered data.
        let (contents, size, overlay_guard) = {
            let mut state = self.state.lock();
            let (contents, size) = (state.size.bounds.contents, state.size.bounds.get_size());
            if size <= range.start {
                return Ok(Vec::new());
            }
            let mut result = state.buffer.begin_read(range.start..range.end.min(size));
            if let Err(read_index) = result
                && size < range.end
            {
                state.buffer.finish_read(read_index);
                result = state.buffer.begin_read(range.clone());
            }
            match result {
                Ok(unsaved_chunks) => return Ok(unsaved_chunks),
                Err(read_index) => (contents, size, OverlayGuard { inode: self, read_index }),
            }
        };
        let (requested_end, range) = (range.end, range.start..range.end.min(size));
        let mut extents = match self.read_cached(contents.layout, size, &range, plan).await {
            Ok(extents) => extents,
            // The cache widens its requests, and a group that has lost data refuses the bytes around a rewritten range.
            Err(Error::Data(DataError::Unreadable)) => self.read_exact_range(contents.layout, &range).await?,
            // The cache may have held the error of an earlier read.
            Err(_) => self.read_cached(contents.layout, size, &range, &ReadPlan::default()).await?,
        };
        let (overlay, new_size) = overlay_guard.take_overlay();
        let end = new_size.clamp(range.end, requested_end);
        if end > range.end {
            record_coverage("read: extended by a concurrent write");
            extents.insert_extent(range.end, vec![0; (end - range.end) as usize].into());
        }
        extents.insert_from(&overlay, &(range.start..end));
        Ok(extents.into_chunks())
    }

    pub(super) fn get_reader(&self) -> Reader {
        let is_saved = self.get_lease() >= Lease::Read && self.is_clean();
        let saved_generation = is_saved.then(|| self.get_known_size().0.generation);
        let observed_size = if self.get_lease() == Lease::Uncached { self.get_latest_size() } else { 0 };
        let is_high_priority = self.state.lock().size.is_high_priority();
        Reader {
            session_id: Some(self.session.id),
            saved_generation,
            ignores_range_locks: false,
            observed_size,
            is_high_priority,
        }
    }

    async fn read_cached(
        &self,
        layout: Layout,
        size: u64,
        range: &Range<u64>,
        plan: &ReadPlan,
    ) -> Result<ExtentMap, Error> {
        let mut extents = ExtentMap::default();
        for (offset, fetch) in self.start_fetches(layout, size, range, plan) {
            let chunks = fetch.await.inspect_err(|_| self.discard_cached_data())?;
            extents.insert_chunks(offset, &chunks, range);
        }
        Ok(extents)
    }

    async fn read_exact_range(&self, layout: Layout, range: &Range<u64>) -> Result<ExtentMap, Error> {
        let results = self.read_pieces(layout, range.clone()).await?;
        let mut extents = ExtentMap::default();
        extents.insert_chunks(
            range.start,
            &Vec::from_iter(results.into_iter().flat_map(|result| result.chunks)),
            range,
        );
        Ok(extents)
    }

    /// Reads while other clients may write, extend or shrink the file.
    ///
    /// A hole counts as zeros only if the file was known to extend beyond it *before* the read, and at the read's epoch.
    /// Otherwise a write that lands between the read and the size query, or a lost write, would appear as zeros.
    async fn read_uncached(self: &Arc<Self>, range: Range<u64>) -> Result<Vec<Bytes>, Error> {
        let storage = &self.session.resources.storage;
        let (mut queried_size, mut may_probe) = (None, true);
        loop {
            self.session.check_active()?;
            // A size includes this client's buffered writes, also those that returned during an earlier attempt.
            self.publish_shared_writes().await;
            let bounds = self.state.lock().size.bounds;
            let contents = bounds.contents;
            let current_size = queried_size.filter(|(queried, _)| *queried == contents).map(|(_, size)| size);
            // The probe of one request beyond the size spares a growing file the size query. It also gets the rest of a
            // write that has replaced the last bytes and extended the file.
            let probe_start = current_size.unwrap_or(bounds.get_latest_size()).max(range.start);
            let probe = split_into_requests(contents.layout, probe_start..range.end).next();
            let end = current_size.filter(|_| !may_probe).or(probe.map(|probe| probe.end));
            let end = end.map_or(range.end, |end| end.min(range.end));
            let results = match self.read_pieces(contents.layout, range.start..end).await {
                // The unreadable part may lie beyond the end of the file: a group that has lost data refuses holes.
                Err(Error::Data(DataError::Unreadable)) if may_probe || current_size.is_none() => {
                    record_coverage("read: retried within the current size");
                    (queried_size, may_probe) = (Some(self.resolve_size().await?), false);
                    continue;
                }
                result => result?,
            };
            let is_shrunk = results.iter().any(|result| result.generation > contents.generation);
            let valid_end = get_valid_end(range.start, bounds.get_confirmed_size(storage.get_epoch()), &results);
            let chunks = Vec::from_iter(results.into_iter().flat_map(|result| result.chunks));
            if is_shrunk {
                record_coverage("read: retried after a truncation");
            } else if valid_end == range.end || current_size.is_some_and(|size| size.max(range.start) == valid_end) {
                return Ok(slice_chunks(range.start, &chunks, &(range.start..valid_end)));
            }
            let (new_contents, size) = *queried_size.insert(self.resolve_size().await?);
            // Data beyond `current_size` was written during this call, so a further attempt could meet the next write.
            if !is_shrunk && new_contents == contents && current_size.map_or(size, |old| old.min(size)) <= valid_end {
                return Ok(slice_chunks(range.start, &chunks, &(range.start..size.min(valid_end))));
            }
        }
    }

    async fn read_pieces(&self, layout: Layout, range: Range<u64>) -> Result<Vec<ReadResult>, Error> {
        let reader = self.get_reader();
        let read_piece = |piece| self.session.resources.storage.read(layout, piece, reader);
        let reads = stream::iter(split_into_requests(layout, range)).map(read_piece);
        self.session.observe_result(reads.buffered(MAX_CONCURRENT_REQUEST_COUNT).try_collect().await)
    }
}

/// Returns the offset up to which `results`, which start at `offset`, hold file data or holes inside the file.
fn get_valid_end(mut offset: u64, known_size: u64, results: &[ReadResult]) -> u64 {
    for result in results {
        let piece_end = offset + get_total_length(&result.chunks);
        offset = result.data_end_offset.max(known_size).clamp(offset, piece_end);
        if offset < piece_end {
            break;
        }
    }
    offset
}

#[cfg(test)]
mod tests {
    use epochfs_types::Generation;

    use super::*;

    #[test]
    fn hole_beyond_the_known_size_ends_the_valid_bytes() {
        let build_result = |data_end_offset| ReadResult {
            chunks: vec![vec![0; 10].into()],
            is_coded: false,
            data_end_offset,
            stored_bytes: 0,
            generation: Generation(0),
        };
        let results = [110, 115, 130].map(build_result);
        let valid_ends = [0, 117, 120, 500].map(|known_size| get_valid_end(100, known_size, &results));
        assert_eq!(valid_ends, [115, 117, 130, 130]);
    }
}

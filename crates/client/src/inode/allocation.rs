//! Reserves a file's space, and tracks the writes that release it.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use epochfs_data_client::{DataError, split_into_requests};
use epochfs_protocol::metadata::{
    Allocate, Contents, GetStatistics, MAX_STORED_RANGE_COUNT, MetadataError, Operation, WrittenRanges,
};
use epochfs_types::FeatureVersion;
use futures::{StreamExt, stream};
use rangemap::RangeSet;

use super::Inode;
use super::seek::MAX_CONCURRENT_REQUEST_COUNT;
use crate::Error;
use crate::call_token::run_until_withdrawn;
use crate::session::retry_while_credits_are_held;

/// Beyond this number of ranges, only their span is kept.
const MAX_TRACKED_RANGE_COUNT: usize = 1024;
/// Upper limit of the requests with which an allocation looks for existing data. It reserves the rest of its range.
const MAX_PROBE_COUNT: usize = 1 << 20;
/// Upper limit of the probed ranges that one search splits because they have both data and holes.
const MAX_SPLIT_COUNT: usize = 1024;

/// The offsets that a client has written since all of its changes were last committed.
#[derive(Debug, Default)]
pub(super) struct WriteTracker {
    contents: Option<Contents>,
    /// The latest run of consecutive writes, which costs them no tree operation. `ranges` does not have it yet.
    run: Range<u64>,
    ranges: RangeSet<u64>,
    /// The span of the ranges that have exceeded [`MAX_TRACKED_RANGE_COUNT`].
    dropped_span: Option<Range<u64>>,
}

fn compute_span(ranges: impl Iterator<Item = Range<u64>>) -> Option<Range<u64>> {
    ranges.reduce(|span, range| span.start.min(range.start)..span.end.max(range.end))
}

impl WriteTracker {
    pub fn record_write(&mut self, contents: Contents, range: Range<u64>) {
        if self.contents != Some(contents) {
            *self = Self { contents: Some(contents), ..Self::default() };
        }
        if range.start != self.run.end {
            self.finish_run();
            self.run.start = range.start;
        }
        self.run.end = range.end;
    }

    /// Keeps a later commit from releasing the space that an allocation reserves after a hole punch.
    pub fn record_hole(&mut self, range: Range<u64>) {
        self.finish_run();
        if !range.is_empty() {
            self.ranges.remove(range);
        }
    }

    fn finish_run(&mut self) {
        self.ranges.extend(Some(std::mem::take(&mut self.run)).filter(|run| !run.is_empty()));
        if self.ranges.len() > MAX_TRACKED_RANGE_COUNT {
            let ranges = std::mem::take(&mut self.ranges);
            self.dropped_span = compute_span(ranges.into_iter().chain(self.dropped_span.take()));
        }
    }

    /// Returns the writes to `contents` for a commit, of which the longest ranges are exact.
    pub fn summarize_writes(&self, contents: Contents) -> WrittenRanges {
        if self.contents != Some(contents) {
            return WrittenRanges::default();
        }
        let mut ranges = self.ranges.clone();
        ranges.extend(Some(self.run.clone()).filter(|run| !run.is_empty()));
        let mut ranges = Vec::from_iter(ranges);
        ranges.sort_by_key(|range| Reverse(range.end - range.start));
        let (mut ranges, get_offsets) = (ranges.into_iter(), |range: Range<u64>| (range.start, range.end));
        WrittenRanges {
            exact_ranges: std::array::from_fn(|_| ranges.next().map(get_offsets).unwrap_or_default()),
            remaining_span: compute_span(ranges.chain(self.dropped_span.clone())).map(get_offsets),
        }
    }
}

impl Inode {
    fn has_allocations(&self) -> bool {
        *self.session.feature_version.lock() >= FeatureVersion::V4
    }

    /// Reserves the space of `range`, with `is_zeroed` also that of its data. Before feature version 4 it only compares
    /// the growth with the free space, and returns false.
    pub async fn reserve_space(self: &Arc<Self>, range: Range<u64>, is_zeroed: bool) -> Result<bool, Error> {
        if !self.has_allocations() {
            let capacity = run_until_withdrawn(self.session.call_metadata(&GetStatistics)).await??.capacity;
            let growth_bytes = range.end.saturating_sub(range.start.max(self.get_latest_size()));
            return if growth_bytes <= capacity.available_bytes {
                Ok(false)
            } else {
                Err(MetadataError::NoSpace.into())
            };
        }
        // Version 4 has no `is_zeroed`, and would reserve nothing for the data.
        let needs_probes = !is_zeroed || *self.session.feature_version.lock() >= FeatureVersion::V5;
        if needs_probes && is_zeroed {
            // The probes miss buffered writes, which would then count twice.
            run_until_withdrawn(self.save_writes()).await?;
        }
        let (data_id, is_zeroed) = (self.get_layout().data_id, is_zeroed && needs_probes);
        let mut request = Allocate {
            inode_id: self.id,
            range: range.clone(),
            stored_ranges: Vec::new(),
            data_id,
            grant: None,
            is_zeroed,
        };
        // The span of the file's allocations usually has no gap, so a range within it needs no probes.
        let is_within_span = self.get_known_attributes().is_some_and(|known| {
            known.allocation.start_offset <= range.start && range.end <= known.allocation.end_offset
        });
        if is_within_span || !needs_probes {
            match self.send_allocation(request.clone()).await {
                Err(Error::Metadata(MetadataError::NoSpace | MetadataError::QuotaExceeded)) if needs_probes => {}
                result => return result.map(|()| true),
            }
        }
        request.stored_ranges = run_until_withdrawn(self.list_stored_ranges(range)).await?;
        self.send_allocation(request).await.map(|()| true)
    }

    async fn send_allocation(&self, request: Allocate) -> Result<(), Error> {
        if !request.range.is_empty() {
            self.state.lock().size.has_allocated = true;
            let operation = Operation::Allocate(Box::new(request));
            retry_while_credits_are_held(|| self.session.send_mutation(operation.clone())).await?;
        }
        Ok(())
    }

    /// Makes `range` read as zeros, and keeps the space that [`Self::reserve_space`] has reserved with `is_zeroed`.
    pub async fn zero_reserved_range(self: &Arc<Self>, range: Range<u64>) -> Result<(), Error> {
        self.state.lock().size.writes.record_hole(range.clone());
        self.punch_hole(range.clone()).await?;
        if *self.session.feature_version.lock() < FeatureVersion::V5 {
            return Ok(());
        }
        // Writes from before the punch can have been committed since the reservation, and have ended parts of it.
        let (data_id, stored_ranges) = (self.get_layout().data_id, Vec::new());
        let request = Allocate { inode_id: self.id, range, stored_ranges, data_id, grant: None, is_zeroed: true };
        match self.send_allocation(request).await {
            // Those parts stay allocated like written ones, whose writes are admitted too.
            Err(Error::Metadata(MetadataError::NoSpace | MetadataError::QuotaExceeded)) => Ok(()),
            result => result,
        }
    }

    /// Returns parts of `range` that have data. An omitted part is reserved without need until it is written again.
    async fn list_stored_ranges(&self, range: Range<u64>) -> Vec<Range<u64>> {
        let Some(known) = self.get_known_attributes() else { return Vec::new() };
        let range = range.start..range.end.min(self.get_latest_size());
        if range.is_empty() || known.allocated_bytes == 0 && !self.state.lock().size.has_written() {
            return Vec::new();
        }
        let stored_ranges = self.probe_stored_ranges(range).await.0;
        stored_ranges.into_iter().take(MAX_STORED_RANGE_COUNT).collect()
    }

    /// Returns parts of `range` that have saved data, and the error of a probe that has failed.
    pub(super) async fn probe_stored_ranges(&self, range: Range<u64>) -> (RangeSet<u64>, Option<DataError>) {
        let (layout, reader) = (self.get_layout(), self.get_reader());
        let probe_piece = async |piece: Range<u64>| {
            (piece.start, self.session.resources.storage.probe_range(layout, piece, reader).await)
        };
        let mut pieces = Vec::from_iter(split_into_requests(layout, range).take(MAX_PROBE_COUNT));
        let (mut stored_ranges, mut last_error, mut split_count) = (RangeSet::new(), None, 0);
        while !pieces.is_empty() {
            let probes = stream::iter(std::mem::take(&mut pieces)).map(probe_piece);
            let mut probes = probes.buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT);
            while let Some((start, result)) = probes.next().await {
                match result.map(|probe| probe.data_end_offset - probe.stored_bytes..probe.data_end_offset) {
                    Err(error) => last_error = Some(error),
                    Ok(tail) if tail.is_empty() => {}
                    Ok(tail) if tail.start == start => stored_ranges.insert(tail),
                    // If the data is contiguous, it is all in `tail`.
                    Ok(tail) if split_count < MAX_SPLIT_COUNT => {
                        split_count += 1;
                        pieces.extend([start..tail.start, tail]);
                    }
                    Ok(_) => {}
                }
            }
        }
        (stored_ranges, last_error)
    }

    /// Releases the reserved space of `range`.
    pub async fn release_space(&self, range: Range<u64>) -> Result<(), Error> {
        if self.has_allocations() && !range.is_empty() {
            self.state.lock().size.writes.record_hole(range.clone());
            self.session.send_mutation(Operation::Deallocate { inode_id: self.id, range }).await?;
        }
        Ok(())
    }

    /// Returns whether the file is known to have, or this client has made, an allocation that may end after `offset`.
    pub fn may_have_allocation_after(&self, offset: u64) -> bool {
        let size = &self.state.lock().size;
        size.has_allocated || size.get_attributes().is_some_and(|known| known.allocation.end_offset > offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::inode::size_bounds::tests::build_contents;

    fn summarize_writes(ranges: impl IntoIterator<Item = Range<u64>>) -> WrittenRanges {
        let mut tracker = WriteTracker::default();
        tracker.record_write(build_contents(0), 900..1000);
        ranges.into_iter().for_each(|range| tracker.record_write(build_contents(1), range));
        tracker.summarize_writes(build_contents(1))
    }

    #[test]
    fn repeated_writes_and_earlier_contents_do_not_count() {
        let expected = WrittenRanges { exact_ranges: [(20, 40), (0, 10), (0, 0)], remaining_span: None };
        assert_eq!(summarize_writes([0..10, 20..30, 30..40, 0..10, 5..8]), expected);
    }

    #[test]
    fn longest_ranges_are_exact_and_the_span_contains_all_others() {
        let strided_ranges = |count| (0..count).map(|index| 10 * index..10 * index + 4);
        let expected = WrittenRanges { exact_ranges: [(50, 64), (0, 4), (10, 14)], remaining_span: Some((20, 94)) };
        assert_eq!(summarize_writes(strided_ranges(10).chain(std::iter::once(54..60))), expected);
        assert_eq!(summarize_writes(strided_ranges(5000)).remaining_span, Some((0, 49_994)));
    }
}

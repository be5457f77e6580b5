//! The requests that fill the read cache.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use epochfs_data_client::{Reader, get_request_window, split_into_requests};
use epochfs_map::Layout;
use epochfs_runtime::start_task;
use epochfs_types::{BLOCK_SIZE_BYTES, MAX_EXTENT_BYTES};
use futures::FutureExt;
use futures::future::{self, BoxFuture, Shared};

use super::{Inode, split_range};
use crate::extent_map::get_total_length;
use crate::read_ahead::{PREFETCH_UNIT_BYTES, ReadPlan};
use crate::read_cache::{Entries, Fetch, LocationFetch};

/// Cached ranges are aligned to this, so that tiny reads do not each need a request.
const CACHE_ALIGNMENT_BYTES: u64 = 4096;

/// What the fetches of one read have in common.
#[derive(Clone, Copy)]
struct FetchSettings {
    layout: Layout,
    size: u64,
    reader: Reader,
    /// Upper limit of the length of a fetch.
    unit_bytes: u64,
}

/// The numbers of bytes before and after a range that lie in the same coded ranges as its first and its last byte.
#[derive(Clone, Copy, Default)]
struct Margins(u64, u64);

impl Margins {
    /// Adds the bytes that the holders send anyway, because a checksum covers them together with bytes of `range`.
    ///
    /// The rest of a block belongs to the write of another mount, and would need requests to other holders.
    fn widen_range(self, range: &Range<u64>) -> Range<u64> {
        let blocks = align_range(range, BLOCK_SIZE_BYTES);
        blocks.start.max(range.start.saturating_sub(self.0))..blocks.end.min(range.end + self.1)
    }
}

/// Returns a future whose first poll starts `request` as a task.
fn share_request<T: Clone + Send + Sync + 'static>(
    request: impl Future<Output = T> + Send + 'static,
) -> Shared<BoxFuture<'static, T>> {
    future::lazy(move |_| start_task(request)).flatten().boxed().shared()
}

fn align_range(range: &Range<u64>, alignment_bytes: u64) -> Range<u64> {
    range.start - range.start % alignment_bytes..range.end.next_multiple_of(alignment_bytes)
}

/// Copies a short result, which could keep a larger receive buffer for as long as it is cached.
fn release_shared_buffers(chunks: Vec<Bytes>) -> Arc<[Bytes]> {
    if get_total_length(&chunks) < BLOCK_SIZE_BYTES { Arc::new([chunks.concat().into()]) } else { chunks.into() }
}

impl Inode {
    /// Requests what the cache lacks of `range` and of the read-ahead window, and returns the entries of `range`.
    pub(super) fn start_fetches(
        &self,
        layout: Layout,
        size: u64,
        range: &Range<u64>,
        plan: &ReadPlan,
    ) -> Vec<(u64, Fetch)> {
        let mut window = range.start..range.end.max(plan.prefetch_end.min(size));
        // The members of a group send the parts of a long request in parallel.
        let mut settings = FetchSettings { layout, size, reader: self.get_reader(), unit_bytes: PREFETCH_UNIT_BYTES };
        if self.should_fetch_whole_extents(range, &window) {
            (window.end, settings.unit_bytes) = (get_request_window(layout, window.end - 1).end, MAX_EXTENT_BYTES);
        }
        let is_coded = self.was_last_read_coded.load(Relaxed);
        if is_coded && window == *range {
            // Each further request would divide a fragment, whose holder then reads one block twice.
            settings.unit_bytes = MAX_EXTENT_BYTES;
        }
        // The first and the last block of a record can also belong to those of the other ranks on this client.
        let shared_record = plan.previous_record.as_ref().filter(|_| is_coded && self.has_several_files());
        let (cache, tag) = (&self.session.resources.read_cache, self.get_cache_tag());
        let mut entries = cache.lock_file(self.id, tag);
        let aligned_window = match is_coded {
            true => self.find_margins(&window).widen_range(&window),
            false => align_range(&window, CACHE_ALIGNMENT_BYTES),
        };
        let mut gaps = entries.list_gaps(self.id, aligned_window.start..aligned_window.end.min(size));
        // The alignment only widens a request that is needed anyway.
        gaps.retain(|gap| gap.start < window.end && gap.end > window.start);
        let mut new_fetches = self.fill_gaps(&mut entries, settings, gaps);
        // The descriptors of later records are unknown. In a strided layout, each has the same position in its coded range.
        let record_margins = shared_record.map(|record| self.find_margins(record)).unwrap_or_default();
        for record in plan.records.iter().filter(|record| record.start < size) {
            let record = record_margins.widen_range(record);
            let gaps = entries.list_gaps(self.id, record.start..record.end.min(size));
            new_fetches.extend(self.fill_gaps(&mut entries, settings, gaps));
        }
        let fetches = entries.use_range(self.id, range.clone());
        if let Some(start_offset) = plan.consumed_offset.filter(|_| shared_record.is_none()) {
            cache.evict_consumed(&mut entries, self.id, start_offset..range.end);
        }
        entries.set_tag(self.id, tag);
        entries.evict_excess();
        let next_offset = get_request_window(layout, window.end - 1).end;
        let is_stream = window.end - range.end >= PREFETCH_UNIT_BYTES && next_offset < size && !new_fetches.is_empty();
        let next_locations = (is_stream && self.was_last_read_coded.load(Relaxed))
            .then(|| self.find_or_insert_locations(settings, &(next_offset..next_offset + 1)));
        drop(entries);
        new_fetches.into_iter().for_each(|fetch| drop(fetch.now_or_never()));
        next_locations.and_then(FutureExt::now_or_never);
        fetches
    }

    /// Returns the margins of `range`, as far as the cached descriptors show them.
    fn find_margins(&self, range: &Range<u64>) -> Margins {
        let mut entries = self.session.resources.read_cache.lock_locations();
        let mut find_coded_range =
            |offset: u64| entries.use_range(self.id, offset..offset + 1).pop()?.1.peek()?.find_range(offset);
        Margins(
            find_coded_range(range.start).map_or(0, |coded_range| range.start - coded_range.start),
            find_coded_range(range.end - 1).map_or(0, |coded_range| coded_range.end - range.end),
        )
    }

    /// Returns whether a read of `range`, with the read-ahead `window`, belongs to a stream that may need parity.
    ///
    /// Decoding one fragment reads as many bytes as decoding its whole extent.
    fn should_fetch_whole_extents(&self, range: &Range<u64>, window: &Range<u64>) -> bool {
        let resources = &self.session.resources;
        let may_be_coded = range.start == 0 || self.was_last_read_coded.load(Relaxed);
        window.end - window.start >= PREFETCH_UNIT_BYTES
            && (range.start == 0 || window.end > range.end)
            && resources.read_cache.get_max_window_bytes() >= MAX_EXTENT_BYTES
            && (resources.storage.has_recently_decoded() || (may_be_coded && resources.storage.has_down_server()))
    }

    /// Returns the new entries, which have not been started.
    fn fill_gaps(&self, entries: &mut Entries<Fetch>, settings: FetchSettings, gaps: Vec<Range<u64>>) -> Vec<Fetch> {
        let insert_fetch = |piece: Range<u64>| {
            let fetch = self.create_fetch(settings, piece.clone());
            entries.insert_entry(self.id, piece, fetch.clone());
            fetch
        };
        let requests = gaps.into_iter().flat_map(|gap| split_into_requests(settings.layout, gap));
        requests.flat_map(|request| split_range(request, settings.unit_bytes)).map(insert_fetch).collect()
    }

    /// The cache's entries must stay locked until they have the result, so that an invalidation finds it.
    fn create_fetch(&self, settings: FetchSettings, range: Range<u64>) -> Fetch {
        let (session, was_last_read_coded) = (self.session.clone(), self.was_last_read_coded.clone());
        let locations = was_last_read_coded.load(Relaxed).then(|| self.find_or_insert_locations(settings, &range));
        share_request(async move {
            let (storage, FetchSettings { layout, reader, .. }) = (&session.resources.storage, settings);
            if let Some(locations) = locations
                && let Some(chunks) = storage
                    .with_priority(reader.is_high_priority)
                    .read_located(&*locations.await, &range, reader.session_id)
                    .await
            {
                return Ok(release_shared_buffers(chunks));
            }
            let result = session.observe_result(storage.read(layout, range, reader).await)?;
            was_last_read_coded.store(result.is_coded, Relaxed);
            Ok(release_shared_buffers(result.chunks))
        })
    }

    /// Returns the coded extents around `range`. They spare the later reads there the round trip to a member.
    fn find_or_insert_locations(&self, settings: FetchSettings, range: &Range<u64>) -> LocationFetch {
        let FetchSettings { layout, size, reader, .. } = settings;
        let mut entries = self.session.resources.read_cache.lock_locations();
        if entries.list_gaps(self.id, range.clone()).is_empty()
            && let Some((_, locations)) = entries.use_range(self.id, range.clone()).pop()
        {
            return locations;
        }
        let (session, Range { start, end }) = (self.session.clone(), get_request_window(layout, range.start));
        let locations = share_request(async move {
            Arc::new(session.resources.storage.locate_coded_extents(layout, start..end.min(size), reader).await)
        });
        entries.invalidate_range(self.id, start..end);
        entries.insert_entry(self.id, start..end.min(size), locations.clone());
        entries.evict_excess();
        locations
    }
}

//! Reads that go directly to holders, because the reader already has the descriptors.

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use epochfs_map::Layout;
use epochfs_protocol::coding::CodedExtent;
use epochfs_runtime::record_coverage;
use epochfs_types::SessionId;

use super::selection::sort_pieces;
use super::{ReadTarget, Reader};
use crate::StorageClient;

/// The coded extents of a range at one point in time.
///
/// Fragments outlive a partial overwrite, so this is valid only for as long as a copy of the range's bytes would be.
pub struct CodedLocations {
    extents: Vec<CodedExtent>,
    has_failed: AtomicBool,
}

impl CodedLocations {
    /// Returns the contiguous bytes of one extent that contain `offset`.
    pub fn find_range(&self, offset: u64) -> Option<Range<u64>> {
        self.extents.iter().flat_map(|extent| &extent.ranges).find(|range| range.contains(&offset)).cloned()
    }

    /// Returns the parts of the extents that lie in `range`, if they cover all of it.
    fn select_extents(&self, range: &Range<u64>) -> Option<Vec<CodedExtent>> {
        let clip_extent = |CodedExtent { version, descriptor, ranges }: &CodedExtent| {
            let clipped_ranges = ranges.iter().map(|part| part.start.max(range.start)..part.end.min(range.end));
            let ranges = Vec::from_iter(clipped_ranges.filter(|part| !part.is_empty()));
            (!ranges.is_empty()).then(|| CodedExtent { version: *version, descriptor: descriptor.clone(), ranges })
        };
        let extents = Vec::from_iter(self.extents.iter().filter_map(clip_extent));
        let byte_count: u64 = extents.iter().flat_map(|extent| &extent.ranges).map(|part| part.end - part.start).sum();
        (byte_count == range.end - range.start && !self.has_failed.load(Relaxed)).then_some(extents)
    }
}

impl StorageClient {
    /// Asks the members once for the coded extents of `range`, which one request must cover. A failure yields none.
    pub async fn locate_coded_extents(&self, layout: Layout, range: Range<u64>, reader: Reader) -> CodedLocations {
        let target = ReadTarget { omit_payload: true, ..ReadTarget::new(layout, range, reader) };
        let extents = self
            .with_priority(reader.is_high_priority)
            .select_extents(target)
            .await
            .1
            .map(|selection| selection.response.coded_extents);
        CodedLocations { extents: extents.unwrap_or_default(), has_failed: AtomicBool::new(false) }
    }

    /// Returns the chunks of `range`, or `None` if the caller must use [`Self::read`] for all of it.
    pub async fn read_located(
        &self,
        locations: &CodedLocations,
        range: &Range<u64>,
        session_id: Option<SessionId>,
    ) -> Option<Vec<Bytes>> {
        let Ok(pieces) = self.read_coded_extents(&locations.select_extents(range)?, session_id).await else {
            record_coverage("coded read: cached descriptor failed");
            locations.has_failed.store(true, Relaxed);
            return None;
        };
        record_coverage("coded read: cached descriptor used");
        self.update_statistics(|statistics| statistics.read_bytes += range.end - range.start);
        Some(sort_pieces(pieces))
    }
}

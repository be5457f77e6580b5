//! Stored extents and the locations of their payloads.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{self, AtomicU64};

use bytes::Bytes;
use epochfs_runtime::{record_coverage, run_blocking};
use epochfs_types::{
    BLOCK_SIZE_BYTES, Checksums, Extent, ExtentKind, MAX_EXTENT_BYTES, MAX_FILE_SIZE_BYTES, Version, compute_checksums,
};
use parking_lot::Mutex;

use crate::StoreError;
use crate::record::{ExtentRecord, LocationRecord};
use crate::segment::{IoMode, Segment, SegmentId};
use crate::stall::OperationKind;

/// An extent to store. A tombstone has no checksums and an empty payload.
#[derive(Clone, Debug)]
pub struct NewExtent {
    /// The version and the byte range.
    pub extent: Extent,
    /// The payload's block checksums, which the caller has verified.
    pub checksums: Checksums,
    /// The data.
    pub payload: Bytes,
}

/// An extent with the bytes to append to a segment, which may extend beyond it as in a [`Location`].
pub(crate) struct UnwrittenExtent {
    pub content: NewExtent,
    pub head_bytes: u16,
}

/// Returns an error unless `length` bytes that start `head_bytes` before `extent` can be its payload.
pub(crate) fn check_extent(extent: &Extent, head_bytes: u16, length: u64, checksum_count: usize) -> Result<(), String> {
    let end_offset = extent.offset.saturating_add(extent.length);
    if extent.version == Version::ZERO || extent.length == 0 || end_offset > MAX_FILE_SIZE_BYTES {
        return Err(format!("{extent:?} has version 0.0, has length 0, or ends beyond {MAX_FILE_SIZE_BYTES}"));
    }
    let head_bytes = u64::from(head_bytes);
    let is_consistent = match extent.kind {
        ExtentKind::Tombstone => length == 0 && checksum_count == 0,
        ExtentKind::Data => {
            head_bytes <= extent.offset % BLOCK_SIZE_BYTES
                && (head_bytes + extent.length..=MAX_EXTENT_BYTES).contains(&length)
                && checksum_count == get_block_indexes(&(extent.offset..extent.offset - head_bytes + length)).count()
        }
    };
    if !is_consistent {
        return Err(format!(
            "{extent:?} does not match a payload of {length} bytes (at most {MAX_EXTENT_BYTES}) with {checksum_count} \
             checksums"
        ));
    }
    Ok(())
}

/// Returns the indexes of the blocks that the file offsets `range` touch.
pub(crate) fn get_block_indexes(range: &Range<u64>) -> Range<u64> {
    range.start / BLOCK_SIZE_BYTES..range.end.div_ceil(BLOCK_SIZE_BYTES)
}

pub(crate) fn intersect_ranges(first: &Range<u64>, second: &Range<u64>) -> Range<u64> {
    first.start.max(second.start)..first.end.min(second.end)
}

/// Checksummed bytes in a segment.
///
/// A checksum cannot be cut, so an extent that was cut within a block keeps the rest of that block's bytes.
#[derive(Clone)]
pub(crate) struct Location {
    pub segment: Arc<Segment>,
    pub segment_offset: u32,
    pub length: u32,
    /// Number of bytes that precede the extent's first byte.
    pub head_bytes: u16,
    pub checksums: Checksums,
}

impl Location {
    /// Returns the location of the blocks that the file offsets `range` touch, given this location's extent offset.
    fn select_blocks(&self, extent_offset: u64, range: &Range<u64>) -> Self {
        let stored_start = extent_offset - u64::from(self.head_bytes);
        let blocks = get_block_indexes(range);
        let selected_range = intersect_ranges(
            &(blocks.start * BLOCK_SIZE_BYTES..blocks.end * BLOCK_SIZE_BYTES),
            &(stored_start..stored_start + u64::from(self.length)),
        );
        let first_block = stored_start / BLOCK_SIZE_BYTES;
        let checksums = &self.checksums[(blocks.start - first_block) as usize..(blocks.end - first_block) as usize];
        Self {
            segment: self.segment.clone(),
            segment_offset: self.segment_offset + (selected_range.start - stored_start) as u32,
            length: (selected_range.end - selected_range.start) as u32,
            head_bytes: (range.start - selected_range.start) as u16,
            checksums: Checksums::from_slice(checksums),
        }
    }

    /// Returns the bytes without verifying them. It may block.
    pub fn read_unverified(&self, mode: IoMode) -> Result<Bytes, StoreError> {
        self.segment.read_bytes(self.segment_offset, self.length as usize, mode)
    }

    /// Verifies the `bytes` of this location, which was selected for `range`, and returns those within `range`.
    fn verify_bytes(&self, bytes: Bytes, range: Range<u64>) -> Result<Bytes, String> {
        if compute_checksums(range.start - u64::from(self.head_bytes), &bytes) != self.checksums {
            let path = self.segment.files.get_path(self.segment.id);
            return Err(format!("checksum mismatch in {path} after byte {}", self.segment_offset));
        }
        let start = usize::from(self.head_bytes);
        Ok(bytes.slice(start..start + (range.end - range.start) as usize))
    }
}

struct Entry {
    extent: Extent,
    /// Bytes that no durable extent supersedes. Only the index uses it, under the group's lock.
    visible_bytes: AtomicU64,
    /// One bit for each block that was read, by block index modulo 64.
    read_blocks: AtomicU64,
    /// `None` for a tombstone. Compaction and repair replace it.
    location: Mutex<Option<Location>>,
}

impl Drop for Entry {
    fn drop(&mut self) {
        if let Some(location) = self.location.get_mut() {
            location.segment.remove_payload(location.length);
        }
    }
}

/// A handle of an extent. Its payload stays readable while the handle exists, even if the extent is removed.
///
/// Handles are compared by their [`Extent`].
#[derive(Clone)]
pub struct StoredExtent(Arc<Entry>);

impl StoredExtent {
    /// Returns the version and the byte range.
    pub fn get_extent(&self) -> Extent {
        self.0.extent
    }

    /// Returns the stored checksum that covers exactly the file offsets `range`, if there is one.
    pub fn find_checksum(&self, range: &Range<u64>) -> Option<u32> {
        let is_within_extent = !range.is_empty() && intersect_ranges(range, &self.0.extent.get_range()) == *range;
        let location = is_within_extent.then(|| self.select_blocks(range)).flatten()?;
        let is_exact = location.checksums.len() == 1 && u64::from(location.length) == range.end - range.start;
        is_exact.then(|| location.checksums[0])
    }

    pub(crate) fn new(extent: Extent, location: Option<Location>) -> Self {
        if let Some(location) = &location {
            location.segment.add_payload(location.length);
        }
        Self(Arc::new(Entry {
            extent,
            visible_bytes: AtomicU64::new(0),
            read_blocks: AtomicU64::new(0),
            location: Mutex::new(location),
        }))
    }

    pub(crate) fn from_record(
        record: &ExtentRecord,
        get_segment: impl FnOnce(SegmentId) -> Result<Arc<Segment>, String>,
    ) -> Result<Self, String> {
        let Some(LocationRecord { segment_id, segment_offset, length, head_bytes, ref checksums }) = record.location
        else {
            return check_extent(&record.extent, 0, 0, 0).map(|()| Self::new(record.extent, None));
        };
        check_extent(&record.extent, head_bytes, length.into(), checksums.len())?;
        segment_offset.checked_add(length).ok_or_else(|| format!("segment_offset {segment_offset} is too large"))?;
        let checksums = Checksums::from_slice(checksums);
        let location = Location { segment: get_segment(segment_id)?, segment_offset, length, head_bytes, checksums };
        Ok(Self::new(record.extent, Some(location)))
    }

    pub(crate) fn to_record(&self) -> ExtentRecord {
        let location = self.get_location().map(|location| LocationRecord {
            segment_id: location.segment.id,
            segment_offset: location.segment_offset,
            length: location.length,
            head_bytes: location.head_bytes,
            checksums: location.checksums,
        });
        ExtentRecord { extent: self.0.extent, location }
    }

    pub(crate) fn get_visible_bytes(&self) -> &AtomicU64 {
        &self.0.visible_bytes
    }

    pub(crate) fn get_location(&self) -> Option<Location> {
        self.0.location.lock().clone()
    }

    pub(crate) fn get_segment_id(&self) -> Option<SegmentId> {
        self.0.location.lock().as_ref().map(|location| location.segment.id)
    }

    /// Exchanges the payloads of two copies of one extent.
    pub(crate) fn swap_location(&self, other: &Self) {
        std::mem::swap(&mut *self.0.location.lock(), &mut *other.0.location.lock());
    }

    /// Returns the fragment with the file offsets `range`, which shares this extent's payload.
    pub(crate) fn create_fragment(&self, range: Range<u64>) -> Self {
        let extent = Extent { offset: range.start, length: range.end - range.start, ..self.0.extent };
        Self::new(extent, self.select_blocks(&range))
    }

    fn select_blocks(&self, range: &Range<u64>) -> Option<Location> {
        self.0.location.lock().as_ref().map(|location| location.select_blocks(self.0.extent.offset, range))
    }

    /// Returns the bytes at the file offsets `range`, after verifying the blocks that they touch.
    pub(crate) async fn read_verified(&self, range: Range<u64>, mode: IoMode) -> Result<Bytes, StoreError> {
        let extent = self.0.extent;
        let is_within_extent = !range.is_empty() && intersect_ranges(&range, &extent.get_range()) == range;
        let Some(location) = is_within_extent.then(|| self.select_blocks(&range)).flatten() else {
            return Err(StoreError::InvalidArgument(format!("offsets {range:?} are not in the payload of {extent:?}")));
        };
        let read_cached = || location.segment.try_read_cached(location.segment_offset, location.length as usize);
        let result = match (mode == IoMode::Buffered).then(read_cached).flatten() {
            Some(bytes) => location.verify_bytes(bytes, range),
            None => {
                let Segment { id, files, .. } = &*location.segment;
                let permit = files.acquire_read_permit(*id).await;
                let operation = files.activity.start_operation(id.directory_index.into(), OperationKind::Read);
                run_blocking(move || {
                    let _guards = (permit, operation);
                    let bytes = location.read_unverified(mode).map_err(|error| error.to_string())?;
                    location.verify_bytes(bytes, range)
                })
                .await
            }
        };
        result
            .map_err(|reason| StoreError::Corrupt { extent, reason })
            .inspect_err(|_| record_coverage("store_corrupt_extent"))
    }

    /// Records a read of the file offsets `range`. Returns whether all of its blocks were read before.
    pub(crate) fn mark_read(&self, range: &Range<u64>) -> bool {
        let mask = get_block_indexes(range)
            .take(u64::BITS as usize)
            .fold(0, |mask, block_index| mask | 1 << (block_index % u64::from(u64::BITS)));
        self.0.read_blocks.fetch_or(mask, atomic::Ordering::Relaxed) & mask == mask
    }
}

impl std::fmt::Debug for StoredExtent {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.extent.fmt(formatter)
    }
}

impl Borrow<Extent> for StoredExtent {
    fn borrow(&self) -> &Extent {
        &self.0.extent
    }
}

impl PartialEq for StoredExtent {
    fn eq(&self, other: &Self) -> bool {
        self.0.extent == other.0.extent
    }
}

impl Eq for StoredExtent {}

impl PartialOrd for StoredExtent {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for StoredExtent {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.extent.cmp(&other.0.extent)
    }
}

//! Stored extents and the locations of their payloads.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{self, AtomicU64};

use bytes::Bytes;
use epochfs_runtime::record_coverage;
use epochfs_types::{
    BLOCK_SIZE_BYTES, Checksums, Descriptor, Extent, ExtentKind, MAX_EXTENT_BYTES, MAX_FILE_SIZE_BYTES, Version,
    compute_checksums,
};
use parking_lot::{Mutex, MutexGuard};

use crate::StoreError;
use crate::directories::stall::OperationKind;
use crate::format::record::{ExtentRecord, LocationRecord, PayloadRecord};
use crate::format::segment::{IoMode, Segment, SegmentFiles, SegmentId};

/// An extent to store.
#[derive(Clone, Debug)]
pub struct NewExtent {
    /// The version and the byte range.
    pub extent: Extent,
    /// It must match the extent's kind.
    pub content: ExtentContent,
}

/// What a member stores for an extent, beside its version and byte range.
#[derive(Clone, Debug)]
pub enum ExtentContent {
    /// Nothing, for a tombstone.
    Zeros,
    /// The bytes themselves.
    Data {
        /// The payload's block checksums, which the caller has verified.
        checksums: Checksums,
        /// The data.
        payload: Bytes,
    },
    /// The descriptor of the whole write. The store reserves the extent's length for its conversion.
    Coded(Arc<Descriptor>),
}

impl NewExtent {
    /// Returns a data extent with the checksums of `payload`.
    pub fn from_payload(extent: Extent, payload: Bytes) -> Self {
        Self { extent, content: ExtentContent::Data { checksums: compute_checksums(extent.offset, &payload), payload } }
    }

    /// Returns the bytes that go into a segment, which may be none.
    pub fn get_payload(&self) -> &Bytes {
        static EMPTY: Bytes = Bytes::new();
        match &self.content {
            ExtentContent::Data { payload, .. } => payload,
            ExtentContent::Zeros | ExtentContent::Coded(_) => &EMPTY,
        }
    }

    pub(crate) fn check_content(&self) -> Result<(), String> {
        match &self.content {
            ExtentContent::Zeros => check_extent(&self.extent, ExtentKind::Tombstone),
            ExtentContent::Data { payload, .. } if payload.len() as u64 != self.extent.length => {
                Err(format!("{:?} has a payload of {} bytes", self.extent, payload.len()))
            }
            ExtentContent::Data { checksums, .. } => {
                check_data_extent(&self.extent, 0, self.extent.length, checksums.len())
            }
            ExtentContent::Coded(descriptor) => check_coded_extent(&self.extent, descriptor),
        }
    }
}

/// Where the bytes of a stored extent are.
#[derive(Clone, Copy, Debug)]
pub enum PayloadLocation<'a> {
    /// Nowhere: the extent is a tombstone.
    Zeros,
    /// In this store. [`crate::Store::read_extent`] returns them.
    Local,
    /// In fragments on the descriptor's holders.
    Coded(&'a Arc<Descriptor>),
}

/// An extent with the bytes to append to a segment, which may extend beyond it as in a [`Location`].
pub(crate) struct UnwrittenExtent {
    pub content: NewExtent,
    pub head_bytes: u16,
}

fn check_extent(extent: &Extent, expected_kind: ExtentKind) -> Result<(), String> {
    let end_offset = extent.offset.saturating_add(extent.length);
    if extent.version == Version::ZERO || extent.length == 0 || end_offset > MAX_FILE_SIZE_BYTES {
        return Err(format!("{extent:?} has version 0.0, has length 0, or ends beyond {MAX_FILE_SIZE_BYTES}"));
    }
    if extent.kind != expected_kind {
        return Err(format!("{extent:?} has the content of kind {expected_kind:?}"));
    }
    Ok(())
}

fn check_coded_extent(extent: &Extent, descriptor: &Descriptor) -> Result<(), String> {
    check_extent(extent, ExtentKind::Coded)?;
    if descriptor.data_id != extent.data_id || descriptor.ranges.find_range(&extent.get_range()).is_none() {
        return Err(format!("{extent:?} is not within a range of its descriptor"));
    }
    Ok(())
}

/// Returns an error unless `length` bytes that start `head_bytes` before `extent` can be its payload.
fn check_data_extent(extent: &Extent, head_bytes: u16, length: u64, checksum_count: usize) -> Result<(), String> {
    check_extent(extent, ExtentKind::Data)?;
    let head_bytes = u64::from(head_bytes);
    let is_consistent = head_bytes <= extent.offset % BLOCK_SIZE_BYTES
        && (head_bytes + extent.length..=MAX_EXTENT_BYTES).contains(&length)
        && checksum_count == get_block_indexes(&(extent.offset..extent.offset - head_bytes + length)).count();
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

/// Returns one bit for each block that `range` touches, by block index modulo 64.
pub(crate) fn get_block_mask(range: &Range<u64>) -> u64 {
    get_block_indexes(range)
        .take(u64::BITS as usize)
        .fold(0, |mask, block_index| mask | 1 << (block_index % u64::from(u64::BITS)))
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
    pub fn select_blocks(&self, extent_offset: u64, range: &Range<u64>) -> Self {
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

    /// Returns whether the bytes have not been synced yet, and are still in memory.
    pub fn is_in_memory(&self) -> bool {
        self.segment.find_unwritten_bytes(self.segment_offset, self.length as usize).is_some()
    }

    /// Returns the bytes without verifying them. It may block.
    pub fn read_unverified(&self, mode: IoMode) -> Result<Bytes, StoreError> {
        self.segment.read_bytes(self.segment_offset, self.length as usize, mode)
    }

    pub fn from_record(
        record: &LocationRecord,
        get_segment: impl FnOnce(SegmentId) -> Result<Arc<Segment>, String>,
    ) -> Result<Self, String> {
        let LocationRecord { segment_id, segment_offset, length, head_bytes, ref checksums } = *record;
        segment_offset.checked_add(length).ok_or_else(|| format!("segment_offset {segment_offset} is too large"))?;
        let checksums = Checksums::from_slice(checksums);
        Ok(Self { segment: get_segment(segment_id)?, segment_offset, length, head_bytes, checksums })
    }

    pub fn to_record(&self) -> LocationRecord {
        let Self { ref segment, segment_offset, length, head_bytes, ref checksums } = *self;
        LocationRecord { segment_id: segment.id, segment_offset, length, head_bytes, checksums: checksums.clone() }
    }

    /// Reads and verifies this location, which was selected for `range`, and returns the bytes within `range`.
    pub async fn read_verified(self, range: Range<u64>, mode: IoMode) -> Result<Bytes, String> {
        self.read_and_check(mode, move |location, bytes| location.verify_bytes(bytes, range)).await
    }

    /// Reads this location, and passes its bytes through `check_bytes` on the thread that has read them.
    pub async fn read_and_check(
        self,
        mode: IoMode,
        check_bytes: impl FnOnce(&Self, Bytes) -> Result<Bytes, String> + Send + 'static,
    ) -> Result<Bytes, String> {
        let read_cached = || self.segment.try_read_cached(self.segment_offset, self.length as usize);
        let read_unsynced = || self.segment.find_unwritten_bytes(self.segment_offset, self.length as usize);
        match if mode == IoMode::Buffered { read_cached() } else { read_unsynced() } {
            Some(bytes) => check_bytes(&self, bytes),
            None => {
                let (directory, path) = (self.segment.directory.clone(), (self.segment.files.clone(), self.segment.id));
                let read = async {
                    let permit = directory.read_permits.clone().acquire_owned().await;
                    let read = move |_: &_, _: &_| {
                        let _permit = permit;
                        let bytes = self.read_unverified(mode).map_err(|error| error.to_string())?;
                        check_bytes(&self, bytes)
                    };
                    directory.run_operation(OperationKind::Read, false, read).await
                };
                tokio::select! {
                    biased;
                    () = directory.wait_for_condition(|condition| condition.is_hung) => {
                        Err(format!("the disk of {} hangs", path.0.get_path(path.1)))
                    }
                    result = read => result,
                }
            }
        }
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

enum StoredPayload {
    Zeros,
    /// Compaction and repair replace the location.
    Local(Mutex<Location>),
    /// The files count the reservation.
    Coded(Arc<Descriptor>, Arc<SegmentFiles>),
}

struct Entry {
    extent: Extent,
    /// Bytes that no durable extent supersedes. Only the index uses it, under the group's lock.
    visible_bytes: AtomicU64,
    /// One bit for each block that was read, by block index modulo 64.
    read_blocks: AtomicU64,
    payload: StoredPayload,
}

impl Drop for Entry {
    fn drop(&mut self) {
        match &mut self.payload {
            StoredPayload::Zeros => {}
            StoredPayload::Local(location) => {
                let Location { segment, length, .. } = location.get_mut();
                segment.remove_payload(*length);
            }
            StoredPayload::Coded(_, files) => {
                _ = files.reserved_bytes.fetch_sub(self.extent.length, atomic::Ordering::Relaxed)
            }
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

    /// Returns where the extent's bytes are.
    pub fn get_payload_location(&self) -> PayloadLocation<'_> {
        match &self.0.payload {
            StoredPayload::Zeros => PayloadLocation::Zeros,
            StoredPayload::Local(_) => PayloadLocation::Local,
            StoredPayload::Coded(descriptor, _) => PayloadLocation::Coded(descriptor),
        }
    }

    /// Returns a number that is equal for the extents whose payloads share a segment, and so are freed together.
    pub fn get_segment_number(&self) -> Option<u64> {
        self.get_segment_id().map(|segment_id| segment_id.number)
    }

    /// Returns the descriptor of a coded extent.
    pub fn get_descriptor(&self) -> Option<&Arc<Descriptor>> {
        match self.get_payload_location() {
            PayloadLocation::Coded(descriptor) => Some(descriptor),
            PayloadLocation::Zeros | PayloadLocation::Local => None,
        }
    }

    /// Returns the stored checksum that covers exactly the file offsets `range`, if there is one.
    pub fn find_checksum(&self, range: &Range<u64>) -> Option<u32> {
        let is_within_extent = !range.is_empty() && intersect_ranges(range, &self.0.extent.get_range()) == *range;
        let location = is_within_extent.then(|| self.select_blocks(range)).flatten()?;
        let is_exact = location.checksums.len() == 1 && u64::from(location.length) == range.end - range.start;
        is_exact.then(|| location.checksums[0])
    }

    fn new(extent: Extent, payload: StoredPayload) -> Self {
        Self(Arc::new(Entry { extent, visible_bytes: AtomicU64::new(0), read_blocks: AtomicU64::new(0), payload }))
    }

    pub(crate) fn new_tombstone(extent: Extent) -> Self {
        Self::new(extent, StoredPayload::Zeros)
    }

    pub(crate) fn new_local(extent: Extent, location: Location) -> Self {
        location.segment.add_payload(location.length);
        Self::new(extent, StoredPayload::Local(Mutex::new(location)))
    }

    pub(crate) fn new_coded(extent: Extent, descriptor: &Arc<Descriptor>, files: &Arc<SegmentFiles>) -> Self {
        files.reserved_bytes.fetch_add(extent.length, atomic::Ordering::Relaxed);
        Self::new(extent, StoredPayload::Coded(descriptor.clone(), files.clone()))
    }

    /// `previous_descriptor` is the last one of the same commit or snapshot frame.
    pub(crate) fn from_record(
        ExtentRecord { extent, payload }: &ExtentRecord,
        previous_descriptor: &mut Option<Arc<Descriptor>>,
        files: &Arc<SegmentFiles>,
        get_segment: impl FnOnce(SegmentId) -> Result<Arc<Segment>, String>,
    ) -> Result<Self, String> {
        let descriptor = match payload {
            PayloadRecord::Zeros => {
                return check_extent(extent, ExtentKind::Tombstone).map(|()| Self::new_tombstone(*extent));
            }
            PayloadRecord::Local(location) => {
                check_data_extent(extent, location.head_bytes, location.length.into(), location.checksums.len())?;
                return Ok(Self::new_local(*extent, Location::from_record(location, get_segment)?));
            }
            PayloadRecord::Coded(descriptor) if !descriptor.is_well_formed() => {
                return Err(format!("the descriptor of {extent:?} is malformed"));
            }
            PayloadRecord::Coded(descriptor) => previous_descriptor.insert(descriptor.clone()),
            PayloadRecord::PreviousDescriptor => {
                previous_descriptor.as_mut().ok_or("an extent precedes its descriptor")?
            }
        };
        check_coded_extent(extent, descriptor).map(|()| Self::new_coded(*extent, descriptor, files))
    }

    /// See [`Self::from_record`].
    pub(crate) fn to_record(&self, previous_descriptor: &mut Option<Arc<Descriptor>>) -> ExtentRecord {
        let payload = match &self.0.payload {
            StoredPayload::Zeros => PayloadRecord::Zeros,
            StoredPayload::Local(location) => PayloadRecord::Local(location.lock().to_record()),
            StoredPayload::Coded(descriptor, _) => match previous_descriptor.replace(descriptor.clone()) {
                Some(previous) if previous == *descriptor => PayloadRecord::PreviousDescriptor,
                _ => PayloadRecord::Coded(descriptor.clone()),
            },
        };
        ExtentRecord { extent: self.0.extent, payload }
    }

    pub(crate) fn lock_location(&self) -> Option<MutexGuard<'_, Location>> {
        match &self.0.payload {
            StoredPayload::Local(location) => Some(location.lock()),
            StoredPayload::Zeros | StoredPayload::Coded(..) => None,
        }
    }

    pub(crate) fn get_visible_bytes(&self) -> &AtomicU64 {
        &self.0.visible_bytes
    }

    pub(crate) fn get_location(&self) -> Option<Location> {
        self.lock_location().map(|location| location.clone())
    }

    pub(crate) fn get_segment_id(&self) -> Option<SegmentId> {
        self.lock_location().map(|location| location.segment.id)
    }

    /// Exchanges the payloads of two copies of one extent.
    pub(crate) fn swap_location(&self, other: &Self) {
        if let Some((mut location, mut other_location)) = self.lock_location().zip(other.lock_location()) {
            std::mem::swap(&mut *location, &mut *other_location);
        }
    }

    /// Returns the part with the file offsets `range`, which shares this extent's payload.
    pub(crate) fn create_part(&self, range: Range<u64>) -> Self {
        let extent = Extent { offset: range.start, length: range.end - range.start, ..self.0.extent };
        match &self.0.payload {
            StoredPayload::Zeros => Self::new_tombstone(extent),
            StoredPayload::Local(location) => {
                Self::new_local(extent, location.lock().select_blocks(self.0.extent.offset, &range))
            }
            StoredPayload::Coded(descriptor, files) => Self::new_coded(extent, descriptor, files),
        }
    }

    fn select_blocks(&self, range: &Range<u64>) -> Option<Location> {
        self.lock_location().map(|location| location.select_blocks(self.0.extent.offset, range))
    }

    /// Returns the bytes at the file offsets `range`, after verifying the blocks that they touch.
    pub(crate) async fn read_verified(&self, range: Range<u64>, mode: IoMode) -> Result<Bytes, StoreError> {
        let extent = self.0.extent;
        let is_within_extent = !range.is_empty() && intersect_ranges(&range, &extent.get_range()) == range;
        let Some(location) = is_within_extent.then(|| self.select_blocks(&range)).flatten() else {
            return Err(StoreError::InvalidArgument(format!("offsets {range:?} are not in the payload of {extent:?}")));
        };
        location
            .read_verified(range, mode)
            .await
            .map_err(|reason| StoreError::Corrupt { extent, reason })
            .inspect_err(|_| record_coverage("store_corrupt_extent"))
    }

    /// Records a read of the file offsets `range`. Returns whether all of its blocks were read before.
    pub(crate) fn mark_read(&self, range: &Range<u64>) -> bool {
        let mask = get_block_mask(range);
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

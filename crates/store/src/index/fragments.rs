//! The index of the fragments that a server holds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use epochfs_types::{BLOCK_SIZE_BYTES, DataId, FragmentKey, MAX_EXTENT_BYTES, RequestId, SessionId};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::format::record::FragmentRecord;
use crate::format::segment::{Segment, SegmentId};
use crate::index::stored_extent::Location;

#[derive(Default)]
pub(crate) struct FragmentEvents {
    /// Number of puts and renewals since the store was opened.
    pub put_count: AtomicU64,
    pub corruption_found: Notify,
}

/// Returns an error unless a fragment can have `length` bytes and `checksum_count` checksums.
pub(crate) fn check_fragment(length: u64, checksum_count: usize) -> Result<(), String> {
    if (1..=MAX_EXTENT_BYTES).contains(&length) && checksum_count as u64 == length.div_ceil(BLOCK_SIZE_BYTES) {
        return Ok(());
    }
    Err(format!("a fragment cannot have {length} bytes (1 to {MAX_EXTENT_BYTES}) and {checksum_count} checksums"))
}

/// A fragment. Its bytes count as live in their segment until it is dropped.
pub(crate) struct Fragment {
    location: Location,
    is_corrupt: bool,
    /// The value of [`FragmentEvents::put_count`] after its last put or renewal. It is not stored.
    pub put_number: u64,
    /// The time of that put, or else of the store's opening.
    pub put_time: Instant,
    /// The mask of the blocks that were read.
    pub read_blocks: u64,
}

impl Fragment {
    pub fn new(location: Location) -> Self {
        location.segment.files.fragment_bytes.fetch_add(location.length.into(), Ordering::Relaxed);
        location.segment.add_payload(location.length);
        Self { location, is_corrupt: false, put_number: 0, put_time: Instant::now(), read_blocks: 0 }
    }

    pub fn from_record(
        record: &FragmentRecord,
        get_segment: impl FnOnce(SegmentId) -> Result<Arc<Segment>, String>,
    ) -> Result<Self, String> {
        check_fragment(record.location.length.into(), record.location.checksums.len())?;
        let mut fragment =
            Self::new(Location { head_bytes: 0, ..Location::from_record(&record.location, get_segment)? });
        if record.is_corrupt {
            fragment.mark_corrupt();
        }
        Ok(fragment)
    }

    pub fn to_record(&self, key: FragmentKey) -> FragmentRecord {
        FragmentRecord { key, location: self.location.to_record(), is_corrupt: self.is_corrupt }
    }

    pub fn get_location(&self) -> &Location {
        &self.location
    }

    /// Replaces the location with that of a copy.
    pub fn set_location(&mut self, location: Location) {
        location.segment.add_payload(location.length);
        self.location.segment.remove_payload(self.location.length);
        self.location = location;
    }

    pub fn is_corrupt(&self) -> bool {
        self.is_corrupt
    }

    /// Returns whether the fragment was valid until now.
    pub fn mark_corrupt(&mut self) -> bool {
        let was_valid = !std::mem::replace(&mut self.is_corrupt, true);
        self.location.segment.files.corrupt_fragment_count.fetch_add(was_valid.into(), Ordering::Relaxed);
        was_valid
    }

    /// Records that all of it has been read and verified.
    pub fn mark_valid(&mut self) {
        let was_corrupt = std::mem::take(&mut self.is_corrupt);
        self.location.segment.files.corrupt_fragment_count.fetch_sub(was_corrupt.into(), Ordering::Relaxed);
    }

    /// Protects the fragment from the answers to all inventories that have begun. Its group must be locked.
    pub fn record_put(&mut self, events: &FragmentEvents) {
        (self.put_number, self.put_time) = (events.put_count.fetch_add(1, Ordering::SeqCst) + 1, Instant::now());
    }
}

impl Drop for Fragment {
    fn drop(&mut self) {
        let Location { segment, length, .. } = &self.location;
        segment.remove_payload(*length);
        segment.files.fragment_bytes.fetch_sub((*length).into(), Ordering::Relaxed);
        segment.files.corrupt_fragment_count.fetch_sub(self.is_corrupt.into(), Ordering::Relaxed);
    }
}

/// The fragments of one group.
#[derive(Default)]
pub(crate) struct FragmentIndex(pub BTreeMap<FragmentKey, Fragment>);

impl FragmentIndex {
    /// Its cost depends on the smaller of the index and `sorted_data_ids`.
    pub fn delete_data(&mut self, sorted_data_ids: &[DataId]) {
        let Some(group) = self.0.keys().next().map(|key| key.group) else { return };
        if self.0.len() < sorted_data_ids.len() {
            return self.0.retain(|key, _| sorted_data_ids.binary_search(&key.data_id).is_err());
        }
        for &data_id in sorted_data_ids {
            let first_key = FragmentKey { group, data_id, ..FragmentKey::default() };
            let (session_id, request_id) = (SessionId(u64::MAX), RequestId(u64::MAX));
            let last_key = FragmentKey { session_id, request_id, index: u8::MAX, ..first_key };
            self.0.extract_if(first_key..=last_key, |_, _| true).for_each(drop);
        }
    }
}

//! Finds the payloads that a directory lacks because it, or the journal's directory, was replaced by an old copy.
//!
//! Only the first directory has the journal. Each other one has a *watermark*: a log position up to which it has every
//! payload. It is written in the background, so that no commit waits for it, and recovery verifies the later payloads.
//!
//! Invariants:
//! - A watermark reaches the start of a snapshot before that snapshot is published.
//! - A watermark reaches the record that freed a segment before that segment is reused or removed.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use epochfs_runtime::{Disk, Safeguard, get_random_u64, is_safeguard_enabled, record_coverage, run_blocking};
use epochfs_types::{Extent, FragmentKey, GroupIndex};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::error::{list_files, remove_file, sync_directory};
use crate::extent::Location;
use crate::frame::{FrameFile, FrameReader};
use crate::group::GroupTable;
use crate::log::Log;
use crate::record::{JournalRecord, decode_value, encode_value};
use crate::segment::SegmentId;
use crate::stall::OperationKind;
use crate::{GroupMetadata, StoreError, StoredExtent};

const WATERMARK_NAME: &str = "watermark";
/// A restart after a crash verifies the payloads that were written in about this time.
const WRITE_INTERVAL: Duration = Duration::from_secs(1);
/// Keeps a watermark within 512 bytes, so that it is overwritten in place.
const MAX_DAMAGED_SEGMENT_COUNT: usize = 40;
const MAX_CONCURRENT_READS: usize = 16;

#[derive(Serialize, Deserialize)]
struct Watermark {
    /// Random number of one opening of the store. Positions of different runs are not comparable after a rollback.
    run_id: u64,
    position: u64,
    /// The numbers of the segments whose payloads are not repaired yet. `None` stands for all segments.
    damaged_segments: Option<Vec<u64>>,
}

/// The payloads that a directory may lack.
#[derive(Default)]
pub(crate) struct UnconfirmedPayloads {
    extents: Vec<(GroupIndex, StoredExtent)>,
    fragments: Vec<(FragmentKey, Location)>,
}

/// Selects, during recovery, the payloads that the watermarks do not confirm.
pub(crate) struct PayloadSelector {
    /// For each directory, its watermark if it is valid and of the first directory's run. It is empty if no directory
    /// has the file.
    watermarks: Vec<Option<Watermark>>,
    /// For each segment, the lowest offset that was written after its directory's watermark.
    unconfirmed_offsets: BTreeMap<SegmentId, u32>,
}

impl PayloadSelector {
    pub fn load(disks: &[Arc<dyn Disk>], store_id: u64) -> Result<Self, StoreError> {
        let (mut watermarks, mut has_any_file) = (Vec::new(), false);
        for disk in disks {
            let has_file = has_watermark_file(&**disk)?;
            has_any_file |= has_file;
            watermarks.push(has_file.then(|| read_watermark(disk, store_id)).flatten());
        }
        let run_id = watermarks[0].as_ref().map(|watermark| watermark.run_id);
        watermarks.iter_mut().for_each(|entry| _ = entry.take_if(|watermark| Some(watermark.run_id) != run_id));
        watermarks.retain(|_| has_any_file);
        Ok(Self { watermarks, unconfirmed_offsets: BTreeMap::new() })
    }

    pub fn add_record(&mut self, position: u64, record: &JournalRecord) {
        for location in record.list_locations() {
            if let Some(Some(watermark)) = self.watermarks.get(usize::from(location.segment_id.directory_index))
                && position > watermark.position
            {
                let offset = self.unconfirmed_offsets.entry(location.segment_id).or_insert(u32::MAX);
                *offset = location.segment_offset.min(*offset);
            }
        }
    }

    /// Returns the payloads to verify. `journal_positions` starts at the snapshot and ends at the last record.
    ///
    /// It adds the segments whose files are missing to `segment_lengths`, except those of the first directory.
    pub fn select_payloads<M: GroupMetadata>(
        &self,
        groups: &GroupTable<M>,
        journal_positions: &RangeInclusive<u64>,
        segment_lengths: &mut BTreeMap<SegmentId, u64>,
    ) -> UnconfirmedPayloads {
        let mut payloads = UnconfirmedPayloads::default();
        let mut is_unconfirmed = |location: &Location| {
            let (segment_id, end_offset) = (location.segment.id, location.segment_offset + location.length);
            if segment_id.directory_index == 0 {
                return segment_lengths.get(&segment_id).is_some_and(|length| *length < end_offset.into());
            }
            let is_cut_off = *segment_lengths.entry(segment_id).or_default() < end_offset.into();
            is_cut_off || !self.is_confirmed(segment_id, end_offset, journal_positions)
        };
        for (group, state) in groups.list_groups() {
            let state = state.lock();
            for extent in state.index.get_extents().iter().chain(state.index.get_staged_extents()) {
                if extent.get_location().is_some_and(|location| is_unconfirmed(&location)) {
                    payloads.extents.push((group, extent.clone()));
                }
            }
            for (key, fragment) in
                state.fragments.0.iter().filter(|(_, fragment)| is_unconfirmed(fragment.get_location()))
            {
                payloads.fragments.push((*key, fragment.get_location().clone()));
            }
        }
        payloads
    }

    fn is_confirmed(&self, segment_id: SegmentId, end_offset: u32, journal_positions: &RangeInclusive<u64>) -> bool {
        let Some(watermark) = self.watermarks.get(usize::from(segment_id.directory_index)) else { return true };
        watermark.as_ref().is_some_and(|watermark| {
            journal_positions.contains(&watermark.position)
                && watermark.damaged_segments.as_ref().is_some_and(|numbers| !numbers.contains(&segment_id.number))
                && self.unconfirmed_offsets.get(&segment_id).is_none_or(|offset| end_offset <= *offset)
        })
    }
}

fn has_watermark_file(disk: &dyn Disk) -> Result<bool, StoreError> {
    Ok(list_files(disk)?.iter().any(|name| name == WATERMARK_NAME))
}

fn read_watermark(disk: &Arc<dyn Disk>, store_id: u64) -> Option<Watermark> {
    decode_value(&mut FrameReader::open(disk, WATERMARK_NAME, store_id).ok()?.read_frame().ok()??).ok()
}

/// Writes the watermarks of a running store, and keeps in them the segments that lack payloads.
pub(crate) struct WatermarkWriter {
    log: Arc<Log>,
    store_id: u64,
    run_id: u64,
    /// The extents that failed verification, until the caller takes them.
    pub missing_extents: Mutex<Vec<(GroupIndex, Extent)>>,
    damaged_segments: BTreeSet<SegmentId>,
    /// Set when the repair of all missing extents is synced.
    pub is_repaired: AtomicBool,
    /// The position and `is_repaired` as of the last complete write. It is locked during a write.
    written_state: Mutex<Option<(u64, bool)>>,
}

impl WatermarkWriter {
    /// Verifies `payloads`, and then starts a new run in every directory. Returns the missing fragments too.
    pub async fn start_run(
        log: Arc<Log>,
        store_id: u64,
        mut payloads: UnconfirmedPayloads,
    ) -> Result<(Arc<Self>, Vec<(FragmentKey, Location)>), StoreError> {
        if !is_safeguard_enabled(Safeguard::DirectoryWatermark) {
            payloads = UnconfirmedPayloads::default();
        }
        let UnconfirmedPayloads { extents: unconfirmed_extents, fragments } = payloads;
        if !unconfirmed_extents.is_empty() {
            let bytes: u64 = unconfirmed_extents.iter().map(|(_, stored)| stored.get_extent().length).sum();
            tracing::info!(bytes, "verifying the payloads that the data directories may lack");
        }
        let geometry = log.geometry;
        let find_error = |(group, stored): (GroupIndex, StoredExtent)| async move {
            let extent = stored.get_extent();
            let error = stored.read_verified(extent.get_range(), geometry.select_io_mode(extent.length)).await.err();
            error.and(stored.get_segment_id()).map(|segment_id| ((group, extent), segment_id))
        };
        let errors = stream::iter(unconfirmed_extents).map(find_error).buffered(MAX_CONCURRENT_READS);
        let (missing_extents, mut damaged_segments): (Vec<_>, BTreeSet<_>) =
            errors.filter_map(std::future::ready).unzip().await;
        let find_error = |(key, location): (FragmentKey, Location)| async move {
            let read = location.clone().read_verified(0..location.length.into(), geometry.get_fragment_io_mode());
            read.await.is_err().then_some((key, location))
        };
        let errors = stream::iter(fragments).map(find_error).buffered(MAX_CONCURRENT_READS);
        let missing_fragments: Vec<_> = errors.filter_map(std::future::ready).collect().await;
        damaged_segments.extend(missing_fragments.iter().map(|(_, location)| location.segment.id));
        if !damaged_segments.is_empty() {
            record_coverage("store_payloads_missing");
            let directories = BTreeSet::from_iter(damaged_segments.iter().map(|id| log.files.get_disk(*id).get_name()));
            let extent_count = missing_extents.len() + missing_fragments.len();
            tracing::warn!(?directories, extent_count, "payloads are missing; a data directory may be an old copy");
        }
        let writer = Arc::new(Self {
            log,
            store_id,
            run_id: get_random_u64(),
            missing_extents: Mutex::new(missing_extents),
            damaged_segments,
            is_repaired: AtomicBool::new(false),
            written_state: Mutex::default(),
        });
        writer.write_watermarks().await?;
        Ok((writer, missing_fragments))
    }

    /// Returns whether the segment may have a missing payload that is not repaired yet.
    pub fn is_damaged(&self, segment_id: SegmentId) -> bool {
        self.damaged_segments.contains(&segment_id) && !self.is_repaired.load(Ordering::Acquire)
    }

    pub async fn write_periodically(self: Arc<Self>) -> Result<Infallible, StoreError> {
        loop {
            tokio::time::sleep(WRITE_INTERVAL).await;
            self.write_watermarks().await?;
        }
    }

    /// Durably advances the watermarks to the synced position.
    pub async fn write_watermarks(self: &Arc<Self>) -> Result<(), StoreError> {
        if self.log.files.disks.len() == 1 {
            return Ok(());
        }
        let writer = self.clone();
        run_blocking(move || writer.write_files()).await
    }

    fn write_files(&self) -> Result<(), StoreError> {
        let mut written_state = self.written_state.lock();
        // The position is read second, so that it includes the repairs.
        let is_repaired = self.is_repaired.load(Ordering::Acquire);
        let state = (self.log.get_synced_position(), is_repaired);
        if *written_state == Some(state) {
            return Ok(());
        }
        let (is_first_write, mut is_complete) = (written_state.take().is_none(), true);
        // The first directory's watermark only identifies the run.
        for (directory_index, disk) in self.log.files.disks.iter().enumerate().skip(usize::from(!is_first_write)) {
            let is_damaged = |id: &&SegmentId| !is_repaired && usize::from(id.directory_index) == directory_index;
            let numbers = Vec::from_iter(self.damaged_segments.iter().filter(is_damaged).map(|id| id.number));
            let damaged_segments = (numbers.len() <= MAX_DAMAGED_SEGMENT_COUNT).then_some(numbers);
            let _operation = self.log.files.activity.start_operation(directory_index, OperationKind::Sync);
            match self.write_file(disk, &Watermark { run_id: self.run_id, position: state.0, damaged_segments }) {
                // Segments must be freed on a full file system too. Without a watermark, all payloads are verified.
                Err(error) if error.is_out_of_space() => {
                    is_complete = false;
                    if has_watermark_file(&**disk)? {
                        remove_file(&**disk, WATERMARK_NAME)?;
                    }
                }
                result => result?,
            }
            if is_first_write || !is_complete {
                sync_directory(&**disk)?;
            }
        }
        *written_state = is_complete.then_some(state);
        Ok(())
    }

    fn write_file(&self, disk: &Arc<dyn Disk>, watermark: &Watermark) -> Result<(), StoreError> {
        let mut file = FrameFile::open(disk, WATERMARK_NAME, self.store_id)?;
        file.append_frame(&encode_value(watermark))?;
        file.sync_data()
    }
}

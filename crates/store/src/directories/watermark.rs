//! Finds the payloads that a directory lacks because it, or the journal's directory, was replaced by an old copy.
//!
//! Not every directory has the journal. Each has a *watermark*: a log position up to which it has every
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

use epochfs_runtime::{Disk, Safeguard, get_random_u64, is_safeguard_enabled, record_coverage};
use epochfs_types::{Extent, FragmentKey, GroupIndex};
use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::directories::directory::DirectoryTable;
use crate::directories::stall::OperationKind;
use crate::error::{list_files, remove_file, sync_directory};
use crate::format::frame::{FrameFile, FrameReader};
use crate::format::record::{JournalRecord, decode_value, encode_value};
use crate::format::segment::SegmentId;
use crate::index::group::GroupTable;
use crate::index::stored_extent::Location;
use crate::log::tail::Log;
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
    /// The directory of the journal, which has the payloads of all its records.
    home_index: usize,
    /// For each directory, its watermark if it is valid and of the journal's run. It is empty if no directory
    /// has the file.
    watermarks: Vec<Option<Watermark>>,
    /// For each segment, the lowest offset that was written after its directory's watermark.
    unconfirmed_offsets: BTreeMap<SegmentId, u32>,
}

impl PayloadSelector {
    pub fn load(directories: &DirectoryTable, home_index: usize, store_id: u64) -> Result<Self, StoreError> {
        let (mut watermarks, mut has_any_file) = (Vec::new(), false);
        for directory in directories.iter() {
            let disk = &directory.get_disk();
            let has_file = directory.is_writable() && has_watermark_file(&**disk)?;
            has_any_file |= has_file;
            watermarks.push(has_file.then(|| read_watermark(disk, store_id)).flatten());
        }
        let run_id = watermarks[home_index].as_ref().map(|watermark| watermark.run_id);
        watermarks.iter_mut().for_each(|entry| _ = entry.take_if(|watermark| Some(watermark.run_id) != run_id));
        watermarks.retain(|_| has_any_file);
        Ok(Self { home_index, watermarks, unconfirmed_offsets: BTreeMap::new() })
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
    /// It adds the segments whose files are missing to `segment_lengths`, except those of the only mirror.
    pub fn select_payloads<M: GroupMetadata>(
        &self,
        groups: &GroupTable<M>,
        journal_positions: &RangeInclusive<u64>,
        has_mirror: bool,
        segment_lengths: &mut BTreeMap<SegmentId, u64>,
    ) -> UnconfirmedPayloads {
        let mut payloads = UnconfirmedPayloads::default();
        let mut is_unconfirmed = |location: &Location| {
            let (segment_id, end_offset) = (location.segment.id, location.segment_offset + location.length);
            let is_home = usize::from(segment_id.directory_index) == self.home_index;
            if is_home && !has_mirror {
                return segment_lengths.get(&segment_id).is_some_and(|length| *length < end_offset.into());
            }
            let is_cut_off = *segment_lengths.entry(segment_id).or_default() < end_offset.into();
            // The payloads of a failed directory are verified when they are moved.
            let is_exempt = is_home || !location.segment.directory.is_writable();
            is_cut_off || !(is_exempt || self.is_confirmed(segment_id, end_offset, journal_positions))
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
    /// Notified when `missing_extents` has grown.
    pub missing_signal: Notify,
    damaged_segments: BTreeSet<SegmentId>,
    /// Set when the repair of all missing extents is synced.
    pub is_repaired: AtomicBool,
    /// The position, `is_repaired` and the number of directories as of the last complete write. It is locked during a write.
    written_state: tokio::sync::Mutex<Option<(u64, bool, usize)>>,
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
            let directories = BTreeSet::from_iter(damaged_segments.iter().map(|id| &log.files.get_directory(*id).name));
            let extent_count = missing_extents.len() + missing_fragments.len();
            tracing::warn!(
                ?directories,
                extent_count,
                "payloads are missing; a data directory has failed or is an old copy"
            );
        }
        let writer = Arc::new(Self {
            log,
            store_id,
            run_id: get_random_u64(),
            missing_extents: Mutex::new(missing_extents),
            damaged_segments,
            is_repaired: AtomicBool::new(false),
            written_state: Default::default(),
            missing_signal: Notify::new(),
        });
        writer.write_watermarks().await?;
        Ok((writer, missing_fragments))
    }

    pub fn report_missing_extent(&self, group: GroupIndex, extent: Extent) {
        self.missing_extents.lock().push((group, extent));
        self.missing_signal.notify_one();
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
    pub async fn write_watermarks(&self) -> Result<(), StoreError> {
        let directories = &self.log.files.directories;
        if directories.len() == 1 {
            return Ok(());
        }
        let mut written_state = self.written_state.lock().await;
        // The position is read second, so that it includes the repairs.
        let is_repaired = self.is_repaired.load(Ordering::Acquire);
        let state = (self.log.get_synced_position(), is_repaired, directories.len());
        if *written_state == Some(state) {
            return Ok(());
        }
        let (store_id, is_first_write) = (self.store_id, written_state.take().is_none_or(|old| old.2 != state.2));
        let writes = directories.iter_writable().map(|directory| {
            let is_damaged = |id: &&SegmentId| !is_repaired && usize::from(id.directory_index) == directory.index;
            let numbers = Vec::from_iter(self.damaged_segments.iter().filter(is_damaged).map(|id| id.number));
            let damaged_segments = (numbers.len() <= MAX_DAMAGED_SEGMENT_COUNT).then_some(numbers);
            let watermark = Watermark { run_id: self.run_id, position: state.0, damaged_segments };
            let write = move |disk: &_| write_watermark(disk, store_id, &watermark, is_first_write);
            self.log.run_write(directory, OperationKind::Sync, write)
        });
        let results = join_all(writes).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        *written_state = (!results.contains(&Some(false))).then_some(state);
        Ok(())
    }
}

/// Returns false if the file system is full.
fn write_watermark(
    disk: &Arc<dyn Disk>,
    store_id: u64,
    watermark: &Watermark,
    is_first: bool,
) -> Result<bool, StoreError> {
    let is_written = match FrameFile::overwrite_file(disk, WATERMARK_NAME, store_id, &encode_value(watermark)) {
        // Segments must be freed on a full file system too. Without a watermark, all payloads are verified.
        Err(error) if error.is_out_of_space() => remove_file(&**disk, WATERMARK_NAME).map(|()| false)?,
        result => result.map(|()| true)?,
    };
    if is_first || !is_written {
        sync_directory(&**disk)?;
    }
    Ok(is_written)
}

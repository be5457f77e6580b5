//! Formatting of empty directories, and recovery of a store from its files.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochfs_runtime::Disk;
use epochfs_types::GroupIndex;
use parking_lot::MutexGuard;

use crate::allocator::Allocator;
use crate::error::{FilePath, list_files, remove_file, sync_directory};
use crate::group::{Group, GroupTable};
use crate::journal::{self, Journal, JournalStart};
use crate::label::{check_labels, write_labels};
use crate::log::{Log, measure_space};
use crate::options::Geometry;
use crate::record::{ExtentRecord, JournalRecord, SnapshotRecord, decode_value};
use crate::segment::{Segment, SegmentFiles, SegmentId};
use crate::snapshot::{SNAPSHOT_NAME, SnapshotTrigger, SnapshotWriter, TEMPORARY_SNAPSHOT_NAME, read_snapshot};
use crate::store::Shared;
use crate::{GroupMetadata, Operation, StoreError, StoreOptions, StoredExtent};

pub(crate) struct RecoveredStore<M> {
    pub shared: Shared<M>,
    pub journal: Journal,
    pub snapshot_bytes: u64,
}

/// Recovers the store in `disks`. If they hold no data, it first formats them with `new_store_id`.
pub(crate) fn recover_store<M: GroupMetadata>(
    disks: Vec<Arc<dyn Disk>>,
    options: &StoreOptions,
    new_store_id: u64,
) -> Result<RecoveredStore<M>, StoreError> {
    if !has_data(&disks)? {
        format_store(&disks, new_store_id)?;
    }
    let store_id = check_labels(&disks)?;
    // The previous process may have ended between a change of a directory and its sync.
    disks.iter().try_for_each(|disk| sync_directory(&**disk))?;
    let disk = disks[0].clone();
    let names = list_files(&*disk)?;
    let snapshot_path = FilePath(&*disk, SNAPSHOT_NAME);
    if !names.iter().any(|name| name == SNAPSHOT_NAME) {
        return Err(snapshot_path.report_damage("the file is missing"));
    }
    if names.iter().any(|name| name == TEMPORARY_SNAPSHOT_NAME) {
        remove_file(&*disk, TEMPORARY_SNAPSHOT_NAME)?;
    }
    let mut replay = Replay::new(SegmentFiles::new(disks));
    let snapshot_bytes = read_snapshot(&disk, store_id, |record| replay.apply_snapshot_record(record))?;
    let start =
        replay.journal_start.ok_or_else(|| snapshot_path.report_damage("its last frame is missing or invalid"))?;
    let (journal, replayed_bytes) =
        Journal::replay(&disk, store_id, start, |position, record| replay.apply_journal_record(position, record))?;
    if let Some((group, state)) =
        replay.groups.list_groups().find(|(_, state)| state.lock().position > journal.last_position)
    {
        let reason = format!("group {group} includes record {}, which the journal lacks", state.lock().position);
        return Err(snapshot_path.report_damage(reason));
    }
    let segments = replay.list_segments()?;
    journal::remove_older_files(&*disk, start.number)?;

    let geometry = compute_geometry(&replay.files.disks, options, segments.iter().map(|(_, length)| length).sum())?;
    let allocator = Allocator::new(geometry, &replay.files, &segments);
    let log = Arc::new(Log::new(geometry, replay.files, allocator, journal.last_position, replay.server_record));
    log.refresh_free_space()?;
    let snapshot_trigger = Arc::new(SnapshotTrigger::default());
    snapshot_trigger.add_replay_cost(replayed_bytes);
    Ok(RecoveredStore {
        shared: Shared { store_id, log, groups: replay.groups, snapshot_trigger },
        journal,
        snapshot_bytes,
    })
}

/// Returns `false` for empty directories, and for what an interrupted [`format_store`] leaves.
fn has_data(disks: &[Arc<dyn Disk>]) -> Result<bool, StoreError> {
    for disk in disks {
        for name in list_files(&**disk)? {
            let get_length =
                || FilePath(&**disk, &name).check_io("read", disk.open_file(&name).and_then(|file| file.get_length()));
            if name == SNAPSHOT_NAME
                || SegmentId::parse_file_name(0, &name).is_some()
                || (journal::parse_file_name(&name).is_some() && get_length()? > 0)
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

fn format_store(disks: &[Arc<dyn Disk>], store_id: u64) -> Result<(), StoreError> {
    let start = JournalStart { number: 1, position: 0 };
    write_labels(disks, store_id)?;
    Journal::create(&disks[0], store_id, start)?;
    SnapshotWriter::create(&disks[0], store_id)?.finish_writing(start, Vec::new())?.publish_as(SNAPSHOT_NAME)
}

fn compute_geometry(disks: &[Arc<dyn Disk>], options: &StoreOptions, used_bytes: u64) -> Result<Geometry, StoreError> {
    let spaces = measure_space(disks)?;
    let total_bytes = spaces.iter().map(|space| space.total_bytes).fold(0, u64::saturating_add);
    let reachable_bytes = spaces.iter().map(|space| space.available_bytes).fold(used_bytes, u64::saturating_add);
    Ok(Geometry::new(options, total_bytes, reachable_bytes, disks.iter().all(|disk| disk.is_in_memory())))
}

/// The state that the snapshot and the journal build.
struct Replay<M> {
    files: Arc<SegmentFiles>,
    groups: GroupTable<M>,
    /// Keeps each segment that a record has named, since a later record can name its next use.
    segments: BTreeMap<SegmentId, Arc<Segment>>,
    server_record: Vec<u8>,
    /// The group that the snapshot's extents currently belong to.
    snapshot_group: GroupIndex,
    journal_start: Option<JournalStart>,
}

impl<M: GroupMetadata> Replay<M> {
    fn new(files: Arc<SegmentFiles>) -> Self {
        Self {
            files,
            groups: GroupTable::new(),
            segments: BTreeMap::new(),
            server_record: Vec::new(),
            snapshot_group: GroupIndex(0),
            journal_start: None,
        }
    }

    fn lock_group(&self, group: GroupIndex) -> Result<MutexGuard<'_, Group<M>>, String> {
        Ok(self.groups.get_group(group).ok_or_else(|| format!("group index {group} is too large"))?.lock())
    }

    fn get_segment(&mut self, segment_id: SegmentId) -> Result<Arc<Segment>, String> {
        if usize::from(segment_id.directory_index) >= self.files.disks.len() {
            return Err(format!("directory index {} is too large", segment_id.directory_index));
        }
        Ok(self.segments.entry(segment_id).or_insert_with(|| Segment::new(segment_id, &self.files)).clone())
    }

    fn load_operation(&mut self, operation: &Operation<ExtentRecord>) -> Result<Operation<StoredExtent>, String> {
        let load_extent = |record| StoredExtent::from_record(record, |segment_id| self.get_segment(segment_id));
        let extent = operation.get_extent().map(load_extent).transpose()?;
        Ok(operation.convert_extent(|_| extent.expect("the operation has an extent")))
    }

    fn apply_snapshot_record(&mut self, record: SnapshotRecord) -> Result<(), String> {
        let operation = match record {
            SnapshotRecord::Group { group, position, durable_version, metadata } => {
                self.snapshot_group = group;
                let mut state = self.lock_group(group)?;
                (state.position, state.metadata) = (position, decode_value(&mut &metadata[..])?);
                Operation::SetDurableVersion(durable_version)
            }
            SnapshotRecord::Extent(record) => Operation::Put(record),
            SnapshotRecord::StagedExtent(record) => Operation::Stage(record),
            SnapshotRecord::End { journal_number, position, .. } if journal_number.max(position) > u64::MAX / 2 => {
                return Err(format!("journal number {journal_number} or position {position} is too large"));
            }
            SnapshotRecord::End { journal_number, position, server_record } => {
                self.journal_start = Some(JournalStart { number: journal_number, position });
                self.server_record = server_record;
                return Ok(());
            }
        };
        let operation = self.load_operation(&operation)?;
        self.lock_group(self.snapshot_group)?.index.apply_operation(operation);
        Ok(())
    }

    fn apply_journal_record(&mut self, position: u64, record: JournalRecord) -> Result<(), String> {
        match record {
            JournalRecord::Commit { group, operations, update } => {
                if self.lock_group(group)?.position < position {
                    let operations =
                        operations.iter().map(|item| self.load_operation(item)).collect::<Result<_, _>>()?;
                    let update = update.map(|bytes| decode_value(&mut &bytes[..])).transpose()?;
                    self.lock_group(group)?.apply_commit(position, operations, update);
                }
            }
            JournalRecord::DeleteData { sorted_data_ids } => {
                if !sorted_data_ids.is_sorted() {
                    return Err(format!("the data IDs of record {position} are not sorted"));
                }
                self.groups
                    .list_groups()
                    .for_each(|(_, state)| state.lock().apply_deletion(position, &sorted_data_ids));
            }
            JournalRecord::PutServerRecord(server_record) => self.server_record = server_record,
        }
        Ok(())
    }

    /// Returns every segment file with its length. Those without payloads are retired when the result is dropped.
    fn list_segments(&mut self) -> Result<Vec<(Arc<Segment>, u64)>, StoreError> {
        let mut segments = Vec::new();
        for (directory_index, disk) in self.files.disks.iter().enumerate() {
            for name in list_files(&**disk)? {
                let Some(id) = SegmentId::parse_file_name(directory_index, &name) else { continue };
                let length =
                    self.files.check_io("read", id, disk.open_file(&name).and_then(|file| file.get_length()))?;
                segments.push((self.segments.remove(&id).unwrap_or_else(|| Segment::new(id, &self.files)), length));
            }
        }
        if let Some(segment) = self.segments.values().find(|segment| segment.get_live_bytes() > 0) {
            let name = segment.id.get_file_name();
            return Err(FilePath(self.files.get_disk(segment.id), &name).report_damage("the file is missing"));
        }
        // The remaining segments were removed before the restart, and must not enter the pool.
        self.segments.clear();
        self.files.take_retired_segments();
        Ok(segments)
    }
}

//! Rebuilds the index from the records of the snapshot and the journal.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochfs_runtime::Disk;
use epochfs_types::{Descriptor, GroupIndex};
use parking_lot::{Mutex, MutexGuard, RwLock};

use crate::error::{FilePath, list_files};
use crate::format::journal::JournalStart;
use crate::format::record::{ExtentRecord, JournalRecord, SnapshotRecord, decode_value};
use crate::format::segment::{Segment, SegmentFiles, SegmentId};
use crate::index::fragments::Fragment;
use crate::index::group::{Group, GroupTable};
use crate::{GroupMetadata, Operation, StoreError, StoredExtent};

/// The state that the snapshot and the journal build.
pub(crate) struct Replay<M> {
    pub files: Arc<SegmentFiles>,
    pub groups: GroupTable<M>,
    /// Keeps each segment that a record has named, since a later record can name its next use.
    segments: RwLock<BTreeMap<SegmentId, Arc<Segment>>>,
    pub server_record: Mutex<Vec<u8>>,
}

impl<M: GroupMetadata> Replay<M> {
    pub fn new(files: Arc<SegmentFiles>) -> Self {
        Self { files, groups: GroupTable::new(), segments: RwLock::default(), server_record: Mutex::default() }
    }

    fn lock_group(&self, group: GroupIndex) -> Result<MutexGuard<'_, Group<M>>, String> {
        Ok(self.groups.get_group(group).ok_or_else(|| format!("group index {group} is too large"))?.lock())
    }

    fn get_segment(&self, segment_id: SegmentId) -> Result<Arc<Segment>, String> {
        if usize::from(segment_id.directory_index) >= self.files.directories.len() {
            return Err(format!("directory index {} is too large", segment_id.directory_index));
        }
        if let Some(segment) = self.segments.read().get(&segment_id) {
            return Ok(segment.clone());
        }
        Ok(self.segments.write().entry(segment_id).or_insert_with(|| Segment::new(segment_id, &self.files)).clone())
    }

    fn load_operation(
        &self,
        operation: &Operation<ExtentRecord>,
        previous_descriptor: &mut Option<Arc<Descriptor>>,
    ) -> Result<Operation<StoredExtent>, String> {
        let load_extent = |record| {
            StoredExtent::from_record(record, previous_descriptor, &self.files, |segment_id| {
                self.get_segment(segment_id)
            })
        };
        let extent = operation.get_extent().map(load_extent).transpose()?;
        Ok(operation.convert_extent(|_| extent.expect("the operation has an extent")))
    }

    /// Applies one frame of the snapshot, in any order. The last frame returns where the journal starts.
    pub fn apply_snapshot_frame(&self, mut body: &[u8]) -> Result<Option<JournalStart>, String> {
        let (mut current_group, mut previous_descriptor) = (None, None);
        while !body.is_empty() {
            let operation = match decode_value(&mut body)? {
                SnapshotRecord::Group { group, position, durable_version, metadata } => {
                    current_group = Some(group);
                    let mut state = self.lock_group(group)?;
                    (state.position, state.metadata) = (position, decode_value(&mut &metadata[..])?);
                    Operation::SetDurableVersion(durable_version)
                }
                SnapshotRecord::Extent(record) => Operation::Put(record),
                SnapshotRecord::StagedExtent(record) => Operation::Stage(record),
                SnapshotRecord::Fragment(record) => {
                    let fragment = Fragment::from_record(&record, |segment_id| self.get_segment(segment_id))?;
                    self.lock_group(record.key.group)?.fragments.0.insert(record.key, fragment);
                    continue;
                }
                SnapshotRecord::End { journal_number, position, .. } if journal_number.max(position) > u64::MAX / 2 => {
                    return Err(format!("journal number {journal_number} or position {position} is too large"));
                }
                SnapshotRecord::End { journal_number, position, server_record } => {
                    *self.server_record.lock() = server_record;
                    return Ok(Some(JournalStart { number: journal_number, position }));
                }
            };
            let operation = self.load_operation(&operation, &mut previous_descriptor)?;
            self.lock_group(current_group.ok_or("an extent precedes its group")?)?.index.apply_operation(operation);
        }
        Ok(None)
    }

    pub fn apply_journal_record(&self, position: u64, record: JournalRecord) -> Result<(), String> {
        match record {
            JournalRecord::Commit { group, operations, update } => {
                if self.lock_group(group)?.position < position {
                    let mut previous_descriptor = None;
                    let operations = operations
                        .iter()
                        .map(|item| self.load_operation(item, &mut previous_descriptor))
                        .collect::<Result<_, _>>()?;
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
            JournalRecord::PutServerRecord(server_record) => *self.server_record.lock() = server_record,
            JournalRecord::PutFragment(record) => {
                let mut state = self.lock_group(record.key.group)?;
                if state.position < position {
                    let fragment = Fragment::from_record(&record, |segment_id| self.get_segment(segment_id))?;
                    state.fragments.0.insert(record.key, fragment);
                    state.position = position;
                }
            }
            JournalRecord::ReleaseFragments { group, keys } => {
                let mut state = self.lock_group(group)?;
                if state.position < position {
                    keys.iter().for_each(|key| drop(state.fragments.0.remove(key)));
                    state.position = position;
                }
            }
        }
        Ok(())
    }

    /// Returns the segments of `lengths`. Those without payloads are retired when the result is dropped.
    pub fn list_segments(&self, lengths: BTreeMap<SegmentId, u64>) -> Result<Vec<(Arc<Segment>, u64)>, StoreError> {
        let mut named_segments = std::mem::take(&mut *self.segments.write());
        let mut take_segment = |id| named_segments.remove(&id).unwrap_or_else(|| Segment::new(id, &self.files));
        let segments = lengths.into_iter().map(|(id, length)| (take_segment(id), length)).collect();
        if let Some(segment) = named_segments.values().find(|segment| segment.get_live_bytes() > 0) {
            let name = segment.id.get_file_name();
            return Err(FilePath(&*segment.directory.get_disk(), &name).report_damage("the file is missing"));
        }
        // The remaining segments were removed before the restart, and must not enter the pool.
        drop(named_segments);
        self.files.take_retired_segments();
        Ok(segments)
    }
}

/// Returns the number and the length of every segment file on `disk`.
pub(crate) fn measure_segments(disk: &dyn Disk) -> Result<Vec<(u64, u64)>, StoreError> {
    let measure_segment = |name: String| {
        let number = SegmentId::parse_file_name(0, &name)?.number;
        let length = disk.open_existing_file(&name).and_then(|file| file.get_length());
        Some(FilePath(disk, &name).check_io("read", length).map(|length| (number, length)))
    };
    list_files(disk)?.into_iter().filter_map(measure_segment).collect()
}

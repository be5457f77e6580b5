//! The state of each placement group, and access to it.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use epochfs_types::{DataId, Descriptor, GroupIndex, MAX_GROUP_COUNT, Version, VersionRange};
use parking_lot::{Mutex, MutexGuard, RwLock, RwLockReadGuard};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::allocator::PayloadClass;
use crate::format::record::encode_value;
use crate::index::extents::ExtentIndex;
use crate::index::fragments::FragmentIndex;
use crate::index::stored_extent::UnwrittenExtent;
use crate::log::tail::Log;
use crate::{LogPosition, Operation, StoreError, StoredExtent};

const CHUNK_LENGTH: usize = 256;
// The two levels of the group table must have a slot for each group index.
const _: () = assert!(CHUNK_LENGTH * CHUNK_LENGTH == MAX_GROUP_COUNT as usize);

/// The replication state of a group. Snapshots store it, and the journal stores its updates.
pub trait GroupMetadata: Default + Serialize + DeserializeOwned + Send + 'static {
    /// A logged change.
    type Update: Serialize + DeserializeOwned + Send;

    /// Applies `update`, at commit and at replay.
    fn apply_update(&mut self, update: &Self::Update);

    /// Forgets deleted files. It is called for every group, so it must be cheap for a group that knows none of them.
    fn remove_data(&mut self, sorted_data_ids: &[DataId]);
}

#[derive(Default)]
pub(crate) struct Group<M> {
    pub metadata: M,
    pub index: ExtentIndex,
    /// The fragments of the group's coded writes that this server holds, whether or not it is a member.
    pub fragments: FragmentIndex,
    /// Position of the last record that was applied.
    pub position: u64,
}

impl<M: GroupMetadata> Group<M> {
    pub fn apply_commit(&mut self, position: u64, operations: Vec<Operation<StoredExtent>>, update: Option<M::Update>) {
        operations.into_iter().for_each(|operation| self.index.apply_operation(operation));
        if let Some(update) = update {
            self.metadata.apply_update(&update);
        }
        self.position = position;
    }

    /// Applies the deletion at `position`, unless the group's state already includes it.
    pub fn apply_deletion(&mut self, position: u64, sorted_data_ids: &[DataId]) {
        if self.position < position {
            self.index.delete_data(sorted_data_ids);
            self.fragments.delete_data(sorted_data_ids);
            self.metadata.remove_data(sorted_data_ids);
            self.position = position;
        }
    }
}

#[derive(Default)]
struct Deletion {
    position: u64,
    sorted_data_ids: Vec<DataId>,
}

type Chunk<M> = Box<[OnceLock<Box<Mutex<Group<M>>>>]>;

/// The groups, which are created on first use.
pub(crate) struct GroupTable<M> {
    chunks: Box<[OnceLock<Chunk<M>>]>,
    /// Each guard holds a read lock and has applied this deletion. A group thus applies deletions and commits in the
    /// order of their positions, although a deletion visits one group at a time.
    last_deletion: RwLock<Deletion>,
    /// Held until a deletion has visited every group.
    deletion_lock: Mutex<()>,
}

impl<M: GroupMetadata> GroupTable<M> {
    pub fn new() -> Self {
        Self { chunks: create_slots(), last_deletion: RwLock::default(), deletion_lock: Mutex::default() }
    }

    pub fn get_group(&self, group: GroupIndex) -> Option<&Mutex<Group<M>>> {
        let chunk = self.chunks.get(group.to_usize() / CHUNK_LENGTH)?.get_or_init(create_slots);
        Some(chunk[group.to_usize() % CHUNK_LENGTH].get_or_init(Box::default))
    }

    pub fn list_groups(&self) -> impl Iterator<Item = (GroupIndex, &Mutex<Group<M>>)> {
        let chunks =
            (0..).step_by(CHUNK_LENGTH).zip(&self.chunks).filter_map(|(first, chunk)| Some((first, chunk.get()?)));
        let slots = chunks.flat_map(|(first_index, chunk)| (first_index..).zip(chunk));
        slots.filter_map(|(index, slot)| Some((GroupIndex(index), &**slot.get()?)))
    }

    pub fn lock_group<'a>(&'a self, log: &'a Log, group: GroupIndex) -> GroupGuard<'a, M> {
        let deletion = self.last_deletion.read();
        let state = self.get_group(group).unwrap_or_else(|| panic!("group {group} is not below {MAX_GROUP_COUNT}"));
        let mut state = state.lock();
        state.apply_deletion(deletion.position, &deletion.sorted_data_ids);
        GroupGuard { log, group, state, _deletion: deletion }
    }

    /// Logs a deletion and applies it to every group. Returns its position and the number of groups.
    pub fn delete_data(&self, log: &Log, sorted_data_ids: Vec<DataId>) -> Result<(u64, usize), StoreError> {
        let _deletion_guard = self.deletion_lock.lock();
        let mut last_deletion = self.last_deletion.write();
        let position = log.append_deletion(&sorted_data_ids)?.0;
        *last_deletion = Deletion { position, sorted_data_ids };
        drop(last_deletion);
        Ok((position, self.list_groups().map(|(group, _)| drop(self.lock_group(log, group))).count()))
    }
}

fn create_slots<T>() -> Box<[OnceLock<T>]> {
    (0..CHUNK_LENGTH).map(|_| OnceLock::new()).collect()
}

/// Exclusive access to one group. Never hold it across an `await`, and never hold two.
pub struct GroupGuard<'a, M> {
    log: &'a Log,
    group: GroupIndex,
    pub(crate) state: MutexGuard<'a, Group<M>>,
    _deletion: RwLockReadGuard<'a, Deletion>,
}

impl<M: GroupMetadata> GroupGuard<'_, M> {
    /// Returns the group's metadata.
    pub fn get_metadata(&self) -> &M {
        &self.state.metadata
    }

    /// Returns the group's metadata for changes that are not logged. A snapshot may still store them.
    pub fn get_metadata_mut(&mut self) -> &mut M {
        &mut self.state.metadata
    }

    /// Applies `operations` and `update` at once, and atomically across a crash. It never waits for I/O.
    ///
    /// A crash keeps a prefix of the store's commits. A commit may use the reserve, and one without payloads never
    /// fails with [`StoreError::Full`]. A failed commit has no effect.
    pub fn commit(&mut self, operations: Vec<Operation>, update: Option<M::Update>) -> Result<LogPosition, StoreError> {
        let mut class = PayloadClass::New;
        for content in operations.iter().filter_map(Operation::get_extent) {
            content.check_content().map_err(StoreError::InvalidArgument)?;
            if content.extent.version <= self.state.index.get_durable_version().max(self.state.index.get_last_version())
            {
                class = PayloadClass::Copied;
            }
        }
        let operations: Vec<_> = (operations.iter())
            .map(|item| item.convert_extent(|content| UnwrittenExtent { content: content.clone(), head_bytes: 0 }))
            .collect();
        self.commit_unchecked(&operations, update, class)
    }

    pub(crate) fn commit_unchecked(
        &mut self,
        operations: &[Operation<UnwrittenExtent>],
        update: Option<M::Update>,
        class: PayloadClass,
    ) -> Result<LogPosition, StoreError> {
        let encoded_update = update.as_ref().map(encode_value);
        let (position, operations) = self.log.append_commit(self.group, operations, encoded_update, class)?;
        self.state.apply_commit(position.0, operations, update);
        Ok(position)
    }

    /// Returns a position that covers this group's last commit.
    pub fn get_last_position(&self) -> LogPosition {
        LogPosition(self.state.position)
    }

    /// Returns, for each byte of `range`, the extent with the highest version, in ascending order and without holes.
    pub fn resolve_range(&self, data_id: DataId, range: Range<u64>) -> Vec<(Range<u64>, StoredExtent)> {
        self.state.index.resolve_range(data_id, range)
    }

    /// Returns the unreclaimed extents within `versions`, superseded ones too, lowest version first.
    ///
    /// The list exceeds `limit` only to include all parts of its last version. With a `file_range`, it has the
    /// extents that overlap those offsets, except those that durable extents supersede throughout them.
    pub fn list_extents(
        &self,
        versions: VersionRange,
        file_range: Option<(DataId, Range<u64>)>,
        limit: usize,
    ) -> Vec<StoredExtent> {
        self.state.index.list_extents(versions, file_range, limit)
    }

    /// Like [`Self::list_extents`], for the coded extents alone.
    pub fn list_coded_extents(&self, versions: VersionRange, limit: usize) -> Vec<StoredExtent> {
        self.state.index.list_coded_extents(versions, limit)
    }

    /// Returns each descriptor of which durable extents do not supersede every byte, lowest version first.
    pub fn list_descriptors(&self) -> Vec<(Version, Arc<Descriptor>)> {
        self.list_descriptors_within(VersionRange::ALL)
    }

    /// Like [`Self::list_descriptors`], for `versions` alone.
    pub fn list_descriptors_within(&self, versions: VersionRange) -> Vec<(Version, Arc<Descriptor>)> {
        let mut extents = self.list_coded_extents(versions, usize::MAX);
        extents.dedup_by_key(|stored| stored.get_extent().version);
        extents
            .iter()
            .filter_map(|stored| Some((stored.get_extent().version, stored.get_descriptor()?.clone())))
            .collect()
    }

    /// Returns the number of unreclaimed coded extents, in constant time.
    pub fn get_coded_extent_count(&self) -> usize {
        self.state.index.get_coded_extent_count()
    }

    /// Returns the files that have extents in this group, staged ones too, in ascending order.
    pub fn list_data_ids(&self) -> Vec<DataId> {
        self.state.index.list_data_ids().into_iter().collect()
    }

    /// Returns the indexes of those of `sorted_data_ids` that have unstaged extents, with repetitions.
    pub fn find_files(&self, sorted_data_ids: &[DataId]) -> Vec<usize> {
        self.state.index.find_files(sorted_data_ids)
    }

    /// Returns the lowest offset from `offset` on at which the file has an unstaged extent.
    pub fn find_next_offset(&self, data_id: DataId, offset: u64) -> Option<u64> {
        self.state.index.find_next_offset(data_id, offset)
    }

    /// Returns the payload bytes of the group's extents, without the staged ones.
    pub fn get_stored_bytes(&self) -> u64 {
        self.state.index.get_stored_bytes()
    }

    /// Returns the length of the group's coded extents.
    pub fn get_coded_bytes(&self) -> u64 {
        self.state.index.get_coded_bytes()
    }
}

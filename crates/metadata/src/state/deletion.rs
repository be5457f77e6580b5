//! The life cycle of data IDs, and the deletion log.
//!
//! A file's first contents have the ID of its inode, so most data IDs need no index of their own.

use std::collections::VecDeque;

use epochfs_map::Layout;
use epochfs_protocol::metadata::{Contents, InodeId};
use epochfs_protocol::reclamation::{DeletedData, Deletions};
use epochfs_types::{DataId, FeatureVersion, Generation};

use super::inode::{Body, FileData, Inode};
use super::keys::{RowKind, get_inode_key, get_replacement_data_key};
use super::policies::DataOwner;
use super::{State, StateResult, Topic};

/// Upper limit of the entries in one reply.
const MAX_REPLY_DELETION_COUNT: usize = 65_536;
const MAX_TAIL_ENTRY_COUNT: usize = 1 << 20;

/// A copy of the last entries of the deletion log, which every server reads.
#[derive(Default)]
pub struct DeletionTail {
    entries: VecDeque<Option<DataId>>,
    end_position: u64,
}

impl DeletionTail {
    fn append_entry(&mut self, position: u64, entry: Option<DataId>) {
        if std::mem::replace(&mut self.end_position, position + 1) != position {
            self.entries.clear();
        } else if self.entries.len() == MAX_TAIL_ENTRY_COUNT {
            self.entries.pop_front();
        }
        self.entries.push_back(entry);
    }

    /// Returns the first entries from `start` on, if it has all of a log that ends at `end`.
    fn read_entries(&self, start: u64, end: u64) -> Option<Vec<Option<DataId>>> {
        let index = self.entries.len().checked_sub((end - start) as usize).filter(|_| end == self.end_position)?;
        Some(self.entries.range(index..).take(MAX_REPLY_DELETION_COUNT).copied().collect())
    }
}

/// What the service knows about a data ID that a server stores.
enum DataStatus {
    Deleted,
    /// The log will report its deletion, or tell the servers to check all of their data.
    Logged,
    Unlogged,
}

impl State {
    fn build_empty_data(&self, data_id: DataId) -> FileData {
        let layout = Layout { data_id, stripe_size_bytes: self.header.settings.stripe_size_bytes };
        FileData {
            contents: Contents { layout, generation: Generation(0) },
            allocated_bytes: 0,
            is_written: false,
            has_excess_bytes: false,
            allocation: Default::default(),
            piece_count: 0,
            has_shared_hole_punch: false,
            has_lost_write: false,
            was_sealed: false,
            was_measured_beside_writer: false,
        }
    }

    /// Empties a file by giving it a new data ID. No client may be using the old one.
    pub(super) fn replace_data(&mut self, inode_id: InodeId, inode: &mut Inode) -> StateResult<()> {
        let old_data = inode.get_data()?;
        self.delete_data(inode_id, &old_data)?;
        (inode.size, inode.body) = (0, Body::Regular(self.create_replacement_data(inode_id)));
        inode.set_lost_write(old_data.has_lost_write);
        Ok(())
    }

    /// Returns the contents of a new file. Groups that have lost data refuse the holes of a retired ID.
    pub(super) fn create_first_data(&mut self, inode_id: InodeId) -> FileData {
        match inode_id.0 > self.header.last_retired_id {
            true => self.build_empty_data(DataId(inode_id.0)),
            false => self.create_replacement_data(inode_id),
        }
    }

    fn create_replacement_data(&mut self, inode_id: InodeId) -> FileData {
        let data_id = DataId(self.allocate_id());
        self.rows.put(get_replacement_data_key(data_id), &DataOwner { inode_id });
        self.build_empty_data(data_id)
    }

    pub(super) fn delete_data(&mut self, inode_id: InodeId, data: &FileData) -> StateResult<()> {
        self.delete_allocation(*data)?;
        let data_id = data.contents.layout.data_id;
        if data_id.0 != inode_id.0 {
            self.rows.remove(get_replacement_data_key(data_id));
        }
        // The row of a replacement does not show whether it is written, and a server relies on the log for such an ID.
        // A restore only drops its reference, because another backup may need the data.
        let is_protected = self.is_restoring() && self.header.feature_version >= FeatureVersion::V5;
        if data.is_written || (data_id.0 != inode_id.0 && self.logs_all_replacements() && !is_protected) {
            self.append_deletion(Some(data_id));
        }
        Ok(())
    }

    fn logs_all_replacements(&self) -> bool {
        self.header.feature_version >= FeatureVersion::V4
    }

    pub(super) fn release_unreferenced_data(&mut self) {
        self.header.protected_id_end = 0;
        if self.header.feature_version >= FeatureVersion::V5 {
            // The released contents no longer stay coded.
            self.header.policy_revision = self.allocate_id();
        }
        self.append_deletion(None);
    }

    /// Logs the deletion of `data_id`. `None` makes the servers check all of their data.
    fn append_deletion(&mut self, data_id: Option<DataId>) {
        let positions = &mut self.header.deletion_positions;
        self.rows.put(RowKind::Deletion.get_key(positions.end, 0), &data_id);
        self.deletion_tail.append_entry(positions.end, data_id);
        positions.end += 1;
        if positions.end - positions.start > self.header.settings.max_deletion_count {
            self.rows.remove(RowKind::Deletion.get_key(positions.start, 0));
            positions.start += 1;
        }
        self.emit_change(Topic::Deletions);
    }

    /// Returns the entries of the deletion log from `cursor` on, or from its end.
    pub fn get_deletions(&self, cursor: Option<u64>) -> StateResult<Deletions> {
        let positions = &self.header.deletion_positions;
        let cursor = cursor.unwrap_or(positions.end);
        let is_in_log = (positions.start..=positions.end).contains(&cursor);
        let start = match is_in_log {
            true => cursor,
            // `find_deleted_data` does not report restored files.
            false if self.header.restore.is_some() => positions.start,
            false => positions.end,
        };
        let entries = match self.deletion_tail.read_entries(start, positions.end) {
            Some(entries) => entries,
            None => {
                let rows = self.rows.scan(RowKind::Deletion.get_keys_from(start, 0), MAX_REPLY_DELETION_COUNT)?;
                rows.into_iter().map(|(_, entry)| entry).collect()
            }
        };
        let next_cursor = start + entries.len() as u64;
        let data_ids: Vec<_> = entries.iter().flatten().copied().collect();
        let has_skipped_entries = !is_in_log || data_ids.len() < entries.len();
        let deleted = DeletedData { data_ids, minimum_epoch: self.header.eviction_epoch, unlogged_ids: None };
        Ok(Deletions { deleted, next_cursor, has_skipped_entries })
    }

    /// Returns those of `candidates` that this namespace has issued and that belong to no file.
    pub fn find_deleted_data(&self, candidates: &[DataId]) -> StateResult<DeletedData> {
        let (mut data_ids, mut unlogged_ids) = (Vec::new(), Vec::new());
        for &data_id in candidates {
            match self.get_data_status(data_id)? {
                DataStatus::Deleted => data_ids.push(data_id),
                DataStatus::Logged => {}
                DataStatus::Unlogged => unlogged_ids.push(data_id),
            }
        }
        Ok(DeletedData { data_ids, minimum_epoch: self.header.eviction_epoch, unlogged_ids: Some(unlogged_ids) })
    }

    fn get_data_status(&self, data_id: DataId) -> StateResult<DataStatus> {
        // During a restore, the inodes of live contents can still be missing.
        if self.is_restoring() || data_id.0 > self.header.last_id {
            return Ok(DataStatus::Unlogged);
        }
        let is_logged = match self.rows.get::<Inode>(get_inode_key(InodeId(data_id.0)))? {
            Some(inode) => {
                inode.get_data().ok().filter(|data| data.contents.layout.data_id == data_id).map(|data| data.is_written)
            }
            None => self.rows.get::<()>(get_replacement_data_key(data_id))?.map(|()| self.logs_all_replacements()),
        };
        Ok(match is_logged {
            Some(true) => DataStatus::Logged,
            Some(false) => DataStatus::Unlogged,
            None if data_id.0 < self.header.protected_id_end => DataStatus::Logged,
            None => DataStatus::Deleted,
        })
    }
}

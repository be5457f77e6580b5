//! The life cycle of data IDs, and the deletion log.
//!
//! A file's first contents have the ID of its inode, so most data IDs need no index of their own.

use epochfs_map::Layout;
use epochfs_protocol::metadata::{Contents, InodeId};
use epochfs_protocol::reclamation::{DeletedData, Deletions};
use epochfs_types::{DataId, Generation};

use super::inode::{Body, FileData, Inode};
use super::keys::{RowKind, get_inode_key, get_replacement_data_key};
use super::policies::DataOwner;
use super::{State, StateResult, Topic};

/// Upper limit of the entries in one reply.
const MAX_REPLY_DELETION_COUNT: usize = 16_384;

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
        }
    }

    /// Empties a file by giving it a new data ID. No client may be using the old one.
    pub(super) fn replace_data(&mut self, inode_id: InodeId, inode: &mut Inode) -> StateResult<()> {
        self.delete_data(inode_id, &inode.get_data()?)?;
        (inode.size, inode.body) = (0, Body::Regular(self.create_replacement_data(inode_id)));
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
        self.release_allocation(&mut { *data }, 0..u64::MAX)?;
        let data_id = data.contents.layout.data_id;
        if data_id.0 != inode_id.0 {
            self.rows.remove(get_replacement_data_key(data_id));
        }
        if data.is_written {
            self.append_deletion(Some(data_id));
        }
        Ok(())
    }

    pub(super) fn release_unreferenced_data(&mut self) {
        self.header.protected_id_end = 0;
        self.append_deletion(None);
    }

    /// Logs the deletion of `data_id`. `None` makes the servers check all of their data.
    fn append_deletion(&mut self, data_id: Option<DataId>) {
        let positions = &mut self.header.deletion_positions;
        self.rows.put(RowKind::Deletion.get_key(positions.end, 0), &data_id);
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
        let entries =
            self.rows.scan::<Option<DataId>>(RowKind::Deletion.get_keys_from(start, 0), MAX_REPLY_DELETION_COUNT)?;
        let next_cursor = start + entries.len() as u64;
        let data_ids: Vec<_> = entries.iter().filter_map(|(_, data_id)| *data_id).collect();
        let has_skipped_entries = !is_in_log || data_ids.len() < entries.len();
        let deleted = DeletedData { data_ids, minimum_epoch: self.header.eviction_epoch };
        Ok(Deletions { deleted, next_cursor, has_skipped_entries })
    }

    /// Returns those of `candidates` that this namespace has issued and that belong to no file.
    pub fn find_deleted_data(&self, candidates: &[DataId]) -> StateResult<DeletedData> {
        let mut data_ids = Vec::new();
        // During a restore, the inodes of live contents can still be missing.
        for &data_id in candidates.iter().filter(|_| !self.is_restoring()) {
            let is_known = (self.header.protected_id_end..=self.header.last_id).contains(&data_id.0);
            if is_known && !self.is_data_live(data_id)? {
                data_ids.push(data_id);
            }
        }
        Ok(DeletedData { data_ids, minimum_epoch: self.header.eviction_epoch })
    }

    fn is_data_live(&self, data_id: DataId) -> StateResult<bool> {
        Ok(match self.rows.get::<Inode>(get_inode_key(InodeId(data_id.0)))? {
            Some(inode) => inode.get_data().is_ok_and(|data| data.contents.layout.data_id == data_id),
            None => self.rows.get::<()>(get_replacement_data_key(data_id))?.is_some(),
        })
    }
}

//! Adapts restored files to the data that the storage servers still have.

use epochfs_protocol::metadata::{EntryName, FileAdjustment, InodeId, NewNode, Permissions};
use epochfs_types::FeatureVersion;

use super::inode::{Body, FileData, Inode};
use super::{State, StateResult};

impl State {
    pub(super) fn adjust_restored_files(&mut self, files: &[(EntryName, FileAdjustment)]) -> StateResult<()> {
        self.check_restoring()?;
        for (entry, adjustment) in files {
            if self.get_feature_version() >= FeatureVersion::V5 && self.is_detached(entry.parent_id)? {
                self.change_detached_tree(|state| state.adjust_restored_file(entry, *adjustment))?;
            } else {
                self.adjust_restored_file(entry, *adjustment)?;
            }
        }
        Ok(())
    }

    fn adjust_restored_file(&mut self, entry: &EntryName, adjustment: FileAdjustment) -> StateResult<()> {
        let Some(inode_id) = self.locate_entry(entry)?.1.get_target() else { return Ok(()) };
        self.withdraw_damaged_checkpoint(entry.parent_id, inode_id, adjustment)?;
        match adjustment {
            FileAdjustment::Remove => self.remove_entry(entry, false, None),
            FileAdjustment::LimitSize(size) => self.limit_size(inode_id, size),
            FileAdjustment::Quarantine => self.quarantine_file(entry, inode_id),
            FileAdjustment::Omit => self.omit_file(entry, inode_id),
            FileAdjustment::RenewDataId => self.renew_data_id(inode_id),
        }
    }

    /// Logs no deletion: the absence of data is not proof that it was deleted, and another backup may need it.
    fn omit_file(&mut self, entry: &EntryName, inode_id: InodeId) -> StateResult<()> {
        let mut inode = self.get_inode(inode_id)?;
        if let (1, Body::Regular(data)) = (inode.link_count, &mut inode.body) {
            data.is_written = false;
            self.put_inode(inode_id, &inode);
        }
        self.remove_entry(entry, false, None)
    }

    fn renew_data_id(&mut self, inode_id: InodeId) -> StateResult<()> {
        let mut inode = self.get_inode(inode_id)?;
        let (size, data) = (inode.size, inode.get_data()?);
        // This keeps the old ID out of the deletion log.
        inode.body = Body::Regular(FileData { is_written: false, ..data });
        self.replace_data(inode_id, &mut inode)?;
        inode.size = size;
        self.put_inode(inode_id, &inode);
        Ok(())
    }

    fn limit_size(&mut self, inode_id: InodeId, size: u64) -> StateResult<()> {
        let mut inode = self.get_inode(inode_id)?;
        let mut data = inode.get_data()?;
        // Even if the size stays, the writes after it have returned, and the file lacks them.
        data.has_lost_write |= size < inode.size || self.get_feature_version() >= FeatureVersion::V5;
        inode.size = inode.size.min(size);
        (data.allocated_bytes, data.has_excess_bytes) = (data.allocated_bytes.min(size), true);
        inode.body = Body::Regular(data);
        self.put_inode(inode_id, &inode);
        Ok(())
    }

    /// Several names of one file become one entry of the quarantine directory.
    fn quarantine_file(&mut self, entry: &EntryName, inode_id: InodeId) -> StateResult<()> {
        let target = EntryName { parent_id: self.create_quarantine_directory()?, name: inode_id.0.to_string().into() };
        if self.locate_entry(&target)?.1.get_target().is_none() {
            self.link(inode_id, &target)?;
        }
        if *entry != target {
            self.remove_entry(entry, false, None)?;
        }
        // A checkpoint keeps its seal while it is detached, and the file must not inherit that.
        let mut inode = self.get_inode(inode_id)?;
        if let (true, Body::Regular(data)) = (self.is_sweeping(), &mut inode.body) {
            data.was_sealed = false;
            self.put_inode(inode_id, &inode);
        }
        self.limit_size(inode_id, u64::MAX)
    }

    /// Returns the directory, also if it exists.
    fn create_quarantine_directory(&mut self) -> StateResult<InodeId> {
        let entry = EntryName { parent_id: InodeId::ROOT, name: self.get_quarantine_name() };
        // The files have left the directories that protected them.
        let permissions = Permissions { mode: 0o700, user_id: 0, group_id: 0 };
        match self.locate_entry(&entry)?.1.get_target() {
            Some(inode_id) => Ok(inode_id),
            None => Ok(self.create(&entry, NewNode::Directory, permissions.into())?.inode_id),
        }
    }

    /// Starts to discard the bytes that a restore has left after the size. The file must be open; opens wait for it.
    pub(super) fn trim_excess_bytes(&mut self, inode_id: InodeId, inode: &mut Inode) -> StateResult<()> {
        let Body::Regular(data) = &mut inode.body else { return Ok(()) };
        if std::mem::take(&mut data.has_excess_bytes) {
            self.start_truncation(inode_id, inode, inode.size, u64::MAX, true)?;
            self.put_inode(inode_id, inode);
        }
        Ok(())
    }
}

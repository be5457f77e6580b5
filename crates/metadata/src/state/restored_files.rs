//! Adapts restored files to the data that the storage servers still have.

use epochfs_protocol::metadata::{EntryName, FileAdjustment, InodeId, MetadataError, NewNode, Permissions};

use super::inode::{Body, Inode};
use super::{State, StateResult};

impl State {
    pub(super) fn adjust_restored_files(&mut self, files: &[(EntryName, FileAdjustment)]) -> StateResult<()> {
        if !self.is_restoring() {
            return Err(MetadataError::Invalid("another command has finished the restore".to_owned()).into());
        }
        for (entry, adjustment) in files {
            let Some(inode_id) = self.locate_entry(entry)?.1.get_target() else { continue };
            match *adjustment {
                FileAdjustment::Remove => self.remove_entry(entry, false, None)?,
                FileAdjustment::LimitSize(size) => self.limit_size(inode_id, size)?,
                FileAdjustment::Quarantine => self.quarantine_file(entry, inode_id)?,
            }
        }
        Ok(())
    }

    fn limit_size(&mut self, inode_id: InodeId, size: u64) -> StateResult<()> {
        let mut inode = self.get_inode(inode_id)?;
        let mut data = inode.get_data()?;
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
        self.limit_size(inode_id, u64::MAX)
    }

    /// Returns the directory, also if it exists.
    fn create_quarantine_directory(&mut self) -> StateResult<InodeId> {
        let entry = EntryName { parent_id: InodeId::ROOT, name: self.get_quarantine_name() };
        // The files have left the directories that protected them.
        let permissions = Permissions { mode: 0o700, user_id: 0, group_id: 0 };
        match self.locate_entry(&entry)?.1.get_target() {
            Some(inode_id) => Ok(inode_id),
            None => Ok(self.create(&entry, NewNode::Directory, permissions)?.inode_id),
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

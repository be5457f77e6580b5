//! Inodes that no request may change. See `journal/design/immutable-files.md`.
//!
//! Invariant: an immutable file has no handle for writing and needs no repair, so its contents do not change.

use epochfs_protocol::metadata::{Attributes, InodeId, MetadataError};

use super::inode::Inode;
use super::{State, StateResult, require};

impl State {
    /// Call it before a change of `inode`, of its names, or of its entries.
    pub(super) fn begin_inode_change(&mut self, _inode_id: InodeId, inode: &Inode) -> StateResult<()> {
        // A restore removes the files whose data is gone.
        require(!inode.is_immutable || self.is_restoring(), MetadataError::NotPermitted)
    }

    /// Returns whether the contents of the file can change without a further open.
    pub(super) fn is_being_written(&self, inode_id: InodeId) -> bool {
        self.open_files
            .get(&inode_id)
            .is_some_and(|file| file.summary.has_writer || file.status.needs_repair() || file.status.has_deferred_trim)
    }

    pub(super) fn set_immutable(&mut self, inode_id: InodeId, is_immutable: bool) -> StateResult<Attributes> {
        let mut inode = self.get_inode(inode_id)?;
        require(inode.is_directory() || inode.get_data().is_ok(), MetadataError::NotRegularFile)?;
        if inode.is_immutable != is_immutable {
            require(!self.is_being_written(inode_id), MetadataError::OpenForWriting)?;
            self.header.immutable_count =
                self.header.immutable_count + u64::from(is_immutable) - u64::from(inode.is_immutable);
            inode.is_immutable = is_immutable;
            inode.mark_changed(self.now);
            self.put_inode(inode_id, &inode);
        }
        Ok(self.build_attributes(inode_id, &inode))
    }
}

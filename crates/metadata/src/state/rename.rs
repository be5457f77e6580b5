//! `renameat2`.

use epochfs_protocol::metadata::{EntryName, InodeId, MetadataError, RenameMode, User};

use super::inode::{Body, Inode};
use super::namespace::check_removable;
use super::permissions::{check_parent_change, check_sticky_bit};
use super::quotas::Displaced;
use super::{State, StateResult, require, split_failure};

impl State {
    pub(super) fn rename(
        &mut self,
        source: &EntryName,
        target: &EntryName,
        mode: RenameMode,
        user: Option<&User>,
    ) -> StateResult<()> {
        let (source_parent, source_bucket) = self.locate_entry(source)?;
        let (target_parent, target_bucket) = self.locate_entry(target)?;
        let moved_id = source_bucket.get_target().ok_or(MetadataError::NotFound)?;
        let replaced_id = target_bucket.get_target();
        match (mode, replaced_id) {
            (RenameMode::Exchange, None) => return Err(MetadataError::NotFound.into()),
            (RenameMode::NoReplace, _) | (_, None) => target_bucket.check_vacant()?,
            (_, Some(replaced_id)) if replaced_id == moved_id => return Ok(()),
            _ => {}
        }
        let moved = self.get_inode(moved_id)?;
        self.check_not_ancestor(moved_id, &moved, target.parent_id)?;
        check_sticky_bit(user, &source_parent, &moved)?;
        self.begin_inode_change(source.parent_id, &source_parent)?;
        self.begin_inode_change(target.parent_id, &target_parent)?;
        self.begin_inode_change(moved_id, &moved)?;
        let displaced =
            replaced_id.map(if mode == RenameMode::Exchange { Displaced::Exchanged } else { Displaced::Replaced });
        self.check_quota_move(moved_id, &moved, source.parent_id, target.parent_id, displaced)?;
        let moving_user = user.filter(|_| source.parent_id != target.parent_id);
        let Some(replaced_id) = replaced_id else {
            check_parent_change(moving_user, &moved)?;
            self.replace_entry(source, Some(&moved), None)?;
            return self.move_inode(moved_id, moved, source.parent_id, target, None);
        };
        let replaced = self.get_inode(replaced_id)?;
        check_sticky_bit(user, &target_parent, &replaced)?;
        self.begin_inode_change(replaced_id, &replaced)?;
        check_parent_change(moving_user, &moved)?;
        if mode == RenameMode::Exchange {
            check_parent_change(moving_user, &replaced)?;
            let displaced = Some(Displaced::Exchanged(moved_id));
            self.check_quota_move(replaced_id, &replaced, target.parent_id, source.parent_id, displaced)?;
            self.check_not_ancestor(replaced_id, &replaced, source.parent_id)?;
            self.move_inode(replaced_id, replaced.clone(), target.parent_id, source, Some(&moved))?;
            return self.move_inode(moved_id, moved, source.parent_id, target, Some(&replaced));
        }
        check_removable(&replaced, moved.is_directory())?;
        self.replace_entry(source, Some(&moved), None)?;
        self.move_inode(moved_id, moved, source.parent_id, target, Some(&replaced))?;
        self.drop_link(replaced_id, replaced, target.parent_id)
    }

    /// Returns an error if `directory_id` exists, and `entry` does not refer to it.
    pub(super) fn check_unmoved(&self, directory_id: Option<InodeId>, entry: &EntryName) -> StateResult<()> {
        let Some(directory_id) = directory_id else { return Ok(()) };
        let is_deleted = split_failure(self.get_inode(directory_id))?.is_err();
        require(is_deleted || self.locate_entry(entry)?.1.get_target() == Some(directory_id), MetadataError::StaleInode)
    }

    /// Returns an error if moving `inode` into `directory_id` would create a cycle.
    fn check_not_ancestor(&self, inode_id: InodeId, inode: &Inode, mut directory_id: InodeId) -> StateResult<()> {
        while inode.is_directory() && directory_id != InodeId::ROOT {
            if directory_id == inode_id {
                return Err(MetadataError::Invalid(format!("directory {inode_id} cannot move into itself")).into());
            }
            directory_id = self.get_parent_and_name(directory_id)?.0;
        }
        Ok(())
    }

    fn move_inode(
        &mut self,
        inode_id: InodeId,
        mut inode: Inode,
        old_parent_id: InodeId,
        entry: &EntryName,
        replaced: Option<&Inode>,
    ) -> StateResult<()> {
        self.record_name_change(&mut inode, Some(old_parent_id), Some(entry.parent_id))?;
        if inode.is_directory() {
            self.record_arrival(&mut inode, old_parent_id, entry.parent_id)?;
            inode.body = Body::Directory { parent_id: entry.parent_id, name: entry.name.clone() };
        }
        inode.mark_changed(self.now);
        self.put_moved_inode(inode_id, &mut inode, old_parent_id, entry.parent_id)?;
        self.replace_entry(entry, replaced, Some((inode_id, &inode)))
    }

    /// Reads the directory and the bucket again, because both names of a rename can share them.
    fn replace_entry(
        &mut self,
        entry: &EntryName,
        old_target: Option<&Inode>,
        new_target: Option<(InodeId, &Inode)>,
    ) -> StateResult<()> {
        let location = self.locate_entry(entry)?;
        self.change_entry(entry.parent_id, location, old_target, new_target);
        Ok(())
    }
}

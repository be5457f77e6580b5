//! The permission checks that depend on which inode an entry refers to, or on who owns it.

use epochfs_protocol::metadata::{InodeId, MetadataError, User, WRITE_ACCESS};

use super::inode::Inode;
use super::{State, StateResult, require};

/// Returns an error if the sticky bit of `parent` keeps `user` from removing its entry for `inode`.
pub fn check_sticky_bit(user: Option<&User>, parent: &Inode, inode: &Inode) -> StateResult<()> {
    let is_permitted = user.is_none_or(|user| user.may_remove(parent.permissions, inode.permissions.user_id));
    require(is_permitted, MetadataError::NotPermitted)
}

/// Returns an error if `inode` is a directory whose entry `..` `user` may not change.
pub fn check_parent_change(user: Option<&User>, inode: &Inode) -> StateResult<()> {
    let Some(user) = user.filter(|_| inode.is_directory()) else { return Ok(()) };
    let acl = inode.acls.access.as_ref().map(|(_, acl)| acl);
    require(user.user_id == 0 || user.may_access(inode.permissions, acl, WRITE_ACCESS), MetadataError::AccessDenied)
}

impl State {
    /// Returns an error if `required_owner_id` is not the owner of the inode.
    pub(super) fn check_owner(&self, inode_id: InodeId, required_owner_id: Option<u32>) -> StateResult<()> {
        let Some(user_id) = required_owner_id else { return Ok(()) };
        require(self.get_inode(inode_id)?.permissions.user_id == user_id, MetadataError::NotPermitted)
    }
}

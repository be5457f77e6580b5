//! The permission checks that depend on which inode an entry refers to.

use epochfs_protocol::metadata::{MetadataError, User, WRITE_ACCESS};

use super::inode::Inode;
use super::{StateResult, require};

const STICKY: u16 = 0o1000;

/// Returns an error if the sticky bit of `parent` keeps `user` from removing its entry for `inode`.
pub fn check_sticky_bit(user: Option<&User>, parent: &Inode, inode: &Inode) -> StateResult<()> {
    let Some(user) = user.filter(|_| parent.permissions.mode & STICKY != 0) else { return Ok(()) };
    let is_owner = [parent, inode].iter().any(|owned| owned.permissions.user_id == user.user_id);
    let has_capability = user.owner_override_ids.iter().any(|ids| ids.contains(&inode.permissions.user_id));
    require(user.user_id == 0 || is_owner || has_capability, MetadataError::NotPermitted)
}

/// Returns an error if `inode` is a directory whose entry `..` `user` may not change.
pub fn check_parent_change(user: Option<&User>, inode: &Inode) -> StateResult<()> {
    let Some(user) = user.filter(|_| inode.is_directory()) else { return Ok(()) };
    require(user.user_id == 0 || user.may_access(inode.permissions, WRITE_ACCESS), MetadataError::AccessDenied)
}

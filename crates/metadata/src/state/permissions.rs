//! The permission checks that depend on which inode an entry refers to.

use std::ops::RangeInclusive;

use epochfs_protocol::metadata::{MetadataError, Permissions, User};

use super::inode::Inode;
use super::{StateResult, require};

const STICKY: u16 = 0o1000;
const OWNER_WRITE: u16 = 0o200;
const GROUP_WRITE: u16 = 0o020;
const OTHER_WRITE: u16 = 0o002;

fn is_privileged(user: &User, override_ids: &[RangeInclusive<u32>], inode: &Inode) -> bool {
    user.user_id == 0 || override_ids.iter().any(|ids| ids.contains(&inode.permissions.user_id))
}

/// Returns an error if the sticky bit of `parent` keeps `user` from removing its entry for `inode`.
pub fn check_sticky_bit(user: Option<&User>, parent: &Inode, inode: &Inode) -> StateResult<()> {
    let Some(user) = user.filter(|_| parent.permissions.mode & STICKY != 0) else { return Ok(()) };
    let is_owner = [parent, inode].iter().any(|owned| owned.permissions.user_id == user.user_id);
    require(is_owner || is_privileged(user, &user.owner_override_ids, inode), MetadataError::NotPermitted)
}

/// Returns an error if `inode` is a directory whose entry `..` `user` may not change.
pub fn check_parent_change(user: Option<&User>, inode: &Inode) -> StateResult<()> {
    let Some(user) = user.filter(|_| inode.is_directory()) else { return Ok(()) };
    let Permissions { mode, user_id, group_id } = inode.permissions;
    let write_bits = match &user.group_ids {
        _ if user_id == user.user_id => OWNER_WRITE,
        Some(group_ids) if group_ids.contains(&group_id) => GROUP_WRITE,
        Some(_) => OTHER_WRITE,
        None => GROUP_WRITE | OTHER_WRITE,
    };
    require(mode & write_bits != 0 || is_privileged(user, &user.mode_override_ids, inode), MetadataError::AccessDenied)
}

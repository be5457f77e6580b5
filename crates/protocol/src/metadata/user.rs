//! The caller of a removal or a rename.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::Permissions;

/// The mode bit of other users for reading.
pub const READ_ACCESS: u16 = 0o4;
/// The mode bit of other users for writing.
pub const WRITE_ACCESS: u16 = 0o2;

/// Upper limit of the length of each list in a [`User`].
pub const MAX_USER_LIST_LENGTH: usize = 4096;

/// The identity for which the service repeats the kernel's checks of an entry's inode.
///
/// The kernel checks the inode that it has looked up, and another client can replace the entry before the request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    /// The user ID for file access.
    pub user_id: u32,
    /// All groups. With `None`, they are unknown, and either the group's or the others' mode bits grant access.
    pub group_ids: Option<Vec<u32>>,
    /// The owners of the inodes for which the caller has `CAP_FOWNER`.
    pub owner_override_ids: Vec<RangeInclusive<u32>>,
    /// The owners of the inodes for which the caller has `CAP_DAC_OVERRIDE`.
    pub mode_override_ids: Vec<RangeInclusive<u32>>,
}

impl User {
    /// Returns a user with unknown groups and no capabilities.
    pub fn new(user_id: u32) -> Self {
        Self { user_id, group_ids: None, owner_override_ids: Vec::new(), mode_override_ids: Vec::new() }
    }

    /// Returns false if the sticky bit of `directory` protects its entry for an inode of `owner_id`.
    pub fn may_remove(&self, directory: Permissions, owner_id: u32) -> bool {
        const STICKY: u16 = 0o1000;
        directory.mode & STICKY == 0
            || [0, directory.user_id, owner_id].contains(&self.user_id)
            || self.owner_override_ids.iter().any(|ids| ids.contains(&owner_id))
    }

    /// Returns whether the mode of an inode, or a capability, grants all of `access_bits`.
    pub fn may_access(&self, Permissions { mode, user_id, group_id }: Permissions, access_bits: u16) -> bool {
        let granted_bits = match &self.group_ids {
            _ if user_id == self.user_id => mode >> 6,
            Some(group_ids) if group_ids.contains(&group_id) => mode >> 3,
            Some(_) => mode,
            None => mode >> 3 | mode,
        };
        granted_bits & access_bits == access_bits || self.mode_override_ids.iter().any(|ids| ids.contains(&user_id))
    }
}

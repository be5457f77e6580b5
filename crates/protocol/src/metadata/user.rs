//! The caller of a removal or a rename.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::{Acl, Permissions};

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
    /// All groups. With `None`, they are unknown, and the bits of any group or of others grant access.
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

    /// Returns whether an inode's mode and access ACL, or a capability, grant all of `access_bits`.
    pub fn may_access(&self, permissions: Permissions, acl: Option<&Acl>, access_bits: u16) -> bool {
        let Permissions { mode, user_id, group_id } = permissions;
        let grants_access = |bits: u16| bits & access_bits == access_bits;
        let mask = mode >> 3 & 0o7;
        // Linux ignores an ACL whose mask is empty.
        let entries = acl.and_then(|acl| acl.extended.as_ref()).filter(|_| mask != 0);
        let is_granted = if user_id == self.user_id {
            grants_access(mode >> 6)
        } else if let Some(bits) = entries.and_then(|entries| entries.users.get(&self.user_id)) {
            grants_access(bits & mask)
        } else {
            let owning_group = (&group_id, entries.map_or(&mask, |entries| &entries.owning_group_bits));
            let groups = entries.into_iter().flat_map(|entries| &entries.groups).chain([owning_group]);
            let mut groups = groups.filter(|(id, _)| self.group_ids.as_ref().is_none_or(|ids| ids.contains(id)));
            let may_be_other = self.group_ids.is_none() || groups.clone().next().is_none();
            groups.any(|(_, bits)| grants_access(bits & mask)) || may_be_other && grants_access(mode)
        };
        is_granted || self.mode_override_ids.iter().any(|ids| ids.contains(&user_id))
    }
}

//! The caller of a removal or a rename.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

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
}

//! The function from a file offset to a placement group.

use std::ops::Range;

use epochfs_types::{DataId, GroupIndex};
use serde::{Deserialize, Serialize};

/// Determines the group of every byte of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The file's contents.
    pub data_id: DataId,
    /// A positive multiple of the block size, so that no block has two owners.
    pub stripe_size_bytes: u32,
}

impl Layout {
    /// Returns the group that stores the byte at `offset`. `group_count` must be positive.
    pub fn get_group(&self, offset: u64, group_count: u32) -> GroupIndex {
        let group_count = u64::from(group_count);
        let stripe_index = offset / u64::from(self.stripe_size_bytes);
        GroupIndex(((hash_u64(self.data_id.0) % group_count + stripe_index % group_count) % group_count) as u32)
    }

    /// Returns the file offsets of the stripe that contains `offset`.
    pub fn get_stripe_range(&self, offset: u64) -> Range<u64> {
        let stripe_size_bytes = u64::from(self.stripe_size_bytes);
        let start = offset - offset % stripe_size_bytes;
        start..start.saturating_add(stripe_size_bytes)
    }
}

/// The SplitMix64 output function. Stored data depends on it, so it can never change.
pub(crate) fn hash_u64(input: u64) -> u64 {
    let mut value = input.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

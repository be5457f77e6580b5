//! What clients and the metadata service exchange about the space that [`crate::allocation`] reserves.

use std::ops::Range;

use epochfs_types::DataId;
use serde::{Deserialize, Serialize};

use super::{Attributes, InodeId};

/// Upper limit of [`Allocate::stored_ranges`].
pub const MAX_STORED_RANGE_COUNT: usize = 4096;

/// Number of ranges that a commit can name exactly.
pub const EXACT_RANGE_COUNT: usize = 3;

/// Reserves space for the unwritten bytes of a range, or fails with `NoSpace`. It needs a handle for writing, and keeps
/// the size.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allocate {
    /// The file.
    pub inode_id: InodeId,
    /// The file offsets.
    pub range: Range<u64>,
    /// Ascending, disjoint ranges that have data, and so need no space.
    pub stored_ranges: Vec<Range<u64>>,
    /// The contents that `stored_ranges` refer to. For others, the service ignores them.
    pub data_id: DataId,
    /// Set by the leader.
    pub grant: Option<SpaceGrant>,
    /// Whether the client zeroes `range`. Its data then needs reserved space too, but no further quota.
    #[serde(with = "epochfs_types::since_v5")]
    pub is_zeroed: bool,
}

/// The space that the servers withhold for an [`Allocate`]. If that needs other space by now, the result is `Pending`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceGrant {
    /// The file's contents.
    pub data_id: DataId,
    /// The unwritten bytes that the request adds.
    pub bytes: u64,
    /// The number of the cluster's groups, which never changes.
    pub group_count: u32,
    /// Whether the space comes from the reservation of the file's tree.
    pub is_reserved: bool,
}

/// A summary of a file's allocated ranges. The default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allocation {
    /// No allocated range starts before this offset.
    pub start_offset: u64,
    /// No allocated range ends after this offset.
    pub end_offset: u64,
    /// The reserved bytes that no commit has reported as written.
    pub unwritten_bytes: u64,
}

/// The offsets of a client's writes since its previous commit, as start and end offsets. They release reserved space.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrittenRanges {
    /// Ranges of which each byte is written. Unused elements are empty.
    pub exact_ranges: [(u64, u64); EXACT_RANGE_COUNT],
    /// Contains all other writes. The leader asks the storage servers which of its bytes they store.
    pub remaining_span: Option<(u64, u64)>,
}

impl Allocation {
    /// Returns [`Attributes::get_occupied_bytes`] of a file with `allocated_bytes` and `size`.
    pub fn add_to_allocated_bytes(self, allocated_bytes: u64, size: u64) -> u64 {
        allocated_bytes.saturating_add(self.unwritten_bytes).min(size.max(self.end_offset))
    }
}

impl Attributes {
    /// Returns the bytes that `st_blocks` shows: those outside holes, and those that are reserved.
    pub fn get_occupied_bytes(&self) -> u64 {
        self.allocation.add_to_allocated_bytes(self.allocated_bytes, self.size)
    }
}

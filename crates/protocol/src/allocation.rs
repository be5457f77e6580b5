//! Reserves the space of `fallocate` on the storage servers. It needs feature version 4.
//!
//! The metadata service records each file's allocated ranges, and which of them are unwritten. Its leader tells each
//! server the unwritten bytes of that server's groups. The server *withholds* them: only a write into an allocated range
//! may use them. It asks about that range only if a write does not fit otherwise.

use std::ops::Range;

use epochfs_map::Layout;
use epochfs_types::{DataId, Epoch};
use serde::{Deserialize, Serialize};

use crate::LeaderResponse;
use crate::storage::{Fence, Refusal};

crate::define_methods! {
    160, Server: WithholdSpace => Result<u64, Refusal>;
    161, Server: ListStoredRanges => Result<Vec<Range<u64>>, Refusal>;
    620, Server: FindAllocations => LeaderResponse<Vec<Option<Range<u64>>>>;
}

/// Durably replaces the bytes that the receiver withholds. Returns the most that it could withhold now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WithholdSpace {
    /// The sender's map.
    pub fence: Fence,
    /// The receiver refuses a request whose position is below that of a recent one.
    pub position: WithholdPosition,
    /// What the granted allocations need, whether or not it fits. `None` if no file has an allocated range.
    pub granted_bytes: Option<u64>,
    /// The same with the allocations that wait for this request. It applies only if it is at most the result.
    pub requested_bytes: Option<u64>,
}

/// Orders the [`WithholdSpace`] requests of all leaders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WithholdPosition {
    /// The epoch of the latest eviction. A restore raises it, and starts the terms again.
    pub eviction_epoch: Epoch,
    /// The leader's term.
    pub term: u64,
    /// Counts the leader's rounds of requests.
    pub round: u64,
}

/// Returns, for each of `ranges`, an allocated range that contains it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindAllocations {
    /// File contents, and offsets in them.
    pub ranges: Vec<(DataId, Range<u64>)>,
}

/// Returns parts of `ranges` that have data, from the groups of which the receiver has a complete copy.
///
/// A group's other members answer only if its primary may be incomplete.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListStoredRanges {
    /// The sender's map.
    pub fence: Fence,
    /// The file's contents.
    pub layout: Layout,
    /// File offsets, each within one stripe.
    pub ranges: Vec<Range<u64>>,
}

impl ListStoredRanges {
    /// Upper limit of the length of `ranges`.
    pub const MAX_RANGE_COUNT: usize = 8192;
    /// The receiver omits the remaining `ranges` once its reply has this length.
    pub const MAX_RESULT_COUNT: usize = 1 << 16;
}

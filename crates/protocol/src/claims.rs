//! Claims: the exclusive right of a session with a `Range` lease to write some bytes of a file. They need feature version 4.
//!
//! A file is divided into *regions*, and each region has a *grantor*: a table in the memory of one storage server. The
//! metadata leader names the grantors, and relays recalls. It sees no claim that is granted at once.
//!
//! Invariants:
//! - No byte is in the claims of two sessions in one table.
//! - A table that a server has forgotten grants nothing.
//! - The leader names other grantors only after all sessions have saved their writes and dropped their claims.

use std::ops::Range;

use epochfs_map::Layout;
use epochfs_types::{Epoch, ServerId, SessionId};
use serde::{Deserialize, Serialize};

use crate::metadata::{Contents, InodeId, MetadataResponse};
use crate::storage::{Fence, Refusal};

crate::define_methods! {
    170, Server: OpenClaimTable => Result<Grantor, Refusal>;
    171, Client: RequestClaim => Result<ClaimOutcome, Refusal>;
    173, Server: ListHighestClaims => Result<Option<HighestClaims>, Refusal>;
    505, Client: GetGrantors => MetadataResponse<Option<GrantorSet>>;
    506, Client: RecallClaims => MetadataResponse<Option<Epoch>>;
    507, Client: CheckOnlyWriters => MetadataResponse<bool>;
}

/// Upper limit of [`RequestClaim::optional_ranges`].
pub const MAX_OPTIONAL_RANGE_COUNT: usize = 1024;
/// A file that this many sessions have open gets a grantor on every server, and its clients wait longer for each.
pub const WIDE_SHARING_COUNT: usize = 8;
const REGION_STRIPE_COUNT: u64 = 4;

/// Returns the length of each region of a file.
pub fn get_region_bytes(layout: Layout) -> u64 {
    u64::from(layout.stripe_size_bytes) * REGION_STRIPE_COUNT
}

/// A table of claims.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grantor {
    /// The server that has it.
    pub server_id: ServerId,
    /// No other table has it, also after a restart of the server.
    pub table_id: u64,
}

/// Creates an empty table. Only the fence's server ID is checked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenClaimTable {
    /// Names the receiver.
    pub fence: Fence,
}

/// Claims ranges of one region. Repeating it is harmless. Only the fence's server ID is checked.
///
/// The client discards the grant if it has dropped claims in that region since it sent the request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestClaim {
    /// Must name a session.
    pub fence: Fence,
    /// See [`Grantor::table_id`].
    pub table_id: u64,
    /// The bytes of a waiting write. It can be empty.
    pub required_range: Range<u64>,
    /// Ascending ranges after `required_range`. They are granted up to the first byte that another session has or awaits.
    pub optional_ranges: Vec<Range<u64>>,
    /// The end of the region.
    pub region_end_offset: u64,
    /// The IDs from [`ClaimOutcome::Blocked`] for which a later [`RecallClaims`] has succeeded.
    pub finished_recall_ids: Vec<u64>,
}

/// The reply to a [`RequestClaim`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClaimOutcome {
    /// The session has the requested bytes below this offset, which include the required ones.
    Granted(u64),
    /// Other sessions have required bytes. Nothing is granted.
    Blocked(Vec<ClaimRecall>),
    /// The server has restarted, or has dropped the table to free memory.
    TableMissing,
}

/// Claims that their holder must give up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimRecall {
    /// The table ignores it once the holder has claimed any of `range` again.
    pub id: u64,
    /// The holder.
    pub holder_id: SessionId,
    /// It extends to the end of its region, so that one recall returns all of a wrong prediction there.
    pub range: Range<u64>,
}

/// Returns which sessions can have written beyond an offset, or `None` if the table is missing. It needs feature version 5.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListHighestClaims {
    /// Only its server ID is checked.
    pub fence: Fence,
    /// See [`Grantor::table_id`].
    pub table_id: u64,
    /// The sessions whose claims all end at or below it are omitted.
    pub min_end_offset: u64,
}

/// Upper bounds of all claims that a table has ever granted. A recall lowers none, because its holder commits nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HighestClaims {
    /// A few sessions, each with the end of its highest claim, in descending order of that.
    pub end_offsets: Vec<(u64, SessionId)>,
    /// No other claim ends beyond it.
    pub other_end_offset: u64,
}

/// Returns the grantors of a file, or `None` if the session must return its `Range` leases instead.
///
/// The client discards the reply if it has dropped all claims since it first sent the request. Otherwise the grantors
/// are valid until [`crate::metadata::Notification::RecallRanges`] or the end of its `Range` lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetGrantors {
    /// The caller.
    pub session_id: SessionId,
    /// The file.
    pub inode_id: InodeId,
    /// The contents that the caller knows. They must be current, and stay so while any claim exists.
    pub contents: Contents,
    /// A grantor that does not answer, or lacks its table. The reply includes it only if the leader can reach that table.
    pub failed_grantor: Option<Grantor>,
}

/// The reply to a [`GetGrantors`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantorSet {
    /// Region `r` belongs to the one with the index `r` modulo their number, which is not 0.
    pub grantors: Vec<Grantor>,
    /// The client reaches this epoch before it writes.
    pub minimum_epoch: Epoch,
}

/// Waits until another session has dropped its claims in a range, and saved its writes there.
///
/// Returns the epoch that the caller reaches before it writes, or `None` if it must return its `Range` leases instead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecallClaims {
    /// The caller.
    pub session_id: SessionId,
    /// The file.
    pub inode_id: InodeId,
    /// See [`GetGrantors::contents`].
    pub contents: Contents,
    /// From the grantor.
    pub recall: ClaimRecall,
}

/// Returns whether several sessions have a file open for writing, and all that have it open confirm promptly that they only write.
///
/// It is a hint that a demand for a `Range` lease would be granted soon, and not be undone at once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckOnlyWriters {
    /// The caller.
    pub session_id: SessionId,
    /// The file.
    pub inode_id: InodeId,
}

//! Requests of storage servers to each other.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use epochfs_map::{MapDelta, Member};
use epochfs_types::{
    Checksums, DataId, Descriptor, Epoch, Extent, Generation, GroupIndex, PayloadRanges, RequestId, Revision, ServerId,
    SessionId, Version, VersionRange,
};
use serde::{Deserialize, Serialize};

use crate::metadata::Timestamp;
use crate::storage::WriteSummary;

crate::define_methods! {
    200, Server: Append => Result<AppendResponse, PeerRefusal>;
    201, Server: AdvanceDurable => ();
    202, Server: ConfirmConfigurations => Result<Vec<Option<Version>>, PeerRefusal>;
    203, Server: GetLogEnds => Result<Vec<Option<Version>>, PeerRefusal>;
    204, Server: StageTails => Result<Vec<Option<StagedCopy>>, PeerRefusal>;
    205, Server: ListExtents => Result<ExtentList, PeerRefusal>;
    206, Server: FetchExtents => Result<FetchedExtents, PeerRefusal>;
    207, Server: Ping => Result<(), PeerRefusal>;
    208, Server: GetMapDelta => MapDelta;
    209, Server: HoldSpace => Result<HoldResponse, PeerRefusal>;
    210, Server: ReleaseSpace => ();
}

/// The reason why a server did not complete another server's request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum PeerRefusal {
    /// Another server has taken over the address.
    #[error("the receiver is not the intended server")]
    WrongServer,
    /// The receiver could not catch up to the sender's map in time.
    #[error("the receiver's map is too old")]
    MapBehind,
    /// The configuration or proposal that the request names is sealed or replaced.
    #[error("the group has another configuration or proposal")]
    WrongConfiguration,
    /// An earlier record has not arrived.
    #[error("an earlier record is missing")]
    OutOfSequence,
    /// The payload or the stored copy fails its checksums.
    #[error("the data does not match its checksums")]
    Corrupt,
    /// The receiver does not cover the requested versions.
    #[error("the receiver does not cover the versions")]
    NotCovered,
    /// The receiver's store is full or has failed.
    #[error("the receiver's store accepts no data")]
    StoreUnavailable,
    /// The receiver is serving clients, and the request is not urgent.
    #[error("the receiver is serving clients")]
    Busy,
    /// The request exceeds a limit of the protocol.
    #[error("the request is invalid")]
    Invalid,
}

/// Names a group's configuration on the intended receiver, which catches up to `epoch` and refuses any other one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupFence {
    /// The intended receiver.
    pub server_id: ServerId,
    /// The group.
    pub group: GroupIndex,
    /// Epoch at which the configuration became active.
    pub epoch: Epoch,
}

/// One entry of a group's history. The payload of a data extent travels beside it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The byte range and its version. For data, it is the span of the [`PayloadRanges`] that are stored.
    pub extent: Extent,
    /// The request that caused the record.
    pub origin: RecordOrigin,
}

/// The request that caused a [`Record`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordOrigin {
    /// A client's write.
    Write {
        /// The writer.
        session_id: SessionId,
        /// The key for deduplication.
        request_id: RequestId,
        /// The session's lower requests need no deduplication entry.
        lowest_unsaved_request_id: RequestId,
        /// The timestamp of a shared write, which the group adds to its [`FileState`].
        shared_write_time: Option<Timestamp>,
    },
    /// A truncation to the extent's offset.
    Truncate {
        /// The file's new generation.
        generation: Generation,
    },
    /// The conversion of a coded extent to three copies, or its descriptor after a rebuild. It changes no size, time or generation.
    Conversion,
}

/// Sends a record from the primary to another member, which replies once it has received it and once it has synced it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    /// The configuration that ordered the record.
    pub fence: GroupFence,
    /// The record's sequence number. 0 stands for the tail that the configuration started with.
    pub sequence: u64,
    /// `None` if the record has been sent before, and the sender only waits for the replies.
    pub record: Option<(Record, PayloadRanges)>,
    /// The descriptor of a coded `record`, which has no payload. Only a rebuild has ranges, without checksums.
    pub descriptor: Option<Arc<Descriptor>>,
}

/// A reply to an [`Append`]. It covers all earlier records of the group too.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AppendResponse {
    /// Whether the record is synced. If so, this reply is the last.
    pub is_synced: bool,
    /// Payload bytes that the primary may have in flight to the member without a [`HoldSpace`].
    pub credit_bytes: u64,
}

/// Tells a member which versions all three members have synced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdvanceDurable {
    /// Each group's durable version. Its epoch names the configuration.
    pub versions: Vec<(GroupIndex, Version)>,
}

/// Returns, for each group, the receiver's last version if it serves that configuration, unsealed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmConfigurations {
    /// The intended receiver.
    pub server_id: ServerId,
    /// At least the epoch of every waiting reader. The receiver catches up to it first.
    pub epoch: Epoch,
    /// Each group, with the epoch of its configuration.
    pub groups: Vec<(GroupIndex, Epoch)>,
    /// The end offsets of the holes that the reads return as zeros. A primary records them before it answers.
    pub observed_sizes: Vec<(GroupIndex, DataId, u64)>,
}

/// Returns, for each group, the last version of a sealed coordinator candidate.
///
/// It is [`Version::ZERO`] if the candidate's disk does not hold the active configuration, and `None` if the proposal
/// was replaced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLogEnds {
    /// The intended receiver.
    pub member: Member,
    /// Each group, with the revision of its proposal.
    pub proposals: Vec<(GroupIndex, Revision)>,
}

/// What a group knows about a file that has shared writers or was shrunk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileState {
    /// Writes of an older generation are refused.
    pub generation: Generation,
    /// The file's shared writes.
    pub shared_writes: WriteSummary,
    /// Version of the last record that changed the generation or the end offset.
    pub version: Version,
}

/// The state that a group's history implies, apart from its extents.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupTables {
    /// The version of each write that its session may send again.
    pub requests: BTreeMap<(SessionId, RequestId), Version>,
    /// The files that have shared writers or were shrunk.
    pub files: BTreeMap<DataId, FileState>,
}

/// The part of a sealed coordinator's history that is not known to be durable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tail {
    /// Identifies the proposal.
    pub proposal_revision: Revision,
    /// From the coordinator's durable version to its last record. It is empty if there is no such record.
    pub versions: VersionRange,
    /// The coordinator's tables.
    pub tables: GroupTables,
}

/// Asks a proposed member to store tails durably. It fetches the records that it lacks from `coordinator`.
///
/// The reply has one entry for each tail, which is `None` if that tail could not be staged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StageTails {
    /// The intended receiver.
    pub member: Member,
    /// The sender.
    pub coordinator: ServerId,
    /// Each group, with its tail.
    pub tails: Vec<(GroupIndex, Tail)>,
}

/// A proposed member has synced a tail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagedCopy {
    /// Whether the member also covers every version below the tail, and has their payloads.
    pub is_complete: bool,
    /// Whether it covers those versions, and is incomplete only because it lacks payloads.
    #[serde(with = "epochfs_types::since_v5")]
    pub is_partial: bool,
}

/// Lists the lowest extents that the receiver holds within `versions`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListExtents {
    /// The group's active configuration.
    pub fence: GroupFence,
    /// Disjoint ranges, in ascending order.
    pub versions: Vec<VersionRange>,
    /// Restricts the list to the extents that overlap these offsets of one file.
    pub file_range: Option<(DataId, Range<u64>)>,
    /// Restricts the list to coded extents. `file_range` is then ignored.
    pub is_coded_only: bool,
}

/// The reply to [`ListExtents`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExtentList {
    /// The versions for which `extents` is exhaustive. It is empty if the receiver covers none of the requested ones.
    pub versions: Vec<VersionRange>,
    /// The extents, lowest version first.
    pub extents: Vec<Extent>,
    /// Bytes that the receiver stores for the group, if the list was cut off. It serves progress estimates.
    pub stored_bytes: Option<u64>,
    /// The length of the receiver's coded extents of the group, if the list was cut off. A copy reserves that too.
    #[serde(with = "epochfs_types::since_v4")]
    pub coded_bytes: u64,
}

/// Returns the parts of `extents` that the receiver still holds. Their payloads are concatenated in the reply's.
///
/// A missing part belongs to a deleted file, or is superseded by a durable record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchExtents {
    /// The group's active configuration.
    pub fence: GroupFence,
    /// Extents with at most `MAX_EXTENT_BYTES` of payload in all.
    pub extents: Vec<Extent>,
    /// It decides what the request waits for.
    pub purpose: FetchPurpose,
}

/// The reply to [`FetchExtents`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FetchedExtents {
    /// Each extent, with the checksums of its payload.
    pub extents: Vec<(Extent, Checksums)>,
    /// The descriptors of the coded ones.
    pub descriptors: BTreeMap<Version, Arc<Descriptor>>,
}

/// The reason for a [`FetchExtents`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FetchPurpose {
    /// A configuration change, a client's read or a repair. It waits for nothing, so no backfill can delay it.
    Foreground,
    /// Backfill that may compete with client I/O. It waits for memory for its reply.
    UrgentBackfill,
    /// Backfill that also yields to client I/O.
    PacedBackfill,
    /// Repair that moves one byte for each `share_divisor` bytes of the receiver's clients, and uses its idle time. It
    /// needs feature version 4.
    SharedBackfill {
        /// It applies while the clients write, and is at least 1.
        share_divisor: u64,
        /// It applies while they only read.
        read_share_divisor: u64,
    },
}

/// Checks that the receiver answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ping {
    /// The intended receiver.
    pub server_id: ServerId,
    /// Empty, or [`JUMBO_FRAME_PADDING`].
    pub padding: Bytes,
}

impl Ping {
    /// Creates a ping without padding.
    pub fn new(server_id: ServerId) -> Self {
        Self { server_id, padding: Bytes::new() }
    }
}

/// Makes a request fail on a path that drops only large packets.
pub static JUMBO_FRAME_PADDING: [u8; 10 << 10] = [0; _];

/// Asks a member to set space aside for a write that is larger than the sender's credit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HoldSpace {
    /// The intended receiver.
    pub server_id: ServerId,
    /// A random number. A retry has the same one.
    pub hold_id: u64,
    /// Size of the write's payload.
    pub bytes: u64,
    /// What needs the space.
    pub purpose: HoldPurpose,
}

/// What a [`HoldSpace`] is for, which decides the reserves that it may use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldPurpose {
    /// A client's write.
    #[default]
    Write,
    /// A conversion that leaves [`crate::map::SpacePolicy::write_reserve_permille`] for writes.
    Conversion,
    /// A conversion that a write waits for, or whose extent has no redundancy. It may use a part of the store's reserve.
    UrgentConversion,
    /// A write into an allocated range, which may use the withheld space. It needs feature version 4.
    AllocatedWrite,
    /// A conversion in a pool with [`crate::map::SpacePolicy::has_unreserved_data`]. It may use the space that coded
    /// extents have reserved.
    UnreservedConversion {
        /// Whether it may also use the space for repairs and for allocated ranges.
        is_urgent: bool,
    },
}

/// Why a write does not fit on a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shortage {
    /// It will fit once compaction has finished and the holds have ended.
    Temporary,
    /// The stored data leaves no room for it.
    Full,
}

/// The reply to [`HoldSpace`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HoldResponse {
    /// `None` if the write fits, and its space is held.
    pub shortage: Option<Shortage>,
    /// See [`AppendResponse::credit_bytes`].
    pub credit_bytes: u64,
}

/// Ends holds whose writes the receiver has stored, or will never get.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleaseSpace {
    /// The holds.
    pub hold_ids: Vec<u64>,
}

/// Returns the receiver's map changes after `known_revision`, so that a server can catch up without the map service.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetMapDelta {
    /// The sender's revision.
    pub known_revision: Revision,
}

//! Requests of clients to storage servers.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochfs_map::{Layout, RoutingDelta};
use epochfs_types::{
    Checksums, DataId, Descriptor, Epoch, FeatureVersion, Generation, GroupIndex, PayloadRanges, RequestId, ServerId,
    SessionId, Version, VersionRange,
};
use serde::{Deserialize, Serialize};

use crate::coding::CodedExtent;
use crate::metadata::Timestamp;

crate::define_methods! {
    100, Client: Write => Result<WriteStage, Refusal>;
    101, Client: Read => Result<ReadResponse, Refusal>;
    102, Client: GetRouting => Arc<RoutingDelta>;
    103, Server: Truncate => Result<(), Refusal>;
    104, Client: GetEndOffset => Result<WriteSummary, Refusal>;
    105, Administrator: VerifyGroups => Result<Vec<GroupDigest>, Refusal>;
    120, Client: LockRange => Result<(), Refusal>;
    121, Client: UnlockRange => Result<(), Refusal>;
    146, Server: FindStoredFiles => Result<Vec<StoredFiles>, Refusal>;
    147, Server: GetEndOffsets => Result<Vec<WriteSummary>, Refusal>;
    150, Administrator: SurveyGroups => Result<Vec<GroupSurvey>, Refusal>;
    172, Client: FindNextExtent => Result<u64, Refusal>;
}

/// Names the map that the sender used, and the server that it chose from that map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    /// The sender's epoch. A server refuses an older one, and catches up to a newer one.
    pub epoch: Epoch,
    /// The intended receiver. Another server may have taken over its address.
    pub server_id: ServerId,
    /// The sender's session, which must not have ended. `None` for services and operators.
    pub session_id: Option<SessionId>,
}

/// The reason why a server did not complete a request. A refused write may still take effect, unless noted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The request's epoch is old. Retry with the new map.
    #[error("the request's epoch is older than server_epoch {server_epoch}")]
    StaleEpoch {
        /// The server's epoch.
        server_epoch: Epoch,
        /// Omitted if the server has already sent this epoch to the session. [`GetRouting`] then returns it.
        delta: Option<Arc<RoutingDelta>>,
    },
    /// The group cannot serve the request now. Retry after a delay or with a newer map; a read may try another member.
    #[error("the placement group is changing its configuration or has too few servers")]
    Unavailable,
    /// This member would first have to copy the data. Retry the read on `server_id`.
    #[error("the data is on server {server_id}")]
    Redirect {
        /// A complete member.
        server_id: ServerId,
    },
    /// The session has ended.
    #[error("the session was evicted")]
    Evicted,
    /// The write does not fit on all members. This attempt had no effect, and the group has no earlier one.
    #[error("a storage server is full")]
    NoSpace,
    /// The file was shrunk. Retry with the generation that the metadata service issues. This attempt had no effect.
    #[error("the file's generation is {generation}")]
    StaleGeneration {
        /// The group's generation of the file.
        generation: Generation,
    },
    /// The reply to [`WriteContent::Acknowledged`] and [`WriteContent::Resent`] if the group does not have the write.
    #[error("an acknowledged write is not in the group's history")]
    WriteLost,
    /// The request ID is below the session's `lowest_unsaved_request_id`, so the request is a delayed duplicate.
    #[error("the request is a delayed duplicate")]
    Duplicate,
    /// The payload does not match its checksums. Send it again.
    #[error("the payload does not match its checksums")]
    ChecksumMismatch,
    /// The data is corrupt, and no reachable server has a valid copy.
    #[error("no reachable server has a valid copy")]
    DataUnreadable,
    /// The request violates the protocol. The text names the values.
    #[error("invalid request: {0}")]
    Invalid(String),
    /// The member lacks the data, and cannot copy it now. The servers that have it may be restarting.
    #[error("no reachable server has the data")]
    DataUnreachable,
    /// A receipt of a coded write is older than the group's configuration or its holder's incarnation, or its holder is
    /// not active, not up or in another holder's failure domain. Renew the receipts. This attempt had no effect.
    #[error("a receipt is not valid in the current map")]
    StaleReceipt,
    /// The fragments of a coded write may have been released. Send the payload, with the same request ID.
    #[error("the request's fragments may have been released")]
    Fenced,
    /// The holder does not store the fragment. For a renewal, a corrupt fragment counts as missing.
    #[error("the server does not store the fragment")]
    FragmentMissing,
    /// The holder is too full for fragments. A replicated write may still fit.
    #[error("the server is too full to accept fragments")]
    HolderFull,
    /// The condition of [`Write::preserved_size`] does not hold. No attempt of the write has or will have an effect.
    #[error("another write has stored the bytes {:?}", .0.range)]
    Occupied(Occupation),
    /// The [`Write::deadline`] has passed. This attempt had no effect, and the group has no earlier one.
    #[error("the write's deadline has passed")]
    Expired(ServerTime),
}

/// A time of one storage server's process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerTime {
    /// Differs for each process, and is never 0.
    pub clock_id: u64,
    /// Its `CLOCK_BOOTTIME`.
    pub boot_time: Duration,
}

/// The data that a conditional write would have replaced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Occupation {
    /// The first stored bytes within the write's range.
    pub range: Range<u64>,
    /// The highest end offset of the file's shared writes in the group.
    pub shared_end_offset: u64,
    /// Set if [`Write::append_token`] is not valid. The append needs another size query, and then this token.
    pub new_token: Option<AppendToken>,
}

/// Shows a group's primary that an append's size query has followed the other calls on the range of the append.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppendToken {
    /// A later configuration does not accept the token.
    pub epoch: Epoch,
    /// Number of times that the configuration has invalidated its tokens.
    pub sequence: u64,
}

/// Writes byte ranges, atomically. It is sent to the primary of the group that stores `offset`.
///
/// The replies are [`WriteStage::Acknowledged`], which may be omitted, and then [`WriteStage::Saved`] or a refusal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    /// Must name a session.
    pub fence: Fence,
    /// The group applies each request ID of a session at most once.
    pub request_id: RequestId,
    /// The session will never send a lower request ID again, to any server.
    pub lowest_unsaved_request_id: RequestId,
    /// The file's placement.
    pub layout: Layout,
    /// The file's generation, as the metadata service issued it.
    pub generation: Generation,
    /// The timestamp of a *shared* write, which no lease or claim covers. The group records it, and the end offset, for
    /// [`GetEndOffset`].
    pub shared_write_time: Option<Timestamp>,
    /// File offset of the first byte.
    pub offset: u64,
    /// What to write.
    pub content: WriteContent,
    /// Makes the write conditional. It is refused if it would replace data below this size, or below the end of the
    /// file's shared writes in the group. Data beyond both is not part of the file.
    ///
    /// If it equals `offset`, the write starts an append, and the holes below that end count as data.
    pub preserved_size: Option<u64>,
    /// Whether the write waits for no [`LockRange`]. The lock's holder can be waiting for the pages of a mapping.
    pub ignores_range_locks: bool,
    /// For the start of an append: the group's token, as the sender knew it before its size query. If it knew none, its
    /// epoch at that time with the sequence 0.
    pub append_token: Option<AppendToken>,
    /// The primary orders the write only before this time of its own clock.
    #[serde(with = "epochfs_types::since_v5")]
    pub deadline: Option<ServerTime>,
}

/// Time from the grant of a [`LockRange`] until the server ends it.
pub const RANGE_LOCK_TIMEOUT: Duration = Duration::from_secs(10);

/// Makes the receiver delay other sessions' shared writes, uncached reads and locks of a range within one stripe.
///
/// The reply follows the end of such earlier requests. The lock is only in the receiver's memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LockRange {
    /// The sender's map and session.
    pub fence: Fence,
    /// Identifies the lock within the session. Each attempt has a new one.
    pub lock_id: u64,
    /// The file's placement.
    pub layout: Layout,
    /// File offset of the first byte.
    pub offset: u64,
    /// Number of bytes, from 1 to `MAX_EXTENT_BYTES`.
    pub length: u64,
}

/// Ends a [`LockRange`], or its wait. It is accepted at any epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnlockRange {
    /// The sender's session.
    pub fence: Fence,
    /// See [`LockRange::lock_id`].
    pub lock_id: u64,
}

/// What a [`Write`] stores.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WriteContent {
    /// The payload. Its ranges lie within one stripe, and span at most `MAX_EXTENT_BYTES`.
    Data(PayloadRanges),
    /// A tombstone. It may span stripes, and applies to all those that this group stores.
    Zeros {
        /// Number of bytes.
        length: u64,
    },
    /// Nothing: the write was acknowledged earlier, and the client only waits until it is saved.
    Acknowledged,
    /// The payload of an earlier attempt that was never acknowledged. The group may have applied it, or the primary may
    /// have retained it when it refused that attempt.
    Resent,
    /// The *commit* of a coded write, which has no payload. The descriptor must match the write's group, file, session,
    /// request ID and offset. A shared write needs feature version 4.
    Coded(Arc<Descriptor>),
}

/// A primary retains refused payloads of at least this size. For smaller ones, a further round trip would cost more.
pub const MIN_RETAINED_BYTES: u64 = 256 * 1024;

/// The progress of a [`Write`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteStage {
    /// All members have received the write, so every later read returns it.
    Acknowledged,
    /// All members have synced the write. This reply is the last.
    Saved,
}

/// Reads a byte range within one stripe, from any member. The reply's payload has
/// the bytes that are not coded; holes are zeros.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    /// The sender's map.
    pub fence: Fence,
    /// The file's placement.
    pub layout: Layout,
    /// File offset of the first byte.
    pub offset: u64,
    /// Number of bytes, from 1 to `MAX_EXTENT_BYTES`.
    pub length: u32,
    /// Whether the member may answer with [`Refusal::Redirect`].
    pub may_redirect: bool,
    /// Whether the reply has no payload, because the sender only looks for holes or coded extents.
    pub omit_payload: bool,
    /// The file's generation, if every returned write to it is saved: the sender's lease excludes other writers, and it
    /// has no unsaved write. The fence's epoch is then at least that of every save.
    pub saved_generation: Option<Generation>,
    /// As for [`Write::ignores_range_locks`].
    pub ignores_range_locks: bool,
    /// The sender takes the holes below this size for zeros, so no append from an earlier size query may fill them. It is
    /// 0 if the sender's lease excludes other writers.
    pub observed_size: u64,
}

/// Describes the payload of the reply to a [`Read`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadResponse {
    /// Checksums of the payload.
    pub checksums: Checksums,
    /// File offset after the last byte of the range that a write stored, or `offset` if the range is one hole.
    pub data_end_offset: u64,
    /// The group's generation of the file. A value above the reader's means that the file was shrunk.
    pub generation: Generation,
    /// Whether the server is receiving older data of any group. Other members then answer sooner.
    pub is_backfilling: bool,
    /// Number of bytes of the range that lie outside holes.
    pub stored_bytes: u64,
    /// The parts of the range that the reader must fetch from holders.
    ///
    /// The payload omits their ranges: it is the concatenation of all other bytes, and `checksums` treats it as
    /// contiguous from the read's offset.
    pub coded_extents: Vec<CodedExtent>,
}

/// Returns the routing changes after `known_epoch`. Storage servers and the map service answer it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRouting {
    /// The client's epoch.
    pub known_epoch: Epoch,
    /// Longest time, in milliseconds, for which the receiver waits for an epoch above `known_epoch`.
    pub wait_milliseconds: u32,
}

impl GetRouting {
    const MAX_WAIT: Duration = Duration::from_secs(60);

    /// Returns `wait_milliseconds`, limited so that a request cannot stay at its receiver for long.
    pub fn get_max_wait(&self) -> Duration {
        Duration::from_millis(self.wait_milliseconds.into()).min(Self::MAX_WAIT)
    }
}

/// Discards a file's bytes from `size` on, and refuses writes of older generations, in each of `groups`.
///
/// It is sent to the groups' primary, is idempotent, and returns when it is durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Truncate {
    /// The sender's map.
    pub fence: Fence,
    /// The groups in which to truncate.
    pub groups: Vec<GroupIndex>,
    /// The file's contents.
    pub data_id: DataId,
    /// The new generation. A group that has reached it does not truncate again.
    pub generation: Generation,
    /// The new size.
    pub size: u64,
}

/// Searches the index of each group of which the receiver has a copy, also as a former member, for some files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindStoredFiles {
    /// The sender's map.
    pub fence: Fence,
    /// At most [`Self::get_max_file_count`] files, in ascending order.
    pub data_ids: Vec<DataId>,
}

impl FindStoredFiles {
    /// Returns the highest number of `data_ids` that the servers of a cluster at `version` accept.
    pub fn get_max_file_count(version: FeatureVersion) -> usize {
        if version >= FeatureVersion::V5 { 32 * MASK_FILE_COUNT } else { MASK_FILE_COUNT }
    }
}

/// The result of a [`FindStoredFiles`] for one copy of a group.
///
/// Copies at one `configuration_epoch` together name all of the group's files if no version is missing in all of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredFiles {
    /// The group.
    pub group: GroupIndex,
    /// Epoch of the group's active configuration in the server's map.
    pub configuration_epoch: Epoch,
    /// The copy's gaps. Unless it is the serving primary's, also all versions after its last.
    pub missing_versions: Vec<VersionRange>,
    /// Bit `i` is set if the copy has an extent of `data_ids[i]`, or if the group may have lost one.
    pub file_mask: u128,
    /// The masks of the following files, up to the last one that has a bit.
    #[serde(with = "epochfs_types::since_v5")]
    pub further_masks: Vec<u128>,
}

const MASK_FILE_COUNT: usize = u128::BITS as usize;

impl StoredFiles {
    /// Sets the bit of `data_ids[index]`.
    pub fn insert_file(&mut self, index: usize) {
        let mask_index = index / MASK_FILE_COUNT;
        self.further_masks.resize(self.further_masks.len().max(mask_index), 0);
        let mask = mask_index.checked_sub(1).map_or(&mut self.file_mask, |index| &mut self.further_masks[index]);
        *mask |= 1 << (index % MASK_FILE_COUNT);
    }

    /// Returns the indexes in `data_ids` whose bits are set.
    pub fn iter_files(&self) -> impl Iterator<Item = usize> {
        let masks = std::iter::once(&self.file_mask).chain(&self.further_masks).enumerate();
        masks.flat_map(|(mask_index, &mask)| {
            let remainders = std::iter::successors(Some(mask), |mask| Some(mask & mask.wrapping_sub(1)));
            let bit_indexes = remainders.take_while(|mask| *mask != 0).map(|mask| mask.trailing_zeros() as usize);
            bit_indexes.map(move |bit_index| mask_index * MASK_FILE_COUNT + bit_index)
        })
    }
}

/// Returns an offset up to which the groups whose primary is the receiver have no extent of a file, from `offset` on.
///
/// It needs feature version 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindNextExtent {
    /// The sender's map.
    pub fence: Fence,
    /// The file's contents.
    pub data_id: DataId,
    /// The file offset at which the search starts.
    pub offset: u64,
}

/// Summarizes the file's shared writes, over the groups whose primary is the receiver.
///
/// A server refuses while any of its groups is sealed. The maximum is therefore confirmed once *every* server that is a
/// member of any group has answered for the same epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetEndOffset {
    /// The sender's map.
    pub fence: Fence,
    /// The file's contents.
    pub data_id: DataId,
    /// Whether the reply waits until the writes that those groups have ordered are saved.
    pub should_save: bool,
}

/// Like one [`GetEndOffset`] for each of `files`. The reply has their order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetEndOffsets {
    /// The sender's map.
    pub fence: Fence,
    /// At most [`Self::MAX_FILE_COUNT`] pairs of `data_id` and `should_save`.
    pub files: Vec<(DataId, bool)>,
}

impl GetEndOffsets {
    /// Upper limit of the length of `files`.
    pub const MAX_FILE_COUNT: usize = 1024;
}

/// The effect of some writes on a file's attributes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteSummary {
    /// Highest end offset of the data that they stored since the last truncation.
    pub end_offset: u64,
    /// Their latest timestamp, or `None` if there are no writes.
    pub last_write_time: Option<Timestamp>,
}

impl WriteSummary {
    /// Returns the summary of both sets of writes.
    pub fn merge(self, other: Self) -> Self {
        Self {
            end_offset: self.end_offset.max(other.end_offset),
            last_write_time: self.last_write_time.max(other.last_write_time),
        }
    }
}

/// Reads the receiver's copies of `groups`, verifies their checksums, and repairs corrupt extents.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerifyGroups {
    /// The sender's map.
    pub fence: Fence,
    /// Groups of which the receiver is a member.
    pub groups: Vec<GroupIndex>,
    /// Whether the reply has only the summaries. The receiver then does not ask which of its files are deleted either.
    #[serde(with = "epochfs_types::since_v4")]
    pub omits_files: bool,
}

/// A summary of one copy of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupDigest {
    /// The group.
    pub group: GroupIndex,
    /// Whether the copy covers every version.
    pub is_complete: bool,
    /// The first files by `data_id`: with a `summary`, at most [`Self::MAX_FILE_COUNT`].
    pub files: Vec<FileDigest>,
    /// Number of extents that failed their checksums and were repaired.
    pub repaired_extent_count: u64,
    /// Number of extents that failed their checksums and are still corrupt.
    pub corrupt_extent_count: u64,
    /// Covers all files. The previous release sends none.
    #[serde(with = "epochfs_types::since_v4")]
    pub summary: Option<GroupSummary>,
}

impl GroupDigest {
    /// Upper limit of `files`, which then take about 2 MB.
    pub const MAX_FILE_COUNT: usize = 1 << 16;

    /// Returns the summary of all files.
    pub fn get_summary(&self) -> GroupSummary {
        self.summary.unwrap_or_else(|| self.files.iter().fold(GroupSummary::default(), GroupSummary::add_file))
    }
}

/// The files of one copy of a group. Equal copies have equal summaries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSummary {
    /// Bytes of data that reads would return.
    pub data_bytes: u64,
    /// Hash of the files' digests.
    pub digest: u64,
}

impl GroupSummary {
    /// Adds the file with the next `data_id`. One of which a read returns no data equals one that the copy does not have.
    pub fn add_file(self, file: &FileDigest) -> Self {
        // Each step is a bijection, so one differing value always changes the result.
        let add_value = |hash: u64, value: u64| (hash.rotate_left(23) ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let values = [file.data_id.0, file.data_bytes, file.digest].into_iter().filter(|_| file.data_bytes > 0);
        Self { data_bytes: self.data_bytes + file.data_bytes, digest: values.fold(self.digest, add_value) }
    }
}

/// A summary of one file in one copy of a group. Equal copies have equal summaries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileDigest {
    /// The file's contents.
    pub data_id: DataId,
    /// Highest version of the file's extents. Copies that differ in it were read during a write.
    pub last_version: Version,
    /// Bytes of data that a read would return.
    pub data_bytes: u64,
    /// Hash of the ranges, versions and bytes that a read would return.
    pub digest: u64,
}

/// Lists the files of the receiver's copies of `groups` from its index, for a namespace backup or its restore.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SurveyGroups {
    /// The sender's map.
    pub fence: Fence,
    /// Groups of which the receiver is a member, each with the version above which its tombstones are reported.
    /// With `None`, the reply lists no files.
    pub groups: Vec<(GroupIndex, Option<Version>)>,
}

/// What one copy of a group stores.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSurvey {
    /// Whether the copy covers every version.
    pub is_complete: bool,
    /// Every record that the group orders later has a higher version.
    pub log_end: Version,
    /// The files that have an extent, ordered by `data_id`.
    pub files: Vec<FileSurvey>,
}

/// What one copy of a group stores of one file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSurvey {
    /// The file's contents.
    pub data_id: DataId,
    /// File offset after the last byte of data that a read would return, or 0.
    pub data_end_offset: u64,
    /// The ranges that read as zeros because of a tombstone above the requested version, in ascending order. They can
    /// include stripes of other groups, to which they do not apply.
    pub discarded_ranges: Vec<Range<u64>>,
}

//! Requests about coded extents and their fragments. `docs/developers/coded-writes.md` has the rules.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochfs_map::{CodingSettings, Member, WidthLimit};
use epochfs_types::{
    Checksums, DataId, Descriptor, Epoch, FragmentKey, GroupIndex, Incarnation, Receipt, ServerId, Version,
};
use serde::{Deserialize, Serialize};

use crate::LeaderResponse;
use crate::admin::AdminRefusal;
use crate::peer::{FetchPurpose, PeerRefusal};
use crate::relay::Relayable;
use crate::storage::{Fence, Refusal};

crate::define_methods! {
    180, Client: PutFragment => Result<Receipt, Refusal>;
    181, Client: ReadFragment => Result<Checksums, Refusal>;
    182, Client: ListDescriptors => Result<Vec<CodedExtent>, Refusal>;
    183, Client: CheckFragments => Result<Vec<FragmentState>, Refusal>;
    184, Administrator: VerifyFragments => Result<Vec<Result<u64, String>>, Refusal>;
    280, Server: SubmitInventory => Result<InventoryResponse, PeerRefusal>;
    281, Server: RequestInventory => Result<(), PeerRefusal>;
    282, Server: FetchFragment => Result<FetchedFragment, PeerRefusal>;
    283, Server: HasDescriptor => Result<bool, PeerRefusal>;
    284, Server: AdmitConversion => Result<(), PeerRefusal>;
    290, Server: AdmitFragment => Result<(), PeerRefusal>;
    291, Server: StoreFragment => Result<Receipt, PeerRefusal>;
    380, Server: ReportCodedGroups => LeaderResponse<()>;
    480, Administrator: SetCoding => LeaderResponse<Result<(), AdminRefusal>>;
    481, Administrator: ListDamagedCodedGroups => LeaderResponse<Vec<GroupIndex>>;
}

/// Stores the payload on its holder, and returns a receipt once it is synced.
///
/// Without a payload, it *renews* the receipt, or is refused with [`Refusal::FragmentMissing`]. An active holder stores
/// the payload of a put with an old epoch before it refuses it, so the retry should be a renewal. No refusal, except
/// [`Refusal::Evicted`], may fail the write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PutFragment {
    /// Must name the session of `key`.
    pub fence: Fence,
    /// The fragment.
    pub key: FragmentKey,
    /// One checksum for each 64 KiB of the payload. It is empty in a renewal.
    pub checksums: Checksums,
}

/// Reads a part of a fragment. The reply has the checksums of its payload, in blocks aligned to the fragment's start.
///
/// The holder has verified the bytes. Its own refusals are [`Refusal::FragmentMissing`] and
/// [`Refusal::DataUnreadable`], which applies only to the blocks of this range.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadFragment {
    /// The sender's map.
    pub fence: Fence,
    /// The fragment.
    pub key: FragmentKey,
    /// Offset of the first byte within the fragment.
    pub offset: u32,
    /// Number of bytes, at least 1.
    pub length: u32,
    /// Whether the holder may return unverified bytes, where it would otherwise read many more. The caller then verifies
    /// them with the descriptor, and repeats the read without this flag if they do not match.
    #[serde(with = "epochfs_types::since_v4")]
    pub accepts_unverified: bool,
}

/// Those bytes of a coded write that a selection contains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CodedExtent {
    /// The write's version.
    pub version: Version,
    /// The whole write.
    pub descriptor: Arc<Descriptor>,
    /// The file offsets at which it is the newest extent, ascending. Each lies within one range of the descriptor.
    pub ranges: Vec<Range<u64>>,
}

impl CodedExtent {
    /// Returns the number of its own ranges and of the descriptor's, which determines its encoded length.
    pub fn count_ranges(&self) -> usize {
        self.ranges.len() + self.descriptor.ranges.0.len()
    }
}

/// Lists the live descriptors of `groups`, ordered by group and version. A full reply may have a continuation.
///
/// It is refused with [`Refusal::Unavailable`] unless the receiver is the ready primary of every group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDescriptors {
    /// The sender's map.
    pub fence: Fence,
    /// In ascending order.
    pub groups: Vec<GroupIndex>,
    /// Restricts the list to one file.
    pub data_id: Option<DataId>,
    /// The last entry of the previous reply.
    pub after: Option<(GroupIndex, Version)>,
    /// Whether the caller continues after a reply that has reached [`Self::MAX_RANGE_COUNT`].
    pub has_range_limit: bool,
}

impl ListDescriptors {
    /// Length of a full reply.
    pub const MAX_EXTENT_COUNT: usize = 2048;
    /// Sum of [`CodedExtent::count_ranges`] at which a reply is full too. It keeps the reply below the limit of a body.
    pub const MAX_RANGE_COUNT: usize = 1 << 18;

    /// Returns whether a reply with these numbers of extents and ranges may have a continuation.
    pub fn is_reply_full(extent_count: usize, range_count: usize) -> bool {
        extent_count >= Self::MAX_EXTENT_COUNT || range_count >= Self::MAX_RANGE_COUNT
    }
}

/// Makes the primary of `groups` read all fragments of their live coded extents. It needs feature version 4.
///
/// Returns each group's bytes of coded file data if all its fragments are valid, and otherwise the first problem.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerifyFragments {
    /// The sender's map.
    pub fence: Fence,
    /// The groups.
    pub groups: Vec<GroupIndex>,
}

/// Returns the state of each of `keys` on the receiver, in their order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckFragments {
    /// The sender's map.
    pub fence: Fence,
    /// At most [`Self::MAX_KEY_COUNT`] fragments.
    pub keys: Vec<FragmentKey>,
    /// Whether the holder reads and verifies them. Otherwise it answers from its index.
    pub should_read: bool,
}

impl CheckFragments {
    /// Upper limit of the length of `keys`.
    pub const MAX_KEY_COUNT: usize = 4096;
}

/// What a holder knows about a fragment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FragmentState {
    /// It is stored, and no read of it has failed.
    Valid,
    /// At least one of its blocks is unreadable.
    Corrupt,
    /// It is not stored.
    Missing,
}

/// A holder's *inventory* for one primary, which catches up to `epoch` before it answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SubmitInventory {
    /// The intended receiver.
    pub server_id: ServerId,
    /// The sender.
    pub holder: Member,
    /// The holder's epoch, which it has read after it began the inventory.
    pub epoch: Epoch,
    /// Set if the holder is short of space, so that its fragments' extents should be converted.
    pub space_need: Option<SpaceNeed>,
    /// Groups of the receiver, each with *all* fragments that the holder has of it, which may be none.
    pub groups: Vec<(GroupIndex, Vec<InventoryEntry>)>,
}

/// How urgently a holder needs the space of its fragments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SpaceNeed {
    /// It is too full to accept puts, or would be with as many fragments again.
    RefusedPuts,
    /// A write waits for space on it.
    BlockedWrite,
}

/// One fragment of an inventory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InventoryEntry {
    /// The fragment.
    pub key: FragmentKey,
    /// Whether a read of it has failed.
    pub is_corrupt: bool,
    /// Whether the primary may release it, if no live descriptor names it on this holder.
    pub is_offered: bool,
}

/// The reply to [`SubmitInventory`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct InventoryResponse {
    /// Offered fragments that no live descriptor names on the holder, and whose commits are now fenced.
    pub released_keys: Vec<FragmentKey>,
    /// The groups whose ready primary the receiver is not. The holder submits them again.
    pub unanswered_groups: Vec<GroupIndex>,
    /// The groups with a fragment that is neither named nor offered. The holder submits them again when it is older.
    pub groups_with_garbage: Vec<GroupIndex>,
    /// The groups in which the conversion of each of the holder's fragments lacks space. No write waits for those.
    #[serde(with = "epochfs_types::since_v4")]
    pub blocked_groups: Vec<GroupIndex>,
}

/// Asks a holder to send a [`SubmitInventory`] soon. The reply does not wait for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestInventory {
    /// The intended receiver.
    pub server_id: ServerId,
    /// Groups whose primary is the sender. The inventory includes those of which the holder has no fragment.
    pub groups: Vec<GroupIndex>,
    /// The sender's epoch. The holder catches up to it, so that it knows the sender's groups.
    pub epoch: Epoch,
}

/// Asks whether a member stores a descriptor, and has thus reserved the space for its conversion.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HasDescriptor {
    /// The intended receiver.
    pub server_id: ServerId,
    /// The descriptor's group.
    pub group: GroupIndex,
    /// The descriptor's version.
    pub version: Version,
}

/// Returns once a member's disk has idle capacity for a conversion's record, or soon with [`PeerRefusal::Busy`].
///
/// It needs feature version 4.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AdmitConversion {
    /// The intended receiver.
    pub server_id: ServerId,
    /// The record's payload.
    pub bytes: u64,
}

/// Like [`ReadFragment`], for a conversion or a rebuild.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FetchFragment {
    /// The intended receiver.
    pub server_id: ServerId,
    /// The sender's epoch, to which the holder catches up.
    pub epoch: Epoch,
    /// The fragment.
    pub key: FragmentKey,
    /// Offset of the first byte within the fragment.
    pub offset: u32,
    /// Number of bytes, at least 1.
    pub length: u32,
    /// Whether the read yields to the holder's clients.
    pub purpose: FetchPurpose,
}

/// The reply to [`FetchFragment`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchedFragment {
    /// The holder's incarnation.
    pub incarnation: Incarnation,
    /// The checksums of the payload, or the reason why there is none.
    pub result: Result<Checksums, FragmentState>,
}

/// Waits until the receiver's clients leave time for a [`StoreFragment`]. It needs feature version 4.
///
/// It is refused with [`PeerRefusal::Busy`] after a bounded wait, and with [`PeerRefusal::StoreUnavailable`] if the
/// fragment does not fit. The payload thus never waits in the memory that clients' writes need.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AdmitFragment {
    /// The intended receiver.
    pub server_id: ServerId,
    /// The fragment's length.
    pub bytes: u64,
    /// What it yields to. [`FetchPurpose::Foreground`] checks only the space.
    pub purpose: FetchPurpose,
}

/// Like [`PutFragment`], for the primary that has rebuilt the payload. It needs feature version 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreFragment {
    /// The intended receiver.
    pub server_id: ServerId,
    /// The sender's epoch. The receiver catches up to it first, so that no earlier primary releases the fragment.
    pub epoch: Epoch,
    /// The fragment.
    pub key: FragmentKey,
    /// One checksum for each 64 KiB of the payload.
    pub checksums: Checksums,
}

/// Reports on the groups whose ready primary the sender is. The map leader keeps each group's newest report in memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportCodedGroups {
    /// The sender.
    pub member: Member,
    /// Increases with each request of one incarnation. It orders a group's reports of one epoch.
    pub sequence: u64,
    /// Groups without a coded extent are reported too.
    pub groups: Vec<CodedGroupReport>,
}

/// The result of one scan of a group's live descriptors. Each counts with the full length of its payload.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CodedGroupReport {
    /// The group.
    pub group: GroupIndex,
    /// The primary's epoch *before* the scan.
    pub epoch: Epoch,
    /// Bytes of all descriptors.
    pub coded_bytes: u64,
    /// Bytes of those that are due for conversion, for any reason.
    pub due_bytes: u64,
    /// Bytes of those whose conversion the operator has requested.
    pub requested_bytes: u64,
    /// Bytes of those that are degraded, including damaged ones.
    pub degraded_bytes: u64,
    /// The highest number of fragments of one descriptor that are unreachable, unconfirmed, corrupt or missing.
    pub max_unusable_fragment_count: u8,
    /// Whether a descriptor has two holders in one failure domain.
    pub has_shared_domain: bool,
    /// The named servers that are not active, each with the bytes of the descriptors that name it.
    pub inactive_holders: Vec<(ServerId, u64)>,
    /// Files that have an extent with fewer than k usable fragments.
    pub damaged_files: Vec<DataId>,
    /// The holders that are down or cut off, of the descriptors that have more than two unusable fragments.
    pub needed_holders: Vec<ServerId>,
    /// Whether the operator has discarded a damaged extent. The other fields omit it.
    pub has_discarded_extent: bool,
    /// Bytes of the descriptors that will be rebuilt instead of converted.
    #[serde(with = "epochfs_types::since_v4")]
    pub rebuildable_bytes: u64,
    /// Bytes of the fragments that those rebuilds will write.
    #[serde(with = "epochfs_types::since_v4")]
    pub rebuild_fragment_bytes: u64,
    /// Bytes of the descriptors whose files keep their fragments for life.
    #[serde(with = "epochfs_types::since_v4")]
    pub permanent_bytes: u64,
    /// Bytes of the fragments that must move, and for which the last attempt has found no server with space.
    #[serde(with = "epochfs_types::since_v4")]
    pub blocked_move_bytes: u64,
}

/// Sets the fields of [`CodingSettings`] that are `Some`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetCoding {
    /// See [`CodingSettings::is_enabled`].
    pub is_enabled: Option<bool>,
    /// See [`CodingSettings::replicate_after`].
    pub replicate_after: Option<Duration>,
    /// Whether all data that is coded now is converted to three copies, whatever its age.
    pub should_convert: bool,
}

/// The state of coded writes in a [`crate::admin::Status`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CodingStatus {
    /// The operator's settings.
    pub settings: CodingSettings,
    /// Number of fragments of a new coded write. `None` if new writes are replicated.
    pub width: Option<usize>,
    /// The reason why `width` is not the maximum.
    pub width_limit: Option<WidthLimit>,
    /// Bytes of the fragments on all servers, including those that await their release.
    pub fragment_bytes: u64,
    /// Sum of [`CodedGroupReport::coded_bytes`].
    pub coded_bytes: u64,
    /// Sum of [`CodedGroupReport::due_bytes`].
    pub due_bytes: u64,
    /// Sum of [`CodedGroupReport::requested_bytes`].
    pub requested_bytes: u64,
    /// Sum of [`CodedGroupReport::degraded_bytes`].
    pub degraded_bytes: u64,
    /// Lower limit of the files that have an extent with too few fragments.
    pub damaged_file_count: u64,
    /// Groups without a report from the last failure or restart or later. The sums use their older reports.
    pub unreported_group_count: u32,
    /// Whether all data that was coded at the operator's last request for conversion has three copies.
    pub is_conversion_complete: bool,
    /// Sum of [`CodedGroupReport::permanent_bytes`].
    #[serde(with = "epochfs_types::since_v4")]
    pub permanent_bytes: u64,
    /// Sum of [`crate::map::CodingStatistics::repair_reserve_bytes`]. It is 0 while coded data reserves its copies.
    #[serde(with = "epochfs_types::since_v4")]
    pub repair_reserve_bytes: u64,
    /// Whether data stays coded beyond its age, because the pool has no room for three copies.
    #[serde(with = "epochfs_types::since_v4")]
    pub lacks_conversion_room: bool,
    /// The active servers that are up and have no space for a new fragment. A write that needs two of them is replicated.
    #[serde(with = "epochfs_types::since_v4")]
    pub full_holder_count: u32,
}

/// Returns, in ascending order, the groups that may have a coded extent with too few usable fragments.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListDamagedCodedGroups;

impl Relayable for ReadFragment {
    fn get_fence(&self) -> &Fence {
        &self.fence
    }

    fn get_reply_bytes(&self) -> u32 {
        self.length
    }
}

//! One row of the group table.

use std::collections::{BTreeMap, BTreeSet};

use epochfs_types::{DataId, Epoch, Generation, Incarnation, REPLICA_COUNT, Revision, ServerId, Version};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// One run of a storage server. A server that has restarted is a different member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    /// The server.
    pub server_id: ServerId,
    /// The only incarnation that may coordinate, stage or serve.
    pub incarnation: Incarnation,
}

/// The members that order and store a group's writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// Epoch at which the configuration became active.
    pub epoch: Epoch,
    /// Revision of the proposal that was activated. The members staged their tail under it.
    pub proposal_revision: Revision,
    /// The coordinator's durable version. Every member has all records above it.
    pub base_version: Version,
    /// The members, primary first.
    pub members: [Member; REPLICA_COUNT],
    /// For each member, whether it has reported that it covers every version, and has their payloads.
    pub is_complete: [bool; REPLICA_COUNT],
}

impl Configuration {
    /// Returns the index of `server_id` in `members`.
    pub fn find_member(&self, server_id: ServerId) -> Option<usize> {
        self.members.iter().position(|member| member.server_id == server_id)
    }
}

/// A request to seal the active configuration and to replace it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// Revision that committed the proposal. It identifies the proposal within its group.
    pub revision: Revision,
    /// Members of the active configuration, with their current incarnations. All of them seal, and the one with the
    /// longest log (the first, among equals) coordinates. There are several only if all of them have restarted.
    /// For a group's first configuration, the only candidate is the proposed primary.
    pub coordinator_candidates: SmallVec<[Member; 1]>,
    /// The proposed members, primary first. `None` if no configuration can be formed: the coordinator then serves
    /// reads alone, and writes wait.
    pub members: Option<[Member; REPLICA_COUNT]>,
}

/// A server that has left the group, and keeps its copy until the map releases it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerMember {
    /// The server.
    pub server_id: ServerId,
    /// `base_version` of the first configuration without the server. It discards its records above that.
    pub last_version: Version,
    /// Whether it was complete in its last configuration, and so covers everything up to `last_version`.
    pub was_complete: bool,
    /// The last version of the coordinator that replaced it. Later records are not part of the group's history.
    #[serde(with = "epochfs_types::since_v2")]
    pub coordinator_log_end: Option<Version>,
}

/// A member whose log an operator has skipped. Its copy stays as it is, so it cannot be a member of the group meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SkippedMember {
    /// The server.
    pub server_id: ServerId,
    /// The last version of the coordinator that continued without it. Later records of its copy are *abandoned*.
    pub coordinator_log_end: Version,
    /// Whether the coordinator's disk was known or suspected to be old, so that any abandoned record may be saved.
    pub is_coordinator_stale: bool,
    /// Whether the server has returned, and has reported an abandoned record that is saved.
    pub is_diverged: bool,
}

/// The versions that earlier configurations ordered after the previous range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastRange {
    /// The end of the range.
    pub last_version: Version,
    /// The servers that are known to cover all of it. A failed disk can make one lack some payloads.
    pub holder_ids: BTreeSet<ServerId>,
}

/// An operator's decision that a group continues without the data of which no copy is left.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataLoss {
    /// Epoch of the decision. Every member of a later configuration knows of it.
    pub epoch: Epoch,
    /// Any record up to this version may be missing.
    pub last_version: Version,
    /// The files that existed at the decision.
    pub files: ExistingFiles,
}

/// What a group that has lost records must know about the files that exist at one time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExistingFiles {
    /// No file has a higher ID, and every later file has one.
    pub last_data_id: DataId,
    /// The generation of each file that may have a writer that does not know of its last truncation.
    pub generations: BTreeMap<DataId, Generation>,
}

impl ExistingFiles {
    /// Upper limit of the length of `generations`, which the row of each group with a loss repeats.
    pub const MAX_GENERATION_COUNT: usize = 256;
}

/// The state of one placement group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// Revision of the last change to this row.
    pub changed_revision: Revision,
    /// The active configuration. `None` until the first one activates.
    pub configuration: Option<Configuration>,
    /// The unfinished configuration change.
    pub proposal: Option<Box<Proposal>>,
    /// Servers that hold older data and are not in `configuration`.
    pub former_members: Vec<FormerMember>,
    /// The last loss, which includes all earlier ones.
    pub data_loss: Option<Box<DataLoss>>,
    /// The versions up to the base version, in ascending order. A loss ends with the last range that has no holder.
    /// It is empty from a release until the next activation.
    #[serde(with = "epochfs_types::since_v3")]
    pub past_ranges: Vec<PastRange>,
    /// The coded extents that the operator has discarded, other than those with too many lost holders.
    #[serde(with = "epochfs_types::since_v3")]
    pub discarded_versions: BTreeSet<Version>,
    /// A member leaves this list when it reports no saved abandoned record, when it is lost, or at `discard-lost-data`.
    #[serde(with = "epochfs_types::since_v4")]
    pub skipped_members: Vec<SkippedMember>,
}

impl Group {
    /// Returns whether a lost record may supersede a byte of `data_id` that has `version`, which is zero for a hole.
    pub fn may_have_lost(&self, data_id: DataId, version: Version) -> bool {
        self.data_loss.as_ref().is_some_and(|loss| data_id <= loss.files.last_data_id && version <= loss.last_version)
    }

    /// Returns the generation of `data_id` that a lost record may have set.
    pub fn get_lost_generation(&self, data_id: DataId) -> Generation {
        self.data_loss.as_ref().and_then(|loss| loss.files.generations.get(&data_id).copied()).unwrap_or_default()
    }

    /// Returns the entry of `server_id` in `skipped_members`.
    pub fn find_skipped_member(&self, server_id: ServerId) -> Option<&SkippedMember> {
        self.skipped_members.iter().find(|skipped| skipped.server_id == server_id)
    }

    /// Returns the skipped members that are known to have saved records which the group lacks.
    pub fn iter_diverged_ids(&self) -> impl Iterator<Item = ServerId> {
        self.skipped_members.iter().filter(|skipped| skipped.is_diverged).map(|skipped| skipped.server_id)
    }

    /// Seals the active configuration with a proposal that nobody carries out, so that the map service replaces it.
    pub fn require_new_configuration(&mut self, revision: Revision) {
        let proposal = Proposal { revision, coordinator_candidates: SmallVec::new(), members: None };
        (self.proposal, self.changed_revision) = (self.configuration.is_some().then(|| Box::new(proposal)), revision);
    }

    /// Returns the members and former members, each with whether it is known to be complete.
    pub fn iter_holders(&self) -> impl Iterator<Item = (ServerId, bool)> {
        let members = self.configuration.iter().flat_map(|active| active.members.iter().zip(active.is_complete));
        let former_members = self.former_members.iter().map(|former| (former.server_id, former.was_complete));
        members.map(|(member, is_complete)| (member.server_id, is_complete)).chain(former_members)
    }
}

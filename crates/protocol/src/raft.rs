//! Requests of operators to the map service or the metadata service, about the service's own members.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{LeaderResponse, define_methods};

define_methods! {
    700, Administrator: ListMembers => LeaderResponse<Vec<MemberStatus>>;
    701, Administrator: ChangeMembers => LeaderResponse<Result<Vec<MemberStatus>, MemberChangeError>>;
    720, Administrator: GetMemberState => MemberState;
    721, Administrator: ContinueWithoutMembers => ();
    722, Administrator: CreateService => Result<(), String>;
    723, Administrator: GetStateDigest => Result<Option<u64>, String>;
    724, Administrator: CaptureState => Result<u64, String>;
}

/// This many initial members cannot all lose their disks within the failure model. If all are empty, they therefore
/// create their service without a [`CreateService`].
pub const MIN_BOOTSTRAP_MEMBER_COUNT: usize = 3;

/// A follower that keeps up lacks fewer entries, also under load. One that needs a snapshot lacks more.
pub const MAX_MISSING_ENTRY_COUNT: u64 = 5000;

/// Makes one member keep a view of its state for a [`GetStateDigest`]. Members of feature version 4 lack both methods.
///
/// The reply is the number of log entries that the view includes. It differs from `entry_count` if the member had
/// already applied more, or has not applied that many within `timeout`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CaptureState {
    /// The number of log entries after which to open the view.
    pub entry_count: u64,
    /// The limit of the wait for those entries.
    pub timeout: Duration,
}

/// Asks one member for a digest of the view of its last [`CaptureState`], all of which it reads.
///
/// The digest is the same on all members, unless they have diverged. It is `None` if the member no longer has the view.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetStateDigest {
    /// The reply to the [`CaptureState`].
    pub entry_count: u64,
}

/// Asks one member about itself. It needs no leader.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetMemberState;

/// The reply to [`GetMemberState`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberState {
    /// The member's name.
    pub name: String,
    /// Whether it leads, and hears from a majority.
    pub is_leader: bool,
    /// The members that it knows, by address.
    pub member_names: BTreeMap<String, String>,
    /// The members that it waits for after its restart, because they may have the only current log.
    pub awaited_names: BTreeSet<String>,
    /// While the member is full, the free space that its file system lacks.
    pub missing_bytes: Option<u64>,
    /// Whether only the members of `awaited_names` have a change that is known to be committed.
    pub is_behind_witness: bool,
    /// Its open connections of clients that do not support the latest feature version.
    pub outdated_connection_count: u64,
}

/// Makes one member stop waiting for other members. They remain members, but entries that only they have are lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ContinueWithoutMembers {
    /// Names that are not in [`MemberState::awaited_names`] are ignored.
    pub names: BTreeSet<String>,
}

/// Makes an empty member create the service. The error says why that would not be safe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateService {
    /// The addresses of all members, including the recipient. Each must run with an empty directory.
    pub addresses: Vec<String>,
}

/// Returns the service's members, sorted by name.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListMembers;

/// Function of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberRole {
    /// The voter that orders commands.
    Leader,
    /// Any other voter.
    Follower,
    /// Copies the state, and does not vote yet.
    Learner,
}

/// A member, as the leader sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    /// Name with which the member was started when it joined.
    pub name: String,
    /// Address as `host:port`.
    pub address: String,
    /// Function of the member.
    pub role: MemberRole,
    /// See [`MemberCondition::has_verified_log`].
    pub is_reachable: bool,
    /// Number of the leader's log entries that the member lacks.
    pub missing_entry_count: u64,
    /// Whether a write to the member's disk does not complete.
    pub is_stalled: bool,
    /// See [`Self::get_condition`]. A leader of feature version 4 sends none.
    #[serde(with = "epochfs_types::since_v5")]
    pub condition: Option<MemberCondition>,
}

impl MemberStatus {
    /// Returns how far the service can rely on the member.
    pub fn get_condition(&self) -> MemberCondition {
        self.condition.unwrap_or(match self.is_reachable {
            true => MemberCondition::from_intact_log(self.is_stalled, self.missing_entry_count, false),
            false => MemberCondition::Unreachable,
        })
    }
}

/// How far a service can rely on a member. Every report and every approval of a step derives from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberCondition {
    /// It has just answered with its own ID and a current log, and can store more. Another member may stop.
    Usable,
    /// It acknowledges entries, but its file system is almost full.
    Full,
    /// It lacks [`MAX_MISSING_ENTRY_COUNT`] entries or more.
    Lagging,
    /// A write to its disk does not complete.
    Stalled,
    /// It has restarted, and has yet to verify or to complete its log, which may be an old one.
    Recovering,
    /// It answers heartbeats, but the probe has timed out.
    Unknown,
    /// It does not answer. Its log may be intact.
    Unreachable,
    /// The node at its address has another directory, so its log counts as lost.
    Emptied,
}

impl MemberCondition {
    /// Returns the condition of a member that answers with a verified log.
    pub fn from_intact_log(is_stalled: bool, missing_entry_count: u64, is_full: bool) -> Self {
        match missing_entry_count {
            _ if is_stalled => Self::Stalled,
            MAX_MISSING_ENTRY_COUNT.. => Self::Lagging,
            _ if is_full => Self::Full,
            _ => Self::Usable,
        }
    }

    /// Returns whether the member has answered, and has every entry that it has acknowledged.
    pub fn has_verified_log(self) -> bool {
        matches!(self, Self::Usable | Self::Full | Self::Lagging | Self::Stalled)
    }

    /// Returns whether the member counts for a majority. A full one does, so that it can be replaced by a larger one.
    pub fn can_commit(self) -> bool {
        matches!(self, Self::Usable | Self::Full)
    }
}

/// Adds a member, removes one, or replaces one by another in a single step. Returns the resulting members.
///
/// The request is idempotent. It returns when the added member has copied the state, which can take minutes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeMembers {
    /// Address of a running node with an empty directory.
    pub add_address: Option<String>,
    /// Name or address of a member. One that is not in the service counts as removed.
    pub remove_member: Option<String>,
}

/// A [`ChangeMembers`] request did not change the voters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum MemberChangeError {
    #[error("the node at {address} does not answer. Start it with an empty directory and retry")]
    Unreachable { address: String },
    #[error("the node at {address} runs the {actual_service} service, not the {expected_service} service")]
    WrongService { address: String, expected_service: String, actual_service: String },
    #[error("the node at {address} holds the state of another service. Empty its directory and retry")]
    NotEmpty { address: String },
    #[error("another member is named {name}. Start the new node with a different name and retry")]
    DuplicateName { name: String },
    #[error(
        "only {reachable_count} of the remaining {voter_count} members would be reachable and current, which is not a majority. \
         Start or add a member and retry"
    )]
    NoMajority { reachable_count: u32, voter_count: u32 },
    #[error(
        "the node at {address} has the directory of the member {name}, or a copy of it. Empty its directory and retry"
    )]
    DirectoryOfMember { address: String, name: String },
    #[error(
        "the node at {address} is a member already, so the replacement would shrink the service. Pass the address of \
         the new node, or run `epochfs member remove`"
    )]
    AlreadyMember { address: String },
    #[error(
        "the map has no storage server, so it may lack the revocation of the caller. Run `epochfs restore map`, or in a \
         new cluster start a storage server, and retry"
    )]
    NoServers,
}

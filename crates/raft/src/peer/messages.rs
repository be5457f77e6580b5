//! Messages between the members of a service.

use std::collections::BTreeSet;

use bytes::Bytes;
use epochfs_protocol::define_methods;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

use crate::log::fences::Fences;
use crate::log::incarnations::Incarnations;
use crate::state::snapshot::Chunk;
use crate::types::{LogId, MemberId, StoredMembership, TypeConfig, Vote};

define_methods! {
    750, Server: Describe => Description;
    751, Server: Addressed<AppendEntriesRequest<TypeConfig>> => PeerResult<AppendReply>;
    752, Server: Addressed<RequestVote> => PeerResult<VoteResponse<TypeConfig>>;
    753, Server: Addressed<SendChunk> => PeerResult<()>;
    754, Server: Addressed<InstallSnapshot> => PeerResult<SnapshotResponse<TypeConfig>>;
    755, Server: Addressed<TransferLeaderRequest<TypeConfig>> => PeerResult<TransferLeaderResponse<TypeConfig>>;
    756, Server: FenceMembers => PeerResult<Description>;
    757, Server: Addressed<ConfirmVote> => PeerResult<bool>;
    780, Server: Incarnations => PeerResult<()>;
    781, Server: ReportFull => ();
}

/// A request that only the member `member_id` may handle, whichever node has its address now.
#[derive(Serialize, Deserialize)]
pub(crate) struct Addressed<T> {
    pub member_id: MemberId,
    pub sender_address: String,
    pub request: T,
    /// Makes a heartbeat or a vote fail on a path that drops only large packets.
    pub padding: Bytes,
}

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum PeerError {
    #[error("the node at the member's address has another member ID")]
    WrongMember,
    #[error("the member has restarted, and has not yet verified that its directory is current")]
    Recovering,
    #[error("a member has restarted and could not reach the sender, which must therefore start a new term")]
    Fenced,
    #[error("the member has failed: {0}")]
    Failed(String),
}

impl PeerError {
    pub fn from_failure(error: impl std::fmt::Display) -> Self {
        Self::Failed(error.to_string())
    }
}

pub(crate) type PeerResult<T> = Result<T, PeerError>;

/// The serializable form of [`AppendResult`].
#[derive(Serialize, Deserialize)]
pub(crate) enum AppendReply {
    Accepted(Option<LogId>),
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl From<AppendResult<TypeConfig>> for AppendReply {
    fn from(result: AppendResult<TypeConfig>) -> Self {
        match result {
            Ok(log_id) => Self::Accepted(log_id),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<AppendReply> for AppendResult<TypeConfig> {
    fn from(reply: AppendReply) -> Self {
        match reply {
            AppendReply::Accepted(log_id) => Ok(log_id),
            AppendReply::Conflict { log_id, hint } => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            AppendReply::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

/// Asks any node for its identity and its position.
#[derive(Serialize, Deserialize)]
pub(crate) struct Describe;

/// Asks a node to refuse the current terms of `member_ids`.
#[derive(Serialize, Deserialize)]
pub(crate) struct FenceMembers {
    pub member_ids: BTreeSet<MemberId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Description {
    pub service_name: String,
    pub member_id: MemberId,
    pub name: String,
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    pub membership: StoredMembership,
    /// Whether the node has verified, since its start, that its directory is current.
    pub is_recovered: bool,
    /// Whether the directory has everything that the node acknowledged up to its own number in `incarnations`.
    pub has_shutdown_record: bool,
    pub incarnations: Incarnations,
    pub fences: Fences,
    /// Whether a write to the node's log does not complete.
    pub is_stalled: bool,
    /// Whether the node has started on a copy of its directory.
    pub is_copy: bool,
}

impl Description {
    /// Returns whether the node has never voted and never received an entry.
    pub fn is_empty(&self) -> bool {
        self.vote.is_none_or(|vote| vote.leader_id.term == 0) && self.last_log_id.is_none()
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RequestVote {
    pub request: VoteRequest<TypeConfig>,
    pub is_pre_vote: bool,
}

/// One chunk of a snapshot. The chunk with index 0 starts a transfer, and ends any earlier one.
#[derive(Serialize, Deserialize)]
pub(crate) struct SendChunk {
    pub transfer_id: u64,
    pub chunk_index: u64,
    pub chunk: Chunk,
}

/// Installs the snapshot whose chunks were sent.
#[derive(Serialize, Deserialize)]
pub(crate) struct InstallSnapshot {
    pub transfer_id: u64,
    pub chunk_count: u64,
    pub vote: Vote,
}

/// Asks whether the receiver has not voted above this vote.
#[derive(Serialize, Deserialize)]
pub(crate) struct ConfirmVote(pub Vote);

/// States that this member is full. It expires after the silence timeout.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReportFull(pub MemberId);

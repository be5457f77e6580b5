//! The types with which openraft is instantiated.

use epochfs_types::LogPosition;
use std::any::Any;
use std::fmt;

use bytes::Bytes;
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};

/// An encoded [`crate::StateMachine::Command`].
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Command(pub Bytes);

impl fmt::Display for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "command of {} bytes", self.0.len())
    }
}

impl fmt::Debug for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// A [`crate::StateMachine::Response`], or `None` for an entry without a command. It is never serialized.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Response {
    #[serde(skip)]
    pub value: Option<Box<dyn Any + Send + Sync>>,
}

/// What the membership records about a member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MemberInfo {
    pub name: String,
    pub address: String,
}

openraft::declare_raft_types!(
    pub(crate) TypeConfig: D = Command, R = Response, Node = MemberInfo, AsyncRuntime = crate::runtime::Runtime
);

/// Random number that identifies a formatted directory.
pub(crate) type MemberId = u64;
pub(crate) type RaftMetrics = openraft::RaftMetrics<TypeConfig>;
pub(crate) type Entry = alias::EntryOf<TypeConfig>;
pub(crate) type LogId = alias::LogIdOf<TypeConfig>;
pub(crate) type Vote = alias::VoteOf<TypeConfig>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<TypeConfig>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<TypeConfig>;

pub(crate) fn get_entry_bytes(entry: &Entry) -> usize {
    size_of::<Entry>() + if let openraft::EntryPayload::Normal(command) = &entry.payload { command.0.len() } else { 0 }
}

pub(crate) fn convert_log_id(log_id: LogId) -> LogPosition {
    LogPosition { term: log_id.leader_id.term, leader_id: log_id.leader_id.node_id, index: log_id.index }
}

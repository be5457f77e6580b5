//! Requests about the identity of the cluster's namespace, which the map records.
//!
//! A metadata service cannot tell from its own state that it has been emptied, or that a restore has replaced it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochfs_map::ClusterMap;
use epochfs_types::{Epoch, FeatureVersion, LogPosition, Revision, ServerId, SessionId};
use serde::{Deserialize, Serialize};

use crate::LeaderResponse;

crate::define_methods! {
    350, Client: GetNamespaceRecord => LeaderResponse<NamespaceRecord>;
    351, Server: RegisterNamespace => LeaderResponse<NamespaceRecord>;
    352, Server: FenceNamespace => LeaderResponse<NamespaceRecord>;
    353, Server: RecordNamespacePosition => LeaderResponse<NamespaceRecord>;
    354, Administrator: AbandonNamespace => LeaderResponse<NamespaceRecord>;
    355, Server: GetServerNamespaceRecord => NamespaceRecord;
    356, Server: RecordMemberIncarnation => LeaderResponse<()>;
    357, Server: GetMemberIncarnations => LeaderResponse<BTreeMap<u64, u64>>;
    358, Server: RecordNamespaceQuorums => LeaderResponse<bool>;
    359, Administrator: GetNamespaceQuorums => LeaderResponse<NamespaceQuorums>;
}

/// Belongs to no namespace, whose IDs are random. The map has it after [`AbandonNamespace`].
pub const ABANDONED_NAMESPACE_ID: u64 = u64::MAX;

/// Time from a fence until no client of the previous namespace uses its cache. A running leader of that namespace reads
/// the fence within 2 s, and then renews no lease.
pub const FENCE_WAIT_TIME: Duration = crate::metadata::MAX_LEASE_TIME.saturating_add(Duration::from_secs(2));

/// Returns the record, as of a time after the request arrived.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetNamespaceRecord;

/// Returns [`NamespaceRecord::from_map`] of a storage server's map.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetServerNamespaceRecord;

/// What the map service knows about the namespace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamespaceRecord {
    /// The map's revision.
    pub revision: Revision,
    /// The map's epoch.
    pub epoch: Epoch,
    /// The map's feature version.
    pub feature_version: FeatureVersion,
    /// Whether a storage server has registered. If not, the map service may be waiting for a restore.
    pub has_servers: bool,
    /// Whether a session has ended, or a storage server has file data.
    pub has_history: bool,
    /// See [`epochfs_map::ClusterMap::namespace_id`].
    pub namespace_id: Option<u64>,
    /// The lowest session ID that has not ended. It is 0 until the first [`FenceNamespace`].
    pub first_unended_session_id: SessionId,
    /// The highest session ID that has ended.
    pub last_ended_session_id: SessionId,
    /// The highest position of a [`RecordNamespacePosition`] of the current namespace.
    pub log_position: Option<LogPosition>,
    /// Whether a storage server that is up has yet to show the leader that it has no newer map.
    pub is_unconfirmed: bool,
}

impl NamespaceRecord {
    /// Returns the record as far as `map` has it.
    pub fn from_map(map: &ClusterMap) -> Self {
        Self {
            revision: map.revision,
            epoch: map.epoch,
            feature_version: map.feature_version,
            has_servers: !map.servers.is_empty(),
            has_history: !map.ended_sessions.is_empty(),
            namespace_id: map.namespace_id,
            first_unended_session_id: SessionId(map.ended_sessions.get(&0).map_or(0, |range| range.end)),
            last_ended_session_id: SessionId(map.ended_sessions.last().map_or(0, |range| range.end - 1)),
            log_position: map.namespace_position,
            is_unconfirmed: false,
        }
    }

    /// Returns whether the cluster has another namespace than that of `identity`, or a later restore of it.
    pub fn excludes(&self, identity: &NamespaceIdentity) -> bool {
        match self.namespace_id {
            _ if self.first_unended_session_id.0 > identity.last_session_id.0.saturating_add(1) => true,
            Some(namespace_id) => namespace_id != identity.namespace_id,
            None => identity.is_unused && self.has_history,
        }
    }
}

/// Distinguishes a namespace from other ones, and from its own restores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamespaceIdentity {
    /// Is random, and the same after a restore.
    pub namespace_id: u64,
    /// The highest session ID that the namespace has issued or skipped.
    pub last_session_id: SessionId,
    /// Whether the namespace has never had a session or a restore.
    pub is_unused: bool,
}

/// Records the namespace as the cluster's, unless the map has no servers or [`NamespaceRecord::excludes`] it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RegisterNamespace(pub NamespaceIdentity);

/// Ends every session up to `last_session_id`, and records the namespace as the cluster's.
///
/// It has no effect if those sessions have ended, so a repeated or delayed request cannot undo a later one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FenceNamespace(pub NamespaceIdentity);

/// Records that the metadata service has committed the entry at this position. Only the cluster's namespace can.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RecordNamespacePosition {
    /// The sender's namespace.
    pub identity: NamespaceIdentity,
    /// The entry.
    pub position: LogPosition,
    /// Whether the storage servers save the position too, which takes a revision of the map.
    pub is_published: bool,
}

/// Records that a member of the metadata service has restarted. It has no effect before feature version 5.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RecordMemberIncarnation {
    /// The member's Raft ID.
    pub member_id: u64,
    /// It rises with each start.
    pub number: u64,
}

/// Returns, by member ID, the highest number of a [`RecordMemberIncarnation`]. It needs feature version 5.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetMemberIncarnations;

/// Gives up the entries that the members lack, if the record still has these values. The map then excludes every namespace
/// until a restore, because what is left of this one would repeat IDs and report live data as deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbandonNamespace {
    /// See [`NamespaceRecord::log_position`].
    pub log_position: Option<LogPosition>,
    /// See [`NamespaceRecord::first_unended_session_id`]. Each restore raises it.
    pub first_unended_session_id: SessionId,
}

impl From<NamespaceRecord> for AbandonNamespace {
    fn from(NamespaceRecord { log_position, first_unended_session_id, .. }: NamespaceRecord) -> Self {
        Self { log_position, first_unended_session_id }
    }
}

/// Replaces the [`NamespaceQuorums`]. Returns `false` without a change if the servers have changed since `epoch`, or if
/// `identity` is not the cluster's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordNamespaceQuorums {
    /// The sender's namespace.
    pub identity: NamespaceIdentity,
    /// The addresses of its members.
    pub member_addresses: BTreeSet<String>,
    /// The service has committed that no leader confirms its namespace through the servers of an earlier map.
    pub epoch: Epoch,
}

/// Returns the quorums, as of a time after the request arrived.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetNamespaceQuorums;

/// What a metadata service needs to keep serving without the map service: a majority of its members, and a majority of
/// the servers that are members of groups in its map. That map is any one since its last [`RecordNamespaceQuorums`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamespaceQuorums {
    /// The addresses of its members, or none if they are unknown.
    pub member_addresses: BTreeSet<String>,
    /// The servers that are members of groups in any of those maps.
    pub server_ids: BTreeSet<ServerId>,
    /// The lowest number of such servers in one map.
    pub min_server_count: usize,
}

impl NamespaceQuorums {
    /// Returns whether the members for which `is_emptied` holds leave too few to elect a leader.
    pub fn has_emptied_majority(&self, is_emptied: impl Fn(&str) -> bool) -> bool {
        self.member_addresses.iter().filter(|address| is_emptied(address)).count() > self.member_addresses.len() / 2
    }

    /// Returns whether `unfenced_count` of `server_ids` are too few to confirm the namespace.
    pub fn has_fenced_majority(&self, unfenced_count: usize) -> bool {
        epochfs_map::quorums::excludes_majority(unfenced_count, self.min_server_count)
    }
}

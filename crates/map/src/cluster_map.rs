//! The map that the map service commits and the storage servers follow.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use epochfs_types::{Epoch, FeatureVersion, GroupIndex, Incarnation, LogPosition, Revision, ServerId, SessionId};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::{CodingSettings, CredentialTable, Group, Route, RoutingDelta, RoutingServer};

/// The administrative state of a storage server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerState {
    /// Has registered, and has not been added.
    Standby,
    /// Holds its share of the groups.
    Active,
    /// Is leaving, and is still a member, former member or proposed member of a group, or a holder of live fragments.
    Draining,
    /// Is in no group, and no live descriptor names it. Its disks may be destroyed.
    Drained,
    /// Its data is permanently gone.
    Lost,
}

/// One row of the server table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Server {
    /// Random number that its store got when it was formatted.
    pub store_id: u64,
    /// Name that operators use.
    pub name: String,
    /// `host:port` at which clients and servers reach it.
    pub address: String,
    /// Failure domain. A group's members are in distinct ones.
    pub failure_domain: String,
    /// Share of the groups, relative to the other servers' weights.
    pub weight: u32,
    /// Bytes of file data that it can store.
    pub capacity_bytes: u64,
    /// Administrative state.
    pub state: ServerState,
    /// Its latest registration.
    pub incarnation: Incarnation,
    /// `None` while the server is up; otherwise the map service's wall time when it marked the server down.
    pub down_since: Option<SystemTime>,
    /// Set while other servers substitute for it, because it is down, partitioned, slow or unstable.
    pub exclusion: Option<Exclusion>,
    /// The last incarnation that started with an old disk. It is in the map so that a restore does not trust that disk.
    #[serde(with = "epochfs_types::since_v3")]
    pub old_disk_incarnation: Incarnation,
    /// The last incarnation that started with a copy of its files. Nothing shows when that copy was made.
    #[serde(with = "epochfs_types::since_v3")]
    pub copied_disk_incarnation: Incarnation,
    /// The last incarnation that has confirmed all live fragments for which an earlier one has issued the receipts.
    #[serde(with = "epochfs_types::since_v5")]
    pub confirmed_incarnation: Incarnation,
    /// Whether it was active when it was declared lost or got another disk. No drain has then promised three copies.
    #[serde(with = "epochfs_types::since_v4")]
    pub was_active_at_loss: bool,
    /// Set while an approved stop is in effect. Its data is then not repaired.
    #[serde(with = "epochfs_types::since_v4")]
    pub maintenance: Option<Maintenance>,
    /// Checksum of the names of its directories, or 0 if they are unknown. It exposes an outdated list in a backup.
    #[serde(with = "epochfs_types::since_v5")]
    pub directory_checksum: u32,
}

/// A planned stop of a server. The times are the map service's wall times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Maintenance {
    /// The time of the approval.
    pub start_time: SystemTime,
    /// The time at which it ends at the latest.
    pub end_time: SystemTime,
    /// Whether the server has been down, or has restarted. The maintenance then ends when it is healthy.
    pub has_stopped: bool,
}

/// A period for which a server is not healthy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exclusion {
    /// The map service's wall time at the start.
    pub start_time: SystemTime,
    /// Whether other servers can fetch its data.
    pub is_reachable: bool,
}

impl Server {
    /// Returns whether the server may be a member of groups.
    pub fn is_in_service(&self) -> bool {
        matches!(self.state, ServerState::Active | ServerState::Draining)
    }

    /// Returns whether other servers can fetch its data: it is up, does not hang, and is not cut off.
    pub fn is_reachable(&self) -> bool {
        self.down_since.is_none() && self.exclusion.is_none_or(|exclusion| exclusion.is_reachable)
    }
}

/// Controls the pace of backfill.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MigrationSettings {
    /// Stops the backfill of drains and rebalancing. Repair continues.
    pub is_paused: bool,
    /// Time within which a server finishes its backfill, even under uninterrupted client load.
    pub deadline: Duration,
    /// Limit on the backfill that each server receives.
    pub max_bytes_per_second: Option<u64>,
    /// Time for which an excluded server may return before its data is copied, unless only one complete copy is left.
    pub repair_delay: Duration,
    /// Makes backfill compete with clients on equal terms, instead of yielding to them.
    ///
    /// A migration then ends sooner under uninterrupted load. It is off because it slows checkpoints; see
    /// `journal/design/migration-pacing.md`. Turn it on to empty a failing server as fast as possible.
    pub ignores_clients: bool,
}

impl Default for MigrationSettings {
    fn default() -> Self {
        Self {
            is_paused: false,
            deadline: Duration::from_secs(4 * 3600),
            max_bytes_per_second: None,
            repair_delay: Duration::from_secs(60),
            ignores_clients: false,
        }
    }
}

/// The servers, the group table and the ended sessions at one revision.
///
/// The map has no history. Each part records the revision of its last change, so the delta from any earlier revision
/// is computed from the current map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Incremented by server changes, activations and evictions.
    pub epoch: Epoch,
    /// Incremented by every change.
    pub revision: Revision,
    /// The server table.
    pub servers: BTreeMap<ServerId, Server>,
    /// Revision of the last change to `servers`.
    pub servers_revision: Revision,
    /// The group table, by group index. Its length is fixed at format time.
    pub groups: Vec<Group>,
    /// IDs of the sessions that have closed or were evicted. The range count is at most the live sessions plus one.
    pub ended_sessions: RangeSet<u64>,
    /// Revision of the last change to `ended_sessions`.
    pub ended_sessions_revision: Revision,
    /// The known credentials.
    #[serde(with = "epochfs_types::since_v2")]
    pub credentials: CredentialTable,
    /// The pace of backfill.
    pub migration: MigrationSettings,
    /// Whether writes are coded, and when they are converted.
    #[serde(with = "epochfs_types::since_v2")]
    pub coding: CodingSettings,
    /// The messages, records and leases that the cluster may use. It never decreases.
    #[serde(with = "epochfs_types::since_v2")]
    pub feature_version: FeatureVersion,
    /// Identifies the namespace whose files the servers store. No other one admits clients or deletes data.
    #[serde(with = "epochfs_types::since_v3")]
    pub namespace_id: Option<u64>,
    /// An entry that only a majority of the metadata members had. It is here so that it outlasts old map members' disks.
    #[serde(with = "epochfs_types::since_v3")]
    pub namespace_position: Option<LogPosition>,
}

/// The parts of a [`ClusterMap`] that changed after `base_revision`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapDelta {
    /// The delta applies to a map with this revision or a later one.
    pub base_revision: Revision,
    /// Revision of the resulting map.
    pub revision: Revision,
    /// Epoch of the resulting map.
    pub epoch: Epoch,
    /// Length of the group table.
    pub group_count: u32,
    /// The changed groups.
    pub groups: Vec<(GroupIndex, Group)>,
    /// The server table and its revision, if it changed.
    pub servers: Option<(Revision, BTreeMap<ServerId, Server>)>,
    /// The ended sessions and their revision, if they changed.
    pub ended_sessions: Option<(Revision, RangeSet<u64>)>,
    /// The changed credentials.
    #[serde(with = "epochfs_types::since_v2")]
    pub credentials: CredentialTable,
    /// The pace of backfill.
    pub migration: MigrationSettings,
    /// Whether writes are coded, and when they are converted.
    #[serde(with = "epochfs_types::since_v2")]
    pub coding: CodingSettings,
    /// The messages, records and leases that the cluster may use. It never decreases.
    #[serde(with = "epochfs_types::since_v2")]
    pub feature_version: FeatureVersion,
    /// Identifies the namespace whose files the servers store. No other one admits clients or deletes data.
    #[serde(with = "epochfs_types::since_v3")]
    pub namespace_id: Option<u64>,
    /// An entry that only a majority of the metadata members had. It is here so that it outlasts old map members' disks.
    #[serde(with = "epochfs_types::since_v3")]
    pub namespace_position: Option<LogPosition>,
}

impl ClusterMap {
    /// Returns the servers that are members of any group.
    pub fn list_group_members(&self) -> BTreeSet<ServerId> {
        let configurations = self.groups.iter().flat_map(|group| &group.configuration);
        configurations.flat_map(|active| active.members).map(|member| member.server_id).collect()
    }

    /// Returns whether the server `name` is removed, and has a revoked credential. Any valid one is then its successor's.
    pub fn is_removal_finished(&self, name: &str) -> bool {
        self.servers.values().all(|server| server.name != name || server.state == ServerState::Lost)
            && self.credentials.iter().any(|(_, row)| row.name == name && row.revocation.is_some())
    }

    /// Returns the map of a delta from revision 0.
    pub fn from_delta(delta: MapDelta) -> Self {
        let mut map = Self::default();
        map.apply_delta(delta);
        map
    }

    /// Returns the last epoch in which a group got new members or gave up data. It never decreases.
    ///
    /// An activation needs three servers. Unlike the revision, this therefore cannot rise in a service that has returned
    /// to an earlier state, before a server that knows better has reached it.
    pub fn get_activation_epoch(&self) -> Epoch {
        let epochs = self.groups.iter().flat_map(|group| {
            [group.configuration.as_ref().map(|active| active.epoch), group.data_loss.as_ref().map(|loss| loss.epoch)]
        });
        epochs.flatten().max().unwrap_or_default()
    }

    /// Returns whether any group has had members. Otherwise the cluster is new, or its map service waits for a restore.
    pub fn is_in_use(&self) -> bool {
        self.groups.iter().any(|group| group.configuration.is_some() || group.data_loss.is_some())
    }

    /// Returns the groups with their indexes.
    pub fn iter_groups(&self) -> impl Iterator<Item = (GroupIndex, &Group)> {
        (0..).map(GroupIndex).zip(&self.groups)
    }

    /// Returns whether `session_id` has closed or was evicted.
    pub fn has_session_ended(&self, session_id: SessionId) -> bool {
        self.ended_sessions.contains(&session_id.0)
    }

    /// Returns the changes after `base_revision`. The delta from revision 0 is the whole map.
    pub fn compute_delta(&self, base_revision: Revision) -> MapDelta {
        let changed_groups = self.iter_groups().filter(|(_, group)| group.changed_revision > base_revision);
        MapDelta {
            base_revision,
            revision: self.revision,
            epoch: self.epoch,
            group_count: self.groups.len() as u32,
            groups: changed_groups.map(|(index, group)| (index, group.clone())).collect(),
            servers: (self.servers_revision > base_revision).then(|| (self.servers_revision, self.servers.clone())),
            ended_sessions: (self.ended_sessions_revision > base_revision)
                .then(|| (self.ended_sessions_revision, self.ended_sessions.clone())),
            credentials: self.credentials.compute_changes(base_revision),
            migration: self.migration.clone(),
            coding: self.coding,
            feature_version: self.feature_version,
            namespace_id: self.namespace_id,
            namespace_position: self.namespace_position,
        }
    }

    /// Applies `delta`, and returns `false` without a change if it is not newer or does not start early enough.
    pub fn apply_delta(&mut self, delta: MapDelta) -> bool {
        if delta.revision <= self.revision || delta.epoch < self.epoch || delta.base_revision > self.revision {
            return false;
        }
        (self.revision, self.epoch, self.migration) = (delta.revision, delta.epoch, delta.migration);
        (self.feature_version, self.coding) = (delta.feature_version, delta.coding);
        (self.namespace_id, self.namespace_position) = (delta.namespace_id, delta.namespace_position);
        self.groups.resize(delta.group_count as usize, Group::default());
        for (index, group) in delta.groups {
            self.groups[index.to_usize()] = group;
        }
        if let Some(servers) = delta.servers {
            (self.servers_revision, self.servers) = servers;
        }
        if let Some(ended_sessions) = delta.ended_sessions {
            (self.ended_sessions_revision, self.ended_sessions) = ended_sessions;
        }
        self.credentials.apply_changes(&delta.credentials);
        true
    }

    /// Returns what a client at `base_epoch` needs to reach this map's epoch.
    pub fn compute_routing_delta(&self, base_epoch: Epoch) -> RoutingDelta {
        let routes = self.iter_groups().filter_map(|(index, group)| {
            let configuration =
                group.configuration.as_ref().filter(|configuration| configuration.epoch > base_epoch)?;
            let members = configuration.members.map(|member| member.server_id);
            Some((index, Route { epoch: configuration.epoch, members }))
        });
        // A client does not wait for the fragments of a server that its map lacks.
        let is_member = |id| {
            self.groups.iter().flat_map(|group| &group.configuration).any(|active| active.find_member(id).is_some())
        };
        let servers = self.servers.iter().filter(|(id, server)| server.state != ServerState::Lost || is_member(**id));
        let servers = servers.map(|(server_id, server)| {
            let (name, address) = (server.name.clone(), server.address.clone());
            (*server_id, RoutingServer { name, address, is_up: server.down_since.is_none() })
        });
        RoutingDelta {
            base_epoch,
            epoch: self.epoch,
            group_count: self.groups.len() as u32,
            routes: routes.collect(),
            revoked_node_ids: self.credentials.list_revoked_node_ids(base_epoch),
            servers: servers.collect(),
            placement: self.compute_holder_placement().0,
            feature_version: self.feature_version,
        }
    }
}

//! The replicated state of the map service, and the commands that change it.
//!
//! Invariant: [`MapState::apply_command`] checks every safety rule, and its result is committed only on top of the state
//! that it was applied to. A command from a deposed leader or a delayed request can therefore cost time, but never data.

mod activation;
mod admission;
mod change;
mod coding;
mod coordinators;
mod corruption;
mod credentials;
mod data_loss;
mod group_space;
mod maintenance;
mod members;
mod namespace;
mod quorums;
mod reconciliation;
mod redundancy;
mod registration;
mod replacement;
mod reserve_loans;
mod restore;
mod skipped_members;
mod space;
#[cfg(test)]
pub(crate) mod tests;
mod unreserved_space;
mod update;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, SystemTime};

use epochfs_map::{ClusterMap, CodingSettings, Group, GroupPlacement, Member, MigrationSettings, Server};
use epochfs_protocol::admin::{
    AdminRefusal, ChangeReport, ContinuationReport, ContinueWithoutServers, DiscardLostData, EpochRecord, ServerChange,
    SetMigration,
};
use epochfs_protocol::coding::SetCoding;
use epochfs_protocol::disks::RecordDirectories;
use epochfs_protocol::map::{
    ActivateProposals, EndSessions, RegisterServer, Registration, RegistrationRefusal, ReportComplete,
    ReportCorruptTail, ReportRefusedGroups, ReportUnrepairableData, ServerStatistics,
};
use epochfs_protocol::namespace::RecordNamespaceQuorums;
use epochfs_protocol::skipped_members::ReportSkippedCopies;
use epochfs_types::{Epoch, FeatureVersion, Incarnation, REPLICA_COUNT, Revision, ServerId};
use serde::{Deserialize, Serialize};

use crate::coded_reports::CodedSummary;
use change::Change;
pub use credentials::CredentialOperation;
pub use maintenance::MaintenanceRequest;
pub use namespace::NamespaceOperation;
use quorums::QuorumRecord;
use redundancy::CopyHistory;
pub use registration::validate_labels;
pub use restore::Restoration;
pub use skipped_members::describe_log_skip;
pub use space::{FULL_DIVISOR, PoolSpace, ServerSpace, is_full};
pub use update::StateUpdate;

/// Number of epochs whose causes are kept.
const MAX_EPOCH_RECORDS: usize = 256;
/// Upper limit of each duration that an operator sets.
const MAX_DURATION: Duration = Duration::from_secs(365 * 24 * 3600);

/// Returns the bytes that the server has received by backfill, and the copies that its conversions have made.
pub fn get_moved_bytes(statistics: &ServerStatistics) -> u64 {
    statistics
        .backfill_moved_bytes
        .saturating_add(statistics.coding.migrated_bytes.saturating_mul(REPLICA_COUNT as u64))
}

pub fn has_unrepaired_extents(statistics: &ServerStatistics) -> bool {
    statistics.corrupt_extent_count > statistics.repaired_extent_count
}

/// A request to change the state. Only the leader applies it; see [`StateUpdate`].
#[derive(Clone, Debug)]
pub struct Command {
    /// The leader's wall time.
    pub time: SystemTime,
    /// Storage servers' latest heartbeats, which are recorded before the operation.
    pub reports: Vec<ServerReport>,
    pub operation: Operation,
}

#[derive(Clone, Debug)]
pub enum Operation {
    /// Creates the group table, unless it exists.
    Format {
        group_count: u32,
        is_coding_enabled: bool,
    },
    Register(RegisterServer),
    RecordDirectories(RecordDirectories),
    SetLiveness(Vec<(Member, Liveness)>),
    ReportProgress {
        activations: Vec<ActivateProposals>,
        completions: Vec<ReportComplete>,
    },
    EndSessions(EndSessions),
    ChangeCredentials(CredentialOperation),
    ChangeNamespace(NamespaceOperation),
    RecordNamespaceQuorums(RecordNamespaceQuorums),
    ChangeServers(Vec<(String, ServerChange)>, Box<CodedSummary>),
    SetMigration(SetMigration),
    SetMaintenance(Box<MaintenanceRequest>),
    /// Ends each maintenance that has expired, or whose server has returned.
    FinishMaintenance,
    SetCoding(SetCoding),
    /// Records that no live descriptor names these servers. Each has the [`ServerRecord::departure_epoch`] that was checked.
    RecordUnusedHolders(Vec<(ServerId, Epoch)>),
    /// Records that all coded data was fully redundant at this [`MapState::holder_epoch`].
    ConfirmHolders(Option<Epoch>),
    /// Records the rate at which the busiest server has received data without clients or a limit, for later estimates.
    RecordMigrationRate {
        bytes_per_second: u64,
    },
    /// Does nothing but record the command's reports.
    RecordReports,
    /// Plans the groups again, if the plan does not suit the servers' space.
    BalanceSpace,
    Restore(Box<Restoration>),
    ReportUnrepairableData(ReportUnrepairableData),
    ReportCorruptTail(ReportCorruptTail),
    ReportSkippedCopies(ReportSkippedCopies),
    ReportRefusedGroups(ReportRefusedGroups),
    ContinueWithoutServers(ContinueWithoutServers),
    DiscardLostData(DiscardLostData),
    RaiseFeatureVersion(FeatureVersion),
}

/// The result of a [`Command`].
#[derive(Debug)]
pub enum Outcome {
    Applied,
    Registered(Result<Registration, RegistrationRefusal>),
    ServersChanged(Result<ChangeReport, AdminRefusal>),
    Restored(Result<Epoch, AdminRefusal>),
    LostDataDiscarded(Option<u32>),
    QuorumsRecorded(bool),
    Continued(Result<ContinuationReport, AdminRefusal>),
    MaintenanceSet(Result<(), AdminRefusal>),
    CodingSet(Result<(), AdminRefusal>),
    MigrationSet(Result<MigrationSettings, AdminRefusal>),
}

/// The durable part of a heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ServerReport {
    pub member: Member,
    pub log_position: u64,
    pub statistics: ServerStatistics,
}

/// The failure detector's verdict about one incarnation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Liveness {
    #[default]
    Healthy,
    /// Is running, and is a member only where no healthy server can be.
    Slow,
    /// Is running again after repeated failures, and is treated like a slow server.
    Unstable,
    /// Sends heartbeats, but cannot exchange records with other servers. It is never proposed as a member.
    Partitioned,
    Down,
    /// Sends heartbeats, but its store does not complete its work. It is never proposed as a member.
    Stalled,
    /// Has no space while the others have, and is treated like a slow server. Its row has no exclusion, so that the
    /// copying of its groups, which frees its space, starts without the repair delay.
    Full,
}

impl Liveness {
    /// Returns whether the server can be a member.
    pub fn is_usable(self) -> bool {
        self == Self::Healthy || self.is_avoided()
    }

    /// Returns whether the server is a member only where no healthy server can be.
    pub fn is_avoided(self) -> bool {
        matches!(self, Self::Slow | Self::Unstable | Self::Full)
    }
}

/// What the map service knows about a server, beyond its row of the map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerRecord {
    pub start_id: u64,
    /// `Down` exactly when the row's `down_since` is set.
    pub liveness: Liveness,
    /// The failure domain of the last registration. The row differs from it after an operator has set one.
    pub configured_failure_domain: Option<String>,
    /// The store has recorded this incarnation or a later one.
    pub stored_incarnation: Incarnation,
    /// The store has synced its log at least this far.
    pub log_position: u64,
    /// The last incarnation that started with an old disk. What earlier incarnations stored may be missing.
    pub old_disk_incarnation: Incarnation,
    /// Incarnations that stopped cleanly, and of which the disk of the latest registration has every record.
    #[serde(with = "epochfs_types::since_v2")]
    pub clean_incarnations: Range<Incarnation>,
    /// Whether another store has registered under this server's name.
    pub is_superseded: bool,
    pub statistics: ServerStatistics,
    /// The last report of any incarnation.
    #[serde(with = "epochfs_types::since_v2")]
    pub unrepairable_report: Option<ReportUnrepairableData>,
    /// See [`RegisterServer::mount_points`].
    #[serde(with = "epochfs_types::since_v2")]
    pub mount_points: BTreeMap<String, String>,
    /// The epoch in which the server last ceased to be active, for as long as a live descriptor may name it.
    #[serde(with = "epochfs_types::since_v2")]
    pub departure_epoch: Option<Epoch>,
    /// Whether the server has restarted since all coded data was last fully redundant. Its disk may lack fragments.
    #[serde(with = "epochfs_types::since_v2")]
    pub is_unconfirmed_holder: bool,
    /// The cluster's [`Totals::moved_bytes`] when the server last ceased to be active.
    #[serde(with = "epochfs_types::since_v2")]
    pub moved_bytes_at_departure: Option<u64>,
    /// The last [`RecordDirectories::sequence`], or 0 after a registration. Without it, `mount_points` may be incomplete.
    #[serde(with = "epochfs_types::since_v5")]
    pub directory_sequence: Option<u64>,
}

/// What the map service knows about a group, beyond its row of the map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupRecord {
    /// The planner's members. `None` until three failure domains have an active server.
    pub target: Option<GroupPlacement>,
    pub copies: CopyHistory,
    /// The member of the active configuration that last reported a corrupt tail.
    pub corrupt_tail_holder: Option<ServerId>,
    /// Another member that reported one before `corrupt_tail_holder`. It has no meaning while that is `None`.
    #[serde(with = "epochfs_types::since_v2")]
    pub previous_corrupt_tail_holder: Option<ServerId>,
    /// Whether the last `continue-without` led to a configuration with no complete member, which was not activated.
    #[serde(with = "epochfs_types::since_v2")]
    pub has_incomplete_continuation: bool,
    #[serde(with = "epochfs_types::since_v4")]
    pub space_refusals: group_space::SpaceRefusals,
}

/// Counters since the cluster was formatted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub moved_bytes: u64,
    pub stale_request_count: u64,
}

impl Totals {
    pub fn add_statistics(&mut self, statistics: &ServerStatistics) {
        self.moved_bytes = self.moved_bytes.saturating_add(get_moved_bytes(statistics));
        self.stale_request_count = self.stale_request_count.saturating_add(statistics.stale_request_count);
    }
}

/// The whole state. Its size depends on the numbers of servers, groups, credentials and live sessions, not on the epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapState {
    pub map: ClusterMap,
    /// Has the keys of `map.servers`.
    pub server_records: BTreeMap<ServerId, ServerRecord>,
    /// Has the length of `map.groups`.
    pub group_records: Vec<GroupRecord>,
    pub next_server_id: ServerId,
    /// The counters of incarnations that have ended.
    pub retired_totals: Totals,
    pub epoch_records: VecDeque<EpochRecord>,
    /// See [`Operation::RecordMigrationRate`].
    pub migration_rate_per_server: Option<u64>,
    /// The revision of the backup from which this state was restored.
    pub restored_revision: Option<Revision>,
    /// Number of [`StateUpdate`]s that changed the state. It identifies the state that the next one is based on.
    pub update_count: u64,
    /// The last epoch in which a holder failed, returned, restarted or changed its failure domain.
    ///
    /// `None` if coding has never been on. Nothing then waits for reports.
    #[serde(with = "epochfs_types::since_v2")]
    pub holder_epoch: Option<Epoch>,
    /// An entry that the metadata service has committed while some of its members lagged.
    #[serde(with = "epochfs_types::since_v3")]
    pub namespace_position: Option<epochfs_types::LogPosition>,
    #[serde(with = "epochfs_types::since_v4")]
    pub quorum_record: QuorumRecord,
}

impl MapState {
    pub fn apply_command(&mut self, Command { time, reports, operation }: Command) -> Outcome {
        // A displaced group may be waiting for space on its target.
        let may_move_groups = !reports.is_empty() && (0..self.map.groups.len()).any(|index| self.is_displaced(index));
        if self.record_reports(&reports) || may_move_groups {
            // This is a change of its own, because `operation` may be refused.
            let mut change = Change::new(self, time);
            change.has_server_change = true;
            self.commit_change(change);
        }
        let mut change = Change::new(self, time);
        match operation {
            Operation::Format { group_count, is_coding_enabled } => {
                self.format_groups(group_count, is_coding_enabled, &mut change)
            }
            Operation::Register(request) => {
                let result = self.register_server(request, &mut change);
                self.commit_change(change);
                let revision = self.map.revision;
                return Outcome::Registered(result.map(|member| Registration { member, revision }));
            }
            Operation::RecordDirectories(request) => self.record_directories(request, &mut change),
            Operation::SetLiveness(verdicts) => {
                verdicts.into_iter().for_each(|(member, liveness)| self.set_liveness(member, liveness, &mut change));
            }
            Operation::ReportProgress { activations, completions } => {
                self.activate_proposals(&activations, &mut change);
                completions.iter().for_each(|report| self.record_completions(report, &mut change));
            }
            Operation::ChangeCredentials(operation) => self.change_credentials(operation, &mut change),
            Operation::ChangeNamespace(operation) => self.change_namespace(operation, &mut change),
            Operation::RecordNamespaceQuorums(request) => {
                return Outcome::QuorumsRecorded(self.record_namespace_quorums(request));
            }
            Operation::EndSessions(request) => self.end_sessions(&request, &mut change),
            Operation::ChangeServers(changes, coded) => {
                return Outcome::ServersChanged(self.change_servers(&changes, &coded, change));
            }
            Operation::ConfirmHolders(holder_epoch) => self.confirm_holders(holder_epoch, &mut change),
            Operation::RecordUnusedHolders(holders) => self.record_unused_holders(&holders, &mut change),
            Operation::SetMigration(request) => {
                let result = self.set_migration(&request, &mut change);
                self.commit_change(change);
                return Outcome::MigrationSet(result);
            }
            Operation::SetMaintenance(request) => {
                let result = self.set_maintenance(&request, &mut change);
                self.commit_change(change);
                return Outcome::MaintenanceSet(result);
            }
            Operation::FinishMaintenance => self.end_maintenance(&self.list_finished_maintenance(time), &mut change),
            Operation::SetCoding(request) => return Outcome::CodingSet(self.set_coding(request, change)),
            Operation::DiscardLostData(request) => {
                return Outcome::LostDataDiscarded(self.discard_lost_data(request, change));
            }
            Operation::RaiseFeatureVersion(version) => self.raise_feature_version(version, &mut change),
            Operation::ContinueWithoutServers(request) => {
                return Outcome::Continued(self.continue_without_servers(&request, change));
            }
            Operation::RecordReports => {}
            Operation::BalanceSpace => self.balance_space(&mut change),
            Operation::ReportCorruptTail(report) => self.record_corrupt_tail(report, &mut change),
            Operation::ReportSkippedCopies(report) => self.record_skipped_copies(&report, &mut change),
            Operation::ReportRefusedGroups(report) => self.record_space_refusals(&report, &mut change),
            Operation::ReportUnrepairableData(report) => self.record_unrepairable_data(report),
            Operation::Restore(restoration) => return Outcome::Restored(self.restore_backup(*restoration, change)),
            Operation::RecordMigrationRate { bytes_per_second } => {
                self.migration_rate_per_server = Some(bytes_per_second).filter(|rate| *rate > 0);
            }
        }
        self.commit_change(change);
        Outcome::Applied
    }

    /// Returns every server's ID, row and record.
    pub fn iter_servers(&self) -> impl Iterator<Item = (ServerId, &Server, &ServerRecord)> {
        self.map.servers.iter().zip(self.server_records.values()).map(|((id, server), record)| (*id, server, record))
    }

    /// Returns the counters of all incarnations, ended or current.
    pub fn compute_totals(&self) -> Totals {
        let mut totals = self.retired_totals;
        self.server_records.values().for_each(|record| totals.add_statistics(&record.statistics));
        totals
    }

    pub fn find_server(&self, name: &str) -> Option<ServerId> {
        self.map.servers.iter().find(|(_, server)| server.name == name).map(|(server_id, _)| *server_id)
    }

    /// Returns the names of those of `server_ids` that are in the map.
    pub fn list_server_names<'a>(&self, server_ids: impl IntoIterator<Item = &'a ServerId>) -> Vec<String> {
        server_ids.into_iter().filter_map(|server_id| Some(self.map.servers.get(server_id)?.name.clone())).collect()
    }

    /// Returns the server's current incarnation, if it is up.
    pub fn get_live_member(&self, server_id: ServerId) -> Option<Member> {
        let server = self.map.servers.get(&server_id).filter(|server| server.down_since.is_none())?;
        Some(Member { server_id, incarnation: server.incarnation })
    }

    /// Returns whether the server is in the map, and active or draining.
    pub fn is_in_service(&self, server_id: ServerId) -> bool {
        self.map.servers.get(&server_id).is_some_and(Server::is_in_service)
    }

    /// Returns whether `member` is the latest incarnation of a server in the map.
    pub fn is_current(&self, member: Member) -> bool {
        self.map.servers.get(&member.server_id).is_some_and(|server| server.incarnation == member.incarnation)
    }

    fn format_groups(&mut self, group_count: u32, is_coding_enabled: bool, change: &mut Change) {
        if self.map.groups.is_empty() {
            let group = Group { changed_revision: change.revision, ..Group::default() };
            self.map.groups = vec![group; group_count as usize];
            self.group_records = vec![GroupRecord::default(); group_count as usize];
            self.map.feature_version = epochfs_runtime::get_initial_version();
            self.store_coding_settings(
                CodingSettings { is_enabled: is_coding_enabled, was_enabled: is_coding_enabled, ..self.map.coding },
                change,
            );
            change.start_epoch(format!("formatted {group_count} groups"));
        }
    }

    fn end_sessions(&mut self, EndSessions { closed, evicted }: &EndSessions, change: &mut Change) {
        let eviction_count = evicted.iter().filter(|session_id| !self.map.has_session_ended(**session_id)).count();
        if eviction_count > 0 {
            change.start_epoch(format!("evicted {eviction_count} clients"));
        }
        for session_id in closed.iter().chain(evicted) {
            if session_id.0 < u64::MAX && !self.map.has_session_ended(*session_id) {
                self.map.ended_sessions.insert(session_id.0..session_id.0 + 1);
                self.map.ended_sessions_revision = change.use_revision();
            }
        }
    }

    fn set_migration(
        &mut self,
        request: &SetMigration,
        change: &mut Change,
    ) -> Result<MigrationSettings, AdminRefusal> {
        let current = &self.map.migration;
        let settings = MigrationSettings {
            is_paused: request.is_paused.unwrap_or(current.is_paused),
            deadline: request.deadline.unwrap_or(current.deadline),
            max_bytes_per_second: request.max_bytes_per_second.unwrap_or(current.max_bytes_per_second),
            repair_delay: request.repair_delay.unwrap_or(current.repair_delay),
            ignores_clients: request.ignores_clients.unwrap_or(current.ignores_clients),
        };
        if settings.deadline.is_zero() || settings.deadline.max(settings.repair_delay) > MAX_DURATION {
            return Err(AdminRefusal(format!(
                "deadline is {:?} and repair_delay is {:?}. Use a positive deadline, and at most 365 days for both.",
                settings.deadline, settings.repair_delay
            )));
        }
        if settings.max_bytes_per_second == Some(0) {
            return Err(AdminRefusal(
                "the maximum rate is 0. To stop the migration, run `epochfs migration pause`.".into(),
            ));
        }
        if settings != *current {
            change.use_revision();
            self.map.migration = settings.clone();
        }
        Ok(settings)
    }

    /// Brings the groups into line with `change`, and increments the revision and the epoch as it requires.
    fn raise_feature_version(&mut self, version: FeatureVersion, change: &mut Change) {
        if version > self.map.feature_version && !self.map.groups.is_empty() {
            self.map.feature_version = version;
            change.start_epoch(format!("raised the feature version to {version}"));
        }
    }

    fn commit_change(&mut self, mut change: Change) {
        // The state or a restored map can be of an earlier release, whose encoding would omit parts of the change.
        self.raise_feature_version(epochfs_runtime::get_oldest_running_version(), &mut change);
        self.reconcile_groups(&mut change);
        if change.is_revision_used {
            self.map.revision = Revision(self.map.revision.0 + 1);
        }
        if let Some(description) = change.describe_epoch() {
            self.map.epoch = change.epoch;
            if !change.is_activation || self.can_record_activation() {
                self.epoch_records.push_back(EpochRecord { epoch: change.epoch, time: change.time, description });
            }
            self.epoch_records.drain(..self.epoch_records.len().saturating_sub(MAX_EPOCH_RECORDS));
        }
    }
}

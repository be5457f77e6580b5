//! Requests of operators to the map service.
//!
//! Every request is idempotent. A refused request changes nothing.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use epochfs_map::{ExistingFiles, MapDelta, MigrationSettings, Server};
use epochfs_types::{Epoch, FeatureVersion, GroupIndex, Revision, ServerId, Version};
use serde::{Deserialize, Serialize};

use crate::LeaderResponse;
use crate::coding::CodingStatus;
use crate::map::{Capacity, ServerStatistics, UnrepairableData};

crate::define_methods! {
    400, Administrator: GetStatus => LeaderResponse<Status>;
    401, Administrator: GetHistory => LeaderResponse<History>;
    402, Client: GetMap => LeaderResponse<Arc<MapDelta>>;
    403, Administrator: ChangeServers => LeaderResponse<Result<ChangeReport, AdminRefusal>>;
    404, Administrator: CheckStop => LeaderResponse<Result<(), AdminRefusal>>;
    440, Administrator: SetMaintenance => LeaderResponse<Result<(), AdminRefusal>>;
    405, Administrator: SetMigration => LeaderResponse<Result<MigrationSettings, AdminRefusal>>;
    406, Administrator: ListDamagedGroups => LeaderResponse<Vec<DamagedGroup>>;
    407, Administrator: ReadMapBackup => LeaderResponse<Vec<u8>>;
    408, Administrator: RestoreMap => LeaderResponse<Result<Epoch, AdminRefusal>>;
    409, Administrator: DiscardLostData => LeaderResponse<Option<u32>>;
    430, Administrator: ListCorruptData => LeaderResponse<Vec<CorruptData>>;
    475, Administrator: RaiseMapVersion => LeaderResponse<()>;
    476, Authority: CreateCluster => LeaderResponse<Result<bool, AdminRefusal>>;
    435, Administrator: ContinueWithoutServers => LeaderResponse<Result<ContinuationReport, AdminRefusal>>;
}

/// The remedy of [`DiagnosisKind::CreationAwaited`].
pub const CREATION_REMEDY: &str = "For a new cluster, run `epochfs cluster create DIRECTORY`. After the loss of its \
    state, start the storage servers and run `epochfs restore map`.";

/// Formats an empty map service, unless storage servers have offered it a map. Returns whether it was empty.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CreateCluster;

/// Raises the map's feature version. The caller has checked that the running nodes support it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RaiseMapVersion(pub FeatureVersion);

/// Starts or extends a planned stop if [`CheckStop`] approves it, atomically with that check. It needs feature version 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetMaintenance {
    /// Names of the servers.
    pub names: Vec<String>,
    /// `None` ends their maintenance.
    pub duration: Option<Duration>,
}

/// The reason for a refusal. The text names the values and the remedy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{0}")]
pub struct AdminRefusal(pub String);

impl AdminRefusal {
    /// The released wire format has only the text, so its end marks a transient refusal.
    const TRANSIENT_SUFFIX: &str = " Nothing was changed; retry.";

    /// Creates a refusal whose `reason` ends without an operator's action.
    pub fn create_transient(reason: String) -> Self {
        Self(reason + Self::TRANSIENT_SUFFIX)
    }

    /// Returns whether the caller should repeat the request.
    pub fn is_transient(&self) -> bool {
        self.0.ends_with(Self::TRANSIENT_SUFFIX)
    }
}

/// Returns the state of the cluster, as of a time after the request arrived.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStatus;

/// Whether the data is accessible and fully redundant. It is the worst [`DiagnosisKind::get_health`] of a status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    /// Every group accepts writes, and all data survives the loss of two more failure domains.
    Ok,
    /// Every group accepts reads and writes, but some data or a service tolerates fewer failures than it should.
    Degraded,
    /// Some group does not accept writes, or the servers that are up cannot return some data.
    Unavailable,
}

/// The reply to [`GetStatus`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The map's epoch.
    pub epoch: Epoch,
    /// The map's revision.
    pub revision: Revision,
    /// Summary of `diagnoses`.
    pub health: Health,
    /// The pool's capacity.
    pub capacity: Capacity,
    /// Every server of the map, by ascending ID.
    pub servers: Vec<ServerStatus>,
    /// Number of groups in each condition.
    pub groups: GroupCounts,
    /// Progress of backfill.
    pub migration: MigrationStatus,
    /// Client requests that servers have refused for an old epoch since the cluster was formatted.
    pub stale_request_count: u64,
    /// Requests for the map that this leader has received from clients since its process started.
    pub client_request_count: u64,
    /// Whatever is degraded or stalled, most severe first.
    pub diagnoses: Vec<Diagnosis>,
    /// The state of coded writes.
    pub coding: CodingStatus,
}

/// One storage server in a [`Status`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerStatus {
    /// The server's ID.
    pub server_id: ServerId,
    /// Its row of the map. It is up while `down_since` is `None`.
    pub server: Server,
    /// Its last reported gauges, and the counters of its current incarnation.
    pub statistics: ServerStatistics,
    /// Why the server, which is running, receives no new writes: `slow`, `unstable`, `partitioned`, `stalled` or `full`.
    pub exclusion_reason: Option<String>,
    /// Groups of which it is a member.
    pub member_group_count: u32,
    /// Groups of which it is the primary.
    pub primary_group_count: u32,
    /// Groups of which it is a member that is not complete.
    pub incomplete_group_count: u32,
    /// Groups of which it is a former member.
    pub former_group_count: u32,
    /// Groups of which it will be a member when the migration is complete.
    pub target_group_count: u32,
    /// Estimate of the finished part of its drain. It is 100 only when it is drained, and `None` without a drain.
    pub drain_percent: Option<u8>,
}

/// Number of groups in each condition. A group can be in several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupCounts {
    /// All groups.
    pub total: u32,
    /// Groups with three complete members that are up, no former member and no proposal.
    pub clean: u32,
    /// Groups with a proposal that can activate.
    pub changing: u32,
    /// Groups with an incomplete member or a former member.
    pub backfilling: u32,
    /// Groups in which some data has fewer than three copies on servers that are up.
    pub degraded: u32,
    /// Groups for which no configuration can be formed, so that writes wait.
    pub unwritable: u32,
    /// Groups in which some data has no copy on a server that is up.
    pub unreadable: u32,
}

/// Progress of backfill, for drains, rebalancing and repair together.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MigrationStatus {
    /// Whether every group is clean, and no coded extent awaits a repair or a drain: `migration wait` returns.
    pub is_complete: bool,
    /// Estimate of the bytes that servers have yet to receive.
    pub remaining_bytes: u64,
    /// Bytes that servers have received by backfill, and by conversions for repairs and drains, since the cluster was formatted.
    pub moved_bytes: u64,
    /// Mean rate of the current migration.
    pub bytes_per_second: u64,
    /// `Some(0)` if complete; `None` while there is no rate, or while the migration is paused or blocked.
    pub eta_seconds: Option<u64>,
    /// The pace of backfill.
    pub settings: MigrationSettings,
}

/// A condition that needs, or may need, the operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Diagnosis {
    /// The kind of condition.
    #[serde(serialize_with = "serialize_kind")]
    pub kind: DiagnosisKind,
    /// Names of the servers concerned.
    pub server_names: Vec<String>,
    /// One sentence that names the values.
    pub message: String,
    /// One sentence that says what to do.
    pub remedy: String,
}

/// The kinds of [`Diagnosis`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiagnosisKind {
    /// Some data has no copy on a server that is up.
    DataUnreadable,
    /// Fewer than three failure domains have a usable server, or a group has no eligible coordinator.
    WritesBlocked,
    /// A server is down.
    ServerDown,
    /// A server restarted with a disk that is older than what it had reported.
    OldDisk,
    /// A drain cannot finish.
    DrainBlocked,
    /// A server has almost no space left.
    ServerFull,
    /// A running server is slow, flapping or cut off from other servers.
    ServerExcluded,
    /// A server does not answer another one.
    PeerUnreachable,
    /// A server has corrupt extents that were not repaired.
    CorruptExtents,
    /// Backfill is paused, and has work to do.
    MigrationPaused,
    /// Backfill has work to do, and makes no progress.
    MigrationStalled,
    /// A server has registered, and has not been added.
    ServerStandby,
    /// The metadata service has no leader. `epochfs status` adds this kind; the map service never reports it.
    MetadataUnavailable,
    /// A client has stopped renewing its session. `epochfs status` adds this kind.
    ClientSilent,
    /// A member of a Raft service does not answer its leader. `epochfs status` adds this kind.
    MemberDown,
    /// Some data has fewer than three copies on servers that are up.
    CopiesMissing,
    /// Two copies of some data are in one failure domain.
    DomainShared,
    /// A Raft service waits for a member that may have the only current log. `epochfs status` adds this kind.
    MemberAwaited,
    /// The map service has no leader. `epochfs status` adds this kind.
    MapUnavailable,
    /// The file system of a member of a Raft service is almost full. `epochfs status` adds this kind.
    MemberFull,
    /// A client or the metadata leader cannot reach a server that is up. `epochfs status` adds this kind.
    LinkFailed,
    /// Calls wait for a client that does not answer. `epochfs status` adds this kind.
    ClientAwaited,
    /// A disk operation of a server does not complete.
    ServerStalled,
    /// A server has no space for writes, which go to other servers or wait for its groups to move.
    ServerOutOfSpace,
    /// Writes fail for lack of space.
    PoolFull,
    /// Some coded data has a fragment that is unreachable, corrupt, or unconfirmed since its holder's restart.
    FragmentsMissing,
    /// Some groups have not reported on their coded data since the last failure or restart.
    CodedDataUnconfirmed,
    /// The metadata service waits for a restore of the namespace. `epochfs status` adds this kind.
    RestoreAwaited,
    /// The map service is empty, and no storage server has offered it a map.
    CreationAwaited,
    /// A server that `continue-without` has skipped has saved writes that its groups lack.
    WritesAbandoned,
    /// A server continues without one of its disks.
    DiskFailed,
    /// A stop of some servers is planned.
    ServerMaintenance,
}

impl DiagnosisKind {
    /// Returns the best health that a cluster with this diagnosis can have.
    pub fn get_health(self) -> Health {
        match self {
            Self::DataUnreadable | Self::WritesBlocked | Self::MetadataUnavailable | Self::RestoreAwaited => {
                Health::Unavailable
            }
            Self::CopiesMissing | Self::DomainShared | Self::CorruptExtents | Self::MemberDown => Health::Degraded,
            Self::FragmentsMissing | Self::CodedDataUnconfirmed => Health::Degraded,
            Self::MemberAwaited | Self::MapUnavailable | Self::CreationAwaited => Health::Unavailable,
            Self::MemberFull | Self::WritesAbandoned => Health::Degraded,
            Self::LinkFailed | Self::PeerUnreachable | Self::ClientAwaited => Health::Degraded,
            Self::ServerStalled | Self::ServerOutOfSpace | Self::PoolFull => Health::Degraded,
            Self::ServerDown
            | Self::OldDisk
            | Self::DrainBlocked
            | Self::ServerFull
            | Self::ServerExcluded
            | Self::MigrationPaused
            | Self::MigrationStalled
            | Self::ServerStandby
            | Self::DiskFailed
            | Self::ServerMaintenance
            | Self::ClientSilent => Health::Ok,
        }
    }
}

/// Replaces a kind that a program of an earlier [`FeatureVersion`] cannot decode, so that it still prints the message.
fn serialize_kind<S: serde::Serializer>(kind: &DiagnosisKind, serializer: S) -> Result<S::Ok, S::Error> {
    let is_known = FeatureVersion::get_encoding() >= FeatureVersion::V4 || *kind <= DiagnosisKind::RestoreAwaited;
    let known_kind = match kind.get_health() {
        _ if is_known => *kind,
        Health::Unavailable => DiagnosisKind::WritesBlocked,
        Health::Degraded | Health::Ok => DiagnosisKind::ServerDown,
    };
    known_kind.serialize(serializer)
}

/// Sorts `diagnoses`, most severe first, and returns the health that they imply.
pub fn rank_diagnoses(diagnoses: &mut [Diagnosis]) -> Health {
    diagnoses.sort_by_key(|diagnosis| (std::cmp::Reverse(diagnosis.kind.get_health()), diagnosis.kind));
    diagnoses.first().map_or(Health::Ok, |diagnosis| diagnosis.kind.get_health())
}

/// Returns the recent epochs and bandwidths.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetHistory;

/// The reply to [`GetHistory`]. Both lists are bounded, and ordered oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// The latest epochs.
    pub epochs: Vec<EpochRecord>,
    /// One sample per second. They start when the current leader was elected.
    pub samples: Vec<BandwidthSample>,
}

/// The cause of one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochRecord {
    /// The epoch.
    pub epoch: Epoch,
    /// The leader's wall time.
    pub time: SystemTime,
    /// For example, `added storage-6, storage-7`. It can contain names that users chose.
    pub description: String,
}

/// The cluster's bandwidths since the previous sample.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BandwidthSample {
    /// The leader's wall time.
    pub time: SystemTime,
    /// The map's epoch.
    pub epoch: Epoch,
    /// File data that clients wrote, without its copies.
    pub client_write_bytes_per_second: u64,
    /// File data that clients read.
    pub client_read_bytes_per_second: u64,
    /// Data that servers received by backfill.
    pub migration_bytes_per_second: u64,
    /// See [`MigrationStatus::remaining_bytes`].
    pub migration_remaining_bytes: u64,
}

/// Returns the whole map, as a delta from revision 0 for [`epochfs_map::ClusterMap::apply_delta`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetMap;

/// Changes the administrative state of servers in one epoch. All of it takes effect, or none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChangeServers {
    /// Each server's name, with its change. A name appears at most once.
    #[serde(serialize_with = "serialize_changes")]
    pub changes: Vec<(String, ServerChange)>,
    /// Whether to report the effect without committing it.
    pub is_dry_run: bool,
}

/// A leader of feature version 3 cannot decode `RemoveAwaited`. Its `RemoveLost` has the same effect.
fn serialize_changes<S: serde::Serializer>(
    changes: &[(String, ServerChange)],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(changes.iter().map(|(name, change)| match change {
        ServerChange::RemoveAwaited if FeatureVersion::get_encoding() < FeatureVersion::V4 => {
            (name, &ServerChange::RemoveLost)
        }
        change => (name, change),
    }))
}

/// A change to one server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerChange {
    /// Puts a registered server into service.
    Add,
    /// Moves the server's data to the others. Its state is `Drained` once its disks may be destroyed.
    Drain,
    /// Returns a draining or drained server to service.
    CancelDrain,
    /// Forgets a server that is in no group. An unknown name is not an error, so that the request is idempotent.
    Remove,
    /// Declares that the data of a server that is down is permanently gone, and forgets the server.
    ///
    /// It is refused unless all of that data has a valid copy on a server that is up, and no group waits for its log.
    RemoveLost,
    /// Sets the attributes that are `Some`.
    Configure {
        /// Share of the groups, relative to the other servers' weights. A new server has weight 100.
        weight: Option<u32>,
        /// The rack, or another unit that can fail as a whole.
        failure_domain: Option<String>,
    },
    /// Like `RemoveLost`, and also if that gives up the last copy of some data.
    RemoveLastCopies,
    /// Like `RemoveLost`, and also if groups wait for the server's log. See [`ContinueWithoutServers::skips_awaited_logs`].
    RemoveAwaited,
}

impl ServerChange {
    /// Returns whether the change declares the server's data permanently gone.
    pub fn declares_loss(&self) -> bool {
        matches!(self, Self::RemoveLost | Self::RemoveAwaited | Self::RemoveLastCopies)
    }
}

/// Lets the groups that wait for these servers continue from their other members, whose disks may be old.
///
/// The servers keep their state and their data. The request has no effect on a group that begins to wait later.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ContinueWithoutServers {
    /// The servers' names.
    pub names: Vec<String>,
    /// Also continues the groups in which every member that is up has an old disk, or a copy of unknown age.
    pub accepts_stale_data: bool,
    /// Accepts the loss of saved writes if the running nodes have undetected old disks. `accepts_stale_data` implies it.
    #[serde(with = "epochfs_types::since_v4")]
    pub skips_awaited_logs: bool,
}

impl ContinueWithoutServers {
    /// Returns whether the operator permits skipping an awaited log.
    pub fn has_consent(&self) -> bool {
        self.skips_awaited_logs || self.accepts_stale_data
    }
}

/// The effect of a [`ContinueWithoutServers`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContinuationReport {
    /// Groups that no longer wait.
    pub continued_group_count: u32,
    /// Groups in which every member that is up has an old disk or a copy. They continue only with
    /// [`ContinueWithoutServers::accepts_stale_data`].
    pub old_disk_group_count: u32,
    /// Groups that still wait, for a server that was not named.
    pub waiting_group_count: u32,
}

/// The effect of a [`ChangeServers`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeReport {
    /// Whether the map differed, or would differ, from before.
    pub is_changed: bool,
    /// The epoch after the change; for a dry run, the current one.
    pub epoch: Epoch,
    /// Copies of groups that get another server.
    pub moved_replica_count: u32,
    /// Three times the group count.
    pub total_replica_count: u32,
    /// Estimate of the bytes that the change moves.
    pub move_bytes: u64,
    /// Estimate of the coded data that gets three copies, unless it is deleted first. `move_bytes` includes the copies.
    pub convert_bytes: u64,
    /// Estimate of the migration's duration. `None` if the cluster has not yet measured a rate.
    pub estimated_seconds: Option<u64>,
    /// Groups that have data that may be unreadable without a server that the change declares lost.
    pub damaged_group_count: u32,
    /// Every server that has groups before or after the change.
    pub servers: Vec<ServerForecast>,
}

/// One server before a change, and after its migration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerForecast {
    /// The server's name.
    pub name: String,
    /// Bytes of file data that it can store.
    pub capacity_bytes: u64,
    /// Bytes that it stores now.
    pub stored_bytes: u64,
    /// Estimate of the bytes that it will store.
    pub resulting_stored_bytes: u64,
    /// Groups that were assigned to it.
    pub group_count: u32,
    /// Groups that will be assigned to it.
    pub resulting_group_count: u32,
}

/// Succeeds if stopping the named servers now keeps all data readable and writable, and no server is catching up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckStop {
    /// Names of the servers.
    pub names: Vec<String>,
}

/// Sets the fields of [`MigrationSettings`] that are `Some`, and returns the resulting settings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetMigration {
    /// See [`MigrationSettings::is_paused`].
    pub is_paused: Option<bool>,
    /// See [`MigrationSettings::deadline`].
    pub deadline: Option<Duration>,
    /// See [`MigrationSettings::max_bytes_per_second`]. `Some(None)` removes the limit.
    pub max_bytes_per_second: Option<Option<u64>>,
    /// See [`MigrationSettings::repair_delay`].
    pub repair_delay: Option<Duration>,
    /// See [`MigrationSettings::ignores_clients`].
    pub ignores_clients: Option<bool>,
}

/// Returns the groups in which some data has no copy on a server that is up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDamagedGroups;

/// A group in which some data has no copy on a server that is up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DamagedGroup {
    /// The group.
    pub group: GroupIndex,
    /// Names of the servers that are down and may have the data. If it is empty, the data is permanently lost.
    pub down_server_names: Vec<String>,
    /// The members whose disks are copies of unknown age, if no other disk is left. Discarding the group erases them.
    #[serde(with = "epochfs_types::since_v4")]
    pub suspected_server_names: Vec<String>,
}

/// Returns the data that is corrupt on every holder that is up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListCorruptData;

/// Data that is corrupt on every holder that is up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CorruptData {
    /// Its group and file.
    pub location: UnrepairableData,
    /// Names of the servers that are down and may have a valid copy. If it is empty, the data is permanently lost.
    pub down_server_names: Vec<String>,
}

/// Lets the groups in which some data has no copy at all continue without their older data, and erases the
/// diverged copies of skipped members.
///
/// Returns the number of the former groups, or `None` without a change if `epoch` is no longer current.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiscardLostData {
    /// The epoch before `files` was read.
    pub epoch: Epoch,
    /// The reply of the metadata service to `PrepareDataLoss`.
    pub files: ExistingFiles,
    /// Coded extents that have too few valid fragments, although at most two of their holders are lost.
    pub damaged_extents: Vec<(GroupIndex, Version)>,
    /// Whether to include the groups that have [`DamagedGroup::suspected_server_names`].
    #[serde(with = "epochfs_types::since_v4")]
    pub erases_suspected_copies: bool,
}

impl DiscardLostData {
    /// Upper limit of the length of `damaged_extents`. Further extents need another request.
    pub const MAX_EXTENT_COUNT: usize = 16_384;
}

/// Returns the map service's state, in a versioned encoding.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadMapBackup;

/// Rebuilds an empty map service from a backup and the running storage servers' maps. Returns the new epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreMap {
    /// The reply to a [`ReadMapBackup`], or empty if there is no backup.
    pub backup: Vec<u8>,
    /// Restores the newest map that is found, although the servers that do not answer may have a newer one.
    pub accepts_stale_data: bool,
}

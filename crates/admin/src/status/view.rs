//! The JSON form of the cluster's status. Scripts and the web page depend on its field names.

use std::time::{Duration, SystemTime};

use epochfs_map::ServerState;
use epochfs_protocol::admin::{
    Diagnosis, DiagnosisKind, GroupCounts, Health, MigrationStatus, ServerStatus, Status, rank_diagnoses,
};
use epochfs_protocol::map::{Capacity, ServerStatistics};
use epochfs_protocol::metadata::ClientStatus;
use epochfs_protocol::metadata::{CheckNamespace, GetRemovalBacklog, MetadataError, RemovalBacklog};
use serde::Serialize;

use crate::status::client_view::{ClientView, select_busiest_clients};
use crate::status::connectivity::diagnose_connectivity;
use crate::{AdminClient, CodingView, LoadTables, MemberView, Service, are_drained};

/// Longer than an election. The status of the storage servers is useful without the metadata service too.
const METADATA_TIMEOUT: Duration = Duration::from_secs(5);
/// A running client renews its session about every 2 s.
pub(crate) const SILENT_CLIENT_TIME: Duration = Duration::from_secs(10);

/// The output of `epochfs status --json`. See [`Status`] for the fields.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct StatusView {
    pub epoch: u64,
    pub health: Health,
    pub capacity: Capacity,
    pub servers: Vec<ServerView>,
    pub members: Vec<MemberView>,
    pub groups: GroupCounts,
    pub migration: MigrationView,
    pub coding: CodingView,
    /// What `remove-tree` has left to the metadata service. `None` if that did not answer.
    pub removal: Option<RemovalBacklog>,
    pub stale_request_count: u64,
    pub client_request_count: u64,
    /// Number of sessions. `None` if the metadata service did not answer.
    pub client_count: Option<usize>,
    /// The sessions that transfer the most file data.
    pub busiest_clients: Vec<ClientView>,
    /// The jobs, users and mounts with the highest load.
    pub load: LoadTables,
    pub diagnoses: Vec<Diagnosis>,
}

/// One storage server. See [`ServerStatus`] for the fields.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct ServerView {
    pub name: String,
    /// `standby`, `active`, `draining`, `drained` or `lost`.
    pub state: &'static str,
    pub is_up: bool,
    pub down_seconds: Option<u64>,
    pub exclusion_reason: Option<String>,
    pub address: String,
    pub failure_domain: String,
    pub weight: u32,
    pub capacity_bytes: u64,
    #[serde(flatten)]
    pub statistics: ServerStatistics,
    pub member_group_count: u32,
    pub primary_group_count: u32,
    pub incomplete_group_count: u32,
    pub former_group_count: u32,
    pub target_group_count: u32,
    pub drain_percent: Option<u8>,
    /// Whether it is drained, and so are the disks that it had before.
    pub is_removable: bool,
}

/// Progress and pace of the migration. See [`MigrationStatus`] for the fields.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct MigrationView {
    pub is_complete: bool,
    pub remaining_bytes: u64,
    pub moved_bytes: u64,
    pub bytes_per_second: u64,
    pub eta_seconds: Option<u64>,
    pub is_paused: bool,
    pub deadline_seconds: u64,
    pub max_bytes_per_second: Option<u64>,
    pub repair_delay_seconds: u64,
    pub ignores_clients: bool,
}

impl AdminClient {
    /// Returns the map service's status, with what only the metadata service and the Raft leaders know.
    pub async fn get_status_view(&self) -> anyhow::Result<StatusView> {
        let metadata_client = self.clone().with_timeout(METADATA_TIMEOUT);
        let (map_result, metadata_result) = tokio::join!(
            async { tokio::try_join!(self.get_unchecked_status(), self.list_members(Service::Map)) },
            async {
                tokio::try_join!(
                    metadata_client.list_clients(),
                    metadata_client.list_members(Service::Metadata),
                    metadata_client.call_metadata(&epochfs_protocol::metadata::GetConnectivity)
                )
            },
        );
        let (status, map_members) = map_result?;
        let mut view = StatusView::from(&status);
        view.add_members(map_members);
        match metadata_result {
            Ok((clients, metadata_members, connectivity)) => {
                let diagnoses = diagnose_connectivity(&connectivity, &status, &clients, &metadata_members);
                diagnoses.into_iter().for_each(|diagnosis| view.add_diagnosis(diagnosis));
                view.removal = metadata_client.fetch_removal_backlog(&metadata_members).await;
                view.add_members(metadata_members);
                // Without servers, the leader cannot decide.
                if !status.servers.is_empty() {
                    metadata_client
                        .diagnose_namespace()
                        .await
                        .into_iter()
                        .for_each(|diagnosis| view.add_diagnosis(diagnosis));
                }
                view.client_count = Some(clients.len());
                view.busiest_clients = select_busiest_clients(&clients);
                view.load = LoadTables::new(&clients);
                diagnose_clients(&clients).into_iter().for_each(|diagnosis| view.add_diagnosis(diagnosis));
            }
            Err(error) => {
                let remedy = "Files cannot be opened or closed until they do; stored data is not affected.".to_owned();
                let (kind, message) = (DiagnosisKind::MetadataUnavailable, format!("{error:#}."));
                view.add_diagnosis(Diagnosis { kind, server_names: Vec::new(), message, remedy });
            }
        }
        self.diagnose_leader_links(&view.members).await.into_iter().for_each(|diagnosis| view.add_diagnosis(diagnosis));
        Ok(view)
    }

    async fn fetch_removal_backlog(&self, members: &[MemberView]) -> Option<RemovalBacklog> {
        let leader = members.iter().find(|member| member.role == "leader")?;
        match self.fetch_node_version(&leader.address).await? >= epochfs_types::FeatureVersion::V4 {
            true => self.call_metadata(&GetRemovalBacklog).await.ok(),
            false => Some(RemovalBacklog::default()),
        }
    }

    /// Returns the reason if clients cannot use the namespace.
    pub(crate) async fn fetch_namespace_refusal(&self) -> anyhow::Result<Option<String>> {
        self.call_metadata(&CheckNamespace).await.map(|()| None).or_else(|error| match error.downcast_ref() {
            Some(MetadataError::Invalid(refusal)) => Ok(Some(refusal.clone())),
            _ => Err(error),
        })
    }

    async fn diagnose_namespace(&self) -> Option<Diagnosis> {
        let remedy = tokio::time::timeout(METADATA_TIMEOUT, self.fetch_namespace_refusal()).await.ok()?.ok()??;
        let is_replaced = remedy == epochfs_protocol::metadata::REPLACED_NAMESPACE_MESSAGE;
        let kind = if is_replaced { DiagnosisKind::MetadataUnavailable } else { DiagnosisKind::RestoreAwaited };
        let (message, remedy) = ("No client can use the namespace:".to_owned(), format!("{remedy}."));
        Some(Diagnosis { kind, server_names: Vec::new(), message, remedy })
    }
}

impl StatusView {
    /// Adds `diagnosis` in the order of severity, and lowers the health to what it implies.
    pub(crate) fn add_diagnosis(&mut self, diagnosis: Diagnosis) {
        self.diagnoses.push(diagnosis);
        self.health = self.health.max(rank_diagnoses(&mut self.diagnoses));
    }

    /// Adds the members of one service.
    fn add_members(&mut self, members: Vec<MemberView>) {
        crate::members::diagnose_members(&members).into_iter().for_each(|diagnosis| self.add_diagnosis(diagnosis));
        self.members.extend(members);
    }
}

fn diagnose_clients(clients: &[ClientStatus]) -> Option<Diagnosis> {
    let silent_clients: Vec<_> = clients.iter().filter(|client| client.idle_time >= SILENT_CLIENT_TIME).collect();
    let example = silent_clients.iter().max_by_key(|client| (client.recalled_lease_count, client.idle_time))?;
    let message = format!(
        "{} of {} clients are paused, dead or cut off; {} (session {}) has been silent for {} s, and other clients wait \
         for {} of its leases.",
        silent_clients.len(),
        clients.len(),
        example.client_name,
        example.session_id,
        example.idle_time.as_secs(),
        example.recalled_lease_count
    );
    let remedy = format!(
        "It is evicted when its session times out; `epochfs client evict {}` does so sooner, and fails its unsaved writes.",
        example.session_id
    );
    Some(Diagnosis { kind: DiagnosisKind::ClientSilent, server_names: Vec::new(), message, remedy })
}

/// Returns a key that orders storage-9 before storage-10.
pub(crate) fn get_name_sort_key(name: &str) -> (String, usize, String) {
    (name.trim_end_matches(|c: char| c.is_ascii_digit()).to_owned(), name.len(), name.to_owned())
}

impl From<&Status> for StatusView {
    fn from(status: &Status) -> Self {
        let mut servers: Vec<_> = status.servers.iter().map(ServerView::from).collect();
        for server in servers.iter_mut().filter(|server| server.drain_percent.is_some()) {
            server.is_removable = are_drained(status, std::slice::from_ref(&server.name)).unwrap_or(false);
        }
        servers.sort_by_cached_key(|server| get_name_sort_key(&server.name));
        Self {
            epoch: status.epoch.0,
            health: status.health,
            capacity: status.capacity,
            servers,
            members: Vec::new(),
            groups: status.groups,
            migration: MigrationView::from(&status.migration),
            coding: CodingView::from(&status.coding),
            removal: None,
            stale_request_count: status.stale_request_count,
            client_request_count: status.client_request_count,
            client_count: None,
            busiest_clients: Vec::new(),
            load: LoadTables::default(),
            diagnoses: status.diagnoses.clone(),
        }
    }
}

impl From<&MigrationStatus> for MigrationView {
    fn from(migration: &MigrationStatus) -> Self {
        Self {
            is_complete: migration.is_complete,
            remaining_bytes: migration.remaining_bytes,
            moved_bytes: migration.moved_bytes,
            bytes_per_second: migration.bytes_per_second,
            eta_seconds: migration.eta_seconds,
            is_paused: migration.settings.is_paused,
            deadline_seconds: migration.settings.deadline.as_secs(),
            max_bytes_per_second: migration.settings.max_bytes_per_second,
            repair_delay_seconds: migration.settings.repair_delay.as_secs(),
            ignores_clients: migration.settings.ignores_clients,
        }
    }
}

impl From<&ServerStatus> for ServerView {
    fn from(status: &ServerStatus) -> Self {
        let server = &status.server;
        let get_elapsed_seconds = |time: SystemTime| time.elapsed().unwrap_or_default().as_secs();
        Self {
            name: server.name.clone(),
            state: match server.state {
                ServerState::Standby => "standby",
                ServerState::Active => "active",
                ServerState::Draining => "draining",
                ServerState::Drained => "drained",
                ServerState::Lost => "lost",
            },
            is_up: server.down_since.is_none(),
            down_seconds: server.down_since.map(get_elapsed_seconds),
            exclusion_reason: status.exclusion_reason.clone(),
            address: server.address.clone(),
            failure_domain: server.failure_domain.clone(),
            weight: server.weight,
            capacity_bytes: server.capacity_bytes,
            statistics: status.statistics,
            member_group_count: status.member_group_count,
            primary_group_count: status.primary_group_count,
            incomplete_group_count: status.incomplete_group_count,
            former_group_count: status.former_group_count,
            target_group_count: status.target_group_count,
            drain_percent: status.drain_percent,
            is_removable: false,
        }
    }
}

//! What an operator does: adds and drains servers, destroys drained ones, and replaces members of the services.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_admin::are_drained;
use epochfs_map::{ClusterMap, Server, ServerState};
use epochfs_protocol::admin::{
    AdminRefusal, ChangeReport, ChangeServers, DiagnosisKind, Health, ServerChange, ServerStatus, SetMigration, Status,
};
use epochfs_protocol::coding::SetCoding;
use epochfs_protocol::raft::ChangeMembers;
use epochfs_types::{MAX_WIDTH, PARITY_COUNT, REPLICA_COUNT, ServerId};
use futures::FutureExt;
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::node::{Node, NodeKind, RestartHold};
use crate::reports::{check_finished_drain, remove_lost_servers, request_stop};
use crate::settings::LARGE_CAPACITY_BYTES;
use crate::workloads::markers::MARKER_PATH;
use crate::world::CrashKind;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Time in which the space of overwritten and deleted data is normally freed. It exceeds the session timeout.
const RECLAMATION_TIME: Duration = Duration::from_secs(120);
const MAX_SERVER_COUNT: usize = 9;

/// The operator, who sends one change at a time.
pub struct Operator {
    cluster: Arc<Cluster>,
    change_lock: Mutex<()>,
}

fn list_servers(status: &Status, state: ServerState) -> Vec<String> {
    let servers = status.servers.iter().map(|row| &row.server);
    servers.filter(|server| server.state == state).map(|server| server.name.clone()).collect()
}

impl Operator {
    /// Creates the operator of `cluster`.
    pub fn new(cluster: &Arc<Cluster>) -> Arc<Self> {
        Arc::new(Self { cluster: cluster.clone(), change_lock: Mutex::new(()) })
    }

    async fn change_servers(&self, names: &[String], change: ServerChange) -> Option<ChangeReport> {
        let changes = names.iter().map(|name| (name.clone(), change.clone())).collect();
        let result = self.cluster.call_map_service(&ChangeServers { changes, is_dry_run: false }).await;
        tracing::info!("{change:?} of {names:?}: {:?}", result.as_ref().map(|report| report.epoch));
        result.ok()
    }

    /// Adds every server that registers, destroys every drained one, and declares erased disks lost. Never returns.
    pub async fn maintain_servers(self: Arc<Self>) {
        loop {
            sleep(POLL_INTERVAL).await;
            let _guard = self.change_lock.lock().await;
            let status = self.cluster.fetch_status().await;
            for row in &status.servers {
                let name = std::slice::from_ref(&row.server.name);
                match (self.cluster.find_node(&name[0]), row.server.state) {
                    (Some(node), _) if node.is_retired() || are_drained(&status, name).unwrap_or(false) => {
                        check_finished_drain(&self.cluster, &name[0]).await;
                        self.cluster.world.record_coverage("operator: drained server destroyed");
                        node.retire();
                        self.remove_drained_server(&name[0]).await;
                    }
                    (Some(_), ServerState::Standby) => drop(self.change_servers(name, ServerChange::Add).await),
                    // The row of an erased disk has been renamed.
                    (None, _) if status.groups.unwritable > 0 || self.cluster.world.draw_bool(0.05) => {
                        self.declare_lost(name).await;
                    }
                    _ => {}
                }
            }
        }
    }

    /// Only a map service that waits for its servers after a restart may refuse. The next poll then repeats the request.
    async fn remove_drained_server(&self, name: &str) {
        let request = ChangeServers { changes: vec![(name.to_owned(), ServerChange::Remove)], is_dry_run: false };
        if let Err(refusal) = self.cluster.call_map_service(&request).await {
            assert!(refusal.0.contains("The map service has restarted"), "{name} is in no group, but: {refusal:?}");
        }
    }

    async fn declare_lost(&self, names: &[String]) {
        let is_removed = match self.cluster.may_lose_data.load(Ordering::Relaxed) {
            true => self.change_servers(names, ServerChange::RemoveLastCopies).await.is_some(),
            false => remove_lost_servers(&self.cluster, names, false).await,
        };
        if is_removed {
            self.cluster.world.record_coverage("operator: server declared lost");
        }
    }

    /// Waits until `server_ids`, whose disks are erased, are declared lost, and runs `discard-lost-data`.
    pub async fn discard_lost_data(&self, server_ids: &[ServerId]) {
        let cluster = &self.cluster;
        let is_lost = |map: &ClusterMap, id| map.servers.get(id).is_none_or(|server| server.state == ServerState::Lost);
        while !cluster.fetch_map().map(|map| server_ids.iter().all(|id| is_lost(&map, id))).await {
            sleep(POLL_INTERVAL).await;
        }
        sleep(cluster.world.draw_duration(10_000)).await;
        cluster.discarded_server_ids.lock().extend(server_ids);
        let group_count = cluster.create_admin_client().discard_lost_data(false).await.expect("the services are up");
        tracing::info!("discarded the lost data of {group_count} groups");
        let groups = cluster.fetch_map().await.groups;
        *cluster.groups_after_discard.lock() = groups;
    }

    /// Stops up to three random servers if `ok-to-stop` approves. They restart when the result is dropped.
    pub async fn stop_approved_servers(&self) -> Vec<RestartHold> {
        let nodes = self.cluster.draw_servers::<3>();
        let nodes = &nodes[..self.cluster.world.draw_option([1, 1, 2, 2, 3])];
        if !request_stop(&self.cluster, &Vec::from_iter(nodes.iter().map(|node| node.machine.name.to_string()))).await {
            return Vec::new();
        }
        self.cluster.world.record_coverage("operator: approved servers stopped");
        nodes.iter().filter_map(|node| node.machine.get_process()).for_each(|process| process.crash(CrashKind::Kill));
        nodes.iter().map(Node::hold_restart).collect()
    }

    /// Starts `count` servers, up to a limit. They are added when they register.
    pub fn start_servers(&self, count: usize) {
        let running_count = self.cluster.list_nodes(&[NodeKind::Storage]).len();
        let max_count = MAX_SERVER_COUNT.max(self.cluster.settings.server_count + 2);
        for _ in 0..count.min(max_count.saturating_sub(running_count)) {
            self.cluster.start_node(NodeKind::Storage);
        }
    }

    /// Drains the servers that `select_servers` picks from the active ones, and checks the refusal of promise 5.
    pub async fn drain_servers(&self, select_servers: impl FnOnce(Vec<String>) -> Vec<String>) {
        let _guard = self.change_lock.lock().await;
        let names = select_servers(list_servers(&self.cluster.fetch_status().await, ServerState::Active));
        if self.change_servers(&names, ServerChange::Drain).await.is_none() {
            return self.cluster.world.record_coverage("operator: drain refused");
        }
        let map = self.cluster.fetch_map().await;
        let active_servers = map.servers.values().filter(|server| server.state == ServerState::Active);
        let domains: BTreeSet<_> = active_servers.map(|server| &server.failure_domain).collect();
        assert!(domains.len() >= REPLICA_COUNT, "a drain of {names:?} leaves only the failure domains {domains:?}");
    }

    /// Cancels a drain, if there is one.
    pub async fn cancel_drain(&self) {
        let _guard = self.change_lock.lock().await;
        let mut names = list_servers(&self.cluster.fetch_status().await, ServerState::Draining);
        names.retain(|name| self.cluster.find_node(name).is_some());
        if let Some(name) = self.cluster.world.draw_item(&names)
            && self.change_servers(&[name], ServerChange::CancelDrain).await.is_some()
        {
            self.cluster.world.record_coverage("operator: drain cancelled");
        }
    }

    /// Sets the weight of a random server.
    pub async fn change_weight(&self) {
        let _guard = self.change_lock.lock().await;
        let name = self.cluster.draw_node(&[NodeKind::Storage]).machine.name.to_string();
        let weight = Some(self.cluster.world.draw_option([20, 100, 400]));
        self.change_servers(&[name], ServerChange::Configure { weight, failure_domain: None }).await;
    }

    /// Moves `node` into `failure_domain`.
    pub async fn set_failure_domain(&self, node: &Node, failure_domain: &str) {
        let change = ServerChange::Configure { weight: None, failure_domain: Some(failure_domain.to_owned()) };
        self.change_servers(&[node.machine.name.to_string()], change).await.expect("three failure domains remain");
    }

    /// Changes the pace of backfill.
    pub async fn set_migration(&self, request: &SetMigration) {
        let _guard = self.change_lock.lock().await;
        self.cluster.call_map_service(request).await.expect("the settings are valid");
    }

    /// Changes the settings of coded writes.
    pub async fn set_coding(&self, request: SetCoding) {
        tracing::info!("{request:?}");
        self.cluster.call_map_service(&request).await.expect("the settings are valid");
    }

    /// Requests three copies of all data that is coded now.
    pub async fn request_conversion(&self) {
        assert!(self.try_request_conversion().await, "the pool has no room for three copies");
    }

    /// Returns false if the pool lacks the room, which only a small one may whose coded data reserves no copies.
    pub async fn try_request_conversion(&self) -> bool {
        let result = self.cluster.call_map_service(&SetCoding { should_convert: true, ..SetCoding::default() }).await;
        tracing::info!("conversion of all coded data: {result:?}");
        let settings = &self.cluster.settings;
        let server_count = settings.server_count.max(self.cluster.list_nodes(&[NodeKind::Storage]).len());
        let may_lack_room = settings.store.capacity_bytes < Some(LARGE_CAPACITY_BYTES) && server_count >= MAX_WIDTH;
        let is_valid = |refusal: &AdminRefusal| may_lack_room && refusal.0.contains("would store");
        assert!(result.as_ref().err().is_none_or(is_valid), "the conversion was refused: {result:?}");
        result.is_ok()
    }

    /// Replaces a member of the service `kind` by a new node, and destroys the old one.
    pub async fn replace_member(&self, kind: NodeKind) {
        let cluster = &self.cluster;
        let service = if kind == NodeKind::Map { &cluster.map_service } else { &cluster.metadata_service };
        let (old_node, new_node) = (cluster.draw_node(&[kind]), cluster.start_node(kind));
        let add_address = Some(new_node.machine.get_address());
        let request = ChangeMembers { add_address, remove_member: Some(old_node.machine.name.to_string()) };
        while let Err(error) = service.call_leader(&request, Duration::from_secs(20)).await.expect("it is authorized") {
            tracing::info!("{request:?} was refused: {error}");
            sleep(POLL_INTERVAL).await;
        }
        cluster.world.record_coverage("operator: service member replaced");
        old_node.retire();
    }

    /// Returns the node of `row` if its data, with what it has yet to copy or else `group_bytes`, exceeds what must fit.
    fn find_full_node(&self, status: &Status, row: &ServerStatus, group_bytes: u64) -> Option<Arc<Node>> {
        let coding = row.statistics.coding;
        // Its coded data must fit as fragments and as three copies, beside the repair reserve.
        let coded_bytes = coding.fragment_bytes.max(coding.unreserved_bytes);
        let fixed_bytes = limit_repair_reserve(status, row).map_or(0, |reserve_bytes| reserve_bytes + coded_bytes);
        let required_bytes =
            row.statistics.stored_bytes + fixed_bytes + row.statistics.backfill_remaining_bytes.max(group_bytes);
        let node = self.cluster.find_node(&row.server.name).filter(|node| !node.is_enlarged.load(Ordering::Relaxed));
        node.filter(|_| required_bytes > self.cluster.settings.get_guaranteed_bytes())
    }

    /// Restarts with a larger capacity the servers that the workloads' files have filled. Never returns.
    async fn enlarge_full_servers(&self) -> Infallible {
        let guaranteed_bytes = self.cluster.settings.get_guaranteed_bytes();
        loop {
            sleep(RECLAMATION_TIME).await;
            let status = self.cluster.fetch_status().await;
            let nodes = self.cluster.list_nodes(&[NodeKind::Storage]);
            let max_group_bytes = nodes.iter().filter_map(|node| node.find_max_group_bytes()).max().unwrap_or(0);
            for row in &status.servers {
                // A server that is named for its lack of space has not been given the group, or has returned it.
                let mut stalls = status.diagnoses.iter().filter(|item| item.kind == DiagnosisKind::MigrationStalled);
                let is_blocking = stalls.any(|item| item.server_names.contains(&row.server.name));
                // A write's whole payload is stored until every byte of it is overwritten. Any other excess must be
                // reclaimed before the phase times out.
                if let Some(node) = self.find_full_node(&status, row, if is_blocking { max_group_bytes } else { 0 })
                    && 3 * self.sum_file_sizes().await > guaranteed_bytes
                {
                    node.is_enlarged.store(true, Ordering::Relaxed);
                    self.cluster.world.record_coverage("operator: full server enlarged");
                    node.machine.lose_power();
                }
            }
        }
    }

    async fn sum_file_sizes(&self) -> u64 {
        loop {
            let node = self.cluster.draw_node(&[NodeKind::Client]);
            let result = node.run_client(|client| async move { client.list_path("/").await }).await;
            if let Some(entries) = result.and_then(|result| self.cluster.check_result(result)) {
                let dense_files = entries.iter().filter(|entry| entry.name[..] != MARKER_PATH.as_bytes()[1..]);
                return dense_files.map(|entry| entry.attributes.size).sum();
            }
        }
    }

    /// Returns when every running server is in service and not full, and every group has three complete copies.
    pub async fn wait_until_clean(&self) {
        self.provide_space(self.poll_until_clean()).await;
    }

    /// Runs `wait`, which cannot end while the workloads' files fill a server.
    pub async fn provide_space(&self, wait: impl Future<Output = ()>) {
        tokio::select! {
            biased;
            () = wait => {}
            never = self.enlarge_full_servers() => match never {},
        }
    }

    async fn poll_until_clean(&self) {
        loop {
            let status = self.cluster.fetch_status().await;
            let is_in_service = list_servers(&status, ServerState::Active).len() == status.servers.len()
                && status.servers.len() == self.cluster.list_nodes(&[NodeKind::Storage]).len();
            let has_space = status.servers.iter().all(|row| self.find_full_node(&status, row, 0).is_none());
            if is_in_service && has_space && status.health == Health::Ok && status.migration.is_complete {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// Returns the repair reserve of `row`, less its part of any excess of the reported sum over the documented one.
fn limit_repair_reserve(status: &Status, row: &ServerStatus) -> Option<u64> {
    let get_reserve_bytes = |row: &ServerStatus| row.statistics.coding.repair_reserve_bytes;
    let rows = Vec::from_iter(status.servers.iter().filter(|row| get_reserve_bytes(row).is_some()));
    let compute_lost_permille = |get_size: fn(&Server) -> u64| {
        let active_servers = status.servers.iter().map(|row| &row.server);
        let mut sizes =
            Vec::from_iter(active_servers.filter(|server| server.state == ServerState::Active).map(get_size));
        sizes.sort_unstable();
        (1000 * sizes.iter().rev().take(PARITY_COUNT).sum::<u64>()).div_ceil(sizes.iter().sum::<u64>().max(1))
    };
    // The share of the two largest servers, plus 2%.
    let permille = 20
        + compute_lost_permille(|server| server.weight.into())
            .max(compute_lost_permille(|server| server.capacity_bytes));
    let max_bytes = rows.iter().map(|row| row.server.capacity_bytes).sum::<u64>() * permille / 1000;
    let reported_bytes: u64 = rows.into_iter().filter_map(get_reserve_bytes).sum();
    get_reserve_bytes(row)
        .map(|bytes| if reported_bytes > max_bytes { bytes * max_bytes / reported_bytes } else { bytes })
}

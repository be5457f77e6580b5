//! Directed scenarios of coded writes, and what they share.
//!
//! Most have one group on ten servers, so that the holders of an extent need not be members.

pub(super) mod commits;
pub(super) mod congestion;
pub(super) mod conversions;
pub(super) mod disks;
pub(super) mod full_pools;
pub(super) mod health;
pub(super) mod overload;
pub(super) mod policies;
pub(super) mod priorities;
pub(super) mod reads;
pub(super) mod rebuilds;
pub(super) mod replacements;
pub(super) mod restores;
mod scripted_write;
pub(super) mod sustained_load;
pub(super) mod verdicts;
pub(super) mod writes;

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::OpenOptions;
use epochfs_map::Layout;
use epochfs_protocol::admin::SetMigration;
use epochfs_protocol::coding::SetCoding;
use epochfs_storage::CodingIntervals;
use epochfs_types::REPLICA_COUNT;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tokio::time::{Instant, sleep};

use super::run_without_error;
use crate::cluster::Cluster;
use crate::faults::Injector;
use crate::node::{Node, NodeKind};
use crate::reports::check_status;
use crate::settings::{LARGE_CAPACITY_BYTES, Settings};
use crate::workloads::ActorCounts;

const STRIPE_BYTES: u64 = 1 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const RELEASE_AGE: Duration = Duration::from_secs(5);
/// A delay of messages that no node takes for a failure.
const MESSAGE_DELAY: Duration = Duration::from_millis(500);
/// Time in which a cluster without faults reacts to an event, and reports the result.
const REACTION_TIME: Duration = Duration::from_secs(3);

/// Only the scenario writes coded data, and for a minute only its own steps cause conversions and inventories.
pub(super) fn use_idle_pool(settings: &mut Settings) {
    (settings.service_member_count, settings.server_count, settings.client_count) = (1, 10, 2);
    (settings.group_count, settings.domain_count, settings.stripe_size_bytes) = (1, None, STRIPE_BYTES as u32);
    (settings.store.capacity_bytes, settings.buffer_shared_writes) = (Some(LARGE_CAPACITY_BYTES), false);
    (settings.session_timeout, settings.scrub_interval) = (Duration::from_secs(60), Duration::from_secs(604_800));
    (settings.min_coded_write_bytes, settings.read_cache_bytes) = (1000, 0);
    (settings.migration.repair_delay, settings.migration.max_bytes_per_second) = (Some(Duration::from_secs(60)), None);
    settings.actor_counts = ActorCounts { markers: 1, ..ActorCounts::default() };
    settings.coding =
        SetCoding { is_enabled: Some(true), replicate_after: Some(Duration::from_secs(7200)), should_convert: false };
    settings.coding_intervals = CodingIntervals {
        inventory_interval: Duration::from_secs(60),
        release_age: RELEASE_AGE,
        request_interval: Duration::ZERO,
    };
}

fn generate_data(cluster: &Cluster, length: usize) -> Vec<u8> {
    let mut data = vec![0; length];
    SmallRng::seed_from_u64(cluster.world.draw_value(0..u64::MAX)).fill_bytes(&mut data);
    data
}

/// Saves `data` at `offset` of the file `path`, through a random client.
async fn save_range(cluster: &Cluster, path: &'static str, offset: u64, data: &[u8]) -> Layout {
    let data = data.to_vec().into();
    run_without_error(&cluster.draw_node(&[NodeKind::Client]), |client| async move {
        let file = client.open_path(path, OpenOptions::CREATE).await?;
        let layout = file.get_layout();
        file.write(offset, data).await?;
        file.close().await.map(|()| layout)
    })
    .await
}

/// Requires that a random client reads `expected_data` at `offset` of the file `path`.
async fn check_range(cluster: &Cluster, path: &'static str, offset: u64, expected_data: &[u8]) {
    let data = read_range(cluster, path, offset, expected_data.len() as u64).await;
    let data = data.unwrap_or_else(|error| panic!("lost data: offset {offset} of {path} returns {error}"));
    assert!(data == expected_data, "wrong bytes: {} bytes at offset {offset} of {path} differ", data.len());
}

async fn read_range(
    cluster: &Cluster,
    path: &'static str,
    offset: u64,
    length: u64,
) -> Result<Vec<u8>, epochfs_client::Error> {
    let node = cluster.draw_node(&[NodeKind::Client]);
    let read = node.run_client(|client| async move {
        let file = client.open_path(path, OpenOptions::READ).await?;
        let result = file.read(offset, length).await;
        file.close().await.and(result).map(|chunks| chunks.concat())
    });
    read.await.expect("the client does not crash")
}

async fn wait_until(is_done: impl Fn() -> bool) {
    while !is_done() {
        sleep(Duration::from_millis(1)).await;
    }
}

/// Waits until the map shows each of `nodes` as down, or else as up.
async fn wait_for_liveness(cluster: &Cluster, nodes: &[Arc<Node>], is_down: bool) {
    let names = list_names(nodes);
    let is_pending =
        |server: &epochfs_map::Server| names.contains(&server.name) && server.down_since.is_some() != is_down;
    while cluster.fetch_map().await.servers.values().any(is_pending) {
        sleep(POLL_INTERVAL).await;
    }
}

/// Compares the status with the disks for `duration`, much more often than other simulations do.
async fn check_statuses(cluster: &Cluster, duration: Duration) {
    let end_time = Instant::now() + duration;
    while Instant::now() < end_time {
        check_status(cluster).await;
        sleep(POLL_INTERVAL).await;
    }
}

fn list_names(nodes: &[Arc<Node>]) -> Vec<String> {
    nodes.iter().map(|node| node.machine.name.to_string()).collect()
}

/// Returns the members of the only group. The first is the primary.
pub(super) async fn list_members(cluster: &Cluster) -> [Arc<Node>; REPLICA_COUNT] {
    let map = cluster.fetch_map().await;
    let members = map.groups[0].configuration.as_ref().expect("the cluster was clean").members;
    members.map(|member| cluster.find_server(&map, member.server_id).expect("no member was erased"))
}

async fn get_primary(cluster: &Cluster) -> Arc<Node> {
    let [primary, ..] = list_members(cluster).await;
    primary
}

pub(super) async fn set_migration_paused(injector: &Injector, is_paused: bool) {
    injector.operator.set_migration(&SetMigration { is_paused: Some(is_paused), ..SetMigration::default() }).await;
}

async fn start_drain(injector: &Injector, node: &Node) {
    injector.operator.drain_servers(|_| vec![node.machine.name.to_string()]).await;
}

/// Drains the primary, and returns when another server has taken over.
async fn replace_primary(injector: &Injector) {
    let primary = get_primary(&injector.cluster).await;
    start_drain(injector, &primary).await;
    while Arc::ptr_eq(&get_primary(&injector.cluster).await, &primary) {
        sleep(POLL_INTERVAL).await;
    }
}

/// Delays the maps that the primary receives, until `wait` returns.
async fn delay_maps(injector: &Injector, wait: impl Future<Output = ()>) {
    let (senders, primary) = (injector.cluster.list_nodes(&[NodeKind::Map]), get_primary(&injector.cluster).await);
    injector.block_messages(&senders, &[primary], wait).await;
}

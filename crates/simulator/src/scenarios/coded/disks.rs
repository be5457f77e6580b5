//! Disks that fail alone, and planned stops of servers.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_protocol::admin::{DiagnosisKind, ListDamagedGroups, SetMaintenance};
use epochfs_protocol::disks::{DiskChange, DiskReport, DiskState};
use epochfs_runtime::{Disk, DiskFaults, MemoryDisk};
use futures::future::{join, join_all};
use memchr::memmem;
use tokio::time::{Instant, sleep};

use super::{REACTION_TIME, check_range, generate_data, list_names, save_range, use_idle_pool, wait_for_liveness};
use crate::cluster::Cluster;
use crate::faults::Injector;
use crate::node::{Node, NodeKind};
use crate::scenarios::WARM_UP_TIME;
use crate::scenarios::stores::{remove_file, require_progress, use_large_pool};
use crate::settings::Settings;
use crate::workloads::ActorCounts;
use crate::workloads::markers::MARKER_PREFIX;

const READ_ONLY: DiskFaults = DiskFaults { fail_reads: false, fail_writes: true, fail_syncs: true };
const DEAD: DiskFaults = DiskFaults { fail_reads: true, ..READ_ONLY };
const HANG_TIMEOUT: Duration = Duration::from_secs(2);
const REPAIR_TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const FILE_PATH: &str = "/saved";

/// Six servers with four disks each, and the usual workloads.
pub(in crate::scenarios) fn use_four_disks(settings: &mut Settings) {
    use_large_pool(settings);
    (settings.disk_count, settings.store.hang_timeout) = (4, HANG_TIMEOUT);
    settings.migration.max_bytes_per_second = Some(None);
}

/// Three servers with four disks each, on which only the scenario writes.
pub(in crate::scenarios) fn use_three_idle_servers(settings: &mut Settings) {
    use_idle_pool(settings);
    (settings.server_count, settings.disk_count, settings.enlarged_server_count) = (3, 4, 0);
    (settings.coding.is_enabled, settings.store.segment_bytes) = (Some(false), Some(32 << 10));
    settings.actor_counts = ActorCounts::default();
}

/// Without a maintenance, the repair of a stopped server would start after a second.
pub(in crate::scenarios) fn use_short_repair_delay(settings: &mut Settings) {
    use_idle_pool(settings);
    (settings.group_count, settings.migration.repair_delay) = (8, Some(Duration::from_secs(1)));
}

async fn fetch_disks(cluster: &Cluster, node: &Node) -> Vec<DiskReport> {
    let results = cluster.create_admin_client().list_disks(&[node.machine.name.to_string()]).await;
    results.into_iter().flatten().flatten().flatten().map(|view| view.disk).collect()
}

async fn wait_for_disk(cluster: &Cluster, node: &Node, index: usize, is_expected: impl Fn(&DiskReport) -> bool) {
    let (name, deadline) = (node.machine.get_disks()[index].get_name(), Instant::now() + REPAIR_TIMEOUT);
    loop {
        let disks = fetch_disks(cluster, node).await;
        if disks.iter().any(|disk| disk.directory == name && is_expected(disk)) {
            return;
        }
        assert!(Instant::now() < deadline, "no progress: {name} does not reach the expected state: {disks:?}");
        sleep(POLL_INTERVAL).await;
    }
}

async fn change_disk(cluster: &Cluster, node: &Node, index: usize, change: DiskChange) {
    let (name, client) = (node.machine.get_disks()[index].get_name(), cluster.create_admin_client());
    let deadline = Instant::now() + 3 * REACTION_TIME;
    // The server may be restarting.
    while let Err(error) = client.change_disk(&node.machine.name, &name, change).await {
        assert!(Instant::now() < deadline, "refused change: {change:?} of {name}: {error:#}");
        sleep(POLL_INTERVAL).await;
    }
}

/// Fails a random disk of `node`, waits for the repair of its data, and replaces it.
async fn fail_and_replace_disk(cluster: &Cluster, node: &Arc<Node>) {
    let (world, machine) = (&cluster.world, &node.machine);
    let index = world.draw_value(0..machine.get_disks().len());
    let (disk, process) = (machine.get_disks()[index].clone(), machine.get_process().expect("it runs"));
    let (mut has_restarted, fault_index) = (false, world.draw_value(0..5));
    tracing::info!("fault {fault_index} on {disk:?}");
    match fault_index {
        0 => disk.set_faults(READ_ONLY),
        1 => disk.set_faults(DiskFaults { fail_syncs: true, ..DiskFaults::default() }),
        2 => disk.set_faults(DEAD),
        3 => machine.hang_disk(index),
        _ => {
            machine.lose_power();
            node.install_empty_disk(index);
            has_restarted = true;
        }
    }
    sleep(world.draw_duration(5000)).await;
    assert!(has_restarted || !process.has_crashed(), "exit: {} has ended because of one disk", machine.name);
    if fault_index != 3 && world.draw_bool(0.4) {
        machine.lose_power();
    }
    wait_for_disk(cluster, node, index, |disk| disk.state == DiskState::Failed && disk.stored_bytes == 0).await;
    sleep(REACTION_TIME).await;
    let status = cluster.fetch_status().await;
    let mut diagnoses = status.diagnoses.iter().filter(|item| item.kind == DiagnosisKind::DiskFailed);
    let is_reported = diagnoses.any(|item| item.message.contains(&disk.get_name()));
    assert!(is_reported, "unreported disk: {disk:?} is not in {:?}", status.diagnoses);
    node.install_empty_disk(index);
    change_disk(cluster, node, index, DiskChange::Replace).await;
    wait_for_disk(cluster, node, index, |disk| disk.state == DiskState::Active).await;
}

/// Under load, a disk fails in each of two servers at a time, and is replaced. No operation fails.
pub(in crate::scenarios) async fn failed_and_replaced_disks(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let data = generate_data(cluster, 2 << 20);
    save_range(cluster, FILE_PATH, 0, &data).await;
    sleep(WARM_UP_TIME).await;
    cluster.record_damage(2);
    for _ in 0..2 {
        let nodes = cluster.draw_servers::<2>();
        // The survey of the disks cannot tell which losses a server has noticed.
        nodes.iter().for_each(|node| node.has_corrupt_disk.store(true, Ordering::Relaxed));
        let failures = join_all(nodes.iter().map(|node| fail_and_replace_disk(cluster, node)));
        join(failures, require_progress(cluster, REACTION_TIME)).await;
        check_range(cluster, FILE_PATH, 0, &data).await;
    }
    remove_file(cluster, FILE_PATH).await;
}

/// A disk of each of three servers is drained, across a power loss. It is removed, and an empty one is added.
pub(in crate::scenarios) async fn drained_and_added_disks(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let data = generate_data(cluster, 2 << 20);
    save_range(cluster, FILE_PATH, 0, &data).await;
    sleep(WARM_UP_TIME).await;
    for node in cluster.draw_servers::<3>() {
        let index = cluster.world.draw_value(0..node.machine.get_disks().len());
        change_disk(cluster, &node, index, DiskChange::Drain).await;
        sleep(cluster.world.draw_duration(300)).await;
        if cluster.world.draw_bool(0.5) {
            node.machine.lose_power();
        }
        wait_for_disk(cluster, &node, index, |disk| disk.state == DiskState::Drained).await;
        node.install_empty_disk(index);
        change_disk(cluster, &node, index, DiskChange::Add).await;
        wait_for_disk(cluster, &node, index, |disk| disk.state == DiskState::Active).await;
    }
    check_range(cluster, FILE_PATH, 0, &data).await;
    remove_file(cluster, FILE_PATH).await;
}

fn has_bytes(disk: &MemoryDisk, bytes: &[u8]) -> bool {
    disk.has_durable_content(|content| memmem::find(content, bytes).is_some())
}

/// One disk dies in each of a group's three members. Only the data that had all three copies on those disks is lost,
/// also after `discard-lost-data`.
pub(in crate::scenarios) async fn dead_disks_in_three_servers(injector: Arc<Injector>) {
    const CHUNK_BYTES: usize = 16 << 10;
    let cluster = &injector.cluster;
    let data = generate_data(cluster, 40 * CHUNK_BYTES);
    let list_chunks = || data.chunks(CHUNK_BYTES).zip((0..).step_by(CHUNK_BYTES));
    sleep(WARM_UP_TIME).await;
    for (chunk, offset) in list_chunks() {
        save_range(cluster, FILE_PATH, offset, chunk).await;
    }
    let (nodes, mut indexes) = (cluster.draw_servers::<3>(), [(); 3].map(|()| cluster.world.draw_value(0..4)));
    // The two markers, which the end of the run reads, must keep a copy.
    while has_bytes(&nodes[0].machine.get_disks()[indexes[0]], &MARKER_PREFIX) {
        indexes[0] = cluster.world.draw_value(0..4);
    }
    let disks = Vec::from_iter(nodes.iter().zip(indexes).map(|(node, index)| node.machine.get_disks()[index].clone()));
    let is_lost = |chunk: &[u8]| disks.iter().all(|disk| has_bytes(disk, &chunk[..64]));
    let intact_chunks = Vec::from_iter(list_chunks().filter(|(chunk, _)| !is_lost(chunk)));
    cluster.record_damage(3);
    disks.iter().for_each(|disk| disk.set_faults(DEAD));
    nodes.iter().filter(|_| cluster.world.draw_bool(0.5)).for_each(|node| node.machine.lose_power());
    for (node, index) in nodes.iter().zip(indexes) {
        wait_for_disk(cluster, node, index, |disk| disk.state == DiskState::Failed).await;
    }
    for _ in 0..10 {
        let groups = cluster.call_map_service(&ListDamagedGroups).await;
        assert!(groups.iter().all(|group| !group.down_server_names.is_empty()), "false loss: {groups:?}");
        sleep(POLL_INTERVAL).await;
    }
    let group_count = cluster.create_admin_client().discard_lost_data(false).await.expect("the services are up");
    assert_eq!(group_count, 0, "false loss: groups that have all versions were discarded");
    for (chunk, offset) in intact_chunks {
        check_range(cluster, FILE_PATH, offset, chunk).await;
    }
    remove_file(cluster, FILE_PATH).await;
    for (node, index) in nodes.iter().zip(indexes) {
        wait_for_disk(cluster, node, index, |disk| disk.stored_bytes == 0).await;
        node.install_empty_disk(index);
        change_disk(cluster, node, index, DiskChange::Replace).await;
    }
}

async fn request_maintenance(cluster: &Cluster, node: &Arc<Node>, duration: Duration) -> bool {
    let request = SetMaintenance { names: list_names(std::slice::from_ref(node)), duration: Some(duration) };
    cluster.call_map_service_with_timeout(&request, Duration::from_secs(5)).await.is_ok()
}

/// Of two concurrent requests one is approved. Its server's data is repaired only after the expiry or another failure.
pub(in crate::scenarios) async fn maintenance_delays_repair(injector: Arc<Injector>) {
    const DURATION: Duration = Duration::from_secs(40);
    let cluster = &injector.cluster;
    let data = generate_data(cluster, 2 << 20);
    save_range(cluster, FILE_PATH, 0, &data).await;
    let nodes = cluster.draw_servers::<2>();
    let (node, other_node, start_time) = loop {
        sleep(REACTION_TIME).await;
        let start_time = Instant::now();
        match join_all(nodes.iter().map(|node| request_maintenance(cluster, node, DURATION))).await[..] {
            [true, true] => panic!("unsafe stop: two maintenances were approved at once"),
            [true, _] => break (&nodes[0], &nodes[1], start_time),
            [_, true] => break (&nodes[1], &nodes[0], start_time),
            _ => {}
        }
    };
    let moved_bytes = cluster.fetch_status().await.migration.moved_bytes;
    let mut holds = vec![node.hold_restart()];
    node.machine.lose_power();
    wait_for_liveness(cluster, std::slice::from_ref(node), true).await;
    sleep(5 * REACTION_TIME).await;
    let status = cluster.fetch_status().await;
    assert_eq!(status.migration.moved_bytes, moved_bytes, "early repair: data has moved during a maintenance");
    assert!(status.diagnoses.iter().any(|item| item.kind == DiagnosisKind::ServerMaintenance), "{status:?}");
    match cluster.world.draw_value(0..3) {
        0 => holds.clear(),
        1 => tokio::time::sleep_until(start_time + DURATION).await,
        _ => {
            holds.push(other_node.hold_restart());
            other_node.machine.lose_power();
        }
    }
    sleep(4 * REACTION_TIME).await;
    let map = cluster.fetch_map().await;
    let server = map.servers.values().find(|server| server.maintenance.is_some());
    assert!(server.is_none(), "late repair: the maintenance of {server:?} has not ended");
    check_range(cluster, FILE_PATH, 0, &data).await;
    let deadline = Instant::now() + REPAIR_TIMEOUT;
    loop {
        let status = cluster.fetch_status().await;
        if status.groups.degraded == 0 && status.coding.degraded_bytes == 0 {
            break;
        }
        assert!(Instant::now() < deadline, "late repair: {:?}", status.diagnoses);
        sleep(POLL_INTERVAL).await;
    }
    drop(holds);
    wait_for_liveness(cluster, &cluster.list_nodes(&[NodeKind::Storage]), false).await;
    remove_file(cluster, FILE_PATH).await;
}

//! Servers that run but cannot take writes. Each scenario requires progress while the fault lasts.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::{Error, OpenOptions};
use epochfs_protocol::admin::{DiagnosisKind, Health};
use epochfs_protocol::map::ServerStatistics;
use epochfs_runtime::spawn_owned;
use epochfs_types::GroupIndex;
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep, timeout};

use super::coded::set_migration_paused;
use super::{WARM_UP_TIME, run_without_error};
use crate::cluster::Cluster;
use crate::faults::Injector;
use crate::node::{Node, NodeKind};
use crate::settings::{LARGE_CAPACITY_BYTES, Settings};

/// Longest time for one write and its sync, including the replacement of a server.
const SAVE_TIMEOUT: Duration = Duration::from_secs(10);
/// Time in which servers delete a file and report their space.
pub(super) const REPORT_TIME: Duration = Duration::from_secs(5);
const STRIPE_BYTES: u32 = 64 << 10;
pub(super) const CHUNK_BYTES: u64 = 1 << 20;
const FILLABLE_CAPACITY_BYTES: u64 = 32 << 20;

/// Six servers with ample space. A chunk reaches every group.
pub(super) fn use_large_pool(settings: &mut Settings) {
    (settings.server_count, settings.domain_count, settings.enlarged_server_count) = (6, None, 0);
    (settings.stripe_size_bytes, settings.group_count) = (STRIPE_BYTES, CHUNK_BYTES as u32 / STRIPE_BYTES);
    settings.store.capacity_bytes = Some(LARGE_CAPACITY_BYTES);
}

/// Six servers that a scenario can afford to fill, with enough groups for an even distribution.
pub(super) fn use_fillable_pool(settings: &mut Settings) {
    use_large_pool(settings);
    (settings.group_count, settings.store.capacity_bytes) = (64, Some(FILLABLE_CAPACITY_BYTES));
    settings.migration.max_bytes_per_second = Some(None);
}

/// Writes up to `chunk_count` chunks to `path`, each within [`SAVE_TIMEOUT`]. Returns their number before `ENOSPC`.
pub(super) async fn write_chunks(node: &Node, path: &str, chunk_count: u64) -> u64 {
    let path = path.to_owned();
    run_without_error(node, |client| async move {
        let file = client.open_path(&path, OpenOptions::CREATE).await?;
        for index in 0..chunk_count {
            let save = async {
                file.write(index * CHUNK_BYTES, vec![1; CHUNK_BYTES as usize].into()).await?;
                file.sync().await
            };
            let result: Result<(), Error> = timeout(SAVE_TIMEOUT, save).await.expect("no progress: a write is blocked");
            if result.as_ref().is_err_and(|error| error.get_errno() == libc::ENOSPC) {
                // Closing can report the same error again.
                _ = timeout(SAVE_TIMEOUT, file.close()).await.expect("no progress: a close is blocked");
                return Ok(index);
            }
            result?;
        }
        file.close().await.map(|()| chunk_count)
    })
    .await
}

pub(super) async fn save_file(cluster: &Cluster, path: &str, chunk_count: u64) {
    let saved_count = write_chunks(&cluster.draw_node(&[NodeKind::Client]), path, chunk_count).await;
    assert_eq!(saved_count, chunk_count, "spurious ENOSPC: {:?}", cluster.fetch_status().await.diagnoses);
}

pub(super) async fn remove_file(cluster: &Cluster, path: &str) {
    let path = path.to_owned();
    run_without_error(&cluster.draw_node(&[NodeKind::Client]), |client| async move { client.remove_path(&path).await })
        .await;
}

/// Saves and removes a chunk twice per second for `duration`.
pub(super) async fn require_progress(cluster: &Cluster, duration: Duration) {
    let end_time = Instant::now() + duration;
    while Instant::now() < end_time {
        save_file(cluster, "/progress", 1).await;
        remove_file(cluster, "/progress").await;
        sleep(Duration::from_millis(500)).await;
    }
}

/// Requires a health other than `Ok`, and a diagnosis of `kind` whose message contains `expected_text`.
async fn require_diagnosis(cluster: &Cluster, kind: DiagnosisKind, expected_text: &str) {
    let status = cluster.fetch_status().await;
    let is_reported = status.diagnoses.iter().any(|item| item.kind == kind && item.message.contains(expected_text));
    assert!(
        is_reported && status.health != Health::Ok,
        "expected {kind:?}: {:?} with {:?}",
        status.health,
        status.diagnoses
    );
}

async fn count_member_groups(cluster: &Cluster, node: &Node) -> u32 {
    let servers = cluster.fetch_status().await.servers;
    servers.iter().find(|row| *row.server.name == *node.machine.name).expect("it is in the map").member_group_count
}

/// Returns the number of chunks in `percentage` of the space that `statfs` reports as available.
pub(super) async fn count_available_chunks(cluster: &Cluster, percentage: u64) -> u64 {
    cluster.fetch_status().await.capacity.available_bytes * percentage / 100 / CHUNK_BYTES
}

/// A server whose disks hang is in no group until they work again, which is after a slow server would be retried.
pub(super) async fn hung_disk(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    sleep(WARM_UP_TIME).await;
    let (node, duration) = (cluster.draw_node(&[NodeKind::Storage]), Duration::from_secs(45));
    let end_time = Instant::now() + duration;
    node.machine.hang_disks(duration);
    require_progress(cluster, SAVE_TIMEOUT).await;
    while Instant::now() + REPORT_TIME < end_time {
        require_diagnosis(cluster, DiagnosisKind::ServerStalled, &format!("{}/", node.machine.name)).await;
        assert_eq!(count_member_groups(cluster, &node).await, 0, "a server with a hung disk is a member");
        require_progress(cluster, Duration::from_secs(1)).await;
    }
    require_progress(cluster, 2 * REPORT_TIME).await;
    assert!(count_member_groups(cluster, &node).await > 0, "the server was not readmitted");
}

/// Another program fills the file systems of one server. No write fails, and the server returns when it has space.
pub(super) async fn externally_filled_server(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    sleep(WARM_UP_TIME).await;
    let node = cluster.draw_node(&[NodeKind::Storage]);
    let disks = node.machine.get_disks();
    disks
        .iter()
        .for_each(|disk| disk.set_capacity(disk.get_used_bytes() + cluster.world.draw_option([0, CHUNK_BYTES])));
    require_progress(cluster, SAVE_TIMEOUT).await;
    let diagnoses = cluster.fetch_status().await.diagnoses;
    assert!(diagnoses.iter().any(|item| item.server_names == [&*node.machine.name]), "it is not in {diagnoses:?}");
    disks.iter().for_each(|disk| disk.set_capacity(2 * LARGE_CAPACITY_BYTES));
    require_progress(cluster, 3 * REPORT_TIME).await;
    assert!(count_member_groups(cluster, &node).await > 0, "the server was not readmitted");
}

/// Every payload between two servers arrives corrupt, while their pings succeed.
pub(super) async fn corrupting_link(injector: Arc<Injector>) {
    let cluster = injector.cluster.clone();
    sleep(WARM_UP_TIME).await;
    let map = cluster.fetch_map().await;
    let members = map.groups[0].configuration.as_ref().expect("the cluster is clean").members;
    let [primary_name, member_name, _] = members.map(|member| map.servers[&member.server_id].name.clone());
    let _fault = spawn_owned(async move {
        loop {
            cluster.world.network.corrupt_buffers(&primary_name, &member_name, STRIPE_BYTES as usize / 4);
            sleep(Duration::from_millis(1)).await;
        }
    });
    require_progress(&injector.cluster, SAVE_TIMEOUT).await;
}

/// Two servers are much larger than the others. Most of the reported space can be written, which needs other weights.
pub(super) async fn unequal_servers(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let chunk_count = count_available_chunks(cluster, 70).await;
    assert!(chunk_count * CHUNK_BYTES > 2 * FILLABLE_CAPACITY_BYTES, "the larger servers add no space");
    save_file(cluster, "/archive", chunk_count).await;
    remove_file(cluster, "/archive").await;
}

/// All clients fill the pool. Each gets `ENOSPC` promptly, no server is excluded, and a deletion ends the errors.
pub(super) async fn checkpoint_that_fills_the_pool(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let nodes = cluster.list_nodes(&[NodeKind::Client]);
    let paths: Vec<_> = nodes.iter().map(|node| format!("/{}", node.machine.name)).collect();
    let (old_map, expected_count) = (cluster.fetch_map().await, count_available_chunks(cluster, 70).await);
    let counts = join_all(nodes.iter().zip(&paths).map(|(node, path)| write_chunks(node, path, u64::MAX))).await;
    assert!(counts.iter().sum::<u64>() >= expected_count, "only {counts:?} chunks fit; expected {expected_count}");
    require_diagnosis(cluster, DiagnosisKind::PoolFull, "storage-").await;
    for path in &paths {
        remove_file(cluster, path).await;
    }
    sleep(REPORT_TIME).await;
    save_file(cluster, "/next", expected_count / 2).await;
    assert_eq!(cluster.fetch_map().await.servers_revision, old_map.servers_revision, "a server was excluded");
    remove_file(cluster, "/next").await;
}

/// A server fails, and the others cannot hold its data. Repair stops before writes fail.
pub(super) async fn failure_in_a_well_filled_pool(injector: Arc<Injector>) {
    check_write_reserve(&injector, &[]).await;
}

/// The workloads can write more than repair leaves on small servers, so they are paused while it runs.
pub(super) async fn failure_in_a_small_used_pool(injector: Arc<Injector>) {
    check_write_reserve(&injector, &injector.cluster.list_nodes(&[NodeKind::Client])).await;
}

async fn check_write_reserve(injector: &Injector, paused_nodes: &[Arc<Node>]) {
    let cluster = &injector.cluster;
    sleep(WARM_UP_TIME).await;
    save_file(cluster, "/archive", count_available_chunks(cluster, 76).await).await;
    let (node, initial_bytes) = (cluster.draw_node(&[NodeKind::Storage]), sum_data_bytes(cluster));
    let _hold = node.hold_restart();
    cluster.permit_error(libc::EIO);
    node.machine.lose_power();
    let pauses = paused_nodes.iter().map(|node| injector.pause_node(node, 2 * REPORT_TIME));
    join(join_all(pauses), sleep(2 * REPORT_TIME)).await;
    require_diagnosis(cluster, DiagnosisKind::MigrationStalled, "Repair leaves space").await;
    if write_chunks(&cluster.draw_node(&[NodeKind::Client]), "/next", 1).await == 0 {
        // Each remaining server stores all new data, and the busiest workloads write as much as the reserve holds.
        let growth_bytes = sum_data_bytes(cluster).saturating_sub(initial_bytes);
        let status = cluster.fetch_status().await;
        let statistics = status.servers.iter().filter(|row| row.server.down_since.is_none()).map(|row| row.statistics);
        let reserve_bytes = statistics.map(|statistics| compute_reserve_bytes(&statistics)).min().unwrap_or(0);
        assert!(
            reserve_bytes > CHUNK_BYTES && growth_bytes + CHUNK_BYTES > reserve_bytes,
            "spurious ENOSPC: the files have grown by {growth_bytes} bytes, and the reserve has {reserve_bytes}: {:?}",
            status.diagnoses
        );
    }
    remove_file(cluster, "/archive").await;
}

/// Returns the bytes that repair must leave for writes on a server.
pub(super) fn compute_reserve_bytes(statistics: &ServerStatistics) -> u64 {
    let usable_bytes = statistics.stored_bytes + statistics.available_bytes + statistics.coding.fragment_bytes;
    usable_bytes / 1000 * statistics.write_reserve_permille
}

/// Returns the size of one complete copy of all groups.
fn sum_data_bytes(cluster: &Cluster) -> u64 {
    let mut nodes = cluster.list_nodes(&[NodeKind::Storage]);
    nodes.retain(|node| node.machine.get_process().is_some_and(|process| !process.has_crashed()));
    let get_group_bytes = |index| nodes.iter().filter_map(|node| node.get_group_bytes(GroupIndex(index))).max();
    (0..cluster.settings.group_count).filter_map(get_group_bytes).sum()
}

/// After a failure, writes need the space of fragments whose conversions need space on the new members. None is blocked.
pub(super) async fn failure_in_a_pool_full_of_fragments(injector: Arc<Injector>) {
    set_migration_paused(&injector, true).await;
    let cluster = &injector.cluster;
    sleep(WARM_UP_TIME).await;
    save_file(cluster, "/archive", count_available_chunks(cluster, 70).await).await;
    let node = cluster.draw_node(&[NodeKind::Storage]);
    let _hold = node.hold_restart();
    cluster.permit_error(libc::EIO);
    node.machine.lose_power();
    write_chunks(&cluster.draw_node(&[NodeKind::Client]), "/next", u64::MAX).await;
    remove_file(cluster, "/archive").await;
    set_migration_paused(&injector, false).await;
}

/// Coded data occupies more than three copies do. It reduces the reported space no further, and nearly all of that fits.
pub(super) async fn coded_data_that_fills_the_pool(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    sleep(REPORT_TIME).await;
    // Only a write that waits can then start a conversion.
    set_migration_paused(&injector, true).await;
    let initial_count = count_available_chunks(cluster, 100).await;
    save_file(cluster, "/first", initial_count / 3).await;
    sleep(REPORT_TIME).await;
    assert!(cluster.fetch_status().await.coding.coded_bytes >= initial_count / 4 * CHUNK_BYTES, "little was coded");
    let remaining_count = count_available_chunks(cluster, 100).await;
    assert!(
        remaining_count >= initial_count * 3 / 5,
        "false space: {remaining_count} of {initial_count} chunks remain"
    );
    save_file(cluster, "/second", initial_count * 9 / 10 - initial_count / 3).await;
    set_migration_paused(&injector, false).await;
    remove_file(cluster, "/first").await;
    remove_file(cluster, "/second").await;
}

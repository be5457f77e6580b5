//! Pools with spare failure domains, in which coded data reserves no copies.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_protocol::admin::{ChangeServers, ServerChange, ServerStatus, Status};
use epochfs_protocol::coding::SetCoding;
use epochfs_types::MAX_WIDTH;
use tokio::time::{sleep, timeout};

use super::policies::keep_directory_coded;
use super::rebuilds::fail_nodes;
use super::scripted_write::ScriptedWrite;
use super::{STRIPE_BYTES, list_names, set_migration_paused, start_drain};
use crate::cluster::Cluster;
use crate::faults::Injector;
use crate::node::NodeKind;
use crate::scenarios::stores::{
    CHUNK_BYTES, REPORT_TIME, count_available_chunks, remove_file, save_file, write_chunks,
};
use crate::settings::Settings;

const PROGRESS_TIMEOUT: Duration = Duration::from_secs(90);

/// Twelve servers, each of which has 12 MiB.
pub fn use_fillable_pool(settings: &mut Settings) {
    super::use_idle_pool(settings);
    (settings.server_count, settings.enlarged_server_count, settings.group_count) = (12, 0, 48);
    (settings.stripe_size_bytes, settings.store.capacity_bytes) = (256 << 10, Some(12 << 20));
    (settings.store.segment_bytes, settings.store.journal_bytes) = (Some(64 << 10), Some(32 << 10));
    (settings.migration.repair_delay, settings.migration.max_bytes_per_second) = (Some(Duration::ZERO), Some(None));
}

/// Twelve servers remain after a drain.
pub fn use_drainable_pool(settings: &mut Settings) {
    use_fillable_pool(settings);
    (settings.server_count, settings.group_count, settings.stripe_size_bytes) = (13, 156, 128 << 10);
}

/// Six servers have three groups each, and six have two.
pub fn use_uneven_pool(settings: &mut Settings) {
    use_fillable_pool(settings);
    (settings.group_count, settings.stripe_size_bytes) = (10, 128 << 10);
}

/// A group is a small part of a server's repair reserve.
pub fn use_small_groups(settings: &mut Settings) {
    use_fillable_pool(settings);
    (settings.group_count, settings.stripe_size_bytes) = (240, 64 << 10);
}

/// No fragment is released for its age.
pub fn use_late_releases(settings: &mut Settings) {
    use_fillable_pool(settings);
    settings.coding_intervals.release_age = Duration::from_secs(60);
}

async fn fill_pool(cluster: &Cluster) -> u64 {
    write_chunks(&cluster.draw_node(&[NodeKind::Client]), "/filler", u64::MAX).await
}

async fn require_status(cluster: &Cluster, is_expected: impl Fn(&Status) -> bool, failure: &str) {
    let wait = async {
        while !is_expected(&cluster.fetch_status().await) {
            sleep(Duration::from_millis(500)).await;
        }
    };
    if timeout(PROGRESS_TIMEOUT, wait).await.is_err() {
        panic!("{failure}: {:?}", cluster.fetch_status().await.diagnoses);
    }
}

/// Writes stay coded until `ENOSPC`, far beyond the room for three copies. Two servers then fail, and are repaired.
pub async fn two_failures_in_a_pool_of_fragments(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    sleep(REPORT_TIME).await;
    let initial_count = count_available_chunks(cluster, 100).await;
    let archive_count = initial_count * 19 / 10;
    save_file(cluster, "/archive", archive_count).await;
    sleep(REPORT_TIME).await;
    let replicate_after = Some(Duration::from_secs(1));
    injector.operator.set_coding(SetCoding { replicate_after, ..SetCoding::default() }).await;
    sleep(REPORT_TIME).await;
    let Status { capacity, coding, .. } = cluster.fetch_status().await;
    assert!(coding.coded_bytes >= archive_count * CHUNK_BYTES, "data was converted without room: {coding:?}");
    let used_count = (capacity.total_bytes - capacity.available_bytes) / CHUNK_BYTES;
    assert!(used_count.abs_diff(archive_count) <= archive_count / 10, "{capacity:?} for {archive_count} chunks");
    let changes = vec![(list_names(&cluster.draw_servers::<1>()).concat(), ServerChange::Drain)];
    let result = cluster.call_map_service(&ChangeServers { changes, is_dry_run: false }).await;
    assert!(result.is_err_and(|refusal| refusal.0.contains("would store")), "a drain without room was accepted");
    assert!(!injector.operator.try_request_conversion().await, "a conversion without room was accepted");
    let filler_count = fill_pool(cluster).await;
    assert!(
        filler_count >= capacity.available_bytes / CHUNK_BYTES,
        "false space: {filler_count} chunks of {capacity:?}"
    );
    sleep(REPORT_TIME).await;
    let coded_count = cluster.fetch_status().await.coding.coded_bytes / CHUNK_BYTES;
    assert!(coded_count + 2 >= archive_count + filler_count, "only {coded_count} chunks are coded");
    require_repair_of_two_servers(cluster, &["/archive"]).await;
}

fn is_repaired(Status { groups, coding, .. }: &Status) -> bool {
    groups.degraded + coding.unreported_group_count == 0 && coding.degraded_bytes == 0
}

/// It removes `paths` and `/filler` before the two servers return.
async fn require_repair_of_two_servers(cluster: &Cluster, paths: &[&str]) {
    let holds = fail_nodes(cluster, &cluster.draw_servers::<2>()).await;
    sleep(REPORT_TIME).await;
    require_status(cluster, is_repaired, "the repair lacks space").await;
    for path in paths.iter().chain(&["/filler"]) {
        remove_file(cluster, path).await;
    }
    drop(holds);
}

async fn set_coding_enabled(injector: &Injector, is_enabled: bool) {
    injector.operator.set_coding(SetCoding { is_enabled: Some(is_enabled), ..SetCoding::default() }).await;
    sleep(REPORT_TIME).await;
}

/// Copies fill 90% of the pool, and half of the servers beyond their share of the repair reserve. A checkpoint is still
/// coded. At `ENOSPC`, the sum of the reserves is still free.
pub async fn checkpoint_in_a_pool_of_uneven_copies(injector: Arc<Injector>) {
    const CHECKPOINT_CHUNK_COUNT: u64 = 2;
    let cluster = &injector.cluster;
    set_coding_enabled(&injector, false).await;
    let initial_coding = cluster.fetch_status().await.coding;
    // The checks for a spurious `ENOSPC` trust the reported reserve: two servers, and 2% of each.
    let server_bytes = cluster.settings.store.capacity_bytes.expect("the settings limit the capacity");
    let max_bytes = 2 * server_bytes + cluster.settings.server_count as u64 * server_bytes / 50;
    assert!(initial_coding.repair_reserve_bytes <= max_bytes, "the reserve exceeds {max_bytes}: {initial_coding:?}");
    save_file(cluster, "/archive", count_available_chunks(cluster, 90).await).await;
    set_coding_enabled(&injector, true).await;
    // The client learns from its first write that coding is on.
    let node = cluster.draw_node(&[NodeKind::Client]);
    assert_eq!(write_chunks(&node, "/filler", 1).await, 1, "spurious ENOSPC");
    remove_file(cluster, "/filler").await;
    sleep(REPORT_TIME).await;
    assert_eq!(write_chunks(&node, "/checkpoint", CHECKPOINT_CHUNK_COUNT).await, CHECKPOINT_CHUNK_COUNT);
    sleep(REPORT_TIME).await;
    let Status { coding, capacity, .. } = cluster.fetch_status().await;
    let expected_bytes = initial_coding.coded_bytes + CHECKPOINT_CHUNK_COUNT * CHUNK_BYTES;
    assert!(coding.coded_bytes >= expected_bytes, "the checkpoint was replicated: {coding:?}");
    assert!(capacity.available_bytes < capacity.total_bytes / 7, "the pool is not nearly full: {capacity:?}");
    remove_file(cluster, "/checkpoint").await;
    set_coding_enabled(&injector, false).await;
    fill_pool(cluster).await;
    sleep(REPORT_TIME).await;
    let coding = cluster.fetch_status().await.coding;
    assert!(coding.full_holder_count > 1, "the status shows no full holders: {coding:?}");
    let min_bytes = initial_coding.repair_reserve_bytes * 95 / 100;
    assert!(coding.repair_reserve_bytes >= min_bytes, "writes have left less than {min_bytes} bytes: {coding:?}");
    remove_file(cluster, "/archive").await;
    remove_file(cluster, "/filler").await;
}

/// Small files with three copies fill the servers unevenly until `ENOSPC`. Two servers then fail, and are repaired.
pub async fn two_failures_in_a_pool_of_copies(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    set_coding_enabled(&injector, false).await;
    let paths = Vec::from_iter((0..count_available_chunks(cluster, 90).await).map(|index| format!("/file-{index}")));
    for path in &paths {
        save_file(cluster, path, 1).await;
    }
    fill_pool(cluster).await;
    require_repair_of_two_servers(cluster, &Vec::from_iter(paths.iter().map(String::as_str))).await;
}

/// Clients fill the pool while a drain is paused. The drain has kept the space for its copies.
pub async fn drain_of_a_pool_that_fills(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    sleep(REPORT_TIME).await;
    save_file(cluster, "/archive", count_available_chunks(cluster, 60).await).await;
    sleep(REPORT_TIME).await;
    set_migration_paused(&injector, true).await;
    start_drain(&injector, &cluster.draw_node(&[NodeKind::Storage])).await;
    sleep(REPORT_TIME).await;
    assert!(cluster.fetch_status().await.coding.due_bytes > 0, "the drain was refused");
    fill_pool(cluster).await;
    set_migration_paused(&injector, false).await;
    require_status(cluster, |status| status.servers.len() == 12, "the drain lacks space").await;
    remove_file(cluster, "/archive").await;
    remove_file(cluster, "/filler").await;
}

/// Data that stays coded by policy exceeds the room for three copies. A drain moves its fragments, although clients have
/// filled the pool meanwhile. The pool can then still repair two servers.
pub async fn drain_of_a_pool_that_stays_coded(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    keep_directory_coded(cluster, "/").await;
    sleep(REPORT_TIME).await;
    let archive_count = count_available_chunks(cluster, 150).await;
    save_file(cluster, "/archive", archive_count).await;
    sleep(REPORT_TIME).await;
    set_migration_paused(&injector, true).await;
    start_drain(&injector, &cluster.draw_node(&[NodeKind::Storage])).await;
    sleep(REPORT_TIME).await;
    assert!(cluster.fetch_status().await.coding.due_bytes > 0, "the drain was refused");
    fill_pool(cluster).await;
    set_migration_paused(&injector, false).await;
    require_status(cluster, |status| status.servers.len() == 12, "the drain lacks space").await;
    assert_eq!(cluster.world.get_coverage_count("conversion: migrated"), 0, "the drain has converted extents");
    // A new primary learns of the policy at its next poll.
    let is_coded = |status: &Status| status.coding.permanent_bytes >= archive_count * CHUNK_BYTES;
    require_status(cluster, is_coded, "the archive has not stayed coded").await;
    require_repair_of_two_servers(cluster, &["/archive"]).await;
}

/// A crashed client's uncommitted fragments take half of the pool. They are released before a write fails.
pub async fn pool_of_uncommitted_fragments(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    sleep(REPORT_TIME).await;
    let chunk_count = count_available_chunks(cluster, 120).await;
    for _ in 0..chunk_count {
        ScriptedWrite::create_with_geometry(cluster, 0, STRIPE_BYTES as usize, MAX_WIDTH).await.put_fragments().await;
    }
    save_file(cluster, "/archive", chunk_count * 5 / 4).await;
    remove_file(cluster, "/archive").await;
}

/// Saves `/archive`, which has `percentage` of the space for three copies.
async fn save_archive(cluster: &Cluster, percentage: u64) {
    sleep(REPORT_TIME).await;
    save_file(cluster, "/archive", count_available_chunks(cluster, percentage).await).await;
    sleep(REPORT_TIME).await;
}

async fn require_write(cluster: &Cluster) {
    let chunk_count = write_chunks(&cluster.draw_node(&[NodeKind::Client]), "/filler", 2).await;
    assert_eq!(chunk_count, 2, "the pool lacks space for a write");
}

/// A server restarts with empty disks in a pool that has no room for three copies. Its fragments are rebuilt.
pub async fn emptied_server_in_a_pool_of_fragments(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    save_archive(cluster, 180).await;
    injector.erase_node(&cluster.draw_node(&[NodeKind::Storage])).await;
    sleep(REPORT_TIME).await;
    let is_replaced = |status: &Status| status.servers.len() == 12 && is_repaired(status);
    require_status(cluster, is_replaced, "the repair lacks space").await;
    require_write(cluster).await;
    remove_file(cluster, "/archive").await;
    remove_file(cluster, "/filler").await;
}

/// Two large servers make the repair reserve unaffordable. The others do not reserve copies that they have no room for.
pub async fn larger_servers_in_a_pool_of_fragments(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    save_archive(cluster, 170).await;
    for _ in 0..2 {
        cluster.start_node(NodeKind::Storage).is_enlarged.store(true, Ordering::Relaxed);
    }
    sleep(2 * REPORT_TIME).await;
    let servers = cluster.fetch_status().await.servers;
    for ServerStatus { server, statistics, .. } in &servers {
        let required_bytes = statistics.coding.reserved_bytes + statistics.coding.fragment_bytes;
        assert!(required_bytes <= server.capacity_bytes, "{} lacks space for its reservations", server.name);
    }
    require_write(cluster).await;
    require_repair_of_two_servers(cluster, &["/archive"]).await;
}

/// Clients fill the pool while a requested conversion is paused. Its copies do not take the space of the repair.
pub async fn two_failures_during_a_requested_conversion(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    save_archive(cluster, 65).await;
    set_migration_paused(&injector, true).await;
    assert!(injector.operator.try_request_conversion().await, "the conversion was refused");
    fill_pool(cluster).await;
    require_repair_of_two_servers(cluster, &["/archive"]).await;
    set_migration_paused(&injector, false).await;
}

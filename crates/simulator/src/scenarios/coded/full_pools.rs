//! Pools with spare failure domains, in which coded data reserves no copies.

use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::admin::{ChangeServers, ServerChange, Status};
use epochfs_protocol::coding::SetCoding;
use tokio::time::{sleep, timeout};

use super::rebuilds::fail_nodes;
use super::{list_names, set_migration_paused, start_drain};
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
    let holds = fail_nodes(cluster, &cluster.draw_servers::<2>()).await;
    sleep(REPORT_TIME).await;
    let is_repaired = |Status { groups, coding, .. }: &Status| {
        groups.degraded + coding.unreported_group_count == 0 && coding.degraded_bytes == 0
    };
    require_status(cluster, is_repaired, "the repair lacks space").await;
    remove_file(cluster, "/archive").await;
    remove_file(cluster, "/filler").await;
    drop(holds);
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

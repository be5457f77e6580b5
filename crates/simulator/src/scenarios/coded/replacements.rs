//! Drains and failures beside coded writes, and the order in which a drain moves data.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::OpenOptions;
use epochfs_protocol::coding::SetCoding;
use futures::future::join;
use tokio::time::sleep;

use super::{REACTION_TIME, STRIPE_BYTES, check_range, generate_data, save_range};
use crate::cluster::Cluster;
use crate::faults::Injector;
use crate::node::{Node, NodeKind};
use crate::scenarios::run_without_error;
use crate::settings::Settings;
use crate::world::CrashKind;

const PATH: &str = "/checkpoint";

/// Ten failure domains remain after a drain of four servers.
pub fn use_wide_pool(settings: &mut Settings) {
    super::use_idle_pool(settings);
    (settings.server_count, settings.enlarged_server_count, settings.group_count) = (14, 0, 28);
    settings.write_buffer_bytes = 64 << 20;
}

/// The first two spares of most holders are in their own racks.
pub fn use_racks(settings: &mut Settings) {
    use_wide_pool(settings);
    (settings.server_count, settings.domain_count) = (36, Some(12));
}

pub fn use_slow_migration(settings: &mut Settings) {
    use_wide_pool(settings);
    (settings.stripe_size_bytes, settings.migration.max_bytes_per_second) = (64 << 10, Some(Some(256 << 10)));
}

/// Writes a file while `cause_event` runs, and returns the number of writes that were replicated.
async fn count_fallbacks(cluster: &Cluster, cause_event: impl Future<Output = ()>) -> u64 {
    sleep(REACTION_TIME).await;
    let (client_node, servers) = (cluster.draw_node(&[NodeKind::Client]), cluster.list_nodes(&[NodeKind::Storage]));
    let data = generate_data(cluster, 4 * STRIPE_BYTES as usize);
    let written_data = data.clone().into();
    servers.iter().for_each(|node| node.machine.set_extra_disk_delay(Duration::from_millis(30)));
    let write = run_without_error(&client_node, |client| async move {
        let file = client.open_path(PATH, OpenOptions::CREATE).await?;
        file.write(0, written_data).await?;
        file.close().await.map(|()| client.get_statistics().coding_fallback_count)
    });
    let event = async {
        sleep(Duration::from_millis(cluster.world.draw_value(0..30))).await;
        cause_event.await;
    };
    let (fallback_count, ()) = join(write, event).await;
    servers.iter().for_each(|node| node.machine.set_extra_disk_delay(Duration::ZERO));
    check_range(cluster, PATH, 0, &data).await;
    fallback_count
}

/// Several holders of each write drain while its puts are in flight. It stays coded.
pub async fn drain_during_coded_writes(injector: Arc<Injector>) {
    let drain = async {
        let drained_count = injector.cluster.world.draw_value(2..=4);
        injector.operator.drain_servers(|names| names.into_iter().step_by(3).take(drained_count).collect()).await;
    };
    assert_eq!(count_fallbacks(&injector.cluster, drain).await, 0, "writes were replicated because of a drain");
}

/// The servers of a rack are killed while puts are in flight, so that holders fail with their spares. The writes stay coded.
pub async fn rack_failure_during_coded_writes(injector: Arc<Injector>) {
    let rack = injector.cluster.draw_domains::<1>();
    let _holds = Vec::from_iter(rack.iter().map(Node::hold_restart));
    let kill_rack = async {
        rack.iter().filter_map(|node| node.machine.get_process()).for_each(|process| process.crash(CrashKind::Kill));
    };
    assert_eq!(count_fallbacks(&injector.cluster, kill_rack).await, 0, "writes were replicated because of a failure");
}

/// Returns when all clients have the new setting, which they learn from the refusal of a write.
pub(super) async fn switch_coding(injector: &Injector, is_enabled: bool) {
    injector.operator.set_coding(SetCoding { is_enabled: Some(is_enabled), ..SetCoding::default() }).await;
    sleep(REACTION_TIME).await;
    for node in injector.cluster.list_nodes(&[NodeKind::Client]) {
        run_without_error(&node, |client| async move {
            let file = client.open_path("/setting", OpenOptions::CREATE).await?;
            file.write(0, vec![1].into()).await.and(file.close().await)
        })
        .await;
    }
}

/// A drain converts a checkpoint only after the older data has moved, and then without waiting for its deletion.
pub async fn drain_of_old_and_coded_data(injector: Arc<Injector>) {
    let (cluster, operator) = (&injector.cluster, &injector.operator);
    switch_coding(&injector, false).await;
    save_range(cluster, "/archive", 0, &generate_data(cluster, 14 << 20)).await;
    switch_coding(&injector, true).await;
    let data = generate_data(cluster, 3 << 20);
    save_range(cluster, PATH, 0, &data).await;
    operator.start_servers(1);
    while cluster.fetch_status().await.migration.moved_bytes < 256 << 10 {
        sleep(Duration::from_millis(100)).await;
    }
    let initial_bytes = cluster.fetch_status().await.coding.coded_bytes;
    operator.drain_servers(|names| names[..1].to_vec()).await;
    sleep(REACTION_TIME).await;
    let status = cluster.fetch_status().await;
    assert!(status.groups.backfilling > 0 && initial_bytes > 0, "the scenario has no backfill or no coded data");
    let coded_bytes = status.coding.coded_bytes;
    assert!(
        coded_bytes >= initial_bytes * 3 / 4,
        "converted before the old data: {coded_bytes} of {initial_bytes} bytes remain"
    );
    operator.wait_until_clean().await;
    check_range(cluster, PATH, 0, &data).await;
}

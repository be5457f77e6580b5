//! Drains, repairs and conversions beside client writes that do not pause.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::OpenOptions;
use epochfs_protocol::coding::SetCoding;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::replacements::switch_coding;
use super::{REACTION_TIME, check_range, generate_data, save_range, start_drain};
use crate::cluster::Cluster;
use crate::faults::Injector;
use crate::node::{Node, NodeKind};
use crate::scenarios::run_without_error;
use crate::settings::Settings;

/// Far below the tenth of the migration deadline at which work would become urgent.
const MAX_WORK_DURATION: Duration = Duration::from_secs(200);
const FILE_BYTES: usize = 4 << 20;
/// With the smallest code, each holder gets a fragment that makes it busy.
const LOAD_BYTES: usize = 512 << 10;
const LOAD_INTERVAL: Duration = Duration::from_secs(1);
const WRITER_COUNT: usize = 6;

/// Each server is the primary of some groups. Files have extents of 64 KiB to 1 MiB.
pub fn adjust_settings(settings: &mut Settings) {
    super::use_idle_pool(settings);
    (settings.server_count, settings.enlarged_server_count, settings.group_count) = (7, 0, 14);
    (settings.write_buffer_bytes, settings.actor_counts) = (64 << 20, Default::default());
    (settings.store.segment_bytes, settings.store.journal_bytes) = (Some(1 << 20), Some(1 << 20));
    settings.migration.repair_delay = Some(Duration::ZERO);
}

/// Saves `data` in extents of `extent_bytes`.
async fn save_extents(cluster: &Cluster, path: &'static str, data: &[u8], extent_bytes: usize) {
    for (index, chunk) in data.chunks(extent_bytes).enumerate() {
        save_range(cluster, path, (index * extent_bytes) as u64, chunk).await;
    }
}

/// Overwrites one file once per [`LOAD_INTERVAL`], or as often as the disks permit. Never returns.
async fn write_continuously(cluster: &Cluster, node: &Node, writer_index: usize) {
    let (path, data) = (format!("/load-{writer_index}"), generate_data(cluster, LOAD_BYTES).into());
    sleep(LOAD_INTERVAL * writer_index as u32 / WRITER_COUNT as u32).await;
    loop {
        let (path, data, start_time) = (path.clone(), Clone::clone(&data), Instant::now());
        run_without_error(node, |client| async move {
            let file = client.open_path(&path, OpenOptions::CREATE).await?;
            file.write(0, data).await.and(file.close().await)
        })
        .await;
        sleep(LOAD_INTERVAL.saturating_sub(start_time.elapsed())).await;
    }
}

/// Returns when a drain, the repair of an erased server, or the conversion of expired data has finished.
async fn run_background_work(injector: &Injector) {
    let (cluster, operator) = (&injector.cluster, &injector.operator);
    let [server] = cluster.draw_servers();
    match cluster.world.draw_value(0..4) {
        0 => {
            let initial_bytes = cluster.fetch_status().await.coding.coded_bytes;
            operator.set_coding(SetCoding { replicate_after: Some(REACTION_TIME), ..SetCoding::default() }).await;
            while cluster.fetch_status().await.coding.coded_bytes > initial_bytes - FILE_BYTES as u64 / 2 {
                sleep(Duration::from_secs(1)).await;
            }
            return;
        }
        1 => {
            cluster.record_damage(1);
            server.machine.erase_disks();
        }
        _ => {
            operator.start_servers(cluster.world.draw_value(0..=2));
            start_drain(injector, &server).await;
        }
    }
    sleep(REACTION_TIME).await;
    operator.wait_until_clean().await;
}

/// All disks are slow enough to have unsynced writes most of the time, and up to two are much slower.
pub async fn background_work_under_sustained_load(injector: Arc<Injector>) {
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    let (data, extent_bytes) = (generate_data(cluster, FILE_BYTES), world.draw_option([64 << 10, 256 << 10, 1 << 20]));
    for (is_coded, path) in [(false, "/replicated"), (true, "/coded")] {
        switch_coding(&injector, is_coded).await;
        save_extents(cluster, path, &data, extent_bytes).await;
    }
    let servers = cluster.list_nodes(&[NodeKind::Storage]);
    servers.iter().for_each(|server| server.machine.set_extra_disk_delay(Duration::from_millis(120)));
    for server in cluster.draw_servers::<2>() {
        server.machine.set_extra_disk_delay(Duration::from_millis(world.draw_option([120, 200, 400])));
    }
    let clients = cluster.list_nodes(&[NodeKind::Client]);
    let writers = (0..WRITER_COUNT).map(|index| write_continuously(cluster, &clients[index % clients.len()], index));
    let work = async {
        sleep(REACTION_TIME).await;
        timeout(MAX_WORK_DURATION, run_background_work(&injector)).await
    };
    let start_time = Instant::now();
    tokio::select! {
        biased;
        result = work => assert!(result.is_ok(), "starved: {:?}", cluster.fetch_status().await.migration),
        _ = join_all(writers) => unreachable!("the writers do not return"),
    }
    tracing::info!("the background work took {:?}", start_time.elapsed());
    servers.iter().for_each(|server| server.machine.set_extra_disk_delay(Duration::ZERO));
    for path in ["/replicated", "/coded"] {
        check_range(cluster, path, 0, &data).await;
    }
}

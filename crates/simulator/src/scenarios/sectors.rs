//! Torn writes that destroy whole sectors.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout_at};

use super::FAULT_PERIOD;
use super::stores::REPORT_TIME;
use crate::faults::Injector;
use crate::node::{Node, NodeKind};
use crate::settings::{LARGE_CAPACITY_BYTES, Settings};
use crate::world::{CrashKind, CrashTrigger};

/// Frequent snapshots make the members of the services commit to their databases often.
pub(super) fn adjust_settings(settings: &mut Settings) {
    (settings.server_count, settings.disk_count, settings.snapshot_entry_count) = (3, 1, 10);
    (settings.store.capacity_bytes, settings.actor_counts.appends) = (Some(LARGE_CAPACITY_BYTES), 2);
}

/// Power losses of storage servers damage no copy of any data.
pub(super) async fn power_losses_during_small_writes(injector: Arc<Injector>) {
    run_power_losses(&injector, &[NodeKind::Storage]).await;
}

/// Every member of a service starts again after its power losses.
pub(super) async fn power_losses_during_database_commits(injector: Arc<Injector>) {
    run_power_losses(&injector, &[NodeKind::Map, NodeKind::Metadata]).await;
}

/// Cuts the power of each node of `kinds` repeatedly, directly before a disk operation, and then reads every copy.
async fn run_power_losses(injector: &Injector, kinds: &[NodeKind]) {
    let cluster = &injector.cluster;
    cluster.permit_error(libc::EIO);
    let end_time = Instant::now() + 2 * FAULT_PERIOD;
    let cut_power_repeatedly = async |node: Arc<Node>| {
        let max_skipped_count = if node.kind == NodeKind::Storage { 300 } else { 150 };
        while Instant::now() < end_time {
            if let Some(process) = node.machine.get_process() {
                let skipped_count = cluster.world.draw_value(0..max_skipped_count);
                process.plan_crash(CrashTrigger::DiskOperation, skipped_count, CrashKind::PowerLoss);
                _ = timeout_at(end_time, process.wait_crashed()).await;
                process.cancel_planned_crash();
            }
            sleep(Duration::from_millis(10)).await;
        }
    };
    join_all(cluster.list_nodes(kinds).into_iter().map(cut_power_repeatedly)).await;
    injector.operator.wait_until_clean().await;
    // It reads every copy. The copies may differ, because the workloads still write.
    _ = cluster.create_admin_client().verify_copies(|_, _| {}).await;
    sleep(REPORT_TIME).await;
    for row in cluster.fetch_status().await.servers {
        assert_eq!(row.statistics.corrupt_extent_count, 0, "a torn write has damaged a saved payload: {row:?}");
    }
}

//! Writers that buffer their writes under claims, while they, their grantors or the metadata leader fail.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use epochfs_client::{Client, File, OpenOptions};
use epochfs_protocol::claims::WIDE_SHARING_COUNT;
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep};

use super::administration::make_groups_idle;
use super::{FAULT_PERIOD, run_without_error};
use crate::faults::{Fault, Injector};
use crate::node::{Node, NodeKind};
use crate::settings::Settings;

const STEP_TIME: Duration = Duration::from_millis(500);
/// Upper limit of the recalls that can pass while no write returns.
const MAX_FUTILE_RECALL_COUNT: u64 = 30;

pub(super) fn use_slab_workload(settings: &mut Settings) {
    (settings.client_count, settings.buffer_shared_writes) = (4, false);
    (settings.actor_counts.slabs, settings.actor_counts.files) = (6, 1);
}

pub(super) fn use_idle_pool(settings: &mut Settings) {
    make_groups_idle(settings);
    (settings.server_count, settings.client_count, settings.buffer_shared_writes) = (4, 3, false);
}

/// Writers, grantors and leaders crash, pause and lose their connections, and the map changes.
pub(super) async fn claims_during_faults(injector: Arc<Injector>) {
    use Fault::*;
    let failures = [Crash, TriggeredCrash, CleanRestart, Pause, Eviction, Partition, BrokenConnections, PacketDelay];
    injector.inject_faults(&[&failures[..], &[AddServers, DrainServers]].concat(), 2 * FAULT_PERIOD).await;
}

/// One client's descriptor of a file.
struct Writer {
    node: Arc<Node>,
    file: Arc<File>,
}

impl Writer {
    async fn open(node: &Arc<Node>, path: &str) -> Self {
        let path = path.to_owned();
        let file = run_without_error(node, |client| async move { client.open_path(&path, OpenOptions::CREATE).await });
        Self { node: node.clone(), file: Arc::new(file.await) }
    }

    async fn write_text(&self, offset: u64, text: &'static str) {
        let file = self.file.clone();
        run_without_error(&self.node, |_| async move { file.write(offset, text.into()).await }).await;
    }

    async fn save_writes(&self) {
        let file = self.file.clone();
        run_without_error(&self.node, |_| async move { file.sync().await }).await;
    }
}

/// After each fault, a client overwrites a range that another one has just buffered under an older claim.
pub(super) async fn overwrites_of_claimed_ranges(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let [first_node, second_node, third_node] = cluster.world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    for round_index in 0..12 {
        let path = format!("/claimed-{round_index}");
        let first = Writer::open(&first_node, &path).await;
        let mut second = Writer::open(&second_node, &path).await;
        second.write_text(100, "two").await;
        first.write_text(200, "one").await;
        if round_index < 4 {
            first.write_text(0, "one").await;
        } else {
            first.save_writes().await;
            // The partition can hold the grant back until its recall is answered.
            let delay = Duration::from_millis(cluster.world.draw_value(1..=3));
            let delay_grant = async {
                sleep(delay).await;
                let write_second = async {
                    sleep(STEP_TIME / 10).await;
                    second.write_text(0, "two").await;
                };
                let nodes = [first.node.clone()];
                join(injector.isolate_nodes(&nodes, &[NodeKind::Storage], sleep(STEP_TIME / 2)), write_second).await
            };
            join(first.write_text(0, "one"), delay_grant).await;
        }
        match round_index {
            1 => injector.power_off_nodes(&cluster.list_nodes(&[NodeKind::Storage]), STEP_TIME).await,
            2 => {
                injector.power_off_nodes(&cluster.list_nodes(&[NodeKind::Metadata]), STEP_TIME).await;
                // This client asks the new leader for grantors.
                second = Writer::open(&third_node, &path).await;
            }
            3 => injector.drain_random_servers(1).await,
            _ => {}
        }
        // The next write is the only buffered one, so it is sent after the other client's.
        first.save_writes().await;
        first.write_text(0, "old").await;
        second.write_text(0, "new").await;
        second.save_writes().await;
        first.save_writes().await;
        let file = second.file.clone();
        let data = run_without_error(&second.node, |_| async move { file.read(0, 3).await }).await.concat();
        assert_eq!(data, b"new", "an earlier write has replaced a later one in {path}");
    }
}

/// Two clients keep writing overlapping ranges, so each asks for bytes while the other one is recalling them.
pub(super) async fn contended_claims(injector: Arc<Injector>) {
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    let [first_node, second_node] = world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let writers = [Writer::open(&first_node, "/contended").await, Writer::open(&second_node, "/contended").await];
    let count_recalls = || world.get_coverage_count("claims: recalled");
    let previous_recall_count = AtomicU64::new(count_recalls());
    let overwrite_ranges = async |writer: &Writer| {
        for _ in 0..100 {
            writer.write_text(world.draw_value(0..=8), "text").await;
            let recall_count = count_recalls() - previous_recall_count.swap(count_recalls(), Ordering::Relaxed);
            assert!(recall_count <= MAX_FUTILE_RECALL_COUNT, "no write has returned during {recall_count} recalls");
            sleep(Duration::from_micros(world.draw_value(0..=2000))).await;
        }
        writer.save_writes().await;
    };
    join_all(writers.iter().map(overwrite_ranges)).await;
}

pub(super) fn use_many_clients(settings: &mut Settings) {
    use_idle_pool(settings);
    settings.client_count = WIDE_SHARING_COUNT;
}

/// The size for an open includes each returned write: also one whose grantor was replaced, and one below unused claims.
pub(super) async fn sizes_for_opens_of_a_claimed_file(injector: Arc<Injector>) {
    const PATH: &str = "/claimed";
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    let nodes = cluster.list_nodes(&[NodeKind::Client]);
    let mut writers = vec![Writer::open(&nodes[0], PATH).await, Writer::open(&nodes[1], PATH).await];
    let inode_id = writers[0].file.get_inode();
    let check_size = async |expected_size: u64| {
        let query = |client: Client| async move { client.get_attributes_for_open(inode_id).await };
        let size = run_without_error(&nodes[WIDE_SHARING_COUNT - 1], query).await.size;
        assert_eq!(size, expected_size, "wrong size for an open of {PATH}");
    };
    writers[0].write_text(1000, "x").await;
    injector.power_off_nodes(&cluster.list_nodes(&[NodeKind::Storage]), STEP_TIME).await;
    writers[1].write_text(1, "x").await;
    for (index, node) in nodes[..WIDE_SHARING_COUNT - 1].iter().enumerate().skip(2) {
        writers.push(Writer::open(node, PATH).await);
        writers[index].write_text(index as u64, "x").await;
    }
    let mut size = 1001;
    check_size(size).await;
    for _ in 0..20 {
        for writer in writers.iter().filter(|_| world.draw_bool(0.3)) {
            let (file, offset) = (writer.file.clone(), world.draw_value(size..size + (1 << 20)));
            let claim_ahead = |_| async move {
                file.claim_ahead(Vec::from_iter(std::iter::once(offset..offset + 1)));
                Ok(())
            };
            run_without_error(&writer.node, claim_ahead).await;
        }
        let (writer, offset) = (&writers[world.draw_value(0..writers.len())], world.draw_value(0..size + (1 << 19)));
        writer.write_text(offset, "x").await;
        size = size.max(offset + 1);
        if world.draw_bool(0.2) {
            writer.save_writes().await;
        }
        check_size(size).await;
    }
    assert!(world.get_coverage_count("size: asked the grantors") > 0, "each size query has asked all writers");
}

/// One writer can reach neither its grantors nor the servers of its unsaved write. The others do not wait for it.
pub(super) async fn cut_off_writer_of_a_widely_shared_file(injector: Arc<Injector>) {
    const OUTAGE_TIME: Duration = Duration::from_secs(30);
    let mut writers = Vec::new();
    for node in injector.cluster.list_nodes(&[NodeKind::Client]) {
        writers.push(Writer::open(&node, "/wide").await);
    }
    for (index, writer) in writers.iter().enumerate() {
        writer.write_text(index as u64, "x").await;
    }
    let write_during_outage = async {
        let start_time = Instant::now();
        let write_cut_off = async {
            sleep(STEP_TIME).await;
            writers[0].write_text(0, "y").await;
            writers[0].write_text(100, "y").await;
        };
        let write_others = async {
            for offset in 200..220 {
                sleep(STEP_TIME).await;
                writers[1].write_text(offset, "z").await;
            }
            assert!(start_time.elapsed() < OUTAGE_TIME, "a write has waited for a client that is cut off");
        };
        join(write_cut_off, write_others).await
    };
    let nodes = [writers[0].node.clone()];
    join(injector.isolate_nodes(&nodes, &[NodeKind::Storage], sleep(OUTAGE_TIME)), write_during_outage).await;
    join_all(writers.iter().map(Writer::save_writes)).await;
}

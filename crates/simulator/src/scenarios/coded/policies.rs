//! Data that keeps its fragments for life, and data that leaves that policy.

use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::admin::DiagnosisKind;
use epochfs_protocol::coding::SetCoding;
use epochfs_protocol::metadata::{InodeId, Policy, Redundancy};
use tokio::time::{sleep, timeout};

use super::rebuilds::{fail_nodes, wait_for_health};
use super::{
    POLL_INTERVAL, REACTION_TIME, STRIPE_BYTES, check_range, generate_data, save_range, set_migration_paused,
    start_drain, wait_until,
};
use crate::cluster::Cluster;
use crate::faults::Injector;
use crate::node::NodeKind;
use crate::scenarios::{random_faults, run_without_error};
use crate::settings::Settings;

const FILE_BYTES: u64 = 2 * STRIPE_BYTES;

/// Writes have ten of fourteen servers as holders, and only the scenario writes.
pub fn use_idle_spares(settings: &mut Settings) {
    super::rebuilds::use_immediate_repair(settings);
    (settings.server_count, settings.actor_counts) = (14, Default::default());
    settings.coding_intervals.release_age = super::RELEASE_AGE;
}

/// Every write has all servers as holders.
pub fn use_no_spares(settings: &mut Settings) {
    use_idle_spares(settings);
    (settings.server_count, settings.enlarged_server_count, settings.group_count) = (10, 0, 1);
}

pub(super) async fn keep_directory_coded(cluster: &Cluster, path: &'static str) {
    run_without_error(&cluster.draw_node(&[NodeKind::Client]), |client| async move {
        let directory_id = client.resolve_path(path).await?.inode_id;
        client.set_policy(directory_id, Policy { redundancy: Some(Redundancy::Coded), ..Policy::default() }).await
    })
    .await;
}

/// Saves the files `/archive/first` and `/archive/second`, and then gives their directory the policy.
async fn save_archive(cluster: &Cluster) -> Vec<u8> {
    let (node, data) = (cluster.draw_node(&[NodeKind::Client]), generate_data(cluster, FILE_BYTES as usize));
    run_without_error(&node, |client| async move { client.create_directories("/archive").await }).await;
    save_range(cluster, "/archive/first", 0, &data).await;
    save_range(cluster, "/archive/second", 0, &data).await;
    sleep(REACTION_TIME).await;
    assert_eq!(cluster.fetch_status().await.coding.coded_bytes, 2 * FILE_BYTES, "a write was replicated");
    keep_directory_coded(cluster, "/archive").await;
    data
}

/// Drains a server that holds fragments, and returns when it is destroyed. `prepare` runs while migration is paused.
async fn drain_holder(injector: &Injector, prepare: impl Future<Output = ()>) {
    let servers = injector.cluster.fetch_status().await.servers;
    let row = servers.iter().max_by_key(|row| row.statistics.coding.fragment_bytes).expect("it has servers");
    let node = injector.cluster.find_node(&row.server.name).expect("no server was erased");
    set_migration_paused(injector, true).await;
    start_drain(injector, &node).await;
    prepare.await;
    set_migration_paused(injector, false).await;
    wait_until(|| node.is_retired()).await;
}

async fn require_coded_bytes(cluster: &Cluster, expected_bytes: u64) {
    sleep(REACTION_TIME).await;
    let coding = cluster.fetch_status().await.coding;
    assert!(
        [coding.coded_bytes, coding.permanent_bytes] == [expected_bytes; 2],
        "wrong redundancy: expected {expected_bytes} bytes that stay coded, and found {coding:?}"
    );
}

/// Such data survives a drain, its age, a requested conversion and two failures as fragments, until it gets a name
/// outside the policy.
pub async fn data_that_stays_coded(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let data = save_archive(cluster).await;
    drain_holder(&injector, async {}).await;
    require_coded_bytes(cluster, 2 * FILE_BYTES).await;
    let moved_bytes = cluster.fetch_status().await.migration.moved_bytes;
    assert!((1..=2 * FILE_BYTES / 8).contains(&moved_bytes), "the drain has moved {moved_bytes} bytes");
    let request = SetCoding { replicate_after: Some(Duration::from_secs(1)), should_convert: true, is_enabled: None };
    injector.operator.set_coding(request).await;
    let holds = fail_nodes(cluster, &cluster.draw_servers::<2>()).await;
    check_range(cluster, "/archive/first", 0, &data).await;
    require_coded_bytes(cluster, 2 * FILE_BYTES).await;
    drop(holds);
    wait_for_health(cluster).await;
    let node = cluster.draw_node(&[NodeKind::Client]);
    run_without_error(&node, |client| async move {
        client.link(client.resolve_path("/archive/second").await?.inode_id, InodeId::ROOT, b"link").await
    })
    .await;
    let conversion = async {
        while cluster.fetch_status().await.coding.coded_bytes > FILE_BYTES {
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(3 * REACTION_TIME, conversion).await.expect("wrong redundancy: a file with a name outside stays coded");
    require_coded_bytes(cluster, FILE_BYTES).await;
    check_range(cluster, "/link", 0, &data).await;
}

/// Files leave the policy while their moves wait. The drain then ends with three copies of the extents that it concerns.
pub async fn rename_out_of_the_policy_during_a_drain(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let data = save_archive(cluster).await;
    require_coded_bytes(cluster, 2 * FILE_BYTES).await;
    let rename_files = async {
        sleep(REACTION_TIME + cluster.world.draw_duration(1000)).await;
        run_without_error(&cluster.draw_node(&[NodeKind::Client]), |client| async move {
            client.rename_path("/archive/first", "/first").await?;
            client.rename_path("/archive/second", "/second").await
        })
        .await;
    };
    drain_holder(&injector, rename_files).await;
    let move_count = cluster.world.get_coverage_count("rebuild: finished");
    assert!(move_count == 0, "drain without three copies: {move_count} fragments were moved instead");
    check_range(cluster, "/first", 0, &data).await;
}

/// The only server that can take a drained one's fragments has a full file system for some time.
pub async fn move_to_a_full_spare(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let data = save_archive(cluster).await;
    let [holder] = cluster.draw_servers();
    set_migration_paused(&injector, true).await;
    let spare_disks = cluster.start_node(NodeKind::Storage).machine.get_disks();
    sleep(REACTION_TIME).await;
    start_drain(&injector, &holder).await;
    sleep(REACTION_TIME).await;
    spare_disks.iter().for_each(|disk| disk.set_capacity(disk.get_used_bytes()));
    sleep(3 * REACTION_TIME).await;
    set_migration_paused(&injector, false).await;
    let has_diagnosis = async || {
        let mut diagnoses = cluster.fetch_status().await.diagnoses.into_iter();
        diagnoses.any(|item| item.kind == DiagnosisKind::DrainBlocked && item.message.contains("policy `coded`"))
    };
    sleep(REACTION_TIME).await;
    assert!(has_diagnosis().await && !holder.is_retired(), "no diagnosis: {:?}", cluster.fetch_status().await);
    spare_disks.iter().for_each(|disk| disk.set_capacity(1 << 30));
    wait_until(|| holder.is_retired()).await;
    assert!(!has_diagnosis().await, "the diagnosis remains after the drain");
    require_coded_bytes(cluster, 2 * FILE_BYTES).await;
    check_range(cluster, "/archive/first", 0, &data).await;
}

/// The only server that can take a drained one's fragments is down for some time.
pub async fn move_to_a_spare_that_is_down(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let data = save_archive(cluster).await;
    let [holder] = cluster.draw_servers();
    set_migration_paused(&injector, true).await;
    let spare = cluster.start_node(NodeKind::Storage);
    sleep(REACTION_TIME).await;
    start_drain(&injector, &holder).await;
    let holds = fail_nodes(cluster, &[spare]).await;
    set_migration_paused(&injector, false).await;
    sleep(2 * REACTION_TIME).await;
    drop(holds);
    wait_until(|| holder.is_retired()).await;
    require_coded_bytes(cluster, 2 * FILE_BYTES).await;
    check_range(cluster, "/archive/first", 0, &data).await;
}

/// All files of the workloads have the policy.
pub async fn random_faults_under_the_coded_policy(injector: Arc<Injector>) {
    keep_directory_coded(&injector.cluster, "/").await;
    random_faults(injector).await;
}

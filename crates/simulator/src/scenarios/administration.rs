//! An operator who relies on what the commands report, in a cluster whose groups are mostly idle.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochfs_client::OpenOptions;
use epochfs_protocol::admin::{ChangeServers, Health, ServerChange, SetMigration};
use epochfs_types::{GroupIndex, ServerId};
use tokio::time::sleep;

use super::run_without_error;
use crate::cluster::Cluster;
use crate::disk_survey::DiskSurvey;
use crate::faults::Injector;
use crate::node::{Node, NodeKind};
use crate::reports::{check_damaged_files, check_status, remove_lost_servers, request_stop};
use crate::settings::{LARGE_CAPACITY_BYTES, Settings};
use crate::workloads::ActorCounts;
use crate::workloads::markers::{check_markers, save_random_marker};
use crate::world::CrashKind;

/// Time in which a cluster without faults notices and reports a change of its disks.
const REPORT_TIME: Duration = Duration::from_secs(15);

pub(super) fn make_groups_idle(settings: &mut Settings) {
    settings.actor_counts = ActorCounts { markers: 1, ..ActorCounts::default() };
    (settings.server_count, settings.store.capacity_bytes) = (7, Some(LARGE_CAPACITY_BYTES));
    settings.session_timeout = Duration::from_secs(60);
}

/// Any number of servers stops, and the operator destroys each one that `remove --lost` accepts.
///
/// Directly after an approved stop, all data is readable and writable.
pub(super) async fn approved_stops_and_removals(injector: Arc<Injector>) {
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    injector.power_off_nodes(&cluster.list_nodes(&[NodeKind::Storage]), Duration::from_secs(1)).await;
    sleep(REPORT_TIME / 3).await;
    let mut holds = Vec::new();
    for _ in 0..12 {
        let is_paused = Some(world.draw_bool(0.3));
        injector.operator.set_migration(&SetMigration { is_paused, ..SetMigration::default() }).await;
        let map = cluster.fetch_map().await;
        let approved_holds = injector.operator.stop_approved_servers().await;
        if !approved_holds.is_empty() {
            let node = cluster.draw_node(&[NodeKind::Client]);
            node.run_client(|client| check_markers(cluster.clone(), client)).await;
            node.run_client(|client| save_random_marker(cluster.clone(), client)).await;
        }
        holds.extend(approved_holds);
        // Without an approval, none, some or all of the members that one group had before the stop fail.
        let (group, probability) = (world.draw_item(&map.groups), world.draw_option([0.0, 0.0, 0.5, 1.0]));
        let members = group.and_then(|group| group.configuration).expect("the cluster was clean").members;
        let nodes = members.iter().filter_map(|member| cluster.find_node(&map.servers[&member.server_id].name));
        for node in nodes.filter(|_| world.draw_bool(probability)) {
            holds.push(node.hold_restart());
            node.machine.get_process().inspect(|process| process.crash(CrashKind::Kill));
        }
        sleep(Duration::from_millis(world.draw_value(0..2000))).await;
        check_damaged_files(cluster).await;
        destroy_approved_servers(cluster).await;
        if holds.len() > 3 || world.draw_bool(0.3) {
            holds.clear();
            sleep(Duration::from_millis(world.draw_value(0..8000))).await;
        }
    }
    injector.operator.set_migration(&SetMigration { is_paused: Some(false), ..SetMigration::default() }).await;
}

/// The disks of a member hang, and its substitute waits for the repair delay. The operator asks to stop and to remove
/// the servers with the other copies.
pub(super) async fn approvals_beside_a_hung_server(injector: Arc<Injector>) {
    const HANG_TIME: Duration = Duration::from_secs(40);
    let (cluster, operator) = (&injector.cluster, &injector.operator);
    let map = cluster.fetch_map().await;
    operator.set_migration(&SetMigration { repair_delay: Some(10 * HANG_TIME), ..SetMigration::default() }).await;
    sleep(REPORT_TIME / 3).await;
    let members = map.groups[0].configuration.as_ref().expect("the cluster is clean").members;
    let nodes = members.map(|member| cluster.find_server(&map, member.server_id).expect("it was not erased"));
    let [hung_node, other_nodes @ ..] = cluster.world.take_items::<_, 3>(nodes.to_vec());
    let names = other_nodes.each_ref().map(|node| node.machine.name.to_string());
    hung_node.machine.hang_disks(HANG_TIME);
    sleep(REPORT_TIME).await;
    check_status(cluster).await;
    request_stop(cluster, &names).await;
    let _holds = other_nodes.each_ref().map(Node::hold_restart);
    other_nodes.iter().for_each(|node| node.machine.lose_power());
    sleep(REPORT_TIME / 3).await;
    remove_lost_servers(cluster, &names, true).await;
    let repair_delay = Some(map.migration.repair_delay);
    operator.set_migration(&SetMigration { repair_delay, ..SetMigration::default() }).await;
    sleep(HANG_TIME - REPORT_TIME).await;
}

/// Erases some of the servers that are stopped, if `remove --lost` accepts them.
async fn destroy_approved_servers(cluster: &Cluster) {
    let mut nodes = cluster.list_nodes(&[NodeKind::Storage]);
    nodes.retain(|node| node.machine.get_process().is_none() && cluster.world.draw_bool(0.4));
    let _holds = Vec::from_iter(nodes.iter().map(Node::hold_restart));
    let names = Vec::from_iter(nodes.iter().map(|node| node.machine.name.to_string()));
    if !names.is_empty() && remove_lost_servers(cluster, &names, false).await {
        cluster.world.record_coverage("operator: approved servers destroyed");
        cluster.record_damage(nodes.len());
        nodes.iter().for_each(|node| node.machine.erase_disks());
    }
}

/// A block is corrupt on all three servers. Exactly its file is reported, also after a restart, until it is deleted.
pub(super) async fn unrepairable_block(injector: Arc<Injector>) {
    const PATH: &str = "/corrupt";
    const CONTENTS: &[u8] = b"the contents of an unrepairable block";
    let (cluster, node) = (&injector.cluster, injector.cluster.draw_node(&[NodeKind::Client]));
    run_without_error(&node, |client| async move {
        let file = client.open_path(PATH, OpenOptions::CREATE).await?;
        file.write(0, CONTENTS.repeat(1000).into()).await?;
        file.close().await
    })
    .await;
    sleep(REPORT_TIME / 3).await;
    let (servers, admin) = (cluster.list_nodes(&[NodeKind::Storage]), cluster.create_admin_client());
    servers.iter().for_each(|server| injector.corrupt_bytes_beyond_promises(server, CONTENTS));
    admin.verify_copies(|_, _| {}).await.expect("the services are up");
    let check_report = async |expected_health: Health, expected_path: Option<String>| {
        sleep(REPORT_TIME).await;
        let files = admin.list_damaged_files().await.expect("the services are up");
        let report = (cluster.fetch_status().await.health, Vec::from_iter(files.into_iter().map(|file| file.path)));
        assert_eq!(report, (expected_health, Vec::from_iter(expected_path)), "false report of corrupt data");
    };
    check_report(Health::Unavailable, Some(PATH.into())).await;
    injector.power_off_nodes(&servers, Duration::from_secs(1)).await;
    check_report(Health::Unavailable, Some(PATH.into())).await;
    run_without_error(&node, |client| async move { client.remove_path(PATH).await }).await;
    check_report(Health::Ok, None).await;
}

/// The dry runs of a drain, or of its cancellation, predict the copies that then appear on the disks.
pub(super) async fn forecast_of_a_change(injector: Arc<Injector>) {
    let (cluster, operator) = (&injector.cluster, &injector.operator);
    let name = cluster.draw_node(&[NodeKind::Storage]).machine.name.to_string();
    let change_server = async |change, is_dry_run| {
        let request = ChangeServers { changes: vec![(name.clone(), change)], is_dry_run };
        cluster.call_map_service(&request).await.expect("three failure domains remain")
    };
    sleep(Duration::from_millis(cluster.world.draw_value(0..1000))).await;
    let mut change = ServerChange::Drain;
    if cluster.world.draw_bool(0.5) {
        operator.set_migration(&SetMigration { is_paused: Some(true), ..SetMigration::default() }).await;
        change_server(std::mem::replace(&mut change, ServerChange::CancelDrain), false).await;
        sleep(REPORT_TIME / 3).await;
    }
    let old_copies = list_first_marker_copies(cluster).await;
    let forecast = change_server(change.clone(), true).await;
    assert!(change_server(change, false).await.is_changed, "the dry run changed the map");
    operator.set_migration(&SetMigration { is_paused: Some(false), ..SetMigration::default() }).await;
    operator.wait_until_clean().await;
    let (copies, map) = (list_first_marker_copies(cluster).await, cluster.fetch_map().await);
    assert_eq!(
        forecast.moved_replica_count as usize,
        copies.difference(&old_copies).count(),
        "false forecast of moves"
    );
    for server in forecast.servers {
        let group_count = copies.iter().filter(|(_, server_id)| map.servers[server_id].name == server.name).count();
        assert_eq!(server.resulting_group_count as usize, group_count, "false forecast for {}", server.name);
    }
}

/// Returns the servers that hold the first marker of each group.
async fn list_first_marker_copies(cluster: &Cluster) -> BTreeSet<(GroupIndex, ServerId)> {
    loop {
        if let ((), Some(survey)) = DiskSurvey::take_with(cluster, async {}).await {
            let markers = survey.markers.iter().take(survey.map.groups.len());
            return markers.flat_map(|marker| marker.holder_ids.iter().map(|id| (marker.group, *id))).collect();
        }
    }
}

//! Two members of a group return on old disks, the third is missing, and the operator considers continuing without it.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_admin::{AcceptedLoss, Service};
use epochfs_protocol::admin::{
    AdminRefusal, ChangeServers, ContinuationReport, ContinueWithoutServers, DiagnosisKind, ServerChange,
};
use tokio::time::sleep;

use super::restarts::{IDLE_PATH, RESTART_TIME, check_idle_file, draw_members, save_idle_file};
use super::{WARM_UP_TIME, run_without_error};
use crate::cluster::Cluster;
use crate::faults::{DiskBackup, DiskLoss, Injector};
use crate::node::{Node, NodeKind, RestartHold};

/// Time in which the groups of a missing server get three complete members. It exceeds the repair delay.
const REPAIR_TIME: Duration = Duration::from_secs(100);

/// Saves the idle file, and cuts the power of all servers. Two members of the first group get their disks from before
/// the save. Returns the third, which stays down until its hold is dropped.
///
/// The map service is down in between, so it cannot tell that those disks are old.
async fn roll_back_two_members(injector: &Injector, loss: DiskLoss) -> (Arc<Node>, RestartHold) {
    let cluster = &injector.cluster;
    sleep(WARM_UP_TIME).await;
    let [missing_node, old_nodes @ ..] = draw_members(cluster).await;
    cluster.permit_error(libc::EIO);
    let map_nodes = cluster.list_nodes(&[NodeKind::Map]);
    let (hold, map_holds) = (missing_node.hold_restart(), Vec::from_iter(map_nodes.iter().map(Node::hold_restart)));
    map_nodes.iter().for_each(|node| node.machine.lose_power());
    sleep(Duration::from_secs(1)).await;
    let backups = old_nodes.each_ref().map(DiskBackup::create);
    save_idle_file(cluster).await;
    sleep(Duration::from_secs(2)).await;
    cluster.list_nodes(&[NodeKind::Storage]).iter().for_each(|node| node.machine.lose_power());
    backups.into_iter().for_each(|backup| injector.apply_disk_loss(backup, loss));
    drop(map_holds);
    sleep(2 * RESTART_TIME).await;
    (missing_node, hold)
}

async fn continue_without(
    cluster: &Cluster,
    node: &Node,
    accepted_loss: AcceptedLoss,
) -> Result<ContinuationReport, AdminRefusal> {
    let request = ContinueWithoutServers {
        names: vec![node.machine.name.to_string()],
        accepts_stale_data: accepted_loss == AcceptedLoss::Known,
        skips_awaited_logs: accepted_loss == AcceptedLoss::IfRestored,
    };
    cluster.call_map_service(&request).await
}

async fn remove_server(cluster: &Cluster, node: &Node, change: ServerChange) -> Result<(), AdminRefusal> {
    let request = ChangeServers { changes: vec![(node.machine.name.to_string(), change)], is_dry_run: false };
    cluster.call_map_service(&request).await.map(drop)
}

/// The old disks are copies of the files. A continuation omits the group, also with the flag for undetected ones.
pub(super) async fn two_copies_beside_a_missing_member(injector: Arc<Injector>) {
    let (missing_node, hold) = roll_back_two_members(&injector, DiskLoss::OldFiles).await;
    let report = continue_without(&injector.cluster, &missing_node, AcceptedLoss::IfRestored).await;
    assert!(report.expect("the server exists").old_disk_group_count > 0, "undetected copy");
    drop(hold);
    check_idle_file(&injector.cluster).await;
}

/// The old disks are snapshots. The operator passes no flag, and the missing member returns.
pub(super) async fn two_snapshots_beside_a_missing_member(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let (missing_node, hold) = roll_back_two_members(&injector, DiskLoss::OldDisks).await;
    let result = match cluster.world.draw_bool(0.5) {
        true => continue_without(cluster, &missing_node, AcceptedLoss::None).await.map(drop),
        false => remove_server(cluster, &missing_node, ServerChange::RemoveLost).await,
    };
    assert!(result.is_err(), "an awaited log is skipped without consent");
    drop(hold);
    check_idle_file(cluster).await;
}

/// All members of the metadata service lose power, and one stays down. The operator first passes no flag.
pub(super) async fn missing_metadata_member_after_a_power_loss(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    save_idle_file(cluster).await;
    let missing_node = cluster.draw_node(&[NodeKind::Metadata]);
    let _hold = missing_node.hold_restart();
    injector.power_off_nodes(&cluster.list_nodes(&[NodeKind::Metadata]), Duration::ZERO).await;
    let (admin, names) = (cluster.create_admin_client(), [missing_node.machine.name.to_string()]);
    let continue_service = |loss| admin.continue_without_members(Service::Metadata, names.clone().into(), loss);
    assert!(continue_service(AcceptedLoss::None).await.is_err(), "an awaited log is skipped without consent");
    continue_service(AcceptedLoss::IfRestored).await.expect("the running members are current");
    check_idle_file(cluster).await;
}

/// The operator continues from the old disks. The skipped member returns before or after the repair of its groups.
pub(super) async fn return_of_a_skipped_member(injector: Arc<Injector>) {
    let (cluster, admin) = (&injector.cluster, injector.cluster.create_admin_client());
    let options = [(DiskLoss::OldDisks, AcceptedLoss::IfRestored), (DiskLoss::OldFiles, AcceptedLoss::Known)];
    let (loss, accepted_loss) = cluster.world.draw_option(options);
    let (skipped_node, hold) = roll_back_two_members(&injector, loss).await;
    continue_without(cluster, &skipped_node, accepted_loss).await.expect("the operator accepts the loss");
    sleep(cluster.world.draw_option([RESTART_TIME, REPAIR_TIME])).await;
    drop(hold);
    for delay in [RESTART_TIME, REPAIR_TIME] {
        sleep(delay).await;
        let files = admin.list_damaged_files().await.expect("the services are up");
        let entries = Vec::from_iter(files.into_iter().map(|file| (file.path, file.diverged_servers)));
        let expected_entry = (IDLE_PATH.to_owned(), [skipped_node.machine.name.to_string()].into());
        assert_eq!(entries, [expected_entry], "abandoned writes are not kept and listed");
        let diagnoses = cluster.fetch_status().await.diagnoses;
        assert!(diagnoses.iter().any(|entry| entry.kind == DiagnosisKind::WritesAbandoned), "{diagnoses:?}");
        skipped_node.machine.lose_power();
    }
    let node = cluster.draw_node(&[NodeKind::Client]);
    run_without_error(&node, |client| async move { client.remove_path(IDLE_PATH).await }).await;
    admin.discard_lost_data(false).await.expect("the services are up");
}

/// Two members of a group are destroyed. The third crashes, and its files are copied to a new disk.
pub(super) async fn intact_copy_beside_two_losses(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    save_idle_file(cluster).await;
    sleep(WARM_UP_TIME).await;
    let [copied_node, erased_nodes @ ..] = draw_members(cluster).await;
    cluster.permit_error(libc::EIO);
    cluster.record_damage(erased_nodes.len());
    // The operator declares the erased disks lost with --accept-data-loss.
    cluster.may_lose_data.store(true, Ordering::Relaxed);
    erased_nodes.iter().for_each(|node| node.machine.erase_disks());
    copied_node.machine.lose_power();
    copied_node.machine.get_disks().iter().for_each(|disk| disk.replace_file_identities());
    sleep(2 * RESTART_TIME).await;
    let remedies =
        Vec::from_iter(cluster.fetch_status().await.diagnoses.into_iter().map(|entry| entry.remedy)).concat();
    let is_refused = cluster.create_admin_client().discard_lost_data(false).await.is_err();
    assert!(is_refused && !remedies.contains("discard-lost-data"), "an intact copy is discarded: {remedies}");
    let command = format!("continue-without {} --accept-stale-data", copied_node.machine.name);
    assert!(remedies.contains(&command), "no {command:?} in {remedies}");
    continue_without(cluster, &copied_node, AcceptedLoss::Known).await.expect("the operator accepts stale data");
    check_idle_file(cluster).await;
}

//! Restores of the services from backups. The backups are real files, since the operator's library writes them.

use std::sync::Arc;

use epochfs_admin::Service;
use epochfs_types::{Descriptor, GroupIndex, REPLICA_COUNT};
use tokio::time::sleep;

use super::health::save_after_backup;
use super::{
    REACTION_TIME, check_range, check_statuses, generate_data, list_members, save_range, set_migration_paused,
    start_drain, wait_until,
};
use crate::faults::{DiskLoss, Injector};
use crate::node::{Node, NodeKind};
use crate::scenarios::run_without_error;
use crate::stored_data::ByteAddress;

/// The map service is restored during a holder's drain, from a backup that knows of neither the drain nor the extent.
pub async fn map_restore_during_a_drain(injector: Arc<Injector>) {
    let (cluster, admin) = (&injector.cluster, injector.cluster.create_admin_client());
    let backup_path = tempfile::NamedTempFile::new().expect("the temporary directory is writable").into_temp_path();
    admin.back_up_map(&backup_path).await.expect("the services are up");
    let (write, disk_backup) = save_after_backup(&injector).await;
    set_migration_paused(&injector, true).await;
    start_drain(&injector, &write.holders[1]).await;
    sleep(REACTION_TIME).await;
    {
        let _guard = cluster.map_restore_lock.write().await;
        sleep(REACTION_TIME).await;
        cluster.permit_error(libc::EIO);
        cluster.draw_node(&[NodeKind::Map]).machine.erase_disks();
        admin.create_empty_service(Service::Map).await.expect("the member runs");
        admin.restore_map(&backup_path).await.expect("the storage servers are up");
    }
    check_statuses(cluster, REACTION_TIME).await;
    assert!(!write.holders[1].is_retired(), "early end of a drain: the extent is not converted");
    injector.apply_disk_loss(disk_backup, DiskLoss::OldDisks);
    check_statuses(cluster, REACTION_TIME).await;
    set_migration_paused(&injector, false).await;
    wait_until(|| write.holders[1].is_retired()).await;
    write.check_contents().await;
}

fn count_fragments(descriptor: &Descriptor, servers: &[Arc<Node>]) -> usize {
    descriptor.iter_fragments().filter(|(key, _)| servers.iter().any(|server| server.has_fragment(key))).count()
}

/// The metadata service is lost when only holders have applied a deletion. The restore must not present the file as intact.
pub async fn namespace_restore_after_a_deletion(injector: Arc<Injector>) {
    const PATH: &str = "/deleted";
    const KEPT_PATH: &str = "/kept";
    let (cluster, admin) = (&injector.cluster, injector.cluster.create_admin_client());
    let (data, members) = (generate_data(cluster, 100_000), list_members(cluster).await);
    save_range(cluster, KEPT_PATH, 0, &data).await;
    let address =
        ByteAddress { group: GroupIndex(0), data_id: save_range(cluster, PATH, 0, &data).await.data_id, offset: 0 };
    let descriptor = members[0].find_descriptor(address).expect("the write was coded");
    let backup_path = tempfile::NamedTempFile::new().expect("the temporary directory is writable").into_temp_path();
    sleep(REACTION_TIME).await;
    admin.back_up_namespace(&backup_path).await.expect("the services are up");
    let (metadata_nodes, servers) =
        (cluster.list_nodes(&[NodeKind::Metadata]), cluster.list_nodes(&[NodeKind::Storage]));
    let clients = cluster.list_nodes(&[NodeKind::Client]);
    let client_holds = Vec::from_iter(clients.iter().map(Node::hold_restart));
    let delete_file = async {
        let node = cluster.draw_node(&[NodeKind::Client]);
        run_without_error(&node, |client| async move { client.remove_path(PATH).await }).await;
        wait_until(|| count_fragments(&descriptor, &servers) <= REPLICA_COUNT).await;
        // The messages that the lost service has sent never arrive.
        for member in &members {
            let network = &cluster.world.network;
            network.list_connections(&member.machine.name).into_iter().for_each(|id| network.reset_connection(id));
        }
        metadata_nodes[0].machine.erase_disks();
        clients.iter().for_each(|client| client.machine.lose_power());
    };
    injector.block_messages(&metadata_nodes, &members, delete_file).await;
    admin.create_empty_service(Service::Metadata).await.expect("the member runs");
    let report = admin.restore_namespace(&backup_path, false, |_, _| {}).await.expect("the storage servers are up");
    drop(client_holds);
    let is_reported = report.omitted_paths.iter().chain(report.quarantine_paths.keys()).any(|path| path == PATH);
    assert!(is_reported, "unreported deletion: {PATH} is restored without its fragments: {report:?}");
    for path in report.quarantine_paths.into_values() {
        let node = cluster.draw_node(&[NodeKind::Client]);
        run_without_error(&node, |client| async move { client.remove_path(&path).await }).await;
    }
    check_range(cluster, KEPT_PATH, 0, &data).await;
}

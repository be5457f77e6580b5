//! A restore of the namespace into a new service, while the old one still runs.

use std::sync::Arc;
use std::time::Duration;

use epochfs_admin::{AdminClient, Service};
use epochfs_protocol::Role;
use epochfs_transport::ServiceClient;
use tokio::time::sleep;

use super::restarts::{self, draw_members, save_idle_file};
use super::{WARM_UP_TIME, run_without_error};
use crate::cluster::create_endpoint;
use crate::faults::Injector;
use crate::node::NodeKind;
use crate::settings::Settings;

/// Time in which the group gets three complete members again. It exceeds the repair delay.
const REPAIR_TIME: Duration = Duration::from_secs(100);

pub(super) fn adjust_settings(settings: &mut Settings) {
    restarts::configure_idle_pool(settings);
    (settings.server_count, settings.group_count) = (5, 1);
}

/// The old members and the clients are cut off together with two of the three servers of their map. The other side
/// replaces those servers, so all holders of its own map answer.
pub(super) async fn restore_beside_cut_off_members(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    save_idle_file(cluster).await;
    sleep(WARM_UP_TIME).await;
    let backup_path = tempfile::NamedTempFile::new().expect("the temporary directory is writable").into_temp_path();
    cluster.create_admin_client().back_up_namespace(&backup_path).await.expect("the services are up");
    let mut cut_nodes = cluster.list_nodes(&[NodeKind::Metadata, NodeKind::Client]);
    cut_nodes.extend(draw_members(cluster).await.into_iter().take(2));
    let new_node = cluster.start_node(NodeKind::Metadata);
    let restore_namespace = async {
        sleep(REPAIR_TIME).await;
        let endpoint = create_endpoint(Role::Administrator);
        let new_service = ServiceClient::new(endpoint.clone(), vec![new_node.machine.get_address()]);
        let admin = AdminClient::from_services(endpoint, cluster.map_service.clone(), new_service);
        admin.create_empty_service(Service::Metadata).await.expect("the member is empty");
        let result = admin.restore_namespace(&backup_path, false, |_, _| {}).await;
        let node = cluster.draw_node(&[NodeKind::Client]);
        run_without_error(&node, |client| async move { client.create_directories("/directory").await }).await;
        let error = result.expect_err("replaced members have confirmed a change after the restore");
        assert!(error.to_string().contains("--accept-lost-mount-changes"), "{error:#}");
        new_node.retire();
    };
    injector.isolate_nodes(&cut_nodes, &NodeKind::ALL, restore_namespace).await;
}

//! An emptied map service, which must not act as the map service of a new cluster.

use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::Role;
use epochfs_protocol::admin::{CreateCluster, DiagnosisKind, GetMap};
use epochfs_protocol::raft::ChangeMembers;
use epochfs_transport::TransportError;
use tokio::time::sleep;

use crate::faults::Injector;
use crate::node::{Node, NodeKind};

/// Time in which the running calls of the operator end, and the storage servers offer their maps.
const REACTION_TIME: Duration = Duration::from_secs(10);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);

/// The map service loses its disks while the storage servers are down, so that nothing shows it the existing cluster.
pub async fn emptied_map_without_servers(injector: Arc<Injector>) {
    let (cluster, admin) = (&injector.cluster, injector.cluster.create_admin_client());
    sleep(super::WARM_UP_TIME).await;
    let _guard = cluster.map_restore_lock.write().await;
    sleep(REACTION_TIME).await;
    cluster.permit_error(libc::EIO);
    let servers = cluster.list_nodes(&[NodeKind::Storage]);
    let holds = Vec::from_iter(servers.iter().map(Node::hold_restart));
    for server in &servers {
        server.stop_cleanly().await;
    }
    cluster.list_nodes(&[NodeKind::Map]).iter().for_each(|member| member.machine.erase_disks());
    admin.create_empty_service(epochfs_admin::Service::Map).await.expect("the members run");

    let service = &cluster.map_service;
    let result = service.call_leader(&GetMap, ATTEMPT_TIMEOUT).await.map(drop);
    assert_eq!(result, Err(TransportError::NotCreated), "an empty map service has answered a query");
    let request = ChangeMembers { add_address: None, remove_member: Some("map-9".to_owned()) };
    let result = service.call_leader(&request, ATTEMPT_TIMEOUT).await.map(drop);
    assert_eq!(result, Err(TransportError::NotCreated), "an empty map service has accepted a change of its members");
    let result = service.call_leader(&CreateCluster, ATTEMPT_TIMEOUT).await;
    assert_eq!(result, Err(TransportError::Unauthorized), "an administrator has created a cluster");
    let diagnoses = admin.get_unchecked_status().await.expect("the service has a leader").diagnoses;
    assert_eq!(Vec::from_iter(diagnoses.iter().map(|diagnosis| diagnosis.kind)), [DiagnosisKind::CreationAwaited]);

    drop(holds);
    sleep(REACTION_TIME).await;
    let result = cluster.create_admin_client_as(Role::Authority).create_cluster().await;
    assert!(result.is_err(), "a new cluster has replaced one whose storage servers run");
    let request = epochfs_protocol::admin::RestoreMap { backup: Vec::new(), accepts_stale_data: false };
    admin.send_map_backup(&request).await.expect("the storage servers are up");
}

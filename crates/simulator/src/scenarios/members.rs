//! Old and full disks of the services' members.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::OpenOptions;
use epochfs_protocol::admin::{DiagnosisKind, Health};
use epochfs_runtime::Disk;
use tokio::time::sleep;

use super::{WARM_UP_TIME, run_without_error};
use crate::faults::Injector;
use crate::node::NodeKind;

const SERVICES: [NodeKind; 2] = [NodeKind::Map, NodeKind::Metadata];
/// Time in which the leader learns of a change of the members' free space.
const SPACE_DETECTION_TIME: Duration = Duration::from_secs(3);

pub(super) async fn restart_with_two_old_members(injector: Arc<Injector>) {
    sleep(WARM_UP_TIME).await;
    injector.operator.start_servers(1);
    injector.restart_with_old_members(injector.cluster.world.draw_option(SERVICES)).await;
}

/// Another program takes all free space of every member's file system.
pub(super) async fn full_member_disks(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let (members, client) = (cluster.list_nodes(&SERVICES), cluster.draw_node(&[NodeKind::Client]));
    let create_file = async |path: &'static str| {
        let create =
            client.run_client(|client| async move { client.open_path(path, OpenOptions::CREATE).await.map(drop) });
        create.await.expect("the client does not crash").map_err(|error| error.get_errno())
    };
    assert_eq!(create_file("/earlier").await, Ok(()));
    sleep(WARM_UP_TIME).await;
    cluster.permit_error(libc::ENOSPC);
    let processes = Vec::from_iter(members.iter().map(|node| node.machine.get_process().expect("the member runs")));
    let disks = Vec::from_iter(members.iter().flat_map(|node| node.machine.get_disks()));
    let capacity_bytes = disks[0].get_space().expect("the disk works").total_bytes;
    disks.iter().for_each(|disk| disk.set_capacity(disk.get_used_bytes()));
    sleep(SPACE_DETECTION_TIME).await;

    assert_eq!([create_file("/earlier").await, create_file("/later").await], [Ok(()), Err(libc::ENOSPC)]);
    run_without_error(&client, |client| async move { client.remove_path("/earlier").await }).await;
    let status = cluster.create_admin_client().get_full_status().await.expect("the map service has a leader");
    let diagnoses = status.diagnoses.iter().filter(|diagnosis| diagnosis.kind == DiagnosisKind::MemberFull);
    assert_eq!(diagnoses.flat_map(|diagnosis| &diagnosis.server_names).count(), members.len());
    assert_ne!(status.health, Health::Ok);
    assert!(!processes.iter().any(|process| process.has_crashed()), "a member has exited");

    disks.iter().for_each(|disk| disk.set_capacity(capacity_bytes));
    sleep(SPACE_DETECTION_TIME).await;
    assert_eq!(create_file("/later").await, Ok(()));
}

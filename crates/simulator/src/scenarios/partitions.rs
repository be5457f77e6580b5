//! Failures of single links and clients, with checks of the progress and the status while they last.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochfs_admin::Service;
use epochfs_client::metadata::{InodeId, MAX_LEASE_TIME, PromptAttributes};
use epochfs_client::{Client, Error, OpenOptions};
use epochfs_protocol::admin::{DiagnosisKind, Health};
use futures::future::join;
use tokio::time::{sleep, timeout};

use super::links::find_leader;
use super::run_without_error;
use crate::cluster::Cluster;
use crate::faults::Injector;
use crate::node::{Node, NodeKind};
use crate::settings::{LARGE_CAPACITY_BYTES, Settings};

const PATH: &str = "/partition";
/// Less than the transport needs to close a silent connection.
const RELAY_TIMEOUT: Duration = Duration::from_secs(9);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(25);
const STATUS_TIMEOUT: Duration = Duration::from_secs(20);

/// Every server is a primary, and no session times out within the time limits of the checks.
pub(super) fn adjust_settings(settings: &mut Settings) {
    (settings.group_count, settings.domain_count, settings.buffer_shared_writes) = (16, None, false);
    (settings.session_timeout, settings.store.capacity_bytes) = (Duration::from_secs(30), Some(LARGE_CAPACITY_BYTES));
}

/// Returns data that has a stripe in every group.
pub(super) fn draw_checkpoint(cluster: &Cluster) -> Bytes {
    let Settings { group_count, stripe_size_bytes, .. } = cluster.settings;
    let draw_stripe = |_| vec![cluster.world.draw_value(1..=u8::MAX); stripe_size_bytes as usize];
    (0..group_count).flat_map(draw_stripe).collect()
}

pub(super) async fn run_within<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send + 'static>(
    (limit, description): (Duration, &str),
    node: &Node,
    operation: impl FnOnce(Client) -> F,
) -> T {
    let result = timeout(limit, run_without_error(node, operation)).await;
    result.unwrap_or_else(|_| panic!("no progress: {description} on {} took more than {limit:?}", node.machine.name))
}

/// Waits until the presence of a diagnosis of `kind` that names all `nodes` equals `is_expected`.
pub(super) async fn wait_for_diagnosis(cluster: &Cluster, kind: DiagnosisKind, nodes: &[&Node], is_expected: bool) {
    let names = Vec::from_iter(nodes.iter().map(|node| &*node.machine.name));
    let deadline = cluster.world.get_time() + STATUS_TIMEOUT;
    loop {
        let view = cluster.create_admin_client().get_status_view().await.expect("the services are up");
        let mut diagnoses = view.diagnoses.iter().filter(|diagnosis| diagnosis.kind == kind);
        let is_present = diagnoses.any(|diagnosis| names.iter().all(|name| diagnosis.message.contains(name)));
        assert!(!is_present || view.health != Health::Ok, "the health is ok despite {:?}", view.diagnoses);
        if is_present == is_expected {
            return;
        }
        assert!(cluster.world.get_time() < deadline, "wrong status of {kind:?} for {names:?}: {:?}", view.diagnoses);
        sleep(Duration::from_millis(500)).await;
    }
}

/// A client writes and reads a checkpoint while it reaches some servers, or all but one, only through relays.
pub(super) async fn client_cut_off_from_servers(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let (node, [first_server, relay]) = (cluster.draw_node(&[NodeKind::Client]), cluster.draw_servers());
    let cuts_all_but_one = cluster.world.draw_bool(0.3);
    let mut servers = cluster.list_nodes(&[NodeKind::Storage]);
    servers.retain(|server| Arc::ptr_eq(server, &first_server) || (cuts_all_but_one && !Arc::ptr_eq(server, &relay)));
    let data = draw_checkpoint(cluster);
    let check_progress = async {
        let limit = (RELAY_TIMEOUT * servers.len() as u32, "the checkpoint");
        run_within(limit, &node, |client| async move {
            let file = client.open_path(PATH, OpenOptions::CREATE).await?;
            file.write(0, data.clone()).await?;
            file.close().await?;
            let file = client.open_path(PATH, OpenOptions::READ).await?;
            assert!(file.read(0, data.len() as u64).await?.concat() == data, "wrong bytes in {PATH}");
            file.close().await
        })
        .await;
        wait_for_diagnosis(cluster, DiagnosisKind::LinkFailed, &[&node, &first_server], true).await;
    };
    injector.cut_links(&node, &servers, check_progress).await;
    wait_for_diagnosis(cluster, DiagnosisKind::LinkFailed, &[], false).await;
}

/// `stat`, append and truncation of a shared file need an answer of every server.
pub(super) async fn metadata_leader_cut_off_from_a_server(injector: Arc<Injector>) {
    cut_off_metadata_leader(&injector, &injector.cluster.draw_servers::<1>(), RELAY_TIMEOUT).await;
}

/// No server can relay, so another member must lead.
pub(super) async fn metadata_leader_cut_off_from_all_servers(injector: Arc<Injector>) {
    cut_off_metadata_leader(&injector, &injector.cluster.list_nodes(&[NodeKind::Storage]), TRANSFER_TIMEOUT).await;
}

async fn cut_off_metadata_leader(injector: &Injector, servers: &[Arc<Node>], progress_timeout: Duration) {
    let cluster = &injector.cluster;
    let leader = find_leader(cluster, Service::Metadata).await;
    let [writer, other_writer] = cluster.world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    // The handle for reading rules out `Range` leases.
    let _other_files = run_without_error(&other_writer, |client| async move {
        Ok((client.open_path(PATH, OpenOptions::CREATE).await?, client.open_path(PATH, OpenOptions::READ).await?))
    })
    .await;
    let check_progress = async {
        run_within((progress_timeout, "changing a shared file"), &writer, |client| async move {
            let file = client.open_path(PATH, OpenOptions::WRITE).await?;
            assert_eq!([file.append("first".into()).await?, file.append("second".into()).await?], [0, 5]);
            assert_eq!(client.resolve_path(PATH).await?.size, 11, "wrong size of {PATH}");
            file.set_size(3).await?;
            assert_eq!(file.read(0, 100).await?.concat(), b"fir", "wrong bytes in {PATH}");
            file.close().await
        })
        .await;
        if let [server] = servers {
            wait_for_diagnosis(cluster, DiagnosisKind::LinkFailed, &[&leader, server], true).await;
        }
    };
    injector.cut_links(&leader, servers, check_progress).await;
    wait_for_diagnosis(cluster, DiagnosisKind::LinkFailed, &[], false).await;
}

/// A client renews its session, but reaches no storage server, so it cannot return its lease.
pub(super) async fn lease_holder_cut_off_from_all_servers(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let [holder, reader] = cluster.world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let file = run_without_error(&holder, |client| async move {
        let file = client.open_path(PATH, OpenOptions::CREATE).await?;
        file.write(0, "saved".into()).await?;
        file.sync().await.map(|()| file)
    })
    .await;
    let check_progress = async {
        let file =
            run_without_error(&holder, |_| async move { file.write(5, "unsaved".into()).await.map(|()| file) }).await;
        let limit = (RELAY_TIMEOUT + cluster.settings.session_timeout + MAX_LEASE_TIME, "the open");
        let read = run_within(limit, &reader, |client| async move {
            client.open_path(PATH, OpenOptions::READ).await?.read(0, 100).await
        });
        let (data, ()) = join(read, wait_for_diagnosis(cluster, DiagnosisKind::LinkFailed, &[&holder], true)).await;
        assert_eq!(data.concat(), b"saved", "wrong bytes in {PATH}");
        assert_eq!(holder.run_client(|_| file.close()).await, Some(Err(Error::SessionEnded)));
    };
    injector.isolate_nodes(std::slice::from_ref(&holder), &[NodeKind::Storage], check_progress).await;
}

/// A mount's kernel locks the directory during a lookup, so only `stat` may wait for the eviction.
pub(super) async fn lookups_of_a_dead_clients_files(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let [writer, observer] = cluster.world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let names = (0..16).map(|index| format!("partial-{index}"));
    let mut files = Vec::new();
    for path in names.clone().map(|name| format!("/{name}")) {
        let create = |client: Client| async move { client.open_path(&path, OpenOptions::CREATE).await };
        files.push(run_without_error(&writer, create).await);
    }
    cluster.permit_error(libc::EIO);
    writer.machine.lose_power();
    run_within((Duration::from_secs(3), "looking up 16 files"), &observer, |client| async move {
        for name in names {
            let result = client.lookup_promptly(InodeId::ROOT, name.as_bytes()).await?;
            assert!(matches!(result, PromptAttributes::Committed(_)), "{name} has current attributes: {result:?}");
        }
        Ok(())
    })
    .await;
    let stat = run_without_error(&observer, |client| async move { client.resolve_path("/partial-0").await });
    join(stat, wait_for_diagnosis(cluster, DiagnosisKind::ClientAwaited, &[&writer], true)).await;
    wait_for_diagnosis(cluster, DiagnosisKind::ClientAwaited, &[], false).await;
}

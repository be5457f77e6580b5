//! Holders of directory leases are paused and cut off, and the metadata leader changes.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use epochfs_client::OpenOptions;
use epochfs_client::metadata::{AttributeChanges, DIRECTORY_LEASE_TIME, InodeId, NewNode, Permissions};
use futures::future::{join, maybe_done, try_join_all};
use tokio::time::{Instant, sleep};

use super::{FAULT_PERIOD, run_without_error};
use crate::faults::{Fault, Injector};
use crate::node::{Node, NodeKind};
use crate::settings::Settings;
use crate::workloads::ActorCounts;

const FILE_COUNT: usize = 12;
const PAUSE_TIME: Duration = Duration::from_secs(30);
const MAX_CREATE_TIME: Duration = Duration::from_secs(2);

pub(super) fn adjust_settings(settings: &mut Settings) {
    (settings.client_count, settings.session_timeout) = (3, Duration::from_secs(60));
    settings.actor_counts = ActorCounts { files: 1, markers: 1, directories: 6, ..ActorCounts::default() };
}

pub(super) async fn directory_leases_during_faults(injector: Arc<Injector>) {
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    let interrupt_nodes = async {
        for _ in 0..15 {
            sleep(world.draw_duration(3000)).await;
            let nodes = [cluster.draw_node(&[world.draw_option([NodeKind::Client, NodeKind::Metadata])])];
            let duration = world.draw_duration(4000);
            match world.draw_value(0..3) {
                0 => injector.pause_node(&nodes[0], duration).await,
                1 => injector.isolate_nodes(&nodes, &NodeKind::ALL, sleep(duration)).await,
                _ => injector.power_off_nodes(&cluster.list_nodes(&[NodeKind::Metadata]), Duration::ZERO).await,
            }
        }
    };
    join(interrupt_nodes, injector.inject_faults(&[Fault::PacketDelay, Fault::BrokenConnections], FAULT_PERIOD)).await;
}

/// Creates and lists a directory of files, and returns its ID and that of its last file.
async fn fill_directory(node: &Node, path: &'static str) -> (InodeId, InodeId) {
    run_without_error(node, |client| async move {
        let directory_id = client.create_directories(path).await?.inode_id;
        for index in 1..=FILE_COUNT {
            client.open_path(&format!("{path}/{index}"), OpenOptions::CREATE).await?.close().await?;
        }
        client.list_path(path).await?;
        Ok((directory_id, client.lookup(directory_id, FILE_COUNT.to_string().as_bytes()).await?.inode_id))
    })
    .await
}

/// Of a client's creates that arrive during a recall, few wait at the leader. The others share a later batch.
pub(super) async fn concurrent_creates_during_a_recall(injector: Arc<Injector>) {
    const CREATE_COUNT: usize = 64;
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    let [holder, other] = world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let (directory_id, _) = fill_directory(&holder, "/listed").await;
    let creates = run_without_error(&other, |client| async move {
        let (permissions, start_time) = (Permissions { mode: 0o644, user_id: 0, group_id: 0 }, Instant::now());
        let create = async |index: usize| {
            client.create_node(directory_id, format!("new-{index}").as_bytes(), NewNode::Regular, permissions).await
        };
        try_join_all((0..CREATE_COUNT).map(create)).await?;
        assert!(start_time.elapsed() < MAX_CREATE_TIME, "a paused reader has delayed the creates");
        Ok(())
    });
    join(injector.pause_node(&holder, 2 * MAX_CREATE_TIME), creates).await;
    let entries = run_without_error(&holder, |client| async move { client.list_path("/listed").await }).await;
    assert_eq!(entries.len(), FILE_COUNT + CREATE_COUNT);
    let waiting_count = world.get_coverage_count("mutation: waited for another one's recall");
    assert!(waiting_count >= CREATE_COUNT as u64 / 2, "only {waiting_count} creates have shared a wait");
}

/// A paused reader hardly delays a create. The removals of a paused client are visible without a wait for it, also if
/// the leader changes meanwhile.
pub(super) async fn paused_directory_lease_holders(injector: Arc<Injector>) {
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    let [holder, other] = world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let (directory_id, _) = fill_directory(&holder, "/listed").await;
    let create = run_without_error(&other, |client| async move {
        let start_time = Instant::now();
        client.open_path("/listed/new", OpenOptions::CREATE).await?;
        assert!(start_time.elapsed() < MAX_CREATE_TIME, "a paused reader has delayed a create");
        Ok(())
    });
    join(injector.pause_node(&holder, 2 * MAX_CREATE_TIME), create).await;
    run_without_error(&holder, |client| async move { client.lookup(directory_id, b"new").await }).await;

    let (directory_id, file_id) = fill_directory(&holder, "/removed").await;
    run_without_error(&holder, |client| async move {
        for index in 1..=FILE_COUNT {
            client.unlink(directory_id, index.to_string().as_bytes()).await?;
        }
        Ok(())
    })
    .await;
    let check_removals = async {
        if world.draw_bool(0.5) {
            injector.power_off_nodes(&cluster.list_nodes(&[NodeKind::Metadata]), Duration::ZERO).await;
        }
        run_without_error(&other, |client| async move {
            let start_time = Instant::now();
            let (file, entries) = join(client.get_attributes(file_id), client.list_path("/removed")).await;
            assert!(start_time.elapsed() < PAUSE_TIME / 2, "a paused client's removals have delayed a listing");
            assert_eq!(file.map_err(|error| error.get_errno()), Err(libc::ESTALE), "a removed file exists");
            assert_eq!(entries?, [], "removed names exist");
            Ok(())
        })
        .await;
    };
    join(injector.pause_node(&holder, PAUSE_TIME), check_removals).await;
}

/// The only member of the metadata service restarts before the leases that it has granted expire.
pub(super) async fn quick_metadata_restarts(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let [reader, writer] = cluster.world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let (directory_id, file_id) = fill_directory(&reader, "/restarts").await;
    for group_id in 1..=15 {
        sleep(DIRECTORY_LEASE_TIME).await;
        run_without_error(&reader, |client| async move { client.read_directory(directory_id, 0, 100).await }).await;
        injector.power_off_nodes(&cluster.list_nodes(&[NodeKind::Metadata]), Duration::ZERO).await;
        let changes = AttributeChanges { group_id: Some(group_id), ..Default::default() };
        run_without_error(&writer, |client| async move { client.set_attributes(file_id, changes).await }).await;
        let file = run_without_error(&reader, |client| async move { client.get_attributes(file_id).await }).await;
        assert_eq!(file.group_id, group_id, "stale namespace: a lease has outlived its leader");
    }
}

/// A client removes a name after the service has answered its lookup, and before it polls that lookup again.
pub(super) async fn grant_after_an_own_removal(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let [creator, remover] = cluster.world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let (directory_id, _) = fill_directory(&creator, "/outdated").await;
    run_without_error(&remover, |client| async move {
        for name in (1..=FILE_COUNT).map(|index| index.to_string()) {
            // A recent change keeps the service from granting a lease.
            sleep(2 * DIRECTORY_LEASE_TIME).await;
            let mut early_lookup = pin!(maybe_done(client.lookup(directory_id, name.as_bytes())));
            _ = futures::poll!(&mut early_lookup);
            sleep(DIRECTORY_LEASE_TIME / 4).await;
            client.unlink(directory_id, name.as_bytes()).await?;
            early_lookup.await;
            let result = client.lookup(directory_id, name.as_bytes()).await.map_err(|error| error.get_errno());
            assert_eq!(result, Err(libc::ENOENT), "stale namespace: a grant has restored the removed name {name}");
        }
        Ok(())
    })
    .await;
}

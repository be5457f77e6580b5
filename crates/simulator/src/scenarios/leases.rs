//! A writer that returns its lease, or is evicted, while other clients open or read its file.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::{File, OpenOptions};
use futures::future::join;
use tokio::time::sleep;

use super::coded::list_members;
use super::{FAULT_PERIOD, run_without_error};
use crate::faults::{Fault, Injector};
use crate::node::{Node, NodeKind};

const PATH: &str = "/handover";
const STEP_TIME: Duration = Duration::from_millis(500);

async fn open_file(node: &Node, options: OpenOptions) -> File {
    run_without_error(node, |client| async move { client.open_path(PATH, options).await }).await
}

async fn write_data(node: &Node, file: File) -> File {
    run_without_error(node, |_| async move { file.write(0, "data".into()).await.map(|()| file) }).await
}

async fn read_data(node: &Node, file: File) -> (Vec<u8>, File) {
    run_without_error(node, |_| async move { file.read(0, 4).await.map(|chunks| (chunks.concat(), file)) }).await
}

/// A client writes after it has returned its `Exclusive` lease, while a paused client's open waits.
pub(super) async fn size_during_a_lease_handover(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let [writer, paused_writer, reader] = cluster.world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let file = open_file(&writer, OpenOptions::CREATE).await;
    // Both opens reach the service before the writer answers the recall.
    let open_for_writing =
        join(injector.pause_node(&writer, 2 * STEP_TIME), open_file(&paused_writer, OpenOptions::WRITE));
    let open_for_reading = async {
        sleep(STEP_TIME).await;
        join(injector.pause_node(&paused_writer, 10 * STEP_TIME), open_file(&reader, OpenOptions::READ)).await
    };
    let check_size = async {
        sleep(3 * STEP_TIME).await;
        let _file = write_data(&writer, file).await;
        let attributes = run_without_error(&reader, |client| async move { client.resolve_path(PATH).await }).await;
        assert_eq!(attributes.size, 4, "wrong size of {PATH}");
    };
    futures::join!(open_for_writing, open_for_reading, check_size);
}

/// The client whose open waits crashes instead. Its eviction must not cut the write, which is saved afterwards.
pub(super) async fn eviction_of_a_waiting_open(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let [writer, crashed_writer, reader] = cluster.world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let file = open_file(&writer, OpenOptions::CREATE).await;
    cluster.permit_error(libc::EIO);
    let open_for_writing =
        crashed_writer.run_client(|client| async move { client.open_path(PATH, OpenOptions::WRITE).await });
    let open_for_reading = async {
        sleep(STEP_TIME).await;
        crashed_writer.machine.lose_power();
        open_file(&reader, OpenOptions::READ).await
    };
    let write_and_close = async {
        injector.pause_node(&writer, 2 * STEP_TIME).await;
        sleep(STEP_TIME).await;
        let file = write_data(&writer, file).await;
        let eviction_count = cluster.world.get_coverage_count("metadata_writer_evicted");
        sleep(2 * cluster.settings.session_timeout).await;
        assert!(cluster.world.get_coverage_count("metadata_writer_evicted") > eviction_count, "no writer was evicted");
        run_without_error(&writer, |_| file.close()).await;
    };
    let ((), _, file) = futures::join!(write_and_close, open_for_writing, open_for_reading);
    let data = run_without_error(&reader, |_| async move { file.read(0, 100).await }).await;
    assert_eq!(data.concat(), b"data", "an eviction has cut the saved write to {PATH}");
}

/// Only a primary that is cut off has an evicted client's write. The write must not appear after a read without it.
pub(super) async fn evicted_write_at_an_isolated_primary(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let [writer, reader] = cluster.world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let [primary, other_members @ ..] = list_members(cluster).await;
    let file = open_file(&writer, OpenOptions::CREATE).await;
    let file = run_without_error(&writer, |_| async move {
        file.write(0, "initial".into()).await?;
        file.sync().await.map(|()| file)
    })
    .await;
    let reader_file = open_file(&reader, OpenOptions::READ).await;
    let file = run_without_error(&writer, |_| async move { file.hold_range(0..1, true).await.map(|_| file) }).await;
    let (_, reader_file) = read_data(&reader, reader_file).await;
    // Both clients are `Uncached` afterwards.
    let (_, file) = read_data(&writer, file).await;
    sleep(4 * STEP_TIME).await;
    let (isolated_nodes, eviction_time) = ([primary, writer.clone()], 3 * cluster.settings.session_timeout);
    let isolate = injector.isolate_nodes(&isolated_nodes, &NodeKind::ALL, async {
        sleep(eviction_time + 4 * STEP_TIME).await;
        // The primary coordinates, because only it has not restarted.
        injector.power_off_nodes(&other_members, STEP_TIME).await;
    });
    let write = writer.run_client(|_| async move { file.write(0, "data".into()).await });
    let read = async {
        sleep(eviction_time).await;
        assert!(cluster.world.get_coverage_count("metadata_writer_evicted") > 0, "no writer was evicted");
        read_data(&reader, reader_file).await
    };
    let ((), _, (first_data, reader_file)) = futures::join!(isolate, write, read);
    assert_eq!(read_data(&reader, reader_file).await.0, first_data, "an evicted write has followed a read of {PATH}");
}

/// Leases move on demand while clients and leaders crash, pause and lose their connections.
pub(super) async fn demands_during_faults(injector: Arc<Injector>) {
    use Fault::*;
    let faults = [Crash, TriggeredCrash, Pause, Eviction, Partition, BrokenConnections, PacketDelay];
    injector.inject_faults(&faults, 2 * FAULT_PERIOD).await;
}

/// Readers keep data across `close`, and follow a writer's runs, at first without faults.
pub(super) async fn readers_beside_writers(injector: Arc<Injector>) {
    use Fault::*;
    sleep(FAULT_PERIOD / 2).await;
    injector
        .inject_faults(&[Crash, Pause, Eviction, InterruptedOpen, Partition, BrokenConnections], FAULT_PERIOD)
        .await;
}

/// Searches for data skip holes while groups get new primaries.
pub(super) async fn seeks_during_changes(injector: Arc<Injector>) {
    use Fault::*;
    sleep(FAULT_PERIOD / 4).await;
    injector
        .inject_faults(&[AddServers, DrainServers, PauseMigration, Crash, Partition, EmptyDisk], FAULT_PERIOD)
        .await;
}

/// The leases of the open files pass from their handles to their sessions, between faults.
pub(super) async fn upgrade_with_open_files(injector: Arc<Injector>) {
    use Fault::*;
    let (cluster, faults) = (&injector.cluster, [Crash, Pause, Eviction, InterruptedOpen, BrokenConnections]);
    injector.inject_faults(&faults, FAULT_PERIOD / 2).await;
    assert_eq!(cluster.world.get_coverage_count("lease: demand granted"), 0, "a lease has moved before the upgrade");
    // It is refused until each session has shown its version to the leader.
    while cluster.create_admin_client().finish_upgrade().await.is_err() {
        sleep(STEP_TIME).await;
    }
    injector.inject_faults(&faults, FAULT_PERIOD / 2).await;
}

/// The workloads run at the previous release's feature version, and continue through `upgrade finish`.
pub(super) async fn upgrade_between_random_faults(injector: Arc<Injector>) {
    use Fault::*;
    let faults = [Crash, Pause, Eviction, Partition, EmptyDisk, AddServers, DrainServers, BrokenConnections];
    injector.inject_faults(&faults, FAULT_PERIOD / 2).await;
    while injector.cluster.create_admin_client().finish_upgrade().await.is_err() {
        sleep(STEP_TIME).await;
    }
    injector.inject_faults(&faults, FAULT_PERIOD / 2).await;
}

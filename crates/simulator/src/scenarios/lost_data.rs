//! The loss of all copies of some groups, after which the operator runs `discard-lost-data`.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_client::metadata::{InodeId, Permissions, Timestamp};
use epochfs_client::{Error, File, OpenOptions, ReservedInode};
use epochfs_map::Layout;
use futures::future::join_all;
use tokio::time::sleep;

use super::{FAULT_PERIOD, WARM_UP_TIME, run_without_error};
use crate::cluster::Cluster;
use crate::faults::{Fault, Injector};
use crate::node::{Node, NodeKind};
use crate::settings::{LARGE_CAPACITY_BYTES, Settings};
use crate::workloads::read_bytes;

/// Enough for each kind of file to be in the lost group in most seeds.
const FILE_COUNT: usize = 64;
const PAGE_BYTES: u64 = 4096;

/// A file that two clients keep open, without a lease.
struct SharedFile {
    path: String,
    layout: Layout,
    expected_data: Vec<u8>,
    /// Before feature version 4, its client does not learn of the truncation, if there is one.
    idle_writer: (Arc<Node>, File),
    other_writer: (Arc<Node>, File),
}

pub(super) fn adjust_settings(settings: &mut Settings) {
    (settings.server_count, settings.group_count, settings.domain_count) = (6, 7, None);
    (settings.stripe_size_bytes, settings.store.capacity_bytes) = (64 << 10, Some(LARGE_CAPACITY_BYTES));
}

fn generate_data(length: u64, seed: u64) -> Vec<u8> {
    (0..length).map(|offset| 1 + ((offset + seed) % 251) as u8).collect()
}

impl SharedFile {
    /// Writes a file of one or two stripes. Either a second client has shrunk it to that size, or no sync has committed it.
    async fn create(cluster: &Cluster, path: String) -> Self {
        let (world, stripe_bytes) = (&cluster.world, u64::from(cluster.settings.stripe_size_bytes));
        let [idle_node, other_node] = world.take_items(cluster.list_nodes(&[NodeKind::Client]));
        let size = world.draw_option([100, stripe_bytes, stripe_bytes + 100]);
        let mut data = generate_data(size + world.draw_option([0, stripe_bytes]), cluster.take_tick());
        let open_file = async |node: &Node| {
            let path = path.clone();
            run_without_error(node, |client| async move { client.open_path(&path, OpenOptions::CREATE).await }).await
        };
        let (idle_file, other_file) = (open_file(&idle_node).await, open_file(&other_node).await);
        let (initial_data, is_shrunk) = (data.clone().into(), data.len() as u64 > size);
        // After a write on one client, a read on each ends the buffering.
        let hold_range = |_| async move { idle_file.hold_range(0..1, true).await.map(|_| idle_file) };
        let idle_file = run_without_error(&idle_node, hold_range).await;
        let read_byte = |_| async move { other_file.read(0, 1).await.map(|_| other_file) };
        let other_file = run_without_error(&other_node, read_byte).await;
        let idle_file = run_without_error(&idle_node, |_| async move {
            idle_file.read(0, 1).await?;
            idle_file.write(0, initial_data).await?;
            if is_shrunk { idle_file.sync().await.map(|()| idle_file) } else { Ok(idle_file) }
        })
        .await;
        let shrink_file = |_| async move {
            if is_shrunk { other_file.set_size(size).await.map(|()| other_file) } else { Ok(other_file) }
        };
        let other_file = run_without_error(&other_node, shrink_file).await;
        data.truncate(size as usize);
        let (layout, idle_writer, other_writer) =
            (other_file.get_layout(), (idle_node, idle_file), (other_node, other_file));
        Self { path, layout, expected_data: data, idle_writer, other_writer }
    }

    async fn query_modification_time(&self) -> Timestamp {
        let path = self.path.clone();
        run_without_error(&self.other_writer.0, |client| async move { client.resolve_path(&path).await })
            .await
            .modification_time
    }

    fn is_discarded(&self, cluster: &Cluster) -> bool {
        cluster.is_discarded(self.layout, 0..self.expected_data.len() as u64)
    }

    /// Reads beyond the end, or extends the file, through the idle writer. Then it checks the saved contents.
    async fn check_contents(self, cluster: &Arc<Cluster>) {
        let Self { path, mut expected_data, idle_writer: (idle_node, idle_file), other_writer, .. } = self;
        let (size, is_extended) = (expected_data.len() as u64, cluster.world.draw_bool(0.5));
        let new_data = generate_data(if is_extended { 2 * PAGE_BYTES } else { 0 }, cluster.take_tick());
        expected_data.extend(&new_data);
        let shared_cluster = cluster.clone();
        let expected_data = run_without_error(&idle_node, |_| async move {
            if is_extended {
                idle_file.write(size, new_data.into()).await?;
            } else {
                check_reads(&shared_cluster, &idle_file, &expected_data, size).await?;
            }
            idle_file.close().await.map(|()| expected_data)
        })
        .await;
        let ((other_node, other_file), cluster) = (other_writer, cluster.clone());
        run_without_error(&other_node, |client| async move {
            other_file.close().await?;
            check_reads(&cluster, &client.open_path(&path, OpenOptions::READ).await?, &expected_data, size).await
        })
        .await;
    }
}

/// Only a read of bytes below `old_size`, which were written before the loss, may fail.
async fn check_reads(cluster: &Cluster, file: &File, expected_data: &[u8], old_size: u64) -> Result<(), Error> {
    let data_id = file.get_layout().data_id;
    if let Some(data) = read_bytes(cluster, file, 0, 1 << 30).await {
        assert!(data == expected_data, "data_id {data_id} has {} wrong bytes of {}", data.len(), expected_data.len());
    }
    let size = expected_data.len() as u64;
    assert_eq!(file.get_size().await?, size, "wrong size of data_id {data_id}");
    // A cached read fetches whole pages, and the first one can have discarded bytes.
    let offset = old_size.next_multiple_of(PAGE_BYTES).min(size);
    let new_data = file.read(offset, 1 << 30).await?.concat();
    assert!(new_data == expected_data[offset as usize..], "wrong bytes after offset {offset} of data_id {data_id}");
    Ok(())
}

/// A file that is created after the loss has ordinary holes in all groups, also if its ID was reserved before.
async fn check_new_file(inode: ReservedInode, size: u64) -> Result<(), Error> {
    let permissions = Permissions { mode: 0o644, user_id: 0, group_id: 0 };
    let (file, _) = inode.create_file(InodeId::ROOT, b"new", permissions, OpenOptions::CREATE).await?;
    file.set_size(size).await?;
    assert!(file.read(0, size).await?.concat() == vec![0; size as usize], "a hole of {size} bytes has wrong bytes");
    file.close().await
}

/// Erases the three members of a group. The last one may first hand the group over, but not all of its data.
async fn lose_three_servers(injector: &Injector) {
    let (cluster, map) = (&injector.cluster, injector.cluster.fetch_map().await);
    let members = map.groups[0].configuration.as_ref().expect("the cluster is clean").members;
    let server_ids = members.map(|member| member.server_id);
    cluster.permit_error(libc::EIO);
    cluster.record_damage(server_ids.len());
    cluster.may_lose_data.store(true, Ordering::Relaxed);
    let nodes =
        server_ids.map(|server_id| cluster.find_node(&map.servers[&server_id].name).expect("it was not erased"));
    let [first_node, second_node, last_node] = &nodes;
    first_node.machine.erase_disks();
    second_node.machine.erase_disks();
    if cluster.world.draw_bool(0.5) {
        last_node.machine.set_extra_disk_delay(Duration::from_millis(100));
        let old_epoch = map.groups[0].configuration.as_ref().map(|active| active.epoch);
        while cluster.fetch_map().await.groups[0].configuration.as_ref().map(|active| active.epoch) == old_epoch {
            sleep(Duration::from_millis(10)).await;
        }
        last_node.machine.set_extra_disk_delay(Duration::ZERO);
    }
    last_node.machine.erase_disks();
    injector.operator.discard_lost_data(&server_ids).await;
}

/// Discarded data gives `EIO` and never zeros, its files are listed, and everything else is intact and writable.
pub(super) async fn discard_after_three_losses(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let files = join_all((0..FILE_COUNT).map(|index| SharedFile::create(cluster, format!("/shared-{index}")))).await;
    let node = cluster.draw_node(&[NodeKind::Client]);
    let reserved_inode = run_without_error(&node, |client| async move { client.reserve_inode().await }).await;
    sleep(WARM_UP_TIME).await;
    let query_times = || join_all(files.iter().map(SharedFile::query_modification_time));
    let expected_times = query_times().await;
    lose_three_servers(&injector).await;
    assert_eq!(query_times().await, expected_times, "the loss has changed a modification time");

    let damaged_files = cluster.create_admin_client().list_damaged_files().await.expect("the services are up");
    for file in &files {
        let is_listed = damaged_files.iter().any(|damaged| damaged.path == file.path && damaged.is_lost);
        assert_eq!(is_listed, file.is_discarded(cluster), "wrong entry for {} in {damaged_files:?}", file.path);
    }
    // The decision must move with the groups.
    injector.inject_faults(&Fault::CHANGES, FAULT_PERIOD / 3).await;
    join_all(files.into_iter().map(|file| file.check_contents(cluster))).await;
    let size = u64::from(cluster.settings.group_count * cluster.settings.stripe_size_bytes);
    run_without_error(&node, |_| check_new_file(reserved_inode, size)).await;
}

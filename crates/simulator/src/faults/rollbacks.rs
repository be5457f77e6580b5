//! Storage servers that return with old or empty disks or directories, and clean restarts.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_runtime::{Disk, MemoryDisk};
use futures::future::join_all;
use tokio::time::sleep;

use super::Injector;
use crate::node::{Node, NodeKind};

/// What a storage server finds in its directories when it starts again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskLoss {
    /// All directories are block-level snapshots from one earlier time.
    OldDisks,
    /// All directories are file-level copies from one earlier time.
    OldFiles,
    /// One directory is an earlier copy.
    OldDirectory,
    /// All directories are empty.
    EmptyDisks,
    /// One directory is empty.
    EmptyDirectory,
}

/// The disks of a node, and copies of them from one time.
pub struct DiskBackup {
    node: Arc<Node>,
    original_disks: Vec<Arc<MemoryDisk>>,
    copies: Vec<Arc<MemoryDisk>>,
}

impl DiskBackup {
    /// Copies the disks of `node`.
    pub fn create(node: &Arc<Node>) -> Self {
        Self { node: node.clone(), original_disks: node.machine.get_disks(), copies: node.machine.copy_disks() }
    }
}

impl Injector {
    /// Cuts the power of the node of `backup` and applies `loss`, if the promises cover that.
    pub fn apply_disk_loss(&self, DiskBackup { node, original_disks, copies }: DiskBackup, loss: DiskLoss) {
        let (world, mut disks) = (&self.cluster.world, node.machine.get_disks());
        let has_same_disks = disks.iter().zip(&original_disks).all(|(first, second)| Arc::ptr_eq(first, second));
        if !has_same_disks || !self.reserve_damage(node.kind) {
            return;
        }
        let index = world.draw_value(0..disks.len());
        tracing::info!("{loss:?} on {}, with directory index {index}", node.machine.name);
        match loss {
            DiskLoss::OldDisks => {
                world.record_coverage("fault: old disk");
                disks = copies;
            }
            DiskLoss::OldFiles => {
                world.record_coverage("fault: old files");
                disks = copies;
                disks.iter().for_each(|disk| disk.replace_file_identities());
            }
            DiskLoss::OldDirectory => {
                world.record_coverage("fault: old directory");
                // A copy from before the store was formatted is refused like an empty directory.
                let is_formatted =
                    copies[0].list_files().is_ok_and(|names| names.iter().any(|name| name == "snapshot"));
                node.has_corrupt_disk.fetch_or(!is_formatted, Ordering::Relaxed);
                disks[index] = copies[index].clone();
            }
            DiskLoss::EmptyDisks => return node.machine.erase_disks(),
            DiskLoss::EmptyDirectory => {
                world.record_coverage("fault: empty directory");
                node.has_corrupt_disk.store(true, Ordering::Relaxed);
                disks[index] = Arc::new(MemoryDisk::new(&disks[index].get_name(), 0));
            }
        }
        node.machine.replace_disks(disks);
    }

    /// Applies `loss` to `node` after `age`, with the disks that it has now as the old ones.
    pub(super) async fn roll_back_node(&self, node: &Arc<Node>, loss: DiskLoss, age: Duration) {
        let backup = DiskBackup::create(node);
        sleep(age).await;
        self.apply_disk_loss(backup, loss);
    }

    pub(super) async fn roll_back_server(&self) {
        let loss = self.cluster.world.draw_option([DiskLoss::OldDisks, DiskLoss::OldFiles, DiskLoss::OldDirectory]);
        self.roll_back_node(&self.cluster.draw_node(&[NodeKind::Storage]), loss, self.draw_outage()).await;
    }

    /// Stops one storage server or all of them cleanly.
    pub(super) async fn restart_cleanly(&self) {
        let nodes = match self.cluster.world.draw_bool(0.5) {
            true => self.cluster.list_nodes(&[NodeKind::Storage]),
            false => self.cluster.draw_servers::<1>().into(),
        };
        let restart_node = async |node: &Arc<Node>| {
            let (_hold, outage) = (node.hold_restart(), self.draw_outage());
            node.stop_cleanly().await;
            sleep(outage / 4).await;
        };
        join_all(nodes.iter().map(restart_node)).await;
    }

    /// Directly after a save, stops all storage servers, and sometimes the services. They start again in any order,
    /// and `damaged_nodes` have old or empty disks or directories.
    pub async fn restart_with_disk_losses(&self, damaged_nodes: [Arc<Node>; 2]) {
        use DiskLoss::{EmptyDirectory, EmptyDisks, OldDirectory, OldDisks, OldFiles};
        let (cluster, world) = (&self.cluster, &self.cluster.world);
        let backups = damaged_nodes.each_ref().map(DiskBackup::create);
        // The worst case: both disks are newer than the positions that the map service has recorded, and start first.
        let is_worst_case = world.draw_bool(0.4);
        sleep(world.draw_duration(if is_worst_case { 300 } else { world.draw_option([1, 100, 5000]) })).await;
        self.wait_for_save().await;
        cluster.permit_error(libc::EIO);
        let nodes = cluster.list_nodes(match !is_worst_case && world.draw_bool(0.5) {
            true => &[NodeKind::Storage],
            false => &[NodeKind::Storage, NodeKind::Map, NodeKind::Metadata],
        });
        let holds: Vec<_> = nodes.iter().map(Node::hold_restart).collect();
        let clean_probability = world.draw_option([0.0, 0.0, 0.5, 1.0]);
        let stop_node =
            async |node: &Arc<Node>| match node.kind == NodeKind::Storage && world.draw_bool(clean_probability) {
                true => node.stop_cleanly().await,
                false => node.machine.lose_power(),
            };
        join_all(nodes.iter().map(stop_node)).await;
        for backup in backups {
            let loss = world.draw_option([
                OldDisks,
                OldDisks,
                OldDisks,
                OldFiles,
                OldDirectory,
                OldDirectory,
                EmptyDisks,
                EmptyDirectory,
            ]);
            self.apply_disk_loss(backup, if is_worst_case { OldDisks } else { loss });
        }
        let release_hold = async |(node, hold): (&Arc<Node>, _)| {
            let is_early = node.kind != NodeKind::Storage || damaged_nodes.iter().any(|other| Arc::ptr_eq(other, node));
            let max_delay_milliseconds = if is_worst_case && is_early { 1 } else { 10_000 };
            sleep(Duration::from_millis(world.draw_value(0..max_delay_milliseconds))).await;
            drop(hold);
        };
        join_all(nodes.iter().zip(holds).map(release_hold)).await;
    }
}

//! Slow, hung, failing, full, corrupt, empty and old disks.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use epochfs_client::OpenOptions;
use epochfs_runtime::{Disk, DiskFaults};
use tokio::time::{sleep, timeout};

use super::{DiskLoss, Fault, Injector};
use crate::node::{Node, NodeKind};
use crate::world::{flip_used_bit, read_file};

const FILLER_PATH: &str = "/filler";
const FILLER_CHUNK_BYTES: u64 = 1 << 20;

impl Injector {
    /// Returns whether the promises cover one more loss of stored data on a node of `kind`, and if so counts it.
    ///
    /// They cover two storage servers, and a minority of each service.
    pub(super) fn reserve_damage(&self, kind: NodeKind) -> bool {
        let max_count = match kind {
            NodeKind::Storage => 2,
            NodeKind::Map | NodeKind::Metadata => self.cluster.settings.service_member_count / 2,
            NodeKind::Client => 0,
        };
        let mut damaged_kinds = self.damaged_kinds.lock();
        let is_covered = damaged_kinds.iter().filter(|other_kind| **other_kind == kind).count() < max_count;
        if is_covered {
            damaged_kinds.push(kind);
            self.cluster.record_damage(usize::from(kind == NodeKind::Storage));
        }
        is_covered
    }

    pub(super) async fn slow_disks(&self, node: &Node) {
        self.cluster.world.record_coverage("fault: slow disk");
        node.machine.set_extra_disk_delay(Duration::from_millis(self.cluster.world.draw_option([30, 200, 1000])));
        sleep(self.draw_outage()).await;
        node.machine.set_extra_disk_delay(Duration::ZERO);
    }

    pub(super) async fn hang_disks(&self) {
        self.cluster.world.record_coverage("fault: hung disk");
        let duration = self.draw_outage();
        self.cluster.draw_node(&[NodeKind::Storage]).machine.hang_disks(duration);
        sleep(duration).await;
    }

    pub(super) async fn fail_disk(&self, node: &Arc<Node>) {
        let world = &self.cluster.world;
        let Some(disk) = world.draw_item(&node.machine.get_disks()) else { return };
        if node.has_failing_disk.swap(true, Ordering::Relaxed) {
            return;
        }
        let capacity_bytes = disk.get_space().map_or(u64::MAX, |space| space.total_bytes);
        let (name, faults) = world.draw_option([
            ("fault: failing reads", DiskFaults { fail_reads: true, ..DiskFaults::default() }),
            ("fault: failing writes", DiskFaults { fail_writes: true, ..DiskFaults::default() }),
            ("fault: failing syncs", DiskFaults { fail_syncs: true, ..DiskFaults::default() }),
            ("fault: full file system", DiskFaults::default()),
        ]);
        // A start without that disk finds only the state at which another one failed. That is the loss of a server.
        if faults.fail_reads && node.is_last_working_disk(&disk) {
            if !self.reserve_damage(node.kind) {
                return node.has_failing_disk.store(false, Ordering::Relaxed);
            }
            node.machine.mark_disks_as_old();
        }
        tracing::info!("{name} on {disk:?}");
        world.record_coverage(name);
        disk.set_faults(faults);
        if faults == DiskFaults::default() {
            if node.kind == NodeKind::Storage {
                self.cluster.has_filled_file_system.store(true, Ordering::Relaxed);
                self.cluster.permit_error(libc::ENOSPC);
            }
            if node.kind == NodeKind::Metadata {
                self.cluster.permit_error(libc::ENOSPC);
            }
            disk.set_capacity(disk.get_used_bytes() + world.draw_value(0..200_000));
        }
        sleep(self.draw_outage()).await;
        disk.set_faults(DiskFaults::default());
        disk.set_capacity(capacity_bytes);
        node.has_failing_disk.store(false, Ordering::Relaxed);
    }

    /// Only a pool with small servers is filled, since that costs time in proportion to its size.
    pub(super) async fn fill_pool(&self) {
        let cluster = &self.cluster;
        if !cluster.settings.has_small_pool() || self.has_filled_pool.swap(true, Ordering::Relaxed) {
            return;
        }
        let chunk = Bytes::from(vec![1; FILLER_CHUNK_BYTES as usize]);
        let node = cluster.draw_node(&[NodeKind::Client]);
        let fill = node.run_client(|client| async move {
            let file = client.open_path(FILLER_PATH, OpenOptions::CREATE).await?;
            for index in 0..u64::MAX {
                file.write(index * FILLER_CHUNK_BYTES, chunk.clone()).await?;
                file.sync().await?;
            }
            Ok::<_, epochfs_client::Error>(())
        });
        if fill.await.is_some_and(|result| result.is_err_and(|error| error.get_errno() == libc::ENOSPC)) {
            cluster.world.record_coverage("fault: full pool");
        }
        sleep(self.draw_outage()).await;
        loop {
            let node = cluster.draw_node(&[NodeKind::Client]);
            match node.run_client(|client| async move { client.remove_path(FILLER_PATH).await }).await {
                Some(Err(error)) if error.get_errno() != libc::ENOENT => drop(cluster.check_result::<()>(Err(error))),
                Some(_) => return,
                None => {}
            }
        }
    }

    /// Changes stored bits of `node`.
    pub async fn flip_bits(&self, node: &Arc<Node>) {
        if !self.reserve_damage(node.kind) {
            return;
        }
        let world = &self.cluster.world;
        self.cluster.permit_error(libc::EIO);
        node.has_corrupt_disk.store(true, Ordering::Relaxed);
        for _ in 0..world.draw_option([1, 5, 30]) {
            let disk = world.draw_item(&node.machine.get_disks()).expect("a server has disks");
            if let Some(name) = world.draw_item(&disk.list_files().unwrap_or_default())
                && flip_used_bit(world, &disk, &name).is_ok()
            {
                tracing::info!("flipped a bit in {name} on {disk:?}");
                world.record_coverage("fault: bit flip");
            }
        }
        // Without a crash, the damage lies unnoticed until a read, a copy or a scrub.
        if world.draw_bool(0.3) {
            self.crash_node(node).await;
        }
    }

    /// Changes a bit in every occurrence of `bytes` on the disks of `node`.
    pub fn corrupt_bytes(&self, node: &Node, bytes: &[u8]) {
        assert!(self.reserve_damage(node.kind), "the promises do not cover more damage");
        self.corrupt_bytes_beyond_promises(node, bytes);
    }

    /// Like [`Injector::corrupt_bytes`], for any number of servers. No workload may depend on `bytes`.
    pub fn corrupt_bytes_beyond_promises(&self, node: &Node, bytes: &[u8]) {
        node.has_corrupt_disk.store(true, Ordering::Relaxed);
        for disk in node.machine.get_disks() {
            for name in disk.list_files().expect("the disk works") {
                for offset in memchr::memmem::find_iter(&read_file(&disk, &name).expect("the disk works"), bytes) {
                    disk.flip_bit(&name, offset as u64 * 8).expect("the file exists");
                }
            }
        }
    }

    /// Erases the disks of `node`, which then stays down for a while.
    pub async fn erase_node(&self, node: &Arc<Node>) {
        if self.reserve_damage(node.kind) {
            tracing::info!("erasing {}", node.machine.name);
            self.cluster.world.record_coverage("fault: empty disk");
            let _hold = node.hold_restart();
            node.machine.erase_disks();
            sleep(self.draw_outage()).await;
        }
    }

    /// Waits until a client has been told that a write is saved, unless that takes long.
    pub async fn wait_for_save(&self) {
        let _ = timeout(Duration::from_secs(10), self.cluster.save_events.notified()).await;
    }

    pub(super) async fn lose_two_servers(&self) {
        let [first_node, second_node, slow_node] = self.cluster.draw_servers();
        slow_node.machine.set_extra_disk_delay(Duration::from_millis(200));
        self.wait_for_save().await;
        slow_node.machine.set_extra_disk_delay(Duration::ZERO);
        futures::join!(self.erase_node(&first_node), self.erase_node(&second_node), self.cut_power());
    }

    /// A changed bit can make a disk old by one commit.
    pub(super) async fn damage_member(&self, node: &Arc<Node>, fault: Fault) {
        self.cluster.permit_error(libc::EIO);
        match fault {
            Fault::BitFlips => self.flip_bits(node).await,
            _ => {
                let loss = self.cluster.world.draw_option([DiskLoss::OldDisks, DiskLoss::OldFiles]);
                self.roll_back_node(node, loss, self.cluster.world.draw_duration(5000)).await;
            }
        }
    }
}

//! Clients that keep a copy of a file's data under a demanded lease, as a kernel keeps pages, while others change it.

use std::sync::Arc;

use epochfs_client::Client;
use epochfs_client::metadata::Lease;
use epochfs_types::BLOCK_SIZE_BYTES;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::tracked_file::{Handle, TrackedFile};
use super::wait_between_calls;
use crate::cluster::Cluster;
use crate::history::{CellLayout, Effect};

/// Between the IDs of the other workloads' files.
const FIRST_FILE_ID: u16 = 1 << 14;

pub(super) struct DemandWorkload {
    cluster: Arc<Cluster>,
    /// Steps use the last one.
    files: Mutex<Vec<Arc<TrackedFile>>>,
}

impl DemandWorkload {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        Self { cluster: cluster.clone(), files: Mutex::default() }
    }

    fn draw_file(&self) -> Arc<TrackedFile> {
        let (world, mut files) = (&self.cluster.world, self.files.lock());
        if files.is_empty() || world.draw_bool(0.1) {
            let file_id = FIRST_FILE_ID + files.len() as u16;
            let offsets = Vec::from_iter((0..5).map(|_| world.draw_value(0..2 * BLOCK_SIZE_BYTES)));
            let layout = CellLayout::new(file_id, 2, offsets);
            files.push(Arc::new(TrackedFile::new(&self.cluster, format!("/demanded-{file_id}"), layout)));
        }
        files.last().expect("a file was just added").clone()
    }

    /// Runs a few calls. No other step may use `client` meanwhile, because its changes would not update the copy.
    pub async fn run_step(self: Arc<Self>, client: Client) -> Option<()> {
        let (cluster, world, tracked_file) = (&*self.cluster, &self.cluster.world, self.draw_file());
        let is_writable = world.draw_bool(0.7);
        let mut handle = Handle::open(cluster, &client, &tracked_file, is_writable, 0.03).await?;
        for _ in 0..world.draw_value(1..12) {
            wait_between_calls(cluster).await;
            match world.draw_value(if is_writable { 0..8 } else { 0..4 }) {
                0 => drop(handle.read(handle.draw_cells()).await),
                1 => handle.query_size(&client).await,
                2 | 3 => drop(self.use_copy(&mut handle, Lease::Read).await),
                4 => drop(self.use_copy(&mut handle, Lease::Exclusive).await),
                5 => handle.sync().await,
                _ => self.change_file(&mut handle).await,
            }
        }
        handle.close().await;
        Some(())
    }

    async fn change_file(&self, handle: &mut Handle<'_>) {
        let effects = [Effect::Write, Effect::Write, Effect::Write, Effect::Write, Effect::PunchHole, Effect::SetSize];
        handle.mutate(self.cluster.world.draw_option(effects), handle.draw_cells()).await;
    }

    /// Reads from a copy until some time after the recall, and then writes under an `Exclusive` lease.
    async fn use_copy(&self, handle: &mut Handle<'_>, lease: Lease) -> Option<()> {
        let (cluster, world) = (&*self.cluster, &self.cluster.world);
        // A demand that is dropped must leave nothing behind. Before feature version 4, one can wait for every close.
        let demand = timeout(world.draw_duration(20_000), handle.file.demand_lease(lease));
        let guard = cluster.check_result(demand.await.ok()?)?;
        assert!(guard.get_lease() >= lease, "{guard:?} is the result of a demand for {lease:?}");
        let data = handle.read_data(0..handle.cell_count).await?;
        if timeout(world.draw_duration(2000), guard.wait_for_recall()).await.is_ok() {
            world.record_coverage("workload: guard recalled");
            sleep(world.draw_duration(500)).await;
        }
        if guard.is_valid() && !handle.file.has_lost_writes() {
            handle.record_read(0..handle.cell_count, &data, cluster.take_tick());
            world.record_coverage("workload: copy checked");
        }
        if lease == Lease::Exclusive {
            handle.mutate(Effect::Write, handle.draw_cells()).await;
        }
        Some(())
    }

    /// Reads every file, and checks its history.
    pub async fn check_final_state(self: Arc<Self>, client: Client) {
        let files = self.files.lock().clone();
        for file in files {
            file.check_final_state(&self.cluster, &client).await;
        }
    }
}

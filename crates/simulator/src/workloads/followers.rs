//! One program at a time writes a file in long runs, while others follow it, keep it open, or reopen it for each read.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::Client;
use epochfs_types::BLOCK_SIZE_BYTES;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::tracked_file::{Handle, TrackedFile};
use super::{Workload, wait_between_calls};
use crate::cluster::Cluster;
use crate::history::{CellLayout, Effect};

/// Between the IDs of the other workloads' files.
const FIRST_FILE_ID: u16 = 3 << 13;

pub(super) struct FollowerWorkload {
    cluster: Arc<Cluster>,
    /// Steps use the last one.
    files: Mutex<Vec<Arc<TrackedFile>>>,
    writer_mutex: tokio::sync::Mutex<()>,
}

impl FollowerWorkload {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        Self { cluster: cluster.clone(), files: Mutex::default(), writer_mutex: Default::default() }
    }

    fn select_file(&self, is_replaced: bool) -> Arc<TrackedFile> {
        let (world, mut files) = (&self.cluster.world, self.files.lock());
        if files.is_empty() || is_replaced {
            let file_id = FIRST_FILE_ID + files.len() as u16;
            let offsets = Vec::from_iter((0..8).map(|_| world.draw_value(0..2 * BLOCK_SIZE_BYTES)));
            let layout = CellLayout::new(file_id, 2, offsets);
            files.push(Arc::new(TrackedFile::new(&self.cluster, format!("/followed-{file_id}"), layout)));
        }
        files.last().expect("a file was just added").clone()
    }

    async fn write_runs(&self, client: &Client) -> Option<()> {
        let (cluster, world) = (&*self.cluster, &self.cluster.world);
        let tracked_file = self.select_file(world.draw_bool(0.2));
        let mut handle = Handle::open(cluster, client, &tracked_file, true, 0.0).await?;
        for _ in 0..world.draw_value(1..4) {
            wait_between_calls(cluster).await;
            for _ in 0..world.draw_option([1, 3, 120]) {
                let cell_index = world.draw_value(0..handle.cell_count);
                handle.mutate(Effect::Write, cell_index..cell_index + 1).await;
                sleep(Duration::from_millis(2)).await;
            }
            if world.draw_bool(0.3) {
                handle.sync().await;
            }
        }
        handle.close().await;
        Some(())
    }

    async fn follow_file(&self, client: &Client) -> Option<()> {
        let (cluster, world, tracked_file) = (&*self.cluster, &self.cluster.world, self.select_file(false));
        let handle = Handle::open(cluster, client, &tracked_file, world.draw_bool(0.1), 0.0).await?;
        let max_pause_milliseconds = world.draw_option([20, 200, 2000]);
        for _ in 0..world.draw_option([1, 1, 4, 15]) {
            match world.draw_bool(0.8) {
                true => drop(handle.read(handle.draw_cells()).await),
                false => handle.query_size(client).await,
            }
            sleep(world.draw_duration(max_pause_milliseconds)).await;
        }
        handle.close().await;
        Some(())
    }
}

impl Workload for FollowerWorkload {
    fn run_step(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            match self.writer_mutex.try_lock().ok().filter(|_| self.cluster.world.draw_bool(0.3)) {
                Some(_writer_guard) => self.write_runs(&client).await,
                None => self.follow_file(&client).await,
            };
        })
    }

    fn check_final_state(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            let files = self.files.lock().clone();
            for file in files {
                file.check_final_state(&self.cluster, &client).await;
            }
        })
    }
}

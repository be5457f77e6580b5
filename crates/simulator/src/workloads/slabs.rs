//! Clients that only write a shared file, so that they buffer their writes under claims. Some writes overlap.

use std::sync::Arc;

use epochfs_client::Client;
use epochfs_types::BLOCK_SIZE_BYTES;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::Workload;
use super::tracked_file::{Handle, TrackedFile};
use crate::cluster::Cluster;
use crate::history::{CellLayout, Effect};

/// Between the IDs of the other workloads' files.
const FIRST_FILE_ID: u16 = 1 << 13;
/// With the shortest stripes, a file has three regions.
const BLOCK_COUNT: u64 = 10;
const CELL_BYTES: u64 = 4096;

pub(super) struct SlabWorkload {
    cluster: Arc<Cluster>,
    /// Steps use the last one. Only the final read checks a file, so each gets few writes.
    files: Mutex<Vec<Arc<TrackedFile>>>,
}

impl SlabWorkload {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        Self { cluster: cluster.clone(), files: Mutex::default() }
    }

    fn draw_file(&self) -> Arc<TrackedFile> {
        let mut files = self.files.lock();
        if files.is_empty() || self.cluster.world.draw_bool(0.15) {
            let file_id = FIRST_FILE_ID + files.len() as u16;
            let offsets = (0..BLOCK_COUNT * BLOCK_SIZE_BYTES).step_by(CELL_BYTES as usize);
            let layout = CellLayout::new(file_id, BLOCK_COUNT, offsets);
            files.push(Arc::new(TrackedFile::new(&self.cluster, format!("/slabs-{file_id}"), layout)));
        }
        files.last().expect("a file was just added").clone()
    }

    async fn write_slabs(&self, client: &Client) -> Option<()> {
        let (cluster, world, tracked_file) = (&*self.cluster, &self.cluster.world, self.draw_file());
        let mut handle = Handle::open(cluster, client, &tracked_file, true, 0.0).await?;
        // With a stride, the client claims ranges in advance, which others recall.
        let (stride, max_delay_milliseconds) = (world.draw_option([0, 0, 1, 3, 4]), world.draw_option([5, 50, 1000]));
        let mut cell_index = world.draw_value(0..handle.cell_count);
        if world.draw_bool(0.03) {
            // The read ends the `Range` leases, and the long writes bring them back.
            handle.read(0..1).await;
            for _ in 0..16 {
                sleep(world.draw_duration(20)).await;
                handle.mutate(Effect::Write, 0..handle.cell_count).await;
            }
        }
        for _ in 0..world.draw_value(3..30) {
            sleep(world.draw_duration(max_delay_milliseconds)).await;
            let cell_count = if stride == 0 { world.draw_option([1, 2, 5, 70]) } else { 1 };
            match world.draw_value(0..16) {
                0 => handle.sync().await,
                1 => handle.query_size(client).await,
                _ => {
                    handle.mutate(Effect::Write, cell_index..handle.cell_count.min(cell_index + cell_count)).await;
                    let step = if stride == 0 { world.draw_value(0..handle.cell_count) } else { stride };
                    cell_index = (cell_index + step) % handle.cell_count;
                }
            }
        }
        handle.close().await;
        Some(())
    }
}

impl Workload for SlabWorkload {
    fn run_step(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            self.write_slabs(&client).await;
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

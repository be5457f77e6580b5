//! Overlapping writes, reads, holes and truncations of a few files, from all clients.

use std::sync::Arc;

use epochfs_client::Client;
use epochfs_types::BLOCK_SIZE_BYTES;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::tracked_file::{Handle, TrackedFile};
use super::{Workload, wait_between_calls};
use crate::cluster::Cluster;
use crate::copies::SavedData;
use crate::history::{CellLayout, Effect};

#[derive(Default)]
struct Files {
    /// The files that steps use. Each is replaced from time to time, so that older data lies unchanged.
    active: Vec<Arc<TrackedFile>>,
    all: Vec<Arc<TrackedFile>>,
}

pub(super) struct FileWorkload {
    cluster: Arc<Cluster>,
    files: Mutex<Files>,
    active_file_count: usize,
    /// The probability that a call punches a hole or sets the size. Where it is 0, every zero byte is suspect.
    zeroing_probability: f64,
    /// The probability that a session never reads and mostly writes sequentially, which keeps `Range` leases in use.
    write_only_probability: f64,
}

impl FileWorkload {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        Self {
            cluster: cluster.clone(),
            files: Mutex::default(),
            active_file_count: cluster.world.draw_option([1, 1, 2, 5]),
            zeroing_probability: cluster.world.draw_option([0.0, 0.05, 0.2]),
            write_only_probability: cluster.world.draw_option([0.0, 0.0, 0.5, 0.9]),
        }
    }

    fn draw_file(&self) -> Arc<TrackedFile> {
        let world = &self.cluster.world;
        let mut files = self.files.lock();
        if files.active.len() == self.active_file_count && world.draw_bool(0.08) {
            files.active.remove(0);
        }
        if files.active.len() < self.active_file_count {
            let (file_id, block_count) = (files.all.len() as u16, world.draw_option([1, 2, 3, 5]));
            let offsets: Vec<_> =
                (0..block_count * 3).map(|_| world.draw_value(0..block_count * BLOCK_SIZE_BYTES)).collect();
            let layout = CellLayout::new(file_id, block_count, offsets);
            let file = Arc::new(TrackedFile::new(&self.cluster, format!("/file-{file_id}"), layout));
            files.active.push(file.clone());
            files.all.push(file);
        }
        world.draw_item(&files.active).expect("a file was just added")
    }

    /// Returns [`TrackedFile::draw_saved_data`] of a random file.
    pub fn draw_saved_data(&self) -> Option<SavedData> {
        self.cluster.world.draw_item(&self.files.lock().all)?.draw_saved_data(&self.cluster)
    }

    async fn run_session(&self, client: &Client) -> Option<()> {
        let (cluster, world) = (&*self.cluster, &self.cluster.world);
        let tracked_file = self.draw_file();
        let is_write_only = world.draw_bool(self.write_only_probability);
        let is_writable = is_write_only || world.draw_bool(0.75);
        let mut next_cell_index = 0;
        let mut handle = Handle::open(cluster, client, &tracked_file, is_writable, self.zeroing_probability).await?;
        for _ in 0..world.draw_option([1, 3, 8, 20]) {
            wait_between_calls(cluster).await;
            let mut cells = handle.draw_cells();
            if is_write_only && (1..handle.cell_count).contains(&next_cell_index) {
                cells = next_cell_index..handle.cell_count.min(next_cell_index + world.draw_value(1..=2));
            }
            next_cell_index = cells.end;
            match world.draw_value(0..10) {
                _ if is_writable && world.draw_bool(self.zeroing_probability) => {
                    handle.mutate(world.draw_option([Effect::PunchHole, Effect::SetSize]), cells).await;
                }
                0..4 if is_writable => handle.mutate(Effect::Write, cells).await,
                4..6 if is_writable => handle.sync().await,
                6 => handle.query_size(client).await,
                _ if is_write_only => handle.mutate(Effect::Write, cells).await,
                _ => drop(handle.read(cells).await),
            }
        }
        handle.close().await;
        Some(())
    }
}

impl Workload for FileWorkload {
    fn run_step(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            self.run_session(&client).await;
        })
    }

    fn check_final_state(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            let files = self.files.lock().all.clone();
            for file in files {
                file.check_final_state(&self.cluster, &client).await;
            }
        })
    }
}

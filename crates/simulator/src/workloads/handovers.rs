//! Short-lived files that grow by writes and appends, while other clients open them at nearly the same time.
//!
//! The opens arrive within one recall. Writers truncate and lock the file, and can stay idle with an uncommitted size
//! until a crashed client is evicted. No later write hides a lost one, since few cells are written twice.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use epochfs_client::Client;
use epochfs_client::metadata::{Lock, LockKind, LockMode};
use futures::future::{join, join_all};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::locks::create_lock;
use super::tracked_file::{Handle, TrackedFile};
use super::wait_between_calls;
use crate::cluster::Cluster;
use crate::history::{CellLayout, Effect};
use crate::node::NodeKind;

/// The number of writes and appends to one file. Each can raise the size by two cells, if an append is delayed.
const MAX_EXTENSION_COUNT: usize = 16;
/// Higher than the IDs of the other workloads' files.
const FIRST_FILE_ID: u16 = 1 << 15;
/// Time from the end of a session's timeout until its files are repaired.
const EVICTION_DELAY: Duration = Duration::from_secs(2);

struct GrowingFile {
    tracked_file: TrackedFile,
    /// The number of writes and appends that have started.
    extension_count: AtomicUsize,
}

pub(super) struct HandoverWorkload {
    cluster: Arc<Cluster>,
    files: Mutex<Vec<Arc<GrowingFile>>>,
    /// The probability that a writer's call is not a write. Most other calls end the `Range` leases.
    other_call_probability: f64,
}

impl HandoverWorkload {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        Self {
            cluster: cluster.clone(),
            files: Mutex::default(),
            other_call_probability: cluster.world.draw_option([0.1, 0.3, 0.6]),
        }
    }

    fn create_file(&self) -> Arc<GrowingFile> {
        let mut files = self.files.lock();
        let (file_id, cell_bytes) =
            (FIRST_FILE_ID + files.len() as u16, self.cluster.world.draw_option([512, 512, 16_384]));
        let layout = CellLayout::create_uniform(file_id, 2 * MAX_EXTENSION_COUNT, cell_bytes);
        let tracked_file = TrackedFile::new(&self.cluster, format!("/growing-{file_id}"), layout);
        let file = Arc::new(GrowingFile { tracked_file, extension_count: AtomicUsize::new(0) });
        files.push(file.clone());
        file
    }

    /// Runs the programs of one file, each on a random client.
    pub async fn run_step(self: Arc<Self>) {
        let (cluster, world) = (&self.cluster, &self.cluster.world);
        let (file, (has_written, write_event), (may_close, close_event)) =
            (self.create_file(), oneshot::channel(), oneshot::channel());
        let creator_node = cluster.draw_node(&[NodeKind::Client]);
        let creator =
            creator_node.run_client(|client| self.clone().run_creator(client, file.clone(), has_written, close_event));
        let run_others = async {
            write_event.await.ok()?;
            let results = join_all((0..world.draw_value(1..=3)).map(|_| self.start_opener(file.clone()))).await;
            if results.contains(&None) && world.draw_bool(0.8) {
                sleep(cluster.settings.session_timeout + EVICTION_DELAY).await;
            }
            may_close.send(()).ok()
        };
        join(creator, run_others).await;
    }

    async fn run_creator(
        self: Arc<Self>,
        client: Client,
        file: Arc<GrowingFile>,
        has_written: oneshot::Sender<()>,
        close_event: oneshot::Receiver<()>,
    ) -> Option<()> {
        let mut handle = Handle::open(&self.cluster, &client, &file.tracked_file, true, 0.0).await?;
        self.extend_file(&file, &mut handle, false).await;
        has_written.send(()).ok()?;
        self.run_calls(&client, &file, &mut handle, true).await;
        if self.cluster.world.draw_bool(0.8) {
            close_event.await.ok()?;
        }
        handle.close().await;
        Some(())
    }

    /// Returns `None` if the client crashes.
    async fn start_opener(self: &Arc<Self>, file: Arc<GrowingFile>) -> Option<()> {
        let (cluster, workload) = (&self.cluster, self.clone());
        sleep(cluster.world.draw_duration(20)).await;
        let (node, is_writable) = (cluster.draw_node(&[NodeKind::Client]), cluster.world.draw_bool(0.6));
        if is_writable {
            // Usually no fault waits for it.
            let _ = cluster.opening_clients.send(node.clone());
        }
        node.run_client(|client| async move {
            let tracked_file = &file.tracked_file;
            if let Some(mut handle) = Handle::open(&workload.cluster, &client, tracked_file, is_writable, 0.05).await {
                workload.run_calls(&client, &file, &mut handle, is_writable).await;
                handle.close().await;
            }
        })
        .await
    }

    async fn run_calls(&self, client: &Client, file: &GrowingFile, handle: &mut Handle<'_>, is_writable: bool) {
        let world = &self.cluster.world;
        for _ in 0..world.draw_value(1..7) {
            wait_between_calls(&self.cluster).await;
            match is_writable && !world.draw_bool(self.other_call_probability) {
                true => self.extend_file(file, handle, false).await,
                false => self.run_other_call(client, file, handle, is_writable).await,
            }
        }
    }

    async fn extend_file(&self, file: &GrowingFile, handle: &mut Handle<'_>, is_append: bool) {
        match file.extension_count.fetch_add(1, Ordering::Relaxed) {
            MAX_EXTENSION_COUNT.. => {}
            _ if is_append => handle.append().await,
            cell => handle.mutate(Effect::Write, cell..cell + 1).await,
        }
    }

    async fn run_other_call(&self, client: &Client, file: &GrowingFile, handle: &mut Handle<'_>, is_writable: bool) {
        let world = &self.cluster.world;
        match world.draw_value(if is_writable { 0..8 } else { 0..2 }) {
            0 => drop(handle.read(0..handle.cell_count).await),
            1 => handle.query_size(client).await,
            2 => handle.sync().await,
            3 => {
                let cell = world.draw_value(0..=file.extension_count.load(Ordering::Relaxed).min(MAX_EXTENSION_COUNT));
                handle.mutate(Effect::SetSize, cell..handle.cell_count).await;
            }
            4 => drop(self.extend_under_lock(file, handle).await),
            _ => self.extend_file(file, handle, true).await,
        }
    }

    async fn extend_under_lock(&self, file: &GrowingFile, handle: &mut Handle<'_>) -> Option<()> {
        let (cluster, world) = (&*self.cluster, &self.cluster.world);
        let lock = create_lock(cluster, world.draw_option([LockKind::Range, LockKind::WholeFile]));
        cluster.check_result(handle.file.set_lock(lock, true).await)?;
        self.extend_file(file, handle, world.draw_bool(0.5)).await;
        cluster.check_result(handle.file.set_lock(Lock { mode: LockMode::Unlocked, ..lock }, false).await)
    }

    /// Reads every file, and checks its history.
    pub async fn check_final_state(self: Arc<Self>, client: Client) {
        let files = self.files.lock().clone();
        for file in files {
            file.tracked_file.check_final_state(&self.cluster, &client).await;
        }
    }
}

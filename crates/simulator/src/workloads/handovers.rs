//! Short-lived files that grow by writes and appends, while other clients open them at nearly the same time.
//!
//! The opens arrive within one recall. Writers truncate and lock the file, and can stay idle with an uncommitted size
//! until a crashed client is evicted. No later write hides a lost one, since few cells are written twice.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use epochfs_client::Client;
use epochfs_client::metadata::{Lock, LockKind, LockMode};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::locks::create_lock;
use super::tracked_file::{Handle, TrackedFile};
use super::{Workload, wait_between_calls};
use crate::cluster::Cluster;
use crate::history::{CellLayout, Effect};

/// The number of writes and appends to one file. Each can raise the size by two cells, if an append is delayed.
const MAX_EXTENSION_COUNT: usize = 12;
/// Higher than the IDs of the other workloads' files.
const FIRST_FILE_ID: u16 = 1 << 15;
/// Time for which a program waits for another one's file, before it creates one.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// Upper limit of the time for which a writer waits for an eviction.
const MAX_IDLE_TIME: Duration = Duration::from_secs(12);

struct GrowingFile {
    tracked_file: TrackedFile,
    /// The number of writes and appends that have started.
    extension_count: AtomicUsize,
}

pub(super) struct HandoverWorkload {
    cluster: Arc<Cluster>,
    files: Mutex<Vec<Arc<GrowingFile>>>,
    /// The file that the waiting programs open next.
    announced_file: watch::Sender<Option<Arc<GrowingFile>>>,
    /// The probability that a writer's call is not a write. Most other calls end the `Range` leases.
    other_call_probability: f64,
}

impl HandoverWorkload {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        Self {
            cluster: cluster.clone(),
            files: Mutex::default(),
            announced_file: watch::Sender::new(None),
            other_call_probability: cluster.world.draw_option([0.1, 0.3, 0.6]),
        }
    }

    fn create_file(&self) -> Arc<GrowingFile> {
        let mut files = self.files.lock();
        let (file_id, cell_bytes) = (FIRST_FILE_ID + files.len() as u16, self.cluster.world.draw_option([512, 16_384]));
        let layout = CellLayout::create_uniform(file_id, 2 * MAX_EXTENSION_COUNT, cell_bytes);
        let tracked_file = TrackedFile::new(&self.cluster, format!("/growing-{file_id}"), layout);
        let file = Arc::new(GrowingFile { tracked_file, extension_count: AtomicUsize::new(0) });
        files.push(file.clone());
        file
    }

    /// Returns the next file that another program announces, after a short random delay.
    async fn wait_for_file(&self) -> Option<Arc<GrowingFile>> {
        timeout(ANNOUNCEMENT_TIMEOUT, self.announced_file.subscribe().changed()).await.ok()?.ok()?;
        let file = self.announced_file.borrow().clone();
        sleep(self.cluster.world.draw_duration(10)).await;
        file
    }

    async fn run_session(&self, client: &Client) -> Option<()> {
        let (cluster, world) = (&*self.cluster, &self.cluster.world);
        let announced_file = self.wait_for_file().await;
        let is_creator = announced_file.is_none();
        let is_writable = is_creator || world.draw_bool(0.6);
        let file = announced_file.unwrap_or_else(|| self.create_file());
        let mut handle = Handle::open(cluster, client, &file.tracked_file, is_writable, 0.02).await?;
        for index in 0..world.draw_value(2..8) {
            match is_writable && !world.draw_bool(self.other_call_probability) {
                true => self.extend_file(&file, &mut handle, false).await,
                false => self.run_other_call(client, &file, &mut handle, is_writable).await,
            }
            if (is_creator && index == 0) || world.draw_bool(0.03) {
                self.announced_file.send_replace(Some(file.clone()));
                cluster.open_events.notify_waiters();
            }
            wait_between_calls(cluster).await;
        }
        if is_writable && world.draw_bool(if is_creator { 0.5 } else { 0.1 }) {
            sleep(MAX_IDLE_TIME.min(cluster.settings.session_timeout + Duration::from_secs(2))).await;
        }
        handle.close().await;
        Some(())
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
}

impl Workload for HandoverWorkload {
    fn run_step(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            self.run_session(&client).await;
        })
    }

    fn check_final_state(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            let files = self.files.lock().clone();
            for file in files {
                file.tracked_file.check_final_state(&self.cluster, &client).await;
            }
        })
    }
}

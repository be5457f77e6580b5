//! Brings the predecessor to a state without running calls, unsaved writes and cached pages.
//!
//! Held requests keep kernel locks, which running ones can need. An attempt therefore has a timeout, after which all continue.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochfs_runtime::run_blocking;
use futures::future::join_all;
use rustc_hash::FxHashSet;

use super::Obstacle;
use super::reader_pause::StoppedReaders;
use super::snapshot::MountSnapshot;
use crate::caller::is_thread_alive;
use crate::kernel_file::KernelFile;
use crate::mount_state::MountState;
use crate::request_gate::{GateMode, RequestGate};
use crate::thread_progress::wait_until_woken;

const CHECK_INTERVAL: Duration = Duration::from_millis(2);
/// Files whose callers are awaited together.
const CHECKED_FILE_COUNT: usize = 16_384;

/// Dropping it opens the gate.
pub(super) struct GateGuard<'a>(pub &'a RequestGate);

impl Drop for GateGuard<'_> {
    fn drop(&mut self) {
        self.0.start_round(GateMode::Open);
    }
}

impl MountState {
    /// A failure stays on its descriptor, and prevents the snapshot.
    async fn save_open_files(&self) {
        let files = self.files.list_files();
        join_all(files.iter().filter(|file| file.is_writable()).map(|file| file.get_file().commit_writes())).await;
    }

    /// Does most of a pause's work while calls continue, and returns whether it took at most `max_delay`.
    ///
    /// Each new write waits until the next call, so the buffer becomes small. The pages are dropped only until
    /// `has_dropped_pages` is set, because stores are not held, and every drop would refill the buffer with them.
    pub(super) async fn try_prepare_pause(
        &self,
        _: &GateGuard<'_>,
        max_delay: Duration,
        has_dropped_pages: &mut bool,
    ) -> bool {
        self.gate.start_round(GateMode::HoldingWrites);
        let preparation = async {
            self.client.send_accesses().await;
            if !*has_dropped_pages {
                self.release_page_leases().await;
                *has_dropped_pages = true;
            }
            self.save_open_files().await;
        };
        tokio::time::timeout(max_delay, preparation).await.is_ok()
    }

    /// Keeps the write buffer small while `work` runs. Each write waits for up to `max_delay`.
    pub(super) async fn throttle_writes<T>(
        &self,
        _: &GateGuard<'_>,
        max_delay: Duration,
        work: impl Future<Output = T>,
    ) -> T {
        let throttle = async {
            loop {
                self.gate.start_round(GateMode::HoldingWrites);
                tokio::time::timeout(max_delay, self.save_open_files()).await.ok();
                tokio::time::sleep(CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            output = work => output,
            output = throttle => output,
        }
    }

    /// Returns once the mount is frozen. Meanwhile, `obstacle` says what it waits for.
    pub(super) async fn pause_mount(
        self: &Arc<Self>,
        _: &GateGuard<'_>,
        root: &Arc<OwnedFd>,
        obstacle: &mut Obstacle,
    ) -> (MountSnapshot, StoppedReaders<'_>) {
        self.gate.start_round(GateMode::HoldingCalls);
        loop {
            match self.try_freeze(root, obstacle).await {
                Ok(result) => return result,
                Err(reason) => *obstacle = reason,
            }
            self.gate.unfreeze();
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    async fn try_freeze(
        self: &Arc<Self>,
        root: &Arc<OwnedFd>,
        obstacle: &mut Obstacle,
    ) -> Result<(MountSnapshot, StoppedReaders<'_>), Obstacle> {
        const RUNNING_CALL: &str = "a call is waiting for the cluster or for another mount";
        *obstacle = "the kernel is writing or dropping the pages of mapped files".to_owned();
        self.release_page_leases().await;
        let idle_mark = self.gate.find_idle_mark().ok_or(RUNNING_CALL)?;
        *obstacle = "a long read or write call has not ended".to_owned();
        let state = self.clone();
        let unfinished_files = run_blocking(move || {
            Vec::from_iter(state.files.list_files().into_iter().filter(|file| file.has_unfinished_call()))
        });
        let unfinished_files = unfinished_files.await;
        for file in unfinished_files.iter().filter(|file| file.get_inode().split_calls.needs_barrier()) {
            self.start_call_barrier(file.get_file().get_inode(), file.get_inode());
        }
        if !unfinished_files.is_empty() {
            return Err(obstacle.clone());
        }
        *obstacle = "the buffered writes are not saved yet".to_owned();
        // A purge relies on the access times.
        futures::join!(self.save_open_files(), self.client.send_accesses());
        *obstacle = RUNNING_CALL.to_owned();
        join_all(self.files.list_files().iter().map(|file| file.get_file().wait_for_lock_changes())).await;
        if !self.gate.try_freeze(idle_mark) {
            return Err(obstacle.clone());
        }
        let readers = self.reader_pause.stop_readers(root.clone()).await.map_err(|error| error.to_string())?;
        *obstacle = "the kernel's inodes change faster than they can be sent".to_owned();
        let state = self.clone();
        let snapshot = run_blocking(move || state.take_snapshot()).await?;
        *obstacle = "a caller has not run since its last reply".to_owned();
        let files = self.kernel_files.list_changed_files();
        futures::join!(wait_for_callers(&files), self.removals.wait_until_applied());
        Ok((snapshot, readers))
    }
}

/// Waits until the kernel has applied the replies about `files` whose effects the successor would not expect.
pub(super) async fn wait_for_callers(files: &[Arc<KernelFile>]) {
    let mut thread_ids = FxHashSet::default();
    for files in files.chunks(CHECKED_FILE_COUNT) {
        thread_ids.extend(files.iter().flat_map(|file| file.list_unconfirmed_callers()));
        join_all(files.iter().map(|file| file.wait_for_reply_users())).await;
        tokio::task::yield_now().await;
    }
    thread_ids.retain(|thread_id| *thread_id == 0 || is_thread_alive(*thread_id));
    let start_time = Instant::now();
    join_all(thread_ids.into_iter().map(|thread_id| wait_until_woken(thread_id, start_time, || false))).await;
}

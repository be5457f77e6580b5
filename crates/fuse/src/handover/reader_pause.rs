//! Stops the threads that read the FUSE device, each between two requests.
//!
//! Only a request ends a thread's wait in `read`. The mount therefore sends one `statfs` for each, whose handler blocks.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::is_thread_of_this_process;
use crate::kernel_calls::start_kernel_call;

struct Pause {
    /// Each stopped thread adds a permit.
    stopped_readers: Semaphore,
    end: OnceLock<()>,
}

pub struct ReaderPause {
    reader_count: u32,
    pause: Mutex<Option<Arc<Pause>>>,
}

/// Dropping it lets the threads continue.
pub(super) struct StoppedReaders<'a>(&'a ReaderPause);

impl Drop for StoppedReaders<'_> {
    fn drop(&mut self) {
        self.0.pause.lock().take().inspect(|pause| _ = pause.end.set(()));
    }
}

impl ReaderPause {
    pub fn new(reader_count: usize) -> Self {
        Self { reader_count: reader_count as u32, pause: Mutex::default() }
    }

    /// Call it for each `statfs`. If that is one of [`Self::stop_readers`], it returns true after the pause.
    pub fn wait_if_requested(&self, thread_id: u32) -> bool {
        let Some(pause) = self.pause.lock().clone().filter(|_| is_thread_of_this_process(thread_id)) else {
            return false;
        };
        pause.stopped_readers.add_permits(1);
        pause.end.wait();
        true
    }

    /// `root` is a descriptor of the mount.
    pub(super) async fn stop_readers(&self, root: Arc<OwnedFd>) -> io::Result<StoppedReaders<'_>> {
        let pause = Arc::new(Pause { stopped_readers: Semaphore::new(0), end: OnceLock::new() });
        *self.pause.lock() = Some(pause.clone());
        let readers = StoppedReaders(self);
        for root in std::iter::repeat_n(root, self.reader_count as usize) {
            drop(start_kernel_call(move || rustix::fs::fstatfs(root)));
        }
        drop(pause.stopped_readers.acquire_many(self.reader_count).await.map_err(io::Error::other)?);
        Ok(readers)
    }
}

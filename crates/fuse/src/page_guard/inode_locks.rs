//! Takes the inode lock of each file with `O_APPEND` before a fence, so that no append takes its offset from the fence.
//!
//! A barrier holds that lock until the mount has lowered the size. It needs a descriptor of the file, which comes from
//! `/proc`, because any other open sends a request to the mount.

use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use epochfs_client::metadata::InodeId;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::fs::{AtFlags, Mode, OFlags};
use tokio::task::JoinHandle;

use crate::call_barrier::send_fence_barrier;
use crate::caller::thread_paths::find_thread_path;
use crate::caller::{CallInspector, get_procfs_thread_id};
use crate::kernel_calls::start_kernel_call;
use crate::path_descriptors::query_attributes;
use crate::thread_progress::{BLOCKED_CHECK_INTERVAL, is_runnable};

/// The search of `/proc` waits at a process that runs `execve` and waits for the mount.
const SEARCH_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns once the barrier of each inode in `appender_ids` that a visible process has open is waiting.
///
/// Each value is the thread that has last opened or appended to the inode. The time that the guard's threads wait for a
/// processor counts only against the search of all other processes.
pub fn lock_inodes(device: (u32, u32), appender_ids: &FxHashMap<InodeId, u32>) {
    if appender_ids.is_empty() {
        return;
    }
    let missing_ids = Mutex::new(appender_ids.keys().copied().collect());
    let search = Arc::new(Search { device, missing_ids, barriers: Mutex::default() });

    let (own_search, thread_ids) = (search.clone(), FxHashSet::from_iter(appender_ids.values().copied()));
    let directories = thread_ids.into_iter().filter_map(|thread_id| find_thread_path(thread_id, "fd"));
    let (call, mut sleep_time) =
        (ObservedCall::start(move || own_search.scan_directories(directories)), Duration::ZERO);
    call.wait_while(|thread_id| {
        sleep_time += if is_runnable(thread_id) { Duration::ZERO } else { BLOCKED_CHECK_INTERVAL };
        sleep_time < SEARCH_TIMEOUT
    });

    if !search.missing_ids.lock().is_empty() {
        let (own_search, deadline) = (search.clone(), Instant::now() + SEARCH_TIMEOUT);
        ObservedCall::start(move || own_search.scan_directories(list_descriptor_directories()))
            .wait_while(|_| Instant::now() < deadline);
    }

    let (barriers, inspector) = (std::mem::take(&mut *search.barriers.lock()), CallInspector::new(1));
    for barrier in barriers {
        barrier.wait_while(|thread_id| {
            inspector.find_system_call(thread_id).is_some_and(|call| call.number != libc::SYS_removexattr)
        });
    }
}

/// Starts with the newest process, because those of a job are newer than most others.
fn list_descriptor_directories() -> impl Iterator<Item = PathBuf> {
    let processes = Vec::from_iter(std::fs::read_dir("/proc").into_iter().flatten().flatten());
    processes.into_iter().rev().map(|process| process.path().join("fd"))
}

struct Search {
    device: (u32, u32),
    missing_ids: Mutex<FxHashSet<InodeId>>,
    barriers: Mutex<Vec<ObservedCall>>,
}

impl Search {
    /// Starts a barrier on each missing inode that has an entry in `directories`.
    fn scan_directories(&self, directories: impl Iterator<Item = PathBuf>) {
        let entries = directories.filter_map(|directory| std::fs::read_dir(directory).ok()).flatten().flatten();
        for entry in entries.take_while(|_| !self.missing_ids.lock().is_empty()) {
            if let Ok(descriptor) = rustix::fs::open(entry.path(), OFlags::PATH | OFlags::CLOEXEC, Mode::empty()) {
                self.start_barrier_if_missing(descriptor);
            }
        }
    }

    fn start_barrier_if_missing(&self, descriptor: OwnedFd) {
        if let Ok(found) = query_attributes(&descriptor, AtFlags::STATX_DONT_SYNC)
            && (found.stx_dev_major, found.stx_dev_minor) == self.device
            && self.missing_ids.lock().remove(&InodeId(found.stx_ino))
        {
            self.barriers.lock().push(ObservedCall::start(move || send_fence_barrier(&descriptor)));
        }
    }
}

/// A call on another thread, whose state `/proc` shows.
struct ObservedCall {
    thread_id: Arc<OnceLock<u32>>,
    task: JoinHandle<()>,
}

impl ObservedCall {
    fn start(call: impl FnOnce() + Send + 'static) -> Self {
        let thread_id = Arc::new(OnceLock::new());
        let shared_thread_id = thread_id.clone();
        let task = start_kernel_call(move || {
            shared_thread_id.get_or_init(get_procfs_thread_id);
            call();
        });
        Self { thread_id, task }
    }

    /// Waits until the call has ended, or `predicate` is false for its thread. A call can wait for a thread of the pool.
    fn wait_while(&self, mut predicate: impl FnMut(u32) -> bool) {
        let start_deadline = Instant::now() + super::page_dropper::THREAD_TIMEOUT;
        while !self.task.is_finished()
            && self.thread_id.get().map_or_else(|| Instant::now() < start_deadline, |thread_id| predicate(*thread_id))
        {
            std::thread::sleep(BLOCKED_CHECK_INTERVAL);
        }
    }
}

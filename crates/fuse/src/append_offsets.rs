//! The offsets at which an `RWF_APPEND` that the mount cannot see can arrive. See `journal/bugs/uninspected-calls.md`.
//!
//! The kernel takes the offset from its size, under the exclusive inode lock. A size that has risen since therefore
//! remains possible until a request under that lock arrives.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use epochfs_client::File;
use fuser::Errno;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::convert_error;
use crate::mount_state::{MountState, NewFile};
use crate::open_file::OpenFile;
use crate::open_inode::OpenInode;

/// The barrier needs the root directory's lock, whose holder may wait for it. The former sizes then remain possible.
const BARRIER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct AppendOffsets {
    /// The lower bound of the kernel's size at the end of the last [`InodeLockGuard`].
    min_offset: AtomicU64,
    /// An offset that was below the kernel's size at the last write. A delayed reply can lower only the bound.
    excluded_offset: Mutex<Option<u64>>,
    /// Whether an open has found the size watched.
    is_watched: AtomicBool,
    guard_count: AtomicUsize,
    guard_created: Notify,
}

#[derive(serde::Serialize, serde::Deserialize)]
pub struct AppendSnapshot {
    min_offset: u64,
    excluded_offset: Option<u64>,
    is_watched: bool,
}

impl AppendOffsets {
    pub fn take_snapshot(&self) -> AppendSnapshot {
        let Self { min_offset, excluded_offset, is_watched, guard_count: _, guard_created: _ } = self;
        AppendSnapshot {
            min_offset: min_offset.load(Ordering::SeqCst),
            excluded_offset: *excluded_offset.lock(),
            is_watched: is_watched.load(Ordering::SeqCst),
        }
    }

    pub fn restore_snapshot(&self, AppendSnapshot { min_offset, excluded_offset, is_watched }: AppendSnapshot) {
        self.min_offset.store(min_offset, Ordering::SeqCst);
        *self.excluded_offset.lock() = excluded_offset;
        self.is_watched.store(is_watched, Ordering::SeqCst);
    }

    /// Records that the next write request is no append if it has `offset`, unless the file shrinks.
    pub fn exclude_offset(&self, offset: u64) {
        *self.excluded_offset.lock() = Some(offset);
    }

    /// Records that the last write call has ended.
    pub fn end_exclusion(&self) {
        *self.excluded_offset.lock() = None;
    }
}

/// Exists while the mount handles a request for which the kernel holds the inode lock.
///
/// It must be dropped before the reply.
pub struct InodeLockGuard(Arc<OpenInode>);

impl InodeLockGuard {
    pub fn new(inode: Arc<OpenInode>) -> Self {
        inode.append_offsets.guard_count.fetch_add(1, Ordering::SeqCst);
        inode.append_offsets.guard_created.notify_waiters();
        Self(inode)
    }
}

impl Drop for InodeLockGuard {
    fn drop(&mut self) {
        self.0.append_offsets.guard_count.fetch_sub(1, Ordering::SeqCst);
        self.0.forget_former_sizes();
    }
}

impl OpenInode {
    /// Call it when the write request at `offset` arrives.
    pub fn is_possible_append_offset(&self, offset: u64, known_size: u64) -> bool {
        if self.append_offsets.excluded_offset.lock().take() == Some(offset) && offset < known_size {
            return false;
        }
        let min_offset = self.append_offsets.min_offset.load(Ordering::SeqCst).min(self.kernel_file.get_lower_bound());
        (min_offset..=self.kernel_file.get_upper_bound()).contains(&offset)
    }

    /// Forgets the sizes from before the first open by a caller that cannot be inspected.
    pub fn record_open(&self, file: &File) {
        if !self.append_offsets.is_watched.fetch_or(file.is_watching_size(), Ordering::SeqCst) {
            self.forget_former_sizes();
        }
    }

    /// Records that no append has chosen its offset without having sent its request.
    pub fn forget_former_sizes(&self) {
        self.append_offsets.min_offset.store(self.kernel_file.get_lower_bound(), Ordering::SeqCst);
    }
}

impl MountState {
    /// Keeps the kernel's size of a writable file current from now on, if `thread_id` cannot be inspected, or can pass
    /// its descriptor to a process outside the mount's PID namespace.
    pub async fn watch_size_for_caller(&self, new_file: &NewFile, thread_id: u32) -> Result<(), Errno> {
        let NewFile { file, is_writable } = new_file;
        if *is_writable && (self.inspector.has_foreign_callers() || !self.inspector.can_inspect(thread_id)) {
            file.watch_size().await.map_err(convert_error)?;
        }
        Ok(())
    }

    /// Waits until a new write at one of the kernel's former sizes is known to be no append.
    pub async fn wait_for_started_appends(&self, file: &OpenFile) {
        let (inode, offsets) = (file.get_inode(), &file.get_inode().append_offsets);
        let guard_creation = offsets.guard_created.notified();
        if file.get_file().is_watching_size()
            && offsets.guard_count.load(Ordering::SeqCst) == 0
            && offsets.min_offset.load(Ordering::SeqCst) != inode.kernel_file.get_lower_bound()
        {
            tokio::select! {
                () = self.run_call_barrier(file.get_file().get_inode(), inode.clone()) => {}
                () = guard_creation => {}
                () = tokio::time::sleep(BARRIER_TIMEOUT) => {}
            }
        }
    }
}

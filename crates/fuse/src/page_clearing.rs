//! Keeps the kernel from clearing bytes that have become a part of the file. See `journal/mapped-header-clears-saved-tail.md`.
//!
//! The kernel clears the rest of its last page at each writeback. It also does so, and discards the later pages, after it has
//! adopted a lower size. That step waits for the pages' locks, so it can hit pages that were read after a later growth.
//!
//! Invariant: the kernel's size passes a reduction only after its end, and a page that was read beyond that size is then dropped.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use epochfs_client::metadata::InodeId;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::mount_state::MountState;
use crate::open_inode::OpenInode;
use crate::thread_progress::{MAX_WAKE_TIME, wait_until_woken};

struct Reduction {
    id: u64,
    size: u64,
    holds_inode_lock: bool,
    /// End of the waits for it. It can wait for a page read, which can wait for a growth.
    deadline: Instant,
}

#[derive(Default)]
struct State {
    last_id: u64,
    reductions: Vec<Reduction>,
    /// The offsets from which the kernel can clear data in a cached page, each with the ID of its last record.
    ids_by_clearable_offset: BTreeMap<u64, u64>,
}

/// The running reductions of one inode's size in the kernel, and the pages that have data beyond that size.
#[derive(Default)]
pub struct PageClearing {
    state: Mutex<State>,
    reduction_ended: Notify,
}

impl PageClearing {
    pub fn list_reduction_sizes(&self) -> Vec<u64> {
        self.state.lock().reductions.iter().map(|reduction| reduction.size).collect()
    }

    /// Returns the latest deadline of the reductions below `size`.
    fn find_deadline(&self, size: u64) -> Option<Instant> {
        let state = self.state.lock();
        state.reductions.iter().filter(|reduction| reduction.size < size).map(|reduction| reduction.deadline).max()
    }

    /// Returns whether [`Self::wait_for_reductions`] would wait.
    pub fn blocks_growth(&self, size: u64) -> bool {
        self.find_deadline(size).is_some_and(|deadline| deadline > Instant::now())
    }

    /// Waits for the reductions below `size`. They wait for page reads, so none may call it.
    pub async fn wait_for_reductions(&self, size: u64) {
        while let end = self.reduction_ended.notified()
            && let Some(deadline) = self.find_deadline(size)
            && tokio::time::timeout_at(deadline.into(), end).await.is_ok()
        {}
    }

    /// Like [`Self::wait_for_reductions`], for a request that holds the inode lock and whose reply raises the size.
    pub async fn prepare_locked_growth(&self, size: u64) {
        if self.state.lock().reductions.extract_if(.., |reduction| reduction.holds_inode_lock).count() > 0 {
            self.reduction_ended.notify_waiters();
        }
        self.wait_for_reductions(size).await;
    }

    /// Records that a page gets data beyond `offset`, which can be the kernel's size.
    pub fn record_clearable_offset(&self, offset: u64) {
        let state = &mut *self.state.lock();
        state.last_id += 1;
        state.ids_by_clearable_offset.insert(offset, state.last_id);
    }
}

pub struct ReductionGuard {
    inode: Arc<OpenInode>,
    id: u64,
}

impl Drop for ReductionGuard {
    fn drop(&mut self) {
        let clearing = &self.inode.kernel_size.clearing;
        clearing.state.lock().reductions.retain(|reduction| reduction.id != self.id);
        clearing.reduction_ended.notify_waiters();
    }
}

impl OpenInode {
    /// Records a call that can lower the kernel's size to `size`. The guard must last until the call returns.
    pub fn begin_reduction(self: &Arc<Self>, size: u64, holds_inode_lock: bool) -> ReductionGuard {
        let state = &mut *self.kernel_size.clearing.state.lock();
        state.last_id += 1;
        let (id, deadline) = (state.last_id, Instant::now() + MAX_WAKE_TIME);
        state.reductions.push(Reduction { id, size, holds_inode_lock, deadline });
        ReductionGuard { inode: self.clone(), id }
    }

    /// Call it before a reply with `size` to the call of a [`ReductionGuard`].
    pub fn record_reducing_reply(&self, size: u64) {
        for reduction in &mut self.kernel_size.clearing.state.lock().reductions {
            reduction.size = reduction.size.min(size);
        }
        self.page_copies.record_clearing(size);
    }

    /// Call it before a forced reply with the lower `size` to `thread_id`. The result ends when that call has returned.
    pub fn begin_forced_reduction(self: &Arc<Self>, size: u64, thread_id: u32) -> impl Future<Output = ()> + use<> {
        let guard = self.begin_reduction(size, true);
        self.record_reducing_reply(size);
        async move {
            wait_until_woken(thread_id, Instant::now(), || false).await;
            drop(guard);
        }
    }
}

impl MountState {
    /// Drops the pages whose data the kernel may have cleared before it got `size`.
    pub async fn drop_clearable_pages(&self, inode_id: InodeId, clearing: &PageClearing, size: u64) {
        let entries =
            Vec::from_iter(clearing.state.lock().ids_by_clearable_offset.range(..size).map(|(key, id)| (*key, *id)));
        for (offset, id) in entries {
            if let Some(file) = self.files.find_active_file(inode_id) {
                self.drop_pages_around_reads(&file, offset..offset + 1).await;
            }
            clearing.state.lock().ids_by_clearable_offset.retain(|_, other_id| *other_id != id);
        }
    }
}

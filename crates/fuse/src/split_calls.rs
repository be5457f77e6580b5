//! Protects the block in which a request of a write call ends, until the call continues or has ended.
//!
//! That is needed only if the caller's memory cannot complete the block. Each request is applied before its reply.
//! The kernel holds the inode lock exclusively throughout a write call, so an inode has at most one unfinished call, and
//! any other request under that lock proves that it has ended.
//!
//! Invariant: no read or write call on any mount takes effect between two parts that one call writes to a block, or
//! between two parts of an append. If the protection has to end first, the next filling of a pipe writes the whole
//! block again. Any other request is refused, which gives a short count.

mod block_locks;

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Once};
use std::time::Duration;

use epochfs_client::LeaseGuard;
use epochfs_client::metadata::Lease;
use epochfs_runtime::{Task, spawn_owned};
use epochfs_types::{BLOCK_SIZE_BYTES, MAX_FILE_SIZE_BYTES};
use fuser::{Errno, FileHandle};
use parking_lot::Mutex;

use self::block_locks::{BlockGuard, BlockLocks};
use crate::caller::{SystemCall, read_write_call_count};
use crate::convert_error;
use crate::mount_state::MountState;
use crate::open_file::OpenFile;

/// How long others wait for a call's next request. That can wait for them, if its buffer is a mapping.
const CONTINUATION_TIMEOUT: Duration = Duration::from_secs(10);
/// The same for the next filling of a pipe, whose source can wait for them. That filling is then refused.
const FILLING_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeouts are counted in these steps, so that a pause of the mount does not end them.
const TIMEOUT_STEP: Duration = Duration::from_millis(1);

/// Returns the error of a request that would mix a block if it continued a call, and logs the reason once.
pub fn refuse_continuation() -> Errno {
    static FIRST_REFUSAL: Once = Once::new();
    FIRST_REFUSAL.call_once(|| {
        tracing::warn!(
            "a read or write gets a short count or EINTR, because the kernel may have split it inside a 64 KiB block \
             that others can have changed. Repeat such calls, or align them to blocks"
        );
    });
    Errno::EINTR
}

/// The start of a write request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WritePosition {
    pub handle: FileHandle,
    /// It is 0 for all threads outside the mount's PID namespace.
    pub thread_id: u32,
    /// For an append, the kernel's guess.
    pub offset: u64,
}

/// Excludes all other calls from a block, or from the end of the file.
pub struct Protection {
    lease_guard: LeaseGuard,
    local_guard: BlockGuard,
}

impl Protection {
    /// Protects the bytes from `offset` to the end of its block.
    pub async fn protect_block(file: &OpenFile, offset: u64, may_claim: bool) -> Result<Self, Errno> {
        let range = offset..(offset + 1).next_multiple_of(BLOCK_SIZE_BYTES).min(MAX_FILE_SIZE_BYTES);
        // A running read can wait for the lease guard, so the local guard comes first.
        let local_guard = file.get_inode().split_calls.locks.lock_range(range.clone(), false).await;
        let lease_guard = match file.get_inode().kernel_file.share_exclusive_lease() {
            Some(guard) => guard,
            None => file.get_file().hold_range(range, may_claim).await.map_err(convert_error)?,
        };
        Ok(Self { lease_guard, local_guard })
    }

    /// Protects the end of the file, so that consecutive appends are contiguous.
    pub async fn protect_end(file: &OpenFile) -> Result<Self, Errno> {
        let range = file.get_file().get_known_size()..MAX_FILE_SIZE_BYTES;
        let local_guard = file.get_inode().split_calls.locks.lock_range(range, false).await;
        let lease_guard = match file.get_inode().kernel_file.share_exclusive_lease() {
            Some(guard) => guard,
            None => file.get_file().hold_end_of_file().await.map_err(convert_error)?,
        };
        Ok(Self { lease_guard, local_guard })
    }

    /// Returns whether it is a claim. A conditional write, or the trim after a lost write, would wait for its end.
    pub fn is_claim(&self) -> bool {
        self.lease_guard.get_lease() == Lease::Range
    }

    /// A lease ends only with its session, after which the next write fails by itself.
    fn is_valid(&self) -> bool {
        !self.hides_conflicts() || self.lease_guard.is_valid()
    }

    /// Returns whether it includes a lock, for which other mounts wait unnoticed.
    fn hides_conflicts(&self) -> bool {
        !self.lease_guard.reports_recalls()
    }

    /// Completes when another call may be waiting. The future keeps the lease.
    fn wait_for_conflict(&self) -> impl Future<Output = ()> + use<> {
        let (local_conflict, lease_guard) = (self.local_guard.wait_for_conflict(), self.lease_guard.clone());
        async move {
            tokio::select! {
                () = std::future::ready(()), if !lease_guard.reports_recalls() => {}
                () = lease_guard.wait_for_recall() => {}
                () = local_conflict => {}
            }
        }
    }
}

/// A call that the kernel may continue.
pub struct UnfinishedCall {
    /// The position of the request that would continue it.
    pub next_position: WritePosition,
    /// `None` if the caller cannot be inspected.
    pub system_call: Option<SystemCall>,
    pub is_append: bool,
    /// The number of the thread's earlier write calls, if this one releases the inode lock between fillings of a pipe.
    pub call_index: Option<u64>,
    pub block: BlockState,
}

/// The state of the block in which a call's last request has ended.
pub enum BlockState {
    /// It has all of the call's bytes. They are written up to this offset, which can lie beyond the request.
    WrittenUpTo(u64),
    Protected(Protection),
    /// Other calls may have seen or replaced its first part.
    Exposed,
}

struct Entry {
    /// An aborted watcher runs until its next `await`. By then, a later call can be at the same position.
    id: u64,
    call: UnfinishedCall,
    /// It ends the protection if another call waits for it.
    _watcher: Option<Task>,
}

/// The unfinished write call of one inode.
#[derive(Default)]
pub struct SplitCalls {
    entry: Mutex<Option<Entry>>,
    next_entry_id: AtomicU64,
    locks: Arc<BlockLocks>,
}

impl SplitCalls {
    /// Waits until `range` has no unfinished block, and keeps it so until the result is dropped.
    pub async fn begin_read(&self, range: Range<u64>) -> BlockGuard {
        self.locks.lock_range(range, true).await
    }

    /// Ends the unfinished call, or returns it if a request at `position` may continue it.
    pub fn take_call(&self, position: WritePosition) -> Option<UnfinishedCall> {
        let mut call =
            self.entry.lock().take().map(|entry| entry.call).filter(|call| call.next_position == position)?;
        if matches!(&call.block, BlockState::Protected(protection) if !protection.is_valid()) {
            call.block = BlockState::Exposed;
        }
        Some(call)
    }

    /// Returns whether a request at `position` may continue the unfinished call.
    pub fn expects_request(&self, position: WritePosition) -> bool {
        self.entry.lock().as_ref().is_some_and(|entry| entry.call.next_position == position)
    }

    /// Returns whether a call barrier would end the unfinished call.
    pub fn needs_barrier(&self) -> bool {
        self.entry.lock().as_ref().is_some_and(|entry| entry.call.call_index.is_none())
    }

    /// It can block in a read of `/proc`.
    pub fn has_unfinished_call(&self) -> bool {
        let call = self.entry.lock().as_ref().map(|entry| (entry.call.next_position.thread_id, entry.call.call_index));
        call.is_some_and(|(thread_id, index)| index.is_none() || read_write_call_count(thread_id) == index)
    }

    pub fn has_protection(&self) -> bool {
        self.entry.lock().as_ref().is_some_and(|entry| matches!(entry.call.block, BlockState::Protected(_)))
    }

    /// Call it for a request under the exclusive inode lock, before that waits for anything.
    pub fn end_call(&self) {
        self.end_call_if(|_| true);
    }

    /// Like [`Self::end_call`], for a call barrier. It can also run between two fillings of a pipe.
    pub fn end_call_at_barrier(&self) {
        self.end_call_if(|call| call.call_index.is_none());
    }

    /// Call it when the kernel has released `handle`.
    pub fn end_call_of_handle(&self, handle: FileHandle) {
        self.end_call_if(|call| call.next_position.handle == handle);
    }

    pub fn end_call_if(&self, has_ended: impl FnOnce(&UnfinishedCall) -> bool) {
        let entry = self.entry.lock().take_if(|entry| has_ended(&entry.call));
        drop(entry);
    }

    fn expose_block(&self, entry_id: u64) {
        if let Some(entry) = self.entry.lock().as_mut().filter(|entry| entry.id == entry_id) {
            entry.call.block = BlockState::Exposed;
        }
    }
}

impl MountState {
    /// Keeps `call` of `file` until its next request. Call it directly before the reply.
    pub fn suspend_call(self: &Arc<Self>, file: &OpenFile, call: UnfinishedCall) {
        let (inode_id, inode) = (file.get_file().get_inode(), file.get_inode());
        let mut entry = inode.split_calls.entry.lock();
        let id = inode.split_calls.next_entry_id.fetch_add(1, Ordering::Relaxed);
        let BlockState::Protected(protection) = &call.block else {
            *entry = Some(Entry { id, call, _watcher: None });
            return;
        };
        let (state, weak_inode, conflict) = (self.clone(), Arc::downgrade(inode), protection.wait_for_conflict());
        let UnfinishedCall { next_position, call_index, .. } = call;
        // The caller's `close` can only wait for a barrier that has started.
        let has_barrier = call_index.is_none() && protection.hides_conflicts();
        if has_barrier {
            self.start_call_barrier(inode_id, inode);
        }
        let watcher = spawn_owned(async move {
            conflict.await;
            let Some(inode) = weak_inode.upgrade() else { return };
            if let Some(call_index) = call_index {
                let has_ended = || read_write_call_count(next_position.thread_id) != Some(call_index);
                wait_in_steps(FILLING_TIMEOUT, has_ended).await;
            } else {
                if !has_barrier {
                    state.start_call_barrier(inode_id, &inode);
                }
                wait_in_steps(CONTINUATION_TIMEOUT, || false).await;
            }
            inode.split_calls.expose_block(id);
        });
        *entry = Some(Entry { id, call, _watcher: Some(watcher) });
    }
}

/// Waits until `is_finished` returns true, or this process has run for `timeout`.
async fn wait_in_steps(timeout: Duration, is_finished: impl Fn() -> bool) {
    let mut elapsed_time = Duration::ZERO;
    while elapsed_time < timeout && !is_finished() {
        // The steps grow with the wait.
        let step = TIMEOUT_STEP.max(elapsed_time / 16);
        tokio::time::sleep(step).await;
        elapsed_time += step;
    }
}

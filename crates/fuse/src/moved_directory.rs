//! The lookup of a directory that another mount has moved to a new parent.
//!
//! The kernel keeps one entry for each directory, and moves it when a lookup finds the directory elsewhere. That needs a
//! mutex which each rename between directories holds, so the lookup of such a rename would fail with `ESTALE` every time.
//! The mount's own lookup moves the entry before the kernel repeats the call.

use std::sync::Arc;
use std::time::{Duration, Instant};

use epochfs_client::metadata::InodeId;
use fuser::INodeNo;
use parking_lot::Mutex;
use rustix::io::Errno;

use crate::kernel_calls::run_kernel_call;
use crate::kernel_nodes::{FOREIGN_THREAD_ID, NodeEntry};
use crate::mount_state::MountState;
use crate::path_descriptors::lookup_name;

/// Longest wait of a repeated call for the move, and the lifetime of a move whose call was not repeated.
const MOVE_TIMEOUT: Duration = Duration::from_secs(10);
/// Longest wait of a request that can hold the lock which the move needs.
const LOCKED_MOVE_TIMEOUT: Duration = Duration::from_millis(250);
/// A move fails while another thread renames between directories, or changes the former parent.
const MOVE_RETRY_DELAY: Duration = Duration::from_millis(1);
/// Further moves replace the oldest ones, whose calls have almost always ended.
const MAX_MOVE_COUNT: usize = 256;

/// A lookup whose reply the kernel may have failed to apply.
struct PendingMove {
    thread_id: u32,
    node: INodeNo,
    former_entry: NodeEntry,
    entry: NodeEntry,
    time: Instant,
}

#[derive(Default)]
pub struct PendingMoves(Mutex<Vec<Arc<PendingMove>>>);

impl PendingMoves {
    pub fn is_empty(&self) -> bool {
        self.0.lock().iter().all(|pending| pending.time.elapsed() >= MOVE_TIMEOUT)
    }
}

impl MountState {
    /// Call it before the reply that gives `thread_id` the directory `node` at `entry`, after one at `former_entry`.
    pub fn record_directory_move(&self, thread_id: u32, node: INodeNo, former_entry: NodeEntry, entry: NodeEntry) {
        // The repetition then sends a request before it takes a lock, also if its path has no other name.
        self.notifier.invalidate_attributes(InodeId(entry.parent.0));
        let mut moves = self.pending_moves.0.lock();
        if moves.len() == MAX_MOVE_COUNT {
            moves.remove(0);
        }
        moves.push(Arc::new(PendingMove { thread_id, node, former_entry, entry, time: Instant::now() }));
    }

    /// Moves the entries that can have failed the call of `thread_id`.
    ///
    /// Call it for each `GETATTR` of a `node`, and for each lookup of a `name` in it.
    pub async fn finish_pending_moves(self: &Arc<Self>, thread_id: u32, node: INodeNo, name: Option<&[u8]>) {
        // The kernel repeats the lookup of a name that it had cached without releasing its locks.
        let is_due = |pending: &&Arc<PendingMove>| {
            pending.thread_id == thread_id && (pending.entry.parent, Some(&pending.entry.name.name[..])) != (node, name)
        };
        let due_moves: Vec<_> = {
            let mut moves = self.pending_moves.0.lock();
            moves.retain(|pending| pending.time.elapsed() < MOVE_TIMEOUT);
            moves.iter().filter(is_due).cloned().collect()
        };
        // The request can belong to another foreign thread, whose own rename holds the mutex.
        let timeout = if thread_id == FOREIGN_THREAD_ID { LOCKED_MOVE_TIMEOUT } else { MOVE_TIMEOUT };
        for pending in due_moves {
            tokio::time::timeout(timeout, self.move_entry(&pending)).await.ok();
            self.pending_moves.0.lock().retain(|other| !Arc::ptr_eq(other, &pending));
        }
    }

    async fn move_entry(self: &Arc<Self>, pending: &Arc<PendingMove>) {
        loop {
            let (state, shared_move) = (self.clone(), pending.clone());
            match run_kernel_call(move || state.try_move_entry(&shared_move)).await {
                Some(Err(Errno::STALE)) => tokio::time::sleep(MOVE_RETRY_DELAY).await,
                Some(_) => return,
                None => break,
            }
        }
        // Without a descriptor, the mount can only drop the former entry, which suffices if it is unused.
        let NodeEntry { parent, name } = &pending.former_entry;
        // Another directory with that name may be in use.
        let lookup_result = self.client.lookup(name.parent_id, &name.name).await;
        if lookup_result.is_err_and(|error| matches!(error.get_errno(), libc::ENOENT | libc::ESTALE)) {
            let invalidation = self.notifier.invalidate_entry(InodeId(parent.0), name.name.clone());
            tokio::time::timeout(LOCKED_MOVE_TIMEOUT, invalidation).await.ok();
        }
    }

    /// Returns `None` if it cannot open the directories, which needs root.
    fn try_move_entry(&self, PendingMove { node, former_entry, entry, .. }: &PendingMove) -> Option<Result<(), Errno>> {
        let parent_number = lookup_name(&self.path_descriptors.open_directory(*node)?, b"..").ok()?;
        // Two nodes of one parent can have the same number.
        if former_entry.name.parent_id != entry.name.parent_id
            && [entry.parent.0, entry.name.parent_id.0].contains(&parent_number.0)
        {
            return Some(Ok(()));
        }
        Some(lookup_name(&self.path_descriptors.open_directory(entry.parent)?, &entry.name.name).map(drop))
    }
}

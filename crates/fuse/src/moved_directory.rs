//! The rename of a directory that another mount has moved to a new parent.
//!
//! The kernel keeps one entry for each directory, and moves it when a lookup finds the directory elsewhere. That needs a
//! mutex which a rename between directories already holds, so the lookup would fail with `ESTALE` every time. An unused
//! entry is dropped. One that is in use is moved by the mount's own lookup, before the kernel repeats the call.

use std::sync::Arc;
use std::time::{Duration, Instant};

use epochfs_client::metadata::{EntryName, InodeId};
use fuser::{Errno, INodeNo};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::kernel_calls::run_kernel_call;
use crate::mount_state::MountState;
use crate::path_descriptors::lookup_name;

/// The rename may hold the lock of the former parent. The entry is then dropped before the kernel's repetition.
const INVALIDATION_TIMEOUT: Duration = Duration::from_millis(100);
/// Longest wait of a repeated call for the move, and the lifetime of a move whose call was not repeated.
const MOVE_TIMEOUT: Duration = Duration::from_secs(10);
/// A move fails while another thread renames between directories, or changes the former parent.
const MOVE_RETRY_DELAY: Duration = Duration::from_millis(1);

/// The new entry of the directory that each thread's rename has found, with the time of that lookup.
#[derive(Default)]
pub struct PendingMoves(Mutex<FxHashMap<u32, (EntryName, Instant)>>);

impl MountState {
    /// Call it when a rename finds the directory `inode_id` at `entry`. It fails if the kernel uses another entry of it.
    pub async fn check_moved_directory(
        self: &Arc<Self>,
        thread_id: u32,
        inode_id: InodeId,
        entry: EntryName,
    ) -> Result<(), Errno> {
        let former_entry = self.kernel_inodes.find_entry(INodeNo(inode_id.0));
        let Some(former_entry) = former_entry.filter(|former| former.parent_id != entry.parent_id) else {
            return Ok(());
        };
        self.drop_former_entry(former_entry).await;
        let state = self.clone();
        let kernel_parent_id = run_kernel_call(move || lookup_name(&state.open_kernel_inode(inode_id)?, b"..").ok());
        if kernel_parent_id.await.is_none_or(|parent_id| parent_id == entry.parent_id) {
            return Ok(());
        }
        // The repetition then sends a request before it takes a lock, also if its path has no other name.
        self.page_cache.invalidate_attributes(entry.parent_id);
        let mut moves = self.pending_moves.0.lock();
        moves.retain(|_, (_, time)| time.elapsed() < MOVE_TIMEOUT);
        moves.insert(thread_id, (entry, Instant::now()));
        Err(Errno::ESTALE)
    }

    async fn drop_former_entry(&self, EntryName { parent_id, name }: EntryName) {
        // Another directory with that name may be in use.
        let lookup_result = self.client.lookup(parent_id, &name).await;
        if lookup_result.is_err_and(|error| matches!(error.get_errno(), libc::ENOENT | libc::ESTALE)) {
            tokio::time::timeout(INVALIDATION_TIMEOUT, self.page_cache.invalidate_entry(parent_id, name)).await.ok();
        }
    }

    /// Moves the entry that has failed the call of `thread_id`. Call it for each `GETATTR`, and for each lookup of a `name`.
    pub async fn finish_pending_move(self: &Arc<Self>, thread_id: u32, inode_id: InodeId, name: Option<&[u8]>) {
        let entry = {
            let mut moves = self.pending_moves.0.lock();
            // The kernel repeats the lookup of a name that it had cached without releasing its locks.
            let is_unlocked =
                |(entry, _): &(EntryName, _)| (entry.parent_id, Some(&entry.name[..])) != (inode_id, name);
            moves.get(&thread_id).is_some_and(is_unlocked).then(|| moves.remove(&thread_id)).flatten()
        };
        let Some((entry, _)) = entry else { return };
        let attempts = async {
            loop {
                let (state, EntryName { parent_id, name }) = (self.clone(), entry.clone());
                let error = run_kernel_call(move || lookup_name(&state.open_kernel_inode(parent_id)?, &name).err());
                if error.await != Some(rustix::io::Errno::STALE) {
                    return;
                }
                tokio::time::sleep(MOVE_RETRY_DELAY).await;
            }
        };
        tokio::time::timeout(MOVE_TIMEOUT, attempts).await.ok();
    }
}

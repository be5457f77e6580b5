//! The part of a [snapshot](crate::handover) that all descriptors of one inode share.

use epochfs_client::File;
use epochfs_client::metadata::Lock;
use fuser::FileHandle;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::OpenInode;
use crate::append_offsets::AppendSnapshot;

#[derive(Serialize, Deserialize)]
pub struct InodeSnapshot {
    pub locks: Vec<Lock>,
    pub is_watching_size: bool,
    range_lock_owners: FxHashMap<u64, FileHandle>,
    max_link_count: Option<u32>,
    append_offsets: AppendSnapshot,
    has_parallel_writes: bool,
}

impl OpenInode {
    /// `file` is any open file of this inode.
    pub fn take_snapshot(&self, file: &File) -> InodeSnapshot {
        let Self {
            link_count,
            range_lock_owners,
            append_offsets,
            parallel_writes,
            // It has its own snapshot.
            kernel_file: _,
            // The snapshots of its files check them.
            page_losses: _,
            split_calls: _,
            // The kernel has no pages.
            guard_slot: _,
            page_user: _,
            // Caches, and the state of running calls.
            has_no_set_id_bits: _,
            attribute_change_count: _,
            call_barrier: _,
            waiting_writers: _,
        } = self;
        InodeSnapshot {
            locks: file.list_locks(),
            is_watching_size: file.is_watching_size(),
            range_lock_owners: range_lock_owners.lock().clone(),
            max_link_count: link_count.get_bound(),
            append_offsets: append_offsets.take_snapshot(),
            has_parallel_writes: parallel_writes.is_enabled(),
        }
    }

    pub fn restore_snapshot(&self, snapshot: InodeSnapshot) {
        let InodeSnapshot {
            locks: _,
            is_watching_size: _,
            range_lock_owners,
            max_link_count,
            append_offsets,
            has_parallel_writes,
        } = snapshot;
        *self.range_lock_owners.lock() = range_lock_owners;
        max_link_count.inspect(|count| self.link_count.record_reply(*count));
        self.append_offsets.restore_snapshot(append_offsets);
        self.parallel_writes.restore_snapshot(has_parallel_writes);
    }
}

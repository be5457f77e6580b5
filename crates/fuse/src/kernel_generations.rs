//! Replaces the kernel's inode of a file that was open at an eviction.
//!
//! Invariant: a kernel inode, its pages and its [`crate::open_inode::OpenInode`] belong to one session. An entry reply
//! with a new generation makes the kernel create another inode, and fail the calls on the old one with `EIO`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use epochfs_client::metadata::InodeId;
use epochfs_kernel_cache::FENCE_SIZE_BYTES;
use fuser::Generation;
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

use crate::mount_state::MountState;

#[derive(Default)]
struct InodeGeneration {
    value: AtomicU64,
    /// Whether no entry reply has had `value`.
    is_unsent: AtomicBool,
    /// Held while notifications are sent to the old inode.
    fence_mutex: tokio::sync::Mutex<()>,
}

/// Has an entry for each inode that was open at an eviction. All others have generation 0.
#[derive(Default)]
pub struct KernelGenerations(RwLock<FxHashMap<InodeId, Arc<InodeGeneration>>>);

impl KernelGenerations {
    pub fn take_snapshot(&self) -> Vec<(InodeId, u64, bool)> {
        let generations = self.0.read();
        let entries = generations.iter().map(|(inode_id, generation)| {
            let InodeGeneration { value, is_unsent, fence_mutex: _ } = &**generation;
            (*inode_id, value.load(Ordering::SeqCst), is_unsent.load(Ordering::SeqCst))
        });
        entries.collect()
    }

    pub fn restore_snapshot(&self, entries: Vec<(InodeId, u64, bool)>) {
        self.0.write().extend(entries.into_iter().map(|(inode_id, value, is_unsent)| {
            (
                inode_id,
                Arc::new(InodeGeneration { value: value.into(), is_unsent: is_unsent.into(), ..Default::default() }),
            )
        }));
    }

    /// Returns the generation for an entry reply.
    pub fn publish_generation(&self, inode_id: InodeId) -> Generation {
        Generation(self.0.read().get(&inode_id).map_or(0, |generation| {
            generation.is_unsent.store(false, Ordering::SeqCst);
            generation.value.load(Ordering::SeqCst)
        }))
    }

    /// Returns the generation of the kernel's inode, or `None` if that inode belongs to an ended session.
    pub fn find_generation(&self, inode_id: InodeId) -> Option<u64> {
        self.0.read().get(&inode_id).map_or(Some(0), |generation| {
            let value = generation.value.load(Ordering::SeqCst);
            (!generation.is_unsent.load(Ordering::SeqCst)).then_some(value)
        })
    }
}

impl MountState {
    /// If the open files of `inode_id` belong to an ended session, makes all their reads fail, and starts a generation.
    pub async fn fence_evicted_files(self: &Arc<Self>, inode_id: InodeId) {
        if self.files.has_only_evicted_files(inode_id) {
            self.generations.0.write().entry(inode_id).or_default();
        }
        let Some(generation) = self.generations.0.read().get(&inode_id).cloned() else { return };
        let _fence_guard = generation.fence_mutex.lock().await;
        if let Some(inode) = self.files.find_inode(inode_id).filter(|_| self.files.has_only_evicted_files(inode_id)) {
            let kernel_file = &inode.kernel_file;
            kernel_file.detach();
            // No notification reaches the old inode once the kernel has replaced it.
            self.notifier.invalidate_range(inode_id, 0..u64::MAX).await;
            kernel_file.padding.wait_for_readers(FENCE_SIZE_BYTES, || kernel_file.has_page_reads()).await;
            kernel_file.wait_for_seeks(self).await;
            self.notify_size(inode_id, FENCE_SIZE_BYTES).await;
            kernel_file.unlist_from_fence();
            self.files.detach_files(inode_id);
            self.kernel_files.detach_file(inode_id);
            let _generations_guard = self.generations.0.write();
            generation.is_unsent.store(true, Ordering::SeqCst);
            generation.value.fetch_add(1, Ordering::SeqCst);
        }
    }
}

//! The regular files that the kernel has looked up and not forgotten.

use std::collections::hash_map;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use epochfs_client::metadata::InodeId;
use epochfs_kernel_cache::KernelProperties;
use fuser::{FileAttr, Version};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::KernelFile;
use super::own_descriptors::OwnThreads;
use crate::handover::TrackedTable;
use crate::mount_state::MountState;

/// From this protocol version on (Linux 6.18), a page is known to stay under writeback until its `WRITE` has its reply.
const SYNCHRONOUS_WRITEBACK_VERSION: Version = Version(7, 45);

#[derive(Clone, Default)]
pub(super) struct Entry {
    /// The entry replies that the kernel has not forgotten, also those of inodes that an eviction has replaced.
    pub lookup_count: u64,
    pub file: Option<Arc<KernelFile>>,
}

pub struct KernelFiles {
    /// Whoever gets a file can change it, so each such access counts as a change.
    pub(super) entries: Mutex<TrackedTable<InodeId, Entry>>,
    pub(super) has_late_page_writes: AtomicBool,
    pub(super) runtime: Handle,
    pub(super) own_threads: OwnThreads,
    pub(super) page_read_count: AtomicUsize,
    /// Whether no page may be cached, because the session is about to end, or the kernel has failed a check.
    pub(super) refuses_page_reads: AtomicBool,
    /// False once a probe has shown that the kernel's `splice` cannot return the padding of a page.
    pub may_splice_padding: AtomicBool,
}

impl KernelFiles {
    pub fn new(runtime: Handle) -> Self {
        Self {
            entries: Mutex::default(),
            has_late_page_writes: AtomicBool::new(true),
            runtime,
            own_threads: OwnThreads::default(),
            page_read_count: AtomicUsize::new(0),
            refuses_page_reads: AtomicBool::new(false),
            may_splice_padding: AtomicBool::new(true),
        }
    }

    pub fn set_protocol_version(&self, version: Version) {
        self.has_late_page_writes.store(version < SYNCHRONOUS_WRITEBACK_VERSION, Ordering::Relaxed);
    }

    pub(super) fn get_properties(&self) -> KernelProperties {
        KernelProperties {
            page_size_bytes: rustix::param::page_size() as u64,
            has_late_page_writes: self.has_late_page_writes.load(Ordering::Relaxed),
        }
    }

    pub fn find_file(&self, inode_id: InodeId) -> Option<Arc<KernelFile>> {
        self.entries.lock().get_mut(&inode_id)?.file.clone()
    }

    pub fn list_files(&self) -> Vec<Arc<KernelFile>> {
        self.entries.lock().values_mut().filter_map(|entry| entry.file.clone()).collect()
    }

    /// Returns whether the kernel has evicted the inode of a regular file.
    pub fn forget_lookups(&self, inode_id: InodeId, lookup_count: u64) -> bool {
        let mut entries = self.entries.lock();
        let hash_map::Entry::Occupied(mut entry) = entries.entry(inode_id) else { return false };
        entry.get_mut().lookup_count = entry.get().lookup_count.saturating_sub(lookup_count);
        let is_evicted = entry.get().lookup_count == 0;
        if is_evicted {
            entry.remove();
        }
        is_evicted
    }

    /// Gives the next entry reply for `inode_id` a new state, because it makes the kernel create another inode.
    pub fn detach_file(&self, inode_id: InodeId) {
        self.entries.lock().entry(inode_id).and_modify(|entry| entry.file = None);
    }
}

impl MountState {
    /// Counts an entry reply for a regular file. Returns its state, and whether that reply is its first.
    pub fn record_file_entry(self: &Arc<Self>, attributes: FileAttr) -> (Arc<KernelFile>, bool) {
        let mut entries = self.kernel_files.entries.lock();
        let entry = entries.entry(InodeId(attributes.ino.0)).or_default();
        entry.lookup_count += 1;
        let is_new = entry.file.is_none();
        (entry.file.get_or_insert_with(|| KernelFile::new(self, attributes)).clone(), is_new)
    }
}

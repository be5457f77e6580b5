//! Keeps the kernel's size of each open file current.
//!
//! `SEEK_END`, `sendfile`, `splice`, `copy_file_range` and asynchronous reads use that size. The kernel ignores the size
//! in an attribute reply if anything else has updated the inode since the request, so the mount raises it separately.
//!
//! Invariant: the size is raised only while no cached page ends with the zeros that follow an earlier end of the file.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use epochfs_client::metadata::{Attributes, InodeId};
use epochfs_client::{File, get_total_length};
use fuser::Errno;

use crate::convert_error;
use crate::mount_state::MountState;
use crate::open_file::OpenFile;

pub const BLOCKED_CHECK_INTERVAL: Duration = Duration::from_millis(1);

/// What the mount knows about the kernel's copy of one inode.
#[derive(Default)]
pub struct KernelSize {
    lower_bound: AtomicU64,
    /// The lowest `lower_bound` since the last request under the exclusive inode lock.
    min_rollback_size: AtomicU64,
    /// The highest size that the kernel was given since the open, or since its size was last lowered.
    upper_bound: AtomicU64,
    /// Whether a reply before the open may have exceeded `upper_bound`.
    is_initial_size_unknown: AtomicBool,
    /// The highest end offset of a read into the page cache.
    page_read_end_offset: AtomicU64,
    /// Held shared from the choice of a size until the kernel has it.
    raise_lock: tokio::sync::RwLock<()>,
}

impl KernelSize {
    pub fn get_lower_bound(&self) -> u64 {
        self.lower_bound.load(Ordering::SeqCst)
    }

    /// Returns a lower bound of every size that a running write call can have read.
    pub fn get_min_rollback_size(&self) -> u64 {
        self.min_rollback_size.load(Ordering::SeqCst)
    }

    /// Records that no write call is running.
    pub fn record_exclusive_lock(&self) {
        self.min_rollback_size.store(self.get_lower_bound(), Ordering::SeqCst);
        // A concurrent reply may have lowered the bound.
        self.min_rollback_size.fetch_min(self.get_lower_bound(), Ordering::SeqCst);
    }

    pub fn get_upper_bound(&self) -> u64 {
        self.upper_bound.load(Ordering::SeqCst)
    }

    /// Returns whether the kernel's size can be above `size`.
    pub fn may_exceed(&self, size: u64) -> bool {
        self.get_upper_bound() > size || self.is_initial_size_unknown.load(Ordering::SeqCst)
    }

    pub fn record_unknown_initial_size(&self) {
        self.is_initial_size_unknown.store(true, Ordering::SeqCst);
    }

    pub fn has_cached_pages(&self) -> bool {
        self.page_read_end_offset.load(Ordering::SeqCst) > 0
    }

    /// Waits for the running calls of [`MountState::send_size`], whose sizes may predate a truncation.
    pub async fn wait_for_raises(&self) {
        drop(self.raise_lock.write().await);
    }

    /// Records that the kernel raises its size to at least `size`.
    pub fn record_growth(&self, size: u64) {
        self.lower_bound.fetch_max(size, Ordering::SeqCst);
        self.upper_bound.fetch_max(size, Ordering::SeqCst);
    }

    /// Records a notification of `size` that the kernel has not received yet.
    pub fn record_pending_growth(&self, size: u64) {
        self.upper_bound.fetch_max(size, Ordering::SeqCst);
    }

    /// Records a reply with `size`, which the kernel may adopt or ignore.
    pub fn record_reply(&self, size: u64) {
        self.lower_bound.fetch_min(size, Ordering::SeqCst);
        self.min_rollback_size.fetch_min(size, Ordering::SeqCst);
        self.upper_bound.fetch_max(size, Ordering::SeqCst);
    }

    /// Records that the kernel's size was at most `size`, unless the upper bound has risen since it was `old_bound`.
    pub fn record_reduction(&self, old_bound: u64, size: u64) {
        self.is_initial_size_unknown.store(false, Ordering::SeqCst);
        self.upper_bound.compare_exchange(old_bound, size, Ordering::SeqCst, Ordering::SeqCst).ok();
    }
}

impl MountState {
    /// Makes the kernel's size of `file` at least `size`. It waits for page reads, so none may wait for it.
    pub async fn raise_kernel_size(&self, file: &File, kernel_size: &KernelSize, size: u64) {
        let has_grown = size > kernel_size.get_lower_bound();
        // Without a lease, a delayed `setattr` reply may have lowered the size again.
        if size == 0 || (!has_grown && (file.is_cacheable() || file.find_leased_size() == Some(size))) {
            return;
        }
        if has_grown && kernel_size.has_cached_pages() {
            self.page_cache.invalidate_inodes(vec![file.get_inode()]).await;
        }
        self.send_size(file, kernel_size, size).await;
    }

    /// Like [`Self::raise_kernel_size`], for a caller that has dropped the pages since the file has had `size`.
    pub async fn send_size(&self, file: &File, kernel_size: &KernelSize, size: u64) {
        let (page_cache, inode_id) = (self.page_cache.clone(), file.get_inode());
        let _raise_guard = kernel_size.raise_lock.read().await;
        // A truncation may have finished meanwhile.
        let size = size.min(file.get_known_size());
        epochfs_runtime::run_blocking(move || page_cache.raise_size(inode_id, size)).await;
        kernel_size.record_growth(size);
    }

    /// Drops the pages that a write of `range` has outdated, before anything raises the kernel's size to include it.
    ///
    /// The kernel has dropped them before the write, but a concurrent read may have cached them again.
    pub async fn drop_written_pages(&self, file: &OpenFile, range: Range<u64>) {
        let kernel_size = &file.get_inode().kernel_size;
        if kernel_size.has_cached_pages() {
            let start_offset = range.start.min(kernel_size.get_lower_bound());
            self.page_cache.invalidate_range(file.get_file().get_inode(), start_offset..range.end).await;
        }
    }

    /// Makes the kernel's size of `file` include all writes that have returned.
    pub async fn refresh_kernel_size(&self, file: &OpenFile) -> Result<(), Errno> {
        let size = file.get_file().get_size().await.map_err(convert_error)?;
        self.raise_kernel_size(file.get_file(), &file.get_inode().kernel_size, size).await;
        Ok(())
    }

    /// Makes the kernel's size of `inode_id` at least `size`, if the file is open.
    pub async fn raise_size_of_open_file(&self, inode_id: InodeId, size: u64) {
        if let Some(file) = self.files.find_active_file(inode_id) {
            self.raise_kernel_size(file.get_file(), &file.get_inode().kernel_size, size).await;
        }
    }

    /// Call it before a reply with `attributes`. The kernel would adopt their size first, and then drop its pages.
    pub async fn raise_size_of_cached_file(&self, attributes: &Attributes) {
        if self.files.find_inode(attributes.inode_id).is_some_and(|inode| inode.kernel_size.has_cached_pages()) {
            self.raise_size_of_open_file(attributes.inode_id, attributes.size).await;
        }
    }

    /// Reads pages for a mapping or for `sendfile`. A read of the last page extends the file to its current size.
    pub async fn read_pages(
        self: &Arc<Self>,
        file: &OpenFile,
        offset: u64,
        length: u64,
        thread_id: u32,
    ) -> Result<Vec<Bytes>, Errno> {
        let read = || self.read_pages_once(file, offset, length, thread_id);
        file.get_inode().page_reads.run_read(offset + length, read).await
    }

    async fn read_pages_once(
        self: &Arc<Self>,
        open_file: &OpenFile,
        offset: u64,
        length: u64,
        thread_id: u32,
    ) -> Result<Vec<Bytes>, Errno> {
        let (file, kernel_size) = (open_file.get_file(), &open_file.get_inode().kernel_size);
        let (end_offset, was_cacheable) = (offset + length, file.is_cacheable());
        kernel_size.page_read_end_offset.fetch_max(end_offset, Ordering::SeqCst);
        file.watch_data().await.map_err(convert_error)?;
        if end_offset >= kernel_size.get_lower_bound() {
            let size = file.get_size().await.map_err(convert_error)?;
            let is_last_page = kernel_size.page_read_end_offset.load(Ordering::SeqCst) == end_offset;
            // After a truncation, the page that ends with zeros can lie before this read.
            if is_last_page && (offset..size).contains(&kernel_size.get_lower_bound()) {
                self.raise_size_during_page_read(file, size).await;
                kernel_size.record_growth(size);
            }
        }
        let chunks = self.read_within_kernel_size(open_file, offset, length, thread_id).await?;
        if get_total_length(&chunks) < length {
            kernel_size.record_reply(file.get_known_size().min(offset + get_total_length(&chunks)));
        }
        if !was_cacheable {
            self.page_cache.schedule_invalidation(file.get_inode());
        }
        Ok(chunks)
    }

    /// The notification raises the size and then waits for the last page, which the running read may have locked.
    /// This function therefore returns as soon as the notification blocks.
    async fn raise_size_during_page_read(&self, file: &File, size: u64) {
        let (page_cache, inode_id) = (self.page_cache.clone(), file.get_inode());
        let (thread_id_sender, thread_id) = tokio::sync::oneshot::channel();
        let notification = tokio::task::spawn_blocking(move || {
            thread_id_sender.send(nix::unistd::gettid().as_raw() as u32).ok();
            page_cache.raise_size(inode_id, size);
        });
        let Ok(thread_id) = thread_id.await else { return };
        while !notification.is_finished() && !self.inspector.is_blocked_in(thread_id, libc::SYS_writev) {
            tokio::time::sleep(BLOCKED_CHECK_INTERVAL).await;
        }
    }
}

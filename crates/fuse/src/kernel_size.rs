//! Keeps the kernel's size of each open file current.
//!
//! `SEEK_END`, `sendfile`, `splice`, `copy_file_range` and asynchronous reads use that size. The kernel ignores the size
//! in an attribute reply if anything else has updated the inode since the request, so the mount raises it separately.
//!
//! Invariant: the size is raised only while no cached page ends with the zeros that follow an earlier end of the file.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use epochfs_client::metadata::{Attributes, InodeId};
use epochfs_client::{File, get_total_length};
use fuser::Errno;
use parking_lot::Mutex;
use tokio::task::JoinHandle;

use crate::caller::get_procfs_thread_id;
use crate::convert_error;
use crate::forced_replies::ForcedReplies;
use crate::kernel_calls::start_kernel_call;
use crate::mount_state::MountState;
use crate::open_file::OpenFile;
use crate::page_clearing::PageClearing;
use crate::page_padding::PagePadding;

pub const BLOCKED_CHECK_INTERVAL: Duration = Duration::from_millis(1);

/// What the mount knows about the kernel's copy of one inode.
#[derive(Default)]
pub struct KernelSize {
    /// It includes the writes whose replies the kernel has not applied yet.
    lower_bound: AtomicU64,
    /// Like `lower_bound`, without those writes.
    applied_bound: AtomicU64,
    /// The lowest `lower_bound` since the last request under the exclusive inode lock.
    min_rollback_size: AtomicU64,
    /// The highest size that the kernel was given since the open, or since its size was last lowered.
    upper_bound: AtomicU64,
    /// Whether a reply before the open may have exceeded `upper_bound`.
    is_initial_size_unknown: AtomicBool,
    /// The highest end offset of a read into the page cache.
    page_read_end_offset: AtomicU64,
    /// Held shared from the choice of a size until the kernel has it, and exclusively for a forced reply. No holder
    /// waits for a page.
    pub raise_lock: tokio::sync::RwLock<()>,
    pub forced_replies: ForcedReplies,
    /// The replies to `SEEK_END`, which returns the size that the kernel has when its caller runs again.
    pub seek_replies: ForcedReplies,
    pub padding: PagePadding,
    pub clearing: PageClearing,
    /// The thread and the system call number of the last truncation.
    pub last_truncation: Mutex<Option<(u32, i64)>>,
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

    /// Returns whether a reply with `size` can make the kernel clear or discard cached pages.
    pub fn may_clear_pages(&self, size: u64) -> bool {
        self.has_cached_pages() && self.may_exceed(size)
    }

    pub fn record_unknown_initial_size(&self) {
        self.is_initial_size_unknown.store(true, Ordering::SeqCst);
    }

    pub fn has_cached_pages(&self) -> bool {
        self.get_page_read_end_offset() > 0
    }

    pub fn get_page_read_end_offset(&self) -> u64 {
        self.page_read_end_offset.load(Ordering::SeqCst)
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

    /// Records that the kernel has a size of at least `size`.
    pub fn record_applied_growth(&self, size: u64) {
        self.record_growth(size);
        self.applied_bound.fetch_max(size, Ordering::SeqCst);
    }

    /// Records a notification of `size` that the kernel has not received yet.
    pub fn record_pending_growth(&self, size: u64) {
        self.upper_bound.fetch_max(size, Ordering::SeqCst);
    }

    /// Records a reply with `size`, which the kernel may adopt or ignore.
    pub fn record_reply(&self, size: u64) {
        self.lower_bound.fetch_min(size, Ordering::SeqCst);
        self.applied_bound.fetch_min(size, Ordering::SeqCst);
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
        let is_applied = size <= kernel_size.applied_bound.load(Ordering::SeqCst);
        // Without a lease, a delayed reply may have lowered the size again.
        if size == 0 || (is_applied && (file.is_cacheable() || file.find_leased_size() == Some(size))) {
            return;
        }
        if has_grown && kernel_size.has_cached_pages() {
            let inode = self.files.find_inode(file.get_inode()).unwrap_or_default();
            let invalidation = self.page_cache.invalidate_inodes(vec![file.get_inode()]);
            kernel_size.padding.remove_padding(size, &inode.page_reads, invalidation).await;
        }
        // A caller that returned earlier could occupy one more thread with each call.
        if let Some(notification) = self.send_size(file, kernel_size, size).await {
            notification.await.ok();
        }
    }

    /// Like [`Self::raise_kernel_size`], for a caller that has dropped the pages since the file has had `size`.
    ///
    /// It returns the result of [`Self::notify_size`].
    pub async fn send_size(&self, file: &File, kernel_size: &KernelSize, size: u64) -> Option<JoinHandle<()>> {
        loop {
            if let Some(notification) = self.try_send_size(file, kernel_size, size).await {
                self.drop_clearable_pages(file.get_inode(), &kernel_size.clearing, size.min(file.get_known_size()))
                    .await;
                return notification;
            }
            kernel_size.clearing.wait_for_reductions(size).await;
        }
    }

    /// Like [`Self::send_size`], but it waits for no page. It returns `None` if a reduction must end first.
    async fn try_send_size(&self, file: &File, kernel_size: &KernelSize, size: u64) -> Option<Option<JoinHandle<()>>> {
        let _raise_guard = kernel_size.raise_lock.read().await;
        kernel_size.forced_replies.wait_until_applied().await;
        // A truncation may have finished meanwhile.
        let size = size.min(file.get_known_size());
        if kernel_size.clearing.blocks_growth(size) {
            return None;
        }
        kernel_size.record_pending_growth(size);
        let notification = self.notify_size(file.get_inode(), size).await;
        kernel_size.record_applied_growth(size);
        Some(notification)
    }

    /// Raises the kernel's size of `inode_id` to at least `size`.
    ///
    /// The notification then waits for the last page, which a read may have locked. In that case it is returned.
    pub async fn notify_size(&self, inode_id: InodeId, size: u64) -> Option<JoinHandle<()>> {
        let (page_cache, thread_id) = (self.page_cache.clone(), Arc::new(OnceLock::new()));
        let shared_thread_id = thread_id.clone();
        let mut notification = start_kernel_call(move || {
            shared_thread_id.get_or_init(get_procfs_thread_id);
            page_cache.raise_size(inode_id, size);
        });
        while tokio::time::timeout(BLOCKED_CHECK_INTERVAL, &mut notification).await.is_err() {
            if thread_id.get().is_some_and(|thread_id| self.inspector.is_blocked_in(*thread_id, libc::SYS_writev)) {
                return Some(notification);
            }
        }
        None
    }

    /// Drops the pages that a write of `range` has outdated, before anything raises the kernel's size to include it.
    ///
    /// The kernel has dropped them before the write, but a concurrent read may have cached them again.
    pub async fn drop_written_pages(&self, file: &OpenFile, range: Range<u64>) {
        let kernel_size = &file.get_inode().kernel_size;
        if kernel_size.has_cached_pages() {
            let start_offset = range.start.min(kernel_size.get_lower_bound());
            let invalidation = self.drop_pages_around_reads(file, start_offset..range.end);
            kernel_size.padding.remove_padding(range.end, &file.get_inode().page_reads, invalidation).await;
            kernel_size.clearing.prepare_locked_growth(range.end).await;
        }
    }

    /// Makes the kernel's size of `file` include all writes that have returned.
    pub async fn refresh_kernel_size(&self, file: &OpenFile) -> Result<(), Errno> {
        let size = file.get_file().get_size().await.map_err(convert_error)?;
        self.raise_kernel_size(file.get_file(), &file.get_inode().kernel_size, size).await;
        Ok(())
    }

    /// Makes the kernel's pages in `range` of `source` include all writes that have returned, before it copies them.
    pub async fn prepare_copy(&self, source: &OpenFile, range: Range<u64>, target_id: InodeId) {
        if source.get_file().may_have_remote_changes() && source.get_inode().kernel_size.has_cached_pages() {
            // The kernel adopts no size of the target during the request.
            let _size_change = self.size_changes.begin_change(target_id);
            self.drop_pages_around_reads(source, range).await;
        }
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
        let read_id = self.reserve_page_copies(file, offset..offset + length).await;
        let chunks = file.get_inode().page_reads.run_read(offset..offset + length, read).await?;
        if self.is_closing.load(Ordering::SeqCst) {
            return Err(Errno::ENOTCONN);
        }
        if let Some(read_id) = read_id {
            let (copies, kernel_size) = (&file.get_inode().page_copies, &file.get_inode().kernel_size);
            copies.record_read(read_id, offset..offset + length, &chunks);
            kernel_size.clearing.list_reduction_sizes().into_iter().for_each(|size| copies.record_clearing(size));
            let size = kernel_size.get_lower_bound();
            if (offset..offset + get_total_length(&chunks)).contains(&size) {
                kernel_size.clearing.record_clearable_offset(size);
            }
        }
        Ok(chunks)
    }

    async fn read_pages_once(
        self: &Arc<Self>,
        open_file: &OpenFile,
        offset: u64,
        length: u64,
        thread_id: u32,
    ) -> Result<Vec<Bytes>, Errno> {
        let (file, kernel_size) = (open_file.get_file(), &open_file.get_inode().kernel_size);
        let end_offset = offset + length;
        kernel_size.page_read_end_offset.fetch_max(end_offset, Ordering::SeqCst);
        let guard_slot = open_file.get_inode().guard_slot.get_or_init(|| {
            self.files.record_first_page_read(file.get_inode());
            self.guard_table.insert_inode(file.get_inode())
        });
        guard_slot.record_read(offset..end_offset);
        self.size_changes.wait_until_readable(file.get_inode()).await;
        let was_cacheable = file.is_cacheable();
        file.watch_data().await.map_err(convert_error)?;
        if end_offset >= kernel_size.get_lower_bound() {
            let size = file.get_size().await.map_err(convert_error)?;
            let is_last_page = kernel_size.get_page_read_end_offset() == end_offset;
            // After a truncation, the page that ends with zeros can lie before this read.
            if is_last_page
                && (offset..size).contains(&kernel_size.get_lower_bound())
                && !kernel_size.padding.has_other_readers(thread_id)
            {
                self.try_send_size(file, kernel_size, size).await;
            }
        }
        let chunks = self.read_within_kernel_size(open_file, offset, length, thread_id).await?;
        if get_total_length(&chunks) < length {
            let data_end_offset = offset + get_total_length(&chunks);
            kernel_size.record_reply(file.get_known_size().min(data_end_offset));
            self.record_short_page_read(open_file.get_inode(), data_end_offset, thread_id).await;
        }
        // Without a lease of the session, a save can have returned without an invalidation.
        self.guard_table.extend_deadline(file.wait_for_valid_session().await.map_err(convert_error)?);
        if !was_cacheable {
            self.page_cache.schedule_invalidation(file.get_inode());
        }
        Ok(chunks)
    }
}

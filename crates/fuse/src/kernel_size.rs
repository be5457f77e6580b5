//! Keeps the kernel's size of each open file current.
//!
//! `SEEK_END`, `sendfile`, `splice`, `copy_file_range` and asynchronous reads use that size. The kernel ignores the size
//! in an attribute reply if anything else has updated the inode since the request, so the mount raises it separately.
//!
//! Invariant: the size is raised only while no cached page ends with the zeros that follow an earlier end of the file.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use epochfs_client::metadata::{Attributes, InodeId};
use epochfs_client::{File, get_total_length};
use fuser::Errno;

use crate::convert_error;
use crate::mount_state::MountState;
use crate::open_file::OpenFile;
use crate::open_inode::OpenInode;

/// A call that starts at the kernel's size sends no request, so only polling shows it that the file has grown.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Number of `POLL_INTERVAL`s between the polls of a shared file that this mount has only written. Each one asks all of
/// its writers.
const WRITER_POLL_PERIOD: u64 = 10;
pub const BLOCKED_CHECK_INTERVAL: Duration = Duration::from_millis(1);

/// What the mount knows about the kernel's copy of one inode.
#[derive(Default)]
pub struct KernelSize {
    lower_bound: AtomicU64,
    /// The highest size that the kernel was given since the open, or since its size was last lowered.
    upper_bound: AtomicU64,
    /// The highest end offset of a read into the page cache.
    page_read_end_offset: AtomicU64,
    is_poll_running: AtomicBool,
}

impl KernelSize {
    pub fn get_lower_bound(&self) -> u64 {
        self.lower_bound.load(Ordering::SeqCst)
    }

    pub fn get_upper_bound(&self) -> u64 {
        self.upper_bound.load(Ordering::SeqCst)
    }

    pub fn has_cached_pages(&self) -> bool {
        self.page_read_end_offset.load(Ordering::SeqCst) > 0
    }

    /// Records that the kernel raises its size to at least `size`.
    pub fn record_growth(&self, size: u64) {
        self.lower_bound.fetch_max(size, Ordering::SeqCst);
        self.upper_bound.fetch_max(size, Ordering::SeqCst);
    }

    /// Records a reply with `size`, which the kernel may adopt or ignore.
    pub fn record_reply(&self, size: u64) {
        self.lower_bound.fetch_min(size, Ordering::SeqCst);
        self.upper_bound.fetch_max(size, Ordering::SeqCst);
    }

    /// Records that the kernel's size was at most `size`, unless the upper bound has risen since it was `old_bound`.
    pub fn record_reduction(&self, old_bound: u64, size: u64) {
        self.upper_bound.compare_exchange(old_bound, size, Ordering::SeqCst, Ordering::SeqCst).ok();
    }
}

impl MountState {
    /// Makes the kernel's size of `file` at least `size`. It waits for page reads, so none may wait for it.
    pub async fn raise_kernel_size(&self, file: &File, kernel_size: &KernelSize, size: u64) {
        let has_grown = size > kernel_size.get_lower_bound();
        // Without a lease, a delayed `setattr` reply may have lowered the size again.
        if size == 0 || (!has_grown && file.is_cacheable()) {
            return;
        }
        let (page_cache, inode_id) = (self.page_cache.clone(), file.get_inode());
        if has_grown && kernel_size.has_cached_pages() {
            page_cache.invalidate_inodes(vec![inode_id]).await;
        }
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

    /// Refreshes the sizes of all open files. One that waits for a paused client does not delay the others.
    pub async fn poll_sizes(self: Arc<Self>) {
        loop {
            let includes_writers = wait_for_next_interval().await.is_multiple_of(WRITER_POLL_PERIOD);
            let needs_poll = |file: &OpenFile| {
                let (size, kernel_size) = (file.get_file().get_known_size(), &file.get_inode().kernel_size);
                let is_current = size <= kernel_size.get_lower_bound() && size >= kernel_size.get_upper_bound();
                (includes_writers || file.may_depend_on_size()) && !(is_current && file.get_file().is_cacheable())
            };
            for inode_id in self.files.list_inodes() {
                if let Some(file) = self.files.find_file(inode_id, needs_poll)
                    && !file.get_inode().kernel_size.is_poll_running.swap(true, Ordering::SeqCst)
                {
                    epochfs_runtime::spawn(self.clone().poll_size(inode_id, file.get_inode().clone()));
                }
            }
        }
    }

    /// It asks like `stat`, because `File::get_size` would delay a recall while it waits for another client.
    async fn poll_size(self: Arc<Self>, inode_id: InodeId, inode: Arc<OpenInode>) {
        match self.client.get_attributes(inode_id).await {
            Ok(attributes) => self.raise_size_of_open_file(inode_id, attributes.size).await,
            Err(error) => tracing::debug!(%inode_id, %error, "cannot refresh the kernel's file size"),
        }
        let has_shrunk = |file: &OpenFile| file.get_file().get_known_size() < inode.kernel_size.get_upper_bound();
        if let Some(file) = self.files.find_file(inode_id, has_shrunk) {
            // It logs its error, and the next poll tries again.
            self.lower_kernel_size(&file, 0).await.ok();
        }
        inode.kernel_size.is_poll_running.store(false, Ordering::SeqCst);
    }

    /// Makes the kernel's size of `inode_id` at least `size`, if the file is open.
    pub async fn raise_size_of_open_file(&self, inode_id: InodeId, size: u64) {
        if let Some(file) = self.files.find_file(inode_id, |_| true) {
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
        open_file: &OpenFile,
        offset: u64,
        length: u64,
        thread_id: u32,
    ) -> Result<Vec<Bytes>, Errno> {
        let (file, kernel_size) = (open_file.get_file(), &open_file.get_inode().kernel_size);
        let (end_offset, was_cacheable) = (offset + length, file.is_cacheable());
        open_file.record_size_dependency();
        kernel_size.page_read_end_offset.fetch_max(end_offset, Ordering::SeqCst);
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

/// Waits for the next multiple of `POLL_INTERVAL` on the wall clock, and returns its index.
///
/// The polls of all mounts thereby arrive together, and the metadata service answers them with a few shared queries.
async fn wait_for_next_interval() -> u64 {
    let (time, interval) = (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos(), POLL_INTERVAL.as_nanos());
    tokio::time::sleep(Duration::from_nanos((interval - time % interval) as u64)).await;
    (time / interval + 1) as u64
}

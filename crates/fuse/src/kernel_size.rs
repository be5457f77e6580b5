//! Keeps the kernel's size of each open file current.
//!
//! `SEEK_END`, `sendfile`, `splice`, `copy_file_range` and asynchronous reads use that size. The kernel ignores the size
//! in an attribute reply if anything else has updated the inode since the request, so the mount raises it separately.
//!
//! Invariant: the size is raised only while no cached page ends with the zeros that follow an earlier end of the file.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use epochfs_client::{File, get_total_length};
use fuser::Errno;

use crate::caller::SystemCall;
use crate::convert_error;
use crate::mount_state::MountState;
use crate::open_file::OpenFile;

/// A call that starts at the kernel's size sends no request, so only polling shows it that the file has grown.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const BLOCKED_CHECK_INTERVAL: Duration = Duration::from_millis(1);

/// What the mount knows about the kernel's copy of one inode.
#[derive(Default)]
pub struct KernelSize {
    lower_bound: AtomicU64,
    /// The highest end offset of a read into the page cache.
    page_read_end_offset: AtomicU64,
}

impl KernelSize {
    pub fn get_lower_bound(&self) -> u64 {
        self.lower_bound.load(Ordering::SeqCst)
    }

    pub fn has_cached_pages(&self) -> bool {
        self.page_read_end_offset.load(Ordering::SeqCst) > 0
    }

    /// Records that the kernel raises its size to at least `size`.
    pub fn record_growth(&self, size: u64) {
        self.lower_bound.fetch_max(size, Ordering::SeqCst);
    }

    /// Records a reply with `size`, which the kernel may adopt or ignore.
    pub fn record_reply(&self, size: u64) {
        self.lower_bound.fetch_min(size, Ordering::SeqCst);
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

    /// Makes the kernel's size of `file` include all writes that have returned.
    pub async fn refresh_kernel_size(&self, file: &OpenFile) -> Result<(), Errno> {
        let size = file.get_file().get_size().await.map_err(convert_error)?;
        self.raise_kernel_size(file.get_file(), &file.get_inode().kernel_size, size).await;
        Ok(())
    }

    /// Refreshes the sizes of the files that this mount reads. Other shared files are exempt, because each of
    /// thousands of writers would ask the metadata service.
    pub async fn poll_sizes(self: Arc<Self>) {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let is_read = |file: &OpenFile| file.may_depend_on_size() || file.get_file().is_cacheable();
            for inode_id in self.files.list_inodes() {
                if let Some(file) = self.files.find_file(inode_id, is_read)
                    && let Err(errno) = self.refresh_kernel_size(&file).await
                {
                    tracing::debug!(%inode_id, ?errno, "cannot refresh the kernel's file size");
                }
            }
        }
    }

    /// Returns whether a truncation to `size` may be the kernel's own, and would delete the writes of other mounts.
    ///
    /// After an asynchronous write beyond its size has failed, the kernel truncates the file to that size.
    pub fn may_be_write_rollback(&self, file: &OpenFile, size: u64, thread_id: u32) -> bool {
        let is_safe = file.get_file().is_cacheable()
            && (size < file.get_inode().kernel_size.get_lower_bound() || size >= file.get_file().get_known_size());
        !is_safe && self.inspector.find_system_call(thread_id).is_some_and(SystemCall::is_asynchronous_io)
    }

    /// Reads pages for a mapping or for `sendfile`. A read of the last page extends the file to its current size.
    pub async fn read_pages(&self, open_file: &OpenFile, offset: u64, length: u64) -> Result<Vec<Bytes>, Errno> {
        let (file, kernel_size) = (open_file.get_file(), &open_file.get_inode().kernel_size);
        let (end_offset, was_cacheable) = (offset + length, file.is_cacheable());
        open_file.record_size_dependency();
        kernel_size.page_read_end_offset.fetch_max(end_offset, Ordering::SeqCst);
        if end_offset >= kernel_size.get_lower_bound() {
            let size = file.get_size().await.map_err(convert_error)?;
            let is_last_page = kernel_size.page_read_end_offset.load(Ordering::SeqCst) == end_offset;
            if is_last_page && size > kernel_size.get_lower_bound() {
                self.raise_size_during_page_read(file, size).await;
                kernel_size.record_growth(size);
            }
        }
        let chunks = file.read(offset, length).await.map_err(convert_error)?;
        if get_total_length(&chunks) < length {
            kernel_size.record_reply(offset + get_total_length(&chunks));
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

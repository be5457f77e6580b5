//! Invalidation of the kernel's page cache, which `mmap`, `execve` and `sendfile` use despite direct I/O.
//!
//! Pages stay cached while the client library may cache the file. Otherwise they are dropped shortly after each read.

use std::ffi::OsStr;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use epochfs_client::metadata::{InodeId, Name};
use fuser::{INodeNo, Notifier};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use rustix::event::{PollFd, PollFlags, Timespec};
use tokio::sync::{Notify, SetOnce};

use crate::kernel_calls::{run_kernel_call, start_kernel_call};

/// Lifetime of the pages of a file that another client may be writing. Without it, each page fault could discard the
/// pages that the previous one read ahead.
const INVALIDATION_DELAY: Duration = Duration::from_millis(50);
const FUSE_NOTIFY_STORE: u32 = 4;

#[derive(Default)]
pub struct PageCache {
    stale_inodes: Mutex<FxHashSet<InodeId>>,
    /// The inodes whose scheduled invalidations have started and not ended.
    running_inodes: Mutex<FxHashSet<InodeId>>,
    has_stale_inodes: Notify,
    connection: OnceLock<(Notifier, OwnedFd)>,
    /// Set once the mount has dropped the pages that it can reach after the end of the connection.
    pub final_drop: SetOnce<()>,
}

impl PageCache {
    /// Must be called before the mount serves requests.
    pub fn set_connection(&self, notifier: Notifier, device: OwnedFd) {
        self.connection.get_or_init(|| (notifier, device));
    }

    fn get_connection(&self) -> &(Notifier, OwnedFd) {
        self.connection.get().expect("the connection is set before the first request")
    }

    /// Waits for `final_drop` if the connection has been aborted, so that the notifications may have had no effect.
    pub async fn wait_if_aborted(&self) {
        let poll_device = || {
            rustix::event::poll(
                &mut [PollFd::new(&self.get_connection().1, PollFlags::ERR)],
                Some(&Timespec::default()),
            )
        };
        if rustix::io::retry_on_intr(poll_device).is_ok_and(|count| count > 0) {
            self.final_drop.wait().await;
        }
    }

    /// Raises the kernel's size of a file to at least `size`. It blocks while the last page is locked.
    ///
    /// It sends `FUSE_NOTIFY_STORE` for the last byte, with a null pointer as the data. The kernel raises the size
    /// first, and then fails to copy the byte, so no page changes. fuser can only send valid data.
    #[allow(unsafe_code)]
    pub fn raise_size(&self, inode_id: InodeId, size: u64) {
        let Some(offset) = size.checked_sub(1) else { return };
        let header = encode_store_header(inode_id, offset);
        let segments = [
            libc::iovec { iov_base: header.as_ptr().cast_mut().cast(), iov_len: header.len() },
            libc::iovec { iov_base: std::ptr::null_mut(), iov_len: 1 },
        ];
        // SAFETY: the kernel only reads the segments, and reports an unmapped one as `EFAULT`.
        let result = unsafe { libc::writev(self.get_connection().1.as_raw_fd(), segments.as_ptr(), 2) };
        let error = io::Error::last_os_error();
        // `ENOENT` means that the kernel has no copy of the inode.
        if result < 0 && !matches!(error.raw_os_error(), Some(libc::EFAULT | libc::ENOENT)) {
            tracing::warn!(%inode_id, size, %error, "cannot raise the kernel's file size");
        }
    }

    /// Makes the kernel discard an inode's attributes. It does not block, because it drops no page.
    pub fn invalidate_attributes(&self, inode_id: InodeId) {
        if let Err(error) = self.get_connection().0.inval_inode(INodeNo(inode_id.0), -1, 0) {
            tracing::debug!(%inode_id, %error, "cannot invalidate the attributes");
        }
    }

    /// Makes the kernel drop a directory entry. It waits for the directory's lock.
    pub async fn invalidate_entry(&self, parent_id: InodeId, name: Name) {
        let notifier = self.get_connection().0.clone();
        let invalidate = move || notifier.inval_entry(INodeNo(parent_id.0), OsStr::from_bytes(&name));
        if let Err(error) = run_kernel_call(invalidate).await {
            tracing::debug!(%parent_id, %error, "cannot invalidate a directory entry");
        }
    }

    pub fn schedule_invalidation(&self, inode_id: InodeId) {
        self.stale_inodes.lock().insert(inode_id);
        self.has_stale_inodes.notify_one();
    }

    /// Sends the scheduled invalidations.
    pub async fn send_invalidations(self: Arc<Self>) {
        loop {
            self.has_stale_inodes.notified().await;
            tokio::time::sleep(INVALIDATION_DELAY).await;
            // A file whose pages wait for the cluster must not delay the others, or occupy a thread in each round.
            let mut running_inodes = self.running_inodes.lock();
            for inode_id in self.stale_inodes.lock().extract_if(|inode_id| running_inodes.insert(*inode_id)) {
                let page_cache = self.clone();
                start_kernel_call(move || {
                    drop_pages(&page_cache.get_connection().0, inode_id, 0..0);
                    page_cache.running_inodes.lock().remove(&inode_id);
                    page_cache.has_stale_inodes.notify_one();
                });
            }
        }
    }

    /// Drops cached pages. It waits until the kernel's reads and writes of these pages are answered.
    pub async fn invalidate_inodes(&self, inode_ids: Vec<InodeId>) {
        let notifier = self.get_connection().0.clone();
        run_kernel_call(move || {
            inode_ids.into_iter().for_each(|inode_id| drop_pages(&notifier, inode_id, 0..0));
        })
        .await;
    }

    /// Like [`Self::invalidate_inodes`], for the pages of one file that overlap `range`.
    pub async fn invalidate_range(&self, inode_id: InodeId, range: Range<u64>) {
        let notifier = self.get_connection().0.clone();
        run_kernel_call(move || drop_pages(&notifier, inode_id, range)).await;
    }

    /// Like [`Self::invalidate_range`], but it blocks the calling thread.
    pub fn drop_range(&self, inode_id: InodeId, range: Range<u64>) {
        drop_pages(&self.get_connection().0, inode_id, range);
    }
}

/// An empty `range` extends to the end of the file.
fn drop_pages(notifier: &Notifier, inode_id: InodeId, range: Range<u64>) {
    if let Err(error) = notifier.inval_inode(INodeNo(inode_id.0), range.start as i64, (range.end - range.start) as i64)
    {
        tracing::debug!(%inode_id, %error, "cannot invalidate the page cache");
    }
}

/// Returns the `fuse_out_header` and `fuse_notify_store_out` of a store of one byte at `offset`.
fn encode_store_header(inode_id: InodeId, offset: u64) -> Vec<u8> {
    let (message_length, request_id, data_length, padding) = (41u32, 0u64, 1u32, 0u32);
    [
        message_length.to_ne_bytes().as_slice(),
        &FUSE_NOTIFY_STORE.to_ne_bytes(),
        &request_id.to_ne_bytes(),
        &inode_id.0.to_ne_bytes(),
        &offset.to_ne_bytes(),
        &data_length.to_ne_bytes(),
        &padding.to_ne_bytes(),
    ]
    .concat()
}

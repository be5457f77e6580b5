//! The notifications through which the mount drops the kernel's pages, attributes and entries, and raises its sizes.

use std::ffi::OsStr;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::sync::{Arc, OnceLock};

use epochfs_client::metadata::{InodeId, Name};
use fuser::{INodeNo, Notifier};
use rustix::event::{PollFd, PollFlags, Timespec};
use tokio::sync::SetOnce;

use crate::caller::get_procfs_thread_id;
use crate::kernel_calls::{run_kernel_call, start_kernel_call};
use crate::mount_state::MountState;
use crate::thread_progress::BLOCKED_CHECK_INTERVAL;

const FUSE_NOTIFY_STORE: u32 = 4;

#[derive(Default)]
pub struct KernelNotifier {
    connection: OnceLock<(Notifier, OwnedFd)>,
    /// Set once the mount has dropped the pages that it can reach after the end of the connection.
    pub final_drop: SetOnce<()>,
}

impl KernelNotifier {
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

    /// See [`send_null_store`].
    pub fn raise_size(&self, inode_id: InodeId, size: u64) -> bool {
        send_null_store(self.get_connection().1.as_fd(), inode_id, size)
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

    /// Writes and drops the pages of `range`. It waits until the kernel's reads and writes of them are answered.
    pub async fn invalidate_range(&self, inode_id: InodeId, range: Range<u64>) {
        let (notifier, length) = (self.get_connection().0.clone(), range.end.min(i64::MAX as u64) - range.start);
        let invalidate = move || notifier.inval_inode(INodeNo(inode_id.0), range.start as i64, length as i64);
        if let Err(error) = run_kernel_call(invalidate).await {
            tracing::debug!(%inode_id, %error, "cannot invalidate the page cache");
        }
    }
}

impl MountState {
    /// Like [`KernelNotifier::raise_size`], but it does not wait for the last page, which a held read may have locked.
    pub async fn notify_size(self: &Arc<Self>, inode_id: InodeId, size: u64) -> bool {
        let (state, thread_id) = (self.clone(), Arc::new(OnceLock::new()));
        let shared_thread_id = thread_id.clone();
        let mut notification = start_kernel_call(move || {
            shared_thread_id.get_or_init(get_procfs_thread_id);
            state.notifier.raise_size(inode_id, size)
        });
        loop {
            if let Ok(result) = tokio::time::timeout(BLOCKED_CHECK_INTERVAL, &mut notification).await {
                return result.unwrap_or(false);
            }
            if thread_id.get().is_some_and(|thread_id| self.inspector.is_blocked_in(*thread_id, libc::SYS_writev)) {
                return true;
            }
        }
    }
}

/// Raises the kernel's size of a file to at least `size`. It then blocks while the last page is locked.
///
/// It sends `FUSE_NOTIFY_STORE` for the last byte, with a null pointer as the data. The kernel raises the size
/// first, and then fails to copy the byte, so no page changes. fuser can only send valid data.
///
/// It returns false if the kernel has no copy of the inode.
#[allow(unsafe_code)]
pub fn send_null_store(device: BorrowedFd, inode_id: InodeId, size: u64) -> bool {
    let Some(offset) = size.checked_sub(1) else { return true };
    let header = encode_store_header(inode_id, offset);
    let segments = [
        libc::iovec { iov_base: header.as_ptr().cast_mut().cast(), iov_len: header.len() },
        libc::iovec { iov_base: std::ptr::null_mut(), iov_len: 1 },
    ];
    // SAFETY: the kernel only reads the segments, and reports an unmapped one as `EFAULT`.
    let result = unsafe { libc::writev(device.as_raw_fd(), segments.as_ptr(), 2) };
    let error = io::Error::last_os_error();
    if result < 0 && !matches!(error.raw_os_error(), Some(libc::EFAULT | libc::ENOENT)) {
        tracing::warn!(%inode_id, size, %error, "cannot raise the kernel's file size");
    }
    result >= 0 || error.raw_os_error() == Some(libc::EFAULT)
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

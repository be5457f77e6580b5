//! Keeps the kernel's own truncations from changing a file. See `journal/design/write-rollbacks.md`.
//!
//! After an asynchronous write beyond its size of a file has failed, the kernel truncates the file to that size. The
//! request of this rollback is the same as that of `ftruncate`. The kernel reads the size under the inode lock, so a
//! request with a size that it has not had since the last request under that lock is an application's.

use std::ffi::OsStr;
use std::sync::Arc;
use std::time::Duration;

use epochfs_client::metadata::InodeId;
use epochfs_kernel_cache::Request;
use fuser::{Errno, SetAttr};
use rustix::fs::{AtFlags, CWD, StatxFlags};

use crate::attribute_change::AttributeRequest;
use crate::caller::SystemCall;
use crate::convert_error;
use crate::mount_state::MountState;
use crate::open_file::OpenFile;

/// Reading the kernel's size takes the root directory's lock, whose holder may be waiting for the truncation.
const SIZE_QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// The query of `fallocate` or `chown` holds the inode lock, for which a call barrier waits.
const PREPARATION_TIMEOUT: Duration = Duration::from_millis(100);

/// Returns whether a `getxattr` request with a buffer of `buffer_bytes` is the one that precedes a truncation.
pub fn is_truncation_notice(name: &OsStr, buffer_bytes: u32) -> bool {
    name == "security.capability" && buffer_bytes == 0
}

impl MountState {
    /// Handles a notice. If its truncation could not be told from a rollback, it first rules out the former sizes.
    pub async fn prepare_truncation(self: Arc<Self>, inode_id: InodeId, thread_id: u32) {
        let Some(file) = self.files.find_active_file(inode_id) else { return };
        let inode = file.get_inode().clone();
        inode.kernel_file.submit_request(Request::TruncationNotice, 0).finish().await.ok();
        let is_known_call = |call: SystemCall| call.number != libc::SYS_io_uring_enter;
        if !file.may_change_without_kernel() || self.inspector.find_system_call(thread_id).is_some_and(is_known_call) {
            return;
        }
        let preparation = async {
            tokio::spawn(async move { file.refresh_kernel_size().await }).await.ok();
            if inode.kernel_file.has_former_sizes() {
                self.run_call_barrier(inode_id, inode).await;
            }
        };
        tokio::time::timeout(PREPARATION_TIMEOUT, preparation).await.ok();
    }

    /// Returns the changes of a truncation that remain to be applied. A possible rollback never changes the size.
    ///
    /// `is_former_size` is whether the kernel can have had the requested size since the last request under the inode lock.
    pub async fn filter_write_rollback(
        &self,
        request: &AttributeRequest,
        is_former_size: bool,
    ) -> Result<SetAttr, Errno> {
        let mut changes = request.changes;
        let (Some(file), Some(size)) = (&request.file, changes.size) else { return Ok(changes) };
        if self.inspector.find_system_call(request.caller.thread_id).is_some_and(SystemCall::is_ftruncate)
            || !self.may_be_rollback(file, size, is_former_size).await
        {
            return Ok(changes);
        }
        if size != file.get_file().get_size().await.map_err(convert_error)? {
            // The kernel ignores the error of a rollback. A repeated `ftruncate` succeeds once it has the current size.
            return Err(Errno::EINTR);
        }
        // The call has taken effect at that query. An empty allocation only sets the modification time.
        file.get_file().allocate(0, 0).await.map_err(convert_error)?;
        changes.size = None;
        Ok(changes)
    }

    async fn may_be_rollback(&self, file: &OpenFile, size: u64, is_former_size: bool) -> bool {
        let kernel_file = &file.get_inode().kernel_file;
        match file.may_change_without_kernel() {
            true if is_former_size => return true,
            false if size > kernel_file.get_upper_bound() => return false,
            _ => {}
        }
        // The history lacks a size that the page guard has set.
        let is_within_bounds = size >= kernel_file.get_lower_bound();
        let kernel_size = self.query_kernel_size(file.get_file().get_inode()).await;
        kernel_size.map_or(is_former_size && is_within_bounds, |kernel_size| kernel_size == size)
    }

    async fn query_kernel_size(&self, inode_id: InodeId) -> Option<u64> {
        let path = self.inode_aliases.get_path(inode_id);
        let query = || rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE);
        let result = tokio::time::timeout(SIZE_QUERY_TIMEOUT, epochfs_runtime::run_blocking(query)).await;
        Some(result.ok()?.ok()?.stx_size)
    }
}

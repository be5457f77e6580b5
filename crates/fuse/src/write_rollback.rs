//! Keeps the kernel's own truncations from deleting the writes of other mounts.
//!
//! After an asynchronous write beyond its size of a file has failed, the kernel truncates the file to that size. The
//! request of this rollback is the same as that of `ftruncate`. Two things tell them apart without inspecting the caller:
//! - A rollback has a size that the kernel has had since its write took the inode lock, and so since the last request
//!   under the exclusive lock. Only a lower size may shrink a file that another mount can have written.
//! - Before an application's truncation, the kernel asks for the length of the attribute `security.capability`.

use std::ffi::OsStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use epochfs_client::metadata::InodeId;
use epochfs_kernel_cache::Request;
use fuser::{Errno, SetAttr};
use rustix::fs::{AtFlags, CWD, StatxFlags};

use crate::attribute_change::AttributeRequest;
use crate::caller::SystemCall;
use crate::convert_error;
use crate::mount_state::MountState;

/// Reading the kernel's size takes the root directory's lock, whose holder may be waiting for the truncation.
const SIZE_QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// The query of `fallocate` or `chown` holds the inode lock, for which a call barrier waits.
const PREPARATION_TIMEOUT: Duration = Duration::from_millis(100);

/// The number of queries of one inode's `security.capability` whose truncations have not arrived.
#[derive(Default)]
pub struct TruncationNotices(AtomicU64);

impl TruncationNotices {
    /// Records a failed write, whose rollback must not use the notice of another call.
    pub fn discard_notices(&self) {
        self.0.store(0, Ordering::SeqCst);
    }

    fn take_notice(&self) -> bool {
        self.0.try_update(Ordering::SeqCst, Ordering::SeqCst, |count| count.checked_sub(1)).is_ok()
    }
}

/// Returns whether a `getxattr` request with a buffer of `buffer_bytes` is the one that precedes a truncation.
pub fn is_truncation_notice(name: &OsStr, buffer_bytes: u32) -> bool {
    name == "security.capability" && buffer_bytes == 0
}

impl MountState {
    /// Records a notice. If its truncation could not be told from a rollback, it first rules out the former sizes.
    pub async fn prepare_truncation(self: Arc<Self>, inode_id: InodeId, thread_id: u32) {
        let Some(file) = self.files.find_active_file(inode_id) else { return };
        let inode = file.get_inode().clone();
        inode.kernel_file.submit_request(Request::TruncationNotice, 0).finish().await.ok();
        inode.truncation_notices.0.fetch_add(1, Ordering::SeqCst);
        let is_known_call = |call: SystemCall| call.number != libc::SYS_io_uring_enter;
        if !file.get_file().may_have_remote_changes()
            || self.inspector.find_system_call(thread_id).is_some_and(is_known_call)
        {
            return;
        }
        let preparation = async {
            tokio::spawn(async move { file.refresh_kernel_size().await }).await.ok();
            if inode.kernel_file.get_min_rollback_size() < inode.kernel_file.get_lower_bound() {
                self.run_call_barrier(inode_id, inode).await;
            }
        };
        tokio::time::timeout(PREPARATION_TIMEOUT, preparation).await.ok();
    }

    /// Call it for a `request` without a size. A change of the owner starts with the same query as a truncation.
    pub fn discard_truncation_notice(&self, AttributeRequest { inode_id, changes, .. }: &AttributeRequest) {
        if let Some(inode) = self.files.find_inode(*inode_id).filter(|_| changes.uid.is_some() || changes.gid.is_some())
        {
            inode.truncation_notices.take_notice();
        }
    }

    /// Returns the changes of a truncation that remain to be applied. A possible rollback never shrinks the file.
    ///
    /// A rollback has at least `min_rollback_size`.
    pub async fn filter_write_rollback(
        &self,
        request: &AttributeRequest,
        min_rollback_size: u64,
    ) -> Result<SetAttr, Errno> {
        let (inode_id, thread_id, file) = (request.inode_id, request.caller.thread_id, request.file.as_ref());
        let has_notice = self.files.find_inode(inode_id).is_some_and(|inode| inode.truncation_notices.take_notice());
        let mut request = request.changes;
        let (Some(file), Some(size)) = (file, request.size) else { return Ok(request) };
        let may_be_former_size = size >= min_rollback_size;
        if self.inspector.find_system_call(thread_id).is_some_and(SystemCall::is_ftruncate) {
            return Ok(request);
        }
        // The kernel omits the query if one has found nothing since it last received the attributes. Under a lease,
        // no other mount's write raises its size.
        if !has_notice && !file.get_file().is_cacheable() {
            return Err(Errno::EOPNOTSUPP);
        }
        if size >= file.get_file().get_size().await.map_err(convert_error)? {
            file.get_file().allocate(0, size).await.map_err(convert_error)?;
            request.size = None;
            return Ok(request);
        }
        let is_below_bound = size < file.get_inode().kernel_file.get_lower_bound();
        if !(may_be_former_size && file.get_file().may_have_remote_changes())
            && self.query_kernel_size(inode_id).await.map_or(is_below_bound, |kernel_size| kernel_size != size)
        {
            return Ok(request);
        }
        // An application can repeat its call, which succeeds once the kernel has the current size.
        file.get_inode().truncation_notices.0.fetch_max(1, Ordering::SeqCst);
        let file = file.clone();
        epochfs_runtime::spawn(async move { file.refresh_kernel_size().await.ok() });
        Err(Errno::EINTR)
    }

    async fn query_kernel_size(&self, inode_id: InodeId) -> Option<u64> {
        let path = self.inode_aliases.get_path(inode_id);
        let query = || rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE);
        let result = tokio::time::timeout(SIZE_QUERY_TIMEOUT, epochfs_runtime::run_blocking(query)).await;
        Some(result.ok()?.ok()?.stx_size)
    }
}

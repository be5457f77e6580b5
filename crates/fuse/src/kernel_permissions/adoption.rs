//! Makes the kernel adopt an inode's new owner and mode before it checks a user against them.
//!
//! The mount calls `statx` on the inode until the kernel's copy is current. Opening an inode by its ID needs root.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::metadata::{InodeId, Permissions};
use fuser::INodeNo;
use rustix::fs::AtFlags;

use super::{Adoption, KernelPermissions};
use crate::caller::Caller;
use crate::kernel_calls::run_kernel_call;
use crate::mount_state::MountState;
use crate::path_descriptors::query_attributes;
use crate::replies::KernelAttributes;

/// The kernel discards each reply that overlaps a write, so no number of attempts is sure to succeed.
const MAX_ATTEMPT_COUNT: usize = 8;
/// A `statx` that changes the size waits for the file's locked pages.
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(10);

impl KernelPermissions {
    /// Returns the `change_count` of `inode`, if its adoption is pending.
    fn find_pending_change(&self, inode: INodeNo) -> Option<u64> {
        self.0.lock().get(&inode).filter(|inode| inode.adoption == Adoption::Pending).map(|inode| inode.change_count)
    }

    /// Records that the kernel has `permissions` after a request that started at `change_count`.
    fn confirm_adoption(&self, inode: INodeNo, change_count: u64, permissions: Permissions) {
        if let Some(inode) = self.0.lock().get_mut(&inode)
            && (inode.adoption, inode.change_count, inode.permissions) == (Adoption::Pending, change_count, permissions)
        {
            inode.adoption = Adoption::Confirmed;
        }
    }

    fn fail_pending_adoption(&self, inode: INodeNo) {
        if let Some(inode) = self.0.lock().get_mut(&inode).filter(|inode| inode.adoption == Adoption::Pending) {
            inode.adoption = Adoption::Failed;
        }
    }
}

impl MountState {
    /// Call it before `reply` is sent to a `GETATTR` of `caller`.
    pub async fn prepare_permission_check(self: &Arc<Self>, caller: Caller, reply: &KernelAttributes) {
        let inode = reply.attributes.ino;
        self.kernel_permissions.record_attributes(reply, false);
        if caller.user_id.unwrap_or(0) == 0 || self.kernel_permissions.find_pending_change(inode).is_none() {
            return;
        }
        // The requests of the adoption itself then have user ID 0.
        if rustix::process::geteuid().is_root() {
            let state = self.clone();
            let adoption = run_kernel_call(move || state.adopt_permissions(inode));
            tokio::time::timeout(ADOPTION_TIMEOUT, adoption).await.ok();
        }
        self.kernel_permissions.fail_pending_adoption(inode);
    }

    /// Returns `None` if it has ended before its last attempt.
    fn adopt_permissions(&self, inode: INodeNo) -> Option<()> {
        let descriptor = self.open_kernel_inode(InodeId(inode.0))?;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let change_count = self.kernel_permissions.find_pending_change(inode)?;
            query_attributes(&descriptor, AtFlags::STATX_FORCE_SYNC).ok()?;
            let copy = query_attributes(&descriptor, AtFlags::STATX_DONT_SYNC).ok()?;
            let permissions =
                Permissions { mode: copy.stx_mode & 0o7777, user_id: copy.stx_uid, group_id: copy.stx_gid };
            self.kernel_permissions.confirm_adoption(inode, change_count, permissions);
        }
        Some(())
    }
}

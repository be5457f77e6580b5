//! The rename of a directory that another mount has moved to a new parent.
//!
//! The kernel keeps one entry for each directory, and moves it when a lookup finds the directory elsewhere. That needs a
//! mutex which a rename between directories already holds, so the lookup would fail with `ESTALE` every time.

use std::time::Duration;

use epochfs_client::metadata::{EntryName, InodeId};
use fuser::INodeNo;

use crate::mount_state::MountState;

/// The rename may hold the lock of the former parent. The entry is then dropped before the kernel's repetition.
const INVALIDATION_TIMEOUT: Duration = Duration::from_millis(100);

impl MountState {
    /// Makes the kernel drop its entry of the directory `inode_id`, if that is outdated and not in `parent_id`.
    pub async fn drop_former_entry(&self, inode_id: InodeId, parent_id: InodeId) {
        let former_entry = self.kernel_inodes.find_entry(INodeNo(inode_id.0));
        let Some(EntryName { parent_id, name }) = former_entry.filter(|entry| entry.parent_id != parent_id) else {
            return;
        };
        // Another directory with that name may be in use.
        let lookup_result = self.client.lookup(parent_id, &name).await;
        if lookup_result.is_err_and(|error| matches!(error.get_errno(), libc::ENOENT | libc::ESTALE)) {
            tokio::time::timeout(INVALIDATION_TIMEOUT, self.page_cache.invalidate_entry(parent_id, name)).await.ok();
        }
    }
}

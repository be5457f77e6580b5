//! Invalidation of the kernel's page cache, which `mmap`, `execve` and `sendfile` use despite direct I/O.
//!
//! Pages stay cached while the client library may cache the file. Otherwise they are dropped shortly after each read.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::metadata::InodeId;
use fuser::{INodeNo, Notifier};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::sync::Notify;

/// Lifetime of the pages of a file that another client may be writing. Without it, each page fault could discard the
/// pages that the previous one read ahead.
const INVALIDATION_DELAY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct PageCache {
    stale_inodes: Mutex<FxHashSet<InodeId>>,
    has_stale_inodes: Notify,
}

impl PageCache {
    pub fn schedule_invalidation(&self, inode_id: InodeId) {
        self.stale_inodes.lock().insert(inode_id);
        self.has_stale_inodes.notify_one();
    }

    /// Sends the scheduled invalidations. Each one can block until the kernel's reads and writes of the inode's pages
    /// are answered, so no reply may wait for it.
    pub async fn send_invalidations(self: Arc<Self>, notifier: Notifier) {
        loop {
            self.has_stale_inodes.notified().await;
            tokio::time::sleep(INVALIDATION_DELAY).await;
            let (inode_ids, notifier) = (std::mem::take(&mut *self.stale_inodes.lock()), notifier.clone());
            epochfs_runtime::run_blocking(move || {
                for inode_id in inode_ids {
                    if let Err(error) = notifier.inval_inode(INodeNo(inode_id.0), 0, 0) {
                        tracing::debug!(%inode_id, %error, "cannot invalidate the page cache");
                    }
                }
            })
            .await;
        }
    }
}

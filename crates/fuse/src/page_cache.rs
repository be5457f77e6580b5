//! Invalidation of the kernel's page cache, which `mmap`, `execve` and `sendfile` use despite direct I/O.
//!
//! Pages stay cached while the client library may cache the file. Otherwise they are dropped shortly after each read.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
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
    notifier: OnceLock<Notifier>,
}

impl PageCache {
    /// Must be called before the mount serves requests.
    pub fn set_notifier(&self, notifier: Notifier) {
        self.notifier.get_or_init(|| notifier);
    }

    fn get_notifier(&self) -> Notifier {
        self.notifier.get().expect("the notifier is set before the first request").clone()
    }

    /// Stores a file's `last_byte`, which is at `offset`. That raises the kernel's size of the file unconditionally.
    pub async fn store_last_byte(&self, inode_id: InodeId, offset: u64, last_byte: Bytes) {
        let notifier = self.get_notifier();
        let store = move || notifier.store(INodeNo(inode_id.0), offset, &last_byte);
        if let Err(error) = epochfs_runtime::run_blocking(store).await {
            tracing::debug!(%inode_id, %error, "cannot raise the kernel's file size");
        }
        // Only a page that starts with the byte becomes valid.
        if offset.is_multiple_of(rustix::param::page_size() as u64) {
            self.schedule_invalidation(inode_id);
        }
    }

    pub fn schedule_invalidation(&self, inode_id: InodeId) {
        self.stale_inodes.lock().insert(inode_id);
        self.has_stale_inodes.notify_one();
    }

    /// Sends the scheduled invalidations. Each one can block until the kernel's reads and writes of the inode's pages
    /// are answered, so no reply may wait for it.
    pub async fn send_invalidations(self: Arc<Self>) {
        loop {
            self.has_stale_inodes.notified().await;
            tokio::time::sleep(INVALIDATION_DELAY).await;
            let (inode_ids, notifier) = (std::mem::take(&mut *self.stale_inodes.lock()), self.get_notifier());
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

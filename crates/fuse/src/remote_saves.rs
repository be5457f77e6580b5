//! Updates the kernel's pages and size of an open file before another mount's save returns.
//!
//! Nothing here takes the kernel's lock of the inode: a local `fsync` holds it while it waits for the other mounts.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use epochfs_client::ExternalCache;
use epochfs_client::metadata::InodeId;
use epochfs_runtime::{run_blocking, spawn};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::mount_state::MountState;
use crate::open_file::OpenFile;

/// Time after which an update is assumed to wait for a page whose read waits for the storage servers.
const STALL_TIME: Duration = Duration::from_millis(250);
/// Number of `STALL_TIME`s within the timeout of the save.
const MAX_STALL_COUNT: usize = 4;

pub struct KernelCache(pub Weak<MountState>);

impl ExternalCache for KernelCache {
    fn invalidate_file(&self, inode_id: InodeId, size: u64) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            let Some(state) = self.0.upgrade() else { return };
            if size > 0 {
                state.truncating_opens.wait_for_opens(inode_id).await;
            }
            match state.files.find_active_file(inode_id) {
                Some(file) => state.apply_remote_save(&file).await,
                // An open may already have set the size. The kernel drops the pages when that open returns.
                None => run_blocking(move || state.page_cache.raise_size(inode_id, size)).await,
            }
        })
    }
}

/// The running reads into the page cache of one inode. The kernel has locked their pages.
#[derive(Default)]
pub struct PageReads {
    end_offsets: Mutex<Vec<u64>>,
    /// Number of times that an update has skipped the pages of running reads.
    skip_count: AtomicU64,
}

impl PageReads {
    /// Runs `read`, and repeats it if a save may have returned without waiting for it. It is not cancel-safe.
    pub async fn run_read<F: Future>(&self, end_offset: u64, read: impl Fn() -> F) -> F::Output {
        self.end_offsets.lock().push(end_offset);
        loop {
            let skip_count = self.skip_count.load(Ordering::SeqCst);
            let result = read().await;
            if self.skip_count.load(Ordering::SeqCst) == skip_count {
                self.end_offsets.lock().extract_if(.., |offset| *offset == end_offset).next();
                return result;
            }
        }
    }
}

impl MountState {
    /// Drops the kernel's pages of `file`, and gives it the size that the client library knows.
    pub async fn apply_remote_save(self: &Arc<Self>, file: &OpenFile) {
        let skip_stalled_reads = async {
            for stall_index in 0..MAX_STALL_COUNT {
                tokio::time::sleep(STALL_TIME).await;
                self.skip_running_reads(file, stall_index > 0);
            }
            std::future::pending().await
        };
        tokio::select! {
            () = self.update_kernel_inode(file) => {}
            () = skip_stalled_reads => {}
        }
    }

    async fn update_kernel_inode(self: &Arc<Self>, open_file: &OpenFile) {
        let (file, inode) = (open_file.get_file(), open_file.get_inode());
        let size = file.get_known_size();
        inode.forced_replies.wait_until_applied().await;
        inode.kernel_size.wait_for_raises().await;
        // Either call also makes the kernel ignore the replies that predate the save.
        if inode.kernel_size.has_cached_pages() {
            self.page_cache.invalidate_inodes(vec![file.get_inode()]).await;
        } else {
            self.page_cache.invalidate_attributes(file.get_inode());
        }
        self.send_size(file, &inode.kernel_size, size).await;
        if file.get_known_size() < inode.kernel_size.get_upper_bound() {
            // After a failure, the next call that depends on the size tries again.
            self.lower_kernel_size(open_file, 0).await.ok();
        }
    }

    /// The kernel drops pages in ascending order and waits at each locked one, so this starts again after each read.
    fn skip_running_reads(&self, file: &OpenFile, should_raise_size: bool) {
        let (inode_id, inode) = (file.get_file().get_inode(), file.get_inode());
        inode.page_reads.skip_count.fetch_add(1, Ordering::SeqCst);
        for offset in [0].into_iter().chain(inode.page_reads.end_offsets.lock().clone()) {
            let page_cache = self.page_cache.clone();
            spawn(async move { page_cache.invalidate_range(inode_id, offset..offset).await });
        }
        if should_raise_size {
            let (page_cache, size) = (self.page_cache.clone(), file.get_file().get_stable_size());
            inode.kernel_size.record_pending_growth(size);
            spawn(run_blocking(move || page_cache.raise_size(inode_id, size)));
        }
    }
}

//! Updates the kernel's pages and size of an open file before another mount's save returns.
//!
//! Nothing here takes the kernel's lock of the inode: a local `fsync` holds it while it waits for the other mounts.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use epochfs_client::ExternalCache;
use epochfs_client::metadata::InodeId;
use epochfs_types::MAX_FILE_SIZE_BYTES;
use futures::StreamExt;
use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

use crate::mount_state::MountState;
use crate::open_file::OpenFile;
use crate::page_writes::subtract_range;

/// Time after which an update is assumed to wait for a page whose read waits for the cluster.
pub const STALL_TIME: Duration = Duration::from_millis(250);
/// Number of `STALL_TIME`s after which it is assumed to wait for a dirty page, which a truncation keeps in the kernel.
const MAX_STALL_COUNT: usize = 20;
/// Duration of a local change of the size after which a lease is returned without its dirty pages.
const SIZE_CHANGE_TIMEOUT: Duration = Duration::from_secs(5);

pub struct KernelCache(pub Weak<MountState>);

impl ExternalCache for KernelCache {
    fn invalidate_file(&self, inode_id: InodeId, size: u64) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            let Some(state) = self.0.upgrade() else { return };
            match state.files.find_active_file(inode_id) {
                Some(file) => state.apply_remote_save(file).await,
                // An open may already have set the size. The kernel drops the pages when that open returns.
                None => {
                    state.files.raise_kernel_size(inode_id, size);
                    state.notify_size(inode_id, size).await;
                }
            }
            state.page_cache.wait_if_aborted().await;
        })
    }

    fn release_lease_holds(&self, inode_id: InodeId) -> BoxFuture<'_, bool> {
        // The hold of a split call has its own timeout.
        Box::pin(async move { self.0.upgrade().is_some_and(|state| state.files.find_inode(inode_id).is_some()) })
    }

    fn write_dirty_data(&self, inode_id: InodeId) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            if let Some(state) = self.0.upgrade().filter(|state| state.files.list_mapped_inodes().contains(&inode_id))
                && let Some(file) = state.files.find_active_file(inode_id)
            {
                // A truncation blocks the writes of pages, and can wait for the lease.
                let stalled_change = async {
                    let wait_for_state = |is_running| state.size_changes.wait_for_state(inode_id, is_running);
                    while tokio::time::timeout(SIZE_CHANGE_TIMEOUT, wait_for_state(false)).await.is_ok() {
                        wait_for_state(true).await;
                    }
                };
                tokio::select! {
                    () = state.drop_pages_around_reads(&file, 0..MAX_FILE_SIZE_BYTES) => {}
                    () = stalled_change => {}
                }
            }
        })
    }

    fn discard_file(&self, inode_id: InodeId) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            if let Some(state) = self.0.upgrade() {
                state.fence_evicted_files(inode_id).await;
            }
        })
    }
}

struct PageRead {
    id: u64,
    range: Range<u64>,
    /// Whether an update has skipped its pages since its last attempt started.
    is_outdated: bool,
}

#[derive(Default)]
struct ReadTable {
    last_id: u64,
    reads: Vec<PageRead>,
}

/// The running reads into the page cache of one inode. The kernel has locked their pages.
#[derive(Default)]
pub struct PageReads(Mutex<ReadTable>);

impl PageReads {
    /// Runs `read`, and repeats it if a save may have returned without waiting for it. It is not cancel-safe.
    pub async fn run_read<F: Future>(&self, range: Range<u64>, read: impl Fn() -> F) -> F::Output {
        let id = {
            let table = &mut *self.0.lock();
            table.last_id += 1;
            table.reads.push(PageRead { id: table.last_id, range, is_outdated: false });
            table.last_id
        };
        loop {
            let result = read().await;
            let is_finished = |read: &mut PageRead| read.id == id && !std::mem::take(&mut read.is_outdated);
            if self.0.lock().reads.extract_if(.., is_finished).next().is_some() {
                return result;
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().reads.is_empty()
    }

    pub fn contains_offset(&self, offset: u64) -> bool {
        self.0.lock().reads.iter().any(|read| read.range.contains(&offset))
    }

    /// Has the running reads repeated, and returns the parts of `range` between them. It returns `None` unless one of them has an
    /// ID above `last_skipped_id`.
    fn skip_reads(&self, range: &Range<u64>, last_skipped_id: &mut u64) -> Option<Vec<Range<u64>>> {
        let (mut table, mut ranges) = (self.0.lock(), Vec::from_iter(Some(range.clone())));
        *last_skipped_id = table.reads.last().map(|read| read.id).filter(|id| id > last_skipped_id)?;
        let page_bytes = rustix::param::page_size() as u64;
        for read in &mut table.reads {
            read.is_outdated = true;
            subtract_range(&mut ranges, &(read.range.start..read.range.end.next_multiple_of(page_bytes)));
        }
        Some(ranges)
    }
}

impl MountState {
    /// Writes and drops all pages, and fails later reads of pages. Saves do not wait for a session that has ended.
    pub async fn close_page_cache(&self) {
        self.is_closing.store(true, Ordering::SeqCst);
        for file in self.files.list_inodes().into_iter().filter_map(|inode_id| self.files.find_active_file(inode_id)) {
            if file.get_inode().kernel_size.has_cached_pages() {
                self.drop_pages_around_reads(&file, 0..MAX_FILE_SIZE_BYTES).await;
            }
        }
    }

    /// Writes and drops the pages of shared files that can get stores. A lock on one file can protect any other.
    pub async fn drop_shared_writable_pages(&self) {
        let drop_pages = async |inode_id| {
            if let Some(file) = self.files.find_active_file(inode_id)
                && file.get_file().hold_exclusive_lease().is_none()
            {
                self.drop_pages_around_reads(&file, 0..MAX_FILE_SIZE_BYTES).await;
            }
        };
        join_all(self.files.list_mapped_inodes().into_iter().map(drop_pages)).await;
    }

    /// Drops the kernel's pages of `open_file`, and gives it the size that the client library knows.
    pub async fn apply_remote_save(self: &Arc<Self>, open_file: Arc<OpenFile>) {
        let (file, kernel_size) = (open_file.get_file(), &open_file.get_inode().kernel_size);
        let (inode_id, size) = (file.get_inode(), file.get_known_size());
        // Either call also makes the kernel ignore the replies that predate the save.
        if kernel_size.has_cached_pages() {
            let invalidation = self.drop_pages_around_reads(&open_file, 0..MAX_FILE_SIZE_BYTES);
            kernel_size.padding.remove_padding(size, &open_file.get_inode().page_reads, invalidation).await;
        } else {
            self.page_cache.invalidate_attributes(inode_id);
        }
        self.send_size(file, kernel_size, size).await;
        // A size that is being sent can predate a truncation.
        kernel_size.wait_for_raises().await;
        self.lower_size_unless_changing(&open_file).await;
        self.wait_for_started_appends(&open_file).await;
    }

    /// The kernel drops pages in ascending order and waits at each locked one. After a stall, this function therefore
    /// drops the pages of `range` between the running reads, which are then repeated.
    pub async fn drop_pages_around_reads(&self, file: &OpenFile, range: Range<u64>) {
        let (inode_id, mut last_skipped_id) = (file.get_file().get_inode(), 0);
        let drop_ranges = |ranges: Vec<Range<u64>>| {
            join_all(ranges.into_iter().map(|range| self.page_cache.invalidate_range(inode_id, range)))
        };
        let mut attempts = FuturesUnordered::from_iter([drop_ranges(Vec::from_iter(Some(range.clone())))]);
        let mut stall_count = 0;
        while tokio::time::timeout(STALL_TIME, attempts.next()).await.is_err() {
            attempts.extend(file.get_inode().page_reads.skip_reads(&range, &mut last_skipped_id).map(drop_ranges));
            stall_count += 1;
            if stall_count >= MAX_STALL_COUNT {
                self.size_changes.interrupt_change(inode_id);
            }
        }
    }
}

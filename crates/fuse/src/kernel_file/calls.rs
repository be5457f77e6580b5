//! Runs the kernel calls that the state machine starts.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, SystemTime};

use epochfs_kernel_cache::{CallResult, CallerId, KernelCall, STAMP_COUNT, Stamp};
use rustix::fs::AtFlags;

use super::KernelFile;
use super::own_descriptors::{OwnCall, open_for_reading};
use crate::call_barrier::send_barrier_through;
use crate::caller::is_thread_alive;
use crate::mount_state::MountState;
use crate::path_descriptors::query_attributes;
use crate::thread_progress::wait_until_woken;

/// An invalidation writes dirty pages one by one. From this length on, it is faster to start their writeback first.
const MIN_WRITEBACK_BYTES: u64 = 256 * 1024;
/// Longest wait of an open for the writes of dirty pages, which can depend on the cluster.
const WRITEBACK_TIMEOUT: Duration = Duration::from_secs(10);

/// It is random, so that no access time of a file is taken for a stamp.
static STAMP_OFFSET: LazyLock<u64> = LazyLock::new(|| epochfs_runtime::get_random_u64() % STAMP_COUNT);

/// Returns `time` with `stamp` in its nanoseconds.
pub(super) fn encode_stamp(time: SystemTime, stamp: Stamp) -> SystemTime {
    let seconds = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    SystemTime::UNIX_EPOCH + Duration::new(seconds, ((stamp.0 + *STAMP_OFFSET) % STAMP_COUNT) as u32)
}

pub(super) fn read_stamp(descriptor: &OwnedFd) -> Option<Stamp> {
    let nanoseconds = query_attributes(descriptor, AtFlags::STATX_DONT_SYNC).ok()?.stx_atime.tv_nsec;
    Some(Stamp((u64::from(nanoseconds) + STAMP_COUNT - *STAMP_OFFSET) % STAMP_COUNT))
}

/// Waits for the writes of the pages in `range`. A direct read does that first, and then fails at its null buffer.
#[allow(unsafe_code)]
pub(super) fn run_null_read(file: &OwnedFd, range: &Range<u64>) -> io::Result<()> {
    let (length, offset) = ((range.end - range.start) as usize, range.start as i64);
    // SAFETY: the kernel pins the buffer before it writes to it, and fails at the first page, which is never mapped.
    let result = unsafe { libc::syscall(libc::SYS_pread64, file.as_raw_fd(), 0usize, length, offset) };
    match io::Error::last_os_error() {
        _ if result >= 0 => Err(io::Error::other(format!("a read into a null buffer has returned {result}"))),
        error if error.raw_os_error() == Some(libc::EFAULT) => Ok(()),
        error => Err(error),
    }
}

#[allow(unsafe_code)]
fn sync_file_range(file: &OwnedFd, range: &Range<u64>, flags: u32) {
    let (offset, length) = (range.start as i64, (range.end - range.start) as i64);
    // SAFETY: the call has no pointer argument.
    unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, flags) };
}

impl KernelFile {
    /// `caller` had the reply that `call` is to confirm.
    pub(super) async fn run_call(
        self: &Arc<Self>,
        mount: Arc<MountState>,
        call: KernelCall,
        caller: Option<CallerId>,
    ) -> CallResult {
        if self.state.lock().is_detached || caller.is_some_and(|CallerId(thread_id)| !is_thread_alive(thread_id)) {
            return CallResult::CallerReturned;
        }
        let (inode_id, other_call) = (self.inode_id, (OwnCall::Other, true));
        let result = match call.clone() {
            KernelCall::Invalidate(range) => Some(self.invalidate_pages(&mount, range).await),
            KernelCall::NullRead(range) => {
                let read = move |path: &_| run_null_read(&open_for_reading(path)?, &range).ok();
                self.run_with_descriptor(&mount, other_call, read).await.map(|()| CallResult::Done)
            }
            KernelCall::RaiseSize(size) => {
                self.padding.wait_for_readers(size, || self.has_page_reads()).await;
                mount.notifier.invalidate_attributes(inode_id);
                return if mount.notify_size(inode_id, size).await { CallResult::Done } else { CallResult::Failed };
            }
            KernelCall::ReadSize => {
                mount.notifier.invalidate_attributes(inode_id);
                let read_size = |path: &_| Some(query_attributes(path, AtFlags::STATX_DONT_SYNC).ok()?.stx_size);
                self.run_with_descriptor(&mount, other_call, read_size).await.map(CallResult::Size)
            }
            KernelCall::ReadStamp => {
                self.run_with_descriptor(&mount, other_call, read_stamp).await.map(Some).map(CallResult::Stamp)
            }
            KernelCall::Refresh => {
                let refresh = |path: &_| query_attributes(path, AtFlags::STATX_FORCE_SYNC).ok().and(read_stamp(path));
                self.run_with_descriptor(&mount, (OwnCall::Refresh, true), refresh)
                    .await
                    .map(Some)
                    .map(CallResult::Stamp)
            }
            KernelCall::Barrier => {
                let barrier = |path: &_| send_barrier_through(path).then_some(CallResult::CallerReturned);
                self.run_with_descriptor(&mount, other_call, barrier).await
            }
        };
        match result {
            Some(result) => result,
            None => self.observe_caller(&call, caller).await,
        }
    }

    /// Waits until each `SEEK_END` that has its reply has read the kernel's size. It holds the inode lock until then.
    pub async fn wait_for_seeks(self: &Arc<Self>, mount: &Arc<MountState>) {
        let barrier = |path: &_| send_barrier_through(path).then_some(());
        if !self.seek_replies.is_empty()
            && self.run_with_descriptor(mount, (OwnCall::Other, true), barrier).await.is_none()
        {
            self.seek_replies.wait_until_applied().await;
        }
    }

    /// Writes the dirty pages for a new reader. Its first read would write them too, and so change the file's times.
    pub async fn write_dirty_pages(self: &Arc<Self>, mount: &Arc<MountState>) {
        if !self.state.lock().cache.may_have_dirty_pages() {
            return;
        }
        let write = |path: &_| {
            let flags =
                libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
            let file = open_for_reading(path)?;
            // The length 0 stands for the whole file. On some kernels, only a read waits for the requests.
            sync_file_range(&file, &(0..0), flags);
            run_null_read(&file, &(0..1 << 30)).ok()
        };
        let writeback = self.run_with_descriptor(mount, (OwnCall::Other, false), write);
        tokio::time::timeout(WRITEBACK_TIMEOUT, writeback).await.ok();
    }

    async fn invalidate_pages(self: &Arc<Self>, mount: &Arc<MountState>, range: Range<u64>) -> CallResult {
        let may_be_dirty = self.state.lock().cache.may_have_dirty_pages();
        if may_be_dirty && range.end - range.start >= MIN_WRITEBACK_BYTES {
            let range = range.clone();
            let write = move |path: &_| {
                open_for_reading(path).map(|file| sync_file_range(&file, &range, libc::SYNC_FILE_RANGE_WRITE))
            };
            self.run_with_descriptor(mount, (OwnCall::Other, false), write).await;
        }
        mount.notifier.invalidate_range(self.inode_id, range).await;
        mount.notifier.wait_if_aborted().await;
        CallResult::Done
    }

    /// Replaces a `call` that has failed, because the mount point was moved or detached. `/proc` can still show that the
    /// last reply was applied.
    async fn observe_caller(&self, call: &KernelCall, caller: Option<CallerId>) -> CallResult {
        let (has_unconfirmed_reply, is_reply_sent) = {
            let state = self.state.lock();
            (state.cache.has_unconfirmed_reply(), state.unsent_reply_count == 0)
        };
        if !has_unconfirmed_reply || matches!(call, KernelCall::NullRead(_) | KernelCall::ReadSize) {
            tracing::warn!(inode_id = %self.inode_id, ?call, "cannot open a file of this mount through its mount point");
            return CallResult::Failed;
        }
        if !is_reply_sent {
            return CallResult::Stamp(None);
        }
        // The caller waits for a page only after the adoption, and that page's read can be waiting for this call.
        let thread_id = caller.map_or(0, |CallerId(thread_id)| thread_id);
        wait_until_woken(thread_id, Instant::now(), || self.has_page_reads()).await;
        CallResult::CallerReturned
    }
}

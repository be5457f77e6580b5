//! Keeps `sendfile`, `splice` and `copy_file_range` from returning the zeros that pad a file's former last page.
//!
//! `filemap_splice_read` takes a reference to a page, and then reads the size without a lock. If its thread waits for a
//! processor in between, a growth can drop the page and raise the size, which turns the padding into data. The size
//! therefore passes a padding only after each thread that is known to make such calls has run.
//!
//! Other kernels limit the call to the size at its start, or read no pages for it. A probe finds that, and ends the waits.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use epochfs_runtime::run_blocking;
use futures::future::join_all;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::caller::is_thread_alive;
use crate::io_uring::probe::PROBE_INODE_ID;
use crate::kernel_file::KernelFile;
use crate::mount_state::MountState;
use crate::thread_progress::wait_until_woken;

/// Time after which a reader that waits for a page is assumed to wait for a held read.
const STALL_TIME: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReaderKind {
    Splicing,
    /// The thread did not sleep during its read, which has this ID. It may use a mapping, whose faults lock the page.
    Unknown(u64),
}

#[derive(Default)]
struct State {
    last_read_id: u64,
    /// The start offset of each padding to which a call may refer, with the ID of its last read.
    read_ids_by_offset: BTreeMap<u64, u64>,
    readers: FxHashMap<u32, ReaderKind>,
}

/// The padded pages of one inode, and the threads that have read one.
#[derive(Default)]
pub struct PagePadding(Mutex<State>);

impl PagePadding {
    /// `is_splicing` is `None` if the call of `thread_id` is unknown.
    fn record_read(&self, padding_offset: u64, thread_id: u32, is_splicing: Option<bool>) {
        let state = &mut *self.0.lock();
        state.last_read_id += 1;
        if is_splicing != Some(false) && state.readers.get(&thread_id) != Some(&ReaderKind::Splicing) {
            let kind = is_splicing.map_or(ReaderKind::Unknown(state.last_read_id), |_| ReaderKind::Splicing);
            if state.readers.insert(thread_id, kind).is_none() && state.readers.len().is_power_of_two() {
                state.readers.retain(|thread_id, _| is_thread_alive(*thread_id));
            }
        }
        if !state.readers.is_empty() {
            state.read_ids_by_offset.insert(padding_offset, state.last_read_id);
        }
    }

    /// Waits until no known reader refers to a padding below `size`. The padded pages must have been dropped.
    pub async fn wait_for_readers(&self, size: u64, has_page_reads: impl Fn() -> bool) {
        let (thread_ids, last_read_id) = {
            let state = &mut *self.0.lock();
            if state.read_ids_by_offset.range(..size).next().is_none() {
                return;
            }
            state.readers.retain(|thread_id, _| is_thread_alive(*thread_id));
            (Vec::from_iter(state.readers.keys().copied()), state.last_read_id)
        };
        // A reader can wait for the dropped page, which another invalidation has locked, or for a later read.
        let start_time = Instant::now();
        let is_read_stalled = || start_time.elapsed() >= STALL_TIME && has_page_reads();
        join_all(thread_ids.into_iter().map(|thread_id| wait_until_woken(thread_id, start_time, is_read_stalled)))
            .await;
        let state = &mut *self.0.lock();
        state.read_ids_by_offset.retain(|offset, read_id| *offset >= size || *read_id > last_read_id);
        state.readers.retain(|_, kind| !matches!(kind, ReaderKind::Unknown(read_id) if *read_id <= last_read_id));
    }
}

impl MountState {
    /// Finds out whether `splice` returns padding, with the unlisted `file` of `size` bytes, whose page is not cached.
    pub fn probe_page_padding(&self, file: &OwnedFd, size: u64) -> io::Result<()> {
        let (_reader, writer) = io::pipe()?;
        let count = rustix::fs::sendfile(writer, file, Some(&mut 0), rustix::param::page_size())? as u64;
        tracing::debug!(count, size, "tested whether sendfile returns the padding of a growing file");
        self.kernel_files.may_splice_padding.store(count > size, Ordering::Relaxed);
        Ok(())
    }

    /// Extends the unlisted file during the read of its first page. The store must not wait for that page.
    pub fn grow_probe_file(&self) {
        self.notifier.raise_size(PROBE_INODE_ID, 2 * rustix::param::page_size() as u64);
    }

    /// Call it before the reply to a short page read of `thread_id`, which ends at `end_offset`.
    pub async fn record_short_page_read(self: &Arc<Self>, file: &KernelFile, end_offset: u64, thread_id: u32) {
        if self.kernel_files.may_splice_padding.load(Ordering::Relaxed)
            && !end_offset.is_multiple_of(rustix::param::page_size() as u64)
        {
            let state = self.clone();
            let is_splicing = run_blocking(move || state.inspector.is_splicing(thread_id)).await;
            file.padding.record_read(end_offset, thread_id, is_splicing);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, AtomicU32};

    use futures::FutureExt;
    use rustix::time::{ClockId, clock_gettime};

    use super::*;

    fn is_removed_at_once(padding: &PagePadding, size: u64) -> bool {
        padding.wait_for_readers(size, || false).now_or_never().is_some()
    }

    #[test]
    fn growth_waits_neither_for_a_page_fault_nor_below_the_padding() {
        let (padding, thread_id) = (PagePadding::default(), std::process::id());
        padding.record_read(10, thread_id, Some(false));
        assert!(is_removed_at_once(&padding, 20));
        padding.record_read(20, thread_id, Some(true));
        assert!(is_removed_at_once(&padding, 20));
        assert!(padding.0.lock().read_ids_by_offset.contains_key(&20));
    }

    #[tokio::test]
    async fn growth_waits_until_a_runnable_reader_has_run() {
        let (padding, is_removed) = (PagePadding::default(), Arc::new(AtomicBool::new(false)));
        let thread_id = Arc::new(AtomicU32::new(0));
        let (shared_thread_id, should_stop) = (thread_id.clone(), is_removed.clone());
        let reader = std::thread::spawn(move || {
            while !should_stop.load(Ordering::SeqCst) {
                shared_thread_id.store(nix::unistd::gettid().as_raw() as u32, Ordering::SeqCst);
            }
            Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap()
        });
        while thread_id.load(Ordering::SeqCst) == 0 {
            std::thread::yield_now();
        }
        padding.record_read(10, thread_id.load(Ordering::SeqCst), Some(true));
        padding.wait_for_readers(20, || false).await;
        is_removed.store(true, Ordering::SeqCst);
        assert!(reader.join().unwrap() >= Duration::from_millis(10));
        assert!(padding.0.lock().read_ids_by_offset.is_empty());
    }
}

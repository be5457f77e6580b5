//! The last bytes of write calls that the kernel may continue. See `journal/write-calls.md`.
//!
//! The kernel splits a call into requests, and does not mark the last one. If a request that may have a successor ends
//! inside a block, the mount answers it and retains that part of the block, its tail. The tail is written together with
//! the next request, or by itself once the call is known to have ended. That needs a lease, or other mounts could miss
//! a returned write. The tail of a shared file is written at once, and locked.
//!
//! Invariants:
//! - No read or write on any mount takes effect between two parts that one call writes to a block.
//! - A call on this mount that could observe a tail waits until it is written. So does every save.

use std::ops::Range;
use std::sync::{Arc, Once};
use std::time::Duration;

use bytes::Bytes;
use epochfs_client::{LeaseHold, RangeLock, get_total_length};
use fuser::{Errno, FileHandle};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};

use crate::convert_error;
use crate::open_file::OpenFile;
use crate::page_cache::PageCache;

/// How long a request waits for a tail if its own kernel locks may prevent the detection of the end of the tail's call.
const CONTINUATION_TIMEOUT: Duration = Duration::from_millis(200);
/// The same after a request of the maximum size, which rarely ends a call inside a block.
const FULL_REQUEST_CONTINUATION_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeouts are counted in these steps, so that a pause of the mount does not end them.
const TIMEOUT_STEP: Duration = Duration::from_millis(10);
const ACCESS_PERMIT_COUNT: u32 = 1 << 24;

/// Returns the error of a request that would mix a block if it continued a call, and logs the reason once.
pub fn refuse_continuation() -> Errno {
    static FIRST_REFUSAL: Once = Once::new();
    FIRST_REFUSAL.call_once(|| {
        tracing::warn!(
            "a read or write whose arguments cannot be read gets a short count or EINTR, because the kernel may have \
             split it inside a 64 KiB block that others can change. Repeat such calls, or align them to blocks"
        );
    });
    Errno::EINTR
}

/// The start of a write request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WritePosition {
    pub handle: FileHandle,
    /// It is 0 for all threads outside the mount's PID namespace.
    pub thread_id: u32,
    /// For an append, the kernel's guess.
    pub offset: u64,
    pub is_append: bool,
}

/// The unfinished part of a call.
#[derive(Clone)]
pub struct Tail {
    pub start_offset: u64,
    /// The position of the request that would continue the call.
    pub next: WritePosition,
    /// The unwritten bytes, which end at `next.offset`. Those of a synchronous or locked write are already written.
    pub chunks: Vec<Bytes>,
    pub follows_full_request: bool,
    /// Whether the call releases the inode lock before it continues, as `sendfile` does.
    pub outlives_inode_lock: bool,
    pub lease_hold: Option<LeaseHold>,
    /// Keeps other mounts out of a block that is already written.
    pub range_lock: Option<Arc<RangeLock>>,
}

impl Tail {
    pub fn get_unwritten_offset(&self) -> u64 {
        self.next.offset - get_total_length(&self.chunks)
    }

    pub fn is_partly_written(&self) -> bool {
        self.start_offset < self.get_unwritten_offset()
    }

    fn get_continuation_timeout(&self) -> Duration {
        if self.follows_full_request { FULL_REQUEST_CONTINUATION_TIMEOUT } else { CONTINUATION_TIMEOUT }
    }

    fn may_overlap(&self, range: &Range<u64>) -> bool {
        self.next.is_append || (self.start_offset < range.end && range.start < self.next.offset)
    }
}

/// The obligation to write a tail. Dropping it removes the tail, and wakes the requests that wait for it.
pub struct TailGuard {
    id: u64,
    file: Arc<OpenFile>,
    page_cache: Arc<PageCache>,
}

impl TailGuard {
    pub fn new(file: Arc<OpenFile>, page_cache: Arc<PageCache>) -> Self {
        let mut state = file.get_inode().retained_writes.state.lock();
        state.last_id += 1;
        let id = state.last_id;
        drop(state);
        Self { id, file, page_cache }
    }

    pub fn get_id(&self) -> u64 {
        self.id
    }

    async fn flush_tail(self, tail: Tail) {
        if let Err(errno) =
            self.file.write_or_append(tail.get_unwritten_offset(), tail.chunks, tail.next.is_append).await
        {
            self.file.get_inode().retained_writes.record_loss(errno);
        }
        // The kernel then ignores the replies that are under way, whose size may lack the tail.
        self.page_cache.invalidate_attributes(self.file.get_file().get_inode());
    }
}

impl Drop for TailGuard {
    fn drop(&mut self) {
        let writes = &self.file.get_inode().retained_writes;
        writes.state.lock().entries.retain(|entry| entry.id != self.id);
        writes.entry_removed.notify_waiters();
    }
}

struct Entry {
    id: u64,
    tail: Tail,
    /// `None` while a request or a task writes the tail.
    guard: Option<TailGuard>,
    is_flushing: bool,
}

impl Entry {
    /// Starts to write the tail by itself, and returns false if it is already being written.
    fn start_flush(&mut self) -> bool {
        let Some(guard) = self.guard.take() else { return false };
        self.is_flushing = true;
        epochfs_runtime::spawn(guard.flush_tail(self.tail.clone()));
        true
    }
}

#[derive(Default)]
struct State {
    last_id: u64,
    entries: Vec<Entry>,
    /// The ends of the tails that were written before their calls had ended. A request there could complete a mixed block.
    refused_positions: Vec<WritePosition>,
    /// The number of tails that could not be written, and the last error.
    losses: Option<(u64, Errno)>,
}

/// The tails of one inode.
pub struct RetainedWrites {
    state: Mutex<State>,
    entry_removed: Notify,
    /// Each read or write holds one permit. A write that leaves a block unfinished holds all.
    access_permits: Semaphore,
    /// Each synchronous write holds a clone while it waits for its save.
    save_token: Arc<()>,
}

impl Default for RetainedWrites {
    fn default() -> Self {
        let access_permits = Semaphore::new(ACCESS_PERMIT_COUNT as usize);
        Self { state: Mutex::default(), entry_removed: Notify::new(), access_permits, save_token: Arc::default() }
    }
}

impl RetainedWrites {
    pub fn has_unfinished_calls(&self) -> bool {
        let state = self.state.lock();
        state.entries.iter().any(|entry| !entry.is_flushing) || !state.refused_positions.is_empty()
    }

    pub fn has_tail(&self, id: u64) -> bool {
        !self.list_ids(|entry| entry.id == id).is_empty()
    }

    /// Like [`Self::end_calls`], for the tail `id`.
    pub fn end_call(&self, id: u64) {
        self.state.lock().entries.iter_mut().find(|entry| entry.id == id).map(Entry::start_flush);
    }

    /// Returns the lowest file size that includes all tails.
    pub fn get_end_offset(&self) -> u64 {
        self.state.lock().entries.iter().map(|entry| entry.tail.next.offset).max().unwrap_or(0)
    }

    /// Stores `tail`, in place of the one that `guard` had before.
    pub fn retain_tail(&self, guard: TailGuard, tail: Tail) {
        let mut state = self.state.lock();
        state.entries.retain(|entry| entry.id != guard.id);
        state.entries.push(Entry { id: guard.id, tail, guard: Some(guard), is_flushing: false });
    }

    /// Keeps the timeouts from running until the result is dropped. A call cannot continue before its reply.
    pub fn suspend_timeouts(&self) -> Arc<()> {
        self.save_token.clone()
    }

    pub fn has_range_lock(&self, handle: FileHandle) -> bool {
        !self.list_ids(|entry| entry.tail.next.handle == handle && entry.tail.range_lock.is_some()).is_empty()
    }

    /// Makes a request at `position` fail, until its call is known to have ended.
    pub fn refuse_position(&self, position: WritePosition) {
        self.state.lock().refused_positions.push(position);
    }

    /// Returns the tail that a request at `position` may continue, or `EINTR` if it is already visible.
    pub fn take_tail(&self, position: WritePosition) -> Result<Option<(TailGuard, Tail)>, Errno> {
        let mut state = self.state.lock();
        if let Some(index) = state.refused_positions.iter().position(|refused| *refused == position) {
            state.refused_positions.swap_remove(index);
            return Err(refuse_continuation());
        }
        let mut candidates = state.entries.iter_mut().filter(|entry| entry.tail.next == position);
        Ok(candidates.find_map(|entry| Some((entry.guard.take()?, entry.tail.clone()))))
    }

    /// Starts to write the tails of the calls that have ended.
    pub fn end_calls(&self, has_ended: impl Fn(WritePosition) -> bool) {
        let mut state = self.state.lock();
        state.refused_positions.retain(|position| !has_ended(*position));
        for entry in state.entries.iter_mut().filter(|entry| has_ended(entry.tail.next)) {
            entry.start_flush();
        }
    }

    /// Like [`Self::end_calls`], for the calls whose end a call barrier proves.
    pub fn end_calls_at_barrier(&self) {
        let mut state = self.state.lock();
        state.refused_positions.clear();
        for entry in state.entries.iter_mut().filter(|entry| !entry.tail.outlives_inode_lock) {
            entry.start_flush();
        }
    }

    /// Writes all tails. The kernel must hold the inode lock exclusively, so that no write call is running.
    pub async fn flush_all_tails(&self) {
        self.end_calls(|_| true);
        self.wait_for_all_tails().await;
    }

    /// Writes the tails of a descriptor that the kernel has released.
    pub async fn flush_tails_of_handle(&self, handle: FileHandle) {
        self.end_calls(|position| position.handle == handle);
        self.wait_for_removal(&self.list_ids(|entry| entry.tail.next.handle == handle)).await;
    }

    /// Waits until the present tails are written. The request must hold no kernel lock.
    pub async fn wait_for_all_tails(&self) {
        self.wait_for_removal(&self.list_ids(|_| true)).await;
    }

    /// Waits until the present tails in `range` and those of ended calls are written. The request may hold kernel locks.
    ///
    /// A call that has neither continued nor ended after the timeout gets no further than its tail.
    pub async fn wait_for_tails_with_timeout(&self, range: &Range<u64>) {
        let ids = self.list_ids(|entry| entry.is_flushing || entry.tail.may_overlap(range));
        let (mut wait_duration, mut last_positions) = (Duration::ZERO, Vec::new());
        while !ids.is_empty() && tokio::time::timeout(TIMEOUT_STEP, self.wait_for_removal(&ids)).await.is_err() {
            let State { entries, refused_positions, .. } = &mut *self.state.lock();
            let positions =
                Vec::from_iter(entries.iter().filter(|entry| ids.contains(&entry.id)).map(|entry| entry.tail.next));
            let is_idle = positions == last_positions && Arc::strong_count(&self.save_token) == 1;
            wait_duration = if is_idle { wait_duration + TIMEOUT_STEP } else { Duration::ZERO };
            last_positions = positions;
            let expired_entries = entries
                .iter_mut()
                .filter(|entry| ids.contains(&entry.id) && wait_duration >= entry.tail.get_continuation_timeout());
            refused_positions
                .extend(expired_entries.filter_map(|entry| entry.start_flush().then_some(entry.tail.next)));
        }
    }

    /// Waits until a direct read of `range` sees all returned writes, and no unfinished block.
    pub async fn begin_read(&self, range: Range<u64>) -> SemaphorePermit<'_> {
        loop {
            self.wait_for_removal(&self.list_ids(|entry| entry.tail.may_overlap(&range))).await;
            if let Some(permit) = self.try_access_range(&range, false).await {
                return permit;
            }
        }
    }

    /// Waits until a write of `range` is ordered after all returned writes, and after each unfinished block.
    pub async fn begin_write(&self, range: Range<u64>, leaves_block_unfinished: bool) -> SemaphorePermit<'_> {
        loop {
            self.wait_for_tails_with_timeout(&range).await;
            if let Some(permit) = self.try_access_range(&range, leaves_block_unfinished).await {
                return permit;
            }
        }
    }

    async fn try_access_range(&self, range: &Range<u64>, is_exclusive: bool) -> Option<SemaphorePermit<'_>> {
        let permit_count = if is_exclusive { ACCESS_PERMIT_COUNT } else { 1 };
        let permit = self.access_permits.acquire_many(permit_count).await.expect("the semaphore is never closed");
        let is_conflict = |tail: &Tail| tail.may_overlap(range) && (is_exclusive || tail.is_partly_written());
        self.list_ids(|entry| is_conflict(&entry.tail)).is_empty().then_some(permit)
    }

    fn list_ids(&self, is_selected: impl Fn(&Entry) -> bool) -> Vec<u64> {
        self.state.lock().entries.iter().filter(|entry| is_selected(entry)).map(|entry| entry.id).collect()
    }

    async fn wait_for_removal(&self, ids: &[u64]) {
        for id in ids {
            while let removal = self.entry_removed.notified()
                && !self.list_ids(|entry| entry.id == *id).is_empty()
            {
                removal.await;
            }
        }
    }

    /// Records that bytes of an answered request could not be written.
    pub fn record_loss(&self, errno: Errno) {
        let losses = &mut self.state.lock().losses;
        *losses = Some((losses.map_or(0, |(count, _)| count) + 1, errno));
    }

    pub fn get_loss_count(&self) -> u64 {
        self.state.lock().losses.map_or(0, |(count, _)| count)
    }

    /// Fails if a tail was lost since [`Self::get_loss_count`] returned `known_count`.
    pub fn check_losses(&self, known_count: u64) -> Result<(), Errno> {
        self.state.lock().losses.filter(|(count, _)| *count > known_count).map_or(Ok(()), |(_, errno)| Err(errno))
    }
}

impl OpenFile {
    /// Passes `chunks` to the client library. Without any, it only reports the errors of earlier writes.
    pub async fn write_or_append(&self, offset: u64, chunks: Vec<Bytes>, is_append: bool) -> Result<(), Errno> {
        self.check_lost_tails()?;
        let result = if is_append && get_total_length(&chunks) > 0 {
            self.get_file().append_chunks(chunks).await.map(drop)
        } else {
            self.get_file().write_chunks(offset, chunks).await
        };
        result.map_err(convert_error)
    }

    /// Reads for the page cache. It cannot wait for the end of a call, because the call may wait for the locked pages.
    pub async fn read_with_retained_bytes(&self, offset: u64, length: u64) -> Result<Vec<Bytes>, Errno> {
        let (writes, end_offset) = (&self.get_inode().retained_writes, offset + length);
        // An append has no offset before it is written.
        writes.end_calls(|position| position.is_append && end_offset > self.get_file().get_known_size());
        writes.wait_for_removal(&writes.list_ids(|entry| entry.is_flushing)).await;
        let is_relevant = |tail: &&Tail| !tail.next.is_append && tail.next.offset > offset;
        let tails =
            Vec::from_iter(writes.state.lock().entries.iter().map(|entry| &entry.tail).filter(is_relevant).cloned());
        let chunks = self.get_file().read_pages(offset, length).await.map_err(convert_error)?;
        if tails.is_empty() {
            return Ok(chunks);
        }
        let mut data = chunks.concat();
        for tail in tails {
            let (tail_offset, tail_end_offset) = (tail.get_unwritten_offset(), tail.next.offset.min(end_offset));
            data.resize(data.len().max((tail_end_offset - offset) as usize), 0);
            let source = tail.chunks.iter().flatten().skip(offset.saturating_sub(tail_offset) as usize);
            let target = data.iter_mut().skip(tail_offset.saturating_sub(offset) as usize);
            target.zip(source).for_each(|(target, source)| *target = *source);
        }
        Ok(vec![data.into()])
    }
}

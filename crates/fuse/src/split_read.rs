//! Reads that the kernel splits into several requests.
//!
//! Invariant: an inspected call reads each block from the client library once, so it returns one version of it. Any
//! other call ends with a short count if the block in which a request has ended changes before the next request.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochfs_client::{Error, File, OpenOptions, get_total_length};
use epochfs_types::BLOCK_SIZE_BYTES;
use fuser::Errno;
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::caller::SystemCall;
use crate::caller::data_call::Direction;
use crate::convert_error;
use crate::mount_state::MountState;
use crate::open_file::OpenFile;
use crate::request_limit::RequestLimit;
use crate::split_calls::refuse_continuation;

/// Upper limit of the [`SplitBlock`]s of one descriptor.
const MAX_SPLIT_BLOCK_COUNT: usize = 256;
/// Time for which a vector of a thread outside the mount's PID namespace may continue beside other reads.
const VECTOR_CONTINUATION_TIMEOUT: Duration = Duration::from_secs(2);

/// The calls on one descriptor that are between two requests.
#[derive(Default)]
pub struct SplitReads {
    calls_by_thread_id: Mutex<FxHashMap<u32, UnfinishedRead>>,
    /// The oldest is first. All threads outside the mount's PID namespace have the ID 0.
    split_blocks: Mutex<VecDeque<SplitBlock>>,
    /// The thread ID and the end offset of each of the latest full requests of unknown calls. The oldest is first.
    full_requests: Mutex<VecDeque<(u32, u64)>>,
}

/// The version of a block in which a request of an unknown call has ended.
#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct SplitBlock {
    thread_id: u32,
    /// The file offset of the next request.
    offset: u64,
    /// The length of the block's bytes that contiguous requests have returned.
    returned_length: u64,
    /// `None` if those bytes are known to have changed.
    returned_hash: Option<u64>,
    remaining_hash: u64,
    follows_full_request: bool,
    was_refused: bool,
    #[serde(skip, default = "Instant::now")]
    reply_time: Instant,
}

struct UnfinishedRead {
    system_call: SystemCall,
    /// The file offset of the next request.
    offset: u64,
    call_end_offset: u64,
    /// Whether the file ended in `retained_chunks`. The call then ends there, even if the file has grown.
    is_at_end: bool,
    /// The rest of the block that contains `offset`.
    retained_chunks: Vec<Bytes>,
    /// Whether an earlier request has been answered.
    has_count: bool,
    /// The file in a new session, if the descriptor's has ended during the call.
    reopened_file: Option<File>,
}

impl SplitReads {
    /// Returns whether a request of `thread_id` at `offset` may continue an inspected call.
    pub fn expects_request(&self, thread_id: u32, offset: u64) -> bool {
        self.calls_by_thread_id.lock().get(&thread_id).is_some_and(|read| read.offset == offset)
    }

    pub fn has_unfinished_call(&self) -> bool {
        self.calls_by_thread_id.lock().keys().any(|thread_id| crate::caller::is_thread_alive(*thread_id))
    }

    /// Returns the state of the unknown calls, whose end no request shows.
    pub fn list_split_blocks(&self) -> Vec<SplitBlock> {
        let Self { split_blocks, calls_by_thread_id: _, full_requests: _ } = self;
        split_blocks.lock().iter().copied().collect()
    }

    /// Returns the blocks that a request of `thread_id` at `offset` may continue, and removes those of its ended calls.
    fn list_blocks(&self, thread_id: u32, offset: u64) -> Vec<SplitBlock> {
        let may_be_other_thread = |block: &SplitBlock| {
            thread_id == 0 && (block.follows_full_request || block.reply_time.elapsed() < VECTOR_CONTINUATION_TIMEOUT)
        };
        let mut blocks = self.split_blocks.lock();
        blocks.retain(|block| block.thread_id != thread_id || block.offset == offset || may_be_other_thread(block));
        blocks.iter().filter(|block| block.thread_id == thread_id && block.offset == offset).copied().collect()
    }

    /// Removes the first of `candidates` that no concurrent request has removed.
    fn take_first_block<'a>(&self, mut candidates: impl Iterator<Item = &'a SplitBlock>) -> Option<SplitBlock> {
        let mut blocks = self.split_blocks.lock();
        let index = candidates.find_map(|candidate| blocks.iter().position(|block| block == candidate))?;
        blocks.remove(index)
    }

    /// Records that io_uring has repeated a refused read of `thread_id` at another offset than that of the refusal.
    pub fn record_misplaced_repetition(&self, thread_id: u32) {
        let mut blocks = self.split_blocks.lock();
        let index = blocks.iter().rposition(|block| block.thread_id == thread_id && block.was_refused);
        index.map(|index| blocks.remove(index));
    }

    /// Returns whether a full request of `thread_id` has ended at `offset`, and forgets it.
    fn take_full_request(&self, thread_id: u32, offset: u64) -> bool {
        let mut requests = self.full_requests.lock();
        let index = requests.iter().rposition(|request| *request == (thread_id, offset));
        index.and_then(|index| requests.remove(index)).is_some()
    }

    fn record_full_request(&self, thread_id: u32, end_offset: u64) {
        let mut requests = self.full_requests.lock();
        if requests.len() == MAX_SPLIT_BLOCK_COUNT {
            requests.pop_front();
        }
        requests.push_back((thread_id, end_offset));
    }

    pub fn record_block(&self, block: SplitBlock) {
        let mut blocks = self.split_blocks.lock();
        if blocks.len() == MAX_SPLIT_BLOCK_COUNT {
            let index = blocks.iter().take(MAX_SPLIT_BLOCK_COUNT / 2).position(|block| !block.follows_full_request);
            blocks.remove(index.unwrap_or(0));
        }
        blocks.push_back(block);
    }
}

/// Calls [`File::read_enclosing`] on `file`. If its session has ended, a call that `may_have_count` continues on `reopened_file`.
///
/// The kernel would drop the error and return that count, which means the end of the file.
async fn read_across_sessions(
    state: &MountState,
    file: &OpenFile,
    reopened_file: &mut Option<File>,
    may_have_count: bool,
    (range, enclosing_range, call_bytes): (Range<u64>, Range<u64>, u64),
) -> Result<Vec<Bytes>, Errno> {
    loop {
        let source = reopened_file.as_ref().unwrap_or(file.get_file());
        match source.read_enclosing(range.clone(), enclosing_range.clone(), call_bytes).await {
            Err(Error::SessionEnded) if may_have_count => {
                let open = state.client.open_inode(file.get_file().get_inode(), OpenOptions::READ);
                *reopened_file = Some(open.await.map_err(convert_error)?);
            }
            result => return result.map_err(convert_error),
        }
    }
}

fn hash_chunks(chunks: &[Bytes]) -> u64 {
    FxBuildHasher.hash_one(chunks.concat())
}

/// One FUSE request of a `read` call.
#[derive(Clone, Copy)]
pub struct ReadRequest {
    pub thread_id: u32,
    pub offset: u64,
    pub length: u64,
}

impl ReadRequest {
    /// It must be polled first on a FUSE thread.
    pub async fn read(
        self,
        state: &Arc<MountState>,
        file: &OpenFile,
        limit: RequestLimit,
    ) -> Result<Vec<Bytes>, Errno> {
        let chunks = self.read_chunks(state, file, limit).await?;
        self.fill_mapped_buffers(state, file.get_file().get_inode(), &chunks).await.map(|()| chunks)
    }

    async fn read_chunks(self, state: &MountState, file: &OpenFile, limit: RequestLimit) -> Result<Vec<Bytes>, Errno> {
        let unfinished_read = file.split_reads.calls_by_thread_id.lock().remove(&self.thread_id);
        let needs_inspection = unfinished_read.is_some() || limit.may_continue(self.length);
        let system_call = needs_inspection.then(|| state.inspector.find_system_call(self.thread_id)).flatten();
        let read = match unfinished_read {
            Some(read) if Some(read.system_call) == system_call && read.offset == self.offset => Some(read),
            _ if let Some(system_call) = system_call => self.start_call(state, file, system_call, limit).await,
            _ => None,
        };
        let start_offset = self.offset - self.offset % BLOCK_SIZE_BYTES;
        let end_offset = (self.offset + self.length).next_multiple_of(BLOCK_SIZE_BYTES);
        let _block_guard = file.get_inode().split_calls.begin_read(start_offset..end_offset).await;
        match read {
            Some(read) => self.continue_call(read, state, file).await,
            None if system_call.is_some_and(SystemCall::is_splice) => {
                file.get_file().read(self.offset, self.length).await.map_err(convert_error)
            }
            None => self.read_for_unknown_call(state, file, limit).await,
        }
    }

    /// Fails with `EINTR` if the request may be a new call, which needs the current version of its first block, and may
    /// also continue a call that has returned a part of another version.
    async fn read_for_unknown_call(
        self,
        state: &MountState,
        file: &OpenFile,
        limit: RequestLimit,
    ) -> Result<Vec<Bytes>, Errno> {
        let Self { thread_id, offset, length } = self;
        let previous_blocks = file.split_reads.list_blocks(thread_id, offset);
        let repeated_length = previous_blocks.iter().map(|block| block.returned_length).max().unwrap_or(0);
        let (start_offset, end_offset) = (offset - repeated_length, offset + length);
        let is_split = limit.may_continue(length) && !end_offset.is_multiple_of(BLOCK_SIZE_BYTES);
        let alignment = if is_split || !previous_blocks.is_empty() { BLOCK_SIZE_BYTES } else { 1 };
        let fetched_range = start_offset..end_offset.next_multiple_of(alignment);
        let arguments = (offset..end_offset, fetched_range, length);
        let may_have_count = file.split_reads.take_full_request(thread_id, offset) || !previous_blocks.is_empty();
        let fetched_chunks = read_across_sessions(state, file, &mut None, may_have_count, arguments).await?;
        let slice_range = |range: Range<u64>| {
            let mut chunks = split_off_chunks(&mut fetched_chunks.clone(), range.start - start_offset);
            split_off_chunks(&mut chunks, range.end - range.start);
            chunks
        };
        let hash_remainder = |offset: u64| hash_chunks(&slice_range(offset..offset.next_multiple_of(BLOCK_SIZE_BYTES)));

        let has_changed = |block: &SplitBlock| {
            block.returned_hash != Some(hash_chunks(&slice_range(offset - block.returned_length..offset)))
        };
        let (outdated_blocks, current_blocks): (Vec<_>, Vec<_>) = previous_blocks.into_iter().partition(has_changed);
        let is_outdated = !outdated_blocks.is_empty();
        // If the threads cannot be told apart, the outdated blocks must remain for the other requests.
        let previous_block = file.split_reads.take_first_block(current_blocks.iter().chain(&outdated_blocks));
        if outdated_blocks.iter().any(|block| block.remaining_hash != hash_remainder(offset)) {
            // io_uring repeats the rest of a short read once.
            if let Some(block) = previous_block.filter(|block| !block.was_refused) {
                file.split_reads.record_block(SplitBlock { was_refused: true, ..block });
            }
            return Err(refuse_continuation());
        }
        let chunks = slice_range(offset..end_offset);
        if limit.may_split(length, 1) && get_total_length(&chunks) == length {
            file.split_reads.record_full_request(thread_id, end_offset);
        }
        if is_split && get_total_length(&chunks) == length {
            let returned_offset = start_offset.max(end_offset - end_offset % BLOCK_SIZE_BYTES);
            let is_current = !is_outdated || returned_offset >= offset;
            file.split_reads.record_block(SplitBlock {
                thread_id,
                offset: end_offset,
                returned_length: end_offset - returned_offset,
                returned_hash: is_current.then(|| hash_chunks(&slice_range(returned_offset..end_offset))),
                remaining_hash: hash_remainder(end_offset),
                follows_full_request: limit.may_split(length, 1),
                was_refused: false,
                reply_time: Instant::now(),
            });
        }
        Ok(chunks)
    }

    /// Returns `None` unless the length of the call is known.
    async fn start_call(
        self,
        state: &MountState,
        file: &OpenFile,
        system_call: SystemCall,
        limit: RequestLimit,
    ) -> Option<UnfinishedRead> {
        let call = state.inspector.decode_call(self.thread_id, system_call, Direction::Read, self.offset, false).await;
        let call = call.filter(|call| call.may_start_at(self.offset) && call.get_byte_count() >= self.length)?;
        let is_split = call.get_byte_count() > self.length;
        if (is_split && call.get_first_request_length(limit) != self.length)
            || ((is_split || limit.may_split(self.length, 1)) && !call.uses_file(file.get_file().get_inode()))
        {
            return None;
        }
        let call_end_offset = self.offset + call.get_byte_count();
        Some(UnfinishedRead {
            system_call,
            offset: self.offset,
            call_end_offset,
            is_at_end: false,
            retained_chunks: Vec::new(),
            has_count: false,
            reopened_file: None,
        })
    }

    async fn continue_call(
        self,
        mut read: UnfinishedRead,
        state: &MountState,
        file: &OpenFile,
    ) -> Result<Vec<Bytes>, Errno> {
        let mut chunks = std::mem::take(&mut read.retained_chunks);
        let (start_offset, end_offset) = (self.offset + get_total_length(&chunks), self.offset + self.length);
        let fetch_end_offset = end_offset.next_multiple_of(BLOCK_SIZE_BYTES).min(read.call_end_offset);
        if start_offset < fetch_end_offset && !read.is_at_end {
            let (length, call_bytes) = (fetch_end_offset - start_offset, read.call_end_offset - start_offset);
            let arguments = (start_offset..fetch_end_offset, start_offset..fetch_end_offset, call_bytes);
            let new_chunks =
                read_across_sessions(state, file, &mut read.reopened_file, read.has_count, arguments).await?;
            read.is_at_end = get_total_length(&new_chunks) < length;
            chunks.extend(new_chunks);
        }
        // The kernel ends the call after a short reply or at its length, and otherwise sends another request.
        let is_full = get_total_length(&chunks) >= self.length;
        (read.offset, read.retained_chunks) = (end_offset, split_off_chunks(&mut chunks, self.length));
        if is_full && end_offset < read.call_end_offset {
            read.has_count = true;
            file.split_reads.calls_by_thread_id.lock().insert(self.thread_id, read);
        }
        Ok(chunks)
    }
}

/// Leaves the first `length` bytes in `chunks`, and returns the others.
pub fn split_off_chunks(chunks: &mut [Bytes], mut length: u64) -> Vec<Bytes> {
    let split_chunk = |chunk: &mut Bytes| {
        let head_length = length.min(chunk.len() as u64);
        length -= head_length;
        Some(chunk.split_off(head_length as usize)).filter(|tail| !tail.is_empty())
    };
    chunks.iter_mut().filter_map(split_chunk).collect()
}

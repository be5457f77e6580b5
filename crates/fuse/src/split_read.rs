//! Reads that the kernel splits into several requests.
//!
//! Invariant: an inspected call reads each block from the client library once, so it returns one version of it. Any
//! other call ends with a short count if the block in which a full request has ended changes before the next request.

use std::collections::VecDeque;

use bytes::Bytes;
use epochfs_client::get_total_length;
use epochfs_types::BLOCK_SIZE_BYTES;
use fuser::Errno;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::caller::SystemCall;
use crate::convert_error;
use crate::data_call::DataCall;
use crate::mount_state::MountState;
use crate::open_file::OpenFile;
use crate::request_limit::RequestLimit;

/// Upper limit of the [`SplitBlock`]s of one descriptor.
const MAX_SPLIT_BLOCK_COUNT: usize = 256;

/// The calls on one descriptor that are between two requests.
#[derive(Default)]
pub struct SplitReads {
    calls_by_thread_id: Mutex<FxHashMap<u32, UnfinishedRead>>,
    /// The oldest is first. All threads outside the mount's PID namespace have the ID 0.
    split_blocks: Mutex<VecDeque<SplitBlock>>,
}

/// The version of a block in which a request of an unknown call has ended.
struct SplitBlock {
    thread_id: u32,
    /// The file offset of the next request.
    offset: u64,
    returned_bytes: Vec<u8>,
    remaining_bytes: Vec<u8>,
    was_refused: bool,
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
}

impl SplitBlock {
    /// Returns whether `chunks`, which start at `offset`, agree with this version up to the end of the block.
    fn has_same_remainder(&self, chunks: &[Bytes]) -> bool {
        let length = self.offset.next_multiple_of(BLOCK_SIZE_BYTES) - self.offset;
        self.remaining_bytes.starts_with(&Vec::from_iter(chunks.iter().flatten().copied().take(length as usize)))
    }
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
    pub async fn read(self, state: &MountState, file: &OpenFile, limit: RequestLimit) -> Result<Vec<Bytes>, Errno> {
        let unfinished_read = file.split_reads.calls_by_thread_id.lock().remove(&self.thread_id);
        let needs_inspection = unfinished_read.is_some() || limit.may_split_any_call(self.length);
        let system_call = needs_inspection.then(|| state.inspector.find_system_call(self.thread_id)).flatten();
        let read = match unfinished_read {
            Some(read) if Some(read.system_call) == system_call && read.offset == self.offset => Some(read),
            _ if let Some(system_call) = system_call => self.start_call(state, system_call).await,
            _ => None,
        };
        // A tail beyond the known size makes the bytes before it a hole.
        let end_offset = (self.offset + self.length).next_multiple_of(BLOCK_SIZE_BYTES);
        let end_offset = if end_offset > file.get_file().get_known_size() { u64::MAX } else { end_offset };
        let _permit = file.get_inode().retained_writes.begin_read(self.offset..end_offset).await;
        match read {
            Some(read) => self.continue_call(read, file).await,
            None => self.read_for_unknown_call(file, limit).await,
        }
    }

    /// Fails with `EINTR` if the request may be a new call, which needs the current version of its first block, and may
    /// also continue a call that has returned a part of another version.
    async fn read_for_unknown_call(self, file: &OpenFile, limit: RequestLimit) -> Result<Vec<Bytes>, Errno> {
        let Self { thread_id, offset, length } = self;
        let previous_block = {
            let mut blocks = file.split_reads.split_blocks.lock();
            let is_own =
                |block: &SplitBlock| block.thread_id == thread_id && (thread_id != 0 || block.offset == offset);
            blocks.iter().position(is_own).and_then(|index| blocks.remove(index)).filter(|block| block.offset == offset)
        };
        let repeated_length = previous_block.as_ref().map_or(0, |block| block.returned_bytes.len() as u64);
        let (start_offset, end_offset) = (offset - repeated_length, offset + length);
        let is_split = limit.may_split(length, 1) && !end_offset.is_multiple_of(BLOCK_SIZE_BYTES);
        let fetch_end_offset = if is_split { end_offset.next_multiple_of(BLOCK_SIZE_BYTES) } else { end_offset };
        let mut repeated_chunks =
            file.get_file().read(start_offset, fetch_end_offset - start_offset).await.map_err(convert_error)?;
        let mut chunks = split_off_chunks(&mut repeated_chunks, repeated_length);
        let remaining_chunks = split_off_chunks(&mut chunks, length);
        if let Some(block) = previous_block
            && repeated_chunks.concat() != block.returned_bytes
            && !block.has_same_remainder(&chunks)
        {
            // io_uring repeats the rest of a short read once.
            if !block.was_refused {
                file.split_reads.split_blocks.lock().push_back(SplitBlock { was_refused: true, ..block });
            }
            return Err(Errno::EINTR);
        }
        if is_split && get_total_length(&chunks) == length {
            let skipped_length = length.saturating_sub(end_offset % BLOCK_SIZE_BYTES);
            let returned_bytes = split_off_chunks(&mut chunks.clone(), skipped_length).concat();
            let mut blocks = file.split_reads.split_blocks.lock();
            if blocks.len() >= MAX_SPLIT_BLOCK_COUNT {
                blocks.pop_front();
            }
            let remaining_bytes = remaining_chunks.concat();
            blocks.push_back(SplitBlock {
                thread_id,
                offset: end_offset,
                returned_bytes,
                remaining_bytes,
                was_refused: false,
            });
        }
        Ok(chunks)
    }

    /// Returns `None` unless the length of the call is known.
    async fn start_call(self, state: &MountState, system_call: SystemCall) -> Option<UnfinishedRead> {
        let decode = move || DataCall::decode(self.thread_id, system_call, self.offset, false);
        let call = match state.inspector.try_permit_inspection(DataCall::may_read_memory(system_call, false)) {
            Some(_permit) => decode(),
            None => epochfs_runtime::run_blocking(decode).await,
        };
        let call = call.filter(|call| call.may_start_at(self.offset) && call.get_byte_count() >= self.length)?;
        let call_end_offset = self.offset + call.get_byte_count();
        Some(UnfinishedRead {
            system_call,
            offset: self.offset,
            call_end_offset,
            is_at_end: false,
            retained_chunks: Vec::new(),
        })
    }

    async fn continue_call(self, mut read: UnfinishedRead, file: &OpenFile) -> Result<Vec<Bytes>, Errno> {
        let mut chunks = std::mem::take(&mut read.retained_chunks);
        let (start_offset, end_offset) = (self.offset + get_total_length(&chunks), self.offset + self.length);
        let fetch_end_offset = end_offset.next_multiple_of(BLOCK_SIZE_BYTES).min(read.call_end_offset);
        if start_offset < fetch_end_offset && !read.is_at_end {
            let (length, call_bytes) = (fetch_end_offset - start_offset, read.call_end_offset - start_offset);
            let new_chunks =
                file.get_file().read_part(start_offset, length, call_bytes).await.map_err(convert_error)?;
            read.is_at_end = get_total_length(&new_chunks) < length;
            chunks.extend(new_chunks);
        }
        // The kernel ends the call after a short reply or at its length, and otherwise sends another request.
        let is_full = get_total_length(&chunks) >= self.length;
        (read.offset, read.retained_chunks) = (end_offset, split_off_chunks(&mut chunks, self.length));
        if is_full && end_offset < read.call_end_offset {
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

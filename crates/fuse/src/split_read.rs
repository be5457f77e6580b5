//! Reads that the kernel splits into several requests.
//!
//! Invariant: an inspected call reads each block from the client library once, so it returns one version of it.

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

/// The calls on one descriptor that are between two requests, by thread ID.
#[derive(Default)]
pub struct SplitReads(Mutex<FxHashMap<u32, UnfinishedRead>>);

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
        let unfinished_read = file.split_reads.0.lock().remove(&self.thread_id);
        let needs_inspection = unfinished_read.is_some() || limit.may_split_any_call(self.length);
        let system_call = needs_inspection.then(|| state.inspector.find_system_call(self.thread_id)).flatten();
        if system_call.is_some_and(SystemCall::is_asynchronous_io) {
            file.record_size_dependency();
        }
        let read = match unfinished_read {
            Some(read) if Some(read.system_call) == system_call && read.offset == self.offset => Some(read),
            _ if let Some(system_call) = system_call => self.start_call(state, system_call).await,
            _ => None,
        };
        match read {
            Some(read) => self.continue_call(read, file).await,
            None => file.get_file().read(self.offset, self.length).await.map_err(convert_error),
        }
    }

    /// Returns `None` unless the call is known to be longer than this request.
    async fn start_call(self, state: &MountState, system_call: SystemCall) -> Option<UnfinishedRead> {
        let decode = move || DataCall::decode(self.thread_id, system_call, self.offset, false);
        let call = match state.inspector.try_permit_inspection(DataCall::has_arguments_in_memory(system_call)) {
            Some(_permit) => decode(),
            None => epochfs_runtime::run_blocking(decode).await,
        };
        let call = call.filter(|call| call.may_start_at(self.offset) && call.get_byte_count() > self.length)?;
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
            file.split_reads.0.lock().insert(self.thread_id, read);
        }
        Ok(chunks)
    }
}

/// Leaves the first `length` bytes in `chunks`, and returns the others.
fn split_off_chunks(chunks: &mut [Bytes], mut length: u64) -> Vec<Bytes> {
    let split_chunk = |chunk: &mut Bytes| {
        let head_length = length.min(chunk.len() as u64);
        length -= head_length;
        Some(chunk.split_off(head_length as usize)).filter(|tail| !tail.is_empty())
    };
    chunks.iter_mut().filter_map(split_chunk).collect()
}

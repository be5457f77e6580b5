//! The handling of one FUSE write request. See `journal/write-calls.md`.

use std::sync::Arc;

use bytes::Bytes;
use epochfs_runtime::run_blocking;
use fuser::{Errno, OpenFlags, WriteFlags};

use crate::caller::is_thread_alive;
use crate::convert_error;
use crate::data_call::DataCall;
use crate::mount_state::MountState;
use crate::open_file::OpenFile;
use crate::request_limit::RequestLimit;
use crate::split_write::{PartialBlock, Progress, RequestPosition, concatenate_bytes};
use crate::write_ahead::WriteAhead;

pub struct WriteRequest {
    pub file: Arc<OpenFile>,
    pub offset: u64,
    pub thread_id: u32,
    pub write_flags: WriteFlags,
    pub open_flags: OpenFlags,
}

/// A request of a write call, as opposed to pages of a mapping.
#[derive(Clone)]
struct CallRequest {
    state: Arc<MountState>,
    file: Arc<OpenFile>,
    position: RequestPosition,
    end_offset: u64,
    write_flags: WriteFlags,
    open_flags: OpenFlags,
    limit: RequestLimit,
}

/// The work that remains of a request after its data was copied out of the FUSE thread's buffer.
enum RemainingWork {
    WritePages(Arc<OpenFile>, u64, Bytes),
    Plan(CallRequest, Option<Progress>, Vec<u8>),
    Execute(CallRequest, WritePlan),
    Reply(Result<(), Errno>),
}

struct WritePlan {
    /// The offset and the bytes to write first.
    chunk: (u64, Bytes),
    is_append: bool,
    /// Whether an earlier request may belong to the same call.
    may_continue_call: bool,
    rest: RestOfCall,
}

enum RestOfCall {
    Empty,
    InMemory(WriteAhead),
    Unknown(PartialBlock),
}

impl WriteRequest {
    /// Copies `data`, and returns the rest of the work.
    pub fn start_write(
        self,
        state: Arc<MountState>,
        data: &[u8],
        limit: RequestLimit,
    ) -> impl Future<Output = Result<(), Errno>> + use<> {
        let Self { file, offset, thread_id, write_flags, open_flags } = self;
        let work = if write_flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
            RemainingWork::WritePages(file, offset, Bytes::copy_from_slice(data))
        } else {
            let position =
                RequestPosition { thread_id, system_call: state.inspector.find_system_call(thread_id), offset };
            let end_offset = offset + data.len() as u64;
            CallRequest { state, file, position, end_offset, write_flags, open_flags, limit }.copy_data(data)
        };
        async move {
            match work {
                RemainingWork::WritePages(file, offset, pages) => {
                    file.get_file().write(offset, pages).await.map_err(convert_error)
                }
                RemainingWork::Plan(request, progress, data) => {
                    let plan = request.inspect_later(move |request| request.plan_write(progress, &data)).await?;
                    request.execute_plan(plan).await
                }
                RemainingWork::Execute(request, plan) => request.execute_plan(plan).await,
                RemainingWork::Reply(result) => result,
            }
        }
    }
}

impl CallRequest {
    fn copy_data(self, data: &[u8]) -> RemainingWork {
        let progress = match self.file.split_writes.take_progress(self.position) {
            Some(Progress::Failed(errno)) => return RemainingWork::Reply(Err(errno)),
            Some(Progress::WrittenAhead { written_end_offset, call_end_offset })
                if self.end_offset <= written_end_offset =>
            {
                self.record_written_ahead(written_end_offset, call_end_offset);
                return RemainingWork::Reply(Ok(()));
            }
            progress => progress,
        };
        let reads_memory = (self.position.system_call)
            .is_some_and(|call| DataCall::has_arguments_in_memory(call) || self.limit.may_split(data.len() as u64, 1));
        let Some(permit) = self.state.inspector.try_permit_inspection(reads_memory) else {
            return RemainingWork::Plan(self.clone(), progress, data.to_vec());
        };
        let plan = self.plan_write(progress, data);
        drop(permit);
        RemainingWork::Execute(self, plan)
    }

    /// Runs `inspect`, which reads the caller's memory, on a thread that may block.
    ///
    /// A killed caller gets its reply early, and another process can then have its ID. Its memory must not be written.
    async fn inspect_later<T: Send + 'static>(
        &self,
        inspect: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Result<T, Errno> {
        let request = self.clone();
        run_blocking(move || {
            let result = inspect(&request);
            let is_in_call =
                request.state.inspector.find_system_call(request.position.thread_id) == request.position.system_call;
            is_in_call.then_some(result).ok_or(Errno::EINTR)
        })
        .await
    }

    fn plan_write(&self, progress: Option<Progress>, data: &[u8]) -> WritePlan {
        let RequestPosition { thread_id, system_call, offset } = self.position;
        let has_append_flag = self.open_flags.0 & libc::O_APPEND != 0;
        let call = system_call.and_then(|call| DataCall::decode(thread_id, call, offset, has_append_flag));
        let is_append = call.as_ref().map_or(has_append_flag, |call| call.is_append(has_append_flag));
        let (chunk, rest) = match call.filter(|call| progress.is_none() && call.may_start_at(offset)) {
            Some(call) if call.get_byte_count() == data.len() as u64 => {
                ((offset, concatenate_bytes(&[], data)), RestOfCall::Empty)
            }
            Some(call) if call.starts_with_request(data, self.limit) => {
                let mut chunks = WriteAhead::new(call, offset..self.end_offset, is_append);
                (chunks.copy_chunk(data), RestOfCall::InMemory(chunks))
            }
            _ => return self.plan_single_request(progress, data, is_append),
        };
        WritePlan { chunk, is_append, may_continue_call: false, rest }
    }

    /// Plans a request of a call whose other bytes cannot be copied.
    fn plan_single_request(&self, progress: Option<Progress>, data: &[u8], is_append: bool) -> WritePlan {
        let (offset, may_split) = (self.position.offset, self.limit.may_split_any_call(data.len() as u64));
        let needs_counter = !is_append && (may_split || progress.is_some());
        let write_counter =
            needs_counter.then(|| self.state.inspector.read_write_counter(self.position.thread_id)).flatten();
        let (continued_block, written_length) = match progress {
            Some(Progress::Unknown(block)) if block.write_counter == write_counter => (Some(block), 0),
            // The kernel has read a page that the mount could not.
            Some(Progress::WrittenAhead { written_end_offset, .. }) => {
                (Some(PartialBlock::new(write_counter)), written_end_offset - offset)
            }
            _ => (None, 0),
        };
        let may_continue_call = continued_block.is_some();
        let mut block = continued_block.unwrap_or_else(|| PartialBlock::new(write_counter));
        let chunk = block.join_request(offset + written_length, &data[written_length as usize..]);
        let rest = if may_split { RestOfCall::Unknown(block) } else { RestOfCall::Empty };
        WritePlan { chunk, is_append, may_continue_call, rest }
    }

    async fn execute_plan(self, mut plan: WritePlan) -> Result<(), Errno> {
        let may_continue_call = plan.may_continue_call;
        let result = async {
            self.write_chunk(plan.chunk, plan.is_append).await?;
            if let RestOfCall::InMemory(chunks) = plan.rest {
                plan.rest = RestOfCall::InMemory(self.write_remaining_chunks(chunks, plan.is_append).await?);
            }
            self.finish_write(plan.is_append).await.map(|()| plan.rest)
        };
        match result.await {
            Ok(RestOfCall::Empty) => {}
            Ok(RestOfCall::InMemory(chunks)) => {
                self.record_written_ahead(chunks.get_offset(), chunks.get_call_end_offset());
            }
            Ok(RestOfCall::Unknown(block)) => self.record_progress(self.end_offset, Progress::Unknown(block)),
            Err(errno) => {
                if may_continue_call {
                    self.record_progress(self.position.offset, Progress::Failed(errno));
                }
                return Err(errno);
            }
        }
        Ok(())
    }

    async fn write_chunk(&self, (offset, data): (u64, Bytes), is_append: bool) -> Result<(), Errno> {
        let (file, range) = (self.file.get_file(), offset..offset + data.len() as u64);
        let result = if is_append { file.append(data).await.map(drop) } else { file.write(offset, data).await };
        self.state.drop_written_pages(&self.file, range).await;
        result.map_err(convert_error)
    }

    async fn write_remaining_chunks(&self, mut chunks: WriteAhead, is_append: bool) -> Result<WriteAhead, Errno> {
        while !chunks.is_finished() {
            let chunk;
            (chunk, chunks) = self.inspect_later(move |_| (chunks.copy_chunk(&[]), chunks)).await?;
            self.write_chunk(chunk, is_append).await?;
        }
        Ok(chunks)
    }

    async fn finish_write(&self, is_append: bool) -> Result<(), Errno> {
        let (file, kernel_size) = (self.file.get_file(), &self.file.get_inode().kernel_size);
        kernel_size.record_growth(self.end_offset);
        // The kernel computes the descriptor's offset after the next append from its size.
        if is_append && file.get_known_size() > self.end_offset {
            self.state.raise_kernel_size(file, kernel_size, file.get_known_size()).await;
        }
        if self.write_flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID) {
            self.state.clear_set_id_bits_of_file(&self.file).await?;
        }
        // With direct I/O, the kernel sends no FSYNC for `O_SYNC` and `O_DSYNC`.
        if self.open_flags.0 & libc::O_DSYNC != 0 {
            self.file.sync().await?;
        }
        Ok(())
    }

    fn record_written_ahead(&self, written_end_offset: u64, call_end_offset: u64) {
        self.file.get_inode().kernel_size.record_growth(self.end_offset);
        if self.end_offset < call_end_offset {
            self.record_progress(self.end_offset, Progress::WrittenAhead { written_end_offset, call_end_offset });
        }
    }

    fn record_progress(&self, next_offset: u64, progress: Progress) {
        let next_position = RequestPosition { offset: next_offset, ..self.position };
        self.file.split_writes.record_progress(next_position, progress, is_thread_alive);
    }
}

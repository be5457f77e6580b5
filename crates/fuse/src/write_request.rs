//! The handling of one FUSE write request. See `journal/write-calls.md`.

mod locked_request;
mod pipe_filling;
mod possible_append;
mod single_request;

use std::cell::LazyCell;
use std::sync::Arc;

use bytes::Bytes;
use epochfs_runtime::{Buffer, run_blocking};
use fuser::{Errno, OpenFlags, WriteFlags};

use crate::append_offsets::InodeLockGuard;
use crate::caller::{SystemCall, is_thread_alive};
use crate::data_call::{DataCall, Direction};
use crate::io_uring::DirectRequest;
use crate::mount_state::MountState;
use crate::open_file::OpenFile;
use crate::request_limit::RequestLimit;
use crate::split_write::{PartialBlock, Progress, RequestPosition};
use crate::write_ahead::WriteAhead;
use crate::write_counter::RequestRole;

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
    /// Whether an earlier request may belong to the same call.
    may_continue_call: bool,
    previous_block: Option<PartialBlock>,
    /// Whether the kernel can have had the request's offset as its size when the call started.
    is_at_kernel_size: bool,
}

/// The work that remains of a request after its data was copied out of the FUSE thread's buffer.
enum RemainingWork {
    WritePages(Arc<OpenFile>, Bytes),
    Plan(CallRequest, Vec<u8>),
    Execute(CallRequest, WritePlan),
    /// The end offset of the bytes that the reply counts.
    Reply(Result<u64, Errno>),
}

struct WritePlan {
    /// The bytes to write first, from the request's offset on.
    data: Bytes,
    is_append: bool,
    rest: RestOfCall,
}

enum RestOfCall {
    Empty,
    InMemory(WriteAhead),
    Unknown(RequestRole),
}

impl WriteRequest {
    /// Copies `data`, and returns the rest of the work, whose result is the number of written bytes.
    pub fn start_write(
        self,
        state: Arc<MountState>,
        data: &[u8],
        limit: RequestLimit,
    ) -> impl Future<Output = Result<u32, Errno>> + use<> {
        let Self { file, offset, thread_id, write_flags, open_flags } = self;
        let request = DirectRequest {
            direction: Direction::Write,
            thread_id,
            offset,
            length: data.len() as u64,
            open_flags,
            limit,
        };
        let call_context = (!write_flags.contains(WriteFlags::FUSE_WRITE_CACHE)).then(|| (state.clone(), file.clone()));
        let is_at_kernel_size = file.get_inode().is_possible_append_offset(offset, file.get_file().get_known_size());
        let lock_guard = call_context.is_some().then(|| InodeLockGuard::new(file.get_inode().clone()));
        let work = if call_context.is_none() {
            RemainingWork::WritePages(file, Bytes::copy_from_slice(data))
        } else {
            let position =
                RequestPosition { thread_id, system_call: state.inspector.find_system_call(thread_id), offset };
            let end_offset = offset + data.len() as u64;
            CallRequest {
                state,
                file,
                position,
                end_offset,
                write_flags,
                open_flags,
                limit,
                may_continue_call: false,
                previous_block: None,
                is_at_kernel_size,
            }
            .copy_data(data)
        };
        let write = async move {
            let end_offset = match work {
                RemainingWork::WritePages(file, pages) => {
                    // The request names the thread that has started the writeback, but has other processes' stores too.
                    let _change_guard = epochfs_client::prevent_withdrawal();
                    let end_offset = offset + pages.len() as u64;
                    file.write_pages(offset, pages).await.map(|()| end_offset)
                }
                RemainingWork::Plan(request, data) => {
                    let plan = request.inspect_later(move |request| request.plan_write(&data)).await?;
                    request.execute_plan(plan).await
                }
                RemainingWork::Execute(request, plan) => request.execute_plan(plan).await,
                RemainingWork::Reply(result) => result,
            };
            Ok((end_offset? - offset) as u32)
        };
        async move {
            let _lock_guard = lock_guard;
            match call_context {
                Some((state, file)) => request.run_guarded(&state, &file, write, |count| (*count).into()).await,
                None => write.await,
            }
        }
    }
}

impl CallRequest {
    fn copy_data(mut self, data: &[u8]) -> RemainingWork {
        match self.file.split_writes.take_progress(self.position) {
            Some(Progress::Failed(errno)) => return RemainingWork::Reply(Err(errno)),
            // The count is short if the kernel has read a page that the mount could not.
            Some(Progress::WrittenAhead { written_end_offset, call_end_offset })
                if self.position.offset < written_end_offset =>
            {
                self.end_offset = self.end_offset.min(written_end_offset);
                self.record_written_ahead(written_end_offset, call_end_offset);
                return RemainingWork::Reply(Ok(self.end_offset));
            }
            Some(Progress::Spliced(block)) => self.previous_block = Some(block),
            progress => self.may_continue_call = progress.is_some(),
        }
        let reads_memory =
            (self.position.system_call).is_some_and(|call| DataCall::may_read_memory(call, self.is_full()));
        let Some(permit) = self.state.inspector.try_permit_inspection(reads_memory) else {
            return RemainingWork::Plan(self.clone(), data.to_vec());
        };
        let plan = self.plan_write(data);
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

    fn plan_write(&self, data: &[u8]) -> WritePlan {
        let (RequestPosition { thread_id, system_call, offset }, length) = (self.position, data.len() as u64);
        let has_append_flag = self.open_flags.0 & libc::O_APPEND != 0;
        let call =
            system_call.and_then(|call| DataCall::decode(thread_id, call, Direction::Write, offset, has_append_flag));
        // A call on another file that has the request's length and kind leads to the same plan.
        let call = call.filter(|call| {
            (call.get_byte_count() == length && !self.is_full() && call.is_append(has_append_flag) == has_append_flag)
                || call.uses_file(self.file.get_file().get_inode())
        });
        let counted_role = LazyCell::new(|| self.state.write_counters.record_request(thread_id, length));
        let is_append = call.as_ref().map_or(has_append_flag, |call| call.is_append(has_append_flag));
        let rest = match call.filter(|call| !self.may_continue_call && call.may_start_at(offset)) {
            Some(call) if call.get_byte_count() == length => RestOfCall::Empty,
            Some(call)
                if call.starts_with_request(data, self.limit)
                    && let Some(size_limit) = call.get_file_size_limit()
                    // The thread's finished call is still shown while the kernel issues an io_uring operation.
                    && counted_role.may_start_call_of(call.get_byte_count().min(size_limit.saturating_sub(offset))) =>
            {
                let mut chunks = WriteAhead::new(call, offset..self.end_offset, size_limit, is_append);
                return WritePlan { data: chunks.copy_chunk(data).1, is_append, rest: RestOfCall::InMemory(chunks) };
            }
            _ => {
                let mut role = *counted_role;
                role.ends_call |= !self.limit.may_split_any_call(length)
                    || (system_call.is_some_and(SystemCall::is_splice) && !self.is_full());
                RestOfCall::Unknown(role)
            }
        };
        let mut buffer = Buffer::allocate(data.len());
        buffer.copy_from_slice(data);
        WritePlan { data: buffer.into_bytes(), is_append, rest }
    }

    /// Returns the end offset of the bytes that the reply counts.
    async fn execute_plan(self, plan: WritePlan) -> Result<u64, Errno> {
        self.write_planned_bytes(plan).await.inspect_err(|errno| {
            self.file.get_inode().truncation_notices.discard_notices();
            if self.may_continue_call {
                self.record_progress(self.position.offset, Progress::Failed(*errno));
            }
        })
    }

    async fn write_planned_bytes(&self, WritePlan { data, is_append, rest }: WritePlan) -> Result<u64, Errno> {
        let mut chunks = match rest {
            RestOfCall::Empty => None,
            RestOfCall::InMemory(chunks) => Some(chunks),
            RestOfCall::Unknown(role) => {
                let prefix = self.get_block_prefix();
                let last_block = role.ends_call.then(|| self.copy_last_block(&prefix, &data)).flatten();
                let is_filling = role.ends_call && (last_block.is_some() || !prefix.is_empty()) && !is_append;
                let write = async {
                    match is_filling {
                        true => self.write_filling(prefix, data, last_block.as_ref()).await,
                        false => self.write_single_request(prefix, data, is_append, role).await,
                    }
                };
                let range = self.position.offset..self.end_offset;
                let result = self.state.run_direct_change(&self.file, range, is_append, write).await;
                if result.map_or_else(|errno| errno == Errno::EINTR, |end_offset| end_offset < self.end_offset) {
                    self.prepare_repetition().await;
                }
                if result == Err(Errno::EINTR) && self.is_at_kernel_size {
                    // The kernel's size can include a lost write.
                    self.state.lower_size_unless_changing(&self.file).await;
                }
                let end_offset = result?;
                self.prepare_continuation().await;
                self.finish_write(end_offset, is_append).await?;
                if let Some(block) = last_block {
                    self.record_progress(end_offset, Progress::Spliced(block));
                } else if !role.ends_call && end_offset == self.end_offset {
                    self.record_progress(end_offset, Progress::Unknown);
                }
                return Ok(end_offset);
            }
        };
        self.end_other_calls();
        self.write_chunk((self.position.offset, data), is_append).await?;
        while let Some(mut rest) = chunks.take_if(|chunks| !chunks.is_finished()) {
            let chunk;
            (chunk, chunks) = self.inspect_later(move |_| (rest.copy_chunk(&[]), Some(rest))).await?;
            self.write_chunk(chunk, is_append).await?;
        }
        self.finish_write(self.end_offset, is_append).await?;
        if let Some(chunks) = chunks {
            self.record_written_ahead(chunks.get_offset(), chunks.get_call_end_offset());
        }
        Ok(self.end_offset)
    }

    /// Starts to write the tails of the other calls. This one holds the kernel's inode lock exclusively.
    fn end_other_calls(&self) {
        self.file.get_inode().retained_writes.end_calls(|_| true);
    }

    async fn write_chunk(&self, (offset, data): (u64, Bytes), is_append: bool) -> Result<(), Errno> {
        let range = offset..offset + data.len() as u64;
        let write = async {
            let _permit = self.file.get_inode().retained_writes.begin_write(range.clone(), false).await;
            self.file.write_or_append(offset, vec![data], is_append).await.map(|()| range.end)
        };
        self.state.run_direct_change(&self.file, range.clone(), is_append, write).await.map(drop)
    }

    /// Returns whether a call with a single buffer can continue after this request.
    fn is_full(&self) -> bool {
        self.limit.may_split(self.end_offset - self.position.offset, 1)
    }

    /// With direct I/O, the kernel sends no FSYNC for `O_SYNC` and `O_DSYNC`.
    fn is_synchronous(&self) -> bool {
        self.open_flags.0 & libc::O_DSYNC != 0
    }

    async fn finish_write(&self, end_offset: u64, is_append: bool) -> Result<(), Errno> {
        let (file, kernel_size) = (self.file.get_file(), &self.file.get_inode().kernel_size);
        kernel_size.record_growth(end_offset);
        // The kernel computes the descriptor's offset after the next append from its size.
        if is_append && file.get_known_size() > end_offset {
            self.state.raise_kernel_size(file, kernel_size, file.get_known_size()).await;
        }
        if self.write_flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID) {
            self.state.clear_set_id_bits_of_file(&self.file).await?;
        }
        if self.is_synchronous() {
            // The save of a shared file waits for other mounts, whose saves can wait for a page behind the tail.
            let writes = &self.file.get_inode().retained_writes;
            let _token = (!writes.has_range_lock(self.file.get_handle())).then(|| writes.suspend_timeouts());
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

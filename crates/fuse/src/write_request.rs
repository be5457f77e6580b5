//! The handling of one FUSE write request.

use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, OpenFlags, WriteFlags};

use crate::caller::SystemCall;
use crate::data_call::DataCall;
use crate::mount_state::MountState;
use crate::open_file::OpenFile;
use crate::request_limit::RequestLimit;
use crate::write_joiner::{JoinedPiece, JoinedWrite, Piece, UnfinishedCall, join_piece};

#[derive(Clone)]
pub struct WriteRequest {
    pub file: Arc<OpenFile>,
    pub offset: u64,
    pub thread_id: u32,
    pub write_flags: WriteFlags,
    pub open_flags: OpenFlags,
}

/// A request's data, after it was copied out of the FUSE thread's buffer.
enum CopiedData {
    /// Pages of a mapping, which belong to no call.
    Pages(Bytes),
    Joined(Piece, JoinedPiece),
    Uninspected(Option<SystemCall>, Vec<u8>),
}

/// The position of a request in its call.
struct Inspection {
    piece: Piece,
    continued_call: Option<UnfinishedCall>,
    remaining_byte_count: u64,
}

impl Inspection {
    fn join_data(self, data: &[u8]) -> (Piece, JoinedPiece) {
        (self.piece, join_piece(self.continued_call, self.piece, data, self.remaining_byte_count))
    }
}

impl WriteRequest {
    /// Copies `data`, and returns the rest of the work.
    pub fn start_write(
        self,
        state: Arc<MountState>,
        data: &[u8],
        limit: RequestLimit,
    ) -> impl Future<Output = Result<(), Errno>> + use<> {
        let end_offset = self.offset + data.len() as u64;
        let copied_data = self.copy_data(&state, data, limit);
        async move {
            let (piece, joined) = match copied_data {
                CopiedData::Pages(pages) => {
                    return self.file.apply_write(JoinedWrite { offset: Some(self.offset), chunks: vec![pages] }).await;
                }
                CopiedData::Joined(piece, joined) => (piece, joined),
                CopiedData::Uninspected(system_call, data) => {
                    let request = self.clone();
                    let join = move || request.inspect_call(system_call, data.len() as u64, limit).join_data(&data);
                    epochfs_runtime::run_blocking(join).await
                }
            };
            self.apply_piece(&state, piece, joined, end_offset).await
        }
    }

    fn copy_data(&self, state: &MountState, data: &[u8], limit: RequestLimit) -> CopiedData {
        if self.write_flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
            return CopiedData::Pages(Bytes::copy_from_slice(data));
        }
        let (system_call, length) = (state.inspector.find_system_call(self.thread_id), data.len() as u64);
        let reads_memory =
            system_call.is_some_and(|call| DataCall::has_arguments_in_memory(call) || limit.may_split(length, 1));
        let Some(permit) = state.inspector.try_permit_inspection(reads_memory) else {
            return CopiedData::Uninspected(system_call, data.to_vec());
        };
        let inspection = self.inspect_call(system_call, length, limit);
        drop(permit);
        let (piece, joined) = inspection.join_data(data);
        CopiedData::Joined(piece, joined)
    }

    fn inspect_call(&self, system_call: Option<SystemCall>, length: u64, limit: RequestLimit) -> Inspection {
        let call = system_call.and_then(|system_call| DataCall::decode(self.thread_id, system_call, self.offset));
        let has_append_flag = self.open_flags.0 & libc::O_APPEND != 0;
        let is_append = call.as_ref().map_or(has_append_flag, |call| call.is_append(has_append_flag));
        let piece = Piece { thread_id: self.thread_id, call: system_call, offset: self.offset, is_append };
        let continued_call = self.file.get_inode().take_continued_call(&piece);
        let received_byte_count = continued_call.as_ref().map_or(0, UnfinishedCall::get_received_byte_count) + length;
        let remaining_byte_count = call
            .filter(|call| call.may_start_at(self.offset + length - received_byte_count))
            .filter(|call| limit.may_split(length, call.get_segment_count()))
            .map_or(0, |call| call.count_remaining_write_bytes(received_byte_count, self.offset + length));
        Inspection { piece, continued_call, remaining_byte_count }
    }

    async fn apply_piece(
        &self,
        state: &MountState,
        piece: Piece,
        joined: JoinedPiece,
        end_offset: u64,
    ) -> Result<(), Errno> {
        let (is_last_piece, file, inode) =
            (joined.unfinished_call.is_none(), self.file.get_file(), self.file.get_inode());
        inode.apply_piece(&self.file, piece, joined, &state.inspector).await?;
        inode.kernel_size.record_growth(end_offset);
        // The kernel computes the descriptor's offset after the next append from its size.
        if piece.is_append && is_last_piece && file.get_known_size() > end_offset {
            state.raise_kernel_size(file, &inode.kernel_size, file.get_known_size()).await;
        }
        if self.write_flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID) {
            state.clear_set_id_bits_of_file(&self.file).await?;
        }
        // With direct I/O, the kernel sends no FSYNC for `O_SYNC` and `O_DSYNC`.
        if self.open_flags.0 & libc::O_DSYNC != 0 && is_last_piece {
            inode.complete_returned_calls(&state.inspector, self.thread_id).await;
            self.file.sync().await?;
        }
        Ok(())
    }
}

//! The handling of one FUSE write request.

use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, OpenFlags, WriteFlags};

use crate::caller::{WouldBlock, WriteCall};
use crate::mount_state::MountState;
use crate::open_file::OpenFile;
use crate::write_joiner::{JoinedPiece, JoinedWrite, Piece, RequestLimit};

pub struct WriteRequest {
    pub file: Arc<OpenFile>,
    pub offset: u64,
    pub thread_id: u32,
    pub write_flags: WriteFlags,
    pub open_flags: OpenFlags,
}

/// A request's data, after it was copied out of the FUSE thread's buffer.
#[expect(clippy::large_enum_variant, reason = "boxing would add an allocation to every write")]
enum CopiedData {
    /// Pages of a mapping, which belong to no call.
    Pages(Bytes),
    Joined(Piece, JoinedPiece),
    Uninspected(Vec<u8>),
}

impl WriteRequest {
    /// Copies `data`, and returns the rest of the work.
    pub fn start_write(
        self,
        state: Arc<MountState>,
        data: &[u8],
        limit: RequestLimit,
    ) -> impl Future<Output = Result<(), Errno>> + use<> {
        let copied_data = self.copy_data(&state, data, limit);
        async move {
            let (piece, joined) = match copied_data {
                CopiedData::Pages(pages) => {
                    return self.file.apply_write(JoinedWrite { offset: Some(self.offset), chunks: vec![pages] }).await;
                }
                CopiedData::Joined(piece, joined) => (piece, joined),
                CopiedData::Uninspected(data) => {
                    let (state, thread_id) = (state.clone(), self.thread_id);
                    let call = epochfs_runtime::run_blocking(move || state.inspector.find_write_call(thread_id)).await;
                    self.join_piece(call, &data, limit)
                }
            };
            self.apply_piece(&state, piece, joined).await
        }
    }

    fn copy_data(&self, state: &MountState, data: &[u8], limit: RequestLimit) -> CopiedData {
        if self.write_flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
            return CopiedData::Pages(Bytes::copy_from_slice(data));
        }
        let needs_inspection = limit.may_split_any_call(data.len() as u64);
        match if needs_inspection { state.inspector.try_find_write_call(self.thread_id) } else { Ok(None) } {
            Ok(call) => {
                let (piece, joined) = self.join_piece(call, data, limit);
                CopiedData::Joined(piece, joined)
            }
            Err(WouldBlock) => CopiedData::Uninspected(data.to_vec()),
        }
    }

    fn join_piece(&self, call: Option<WriteCall>, data: &[u8], limit: RequestLimit) -> (Piece, JoinedPiece) {
        let is_append = self.open_flags.0 & libc::O_APPEND != 0;
        let piece = Piece { thread_id: self.thread_id, call, offset: self.offset, is_append };
        (piece, self.file.get_inode().join_piece(piece, data, limit))
    }

    async fn apply_piece(&self, state: &MountState, piece: Piece, joined: JoinedPiece) -> Result<(), Errno> {
        let may_be_last_piece = joined.unfinished_call.is_none() || piece.call.is_none();
        let inode = self.file.get_inode();
        inode.apply_piece(&self.file, piece, joined, &state.inspector).await?;
        if self.write_flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID) {
            state.clear_set_id_bits_of_file(&self.file).await?;
        }
        // With direct I/O, the kernel sends no FSYNC for `O_SYNC` and `O_DSYNC`.
        if self.open_flags.0 & libc::O_DSYNC != 0 && may_be_last_piece {
            inode.complete_returned_calls(&state.inspector, self.thread_id).await;
            self.file.sync().await?;
        }
        Ok(())
    }
}

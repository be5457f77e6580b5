//! Completes the block in which a request ends with the following bytes of the caller's memory.
//!
//! The block is then written at once, so it needs no protection, and a call that ends early leaves it whole.

use bytes::Bytes;
use epochfs_runtime::run_blocking;
use epochfs_types::BLOCK_SIZE_BYTES;

use super::CallRequest;
use super::call_role::CallRole;
use crate::caller::read_file_size_limit;
use crate::split_calls::BlockState;

/// This many of a request's last bytes must equal the caller's memory. Otherwise it belongs to another call.
const COMPARED_BYTES: usize = 256;
/// The kernel shortens a call one byte before these offsets: the first without `O_LARGEFILE`, and the second always.
const SIZE_LIMIT_OFFSETS: [u64; 2] = [1 << 31, 1 << 63];

/// How the bytes to write differ from those of a request.
#[derive(Default)]
pub(super) struct Completion {
    /// Number of the request's first bytes that an earlier request has written.
    pub skipped_bytes: usize,
    /// The call's bytes between the end of the request and that of its block, if they have been read for this request.
    pub suffix: Bytes,
    /// The end of the call's written bytes after this request, if they include all of its bytes in the last block.
    pub end_offset: Option<u64>,
}

impl CallRequest {
    /// `previous_block` is the state of the request's first block, if the request may continue a call.
    pub(super) async fn complete_block(
        &self,
        role: &CallRole,
        data: &Bytes,
        previous_block: Option<&BlockState>,
    ) -> Completion {
        let (offset, end_offset) = (self.position.offset, self.end_offset);
        let has_unfinished_block = role.may_continue && !end_offset.is_multiple_of(BLOCK_SIZE_BYTES);
        let written_end_offset = match previous_block {
            // A page fault can wait for another mount that waits for the protection.
            Some(BlockState::Protected(_)) => return Completion::default(),
            Some(BlockState::WrittenUpTo(written_end_offset)) => *written_end_offset,
            _ => offset,
        };
        let call =
            role.call.clone().filter(|_| !role.is_append && (has_unfinished_block || written_end_offset > offset));
        let inode_id = self.file.get_file().get_inode();
        let Some((index, call)) = call.and_then(|call| Some((call.find_index(inode_id, offset)?, call))) else {
            return Completion::default();
        };
        let written_end_offset = if index > 0 { written_end_offset } else { offset };
        let skipped_bytes = (written_end_offset.min(end_offset) - offset) as usize;
        let mut completion = Completion { skipped_bytes, ..Completion::default() };
        let block_end_offset = end_offset.next_multiple_of(BLOCK_SIZE_BYTES);
        if written_end_offset >= end_offset {
            completion.end_offset = Some(written_end_offset);
        } else if has_unfinished_block && !SIZE_LIMIT_OFFSETS.contains(&block_end_offset) {
            let (thread_id, compared_data) =
                (self.position.thread_id, data.slice(data.len().saturating_sub(COMPARED_BYTES)..));
            let start_index = index + (data.len() - compared_data.len()) as u64;
            let read_suffix = move || {
                let suffix_bytes = block_end_offset.min(read_file_size_limit(thread_id)?).checked_sub(end_offset)?;
                let bytes = Bytes::from(call.read_bytes(start_index, compared_data.len() + suffix_bytes as usize)?);
                bytes.starts_with(&compared_data).then(|| bytes.slice(compared_data.len()..))
            };
            // The caller's buffer can be a mapping of a file of this mount.
            if let Some(suffix) = run_blocking(read_suffix).await {
                (completion.end_offset, completion.suffix) = (Some(end_offset + suffix.len() as u64), suffix);
            }
        }
        completion
    }
}

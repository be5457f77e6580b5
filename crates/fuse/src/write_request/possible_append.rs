//! Keeps an `RWF_APPEND` that the mount cannot see from replacing other mounts' data.
//!
//! FUSE passes such a call on as a plain write at the kernel's size, which can lack those mounts' writes. A request at
//! that offset therefore replaces no data. Its call can be repeated once the kernel has the current size.

use bytes::Bytes;
use epochfs_client::get_total_length;
use epochfs_runtime::run_blocking;
use fuser::Errno;
use parking_lot::Mutex;

use super::CallRequest;
use crate::caller::SystemCall;
use crate::convert_error;
use crate::io_uring::submissions::has_only_plain_writes;
use crate::split_read::split_off_chunks;

/// The file's end after an inode's last uninspected write, if that may have been an append.
#[derive(Default)]
pub struct LastPossibleAppend(Mutex<Option<u64>>);

impl CallRequest {
    /// Returns whether the kernel may have taken the request's offset from its size of a shared file.
    ///
    /// If it `continues_block`, it is an append only if its predecessor was one. A refusal would leave half a block.
    pub(super) fn may_be_hidden_append(&self, continues_block: bool) -> bool {
        let (file, inode, offset) = (self.file.get_file(), self.file.get_inode(), self.position.offset);
        let (lower_bound, upper_bound) = (inode.kernel_size.get_lower_bound(), inode.kernel_size.get_upper_bound());
        let last_end_offset = inode.last_possible_append.0.lock().take();
        // Another mount's save can raise the size after the kernel has chosen the offset.
        let is_former_size = last_end_offset.is_some_and(|end| (end.min(lower_bound)..upper_bound).contains(&offset));
        (offset == lower_bound || offset == upper_bound || is_former_size)
            && (!continues_block || last_end_offset.is_some())
            && !file.is_cacheable()
            && file.has_conditional_writes()
            && !self.position.system_call.is_some_and(SystemCall::is_splice)
    }

    /// Writes `chunks` of this request at `offset`, and returns the end offset of the request's written bytes.
    ///
    /// With `may_append`, it ends before data that it would replace, or fails with `EINTR` if that leaves no bytes.
    pub(super) async fn write_part(&self, offset: u64, mut chunks: Vec<Bytes>, may_append: bool) -> Result<u64, Errno> {
        let (file, end_offset) = (self.file.get_file(), offset + get_total_length(&chunks));
        let mut written_end_offset = offset;
        if may_append && offset < end_offset {
            self.file.check_lost_tails()?;
            written_end_offset = file.write_into_hole(offset, chunks.clone()).await.map_err(convert_error)?;
            let is_complete = written_end_offset == end_offset;
            *self.file.get_inode().last_possible_append.0.lock() = is_complete.then_some(end_offset);
            if is_complete {
                return Ok(end_offset);
            }
            if !self.is_plain_io_uring_write().await
                && let size = file.get_size().await.map_err(convert_error)?
                // Stored bytes beyond the size are remnants of lost writes.
                && size > written_end_offset
            {
                // The repetition of an append has at least this offset, and that of a plain write a lower one.
                *self.file.get_inode().last_possible_append.0.lock() = Some(size);
                return Some(written_end_offset).filter(|end| *end > self.position.offset).ok_or(Errno::EINTR);
            }
        }
        let chunks = split_off_chunks(&mut chunks, written_end_offset - offset);
        self.file.write_or_append(written_end_offset, chunks, false).await.map(|()| end_offset)
    }

    async fn is_plain_io_uring_write(&self) -> bool {
        let (thread_id, inode_id) = (self.position.thread_id, self.file.get_file().get_inode());
        self.position.system_call.is_some_and(|call| call.number == libc::SYS_io_uring_enter)
            && run_blocking(move || has_only_plain_writes(thread_id, inode_id)).await
    }

    /// Gives the kernel the size that a refused request has found. No page range may be locked.
    pub(super) async fn prepare_repetition(&self) {
        let (file, kernel_size) = (self.file.get_file(), &self.file.get_inode().kernel_size);
        self.state.raise_kernel_size(file, kernel_size, file.get_known_size()).await;
    }
}

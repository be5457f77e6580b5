//! Writes a request of an unknown call to a shared file, if the request ends inside a block.
//!
//! All bytes are written before the reply, so the call has taken effect when it returns. Until the call has completed the
//! block or has ended, a lock on the storage servers keeps other mounts out of it.
//!
//! Invariant: a call never waits for a lock while it holds one.

use std::sync::Arc;

use bytes::Bytes;
use epochfs_client::RangeLock;
use epochfs_types::{BLOCK_SIZE_BYTES, MAX_EXTENT_BYTES, MAX_FILE_SIZE_BYTES};
use fuser::Errno;

use super::CallRequest;
use crate::convert_error;
use crate::retained_writes::{Tail, TailGuard};

impl CallRequest {
    /// Returns the end offset of the bytes that the reply counts.
    ///
    /// `data` ends with the request. `tail` describes the block in which it ends, if it may have a successor. `previous`
    /// is the locked block that it continues.
    pub(super) async fn write_with_range_lock(
        &self,
        data: Bytes,
        previous: Option<(TailGuard, Arc<RangeLock>)>,
        tail: Option<Tail>,
        may_append: bool,
    ) -> Result<u64, Errno> {
        let (writes, file) = (&self.file.get_inode().retained_writes, self.file.get_file());
        let (request_offset, end_offset) = (self.end_offset - data.len() as u64, self.end_offset);
        let write_range = async |start: u64, end: u64| {
            let part = data.slice((start - request_offset) as usize..(end - request_offset) as usize);
            self.write_part(start, vec![part], may_append).await
        };
        let mut offset = request_offset;
        if let Some((guard, lock)) = previous {
            // The previous tail still excludes this mount's other calls.
            let block_end_offset = end_offset.min(offset.next_multiple_of(BLOCK_SIZE_BYTES));
            writes.wait_for_tails_with_timeout(&(offset..block_end_offset)).await;
            offset = write_range(offset, block_end_offset).await?;
            if offset == end_offset {
                if let Some(tail) = tail {
                    self.retain_locked_tail(Some(guard), tail, lock);
                }
                return Ok(end_offset);
            }
        }
        let block_end_offset = end_offset.next_multiple_of(BLOCK_SIZE_BYTES).min(MAX_FILE_SIZE_BYTES);
        let lock_offset = match tail {
            Some(_) => (file.get_layout().get_stripe_range(end_offset - 1).start)
                .max(block_end_offset.saturating_sub(MAX_EXTENT_BYTES).next_multiple_of(BLOCK_SIZE_BYTES))
                .max(offset),
            None => end_offset,
        };
        if offset < lock_offset {
            let _permit = writes.begin_write(offset..lock_offset, false).await;
            offset = write_range(offset, lock_offset).await?;
        }
        let Some(tail) = tail.filter(|_| offset == lock_offset) else { return Ok(offset) };
        let _permit = writes.begin_write(offset..end_offset, true).await;
        let lock = file.lock_stored_range(offset..block_end_offset).await.map_err(convert_error)?;
        offset = write_range(offset, end_offset).await?;
        if offset == end_offset {
            self.retain_locked_tail(None, tail, Arc::new(lock));
        }
        Ok(offset)
    }

    fn retain_locked_tail(&self, guard: Option<TailGuard>, tail: Tail, lock: Arc<RangeLock>) {
        let guard = guard.unwrap_or_else(|| TailGuard::new(self.file.clone(), self.state.page_cache.clone()));
        let tail_id = guard.get_id();
        self.file.get_inode().retained_writes.retain_tail(guard, Tail { range_lock: Some(lock), ..tail });
        match self.read_call_index() {
            Some(call_index) => drop(epochfs_runtime::spawn(self.clone().end_tail_after_call(tail_id, call_index))),
            None => self.state.start_call_barrier(&self.file),
        }
    }
}

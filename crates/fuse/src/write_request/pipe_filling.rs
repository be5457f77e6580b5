//! Keeps the blocks of a `sendfile` whole. The kernel makes a separate write of each filling of its internal pipe.
//!
//! It releases the inode lock between them, so no call barrier shows the end of the call. Each filling is therefore
//! written at once, and the next one of the same call writes the first part of its block again. Under an exclusive
//! lease or a range lock, reads wait for that block meanwhile, unless another write on this mount intervenes.

use std::time::Duration;

use bytes::Bytes;
use epochfs_runtime::run_blocking;
use epochfs_types::BLOCK_SIZE_BYTES;
use fuser::Errno;
use procfs::process::Process;

use super::CallRequest;
use crate::retained_writes::{Tail, TailGuard, WritePosition};
use crate::split_write::PartialBlock;

/// The capacity of the kernel's pipe. A filling with fewer pages has reached the end of the source or of the call.
const PIPE_PAGE_COUNT: u64 = 16;
const CALL_CHECK_INTERVAL: Duration = Duration::from_millis(1);
/// Reads wait for at most this many checks, because the next filling can wait for its source.
const MAX_CALL_CHECK_COUNT: u32 = 2000;

impl CallRequest {
    /// Returns the bytes that this call has written to the block in which the request starts.
    pub(super) fn get_block_prefix(&self) -> Bytes {
        let block = self.previous_block.as_ref().filter(|block| Some(block.call_index) == self.read_call_index());
        block.map(|block| block.data.clone()).unwrap_or_default()
    }

    /// Returns the block in which `data` ends, if another filling can continue it. `prefix` precedes `data`.
    pub(super) fn copy_last_block(&self, prefix: &[u8], data: &[u8]) -> Option<PartialBlock> {
        let length = Some((self.end_offset % BLOCK_SIZE_BYTES) as usize).filter(|length| *length > 0)?;
        let call_index = self.read_call_index()?;
        let data = match data.len().checked_sub(length) {
            Some(start_index) => data[start_index..].to_vec(),
            None => [prefix, data].concat(),
        };
        Some(PartialBlock { call_index, data: data.into() })
    }

    /// Writes a filling after its `prefix`, and excludes reads from its `last_block` until the next filling or the end.
    pub(super) async fn write_filling(
        &self,
        prefix: Bytes,
        data: Bytes,
        last_block: Option<&PartialBlock>,
    ) -> Result<u64, Errno> {
        let (writes, file) = (&self.file.get_inode().retained_writes, self.file.get_file());
        let (offset, end_offset, thread_id) = (self.position.offset, self.end_offset, self.position.thread_id);
        let position = WritePosition { handle: self.file.get_handle(), thread_id, offset, is_append: false };
        // The prefix completes the block also if its exclusion has ended.
        let mut previous_tail = writes.take_tail(position).ok().flatten();
        self.end_other_calls();
        let write_offset = offset - prefix.len() as u64;
        let start_offset = if previous_tail.is_some() { offset } else { write_offset };
        let last_block = last_block.filter(|_| data.len() as u64 > (PIPE_PAGE_COUNT - 1) * self.limit.page_size_bytes);
        let lease_hold = last_block.and_then(|_| file.hold_exclusive_lease());
        // Like the tail of any call, it ends with another write on this mount.
        let tail = last_block.map(|_| Tail {
            start_offset: end_offset - end_offset % BLOCK_SIZE_BYTES,
            next: WritePosition { offset: end_offset, ..position },
            chunks: Vec::new(),
            follows_full_request: false,
            outlives_inode_lock: true,
            lease_hold: lease_hold.clone(),
            range_lock: None,
        });
        let previous_lock = previous_tail.as_mut().and_then(|(_, tail)| tail.range_lock.take());
        if let Some(lock) = previous_lock.filter(|lock| lock.is_valid()) {
            let previous = previous_tail.map(|(guard, _)| (guard, lock));
            return self.write_with_range_lock(data, previous, tail, false).await;
        }
        if previous_tail.is_none() && tail.is_some() && lease_hold.is_none() && file.has_range_locks() {
            return self.write_with_range_lock([prefix, data].concat().into(), None, tail, false).await;
        }
        let _permit = writes.begin_write(start_offset..end_offset, lease_hold.is_some()).await;
        self.file.write_or_append(write_offset, vec![prefix, data], false).await?;
        if let Some((block, tail)) = last_block.zip(tail).filter(|_| lease_hold.is_some()) {
            let guard = TailGuard::new(self.file.clone(), self.state.page_cache.clone());
            let tail_id = guard.get_id();
            writes.retain_tail(guard, tail);
            epochfs_runtime::spawn(self.clone().end_tail_after_call(tail_id, block.call_index));
        }
        Ok(end_offset)
    }

    pub(super) async fn end_tail_after_call(self, tail_id: u64, call_index: u64) {
        let writes = &self.file.get_inode().retained_writes;
        for _ in 0..MAX_CALL_CHECK_COUNT {
            tokio::time::sleep(CALL_CHECK_INTERVAL).await;
            let request = self.clone();
            if !writes.has_tail(tail_id) {
                return;
            }
            if run_blocking(move || request.read_call_index()).await != Some(call_index) {
                break;
            }
        }
        writes.end_call(tail_id);
    }

    /// Returns the number of the thread's finished write calls. Consecutive calls can have equal arguments.
    pub(super) fn read_call_index(&self) -> Option<u64> {
        self.position.system_call.filter(|call| call.refills_pipe())?;
        let thread_id = self.position.thread_id as i32;
        Some(Process::new(thread_id).ok()?.task_from_tid(thread_id).ok()?.io().ok()?.syscw)
    }
}

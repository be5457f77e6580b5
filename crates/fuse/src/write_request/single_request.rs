//! Writes a request of a call whose arguments are unknown, and retains its tail.

use bytes::Bytes;
use epochfs_types::BLOCK_SIZE_BYTES;
use fuser::Errno;

use super::CallRequest;
use crate::retained_writes::{Tail, TailGuard, WritePosition, refuse_continuation};
use crate::split_read::split_off_chunks;
use crate::write_ahead::MAX_ATOMIC_APPEND_BYTES;
use crate::write_counter::RequestRole;

/// The retained bytes can include the previous call, if the next one took the inode lock before the barrier.
const MAX_RETAINED_APPEND_BYTES: u64 = 2 * MAX_ATOMIC_APPEND_BYTES;

/// What happens to the bytes of a request from the last block boundary on, or to all bytes of an append.
#[derive(Clone, Copy, PartialEq, Eq)]
enum TailAction {
    Write,
    Retain,
    /// Without a lease, a lock on the storage servers makes other calls wait for the block.
    WriteAndLock,
    /// A synchronous write must be saved before each reply. Under a lease, other calls can wait for the block instead.
    WriteAndExclude,
    /// The reply is a short count, which ends the call at the block boundary.
    Omit,
    /// A synchronous write that only a vector of many segments can continue. If it does, it gets a short count.
    WriteAndEnd,
}

impl CallRequest {
    /// Returns the end offset of the bytes that the reply counts. `prefix` precedes `data`, and is written again.
    ///
    /// If a request may continue a block whose first part is already visible, it fails with `EINTR`. That gives the
    /// same call a short count, and lets a new call be repeated.
    pub(super) async fn write_single_request(
        &self,
        prefix: Bytes,
        data: Bytes,
        is_append: bool,
        role: RequestRole,
    ) -> Result<u64, Errno> {
        let (writes, file) = (&self.file.get_inode().retained_writes, self.file.get_file());
        let (offset, end_offset, thread_id) = (self.position.offset, self.end_offset, self.position.thread_id);
        let position = WritePosition { handle: self.file.get_handle(), thread_id, offset, is_append };
        let (guard, previous_tail) = if role.starts_call { None } else { writes.take_tail(position)? }.unzip();
        // The tail can belong to a call that has returned.
        let _change_guard = guard.is_some().then(epochfs_client::prevent_withdrawal);
        self.end_other_calls();
        let prefix_length = prefix.len() as u64;
        let is_locked = |tail: &Tail| tail.range_lock.as_ref().is_some_and(|lock| lock.is_valid());
        if previous_tail.as_ref().is_some_and(|tail| tail.chunks.is_empty() && !file.is_cacheable() && !is_locked(tail))
        {
            return Err(refuse_continuation());
        }
        let previous_tail = previous_tail.unwrap_or_else(|| Tail {
            start_offset: offset - prefix_length,
            next: position,
            chunks: vec![prefix],
            follows_full_request: self.is_full(),
            outlives_inode_lock: false,
            lease_hold: None,
            range_lock: None,
        });
        let write_offset = previous_tail.get_unwritten_offset();
        let Tail { start_offset: previous_start_offset, mut chunks, lease_hold, range_lock, .. } = previous_tail;
        let lease_hold = lease_hold.or_else(|| file.hold_exclusive_lease());
        let start_offset =
            previous_start_offset.max(if is_append { 0 } else { end_offset - end_offset % BLOCK_SIZE_BYTES });
        let is_unleased_write = !is_append && lease_hold.is_none() && write_offset == offset;
        let action = if role.ends_call || start_offset == end_offset {
            TailAction::Write
        } else {
            self.choose_tail_action(
                start_offset,
                is_append,
                lease_hold.is_some(),
                is_unleased_write && file.has_range_locks(),
            )
        };

        let next = WritePosition { offset: end_offset, ..position };
        let tail = Tail {
            start_offset,
            next,
            chunks: Vec::new(),
            follows_full_request: self.is_full(),
            outlives_inode_lock: false,
            lease_hold,
            range_lock: None,
        };
        let may_append = is_unleased_write && self.may_be_hidden_append().await?;
        let needs_lock = action == TailAction::WriteAndLock;
        if is_unleased_write && (needs_lock || (range_lock.is_some() && action == TailAction::Write)) {
            return self
                .write_with_range_lock(data, guard.zip(range_lock), needs_lock.then_some(tail), may_append)
                .await;
        }

        chunks.push(data);
        let is_tail_written = !matches!(action, TailAction::Retain | TailAction::Omit);
        let write_end_offset = if is_tail_written { end_offset } else { start_offset.max(write_offset) };
        let tail_chunks = split_off_chunks(&mut chunks, write_end_offset - write_offset);
        chunks.retain(|chunk| !chunk.is_empty());
        // An append overlaps every tail, including its own. Its first request has waited for the others.
        let _permit = match (is_append, &guard) {
            (true, Some(_)) => None,
            _ => Some(
                writes.begin_write(offset - prefix_length..end_offset, action == TailAction::WriteAndExclude).await,
            ),
        };
        let result = match is_append {
            true => self.file.write_or_append(write_offset, chunks, true).await.map(|()| write_end_offset),
            false => self.write_part(write_offset, chunks, may_append).await,
        };
        if let Err(errno) = result
            && guard.is_some()
            && write_offset < offset
        {
            writes.record_loss(errno);
        }
        if result? < write_end_offset {
            return result;
        }
        if matches!(action, TailAction::Retain | TailAction::WriteAndExclude) {
            // Whoever waits for the previous tail must keep waiting if the new one contains it.
            let guard = (guard.filter(|_| start_offset == previous_start_offset))
                .unwrap_or_else(|| TailGuard::new(self.file.clone(), self.state.page_cache.clone()));
            writes.retain_tail(guard, Tail { chunks: tail_chunks, ..tail });
            self.state.start_call_barrier(&self.file);
        }
        if action == TailAction::WriteAndEnd {
            writes.refuse_position(next);
            self.state.start_call_barrier(&self.file);
        }
        Ok(if action == TailAction::Omit { start_offset } else { end_offset })
    }

    fn choose_tail_action(&self, tail_offset: u64, is_append: bool, has_lease: bool, can_lock: bool) -> TailAction {
        match (is_append, self.is_synchronous()) {
            (true, false) if self.is_full() && self.end_offset - tail_offset < MAX_RETAINED_APPEND_BYTES => {
                TailAction::Retain
            }
            (false, _) if can_lock => TailAction::WriteAndLock,
            (false, false) => TailAction::Retain,
            (false, true) if has_lease => TailAction::WriteAndExclude,
            (false, true) if self.is_full() && tail_offset > self.position.offset => TailAction::Omit,
            (false, true) => TailAction::WriteAndEnd,
            (true, _) => TailAction::Write,
        }
    }
}

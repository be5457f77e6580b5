//! The state of a write call between two of the requests into which the kernel splits it.
//!
//! Invariant: the state holds no unwritten bytes, so a call's result is right whenever the kernel ends it. This module
//! does no I/O and uses no clock.

use bytes::Bytes;
use epochfs_runtime::Buffer;
use epochfs_types::BLOCK_SIZE_BYTES;
use fuser::Errno;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::caller::SystemCall;

/// The entries of ended threads are removed from a [`SplitWrites`] at each power of two from this count on.
const MIN_PRUNED_THREAD_COUNT: usize = 64;

/// The position of a request, which is also that of the request that would continue a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestPosition {
    pub thread_id: u32,
    /// `None` if the thread cannot be inspected.
    pub system_call: Option<SystemCall>,
    /// For an append, the kernel's guess; it only shows whether requests are contiguous.
    pub offset: u64,
}

/// What the earlier requests of a call have done.
#[derive(Debug, PartialEq, Eq)]
pub enum Progress {
    /// The mount has copied the call from the caller's memory, and has written it up to `written_end_offset`.
    WrittenAhead { written_end_offset: u64, call_end_offset: u64 },
    /// The call could not be copied, so it may also have ended with the last request.
    Unknown(PartialBlock),
    /// A request has failed, which the kernel reports only as a short count. The next write returns the error.
    Failed(Errno),
}

/// The bytes that a call has written to the block in which its last request has ended.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct PartialBlock {
    /// The result of [`crate::caller::CallInspector::read_write_counter`] during the call.
    pub write_counter: Option<u64>,
    bytes: Vec<u8>,
}

impl PartialBlock {
    /// Returns a block without bytes for the call that has `write_counter`.
    pub fn new(write_counter: Option<u64>) -> Self {
        Self { write_counter, bytes: Vec::new() }
    }

    /// Returns the offset and the bytes of a write of `data` at `offset` that repeats the block's earlier bytes.
    ///
    /// Another client's write between the two requests is thereby replaced in the whole block, and not in a part of it.
    /// Without a `write_counter` nothing is repeated, because the bytes of an earlier call would undo such a write.
    pub fn join_request(&mut self, offset: u64, data: &[u8]) -> (u64, Bytes) {
        let repeated_length = self.bytes.len();
        let buffer = concatenate_bytes(&self.bytes, data);
        if self.write_counter.is_some() {
            let partial_length = (offset + data.len() as u64) % BLOCK_SIZE_BYTES;
            self.bytes = buffer[buffer.len().saturating_sub(partial_length as usize)..].to_vec();
        }
        (offset - repeated_length as u64, buffer)
    }
}

/// Copies `head` and `tail` into one pooled buffer.
pub fn concatenate_bytes(head: &[u8], tail: &[u8]) -> Bytes {
    let mut buffer = Buffer::allocate(head.len() + tail.len());
    buffer[..head.len()].copy_from_slice(head);
    buffer[head.len()..].copy_from_slice(tail);
    buffer.into_bytes()
}

/// The calls on one descriptor that the kernel may continue, by thread ID.
#[derive(Default)]
pub struct SplitWrites(Mutex<FxHashMap<u32, (RequestPosition, Progress)>>);

impl SplitWrites {
    /// Ends the last call of the thread at `position`, and returns its progress if a request there may continue it.
    pub fn take_progress(&self, position: RequestPosition) -> Option<Progress> {
        let (next_position, progress) = self.0.lock().remove(&position.thread_id)?;
        // After a failed inspection, a call is treated as the same one.
        let is_other_call = next_position.system_call.zip(position.system_call).is_some_and(|(old, new)| old != new);
        let may_continue = !is_other_call || matches!(progress, Progress::Failed(_));
        (may_continue && next_position.offset == position.offset).then_some(progress)
    }

    /// Records a call that may continue at `next_position`. `is_alive` says whether a thread ID is in use.
    pub fn record_progress(&self, next_position: RequestPosition, progress: Progress, is_alive: impl Fn(u32) -> bool) {
        let mut calls = self.0.lock();
        if calls.len() >= MIN_PRUNED_THREAD_COUNT && calls.len().is_power_of_two() {
            calls.retain(|thread_id, _| is_alive(*thread_id));
        }
        calls.insert(next_position.thread_id, (next_position, progress));
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    const CALL: SystemCall = SystemCall { number: libc::SYS_write, arguments: [3, 4096, 2 << 20, 0, 0, 0] };
    const POSITION: RequestPosition = RequestPosition { thread_id: 7, system_call: Some(CALL), offset: 1 << 20 };
    const PROGRESS: Progress = Progress::WrittenAhead { written_end_offset: 2 << 20, call_end_offset: 2 << 20 };

    fn record_call(progress: Progress) -> SplitWrites {
        let writes = SplitWrites::default();
        writes.record_progress(POSITION, progress, |_| true);
        writes
    }

    #[test]
    fn aborted_call_is_not_continued_by_another_thread() {
        let writes = record_call(PROGRESS);
        assert_eq!(writes.take_progress(RequestPosition { thread_id: 8, ..POSITION }), None);
        assert_eq!(writes.take_progress(POSITION), Some(PROGRESS));
    }

    #[test]
    fn aborted_call_is_ended_by_another_call_of_its_thread() {
        let other_call = Some(SystemCall { arguments: [3, 4096, 500, 0, 0, 0], ..CALL });
        for position in
            [RequestPosition { system_call: other_call, ..POSITION }, RequestPosition { offset: 0, ..POSITION }]
        {
            let writes = record_call(PROGRESS);
            assert_eq!([position, POSITION].map(|position| writes.take_progress(position)), [None, None]);
        }
    }

    #[test]
    fn failure_is_returned_once_to_the_call_that_follows_the_short_count() {
        let writes = record_call(Progress::Failed(Errno::ENOSPC));
        let position = RequestPosition { system_call: Some(SystemCall { arguments: [0; 6], ..CALL }), ..POSITION };
        assert_eq!([(); 2].map(|()| writes.take_progress(position)), [Some(Progress::Failed(Errno::ENOSPC)), None]);
    }

    #[test]
    fn calls_of_ended_threads_do_not_accumulate() {
        let writes = record_call(PROGRESS);
        for thread_id in 100..1000 {
            writes.record_progress(RequestPosition { thread_id, ..POSITION }, PROGRESS, |thread_id| thread_id == 7);
            assert!(writes.0.lock().len() <= MIN_PRUNED_THREAD_COUNT);
        }
        assert_eq!(writes.take_progress(POSITION), Some(PROGRESS));
    }

    #[test]
    fn bytes_are_not_repeated_without_a_write_counter() {
        let mut block = PartialBlock::new(None);
        block.join_request(10, b"abc");
        assert_eq!(block.join_request(13, b"de"), (13, Bytes::from("de")));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 64, ..ProptestConfig::default() })]

        #[test]
        fn each_write_starts_at_a_block_boundary_or_at_the_start_of_its_call(
            start_offset in 0..200_000u64, lengths in prop::collection::vec(1..100_000u64, 1..10),
        ) {
            let build_data = |range: std::ops::Range<u64>| Vec::from_iter(range.map(|offset| (offset % 251) as u8));
            let (mut block, mut offset) = (PartialBlock::new(Some(1)), start_offset);
            for length in lengths {
                let expected_offset = start_offset.max(offset - offset % BLOCK_SIZE_BYTES);
                let write = block.join_request(offset, &build_data(offset..offset + length));
                offset += length;
                prop_assert!(write == (expected_offset, build_data(expected_offset..offset).into()));
            }
        }
    }
}

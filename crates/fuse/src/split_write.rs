//! The state of a write call between two of the requests into which the kernel splits it.
//!
//! This module does no I/O and uses no clock.

use bytes::Bytes;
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

/// The bytes that a call has written to the block in which its last request has ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartialBlock {
    /// The number of the thread's earlier write calls.
    pub call_index: u64,
    pub data: Bytes,
}

/// What the earlier requests of a call have done.
#[derive(Debug, PartialEq, Eq)]
pub enum Progress {
    /// The mount has copied the call from the caller's memory, and has written it up to `written_end_offset`.
    WrittenAhead { written_end_offset: u64, call_end_offset: u64 },
    /// The call could not be copied, so it may also have ended with the last request.
    Unknown,
    /// The call has written a filling of a pipe that ends inside a block.
    Spliced(PartialBlock),
    /// A request has failed, which the kernel reports only as a short count. The next write returns the error,
    /// and so does the repetition with which io_uring would complete the call.
    Failed(Errno),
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
}

//! What a thread's last write request leaves to its next one, whatever other threads write in between.

use bytes::Bytes;
use fuser::Errno;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::caller::is_thread_alive;

/// The entries of ended threads are removed at each power of two from this count on.
const MIN_PRUNED_THREAD_COUNT: usize = 64;

#[derive(Debug, PartialEq, Eq)]
pub enum LastRequest {
    /// It was a filling of a pipe, and its call has written `block_prefix` to the block in which it has ended.
    ///
    /// `call_index` is the number of the thread's earlier write calls.
    Filling { call_index: u64, block_prefix: Bytes },
    /// It has failed, which the kernel may have reported only as a short count. The write of the rest returns the error,
    /// and so does the repetition with which io_uring would complete the call.
    Failed(Errno),
}

/// The last requests on one descriptor by thread ID, each with the offset of its successor.
#[derive(Default)]
pub struct ThreadHistory(Mutex<FxHashMap<u32, (u64, LastRequest)>>);

impl ThreadHistory {
    /// Forgets the last request of `thread_id`, and returns it if a request at `offset` is its successor.
    pub fn take_request(&self, thread_id: u32, offset: u64) -> Option<LastRequest> {
        let (next_offset, request) = self.0.lock().remove(&thread_id)?;
        (next_offset == offset).then_some(request)
    }

    pub fn record_request(&self, thread_id: u32, next_offset: u64, request: LastRequest) {
        let mut requests = self.0.lock();
        if requests.len() >= MIN_PRUNED_THREAD_COUNT && requests.len().is_power_of_two() {
            requests.retain(|thread_id, _| is_thread_alive(*thread_id));
        }
        requests.insert(thread_id, (next_offset, request));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAILURE: LastRequest = LastRequest::Failed(Errno::ENOSPC);

    #[test]
    fn failure_is_returned_once_to_the_successor_of_the_same_thread() {
        let history = ThreadHistory::default();
        history.record_request(7, 100, FAILURE);
        assert_eq!([8, 7, 7].map(|thread_id| history.take_request(thread_id, 100)), [None, Some(FAILURE), None]);
        history.record_request(7, 100, FAILURE);
        assert_eq!([0, 100].map(|offset| history.take_request(7, offset)), [None, None]);
    }

    #[test]
    fn requests_of_ended_threads_do_not_accumulate() {
        let history = ThreadHistory::default();
        history.record_request(std::process::id(), 100, FAILURE);
        // Linux has no thread IDs above 2^22.
        for thread_id in (1 << 23..).take(1000) {
            history.record_request(thread_id, 100, FAILURE);
            assert!(history.0.lock().len() <= MIN_PRUNED_THREAD_COUNT);
        }
        assert_eq!(history.take_request(std::process::id(), 100), Some(FAILURE));
    }
}

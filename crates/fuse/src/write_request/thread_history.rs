//! What a thread's last write request leaves to its next one, whatever other threads write in between.

use bytes::Bytes;
use fuser::Errno;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::caller::{is_thread_alive, read_write_call_count};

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
    /// Returns whether a request of `thread_id` at `offset` is the successor of its last one.
    pub fn expects_request(&self, thread_id: u32, offset: u64) -> bool {
        self.0.lock().get(&thread_id).is_some_and(|(next_offset, _)| *next_offset == offset)
    }

    /// Returns whether any request can have a successor. It can block in reads of `/proc`.
    pub fn has_unfinished_call(&self) -> bool {
        let threads = Vec::from_iter(self.0.lock().iter().map(|(thread_id, (_, request))| match request {
            LastRequest::Filling { call_index, .. } => (*thread_id, Some(*call_index)),
            LastRequest::Failed(_) => (*thread_id, None),
        }));
        threads.into_iter().any(|(thread_id, call_index)| match call_index {
            Some(_) => read_write_call_count(thread_id) == call_index,
            None => thread_id == 0 || is_thread_alive(thread_id),
        })
    }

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

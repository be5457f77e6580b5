//! Recognizes the request with which io_uring repeats the rest of a short operation at the operation's first offset.
//!
//! No request shows where its operation has started, so each of the contiguous requests before a short reply can be the
//! first. This module does no I/O and reads no clock.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use crate::request_limit::RequestLimit;

/// Upper limit of the requests of one operation, of the threads, and of the operations whose repetitions are pending.
const MAX_ENTRY_COUNT: usize = 4096;
/// For how long a repetition is still expected after the refusal of a request that may have been another operation.
const AMBIGUITY_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct TrackedRequest {
    pub thread_id: u32,
    pub offset: u64,
    pub length: u64,
    pub limit: RequestLimit,
    /// Whether it is known to come from io_uring. Other callers are not suspected of vectors with many segments.
    pub is_identified: bool,
}

impl TrackedRequest {
    fn may_have_successor(self) -> bool {
        if self.is_identified { self.limit.may_continue(self.length) } else { self.is_full() }
    }

    fn is_full(self) -> bool {
        self.limit.may_split(self.length, 1)
    }
}

/// An operation that has ended with a short count.
struct ShortOperation {
    /// The ranges of the requests that can have been its first.
    first_ranges: VecDeque<Range<u64>>,
    /// The offset after the counted bytes.
    end_offset: u64,
    /// The bytes of its last request that were not counted.
    missing_bytes: u64,
    /// Whether the operation can be longer than its requests.
    may_be_longer: bool,
    expiry_time: Option<Instant>,
}

impl ShortOperation {
    fn is_exact_repetition(&self, request: TrackedRequest) -> bool {
        request.length == self.missing_bytes && self.first_ranges.iter().any(|range| range.start == request.offset)
    }

    /// Unless the count is a multiple of the page size, the rest of a buffer is split differently from its start.
    fn is_longer_repetition(&self, request: TrackedRequest) -> bool {
        let is_aligned =
            |range: &Range<u64>| (self.end_offset - range.start).is_multiple_of(request.limit.page_size_bytes);
        let may_be_repeated = |range: &Range<u64>| {
            range.start == request.offset
                && (range.end != request.offset + request.length || (request.is_full() && is_aligned(range)))
        };
        self.may_be_longer
            && (request.length > self.missing_bytes || request.is_full())
            && self.first_ranges.iter().any(may_be_repeated)
    }
}

/// The reads or the writes of one descriptor.
#[derive(Default)]
pub struct Repetitions {
    /// The contiguous requests that the thread's next one may continue.
    ranges_by_thread_id: FxHashMap<u32, VecDeque<Range<u64>>>,
    /// Another thread can repeat a worker's operation. The oldest is first.
    short_operations: VecDeque<ShortOperation>,
}

impl Repetitions {
    pub fn is_empty(&self) -> bool {
        self.ranges_by_thread_id.is_empty() && self.short_operations.is_empty()
    }

    /// Returns whether `request` may be a repetition, which the caller must then fail.
    pub fn take_repetition(&mut self, request: TrackedRequest, now: Instant) -> bool {
        let operations = &mut self.short_operations;
        operations.retain(|operation| operation.expiry_time.is_none_or(|time| now < time));
        if let Some(index) = operations.iter().position(|operation| operation.is_exact_repetition(request)) {
            operations.remove(index);
        } else if let Some(operation) = operations.iter_mut().find(|operation| operation.is_longer_repetition(request))
        {
            (operation.may_be_longer, operation.expiry_time) = (false, Some(now + AMBIGUITY_TIMEOUT));
        } else {
            return false;
        }
        self.ranges_by_thread_id.remove(&request.thread_id);
        true
    }

    /// Records that the reply to `request` counts `byte_count` bytes. An error counts none.
    pub fn record_reply(&mut self, request: TrackedRequest, byte_count: u64) {
        let TrackedRequest { thread_id, offset, length, .. } = request;
        let is_contiguous = |ranges: &VecDeque<Range<u64>>| ranges.back().is_some_and(|range| range.end == offset);
        let mut ranges = self.ranges_by_thread_id.remove(&thread_id).filter(is_contiguous).unwrap_or_default();
        if byte_count > 0 {
            push_bounded(&mut ranges, offset..offset + length);
        }
        if byte_count < length && !ranges.is_empty() {
            let operation = ShortOperation {
                first_ranges: ranges,
                end_offset: offset + byte_count,
                missing_bytes: length - byte_count,
                may_be_longer: request.may_have_successor(),
                expiry_time: None,
            };
            push_bounded(&mut self.short_operations, operation);
        } else if byte_count == length && request.may_have_successor() {
            if self.ranges_by_thread_id.len() == MAX_ENTRY_COUNT {
                self.ranges_by_thread_id.clear();
            }
            self.ranges_by_thread_id.insert(thread_id, ranges);
        }
    }
}

fn push_bounded<T>(queue: &mut VecDeque<T>, value: T) {
    if queue.len() == MAX_ENTRY_COUNT {
        queue.pop_front();
    }
    queue.push_back(value);
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// Sends `requests` of an offset and a length to a file of `size` bytes, and returns which of them are refused.
    fn list_refusals(size: u64, is_identified: bool, requests: &[(u64, u64)]) -> Vec<bool> {
        let (mut repetitions, now) = (Repetitions::default(), Instant::now());
        let limit = RequestLimit { page_count: 256, page_size_bytes: 4096, max_bytes: MIB };
        let send_request = |&(offset, length): &(u64, u64)| {
            let request = TrackedRequest { thread_id: 1, offset, length, limit, is_identified };
            let is_refused = repetitions.take_repetition(request, now);
            if !is_refused {
                repetitions.record_reply(request, length.min(size.saturating_sub(offset)));
            }
            is_refused
        };
        requests.iter().map(send_request).collect()
    }

    #[test]
    fn each_of_two_equal_operations_in_a_batch_has_one_repetition() {
        let requests = [(0, 4096), (0, 4096), (0, 3096), (0, 3096), (0, 3096)];
        assert_eq!(list_refusals(1000, true, &requests), [false, false, true, true, false]);
    }

    #[test]
    fn repetition_of_a_split_operation_has_the_offset_of_its_first_request() {
        let requests = [(0, MIB), (MIB, MIB), (0, MIB)];
        assert_eq!(list_refusals(MIB + 8192, true, &requests), [false, false, true]);
        assert_eq!(list_refusals(MIB, false, &[(0, MIB), (MIB, 500), (0, 500)]), [false, false, true]);
    }

    #[test]
    fn refusal_of_another_operation_leaves_the_repetition_expected() {
        assert_eq!(list_refusals(1000, true, &[(0, 4096), (0, 8192), (0, 3096)]), [false, true, true]);
    }

    #[test]
    fn uninspected_caller_can_read_a_file_again() {
        let requests = [(0, 4096), (0, 4096), (0, 8192), (0, MIB), (0, MIB)];
        assert_eq!(list_refusals(1000, false, &requests), [false; 5]);
    }
}

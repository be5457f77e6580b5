//! The detection of sequential reads.

use std::collections::VecDeque;
use std::ops::Range;

use epochfs_types::BLOCK_SIZE_BYTES;

/// Number of interleaved sequential streams that one open file can have.
const MAX_STREAM_COUNT: usize = 8;
/// Size and alignment of the requests of a long stream.
pub(crate) const PREFETCH_UNIT_BYTES: u64 = 1 << 20;
/// A stream of this length is taken for a scan, whose data is not read again.
const SCAN_THRESHOLD_BYTES: u64 = 16 << 20;

/// What to do in addition to one read.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ReadPlan {
    /// File offset up to which to prefetch. It is not above the read's end if the read is not sequential.
    pub prefetch_end: u64,
    /// Whether to evict the data that the read has consumed.
    pub is_scan: bool,
}

/// Consecutive reads.
#[derive(Debug)]
struct Stream {
    range: Range<u64>,
    /// The application's last call, which may consist of several reads.
    call: Range<u64>,
}

/// The recent streams of one open file, most recent first.
#[derive(Debug, Default)]
pub(crate) struct ReadAhead {
    streams: VecDeque<Stream>,
}

impl ReadAhead {
    /// Records a read of `range`, which is a part of a call of `call_bytes`.
    ///
    /// The window grows with the stream's earlier calls, so a scattered call prefetches nothing beyond its own end.
    pub fn plan_read(&mut self, range: Range<u64>, call_bytes: u64, max_window_bytes: u64) -> ReadPlan {
        let index = self.streams.iter().position(|stream| stream.range.end == range.start);
        let stream = index.and_then(|index| self.streams.remove(index));
        let stream_start = stream.as_ref().map_or(range.start, |stream| stream.range.start);
        let unfinished_call = stream.map(|stream| stream.call).filter(|call| range.end <= call.end);
        let call = unfinished_call.unwrap_or(range.start..range.start.saturating_add(call_bytes).max(range.end));
        let window_bytes = (call.start - stream_start).min(max_window_bytes);
        let window_end = call.end.saturating_add(window_bytes).min(range.end + max_window_bytes);
        // The alignment makes a stream of small reads prefetch in few, large requests.
        let prefetch_end = match window_bytes.checked_ilog2() {
            Some(exponent) => window_end.next_multiple_of((1 << exponent).clamp(BLOCK_SIZE_BYTES, PREFETCH_UNIT_BYTES)),
            None => window_end,
        };
        self.streams.push_front(Stream { range: stream_start..range.end, call });
        self.streams.truncate(MAX_STREAM_COUNT);
        ReadPlan { prefetch_end, is_scan: range.start - stream_start >= SCAN_THRESHOLD_BYTES }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn scattered_reads_prefetch_nothing() {
        let mut read_ahead = ReadAhead::default();
        for offset in [0, 9 * MIB, 3 * MIB, 9 * MIB] {
            assert_eq!(read_ahead.plan_read(offset..offset + 4096, 4096, 8 * MIB).prefetch_end, offset + 4096);
        }
    }

    #[test]
    fn parts_of_one_call_prefetch_exactly_that_call() {
        let mut read_ahead = ReadAhead::default();
        for index in 0..3 {
            let plan = read_ahead.plan_read(5 + index * MIB..5 + (index + 1) * MIB, 3 * MIB, 8 * MIB);
            assert_eq!(plan.prefetch_end, 5 + 3 * MIB);
        }
        assert_eq!(read_ahead.plan_read(5 + 3 * MIB..5 + 4 * MIB, 3 * MIB, 8 * MIB).prefetch_end, 10 * MIB);
        assert_eq!(read_ahead.plan_read(0..MIB, u64::MAX, 8 * MIB).prefetch_end, 9 * MIB);
    }

    #[test]
    fn window_of_each_interleaved_stream_grows_to_the_limit() {
        let mut read_ahead = ReadAhead::default();
        for index in 1..=20 {
            for base in [0, 1000 * MIB] {
                let end = base + index * MIB;
                let plan = read_ahead.plan_read(end - MIB..end, MIB, 8 * MIB);
                assert_eq!(plan.prefetch_end.saturating_sub(end), (index - 1).min(8) * MIB);
                assert_eq!(plan.is_scan, index > 16);
            }
        }
    }
}

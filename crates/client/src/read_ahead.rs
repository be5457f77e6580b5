//! The detection of sequential reads.

use std::collections::VecDeque;
use std::ops::Range;

use epochfs_types::BLOCK_SIZE_BYTES;

/// Number of interleaved sequential streams that one open file can have.
const MAX_STREAM_COUNT: usize = 8;
/// Size and alignment of the requests of a long stream.
const PREFETCH_UNIT_BYTES: u64 = 1 << 20;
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

/// The recent streams of one open file, most recent first.
#[derive(Debug, Default)]
pub(crate) struct ReadAhead {
    streams: VecDeque<Range<u64>>,
}

impl ReadAhead {
    /// Records a read of `range`. The window grows with the stream, so scattered reads prefetch nothing.
    pub fn plan_read(&mut self, range: Range<u64>, max_window_bytes: u64) -> ReadPlan {
        let index = self.streams.iter().position(|stream| stream.end == range.start);
        let stream_start =
            index.and_then(|index| self.streams.remove(index)).map_or(range.start, |stream| stream.start);
        self.streams.push_front(stream_start..range.end);
        self.streams.truncate(MAX_STREAM_COUNT);
        let earlier_bytes = range.start - stream_start;
        let window_bytes = earlier_bytes.min(max_window_bytes);
        // The alignment makes a stream of small reads prefetch in few, large requests.
        let prefetch_end = match window_bytes.checked_ilog2() {
            Some(exponent) => (range.end + window_bytes)
                .next_multiple_of((1 << exponent).clamp(BLOCK_SIZE_BYTES, PREFETCH_UNIT_BYTES)),
            None => 0,
        };
        ReadPlan { prefetch_end, is_scan: earlier_bytes >= SCAN_THRESHOLD_BYTES }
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
            assert_eq!(read_ahead.plan_read(offset..offset + 4096, 8 * MIB), ReadPlan::default());
        }
    }

    #[test]
    fn window_of_each_interleaved_stream_grows_to_the_limit() {
        let mut read_ahead = ReadAhead::default();
        for index in 1..=20 {
            for base in [0, 1000 * MIB] {
                let end = base + index * MIB;
                let plan = read_ahead.plan_read(end - MIB..end, 8 * MIB);
                assert_eq!(plan.prefetch_end.saturating_sub(end), (index - 1).min(8) * MIB);
                assert_eq!(plan.is_scan, index > 16);
            }
        }
    }
}

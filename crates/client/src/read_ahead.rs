//! The detection of sequential and strided reads.

use std::collections::VecDeque;
use std::ops::Range;

use epochfs_types::BLOCK_SIZE_BYTES;

use crate::stride::StrideDetector;

/// Number of interleaved sequential streams that one open file can have.
const MAX_STREAM_COUNT: usize = 8;
/// Size and alignment of the requests of a long stream.
pub(crate) const PREFETCH_UNIT_BYTES: u64 = 1 << 20;
/// A stream of this length is taken for a scan, whose data is kept only if it is read again.
const SCAN_THRESHOLD_BYTES: u64 = 16 << 20;

/// Upper limit of the requests that a strided stream has ahead of its reads.
const MAX_PREFETCHED_RECORD_COUNT: u64 = 32;

/// What to do in addition to one read.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ReadPlan {
    /// File offset up to which to prefetch. It is not above the read's end if the read is not sequential.
    pub prefetch_end: u64,
    /// Later records of a strided stream to prefetch.
    pub records: Vec<Range<u64>>,
    /// The record before that of the read, if it belongs to a stream of separately fetched records.
    pub previous_record: Option<Range<u64>>,
    /// For a scan, the file offset from which to evict the data up to the read's end.
    pub consumed_offset: Option<u64>,
}

/// Consecutive reads.
#[derive(Debug)]
struct Stream {
    range: Range<u64>,
    /// The application's last call, which may consist of several reads.
    call: Range<u64>,
    call_count: u64,
    is_scan: bool,
}

/// The recent streams of one open file, most recent first.
#[derive(Debug, Default)]
pub(crate) struct ReadAhead {
    streams: VecDeque<Stream>,
    strides: StrideDetector,
    /// File offset up to which the strided stream has been prefetched.
    strided_prefetch_end: u64,
}

impl ReadAhead {
    /// Records a read of `range`, which is a part of a call of `call_bytes`.
    ///
    /// The window grows with the stream's earlier calls, so a scattered call prefetches nothing beyond its own end.
    pub fn plan_read(&mut self, range: Range<u64>, call_bytes: u64, max_window_bytes: u64) -> ReadPlan {
        let index = self.streams.iter().position(|stream| stream.range.end == range.start);
        let stream = index.and_then(|index| self.streams.remove(index));
        let stream_start = stream.as_ref().map_or(range.start, |stream| stream.range.start);
        let (call_count, was_scan) = stream.as_ref().map_or((0, false), |stream| (stream.call_count, stream.is_scan));
        let unfinished_call = stream.map(|stream| stream.call).filter(|call| range.end <= call.end);
        let call_count = call_count + u64::from(unfinished_call.is_none());
        let call = unfinished_call.unwrap_or(range.start..range.start.saturating_add(call_bytes).max(range.end));
        // A field is often read as a header and a body, or as whole blocks and a rest.
        let may_be_field = call_count <= 2 && stream_start > 0 && call.start - stream_start < PREFETCH_UNIT_BYTES;
        let window_bytes = if may_be_field { 0 } else { (call.start - stream_start).min(max_window_bytes) };
        let window_end = call.end.saturating_add(window_bytes).min(range.end + max_window_bytes);
        let prefetch_end = align_window_end(window_end, window_bytes);
        let is_scan = range.start - stream_start >= SCAN_THRESHOLD_BYTES;
        self.streams.push_front(Stream { range: stream_start..range.end, call, call_count, is_scan });
        self.streams.truncate(MAX_STREAM_COUNT);
        let consumed_offset = is_scan.then_some(if was_scan { range.start } else { stream_start });
        self.strides.record_access(range.clone());
        let plan = self.plan_strided_read(range.start, max_window_bytes);
        plan.unwrap_or(ReadPlan { prefetch_end, consumed_offset, ..Default::default() })
    }

    /// Returns a plan if the last read, at `offset`, belongs to a strided stream. The window grows with the stream.
    fn plan_strided_read(&mut self, offset: u64, max_window_bytes: u64) -> Option<ReadPlan> {
        let stride_count = self.strides.stride_count;
        let pattern = self.strides.predict_records(1 + stride_count);
        let Some(pattern) = pattern.filter(|pattern| pattern.record_bytes <= max_window_bytes / 2) else {
            self.strided_prefetch_end = 0;
            return None;
        };
        // Servers read whole blocks, so a request per record would only read the same ones repeatedly.
        if pattern.stride_bytes <= BLOCK_SIZE_BYTES {
            let window_end = pattern.end_offset.min(pattern.offset + max_window_bytes);
            return Some(ReadPlan {
                prefetch_end: align_window_end(window_end, window_end - pattern.offset),
                ..Default::default()
            });
        }
        let record_count = stride_count.min(MAX_PREFETCHED_RECORD_COUNT).min(max_window_bytes / pattern.record_bytes);
        let starts =
            (pattern.offset..pattern.end_offset).step_by(pattern.stride_bytes as usize).take(1 + record_count as usize);
        let new_starts = starts.filter(|start| *start >= self.strided_prefetch_end);
        let mut records = Vec::from_iter(new_starts.map(|start| start..start + pattern.record_bytes));
        // Requests that start together share system calls and confirmations.
        if records.len() as u64 <= record_count / 2 {
            records.clear();
        }
        self.strided_prefetch_end = records.last().map_or(self.strided_prefetch_end, |record| record.end);
        let is_scan = stride_count.saturating_mul(pattern.record_bytes) >= SCAN_THRESHOLD_BYTES;
        let previous_offset = pattern.offset - pattern.stride_bytes;
        let previous_record = Some(previous_offset..previous_offset + pattern.record_bytes);
        Some(ReadPlan { prefetch_end: 0, records, previous_record, consumed_offset: is_scan.then_some(offset) })
    }
}

/// Rounds `window_end` up, so that a stream of small reads prefetches in few, large requests.
fn align_window_end(window_end: u64, window_bytes: u64) -> u64 {
    match window_bytes.checked_ilog2() {
        Some(exponent) => window_end.next_multiple_of((1 << exponent).clamp(BLOCK_SIZE_BYTES, PREFETCH_UNIT_BYTES)),
        None => window_end,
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
    fn field_of_two_reads_prefetches_nothing() {
        let mut read_ahead = ReadAhead::default();
        let ends = [0, 1, 2].map(|index| MIB + index * BLOCK_SIZE_BYTES).map(|offset| {
            read_ahead.plan_read(offset..offset + BLOCK_SIZE_BYTES, BLOCK_SIZE_BYTES, 8 * MIB).prefetch_end - MIB
        });
        assert_eq!(ends.map(|end| end / BLOCK_SIZE_BYTES), [1, 2, 6]);
    }

    #[test]
    fn strided_reads_prefetch_each_later_record_once() {
        let mut read_ahead = ReadAhead::default();
        let build_record = |index| 5 + index * MIB..1005 + index * MIB;
        let mut prefetched_records = Vec::new();
        for index in 0..100 {
            prefetched_records.extend(read_ahead.plan_read(build_record(index), 1000, 8 * MIB).records);
            assert!(index < 2 || prefetched_records.contains(&build_record(index + 1)), "record {index}");
        }
        assert!(prefetched_records.len() as u64 <= 98 + MAX_PREFETCHED_RECORD_COUNT);
        assert_eq!(prefetched_records, Vec::from_iter((2..).map(build_record).take(prefetched_records.len())));
    }

    #[test]
    fn dense_strided_reads_prefetch_the_whole_span() {
        let mut read_ahead = ReadAhead::default();
        let plan = (0..=4096).map(|index| read_ahead.plan_read(index * 4096..index * 4096 + 8, 8, 8 * MIB)).last();
        assert_eq!(plan, Some(ReadPlan { prefetch_end: 24 * MIB, ..Default::default() }));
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
                assert_eq!(plan.consumed_offset, (index > 16).then(|| if index == 17 { base } else { end - MIB }));
            }
        }
    }
}

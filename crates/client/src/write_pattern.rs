//! The recent writes of an open file, and the ranges that it claims in advance under a `Range` lease.
//!
//! A write that no claim covers costs one round trip to a grantor. A prediction only spares that, so it is cautious: a
//! wrong one costs another client a recall.

use std::ops::Range;

use epochfs_protocol::claims::MAX_OPTIONAL_RANGE_COUNT;
use epochfs_protocol::metadata::RangePattern;
use epochfs_types::MAX_FILE_SIZE_BYTES;

use crate::stride::StrideDetector;

/// After this many adjacent writes, a writer claims twice the bytes that they have written.
const MIN_SEQUENTIAL_WRITE_COUNT: u64 = 8;
/// Within this distance, a strided writer claims [`NEAR_RECORD_FACTOR`] times the records that it has written.
const NEAR_BYTES: u64 = 1 << 20;
const NEAR_RECORD_FACTOR: u64 = 64;
/// Beyond it, it claims one record for this many.
const FAR_RECORD_DIVISOR: u64 = 4;
/// A writer claims at most this far ahead, unless that has fewer than [`MIN_RECORD_LIMIT`] records.
const MAX_LEAD_BYTES: u64 = 32 << 20;
const MIN_RECORD_LIMIT: u64 = 8;

/// The recent writes of one open file.
#[derive(Debug, Default)]
pub(crate) struct WritePattern {
    strides: StrideDetector,
    /// Number of writes of the current run.
    run_write_count: u64,
    /// The current *plane*, if it equals the previous one. A plane is a sequence of equally spaced records that a jump
    /// ends, such as one level of a rank's part of a three-dimensional array.
    expected_plane: Option<RangePattern>,
    /// The end of the ranges that [`Self::take_predicted_ranges`] has returned.
    predicted_end_offset: u64,
    /// Whether a write has started beyond the size that the client knew, as those of most ranks of a job do.
    pub is_sparse: bool,
}

impl WritePattern {
    /// Returns the end of the last write, or 0.
    pub fn get_end_offset(&self) -> u64 {
        self.strides.run.end
    }

    /// Records a write of `range`, which is not empty.
    pub fn record_write(&mut self, range: Range<u64>) {
        let (previous_run, previous_stride_count) = (self.strides.run.clone(), self.strides.stride_count);
        let previous_record = self.strides.predict_records(1).filter(|record| record.stride_bytes <= NEAR_BYTES / 4);
        self.strides.record_access(range.clone());
        self.run_write_count = if self.strides.run == range { 1 } else { self.run_write_count + 1 };
        if self.strides.stride_count < previous_stride_count {
            self.expected_plane = previous_record.and_then(|record| {
                let length = record.stride_bytes * previous_stride_count + (previous_run.end - previous_run.start);
                let end_offset = range.start.checked_add(length)?;
                Some(RangePattern { offset: range.start, end_offset, ..record }).filter(RangePattern::is_valid)
            });
        }
    }

    /// Returns the ascending ranges after the last write that should be claimed now.
    ///
    /// If that write `was_claimed`, they are those that earlier calls have not returned, once half of them are needed.
    pub fn take_predicted_ranges(&mut self, was_claimed: bool) -> Vec<Range<u64>> {
        let Some(pattern) = self.predict_writes() else { return Vec::new() };
        let end_offset = self.get_end_offset();
        let is_continued = was_claimed && (end_offset..=pattern.end_offset).contains(&self.predicted_end_offset);
        let start_offset = if is_continued { self.predicted_end_offset } else { end_offset };
        if start_offset - end_offset >= pattern.end_offset.saturating_sub(start_offset) {
            return Vec::new();
        }
        self.predicted_end_offset = pattern.end_offset;
        let first_offset = start_offset - (start_offset - pattern.offset) % pattern.stride_bytes;
        let record_offsets = (first_offset..pattern.end_offset).step_by(pattern.stride_bytes as usize);
        let records = record_offsets
            .map(|offset| offset.max(start_offset)..pattern.end_offset.min(offset + pattern.record_bytes));
        records.filter(|record| !record.is_empty()).collect()
    }

    /// Returns a pattern that starts with the current run.
    fn predict_writes(&self) -> Option<RangePattern> {
        let StrideDetector { run, stride_count, .. } = &self.strides;
        let limit_records = |pattern: RangePattern, record_count: u64| {
            let max_count =
                (MAX_LEAD_BYTES / pattern.stride_bytes).clamp(MIN_RECORD_LIMIT, MAX_OPTIONAL_RANGE_COUNT as u64 - 1);
            let length = pattern.stride_bytes.saturating_mul(1 + record_count.min(max_count));
            RangePattern { end_offset: pattern.end_offset.min(pattern.offset.saturating_add(length)), ..pattern }
        };
        // A longer claim would take the records that follow from the neighbouring rank, which then recalls it.
        if let Some(plane) = self.expected_plane.filter(|plane| plane.contains_range(run)) {
            let offset = run.start - (run.start - plane.offset) % plane.stride_bytes;
            return Some(limit_records(RangePattern { offset, ..plane }, u64::MAX));
        }
        if let Some(pattern) = self.strides.predict_records(u64::MAX) {
            let near_count = (stride_count * NEAR_RECORD_FACTOR).min(NEAR_BYTES / pattern.stride_bytes);
            return Some(limit_records(pattern, near_count.max(stride_count / FAR_RECORD_DIVISOR)));
        }
        let end_offset = (run.end + (2 * (run.end - run.start)).min(MAX_LEAD_BYTES)).min(MAX_FILE_SIZE_BYTES);
        (self.run_write_count >= MIN_SEQUENTIAL_WRITE_COUNT).then(|| RangePattern::from_range(run.start..end_offset))
    }
}

#[cfg(test)]
mod tests {
    use rangemap::RangeSet;

    use super::*;

    /// Returns the number of `writes` that wait for a claim, that of all requests, and the claimed bytes that none writes.
    fn count_claims(writes: impl Iterator<Item = Range<u64>> + Clone) -> (usize, usize, u64) {
        let (mut pattern, mut claims) = (WritePattern::default(), RangeSet::new());
        let (mut wait_count, mut request_count) = (0, 0);
        for range in writes.clone() {
            pattern.record_write(range.clone());
            let was_claimed = claims.gaps(&range).next().is_none();
            let ranges = pattern.take_predicted_ranges(was_claimed);
            let bounds = ranges.iter().flat_map(|range| [range.start, range.end]);
            assert!([range.end].into_iter().chain(bounds).is_sorted(), "{ranges:?} after {range:?}");
            wait_count += usize::from(!was_claimed);
            request_count += usize::from(!was_claimed || !ranges.is_empty());
            claims.extend(ranges.into_iter().chain([range]));
        }
        writes.for_each(|range| claims.remove(range));
        (wait_count, request_count, claims.iter().map(|range| range.end - range.start).sum())
    }

    #[test]
    fn sequential_writes_need_logarithmically_many_claims() {
        for overlap_bytes in [0, 2] {
            let (wait_count, request_count, _) =
                count_claims((0..100_000).map(|index| 7 + index * 10..17 + overlap_bytes + index * 10));
            assert!(wait_count == 8 && request_count < 40, "wait_count {wait_count}, request_count {request_count}");
        }
    }

    #[test]
    fn strided_records_of_two_writes_wait_only_until_their_stride_is_known() {
        let writes = (0..5000).flat_map(|index| [index * 100..index * 100 + 8, index * 100 + 8..index * 100 + 10]);
        let (wait_count, request_count, _) = count_claims(writes);
        assert!(wait_count == 5 && request_count < 25, "wait_count {wait_count}, request_count {request_count}");
    }

    #[test]
    fn plane_that_equals_the_previous_one_is_claimed_exactly_and_at_once() {
        let count_plane_claims = |plane_count: u64| {
            let record_offsets = (0..plane_count).flat_map(|index| (index * 1_000_003..).step_by(100).take(50));
            count_claims(record_offsets.map(|offset| offset..offset + 2))
        };
        let (wait_count, request_count, unused_bytes) = count_plane_claims(1);
        assert_eq!(count_plane_claims(4), (wait_count + 3, request_count + 3, unused_bytes));
    }

    #[test]
    fn uneven_slabs_and_few_equal_variables_claim_only_their_own_bytes() {
        let uneven_slabs = (1..100u64).flat_map(|index| {
            let offset = (index * index) << 24;
            [offset..offset + (4 << 20), offset + (4 << 20)..offset + (5 << 20)]
        });
        assert_eq!(count_claims(uneven_slabs), (198, 198, 0));
        assert_eq!(count_claims((0..4).map(|index| index << 30..(index << 30) + 40_000)), (4, 4, 0));
    }
}

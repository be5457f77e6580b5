//! The prediction of an open file's next writes, for claims under a `Range` lease.

use std::ops::Range;

use epochfs_protocol::metadata::RangePattern;
use epochfs_types::MAX_FILE_SIZE_BYTES;

use crate::stride::StrideDetector;

/// A sequential writer claims this many times the bytes that it has written.
const SEQUENTIAL_CLAIM_FACTOR: u64 = 4;
/// A strided writer claims this many times the records that it has written.
const STRIDED_CLAIM_FACTOR: u64 = 64;
/// Claims that a file may need before they must have spared any round trips.
const FREE_CLAIM_COUNT: u64 = 24;
/// Number of writes that pays for one further claim.
const WRITES_PER_CLAIM: u64 = 4;

/// The recent writes of one open file.
#[derive(Debug, Default)]
pub(crate) struct WritePattern {
    strides: StrideDetector,
    /// The current *plane*, if it equals the previous one. A plane is a sequence of equally spaced records that a jump
    /// ends, such as one level of a rank's part of a three-dimensional array.
    expected_plane: Option<RangePattern>,
    write_count: u64,
    claim_count: u64,
    /// Whether a write has started beyond the size that the client knew, as those of most ranks of a job do.
    pub is_sparse: bool,
}

impl WritePattern {
    /// Returns the end of the last write, or 0.
    pub fn get_end_offset(&self) -> u64 {
        self.strides.run.end
    }

    /// Records a write of `range`, which is not empty, and returns the pattern to claim if no claim covers it.
    pub fn record_write(&mut self, range: Range<u64>) -> RangePattern {
        self.write_count += 1;
        let (previous_run, previous_stride_count) = (self.strides.run.clone(), self.strides.stride_count);
        let previous_record = self.strides.predict_records(1);
        self.strides.record_access(range.clone());
        if self.strides.stride_count < previous_stride_count {
            self.expected_plane = previous_record.and_then(|record| {
                let length = record.stride_bytes * previous_stride_count + (previous_run.end - previous_run.start);
                let end_offset = range.start.checked_add(length)?;
                Some(RangePattern { offset: range.start, end_offset, ..record }).filter(RangePattern::is_valid)
            });
        }
        // A longer claim would take the records that follow from the neighbouring rank, which then recalls it.
        if let Some(plane) = self.expected_plane.filter(|plane| plane.contains_range(&range)) {
            return RangePattern { offset: range.start - (range.start - plane.offset) % plane.stride_bytes, ..plane };
        }
        self.strides.predict_records(self.strides.stride_count * STRIDED_CLAIM_FACTOR).unwrap_or_else(|| {
            let further_bytes = (range.start - self.strides.run.start).saturating_mul(SEQUENTIAL_CLAIM_FACTOR);
            RangePattern::from_range(range.start..range.end.saturating_add(further_bytes).min(MAX_FILE_SIZE_BYTES))
        })
    }

    /// Records that a write needs a claim, and returns `false` if claims cost more round trips than they spare.
    pub fn record_claim(&mut self) -> bool {
        self.claim_count += 1;
        self.claim_count <= FREE_CLAIM_COUNT + self.write_count / WRITES_PER_CLAIM
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the claims that `writes` need, or `None` if the file gives up claiming.
    fn list_claims(writes: impl Iterator<Item = Range<u64>>) -> Option<Vec<RangePattern>> {
        let (mut history, mut claims) = (WritePattern::default(), Vec::<RangePattern>::new());
        for range in writes {
            let prediction = history.record_write(range.clone());
            assert!(prediction.is_valid() && prediction.contains_range(&range), "{prediction:?} for {range:?}");
            if !claims.iter().any(|claim| claim.contains_range(&range)) {
                claims.push(history.record_claim().then_some(prediction)?);
            }
        }
        Some(claims)
    }

    #[test]
    fn sequential_writes_need_logarithmically_many_claims() {
        let claims = list_claims((0..100_000).map(|index| 7 + index * 10..17 + index * 10)).unwrap();
        assert_eq!(claims.len(), 9);
    }

    #[test]
    fn writes_that_repeat_the_end_of_their_predecessor_are_sequential() {
        let claims = list_claims((0..100_000).map(|index| index * 10..index * 10 + 12 - index % 2)).unwrap();
        assert!(claims.len() < 12 && claims.iter().all(|claim| claim.record_bytes == claim.stride_bytes), "{claims:?}");
    }

    #[test]
    fn strided_records_of_two_writes_are_claimed_as_one_pattern() {
        let writes = (0..5000).flat_map(|index| [index * 100..index * 100 + 8, index * 100 + 8..index * 100 + 10]);
        let claims = list_claims(writes).unwrap();
        let shapes = Vec::from_iter(claims[4..].iter().map(|claim| (claim.record_bytes, claim.stride_bytes)));
        assert_eq!(shapes, [(10, 100), (10, 100)]);
    }

    #[test]
    fn plane_that_equals_the_previous_one_is_claimed_exactly_and_at_once() {
        let plane_offsets = [0, 10_003, 20_006, 30_009];
        let record_offsets = plane_offsets.into_iter().flat_map(|offset| (offset..).step_by(100).take(50));
        let claims = list_claims(record_offsets.map(|offset| offset..offset + 2)).unwrap();
        let build_plane =
            |offset| RangePattern { offset, end_offset: offset + 4902, record_bytes: 2, stride_bytes: 100 };
        assert_eq!(claims[3..], plane_offsets.map(build_plane)[1..]);
    }

    #[test]
    fn irregular_writes_stop_claiming() {
        assert_eq!(list_claims((1..100).rev().map(|index| index * index * 3..index * index * 3 + 1)), None);
    }
}

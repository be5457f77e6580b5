//! The byte ranges that sessions with a `Range` lease claim.

use std::ops::Range;

use epochfs_types::{Epoch, MAX_FILE_SIZE_BYTES, SessionId};
use serde::{Deserialize, Serialize};

use super::{Contents, InodeId};

/// Records that are compared before two patterns with different strides are assumed to overlap.
const MAX_COMPARED_RECORD_COUNT: usize = 16;

/// Equally spaced records of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangePattern {
    /// Offset of the first record.
    pub offset: u64,
    /// No byte from this offset on belongs to the pattern.
    pub end_offset: u64,
    /// Length of each record, at least 1.
    pub record_bytes: u64,
    /// Distance between the starts of two records, at least `record_bytes`.
    pub stride_bytes: u64,
}

impl RangePattern {
    /// Returns the pattern of one record.
    pub fn from_range(range: Range<u64>) -> Self {
        let length = range.end - range.start;
        Self { offset: range.start, end_offset: range.end, record_bytes: length, stride_bytes: length }
    }

    /// Returns whether the fields satisfy their conditions. The other methods require that.
    pub fn is_valid(&self) -> bool {
        (1..=self.stride_bytes).contains(&self.record_bytes)
            && self.offset < self.end_offset
            && self.end_offset.max(self.stride_bytes) <= MAX_FILE_SIZE_BYTES
    }

    /// Returns whether `range` lies within one record.
    pub fn contains_range(&self, range: &Range<u64>) -> bool {
        self.offset <= range.start
            && range.end <= self.end_offset
            && (range.start - self.offset) % self.stride_bytes + (range.end - range.start) <= self.record_bytes
    }

    /// Returns an offset below which no byte belongs to both patterns, or `None` if no byte does.
    ///
    /// It is exact if the strides are equal, or if the first common byte is in an early record of either pattern.
    pub fn find_first_overlap(&self, other: &Self) -> Option<u64> {
        let start = self.offset.max(other.offset);
        let mut offset = start;
        for _ in 0..MAX_COMPARED_RECORD_COUNT {
            let has_completed_period = self.stride_bytes == other.stride_bytes && offset - start >= self.stride_bytes;
            if has_completed_period || offset >= self.end_offset.min(other.end_offset) {
                return None;
            }
            let next_offset = other.find_next_byte(self.find_next_byte(offset)?)?;
            if next_offset == offset {
                break;
            }
            offset = next_offset;
        }
        Some(offset)
    }

    /// Returns the pattern's first byte from `offset` on, which must not be below the pattern's.
    fn find_next_byte(&self, offset: u64) -> Option<u64> {
        let position = (offset - self.offset) % self.stride_bytes;
        let next_offset = if position < self.record_bytes { offset } else { offset - position + self.stride_bytes };
        (next_offset < self.end_offset).then_some(next_offset)
    }
}

/// Asks for the exclusive right to write the bytes of `pattern`. It changes no stored state.
///
/// The leader recalls the claims of other sessions below `required_end_offset`, and shortens the pattern so that it
/// overlaps no others. The reply is `None` if the session must return its `Range` leases instead.
///
/// The client discards the grant if, after first sending the request, it has dropped its claims on the file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClaimRanges {
    /// The caller.
    pub session_id: SessionId,
    /// The file.
    pub inode_id: InodeId,
    /// The contents that the caller knows. They must be current, and stay so while any claim exists.
    pub contents: Contents,
    /// The bytes that the caller expects to write.
    pub pattern: RangePattern,
    /// End of the write that is waiting. It lies in the pattern's first record.
    pub required_end_offset: u64,
}

/// A granted claim. It lasts until it is recalled or the session has no `Range` handle of the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeGrant {
    /// The requested pattern, possibly with a lower `end_offset`.
    pub pattern: RangePattern,
    /// The client reaches this epoch before it writes.
    pub minimum_epoch: Epoch,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_patterns() -> Vec<RangePattern> {
        let mut patterns = Vec::new();
        for (offset, end_offset) in [(0, 1), (0, 100), (1, 128), (2, 9), (5, 127), (40, 60)] {
            for stride_bytes in 1..=7 {
                let build_pattern = |record_bytes| RangePattern { offset, end_offset, record_bytes, stride_bytes };
                patterns.extend((1..=stride_bytes).map(build_pattern));
            }
            patterns.push(RangePattern::from_range(offset..end_offset));
        }
        patterns
    }

    fn build_bitmap(pattern: &RangePattern) -> u128 {
        let record_starts = (pattern.offset..pattern.end_offset).step_by(pattern.stride_bytes as usize);
        let bytes = record_starts.flat_map(|start| start..pattern.end_offset.min(start + pattern.record_bytes));
        bytes.fold(0, |bitmap, offset| bitmap | 1 << offset)
    }

    #[test]
    fn overlap_is_never_missed_and_is_exact_for_equal_strides_and_single_records() {
        let patterns = list_patterns();
        for (first, second) in patterns.iter().flat_map(|first| patterns.iter().map(move |second| (first, second))) {
            let common_bytes = build_bitmap(first) & build_bitmap(second);
            let expected_offset = (common_bytes != 0).then(|| u64::from(common_bytes.trailing_zeros()));
            let actual_offset = first.find_first_overlap(second);
            assert!(actual_offset.unwrap_or(u64::MAX) <= expected_offset.unwrap_or(u64::MAX), "{first:?} {second:?}");
            if first.stride_bytes == second.stride_bytes || first.offset + first.record_bytes >= first.end_offset {
                assert_eq!(actual_offset, expected_offset, "{first:?} {second:?}");
            }
        }
    }

    #[test]
    fn range_must_lie_within_one_record() {
        let pattern = RangePattern { offset: 10, end_offset: 32, record_bytes: 4, stride_bytes: 10 };
        let ranges = [10..14, 21..24, 30..32, 9..11, 13..15, 13..21, 30..33];
        assert_eq!(ranges.map(|range| pattern.contains_range(&range)), [true, true, true, false, false, false, false]);
    }
}

//! Equally spaced records, and the claims of feature version 3.

use std::ops::Range;

use epochfs_types::{Epoch, MAX_FILE_SIZE_BYTES, SessionId};
use serde::{Deserialize, Serialize};

use super::{Contents, InodeId};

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
}

/// A claim of the previous release. The reply is always `None`, after which the session returns its `Range` leases.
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

/// Unused. It keeps the encoding of the reply to [`ClaimRanges`].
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

    #[test]
    fn range_must_lie_within_one_record() {
        let pattern = RangePattern { offset: 10, end_offset: 32, record_bytes: 4, stride_bytes: 10 };
        let ranges = [10..14, 21..24, 30..32, 9..11, 13..15, 13..21, 30..33];
        assert_eq!(ranges.map(|range| pattern.contains_range(&range)), [true, true, true, false, false, false, false]);
    }
}

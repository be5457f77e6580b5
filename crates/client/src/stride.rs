//! The detection of equally spaced records in an open file's reads or writes.

use std::ops::Range;

use epochfs_protocol::metadata::RangePattern;
use epochfs_types::MAX_FILE_SIZE_BYTES;

/// The last two runs of accesses. A *run* is a maximal sequence of accesses that each extend it without a gap.
#[derive(Debug, Default)]
pub(crate) struct StrideDetector {
    pub run: Range<u64>,
    previous_run: Range<u64>,
    /// Number of successive runs that started at the same distance from their predecessors.
    pub stride_count: u64,
}

impl StrideDetector {
    /// Records an access of `range`, which is not empty.
    pub fn record_access(&mut self, range: Range<u64>) {
        if self.run.is_empty() {
            (self.run, self.previous_run) = (range.start..range.start, range.start..range.start);
        } else if !(self.run.start..=self.run.end).contains(&range.start) || range.end <= self.run.end {
            let has_same_stride = range.start.checked_sub(self.run.start) == self.get_stride_bytes();
            self.stride_count = if has_same_stride { self.stride_count + 1 } else { 1 };
            self.previous_run = std::mem::replace(&mut self.run, range.start..range.start);
        }
        self.run.end = range.end;
    }

    /// Returns `record_count` records from the current run on, if at least three runs have been equally spaced.
    pub fn predict_records(&self, record_count: u64) -> Option<RangePattern> {
        let stride_bytes = self.get_stride_bytes().filter(|_| self.stride_count >= 2)?;
        let end_offset =
            self.run.start.saturating_add(stride_bytes.saturating_mul(record_count)).min(MAX_FILE_SIZE_BYTES);
        let record_bytes = self.previous_run.end - self.previous_run.start;
        let pattern = RangePattern { offset: self.run.start, end_offset, record_bytes, stride_bytes };
        (pattern.is_valid() && pattern.contains_range(&self.run)).then_some(pattern)
    }

    fn get_stride_bytes(&self) -> Option<u64> {
        self.run.start.checked_sub(self.previous_run.start)
    }
}

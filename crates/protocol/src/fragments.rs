//! The file offsets and checksums of a write's payload.

use std::ops::Range;

use epochfs_types::{Checksums, compute_checksums};
use serde::{Deserialize, Serialize};

/// Upper limit of the fragments of one write.
pub const MAX_FRAGMENT_COUNT: usize = 1024;

/// Contiguous bytes of a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragment {
    /// Their file offsets.
    pub range: Range<u64>,
    /// Their checksums.
    pub checksums: Checksums,
}

/// The consecutive parts of a payload. They are stored as one extent each, and share a version.
///
/// The default describes the empty payload of a tombstone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragments(pub Vec<Fragment>);

impl Fragments {
    /// Describes a `payload` that is contiguous from `offset` on.
    pub fn from_contiguous(offset: u64, payload: &[u8]) -> Self {
        let range = offset..offset + payload.len() as u64;
        Self(vec![Fragment { range, checksums: compute_checksums(offset, payload) }])
    }

    /// Returns the file offsets from the first byte to the last.
    ///
    /// Returns `None` unless there are 1 to [`MAX_FRAGMENT_COUNT`] fragments, which are ascending, disjoint and not empty.
    pub fn get_span(&self) -> Option<Range<u64>> {
        let is_valid = self.0.len() <= MAX_FRAGMENT_COUNT
            && self.0.iter().all(|fragment| !fragment.range.is_empty())
            && self.0.is_sorted_by(|first, second| first.range.end <= second.range.start);
        is_valid.then_some(self.0.first()?.range.start..self.0.last()?.range.end)
    }

    /// Returns each fragment with its indexes in the payload. [`Self::get_span`] must have accepted them.
    pub fn iter_payload_ranges(&self) -> impl Iterator<Item = (&Fragment, Range<usize>)> {
        self.0.iter().scan(0, |end_index, fragment| {
            let start_index = *end_index;
            *end_index += (fragment.range.end - fragment.range.start) as usize;
            Some((fragment, start_index..*end_index))
        })
    }

    /// Returns the length of the payload. [`Self::get_span`] must have accepted the fragments.
    pub fn get_payload_bytes(&self) -> usize {
        self.iter_payload_ranges().last().map_or(0, |(_, indexes)| indexes.end)
    }

    /// Returns whether `payload`, which has [`Self::get_payload_bytes`], matches the checksums.
    pub fn verify_payload(&self, payload: &[u8]) -> bool {
        let mut parts = self.iter_payload_ranges();
        parts
            .all(|(fragment, indexes)| fragment.checksums == compute_checksums(fragment.range.start, &payload[indexes]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_fragments(ranges: impl IntoIterator<Item = Range<u64>>) -> Fragments {
        Fragments(ranges.into_iter().map(|range| Fragment { range, checksums: Checksums::new() }).collect())
    }

    #[test]
    fn span_needs_a_bounded_number_of_ascending_fragments() {
        assert_eq!(build_fragments([1..3, 3..4, 9..10]).get_span(), Some(1..10));
        for ranges in [vec![], vec![1..3, 2..4], vec![5..6, 1..2], vec![1..2, 3..3]] {
            assert_eq!(build_fragments(ranges.clone()).get_span(), None, "{ranges:?}");
        }
        assert_eq!(build_fragments((0..=MAX_FRAGMENT_COUNT as u64).map(|index| index..index + 1)).get_span(), None);
    }

    #[test]
    fn each_fragment_is_verified_against_its_part_of_the_payload() {
        let parts = [Fragments::from_contiguous(7, b"abc").0, Fragments::from_contiguous(65_535, b"de").0];
        let fragments = Fragments(parts.concat());
        assert_eq!(fragments.get_payload_bytes(), 5);
        assert_eq!(
            [b"abcde", b"abcdf", b"bbcde"].map(|payload| fragments.verify_payload(payload)),
            [true, false, false]
        );
    }
}

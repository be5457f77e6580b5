//! The file offsets and checksums of a write's payload.

use std::ops::Range;

use crc_fast::{CrcAlgorithm, Digest};
use serde::{Deserialize, Serialize};

use crate::{BLOCK_SIZE_BYTES, Checksums, compute_checksum, compute_checksums, split_into_blocks};

/// Upper limit of the ranges of one write.
pub const MAX_RANGE_COUNT: usize = 1024;

/// Contiguous bytes of a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayloadRange {
    /// Their file offsets.
    pub range: Range<u64>,
    /// Their checksums.
    pub checksums: Checksums,
}

/// The consecutive parts of a payload. They are stored as one extent each, and share a version.
///
/// The default describes the empty payload of a tombstone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayloadRanges(pub Vec<PayloadRange>);

impl PayloadRanges {
    /// Describes a `payload` that is contiguous from `offset` on.
    pub fn from_contiguous(offset: u64, payload: &[u8]) -> Self {
        let range = offset..offset + payload.len() as u64;
        Self(vec![PayloadRange { range, checksums: compute_checksums(offset, payload) }])
    }

    /// Computes the checksums of `ranges` over the concatenation of `chunks`, which must have their total length.
    pub fn from_chunks(ranges: impl IntoIterator<Item = Range<u64>>, chunks: &[impl AsRef<[u8]>]) -> Self {
        let (mut chunks, mut chunk): (_, &[u8]) = (chunks.iter(), &[]);
        let mut take_bytes = |max_length: usize| {
            if chunk.is_empty() {
                chunk = chunks.next().expect("the chunks have the length of the ranges").as_ref();
            }
            chunk.split_off(..max_length.min(chunk.len())).expect("the length is within the chunk")
        };
        let mut compute_next_checksum = |block: Range<u64>| {
            let length = (block.end - block.start) as usize;
            let first_part = take_bytes(length);
            if first_part.len() == length {
                return compute_checksum(first_part);
            }
            let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
            digest.update(first_part);
            while digest.get_amount() < length as u64 {
                digest.update(take_bytes(length - digest.get_amount() as usize));
            }
            digest.finalize() as u32
        };
        let build_range = |range: Range<u64>| PayloadRange {
            checksums: split_into_blocks(range.clone()).map(&mut compute_next_checksum).collect(),
            range,
        };
        Self(ranges.into_iter().map(build_range).collect())
    }

    /// Returns the index of the range that contains all of the file offsets `range`, which must not be empty.
    pub fn find_range(&self, range: &Range<u64>) -> Option<usize> {
        let index = self.0.partition_point(|part| part.range.end < range.end);
        (!range.is_empty() && self.0.get(index)?.range.start <= range.start).then_some(index)
    }

    /// Widens the file offsets `range` to the bytes that its checksums cover. Returns them with their payload indexes.
    ///
    /// Returns `None` unless one range contains all of `range`.
    pub fn locate_blocks(&self, range: &Range<u64>) -> Option<(PayloadRange, Range<usize>)> {
        let (part, indexes) = self.iter_payload_ranges().nth(self.find_range(range)?)?;
        let blocks = range.start / BLOCK_SIZE_BYTES..range.end.div_ceil(BLOCK_SIZE_BYTES);
        let start = part.range.start.max(blocks.start * BLOCK_SIZE_BYTES);
        let end = part.range.end.min(blocks.end * BLOCK_SIZE_BYTES);
        let first_block = part.range.start / BLOCK_SIZE_BYTES;
        let checksums =
            part.checksums.get((blocks.start - first_block) as usize..(blocks.end - first_block) as usize)?;
        let get_index = |offset: u64| indexes.start + (offset - part.range.start) as usize;
        Some((PayloadRange { range: start..end, checksums: checksums.into() }, get_index(start)..get_index(end)))
    }

    /// Returns the file offsets from the first byte to the last.
    ///
    /// Returns `None` unless there are 1 to [`MAX_RANGE_COUNT`] ranges, which are ascending, disjoint and not empty.
    pub fn get_span(&self) -> Option<Range<u64>> {
        let is_valid = self.0.len() <= MAX_RANGE_COUNT
            && self.0.iter().all(|part| !part.range.is_empty())
            && self.0.is_sorted_by(|first, second| first.range.end <= second.range.start);
        is_valid.then_some(self.0.first()?.range.start..self.0.last()?.range.end)
    }

    /// Returns each range with its indexes in the payload. [`Self::get_span`] must have accepted them.
    pub fn iter_payload_ranges(&self) -> impl Iterator<Item = (&PayloadRange, Range<usize>)> {
        self.0.iter().scan(0, |end_index, part| {
            let start_index = *end_index;
            *end_index += (part.range.end - part.range.start) as usize;
            Some((part, start_index..*end_index))
        })
    }

    /// Returns the length of the payload. [`Self::get_span`] must have accepted the ranges.
    pub fn get_payload_bytes(&self) -> usize {
        self.iter_payload_ranges().last().map_or(0, |(_, indexes)| indexes.end)
    }

    /// Returns whether `payload`, which has [`Self::get_payload_bytes`], matches the checksums.
    pub fn verify_payload(&self, payload: &[u8]) -> bool {
        let mut parts = self.iter_payload_ranges();
        parts.all(|(part, indexes)| part.checksums == compute_checksums(part.range.start, &payload[indexes]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_ranges(ranges: impl IntoIterator<Item = Range<u64>>) -> PayloadRanges {
        PayloadRanges(ranges.into_iter().map(|range| PayloadRange { range, checksums: Checksums::new() }).collect())
    }

    #[test]
    fn span_needs_a_bounded_number_of_ascending_ranges() {
        assert_eq!(build_ranges([1..3, 3..4, 9..10]).get_span(), Some(1..10));
        for ranges in [vec![], vec![1..3, 2..4], vec![5..6, 1..2], vec![1..2, 3..3]] {
            assert_eq!(build_ranges(ranges.clone()).get_span(), None, "{ranges:?}");
        }
        assert_eq!(build_ranges((0..=MAX_RANGE_COUNT as u64).map(|index| index..index + 1)).get_span(), None);
    }

    #[test]
    fn checksums_do_not_depend_on_chunk_boundaries() {
        let data = Vec::from_iter((0..3 * BLOCK_SIZE_BYTES).map(|index| (index % 251) as u8));
        for (offset, chunk_bytes) in [(0, 65_536), (0, 1000), (7, 65_529), (7, 100_000)] {
            let ranges = [offset..offset + 70_000, offset + 80_000..offset + 10_000 + data.len() as u64];
            let ranges = PayloadRanges::from_chunks(ranges, &Vec::from_iter(data.chunks(chunk_bytes)));
            assert!(ranges.get_payload_bytes() == data.len() && ranges.verify_payload(&data));
        }
    }

    #[test]
    fn located_blocks_match_their_checksums() {
        let data = Vec::from_iter((0..200_010).map(|index| (index % 251) as u8));
        let ranges = PayloadRanges::from_chunks([5..15, 100..200_100], &[&data]);
        for (range, expected_range) in
            [(6..7, 5..15), (101..65_537, 100..131_072), (199_000..199_001, 196_608..200_100)]
        {
            let (blocks, indexes) = ranges.locate_blocks(&range).unwrap();
            assert_eq!(blocks.checksums, compute_checksums(expected_range.start, &data[indexes]));
            assert_eq!(blocks.range, expected_range);
        }
        assert_eq!(
            [4..6, 14..101, 20..30, 200_099..200_101].map(|range| ranges.locate_blocks(&range)),
            [const { None }; 4]
        );
    }

    #[test]
    fn each_range_is_verified_against_its_part_of_the_payload() {
        let parts = [PayloadRanges::from_contiguous(7, b"abc").0, PayloadRanges::from_contiguous(65_535, b"de").0];
        let ranges = PayloadRanges(parts.concat());
        assert_eq!(ranges.get_payload_bytes(), 5);
        assert_eq!([b"abcde", b"abcdf", b"bbcde"].map(|payload| ranges.verify_payload(payload)), [true, false, false]);
    }
}

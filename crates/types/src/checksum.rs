//! CRC-32C checksums of file data.

use std::ops::Range;

use smallvec::SmallVec;

use crate::BLOCK_SIZE_BYTES;

/// One checksum for each block that a byte range touches, over the bytes of the range in that block.
pub type Checksums = SmallVec<[u32; 4]>;

/// Returns the CRC-32C of `data`.
pub fn compute_checksum(data: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(data)
}

/// Splits the file offsets `range` at block boundaries.
pub fn split_into_blocks(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let mut start = range.start;
    std::iter::from_fn(move || {
        let block = start..range.end.min((start / BLOCK_SIZE_BYTES + 1) * BLOCK_SIZE_BYTES);
        start = block.end;
        (!block.is_empty()).then_some(block)
    })
}

/// Returns the checksums of `data`, whose first byte is at the file offset `offset`.
pub fn compute_checksums(offset: u64, data: &[u8]) -> Checksums {
    split_into_blocks(offset..offset + data.len() as u64)
        .map(|block| compute_checksum(&data[(block.start - offset) as usize..(block.end - offset) as usize]))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checksum_matches_the_crc32c_check_value() {
        assert_eq!(compute_checksum(b"123456789"), 0xe306_9283);
    }

    #[test]
    fn checksums_are_aligned_to_file_blocks() {
        let expected_checksums = [compute_checksum(b"12"), compute_checksum(b"345")];
        assert_eq!(compute_checksums(BLOCK_SIZE_BYTES - 2, b"12345").as_slice(), expected_checksums);
    }
}

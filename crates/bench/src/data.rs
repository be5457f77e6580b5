//! Incompressible file contents that are a function of a seed and the offset, so that any range can be verified.

use std::ops::Range;

const WORD_BYTES: usize = 8;
/// Size of the pieces in which data is compared. They stay in the L1 cache.
const COMPARE_BYTES: usize = 16 * 1024;

/// Returns the value at `index` of the wyrand sequence `seed`.
pub(crate) fn compute_word(seed: u64, index: u64) -> u64 {
    let state = seed.wrapping_add(index.wrapping_mul(0x2d35_8dcc_aa6c_78a5));
    let product = u128::from(state) * u128::from(state ^ 0x8bb8_4b93_962e_acc9);
    (product >> 64) as u64 ^ product as u64
}

/// Fills `buffer` with the bytes from `offset` of the file with `seed`.
pub(crate) fn fill_data(seed: u64, offset: u64, buffer: &mut [u8]) {
    let get_word = |index| compute_word(seed, index).to_le_bytes();
    let skipped_bytes = offset as usize % WORD_BYTES;
    let (head, body) = buffer.split_at_mut(((WORD_BYTES - skipped_bytes) % WORD_BYTES).min(buffer.len()));
    head.copy_from_slice(&get_word(offset / WORD_BYTES as u64)[skipped_bytes..][..head.len()]);
    let mut index = offset.div_ceil(WORD_BYTES as u64);
    let (words, tail) = body.as_chunks_mut::<WORD_BYTES>();
    for word in words {
        *word = get_word(index);
        index += 1;
    }
    tail.copy_from_slice(&get_word(index)[..tail.len()]);
}

/// Returns how many bytes of `data` differ from those at `offset` of the file with `seed` and the sorted `holes`.
pub(crate) fn count_wrong_bytes(seed: u64, holes: &[Range<u64>], offset: u64, data: &[u8]) -> u64 {
    let mut expected = [0; COMPARE_BYTES];
    let mut wrong_bytes = 0;
    for (piece_offset, actual) in (offset..).step_by(COMPARE_BYTES).zip(data.chunks(COMPARE_BYTES)) {
        let expected = &mut expected[..actual.len()];
        fill_data(seed, piece_offset, expected);
        let end_offset = piece_offset + actual.len() as u64;
        let get_index = |offset: u64| (offset.clamp(piece_offset, end_offset) - piece_offset) as usize;
        let later_holes = &holes[holes.partition_point(|hole| hole.end <= piece_offset)..];
        for hole in later_holes.iter().take_while(|hole| hole.start < end_offset) {
            expected[get_index(hole.start)..get_index(hole.end)].fill(0);
        }
        if actual != expected {
            wrong_bytes += actual.iter().zip(expected.iter()).filter(|(actual, expected)| actual != expected).count();
        }
    }
    wrong_bytes as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_range_equals_the_same_range_of_the_whole() {
        let mut whole = [0; 40];
        fill_data(7, 0, &mut whole);
        for start in 0..20 {
            for length in 0..20 {
                let mut part = vec![0; length];
                fill_data(7, start as u64, &mut part);
                assert_eq!(part, whole[start..start + length]);
            }
        }
    }

    #[test]
    fn changed_misplaced_and_foreign_bytes_are_counted() {
        let mut data = vec![0; 50_000];
        fill_data(7, 3, &mut data);
        assert_eq!(count_wrong_bytes(7, &[], 3, &data), 0);
        assert!(count_wrong_bytes(7, &[], 3 + 65_536, &data) > 49_000);
        assert!(count_wrong_bytes(8, &[], 3, &data) > 49_000);
        data[0] ^= 1;
        data[49_999] ^= 1;
        assert_eq!(count_wrong_bytes(7, &[], 3, &data), 2);
    }

    #[test]
    fn holes_must_have_zeros() {
        let (mut data, holes) = (vec![0; 50_000], [0..5, 16_000..40_000]);
        fill_data(7, 3, &mut data);
        assert!(count_wrong_bytes(7, &holes, 3, &data) > 23_000);
        data[..2].fill(0);
        data[15_997..39_997].fill(0);
        assert_eq!(count_wrong_bytes(7, &holes, 3, &data), 0);
    }
}

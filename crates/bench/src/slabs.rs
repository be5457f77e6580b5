//! The layout of a shared file as NetCDF and HDF5 write it: a header, and variables of which each rank writes one slab.

use std::ops::Range;

use crate::checkpoint::{Checkpoint, HEADER_BYTES};
use crate::data::compute_word;

const MEAN_SMALL_SLAB_BYTES: u64 = 37 << 10;
/// One in this many bytes belongs to a small variable.
const SMALL_BYTES_DIVISOR: u64 = 10;
const MAX_HOLE_BYTES: u64 = 96 << 10;

/// Divides `total_bytes` into `part_count` parts of 0.25 to 1.75 times their mean, and returns the part `index`.
fn compute_part(seed: u64, total_bytes: u64, part_count: u64, index: u64) -> Range<u64> {
    let max_shift = total_bytes / part_count / 8 * 3;
    let compute_boundary = |index: u64| {
        let even_boundary = (u128::from(total_bytes) * u128::from(index) / u128::from(part_count)) as u64;
        match index.is_multiple_of(part_count) {
            true => even_boundary,
            false => even_boundary - max_shift + compute_word(seed, index) % (2 * max_shift + 1),
        }
    };
    compute_boundary(index)..compute_boundary(index + 1)
}

/// Returns the lengths of the parts of `total_bytes` whose mean is about `mean_bytes`.
fn iter_part_lengths(seed: u64, total_bytes: u64, mean_bytes: u64) -> impl Iterator<Item = u64> {
    let part_count = ((total_bytes + mean_bytes / 2) / mean_bytes).max(1);
    (0..part_count)
        .map(move |index| compute_part(seed, total_bytes, part_count, index))
        .map(|part| part.end - part.start)
}

/// Returns the range of the header.
pub(crate) fn get_header(checkpoint: &Checkpoint) -> Range<u64> {
    0..HEADER_BYTES.min(checkpoint.rank_bytes)
}

/// Returns the range of each variable. Small variables follow each large one, and a hole precedes every variable.
pub(crate) fn iter_variables(checkpoint: Checkpoint) -> impl Iterator<Item = Range<u64>> {
    let (seed, rank_count) = (!checkpoint.seed, u64::from(checkpoint.rank_count));
    let mut end_offset = get_header(&checkpoint).end;
    let total_bytes = checkpoint.get_total_bytes() - end_offset;
    let mean_large_bytes = checkpoint.record_bytes.saturating_mul(rank_count).min(total_bytes).max(1);
    let mean_group_bytes = mean_large_bytes + mean_large_bytes / (SMALL_BYTES_DIVISOR - 1);
    let lengths = iter_part_lengths(seed, total_bytes, mean_group_bytes).flat_map(move |group_bytes| {
        let small_bytes = group_bytes / SMALL_BYTES_DIVISOR;
        let small_lengths = iter_part_lengths(seed ^ group_bytes, small_bytes, MEAN_SMALL_SLAB_BYTES * rank_count);
        std::iter::once(group_bytes - small_bytes).chain(small_lengths)
    });
    lengths.filter(|length| *length > 0).map(move |length| {
        let offset = end_offset + 1 + compute_word(seed, end_offset) % length.min(MAX_HOLE_BYTES);
        end_offset = offset + length;
        offset..end_offset
    })
}

/// Returns the slabs of `rank` among `rank_count` ranks, in the order of their offsets. Rank 0 starts with the header.
pub(crate) fn iter_slabs(checkpoint: Checkpoint, rank: u32, rank_count: u32) -> impl Iterator<Item = Range<u64>> {
    let slabs = iter_variables(checkpoint).map(move |variable| {
        let seed = compute_word(checkpoint.seed, !variable.start);
        let slab = compute_part(seed, variable.end - variable.start, rank_count.into(), rank.into());
        variable.start + slab.start..variable.start + slab.end
    });
    (rank == 0).then(|| get_header(&checkpoint)).into_iter().chain(slabs).filter(|slab| !slab.is_empty())
}

/// Returns the holes, in the order of their offsets.
pub(crate) fn iter_holes(checkpoint: Checkpoint) -> impl Iterator<Item = Range<u64>> {
    let mut end_offset = get_header(&checkpoint).end;
    iter_variables(checkpoint).map(move |variable| std::mem::replace(&mut end_offset, variable.end)..variable.start)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Pattern;

    fn create_checkpoint(rank_count: u32, rank_bytes: u64) -> Checkpoint {
        Checkpoint { seed: 1, ..Checkpoint::generate(Pattern::Slabs, rank_count, rank_bytes) }
    }

    #[test]
    fn slabs_and_holes_cover_the_file_once() {
        let cases = [(1, 1), (7, 1), (3, 2_009), (16, 96 << 20), (501, 5_000_001)];
        for ((rank_count, rank_bytes), read_rank_count) in
            cases.into_iter().flat_map(|case| [(case, None), (case, Some(12))])
        {
            let checkpoint = Checkpoint { read_rank_count, ..create_checkpoint(rank_count, rank_bytes) };
            let ranks = 0..checkpoint.get_read_rank_count();
            let mut ranges = Vec::from_iter(ranks.flat_map(|rank| checkpoint.iter_verified_ranges(rank)));
            assert_eq!(ranges.iter().map(|slab| slab.end - slab.start).sum::<u64>(), checkpoint.get_total_bytes());
            ranges.extend(iter_holes(checkpoint));
            ranges.sort_by_key(|range| range.start);
            let end_offset = ranges.iter().try_fold(0, |offset, range| (range.start == offset).then_some(range.end));
            assert_eq!(end_offset, Some(checkpoint.get_file_size(0)), "{checkpoint:?}");
        }
    }

    #[test]
    fn slabs_are_uneven_and_a_tenth_of_the_bytes_is_in_small_ones() {
        let checkpoint = create_checkpoint(768_000, 312_500_000);
        let lengths = Vec::from_iter(iter_slabs(checkpoint, 400_000, 768_000).map(|slab| slab.end - slab.start));
        let (small_lengths, large_lengths): (Vec<u64>, Vec<u64>) =
            lengths.iter().partition(|length| **length < 200_000);
        let small_percent = 100 * small_lengths.iter().sum::<u64>() / lengths.iter().sum::<u64>();
        assert!((8..=12).contains(&small_percent), "small_percent is {small_percent}");
        assert!(large_lengths.iter().min() < Some(&(2 << 20)) && large_lengths.iter().max() > Some(&(6 << 20)));
    }
}

//! The division of buffered writes into requests.

use std::ops::Range;

use bytes::Bytes;
use epochfs_data_client::{WriteData, concatenate_chunks, split_into_requests};
use epochfs_map::Layout;
use epochfs_runtime::record_coverage;
use epochfs_types::MAX_RANGE_COUNT;

use crate::extent_map::{ExtentMap, get_total_length, slice_chunks};

/// A piece of this length has a request of its own, so that it arrives in a buffer that is aligned for direct I/O.
const MIN_SEPARATE_BYTES: u64 = 256 << 10;
/// A primary keeps several writes in flight whatever their length, so longer ones would queue for seconds on slow disks.
const MAX_REPLICATED_BYTES: u64 = 1 << 20;
/// Chunks with a lower mean length are copied into one buffer before they are sent.
const MIN_CHUNK_BYTES: u64 = 16 << 10;

/// Returns the requests that write `dirty`. Short runs in one stripe share a request, and no request ends inside the
/// block of a run. With `is_coded`, long runs share one too, because each alone might be too short to be coded.
pub(crate) fn build_requests(layout: Layout, dirty: ExtentMap, is_coded: bool) -> Vec<WriteData> {
    let mut batches: Vec<(Vec<Range<u64>>, Vec<Bytes>)> = Vec::new();
    for (run, run_chunks) in dirty.into_runs() {
        for piece in split_into_requests(layout, run.clone()).flat_map(|piece| split_replicated_piece(piece, is_coded))
        {
            let piece_chunks = slice_chunks(run.start, &run_chunks, &piece);
            match batches.last_mut().filter(|(ranges, _)| can_join(layout, ranges, &piece, is_coded)) {
                Some((ranges, chunks)) => {
                    record_coverage("write: range added to a request");
                    ranges.push(piece);
                    chunks.extend(piece_chunks);
                }
                None => batches.push((vec![piece], piece_chunks)),
            }
        }
    }
    batches
        .into_iter()
        .map(|(ranges, chunks)| WriteData::Chunks { ranges, chunks: consolidate_chunks(chunks) })
        .collect()
}

/// Splits a `piece` that is too long to be replicated at the multiples of `MAX_REPLICATED_BYTES`.
fn split_replicated_piece(mut piece: Range<u64>, is_coded: bool) -> impl Iterator<Item = Range<u64>> {
    std::iter::from_fn(move || {
        let is_last = is_coded || piece.end - piece.start <= MAX_REPLICATED_BYTES;
        let end = if is_last { piece.end } else { (piece.start + 1).next_multiple_of(MAX_REPLICATED_BYTES) };
        (!piece.is_empty()).then(|| std::mem::replace(&mut piece.start, end)..end)
    })
}

fn can_join(layout: Layout, ranges: &[Range<u64>], piece: &Range<u64>, is_coded: bool) -> bool {
    let is_short = |range: &Range<u64>| is_coded || range.end - range.start < MIN_SEPARATE_BYTES;
    ranges.len() < MAX_RANGE_COUNT
        && is_short(&ranges[0])
        && is_short(piece)
        && split_into_requests(layout, ranges[0].start..piece.end).nth(1).is_none()
}

/// Returns `chunks`, as one buffer if they are many and small.
fn consolidate_chunks(chunks: Vec<Bytes>) -> Vec<Bytes> {
    let length = get_total_length(&chunks);
    if chunks.len() < 2 || length / chunks.len() as u64 >= MIN_CHUNK_BYTES {
        return chunks;
    }
    vec![concatenate_chunks(&chunks)]
}

#[cfg(test)]
mod tests {
    use epochfs_types::DataId;

    use super::*;

    const STRIPE_BYTES: u64 = 1 << 20;

    /// Returns the start offsets of the ranges of each request for `writes`, which are offsets and lengths.
    fn list_requests(writes: impl IntoIterator<Item = (u64, u64)>) -> Vec<Vec<u64>> {
        let mut dirty = ExtentMap::default();
        writes.into_iter().for_each(|(offset, length)| dirty.insert_extent(offset, vec![1; length as usize].into()));
        let requests =
            build_requests(Layout { data_id: DataId(1), stripe_size_bytes: STRIPE_BYTES as u32 }, dirty, false);
        requests.iter().map(|data| data.get_ranges().iter().map(|range| range.start).collect()).collect()
    }

    #[test]
    fn short_runs_of_one_stripe_share_a_request() {
        let writes =
            [(0, 5), (10, 5), (20, MIN_SEPARATE_BYTES), (900_000, 5), (STRIPE_BYTES - 1, 2), (STRIPE_BYTES + 9, 1)];
        let expected_offsets =
            [vec![0, 10], vec![20], vec![900_000, STRIPE_BYTES - 1], vec![STRIPE_BYTES, STRIPE_BYTES + 9]];
        assert_eq!(list_requests(writes), expected_offsets);
    }

    #[test]
    fn only_a_coded_run_has_requests_above_one_mebibyte() {
        const MIB: u64 = 1 << 20;
        for (is_coded, expected_ends) in [(true, vec![3 * MIB + 5]), (false, vec![MIB, 2 * MIB, 3 * MIB, 3 * MIB + 5])]
        {
            let mut dirty = ExtentMap::default();
            dirty.insert_extent(5, vec![1; 3 << 20].into());
            let requests = build_requests(Layout { data_id: DataId(1), stripe_size_bytes: 4 << 20 }, dirty, is_coded);
            assert_eq!(Vec::from_iter(requests.iter().map(|data| data.get_span().end)), expected_ends);
        }
    }

    #[test]
    fn request_has_a_bounded_number_of_ranges() {
        let requests = list_requests((0..=MAX_RANGE_COUNT as u64).map(|index| (2 * index, 1)));
        assert_eq!(Vec::from_iter(requests.iter().map(Vec::len)), [MAX_RANGE_COUNT, 1]);
    }
}

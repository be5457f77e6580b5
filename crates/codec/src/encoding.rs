//! Cuts a payload into fragments without copying it, and computes their parity and checksums.

use bytes::Bytes;
use epochfs_runtime::Buffer;
use epochfs_types::{BLOCK_SIZE_BYTES, Checksums, MAX_WIDTH, PARITY_COUNT, PayloadRanges, compute_checksum};

use crate::{FRAGMENT_ALIGNMENT_BYTES, Geometry};

const BLOCK_BYTES: usize = BLOCK_SIZE_BYTES as usize;
static PADDING: [u8; MAX_WIDTH * FRAGMENT_ALIGNMENT_BYTES] = [0; _];

/// One fragment, ready to be put.
#[derive(Clone, Debug)]
pub struct EncodedFragment {
    /// Their concatenation is the fragment. Those of a data fragment share the payload's memory.
    pub chunks: Vec<Bytes>,
    /// One checksum for each 64 KiB of the fragment.
    pub checksums: Checksums,
}

/// Returns the `width` fragments of the concatenation of `chunks`, which `ranges` must describe.
pub fn encode_payload(ranges: &PayloadRanges, chunks: &[Bytes], width: usize) -> Vec<EncodedFragment> {
    let payload_bytes = ranges.get_payload_bytes();
    assert_eq!(chunks.iter().map(Bytes::len).sum::<usize>(), payload_bytes, "the chunks do not match the ranges");
    let geometry = Geometry::new(payload_bytes, width);
    let mut remaining_chunks = chunks.iter().cloned().chain([Bytes::from_static(&PADDING)]);
    let (mut chunk, mut fragments) = (Bytes::new(), Vec::with_capacity(width));
    for index in 0..geometry.data_fragment_count {
        let (mut chunks, mut missing_bytes) = (Vec::new(), geometry.fragment_bytes);
        while missing_bytes > 0 {
            while chunk.is_empty() {
                chunk = remaining_chunks.next().expect("the padding fills the last fragment");
            }
            let length = chunk.len().min(missing_bytes);
            chunks.push(chunk.split_to(length));
            missing_bytes -= length;
        }
        let checksums = find_checksums(ranges, geometry, index).unwrap_or_else(|| {
            let whole_fragment = std::iter::once(0..geometry.fragment_bytes as u64);
            PayloadRanges::from_chunks(whole_fragment, &chunks).0.remove(0).checksums
        });
        fragments.push(EncodedFragment { chunks, checksums });
    }
    fragments.extend(compute_parity(geometry, &fragments));
    fragments
}

/// Returns the checksums of the data fragment `index` if its blocks are blocks of the file, as in a sequential write.
fn find_checksums(
    ranges: &PayloadRanges,
    Geometry { fragment_bytes, .. }: Geometry,
    index: usize,
) -> Option<Checksums> {
    let (start, end) = (index * fragment_bytes, (index + 1) * fragment_bytes);
    let (part, indexes) = ranges.iter_payload_ranges().find(|(_, indexes)| end <= indexes.end)?;
    let skipped_bytes = start.checked_sub(indexes.start)? + (part.range.start % BLOCK_SIZE_BYTES) as usize;
    let is_aligned = skipped_bytes.is_multiple_of(BLOCK_BYTES) && fragment_bytes.is_multiple_of(BLOCK_BYTES);
    is_aligned.then(|| part.checksums[skipped_bytes / BLOCK_BYTES..][..fragment_bytes / BLOCK_BYTES].into())
}

/// Works one block at a time, so that the parity is still in the processor's cache for its checksum.
fn compute_parity(geometry: Geometry, data_fragments: &[EncodedFragment]) -> [EncodedFragment; PARITY_COUNT] {
    let mut outputs = [(); PARITY_COUNT].map(|()| (Buffer::allocate(geometry.fragment_bytes), Checksums::new()));
    let mut remaining_chunks = Vec::from_iter(data_fragments.iter().map(|fragment| fragment.chunks.iter()));
    let mut current_chunks: Vec<&[u8]> = vec![&[]; data_fragments.len()];
    let (mut inputs, mut start) = (Vec::with_capacity(data_fragments.len()), 0);
    while start < geometry.fragment_bytes {
        let block_start = start - start % BLOCK_BYTES;
        let block_end = geometry.fragment_bytes.min(block_start + BLOCK_BYTES);
        let mut end = block_end;
        for (chunk, chunks) in current_chunks.iter_mut().zip(&mut remaining_chunks) {
            if chunk.is_empty() {
                *chunk = chunks.next().expect("the chunks have the length of the fragment");
            }
            end = end.min(start + chunk.len());
        }
        inputs.clear();
        inputs.extend(current_chunks.iter_mut().filter_map(|chunk| chunk.split_off(..end - start)));
        let mut parity = outputs.each_mut().map(|(buffer, _)| &mut buffer[start..end]);
        geometry.get_coder().encode(&inputs, &mut parity).expect("all slices have one length");
        if end == block_end {
            for (buffer, checksums) in &mut outputs {
                checksums.push(compute_checksum(&buffer[block_start..end]));
            }
        }
        start = end;
    }
    outputs.map(|(buffer, checksums)| EncodedFragment { chunks: vec![buffer.into_bytes()], checksums })
}

//! Cuts a payload into fragments without copying it, and computes their parity and checksums.

use std::ops::Range;

use bytes::Bytes;
use epochfs_runtime::Buffer;
use epochfs_types::{
    BLOCK_SIZE_BYTES, Checksums, MAX_WIDTH, PARITY_COUNT, PayloadRange, PayloadRanges, compute_checksum,
    compute_joint_checksum,
};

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
    assert_eq!(
        chunks.iter().map(Bytes::len).sum::<usize>(),
        ranges.get_payload_bytes(),
        "the chunks do not match the ranges"
    );
    encode_chunks(chunks, width)
}

/// Like [`PayloadRanges::from_chunks`] and then [`encode_payload`], but it reads an aligned write's bytes only once.
pub fn encode_write(ranges: &[Range<u64>], chunks: &[Bytes], width: usize) -> (PayloadRanges, Vec<EncodedFragment>) {
    let fragments = encode_chunks(chunks, width);
    let data_fragments = &fragments[..width - PARITY_COUNT];
    let ranges = match ranges {
        // The blocks of the fragments are those of the file.
        [range]
            if range.start.is_multiple_of(BLOCK_SIZE_BYTES)
                && (range.end - range.start).is_multiple_of(data_fragments.len() as u64 * BLOCK_SIZE_BYTES) =>
        {
            let checksums = data_fragments.iter().flat_map(|fragment| fragment.checksums.iter().copied()).collect();
            PayloadRanges(vec![PayloadRange { range: range.clone(), checksums }])
        }
        _ => PayloadRanges::from_chunks(ranges.iter().cloned(), chunks),
    };
    (ranges, fragments)
}

fn encode_chunks(chunks: &[Bytes], width: usize) -> Vec<EncodedFragment> {
    let geometry = Geometry::new(chunks.iter().map(Bytes::len).sum(), width);
    let mut remaining_chunks = chunks.iter().cloned().chain([Bytes::from_static(&PADDING)]);
    let (mut chunk, mut fragments) = (Bytes::new(), Vec::with_capacity(width));
    for _ in 0..geometry.data_fragment_count {
        let (mut chunks, mut missing_bytes) = (Vec::new(), geometry.fragment_bytes);
        while missing_bytes > 0 {
            while chunk.is_empty() {
                chunk = remaining_chunks.next().expect("the padding fills the last fragment");
            }
            let length = chunk.len().min(missing_bytes);
            chunks.push(chunk.split_to(length));
            missing_bytes -= length;
        }
        fragments.push(chunks);
    }
    let (data_checksums, parity_fragments) = compute_parity(geometry, &fragments);
    let build_fragment = |(chunks, checksums)| EncodedFragment { chunks, checksums };
    fragments.into_iter().zip(data_checksums).map(build_fragment).chain(parity_fragments).collect()
}

/// Returns the checksums of each of `data_fragments`, and the parity fragments.
///
/// It works on one block of each fragment at a time, so that those are still in the processor's cache for their checksums.
fn compute_parity(
    geometry: Geometry,
    data_fragments: &[Vec<Bytes>],
) -> (Vec<Checksums>, [EncodedFragment; PARITY_COUNT]) {
    let mut data_checksums = vec![Checksums::new(); data_fragments.len()];
    let mut block_parts: Vec<Vec<&[u8]>> = vec![Vec::new(); data_fragments.len()];
    let mut outputs = [(); PARITY_COUNT].map(|()| (Buffer::allocate(geometry.fragment_bytes), Checksums::new()));
    let mut remaining_chunks = Vec::from_iter(data_fragments.iter().map(|chunks| chunks.iter()));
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
        block_parts.iter_mut().zip(&inputs).for_each(|(parts, input)| parts.push(input));
        if end == block_end {
            for (checksums, parts) in data_checksums.iter_mut().zip(&mut block_parts) {
                checksums.push(compute_joint_checksum(parts));
                parts.clear();
            }
            for (buffer, checksums) in &mut outputs {
                checksums.push(compute_checksum(&buffer[block_start..end]));
            }
        }
        start = end;
    }
    (
        data_checksums,
        outputs.map(|(buffer, checksums)| EncodedFragment { chunks: vec![buffer.into_bytes()], checksums }),
    )
}

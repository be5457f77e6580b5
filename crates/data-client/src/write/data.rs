//! The content of a write.

use std::ops::Range;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use epochfs_protocol::storage::WriteContent;
use epochfs_protocol::{Fragment, Fragments};
use epochfs_transport::Payload;
use epochfs_types::{compute_checksum, split_into_blocks};

/// What a write stores.
#[derive(Clone, Debug)]
pub enum WriteData {
    /// Bytes within one range of [`crate::split_into_requests`].
    Chunks {
        /// From 1 to [`epochfs_protocol::MAX_FRAGMENT_COUNT`] file ranges, which are ascending, disjoint and not empty.
        ranges: Vec<Range<u64>>,
        /// Their concatenation holds the bytes of all `ranges`.
        chunks: Vec<Bytes>,
    },
    /// A hole, in those stripes of the range that the group of its first byte stores.
    Zeros(Range<u64>),
}

impl WriteData {
    /// Returns the file offsets that the write changes.
    pub fn get_ranges(&self) -> &[Range<u64>] {
        match self {
            Self::Chunks { ranges, .. } => ranges,
            Self::Zeros(range) => std::slice::from_ref(range),
        }
    }

    /// Returns the file offsets from the first byte to the last.
    pub fn get_span(&self) -> Range<u64> {
        let ranges = self.get_ranges();
        ranges[0].start..ranges[ranges.len() - 1].end
    }

    /// Returns the message content and the payload.
    pub(super) fn encode_content(self) -> (WriteContent, Payload) {
        match self {
            Self::Chunks { ranges, chunks } => {
                (WriteContent::Data(build_fragments(ranges, &chunks)), chunks.into_iter().collect())
            }
            Self::Zeros(range) => (WriteContent::Zeros { length: range.end - range.start }, Payload::default()),
        }
    }
}

/// Computes the checksums of `ranges` over the concatenation of `chunks`, without copying them.
fn build_fragments(ranges: Vec<Range<u64>>, chunks: &[Bytes]) -> Fragments {
    let (mut chunks, mut chunk): (_, &[u8]) = (chunks.iter(), &[]);
    let mut take_bytes = |max_length: usize| {
        if chunk.is_empty() {
            chunk = chunks.next().expect("the chunks have the length of the ranges");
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
    let build_fragment = |range: Range<u64>| Fragment {
        checksums: split_into_blocks(range.clone()).map(&mut compute_next_checksum).collect(),
        range,
    };
    Fragments(ranges.into_iter().map(build_fragment).collect())
}

#[cfg(test)]
mod tests {
    use epochfs_types::BLOCK_SIZE_BYTES;

    use super::*;

    #[test]
    fn checksums_do_not_depend_on_chunk_boundaries() {
        let data = Bytes::from_iter((0..3 * BLOCK_SIZE_BYTES).map(|index| (index % 251) as u8));
        for (offset, chunk_bytes) in [(0, 65_536), (0, 1000), (7, 65_529), (7, 100_000)] {
            let chunks = Vec::from_iter(data.chunks(chunk_bytes).map(|chunk| data.slice_ref(chunk)));
            let ranges = vec![offset..offset + 70_000, offset + 80_000..offset + 10_000 + data.len() as u64];
            let fragments = build_fragments(ranges, &chunks);
            assert!(fragments.get_payload_bytes() == data.len() && fragments.verify_payload(&data));
        }
    }
}

//! The content of a write.

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use epochfs_protocol::storage::WriteContent;
use epochfs_transport::Payload;
use epochfs_types::{BLOCK_SIZE_BYTES, Checksums, compute_checksums};

/// What a write stores.
#[derive(Clone, Debug)]
pub enum WriteData {
    /// The concatenation of these buffers. It must fit in one range of [`crate::split_into_requests`].
    Chunks(Vec<Bytes>),
    /// A hole of `length` bytes, in those stripes that the group of the first byte stores.
    Zeros {
        /// Number of bytes.
        length: u64,
    },
}

impl WriteData {
    /// Returns the number of bytes that the write covers.
    pub fn get_length(&self) -> u64 {
        match self {
            Self::Chunks(chunks) => chunks.iter().map(|chunk| chunk.len() as u64).sum(),
            Self::Zeros { length } => *length,
        }
    }

    /// Returns the message content and the payload of a write at `offset`.
    pub(super) fn encode_content(self, offset: u64) -> (WriteContent, Payload) {
        match self {
            Self::Chunks(chunks) => {
                (WriteContent::Data(compute_chunk_checksums(offset, &chunks)), chunks.into_iter().collect())
            }
            Self::Zeros { length } => (WriteContent::Zeros { length }, Payload::default()),
        }
    }
}

/// Returns the checksums of the concatenation of `chunks`, without copying them.
fn compute_chunk_checksums(offset: u64, chunks: &[Bytes]) -> Checksums {
    if let [chunk] = chunks {
        return compute_checksums(offset, chunk);
    }
    let mut checksums = Checksums::new();
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    let mut position = offset;
    for mut chunk in chunks.iter().map(Bytes::as_ref) {
        while !chunk.is_empty() {
            let block_part;
            (block_part, chunk) =
                chunk.split_at(chunk.len().min((BLOCK_SIZE_BYTES - position % BLOCK_SIZE_BYTES) as usize));
            digest.update(block_part);
            position += block_part.len() as u64;
            if position.is_multiple_of(BLOCK_SIZE_BYTES) {
                checksums.push(digest.finalize_reset() as u32);
            }
        }
    }
    if !position.is_multiple_of(BLOCK_SIZE_BYTES) {
        checksums.push(digest.finalize() as u32);
    }
    checksums
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checksums_do_not_depend_on_chunk_boundaries() {
        let data = Bytes::from_iter((0..3 * BLOCK_SIZE_BYTES).map(|index| (index % 251) as u8));
        for (offset, chunk_bytes) in [(0, 65_536), (0, 1000), (7, 65_529), (7, 100_000)] {
            let chunks = Vec::from_iter(data.chunks(chunk_bytes).map(|chunk| data.slice_ref(chunk)));
            assert_eq!(compute_chunk_checksums(offset, &chunks), compute_checksums(offset, &data));
        }
    }
}

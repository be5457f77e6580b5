//! Joins the FUSE requests into which the kernel splits one write call.
//!
//! Invariant: the bytes that an inspected call writes to one block are released in one [`JoinedWrite`], and no bytes
//! are retained unless another piece is known to follow. This module does no I/O and uses no clock.

use std::ops::Range;

use bytes::Bytes;
use epochfs_runtime::Buffer;
use epochfs_types::MAX_EXTENT_BYTES;

use crate::caller::SystemCall;

/// A longer `O_APPEND` call is appended in several parts, between which other clients can append.
const MAX_ATOMIC_APPEND_BYTES: u64 = 64 * 1024 * 1024;

/// One FUSE write request, without its data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Piece {
    pub thread_id: u32,
    /// `None` if the call cannot be inspected.
    pub call: Option<SystemCall>,
    /// For an append, the kernel's guess; it only shows whether pieces are contiguous.
    pub offset: u64,
    pub is_append: bool,
}

/// Bytes to pass to the client library in one call.
#[derive(Debug, PartialEq, Eq)]
pub struct JoinedWrite {
    /// `None` for an append.
    pub offset: Option<u64>,
    pub chunks: Vec<Bytes>,
}

/// What becomes of one piece.
pub struct JoinedPiece {
    /// The bytes that can be written now.
    pub write: Option<JoinedWrite>,
    /// Whether `write` has bytes of pieces that have been answered already.
    pub includes_earlier_pieces: bool,
    /// Present if the call has more pieces.
    pub unfinished_call: Option<UnfinishedCall>,
}

/// A call of which more pieces are expected.
pub struct UnfinishedCall {
    /// The piece that would continue the call.
    awaited_piece: Piece,
    received_byte_count: u64,
    /// The bytes that precede `awaited_piece` and have not been released.
    retained_chunk: Option<PartialChunk>,
}

/// A buffer that ends at a block boundary or at the end of its call, and is released when it is full.
struct PartialChunk {
    buffer: Buffer,
    filled_length: usize,
}

impl PartialChunk {
    /// Copies and removes as much from the start of `data` as fits.
    fn fill_from(&mut self, data: &mut &[u8]) {
        let (head, tail) = data.split_at(data.len().min(self.buffer.len() - self.filled_length));
        self.buffer[self.filled_length..][..head.len()].copy_from_slice(head);
        self.filled_length += head.len();
        *data = tail;
    }

    fn into_bytes(mut self) -> Bytes {
        self.buffer.truncate(self.filled_length);
        self.buffer.into_bytes()
    }
}

impl UnfinishedCall {
    pub fn get_awaited_piece(&self) -> &Piece {
        &self.awaited_piece
    }

    pub fn get_received_byte_count(&self) -> u64 {
        self.received_byte_count
    }

    /// Returns the file offsets of the retained bytes.
    pub fn get_retained_range(&self) -> Range<u64> {
        let length = self.retained_chunk.as_ref().map_or(0, |chunk| chunk.filled_length as u64);
        self.awaited_piece.offset - length..self.awaited_piece.offset
    }

    /// Ends the call, and returns its retained bytes.
    pub fn into_write(self) -> Option<JoinedWrite> {
        let offset = (!self.awaited_piece.is_append).then_some(self.get_retained_range().start);
        Some(JoinedWrite { offset, chunks: vec![self.retained_chunk?.into_bytes()] })
    }
}

/// Joins `data` with the bytes that `continued_call` has retained. Each byte is copied once.
///
/// `remaining_byte_count` is the length of the pieces that are known to follow.
pub fn join_piece(
    continued_call: Option<UnfinishedCall>,
    piece: Piece,
    mut data: &[u8],
    remaining_byte_count: u64,
) -> JoinedPiece {
    let start_offset = continued_call.as_ref().map_or(piece.offset, |call| call.get_retained_range().start);
    let (earlier_byte_count, mut retained_chunk) =
        continued_call.map_or((0, None), |call| (call.received_byte_count, call.retained_chunk));
    let received_byte_count = earlier_byte_count + data.len() as u64;
    let end_offset = piece.offset + data.len() as u64;
    let is_last_piece = remaining_byte_count == 0;

    let mut chunks = Vec::new();
    while !data.is_empty() {
        let chunk = retained_chunk.get_or_insert_with(|| {
            let offset = end_offset - data.len() as u64;
            let length = choose_chunk_end(offset, end_offset + remaining_byte_count, piece.is_append) - offset;
            PartialChunk { buffer: Buffer::allocate(length as usize), filled_length: 0 }
        });
        chunk.fill_from(&mut data);
        let is_finished = chunk.filled_length == chunk.buffer.len() || is_last_piece;
        chunks.extend(retained_chunk.take_if(|_| is_finished).map(PartialChunk::into_bytes));
    }
    let awaited_piece = Piece { offset: end_offset, ..piece };
    JoinedPiece {
        write: (!chunks.is_empty()).then(|| JoinedWrite { offset: (!piece.is_append).then_some(start_offset), chunks }),
        includes_earlier_pieces: start_offset < piece.offset,
        unfinished_call: (!is_last_piece).then_some(UnfinishedCall {
            awaited_piece,
            received_byte_count,
            retained_chunk,
        }),
    }
}

/// Returns the end offset of a chunk that starts at `offset`. Chunks are as large as an extent, because each costs a
/// shared file a round trip.
fn choose_chunk_end(offset: u64, call_end_offset: u64, is_append: bool) -> u64 {
    if is_append {
        call_end_offset.min(offset + MAX_ATOMIC_APPEND_BYTES)
    } else if call_end_offset - offset <= MAX_EXTENT_BYTES {
        call_end_offset
    } else {
        (offset + 1).next_multiple_of(MAX_EXTENT_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use epochfs_types::BLOCK_SIZE_BYTES;

    use super::*;
    use crate::request_limit::RequestLimit;
    use crate::split_read::count_bytes;

    const LIMIT: RequestLimit = RequestLimit { page_count: 256, page_size_bytes: 4096 };
    const CALL: Option<SystemCall> = Some(SystemCall { number: libc::SYS_writev, arguments: [0; 6] });
    const MIB: usize = 1024 * 1024;

    /// Returns the lengths of the requests for `segments` (address, length), as `fuse_get_user_pages` forms them.
    fn split_like_kernel(segments: &[(u64, u64)]) -> Vec<usize> {
        let mut page_lengths = Vec::new();
        for &(mut address, length) in segments {
            let end_address = address + length;
            while address < end_address {
                let page_end = (address + 1).next_multiple_of(LIMIT.page_size_bytes).min(end_address);
                page_lengths.push((page_end - address) as usize);
                address = page_end;
            }
        }
        page_lengths.chunks(LIMIT.page_count as usize).map(|pages| pages.iter().sum()).collect()
    }

    fn join_call(first_piece: Piece, data: &[u8], lengths: &[usize]) -> (Vec<JoinedWrite>, Option<UnfinishedCall>) {
        let (mut writes, mut unfinished_call) = (Vec::new(), None::<UnfinishedCall>);
        let mut start_index = 0;
        for &length in lengths {
            let piece = Piece { offset: first_piece.offset + start_index as u64, ..first_piece };
            assert_eq!(unfinished_call.as_ref().map(|call| call.awaited_piece), (start_index > 0).then_some(piece));
            let (piece_data, remaining_data) = data[start_index..].split_at(length);
            assert!(remaining_data.is_empty() || LIMIT.may_split_any_call(length as u64));
            let joined = join_piece(unfinished_call, piece, piece_data, remaining_data.len() as u64);
            writes.extend(joined.write);
            unfinished_call = joined.unfinished_call;
            start_index += length;
        }
        (writes, unfinished_call)
    }

    fn list_ranges(writes: &[JoinedWrite]) -> Vec<(Option<u64>, usize)> {
        writes.iter().map(|write| (write.offset, count_bytes(&write.chunks) as usize)).collect()
    }

    fn generate_segments() -> impl Strategy<Value = Vec<(u64, u64)>> {
        prop_oneof![
            prop::collection::vec((0..4096u64, 1..6_000_000u64), 1..3),
            prop::collection::vec((0..4096u64, 1..6000u64), 100..1024),
            prop::collection::vec((4094..4096u64, 1..3u64), 100..1024),
        ]
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 128, ..ProptestConfig::default() })]

        #[test]
        fn call_is_released_whole_and_split_only_at_block_boundaries(
            segments in generate_segments(), offset in 0..200_000u64, is_append: bool,
        ) {
            let byte_count: u64 = segments.iter().map(|(_, length)| length).sum();
            let data: Vec<u8> = (0..byte_count).map(|index| (index % 251) as u8).collect();
            let piece = Piece { thread_id: 7, call: CALL, offset, is_append };
            let (writes, unfinished_call) = join_call(piece, &data, &split_like_kernel(&segments));

            prop_assert!(unfinished_call.is_none());
            prop_assert!(writes.iter().flat_map(|write| &write.chunks).flatten().eq(&data));
            let mut expected_offset = offset;
            for (index, write) in writes.iter().enumerate() {
                prop_assert_eq!(write.offset, (!is_append).then_some(expected_offset));
                prop_assert!(index == 0 || (!is_append && expected_offset.is_multiple_of(BLOCK_SIZE_BYTES)));
                expected_offset += count_bytes(&write.chunks);
            }
        }
    }

    #[test]
    fn call_that_ends_early_releases_its_retained_bytes() {
        let piece = Piece { thread_id: 7, call: CALL, offset: 10, is_append: false };
        let first = join_piece(None, piece, &vec![1; MIB], 2 * MIB as u64);
        assert_eq!(first.write, None);
        let last = join_piece(first.unfinished_call, Piece { offset: MIB as u64 + 10, ..piece }, &vec![1; MIB], 0);
        assert_eq!(list_ranges(last.write.as_slice()), [(Some(10), 2 * MIB)]);
        assert!(last.unfinished_call.is_none());
    }

    #[test]
    fn aborted_call_returns_its_retained_bytes() {
        let piece = Piece { thread_id: 7, call: CALL, offset: 10, is_append: false };
        let call = join_piece(None, piece, &vec![1; MIB], MIB as u64).unfinished_call.unwrap();
        assert_eq!(list_ranges(call.into_write().as_slice()), [(Some(10), MIB)]);
    }
}

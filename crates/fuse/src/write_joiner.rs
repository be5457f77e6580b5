//! Joins the FUSE requests into which the kernel splits one write call.
//!
//! Invariant: the bytes that one call writes to one block are released in one [`JoinedWrite`], and all bytes of an
//! inspected call have been released when its last piece is answered. This module does no I/O and uses no clock.

use std::ops::Range;

use bytes::Bytes;
use epochfs_runtime::Buffer;
use epochfs_types::{BLOCK_SIZE_BYTES, MAX_EXTENT_BYTES};

use crate::caller::{MAX_SEGMENT_COUNT, WriteCall};

/// A longer `O_APPEND` call is appended in several parts, between which other clients can append.
const MAX_ATOMIC_APPEND_BYTES: u64 = 64 * 1024 * 1024;

/// The size at which the kernel ends a request and starts the next.
#[derive(Clone, Copy, Debug)]
pub struct RequestLimit {
    pub page_count: u64,
    pub page_size_bytes: u64,
}

impl RequestLimit {
    pub fn get_max_bytes(self) -> u64 {
        self.page_count * self.page_size_bytes
    }

    /// Returns whether some call could continue after a piece of `length` bytes. If not, inspecting it is unnecessary.
    pub fn may_split_any_call(self, length: u64) -> bool {
        self.may_split(length, MAX_SEGMENT_COUNT)
    }

    /// Returns whether `length` bytes in `segment_count` segments of user memory can touch `page_count` pages.
    pub fn may_split(self, length: u64, segment_count: u64) -> bool {
        length.min(length / self.page_size_bytes + 2 * segment_count) >= self.page_count
    }
}

/// One FUSE write request, without its data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Piece {
    pub thread_id: u32,
    /// `None` if the call was not inspected, or could not be.
    pub call: Option<WriteCall>,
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

impl JoinedWrite {
    pub fn get_length(&self) -> u64 {
        self.chunks.iter().map(|chunk| chunk.len() as u64).sum()
    }
}

/// What becomes of one piece.
pub struct JoinedPiece {
    /// The bytes that can be written now.
    pub write: Option<JoinedWrite>,
    /// Whether `write` has bytes of pieces that have been answered already.
    pub includes_earlier_pieces: bool,
    /// Present if the call may have more pieces.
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

    /// A short last piece is not inspected, and therefore has no `call`.
    pub fn is_continued_by(&self, piece: &Piece) -> bool {
        self.awaited_piece == Piece { call: piece.call.or(self.awaited_piece.call), ..*piece }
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
pub fn join_piece(
    continued_call: Option<UnfinishedCall>,
    piece: Piece,
    mut data: &[u8],
    limit: RequestLimit,
) -> JoinedPiece {
    let start_offset = continued_call.as_ref().map_or(piece.offset, |call| call.get_retained_range().start);
    let (earlier_byte_count, mut retained_chunk) =
        continued_call.map_or((0, None), |call| (call.received_byte_count, call.retained_chunk));
    let received_byte_count = earlier_byte_count + data.len() as u64;
    let end_offset = piece.offset + data.len() as u64;
    let remaining_byte_count = piece.call.map(|call| call.byte_count.saturating_sub(received_byte_count));
    // An unknown call is assumed to have one buffer, so only a piece of the maximum size can have a successor.
    let may_continue = limit.may_split(data.len() as u64, piece.call.map_or(1, |call| call.segment_count))
        && remaining_byte_count.map_or(!piece.is_append, |count| count > 0);
    let call_end_offset =
        if may_continue { remaining_byte_count.map(|count| end_offset + count) } else { Some(end_offset) };

    let mut chunks = Vec::new();
    while !data.is_empty() {
        let chunk = retained_chunk.get_or_insert_with(|| {
            let offset = end_offset - data.len() as u64;
            let length = choose_chunk_end(offset..end_offset, call_end_offset, piece.is_append) - offset;
            PartialChunk { buffer: Buffer::allocate(length as usize), filled_length: 0 }
        });
        chunk.fill_from(&mut data);
        let is_finished = chunk.filled_length == chunk.buffer.len() || !may_continue;
        chunks.extend(retained_chunk.take_if(|_| is_finished).map(PartialChunk::into_bytes));
    }
    let awaited_piece = Piece { offset: end_offset, ..piece };
    JoinedPiece {
        write: (!chunks.is_empty()).then(|| JoinedWrite { offset: (!piece.is_append).then_some(start_offset), chunks }),
        includes_earlier_pieces: start_offset < piece.offset,
        unfinished_call: may_continue.then_some(UnfinishedCall { awaited_piece, received_byte_count, retained_chunk }),
    }
}

/// Returns the end offset of a chunk that starts with the bytes at the file offsets `available`.
///
/// If the call's end is known, chunks are as large as an extent, because each costs a shared file a round trip.
/// Otherwise only a partial block is retained, because it may be all that remains.
fn choose_chunk_end(available: Range<u64>, call_end_offset: Option<u64>, is_append: bool) -> u64 {
    let find_next_boundary = |alignment: u64| (available.start + 1).next_multiple_of(alignment);
    match call_end_offset {
        Some(end_offset) if is_append => end_offset.min(available.start + MAX_ATOMIC_APPEND_BYTES),
        Some(end_offset) if end_offset - available.start <= MAX_EXTENT_BYTES => end_offset,
        Some(_) => find_next_boundary(MAX_EXTENT_BYTES),
        None => find_next_boundary(BLOCK_SIZE_BYTES).max(available.end - available.end % BLOCK_SIZE_BYTES),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    const LIMIT: RequestLimit = RequestLimit { page_count: 256, page_size_bytes: 4096 };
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
            let call = first_piece.call.filter(|_| LIMIT.may_split_any_call(length as u64));
            let piece = Piece { offset: first_piece.offset + start_index as u64, call, ..first_piece };
            assert_eq!(unfinished_call.as_ref().is_some_and(|call| call.is_continued_by(&piece)), start_index > 0);
            let joined = join_piece(unfinished_call, piece, &data[start_index..start_index + length], LIMIT);
            writes.extend(joined.write);
            unfinished_call = joined.unfinished_call;
            start_index += length;
        }
        (writes, unfinished_call)
    }

    fn list_ranges(writes: &[JoinedWrite]) -> Vec<(Option<u64>, usize)> {
        writes.iter().map(|write| (write.offset, write.get_length() as usize)).collect()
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
            let call = Some(WriteCall::new(byte_count, segments.len() as u64));
            let piece = Piece { thread_id: 7, call, offset, is_append };
            let (writes, unfinished_call) = join_call(piece, &data, &split_like_kernel(&segments));

            prop_assert!(unfinished_call.is_none());
            prop_assert!(writes.iter().flat_map(|write| &write.chunks).flatten().eq(&data));
            let mut expected_offset = offset;
            for (index, write) in writes.iter().enumerate() {
                prop_assert_eq!(write.offset, (!is_append).then_some(expected_offset));
                prop_assert!(index == 0 || (!is_append && expected_offset.is_multiple_of(BLOCK_SIZE_BYTES)));
                expected_offset += write.get_length();
            }
        }
    }

    #[test]
    fn unknown_call_retains_only_the_partial_block_of_a_maximum_size_piece() {
        let piece = Piece { thread_id: 7, call: None, offset: 0, is_append: false };
        let (writes, unfinished_call) = join_call(piece, &vec![1; MIB + 100], &[MIB - 16, 116]);
        assert_eq!(list_ranges(&writes), [(Some(0), MIB - 65_536), (Some(MIB as u64 - 65_536), 65_636)]);
        assert!(unfinished_call.is_none());
    }

    #[test]
    fn aborted_call_is_not_continued_by_another_call_and_returns_its_retained_bytes() {
        let piece = Piece { thread_id: 7, call: Some(WriteCall::new(2 * MIB as u64, 1)), offset: 10, is_append: false };
        let (writes, unfinished_call) = join_call(piece, &vec![1; MIB], &[MIB]);
        assert_eq!(writes, []);
        let (call, next_piece) = (unfinished_call.unwrap(), Piece { offset: MIB as u64 + 10, ..piece });
        assert!(!call.is_continued_by(&Piece { thread_id: 8, ..next_piece }));
        assert!(!call.is_continued_by(&Piece { call: Some(WriteCall::new(500, 1)), ..next_piece }));
        assert_eq!(list_ranges(call.into_write().as_slice()), [(Some(10), MIB)]);
    }
}

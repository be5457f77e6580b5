//! Joins the FUSE requests into which the kernel splits one write call.
//!
//! Invariant: the bytes that one call writes to one block leave the joiner in one [`JoinedWrite`], and all bytes of an
//! inspected call have left it when its last piece is answered. The joiner does no I/O and uses no clock. It relies on
//! the kernel's inode lock, which keeps the pieces of different calls from interleaving.

use bytes::Bytes;
use epochfs_runtime::Buffer;
use epochfs_types::BLOCK_SIZE_BYTES;

use crate::caller::{MAX_SEGMENT_COUNT, WriteCall};

/// A longer `O_APPEND` call is appended in several parts, between which other clients can append.
const MAX_ATOMIC_APPEND_BYTES: usize = 64 * 1024 * 1024;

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
    fn may_split(self, length: u64, segment_count: u64) -> bool {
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
    pub data: Bytes,
}

/// The writes that one piece releases, in the order in which to apply them.
#[derive(Debug)]
pub struct ReleasedWrites {
    /// The retained bytes of an earlier call that did not continue.
    pub earlier_write: Option<JoinedWrite>,
    pub write: Option<JoinedWrite>,
    /// The part of `write` that belongs to pieces that have been answered already.
    pub answered_byte_count: usize,
    /// Whether the call is known to have more pieces.
    pub call_continues: bool,
}

/// A call of which more pieces are expected.
struct UnfinishedCall {
    /// The piece that would continue the call.
    next_piece: Piece,
    received_byte_count: u64,
    /// The bytes that precede `next_piece` and have not been released.
    retained_data: Vec<u8>,
}

impl UnfinishedCall {
    fn is_continued_by(&self, piece: &Piece) -> bool {
        let expected = &self.next_piece;
        (piece.thread_id, piece.offset, piece.is_append) == (expected.thread_id, expected.offset, expected.is_append)
            && (piece.call.is_none() || piece.call == expected.call)
    }

    fn into_write(self) -> Option<JoinedWrite> {
        let length = self.retained_data.len();
        (length > 0).then(|| build_write(&self.next_piece, length, self.retained_data.into()))
    }
}

/// The joining state of one inode.
#[derive(Default)]
pub struct WriteJoiner {
    unfinished_call: Option<UnfinishedCall>,
}

impl WriteJoiner {
    /// Accepts the next piece, copies `data` once, and returns what can be written now.
    pub fn push_piece(&mut self, piece: Piece, data: &[u8], limit: RequestLimit) -> ReleasedWrites {
        let continued_call = self.unfinished_call.take_if(|call| call.is_continued_by(&piece));
        let earlier_write = self.take_retained_write();
        let (earlier_byte_count, mut retained_data) =
            continued_call.map_or((0, Vec::new()), |call| (call.received_byte_count, call.retained_data));
        let answered_byte_count = retained_data.len();
        let received_byte_count = earlier_byte_count + data.len() as u64;
        let end_offset = piece.offset + data.len() as u64;

        // An unknown call is assumed to have one buffer, so only a piece of the maximum size can have a successor.
        let may_continue = limit.may_split(data.len() as u64, piece.call.map_or(1, |call| call.segment_count))
            && piece.call.map_or(!piece.is_append, |call| received_byte_count < call.byte_count);
        let joined_length = answered_byte_count + data.len();
        let retained_length = match (may_continue, piece.is_append) {
            (true, true) if joined_length < MAX_ATOMIC_APPEND_BYTES => joined_length,
            (true, false) => joined_length.min((end_offset % BLOCK_SIZE_BYTES) as usize),
            _ => 0,
        };

        let mut write = None;
        if retained_length < joined_length {
            let released_data = concatenate_slices(&[&retained_data, &data[..data.len() - retained_length]]);
            write = Some(build_write(&piece, answered_byte_count, released_data));
            retained_data.clear();
        }
        retained_data.extend_from_slice(&data[data.len().saturating_sub(retained_length)..]);
        if may_continue {
            let next_piece = Piece { offset: end_offset, ..piece };
            self.unfinished_call = Some(UnfinishedCall { next_piece, received_byte_count, retained_data });
        }
        ReleasedWrites {
            earlier_write,
            write,
            answered_byte_count,
            call_continues: may_continue && piece.call.is_some(),
        }
    }

    /// Returns the piece for which retained bytes wait, if there are any.
    pub fn get_awaited_piece(&self) -> Option<Piece> {
        self.unfinished_call.as_ref().filter(|call| !call.retained_data.is_empty()).map(|call| call.next_piece)
    }

    /// Ends the unfinished call, and returns its retained bytes.
    pub fn take_retained_write(&mut self) -> Option<JoinedWrite> {
        self.unfinished_call.take()?.into_write()
    }
}

/// Returns the write of `data`, which starts `preceding_byte_count` bytes before `piece`.
fn build_write(piece: &Piece, preceding_byte_count: usize, data: Bytes) -> JoinedWrite {
    JoinedWrite { offset: (!piece.is_append).then(|| piece.offset - preceding_byte_count as u64), data }
}

fn concatenate_slices(slices: &[&[u8]; 2]) -> Bytes {
    let mut buffer = Buffer::allocate(slices[0].len() + slices[1].len());
    let (first_part, second_part) = buffer.split_at_mut(slices[0].len());
    first_part.copy_from_slice(slices[0]);
    second_part.copy_from_slice(slices[1]);
    buffer.into_bytes()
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

    fn push_call(joiner: &mut WriteJoiner, first_piece: Piece, data: &[u8], lengths: &[usize]) -> Vec<JoinedWrite> {
        let mut writes = Vec::new();
        let mut start_index = 0;
        for &length in lengths {
            let call = first_piece.call.filter(|_| LIMIT.may_split_any_call(length as u64));
            let piece = Piece { offset: first_piece.offset + start_index as u64, call, ..first_piece };
            let released = joiner.push_piece(piece, &data[start_index..start_index + length], LIMIT);
            writes.extend(released.earlier_write.into_iter().chain(released.write));
            start_index += length;
        }
        writes
    }

    fn list_ranges(writes: &[JoinedWrite]) -> Vec<(Option<u64>, usize)> {
        writes.iter().map(|write| (write.offset, write.data.len())).collect()
    }

    fn generate_segments() -> impl Strategy<Value = Vec<(u64, u64)>> {
        prop_oneof![
            prop::collection::vec((0..4096u64, 1..3_000_000u64), 1..3),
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
            let mut joiner = WriteJoiner::default();
            let piece = Piece { thread_id: 7, call, offset, is_append };
            let writes = push_call(&mut joiner, piece, &data, &split_like_kernel(&segments));

            prop_assert!(joiner.unfinished_call.is_none());
            prop_assert!(writes.iter().flat_map(|write| &write.data).eq(&data));
            let mut expected_offset = offset;
            for (index, write) in writes.iter().enumerate() {
                prop_assert_eq!(write.offset, (!is_append).then_some(expected_offset));
                prop_assert!(index == 0 || (!is_append && expected_offset.is_multiple_of(BLOCK_SIZE_BYTES)));
                expected_offset += write.data.len() as u64;
            }
        }
    }

    #[test]
    fn unknown_call_retains_only_the_partial_block_of_a_maximum_size_piece() {
        let mut joiner = WriteJoiner::default();
        let piece = Piece { thread_id: 7, call: None, offset: 0, is_append: false };
        let writes = push_call(&mut joiner, piece, &vec![1; MIB + 100], &[MIB - 16, 116]);
        assert_eq!(list_ranges(&writes), [(Some(0), MIB - 65_536), (Some(MIB as u64 - 65_536), 65_636)]);
        assert!(joiner.get_awaited_piece().is_none());
    }

    #[test]
    fn retained_bytes_of_an_aborted_call_precede_the_next_write() {
        let mut joiner = WriteJoiner::default();
        let piece = Piece { thread_id: 7, call: Some(WriteCall::new(2 * MIB as u64, 1)), offset: 10, is_append: false };
        assert_eq!(list_ranges(&push_call(&mut joiner, piece, &vec![1; MIB], &[MIB])), [(Some(10), MIB - 10)]);
        let writes = push_call(&mut joiner, Piece { thread_id: 8, call: None, ..piece }, b"new", &[3]);
        assert_eq!(list_ranges(&writes), [(Some(MIB as u64), 10), (Some(10), 3)]);
    }
}

//! Copies a split write call from the caller's memory, so that all of it is written during its first request.
//!
//! The kernel counts each request that has succeeded, even if the next one fails. Only the first request can therefore
//! fail the call, and only the caller's memory has the rest of the block in which that request ends.
//!
//! Invariant: the bytes that a call writes to one block are in one chunk.

use std::ops::Range;

use bytes::Bytes;
use epochfs_runtime::Buffer;
use epochfs_types::MAX_EXTENT_BYTES;

use crate::data_call::DataCall;

/// A longer `O_APPEND` call is appended in several parts, between which other clients can append.
pub const MAX_ATOMIC_APPEND_BYTES: u64 = 64 * 1024 * 1024;

/// The chunks of one write call.
pub struct WriteAhead {
    call: DataCall,
    is_append: bool,
    start_offset: u64,
    /// The file offsets of the bytes that have not been copied.
    remaining: Range<u64>,
}

impl WriteAhead {
    /// Prepares to copy `call`, whose first request has the file offsets `first_request`.
    ///
    /// The kernel ends the call at the file offset `size_limit`.
    pub fn new(call: DataCall, first_request: Range<u64>, size_limit: u64, is_append: bool) -> Self {
        let start_offset = first_request.start;
        let end_offset = (start_offset + call.get_byte_count()).min(size_limit).max(first_request.end);
        Self { call, is_append, start_offset, remaining: start_offset..end_offset }
    }

    /// Returns the file offset up to which the call has been copied.
    pub fn get_offset(&self) -> u64 {
        self.remaining.start
    }

    pub fn get_call_end_offset(&self) -> u64 {
        self.start_offset + self.call.get_byte_count()
    }

    pub fn is_finished(&self) -> bool {
        self.remaining.is_empty()
    }

    /// Returns the offset and the bytes of the next chunk, which starts with `received_data`.
    ///
    /// It reads the caller's memory. Like the kernel, it ends the call at an unreadable page.
    pub fn copy_chunk(&mut self, received_data: &[u8]) -> (u64, Bytes) {
        let (offset, received_end_offset) = (self.remaining.start, self.remaining.start + received_data.len() as u64);
        let end_offset = choose_chunk_end(self.remaining.clone(), received_end_offset, self.is_append);
        let mut buffer = Buffer::allocate((end_offset - offset) as usize);
        let (received_part, copied_part) = buffer.split_at_mut(received_data.len());
        received_part.copy_from_slice(received_data);
        let copied_length = self.call.copy_bytes(received_end_offset - self.start_offset, copied_part);
        buffer.truncate(received_data.len() + copied_length);
        self.remaining.start += buffer.len() as u64;
        if self.remaining.start < end_offset {
            self.remaining.end = self.remaining.start;
        }
        (offset, buffer.into_bytes())
    }
}

/// Returns the end offset, at least `min_end_offset`, of the first chunk of `remaining`. Chunks are as large as an
/// extent, because each costs a shared file a round trip.
fn choose_chunk_end(remaining: Range<u64>, min_end_offset: u64, is_append: bool) -> u64 {
    if is_append {
        remaining.end.min(remaining.start + MAX_ATOMIC_APPEND_BYTES)
    } else if remaining.end - remaining.start <= MAX_EXTENT_BYTES {
        remaining.end
    } else {
        remaining.end.min(min_end_offset.max(remaining.start + 1).next_multiple_of(MAX_EXTENT_BYTES))
    }
}

#[cfg(test)]
mod tests {
    use std::io::IoSlice;

    use epochfs_types::BLOCK_SIZE_BYTES;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::caller::SystemCall;
    use crate::data_call::Direction;

    fn generate_segment_lengths() -> impl Strategy<Value = Vec<usize>> {
        prop_oneof![
            prop::collection::vec(1..6_000_000usize, 1..3),
            prop::collection::vec(0..6000usize, 100..1024),
            prop::collection::vec(1..3usize, 100..1024),
        ]
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 128, ..ProptestConfig::default() })]

        #[test]
        fn call_is_copied_whole_and_split_only_at_block_boundaries(
            lengths in generate_segment_lengths(), start_offset in 0..5_000_000u64, is_append: bool,
            received_length in 1..=1usize << 20,
        ) {
            let pattern = Vec::from_iter(0..251).repeat(24_000);
            let parts = Vec::from_iter(lengths.iter().enumerate().map(|(index, length)| &pattern[index..][..*length]));
            let (data, segments) = (parts.concat(), Vec::from_iter(parts.into_iter().map(IoSlice::new)));
            let arguments = [0, segments.as_ptr() as u64, segments.len() as u64, 0, 0, 0];
            let system_call = SystemCall { number: libc::SYS_writev, arguments };
            let call = DataCall::decode(std::process::id(), system_call, Direction::Write, start_offset, is_append).unwrap();
            let mut received_data = &data[..received_length.min(data.len())];
            let mut chunks = WriteAhead::new(call, start_offset..start_offset + received_data.len() as u64, u64::MAX, is_append);

            let mut copied_data = Vec::new();
            while !chunks.is_finished() {
                let (offset, chunk) = chunks.copy_chunk(std::mem::take(&mut received_data));
                prop_assert_eq!(offset, start_offset + copied_data.len() as u64);
                prop_assert!(offset == start_offset || (!is_append && offset.is_multiple_of(BLOCK_SIZE_BYTES)));
                copied_data.extend_from_slice(&chunk);
            }
            prop_assert!(copied_data == data);
        }
    }
}

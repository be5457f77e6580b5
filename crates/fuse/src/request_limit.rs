//! The lengths at which the kernel ends a read or write request and starts the next one of the same call.
//!
//! A request ends after `max_bytes`, or once it has `page_count` pages of the caller's memory. A single buffer always
//! reaches the first limit. With enough pages, so does every vector, and a shorter request then ends its call.

use epochfs_types::BLOCK_SIZE_BYTES;

/// Upper limit of the segments in one vectored call (`IOV_MAX`), and of the operations that are read of one `io_submit`.
pub const MAX_SEGMENT_COUNT: u64 = 1024;
/// A call of 4 MiB is shorter than this, so its request is known to be its last. A block-aligned call is split between blocks.
const MAX_REQUEST_BYTES: u64 = 65 * BLOCK_SIZE_BYTES;

#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct RequestLimit {
    pub page_count: u64,
    pub page_size_bytes: u64,
    /// `max_write` and `max_read`.
    pub max_bytes: u64,
}

impl RequestLimit {
    /// `page_count` pages must hold more than a block.
    pub fn new(page_count: u64, page_size_bytes: u64) -> Self {
        let buffer_bytes = (page_count - 1) * page_size_bytes;
        let max_bytes = (buffer_bytes - buffer_bytes % BLOCK_SIZE_BYTES).min(MAX_REQUEST_BYTES);
        Self { page_count, page_size_bytes, max_bytes }
    }

    /// Returns whether some call could continue after a request of `length` bytes.
    pub fn may_continue(self, length: u64) -> bool {
        self.may_split(length, MAX_SEGMENT_COUNT)
    }

    /// Returns whether a call with `segment_count` segments could continue after a request of `length` bytes.
    pub fn may_split(self, length: u64, segment_count: u64) -> bool {
        // A segment can start with the last byte of a page, and end with the first byte of another.
        let max_page_count =
            (length.saturating_sub(2 * segment_count) / self.page_size_bytes + 2 * segment_count).min(length);
        length >= self.max_bytes || max_page_count >= self.page_count
    }

    /// Returns the length of the first request of a call whose memory has `segments`, each an address and a length.
    pub fn get_first_request_length(self, segments: impl IntoIterator<Item = (u64, u64)>) -> u64 {
        let (mut length, mut free_page_count) = (0, self.page_count);
        for (address, segment_length) in segments.into_iter().filter(|(_, length)| *length > 0) {
            let page_offset = address % self.page_size_bytes;
            let part_length = segment_length.min((free_page_count * self.page_size_bytes).saturating_sub(page_offset));
            length += part_length;
            free_page_count =
                free_page_count.saturating_sub((page_offset + part_length).div_ceil(self.page_size_bytes));
        }
        length.min(self.max_bytes)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    #[test]
    fn only_a_full_request_may_continue_with_4096_pages() {
        let limit = RequestLimit::new(4096, 4096);
        assert_eq!(
            [4 << 20, limit.max_bytes - 1, limit.max_bytes].map(|length| limit.may_continue(length)),
            [false, false, true]
        );
    }

    #[test]
    fn vector_of_256_bytes_may_continue_with_256_pages() {
        let limit = RequestLimit::new(256, 4096);
        assert_eq!(limit.max_bytes, 15 * BLOCK_SIZE_BYTES);
        assert_eq!(limit.get_first_request_length([(4095, 2); 1024]), 256);
        assert_eq!([255, 256].map(|length| limit.may_continue(length)), [false, true]);
        assert_eq!([limit.max_bytes - 1, limit.max_bytes].map(|length| limit.may_split(length, 1)), [false, true]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn every_split_request_may_continue(
            page_count in prop_oneof![Just(256u64), Just(4096), 32..4096u64],
            segments in prop_oneof![
                prop::collection::vec((0..4096u64, 1..6_000_000u64), 1..3),
                prop::collection::vec((4090..4096u64, 0..12_000u64), 100..=1024),
                prop::collection::vec((4094..4096u64, 1..4u64), 100..=1024),
            ],
        ) {
            let limit = RequestLimit::new(page_count, 4096);
            let length = limit.get_first_request_length(segments.iter().copied());
            if length < segments.iter().map(|(_, length)| length).sum() {
                prop_assert!(limit.may_split(length, segments.len() as u64) && limit.may_continue(length));
                prop_assert!(length == limit.max_bytes || (segments.len() > 1 && page_count < 4096));
            }
        }
    }
}

//! The content of a write.

use std::ops::Range;

use bytes::Bytes;
use epochfs_protocol::storage::WriteContent;
use epochfs_types::PayloadRanges;

/// What a write stores.
#[derive(Clone, Debug)]
pub enum WriteData {
    /// Bytes within one range of [`crate::split_into_requests`].
    Chunks {
        /// From 1 to [`epochfs_types::MAX_RANGE_COUNT`] file ranges, which are ascending, disjoint and not empty.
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
    pub(super) fn encode_content(self) -> (WriteContent, Vec<Bytes>) {
        match self {
            Self::Chunks { ranges, chunks } => {
                (WriteContent::Data(PayloadRanges::from_chunks(ranges, &chunks)), chunks)
            }
            Self::Zeros(range) => (WriteContent::Zeros { length: range.end - range.start }, Vec::new()),
        }
    }
}

//! What a group records about a coded write, whose bytes are in fragments on other servers.

use std::ops::Range;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::{
    DataId, Epoch, GroupIndex, Incarnation, MAX_EXTENT_BYTES, MAX_FILE_SIZE_BYTES, PayloadRanges, RequestId, ServerId,
    SessionId, split_into_blocks,
};

/// Number of parity fragments of a coded write, and so of the losses that it tolerates.
pub const PARITY_COUNT: usize = 2;
/// Lower limit of the *width*, which is the number of data and parity fragments of a coded write.
pub const MIN_WIDTH: usize = 4;
/// Upper limit of the width.
pub const MAX_WIDTH: usize = 10;

/// Identifies an immutable fragment. The last three fields are unique; the first two let a holder find it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FragmentKey {
    /// The group of the write's stripe. Only its primary releases the fragment.
    pub group: GroupIndex,
    /// The file's contents. Their deletion removes the fragment.
    pub data_id: DataId,
    /// The writer.
    pub session_id: SessionId,
    /// The write. A request has one encoding.
    pub request_id: RequestId,
    /// Below the width. The last [`PARITY_COUNT`] indexes are parity.
    pub index: u8,
}

/// A holder's statement that it has synced a fragment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The holder.
    pub server_id: ServerId,
    /// The holder's incarnation.
    pub incarnation: Incarnation,
    /// The epoch of the put, or of its renewal.
    pub epoch: Epoch,
}

/// Locates and verifies the bytes of a coded write. It is never trimmed, even if most of the write is superseded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Descriptor {
    /// The group that orders the write.
    pub group: GroupIndex,
    /// The file's contents.
    pub data_id: DataId,
    /// The writer.
    pub session_id: SessionId,
    /// The write.
    pub request_id: RequestId,
    /// The file offsets and block checksums of the payload that was encoded.
    pub ranges: PayloadRanges,
    /// One receipt for each fragment, by index. The length is the width.
    pub receipts: Vec<Receipt>,
    /// The primary's wall time when it ordered the write. It replaces the value that the client sent.
    pub commit_time: SystemTime,
}

impl Descriptor {
    /// Returns the key of the fragment with `index`.
    pub fn get_fragment_key(&self, index: usize) -> FragmentKey {
        let Self { group, data_id, session_id, request_id, .. } = *self;
        FragmentKey { group, data_id, session_id, request_id, index: index as u8 }
    }

    /// Returns each fragment's key and receipt, by index.
    pub fn iter_fragments(&self) -> impl Iterator<Item = (FragmentKey, Receipt)> {
        self.receipts.iter().enumerate().map(|(index, receipt)| (self.get_fragment_key(index), *receipt))
    }

    /// Returns the file offsets of the whole payload.
    pub fn list_ranges(&self) -> Vec<Range<u64>> {
        self.ranges.0.iter().map(|part| part.range.clone()).collect()
    }

    /// Returns whether the width, the ranges and their checksum counts are within the limits of one write.
    pub fn is_well_formed(&self) -> bool {
        let span = self.ranges.get_span();
        (MIN_WIDTH..=MAX_WIDTH).contains(&self.receipts.len())
            && span.is_some_and(|span| span.end <= MAX_FILE_SIZE_BYTES && span.end - span.start <= MAX_EXTENT_BYTES)
            && self.ranges.0.iter().all(|part| part.checksums.len() == split_into_blocks(part.range.clone()).count())
    }
}

//! A member's reply to a read, and its combination with the bytes of its coded extents.

use std::ops::Range;

use bytes::Bytes;
use epochfs_protocol::coding::CodedExtent;
use epochfs_protocol::storage::ReadResponse;
use epochfs_types::{SessionId, Version, compute_checksums};
use futures::future::try_join_all;

use super::ReadResult;
use crate::{CodedReadError, StorageClient};

/// Bytes with their file offset.
pub(super) type Piece = (u64, Bytes);

/// The extents of a range at one point in time.
pub(super) struct Selection {
    pub response: ReadResponse,
    /// The bytes that are not coded.
    pub pieces: Vec<Piece>,
}

impl Selection {
    /// Returns `None` unless `payload` matches its checksums, and covers exactly `range` together with the coded extents.
    pub fn from_reply(range: Range<u64>, response: ReadResponse, mut payload: Bytes) -> Option<Self> {
        if compute_checksums(range.start, &payload) != response.checksums {
            return None;
        }
        let mut coded_ranges = Vec::from_iter(response.coded_extents.iter().flat_map(|extent| &extent.ranges));
        coded_ranges.sort_by_key(|range| range.start);
        let (mut pieces, mut offset) = (Vec::new(), range.start);
        for coded_range in coded_ranges.into_iter().chain([&(range.end..range.end)]) {
            let length = coded_range.start.checked_sub(offset).filter(|length| *length <= payload.len() as u64)?;
            if length > 0 {
                pieces.push((offset, payload.split_to(length as usize)));
            }
            offset = coded_range.end;
        }
        payload.is_empty().then_some(Self { response, pieces })
    }

    /// Combines the reply with `coded_pieces`, which are the bytes of all its coded extents.
    pub fn into_result(mut self, coded_pieces: Vec<Piece>) -> ReadResult {
        let ReadResponse { data_end_offset, stored_bytes, generation, .. } = self.response;
        let is_coded = !coded_pieces.is_empty();
        self.pieces.extend(coded_pieces);
        ReadResult { chunks: sort_pieces(self.pieces), data_end_offset, stored_bytes, generation, is_coded }
    }
}

/// Returns the bytes of `pieces` in the order of their offsets.
pub(super) fn sort_pieces(mut pieces: Vec<Piece>) -> Vec<Bytes> {
    pieces.sort_by_key(|(offset, _)| *offset);
    pieces.into_iter().map(|(_, chunk)| chunk).collect()
}

impl StorageClient {
    /// Returns the bytes of all `extents`, or the version of one that cannot be decoded.
    pub(super) async fn read_coded_extents(
        &self,
        extents: &[CodedExtent],
        session_id: Option<SessionId>,
    ) -> Result<Vec<Piece>, (Version, CodedReadError)> {
        let mut reads = Vec::new();
        for CodedExtent { version, descriptor, ranges } in extents {
            reads.push(async move {
                self.read_coded_ranges(descriptor, ranges, session_id).await.map_err(|error| (*version, error))
            });
        }
        let range_chunks = try_join_all(reads).await?.into_iter().flatten();
        let mut pieces = Vec::new();
        for (range, chunks) in extents.iter().flat_map(|extent| &extent.ranges).zip(range_chunks) {
            let mut offset = range.start;
            for chunk in chunks {
                let end_offset = offset + chunk.len() as u64;
                pieces.push((std::mem::replace(&mut offset, end_offset), chunk));
            }
        }
        Ok(pieces)
    }
}

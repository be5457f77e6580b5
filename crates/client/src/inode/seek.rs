//! `SEEK_DATA` and `SEEK_HOLE`. Taking a hole for data is allowed; the reverse would make a copy lose data.

use std::ops::Range;
use std::sync::Arc;

use epochfs_data_client::split_into_requests;
use futures::{StreamExt, TryStreamExt, stream};

use super::Inode;
use crate::Error;

/// Upper limit of the requests of one search. The file beyond them counts as data.
const MAX_REQUEST_COUNT: usize = 65_536;
const MAX_CONCURRENT_REQUEST_COUNT: usize = 16;

/// The result of a search through the request-sized pieces of a file.
enum Search {
    Found { piece_start: u64, data_end_offset: u64 },
    NotFound { searched_end_offset: u64 },
}

impl Inode {
    pub async fn seek_data(self: &Arc<Self>, offset: u64) -> Result<Option<u64>, Error> {
        let attributes = self.refresh_attributes().await?;
        if offset >= attributes.size || attributes.allocated_bytes >= attributes.size {
            return Ok((offset < attributes.size).then_some(offset));
        }
        Ok(match self.search_pieces(offset..attributes.size, |piece, data_end| data_end > piece.start).await? {
            Search::Found { piece_start, .. } => Some(piece_start),
            Search::NotFound { searched_end_offset } => Some(searched_end_offset).filter(|end| *end < attributes.size),
        })
    }

    pub async fn seek_hole(self: &Arc<Self>, offset: u64) -> Result<Option<u64>, Error> {
        let attributes = self.refresh_attributes().await?;
        if offset >= attributes.size || attributes.allocated_bytes >= attributes.size {
            return Ok((offset < attributes.size).then_some(attributes.size));
        }
        Ok(Some(match self.search_pieces(offset..attributes.size, |piece, data_end| data_end < piece.end).await? {
            Search::Found { data_end_offset, .. } => data_end_offset,
            Search::NotFound { .. } => attributes.size,
        }))
    }

    /// Finds the first piece of `range` that `is_match` accepts, given the end offset of the data in it.
    async fn search_pieces(
        self: &Arc<Self>,
        range: Range<u64>,
        is_match: fn(&Range<u64>, u64) -> bool,
    ) -> Result<Search, Error> {
        // Other clients may have buffered writes under their claims.
        drop(self.enter_shared().await?);
        let error_count = self.get_error_count();
        self.sync(error_count).await?;
        let (layout, session, reader) = (self.get_layout(), &self.session, self.get_reader());
        let probe_piece = |piece: Range<u64>| async move {
            let result = session.resources.storage.find_data_end(layout, piece.clone(), reader).await;
            session.observe_result(result).map(|data_end_offset| (piece, data_end_offset))
        };
        let mut searched_end_offset = range.start;
        let pieces = stream::iter(split_into_requests(layout, range).take(MAX_REQUEST_COUNT));
        let mut probes = pieces.map(probe_piece).buffered(MAX_CONCURRENT_REQUEST_COUNT);
        while let Some((piece, data_end_offset)) = probes.try_next().await? {
            if is_match(&piece, data_end_offset) {
                return Ok(Search::Found { piece_start: piece.start, data_end_offset });
            }
            searched_end_offset = piece.end;
        }
        Ok(Search::NotFound { searched_end_offset })
    }
}

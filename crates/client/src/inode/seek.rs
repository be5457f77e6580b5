//! Finds holes, for `SEEK_DATA`, `SEEK_HOLE` and `st_blocks`.
//!
//! Taking a hole for data is allowed; the reverse would make a copy lose data.

use std::ops::Range;
use std::sync::Arc;

use epochfs_data_client::{get_request_window, split_into_requests};
use epochfs_map::Layout;
use epochfs_protocol::metadata::LeaseDemand;
use epochfs_runtime::record_coverage;
use epochfs_types::{BLOCK_SIZE_BYTES, FeatureVersion, MAX_EXTENT_BYTES};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::RwLockReadGuard;

use super::Inode;
use crate::Error;

/// The number of request-sized pieces in a search interval. See [`get_search_interval`].
const INTERVAL_PIECE_COUNT: u64 = 65_536;
pub(super) const MAX_CONCURRENT_REQUEST_COUNT: usize = 16;

/// Returns the distance that limits a search. The block at each of its positive multiples counts as data, so that
/// `SEEK_DATA` ends there and `SEEK_HOLE` agrees.
fn get_search_interval(layout: Layout) -> u64 {
    INTERVAL_PIECE_COUNT * u64::from(layout.stripe_size_bytes).min(MAX_EXTENT_BYTES)
}

/// Returns the end offset of what counts as data in `piece`, whose stored bytes end at `stored_end_offset`.
fn get_data_end(layout: Layout, piece: &Range<u64>, stored_end_offset: u64) -> u64 {
    let interval_bytes = get_search_interval(layout);
    match (piece.end - 1) / interval_bytes * interval_bytes {
        0 => stored_end_offset,
        block_start => stored_end_offset.max(piece.end.min(block_start + BLOCK_SIZE_BYTES)),
    }
}

impl Inode {
    pub async fn seek_data(self: &Arc<Self>, offset: u64) -> Result<Option<u64>, Error> {
        // In this order, the search finds the pages that are written and dropped meanwhile.
        let page_offset = self.find_writable_pages(offset).map(|pages| pages.start.max(offset));
        let size = self.refresh_attributes().await?.size;
        let page_offset = page_offset.filter(|page_offset| *page_offset < size);
        Ok(self.seek_stored_data(offset, page_offset.unwrap_or(size)).await?.or(page_offset))
    }

    /// Returns the first offset in `offset..limit` that may have stored data.
    async fn seek_stored_data(self: &Arc<Self>, mut offset: u64, limit: u64) -> Result<Option<u64>, Error> {
        if offset >= limit {
            return Ok(None);
        }
        let _lease_guard = self.begin_search().await?;
        let (layout, storage) = (self.get_layout(), &self.session.resources.storage);
        // The probes before a query cost as many requests as the query.
        let mut piece_count = storage.count_servers().max(MAX_CONCURRENT_REQUEST_COUNT);
        while offset < limit {
            let pieces = split_into_requests(layout, offset..limit).take(piece_count);
            let end_offset = pieces.last().map_or(limit, |piece| piece.end);
            let found = self.search_pieces(offset..end_offset, |piece, data_end| data_end > piece.start).await?;
            if found.is_some() || end_offset == limit {
                return Ok(found.map(|data_range| data_range.start));
            }
            offset = self.skip_hole(end_offset, limit).await;
            if offset == end_offset {
                piece_count *= 2;
            }
        }
        Ok(None)
    }

    pub async fn seek_hole(self: &Arc<Self>, mut offset: u64) -> Result<Option<u64>, Error> {
        let size = self.refresh_attributes().await?.size;
        if offset >= size {
            return Ok(None);
        }
        while offset < size {
            let pages = self.find_writable_pages(offset).unwrap_or(size..size);
            let limit = pages.start.clamp(offset, size);
            if offset < limit {
                let _lease_guard = self.begin_search().await?;
                let end_offset = limit.min(offset + get_search_interval(self.get_layout()));
                match self.search_pieces(offset..end_offset, |piece, data_end| data_end < piece.end).await? {
                    Some(data_range) => return Ok(Some(data_range.end)),
                    None if end_offset < limit => break,
                    None => {}
                }
            }
            offset = pages.end;
        }
        Ok(Some(size))
    }

    /// Returns a lower bound of the bytes of `range` that lie outside holes. The writes must be saved.
    pub(super) async fn count_stored_bytes(&self, range: Range<u64>) -> u64 {
        let (layout, reader) = (self.get_layout(), self.get_reader());
        let pieces = stream::iter(split_into_requests(layout, range).take(INTERVAL_PIECE_COUNT as usize));
        let probe_piece = |piece| self.session.resources.storage.probe_range(layout, piece, reader);
        let probes = pieces.map(probe_piece).buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT);
        // A hole can also be punched in unreadable data.
        probes.try_fold(0, async |sum, probe| Ok(sum + probe.stored_bytes)).await.unwrap_or(0)
    }

    async fn begin_search(self: &Arc<Self>) -> Result<RwLockReadGuard<'_, ()>, Error> {
        self.sync(self.get_error_count()).await?;
        // Other clients may have buffered writes.
        self.lock_lease_shared(LeaseDemand::Read).await
    }

    /// Returns the start of the first piece from `offset` on that may count as data, or `size`.
    async fn skip_hole(&self, offset: u64, size: u64) -> u64 {
        if *self.session.feature_version.lock() < FeatureVersion::V4 {
            return offset;
        }
        let (layout, storage) = (self.get_layout(), &self.session.resources.storage);
        let interval_bytes = get_search_interval(layout);
        let limit = offset.saturating_sub(BLOCK_SIZE_BYTES).max(1).next_multiple_of(interval_bytes);
        let hole_end = storage.find_hole_end(layout.data_id, offset).await.min(limit);
        if hole_end >= size {
            return size;
        }
        record_coverage("seek: hole skipped");
        get_request_window(layout, hole_end).start.max(offset)
    }

    /// Finds the first piece of `range` that `is_match` accepts, given the end offset of the data in it.
    /// Returns the piece up to that offset.
    async fn search_pieces(
        self: &Arc<Self>,
        range: Range<u64>,
        is_match: fn(&Range<u64>, u64) -> bool,
    ) -> Result<Option<Range<u64>>, Error> {
        let (layout, session, reader) = (self.get_layout(), &self.session, self.get_reader());
        let probe_piece = |piece: Range<u64>| async move {
            let result = session.resources.storage.probe_range(layout, piece.clone(), reader).await;
            session.observe_result(result).map(|probe| (get_data_end(layout, &piece, probe.data_end_offset), piece))
        };
        let pieces = stream::iter(split_into_requests(layout, range));
        let mut probes = pieces.map(probe_piece).buffered(MAX_CONCURRENT_REQUEST_COUNT);
        while let Some((data_end_offset, piece)) = probes.try_next().await? {
            if is_match(&piece, data_end_offset) {
                return Ok(Some(piece.start..data_end_offset));
            }
        }
        Ok(None)
    }
}

//! Ends the reservation of written bytes: at once for the ranges that a commit names, and for the rest of its writes
//! when the leader has asked the storage servers.
//!
//! Invariant: a byte keeps its reservation until one of the two has shown that this very byte is written.

use std::ops::Range;

use epochfs_map::Layout;
use epochfs_protocol::metadata::{InodeId, WrittenRanges};
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::DataId;
use serde::{Deserialize, Serialize};

use super::inode::FileData;
use super::keys::RowKind;
use super::{State, StateResult};
use crate::rows::Key;

/// Committed writes to a file with reserved space, of which only the span is known. It is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnreportedWrites {
    pub inode_id: InodeId,
    pub layout: Layout,
    start_offset: u64,
    end_offset: u64,
    /// Changes with each commit that adds writes.
    commit_revision: u64,
    /// Changes with each hole punch and truncation, after which a range can be reserved again.
    release_revision: u64,
}

/// A part of the result of the leader's query.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredRanges {
    /// The row before the query.
    pub writes: UnreportedWrites,
    pub ranges: Vec<Range<u64>>,
    pub is_last_part: bool,
}

fn get_row_key(layout: Layout) -> Key {
    RowKind::UnreportedWrites.get_key(layout.data_id.0, 0)
}

impl State {
    pub(super) fn issue_revision(&mut self) -> u64 {
        self.header.allocations.last_revision += 1;
        self.header.allocations.last_revision
    }

    pub(super) fn commit_written_ranges(
        &mut self,
        inode_id: InodeId,
        data: &mut FileData,
        written: WrittenRanges,
    ) -> StateResult<()> {
        if data.allocation.unwritten_bytes == 0 || !is_safeguard_enabled(Safeguard::ReservationRelease) {
            return Ok(());
        }
        let mut spans = Vec::from_iter(written.remaining_span);
        let filled_span = spans.pop_if(|_| !is_safeguard_enabled(Safeguard::ExactReservationRelease));
        for (start, end) in written.exact_ranges.into_iter().chain(filled_span).filter(|(start, end)| start < end) {
            if data.has_shared_hole_punch || !self.fill_allocation(data, start..end)? {
                spans.push((start, end));
            }
        }
        let layout = data.contents.layout;
        if spans.is_empty() || data.allocation.unwritten_bytes == 0 {
            return Ok(());
        }
        let (previous, commit_revision) =
            (self.rows.get::<UnreportedWrites>(get_row_key(layout))?, self.issue_revision());
        spans.extend(previous.map(|previous| (previous.start_offset, previous.end_offset)));
        let writes = UnreportedWrites {
            inode_id,
            layout,
            start_offset: spans.iter().map(|span| span.0).fold(u64::MAX, u64::min),
            end_offset: spans.iter().map(|span| span.1).fold(0, u64::max),
            commit_revision,
            release_revision: previous.map_or(commit_revision, |previous| previous.release_revision),
        };
        self.rows.put(get_row_key(layout), &writes);
        Ok(())
    }

    /// Rejects the results of the queries that have started before a release of allocated ranges of `data`.
    pub(super) fn invalidate_stored_ranges(&mut self, data: &FileData) -> StateResult<()> {
        let key = get_row_key(data.contents.layout);
        match self.rows.get::<UnreportedWrites>(key)? {
            None => {}
            Some(_) if data.allocation.unwritten_bytes == 0 => self.rows.remove(key),
            Some(writes) => {
                let release_revision = self.issue_revision();
                self.rows.put(key, &UnreportedWrites { release_revision, ..writes });
            }
        }
        Ok(())
    }

    /// Returns up to `max_count` rows from `first_data_id` on.
    pub fn list_unreported_writes(
        &self,
        first_data_id: DataId,
        max_count: usize,
    ) -> StateResult<Vec<UnreportedWrites>> {
        let rows = self.rows.scan(RowKind::UnreportedWrites.get_keys_from(first_data_id.0, 0), max_count)?;
        Ok(rows.into_iter().map(|(_, writes)| writes).collect())
    }

    /// Returns the reserved ranges that `writes` can have filled, or `None` while the servers may store truncated data.
    pub fn list_reserved_ranges(&self, writes: &UnreportedWrites) -> StateResult<Option<Vec<Range<u64>>>> {
        if self.get_status(writes.inode_id).needs_repair() {
            return Ok(None);
        }
        let pieces = self.list_pieces(writes.layout.data_id, &(writes.start_offset..writes.end_offset))?;
        let ranges = pieces.into_iter().filter(|piece| !piece.is_written);
        let ranges = ranges.map(|piece| piece.start.max(writes.start_offset)..piece.end.min(writes.end_offset));
        Ok(Some(ranges.filter(|range| !range.is_empty()).collect()))
    }

    pub(super) fn apply_stored_ranges(&mut self, stored: StoredRanges) -> StateResult<()> {
        let (queried, key) = (stored.writes, get_row_key(stored.writes.layout));
        let current = self.rows.get::<UnreportedWrites>(key)?;
        let Some(current) = current.filter(|current| current.release_revision == queried.release_revision) else {
            return Ok(());
        };
        let mut inode = self.get_inode(current.inode_id)?;
        let data = inode.get_data_mut()?;
        for range in stored.ranges {
            self.fill_allocation(data, range)?;
        }
        if stored.is_last_part && current == queried || data.allocation.unwritten_bytes == 0 {
            self.rows.remove(key);
        }
        self.put_inode(current.inode_id, &inode);
        Ok(())
    }
}

//! The ranges that `fallocate` has reserved, and the unwritten bytes that they add up to in each group.
//!
//! A file's allocated offsets are disjoint pieces, with one row each. A piece stays after it is written, so that it can
//! be overwritten in a full pool.

use std::ops::Range;

use epochfs_map::Layout;
use epochfs_protocol::metadata::{Allocate, Allocation, InodeId, MetadataError};
use epochfs_raft::StateError;
use epochfs_types::{DataId, FeatureVersion, SessionId};
use itertools::Itertools;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::inode::FileData;
use super::keys::RowKind;
use super::quotas::plan_reservation;
use super::{State, StateResult, Topic, require};

/// From this number of a file's pieces on, a write in the interior of a piece releases no space.
const MAX_SPLIT_PIECE_COUNT: u64 = 1 << 18;
/// Number of pieces that one scan reads. Most changes need only one.
const SCAN_PIECE_COUNT: usize = 4;
/// A deletion leaves a larger number of pieces to later commits. One commit can delete hundreds of files.
const MAX_DELETED_PIECE_COUNT: u64 = 16;
/// Pieces of deleted contents that one commit removes.
const RELEASE_STEP_COUNT: usize = 1024;

/// Allocated offsets of one file. It is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub start: u64,
    pub end: u64,
    /// Whether each byte is known to be written. Otherwise each byte has reserved space.
    pub is_written: bool,
}

/// The totals over all files. It is a stored format.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct AllocationTotals {
    piece_count: u64,
    /// Zero before the first allocation.
    group_count: u32,
    /// The last revision of an `UnreportedWrites` or an `Estimate`.
    pub(super) last_revision: u64,
}

/// The new pieces of an [`Allocate`].
pub struct AllocationPlan {
    pub layout: Layout,
    pub pieces: Vec<Piece>,
    /// The bytes of the unwritten `pieces` that replace data, and so count for the quotas already.
    pub replaced_bytes: u64,
    /// Whether the reservation of the file's tree has that space.
    pub is_reserved: bool,
}

impl AllocationPlan {
    pub fn sum_unwritten_bytes(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.count_unwritten_bytes()).sum()
    }
}

impl Piece {
    fn count_unwritten_bytes(self) -> u64 {
        if self.is_written { 0 } else { self.end - self.start }
    }

    /// Returns the parts before, within and after `range`. Each can be empty.
    fn split_around(self, range: &Range<u64>) -> [Self; 3] {
        let [start, end] = [range.start, range.end].map(|offset| offset.clamp(self.start, self.end));
        [(self.start, start), (start, end), (end, self.end)].map(|(start, end)| Self { start, end, ..self })
    }

    /// Returns the union with `next`, if they are adjacent and both written or both unwritten.
    fn merge_with(self, next: Self) -> Option<Self> {
        (self.end == next.start && self.is_written == next.is_written).then_some(Self { end: next.end, ..self })
    }

    /// Returns the unwritten bytes by group index. A group occurs at most once.
    pub fn iter_group_bytes(self, layout: Layout, group_count: u32) -> impl Iterator<Item = (usize, u64)> {
        let (stripe_bytes, period) = (u64::from(layout.stripe_size_bytes), u64::from(group_count));
        let stripe_indexes = self.start / stripe_bytes..self.end.div_ceil(stripe_bytes);
        let group_count_used = if self.is_written { 0 } else { group_count as usize };
        let first_group = layout.get_group(self.start, group_count).to_usize();
        let groups = (first_group..group_count as usize).chain(0..first_group);
        groups.zip(stripe_indexes).take(group_count_used).map(move |(group, stripe_index)| {
            // The group has the stripe with this offset in each cycle through the groups.
            let (cycle_bytes, offset) = (period * stripe_bytes, stripe_index % period * stripe_bytes);
            let count_bytes_below = |end: u64| {
                end / cycle_bytes * stripe_bytes + (end % cycle_bytes).saturating_sub(offset).min(stripe_bytes)
            };
            (group, count_bytes_below(self.end) - count_bytes_below(self.start))
        })
    }
}

impl State {
    pub(super) fn load_allocations(&mut self) -> Result<(), StateError> {
        let group_count = self.header.allocations.group_count;
        self.unwritten_group_bytes = vec![0; group_count as usize];
        for (_, (layout, piece)) in self.rows.scan(RowKind::UnwrittenPiece.get_keys_from(0, 0), usize::MAX)? {
            for (group, bytes) in Piece::iter_group_bytes(piece, layout, group_count) {
                self.unwritten_group_bytes[group] += bytes;
            }
        }
        Ok(())
    }

    /// Returns the reserved, unwritten bytes by group index, or `None` if no file has an allocated range.
    pub fn get_unwritten_group_bytes(&self) -> Option<&[u64]> {
        (self.header.allocations.piece_count > 0).then_some(&self.unwritten_group_bytes)
    }

    /// Returns the pieces that overlap `range` or are adjacent to it.
    pub(super) fn list_pieces(&self, data_id: DataId, range: &Range<u64>) -> StateResult<Vec<Piece>> {
        let (mut pieces, mut min_end) = (Vec::new(), range.start);
        loop {
            let keys = RowKind::AllocatedPiece.get_keys_within(data_id.0, min_end);
            let rows = self.rows.scan::<Piece>(keys, SCAN_PIECE_COUNT + pieces.len())?;
            let is_last = rows.len() < SCAN_PIECE_COUNT + pieces.len();
            min_end = rows.last().map_or(u64::MAX, |(_, piece)| piece.end + 1);
            pieces.extend(rows.into_iter().map(|(_, piece)| piece).filter(|piece| piece.start <= range.end));
            if is_last || min_end > range.end.saturating_add(1) {
                return Ok(pieces);
            }
        }
    }

    /// Replaces the consecutive `old_pieces` of a file with the ascending `new_pieces`.
    fn replace_pieces(&mut self, data: &mut FileData, old_pieces: &[Piece], new_pieces: Vec<Piece>) {
        let new_pieces = new_pieces.into_iter().filter(|piece| piece.start < piece.end);
        let new_pieces = Vec::from_iter(new_pieces.coalesce(|piece, next| piece.merge_with(next).ok_or((piece, next))));
        for (pieces, other_pieces, is_added) in [(old_pieces, &new_pieces[..], false), (&new_pieces, old_pieces, true)]
        {
            for piece in pieces {
                let index = other_pieces.binary_search_by_key(&piece.start, |other| other.start);
                if !index.is_ok_and(|index| other_pieces[index] == *piece) {
                    self.account_piece(data, *piece, is_added);
                }
            }
        }
        if data.piece_count == 0 {
            data.allocation = Allocation::default();
        }
    }

    /// Adds or removes the rows of `piece`, and its share of each total.
    fn account_piece(&mut self, data: &mut FileData, piece: Piece, is_added: bool) {
        let layout = data.contents.layout;
        let update_total = |total: &mut u64, value| *total = if is_added { *total + value } else { *total - value };
        update_total(&mut self.header.allocations.piece_count, 1);
        update_total(&mut data.piece_count, 1);
        update_total(&mut data.allocation.unwritten_bytes, piece.count_unwritten_bytes());
        for (group, bytes) in piece.iter_group_bytes(layout, self.header.allocations.group_count) {
            update_total(&mut self.unwritten_group_bytes[group], bytes);
        }
        let [key, index_key] =
            [RowKind::AllocatedPiece, RowKind::UnwrittenPiece].map(|kind| kind.get_key(layout.data_id.0, piece.end));
        match is_added {
            true => self.rows.put(key, &piece),
            false => self.rows.remove(key),
        }
        match is_added {
            _ if piece.is_written => {}
            true => self.rows.put(index_key, &(layout, piece)),
            false => self.rows.remove(index_key),
        }
    }

    /// Returns the pieces for the offsets of `request` that are not allocated yet, or whose data it zeroes.
    pub fn plan_allocation(&self, request: &Allocate) -> StateResult<AllocationPlan> {
        let (inode, range) = (self.get_inode(request.inode_id)?, &request.range);
        if inode.is_directory() {
            return Ok(plan_reservation(request));
        }
        let layout = inode.get_data()?.contents.layout;
        let mut gaps = RangeSet::from_iter([range.clone()]);
        let stored_ranges = request.stored_ranges.iter().filter(|_| request.data_id == layout.data_id).cloned();
        let (mut stored_ranges, mut replaced_bytes) = (RangeSet::from_iter(stored_ranges), 0);
        for piece in self.list_pieces(layout.data_id, range)? {
            match request.is_zeroed && piece.is_written {
                true => stored_ranges.insert(piece.start..piece.end),
                false => gaps.remove(piece.start..piece.end),
            }
        }
        if request.is_zeroed {
            let replaced_ranges = std::mem::take(&mut stored_ranges);
            replaced_bytes = replaced_ranges.intersection(&gaps).map(|range| range.end - range.start).sum();
        }
        let mut pieces = Vec::new();
        for gap in gaps {
            let stored_parts = stored_ranges.overlapping(&gap).map(|stored| Piece {
                start: stored.start.max(gap.start),
                end: stored.end.min(gap.end),
                is_written: true,
            });
            pieces.extend(stored_parts);
            let holes = stored_ranges.gaps(&gap);
            pieces.extend(holes.map(|Range { start, end }| Piece { start, end, is_written: false }));
        }
        let plan = AllocationPlan { layout, pieces, replaced_bytes, is_reserved: false };
        Ok(AllocationPlan { is_reserved: self.fits_reservation(&inode, plan.sum_unwritten_bytes()), ..plan })
    }

    pub(super) fn allocate_range(&mut self, session_id: SessionId, request: &Allocate) -> StateResult<()> {
        let (inode_id, range) = (request.inode_id, &request.range);
        self.check_writer(inode_id, session_id)?;
        let plan = self.plan_allocation(request)?;
        if request.is_zeroed {
            self.record_hole_punch(session_id, inode_id)?;
        }
        if plan.pieces.is_empty() {
            return Ok(());
        }
        self.check_allocation_quota(session_id, inode_id, plan.sum_unwritten_bytes() - plan.replaced_bytes)?;
        let grant = request.grant.filter(|_| !self.is_full).ok_or(MetadataError::NoSpace)?;
        require(
            grant.data_id == plan.layout.data_id
                && plan.sum_unwritten_bytes() <= grant.bytes
                && (plan.is_reserved || !grant.is_reserved),
            MetadataError::Pending,
        )?;
        if self.header.allocations.piece_count == 0 {
            self.header.allocations.group_count = grant.group_count;
            self.unwritten_group_bytes = vec![0; grant.group_count as usize];
        }
        let mut inode = self.get_inode(inode_id)?;
        let (data, old_pieces) = (inode.get_data_mut()?, self.list_pieces(plan.layout.data_id, range)?);
        let Allocation { start_offset, end_offset, .. } = &mut data.allocation;
        *start_offset = if data.piece_count == 0 { range.start } else { range.start.min(*start_offset) };
        *end_offset = range.end.max(*end_offset);
        let mut new_pieces = plan.pieces;
        for piece in &old_pieces {
            match (request.is_zeroed && piece.is_written, piece.split_around(range)) {
                (true, [before, _, after]) => new_pieces.extend([before, after]),
                (false, _) => new_pieces.push(*piece),
            }
        }
        new_pieces.sort_unstable_by_key(|piece| piece.start);
        self.replace_pieces(data, &old_pieces, new_pieces);
        self.put_inode(inode_id, &inode);
        Ok(())
    }

    pub(super) fn deallocate_range(
        &mut self,
        session_id: SessionId,
        inode_id: InodeId,
        range: Range<u64>,
    ) -> StateResult<()> {
        self.check_writer(inode_id, session_id)?;
        let mut inode = self.get_inode(inode_id)?;
        let data = inode.get_data_mut()?;
        data.has_shared_hole_punch |= self.open_files[&inode_id].has_other_session(session_id);
        self.release_allocation(data, range)?;
        self.put_inode(inode_id, &inode);
        Ok(())
    }

    /// Keeps the reports of writes from before a hole punch from releasing the space that is reserved for the hole.
    fn record_hole_punch(&mut self, session_id: SessionId, inode_id: InodeId) -> StateResult<()> {
        let mut inode = self.get_inode(inode_id)?;
        let data = inode.get_data_mut()?;
        data.has_shared_hole_punch |= self.open_files[&inode_id].has_other_session(session_id);
        self.invalidate_stored_ranges(data)?;
        self.put_inode(inode_id, &inode);
        Ok(())
    }

    /// Removes `range` from the allocated ranges of a file.
    pub(super) fn release_allocation(&mut self, data: &mut FileData, range: Range<u64>) -> StateResult<()> {
        if data.piece_count > 0 {
            let old_pieces = self.list_pieces(data.contents.layout.data_id, &range)?;
            let parts = old_pieces.iter().map(|piece| piece.split_around(&range));
            if range.end >= data.allocation.end_offset {
                data.allocation.end_offset = data.allocation.end_offset.min(range.start);
            }
            self.replace_pieces(data, &old_pieces, parts.flat_map(|[before, _, after]| [before, after]).collect());
            self.invalidate_stored_ranges(data)?;
        }
        Ok(())
    }

    /// Removes all allocated ranges of deleted contents, at once or through [`Self::release_deleted_pieces`].
    pub(super) fn delete_allocation(&mut self, mut data: FileData) -> StateResult<()> {
        if data.piece_count <= MAX_DELETED_PIECE_COUNT || self.get_feature_version() < FeatureVersion::V5 {
            return self.release_allocation(&mut data, 0..u64::MAX);
        }
        self.invalidate_stored_ranges(&FileData { allocation: Allocation::default(), ..data })?;
        self.rows.put(RowKind::DeletedAllocation.get_key(data.contents.layout.data_id.0, 0), &data);
        self.emit_change(Topic::DeletedPieces);
        Ok(())
    }

    pub(super) fn has_deleted_pieces(&self, data_id: DataId) -> StateResult<bool> {
        let key = RowKind::DeletedAllocation.get_key(data_id.0, 0);
        Ok(self.header.allocations.piece_count > 0 && self.rows.get::<()>(key)?.is_some())
    }

    pub fn has_deleted_allocations(&self) -> StateResult<bool> {
        Ok(!self.rows.scan::<()>(RowKind::DeletedAllocation.get_keys_from(0, 0), 1)?.is_empty())
    }

    /// Applies a `Change::ReleaseDeletedPieces`.
    pub(super) fn release_deleted_pieces(&mut self) -> StateResult<()> {
        let (mut remaining_count, keys) = (RELEASE_STEP_COUNT, RowKind::DeletedAllocation.get_keys_from(0, 0));
        for (key, mut data) in
            self.rows.scan::<FileData>(keys, RELEASE_STEP_COUNT / MAX_DELETED_PIECE_COUNT as usize)?
        {
            for (_, piece) in
                self.rows.scan::<Piece>(RowKind::AllocatedPiece.get_keys_within(key.1, 0), remaining_count)?
            {
                self.account_piece(&mut data, piece, false);
                remaining_count -= 1;
            }
            match data.piece_count {
                0 => self.rows.remove(key),
                _ => self.rows.put(key, &data),
            }
            if remaining_count == 0 {
                break;
            }
        }
        Ok(())
    }

    /// Releases the reserved space of `range`, of which each byte is written. Returns false if the file has too many pieces.
    pub(super) fn fill_allocation(&mut self, data: &mut FileData, range: Range<u64>) -> StateResult<bool> {
        let old_pieces = self.list_pieces(data.contents.layout.data_id, &range)?;
        let is_interior = |piece: &Piece| !piece.is_written && piece.start < range.start && range.end < piece.end;
        if data.piece_count >= MAX_SPLIT_PIECE_COUNT && old_pieces.iter().any(is_interior) {
            return Ok(false);
        }
        let parts = old_pieces.iter().map(|piece| piece.split_around(&range));
        let parts = parts.flat_map(|[before, within, after]| [before, Piece { is_written: true, ..within }, after]);
        self.replace_pieces(data, &old_pieces, parts.collect());
        Ok(true)
    }

    /// Returns an allocated range of `data_id` that contains `range`.
    pub fn find_allocation(&self, data_id: DataId, range: &Range<u64>) -> StateResult<Option<Range<u64>>> {
        let pieces = self.list_pieces(data_id, range)?;
        let ranges = RangeSet::from_iter(pieces.iter().map(|piece| piece.start..piece.end));
        Ok(ranges.get(&range.start).filter(|allocated| allocated.end >= range.end).cloned())
    }
}

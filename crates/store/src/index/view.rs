//! A map from file offsets to the extent with the highest version.

use std::collections::BTreeMap;
use std::ops::Range;

use epochfs_types::DataId;

use crate::StoredExtent;
use crate::index::stored_extent::intersect_ranges;

/// Disjoint pieces of extents. Where the inserted extents overlap, the piece belongs to the highest version.
#[derive(Default)]
pub(crate) struct View {
    /// Maps a file and a piece's end offset to its start offset and extent.
    pieces: BTreeMap<(DataId, u64), (u64, StoredExtent)>,
}

impl View {
    /// Returns the whole pieces that overlap `range`, in ascending order.
    fn find_pieces(&self, data_id: DataId, range: &Range<u64>) -> impl Iterator<Item = (Range<u64>, &StoredExtent)> {
        let range_end = if range.is_empty() { 0 } else { range.end };
        self.pieces
            .range((data_id, range.start.saturating_add(1))..)
            .take_while(move |((piece_data_id, _), (start, _))| *piece_data_id == data_id && *start < range_end)
            .map(|((_, end), (start, extent))| (*start..*end, extent))
    }

    /// Returns the pieces within `range`, cut at its bounds, in ascending order.
    pub fn list_pieces(
        &self,
        data_id: DataId,
        range: &Range<u64>,
    ) -> impl Iterator<Item = (Range<u64>, &StoredExtent)> {
        self.find_pieces(data_id, range).map(|(piece, extent)| (intersect_ranges(&piece, range), extent))
    }

    /// Inserts the parts of `extent` that no higher version covers, and returns their total length.
    ///
    /// Calls `on_displaced` with each lower extent and the number of bytes that it lost.
    pub fn insert_extent(&mut self, extent: &StoredExtent, mut on_displaced: impl FnMut(StoredExtent, u64)) -> u64 {
        let new_extent = extent.get_extent();
        let (data_id, range) = (new_extent.data_id, new_extent.get_range());
        let old_pieces: Vec<_> = self.find_pieces(data_id, &range).map(|(piece, old)| (piece, old.clone())).collect();
        let mut next_offset = range.start;
        let mut inserted_bytes = 0;
        for (piece, old_extent) in old_pieces {
            if old_extent.get_extent().version > new_extent.version {
                inserted_bytes += self.insert_piece(next_offset..piece.start, extent);
                next_offset = piece.end;
            } else {
                self.pieces.remove(&(data_id, piece.end));
                let kept_bytes = self.insert_piece(piece.start..range.start, &old_extent)
                    + self.insert_piece(range.end..piece.end, &old_extent);
                on_displaced(old_extent, piece.end - piece.start - kept_bytes);
            }
        }
        inserted_bytes + self.insert_piece(next_offset..range.end, extent)
    }

    /// Returns the length of `piece`, which may be empty.
    fn insert_piece(&mut self, piece: Range<u64>, extent: &StoredExtent) -> u64 {
        if piece.is_empty() {
            return 0;
        }
        self.pieces.insert((extent.get_extent().data_id, piece.end), (piece.start, extent.clone()));
        piece.end - piece.start
    }

    /// Removes and returns the pieces of `extent`. What they covered does not reappear.
    pub fn remove_extent(&mut self, extent: &StoredExtent) -> Vec<Range<u64>> {
        let (data_id, range) = (extent.get_extent().data_id, extent.get_extent().get_range());
        self.pieces
            .extract_if((data_id, range.start + 1)..=(data_id, range.end), |_, (_, owner)| owner == extent)
            .map(|((_, end), (start, _))| start..end)
            .collect()
    }

    /// Removes the pieces of the given files, and returns their extents, with repetitions.
    pub fn remove_files(&mut self, sorted_data_ids: &[DataId]) -> Vec<StoredExtent> {
        let mut extents = Vec::new();
        for index in self.find_files(sorted_data_ids) {
            let data_id = sorted_data_ids[index];
            let pieces = self.pieces.extract_if((data_id, 0)..=(data_id, u64::MAX), |_, _| true);
            extents.extend(pieces.map(|(_, (_, extent))| extent));
        }
        extents
    }

    /// Returns the indexes of those of `sorted_data_ids` that have pieces.
    pub fn find_files(&self, sorted_data_ids: &[DataId]) -> Vec<usize> {
        let (mut indexes, mut next_index) = (Vec::new(), 0);
        // Each side skips to the other's next ID, so the cost depends on the smaller side.
        while let Some(data_id) = sorted_data_ids.get(next_index).and_then(|&next_id| self.find_next_file(next_id)) {
            indexes.extend(sorted_data_ids.binary_search(&data_id).ok());
            next_index = sorted_data_ids.partition_point(|&id| id <= data_id);
        }
        indexes
    }

    /// Returns the lowest offset from `offset` on that lies in a piece with data.
    pub fn find_next_offset(&self, data_id: DataId, offset: u64) -> Option<u64> {
        let mut pieces = self.pieces.range((data_id, offset.checked_add(1)?)..=(data_id, u64::MAX));
        pieces.find(|(_, (_, extent))| extent.get_extent().kind.has_data()).map(|(_, (start, _))| offset.max(*start))
    }

    /// Returns the files that have pieces, in ascending order.
    pub fn list_files(&self) -> impl Iterator<Item = DataId> {
        std::iter::successors(self.find_next_file(DataId(0)), |id| self.find_next_file(DataId(id.0.checked_add(1)?)))
    }

    fn find_next_file(&self, lowest_data_id: DataId) -> Option<DataId> {
        self.pieces.range((lowest_data_id, 0)..).next().map(|((data_id, _), _)| *data_id)
    }
}

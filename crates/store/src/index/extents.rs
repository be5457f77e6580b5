//! The extent index of one group. It performs no I/O.
//!
//! Invariants:
//! - The parts of one version are disjoint.
//! - Every extent at or below the durable version has a piece in `durable_view`.
//! - More than half of such an extent is in `durable_view`, unless it has no payload or lies within one block.
//!
//! The views therefore depend only on the set of extents and the durable version, which is all that a snapshot stores.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};
use std::sync::atomic::Ordering;

use epochfs_types::{DataId, Extent, ExtentKind, Version, VersionRange, split_into_blocks};

use crate::index::stored_extent::{get_block_indexes, intersect_ranges};
use crate::index::view::View;
use crate::{Operation, StoredExtent};

#[derive(Default)]
pub(crate) struct ExtentIndex {
    /// All extents but the staged ones, ordered by version.
    extents: BTreeSet<StoredExtent>,
    /// The coded ones of `extents`.
    coded_extents: BTreeSet<StoredExtent>,
    staged_extents: BTreeSet<StoredExtent>,
    /// The extents at or below `durable_version`. What is superseded here is reclaimed.
    durable_view: View,
    /// The extents above `durable_version`. They can be discarded, so nothing that they supersede is reclaimed.
    tail_view: View,
    durable_version: Version,
    /// Payload bytes of `extents`.
    stored_bytes: u64,
    /// Length of `coded_extents`.
    coded_bytes: u64,
}

impl ExtentIndex {
    pub fn apply_operation(&mut self, operation: Operation<StoredExtent>) {
        match operation {
            Operation::Put(extent) => self.put_extent(extent),
            Operation::Stage(extent) => match self.staged_extents.get(&extent) {
                Some(old_copy) => old_copy.swap_location(&extent),
                None => drop(self.staged_extents.insert(extent)),
            },
            Operation::DiscardStaged => self.staged_extents.clear(),
            Operation::InstallStaged => {
                for extent in std::mem::take(&mut self.staged_extents) {
                    // A running snapshot may hold `extent`, which must not receive the location of the replaced copy.
                    let is_replacing = self.extents.contains(&extent);
                    self.put_extent(if is_replacing {
                        extent.create_part(extent.get_extent().get_range())
                    } else {
                        extent
                    });
                }
            }
            Operation::DiscardAbove(version) => {
                let extents = self.remove_files(&self.list_files(VersionRange { after: version, until: Version::MAX }));
                self.insert_extents(extents.into_iter().filter(|extent| extent.get_extent().version <= version));
            }
            Operation::SetDurableVersion(version) => self.set_durable_version(version),
        }
    }

    pub fn delete_data(&mut self, sorted_data_ids: &[DataId]) {
        self.remove_files(sorted_data_ids);
        self.staged_extents.retain(|extent| sorted_data_ids.binary_search(&extent.get_extent().data_id).is_err());
    }

    pub fn get_durable_version(&self) -> Version {
        self.durable_version
    }

    pub fn get_last_version(&self) -> Version {
        self.extents.last().map_or(Version::ZERO, |extent| extent.get_extent().version)
    }

    pub fn get_coded_extent_count(&self) -> usize {
        self.coded_extents.len()
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    pub fn get_coded_bytes(&self) -> u64 {
        self.coded_bytes
    }

    pub fn get_extents(&self) -> &BTreeSet<StoredExtent> {
        &self.extents
    }

    pub fn get_staged_extents(&self) -> &BTreeSet<StoredExtent> {
        &self.staged_extents
    }

    pub fn list_data_ids(&self) -> BTreeSet<DataId> {
        let staged_ids = self.staged_extents.iter().map(|extent| extent.get_extent().data_id);
        self.durable_view.list_files().chain(self.tail_view.list_files()).chain(staged_ids).collect()
    }

    pub fn find_files(&self, sorted_data_ids: &[DataId]) -> Vec<usize> {
        [self.durable_view.find_files(sorted_data_ids), self.tail_view.find_files(sorted_data_ids)].concat()
    }

    pub fn find_next_offset(&self, data_id: DataId, offset: u64) -> Option<u64> {
        [&self.durable_view, &self.tail_view]
            .into_iter()
            .filter_map(|view| view.find_next_offset(data_id, offset))
            .min()
    }

    pub fn resolve_range(&self, data_id: DataId, range: Range<u64>) -> Vec<(Range<u64>, StoredExtent)> {
        let mut pieces = Vec::new();
        let mut next_offset = range.start;
        for (tail_piece, tail_extent) in self.tail_view.list_pieces(data_id, &range) {
            pieces.extend(self.durable_view.list_pieces(data_id, &(next_offset..tail_piece.start)).map(clone_piece));
            next_offset = tail_piece.end;
            pieces.push((tail_piece, tail_extent.clone()));
        }
        pieces.extend(self.durable_view.list_pieces(data_id, &(next_offset..range.end)).map(clone_piece));
        pieces
    }

    pub fn list_extents(
        &self,
        versions: VersionRange,
        file_range: Option<(DataId, Range<u64>)>,
        limit: usize,
    ) -> Vec<StoredExtent> {
        let Some((data_id, range)) = file_range else {
            return take_whole_versions(self.find_versions(versions), limit);
        };
        let mut extents: Vec<_> = self.durable_view.list_pieces(data_id, &range).map(|(_, extent)| extent).collect();
        if self.tail_view.list_pieces(data_id, &range).next().is_some() {
            extents.extend(self.find_tail().filter(|extent| is_overlapping(extent, data_id, &range)));
        }
        extents.retain(|extent| versions.contains(extent.get_extent().version));
        extents.sort_unstable();
        extents.dedup();
        take_whole_versions(extents.into_iter(), limit)
    }

    pub fn list_coded_extents(&self, versions: VersionRange, limit: usize) -> Vec<StoredExtent> {
        take_whole_versions(select_versions(&self.coded_extents, versions), limit)
    }

    fn find_versions(&self, versions: VersionRange) -> impl Iterator<Item = &StoredExtent> {
        select_versions(&self.extents, versions)
    }

    fn find_tail(&self) -> impl Iterator<Item = &StoredExtent> {
        self.find_versions(VersionRange { after: self.durable_version, until: Version::MAX })
    }

    /// Returns the files that have extents within `versions`, in ascending order.
    fn list_files(&self, versions: VersionRange) -> Vec<DataId> {
        let data_ids: BTreeSet<_> = self.find_versions(versions).map(|extent| extent.get_extent().data_id).collect();
        data_ids.into_iter().collect()
    }

    fn put_extent(&mut self, extent: StoredExtent) {
        let new_extent = extent.get_extent();
        let (data_id, range) = (new_extent.data_id, new_extent.get_range());
        let is_replaced =
            |old: &StoredExtent| old.get_extent().version == new_extent.version && is_overlapping(old, data_id, &range);
        // The parts of one version are disjoint, so the last one that starts before `range.end` decides.
        let end_key = Extent { offset: range.end, length: 0, ..new_extent };
        match self.extents.range::<Extent, _>(..end_key).next_back().filter(|old| is_replaced(old)) {
            None => self.insert_extent(extent),
            Some(old_copy) if *old_copy == extent => old_copy.swap_location(&extent),
            Some(_) => {
                let (replaced_extents, mut extents): (Vec<_>, Vec<_>) =
                    self.remove_files(&[data_id]).into_iter().partition(is_replaced);
                for old in replaced_extents {
                    let old_range = old.get_extent().get_range();
                    let kept_ranges = [old_range.start..range.start, range.end..old_range.end];
                    extents.extend(
                        kept_ranges.into_iter().filter(|kept| !kept.is_empty()).map(|kept| old.create_part(kept)),
                    );
                }
                extents.push(extent);
                extents.sort();
                self.insert_extents(extents.into_iter());
            }
        }
    }

    fn set_durable_version(&mut self, version: Version) {
        let old_version = self.durable_version;
        let lowered_extents = self.remove_files(&self.list_files(VersionRange { after: version, until: old_version }));
        self.durable_version = version;
        self.insert_extents(lowered_extents.into_iter());
        let raised_extents: Vec<_> =
            self.find_versions(VersionRange { after: old_version, until: version }).cloned().collect();
        for extent in raised_extents {
            self.tail_view.remove_extent(&extent);
            self.insert_durable_extent(extent);
        }
    }

    /// Removes and returns the unstaged extents of the given files, in ascending order.
    fn remove_files(&mut self, sorted_data_ids: &[DataId]) -> Vec<StoredExtent> {
        let mut extents = self.durable_view.remove_files(sorted_data_ids);
        extents.sort_unstable();
        extents.dedup();
        if !self.tail_view.remove_files(sorted_data_ids).is_empty() {
            let is_listed =
                |extent: &&StoredExtent| sorted_data_ids.binary_search(&extent.get_extent().data_id).is_ok();
            extents.extend(self.find_tail().filter(is_listed).cloned());
        }
        for extent in &extents {
            self.forget_extent(extent);
        }
        extents
    }

    fn forget_extent(&mut self, extent: &StoredExtent) {
        self.extents.remove(extent);
        if extent.get_descriptor().is_some() {
            self.coded_extents.remove(extent);
            self.coded_bytes -= extent.get_extent().length;
        }
        self.stored_bytes -= extent.get_extent().get_payload_bytes();
    }

    fn insert_extents(&mut self, extents: impl Iterator<Item = StoredExtent>) {
        extents.for_each(|extent| self.insert_extent(extent));
    }

    fn insert_extent(&mut self, extent: StoredExtent) {
        self.extents.insert(extent.clone());
        if extent.get_descriptor().is_some() {
            self.coded_extents.insert(extent.clone());
            self.coded_bytes += extent.get_extent().length;
        }
        self.stored_bytes += extent.get_extent().get_payload_bytes();
        if extent.get_extent().version <= self.durable_version {
            self.insert_durable_extent(extent);
        } else {
            self.tail_view.insert_extent(&extent, |_, _| ());
        }
    }

    fn insert_durable_extent(&mut self, extent: StoredExtent) {
        let mut changed_extents = Vec::new();
        let visible_bytes = self.durable_view.insert_extent(&extent, |displaced_extent, lost_bytes| {
            displaced_extent.get_visible_bytes().fetch_sub(lost_bytes, Ordering::Relaxed);
            changed_extents.push(displaced_extent);
        });
        extent.get_visible_bytes().store(visible_bytes, Ordering::Relaxed);
        changed_extents.sort_unstable();
        changed_extents.dedup();
        for changed_extent in changed_extents.iter().chain([&extent]) {
            self.reclaim_superseded_blocks(changed_extent);
        }
    }

    /// Removes `extent` if it is wholly superseded, or its superseded blocks if half of it is.
    fn reclaim_superseded_blocks(&mut self, extent: &StoredExtent) {
        let Extent { length, kind, .. } = extent.get_extent();
        let range = extent.get_extent().get_range();
        let visible_bytes = extent.get_visible_bytes().load(Ordering::Relaxed);
        if visible_bytes == 0 {
            self.forget_extent(extent);
        } else if kind == ExtentKind::Data && visible_bytes <= length / 2 && get_block_indexes(&range).count() > 1 {
            let pieces = self.durable_view.remove_extent(extent);
            self.forget_extent(extent);
            self.insert_extents(plan_parts(&range, pieces).into_iter().map(|kept| extent.create_part(kept)));
        }
    }
}

/// Returns the parts of `range` that keep `pieces`: runs of wholly visible blocks, and single partly visible ones.
fn plan_parts(range: &Range<u64>, pieces: Vec<Range<u64>>) -> Vec<Range<u64>> {
    let mut visible_bytes_by_block = BTreeMap::<u64, u64>::new();
    for part in pieces.into_iter().flat_map(split_into_blocks) {
        *visible_bytes_by_block.entry(get_block_indexes(&part).start).or_default() += part.end - part.start;
    }
    let mut parts = Vec::<Range<u64>>::new();
    let mut was_whole = false;
    for block in split_into_blocks(range.clone()) {
        let visible_bytes = visible_bytes_by_block.get(&get_block_indexes(&block).start).copied().unwrap_or(0);
        let is_whole = visible_bytes == block.end - block.start;
        match parts.last_mut() {
            Some(part) if is_whole && was_whole => part.end = block.end,
            _ if visible_bytes > 0 => parts.push(block),
            _ => (),
        }
        was_whole = is_whole;
    }
    parts
}

fn select_versions(extents: &BTreeSet<StoredExtent>, versions: VersionRange) -> impl Iterator<Item = &StoredExtent> {
    let highest_key = Extent {
        version: versions.after,
        data_id: DataId(u64::MAX),
        offset: u64::MAX,
        length: 0,
        kind: ExtentKind::Data,
    };
    extents
        .range::<Extent, _>((Bound::Excluded(highest_key), Bound::Unbounded))
        .take_while(move |extent| extent.get_extent().version <= versions.until)
}

fn is_overlapping(extent: &StoredExtent, data_id: DataId, range: &Range<u64>) -> bool {
    extent.get_extent().data_id == data_id && !intersect_ranges(&extent.get_extent().get_range(), range).is_empty()
}

fn clone_piece((piece, extent): (Range<u64>, &StoredExtent)) -> (Range<u64>, StoredExtent) {
    (piece, extent.clone())
}

/// Returns the first `limit` of `sorted_extents`, and the remaining parts of the last one's version.
fn take_whole_versions<'a>(
    mut sorted_extents: impl Iterator<Item = &'a StoredExtent>,
    limit: usize,
) -> Vec<StoredExtent> {
    let mut extents: Vec<_> = sorted_extents.by_ref().take(limit).cloned().collect();
    let last_version = extents.last().map(|extent| extent.get_extent().version);
    extents.extend(sorted_extents.take_while(|extent| Some(extent.get_extent().version) == last_version).cloned());
    extents
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use epochfs_runtime::MemoryDisk;
    use epochfs_types::{Checksums, Epoch};

    use super::*;
    use crate::directories::directory::{Directory, DirectoryState};
    use crate::format::segment::{Segment, SegmentFiles, SegmentId};
    use crate::index::stored_extent::Location;

    #[test]
    fn installation_keeps_the_location_in_a_snapshot_of_the_staged_extents() {
        let files =
            SegmentFiles::new([Directory::new(0, Arc::new(MemoryDisk::new("disk", 0)), DirectoryState::Active, None)]);
        let version = Version { epoch: Epoch(1), sequence: 1 };
        let extent = Extent { version, data_id: DataId(1), offset: 0, length: 10, kind: ExtentKind::Data };
        let [old_copy, staged_copy] = [1, 2].map(|number| {
            let segment = Segment::new(SegmentId { directory_index: 0, number }, &files);
            let checksums = Checksums::from_slice(&[0]);
            StoredExtent::new_local(
                extent,
                Location { segment, segment_offset: 0, length: 10, head_bytes: 0, checksums },
            )
        });
        let mut index = ExtentIndex::default();
        for operation in [Operation::Put(old_copy), Operation::Stage(staged_copy.clone()), Operation::InstallStaged] {
            index.apply_operation(operation);
        }
        let installed_copy = index.get_extents().first().unwrap();
        assert_eq!([installed_copy, &staged_copy].map(StoredExtent::get_segment_number), [Some(2); 2]);
    }
}

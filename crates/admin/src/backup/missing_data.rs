//! Finds the files of a namespace backup whose data was deleted or discarded after the backup.
//!
//! A storage server returns zeros for such data, as for a hole. The backup's survey tells the two apart: a group loses
//! all extents of a file only by its deletion, and single ranges only by a tombstone above the group's recorded version.
//! See `journal/design/namespace-restore.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Result, ensure};
use epochfs_map::Layout;
use epochfs_protocol::metadata::{
    AdjustRestoredFiles, AdjustedPath, FileAdjustment, FileCursor, InodeId, ListFiles, MAX_LINK_COUNT,
    MAX_PAGE_ENTRY_COUNT,
};
use epochfs_protocol::storage::GroupSurvey;
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::{DataId, GroupIndex};

use crate::AdminClient;
use crate::backup::survey::{BackupSurvey, FileGroups};
use crate::files::count_stripes_by_group;

/// What the storage servers hold at the restore.
#[derive(Default)]
struct StoredData {
    group_count: u32,
    /// Groups that have lost every copy of some data. Reading that data already fails.
    lost_groups: BTreeSet<GroupIndex>,
    /// Groups that have continued without some data. They refuse the holes of the data IDs of that time.
    discarded_groups: BTreeSet<GroupIndex>,
    /// The groups in which every complete copy has the file.
    file_groups: FileGroups,
    /// The groups in which the file's deletion has reached only some of the members and holders.
    partial_file_groups: FileGroups,
    /// The files in whose extents the copies of some group differ, at any offset.
    partly_deleted_ids: BTreeSet<DataId>,
    data_end_offsets: BTreeMap<DataId, u64>,
    /// The ranges of the tombstones that were written after the backup.
    discarded_ranges: BTreeMap<DataId, Vec<(GroupIndex, Range<u64>)>>,
}

impl AdminClient {
    /// Returns an error unless the map can tell what has become of the data of `backup`.
    pub(crate) async fn check_surveyed_groups(&self, backup: &BackupSurvey) -> Result<()> {
        let map = self.get_configured_map().await?;
        for group in backup.log_ends.keys() {
            ensure!(
                map.groups.get(group.to_usize()).is_some_and(|row| row.configuration.is_some()),
                "group {group} had servers at the backup, and has none in the map; run `epochfs restore map` first"
            );
        }
        Ok(())
    }

    /// Adjusts the files with missing data in a namespace whose restore lacks only its last part.
    pub(crate) async fn adjust_restored_files(&self, backup: &BackupSurvey) -> Result<()> {
        let map = self.get_map().await?;
        let discarded_groups = map.iter_groups().filter(|(_, row)| row.data_loss.is_some()).map(|(group, _)| group);
        let mut data = StoredData {
            group_count: map.groups.len() as u32,
            discarded_groups: discarded_groups.collect(),
            ..StoredData::default()
        };
        let get_version = |group| Some(backup.log_ends.get(&group).copied().unwrap_or_default());
        let add_group = |group, copies: &[GroupSurvey]| {
            data.add_group(group, copies);
            Ok(())
        };
        data.lost_groups = self.survey_groups(get_version, || async { Ok(()) }, add_group).await?;
        let mut locations = self.find_partial_deletions(&data.lost_groups).await?;
        data.partly_deleted_ids = locations.iter().map(|(data_id, _)| *data_id).collect();
        if is_safeguard_enabled(Safeguard::RestoreFragmentCheck) {
            locations.extend(self.find_deleted_fragments(&data.lost_groups).await?);
        }
        locations.into_iter().for_each(|(data_id, group)| data.partial_file_groups.insert(data_id, group));
        // The listing ends before the first change, so that all names of a file get the same adjustment.
        let (mut adjustments, mut next_cursor) = (Vec::new(), Some(FileCursor::default()));
        while let Some(cursor) = next_cursor {
            let page = self.call_metadata(&ListFiles { cursor }).await?;
            next_cursor = page.next_cursor;
            for file in page.files {
                let adjustment = data.select_adjustment(&backup.file_groups, file.layout, file.size);
                adjustments.extend(adjustment.map(|adjustment| (file, adjustment)));
            }
        }
        let changed_files = adjustments.iter().filter(|(file, adjustment)| match *adjustment {
            FileAdjustment::LimitSize(size) => size < file.size,
            adjustment => adjustment != FileAdjustment::RenewDataId,
        });
        let paths = changed_files.map(|(file, adjustment)| AdjustedPath {
            path: file.path.clone(),
            inode_id: file.inode_id,
            adjustment: *adjustment,
        });
        // The report goes first, because a repeated command cannot find the files that were adjusted.
        self.extend_restore_report(paths.collect()).await?;
        reserve_quarantine_links(adjustments.iter_mut().map(|(file, adjustment)| (file.inode_id, adjustment)));
        for batch in adjustments.chunks(MAX_PAGE_ENTRY_COUNT as usize) {
            let files = batch.iter().map(|(file, adjustment)| (file.entry.clone(), *adjustment)).collect();
            self.call_metadata(&AdjustRestoredFiles { files }).await?;
        }
        Ok(())
    }
}

/// Omits the first name of each quarantined file that has `MAX_LINK_COUNT` names, because the service adds its link first.
fn reserve_quarantine_links<'a>(adjustments: impl Iterator<Item = (InodeId, &'a mut FileAdjustment)>) {
    let mut files = BTreeMap::new();
    for (inode_id, adjustment) in adjustments.filter(|(_, adjustment)| **adjustment == FileAdjustment::Quarantine) {
        let (first_adjustment, name_count) = files.entry(inode_id).or_insert((adjustment, 0));
        *name_count += 1;
        if *name_count == MAX_LINK_COUNT {
            **first_adjustment = FileAdjustment::Omit;
        }
    }
}

impl StoredData {
    fn add_group(&mut self, group: GroupIndex, copies: &[GroupSurvey]) {
        let mut copy_counts = BTreeMap::<DataId, usize>::new();
        for file in copies.iter().flat_map(|copy| &copy.files) {
            *copy_counts.entry(file.data_id).or_default() += 1;
            let end_offset = self.data_end_offsets.entry(file.data_id).or_default();
            *end_offset = file.data_end_offset.max(*end_offset);
            for range in &file.discarded_ranges {
                self.discarded_ranges.entry(file.data_id).or_default().push((group, range.clone()));
            }
        }
        for (data_id, copy_count) in copy_counts {
            let groups = if copy_count == copies.len() { &mut self.file_groups } else { &mut self.partial_file_groups };
            groups.insert(data_id, group);
        }
    }

    /// Returns what a file needs that has `size` in the backup, so that no missing byte can be read under its name.
    fn select_adjustment(&self, backup_groups: &FileGroups, layout: Layout, size: u64) -> Option<FileAdjustment> {
        let data_end_offset = self.data_end_offsets.get(&layout.data_id).copied().unwrap_or(0);
        let discarded_ranges = self.discarded_ranges.get(&layout.data_id).map_or(&[][..], Vec::as_slice);
        let discarded_offsets =
            discarded_ranges.iter().filter_map(|(group, range)| self.find_first_offset(layout, *group, range));
        let missing_offset = discarded_offsets.chain(self.find_deleted_offset(backup_groups, layout, size)).min();
        let is_partly_deleted = self.partly_deleted_ids.contains(&layout.data_id);
        match missing_offset.filter(|offset| *offset < size) {
            Some(0) if data_end_offset == 0 => Some(FileAdjustment::Omit),
            None if self.is_unwritten(layout, size) => Some(FileAdjustment::RenewDataId),
            None if is_partly_deleted && size == 0 => Some(FileAdjustment::RenewDataId),
            // A truncation skips a group if one copy lacks the file, so the other copies' excess bytes would remain.
            _ if is_partly_deleted => Some(FileAdjustment::Quarantine),
            // The servers' end offset of shared writes can also exceed the size if the data there was discarded.
            None => (data_end_offset > size || missing_offset.is_some()).then_some(FileAdjustment::LimitSize(size)),
            Some(offset) if data_end_offset > offset => Some(FileAdjustment::Quarantine),
            Some(offset) => Some(FileAdjustment::LimitSize(offset)),
        }
    }

    /// Returns whether no copy has anything of the file, and all of it reads as zeros.
    fn is_unwritten(&self, layout: Layout, size: u64) -> bool {
        let has_loss = |group| self.lost_groups.contains(&group) || self.discarded_groups.contains(&group);
        !self.data_end_offsets.contains_key(&layout.data_id)
            && !count_stripes_by_group(layout, size, self.group_count).any(|(group, _)| has_loss(group))
    }

    /// Returns the first offset below `size` whose group has deleted the file.
    fn find_deleted_offset(&self, backup_groups: &FileGroups, layout: Layout, size: u64) -> Option<u64> {
        let data_id = layout.data_id;
        let index = count_stripes_by_group(layout, size, self.group_count).position(|(group, _)| {
            let is_expected = backup_groups.contains(data_id, group) && !self.lost_groups.contains(&group);
            (is_expected && !self.file_groups.contains(data_id, group))
                || self.partial_file_groups.contains(data_id, group)
        })?;
        // A deleted file without any data is omitted, also if it starts with a hole.
        Some(if self.data_end_offsets.contains_key(&data_id) {
            index as u64 * u64::from(layout.stripe_size_bytes)
        } else {
            0
        })
    }

    /// Returns the first offset of `range` that `group` stores.
    fn find_first_offset(&self, layout: Layout, group: GroupIndex, range: &Range<u64>) -> Option<u64> {
        let first_group = layout.get_group(range.start, self.group_count);
        let skipped_stripe_count = u64::from((group.0 + self.group_count - first_group.0) % self.group_count);
        let stripe_offset =
            layout.get_stripe_range(range.start).start + skipped_stripe_count * u64::from(layout.stripe_size_bytes);
        Some(stripe_offset.max(range.start)).filter(|offset| *offset < range.end)
    }
}

#[cfg(test)]
mod tests {
    use epochfs_protocol::storage::FileSurvey;
    use epochfs_types::{MAX_FILE_SIZE_BYTES, Version};

    use super::*;

    const STRIPE_BYTES: u64 = 65_536;
    const GROUP_COUNT: u32 = 3;
    const LAYOUT: Layout = Layout { data_id: DataId(9), stripe_size_bytes: STRIPE_BYTES as u32 };

    /// One copy's data end offset and discarded range, or `None` if it does not have the file.
    type StoredCopy = Option<(u64, Option<Range<u64>>)>;

    /// Returns the adjustment of a file of three stripes, given two copies of each.
    fn select_adjustment(backup_stripes: &[u64], stripes: [[StoredCopy; 2]; 3]) -> Option<FileAdjustment> {
        let get_group = |stripe_index| LAYOUT.get_group(stripe_index * STRIPE_BYTES, GROUP_COUNT);
        let mut backup_groups = FileGroups::default();
        backup_stripes.iter().for_each(|index| backup_groups.insert(LAYOUT.data_id, get_group(*index)));
        let mut data = StoredData { group_count: GROUP_COUNT, ..StoredData::default() };
        for (stripe_index, copies) in (0..).zip(stripes) {
            let surveys = copies.map(|copy| GroupSurvey {
                is_complete: true,
                log_end: Version::ZERO,
                files: Vec::from_iter(copy.map(|(data_end_offset, range)| FileSurvey {
                    data_id: LAYOUT.data_id,
                    data_end_offset,
                    discarded_ranges: Vec::from_iter(range),
                })),
            });
            data.add_group(get_group(stripe_index), &surveys);
        }
        data.select_adjustment(&backup_groups, LAYOUT, 3 * STRIPE_BYTES)
    }

    fn build_full_stripe(stripe_index: u64) -> [StoredCopy; 2] {
        std::array::from_fn(|_| Some(((stripe_index + 1) * STRIPE_BYTES, None)))
    }

    #[test]
    fn deletion_that_reached_only_some_servers_is_not_a_hole() {
        let ([first, second, third], absent) = ([0, 1, 2].map(build_full_stripe), [None, None]);
        let without_second = [first.clone(), absent.clone(), third.clone()];
        assert_eq!(select_adjustment(&[0, 2], without_second.clone()), None);
        assert_eq!(select_adjustment(&[0, 1, 2], without_second), Some(FileAdjustment::Quarantine));
        let only_first = [first.clone(), absent.clone(), absent.clone()];
        assert_eq!(select_adjustment(&[0, 1, 2], only_first), Some(FileAdjustment::LimitSize(STRIPE_BYTES)));
        let one_copy_deleted = [first, [None, second[0].clone()], third];
        assert_eq!(select_adjustment(&[0, 2], one_copy_deleted), Some(FileAdjustment::Quarantine));
        assert_eq!(select_adjustment(&[2], [absent.clone(), absent.clone(), absent]), Some(FileAdjustment::Omit));
    }

    #[test]
    fn only_a_file_at_the_link_limit_loses_a_name_before_its_quarantine() {
        for (name_count, expected_first) in
            [(MAX_LINK_COUNT - 1, FileAdjustment::Quarantine), (MAX_LINK_COUNT, FileAdjustment::Omit)]
        {
            let mut adjustments = vec![FileAdjustment::Quarantine; name_count as usize];
            reserve_quarantine_links(adjustments.iter_mut().map(|adjustment| (InodeId(2), adjustment)));
            assert_eq!(adjustments[0], expected_first);
            assert!(!adjustments[1..].contains(&FileAdjustment::Omit));
        }
    }

    #[test]
    fn tombstone_applies_only_to_the_stripes_of_its_group() {
        let build_stripe =
            |end_offset, range: Range<u64>| std::array::from_fn(|_| Some((end_offset, Some(range.clone()))));
        let rewritten =
            [1, 2, 3].map(|count| build_stripe(count * STRIPE_BYTES, count * STRIPE_BYTES..MAX_FILE_SIZE_BYTES));
        assert_eq!(select_adjustment(&[0, 1, 2], rewritten), Some(FileAdjustment::LimitSize(3 * STRIPE_BYTES)));
        let shrunk_tail = build_stripe(0, 5..MAX_FILE_SIZE_BYTES);
        let partly_rewritten = [build_full_stripe(0), shrunk_tail.clone(), shrunk_tail];
        assert_eq!(select_adjustment(&[0, 1, 2], partly_rewritten), Some(FileAdjustment::LimitSize(STRIPE_BYTES)));
    }
}

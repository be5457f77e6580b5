//! Surveys of what the storage servers hold, at a namespace backup and at its restore.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use epochfs_map::{ClusterMap, ServerState};
use epochfs_protocol::metadata::{FileCursor, ListFiles};
use epochfs_protocol::storage::{GroupSurvey, SurveyGroups};
use epochfs_types::{DataId, GroupIndex, Version};
use serde::{Deserialize, Serialize};

use crate::AdminClient;
use crate::backup::survey_writer::SurveyWriter;
use crate::copies::{ListingBatches, RETRY_DELAYS, get_batch_size};
use crate::files::count_stripes_by_group;

/// The groups in which each file has an extent. Consecutive stripes use consecutive groups, so most files need one run.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct FileGroups {
    /// The last group of each run, by its file and its first group.
    runs: BTreeMap<(DataId, GroupIndex), GroupIndex>,
}

impl FileGroups {
    pub fn insert(&mut self, data_id: DataId, group: GroupIndex) {
        match self.runs.range_mut((data_id, GroupIndex(0))..=(data_id, group)).next_back() {
            Some((_, last_group)) if last_group.0 + 1 >= group.0 => *last_group = group.max(*last_group),
            _ => drop(self.runs.insert((data_id, group), group)),
        }
    }

    pub fn contains(&self, data_id: DataId, group: GroupIndex) -> bool {
        let run = self.runs.range((data_id, GroupIndex(0))..=(data_id, group)).next_back();
        run.is_some_and(|(_, last_group)| *last_group >= group)
    }
}

/// What the storage servers held at a backup. It is a stored format.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct BackupSurvey {
    /// Each group's last version before the snapshot of the namespace. Only a later tombstone can have discarded data.
    pub log_ends: BTreeMap<GroupIndex, Version>,
    /// As of a time after the snapshot, and before any of its files was deleted.
    pub file_groups: FileGroups,
}

fn count_up_members(map: &ClusterMap, group: GroupIndex) -> usize {
    let members = map.groups[group.to_usize()].configuration.iter().flat_map(|active| active.members);
    members
        .filter_map(|member| map.servers.get(&member.server_id))
        .filter(|server| server.down_since.is_none() && server.state != ServerState::Lost)
        .count()
}

impl AdminClient {
    /// Returns the map, unless it is that of an emptied map service, to which all data seems deleted.
    pub(crate) async fn get_configured_map(&self) -> Result<ClusterMap> {
        let map = self.get_map().await?;
        ensure!(
            map.is_in_use(),
            "no group of the map has servers. If the map service was emptied, run `epochfs restore map` first; in a new \
             cluster, run `epochfs server add`"
        );
        Ok(map)
    }

    /// Calls `add_group` with the complete copies of each group. Returns the groups that have lost all copies of some
    /// data. Their members still serve newer tombstones, but differ in older extents, so each gets a call of its own.
    ///
    /// `get_version` returns a group's value for [`SurveyGroups::groups`]. `on_batch` runs before each batch of groups.
    pub(crate) async fn survey_groups<F: Future<Output = Result<()>>>(
        &self,
        get_version: impl Fn(GroupIndex) -> Option<Version>,
        on_batch: impl Fn() -> F,
        mut add_group: impl FnMut(GroupIndex, &[GroupSurvey]) -> Result<()>,
    ) -> Result<BTreeSet<GroupIndex>> {
        let lost_groups = BTreeSet::from_iter(self.list_lost_groups().await?.into_iter().map(|row| row.group));
        let mut map = self.get_configured_map().await?;
        let groups = map.iter_groups().filter(|(_, row)| row.configuration.is_some());
        let build_request = |fence, groups: Vec<GroupIndex>| SurveyGroups {
            fence,
            groups: groups.into_iter().map(|group| (group, get_version(group))).collect(),
        };
        let groups = Vec::from_iter(groups.map(|(group, _)| group));
        let mut batches = ListingBatches::new(&groups, get_batch_size(&map));
        while let Some(batch) = batches.take_batch() {
            let mut file_count = 0;
            let (mut pending_groups, mut retry_delays) = (batch.to_vec(), RETRY_DELAYS.into_iter());
            loop {
                on_batch().await?;
                let results = self.call_members(&mut map, &std::mem::take(&mut pending_groups), build_request).await?;
                for (group, copies) in results {
                    let file_counts = copies.iter().flat_map(|(_, survey)| survey).map(|survey| survey.files.len());
                    file_count += file_counts.max().unwrap_or(0);
                    let copies = copies.into_iter().filter_map(|(_, survey)| survey.ok());
                    if lost_groups.contains(&group) {
                        match Vec::from_iter(copies) {
                            copies if copies.len() < count_up_members(&map, group) => pending_groups.push(group),
                            copies => copies.chunks(1).try_for_each(|copy| add_group(group, copy))?,
                        }
                        continue;
                    }
                    match Vec::from_iter(copies.filter(|survey| survey.is_complete)).as_slice() {
                        [] => pending_groups.push(group),
                        complete_copies => add_group(group, complete_copies)?,
                    }
                }
                let Some(group) = pending_groups.first() else { break };
                let delay = retry_delays.next().with_context(|| {
                    format!(
                        "no complete copy of group {group} answered, so deleted files cannot be identified; \
                         start the storage servers, run `epochfs migration wait`, and run this command again"
                    )
                })?;
                tokio::time::sleep(delay).await;
                map = self.get_map().await?;
            }
            batches.record_items(file_count);
        }
        Ok(lost_groups)
    }

    /// Adds every group that the size of each file covers. `on_page` runs before each page of files.
    pub(crate) async fn write_possible_groups<F: Future<Output = Result<()>>>(
        &self,
        writer: &mut SurveyWriter,
        on_page: impl Fn() -> F,
    ) -> Result<()> {
        let (group_count, mut next_cursor) = (self.get_map().await?.groups.len() as u32, Some(FileCursor::default()));
        while let Some(cursor) = next_cursor {
            on_page().await?;
            let page = self.call_metadata(&ListFiles { cursor }).await?;
            next_cursor = page.next_cursor;
            for file in page.files {
                let mut file_groups = FileGroups::default();
                for (group, _) in count_stripes_by_group(file.layout, file.size, group_count) {
                    file_groups.insert(file.layout.data_id, group);
                }
                file_groups.runs.into_iter().try_for_each(|((id, first), last)| writer.write_run(id, first, last))?;
            }
        }
        Ok(())
    }

    /// Returns a version of each group that is lower than those of all later records.
    pub(crate) async fn read_log_ends(&self) -> Result<BTreeMap<GroupIndex, Version>> {
        let mut log_ends = BTreeMap::new();
        let add_group = |group, copies: &[GroupSurvey]| {
            log_ends.extend(copies.iter().map(|copy| copy.log_end).max().map(|log_end| (group, log_end)));
            Ok(())
        };
        self.survey_groups(|_| None, || async { Ok(()) }, add_group).await?;
        Ok(log_ends)
    }

    /// Adds the groups in which any copy has an extent of each file. `on_batch` runs before each batch of groups.
    pub(crate) async fn write_file_groups<F: Future<Output = Result<()>>>(
        &self,
        writer: &mut SurveyWriter,
        on_batch: impl Fn() -> F,
    ) -> Result<()> {
        let add_group = |group, copies: &[GroupSurvey]| {
            let mut files = copies.iter().filter(|copy| copy.is_complete).flat_map(|copy| &copy.files);
            files.try_for_each(|file| writer.add_file(file.data_id, group))
        };
        self.survey_groups(|_| Some(Version::MAX), on_batch, add_group).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_groups_are_exact_in_any_order_of_insertion() {
        let (mut file_groups, inserted) = (FileGroups::default(), [3, 4, 4, 9, 0, 8, 5, 3]);
        inserted.into_iter().for_each(|index| file_groups.insert(DataId(7), GroupIndex(index)));
        for index in 0..12 {
            assert_eq!(file_groups.contains(DataId(7), GroupIndex(index)), inserted.contains(&index), "group {index}");
            assert!(!file_groups.contains(DataId(8), GroupIndex(index)));
        }
        assert_eq!(file_groups.runs.len(), 4);
    }
}

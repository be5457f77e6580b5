//! The requests with which the metadata service shrinks files. See `journal/design/trim-cost.md`.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use epochfs_map::{Layout, Route, RoutingMap};
use epochfs_protocol::storage::{FindStoredFiles, Refusal, StoredFiles, Truncate};
use epochfs_runtime::record_coverage;
use epochfs_types::{DataId, Epoch, Generation, GroupIndex, MAX_FILE_SIZE_BYTES, ServerId, VersionRange};
use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use tokio::time::sleep;

use crate::client::{ATTEMPT_TIMEOUT, Destination, create_backoff};
use crate::error::Failure;
use crate::routing::get_route;
use crate::{DataError, StorageClient};

/// Upper limit of the groups in one request.
const MAX_REQUEST_GROUP_COUNT: usize = 256;
/// Time after which a newer map ends a search that still waits for some servers.
const MIN_SEARCH_TIME: Duration = Duration::from_secs(1);

/// The discarding of one file's bytes.
#[derive(Clone, Copy, Debug)]
pub struct Truncation {
    /// The file's placement.
    pub layout: Layout,
    /// A group that has been truncated refuses writes of lower generations.
    pub generation: Generation,
    /// Offset of the first byte to discard.
    pub size: u64,
}

/// What the copies of one group have reported so far.
#[derive(Default)]
struct GroupSearch {
    /// The versions that none of them covers. `None` before the first report.
    missing_versions: Option<Vec<VersionRange>>,
    /// The indexes of the files that any of them stores.
    file_indexes: Vec<usize>,
}

impl GroupSearch {
    /// Adds the report of one copy, and returns the group's files once the reports cover every version.
    fn add_copy(&mut self, copy: StoredFiles) -> Option<Vec<usize>> {
        self.file_indexes.extend(copy.iter_files());
        self.file_indexes.sort_unstable();
        self.file_indexes.dedup();
        let missing_versions = match &self.missing_versions {
            None => copy.missing_versions,
            Some(ranges) => intersect_versions(ranges, &copy.missing_versions),
        };
        self.missing_versions.insert(missing_versions).is_empty().then(|| std::mem::take(&mut self.file_indexes))
    }
}

fn intersect_versions(first_ranges: &[VersionRange], second_ranges: &[VersionRange]) -> Vec<VersionRange> {
    let pairs = first_ranges.iter().flat_map(|first| second_ranges.iter().map(move |second| (first, second)));
    pairs
        .map(|(first, second)| VersionRange {
            after: first.after.max(second.after),
            until: first.until.min(second.until),
        })
        .filter(|range| range.after < range.until)
        .collect()
}

impl StorageClient {
    /// Returns when `truncation` is durable in every group that has a stripe below `used_size`. `u64::MAX` selects all.
    pub async fn truncate(&self, truncation: Truncation, used_size: u64) -> Result<(), DataError> {
        let (layout, group_count) = (truncation.layout, self.get_routing(Epoch(0)).await.routes.len());
        let stripe_offsets = (0..used_size).step_by(layout.stripe_size_bytes as usize).take(group_count);
        let groups = stripe_offsets.map(|offset| layout.get_group(offset, group_count as u32)).collect();
        self.truncate_groups(truncation, groups, |_| true).await.map(drop)
    }

    /// Makes each of `truncations` durable in the groups that store anything of its file.
    ///
    /// There are at most [`FindStoredFiles::get_max_file_count`], of different files. No write to them may be able to arrive
    /// at this client's epoch or later, until the caller has finished the truncations.
    ///
    /// The other groups get no generation, so a `Truncate` that reached one of them later would discard newer writes.
    /// Two rules prevent that. A group is truncated only in the configuration in which it stored the file, where every
    /// other caller finds the file too. And after each search, `confirm_pending` must return whether the truncations are
    /// still unfinished. If it returns `false`, so does this function.
    pub async fn truncate_stored_groups<F: Future<Output = bool>>(
        &self,
        mut truncations: Vec<Truncation>,
        confirm_pending: impl Fn() -> F,
    ) -> Result<bool, DataError> {
        // No byte lies beyond the largest size, and the servers refuse it.
        truncations.retain(|truncation| truncation.size < MAX_FILE_SIZE_BYTES);
        if truncations.is_empty() {
            return Ok(true);
        }
        truncations.sort_unstable_by_key(|truncation| truncation.layout.data_id);
        let data_ids = Vec::from_iter(truncations.iter().map(|truncation| truncation.layout.data_id));
        let group_count = self.get_routing(Epoch(0)).await.routes.len() as u32;
        let mut remaining_groups = Vec::from_iter((0..group_count).map(GroupIndex));
        let mut backoff = create_backoff();
        loop {
            let map = self.shared.routing.get_map();
            let file_groups = self.search_groups(&map, &data_ids, &mut remaining_groups).await?;
            if file_groups.iter().any(|groups| !groups.is_empty()) && !confirm_pending().await {
                return Ok(false);
            }
            let files = truncations.iter().zip(file_groups).map(|(truncation, groups)| {
                self.truncate_groups(*truncation, groups, |route| route.epoch <= map.epoch)
            });
            remaining_groups.extend(try_join_all(Vec::from_iter(files)).await?.into_iter().flatten());
            if remaining_groups.is_empty() {
                return Ok(true);
            }
            record_coverage("truncate: search repeated");
            self.wait_before_retry(map.epoch, &mut backoff).await;
        }
    }

    /// Asks all servers once. Removes the `groups` whose files are then known, and returns those that store each file.
    async fn search_groups(
        &self,
        map: &RoutingMap,
        data_ids: &[DataId],
        groups: &mut Vec<GroupIndex>,
    ) -> Result<Vec<Vec<GroupIndex>>, DataError> {
        let mut searches = BTreeMap::from_iter(groups.drain(..).map(|group| (group, GroupSearch::default())));
        // The map does not name former members, whose copies cover the gaps of new members.
        let calls = FuturesUnordered::from_iter(map.servers.keys().map(|server_id| {
            let destination = Destination { map, server_id: *server_id };
            let request = FindStoredFiles { fence: destination.build_fence(None), data_ids: data_ids.to_vec() };
            async move { self.call_server(destination, &request, ATTEMPT_TIMEOUT).await }
        }));
        let mut results = pin!(calls.take_until(async {
            sleep(MIN_SEARCH_TIME).await;
            self.shared.routing.wait_until(Duration::ZERO, |new_map| new_map.epoch > map.epoch).await;
        }));
        let mut file_groups = vec![Vec::new(); data_ids.len()];
        while !searches.is_empty()
            && let Some(result) = results.next().await
        {
            for copy in result.or_else(|failure| failure.check_retryable().map(|()| Vec::new()))? {
                let group = copy.group;
                if get_route(map, group).is_some_and(|route| route.epoch == copy.configuration_epoch)
                    && let Some(file_indexes) = searches.get_mut(&group).and_then(|search| search.add_copy(copy))
                {
                    searches.remove(&group);
                    let valid_indexes = file_indexes.into_iter().filter(|index| *index < data_ids.len());
                    valid_indexes.for_each(|index| file_groups[index].push(group));
                }
            }
        }
        groups.extend(searches.into_keys());
        Ok(file_groups)
    }

    /// Makes `truncation` durable in `groups`, except those whose route fails `is_usable`, which it returns.
    async fn truncate_groups(
        &self,
        truncation: Truncation,
        mut groups: Vec<GroupIndex>,
        is_usable: impl Fn(Route) -> bool,
    ) -> Result<Vec<GroupIndex>, DataError> {
        let (mut skipped_groups, mut backoff) = (Vec::new(), create_backoff());
        loop {
            let map = self.shared.routing.get_map();
            let mut groups_by_primary = BTreeMap::<ServerId, Vec<GroupIndex>>::new();
            for group in std::mem::take(&mut groups) {
                match get_route(&map, group) {
                    Some(route) if is_usable(route) => {
                        groups_by_primary.entry(route.members[0]).or_default().push(group);
                    }
                    Some(_) => skipped_groups.push(group),
                    None => groups.push(group),
                }
            }
            let mut attempts = Vec::new();
            for (server_id, server_groups) in &groups_by_primary {
                let destination = Destination { map: &map, server_id: *server_id };
                for chunk in server_groups.chunks(MAX_REQUEST_GROUP_COUNT) {
                    attempts.push(async move { (self.send_truncate(destination, truncation, chunk).await, chunk) });
                }
            }
            for (result, chunk) in join_all(attempts).await {
                if let Err(failure) = result {
                    failure.check_retryable()?;
                    groups.extend(chunk);
                }
            }
            if groups.is_empty() {
                return Ok(skipped_groups);
            }
            self.wait_before_retry(map.epoch, &mut backoff).await;
        }
    }

    async fn send_truncate(
        &self,
        destination: Destination<'_>,
        Truncation { layout, generation, size }: Truncation,
        groups: &[GroupIndex],
    ) -> Result<(), Failure> {
        let _window = self.get_load(destination.server_id).acquire_truncation_window(groups.len()).await;
        if self.get_epoch() > destination.map.epoch {
            return Err(Failure::Refused(Refusal::Unavailable));
        }
        let fence = destination.build_fence(None);
        let request = Truncate { fence, groups: groups.to_vec(), data_id: layout.data_id, generation, size };
        self.call_server(destination, &request, ATTEMPT_TIMEOUT).await
    }
}

#[cfg(test)]
mod tests {
    use epochfs_types::Version;

    use super::*;

    fn build_copy(missing_sequences: &[(u64, u64)], file_mask: u128) -> StoredFiles {
        let build_version = |sequence| Version { epoch: Epoch(1), sequence };
        let build_range = |&(after, until)| VersionRange { after: build_version(after), until: build_version(until) };
        let missing_versions = missing_sequences.iter().map(build_range).collect();
        StoredFiles {
            group: GroupIndex(0),
            configuration_epoch: Epoch(1),
            missing_versions,
            file_mask,
            further_masks: Vec::new(),
        }
    }

    #[test]
    fn search_finds_files_beyond_the_first_mask() {
        let (indexes, mut copy) = (vec![0, 127, 128, 1000, 4095], build_copy(&[], 0));
        indexes.iter().rev().for_each(|index| copy.insert_file(*index));
        assert_eq!(GroupSearch::default().add_copy(copy), Some(indexes));
    }

    #[test]
    fn search_ends_when_the_copies_together_cover_every_version() {
        let mut search = GroupSearch::default();
        let complete_member = build_copy(&[(30, u64::MAX)], 0b001);
        assert_eq!(search.add_copy(complete_member), None);
        assert_eq!(search.add_copy(build_copy(&[(0, 20)], 0b100)), Some(vec![0, 2]));

        let mut search = GroupSearch::default();
        assert_eq!(search.add_copy(build_copy(&[(0, 20)], 0)), None);
        assert_eq!(search.add_copy(build_copy(&[(10, u64::MAX)], 0b001)), None);
        assert_eq!(search.add_copy(build_copy(&[(0, 10), (20, u64::MAX)], 0b010)), Some(vec![0, 1]));
    }
}

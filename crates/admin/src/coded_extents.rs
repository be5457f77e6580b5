//! Lists the coded extents of groups, and asks their holders for the state of the fragments.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow};
use epochfs_map::ClusterMap;
use epochfs_protocol::Method;
use epochfs_protocol::coding::{CheckFragments, CodedExtent, FragmentState, ListDescriptors};
use epochfs_protocol::storage::{Fence, Refusal};
use epochfs_transport::Reply;
use epochfs_types::{DataId, FragmentKey, GroupIndex, PARITY_COUNT, ServerId};
use futures::future::join_all;

use crate::AdminClient;
use crate::copies::{ListingBatches, RETRY_DELAYS, get_batch_size};
use crate::files::get_server_name;

/// Each group's extents, or the reason why its primary has not listed them.
pub(crate) type ExtentLists = BTreeMap<GroupIndex, Result<Vec<CodedExtent>, String>>;

/// A live coded extent of which some fragment is not known to be valid.
pub(crate) struct DegradedExtent {
    pub extent: CodedExtent,
    /// The holders that are in service, and are down, have not answered, or have a failed disk that may return.
    pub unreachable_names: Vec<String>,
    /// Number of fragments that are corrupt or missing, or whose holders were lost.
    pub lost_count: usize,
    /// Whether a holder lacks a fragment although it has not restarted. Only the file's deletion explains that.
    pub has_deleted_fragment: bool,
}

impl DegradedExtent {
    /// Returns `None` if `states`, the holders' answers, show all fragments as valid, or if no read needs them.
    fn new(map: &ClusterMap, extent: CodedExtent, states: &BTreeMap<FragmentKey, FragmentState>) -> Option<Self> {
        let (mut unreachable_names, mut lost_count, mut has_deleted_fragment) = (Vec::new(), 0, false);
        for (key, receipt) in extent.descriptor.iter_fragments() {
            match (states.get(&key), map.servers.get(&receipt.server_id).filter(|server| server.is_in_service())) {
                (Some(FragmentState::Valid), _) => {}
                (None, Some(server)) => unreachable_names.push(server.name.clone()),
                (state, server) => {
                    lost_count += 1;
                    has_deleted_fragment |= state == Some(&FragmentState::Missing)
                        && server.is_some_and(|server| server.incarnation == receipt.incarnation);
                }
            }
        }
        let is_degraded = lost_count + unreachable_names.len() > 0 && !extent.ranges.is_empty();
        is_degraded.then_some(Self { extent, unreachable_names, lost_count, has_deleted_fragment })
    }

    /// Returns whether the valid, reachable fragments are too few to decode it.
    pub fn is_damaged(&self) -> bool {
        self.lost_count + self.unreachable_names.len() > PARITY_COUNT
    }
}

impl AdminClient {
    /// Calls a server, with the server's own epoch if `map` is older. The request must not depend on the placement.
    pub(crate) async fn call_with_current_epoch<T, M: Method<Response = Result<T, Refusal>>>(
        &self,
        map: &ClusterMap,
        server_id: ServerId,
        build_request: impl Fn(Fence) -> M,
    ) -> Result<Reply<T>> {
        let mut fence = Fence { epoch: map.epoch, server_id, session_id: None };
        loop {
            let result = self.call_server(map, server_id, build_request(fence)).await;
            match result.as_ref().err().and_then(anyhow::Error::downcast_ref) {
                Some(Refusal::StaleEpoch { server_epoch, .. }) if *server_epoch > fence.epoch => {
                    fence.epoch = *server_epoch
                }
                _ => return result,
            }
        }
    }

    /// Returns the live coded extents of each of `groups`: those of the file `data_id`, or all.
    pub(crate) async fn list_coded_extents(
        &self,
        map: &ClusterMap,
        groups: &[GroupIndex],
        data_id: Option<DataId>,
    ) -> ExtentLists {
        let mut lists = ExtentLists::from_iter(groups.iter().map(|group| (*group, Ok(Vec::new()))));
        let mut groups_by_primary = BTreeMap::<ServerId, Vec<GroupIndex>>::new();
        for group in lists.keys() {
            if let Some(configuration) = &map.groups[group.to_usize()].configuration {
                groups_by_primary.entry(configuration.members[0].server_id).or_default().push(*group);
            }
        }
        let calls = groups_by_primary.iter().map(|(id, groups)| self.list_primary_extents(map, *id, groups, data_id));
        for ((primary_id, groups), result) in groups_by_primary.iter().zip(join_all(calls).await) {
            match result {
                Ok(extents) => {
                    for extent in extents {
                        if let Some(Ok(list)) = lists.get_mut(&extent.descriptor.group) {
                            list.push(extent);
                        }
                    }
                }
                Err(error) => {
                    let message =
                        format!("cannot list the coded extents on {}: {error}", get_server_name(map, *primary_id));
                    lists.extend(groups.iter().map(|group| (*group, Err(message.clone()))));
                }
            }
        }
        lists
    }

    async fn list_primary_extents(
        &self,
        map: &ClusterMap,
        primary_id: ServerId,
        groups: &[GroupIndex],
        data_id: Option<DataId>,
    ) -> Result<Vec<CodedExtent>> {
        let mut extents = Vec::<CodedExtent>::new();
        loop {
            let after = extents.last().map(|extent| (extent.descriptor.group, extent.version));
            let build_request =
                |fence| ListDescriptors { fence, groups: groups.to_vec(), data_id, after, has_range_limit: true };
            let page = self.call_with_current_epoch(map, primary_id, build_request).await?.response;
            let is_last = !ListDescriptors::is_reply_full(page.len(), page.iter().map(CodedExtent::count_ranges).sum());
            extents.extend(page);
            if is_last {
                return Ok(extents);
            }
        }
    }

    /// Returns the known states of the fragments of `lists`.
    ///
    /// It omits those whose holders do not answer or are unreachable, and those that may be intact on a disk which is only unmounted.
    async fn check_fragments(&self, map: &ClusterMap, lists: &ExtentLists) -> BTreeMap<FragmentKey, FragmentState> {
        let mut keys_by_holder = BTreeMap::<ServerId, Vec<FragmentKey>>::new();
        for (key, receipt) in lists.values().flatten().flatten().flat_map(|extent| extent.descriptor.iter_fragments()) {
            keys_by_holder.entry(receipt.server_id).or_default().push(key);
        }
        let calls = keys_by_holder.into_iter().map(|(server_id, keys)| async move {
            let mut states = Vec::new();
            for keys in keys.chunks(CheckFragments::MAX_KEY_COUNT) {
                let build_request = |fence| CheckFragments { fence, keys: keys.to_vec(), should_read: false };
                let mut result = self.call_with_current_epoch(map, server_id, build_request).await;
                // One broken connection must not make intact fragments count as unreachable.
                if result.is_err() {
                    result = self.call_with_current_epoch(map, server_id, build_request).await;
                }
                let Ok(reply) = result else { break };
                states.extend(keys.iter().copied().zip(reply.response));
            }
            // A server that hangs or is cut off can still answer from its index.
            if !map.servers.get(&server_id).is_some_and(|server| server.is_reachable()) {
                states.retain(|(_, state)| *state == FragmentState::Missing);
            }
            let is_corrupt = |(_, state): &(FragmentKey, FragmentState)| *state == FragmentState::Corrupt;
            if states.iter().any(is_corrupt) && self.may_have_failed_disk(map, server_id).await {
                states.retain(|entry| !is_corrupt(entry));
            }
            states
        });
        join_all(calls).await.into_iter().flatten().collect()
    }

    /// Calls `add_extent` with each degraded extent of `groups`. Returns the groups that no primary lists, with the reasons.
    pub(crate) async fn find_degraded_extents(
        &self,
        mut groups: Vec<GroupIndex>,
        mut add_extent: impl FnMut(DegradedExtent),
    ) -> Result<BTreeMap<GroupIndex, String>> {
        let (mut retry_delays, mut is_retry) = (RETRY_DELAYS.into_iter(), false);
        loop {
            let (map, mut failures) = (self.get_map().await?, BTreeMap::new());
            // A primary refuses a whole request if one of its groups is not ready.
            let mut batches = ListingBatches::new(&groups, if is_retry { 1 } else { get_batch_size(&map) });
            while let Some(batch) = batches.take_batch() {
                let lists = self.list_coded_extents(&map, batch, None).await;
                batches.record_items(
                    lists.values().flatten().flatten().map(|extent| extent.descriptor.receipts.len()).sum(),
                );
                let states = self.check_fragments(&map, &lists).await;
                // A conversion can have released the fragments of an extent after it was listed.
                let later_lists = self.list_coded_extents(&map, batch, None).await;
                for ((group, list), later_list) in lists.into_iter().zip(later_lists.into_values()) {
                    match (list, later_list) {
                        (Ok(extents), Ok(later_extents)) => {
                            let live_versions = BTreeSet::from_iter(later_extents.iter().map(|extent| extent.version));
                            let extents = extents.into_iter().filter(|extent| live_versions.contains(&extent.version));
                            extents
                                .filter_map(|extent| DegradedExtent::new(&map, extent, &states))
                                .for_each(&mut add_extent);
                        }
                        (Err(message), _) | (_, Err(message)) => drop(failures.insert(group, message)),
                    }
                }
            }
            let Some(delay) = retry_delays.next().filter(|_| !failures.is_empty()) else { return Ok(failures) };
            (groups, is_retry) = (failures.into_keys().collect(), true);
            tokio::time::sleep(delay).await;
        }
    }

    /// Returns each file and group in which holders have deleted fragments, outside of `lost_groups`.
    pub(crate) async fn find_deleted_fragments(
        &self,
        lost_groups: &BTreeSet<GroupIndex>,
    ) -> Result<BTreeSet<(DataId, GroupIndex)>> {
        let (status, mut locations) = (self.get_status().await?, BTreeSet::new());
        let groups = (0..status.groups.total).map(GroupIndex);
        let groups =
            groups.filter(|group| status.coding.settings.was_enabled && !lost_groups.contains(group)).collect();
        let mut unreachable_names = BTreeSet::new();
        let add_extent = |degraded: DegradedExtent| {
            if degraded.has_deleted_fragment || degraded.lost_count > PARITY_COUNT {
                locations.insert((degraded.extent.descriptor.data_id, degraded.extent.descriptor.group));
            } else if degraded.is_damaged() {
                unreachable_names.extend(degraded.unreachable_names);
            }
        };
        let failures = self.find_degraded_extents(groups, add_extent).await?;
        let reason = failures
            .into_values()
            .chain(unreachable_names.first().map(|name| format!(
                "{name} does not answer, or has a failed disk that `epochfs disk replace` or `disk drain` has not given up"
            )))
            .next();
        reason.map_or(Ok(locations), |reason| Err(anyhow!(reason))).context(
            "deleted files cannot be identified; start the storage servers, run `epochfs migration wait`, and run this \
             command again",
        )
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::SystemTime;

    use epochfs_map::{Server, ServerState};
    use epochfs_types::{Descriptor, Epoch, Incarnation, PayloadRanges, Receipt, Version};

    use super::*;

    /// Returns whether a 2+2 extent is damaged, and whether it has a deleted fragment. Only holder 0 has restarted.
    fn assess_extent(states: [Option<FragmentState>; 4]) -> Option<(bool, bool)> {
        let create_server = |index: u32| Server {
            store_id: index.into(),
            name: index.to_string(),
            address: String::new(),
            failure_domain: index.to_string(),
            weight: 1,
            capacity_bytes: 0,
            state: ServerState::Active,
            incarnation: Incarnation(if index == 0 { 2 } else { 1 }),
            down_since: None,
            old_disk_incarnation: Default::default(),
            copied_disk_incarnation: Default::default(),
            confirmed_incarnation: Default::default(),
            maintenance: None,
            was_active_at_loss: false,
            directory_checksum: 0,
            exclusion: None,
        };
        let map = ClusterMap {
            servers: (0..4).map(|index| (ServerId(index), create_server(index))).collect(),
            ..Default::default()
        };
        let create_receipt =
            |index| Receipt { server_id: ServerId(index), incarnation: Incarnation(1), epoch: Epoch(1) };
        let descriptor = Arc::new(Descriptor {
            group: GroupIndex(0),
            data_id: Default::default(),
            session_id: Default::default(),
            request_id: Default::default(),
            ranges: PayloadRanges::from_contiguous(0, &[7]),
            receipts: (0..4).map(create_receipt).collect(),
            commit_time: SystemTime::UNIX_EPOCH,
        });
        let states =
            descriptor.iter_fragments().zip(states).filter_map(|((key, _), state)| Some((key, state?))).collect();
        let extent =
            CodedExtent { version: Version::ZERO, ranges: Vec::from_iter(descriptor.ranges.get_span()), descriptor };
        DegradedExtent::new(&map, extent, &states)
            .map(|degraded| (degraded.is_damaged(), degraded.has_deleted_fragment))
    }

    #[test]
    fn fragment_counts_as_deleted_only_if_its_holder_has_not_restarted() {
        let [valid, corrupt, missing] =
            [FragmentState::Valid, FragmentState::Corrupt, FragmentState::Missing].map(Some);
        assert_eq!(assess_extent([valid; 4]), None);
        assert_eq!(assess_extent([missing, corrupt, valid, valid]), Some((false, false)));
        assert_eq!(assess_extent([valid, missing, valid, valid]), Some((false, true)));
        assert_eq!(assess_extent([missing, corrupt, None, valid]), Some((true, false)));
    }
}

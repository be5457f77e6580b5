//! Sends a request about a batch of groups to each of their members.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochfs_map::ClusterMap;
use epochfs_protocol::Method;
use epochfs_protocol::storage::{Fence, Refusal};
use epochfs_transport::Reply;
use epochfs_types::{GroupIndex, ServerId};
use futures::future::join_all;

use crate::AdminClient;
use crate::files::get_server_name;

/// Groups that are read together, per server of the cluster. Their copies are read at about the same time.
const BATCH_GROUPS_PER_SERVER: usize = 32;
/// Copies differ while a file is written or deleted, so a group with a problem is read again after each of these.
pub(crate) const RETRY_DELAYS: [Duration; 4] =
    [Duration::from_millis(100), Duration::from_millis(500), Duration::from_secs(2), Duration::from_secs(4)];
/// Interval at which a pending request checks whether the map shows its server as down.
const LIVENESS_INTERVAL: Duration = Duration::from_secs(5);

/// A server's name, and its summary of its copy or the reason why there is none.
pub(crate) type CopyResult<T> = (String, Result<T, String>);

/// Returns the number of groups that are read together.
pub(crate) fn get_batch_size(map: &ClusterMap) -> usize {
    BATCH_GROUPS_PER_SERVER * map.servers.len().max(1)
}

/// Divides groups into batches whose listings together have about [`Self::TARGET_ITEM_COUNT`] files or extents.
///
/// Files are spread evenly over the groups, so each batch predicts the next one.
pub(crate) struct ListingBatches<'a> {
    remaining_groups: &'a [GroupIndex],
    batch_size: usize,
    max_batch_size: usize,
}

impl<'a> ListingBatches<'a> {
    /// One server's part of a batch stays far below the 64 MiB of a message, and all parts take about 100 MB of memory.
    const TARGET_ITEM_COUNT: usize = 1 << 18;
    const MAX_GROWTH_FACTOR: usize = 4;

    pub fn new(groups: &'a [GroupIndex], max_batch_size: usize) -> Self {
        Self { remaining_groups: groups, batch_size: 1, max_batch_size }
    }

    pub fn take_batch(&mut self) -> Option<&'a [GroupIndex]> {
        let batch = self.remaining_groups.split_off(..self.batch_size.min(self.remaining_groups.len()));
        batch.filter(|batch| !batch.is_empty())
    }

    /// Records that one copy of each group of the last batch has listed `item_count` items in all.
    pub fn record_items(&mut self, item_count: usize) {
        let limit = self.max_batch_size.min(self.batch_size * Self::MAX_GROWTH_FACTOR);
        self.batch_size = (self.batch_size * Self::TARGET_ITEM_COUNT / item_count.max(1)).clamp(1, limit);
    }
}

pub(crate) fn is_stale_epoch(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Refusal::StaleEpoch { .. }))
}

impl AdminClient {
    /// Returns each member's summary of each of `groups`. It updates `map` if a server refuses the epoch.
    ///
    /// The reply to a request of `build_request` has one summary for each of its groups, in their order.
    pub(crate) async fn call_members<T, M: Method<Response = Result<Vec<T>, Refusal>>>(
        &self,
        map: &mut ClusterMap,
        groups: &[GroupIndex],
        build_request: impl Fn(Fence, Vec<GroupIndex>) -> M,
    ) -> Result<BTreeMap<GroupIndex, Vec<CopyResult<T>>>> {
        let mut groups_by_server = BTreeMap::<ServerId, Vec<GroupIndex>>::new();
        for group in groups {
            for member in
                map.groups[group.to_usize()].configuration.iter().flat_map(|configuration| configuration.members)
            {
                groups_by_server.entry(member.server_id).or_default().push(*group);
            }
        }
        let calls = groups_by_server.iter().map(|(&server_id, groups)| {
            let fence = Fence { epoch: map.epoch, server_id, session_id: None };
            self.call_server(map, server_id, build_request(fence, groups.clone()))
        });
        let results = join_all(calls).await;
        let is_map_stale = results.iter().any(|result| result.as_ref().is_err_and(is_stale_epoch));
        let mut copies: BTreeMap<_, _> = groups.iter().map(|group| (*group, Vec::new())).collect();
        for ((server_id, groups), result) in groups_by_server.iter().zip(results) {
            let (name, mut summaries) =
                (get_server_name(map, *server_id), result.map(|reply| reply.response.into_iter()));
            for group in groups {
                let summary = match &mut summaries {
                    Ok(summaries) => summaries.next().ok_or_else(|| "it has no copy".to_owned()),
                    Err(error) => Err(error.to_string()),
                };
                copies.entry(*group).or_default().push((name.clone(), summary));
            }
        }
        if is_map_stale {
            *map = self.get_map().await?;
        }
        Ok(copies)
    }

    /// Waits for the reply for as long as the map shows the server as up.
    pub(crate) async fn call_server<T, M: Method<Response = Result<T, Refusal>>>(
        &self,
        map: &ClusterMap,
        server_id: ServerId,
        request: M,
    ) -> Result<Reply<T>> {
        let server = map.servers.get(&server_id).filter(|server| server.down_since.is_none()).context("it is down")?;
        let mut call = self.endpoint.get_channel(&server.address, 0).start_call(&request, Default::default());
        // The time of the read grows with the stored bytes, so the request has no fixed timeout.
        loop {
            if let Ok(reply) = tokio::time::timeout(LIVENESS_INTERVAL, call.receive_reply()).await {
                let Reply { response, payload } = reply?;
                return Ok(Reply { response: response?, payload });
            }
            let servers = self.get_status().await?.servers;
            let is_up =
                servers.iter().any(|status| status.server_id == server_id && status.server.down_since.is_none());
            ensure!(is_up, "it is down");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_cover_all_groups_and_stay_near_the_target() {
        let groups = Vec::from_iter((0..16_384).map(GroupIndex));
        for (files_per_group, expected_max_size) in [(0, 9600), (36_000, 7), (1_000_000, 1)] {
            let (mut batches, mut listed_groups, mut max_size) = (ListingBatches::new(&groups, 9600), Vec::new(), 0);
            while let Some(batch) = batches.take_batch() {
                listed_groups.extend_from_slice(batch);
                max_size = max_size.max(batch.len());
                batches.record_items(batch.len() * files_per_group);
            }
            assert_eq!((listed_groups == groups, max_size), (true, expected_max_size));
        }
    }
}

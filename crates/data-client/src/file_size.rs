//! The requests with which the metadata service shrinks a file and determines its size.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use epochfs_map::{Layout, RoutingMap};
use epochfs_protocol::storage::{GetEndOffset, Truncate, WriteSummary};
use epochfs_types::{DataId, Epoch, Generation, GroupIndex, ServerId};
use futures::future::{join_all, try_join_all};

use crate::client::{Destination, create_backoff};
use crate::routing::get_route;
use crate::{DataError, StorageClient};

/// These requests are small and idempotent, so resending them early is cheap.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);

impl StorageClient {
    /// Discards the bytes from `size` on, and makes servers refuse writes of generations below `generation`.
    ///
    /// It returns when that is durable in every group that stores a byte below `used_size`. `u64::MAX` selects all.
    pub async fn truncate(
        &self,
        layout: Layout,
        generation: Generation,
        size: u64,
        used_size: u64,
    ) -> Result<(), DataError> {
        let group_count = self.get_routing(Epoch(0)).await.routes.len() as u32;
        let stripe_offsets = (0..used_size).step_by(layout.stripe_size_bytes as usize).take(group_count as usize);
        let mut remaining_groups: Vec<_> = stripe_offsets.map(|offset| layout.get_group(offset, group_count)).collect();
        let mut backoff = create_backoff();
        loop {
            let map = self.shared.routing.get_map();
            let mut groups_by_primary = BTreeMap::<ServerId, Vec<GroupIndex>>::new();
            remaining_groups.retain(|group| {
                let route = get_route(&map, *group);
                route.inspect(|route| groups_by_primary.entry(route.members[0]).or_default().push(*group)).is_none()
            });
            let attempts = groups_by_primary.into_iter().map(|(server_id, groups)| {
                let destination = Destination { map: &map, server_id };
                let fence = destination.build_fence(None);
                let request = Truncate { fence, groups, data_id: layout.data_id, generation, size };
                async move { (self.call_server(destination, &request, ATTEMPT_TIMEOUT).await, request.groups) }
            });
            for (result, groups) in join_all(attempts).await {
                if let Err(failure) = result {
                    failure.check_retryable()?;
                    remaining_groups.extend(groups);
                }
            }
            if remaining_groups.is_empty() {
                return Ok(());
            }
            self.wait_before_retry(map.epoch, &mut backoff).await;
        }
    }

    /// Returns a summary that includes every shared write that was acknowledged before the call.
    ///
    /// With `should_save`, all shared writes that have a version are also saved when it returns.
    pub async fn get_end_offset(&self, data_id: DataId, should_save: bool) -> Result<WriteSummary, DataError> {
        let mut backoff = create_backoff();
        loop {
            let (map, member_ids) = self.wait_for_members().await;
            let attempts = member_ids.iter().map(|server_id| {
                let destination = Destination { map: &map, server_id: *server_id };
                let request = GetEndOffset { fence: destination.build_fence(None), data_id, should_save };
                async move { self.call_server(destination, &request, ATTEMPT_TIMEOUT).await }
            });
            match try_join_all(attempts).await {
                Ok(summaries) => return Ok(summaries.into_iter().fold(WriteSummary::default(), WriteSummary::merge)),
                Err(failure) => failure.check_retryable()?,
            }
            self.wait_before_retry(map.epoch, &mut backoff).await;
        }
    }

    /// Returns a map in which every group has a route, and the members of all groups.
    ///
    /// With an earlier map, no server would be asked about a group without a route, so none could refuse the old epoch.
    async fn wait_for_members(&self) -> (Arc<RoutingMap>, Arc<[ServerId]>) {
        let has_all_routes = |map: &RoutingMap| !map.routes.is_empty() && map.routes.iter().all(Option::is_some);
        let map = self.shared.routing.wait_until(Duration::ZERO, has_all_routes).await;
        let mut cached = self.shared.member_ids.lock();
        if cached.0 != map.epoch {
            let member_ids = BTreeSet::from_iter(map.routes.iter().flatten().flat_map(|route| route.members));
            *cached = (map.epoch, member_ids.into_iter().collect());
        }
        (map, cached.1.clone())
    }
}

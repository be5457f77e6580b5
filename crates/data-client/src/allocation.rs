//! The requests with which the metadata service reserves and releases space.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use epochfs_map::{Layout, RoutingMap};
use epochfs_protocol::allocation::{ListStoredRanges, WithholdPosition, WithholdSpace};
use epochfs_types::{Epoch, ServerId};
use futures::future::try_join_all;

use crate::StorageClient;
use crate::client::{ATTEMPT_TIMEOUT, Destination};

/// All allocations wait for the slowest server of a round, so the timeout is short. The next round asks again.
const WITHHOLD_TIMEOUT: Duration = Duration::from_secs(2);

impl StorageClient {
    /// Makes one attempt of a [`WithholdSpace`], and returns its result.
    pub async fn withhold_space(
        &self,
        map: &RoutingMap,
        server_id: ServerId,
        position: WithholdPosition,
        (granted_bytes, requested_bytes): (Option<u64>, Option<u64>),
    ) -> Option<u64> {
        let destination = Destination { map, server_id };
        let request = WithholdSpace { fence: destination.build_fence(None), position, granted_bytes, requested_bytes };
        self.call_server(destination, &request, WITHHOLD_TIMEOUT).await.ok()
    }

    /// Makes one attempt to list the parts of `ranges` that have data. They can overlap, and have no order.
    ///
    /// `ranges` must meet the conditions of a [`ListStoredRanges`].
    pub async fn list_stored_ranges(&self, layout: Layout, ranges: &[Range<u64>]) -> Option<Vec<Range<u64>>> {
        let map = self.get_routing(Epoch(0)).await;
        let mut server_ranges = BTreeMap::<ServerId, Vec<Range<u64>>>::new();
        for range in ranges {
            let route = map.routes[layout.get_group(range.start, map.routes.len() as u32).to_usize()]?;
            route.members.into_iter().for_each(|id| server_ranges.entry(id).or_default().push(range.clone()));
        }
        let calls = server_ranges.into_iter().map(|(server_id, ranges)| {
            let destination = Destination { map: &map, server_id };
            let request = ListStoredRanges { fence: destination.build_fence(None), layout, ranges };
            async move { self.call_server(destination, &request, ATTEMPT_TIMEOUT).await }
        });
        Some(try_join_all(calls).await.ok()?.concat())
    }
}

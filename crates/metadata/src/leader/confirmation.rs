//! Has the storage servers confirm that no restore has replaced the namespace, while the map service does not answer.
//!
//! A restore needs every server that has a copy. A minority can be cut off together with the replaced members.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use epochfs_map::RoutingMap;
use epochfs_protocol::namespace::{GetServerNamespaceRecord, NamespaceRecord};
use epochfs_transport::Endpoint;
use epochfs_types::Epoch;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use super::Leader;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
/// Number of checks after which a leader without a confirmation transfers the leadership. A pause counts as one.
const MAX_OVERDUE_CHECK_COUNT: u32 = 20;

/// Returns the newest record of a majority of the servers that are members of groups, or `None` if too few answer.
async fn query_server_majority(endpoint: &Endpoint, map: &RoutingMap) -> Option<NamespaceRecord> {
    let server_ids = BTreeSet::from_iter(map.routes.iter().flatten().flat_map(|route| route.members));
    let queries = FuturesUnordered::new();
    for server in server_ids.iter().filter_map(|server_id| map.servers.get(server_id)) {
        let channel = endpoint.get_channel(&server.address, 0);
        queries.push(async move {
            channel.call(&GetServerNamespaceRecord, QUERY_TIMEOUT).await.ok().filter(|record| record.has_servers)
        });
    }
    let majority_count = server_ids.len() / 2 + 1;
    let records: Vec<_> = queries.filter_map(std::future::ready).take(majority_count).collect().await;
    records.iter().copied().max_by_key(|record| record.revision).filter(|_| records.len() == majority_count)
}

impl Leader {
    pub(super) async fn confirm_through_servers(&self) -> Infallible {
        let (follower, endpoint) = (&self.service.record_follower, self.service.endpoint.new_isolated());
        loop {
            sleep(CHECK_INTERVAL).await;
            if !follower.needs_server_confirmation() {
                continue;
            }
            let map = self.service.storage.get_routing(Epoch(0)).await;
            let start_time = Instant::now();
            // An exclusion ends no session, because the servers may have yet to receive this namespace's own fence.
            if query_server_majority(&endpoint, &map).await.is_some_and(|record| !record.excludes(&self.get_identity()))
            {
                follower.record_confirmation(start_time);
            }
        }
    }

    /// Lets another member lead, which may reach the map service or the storage servers.
    pub(super) async fn monitor_overdue_refresh(&self) -> Infallible {
        let mut check_count = 0;
        loop {
            sleep(CHECK_INTERVAL).await;
            check_count = if self.service.record_follower.is_refresh_overdue() { check_count + 1 } else { 0 };
            if check_count == MAX_OVERDUE_CHECK_COUNT {
                check_count = 0;
                tracing::warn!(
                    "this member serves no client, because neither the map service nor most storage servers confirm \
                     its namespace"
                );
                // A successor's first commit would wait for the map service.
                if !self.service.raft.needs_witness() {
                    self.service.raft.rotate_leadership().await;
                }
            }
        }
    }
}

//! Has the storage servers confirm that no restore has replaced the namespace, while the map service does not answer.
//!
//! A restore checks that its fence leaves no majority of those servers, so the map service must know which they are.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use epochfs_map::RoutingMap;
use epochfs_map::quorums::compute_majority_count;
use epochfs_protocol::namespace::{GetServerNamespaceRecord, NamespaceRecord, RecordNamespaceQuorums};
use epochfs_transport::Endpoint;
use epochfs_types::{Epoch, FeatureVersion, ServerId};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use super::{Leader, RequestResult};
use crate::state::Change;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
/// Number of checks after which a leader without a confirmation transfers the leadership. A pause counts as one.
const MAX_OVERDUE_CHECK_COUNT: u32 = 20;

fn list_group_members(map: &RoutingMap) -> BTreeSet<ServerId> {
    map.routes.iter().flatten().flat_map(|route| route.members).collect()
}

/// Returns the newest record of a majority of the servers that are members of groups, or `None` if too few answer.
async fn query_server_majority(endpoint: &Endpoint, map: &RoutingMap) -> Option<NamespaceRecord> {
    let server_ids = list_group_members(map);
    let queries = FuturesUnordered::new();
    for server in server_ids.iter().filter_map(|server_id| map.servers.get(server_id)) {
        let channel = endpoint.get_channel(&server.address, 0);
        queries.push(async move {
            channel.call(&GetServerNamespaceRecord, QUERY_TIMEOUT).await.ok().filter(|record| record.has_servers)
        });
    }
    let majority_count = compute_majority_count(server_ids.len());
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
            let minimum_epoch = self.service.raft.get_state().read_state().get_eviction_epoch();
            let map = self.service.storage.get_routing(minimum_epoch).await;
            let start_time = Instant::now();
            // An exclusion ends no session, because the servers may have yet to receive this namespace's own fence.
            if query_server_majority(&endpoint, &map).await.is_some_and(|record| !record.excludes(&self.get_identity()))
            {
                follower.record_confirmation(start_time);
            }
        }
    }

    /// Keeps the map service's [`epochfs_protocol::namespace::NamespaceQuorums`] current.
    pub(super) async fn report_quorums(&self) -> RequestResult<()> {
        let (mut reported_quorums, mut checked_epoch, mut server_ids) = (None, Epoch(0), BTreeSet::new());
        loop {
            sleep(CHECK_INTERVAL).await;
            let (identity, is_restoring) = self.read_state(|state| Ok((state.get_identity(), state.is_restoring())))?;
            if identity.is_unused || is_restoring || self.get_feature_version() < FeatureVersion::V4 {
                continue;
            }
            let map = self.service.storage.get_routing(Epoch(0)).await;
            if std::mem::replace(&mut checked_epoch, map.epoch) != map.epoch {
                server_ids = list_group_members(&map);
            }
            let member_addresses = BTreeSet::from_iter(self.service.raft.get_not_leader().member_addresses);
            let quorums = Some((member_addresses.clone(), server_ids.clone()));
            if quorums == reported_quorums {
                continue;
            }
            if self.read_state(|state| Ok(state.get_eviction_epoch()))? < map.epoch {
                self.propose_small(Change::RaiseEvictionEpoch(map.epoch)).await?;
            }
            let request = RecordNamespaceQuorums { identity, member_addresses, epoch: map.epoch };
            if self.service.map_service.call_leader(&request, QUERY_TIMEOUT).await.unwrap_or(false) {
                reported_quorums = quorums;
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

//! Requests to the servers that grant [claims](epochfs_protocol::claims).

use std::collections::BTreeSet;
use std::time::Duration;

use epochfs_protocol::claims::{ClaimOutcome, Grantor, OpenClaimTable, RequestClaim};
use epochfs_runtime::{expect_more_events, get_random_u64, get_read_executor};
use epochfs_transport::Payload;
use epochfs_types::Epoch;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use crate::StorageClient;
use crate::client::{Destination, create_backoff};
use crate::load::LaneKind;

/// It exceeds the time for which a grantor holds a request, and that after which a failed link gets a relay.
const GRANTOR_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_ATTEMPT_COUNT: usize = 3;
/// A server that opens its table this much later than the first one is not used.
const MAX_OPEN_DELAY: Duration = Duration::from_millis(200);

impl StorageClient {
    /// Opens tables on up to `max_count` random members of groups, and waits until at least one has answered.
    ///
    /// Also returns the epoch of a map that has their servers.
    pub async fn open_claim_tables(&self, max_count: usize) -> (Vec<Grantor>, Epoch) {
        let mut backoff = create_backoff();
        loop {
            let (map, mut server_ids) = (self.get_routing(Epoch(0)).await, BTreeSet::new());
            let (first_routes, last_routes) = map.routes.split_at(get_random_u64() as usize % map.routes.len());
            for server_id in last_routes.iter().chain(first_routes).flatten().flat_map(|route| route.members) {
                if server_ids.len() >= max_count.min(map.servers.len()) {
                    break;
                }
                server_ids.extend(map.servers.get(&server_id).filter(|server| server.is_up).map(|_| server_id));
            }
            let open_table = async |server_id| {
                let destination = Destination { map: &map, server_id };
                let request = OpenClaimTable { fence: destination.build_fence(None) };
                self.call_server(destination, &request, GRANTOR_TIMEOUT).await.ok()
            };
            let replies = FuturesUnordered::from_iter(server_ids.into_iter().map(open_table));
            let mut replies = replies.filter_map(std::future::ready);
            if let Some(first_grantor) = replies.next().await {
                let mut grantors = vec![first_grantor];
                let other_replies = replies.map(|grantor| grantors.push(grantor)).count();
                timeout(MAX_OPEN_DELAY, other_replies).await.ok();
                return (grantors, map.epoch);
            }
            self.wait_before_retry(map.epoch, &mut backoff).await;
        }
    }

    /// Sends `request` to the server that its fence names. A server that does not answer counts as lacking the table.
    pub async fn request_claim(&self, request: &RequestClaim) -> ClaimOutcome {
        let (server_id, mut backoff) = (request.fence.server_id, create_backoff());
        for _ in 0..MAX_ATTEMPT_COUNT {
            let map = self.shared.routing.get_map();
            let call = {
                // On the lane of reads, it waits behind no payload of a write. A connection runs on the thread that opens it.
                let executor = get_read_executor(server_id.0 as usize);
                let (_runtime_context, lane) = (executor.enter(), LaneKind::Read.get_lanes().start);
                self.start_call(Destination { map: &map, server_id }, lane, request, Payload::default())
            };
            let Ok(mut call) = call else { break };
            match self.receive_reply(&mut call, GRANTOR_TIMEOUT).await {
                Ok(reply) => {
                    expect_more_events();
                    return reply.response;
                }
                Err(_) if map.servers.get(&server_id).is_none_or(|server| !server.is_up) => break,
                Err(_) => self.wait_before_retry(map.epoch, &mut backoff).await,
            }
        }
        ClaimOutcome::TableMissing
    }
}

//! Requests to the servers that grant [claims](epochfs_protocol::claims).

use std::collections::BTreeSet;
use std::time::Duration;

use epochfs_protocol::claims::{
    ClaimOutcome, Grantor, HighestClaims, ListHighestClaims, OpenClaimTable, RequestClaim, WIDE_SHARING_COUNT,
};
use epochfs_runtime::{get_random_u64, get_read_executor};
use epochfs_transport::Payload;
use epochfs_types::Epoch;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout};

use crate::StorageClient;
use crate::client::{Destination, create_backoff};
use crate::load::ChannelKind;

/// It exceeds the time for which a grantor holds a request, and that after which a failed link gets a relay.
const GRANTOR_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_ATTEMPT_COUNT: usize = 3;
/// With many grantors, attempts also continue for these times while the server is up and while it is down. One of millions
/// of connections is always slow, and the replacement that it causes stops all of the file's writers.
const WIDE_SHARING_TIMEOUTS: (Duration, Duration) = (Duration::from_secs(20), Duration::from_secs(2));
/// A server that opens its table this much later than half of them is not used.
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
            let awaited_count = (server_ids.len() / 2).max(1);
            let replies = FuturesUnordered::from_iter(server_ids.into_iter().map(open_table));
            let mut replies = replies.filter_map(std::future::ready);
            let mut grantors: Vec<_> = replies.by_ref().take(awaited_count).collect().await;
            if !grantors.is_empty() {
                let other_replies = replies.map(|grantor| grantors.push(grantor)).count();
                timeout(MAX_OPEN_DELAY, other_replies).await.ok();
                return (grantors, map.epoch);
            }
            self.wait_before_retry(map.epoch, &mut backoff).await;
        }
    }

    /// Returns the highest claims of each of `grantors`, or `None` if one is down, does not answer or lacks its table.
    pub async fn list_highest_claims(&self, grantors: &[Grantor], min_end_offset: u64) -> Option<Vec<HighestClaims>> {
        let map = self.get_routing(Epoch(0)).await;
        let list_claims = async |&Grantor { server_id, table_id }: &Grantor| {
            map.servers.get(&server_id).filter(|server| server.is_up).ok_or(())?;
            let destination = Destination { map: &map, server_id };
            let request = ListHighestClaims { fence: destination.build_fence(None), table_id, min_end_offset };
            self.call_server(destination, &request, GRANTOR_TIMEOUT).await.ok().flatten().ok_or(())
        };
        try_join_all(grantors.iter().map(list_claims)).await.ok()
    }

    /// Sends `request` to the server that its fence names. A server that does not answer counts as lacking the table.
    ///
    /// `grantor_count` is that of the file.
    pub async fn request_claim(&self, request: &RequestClaim, grantor_count: usize) -> ClaimOutcome {
        let (server_id, mut backoff, start_time) = (request.fence.server_id, create_backoff(), Instant::now());
        for attempt_count in 1.. {
            let map = self.shared.routing.get_map();
            let call = {
                // On the channel of reads, it waits behind no payload of a write. A connection runs on the thread that opens it.
                let executor = get_read_executor(server_id.0 as usize);
                let (_runtime_context, channel_index) = (executor.enter(), ChannelKind::Read.get_channels().start);
                self.start_call(Destination { map: &map, server_id }, channel_index, request, Payload::default())
            };
            let Ok(mut call) = call else { break };
            match self.receive_reply(&mut call, GRANTOR_TIMEOUT).await {
                Ok(reply) => return reply.response,
                Err(_) => {
                    let is_up = map.servers.get(&server_id).is_some_and(|server| server.is_up);
                    if has_grantor_failed(grantor_count, is_up, attempt_count, start_time.elapsed()) {
                        break;
                    }
                    self.wait_before_retry(map.epoch, &mut backoff).await;
                }
            }
        }
        ClaimOutcome::TableMissing
    }
}

/// Returns whether to give up after `attempt_count` attempts without an answer, which have taken `elapsed_time`.
fn has_grantor_failed(grantor_count: usize, is_up: bool, attempt_count: usize, elapsed_time: Duration) -> bool {
    let (up_timeout, down_timeout) =
        if grantor_count < WIDE_SHARING_COUNT { Default::default() } else { WIDE_SHARING_TIMEOUTS };
    if is_up { attempt_count >= MAX_ATTEMPT_COUNT && elapsed_time >= up_timeout } else { elapsed_time >= down_timeout }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn widely_shared_file_waits_longer_for_a_silent_grantor() {
        let count_attempts = |(grantor_count, is_up)| {
            (1..).find(|count| has_grantor_failed(grantor_count, is_up, *count, GRANTOR_TIMEOUT * *count as u32))
        };
        assert_eq!([(3, true), (3, false), (300, true), (300, false)].map(count_attempts), [3, 1, 14, 2].map(Some));
    }
}

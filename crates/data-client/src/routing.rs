//! The cached routing map, and the task that refreshes it on demand.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use epochfs_map::{Route, RoutingDelta, RoutingMap};
use epochfs_protocol::metadata::RoutingSources;
use epochfs_protocol::storage::GetRouting;
use epochfs_runtime::{get_random_u64, record_coverage};
use epochfs_transport::{Channel, Endpoint};
use epochfs_types::GroupIndex;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout, timeout_at};

use crate::Statistics;
use crate::client::create_backoff;

/// Time for which a source holds a poll when it has no newer epoch.
const POLL_WAIT: Duration = Duration::from_millis(500);
/// Timeout of a poll after an answered one. It doubles with each failure, for slow links and large deltas.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// A source that is cut off from the map service answers without news, so it is replaced after this many such polls.
/// Each replacement costs a TLS handshake, and during a checkpoint every client polls.
const MAX_EMPTY_POLL_COUNT: u32 = 10;
/// While the client's requests advance, its map is probably current, and the source stays this many times as long.
const PROGRESS_POLL_FACTOR: u32 = 8;
/// Number of storage servers that must fail in a row before the map service is asked.
const STORAGE_ATTEMPT_COUNT: u32 = 3;

/// The routing map. It is refreshed only while somebody waits for a change, so an idle client sends nothing.
pub(crate) struct Routing {
    pub endpoint: Endpoint,
    /// Whether a server has served a request since the source was last about to be replaced.
    pub has_recent_reply: AtomicBool,
    map: watch::Sender<Arc<RoutingMap>>,
    waiter_count: watch::Sender<usize>,
    /// See [`crate::StorageClient::set_routing_sources`].
    pub learned_sources: Mutex<RoutingSources>,
    /// See [`crate::StorageClient::wait_for_failed_routing_sources`].
    pub sources_failed: Notify,
    pub statistics: Mutex<Statistics>,
    /// See [`crate::StorageClient::set_always_asks_map_service`].
    pub always_asks_map_service: AtomicBool,
}

/// Keeps the refresh task polling.
struct Waiter<'a>(&'a Routing);

impl<'a> Waiter<'a> {
    fn new(routing: &'a Routing) -> Self {
        routing.waiter_count.send_modify(|count| *count += 1);
        Self(routing)
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.waiter_count.send_if_modified(|count| {
            *count -= 1;
            false
        });
    }
}

/// Returns the active configuration of `group`, if it has one.
pub(crate) fn get_route(map: &RoutingMap, group: GroupIndex) -> Option<Route> {
    *map.routes.get(group.to_usize())?
}

impl Routing {
    pub fn new(endpoint: Endpoint) -> Self {
        Self {
            endpoint,
            has_recent_reply: AtomicBool::new(false),
            map: watch::Sender::default(),
            waiter_count: watch::Sender::new(0),
            learned_sources: Mutex::default(),
            sources_failed: Notify::new(),
            statistics: Mutex::default(),
            always_asks_map_service: AtomicBool::new(false),
        }
    }

    pub fn get_map(&self) -> Arc<RoutingMap> {
        self.map.borrow().clone()
    }

    /// Installs `delta` if it leads to a higher epoch, and returns whether it did.
    pub fn apply_delta(&self, delta: &RoutingDelta) -> bool {
        self.endpoint.revoke_credentials(delta.revoked_node_ids.iter().copied());
        self.map.send_if_modified(|map| delta.epoch > map.epoch && Arc::make_mut(map).apply_delta(delta))
    }

    /// Returns the first map that satisfies `predicate`. After `poll_delay`, servers are polled for newer maps.
    pub async fn wait_until(&self, poll_delay: Duration, predicate: impl Fn(&RoutingMap) -> bool) -> Arc<RoutingMap> {
        let mut receiver = self.map.subscribe();
        let request_polls = async {
            if !poll_delay.is_zero() {
                sleep(poll_delay).await;
            }
            let _waiter = Waiter::new(self);
            std::future::pending().await
        };
        let receive_map = async { receiver.wait_for(|map| predicate(map)).await.expect("self is the sender").clone() };
        tokio::select! {
            biased;
            map = receive_map => map,
            map = request_polls => map,
        }
    }

    /// Polls one source at a time for as long as there are waiters.
    pub async fn run_refresh(&self, endpoint: Endpoint, map_addresses: Vec<String>) {
        let mut waiter_count = self.waiter_count.subscribe();
        let mut selector = SourceSelector::new(get_random_u64());
        let mut connection: Option<(String, Endpoint, Channel)> = None;
        let mut backoff = create_backoff();
        loop {
            waiter_count.wait_for(|count| *count > 0).await.map(drop).expect("self is the sender");
            let map = self.get_map();
            let learned_sources = self.learned_sources.lock().clone();
            let mut storage_addresses = merge_addresses(list_up_addresses(&map), &learned_sources.storage_addresses);
            if self.always_asks_map_service.load(Ordering::Relaxed) {
                storage_addresses.clear();
            }
            let member_addresses = merge_addresses(map_addresses.iter().collect(), &learned_sources.map_addresses);
            let Some((address, is_map_service)) = selector.select_source(&storage_addresses, &member_addresses) else {
                return;
            };
            if is_map_service {
                self.statistics.lock().map_service_request_count += 1;
            }
            // A connection of its own is not blocked behind payloads, and is closed when the source changes.
            connection.take_if(|(connected_address, ..)| connected_address != address);
            let (.., channel) = connection.get_or_insert_with(|| {
                let endpoint = endpoint.new_isolated();
                let channel = endpoint.get_channel(address, 0);
                (address.to_owned(), endpoint, channel)
            });
            let request = GetRouting { known_epoch: map.epoch, wait_milliseconds: POLL_WAIT.as_millis() as u32 };
            drop(map);
            let outcome = self.poll_source(channel, &request, selector.get_timeout(), is_map_service).await;
            selector.record_outcome(outcome, || {
                self.has_recent_reply.swap(false, Ordering::Relaxed) || self.has_advancing_queue()
            });
            if selector.failure_count >= STORAGE_ATTEMPT_COUNT {
                self.sources_failed.notify_waiters();
            }
            if is_map_service {
                connection = None;
            }
            match outcome {
                PollOutcome::NewEpoch => backoff = create_backoff(),
                PollOutcome::Empty => sleep(create_backoff().take_jittered_delay()).await,
                PollOutcome::Failed => sleep(backoff.take_jittered_delay()).await,
            }
        }
    }

    async fn poll_source(
        &self,
        channel: &Channel,
        request: &GetRouting,
        poll_timeout: Duration,
        is_map_service: bool,
    ) -> PollOutcome {
        let mut call = channel.start_call(request, Default::default());
        let mut result = timeout(poll_timeout, call.receive_reply()).await;
        if result.is_err() && (is_map_service || self.are_handshakes_slow()) {
            // When thousands of clients start together, the other sources are as busy as this one.
            result = timeout(channel.get_timeout_extension(), call.receive_reply()).await;
        }
        if result.is_err()
            && let Some(deadline) = self.get_map().servers.keys().find_map(|id| self.find_queue_deadline(*id))
        {
            // The source is probably as late as the other servers.
            result = timeout_at(deadline, call.receive_reply()).await;
        }
        match result {
            Ok(Ok(reply)) if reply.response.epoch > request.known_epoch => {
                self.apply_delta(&reply.response);
                PollOutcome::NewEpoch
            }
            Ok(Ok(_)) => PollOutcome::Empty,
            Ok(Err(_)) | Err(_) => {
                record_coverage("routing: source failed");
                tracing::debug!(address = channel.get_address(), "a source of the map has failed");
                PollOutcome::Failed
            }
        }
    }
}

fn list_up_addresses(map: &RoutingMap) -> Vec<&String> {
    map.servers.values().filter(|server| server.is_up).map(|server| &server.address).collect()
}

fn merge_addresses<'a>(mut addresses: Vec<&'a String>, learned_addresses: &'a [String]) -> Vec<&'a String> {
    for address in learned_addresses {
        if !addresses.contains(&address) {
            addresses.push(address);
        }
    }
    addresses
}

#[derive(Clone, Copy, Debug)]
enum PollOutcome {
    NewEpoch,
    Empty,
    Failed,
}

/// Chooses whom to ask for the map: a storage server, unless none is known or several have failed.
struct SourceSelector {
    /// Starts at a random value, which spreads the clients over the sources.
    source_index: u64,
    empty_poll_count: u32,
    failure_count: u32,
}

impl SourceSelector {
    fn new(seed: u64) -> Self {
        Self { source_index: seed >> 32, empty_poll_count: 0, failure_count: 0 }
    }

    /// Returns an address, and whether it is a member of the map service.
    fn select_source<'a>(
        &self,
        storage_addresses: &[&'a String],
        map_addresses: &[&'a String],
    ) -> Option<(&'a str, bool)> {
        let select = |addresses: &[&'a String], index: u64| {
            index.checked_rem(addresses.len() as u64).map(|index| addresses[index as usize].as_str())
        };
        let storage_source = select(storage_addresses, self.source_index).map(|address| (address, false));
        let cycle_length = STORAGE_ATTEMPT_COUNT + 1;
        // The cycle count keeps the stride through the members at 1 when only every fourth attempt goes to one.
        let skipped_count = storage_source.map_or(0, |_| self.failure_count / cycle_length * STORAGE_ATTEMPT_COUNT);
        let map_index = self.source_index - u64::from(skipped_count);
        let map_source = select(map_addresses, map_index).map(|address| (address, true));
        if self.failure_count % cycle_length == STORAGE_ATTEMPT_COUNT {
            map_source.or(storage_source)
        } else {
            storage_source.or(map_source)
        }
    }

    fn get_timeout(&self) -> Duration {
        POLL_TIMEOUT * (1 << self.failure_count.min(3))
    }

    /// It calls `has_progress` before it replaces a source that has answered.
    fn record_outcome(&mut self, outcome: PollOutcome, has_progress: impl FnOnce() -> bool) {
        (self.empty_poll_count, self.failure_count) = match outcome {
            PollOutcome::NewEpoch => (0, 0),
            PollOutcome::Empty => {
                let count = (self.empty_poll_count + 1) % (PROGRESS_POLL_FACTOR * MAX_EMPTY_POLL_COUNT);
                (if !count.is_multiple_of(MAX_EMPTY_POLL_COUNT) || has_progress() { count } else { 0 }, 0)
            }
            PollOutcome::Failed => (0, self.failure_count + 1),
        };
        if self.empty_poll_count == 0 && !matches!(outcome, PollOutcome::NewEpoch) {
            self.source_index += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use epochfs_map::RoutingServer;
    use epochfs_types::ServerId;

    use super::*;

    fn build_map(server_count: u32) -> RoutingMap {
        let build_server = |index| RoutingServer { name: String::new(), address: format!("s{index}"), is_up: true };
        let servers = (0..server_count).map(|index| (ServerId(index), build_server(index))).collect();
        RoutingMap { servers, ..Default::default() }
    }

    fn collect_sources(map: &RoutingMap, outcome: PollOutcome, poll_count: usize) -> Vec<String> {
        let map_addresses = ["m0".to_owned(), "m1".to_owned()];
        let mut selector = SourceSelector::new(0);
        let poll = |_| {
            let address =
                selector.select_source(&list_up_addresses(map), &map_addresses.each_ref()).unwrap().0.to_owned();
            selector.record_outcome(outcome, || false);
            address
        };
        (0..poll_count).map(poll).collect()
    }

    #[test]
    fn empty_map_is_loaded_from_the_map_service() {
        assert_eq!(collect_sources(&build_map(0), PollOutcome::Failed, 3), ["m0", "m1", "m0"]);
    }

    #[test]
    fn answering_storage_servers_rotate_and_spare_the_map_service() {
        let sources = BTreeSet::from_iter(collect_sources(&build_map(3), PollOutcome::Empty, 100));
        assert_eq!(Vec::from_iter(sources), ["s0", "s1", "s2"]);
    }

    #[test]
    fn every_map_member_is_asked_when_storage_servers_fail() {
        let expected_sources = ["s0", "s1", "s2", "m1", "s4", "s0", "s1", "m0"];
        assert_eq!(collect_sources(&build_map(5), PollOutcome::Failed, 8), expected_sources);
    }
}

//! Checks the links whose servers are silent, and gives each a relay if only the direct path has failed.
//!
//! A server that reports its queue is not silent. A silent one is usually dead, and a relay does not help with that.
//! A link therefore gets one only if the relay has reached the server while a direct probe had no answer. Both waits
//! are longer in a congested network. See `journal/design/partial-partitions.md` and `journal/design/congestion.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::metadata::LinkFailure;
use epochfs_protocol::relay::ProbeServer;
use epochfs_runtime::{get_random_u64, record_coverage};
use epochfs_transport::{Channel, Endpoint};
use epochfs_types::ServerId;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use crate::StorageClient;
use crate::link::{Link, Path};
use crate::routing::Routing;

/// A client starts at most one check in this time.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Time without new checks after one that has changed nothing and found the direct path. Each costs a TLS handshake.
const FALSE_ALARM_DELAY: Duration = Duration::from_secs(2);
/// A timer that is late shows that the replies are read late too. Checks then wait for this multiple of its delay.
const LATENESS_FACTOR: u32 = 8;
/// Further time before the check of a server that has a handshake in its queue, to which a probe would add another.
const HANDSHAKE_GRACE_TIME: Duration = Duration::from_secs(4);
/// Time between the starts of the probes of one check, of which the direct one is the first.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Time that the direct probe gets after a relay has reached the server, which may just have resumed.
const DIRECT_GRACE_TIME: Duration = Duration::from_secs(1);
/// It also gets this multiple of the relay's time, because it needs as many round trips through the server's queues.
const DIRECT_PROBE_FACTOR: u32 = 4;
/// Late replies on this many links show a congested network, and not a faulty link or server.
const LATE_LINK_COUNT: usize = 3;
/// The congestion delay is this multiple of the lateness that those links have reached, up to a limit.
const CONGESTION_FACTOR: u32 = 4;
const MAX_CONGESTION_DELAY: Duration = Duration::from_secs(10);
/// Further time for the direct probe while the server's link or several others are saturated, and lose packets.
const SATURATED_PROBE_TIME: Duration = Duration::from_secs(8);
/// Upper limit of the relays that one check tries.
const MAX_RELAY_CANDIDATE_COUNT: usize = 3;
/// Larger than a jumbo frame, and too small to wait for a server's receive budget.
const PROBE_PADDING_BYTES: usize = 12 << 10;

/// The links of one client.
pub(crate) struct LinkMonitor {
    endpoint: Endpoint,
    routing: Arc<Routing>,
    links: Mutex<BTreeMap<ServerId, Arc<Link>>>,
    /// Must be signalled after the start of each call. An idle client has no timer.
    pub call_started: Notify,
    path_changed: Notify,
    congestion_delay: Mutex<Duration>,
}

impl LinkMonitor {
    pub fn new(endpoint: Endpoint, routing: Arc<Routing>) -> Self {
        let (links, call_started, path_changed, congestion_delay) = Default::default();
        Self { endpoint, routing, links, call_started, path_changed, congestion_delay }
    }

    pub fn get_link(&self, server_id: ServerId) -> Arc<Link> {
        self.links.lock().entry(server_id).or_default().clone()
    }

    /// Returns the further time for which a silence is normal, because several links have had late replies.
    fn get_congestion_delay(&self) -> Duration {
        *self.congestion_delay.lock()
    }

    fn update_congestion_delay(&self) {
        let mut delays = Vec::from_iter(self.links.lock().values().map(|link| link.get_lateness()));
        delays.sort_unstable();
        let lateness = delays.into_iter().nth_back(LATE_LINK_COUNT - 1).unwrap_or_default();
        *self.congestion_delay.lock() = (CONGESTION_FACTOR * lateness).min(MAX_CONGESTION_DELAY);
    }

    /// Starts the checks that are due, the most overdue one first.
    pub async fn run_checks(self: Arc<Self>) {
        let (mut checks, mut next_time) = (FuturesUnordered::new(), Instant::now());
        loop {
            tokio::select! {
                biased;
                Some(is_false_alarm) = checks.next() => {
                    if is_false_alarm {
                        next_time = Instant::now() + FALSE_ALARM_DELAY;
                    }
                }
                () = sleep_until(next_time) => {
                    self.update_congestion_delay();
                    let due_time = Instant::now() - LATENESS_FACTOR * next_time.elapsed().min(CHECK_INTERVAL);
                    if let Some((server_id, link)) = self.find_due_link(due_time, !checks.is_empty()) {
                        link.start_check();
                        checks.push(self.check_link(server_id, link));
                    } else if checks.is_empty() && !self.has_active_link() {
                        self.call_started.notified().await;
                    }
                    next_time = Instant::now() + CHECK_INTERVAL;
                }
            }
        }
    }

    fn has_active_link(&self) -> bool {
        self.links.lock().values().any(|link| link.is_active())
    }

    /// Returns the link whose check was due first, by `due_time`, and whose silence no queue explains.
    fn find_due_link(&self, due_time: Instant, has_running_check: bool) -> Option<(ServerId, Arc<Link>)> {
        let links = self.links.lock();
        let is_queued = |check_time: Instant, server_id| {
            let may_await_handshake = has_running_check || due_time < check_time + HANDSHAKE_GRACE_TIME;
            let deadline = (self.routing.find_queue_deadline(server_id))
                .or_else(|| (may_await_handshake && self.routing.has_handshake(server_id)).then_some(check_time));
            deadline.is_some_and(|deadline| links[&server_id].postpone_check(deadline))
        };
        let check_times = links.iter().filter_map(|(server_id, link)| Some((link.get_check_time()?, *server_id)));
        // A queue is recorded even during the congestion delay, so that it does not count as lateness.
        let (check_time, server_id) =
            check_times.filter(|&(time, server_id)| time <= due_time && !is_queued(time, server_id)).min()?;
        (check_time + self.get_congestion_delay() <= due_time).then(|| (server_id, links[&server_id].clone()))
    }

    /// Returns whether the link was direct, and stays so.
    async fn check_link(&self, server_id: ServerId, link: Arc<Link>) -> bool {
        let server = self.routing.get_map().servers.get(&server_id).filter(|server| server.is_up).cloned();
        let Some(server) = server else {
            // The map service replaces and reports a server that is down.
            link.finish_check(Path::Direct);
            return false;
        };
        tracing::debug!(server.name, "checking a silent link");
        let start_time = Instant::now();
        let path = self.find_path(server_id, &server.address, link.get_relay_id()).await;
        if path == Path::Direct {
            link.record_probe_answer(start_time);
        }
        let (server_name, address) = (server.name, server.address);
        match link.finish_check(path) {
            None => return path == Path::Direct,
            Some(Path::Direct) => tracing::info!(server_name, address, "the storage server is reachable again"),
            Some(Path::Relay(relay_id)) => {
                record_coverage("link: relay chosen");
                tracing::warn!(server_name, address, %relay_id, "cannot reach a storage server; using a relay");
            }
            Some(Path::None) => tracing::warn!(server_name, address, "cannot reach a storage server, even by relay"),
        }
        self.path_changed.notify_waiters();
        false
    }

    async fn find_path(&self, server_id: ServerId, address: &str, current_relay_id: Option<ServerId>) -> Path {
        // New connections are not blocked behind payloads or retransmissions, and are closed after the check.
        let endpoint = self.endpoint.new_isolated();
        let (channel, probe) =
            (endpoint.get_channel(address, 0), ProbeServer { server_id, padding: vec![0; PROBE_PADDING_BYTES] });
        let probe_directly = async {
            // The check's other branch limits the time.
            while !send_direct_probe(&channel, &probe, Duration::MAX).await {
                sleep(PROBE_INTERVAL).await;
            }
            Path::Direct
        };
        let probe_by_relay = async {
            sleep(PROBE_INTERVAL).await;
            let extension = channel.get_timeout_extension();
            sleep(extension).await;
            let relay = self.find_relay(&endpoint, &probe, current_relay_id).await;
            sleep(DIRECT_GRACE_TIME + relay.map_or(Duration::ZERO, |(_, delay)| DIRECT_PROBE_FACTOR * delay)).await;
            sleep(self.get_congestion_delay()).await;
            // The connection may have been accepted only after the start of the relays' probes.
            sleep(channel.get_timeout_extension().saturating_sub(extension)).await;
            if current_relay_id.is_none() && (self.routing.is_saturated(server_id) || self.routing.is_pool_saturated())
            {
                sleep(SATURATED_PROBE_TIME).await;
            }
            relay.map_or(Path::None, |(relay_id, _)| Path::Relay(relay_id))
        };
        tokio::select! {
            biased;
            path = probe_directly => path,
            path = probe_by_relay => path,
        }
    }

    /// Returns the first candidate that reaches the server of `probe`, and the time that this took.
    async fn find_relay(
        &self,
        endpoint: &Endpoint,
        probe: &ProbeServer,
        current_relay_id: Option<ServerId>,
    ) -> Option<(ServerId, Duration)> {
        let probes = FuturesUnordered::new();
        for (position, (relay_id, address)) in (0..).zip(self.select_relays(probe.server_id, current_relay_id)) {
            probes.push(async move {
                sleep(position * PROBE_INTERVAL).await;
                let start_time = Instant::now();
                let result = endpoint.get_channel(&address, 0).call(probe, PROBE_TIMEOUT).await;
                (result == Ok(true)).then(|| (relay_id, start_time.elapsed()))
            });
        }
        probes.filter_map(std::future::ready).next().await
    }

    /// Returns relays with their addresses: the current one, then random ones, preferably with working links.
    fn select_relays(&self, server_id: ServerId, current_relay_id: Option<ServerId>) -> Vec<(ServerId, String)> {
        let (map, failures) = (self.routing.get_map(), self.list_failures());
        let mut candidates =
            Vec::from_iter(map.servers.iter().filter(|(id, server)| **id != server_id && server.is_up));
        candidates.sort_by_cached_key(|(id, _)| {
            let has_failure = failures.iter().any(|failure| failure.server_id == **id);
            (has_failure, Some(**id) != current_relay_id, get_random_u64())
        });
        candidates.iter().take(MAX_RELAY_CANDIDATE_COUNT).map(|(id, server)| (**id, server.address.clone())).collect()
    }

    fn list_failures(&self) -> Vec<LinkFailure> {
        self.links.lock().iter().filter_map(|(server_id, link)| link.get_failure(*server_id)).collect()
    }
}

/// Returns whether the server has answered.
async fn send_direct_probe(channel: &Channel, probe: &ProbeServer, timeout: Duration) -> bool {
    channel.call(probe, timeout).await == Ok(true)
}

impl StorageClient {
    /// Returns the servers that this client needs, and cannot reach directly.
    pub fn list_link_failures(&self) -> Vec<LinkFailure> {
        self.shared.links.list_failures()
    }

    /// Returns [`Self::list_link_failures`] once it is not empty.
    pub async fn wait_for_link_failures(&self) -> Vec<LinkFailure> {
        loop {
            let path_change = self.shared.links.path_changed.notified();
            let failures = self.list_link_failures();
            if !failures.is_empty() {
                return failures;
            }
            path_change.await;
        }
    }

    /// Returns whether `server_id` answers on the current path. It reuses a connection, so it can be called often.
    pub async fn probe_server(&self, server_id: ServerId, timeout: Duration) -> bool {
        let map = self.get_routing(Default::default()).await;
        let receiver_id = self.shared.links.get_link(server_id).get_relay_id().unwrap_or(server_id);
        let probe = ProbeServer { server_id, padding: Vec::new() };
        let is_answered = async {
            let Some(receiver) = map.servers.get(&receiver_id) else { return false };
            send_direct_probe(&self.shared.links.endpoint.get_channel(&receiver.address, 0), &probe, timeout).await
        };
        if is_answered.await {
            return true;
        }
        // A probe has no epoch, so no refusal would replace an old map that lacks the server's address.
        let newer_map = self.shared.routing.wait_until(Duration::ZERO, |new_map| new_map.epoch > map.epoch);
        tokio::time::timeout(CHECK_INTERVAL, newer_map).await.ok();
        false
    }
}

#[cfg(test)]
mod tests {
    use epochfs_protocol::Role;
    use epochfs_transport::Authority;
    use epochfs_types::ClusterId;
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn late_replies_on_three_links_delay_the_checks_for_a_while() {
        let credentials = Authority::generate(ClusterId(1)).unwrap().issue_credentials(Role::Client).unwrap();
        let endpoint = Endpoint::new(credentials, Default::default());
        let monitor = LinkMonitor::new(endpoint.clone(), Arc::new(Routing::new(endpoint)));
        let mut delay_seconds = Vec::new();
        for (index, milliseconds) in (0..).zip([900, 5000, 3000, 2000, 4000, 40_000]) {
            let start_time = Instant::now();
            advance(Duration::from_millis(milliseconds)).await;
            monitor.get_link(ServerId(index)).record_probe_answer(start_time);
            monitor.update_congestion_delay();
            delay_seconds.push(monitor.get_congestion_delay().as_secs());
        }
        assert_eq!(delay_seconds, [0, 0, 0, 8, 10, 0]);
    }
}

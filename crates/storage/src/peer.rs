//! What this server knows about another storage server: its connections, its space and its health.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use epochfs_map::Configuration;
use epochfs_protocol::Method;
use epochfs_protocol::map::{PeerFailure, PeerLatency};
use epochfs_protocol::peer::{JUMBO_FRAME_PADDING, PeerRefusal, Ping};
use epochfs_protocol::peer_relay::PeerRelayed;
use epochfs_runtime::{Batcher, Safeguard, get_random_u64, is_safeguard_enabled};
use epochfs_transport::{Call, Channel, Endpoint, Payload, Reply, TransportError};
use epochfs_types::{GroupIndex, Incarnation, ServerId, Version};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::failure_log::FailureLog;
use crate::map::follower::View;
use crate::node::{HOLD_TIMEOUT, Node};
use crate::read::confirmation::ConfirmationRequest;
use crate::space::admission::PeerSpace;
use crate::write::admission::PeerLag;
use crate::write::window::Window;

/// Time without a reply after which a server checks whether the peer is reachable.
pub const OVERDUE_INTERVAL: Duration = Duration::from_millis(400);
/// Time after which a ping without an answer is reported. A later answer withdraws the report.
const PING_TIMEOUT: Duration = Duration::from_secs(1);
/// Time for which a peer must stay silent after a client's failed probe, before pings test it, or on a saturated
/// link before its calls fail.
///
/// Congestion makes many clients probe, and must not turn their probes into failure reports.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
/// Time for which a failed ping is reported, unless a later one succeeds.
const FAILURE_LIFETIME: Duration = Duration::from_secs(2);
/// A server with this many failed pings has shown enough, and pings no further peers for that reason.
const MAX_FAILED_PING_COUNT: usize = 8;
/// Number of failed transfers of payloads from which the link is reported, although pings pass.
pub const MAX_FAILED_TRANSFER_COUNT: u32 = 3;
/// In a small pool, a server sends records over about this many connections in all.
///
/// TCP divides a congested link among connections, and the records, two thirds of a server's input, compete with the
/// connections of all clients. See `journal/design/write-path.md`.
const REPLICATION_CONNECTION_COUNT: usize = 32;

/// One incarnation of another storage server.
pub struct Peer {
    pub server_id: ServerId,
    name: String,
    incarnation: Incarnation,
    /// This server's.
    endpoint: Endpoint,
    /// For small messages, which must not wait behind file data.
    pub control: Channel,
    /// For the records of groups whose primary is this server.
    replication_channels: Vec<Channel>,
    /// For backfill, which must not delay records.
    pub transfer: Channel,
    pub space: PeerSpace,
    pub lag: PeerLag,
    pub confirmations: Batcher<ConfirmationRequest, Option<Version>>,
    pub durable_notices: Batcher<(GroupIndex, Version), ()>,
    pub space_releases: Batcher<u64, ()>,
    pings: Batcher<(), ()>,
    silence_checks: Batcher<(), ()>,
    health: Mutex<Health>,
    failure_log: FailureLog,
    /// See [`Peers::wait_for_refusal`].
    refused: Arc<Notify>,
}

#[derive(Default)]
struct Health {
    failure: Option<(Instant, PeerFailure)>,
    /// The longest sync latency since the last heartbeat.
    latency: Option<Duration>,
    /// Whether the peer has synced a record since the last heartbeat.
    has_replied: bool,
    /// Whether the peer has answered a ping since the last heartbeat.
    has_answered_ping: bool,
    /// The number of [`PeerFailureReport`]s.
    failure_report_count: usize,
    /// The time of the last failed fetch, and the number of those that were within [`FAILURE_LIFETIME`] of each other.
    failed_fetches: Option<(Instant, u32)>,
}

impl Health {
    fn count_recent_failed_fetches(&self) -> u32 {
        self.failed_fetches.filter(|(time, _)| time.elapsed() < FAILURE_LIFETIME).map_or(0, |(_, count)| count)
    }

    fn record_failed_fetch(&mut self) {
        self.failed_fetches = Some((Instant::now(), self.count_recent_failed_fetches().saturating_add(1)));
    }

    fn get_recent_failure(&self) -> Option<PeerFailure> {
        self.failure.filter(|(time, _)| time.elapsed() < FAILURE_LIFETIME).map(|(_, failure)| failure)
    }

    fn has_failure_report(&self) -> bool {
        self.failure_report_count > 0 || self.count_recent_failed_fetches() >= MAX_FAILED_TRANSFER_COUNT
    }
}

/// Decides when a call that has no reply has failed.
struct CallTimer {
    timeout: Duration,
    deadline: Instant,
    /// The start of the call, or the last progress of its connection.
    progress_time: Instant,
}

impl CallTimer {
    fn new(timeout: Duration) -> Self {
        Self { timeout, deadline: Instant::now() + timeout, progress_time: Instant::now() }
    }

    fn has_expired(&mut self, progress_time: Option<Instant>, is_ping_answered: bool, is_saturated: bool) -> bool {
        self.progress_time = progress_time.unwrap_or(self.progress_time).max(self.progress_time);
        // Otherwise the progress can be that of other calls, while this one waits for a hung disk.
        if is_saturated {
            self.deadline = self.progress_time + self.timeout;
        }
        let max_silence = if is_saturated { SILENCE_TIMEOUT } else { PING_TIMEOUT };
        Instant::now() >= self.deadline || (!is_ping_answered && self.progress_time.elapsed() >= max_silence)
    }
}

/// While it exists, heartbeats report the peer as unreachable, although it answers pings.
///
/// The map service then excludes one of the two servers, which ends the request that the peer keeps refusing.
pub struct PeerFailureReport(Arc<Peer>);

impl Drop for PeerFailureReport {
    fn drop(&mut self) {
        self.0.health.lock().failure_report_count -= 1;
    }
}

impl Peer {
    pub fn start_failure_report(self: &Arc<Self>) -> PeerFailureReport {
        epochfs_runtime::record_coverage("peer: reported for repeated refusals");
        self.health.lock().failure_report_count += 1;
        PeerFailureReport(self.clone())
    }

    /// Counts a fetch whose reply was lost or damaged in transit. While those recur, heartbeats report the peer.
    pub fn record_failed_fetch(&self) {
        self.health.lock().record_failed_fetch();
    }

    /// Logs that `operation` has failed on this peer.
    pub fn log_failure(&self, operation: &'static str, group: GroupIndex, cause: impl Display) {
        self.failure_log.log_failure(operation, format_args!("{}, group {group}: {cause}", self.name));
    }

    /// Logs `refusal`, or the lack of a reply, unless it is normal under load or during a configuration change.
    pub fn log_refusal(&self, operation: &'static str, group: GroupIndex, refusal: Option<PeerRefusal>) {
        match refusal {
            None => self.log_failure(operation, group, "no reply"),
            Some(PeerRefusal::WrongConfiguration | PeerRefusal::NotCovered | PeerRefusal::Busy) => {}
            Some(refusal) => self.log_failure(operation, group, refusal),
        }
    }

    /// Returns the channel for the records of `group`, which therefore arrive in sequence.
    pub fn get_replication_channel(&self, group: GroupIndex) -> &Channel {
        // The groups of one primary can have indexes at regular intervals, so the index is hashed.
        let hash = group.0.wrapping_mul(0x9e37_79b1) >> 16;
        &self.replication_channels[hash as usize % self.replication_channels.len()]
    }

    /// Pings the peer, which updates its health. The future returns whether it answered within [`PING_TIMEOUT`].
    ///
    /// The ping is sent even if the future is dropped.
    pub fn start_ping(self: &Arc<Self>) -> impl Future<Output = bool> + use<> {
        let peer = self.clone();
        let receiver = self.pings.submit((), move |waiters| peer.clone().send_ping(waiters));
        async { matches!(timeout(PING_TIMEOUT, receiver).await, Ok(Ok(()))) }
    }

    /// Waits for as long as the connection lasts, so that a peer that answers every ping late is not unreachable.
    async fn send_ping(self: Arc<Self>, waiters: Vec<()>) -> Vec<()> {
        let ping = Ping { server_id: self.server_id, padding: JUMBO_FRAME_PADDING.as_slice().into() };
        let mut call = self.control.start_call(&ping, Payload::default());
        let reply = loop {
            match timeout(PING_TIMEOUT, call.receive_reply()).await {
                Ok(reply) => break reply.map(|reply| reply.response),
                Err(_) => self.record_failure(false),
            }
        };
        if let Ok(Ok(())) = reply {
            let mut health = self.health.lock();
            (health.failure, health.has_answered_ping) = (None, true);
            return waiters;
        }
        let is_unanswered =
            reply.is_err_and(|error| error != TransportError::ConnectionRefused && !error.is_wrong_peer());
        self.record_failure(!is_unanswered);
        Vec::new()
    }

    fn record_failure(&self, is_refused: bool) {
        let failure = PeerFailure { server_id: self.server_id, is_refused };
        let previous_failure = self.health.lock().failure.replace((Instant::now(), failure));
        if is_refused && !previous_failure.is_some_and(|(_, failure)| failure.is_refused) {
            self.refused.notify_one();
        }
    }

    /// Starts a ping after a request has failed or is overdue. The heartbeat reports a ping that fails.
    pub fn suspect_failure(self: &Arc<Self>) {
        drop(self.start_ping());
    }

    /// Returns whether the peer answers a probe for a client, whose request may be the only one that needs the peer.
    ///
    /// Only this server's own pings can lead to a failure report, so a client that is cut off excludes nobody.
    pub async fn send_probe(self: &Arc<Self>) -> bool {
        let is_answered = self.control.call(&Ping::new(self.server_id), HOLD_TIMEOUT).await == Ok(Ok(()));
        if !is_answered {
            let peer = self.clone();
            drop(self.silence_checks.submit((), move |waiters| peer.clone().check_silence(waiters)));
        }
        is_answered
    }

    async fn check_silence(self: Arc<Self>, waiters: Vec<()>) -> Vec<()> {
        if self.control.call(&Ping::new(self.server_id), SILENCE_TIMEOUT).await != Ok(Ok(())) {
            self.suspect_failure();
        }
        waiters
    }

    /// Calls a method that can take long, and gives up early if the peer stops answering pings.
    pub async fn call_watched<M: Method>(self: &Arc<Self>, request: &M, timeout: Duration) -> Option<M::Response> {
        let call = self.control.start_call(request, Payload::default());
        Some(self.receive_watched(call, timeout).await?.response)
    }

    /// Like [`Self::call_watched`], but through another server while the link to this peer fails.
    pub async fn call_with_relay<M: Method>(
        self: &Arc<Self>,
        node: &Node,
        get_channel: fn(&Self) -> &Channel,
        request: M,
        timeout: Duration,
    ) -> Option<Reply<M::Response>> {
        let Some(relay) = self.select_relay(node) else {
            let call = get_channel(self).start_call(&request, Payload::default());
            return self.receive_watched(call, timeout).await;
        };
        let request = PeerRelayed { server_id: self.server_id, request };
        let call = get_channel(&relay).start_call(&request, Payload::default());
        relay.receive_watched(call, timeout).await
    }

    /// Returns a random relay if pings fail, and for half of the calls if only larger messages do.
    fn select_relay(&self, node: &Node) -> Option<Arc<Self>> {
        let needs_relay = {
            let health = self.health.lock();
            health.get_recent_failure().is_some() || (health.has_failure_report() && get_random_u64().is_multiple_of(2))
        };
        let view = needs_relay.then(|| node.follower.get_view().clone())?;
        let mut relays = node.peers.list_peers();
        relays.retain(|relay| {
            relay.server_id != self.server_id
                && view.is_server_up(relay.server_id)
                && relay.health.lock().get_recent_failure().is_none()
        });
        let index = (get_random_u64() as usize).checked_rem(relays.len())?;
        Some(relays.swap_remove(index))
    }

    /// Waits for the reply to `call`, and gives up early if the peer stops answering pings and sends nothing else.
    ///
    /// `timeout` does not run while the call advances over a saturated link.
    pub async fn receive_watched<M: Method>(
        self: &Arc<Self>,
        mut call: Call<M>,
        timeout: Duration,
    ) -> Option<Reply<M::Response>> {
        let mut timer = CallTimer::new(timeout);
        loop {
            let check_peer = async {
                tokio::time::sleep(OVERDUE_INTERVAL).await;
                self.start_ping().await
            };
            let is_ping_answered = tokio::select! {
                biased;
                reply = call.receive_reply() => return reply.inspect_err(|_| self.suspect_failure()).ok(),
                is_answered = check_peer => is_answered,
            };
            let is_saturated = self.endpoint.is_link_saturated()
                || [&self.control, &self.transfer].into_iter().any(Channel::is_peer_saturated);
            if timer.has_expired(call.get_progress_time(), is_ping_answered, is_saturated) {
                return None;
            }
        }
    }

    pub fn record_sync_latency(&self, latency: Duration) {
        let mut health = self.health.lock();
        (health.latency, health.has_replied) = (health.latency.max(Some(latency)), true);
    }

    /// Counts a record that the peer has not synced after `age`, and checks whether the peer is reachable.
    pub fn record_overdue_record(self: &Arc<Self>, age: Duration) {
        self.suspect_failure();
        let mut health = self.health.lock();
        health.latency = health.latency.max(Some(age));
    }

    /// Returns whether the peer has answered a ping since the last call.
    pub fn take_ping_answer(&self) -> bool {
        std::mem::take(&mut self.health.lock().has_answered_ping)
    }

    /// Returns the recent failure, if any, and the longest sync latency since the last call.
    pub fn take_report(&self) -> (Option<PeerFailure>, Option<PeerLatency>) {
        let mut health = self.health.lock();
        let failure = health.get_recent_failure();
        let failure_report =
            health.has_failure_report().then_some(PeerFailure { server_id: self.server_id, is_refused: false });
        let has_replied = std::mem::take(&mut health.has_replied);
        let latency =
            health.latency.take().map(|latency| PeerLatency { server_id: self.server_id, latency, has_replied });
        (failure.or(failure_report), latency)
    }
}

/// The other servers of the map.
pub struct Peers {
    own_server_id: ServerId,
    peers: RwLock<BTreeMap<ServerId, Arc<Peer>>>,
    peer_refused: Arc<Notify>,
}

impl Peers {
    pub fn new(own_server_id: ServerId) -> Self {
        Self { own_server_id, peers: RwLock::default(), peer_refused: Arc::default() }
    }

    /// Waits until a peer has begun to refuse connections, which the next heartbeat should report at once.
    pub async fn wait_for_refusal(&self) {
        self.peer_refused.notified().await;
    }

    /// Pings each reported peer again. With `needs_sample`, or if a ping has failed, it also pings a random peer in
    /// another failure domain. Its answer shows that this server is not cut off, and failures of several that it is.
    pub fn start_pings(&self, view: &View, needs_sample: bool) {
        let is_reachable = |server_id| view.servers.get(&server_id).is_some_and(epochfs_map::Server::is_reachable);
        let (mut failure_count, mut candidates) = (0, Vec::new());
        for peer in self.list_peers().into_iter().filter(|peer| view.is_server_up(peer.server_id)) {
            let (has_failed, has_report) = {
                let health = peer.health.lock();
                (health.get_recent_failure().is_some(), health.has_failure_report())
            };
            if has_failed || has_report {
                // One late reply must not count as a partition, and a real one must stay visible without traffic.
                peer.suspect_failure();
                failure_count += usize::from(has_failed && is_reachable(peer.server_id));
            } else {
                candidates.push(peer);
            }
        }
        if (needs_sample || (1..MAX_FAILED_PING_COUNT).contains(&failure_count))
            && is_reachable(self.own_server_id)
            && is_safeguard_enabled(Safeguard::FurtherPings)
        {
            candidates.retain(|peer| {
                is_reachable(peer.server_id) && !view.share_failure_domain(peer.server_id, self.own_server_id)
            });
            if let Some(index) = (get_random_u64() as usize).checked_rem(candidates.len()) {
                candidates[index].suspect_failure();
            }
        }
    }

    pub fn list_peers(&self) -> Vec<Arc<Peer>> {
        self.peers.read().values().cloned().collect()
    }

    /// Replaces the peers whose incarnation has changed, because their address and their health may have too.
    pub fn update_peers(
        &self,
        servers: &BTreeMap<ServerId, epochfs_map::Server>,
        endpoint: &Endpoint,
        write_window: &Window,
    ) {
        let mut peers = self.peers.write();
        peers.retain(|server_id, peer| servers.get(server_id).is_some_and(|row| row.incarnation == peer.incarnation));
        for (server_id, row) in servers.iter().filter(|(server_id, _)| **server_id != self.own_server_id) {
            peers.entry(*server_id).or_insert_with(|| {
                let get_channel = |channel_index| endpoint.get_channel(&row.address, channel_index);
                let [control, transfer] = [0, 1].map(get_channel);
                let replication_count = (REPLICATION_CONNECTION_COUNT / (servers.len() - 1).max(1)).max(1);
                Arc::new(Peer {
                    server_id: *server_id,
                    name: row.name.clone(),
                    incarnation: row.incarnation,
                    endpoint: endpoint.clone(),
                    control,
                    replication_channels: (2..).take(replication_count).map(get_channel).collect(),
                    transfer,
                    space: PeerSpace::default(),
                    lag: PeerLag::new(write_window),
                    confirmations: Batcher::default(),
                    durable_notices: Batcher::default(),
                    space_releases: Batcher::default(),
                    pings: Batcher::default(),
                    silence_checks: Batcher::default(),
                    health: Mutex::default(),
                    failure_log: FailureLog::default(),
                    refused: self.peer_refused.clone(),
                })
            });
        }
    }

    /// Returns `None` for this server, and for a server that is not in the map.
    pub fn get_peer(&self, server_id: ServerId) -> Option<Arc<Peer>> {
        self.peers.read().get(&server_id).cloned()
    }

    /// Returns the two other members of `configuration`, in its order.
    pub fn get_other_members(&self, configuration: &Configuration) -> Option<[Arc<Peer>; 2]> {
        let mut others = configuration.members.iter().filter(|member| member.server_id != self.own_server_id);
        Some([self.get_peer(others.next()?.server_id)?, self.get_peer(others.next()?.server_id)?])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the second in which a call with a timeout of 10 s fails. Its connection advances for `progress_seconds`.
    async fn find_expiry(progress_seconds: u64, is_ping_answered: bool, is_saturated: bool) -> u64 {
        let (mut timer, mut progress_time, mut seconds) = (CallTimer::new(Duration::from_secs(10)), None, 0);
        while !timer.has_expired(progress_time, is_ping_answered, is_saturated) {
            tokio::time::advance(Duration::from_secs(1)).await;
            seconds += 1;
            progress_time = if seconds <= progress_seconds { Some(Instant::now()) } else { progress_time };
        }
        seconds
    }

    #[tokio::test(start_paused = true)]
    async fn late_ping_ends_only_a_call_that_does_not_advance() {
        assert_eq!([find_expiry(0, false, false).await, find_expiry(5, false, false).await], [1, 6]);
        assert_eq!([find_expiry(0, false, true).await, find_expiry(5, false, true).await], [4, 9]);
    }

    #[tokio::test(start_paused = true)]
    async fn progress_postpones_the_timeout_only_on_a_saturated_link() {
        assert_eq!([find_expiry(100, true, false).await, find_expiry(100, true, true).await], [10, 110]);
    }

    #[tokio::test(start_paused = true)]
    async fn link_is_reported_only_while_failed_fetches_recur() {
        let (mut health, mut results) = (Health::default(), Vec::new());
        for delay_seconds in [0, 1, 2, 1, 1, 1] {
            tokio::time::advance(Duration::from_secs(delay_seconds)).await;
            health.record_failed_fetch();
            results.push(health.has_failure_report());
        }
        assert_eq!(results, [false, false, false, false, true, true]);
        tokio::time::advance(FAILURE_LIFETIME).await;
        assert!(!health.has_failure_report());
    }
}

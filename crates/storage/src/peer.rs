//! What this server knows about another storage server: its connections, its space and its health.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochfs_map::Configuration;
use epochfs_protocol::Method;
use epochfs_protocol::map::PeerFailure;
use epochfs_protocol::peer::{PeerRefusal, Ping};
use epochfs_transport::{Call, Channel, Payload, Reply, TransportError};
use epochfs_types::{Epoch, GroupIndex, Incarnation, ServerId, Version};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::batcher::Batcher;
use crate::server::Server;
use crate::space::PeerSpace;

/// Time without a reply after which a server checks whether the peer is reachable.
pub const OVERDUE_INTERVAL: Duration = Duration::from_millis(400);
const PING_TIMEOUT: Duration = Duration::from_secs(1);
/// Time for which a failed ping is reported, unless a later one succeeds.
const FAILURE_LIFETIME: Duration = Duration::from_secs(2);

/// One incarnation of another storage server.
pub struct Peer {
    pub server_id: ServerId,
    incarnation: Incarnation,
    /// For small messages, which must not wait behind file data.
    pub control: Channel,
    /// For the records of groups whose primary is this server.
    pub replication: Channel,
    /// For backfill, which must not delay records.
    pub transfer: Channel,
    pub space: PeerSpace,
    pub confirmations: Batcher<(GroupIndex, Epoch), Option<Version>>,
    pub durable_notices: Batcher<(GroupIndex, Version), ()>,
    pub space_releases: Batcher<u64, ()>,
    pings: Batcher<(), ()>,
    health: Mutex<Health>,
    /// The server's `peer_refused`.
    refused: Arc<Notify>,
}

#[derive(Default)]
struct Health {
    failure: Option<(Instant, PeerFailure)>,
    /// Sum and count of the sync latencies since the last heartbeat.
    latencies: (Duration, u32),
}

impl Peer {
    /// Pings the peer, which updates its health. The future returns whether it answered.
    ///
    /// The ping is sent even if the future is dropped.
    pub fn start_ping(self: &Arc<Self>) -> impl Future<Output = bool> + use<> {
        let peer = self.clone();
        let receiver = self.pings.submit((), move |waiters| peer.clone().send_ping(waiters));
        async { receiver.await.is_ok() }
    }

    async fn send_ping(self: Arc<Self>, waiters: Vec<()>) -> Vec<()> {
        let server_id = self.server_id;
        let is_refused = match self.control.call(&Ping { server_id }, PING_TIMEOUT).await {
            Ok(Ok(())) => {
                self.health.lock().failure = None;
                return waiters;
            }
            Ok(Err(_)) | Err(TransportError::ConnectionRefused) => true,
            Err(_) => false,
        };
        let previous_failure =
            self.health.lock().failure.replace((Instant::now(), PeerFailure { server_id, is_refused }));
        if is_refused && !previous_failure.is_some_and(|(_, failure)| failure.is_refused) {
            self.refused.notify_one();
        }
        Vec::new()
    }

    /// Starts a ping after a request has failed or is overdue. The heartbeat reports a ping that fails.
    pub fn suspect_failure(self: &Arc<Self>) {
        drop(self.start_ping());
    }

    /// Calls a method that can take long, and gives up early if the peer stops answering pings.
    pub async fn call_watched<M: Method>(self: &Arc<Self>, request: &M, timeout: Duration) -> Option<M::Response> {
        let call = self.control.start_call(request, Payload::default());
        Some(self.receive_watched(call, timeout).await?.response)
    }

    /// Waits for the reply to `call`, and gives up early if the peer stops answering pings.
    pub async fn receive_watched<M: Method>(
        self: &Arc<Self>,
        mut call: Call<M>,
        timeout: Duration,
    ) -> Option<Reply<M::Response>> {
        let watch = async {
            let deadline = Instant::now() + timeout;
            while Instant::now() < deadline {
                tokio::time::sleep(OVERDUE_INTERVAL).await;
                if !self.start_ping().await {
                    return;
                }
            }
        };
        tokio::select! {
            biased;
            reply = call.receive_reply() => reply.inspect_err(|_| self.suspect_failure()).ok(),
            () = watch => None,
        }
    }

    pub fn record_sync_latency(&self, latency: Duration) {
        let (sum, count) = &mut self.health.lock().latencies;
        (*sum, *count) = (*sum + latency, *count + 1);
    }

    /// Returns the recent failure, if any, and the mean sync latency since the last call.
    pub fn take_report(&self) -> (Option<PeerFailure>, Option<Duration>) {
        let mut health = self.health.lock();
        let failure = health.failure.filter(|(time, _)| time.elapsed() < FAILURE_LIFETIME);
        let (sum, count) = std::mem::take(&mut health.latencies);
        (failure.map(|(_, failure)| failure), sum.checked_div(count))
    }
}

impl Server {
    /// Replaces the peers whose incarnation has changed, because their address and their health may have too.
    pub fn update_peers(&self, servers: &BTreeMap<ServerId, epochfs_map::Server>) {
        let mut peers = self.peers.write();
        peers.retain(|server_id, peer| servers.get(server_id).is_some_and(|row| row.incarnation == peer.incarnation));
        for (server_id, row) in servers.iter().filter(|(server_id, _)| **server_id != self.identity.server_id) {
            peers.entry(*server_id).or_insert_with(|| {
                let [control, replication, transfer] =
                    [0, 1, 2].map(|lane| self.endpoint.get_channel(&row.address, lane));
                Arc::new(Peer {
                    server_id: *server_id,
                    incarnation: row.incarnation,
                    control,
                    replication,
                    transfer,
                    space: PeerSpace::default(),
                    confirmations: Batcher::default(),
                    durable_notices: Batcher::default(),
                    space_releases: Batcher::default(),
                    pings: Batcher::default(),
                    health: Mutex::default(),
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
        let mut others = configuration.members.iter().filter(|member| member.server_id != self.identity.server_id);
        Some([self.get_peer(others.next()?.server_id)?, self.get_peer(others.next()?.server_id)?])
    }

    pub async fn handle_ping(self: Arc<Self>, request: Ping) -> Result<(), PeerRefusal> {
        self.admit_peer_request(request.server_id, Epoch(0), []).await
    }
}

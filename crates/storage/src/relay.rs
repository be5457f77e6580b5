//! Forwards the requests of clients and servers that cannot reach another storage server.

use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::Method;
use epochfs_protocol::peer::{FetchExtents, GetLogEnds, ListExtents, StageTails};
use epochfs_protocol::peer_relay::PeerRelayed;
use epochfs_protocol::relay::{ProbeServer, Relayable, Relayed};
use epochfs_runtime::{attach_permit, record_coverage};
use epochfs_transport::{Payload, Reply, Request, Responder, Router};
use epochfs_types::{Extent, MAX_EXTENT_BYTES};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::node::{DISK_CALL_TIMEOUT, HOLD_TIMEOUT, Node};

/// Longest wait for `relay_budget`. A waiting write occupies a receive buffer, which the target of another relay may
/// need, so an unlimited wait could deadlock two servers that relay to each other.
const BUDGET_TIMEOUT: Duration = Duration::from_millis(200);

/// Forwards requests to other servers.
pub struct Relay {
    node: Arc<Node>,
    /// One permit for each relayed payload byte. It leaves half of the receive buffers to this server's own writes.
    relay_budget: Arc<Semaphore>,
}

impl Relay {
    pub fn new(node: &Arc<Node>, budget_bytes: usize) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), relay_budget: Arc::new(Semaphore::new(budget_bytes)) })
    }

    pub async fn handle_probe_server(self: Arc<Self>, ProbeServer { server_id, .. }: ProbeServer) -> bool {
        match self.node.peers.get_peer(server_id) {
            Some(peer) => peer.send_probe().await,
            None => server_id == self.node.identity.server_id,
        }
    }

    /// Adds the relayed forms of the methods that a configuration change needs.
    pub fn add_peer_handlers(self: &Arc<Self>, router: &mut Router) {
        self.add_peer_handler::<GetLogEnds>(router, |_| 0);
        self.add_peer_handler::<StageTails>(router, |_| 0);
        self.add_peer_handler::<ListExtents>(router, |_| 0);
        self.add_peer_handler(router, |request: &FetchExtents| {
            let lengths = request.extents.iter().map(Extent::get_payload_bytes);
            lengths.fold(0, u64::saturating_add).min(MAX_EXTENT_BYTES) as u32
        });
    }

    fn add_peer_handler<M: Method>(self: &Arc<Self>, router: &mut Router, get_reply_bytes: fn(&M) -> u32) {
        let relay = self.clone();
        router.add_handler(move |Request { message, .. }: Request<PeerRelayed<M>>, responder| {
            let relay = relay.clone();
            async move {
                let reply_bytes = get_reply_bytes(&message.request);
                if let Some(Reply { response, payload }) = relay.forward_peer_request(message, reply_bytes).await {
                    responder.send_with_payload(&response, payload.into());
                }
            }
        });
    }

    async fn forward_peer_request<M: Method>(
        &self,
        PeerRelayed { server_id, request }: PeerRelayed<M>,
        reply_bytes: u32,
    ) -> Option<Reply<M::Response>> {
        let target = self.node.peers.get_peer(server_id)?;
        let acquisition = self.relay_budget.clone().acquire_many_owned(reply_bytes);
        let permit = timeout(HOLD_TIMEOUT, acquisition).await.ok()?.expect("the budget stays open");
        record_coverage("relay: peer request forwarded");
        let channel = if reply_bytes > 0 { &target.transfer } else { &target.control };
        let call = channel.start_call(&request, Payload::default());
        let Reply { response, payload } = target.receive_watched(call, DISK_CALL_TIMEOUT).await?;
        self.node.metrics.relayed_requests.inc();
        Some(Reply { response, payload: attach_permit(payload, permit) })
    }

    /// Abandons the request if it cannot be forwarded, so that each reply is one of the target.
    pub async fn handle_relayed<M: Relayable>(
        self: Arc<Self>,
        request: Request<Relayed<M>>,
        responder: Responder<Relayed<M>>,
    ) {
        let final_reply = tokio::select! {
            biased;
            reply = self.forward_request(request, &responder) => reply,
            () = responder.wait_closed() => None,
        };
        if let Some(Reply { response, payload }) = final_reply {
            responder.send_with_payload(&response, payload.into());
        }
    }

    /// Sends the target's progress replies to `responder`, and returns its final reply.
    async fn forward_request<M: Relayable>(
        &self,
        Request { message: Relayed(message), payload, .. }: Request<Relayed<M>>,
        responder: &Responder<Relayed<M>>,
    ) -> Option<Reply<M::Response>> {
        let target = self.node.peers.get_peer(message.get_fence().server_id)?;
        let buffer_bytes = message.get_reply_bytes().max(payload.len() as u32);
        let acquisition = self.relay_budget.clone().acquire_many_owned(buffer_bytes);
        let mut permit = Some(timeout(BUDGET_TIMEOUT, acquisition).await.ok()?.expect("the budget stays open"));
        record_coverage("relay: request forwarded");
        // Each method has its own connection, so that neither records nor size queries wait behind relayed writes.
        let channel = self.node.endpoint.get_channel(target.control.get_address(), M::ID as u8);
        let mut call = channel.start_call(&message, payload.into());
        loop {
            let Reply { response, payload } = call.receive_reply().await.ok()?;
            let payload = match permit.take() {
                Some(permit) if !payload.is_empty() => attach_permit(payload, permit),
                _ => payload,
            };
            if M::is_final_response(&response) {
                // A target that has stopped is no failed link.
                self.node.metrics.relayed_requests.inc();
                return Some(Reply { response, payload });
            }
            responder.send_progress(&response);
        }
    }
}

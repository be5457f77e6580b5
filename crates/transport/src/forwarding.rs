//! A follower's forwarding of requests whose callers cannot reach the leader.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochfs_protocol::service::{
    DispatchForwarded, FORWARDING_FLAG, GetMemberAddresses, ListForwardedCallers, ListRevokedCredentials,
};
use epochfs_protocol::{Method, NotLeader, Role};
use epochfs_runtime::{record_coverage, spawn};

use crate::forwarded_callers::ForwardedCallers;
use crate::frame::{Frame, decode_body};
use crate::router::PendingRequest;
use crate::{Endpoint, Payload, Request, Router, TransportError};

/// A forwarded request ends within this time after its follower has learned of another leader.
const LEADER_CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Forwarder {
    endpoint: Endpoint,
    get_members: Arc<dyn Fn() -> NotLeader + Send + Sync>,
    callers: ForwardedCallers,
}

impl Router {
    /// Adds the methods of [`epochfs_protocol::service`]. `get_members` returns the member's current redirect.
    pub fn add_service_handlers(
        &mut self,
        endpoint: &Endpoint,
        get_members: impl Fn() -> NotLeader + Send + Sync + 'static,
    ) {
        let get_members = Arc::new(get_members);
        self.add_tunnel_handlers(get_members.clone());
        let endpoint = endpoint.new_isolated();
        let own_endpoint = endpoint.clone();
        self.add_method(move |ListRevokedCredentials| std::future::ready(own_endpoint.list_revoked_ids()));
        let forwarder = Arc::new(Forwarder { endpoint, get_members: get_members.clone(), callers: Default::default() });
        self.forwarder = Some(forwarder.clone());
        self.add_method(move |ListForwardedCallers| std::future::ready(forwarder.callers.list_credentials()));
        self.add_synchronous_handler::<GetMemberAddresses>(move |_, responder| responder.send(&get_members()));
    }
}

impl Forwarder {
    /// Handles a request that is to be forwarded, or has been. It passes any other to its handler in `router`.
    pub fn dispatch_request(
        self: &Arc<Self>,
        router: &Router,
        method_id: u16,
        request: Request<Bytes>,
        mut pending_request: PendingRequest,
    ) {
        if method_id == DispatchForwarded::ID {
            return match self.unwrap_request(request, &mut pending_request) {
                Ok((method_id, request)) => router.call_handler(method_id, request, pending_request),
                Err(error) => pending_request.finish(Err(error)),
            };
        }
        let leader_address = (method_id & FORWARDING_FLAG != 0).then(|| (self.get_members)().leader_address).flatten();
        let method_id = method_id & !FORWARDING_FLAG;
        let Some(leader_address) = leader_address else {
            return router.call_handler(method_id, request, pending_request);
        };
        let message = DispatchForwarded {
            method_id,
            role: request.role,
            credential_id: pending_request.caller_credential_id,
            version: pending_request.version,
            body: request.message.into(),
        };
        drop(spawn(self.clone().forward_request(leader_address, message, pending_request)));
    }

    /// Returns the inner request of a [`DispatchForwarded`], and makes its caller the caller of `pending_request`.
    fn unwrap_request(
        &self,
        request: Request<Bytes>,
        pending_request: &mut PendingRequest,
    ) -> Result<(u16, Request<Bytes>), TransportError> {
        let DispatchForwarded { method_id, role, credential_id, version, body } =
            decode_body(&request.message, pending_request.version)?;
        if !request.role.includes(DispatchForwarded::ROLE) {
            return Err(TransportError::Unauthorized);
        }
        if self.endpoint.is_revoked(credential_id) {
            return Err(TransportError::Revoked);
        }
        (pending_request.caller_credential_id, pending_request.version) = (credential_id, version);
        self.callers.record_request(credential_id);
        // A storage server has the same role as a follower, and must not be able to act as an administrator.
        let role = if request.role.includes(role) { role } else { Role::Client };
        Ok((method_id, Request { message: body.into(), payload: Bytes::new(), role, is_high_priority: false }))
    }

    async fn forward_request(
        self: Arc<Self>,
        leader_address: String,
        message: DispatchForwarded,
        pending_request: PendingRequest,
    ) {
        record_coverage("service: request forwarded");
        // Each method has its own connection, so that heartbeats and renewals do not wait behind large replies.
        let channel = self.endpoint.get_channel(&leader_address, message.method_id as u8);
        let mut call = channel.start_call(&message, Payload::default());
        drop(message);
        let wait_for_leader_change = async {
            while (self.get_members)().leader_address.as_ref() == Some(&leader_address) {
                tokio::time::sleep(LEADER_CHECK_INTERVAL).await;
            }
        };
        let reply = tokio::select! {
            biased;
            reply = call.receive_encoded_reply() => reply.ok(),
            () = wait_for_leader_change => None,
        };
        // A leader of the previous release cannot decode the request of a later one, and so has not executed it.
        match reply.filter(|(_, version, _)| *version >= pending_request.version) {
            Some((kind, _, body)) => {
                let frame = Frame::from_body(kind, pending_request.call_id, body.into(), Payload::default());
                pending_request.finish(frame);
            }
            // The encoding of this `LeaderResponse` does not depend on the method.
            None => pending_request.send_reply(&Err::<(), _>((self.get_members)()), Payload::default()),
        }
    }
}

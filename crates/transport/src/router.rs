//! The dispatch of requests to their handlers, and the handlers' means to reply.

use std::marker::PhantomData;
use std::sync::Arc;

use bytes::Bytes;
use epochfs_protocol::{Method, Role};
use epochfs_runtime::Executor;
use epochfs_types::{CredentialId, FeatureVersion};
use futures::future::OptionFuture;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;
use tokio::sync::SetOnce;

use crate::forwarding::Forwarder;
use crate::frame::{Frame, FrameKind, decode_body};
use crate::server::IncomingConnection;
use crate::{Payload, TransportError};

/// A received request.
pub struct Request<M> {
    /// The decoded body.
    pub message: M,
    /// It holds a part of the server's receive budget until its last clone is dropped.
    pub payload: Bytes,
    /// The caller's role, which includes `M::ROLE`.
    pub role: Role,
    /// See [`Payload::with_priority`].
    pub is_high_priority: bool,
}

/// A request that has no final reply yet. It counts toward the connection's request limit.
pub(crate) struct PendingRequest {
    connection: Arc<IncomingConnection>,
    pub call_id: u64,
    /// For a forwarded request, it is not that of the connection's peer.
    pub caller_credential_id: Option<CredentialId>,
    /// The encoding of the request and its replies. For a forwarded request, it can be below the connection's.
    pub version: FeatureVersion,
    is_answered: bool,
    /// Is set when the caller cancels the request. `None` if its method does not permit that.
    cancellation: Option<Arc<SetOnce<()>>>,
}

impl PendingRequest {
    /// Takes over one request permit of `connection`.
    pub fn new(connection: Arc<IncomingConnection>, call_id: u64) -> Self {
        let (caller_credential_id, version) = (connection.peer_credential_id, connection.version);
        Self { connection, call_id, caller_credential_id, version, is_answered: false, cancellation: None }
    }

    fn encode_reply(
        &self,
        kind: FrameKind,
        response: &impl Serialize,
        payload: Payload,
    ) -> Result<Frame, TransportError> {
        let mut frame = Frame::encode(kind, self.call_id, response, payload)?;
        frame.add_older_encoding(response, Some(self.version));
        Ok(frame)
    }

    pub fn send_reply(self, response: &impl Serialize, payload: Payload) {
        if self.cancellation.as_ref().is_some_and(|cancellation| cancellation.initialized()) {
            return;
        }
        let frame = self.encode_reply(FrameKind::Reply, response, payload).map_err(|error| {
            tracing::error!(%error, response_type = std::any::type_name_of_val(response), "cannot send a reply");
            match error {
                // Encoding into memory fails only at the size limits.
                TransportError::InvalidMessage(message) if self.version >= FeatureVersion::V5 => {
                    TransportError::OversizedReply(message)
                }
                error => error,
            }
        });
        self.finish(frame);
    }

    pub fn finish(mut self, frame: Result<Frame, TransportError>) {
        let frame = frame.unwrap_or_else(|error| match error {
            TransportError::NotCreated if self.version < FeatureVersion::V4 => {
                Frame::create_failure(self.call_id, &TransportError::Unreachable(error.to_string()))
            }
            error => Frame::create_failure(self.call_id, &error),
        });
        self.connection.send_frame(frame);
        self.is_answered = true;
    }
}

impl Drop for PendingRequest {
    fn drop(&mut self) {
        if !self.is_answered {
            self.connection.send_frame(Frame::create_failure(self.call_id, &TransportError::Abandoned));
        }
        if self.cancellation.is_some() {
            self.connection.cancellations.lock().remove(&self.call_id);
        }
        self.connection.request_permits.add_permits(1);
    }
}

/// Sends the replies to one request. If it is dropped first, the caller gets [`TransportError::Abandoned`].
///
/// No method blocks, and replies on a closed connection are discarded.
pub struct Responder<M> {
    request: PendingRequest,
    method: PhantomData<fn() -> M>,
}

impl<M: Method> Responder<M> {
    /// Sends a reply that is not the last.
    pub fn send_progress(&self, response: &M::Response) {
        match self.request.encode_reply(FrameKind::Progress, response, Payload::default()) {
            Ok(frame) => self.request.connection.send_frame(frame),
            Err(error) => tracing::error!(%error, method_id = M::ID, "cannot send a progress reply"),
        }
    }

    /// Sends the final reply.
    pub fn send(self, response: &M::Response) {
        self.send_with_payload(response, Payload::default());
    }

    /// Sends the final reply. The parts of `payload` are dropped once they are written to the socket.
    pub fn send_with_payload(self, response: &M::Response, payload: Payload) {
        self.request.send_reply(response, payload);
    }

    /// Makes the call fail with `error`.
    pub fn send_failure(self, error: TransportError) {
        self.request.finish(Err(error));
    }

    /// Returns the ID of the caller's credential. It is `None` only in a simulation.
    pub fn get_caller_credential_id(&self) -> Option<CredentialId> {
        self.request.caller_credential_id
    }

    /// Returns whether the connection is closed, so that no reply can reach the caller.
    pub fn is_closed(&self) -> bool {
        self.request.connection.is_closed()
    }

    /// Waits until the connection is closed. A caller that only drops its `Call` does not close it.
    pub async fn wait_closed(&self) {
        self.request.connection.wait_closed().await;
    }

    /// Returns the result of `wait`, or `None` once the connection is closed or the caller has cancelled the request.
    pub async fn run_until_abandoned<T>(&self, wait: impl Future<Output = T>) -> Option<T> {
        let cancellation = self.request.cancellation.as_ref().map(|cancellation| cancellation.wait());
        tokio::select! {
            biased;
            Some(()) = OptionFuture::from(cancellation) => None,
            result = wait => Some(result),
            () = self.wait_closed() => None,
        }
    }
}

/// The message of the request is the undecoded body.
type Handler = Box<dyn Fn(Request<Bytes>, PendingRequest) + Send + Sync>;

type ExecutorChoice = Box<dyn Fn(Role) -> Option<Arc<Executor>> + Send + Sync>;

type MethodFilter = Box<dyn Fn(u16) -> Result<(), TransportError> + Send + Sync>;

/// The handlers of a server, by method ID.
#[derive(Default)]
pub struct Router {
    handlers: FxHashMap<u16, Handler>,
    client_method_ids: FxHashSet<u16>,
    reported_method_ids: FxHashSet<u16>,
    cancellable_method_ids: FxHashSet<u16>,
    executors: FxHashMap<u16, ExecutorChoice>,
    default_executor: Option<ExecutorChoice>,
    method_filter: Option<MethodFilter>,
    pub(crate) forwarder: Option<Arc<Forwarder>>,
}

impl Router {
    /// Registers `handler`, which is called on the connection's task, in arrival order. Its future is then spawned.
    ///
    /// # Panics
    /// If `M::ID` already has a handler.
    pub fn add_handler<M: Method, F: Future<Output = ()> + Send + 'static>(
        &mut self,
        handler: impl Fn(Request<M>, Responder<M>) -> F + Send + Sync + 'static,
    ) {
        self.add_synchronous_handler(move |request, responder| {
            drop(epochfs_runtime::spawn(handler(request, responder)))
        });
    }

    /// Like [`Self::add_handler`], but spawns nothing. `handler` must not block; it may store the responder.
    pub fn add_synchronous_handler<M: Method>(
        &mut self,
        handler: impl Fn(Request<M>, Responder<M>) + Send + Sync + 'static,
    ) {
        let decoding_handler = move |Request { message, payload, role, is_high_priority }: Request<Bytes>,
                                     request: PendingRequest| {
            if !role.includes(M::ROLE) {
                return request.finish(Err(TransportError::Unauthorized));
            }
            match decode_body(&message, request.version) {
                Ok(message) => handler(
                    Request { message, payload, role, is_high_priority },
                    Responder { request, method: PhantomData },
                ),
                Err(error) => request.finish(Err(error)),
            }
        };
        self.client_method_ids.extend((M::ROLE == Role::Client).then_some(M::ID));
        let previous_handler = self.handlers.insert(M::ID, Box::new(decoding_handler));
        assert!(previous_handler.is_none(), "method_id {} has two handlers", M::ID);
    }

    /// Registers `handler` for a method with one reply and no payloads.
    pub fn add_method<M: Method, F: Future<Output = M::Response> + Send + 'static>(
        &mut self,
        handler: impl Fn(M) -> F + Send + Sync + 'static,
    ) {
        self.add_handler(move |request: Request<M>, responder| {
            let response = handler(request.message);
            async move {
                let response = response.await;
                responder.send(&response);
            }
        });
    }

    /// Moves each connection whose first request is an `M`, with the handlers of its later requests, to the executor that
    /// `choose_executor` returns for the caller's role.
    pub fn set_executor<M: Method>(
        &mut self,
        choose_executor: impl Fn(Role) -> Option<Arc<Executor>> + Send + Sync + 'static,
    ) {
        self.executors.insert(M::ID, Box::new(choose_executor));
    }

    /// Like [`Self::set_executor`], for the methods that have no choice of their own.
    pub fn set_default_executor(
        &mut self,
        choose_executor: impl Fn(Role) -> Option<Arc<Executor>> + Send + Sync + 'static,
    ) {
        self.default_executor = Some(Box::new(choose_executor));
    }

    /// Sends frequent [`crate::QueueReport`]s on each connection that has carried an `M`, while its requests wait.
    ///
    /// Other connections get one with each keepalive frame.
    pub fn enable_queue_reports<M: Method>(&mut self) {
        self.reported_method_ids.insert(M::ID);
    }

    /// Lets callers cancel `M`, which must have no effects. See [`crate::Call::cancel_on_drop`].
    ///
    /// The reply to a cancelled request is discarded, and [`Responder::run_until_abandoned`] ends its waits.
    pub fn enable_cancellation<M: Method>(&mut self) {
        self.cancellable_method_ids.insert(M::ID);
    }

    pub(crate) fn has_queue_reports(&self, method_id: u16) -> bool {
        self.reported_method_ids.contains(&method_id)
    }

    /// Makes each request fail, without a call of its handler, while `filter` returns an error for its method ID.
    pub fn set_method_filter(&mut self, filter: impl Fn(u16) -> Result<(), TransportError> + Send + Sync + 'static) {
        self.method_filter = Some(Box::new(filter));
    }

    /// Returns the role whose budget holds a payload. A write that a server relays must not take the memory of the
    /// records for which writes wait.
    pub(crate) fn get_budget_role(&self, method_id: u16, caller_role: Role) -> Role {
        if self.client_method_ids.contains(&method_id) { Role::Client } else { caller_role }
    }

    pub(crate) fn choose_executor(&self, method_id: u16, role: Role) -> Option<Arc<Executor>> {
        self.executors.get(&method_id).or(self.default_executor.as_ref())?(role)
    }

    pub(crate) fn dispatch_request(
        &self,
        method_id: u16,
        request: Request<Bytes>,
        mut pending_request: PendingRequest,
    ) {
        if self.cancellable_method_ids.contains(&method_id) {
            let cancellation = pending_request.cancellation.insert(Arc::default()).clone();
            pending_request.connection.cancellations.lock().insert(pending_request.call_id, cancellation);
        }
        match &self.forwarder {
            Some(forwarder) => forwarder.dispatch_request(self, method_id, request, pending_request),
            None => self.call_handler(method_id, request, pending_request),
        }
    }

    pub(crate) fn call_handler(&self, method_id: u16, request: Request<Bytes>, pending_request: PendingRequest) {
        match self.handlers.get(&method_id) {
            Some(handler) => match self.method_filter.as_ref().map_or(Ok(()), |filter| filter(method_id)) {
                Ok(()) => handler(request, pending_request),
                Err(error) => pending_request.finish(Err(error)),
            },
            None => pending_request.finish(Err(TransportError::Incompatible(format!(
                "it does not serve method_id {method_id}; check that the address belongs to the right kind of node"
            )))),
        }
    }
}

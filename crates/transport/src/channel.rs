//! The calling side of a connection.

mod path_monitor;
mod send_credit;

use std::convert::Infallible;
use std::future::poll_fn;
use std::marker::PhantomData;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use epochfs_protocol::{Method, Role};
use epochfs_runtime::{Backoff, Safeguard, Task, is_safeguard_enabled, record_coverage, spawn_owned};
use epochfs_types::FeatureVersion;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::sync::{Notify, SetOnce};
use tokio::time::Instant;

use self::send_credit::{SendCredit, Step};
use crate::endpoint::Settings;
use crate::frame::{Frame, FrameKind, decode_body};
use crate::liveness::{Activity, CHECK_INTERVAL, KEEPALIVE_INTERVAL, MAX_SILENT_CHECK_COUNT, count_congestion_checks};
use crate::outbox::Outbox;
use crate::queue_report::{MIN_REPORT_INTERVAL, QueueReport, ReportBody};
use crate::socket::{Socket, WeakSocket};
use crate::wire::{FrameReader, Wire, yield_after_large_frame};
use crate::{Payload, TransportError, handshake, handshake_queue, tunnel};

/// The number of times that a client repeats a handshake which an overloaded server has closed.
const MAX_HANDSHAKE_RETRY_COUNT: u32 = 8;
const MIN_HANDSHAKE_BACKOFF: Duration = Duration::from_millis(500);
const MAX_HANDSHAKE_BACKOFF: Duration = Duration::from_secs(4);
/// A server's link counts as saturated for this time after its report. It exceeds the timeout of a silent connection.
const SATURATION_MEMORY: Duration = Duration::from_secs(20);
/// A path's delay lengthens a timeout this many times. A request can need a retransmission.
const PATH_DELAY_FACTOR: u32 = 3;

/// One reply to a call.
#[derive(Debug)]
pub struct Reply<T> {
    /// The decoded body.
    pub response: T,
    /// Empty if the reply has no payload.
    pub payload: Bytes,
}

struct ReceivedFrame {
    kind: FrameKind,
    version: FeatureVersion,
    body: Bytes,
    payload: Bytes,
}

#[derive(Default)]
struct CallState {
    replies: SmallVec<[ReceivedFrame; 2]>,
    waker: Option<Waker>,
}

#[derive(Default)]
struct CallTable {
    calls: FxHashMap<u64, CallState>,
    last_call_id: u64,
    /// Requests without a final reply, including those that were abandoned after they were sent.
    unanswered_count: usize,
    queue_report: Option<QueueReport>,
    /// That of the last report, halved for each later series of calls. A server that had a long queue can report late.
    report_interval: Duration,
    /// Until this time, a busy server need not have reported the present calls.
    first_report_deadline: Option<Instant>,
    /// See [`Channel::get_progress_time`].
    progress_time: Option<Instant>,
    error: Option<TransportError>,
}

impl CallTable {
    /// Records that the server has closed a handshake for lack of time, which shows that it runs others.
    fn record_handshake_queue(&mut self, expiry_time: Instant) {
        (self.first_report_deadline, self.progress_time) = (Some(expiry_time), Some(Instant::now()));
    }

    fn record_report(&mut self, body: &ReportBody, sent_request_count: u64, now: Instant) {
        if let Some(report) = body.accept(sent_request_count, now) {
            (self.queue_report, self.report_interval) = (Some(report), body.interval.min(KEEPALIVE_INTERVAL));
            if report.is_advancing {
                self.progress_time = Some(now);
            }
        }
    }
}

/// The state that a connection's task shares with its calls.
#[derive(Default)]
struct ConnectionState {
    table: Mutex<CallTable>,
    outbox: Outbox,
    credit: Mutex<SendCredit>,
    /// That of its channel.
    saturation_time: Arc<Mutex<Option<Instant>>>,
    first_call_started: Notify,
    /// The same signal, for `monitor_path`.
    path_needed: Notify,
    is_handshaking: AtomicBool,
    /// Whether the payload of a reply has begun to arrive.
    is_receiving_payload: AtomicBool,
    /// The result of the handshake.
    version: SetOnce<FeatureVersion>,
    socket: OnceLock<WeakSocket>,
}

impl ConnectionState {
    /// Queues the request `frame` and returns its call ID, or returns the frame if the connection has failed.
    fn add_call(&self, mut frame: Frame, request: &impl Method) -> Result<u64, Box<Frame>> {
        frame.add_older_encoding(request, self.version.get().copied());
        let mut table = self.table.lock();
        if table.error.is_some() {
            return Err(Box::new(frame));
        }
        table.last_call_id += 1;
        let call_id = table.last_call_id;
        table.calls.insert(call_id, CallState::default());
        table.unanswered_count += 1;
        if table.unanswered_count == 1 {
            let deadline = *table.progress_time.insert(Instant::now()) + table.report_interval * 3 / 2;
            table.report_interval /= 2;
            table.first_report_deadline = table.first_report_deadline.max(Some(deadline));
            self.first_call_started.notify_one();
            self.path_needed.notify_one();
        }
        frame.header.call_id = call_id.into();
        self.outbox.push(frame);
        Ok(call_id)
    }

    /// Removes the request from the outbox, and returns whether it was still there.
    fn remove_unsent_request(&self, call_id: u64) -> bool {
        let is_unsent = self.outbox.remove_request(call_id).is_some();
        if is_unsent {
            let mut table = self.table.lock();
            table.unanswered_count = table.unanswered_count.saturating_sub(1);
        }
        is_unsent
    }

    fn abandon_call(&self, call_id: u64, should_cancel: bool) {
        let is_unsent = self.remove_unsent_request(call_id);
        let call = self.table.lock().calls.remove(&call_id);
        let is_unanswered = call.is_some_and(|call| call.replies.is_empty());
        if should_cancel && !is_unsent && is_unanswered && self.version.get() >= Some(&FeatureVersion::V5) {
            self.outbox.push_cancellation(call_id);
        }
    }

    /// Returns the next frame that may be sent.
    fn take_frame(&self, needs_grants: bool) -> Option<Frame> {
        if let Some(call_id) = self.outbox.pop_cancellation() {
            return Some(Frame::create_control(FrameKind::Cancellation, call_id));
        }
        let mut step = Step::SendFirstFrame;
        let request = self.outbox.pop_if(|frames| {
            if needs_grants {
                step = self.credit.lock().choose_step(frames, Instant::now);
            }
            matches!(step, Step::SendFirstFrame)
        });
        if let Step::SendControlFrame(frame) = step { Some(frame) } else { request }
    }

    fn poll_reply(&self, call_id: u64, context: &Context<'_>) -> Poll<Result<ReceivedFrame, TransportError>> {
        let CallTable { calls, error, .. } = &mut *self.table.lock();
        let call = calls.get_mut(&call_id).expect("a call is in the table until its final reply is taken");
        if !call.replies.is_empty() {
            let reply = call.replies.remove(0);
            if reply.kind != FrameKind::Progress {
                calls.remove(&call_id);
            }
            return Poll::Ready(Ok(reply));
        }
        if let Some(error) = error {
            return Poll::Ready(Err(error.clone()));
        }
        call.waker = Some(context.waker().clone());
        Poll::Pending
    }

    fn deliver_reply(&self, call_id: u64, reply: ReceivedFrame) {
        let mut table = self.table.lock();
        table.unanswered_count = table.unanswered_count.saturating_sub((reply.kind != FrameKind::Progress).into());
        let Some(call) = table.calls.get_mut(&call_id) else { return };
        call.replies.push(reply);
        let waker = call.waker.take();
        table.progress_time = Some(Instant::now());
        drop(table);
        waker.into_iter().for_each(Waker::wake);
    }

    fn fail_calls(&self, error: TransportError) {
        let mut table = self.table.lock();
        table.error.get_or_insert(error);
        let wakers: Vec<_> = table.calls.values_mut().filter_map(|call| call.waker.take()).collect();
        drop(table);
        self.outbox.close();
        wakers.into_iter().for_each(Waker::wake);
    }

    async fn receive_replies(
        &self,
        reader: &mut FrameReader,
        version: FeatureVersion,
    ) -> Result<Infallible, TransportError> {
        loop {
            reader.wait_for_frame().await?;
            let header = reader.read_header().await?;
            let body = reader.read_body(&header).await?;
            self.is_receiving_payload.store(header.get_payload_length() > 0, Relaxed);
            let payload = reader.read_payload(&header).await?.into_bytes();
            self.is_receiving_payload.store(false, Relaxed);
            match header.kind {
                FrameKind::Request
                | FrameKind::HighPriorityRequest
                | FrameKind::GrantRequest
                | FrameKind::Cancellation => {
                    return Err(header.create_unexpected_kind_error());
                }
                FrameKind::Grant => {
                    self.credit.lock().record_grant(header.call_id.get(), Instant::now());
                    self.outbox.get_signal().notify_one();
                }
                FrameKind::KeepAlive => {
                    if let Ok(body) = decode_body::<ReportBody>(&body, version)
                        && is_safeguard_enabled(Safeguard::QueueReport)
                    {
                        if body.is_saturated {
                            *self.saturation_time.lock() = Some(Instant::now());
                        }
                        let sent_request_count = self.outbox.count_sent_frames();
                        self.table.lock().record_report(&body, sent_request_count, Instant::now());
                    }
                }
                kind => {
                    reader.get_socket().release_lent_parts(header.call_id.get());
                    self.deliver_reply(header.call_id.get(), ReceivedFrame { kind, version, body, payload });
                }
            }
            yield_after_large_frame(&header).await;
        }
    }

    fn find_path_delay(&self) -> Option<Duration> {
        Some(self.socket.get()?.upgrade()?.get_path_delay())
    }

    /// Returns an error when the server, which sends keepalive frames while it has requests, has been silent too long.
    ///
    /// During the silence the kernel probes the peer of `socket`, so that a machine that has restarted resets it.
    async fn detect_silence(
        &self,
        [input, output]: [&Activity; 2],
        socket: Option<Socket>,
    ) -> Result<Infallible, TransportError> {
        let mut silent_check_count = 0;
        while silent_check_count < MAX_SILENT_CHECK_COUNT
            || silent_check_count < MAX_SILENT_CHECK_COUNT + self.find_path_delay().map_or(0, count_congestion_checks)
        {
            while self.table.lock().unanswered_count == 0 {
                silent_check_count = 0;
                self.first_call_started.notified().await;
            }
            let (byte_count, output_byte_count) = (input.get_byte_count(), output.get_byte_count());
            let probed_socket = socket.as_ref().filter(|_| silent_check_count > 0);
            probed_socket.inspect(|socket| socket.access_stream(|stream| stream.set_frequent_probes(true)));
            tokio::time::sleep(CHECK_INTERVAL).await;
            probed_socket.inspect(|socket| socket.access_stream(|stream| stream.set_frequent_probes(false)));
            if (self.is_receiving_payload.load(Relaxed) && input.get_byte_count() > byte_count)
                || (output.is_transferring() && output.get_byte_count() > output_byte_count)
            {
                self.table.lock().progress_time = Some(Instant::now());
            }
            silent_check_count = if input.get_byte_count() == byte_count { silent_check_count + 1 } else { 0 };
        }
        record_coverage("transport_closed_silent_connection");
        Err(TransportError::TimedOut)
    }

    async fn connect_directly(&self, address: &str, settings: &Settings) -> Result<Wire, TransportError> {
        let (mut backoff, mut retry_count) = (Backoff::new(MIN_HANDSHAKE_BACKOFF, MAX_HANDSHAKE_BACKOFF), 0);
        loop {
            let start_time = Instant::now();
            let (stream, path) = Box::pin(handshake::open_stream(address)).await?;
            self.is_handshaking.store(true, Relaxed);
            let hello = settings.create_hello();
            // The handshake's state is large, and an established connection does not need it.
            let result =
                Box::pin(handshake::connect(stream, &settings.credentials, &hello, &settings.revocations)).await;
            let was_shed = matches!(result, Err(TransportError::Disconnected))
                && start_time.elapsed() >= handshake_queue::MAX_WAIT;
            if !was_shed || retry_count == MAX_HANDSHAKE_RETRY_COUNT || settings.credentials.get_role() == Role::Server
            {
                return result.map(|wire| Wire { path: path.map(Box::new), ..wire });
            }
            let retry_time = Instant::now() + backoff.take_jittered_delay();
            self.table.lock().record_handshake_queue(retry_time + 2 * handshake_queue::MAX_WAIT);
            tokio::time::sleep_until(retry_time).await;
            retry_count += 1;
        }
    }

    async fn run(&self, address: &str, settings: &Settings) -> Result<Infallible, TransportError> {
        let (direct_connection, start_time) = (self.connect_directly(address, settings), Instant::now());
        let result = match settings.credentials.get_role() {
            Role::Administrator => Box::pin(tunnel::connect_with_fallback(address, settings, direct_connection)).await,
            _ => direct_connection.await,
        };
        // A server that was slow to run the handshake is also slow to read the first request.
        let first_report_delay = 2 * (MIN_REPORT_INTERVAL + start_time.elapsed().min(handshake_queue::MAX_WAIT));
        self.table.lock().first_report_deadline = Some(Instant::now() + first_report_delay);
        self.is_handshaking.store(false, Relaxed);
        let Wire { peer_credential_id, mut reader, mut writer, path } = result?;
        writer.lends_payloads = true;
        self.socket.get_or_init(|| reader.get_socket().downgrade());
        let version = writer.version;
        self.version.set(version).expect("a connection has one handshake");
        let (input, output) = (reader.activity.clone(), writer.activity.clone());
        let needs_grants = version >= FeatureVersion::V5 && is_safeguard_enabled(Safeguard::LinkScheduling);
        // The path monitor has the peer probed during every call.
        let unmonitored_socket = path.is_none().then(|| reader.get_socket().clone());
        let path_monitor = path.map(|path| Box::pin(self.monitor_path(path, reader.get_socket().clone(), &input)));
        tokio::select! {
            biased;
            () = settings.revocations.wait_until_revoked(peer_credential_id, Role::Server) => {
                Err(TransportError::Disconnected)
            }
            result = self.outbox.send_frames(&mut writer, || self.take_frame(needs_grants)) => result,
            result = self.receive_replies(&mut reader, version) => result,
            result = self.detect_silence([&input, &output], unmonitored_socket) => result,
            Some(error) = futures::future::OptionFuture::from(path_monitor) => Err(error),
        }
    }
}

/// Fails the calls if the connection's task is dropped by the shutdown of its runtime.
struct TaskGuard(Arc<ConnectionState>);

impl Drop for TaskGuard {
    fn drop(&mut self) {
        self.0.fail_calls(TransportError::Disconnected);
    }
}

/// It is closed when its channel and all its calls have been dropped.
struct Connection {
    state: Arc<ConnectionState>,
    _task: Task,
}

struct ChannelState {
    address: Arc<str>,
    settings: Arc<Settings>,
    connection: Mutex<Option<Arc<Connection>>>,
    /// The time of the last report of a saturated link. It outlasts the connection, which that link may have ended.
    saturation_time: Arc<Mutex<Option<Instant>>>,
}

/// A connection to one address. The first call opens it, and the first call after a failure opens it again.
#[derive(Clone)]
pub struct Channel(Arc<ChannelState>);

impl Channel {
    pub(crate) fn new(address: &str, settings: Arc<Settings>) -> Self {
        Self(Arc::new(ChannelState {
            address: address.into(),
            settings,
            connection: Mutex::new(None),
            saturation_time: Arc::default(),
        }))
    }

    /// Returns the peer's address.
    pub fn get_address(&self) -> &str {
        &self.0.address
    }

    /// Queues `request`, so that requests arrive in call order. The caller bounds the amount that it queues.
    ///
    /// It must be called within a tokio runtime, on which a new connection then runs.
    pub fn start_call<M: Method>(&self, request: &M, payload: Payload) -> Call<M> {
        self.start_call_with_id(M::ID, request, payload)
    }

    pub(crate) fn start_call_with_id<M: Method>(&self, method_id: u16, request: &M, payload: Payload) -> Call<M> {
        let kind = if payload.is_high_priority { FrameKind::HighPriorityRequest } else { FrameKind::Request };
        let state = Frame::encode(kind, 0, request, payload).map(|mut frame| {
            frame.header.method_id = method_id.into();
            self.queue_request(frame, request)
        });
        Call { state, cancels_on_drop: false, method: PhantomData }
    }

    /// Sends `request` without a payload, and returns the first reply.
    pub async fn call<M: Method>(&self, request: &M, timeout: Duration) -> Result<M::Response, TransportError> {
        self.call_with_id(M::ID, request, timeout).await
    }

    /// Like [`Self::call`], with `method_id` in place of `M::ID`.
    pub(crate) async fn call_with_id<M: Method>(
        &self,
        method_id: u16,
        request: &M,
        timeout: Duration,
    ) -> Result<M::Response, TransportError> {
        let mut call = self.start_call_with_id(method_id, request, Payload::default());
        let reply =
            tokio::time::timeout(timeout, call.receive_reply()).await.map_err(|_| TransportError::TimedOut)??;
        Ok(reply.response)
    }

    /// Makes the next call open a new connection. The current one is closed when its calls have been dropped.
    pub fn retire_connection(&self) {
        self.0.connection.lock().take();
    }

    /// Starts to open the connection if there is none, so that a later call needs no handshake.
    pub(crate) fn open_connection(&self) {
        let mut current_connection = self.0.connection.lock();
        if current_connection.as_ref().is_none_or(|connection| connection.state.table.lock().error.is_some()) {
            *current_connection = Some(self.start_connection(self.create_connection_state()));
        }
    }

    /// Connects, and returns the highest version that both sides support. It does not return if the connection fails.
    pub async fn negotiate_version(&self) -> FeatureVersion {
        self.open_connection();
        let connection = self.0.connection.lock().clone().expect("a connection was opened");
        *connection.state.version.wait().await
    }

    /// Returns the time to add to a timeout that has just expired, before the caller turns to another server.
    ///
    /// It is zero unless the peer has accepted the connection and not finished the handshake. That peer probably has a
    /// queue of handshakes, and a caller that gives up wastes its work and adds a handshake elsewhere.
    pub fn get_timeout_extension(&self) -> Duration {
        let connection = self.0.connection.lock();
        let is_handshaking =
            connection.as_ref().is_some_and(|connection| connection.state.is_handshaking.load(Relaxed));
        if is_handshaking { 2 * handshake_queue::MAX_WAIT } else { Duration::ZERO }
    }

    /// Returns the time to add to a timeout, because the open connection's packets wait in the network's queues.
    pub fn find_congestion_margin(&self) -> Option<Duration> {
        let connection = self.0.connection.lock().clone()?;
        Some(connection.state.find_path_delay()? * PATH_DELAY_FACTOR)
    }

    /// Like [`Self::call`], with a `timeout` that is longer by [`Self::find_congestion_margin`].
    pub async fn call_with_margin<M: Method>(
        &self,
        request: &M,
        timeout: Duration,
    ) -> Result<M::Response, TransportError> {
        let mut call = self.start_call(request, Payload::default());
        let reply =
            call.receive_reply_before(Instant::now() + timeout, || self.find_congestion_margin().unwrap_or_default());
        reply.await.unwrap_or(Err(TransportError::TimedOut))
    }

    /// Returns the server's last report on the current connection, unless it has expired.
    ///
    /// With one, the calls are waiting for a busy server, and another connection or path would not help them.
    pub fn find_queue_report(&self) -> Option<QueueReport> {
        let connection = self.0.connection.lock();
        let table = connection.as_ref()?.state.table.lock();
        table.queue_report.filter(|report| table.error.is_none() && Instant::now() < report.expiry_time)
    }

    /// Returns the time until which a queue explains a lack of replies, by a report or because none is due yet.
    pub fn find_queue_deadline(&self) -> Option<Instant> {
        let connection = self.0.connection.lock();
        let table = connection.as_ref()?.state.table.lock();
        let deadline = table.first_report_deadline.max(table.queue_report.map(|report| report.expiry_time));
        deadline.filter(|deadline| table.error.is_none() && Instant::now() < *deadline)
    }

    /// Returns the last time at which the current connection's calls began or advanced: by a reply, by bytes of a
    /// payload, or by a report that the server finishes other work. A report of a queue that stands still is no progress.
    pub fn get_progress_time(&self) -> Option<Instant> {
        self.0.connection.lock().as_ref()?.state.table.lock().progress_time
    }

    /// Returns whether the payload of a reply has begun to arrive on the current connection.
    pub fn is_receiving_payload(&self) -> bool {
        self.0.connection.lock().as_ref().is_some_and(|connection| connection.state.is_receiving_payload.load(Relaxed))
    }

    /// Returns whether the server has recently reported on this channel that payloads wait for its link.
    pub fn is_peer_saturated(&self) -> bool {
        self.0.saturation_time.lock().is_some_and(|time| time.elapsed() < SATURATION_MEMORY)
    }

    fn queue_request(&self, mut frame: Frame, request: &impl Method) -> (Arc<Connection>, u64) {
        let mut current_connection = self.0.connection.lock();
        if let Some(connection) = &*current_connection {
            match connection.state.add_call(frame, request) {
                Ok(call_id) => return (connection.clone(), call_id),
                Err(returned_frame) => frame = *returned_frame,
            }
        }
        let state = self.create_connection_state();
        let Ok(call_id) = state.add_call(frame, request) else {
            unreachable!("a connection cannot fail before it is started")
        };
        (current_connection.insert(self.start_connection(state)).clone(), call_id)
    }

    fn create_connection_state(&self) -> Arc<ConnectionState> {
        Arc::new(ConnectionState { saturation_time: self.0.saturation_time.clone(), ..ConnectionState::default() })
    }

    fn start_connection(&self, state: Arc<ConnectionState>) -> Arc<Connection> {
        let (guard, address, settings) = (TaskGuard(state.clone()), self.0.address.clone(), self.0.settings.clone());
        let _runtime_context = self.0.settings.executor.as_ref().map(|executor| executor.enter());
        let task = spawn_owned(async move {
            let Err(error) = guard.0.run(&address, &settings).await;
            tracing::debug!(%address, %error, "outgoing connection ended");
            guard.0.fail_calls(error);
        });
        Arc::new(Connection { state, _task: task })
    }
}

/// A request in progress. Dropping it abandons the request, which is then not sent if it is still queued.
#[must_use = "dropping the call abandons the request"]
pub struct Call<M> {
    /// The connection and the call ID, or the result of all further `receive_reply` calls.
    state: Result<(Arc<Connection>, u64), TransportError>,
    cancels_on_drop: bool,
    method: PhantomData<fn() -> M>,
}

impl<M: Method> Call<M> {
    /// Waits for the next reply, without a timeout. It is cancel-safe.
    ///
    /// After the final reply it returns [`TransportError::Abandoned`].
    pub async fn receive_reply(&mut self) -> Result<Reply<M::Response>, TransportError> {
        poll_fn(|context| self.poll_reply(context)).await
    }

    /// Like [`Self::receive_reply`], but it fails once `timeout` has passed since both this call and the last progress.
    ///
    /// See [`Channel::get_progress_time`].
    pub async fn receive_reply_while_advancing(
        &mut self,
        timeout: Duration,
    ) -> Result<Reply<M::Response>, TransportError> {
        let mut deadline = Instant::now() + timeout;
        loop {
            if let Ok(result) = tokio::time::timeout_at(deadline, self.receive_reply()).await {
                return result;
            }
            deadline = self.get_progress_time().map_or(deadline, |time| time + timeout);
            if deadline <= Instant::now() {
                return Err(TransportError::TimedOut);
            }
        }
    }

    /// Returns [`Channel::get_progress_time`] of this call's connection.
    pub fn get_progress_time(&self) -> Option<Instant> {
        self.state.as_ref().ok()?.0.state.table.lock().progress_time
    }

    /// Makes a drop before the reply tell the server. See [`crate::Router::enable_cancellation`].
    pub fn cancel_on_drop(&mut self) {
        self.cancels_on_drop = true;
    }

    /// Returns the next response, or `None` once `deadline` and the current result of `get_margin` have passed.
    pub(crate) async fn receive_reply_before(
        &mut self,
        deadline: Instant,
        get_margin: impl Fn() -> Duration,
    ) -> Option<Result<M::Response, TransportError>> {
        let mut extended_deadline = deadline;
        loop {
            if let Ok(reply) = tokio::time::timeout_at(extended_deadline, self.receive_reply()).await {
                return Some(reply.map(|reply| reply.response));
            }
            extended_deadline = deadline + get_margin();
            if extended_deadline <= Instant::now() {
                return None;
            }
        }
    }

    /// Waits for the first reply or failure frame, and returns it undecoded. The call must then be dropped.
    pub(crate) async fn receive_encoded_reply(&mut self) -> Result<(FrameKind, FeatureVersion, Bytes), TransportError> {
        let (connection, call_id) = self.state.as_ref().map_err(Clone::clone)?;
        let reply = poll_fn(|context| connection.state.poll_reply(*call_id, context)).await?;
        Ok((reply.kind, reply.version, reply.body))
    }

    /// Cancels the request if none of it has been sent, and returns whether it did. The call must then be dropped.
    pub fn withdraw_request(&mut self) -> bool {
        self.state.as_ref().is_ok_and(|(connection, call_id)| connection.state.remove_unsent_request(*call_id))
    }

    /// The polling form of [`Self::receive_reply`].
    pub fn poll_reply(&mut self, context: &mut Context<'_>) -> Poll<Result<Reply<M::Response>, TransportError>> {
        let (connection, call_id) = self.state.as_ref().map_err(Clone::clone)?;
        let reply = std::task::ready!(connection.state.poll_reply(*call_id, context))?;
        if reply.kind != FrameKind::Progress {
            self.state = Err(TransportError::Abandoned);
        }
        Poll::Ready(match reply.kind {
            FrameKind::Failure => Err(decode_body(&reply.body, reply.version)?),
            _ => Ok(Reply { response: decode_body(&reply.body, reply.version)?, payload: reply.payload }),
        })
    }
}

impl<M> Drop for Call<M> {
    fn drop(&mut self) {
        if let Ok((connection, call_id)) = &self.state {
            connection.state.abandon_call(*call_id, self.cancels_on_drop);
        }
    }
}

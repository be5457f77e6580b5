//! Grants the payloads of one connection's requests, and reports their arrival to the link's scheduler.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use epochfs_types::FeatureVersion;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::IncomingConnection;
use crate::MAX_PAYLOAD_BYTES;
use crate::frame::{Frame, FrameKind};
use crate::link::{Direction, FlowHandle, TrafficClass};
use crate::link_scheduler::{Bottleneck, Demand, FlowStatus, GRANT_LIFETIME, LinkScheduler, MIN_SCHEDULED_BYTES};
use crate::liveness::Activity;
use crate::socket::Socket;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Credit covers at least this many payloads, and doubles whenever half of it is used within [`CREDIT_GROWTH_TIME`].
const MIN_CREDIT_PAYLOAD_COUNT: u64 = 2;
const CREDIT_GROWTH_TIME: Duration = Duration::from_millis(100);
const MAX_CREDIT_BYTES: u64 = 32 << 20;

struct State<'a> {
    flow: FlowHandle<'a>,
    /// The input's byte count at the last check, and the bytes of the current payload that had not arrived then.
    payload: Option<(u64, u64)>,
    /// The time and the amount of the last credit.
    credit: Option<(Instant, u64)>,
}

pub(super) struct RequestGrants<'a> {
    connection: &'a IncomingConnection,
    input: &'a Activity,
    state: Mutex<State<'a>>,
    /// Wakes [`Self::run_checks`].
    signal: Arc<Notify>,
}

impl<'a> RequestGrants<'a> {
    pub fn new(direction: &'a Direction, connection: &'a IncomingConnection, input: &'a Activity) -> Self {
        let state = Mutex::new(State { flow: direction.create_flow(), payload: None, credit: None });
        Self { connection, input, state, signal: Arc::default() }
    }

    pub fn get_status(&self) -> FlowStatus {
        self.state.lock().flow.access_scheduler(|scheduler, flow_id, now| scheduler.get_status(flow_id, now))
    }

    /// Returns the last time at which the link has delivered bytes of this connection's class.
    pub fn get_delivery_time(&self) -> Option<Instant> {
        self.state.lock().flow.access_scheduler(|scheduler, _, _| scheduler.get_delivery_time())
    }

    /// Replaces the caller's grant and credit with `demand`. An empty one only returns them.
    pub fn handle_demand(&self, class: TrafficClass, mut demand: Demand) {
        demand.first_bytes = demand.first_bytes.min(MAX_PAYLOAD_BYTES as u64);
        let mut state = self.state.lock();
        state.flow.select_class(class);
        state.flow.access_scheduler(|scheduler, flow_id, now| {
            scheduler.reset_flow(flow_id, demand.first_bytes > 0, now);
            if demand.first_bytes > 0 {
                scheduler.add_demand(flow_id, demand, &self.signal, now);
            }
        });
    }

    /// Records the header of a request with a payload of `length` bytes.
    pub fn start_payload(&self, class: TrafficClass, length: usize) {
        if length < MIN_SCHEDULED_BYTES {
            return;
        }
        let mut state = self.state.lock();
        state.flow.select_class(class);
        state.flow.access_scheduler(|scheduler, flow_id, now| scheduler.start_payload(flow_id, length as u64, now));
        state.payload = Some((self.input.get_byte_count(), length as u64));
        self.connection.scheduled_input_bytes.fetch_add(length as u64, Relaxed);
        self.signal.notify_one();
    }

    /// Records the end of that request, and gives credit for the next ones if the link has room.
    pub fn finish_payload(&self, length: usize) {
        let mut state = self.state.lock();
        let Some((_, remaining_bytes)) = state.payload.take() else { return };
        let status = state.flow.access_scheduler(|scheduler, flow_id, now| {
            scheduler.record_progress(flow_id, remaining_bytes, Bottleneck::Network, now);
            scheduler.get_status(flow_id, now)
        });
        let (age, last_bytes) = state.credit.map_or((Duration::MAX, 0), |(time, bytes)| (time.elapsed(), bytes));
        let has_enough = status.credit_bytes > (last_bytes / 2).max(length as u64) && age < GRANT_LIFETIME / 2;
        if has_enough || self.connection.version < FeatureVersion::V5 {
            return;
        }
        let target_bytes = if age < CREDIT_GROWTH_TIME { 2 * last_bytes } else { last_bytes / 2 };
        let target_bytes = target_bytes.min(MAX_CREDIT_BYTES).max(MIN_CREDIT_PAYLOAD_COUNT * length as u64);
        let credit_bytes = state.flow.access_scheduler(|scheduler, flow_id, now| {
            let is_renewed = scheduler.renew_credit(flow_id, (length as u64, target_bytes), now);
            is_renewed.then(|| self.send_grant(scheduler, flow_id, 0, now))
        });
        state.credit = credit_bytes.map(|bytes| (Instant::now(), bytes)).or(state.credit);
    }

    /// Tells the caller the total of the scheduled bytes that it may have sent. Returns the part that is credit.
    fn send_grant(&self, scheduler: &LinkScheduler, flow_id: u64, arriving_bytes: u64, now: Instant) -> u64 {
        let FlowStatus { granted_bytes, credit_bytes, .. } = scheduler.get_status(flow_id, now);
        let unused_bytes = granted_bytes.saturating_sub(arriving_bytes) + credit_bytes;
        let limit_bytes = self.connection.scheduled_input_bytes.load(Relaxed) + unused_bytes;
        self.connection.outbox.push(Frame::create_control(FrameKind::Grant, limit_bytes));
        credit_bytes
    }

    /// Sends the scheduler's answers, and keeps it informed while the connection has a grant or credit.
    pub async fn run_checks(&self, socket: &Socket) -> Infallible {
        loop {
            match self.check_flow(socket) {
                Some(delay) => _ = timeout(delay, self.signal.notified()).await,
                None => self.signal.notified().await,
            }
        }
    }

    /// Returns the time until the next check, if one is needed.
    fn check_flow(&self, socket: &Socket) -> Option<Duration> {
        let State { flow, payload, credit } = &mut *self.state.lock();
        let (delivered_bytes, arriving_bytes) = payload.as_mut().map_or((0, 0), |(byte_count, remaining_bytes)| {
            let previous_count = std::mem::replace(byte_count, self.input.get_byte_count());
            let delivered_bytes = (*byte_count - previous_count).min(*remaining_bytes);
            *remaining_bytes -= delivered_bytes;
            (delivered_bytes, *remaining_bytes)
        });
        let status = flow.access_scheduler(|scheduler, flow_id, now| scheduler.get_status(flow_id, now));
        // In a long queue of the network, the acknowledgement of the grant waits too.
        let is_acknowledged = || socket.access_stream(|stream| stream.get_send_queue()).unacknowledged_bytes == 0;
        let bottleneck = match payload {
            _ if self.connection.is_input_held(self.input) => Bottleneck::Receiver,
            None if status.silence_time >= CHECK_INTERVAL && is_acknowledged() => Bottleneck::Sender,
            _ => Bottleneck::Network,
        };
        flow.access_scheduler(|scheduler, flow_id, now| {
            if credit.take_if(|(time, _)| now >= *time + GRANT_LIFETIME).is_some() {
                scheduler.renew_credit(flow_id, (0, 0), now);
            }
            scheduler.record_progress(flow_id, delivered_bytes, bottleneck, now);
            if scheduler.take_answer(flow_id, now).is_some() {
                self.send_grant(scheduler, flow_id, arriving_bytes, now);
            }
            let status = scheduler.get_status(flow_id, now);
            if payload.is_none() && status.is_abandoned() {
                scheduler.reset_flow(flow_id, true, now);
            }
            let check_delay =
                (status.granted_bytes > 0).then(|| CHECK_INTERVAL.max(status.silence_time / 4).min(MAX_CHECK_INTERVAL));
            check_delay.or(credit.map(|(time, _)| time + GRANT_LIFETIME - now))
        })
    }
}

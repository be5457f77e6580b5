//! Lets the large replies of one connection wait for the link's scheduler. The server is their sender, so a grant
//! needs no message, and it ends when the peer's kernel has acknowledged the payload.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use epochfs_protocol::Role;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::IncomingConnection;
use crate::frame::Frame;
use crate::link::{Direction, FlowHandle, TrafficClass};
use crate::link_scheduler::{Bottleneck, Demand, FlowStatus};
use crate::liveness::Activity;
use crate::socket::Socket;

/// The kernel signals no acknowledgement, so it is asked at an interval that doubles between these.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(1);
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(16);
const STALLED_CHECK_INTERVAL: Duration = Duration::from_millis(100);

struct State<'a> {
    flow: FlowHandle<'a>,
    /// The output's bytes that the scheduler need not be told of any more.
    delivered_bytes: u64,
}

pub(super) struct ReplyGrants<'a> {
    connection: &'a IncomingConnection,
    output: &'a Activity,
    role: Role,
    state: Mutex<State<'a>>,
    /// Wakes [`Self::run_checks`].
    grant_taken: Notify,
}

impl<'a> ReplyGrants<'a> {
    pub fn new(direction: &'a Direction, connection: &'a IncomingConnection, output: &'a Activity, role: Role) -> Self {
        let state = Mutex::new(State { flow: direction.create_flow(), delivered_bytes: 0 });
        Self { connection, output, role, state, grant_taken: Notify::new() }
    }

    /// Returns the last time at which the link has delivered bytes of this connection's class.
    pub fn get_delivery_time(&self) -> Option<Instant> {
        self.state.lock().flow.access_scheduler(|scheduler, _, _| scheduler.get_delivery_time())
    }

    /// Returns the next large reply if it has a grant. Otherwise the outbox is signalled when that may have changed.
    pub fn take_granted_reply(&self) -> Option<Frame> {
        let (outbox, State { flow, delivered_bytes }) = (&self.connection.outbox, &mut *self.state.lock());
        let status = flow.access_scheduler(|scheduler, flow_id, now| scheduler.get_status(flow_id, now));
        let Some(length) = outbox.get_scheduled_length() else {
            if status.is_waiting || status.has_answer {
                // The reply was cancelled.
                flow.access_scheduler(|scheduler, flow_id, now| scheduler.reset_flow(flow_id, false, now));
            }
            return None;
        };
        if status.granted_bytes == 0 && !status.is_waiting {
            flow.select_class(TrafficClass::new(self.role, self.connection.has_priority_replies.load(Relaxed)));
        }
        let (granted_bytes, is_only_grant) = flow.access_scheduler(|scheduler, flow_id, now| {
            let mut answer_bytes = scheduler.take_answer(flow_id, now);
            if answer_bytes == Some(0) || (answer_bytes.is_none() && !status.is_waiting && !status.is_stalled()) {
                let demand = Demand { first_bytes: length, total_bytes: length };
                scheduler.add_demand(flow_id, demand, outbox.get_signal(), now);
                answer_bytes = scheduler.take_answer(flow_id, now);
            }
            answer_bytes.map(|bytes| (bytes, scheduler.get_status(flow_id, now).granted_bytes <= bytes))
        })?;
        if is_only_grant {
            *delivered_bytes = self.output.get_byte_count();
        }
        self.grant_taken.notify_one();
        let frame = outbox.pop_scheduled();
        let length = frame.as_ref().map_or(0, |frame| frame.header.get_payload_length() as u64);
        if length < granted_bytes {
            // The grant was that of a cancelled reply.
            flow.access_scheduler(|scheduler, flow_id, now| {
                scheduler.reduce_grant(flow_id, granted_bytes - length, now)
            });
        }
        frame
    }

    /// Keeps the scheduler informed while replies are in transit.
    pub async fn run_checks(&self, socket: &Socket) -> Infallible {
        loop {
            self.grant_taken.notified().await;
            let mut interval = MIN_CHECK_INTERVAL;
            loop {
                sleep(interval).await;
                interval = match self.check_delivery(socket) {
                    status if status.granted_bytes == 0 => break,
                    status if status.is_stalled() => STALLED_CHECK_INTERVAL,
                    _ => MAX_CHECK_INTERVAL.min(2 * interval),
                };
            }
        }
    }

    fn check_delivery(&self, socket: &Socket) -> FlowStatus {
        let State { flow, delivered_bytes } = &mut *self.state.lock();
        let queue = socket.access_stream(|stream| stream.get_send_queue());
        let new_bytes = self.output.get_byte_count().saturating_sub(queue.unacknowledged_bytes + *delivered_bytes);
        *delivered_bytes += new_bytes;
        // The peer's window is closed, so nothing of this connection is on the link.
        let is_held = new_bytes == 0 && queue.unacknowledged_bytes == queue.unsent_bytes;
        let bottleneck = if is_held { Bottleneck::Receiver } else { Bottleneck::Network };
        let (was_stalled, status) = flow.access_scheduler(|scheduler, flow_id, now| {
            let was_stalled = scheduler.get_status(flow_id, now).is_stalled();
            scheduler.record_progress(flow_id, new_bytes, bottleneck, now);
            (was_stalled, scheduler.get_status(flow_id, now))
        });
        if was_stalled && !status.is_stalled() {
            self.connection.outbox.get_signal().notify_one();
        }
        status
    }
}

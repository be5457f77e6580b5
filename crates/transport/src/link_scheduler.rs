//! Decides which connections may use one direction of a server's link, so that queues stay in the senders.
//!
//! Connections take turns, and the bytes in transit do not depend on their number. A grant reserves no memory, and no
//! payload is refused for the lack of one. See `journal/design/link-grants.md`.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::link_window::LinkWindow;

/// Shorter payloads need no grant. Both sides must have the same value.
pub(crate) const MIN_SCHEDULED_BYTES: usize = 32 << 10;
/// Time for which a sender may use a grant or credit.
pub(crate) const GRANT_LIFETIME: Duration = Duration::from_secs(2);
/// While others wait, a turn covers these bytes or one payload.
const TURN_BYTES: u64 = 128 << 10;
/// A sender that has not begun after this time is short of processor time, and its share of the link is unused.
const START_TIMEOUT: Duration = Duration::from_millis(50);
/// The same for a transfer that is in the network, while the link is underused. On a full link, each loss would
/// otherwise admit another transfer. It exceeds `WATERMARK_TIMEOUT` and TCP's shortest retransmission timeout.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(500);
/// After this silence a grant counts toward no limit. On a link that delivers nothing else, the second timeout applies.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(4);
const IDLE_EXPIRY_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for a payload that its receiver does not read, which is then not on the link.
const HOLD_TIMEOUT: Duration = Duration::from_millis(250);
/// A transfer that takes this long, while others wait, shows that the link is saturated.
const MIN_SATURATED_TRANSFER_TIME: Duration = Duration::from_millis(100);

/// Identifies a connection.
pub(crate) type FlowId = u64;

/// The payloads that wait in one sender.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Demand {
    pub first_bytes: u64,
    /// Includes the first payload.
    pub total_bytes: u64,
}

/// What a granted payload waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Bottleneck {
    Network,
    /// Its kernel has the grant, and no byte has followed.
    Sender,
    /// It does not read the payload.
    Receiver,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Active,
    /// It counts toward the commitment limit, and not toward the window.
    Silent,
    Expired,
}

/// One connection that waits, or has a grant or credit.
struct Flow {
    /// Bytes that are granted and not delivered.
    granted_bytes: u64,
    /// Bytes that the sender may send without asking.
    credit_bytes: u64,
    stage: Stage,
    /// The time at which the current payload began to arrive.
    first_byte_time: Option<Instant>,
    start_time: Instant,
    progress_time: Instant,
    /// Its key in the queue. It remains while the flow is asked to repeat its demand.
    position: Option<u64>,
    /// The result of its last demand, until it is taken. 0 asks for a repetition.
    answer_bytes: Option<u64>,
}

/// The sums over all flows.
#[derive(Default)]
struct Load {
    active_count: u64,
    active_bytes: u64,
    committed_count: u64,
    committed_bytes: u64,
}

impl Load {
    fn from_flow(flow: &Flow) -> Self {
        let count_bytes = |last_stage| if flow.stage <= last_stage { flow.granted_bytes } else { 0 };
        let (active_bytes, unexpired_bytes) = (count_bytes(Stage::Active), count_bytes(Stage::Silent));
        Self {
            active_count: active_bytes.min(1),
            active_bytes,
            committed_count: unexpired_bytes.min(1),
            committed_bytes: unexpired_bytes + flow.credit_bytes,
        }
    }

    fn replace_part(&mut self, old: &Self, new: &Self) {
        self.active_count = self.active_count + new.active_count - old.active_count;
        self.active_bytes = self.active_bytes + new.active_bytes - old.active_bytes;
        self.committed_count = self.committed_count + new.committed_count - old.committed_count;
        self.committed_bytes = self.committed_bytes + new.committed_bytes - old.committed_bytes;
    }
}

struct Waiter {
    flow_id: FlowId,
    demand: Demand,
    /// Is signalled when the flow has an answer.
    signal: Arc<Notify>,
}

/// What a connection needs to know about its flow.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FlowStatus {
    pub granted_bytes: u64,
    pub credit_bytes: u64,
    pub is_waiting: bool,
    pub has_answer: bool,
    /// The time for which it has had a grant and delivered nothing.
    pub silence_time: Duration,
}

impl FlowStatus {
    pub fn is_stalled(&self) -> bool {
        self.silence_time >= SILENCE_TIMEOUT
    }

    /// Returns whether the grant has expired, and the sender has had time to use it.
    pub fn is_abandoned(&self) -> bool {
        self.silence_time >= EXPIRY_TIMEOUT + GRANT_LIFETIME
    }
}

pub(crate) struct LinkScheduler {
    window: LinkWindow,
    flows: FxHashMap<FlowId, Flow>,
    load: Load,
    queue: BTreeMap<u64, Waiter>,
    next_position: u64,
    delivery_time: Option<Instant>,
    saturation_time: Option<Instant>,
    confirmation_time: Option<Instant>,
}

impl LinkScheduler {
    pub fn new(now: Instant) -> Self {
        let (flows, load, queue, next_position, delivery_time, saturation_time, confirmation_time) = Default::default();
        let window = LinkWindow::new(now);
        Self { window, flows, load, queue, next_position, delivery_time, saturation_time, confirmation_time }
    }

    /// Returns the last time at which a granted byte arrived.
    pub fn get_delivery_time(&self) -> Option<Instant> {
        self.delivery_time
    }

    /// Returns the last time at which a payload waited for the transfers of others.
    pub fn get_saturation_time(&self) -> Option<Instant> {
        self.saturation_time
    }

    pub fn get_status(&self, flow_id: FlowId, now: Instant) -> FlowStatus {
        self.flows.get(&flow_id).map_or_else(FlowStatus::default, |flow| FlowStatus {
            granted_bytes: flow.granted_bytes,
            credit_bytes: flow.credit_bytes,
            is_waiting: flow.position.is_some(),
            has_answer: flow.answer_bytes.is_some(),
            silence_time: if flow.granted_bytes > 0 { now - flow.progress_time } else { Duration::ZERO },
        })
    }

    /// Applies `update`, and keeps the sums and the set of flows current.
    fn update_flow<T>(&mut self, flow_id: FlowId, now: Instant, update: impl FnOnce(&mut Flow) -> T) -> T {
        let flow = self.flows.entry(flow_id).or_insert(Flow {
            granted_bytes: 0,
            credit_bytes: 0,
            stage: Stage::Active,
            first_byte_time: None,
            start_time: now,
            progress_time: now,
            position: None,
            answer_bytes: None,
        });
        let old_load = Load::from_flow(flow);
        let result = update(flow);
        self.load.replace_part(&old_load, &Load::from_flow(flow));
        if flow.granted_bytes + flow.credit_bytes == 0 && flow.position.is_none() && flow.answer_bytes.is_none() {
            self.flows.remove(&flow_id);
        }
        result
    }

    /// Queues `demand`, in place of the flow's earlier one. [`Self::take_answer`] may have the result at once.
    pub fn add_demand(&mut self, flow_id: FlowId, demand: Demand, signal: &Arc<Notify>, now: Instant) {
        self.window.record_delivery(0, !self.queue.is_empty(), now);
        self.next_position += 1;
        let new_position = self.next_position;
        let position = self.update_flow(flow_id, now, |flow| *flow.position.get_or_insert(new_position));
        self.queue.insert(position, Waiter { flow_id, demand, signal: signal.clone() });
        self.issue_grants(now);
    }

    /// Returns the bytes that were granted for the flow's demand. After 0, the demand must be added again.
    pub fn take_answer(&mut self, flow_id: FlowId, now: Instant) -> Option<u64> {
        self.flows.get(&flow_id)?.answer_bytes?;
        self.update_flow(flow_id, now, |flow| flow.answer_bytes.take())
    }

    /// Drops the flow's grant and credit. Unless `keeps_position`, it also leaves the queue.
    pub fn reset_flow(&mut self, flow_id: FlowId, keeps_position: bool, now: Instant) {
        let position = self.update_flow(flow_id, now, |flow| {
            (flow.granted_bytes, flow.credit_bytes, flow.answer_bytes) = (0, 0, None);
            flow.position.take_if(|_| !keeps_position)
        });
        position.and_then(|position| self.queue.remove(&position));
        self.issue_grants(now);
    }

    /// Takes back `unused_bytes` of the flow's grant.
    pub fn reduce_grant(&mut self, flow_id: FlowId, unused_bytes: u64, now: Instant) {
        self.update_flow(flow_id, now, |flow| flow.granted_bytes = flow.granted_bytes.saturating_sub(unused_bytes));
        self.issue_grants(now);
    }

    /// Records that a payload of `length` bytes has begun to arrive, with a grant, with credit, or with neither.
    pub fn start_payload(&mut self, flow_id: FlowId, length: u64, now: Instant) {
        let position = self.update_flow(flow_id, now, |flow| {
            if flow.granted_bytes == 0 {
                flow.start_time = now;
            }
            flow.credit_bytes = flow.credit_bytes.saturating_sub(length.saturating_sub(flow.granted_bytes));
            flow.granted_bytes = flow.granted_bytes.max(length);
            (flow.stage, flow.first_byte_time, flow.progress_time) = (Stage::Active, Some(now), now);
            flow.position.take()
        });
        position.and_then(|position| self.queue.remove(&position));
    }

    /// Records the bytes that the flow has delivered since the last call, which may be none. It must be called
    /// regularly while the flow has a grant.
    pub fn record_progress(&mut self, flow_id: FlowId, delivered_bytes: u64, bottleneck: Bottleneck, now: Instant) {
        let has_backlog = !self.queue.is_empty();
        self.window.record_delivery(delivered_bytes, has_backlog, now);
        let is_link_idle = self.delivery_time.is_none_or(|time| now - time >= SILENCE_TIMEOUT);
        let is_link_underused = is_link_idle || self.window.is_underused();
        let mut transfer = None;
        let (is_slow, was_never_used) = self.update_flow(flow_id, now, |flow| {
            if bottleneck == Bottleneck::Receiver {
                (flow.start_time, flow.first_byte_time) = (now, flow.first_byte_time.and(Some(now)));
            }
            if delivered_bytes > 0 {
                flow.granted_bytes = flow.granted_bytes.saturating_sub(delivered_bytes);
                (flow.stage, flow.progress_time) = (Stage::Active, now);
                transfer = Some((now - *flow.first_byte_time.get_or_insert(now), flow.granted_bytes == 0));
                return (now - flow.start_time >= MIN_SATURATED_TRANSFER_TIME, false);
            }
            let (old_stage, silence_time) = (flow.stage, now - flow.progress_time);
            let expiry_timeout = match (bottleneck, is_link_idle) {
                (Bottleneck::Receiver, _) => HOLD_TIMEOUT,
                (_, true) => IDLE_EXPIRY_TIMEOUT,
                (_, false) => EXPIRY_TIMEOUT,
            };
            let is_silent = match bottleneck {
                Bottleneck::Sender => silence_time >= START_TIMEOUT,
                _ => is_link_underused && silence_time >= SILENCE_TIMEOUT,
            };
            if silence_time >= expiry_timeout {
                flow.stage = Stage::Expired;
            } else if is_silent {
                flow.stage = flow.stage.max(Stage::Silent);
            }
            (
                false,
                flow.granted_bytes > 0
                    && flow.first_byte_time.is_none()
                    && old_stage < flow.stage
                    && flow.stage == Stage::Expired,
            )
        });
        if let Some((duration, is_finished)) = transfer {
            self.window.record_transfer(duration, is_finished);
            self.delivery_time = Some(now);
        }
        if is_slow && has_backlog {
            self.saturation_time = Some(now);
        }
        if was_never_used {
            self.request_confirmations(now);
        }
        self.issue_grants(now);
    }

    /// Makes all waiters repeat their demands. Senders freeze together, and each would hold a grant until its expiry.
    fn request_confirmations(&mut self, now: Instant) {
        if self.confirmation_time.is_some_and(|time| now - time < EXPIRY_TIMEOUT) {
            return;
        }
        self.confirmation_time = Some(now);
        for waiter in std::mem::take(&mut self.queue).into_values() {
            self.update_flow(waiter.flow_id, now, |flow| flow.answer_bytes = Some(0));
            waiter.signal.notify_one();
        }
    }

    /// Raises the flow's credit toward `target_bytes`, unless others wait or that would give it less than `min_bytes`.
    /// Returns whether it has done so. A `target_bytes` of 0 ends the credit.
    pub fn renew_credit(&mut self, flow_id: FlowId, (min_bytes, target_bytes): (u64, u64), now: Instant) -> bool {
        let free_bytes = (self.window.get_commitment_limit_bytes() / 2).saturating_sub(self.load.committed_bytes);
        let has_backlog = !self.queue.is_empty();
        self.update_flow(flow_id, now, |flow| {
            let credit_bytes = target_bytes.min(flow.credit_bytes + free_bytes);
            let is_renewed = target_bytes == 0 || (!has_backlog && credit_bytes >= min_bytes);
            if is_renewed {
                flow.credit_bytes = credit_bytes;
            }
            is_renewed
        })
    }

    fn issue_grants(&mut self, now: Instant) {
        let (window_bytes, limit_bytes) = (self.window.get_window_bytes(), self.window.get_commitment_limit_bytes());
        while let Some(entry) = self.queue.first_entry() {
            let (Waiter { flow_id, demand, .. }, load) = (entry.get(), &self.load);
            // One connection cannot congest a link, because TCP limits it.
            let own_load = Load::from_flow(&self.flows[flow_id]);
            let fits_window = load.active_count - own_load.active_count < self.window.get_min_flow_count()
                || load.active_bytes + demand.first_bytes <= window_bytes;
            let fits_limit = load.committed_count - own_load.committed_count < self.window.get_min_committed_count()
                || load.committed_bytes + demand.first_bytes <= limit_bytes;
            if !fits_window || !fits_limit {
                return;
            }
            let Waiter { flow_id, demand, signal } = entry.remove();
            let spare_bytes =
                if self.queue.is_empty() { window_bytes.saturating_sub(load.active_bytes) / 2 } else { 0 };
            let granted_bytes = demand.total_bytes.min(TURN_BYTES.max(spare_bytes)).max(demand.first_bytes);
            self.update_flow(flow_id, now, |flow| {
                if flow.granted_bytes == 0 {
                    (flow.stage, flow.first_byte_time, flow.start_time, flow.progress_time) =
                        (Stage::Active, None, now, now);
                }
                flow.granted_bytes += granted_bytes;
                (flow.position, flow.answer_bytes) = (None, Some(granted_bytes));
            });
            signal.notify_one();
        }
    }
}

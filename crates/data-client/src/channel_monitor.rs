//! Finds the connection that is far slower than the client's others, and moves its requests to a new one.
//!
//! After packet losses, TCP can stay at a small fraction of the available rate. See `journal/design/slow-connections.md`.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use epochfs_protocol::relay::Relayable;
use epochfs_protocol::storage::Refusal;
use epochfs_runtime::record_coverage;
use epochfs_transport::Payload;
use epochfs_types::ServerId;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use crate::StorageClient;
use crate::channel_state::{ChannelState, RequestStage};
use crate::client::Destination;
use crate::error::Failure;
use crate::link::LinkCall;
use crate::link_monitor::LinkMonitor;
use crate::load::{ChannelKind, ChannelReservation, ServerLoad};
use crate::overload::PoolWaits;
use crate::retry_budget::RetryBudget;
use crate::routing::Routing;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The interval while requests wait on a retired connection.
const TRIAL_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A check that runs later than this retires nothing, because the tasks that read the replies are late too.
const MAX_CHECK_DELAY: Duration = Duration::from_millis(50);
/// A connection is retired if the median of the other channels of its kind is this many times as fast.
const MAX_RATE_RATIO: u64 = 3;
/// Channels without a request for this long do not count toward the median.
const USAGE_MEMORY: Duration = Duration::from_secs(10);
/// A client retires at most one connection of each kind in a time that doubles between these, until that has helped.
const MIN_RETIREMENT_INTERVAL: Duration = Duration::from_millis(200);
const MAX_RETIREMENT_INTERVAL: Duration = Duration::from_millis(3200);
/// What a new connection takes from the retry budget, for its handshake and its slow start.
const CONNECTION_COST_BYTES: u64 = 256 << 10;
/// While a client waits only for retired connections and gets no reply, each check lets trials repeat these further bytes, without a limit.
const STALLED_CREDIT_BYTES: u64 = 128 << 10;
/// Time without the reply to a read, after which later reads use a new connection.
const SLOW_READ_TIME: Duration = Duration::from_secs(2);

/// The channels of one client.
pub(crate) struct ChannelMonitor {
    pub routing: Arc<Routing>,
    links: Arc<LinkMonitor>,
    pub retry_budget: Mutex<RetryBudget>,
    pub pool_waits: Mutex<PoolWaits>,
    loads: Mutex<BTreeMap<ServerId, Arc<ServerLoad>>>,
    /// Is signalled when a channel may have begun to need checks. An idle client has no timer.
    backlog_grew: Notify,
    /// Payload bytes since the last check.
    answered_bytes: AtomicU64,
    last_read_retirement_time: Mutex<Option<Instant>>,
}

type Loads = [(ServerId, Arc<ServerLoad>)];

impl ChannelMonitor {
    pub fn new(routing: Arc<Routing>, links: Arc<LinkMonitor>) -> Self {
        let (pool_waits, loads, backlog_grew, answered_bytes, last_read_retirement_time) = Default::default();
        let retry_budget = Mutex::new(RetryBudget::new(Instant::now()));
        Self {
            routing,
            links,
            retry_budget,
            pool_waits,
            loads,
            backlog_grew,
            answered_bytes,
            last_read_retirement_time,
        }
    }

    pub fn get_load(&self, server_id: ServerId) -> Arc<ServerLoad> {
        self.loads.lock().entry(server_id).or_default().clone()
    }

    pub fn list_loads(&self) -> Vec<(ServerId, Arc<ServerLoad>)> {
        Vec::from_iter(self.loads.lock().clone())
    }

    pub async fn run_checks(self: Arc<Self>) {
        let mut kinds =
            [ChannelKind::Write, ChannelKind::Put].map(|kind| (kind, Instant::now(), MIN_RETIREMENT_INTERVAL));
        let mut stalled_bytes = 0;
        loop {
            let mut loads = self.list_loads();
            if !loads.iter().any(|(_, load)| load.needs_checks()) {
                self.backlog_grew.notified().await;
            }
            let has_retired_request = loads.iter().any(|(_, load)| load.has_retired_request());
            let check_time = Instant::now() + if has_retired_request { TRIAL_CHECK_INTERVAL } else { CHECK_INTERVAL };
            sleep_until(check_time).await;
            let is_client_busy = check_time.elapsed() > MAX_CHECK_DELAY;
            // A relay's connection carries the requests for several servers.
            loads.retain(|(server_id, _)| self.links.get_link(*server_id).get_relay_id().is_none());
            let answered_bytes = self.answered_bytes.swap(0, Relaxed);
            self.retry_budget.lock().record_answer(answered_bytes);
            let is_stalled = answered_bytes == 0 && !loads.iter().any(|(_, load)| load.has_current_payload());
            stalled_bytes = if is_stalled { stalled_bytes + STALLED_CREDIT_BYTES } else { 0 };
            let now = Instant::now();
            for (kind, next_retirement_time, interval) in &mut kinds {
                let has_helped = has_retired_request && self.repeat_requests(&loads, *kind, &mut stalled_bytes, now);
                if has_helped || now >= *next_retirement_time + MAX_RETIREMENT_INTERVAL {
                    *interval = MIN_RETIREMENT_INTERVAL;
                }
                if !is_client_busy
                    && let Some((server_id, channel_index)) = self.find_slow_channel(&loads, *kind, now)
                    && now >= *next_retirement_time
                {
                    self.retire_connection(server_id, channel_index, now);
                    *next_retirement_time = now + *interval;
                    *interval = MAX_RETIREMENT_INTERVAL.min(2 * *interval);
                }
            }
        }
    }

    /// Runs beside a read, and retires its connection if the reply is late. No read is repeated.
    ///
    /// The server may be merely busy, so a client retires at most one such connection in [`SLOW_READ_TIME`].
    pub async fn monitor_read(&self, server_id: ServerId, reservation: &ChannelReservation) -> Infallible {
        loop {
            sleep(SLOW_READ_TIME).await;
            let (mut last_time, now) = (self.last_read_retirement_time.lock(), Instant::now());
            if last_time.is_none_or(|time| now >= time + SLOW_READ_TIME)
                && reservation.is_in_current_backlog()
                && !self.routing.is_channel_queued(server_id, reservation.channel_index)
                && self.links.get_link(server_id).get_relay_id().is_none()
                && self.try_bypass_server((server_id, ChannelKind::Read), CONNECTION_COST_BYTES)
            {
                self.retire_connection(server_id, reservation.channel_index, now);
                *last_time = Some(now);
            }
        }
    }

    /// Returns the slowest channel that may be retired, if it is far slower than the others of `kind` without a queue.
    fn find_slow_channel(&self, loads: &Loads, kind: ChannelKind, now: Instant) -> Option<(ServerId, u8)> {
        let sample_channel = |state: &mut ChannelState| {
            state.was_used(USAGE_MEMORY, now).then(|| (state.sample_rate(now), state.may_retire(now)))
        };
        let mut samples = Vec::new();
        for (server_id, load) in loads {
            let create_sample =
                |channel_index| Some((load.update_channel(channel_index, sample_channel)?, *server_id, channel_index));
            samples.extend(kind.get_channels().filter_map(create_sample));
        }
        samples.sort_unstable();
        let index = samples.iter().position(|&((rate, may_retire), server_id, channel_index)| {
            may_retire && (rate == u64::MAX || !self.routing.is_channel_queued(server_id, channel_index))
        })?;
        let ((rate, _), server_id, channel_index) = samples.remove(index);
        let median_rate = samples.get(samples.len() / 2).map_or(u64::MAX, |((rate, _), ..)| *rate);
        (rate < median_rate / MAX_RATE_RATIO).then_some((server_id, channel_index))
    }

    fn retire_connection(&self, server_id: ServerId, channel_index: u8, now: Instant) {
        record_coverage("channel: connection retired");
        tracing::debug!(%server_id, channel_index, "replacing a slow connection");
        self.routing.statistics.lock().replaced_connection_count += 1;
        let channel = self.routing.find_channel(server_id, channel_index);
        self.get_load(server_id).update_channel(channel_index, |state| {
            channel.inspect(|channel| channel.retire_connection());
            state.retire_connection(now);
        });
    }

    /// Returns whether a retired connection was overtaken. Trials take `stalled_bytes` once the budget is spent.
    fn repeat_requests(&self, loads: &Loads, kind: ChannelKind, stalled_bytes: &mut u64, now: Instant) -> bool {
        let (mut is_overtaken, budget) = (false, &mut *self.retry_budget.lock());
        let mut update_channel = |state: &mut ChannelState| {
            if state.repeat_overtaken_requests(now) {
                record_coverage("channel: connection overtaken");
                (*budget, *stalled_bytes, is_overtaken) = (RetryBudget::new(now), 0, true);
            } else {
                let available_bytes = budget.get_available_bytes(now);
                let trial_bytes = state.start_trial(available_bytes + *stalled_bytes);
                budget.try_spend(trial_bytes.min(available_bytes), now);
                *stalled_bytes -= trial_bytes.saturating_sub(available_bytes);
            }
        };
        for (_, load) in loads {
            kind.get_channels().for_each(|channel_index| load.update_channel(channel_index, &mut update_channel));
        }
        is_overtaken
    }
}

impl StorageClient {
    /// Sends a request on a channel of `kind`, and returns its first response. The caller holds the channel's window.
    ///
    /// If the connection is retired before the request has left the client, it is built again and sent on the new one.
    pub(crate) async fn send_on_channel<T, M: Relayable<Response = Result<T, Refusal>>>(
        &self,
        (server_id, kind): (ServerId, ChannelKind),
        payload: Payload,
        build_request: impl Fn(Destination<'_>) -> Result<M, Failure>,
    ) -> Result<(T, LinkCall<M>), Failure> {
        let (monitor, load, payload_bytes) = (&self.shared.channels, self.get_load(server_id), payload.len() as u64);
        let _relay_window = self.shared.links.get_link(server_id).acquire_relay_window(payload_bytes).await;
        // During a trial, the call on the retired connection. A request has at most one trial.
        let mut original_call = None;
        loop {
            let mut reservation = load.reserve_channel(kind, payload_bytes);
            if load.needs_checks() {
                monitor.backlog_grew.notify_one();
            }
            let mut call = {
                let destination = Destination { map: &self.shared.routing.get_map(), server_id };
                self.start_call(destination, reservation.channel_index, &build_request(destination)?, payload.clone())?
            };
            let mut stage = RequestStage::Current;
            while stage == RequestStage::Current || !call.withdraw_request() {
                if stage == RequestStage::Overtaken {
                    return Err(Failure::SlowConnection);
                } else if stage == RequestStage::Trial && original_call.is_none() {
                    record_coverage("channel: trial started");
                    self.update_statistics(|statistics| statistics.resent_bytes += payload_bytes);
                    original_call = Some(call);
                    break;
                }
                let original_reply = original_call.as_mut().map(|call| Box::pin(self.receive_queued_reply(call)));
                tokio::select! {
                    biased;
                    result = self.receive_queued_reply(&mut call) => {
                        reservation.is_answered = !matches!(result, Err(Failure::Transport(_)));
                        // A saturated server reports a queue on each new connection, also if no large packet reaches it.
                        if !reservation.is_answered && payload_bytes > 0 && self.shared.routing.is_saturated(server_id) {
                            self.shared.links.get_link(server_id).record_lost_payload();
                        }
                        let response = result?.response;
                        monitor.answered_bytes.fetch_add(payload_bytes, Relaxed);
                        return Ok((response, call));
                    }
                    Some(result) = OptionFuture::from(original_reply) => {
                        return Ok((result?.response, original_call.expect("it has replied")));
                    }
                    next_stage = reservation.wait_for_next_stage(stage) => stage = next_stage,
                }
            }
        }
    }
}

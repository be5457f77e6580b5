//! The bytes that a client has in flight to each server, and their distribution over connections.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::Instant;

use crate::channel_state::{ChannelState, MIN_BACKLOG_BYTES, RequestStage};
use crate::payload_window::PayloadWindow;

/// Upper limit of the connections to one server that carry writes.
const WRITE_CHANNEL_COUNT: u8 = 4;
pub(crate) const CHANNEL_COUNT: usize = WRITE_CHANNEL_COUNT as usize + 2;
/// A further connection is used only while the earlier ones have this much in flight, so light clients need one.
const CHANNEL_SPILL_BYTES: u64 = 4 << 20;
/// Upper limit of the unacknowledged payload bytes to one server. An epoch change wastes at most these.
const WRITE_WINDOW_BYTES: u32 = 32 << 20;
/// Upper limit of the bytes of the fragments that one holder has not confirmed.
const PUT_WINDOW_BYTES: u32 = 16 << 20;
/// Upper limit of the truncation records that one primary has in flight. Each costs it a task and two calls.
const TRUNCATION_WINDOW_RECORD_COUNT: usize = 1024;
/// A server that is receiving backfill counts as this much more loaded, so only heavy readers still use it.
const BACKFILL_LOAD_BYTES: u64 = 1 << 20;
/// Time after which a reader tries such a server again.
const BACKFILL_MEMORY: Duration = Duration::from_secs(10);
/// Time for which readers decode instead of asking a holder that was silent.
const SLOW_HOLDER_MEMORY: Duration = Duration::from_secs(2);

/// What a channel carries.
#[derive(Clone, Copy)]
pub(crate) enum ChannelKind {
    /// Replicated writes, commits and renewals.
    Write,
    /// A read on another channel would wait until the server has received the payloads before it.
    Read,
    /// Fragments, behind which commits must not wait.
    Put,
}

impl ChannelKind {
    pub fn get_channels(self) -> Range<u8> {
        match self {
            Self::Write => 0..WRITE_CHANNEL_COUNT,
            Self::Read => WRITE_CHANNEL_COUNT..WRITE_CHANNEL_COUNT + 1,
            Self::Put => WRITE_CHANNEL_COUNT + 1..WRITE_CHANNEL_COUNT + 2,
        }
    }
}

/// The requests in flight to one server.
pub(crate) struct ServerLoad {
    channels: Mutex<[ChannelState; CHANNEL_COUNT]>,
    /// Publishes [`ChannelState::get_repeated_indexes`].
    repeated_indexes: watch::Sender<[Range<u64>; CHANNEL_COUNT]>,
    put_window: PayloadWindow,
    /// The bytes of the unconfirmed puts, including those that wait for the window.
    put_backlog_bytes: AtomicU64,
    /// Whether its last fragment read was answered, and when that became known.
    last_fragment_read: Mutex<Option<(bool, Instant)>>,
    write_window: PayloadWindow,
    truncation_window: Arc<Semaphore>,
    /// The time of its last reply, if that showed backfill.
    backfill_time: Mutex<Option<Instant>>,
}

/// Counts a request toward its server's load until it is dropped.
pub(crate) struct ChannelReservation {
    load: Arc<ServerLoad>,
    pub channel_index: u8,
    request_index: u64,
    pub is_answered: bool,
}

/// Counts a put toward its holder's backlog until it is dropped.
pub(crate) struct PendingPut {
    load: Arc<ServerLoad>,
    byte_count: u64,
}

impl Drop for PendingPut {
    fn drop(&mut self) {
        self.load.put_backlog_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

impl Default for ServerLoad {
    fn default() -> Self {
        Self {
            channels: Mutex::new(std::array::from_fn(|_| ChannelState::new(Instant::now()))),
            repeated_indexes: watch::Sender::default(),
            put_window: PayloadWindow::new(PUT_WINDOW_BYTES),
            put_backlog_bytes: AtomicU64::new(0),
            last_fragment_read: Mutex::default(),
            write_window: PayloadWindow::new(WRITE_WINDOW_BYTES),
            truncation_window: Arc::new(Semaphore::new(TRUNCATION_WINDOW_RECORD_COUNT)),
            backfill_time: Mutex::default(),
        }
    }
}

impl ServerLoad {
    /// Returns the bytes that a read would compete with.
    pub fn estimate_load_bytes(&self) -> u64 {
        let is_backfilling = self.backfill_time.lock().is_some_and(|time| time.elapsed() < BACKFILL_MEMORY);
        self.channels.lock().iter().map(ChannelState::get_backlog_bytes).sum::<u64>()
            + u64::from(is_backfilling) * BACKFILL_LOAD_BYTES
    }

    pub fn record_backfill_state(&self, is_backfilling: bool) {
        *self.backfill_time.lock() = is_backfilling.then(Instant::now);
    }

    pub fn record_fragment_reply(&self) {
        *self.last_fragment_read.lock() = Some((true, Instant::now()));
    }

    /// Marks the server as a slow holder, unless it has returned any fragment since `start_time`.
    pub fn record_unanswered_read(&self, start_time: Instant) {
        let mut last_read = self.last_fragment_read.lock();
        if last_read.is_none_or(|(_, time)| time <= start_time) {
            *last_read = Some((false, Instant::now()));
        }
    }

    pub fn is_slow_holder(&self) -> bool {
        self.last_fragment_read
            .lock()
            .is_some_and(|(is_answered, time)| !is_answered && time.elapsed() < SLOW_HOLDER_MEMORY)
    }

    pub fn get_put_backlog_bytes(&self) -> u64 {
        self.put_backlog_bytes.load(Relaxed)
    }

    pub fn add_pending_put(self: Arc<Self>, byte_count: u64) -> PendingPut {
        self.put_backlog_bytes.fetch_add(byte_count, Relaxed);
        PendingPut { load: self, byte_count }
    }

    /// Returns the time since which puts have waited without any reply.
    pub fn get_put_silence_start_time(&self) -> Option<Instant> {
        self.channels.lock()[usize::from(ChannelKind::Put.get_channels().start)].get_silence_start_time()
    }

    /// Returns the longest wait of the present and the recently answered requests of `kind`, if there are any.
    pub fn get_wait(&self, kind: ChannelKind, now: Instant) -> Option<Duration> {
        self.channels.lock()[usize::from(kind.get_channels().start)].get_wait(now)
    }

    /// Returns the wait of the oldest unanswered request of `kind`.
    pub fn get_present_wait(&self, kind: ChannelKind, now: Instant) -> Option<Duration> {
        self.channels.lock()[usize::from(kind.get_channels().start)].get_present_wait(now)
    }

    /// Returns the window of puts, or for any other `kind` that of writes.
    pub fn get_window(&self, kind: ChannelKind) -> &PayloadWindow {
        if matches!(kind, ChannelKind::Put) { &self.put_window } else { &self.write_window }
    }

    /// Waits, in call order, until a truncation in `group_count` groups fits in the window.
    pub async fn acquire_truncation_window(&self, group_count: usize) -> OwnedSemaphorePermit {
        self.truncation_window.clone().acquire_many_owned(group_count as u32).await.expect("the window is never closed")
    }

    /// Chooses the connection for a request that transfers `byte_count` bytes.
    pub fn reserve_channel(self: &Arc<Self>, kind: ChannelKind, byte_count: u64) -> ChannelReservation {
        let mut channels = self.channels.lock();
        let get_rank = |channel_index: &u8| {
            channels[usize::from(*channel_index)].get_current_backlog_bytes() / CHANNEL_SPILL_BYTES
        };
        let channel_index = kind.get_channels().min_by_key(get_rank).expect("every kind has a channel");
        let request_index = channels[usize::from(channel_index)].add_request(byte_count, Instant::now());
        ChannelReservation { load: self.clone(), channel_index, request_index, is_answered: false }
    }

    /// Returns whether a channel of writes or puts needs the checks of `channel_monitor`.
    pub fn needs_checks(&self) -> bool {
        self.has_payload_channel(ChannelState::needs_checks)
    }

    /// Returns whether a write or put waits on a retired connection.
    pub fn has_retired_request(&self) -> bool {
        self.has_payload_channel(ChannelState::has_retired_request)
    }

    fn has_payload_channel(&self, predicate: impl Fn(&ChannelState) -> bool) -> bool {
        let channels = self.channels.lock();
        ChannelKind::Write
            .get_channels()
            .chain(ChannelKind::Put.get_channels())
            .any(|channel_index| predicate(&channels[usize::from(channel_index)]))
    }

    /// Returns whether a payload waits on a connection that is not retired.
    pub fn has_current_payload(&self) -> bool {
        self.has_payload_channel(|state| state.get_current_backlog_bytes() > 0)
    }

    /// Applies `update`, and wakes the requests that it has moved.
    pub fn update_channel<T>(&self, channel_index: u8, update: impl FnOnce(&mut ChannelState) -> T) -> T {
        let state = &mut self.channels.lock()[usize::from(channel_index)];
        let old_indexes = state.get_repeated_indexes();
        let result = update(state);
        if state.get_repeated_indexes() != old_indexes {
            self.repeated_indexes
                .send_modify(|indexes| indexes[usize::from(channel_index)] = state.get_repeated_indexes());
        }
        result
    }
}

impl ChannelReservation {
    /// Returns whether the request is on the channel's current connection, and that has at least [`MIN_BACKLOG_BYTES`].
    pub fn is_in_current_backlog(&self) -> bool {
        let state = &self.load.channels.lock()[usize::from(self.channel_index)];
        self.request_index >= state.get_repeated_indexes().end && state.get_current_backlog_bytes() >= MIN_BACKLOG_BYTES
    }

    /// Waits until the request has a later stage than `stage`, and returns it.
    pub async fn wait_for_next_stage(&self, stage: RequestStage) -> RequestStage {
        let get_stage = |indexes: &[Range<u64>; CHANNEL_COUNT]| {
            RequestStage::from_index(self.request_index, &indexes[usize::from(self.channel_index)])
        };
        let mut receiver = self.load.repeated_indexes.subscribe();
        get_stage(&receiver.wait_for(|indexes| get_stage(indexes) > stage).await.expect("self keeps the sender"))
    }
}

impl Drop for ChannelReservation {
    fn drop(&mut self) {
        self.load.channels.lock()[usize::from(self.channel_index)].remove_request(
            self.request_index,
            self.is_answered,
            Instant::now(),
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn second_channel_is_used_only_under_load() {
        let load = Arc::new(ServerLoad::default());
        let reservations: Vec<_> =
            (0..3).map(|_| load.reserve_channel(ChannelKind::Write, CHANNEL_SPILL_BYTES / 2)).collect();
        assert_eq!(Vec::from_iter(reservations.iter().map(|reservation| reservation.channel_index)), [0, 0, 1]);
        assert_eq!(load.reserve_channel(ChannelKind::Read, 1).channel_index, WRITE_CHANNEL_COUNT);
        drop(reservations);
        assert_eq!((load.estimate_load_bytes(), load.reserve_channel(ChannelKind::Write, 1).channel_index), (0, 0));
    }
}

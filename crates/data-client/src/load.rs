//! The bytes that a client has in flight to each server, and their distribution over connections.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// Upper limit of the connections to one server that carry writes.
const LANE_COUNT: usize = 4;
/// A read on a lane of writes would wait until the server has received the payloads before it.
const READ_LANE: usize = LANE_COUNT;
/// Puts have their own lane, so that commits do not wait behind them.
const PUT_LANE: usize = LANE_COUNT + 1;
/// A further connection is used only while the earlier ones have this much in flight, so light clients need one.
const LANE_SPILL_BYTES: u64 = 4 << 20;
/// Upper limit of the unacknowledged payload bytes to one server. An epoch change wastes at most these.
const WRITE_WINDOW_BYTES: usize = 32 << 20;
/// Upper limit of the bytes of the fragments that one holder has not confirmed.
const PUT_WINDOW_BYTES: usize = 16 << 20;
/// Upper limit of the truncation records that one primary has in flight. Each costs it a task and two calls.
const TRUNCATION_WINDOW_RECORD_COUNT: usize = 1024;
/// A server that is receiving backfill counts as this much more loaded, so only heavy readers still use it.
const BACKFILL_LOAD_BYTES: u64 = 1 << 20;
/// Time after which a reader tries such a server again.
const BACKFILL_MEMORY: Duration = Duration::from_secs(10);
/// Time for which readers decode instead of asking a holder that was silent.
const SLOW_HOLDER_MEMORY: Duration = Duration::from_secs(2);

/// The requests in flight to one server.
pub(crate) struct ServerLoad {
    lane_bytes: Mutex<[u64; LANE_COUNT + 2]>,
    put_window: Arc<Semaphore>,
    /// The time of the last reply to a put, or of the first put after an idle time.
    put_progress_time: Mutex<Option<Instant>>,
    /// Whether its last fragment read was answered, and when that became known.
    last_fragment_read: Mutex<Option<(bool, Instant)>>,
    write_window: Arc<Semaphore>,
    truncation_window: Arc<Semaphore>,
    /// The time of its last reply, if that showed backfill.
    backfill_time: Mutex<Option<Instant>>,
}

/// Counts a request toward its server's load until it is dropped.
pub(crate) struct LaneReservation {
    load: Arc<ServerLoad>,
    pub lane: u8,
    byte_count: u64,
}

impl Default for ServerLoad {
    fn default() -> Self {
        Self {
            lane_bytes: Mutex::default(),
            put_window: Arc::new(Semaphore::new(PUT_WINDOW_BYTES)),
            put_progress_time: Mutex::default(),
            last_fragment_read: Mutex::default(),
            write_window: Arc::new(Semaphore::new(WRITE_WINDOW_BYTES)),
            truncation_window: Arc::new(Semaphore::new(TRUNCATION_WINDOW_RECORD_COUNT)),
            backfill_time: Mutex::default(),
        }
    }
}

impl ServerLoad {
    /// Returns the bytes that a read would compete with.
    pub fn estimate_load_bytes(&self) -> u64 {
        let is_backfilling = self.backfill_time.lock().is_some_and(|time| time.elapsed() < BACKFILL_MEMORY);
        self.lane_bytes.lock().iter().sum::<u64>() + u64::from(is_backfilling) * BACKFILL_LOAD_BYTES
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

    pub fn record_put_reply(&self) {
        *self.put_progress_time.lock() = Some(Instant::now());
    }

    /// Returns the time since which puts have waited without any reply.
    pub fn get_put_silence_start_time(&self) -> Option<Instant> {
        let has_puts = self.lane_bytes.lock()[PUT_LANE] > 0;
        self.put_progress_time.lock().filter(|_| has_puts)
    }

    /// Waits, in call order, until a fragment of `byte_count` bytes fits in the window.
    pub async fn acquire_put_window(&self, byte_count: u64) -> OwnedSemaphorePermit {
        self.put_window.clone().acquire_many_owned(byte_count as u32).await.expect("the window is never closed")
    }

    /// Returns the connection for a put of `byte_count` bytes.
    pub fn reserve_put_lane(self: &Arc<Self>, byte_count: u64) -> LaneReservation {
        if self.get_put_silence_start_time().is_none() {
            self.record_put_reply();
        }
        self.reserve_chosen_lane(byte_count, |_| PUT_LANE)
    }

    /// Waits, in call order, until a payload of `byte_count` bytes fits in the window.
    pub async fn acquire_write_window(&self, byte_count: u64) -> OwnedSemaphorePermit {
        self.write_window.clone().acquire_many_owned(byte_count as u32).await.expect("the window is never closed")
    }

    /// Waits, in call order, until a truncation in `group_count` groups fits in the window.
    pub async fn acquire_truncation_window(&self, group_count: usize) -> OwnedSemaphorePermit {
        self.truncation_window.clone().acquire_many_owned(group_count as u32).await.expect("the window is never closed")
    }

    /// Chooses the connection for a write of `byte_count` bytes.
    pub fn reserve_lane(self: &Arc<Self>, byte_count: u64) -> LaneReservation {
        self.reserve_chosen_lane(byte_count, |lane_bytes| {
            (0..LANE_COUNT).min_by_key(|lane| lane_bytes[*lane] / LANE_SPILL_BYTES).unwrap_or(0)
        })
    }

    /// Returns the connection for a read of `byte_count` bytes.
    pub fn reserve_read_lane(self: &Arc<Self>, byte_count: u64) -> LaneReservation {
        self.reserve_chosen_lane(byte_count, |_| READ_LANE)
    }

    fn reserve_chosen_lane(
        self: &Arc<Self>,
        byte_count: u64,
        choose_lane: impl FnOnce(&[u64]) -> usize,
    ) -> LaneReservation {
        let mut lane_bytes = self.lane_bytes.lock();
        let lane = choose_lane(&*lane_bytes);
        lane_bytes[lane] += byte_count;
        LaneReservation { load: self.clone(), lane: lane as u8, byte_count }
    }
}

impl Drop for LaneReservation {
    fn drop(&mut self) {
        self.load.lane_bytes.lock()[usize::from(self.lane)] -= self.byte_count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn second_lane_is_used_only_under_load() {
        let load = Arc::new(ServerLoad::default());
        let reservations: Vec<_> = (0..3).map(|_| load.reserve_lane(LANE_SPILL_BYTES / 2)).collect();
        assert_eq!(Vec::from_iter(reservations.iter().map(|reservation| reservation.lane)), [0, 0, 1]);
        assert_eq!(usize::from(load.reserve_read_lane(1).lane), READ_LANE);
        drop(reservations);
        assert_eq!((load.estimate_load_bytes(), load.reserve_lane(1).lane), (0, 0));
    }
}

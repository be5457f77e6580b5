//! The memory of a client's unsaved writes, and the decisions to send them that depend on all files.

use std::sync::Arc;
use std::time::Duration;

use epochfs_types::MAX_EXTENT_BYTES;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

use crate::wait_meter::WaitMeter;

/// The share of the write buffer that each write takes besides its data, which limits the number of tiny writes.
pub(crate) const WRITE_OVERHEAD_BYTES: u64 = 512;
/// Time between the checks of a [`FlushTimer`].
pub(crate) const FLUSH_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// With less than this in flight, the client does not keep the servers busy.
const PIPELINE_BYTES: u64 = 8 << 20;
/// A file *streams* if its writes between two checks take this share of the buffer.
const MIN_STREAMING_BYTES: u64 = 16 << 10;
/// Number of checks for which a stream may pause on a busy client, whose writers compete for processors.
const MAX_PAUSED_CHECK_COUNT: u32 = 10;
/// Number of checks after which a stream's writes are sent in any case.
const MAX_CHECK_COUNT: u32 = 300;
/// Time between the checks of a stream that waits for its turn.
const BACKLOG_CHECK_INTERVAL: Duration = Duration::from_millis(4);

/// How urgently buffered writes must be sent. Waiting yields larger requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Pressure {
    None,
    /// Much is buffered, and little is in flight.
    Low,
    /// Two fifths of the buffer hold unsent writes.
    Medium,
    /// Three fifths do.
    High,
    /// The next write might not fit even if all requests in flight finish.
    Critical,
}

/// Invariant: unsent writes leave room for the largest segment of a write, which is a quarter of the capacity.
pub(crate) struct WriteBudget {
    capacity_bytes: u64,
    /// Unsaved writes hold one permit for each byte.
    unsaved_permits: Arc<Semaphore>,
    /// Unsent writes hold these too.
    unsent_permits: Arc<Semaphore>,
    /// One for each sequential writer that can fill a whole request without causing [`Pressure::Medium`].
    turns: Arc<Semaphore>,
    /// Only its holder waits for a turn.
    turn_queue: Mutex<()>,
    /// The calls that wait for the storage servers.
    pub waits: WaitMeter,
}

/// A share of the write buffer that counts as unsent.
pub(crate) struct UnsentShare {
    unsent_permit: OwnedSemaphorePermit,
    permit: OwnedSemaphorePermit,
}

impl WriteBudget {
    pub fn new(capacity_bytes: u64) -> Self {
        let permit_count = (capacity_bytes as usize).min(Semaphore::MAX_PERMITS);
        let [unsaved_permits, unsent_permits] = [(); 2].map(|()| Arc::new(Semaphore::new(permit_count)));
        let turns = Arc::new(Semaphore::new((permit_count / 5 * 2 / MAX_EXTENT_BYTES as usize).max(1)));
        Self {
            capacity_bytes: permit_count as u64,
            unsaved_permits,
            unsent_permits,
            turns,
            turn_queue: Mutex::new(()),
            waits: WaitMeter::default(),
        }
    }

    pub fn get_unsaved_bytes(&self) -> u64 {
        self.capacity_bytes - self.unsaved_permits.available_permits() as u64
    }

    /// Waits, in call order, for the share that a write of `length` bytes needs.
    pub async fn reserve_share(&self, length: u64) -> OwnedSemaphorePermit {
        let byte_count = (length + WRITE_OVERHEAD_BYTES) as u32;
        if let Ok(permit) = self.unsaved_permits.clone().try_acquire_many_owned(byte_count) {
            return permit;
        }
        let _wait = self.waits.begin_wait();
        self.unsaved_permits.clone().acquire_many_owned(byte_count).await.expect("the budget is never closed")
    }

    fn get_unsent_bytes(&self) -> u64 {
        self.capacity_bytes - self.unsent_permits.available_permits() as u64
    }

    /// Waits, in call order, until a sequential writer may start its next request, which ends the returned turn.
    ///
    /// With too many writers at once, the buffer has room only for short requests. The wait ends without a turn as soon
    /// as the servers could lack work. See `journal/design/many-writers.md`.
    pub async fn wait_for_turn(&self) -> Option<OwnedSemaphorePermit> {
        let _wait = self.waits.begin_wait();
        let _queue_guard = self.turn_queue.lock().await;
        while self.get_unsaved_bytes() >= self.get_unsent_bytes() + self.capacity_bytes / 8 {
            if let Ok(turn) = tokio::time::timeout(BACKLOG_CHECK_INTERVAL, self.turns.clone().acquire_owned()).await {
                return turn.ok();
            }
        }
        self.turns.clone().try_acquire_owned().ok()
    }

    pub fn mark_unsent(&self, permit: OwnedSemaphorePermit) -> UnsentShare {
        let unsent_permit = self.unsent_permits.clone().try_acquire_many_owned(permit.num_permits() as u32);
        UnsentShare { unsent_permit: unsent_permit.expect("every unsent byte is also unsaved"), permit }
    }

    pub fn get_pressure(&self) -> Pressure {
        let unsent_bytes = self.get_unsent_bytes();
        if unsent_bytes > self.capacity_bytes / 3 * 2 {
            Pressure::Critical
        } else if unsent_bytes > self.capacity_bytes / 5 * 3 {
            Pressure::High
        } else if unsent_bytes > self.capacity_bytes / 5 * 2 {
            Pressure::Medium
        } else if unsent_bytes > PIPELINE_BYTES && self.get_unsaved_bytes() < unsent_bytes + PIPELINE_BYTES {
            Pressure::Low
        } else {
            Pressure::None
        }
    }
}

impl UnsentShare {
    pub fn get_byte_count(&self) -> u64 {
        self.permit.num_permits() as u64
    }

    pub fn merge_share(&mut self, other: Self) {
        self.unsent_permit.merge(other.unsent_permit);
        self.permit.merge(other.permit);
    }

    /// Removes `byte_count` bytes, or all that remain.
    pub fn split_share(&mut self, byte_count: u64) -> Self {
        let count = self.permit.num_permits().min(byte_count as usize);
        let [unsent_permit, permit] = [&mut self.unsent_permit, &mut self.permit]
            .map(|permit| permit.split(count).expect("both have at least count permits"));
        Self { unsent_permit, permit }
    }

    pub fn mark_sent(self) -> OwnedSemaphorePermit {
        self.permit
    }
}

/// Decides when a file's buffered writes are sent although they do not fill a request.
#[derive(Default)]
pub(crate) struct FlushTimer {
    /// The shares of the writes since the last check.
    recent_bytes: u64,
    remaining_pause_count: u32,
    check_count: u32,
}

impl FlushTimer {
    pub fn record_write(&mut self, length: u64) {
        self.recent_bytes += length + WRITE_OVERHEAD_BYTES;
    }

    /// Returns whether to send the writes. It must be called every [`FLUSH_CHECK_INTERVAL`].
    pub fn check_expiry(&mut self, budget: &WriteBudget, is_awaiting_turn: bool) -> bool {
        let unsaved_bytes = budget.get_unsaved_bytes();
        if std::mem::take(&mut self.recent_bytes) >= MIN_STREAMING_BYTES {
            self.remaining_pause_count = MAX_PAUSED_CHECK_COUNT;
        } else if unsaved_bytes < PIPELINE_BYTES {
            self.remaining_pause_count = 0;
        } else if unsaved_bytes < budget.capacity_bytes && !is_awaiting_turn {
            // With a full buffer, the stream is waiting and has not paused.
            self.remaining_pause_count = self.remaining_pause_count.saturating_sub(1);
        }
        self.check_count += 1;
        self.remaining_pause_count == 0 || self.check_count == MAX_CHECK_COUNT
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Returns the check at which the timer expires, if `length` bytes are written before each of the first ones.
    fn find_expiry(length: u64, write_count: u32, unsaved_bytes: u64) -> u32 {
        let (budget, mut timer) = (WriteBudget::new(256 << 20), FlushTimer::default());
        let _permit = budget.reserve_share(unsaved_bytes - WRITE_OVERHEAD_BYTES).now_or_never().unwrap();
        let has_expired = |check_count: &u32| {
            if *check_count <= write_count {
                timer.record_write(length);
            }
            timer.check_expiry(&budget, false)
        };
        (1..).find(has_expired).unwrap()
    }

    #[tokio::test]
    async fn writer_waits_for_a_turn_only_while_the_servers_have_work() {
        let budget = WriteBudget::new(20 << 20);
        let sent_permit = budget.reserve_share(10 << 20).await;
        let [first_turn, _second_turn] = [(); 2].map(|()| budget.wait_for_turn().now_or_never().unwrap().unwrap());
        assert!(tokio::time::timeout(3 * BACKLOG_CHECK_INTERVAL, budget.wait_for_turn()).await.is_err());
        drop(first_turn);
        let _third_turn = budget.wait_for_turn().await.unwrap();
        let (turn, ()) = tokio::join!(biased; budget.wait_for_turn(), async { drop(sent_permit) });
        assert!(turn.is_none());
    }

    #[test]
    fn only_a_stream_defers_the_timer() {
        assert_eq!(find_expiry(100, u32::MAX, 256 << 20), 1);
        assert_eq!(find_expiry(65_536, 5, 1 << 20), 6);
        assert_eq!(find_expiry(65_536, 5, 64 << 20), 5 + MAX_PAUSED_CHECK_COUNT);
        assert_eq!(find_expiry(65_536, 5, 256 << 20), MAX_CHECK_COUNT);
    }
}

//! A limit on the bytes in flight that keeps a disk busy, and its queue short.
//!
//! By Little's law, an operation that entered behind `n` bytes and took `latency` shows that `n * target / latency`
//! bytes can be in flight within the target latency. The window follows that estimate, so it needs no tuning for the
//! speed of the disk. `journal/design/migration-pacing.md` has the measurements.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::write::fair_queue::{FairQueue, Origin, WaiterKey};

/// An operation is overdue after this multiple of the target latency, or of the mean one if that is higher.
const OVERDUE_FACTOR: u32 = 3;
/// The mean latency moves by this part of its difference from each sample.
const SMOOTHING_DIVISOR: u32 = 8;
/// After this time without an operation, the window starts from zero. Its size was measured under another load.
const RESTART_TIME: Duration = Duration::from_millis(500);

/// Limit on the credit that accumulates while no operation waits.
const MAX_CREDIT_BYTES: i64 = 64 << 10;

/// An operation in flight.
struct Operation {
    bytes: u64,
    /// The bytes in flight at its start, including its own.
    queued_bytes: u64,
    start_time: Instant,
}

#[derive(Default)]
struct State {
    size_bytes: f64,
    used_bytes: u64,
    /// The operations in flight, by their number.
    operations: BTreeMap<u64, Operation>,
    start_count: u64,
    /// The latency without a queue.
    min_latency: Duration,
    mean_latency: Duration,
    last_end_time: Option<Instant>,
    queue: FairQueue,
    /// While it is positive, an operation enters a full window, and its bytes are subtracted.
    credit_bytes: i64,
}

impl State {
    fn get_overdue_time(&self, max_queue_delay: Duration) -> Duration {
        OVERDUE_FACTOR * self.mean_latency.max(self.min_latency.min(self.mean_latency) + max_queue_delay)
    }

    fn remove_operation(&mut self, number: u64) -> Option<Operation> {
        let operation = self.operations.remove(&number)?;
        self.used_bytes -= operation.bytes;
        self.queue.wake_next_waiter();
        Some(operation)
    }

    /// Without a `disk_time`, the latency is the operation's whole duration.
    fn finish_operation(&mut self, number: u64, disk_time: Option<Duration>, max_queue_delay: Duration) {
        let Some(Operation { bytes, queued_bytes, start_time }) = self.remove_operation(number) else { return };
        let latency = disk_time.unwrap_or(*self.last_end_time.insert(Instant::now()) - start_time);
        self.min_latency = self.min_latency.min(latency);
        self.mean_latency = (self.mean_latency * (SMOOTHING_DIVISOR - 1) + latency) / SMOOTHING_DIVISOR;
        let target = self.min_latency + max_queue_delay;
        let estimate = queued_bytes as f64 * target.div_duration_f64(latency.max(Duration::from_micros(1)));
        if latency <= target {
            // At most doubles in one round trip, and only as far as it is used.
            let max_size_bytes = (self.size_bytes + bytes as f64).min(2.0 * queued_bytes as f64);
            self.size_bytes = self.size_bytes.max(estimate.min(max_size_bytes));
        } else if estimate < self.size_bytes {
            // The operations of one round trip share one step.
            self.size_bytes -= (self.size_bytes - estimate) * bytes as f64 / queued_bytes.max(1) as f64;
        }
    }
}

/// Admits operations in the order of a [`FairQueue`]. Clones share their state.
#[derive(Clone)]
pub struct Window {
    /// This many operations may be in flight whatever their size.
    min_operation_count: usize,
    state: Arc<Mutex<State>>,
}

struct Waiter<'a> {
    window: &'a Window,
    key: WaiterKey,
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let state = &mut *self.window.state.lock();
        state.queue.cancel_waiter(self.key);
        state.queue.wake_next_waiter();
    }
}

/// One operation in flight. Dropping it without [`WindowPermit::finish`] leaves the window's size unchanged.
pub struct WindowPermit {
    state: Arc<Mutex<State>>,
    number: u64,
}

impl Window {
    /// `min_latency` is that of an operation without a queue, or else `Duration::MAX`. A quicker operation replaces it.
    pub fn new(min_operation_count: usize, min_latency: Duration) -> Self {
        let state = State { min_latency, ..State::default() };
        Self { min_operation_count, state: Arc::new(Mutex::new(state)) }
    }

    /// It calls `get_origin` only if the operation has to wait.
    pub async fn acquire_permit(&self, bytes: u64, get_origin: impl FnOnce() -> Origin) -> WindowPermit {
        if let Some(permit) = self.try_acquire_permit(bytes, None) {
            return permit;
        }
        let (signal, origin) = (Arc::new(Notify::new()), get_origin());
        let waiter = Waiter { window: self, key: self.state.lock().queue.add_waiter(bytes, origin, signal.clone()) };
        loop {
            if let Some(permit) = self.try_acquire_permit(bytes, Some(&waiter)) {
                return permit;
            }
            signal.notified().await;
        }
    }

    fn try_acquire_permit(&self, bytes: u64, waiter: Option<&Waiter>) -> Option<WindowPermit> {
        let state = &mut *self.state.lock();
        let is_full = state.operations.len() >= self.min_operation_count && state.used_bytes as f64 >= state.size_bytes;
        if (is_full && state.credit_bytes <= 0) || state.queue.get_next_key() != waiter.map(|waiter| waiter.key) {
            return None;
        }
        state.credit_bytes -= bytes as i64 * i64::from(is_full);
        state.queue.admit_next_waiter();
        Some(self.add_operation(state, bytes))
    }

    /// Admits `bytes` of operations even if the window is full.
    pub fn add_credit(&self, bytes: u64) {
        let state = &mut *self.state.lock();
        state.credit_bytes = (state.credit_bytes + bytes as i64).min(MAX_CREDIT_BYTES);
        state.queue.wake_next_waiter();
    }

    /// Counts an operation that cannot wait, even if the window is full.
    pub fn force_permit(&self, bytes: u64) -> WindowPermit {
        self.add_operation(&mut self.state.lock(), bytes)
    }

    fn add_operation(&self, state: &mut State, bytes: u64) -> WindowPermit {
        let start_time = Instant::now();
        if state.operations.is_empty() && state.last_end_time.is_some_and(|time| start_time - time > RESTART_TIME) {
            state.size_bytes = 0.0;
        }
        let (number, queued_bytes) = (state.start_count, state.used_bytes + bytes);
        (state.used_bytes, state.start_count) = (queued_bytes, number + 1);
        state.operations.insert(number, Operation { bytes, queued_bytes, start_time });
        WindowPermit { state: self.state.clone(), number }
    }

    pub fn get_virtual_time(&self) -> u64 {
        self.state.lock().queue.get_virtual_time()
    }

    pub fn count_waiting_sessions(&self) -> usize {
        self.state.lock().queue.count_sessions()
    }

    pub fn get_min_latency(&self) -> Duration {
        self.state.lock().min_latency
    }

    /// Returns the age at which an operation has taken much longer than the others.
    pub fn get_overdue_time(&self, max_queue_delay: Duration) -> Duration {
        self.state.lock().get_overdue_time(max_queue_delay)
    }

    /// Finishes the operations that started before `time`, so that they no longer hold up the waiting ones.
    pub fn finish_older_operations(&self, time: Instant, max_queue_delay: Duration) {
        let state = &mut *self.state.lock();
        while let Some((number, _)) = state.operations.first_key_value().filter(|(_, first)| first.start_time <= time) {
            state.finish_operation(*number, None, max_queue_delay);
        }
    }
}

impl WindowPermit {
    /// Ends the operation, and adjusts the window so that operations wait about `max_queue_delay` for each other.
    pub fn finish(self, max_queue_delay: Duration) {
        self.state.lock().finish_operation(self.number, None, max_queue_delay);
    }

    /// Like [`Self::finish`], but only `disk_time` counts as the operation's latency.
    ///
    /// A server that lacks CPU time would otherwise shrink the window, and smaller batches need even more of it.
    pub fn finish_with_disk_time(self, disk_time: Duration, max_queue_delay: Duration) {
        self.state.lock().finish_operation(self.number, Some(disk_time), max_queue_delay);
    }
}

impl Drop for WindowPermit {
    fn drop(&mut self) {
        self.state.lock().remove_operation(self.number);
    }
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};

    use super::*;

    const OPERATION_BYTES: u64 = 100_000;

    /// Returns the time of 4,000 operations on a disk that serves them in order, and the last one's latency.
    async fn run_operations(initial_bytes: u64, transfer_time: Duration, sync_time: Duration) -> (Duration, Duration) {
        let (window, start_time) = (Window::new(1, Duration::MAX), Instant::now());
        window.state.lock().size_bytes = initial_bytes as f64;
        let queue_end_time = Mutex::new(start_time);
        let run_operation = async |_| {
            let permit = window.acquire_permit(OPERATION_BYTES, Origin::default).await;
            let operation_start_time = Instant::now();
            let end_time = (*queue_end_time.lock()).max(Instant::now()) + transfer_time;
            *queue_end_time.lock() = end_time;
            tokio::time::sleep_until(end_time + sync_time).await;
            let latency = operation_start_time.elapsed();
            permit.finish(Duration::from_millis(20));
            latency
        };
        let latencies: Vec<_> = stream::iter(0..4000).map(&run_operation).buffered(1000).collect().await;
        (start_time.elapsed(), latencies[3999])
    }

    #[tokio::test(start_paused = true)]
    async fn window_stays_small_under_a_light_load_and_restarts_after_a_pause() {
        let window = Window::new(1, Duration::MAX);
        for _ in 0..100 {
            window.acquire_permit(OPERATION_BYTES, Origin::default).await.finish(Duration::from_millis(20));
        }
        assert_eq!(window.state.lock().size_bytes, 2.0 * OPERATION_BYTES as f64);
        tokio::time::sleep(2 * RESTART_TIME).await;
        let _permit = window.acquire_permit(OPERATION_BYTES, Origin::default).await;
        assert!(window.try_acquire_permit(OPERATION_BYTES, None).is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn stuck_operation_leaves_the_window_and_a_later_one_stays() {
        let (window, start_time) = (Window::new(2, Duration::ZERO), Instant::now());
        let stuck_permit = window.acquire_permit(OPERATION_BYTES, Origin::default).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        let _later_permit = window.acquire_permit(OPERATION_BYTES, Origin::default).await;
        assert!(window.try_acquire_permit(OPERATION_BYTES, None).is_none());
        window.finish_older_operations(start_time, Duration::from_millis(20));
        let _next_permit = window.try_acquire_permit(OPERATION_BYTES, None).unwrap();
        drop(stuck_permit);
        assert_eq!(window.state.lock().used_bytes, 2 * OPERATION_BYTES);
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_time_at_the_disk_shrinks_the_window() {
        let (window, max_queue_delay) = (Window::new(1, Duration::ZERO), Duration::from_millis(20));
        let initial_bytes = 10.0 * OPERATION_BYTES as f64;
        window.state.lock().size_bytes = initial_bytes;
        for (disk_time, should_shrink) in [(max_queue_delay / 2, false), (max_queue_delay * 2, true)] {
            let permit = window.force_permit(OPERATION_BYTES);
            tokio::time::sleep(max_queue_delay * 10).await;
            permit.finish_with_disk_time(disk_time, max_queue_delay);
            assert_eq!(window.state.lock().size_bytes < initial_bytes, should_shrink, "disk_time {disk_time:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn window_fills_the_disk_and_bounds_its_queue_from_any_initial_size() {
        for (initial_bytes, sync_milliseconds) in [(0, 1), (0, 30), (50_000_000, 1), (50_000_000, 30)] {
            let (transfer_time, sync_time) = (Duration::from_millis(2), Duration::from_millis(sync_milliseconds));
            let (total_time, latency) = run_operations(initial_bytes, transfer_time, sync_time).await;
            assert!(total_time < transfer_time * 4200, "simulated time {total_time:?} from {initial_bytes} bytes");
            assert!(latency < sync_time + Duration::from_millis(30), "simulated latency {latency:?}");
        }
    }
}

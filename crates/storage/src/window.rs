//! A limit on the bytes in flight that keeps a disk busy, and its queue short.
//!
//! By Little's law, an operation that entered behind `n` bytes and took `latency` shows that `n * target / latency`
//! bytes can be in flight within the target latency. The window follows that estimate, so it needs no tuning for the
//! speed of the disk. `journal/migration-pacing.md` has the measurements.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochfs_runtime::get_random_u64;
use epochfs_types::Epoch;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// An operation is overdue after this multiple of the target latency, or of the mean one if that is higher.
const OVERDUE_FACTOR: u32 = 3;
/// The mean latency moves by this part of its difference from each sample.
const SMOOTHING_DIVISOR: u32 = 8;
/// After this time without an operation, the window starts from zero. Its size was measured under another load.
const RESTART_TIME: Duration = Duration::from_millis(500);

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
    /// The waiting operations, by their position and then their arrival number.
    queue: BTreeMap<(u64, u64), (Epoch, Arc<Notify>)>,
    arrival_count: u64,
}

impl State {
    fn wake_first_waiter(&self) {
        self.queue.first_key_value().inspect(|(_, (_, signal))| signal.notify_one());
    }

    fn enqueue_waiter(&mut self, epochs: Epochs, signal: Arc<Notify>) -> (u64, u64) {
        self.arrival_count += 1;
        let position = match self.queue.first_key_value() {
            Some(((first, _), (first_epoch, _))) if *first_epoch < epochs.configuration => {
                first + get_random_u64() % (self.arrival_count - first)
            }
            _ => self.arrival_count,
        };
        self.queue.insert((position, self.arrival_count), (epochs.request, signal));
        (position, self.arrival_count)
    }

    fn get_overdue_time(&self, max_queue_delay: Duration) -> Duration {
        OVERDUE_FACTOR * self.mean_latency.max(self.min_latency.min(self.mean_latency) + max_queue_delay)
    }

    fn remove_operation(&mut self, number: u64) -> Option<Operation> {
        let operation = self.operations.remove(&number)?;
        self.used_bytes -= operation.bytes;
        self.wake_first_waiter();
        Some(operation)
    }

    fn finish_operation(&mut self, number: u64, max_queue_delay: Duration) {
        let Some(Operation { bytes, queued_bytes, start_time }) = self.remove_operation(number) else { return };
        let latency = *self.last_end_time.insert(Instant::now()) - start_time;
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

/// The epoch of a client's request, and that of its group's configuration.
#[derive(Clone, Copy, Default)]
pub struct Epochs {
    pub request: Epoch,
    pub configuration: Epoch,
}

/// Admits operations in the order of their arrival, except those whose group has changed since the first waiter's.
///
/// Such writes are being resent, and take random positions. At the end of every primary's queue, they would leave a
/// new member idle at first, and then make it the only busy server.
pub struct Window {
    /// This many operations may be in flight whatever their size.
    min_operation_count: usize,
    state: Arc<Mutex<State>>,
}

struct Waiter<'a> {
    window: &'a Window,
    key: (u64, u64),
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let state = &mut *self.window.state.lock();
        state.queue.remove(&self.key);
        state.wake_first_waiter();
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

    /// It calls `get_epochs` only if the operation has to wait.
    pub async fn acquire_permit(&self, bytes: u64, get_epochs: impl FnOnce() -> Epochs) -> WindowPermit {
        if let Some(permit) = self.try_acquire_permit(bytes, None) {
            return permit;
        }
        let (signal, epochs) = (Arc::new(Notify::new()), get_epochs());
        let waiter = Waiter { window: self, key: self.state.lock().enqueue_waiter(epochs, signal.clone()) };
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
        if is_full || state.queue.keys().next() != waiter.map(|waiter| &waiter.key) {
            return None;
        }
        let start_time = Instant::now();
        if state.operations.is_empty() && state.last_end_time.is_some_and(|time| start_time - time > RESTART_TIME) {
            state.size_bytes = 0.0;
        }
        let (number, queued_bytes) = (state.start_count, state.used_bytes + bytes);
        (state.used_bytes, state.start_count) = (queued_bytes, number + 1);
        state.operations.insert(number, Operation { bytes, queued_bytes, start_time });
        Some(WindowPermit { state: self.state.clone(), number })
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
            state.finish_operation(*number, max_queue_delay);
        }
    }
}

impl WindowPermit {
    /// Ends the operation, and adjusts the window so that operations wait about `max_queue_delay` for each other.
    pub fn finish(self, max_queue_delay: Duration) {
        self.state.lock().finish_operation(self.number, max_queue_delay);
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
            let permit = window.acquire_permit(OPERATION_BYTES, Epochs::default).await;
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

    #[test]
    fn only_writes_to_changed_groups_are_spread_over_the_queue() {
        let mut state = State::default();
        let mut enqueue = |request, configuration| {
            state
                .enqueue_waiter(Epochs { request: Epoch(request), configuration: Epoch(configuration) }, Arc::default())
                .0
        };
        assert!((1..=1000).all(|expected_position| enqueue(5, 4) == expected_position));
        assert_eq!(enqueue(6, 5), 1001);
        let early_count = (0..200).filter(|_| enqueue(6, 6) < 550).count();
        assert!((40..160).contains(&early_count), "{early_count} of 200 are in the first half");
    }

    #[tokio::test(start_paused = true)]
    async fn window_stays_small_under_a_light_load_and_restarts_after_a_pause() {
        let window = Window::new(1, Duration::MAX);
        for _ in 0..100 {
            window.acquire_permit(OPERATION_BYTES, Epochs::default).await.finish(Duration::from_millis(20));
        }
        assert_eq!(window.state.lock().size_bytes, 2.0 * OPERATION_BYTES as f64);
        tokio::time::sleep(2 * RESTART_TIME).await;
        let _permit = window.acquire_permit(OPERATION_BYTES, Epochs::default).await;
        assert!(window.try_acquire_permit(OPERATION_BYTES, None).is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn stuck_operation_leaves_the_window_and_a_later_one_stays() {
        let (window, start_time) = (Window::new(2, Duration::ZERO), Instant::now());
        let stuck_permit = window.acquire_permit(OPERATION_BYTES, Epochs::default).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        let _later_permit = window.acquire_permit(OPERATION_BYTES, Epochs::default).await;
        assert!(window.try_acquire_permit(OPERATION_BYTES, None).is_none());
        window.finish_older_operations(start_time, Duration::from_millis(20));
        let _next_permit = window.try_acquire_permit(OPERATION_BYTES, None).unwrap();
        drop(stuck_permit);
        assert_eq!(window.state.lock().used_bytes, 2 * OPERATION_BYTES);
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

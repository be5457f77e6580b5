//! A clock that advances only while a directory writes or syncs payloads.
//!
//! Its difference over a request is the part of the latency that the disk has caused. The rest is time in the queues of
//! the runtime, which a shorter queue at the disk would not reduce. See `journal/design/put-window.md`.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Default)]
struct State {
    /// The sum of the periods that have ended.
    past_time: Duration,
    /// The start of the current period, and its number of running operations.
    period: Option<(Instant, usize)>,
}

#[derive(Default)]
pub(crate) struct BusyClock(Arc<Mutex<State>>);

/// Keeps a [`BusyClock`] running until it is dropped.
pub(crate) struct BusyGuard(Arc<Mutex<State>>);

impl BusyClock {
    pub fn start_operation(&self) -> BusyGuard {
        self.0.lock().period.get_or_insert_with(|| (Instant::now(), 0)).1 += 1;
        BusyGuard(self.0.clone())
    }

    pub fn get_busy_time(&self) -> Duration {
        let state = self.0.lock();
        state.past_time + state.period.map_or(Duration::ZERO, |(start_time, _)| start_time.elapsed())
    }
}

impl Drop for BusyGuard {
    fn drop(&mut self) {
        let state = &mut *self.0.lock();
        match state.period.take().expect("the guard belongs to the period") {
            (start_time, 1) => state.past_time += start_time.elapsed(),
            (start_time, operation_count) => state.period = Some((start_time, operation_count - 1)),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn overlapping_operations_count_once_and_idle_time_does_not_count() {
        let (clock, step) = (BusyClock::default(), Duration::from_secs(1));
        let first_guard = clock.start_operation();
        sleep(step).await;
        let second_guard = clock.start_operation();
        sleep(step).await;
        drop(first_guard);
        sleep(step).await;
        assert_eq!(clock.get_busy_time(), 3 * step);
        drop(second_guard);
        sleep(step).await;
        assert_eq!(clock.get_busy_time(), 3 * step);
    }
}

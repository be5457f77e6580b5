//! Measures how long a task waits for the server's threads, from a thread that does not wait for them.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::Instant;

#[derive(Default)]
pub struct SchedulingProbe {
    requested: Notify,
    /// The start of the running measurement, and the result of the last one.
    state: Mutex<(Option<Instant>, Duration)>,
}

impl SchedulingProbe {
    /// Returns the age of the running measurement. Without one, it starts the next, and returns the last result.
    pub fn sample_delay(&self) -> Duration {
        let (start_time, delay) = &mut *self.state.lock();
        if let Some(start_time) = start_time {
            return start_time.elapsed();
        }
        *start_time = Some(Instant::now());
        self.requested.notify_one();
        *delay
    }

    /// Waits for the next measurement, and ends it. The caller runs on the measured threads.
    pub async fn answer_request(&self) {
        self.requested.notified().await;
        // A task that another thread has woken can pass the run queue.
        yield_now().await;
        let (start_time, delay) = &mut *self.state.lock();
        *delay = start_time.take().map_or(Duration::ZERO, |time| time.elapsed());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn delay_grows_until_the_task_runs() {
        let (probe, step) = (SchedulingProbe::default(), Duration::from_secs(1));
        assert_eq!(probe.sample_delay(), Duration::ZERO);
        tokio::time::advance(step).await;
        assert_eq!(probe.sample_delay(), step);
        tokio::time::advance(step).await;
        for expected_delay in [2 * step, Duration::ZERO] {
            probe.answer_request().await;
            assert_eq!(probe.sample_delay(), expected_delay);
        }
    }
}

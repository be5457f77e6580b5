//! Measures for how long at least one call has waited, in any recent period. Times are values of `CLOCK_BOOTTIME`.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use epochfs_runtime::get_boot_time;
use parking_lot::Mutex;

/// Waits that start within this time share one interval, over which they count as evenly spread.
const RESOLUTION: Duration = Duration::from_millis(100);
/// It covers at least 13 minutes.
const MAX_INTERVAL_COUNT: usize = 8192;

#[derive(Default)]
struct WaitLog {
    waiter_count: usize,
    /// The start of the current wait, while `waiter_count` is above 0.
    start_time: Duration,
    /// The periods that have finished waits, each with the length of those.
    intervals: VecDeque<(Range<Duration>, Duration)>,
}

impl WaitLog {
    fn begin_wait(&mut self, get_time: impl FnOnce() -> Duration) {
        self.waiter_count += 1;
        if self.waiter_count == 1 {
            self.start_time = get_time();
        }
    }

    fn end_wait(&mut self, get_time: impl FnOnce() -> Duration) {
        self.waiter_count -= 1;
        if self.waiter_count > 0 {
            return;
        }
        let end_time = get_time();
        let length = end_time.saturating_sub(self.start_time);
        match self.intervals.back_mut().filter(|(period, _)| self.start_time < period.start + RESOLUTION) {
            Some((period, total)) => (period.end, *total) = (end_time, *total + length),
            None => self.intervals.push_back((self.start_time..end_time, length)),
        }
        if self.intervals.len() > MAX_INTERVAL_COUNT {
            self.intervals.pop_front();
        }
    }
}

#[derive(Default)]
pub(crate) struct WaitMeter(Mutex<WaitLog>);

/// Counts as a waiting call until it is dropped.
pub(crate) struct WaitGuard<'a>(&'a WaitMeter);

impl Drop for WaitGuard<'_> {
    fn drop(&mut self) {
        self.0.0.lock().end_wait(get_boot_time);
    }
}

impl WaitMeter {
    pub fn begin_wait(&self) -> WaitGuard<'_> {
        self.0.lock().begin_wait(get_boot_time);
        WaitGuard(self)
    }

    /// Returns the part of `period` during which a call has waited.
    pub fn measure_wait(&self, period: Range<Duration>, now: Duration) -> Duration {
        let log = self.0.lock();
        let current = (log.waiter_count > 0).then(|| (log.start_time..now, now.saturating_sub(log.start_time)));
        let compute_share = |(interval, length): &(Range<Duration>, Duration)| {
            let overlap = interval.end.min(period.end).saturating_sub(interval.start.max(period.start));
            (!overlap.is_zero()).then(|| length.mul_f64(overlap.div_duration_f64(interval.end - interval.start)))
        };
        log.intervals.iter().chain(&current).filter_map(compute_share).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlapping_waits_count_once_and_only_within_the_period() {
        let meter = WaitMeter::default();
        for (seconds, is_start) in
            [(10, true), (11, true), (13, false), (14, false), (20, true), (22, false), (30, true)]
        {
            let (mut log, get_time) = (meter.0.lock(), || Duration::from_secs(seconds));
            if is_start { log.begin_wait(get_time) } else { log.end_wait(get_time) }
        }
        let measure_wait = |(start, end)| {
            meter.measure_wait(Duration::from_secs(start)..Duration::from_secs(end), Duration::from_secs(32)).as_secs()
        };
        assert_eq!([(0, 40), (12, 21), (15, 19), (31, 32)].map(measure_wait), [8, 3, 0, 1]);
    }
}

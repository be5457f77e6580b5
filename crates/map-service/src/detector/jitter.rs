//! A decaying maximum of the time by which a periodic event was late.

use std::time::Duration;

const HALF_LIFE: Duration = Duration::from_secs(15);
/// A higher value would not lengthen any timeout, and would only be remembered for longer.
const MAX_JITTER: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
pub struct Jitter {
    lateness: Duration,
    time: Duration,
}

impl Jitter {
    pub fn record_lateness(&mut self, lateness: Duration, now: Duration) {
        self.record_unlimited_lateness(lateness.min(MAX_JITTER), now);
    }

    pub fn record_unlimited_lateness(&mut self, lateness: Duration, now: Duration) {
        *self = Self { lateness: self.get_lateness(now).max(lateness), time: now };
    }

    pub fn get_lateness(&self, now: Duration) -> Duration {
        self.lateness.mul_f64((-(now - self.time).div_duration_f64(HALF_LIFE)).exp2())
    }
}

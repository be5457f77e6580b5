//! The validity of a session, and the estimate of the metadata service's clock.

use std::time::{Duration, SystemTime};

use epochfs_protocol::metadata::Timestamp;

/// All `Duration`s that denote a moment are values of `CLOCK_BOOTTIME`.
#[derive(Clone, Copy, Debug)]
pub(super) struct SessionClock {
    timeout: Duration,
    valid_until: Duration,
    /// The same moment on the wall clock, which a guest corrects after a suspension that `CLOCK_BOOTTIME` has missed.
    wall_valid_until: SystemTime,
    /// The service's clock minus `CLOCK_BOOTTIME`.
    offset_nanoseconds: i64,
    /// An upper bound of that difference, from the renewal with the shortest delay.
    max_offset_nanoseconds: Option<i64>,
}

fn get_offset(service_time: Timestamp, now: Duration) -> i64 {
    service_time.0.saturating_sub(now.as_nanos() as i64)
}

impl SessionClock {
    /// Returns the clock of a session that is not valid before its first renewal.
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            valid_until: Duration::ZERO,
            wall_valid_until: SystemTime::UNIX_EPOCH,
            offset_nanoseconds: i64::MIN,
            max_offset_nanoseconds: None,
        }
    }

    /// Records the reply to a renewal that was first sent at `sent_at`, and that the service held for `wait_time`.
    pub fn record_renewal(&mut self, sent_at: Duration, wait_time: Duration, service_time: Timestamp, now: Duration) {
        // The margin allows for a service clock that runs up to 1% faster than this one.
        self.valid_until = sent_at + self.timeout - self.timeout / 100;
        // The service read its clock after this moment. That limits the error of a clock that runs fast or has jumped.
        let max_offset_nanoseconds = get_offset(service_time, sent_at + wait_time);
        self.offset_nanoseconds = self.offset_nanoseconds.min(max_offset_nanoseconds);
        self.observe_service_time(service_time, now);
        let bound = self.max_offset_nanoseconds.unwrap_or(i64::MAX).min(max_offset_nanoseconds);
        // A bound below the estimate means that one of the clocks has drifted or jumped.
        self.max_offset_nanoseconds = Some(bound).filter(|bound| *bound >= self.offset_nanoseconds);
    }

    /// Records the wall time at which the renewal of [`Self::record_renewal`] was first sent.
    pub fn record_wall_time(&mut self, sent_at: SystemTime) {
        self.wall_valid_until = sent_at + self.timeout;
    }

    /// Ends the validity of the last renewal earlier by `reduction`.
    pub fn shorten_validity(&mut self, reduction: Duration) {
        self.valid_until = self.valid_until.saturating_sub(reduction);
        self.wall_valid_until -= reduction.min(self.timeout);
    }

    /// Follows the wall clock if the renewals agree with it. Otherwise the estimate lags by the delay of their replies.
    ///
    /// `wall_time` must have been read before `now`.
    pub fn adopt_wall_time(&mut self, wall_time: Timestamp, now: Duration) {
        if self.max_offset_nanoseconds.is_some_and(|bound| get_offset(wall_time, now) <= bound) {
            self.observe_service_time(wall_time, now);
        }
    }

    /// Returns whether the wall clock shows that the validity has ended.
    pub fn has_expired_by_wall_time(&self, now: SystemTime) -> bool {
        now >= self.wall_valid_until
    }

    /// Records that the service's clock has reached `service_time`.
    pub fn observe_service_time(&mut self, service_time: Timestamp, now: Duration) {
        self.offset_nanoseconds = self.offset_nanoseconds.max(get_offset(service_time, now));
    }

    pub fn get_deadline(&self) -> Duration {
        self.valid_until
    }

    pub fn is_valid(&self, now: Duration) -> bool {
        now < self.valid_until
    }

    pub fn estimate_service_time(&self, now: Duration) -> Timestamp {
        Timestamp(self.offset_nanoseconds.saturating_add(now.as_nanos() as i64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn build_timestamp(seconds: i64) -> Timestamp {
        Timestamp(seconds * 1_000_000_000)
    }

    #[test]
    fn validity_counts_from_the_sending_of_the_renewal() {
        let mut clock = SessionClock::new(60 * SECOND);
        clock.record_renewal(10 * SECOND, SECOND, build_timestamp(0), 65 * SECOND);
        assert!(clock.is_valid(69 * SECOND));
        assert!(!clock.is_valid(70 * SECOND));
    }

    #[test]
    fn wall_clock_ends_the_validity_while_the_boot_time_stands_still() {
        let (mut clock, wall_time) = (SessionClock::new(20 * SECOND), SystemTime::UNIX_EPOCH + 1000 * SECOND);
        clock.record_wall_time(wall_time);
        assert!(!clock.has_expired_by_wall_time(wall_time + 19 * SECOND));
        assert!(clock.has_expired_by_wall_time(wall_time + 20 * SECOND));
    }

    #[test]
    fn estimate_ignores_a_delayed_reply_but_follows_a_clock_step() {
        let mut clock = SessionClock::new(60 * SECOND);
        clock.record_renewal(SECOND, Duration::ZERO, build_timestamp(1000), SECOND);
        clock.record_renewal(SECOND, Duration::ZERO, build_timestamp(1000), 3 * SECOND);
        assert_eq!(clock.estimate_service_time(4 * SECOND), build_timestamp(1003));
        clock.record_renewal(SECOND, 4 * SECOND, build_timestamp(500), 5 * SECOND);
        assert_eq!(clock.estimate_service_time(6 * SECOND), build_timestamp(501));
    }

    #[test]
    fn estimate_follows_only_a_wall_clock_within_the_round_trip() {
        for (wall_seconds, expected_seconds) in [(999, 1000), (1003, 1003), (1005, 1000)] {
            let mut clock = SessionClock::new(60 * SECOND);
            clock.record_renewal(SECOND, Duration::ZERO, build_timestamp(1000), 5 * SECOND);
            clock.adopt_wall_time(build_timestamp(wall_seconds), 5 * SECOND);
            assert_eq!(clock.estimate_service_time(5 * SECOND), build_timestamp(expected_seconds));
        }
    }

    #[test]
    fn error_of_a_fast_clock_does_not_accumulate() {
        let mut clock = SessionClock::new(60 * SECOND);
        for index in 1..=5 {
            let now = 3 * index * SECOND;
            clock.record_renewal(now - 2 * SECOND, 2 * SECOND, build_timestamp(2 * i64::from(index)), now);
        }
        assert_eq!(clock.estimate_service_time(15 * SECOND), build_timestamp(10));
    }
}

//! Estimates the time in which the leader answers the requests that wait for no other client. It has no clock.
//!
//! Each `Duration` that denotes a moment is a value of `CLOCK_BOOTTIME`.

use std::time::Duration;

/// An older round trip says nothing about the leader's queue.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(10);
/// From this round trip on, a session sends only one batch of each kind at a time. Further messages would only lengthen
/// the leader's queue.
const MIN_CONGESTED_ROUND_TRIP: Duration = Duration::from_millis(50);

/// The last two round trips that did not overlap. A pause or an election lengthens only one of them.
#[derive(Default)]
pub(super) struct RoundTrips {
    previous_duration: Duration,
    last_duration: Duration,
    last_end_time: Duration,
}

impl RoundTrips {
    pub fn record_round_trip(&mut self, start_time: Duration, end_time: Duration) {
        let Some(gap) = start_time.checked_sub(self.last_end_time) else { return };
        self.previous_duration = if gap < MAX_SAMPLE_AGE { self.last_duration } else { Duration::ZERO };
        (self.last_duration, self.last_end_time) = (end_time.saturating_sub(start_time), end_time);
    }

    /// Returns the shorter of the two, or zero if they are outdated.
    pub fn estimate_round_trip(&self, now: Duration) -> Duration {
        let is_recent = now.saturating_sub(self.last_end_time) < MAX_SAMPLE_AGE;
        if is_recent { self.previous_duration.min(self.last_duration) } else { Duration::ZERO }
    }

    pub fn is_congested(&self, now: Duration) -> bool {
        self.estimate_round_trip(now) >= MIN_CONGESTED_ROUND_TRIP
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the estimate at the second `now`, after round trips with the given start and end seconds.
    fn estimate_seconds(samples: &[(u64, u64)], now: u64) -> u64 {
        let mut round_trips = RoundTrips::default();
        for &(start, end) in samples {
            round_trips.record_round_trip(Duration::from_secs(start), Duration::from_secs(end));
        }
        round_trips.estimate_round_trip(Duration::from_secs(now)).as_secs()
    }

    #[test]
    fn only_two_recent_consecutive_round_trips_raise_the_estimate() {
        assert_eq!(estimate_seconds(&[(1, 4), (4, 6)], 7), 2);
        assert_eq!(estimate_seconds(&[(1, 4), (2, 4), (3, 5)], 7), 0, "one pause");
        assert_eq!(estimate_seconds(&[(1, 4), (14, 17)], 17), 0, "two pauses");
        assert_eq!(estimate_seconds(&[(1, 4), (4, 6), (6, 6)], 7), 0, "a fast reply");
        assert_eq!(estimate_seconds(&[(1, 4), (4, 6)], 16), 0, "outdated samples");
    }
}

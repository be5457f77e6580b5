//! Estimates the time in which the leader answers the requests that wait for no other client. It has no clock.
//!
//! Each `Duration` that denotes a moment is a value of `CLOCK_BOOTTIME`.

use std::time::Duration;

use epochfs_protocol::metadata::MAX_BATCH_MUTATION_COUNT;

/// An older round trip says nothing about the leader's queue.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(10);
/// From this round trip on, a session sends only one batch of each kind at a time. Further messages would only lengthen
/// the leader's queue.
const MIN_CONGESTED_ROUND_TRIP: Duration = Duration::from_millis(50);
/// Time within which the leader must propose a change. It bounds the wait of a killed caller.
pub(super) const PROPOSAL_TIMEOUT: Duration = Duration::from_millis(500);
/// After the leader has received a change too late, the timeout is this many round trips, for as long as that is more.
const PROPOSAL_ROUND_TRIP_COUNT: u32 = 2;
/// While changes expire, a longer round trip halves the batches. One of less than half of it doubles them.
const MAX_QUEUED_ROUND_TRIP: Duration = Duration::from_secs(1);
const MAX_BATCH_HALVING_COUNT: u32 = 4;

/// The last two round trips that did not overlap. A pause or an election lengthens only one of them.
#[derive(Default)]
pub(super) struct RoundTrips {
    previous_duration: Duration,
    last_duration: Duration,
    last_end_time: Duration,
    /// Whether a change has expired since the last short round trip.
    has_expired_change: bool,
    batch_halving_count: u32,
}

impl RoundTrips {
    pub fn record_round_trip(&mut self, start_time: Duration, end_time: Duration) {
        let Some(gap) = start_time.checked_sub(self.last_end_time) else { return };
        self.previous_duration = if gap < MAX_SAMPLE_AGE { self.last_duration } else { Duration::ZERO };
        (self.last_duration, self.last_end_time) = (end_time.saturating_sub(start_time), end_time);
        self.has_expired_change &=
            gap < MAX_SAMPLE_AGE && self.last_duration * PROPOSAL_ROUND_TRIP_COUNT > PROPOSAL_TIMEOUT;
        self.batch_halving_count = match self.last_duration {
            _ if !self.has_expired_change => self.batch_halving_count.saturating_sub(1),
            duration if duration > MAX_QUEUED_ROUND_TRIP => (self.batch_halving_count + 1).min(MAX_BATCH_HALVING_COUNT),
            duration if duration < MAX_QUEUED_ROUND_TRIP / 2 => self.batch_halving_count.saturating_sub(1),
            _ => self.batch_halving_count,
        };
    }

    /// Returns the most mutations of one batch. The others wait here, and not in the network.
    pub fn get_batch_limit(&self) -> usize {
        MAX_BATCH_MUTATION_COUNT >> self.batch_halving_count
    }

    pub fn record_expired_change(&mut self) {
        self.has_expired_change = true;
    }

    /// A long round trip alone does not lengthen it, because the time may have passed after the proposal.
    pub fn get_proposal_timeout(&self, now: Duration) -> Duration {
        let round_trip = if self.has_expired_change { self.estimate_round_trip(now) } else { Duration::ZERO };
        PROPOSAL_TIMEOUT.max(round_trip * PROPOSAL_ROUND_TRIP_COUNT)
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
    fn proposal_timeout_is_longer_only_from_an_expiry_until_a_short_round_trip() {
        let (mut round_trips, at) = (RoundTrips::default(), Duration::from_secs);
        round_trips.record_round_trip(at(1), at(3));
        round_trips.record_round_trip(at(3), at(5));
        assert_eq!(round_trips.get_proposal_timeout(at(5)), PROPOSAL_TIMEOUT);
        round_trips.record_expired_change();
        assert_eq!(round_trips.get_proposal_timeout(at(5)), at(4));
        for (start, end) in [(5, 5), (5, 7), (7, 9)] {
            round_trips.record_round_trip(at(start), at(end));
            assert_eq!(round_trips.get_proposal_timeout(at(end)), PROPOSAL_TIMEOUT);
        }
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

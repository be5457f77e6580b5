//! The time by which a purge measures ages. See `journal/design/purge.md`.
//!
//! File times come from the leader's wall clock, which can be wrong. A purge therefore uses only a time that the members
//! have confirmed, and treats every time that a wrong clock can have produced as the moment at which that error ended.

use std::ops::Range;
use std::time::Duration;

use epochfs_protocol::metadata::Timestamp;
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use serde::{Deserialize, Serialize};

/// Clocks that differ by more than this disagree. It is small beside the shortest period.
pub const MAX_CLOCK_SKEW: Duration = Duration::from_secs(3600);
/// A read leaves an access time that is up to this much older than the reader's time.
const ACCESS_TIME_MARGIN: Duration = Duration::from_secs(24 * 3600);
/// Beyond this number of ranges, the two that end first are merged.
const MAX_RANGE_COUNT: usize = 8;

fn subtract_duration(time: Timestamp, duration: Duration) -> Timestamp {
    Timestamp(time.0.saturating_sub(duration.as_nanos() as i64))
}

/// Returns whether `time` is more than [`MAX_CLOCK_SKEW`] before `reference_time`.
pub fn is_behind(time: Timestamp, reference_time: Timestamp) -> bool {
    time < subtract_duration(reference_time, MAX_CLOCK_SKEW)
}

/// It is a stored format.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PurgeClock {
    /// The lowest reading of the last check in which the members agreed.
    confirmed_time: Timestamp,
    /// Is set from the evidence of a wrong clock until the next confirmation, to the lowest time that has been in use.
    min_unconfirmed_time: Option<Timestamp>,
    /// A use with a time in a range can have happened as late as its end.
    unreliable_ranges: Vec<Range<Timestamp>>,
}

impl PurgeClock {
    /// Returns the time up to which ages count, or `None` while purges are suspended.
    pub fn get_confirmed_time(&self) -> Option<Timestamp> {
        self.min_unconfirmed_time.is_none().then_some(self.confirmed_time)
    }

    /// Returns the lowest time that clients may adopt. With a lower one they would omit reads, and no command would show that.
    pub fn get_min_service_time(&self) -> Timestamp {
        subtract_duration(self.confirmed_time, MAX_CLOCK_SKEW)
    }

    /// Suspends purges until the next confirmation. `now` is the time of the current command.
    pub fn suspend_purges(&mut self, now: Timestamp) {
        self.min_unconfirmed_time = Some(self.min_unconfirmed_time.unwrap_or(self.confirmed_time).min(now));
    }

    /// Call it with the time of each command, so that no step back escapes between two checks. Returns whether it has suspended purges.
    pub fn observe_command_time(&mut self, now: Timestamp) -> bool {
        let was_suspended = self.min_unconfirmed_time.is_some();
        if was_suspended || is_behind(now, self.confirmed_time) {
            self.suspend_purges(now);
        }
        !was_suspended && self.min_unconfirmed_time.is_some()
    }

    /// Records that the members have agreed on `time`.
    pub fn confirm_time(&mut self, time: Timestamp) {
        if let Some(min_time) = self.min_unconfirmed_time.take() {
            let (start, ranges) = (subtract_duration(min_time, ACCESS_TIME_MARGIN), &mut self.unreliable_ranges);
            ranges.push(start..time);
            // All clocks have stepped back, and either time can be the right one.
            if is_behind(time, self.confirmed_time) {
                ranges.push(start..self.confirmed_time);
            }
            ranges.sort_by_key(|range| range.end);
            while ranges.len() > MAX_RANGE_COUNT {
                let first = ranges.remove(0);
                ranges[0].start = ranges[0].start.min(first.start);
            }
        }
        self.confirmed_time = time;
    }

    /// Returns the latest moment at which a use with the recorded `use_time` can have happened.
    pub fn bound_use_time(&self, use_time: Timestamp) -> Timestamp {
        // A range that ends in the future applies only once the clocks have returned to it.
        let applies = |range: &&Range<Timestamp>| {
            range.contains(&use_time)
                && !is_behind(self.confirmed_time, range.end)
                && is_safeguard_enabled(Safeguard::UnreliableTimeRange)
        };
        self.unreliable_ranges.iter().filter(applies).map(|range| range.end).max().unwrap_or(use_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_time(day: i64) -> Timestamp {
        Timestamp(day * 86_400_000_000_000)
    }

    fn build_clock(day: i64) -> PurgeClock {
        PurgeClock { confirmed_time: build_time(day), ..PurgeClock::default() }
    }

    #[test]
    fn command_of_a_clock_that_is_behind_suspends_purges_and_makes_its_times_unreliable() {
        let mut clock = build_clock(100);
        assert!(!clock.observe_command_time(clock.get_min_service_time()));
        assert!(clock.observe_command_time(build_time(95)));
        assert!(!clock.observe_command_time(build_time(90)) && !clock.observe_command_time(build_time(101)));
        assert_eq!(clock.get_confirmed_time(), None);
        clock.confirm_time(build_time(102));
        assert_eq!(clock.get_confirmed_time(), Some(build_time(102)));
        let bounds = [88, 89, 101, 103].map(|day| clock.bound_use_time(build_time(day)));
        assert_eq!(bounds, [88, 102, 102, 103].map(build_time));
    }

    #[test]
    fn step_back_of_all_clocks_protects_files_only_after_their_return() {
        let mut clock = build_clock(100);
        clock.observe_command_time(build_time(50));
        clock.confirm_time(build_time(50));
        assert_eq!(clock.bound_use_time(build_time(51)), build_time(51));
        clock.confirm_time(build_time(100));
        assert_eq!(clock.bound_use_time(build_time(51)), build_time(100));
    }

    #[test]
    fn merged_ranges_lower_no_bound() {
        let mut clock = build_clock(0);
        for day in (10..200).step_by(10) {
            clock.confirm_time(build_time(day));
            clock.suspend_purges(build_time(day));
            clock.confirm_time(build_time(day + 2));
        }
        assert_eq!(clock.unreliable_ranges.len(), MAX_RANGE_COUNT);
        assert!((10..200).step_by(10).all(|day| clock.bound_use_time(build_time(day)) >= build_time(day + 2)));
        assert_eq!([5, 185].map(|day| clock.bound_use_time(build_time(day))), [5, 185].map(build_time));
    }
}

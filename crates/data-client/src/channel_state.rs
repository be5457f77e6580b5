//! The unanswered requests of one channel, and the decisions that move them off a slow connection.
//!
//! A server reports the requests that wait in its queue. Without a report, it can still be short of processor time, so
//! the client acts in steps:
//!
//! 1. It *retires* the connection: requests that were not sent yet, and later ones, use a new one. Nothing is repeated.
//! 2. While the new connection is idle, one request of the old one is repeated on it as a *trial*. The first reply counts.
//! 3. A server handles payloads in the order of their arrival. If a request on the new connection starts and finishes
//!    while the old one delivers nothing, the old one is at fault, and all of its requests are repeated.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

/// A channel's rate is known once it has had unanswered payloads for this long.
const MIN_SAMPLE_TIME: Duration = Duration::from_millis(200);
/// Fewer bytes take little time even on a collapsed connection.
pub(crate) const MIN_BACKLOG_BYTES: u64 = 32 << 10;
/// Shortest time between two retirements on one channel. Each costs a TLS handshake.
const MIN_RETIREMENT_INTERVAL: Duration = Duration::from_secs(1);
/// One sync answers the requests of both connections, in any order.
const OVERTAKING_GRACE_TIME: Duration = Duration::from_millis(10);
/// A channel without requests for this long forgets that its server was silent.
const SILENCE_MEMORY: Duration = Duration::from_secs(1);
/// Time for which a channel remembers how long an answered request has waited.
const WAIT_MEMORY: Duration = Duration::from_secs(10);

/// The steps that apply to one request, in their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum RequestStage {
    Current,
    Retired,
    Trial,
    Overtaken,
}

impl RequestStage {
    /// Returns the stage of the request `index`, given [`ChannelState::get_repeated_indexes`].
    pub fn from_index(index: u64, repeated_indexes: &Range<u64>) -> Self {
        match repeated_indexes.start {
            _ if index >= repeated_indexes.end => Self::Current,
            0 => Self::Overtaken,
            start if index >= start => Self::Trial,
            _ => Self::Retired,
        }
    }
}

pub(crate) struct ChannelState {
    /// Payload bytes and start time, by request index.
    requests: BTreeMap<u64, (u64, Instant)>,
    next_index: u64,
    backlog_bytes: u64,
    last_removal_time: Option<Instant>,
    silence_start_time: Option<Instant>,
    /// The longest recent wait for a reply, and the time of that reply.
    longest_wait: Option<(Duration, Instant)>,
    /// A time since which the channel has had a backlog, and the bytes that were answered since then.
    sample: (Instant, u64),
    /// Requests below its end were started on a retired connection, and those within it must be repeated.
    repeated_indexes: Range<u64>,
    retirement_time: Option<Instant>,
    /// The time of the last reply on a retired connection.
    retired_reply_time: Option<Instant>,
    /// The first reply to a payload that was sent on the current connection after `retired_reply_time`.
    overtaking_time: Option<Instant>,
}

impl ChannelState {
    pub fn new(now: Instant) -> Self {
        Self {
            requests: BTreeMap::new(),
            // `repeated_indexes` starts at 0 only after an overtaking.
            next_index: 1,
            backlog_bytes: 0,
            last_removal_time: None,
            silence_start_time: None,
            longest_wait: None,
            sample: (now, 0),
            repeated_indexes: 0..0,
            retirement_time: None,
            retired_reply_time: None,
            overtaking_time: None,
        }
    }

    pub fn get_backlog_bytes(&self) -> u64 {
        self.backlog_bytes
    }

    /// Returns the part of the backlog that is not on a retired connection.
    pub fn get_current_backlog_bytes(&self) -> u64 {
        self.backlog_bytes - self.requests.range(..self.repeated_indexes.end).map(|(_, request)| request.0).sum::<u64>()
    }

    /// Returns the time since which requests have waited without any reply.
    pub fn get_silence_start_time(&self) -> Option<Instant> {
        self.silence_start_time.filter(|_| !self.requests.is_empty())
    }

    /// Returns the longest wait of the present and the recently answered requests, if there are any.
    pub fn get_wait(&self, now: Instant) -> Option<Duration> {
        self.get_present_wait(now).max(self.get_answered_wait(now))
    }

    /// Returns the wait of the oldest unanswered request.
    pub fn get_present_wait(&self, now: Instant) -> Option<Duration> {
        self.requests.values().next().map(|(_, start_time)| now - *start_time)
    }

    fn get_answered_wait(&self, now: Instant) -> Option<Duration> {
        self.longest_wait.filter(|(_, time)| now < *time + WAIT_MEMORY).map(|(wait, _)| wait)
    }

    pub fn get_repeated_indexes(&self) -> Range<u64> {
        self.repeated_indexes.clone()
    }

    /// Returns whether the channel has had a request within `duration`.
    pub fn was_used(&self, duration: Duration, now: Instant) -> bool {
        !self.requests.is_empty() || self.last_removal_time.is_some_and(|time| now < time + duration)
    }

    /// Returns whether the channel may need a retirement or a repetition.
    pub fn needs_checks(&self) -> bool {
        self.backlog_bytes >= MIN_BACKLOG_BYTES || self.has_retired_request()
    }

    /// Returns whether a request waits on a retired connection, and is not being repeated.
    pub fn has_retired_request(&self) -> bool {
        self.requests.range(..self.repeated_indexes.start).next().is_some()
    }

    /// Returns the index of the new request.
    pub fn add_request(&mut self, byte_count: u64, now: Instant) -> u64 {
        if self.silence_start_time.is_none() || !self.was_used(SILENCE_MEMORY, now) {
            self.silence_start_time = Some(now);
        }
        if self.backlog_bytes == 0 {
            self.sample = (now, 0);
        }
        self.backlog_bytes += byte_count;
        self.requests.insert(self.next_index, (byte_count, now));
        self.next_index += 1;
        self.next_index - 1
    }

    pub fn remove_request(&mut self, index: u64, is_answered: bool, now: Instant) {
        let (byte_count, start_time) = self.requests.remove(&index).expect("a request is removed once");
        self.backlog_bytes -= byte_count;
        self.last_removal_time = Some(now);
        if !is_answered {
            return;
        }
        self.silence_start_time = (!self.requests.is_empty()).then_some(now);
        // A wait is forgotten after its own length, once there are newer replies.
        if self.longest_wait.is_none_or(|(wait, time)| now - start_time >= wait || now >= time + wait) {
            self.longest_wait = Some((now - start_time, now));
        }
        self.sample.1 += byte_count;
        if index < self.repeated_indexes.end {
            (self.retired_reply_time, self.overtaking_time) = (Some(now), None);
        } else if byte_count > 0 && Some(start_time) >= self.retired_reply_time {
            self.overtaking_time.get_or_insert(now);
        }
    }

    /// Returns an upper bound of the recent bytes per second, or `u64::MAX` if the channel has no lasting backlog.
    pub fn sample_rate(&mut self, now: Instant) -> u64 {
        let (duration, answered_bytes) = (now - self.sample.0, self.sample.1);
        if self.backlog_bytes < MIN_BACKLOG_BYTES || duration < MIN_SAMPLE_TIME {
            return u64::MAX;
        }
        // The oldest payload may be about to be answered.
        let oldest_bytes = self.requests.values().map(|request| request.0).find(|bytes| *bytes > 0).unwrap_or(0);
        if duration >= 2 * MIN_SAMPLE_TIME && answered_bytes >= 2 * oldest_bytes {
            let retained_bytes = answered_bytes as f64 * MIN_SAMPLE_TIME.div_duration_f64(duration);
            self.sample = (now - MIN_SAMPLE_TIME, retained_bytes as u64);
        }
        ((answered_bytes + oldest_bytes) as f64 / duration.as_secs_f64()) as u64
    }

    pub fn may_retire(&self, now: Instant) -> bool {
        self.retirement_time.is_none_or(|time| now >= time + MIN_RETIREMENT_INTERVAL)
            && self.requests.range(self.repeated_indexes.end..).next().is_some()
    }

    /// Records that later requests use a new connection.
    pub fn retire_connection(&mut self, now: Instant) {
        self.repeated_indexes = self.next_index..self.next_index;
        (self.retirement_time, self.overtaking_time, self.sample) = (Some(now), None, (now, 0));
    }

    /// Marks all requests of the retired connections for repetition if they were overtaken. Returns whether it did.
    pub fn repeat_overtaken_requests(&mut self, now: Instant) -> bool {
        let is_overtaken =
            self.overtaking_time.is_some_and(|time| now >= time + OVERTAKING_GRACE_TIME) && self.has_retired_request();
        if is_overtaken {
            self.repeated_indexes.start = 0;
        }
        is_overtaken
    }

    /// Starts a trial of the newest payload if it is retired and has at most `max_bytes`. Returns its length, or 0.
    pub fn start_trial(&mut self, max_bytes: u64) -> u64 {
        match self.requests.iter().rfind(|(_, (byte_count, _))| *byte_count > 0) {
            Some((&index, &(byte_count, _))) if index < self.repeated_indexes.start && byte_count <= max_bytes => {
                self.repeated_indexes.start = index;
                byte_count
            }
            _ => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAGMENT_BYTES: u64 = 500_000;

    /// Returns a channel with the requests 1 and 2 on a retired connection, and the trial 4 on the new one.
    fn start_trial(now: Instant) -> ChannelState {
        let mut state = ChannelState::new(now);
        assert_eq!([(); 3].map(|()| state.add_request(FRAGMENT_BYTES, now)), [1, 2, 3]);
        assert_eq!(state.start_trial(u64::MAX), 0);
        state.retire_connection(now);
        assert_eq!(
            (state.start_trial(u64::MAX), state.start_trial(u64::MAX), state.get_repeated_indexes()),
            (FRAGMENT_BYTES, 0, 3..4)
        );
        state.remove_request(3, false, now);
        assert_eq!((state.add_request(FRAGMENT_BYTES, now), state.start_trial(u64::MAX)), (4, 0));
        state
    }

    #[test]
    fn all_requests_are_repeated_only_if_the_trial_overtakes_them() {
        let start_time = Instant::now();
        let (reply_time, check_time) = (start_time + MIN_SAMPLE_TIME, start_time + 2 * MIN_SAMPLE_TIME);
        for (answered_indexes, expected_indexes) in [(&[4][..], 0..4), (&[1, 4], 3..4), (&[4, 1], 3..4)] {
            let mut state = start_trial(start_time);
            answered_indexes.iter().for_each(|index| state.remove_request(*index, true, reply_time));
            assert!(!state.repeat_overtaken_requests(reply_time));
            state.repeat_overtaken_requests(check_time);
            assert_eq!(state.get_repeated_indexes(), expected_indexes);
        }
    }

    #[test]
    fn rate_counts_the_oldest_request_and_forgets_old_replies() {
        let start_time = Instant::now();
        let mut state = ChannelState::new(start_time);
        (0..101).for_each(|_| _ = state.add_request(FRAGMENT_BYTES, start_time));
        assert_eq!(state.sample_rate(start_time), u64::MAX);
        assert_eq!(state.sample_rate(start_time + MIN_SAMPLE_TIME), 5 * FRAGMENT_BYTES);
        (1..=100).for_each(|index| state.remove_request(index, true, start_time + MIN_SAMPLE_TIME));
        let rates = Vec::from_iter((2..=10).map(|step| state.sample_rate(start_time + step * MIN_SAMPLE_TIME)));
        assert!(rates[0] > 100_000_000 && rates[8] < 2_000_000, "rates {rates:?}");
    }
}

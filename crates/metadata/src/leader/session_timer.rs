//! Decides when one session times out. It has no clock and no I/O. See `journal/design/dead-clients.md`.
//!
//! Invariant: the silence that a timer reports is at most the time since any leader last renewed the session.

use std::time::Duration;

use epochfs_protocol::metadata::{ATTEMPT_TIMEOUT, MAX_LEASE_TIME, MAX_WAIT};
use tokio::time::Instant;

/// The replicated silence of a session is updated when it differs from the current one by this much.
pub const SILENCE_RECORD_STEP: Duration = Duration::from_millis(500);

/// Returns for how long the leader holds a poll of a session with `timeout`.
pub fn compute_poll_time(timeout: Duration) -> Duration {
    MAX_WAIT.min(timeout / 4)
}

pub struct SessionTimer {
    pub timeout: Duration,
    pub is_renewable: bool,
    last_renewal_time: Instant,
    /// The arrival of a poll or a request delays the timeout, but does not extend the validity that the client assumes.
    last_contact_time: Instant,
    /// The last arrival on the connection of the client's other requests.
    last_request_time: Instant,
    /// The time since which another client may be waiting for a request of this one.
    awaited_time: Option<Instant>,
    /// The time of the first probe since the last request, moved by each later gap in the renewals.
    probe_time: Option<Instant>,
    /// The silence under earlier leaders, until the client reaches this one.
    inherited_silence: Duration,
    /// Zero only if the replicated state has no silence of the session, and none is proposed.
    recorded_silence: Duration,
}

impl SessionTimer {
    pub fn new(timeout: Duration, inherited_silence: Duration, now: Instant) -> Self {
        Self {
            timeout,
            is_renewable: true,
            last_renewal_time: now,
            last_contact_time: now,
            last_request_time: now,
            awaited_time: None,
            probe_time: None,
            inherited_silence,
            recorded_silence: inherited_silence,
        }
    }

    pub fn record_poll(&mut self, now: Instant) {
        (self.last_contact_time, self.inherited_silence) = (now, Duration::ZERO);
    }

    pub fn record_request(&mut self, now: Instant) {
        self.record_poll(now);
        (self.last_request_time, self.probe_time) = (now, None);
    }

    pub fn record_renewal(&mut self, now: Instant) {
        self.record_poll(now);
        let gap = now.duration_since(std::mem::replace(&mut self.last_renewal_time, now));
        if gap >= self.get_overdue_time() {
            self.probe_time = self.probe_time.map(|time| now.min(time + gap));
        }
    }

    /// Returns the time after a renewal at which the next one is overdue.
    fn get_overdue_time(&self) -> Duration {
        compute_poll_time(self.timeout) * 3 / 2
    }

    /// Lets the session time out with its leases.
    pub fn refuse_renewals(&mut self) {
        (self.is_renewable, self.timeout) = (false, self.timeout.min(MAX_LEASE_TIME));
    }

    /// Discounts `duration`, during which the leader could not be reached.
    pub fn skip_time(&mut self, duration: Duration, now: Instant) {
        let times = [&mut self.last_renewal_time, &mut self.last_contact_time, &mut self.last_request_time];
        times
            .into_iter()
            .chain(&mut self.awaited_time)
            .chain(&mut self.probe_time)
            .for_each(|time| *time = now.min(*time + duration));
    }

    /// Returns the time since the last renewal.
    pub fn get_idle_time(&self, now: Instant) -> Duration {
        self.inherited_silence + now.duration_since(self.last_renewal_time)
    }

    /// Requests do not delay an eviction that has been ordered.
    fn get_silence(&self, now: Instant) -> Duration {
        let start_time = if self.is_renewable { self.last_contact_time } else { self.last_renewal_time };
        self.inherited_silence + now.duration_since(start_time)
    }

    pub fn has_timed_out(&self, now: Instant) -> bool {
        // A client that resumes can first wait for the former leader.
        let search_time = if self.inherited_silence.is_zero() { Duration::ZERO } else { ATTEMPT_TIMEOUT };
        self.get_silence(now) > self.timeout + search_time
    }

    /// Returns whether a later leader could count a silence that has ended. No renewal may be answered meanwhile.
    pub fn has_recorded_silence(&self) -> bool {
        !self.recorded_silence.is_zero()
    }

    /// Returns the silence to replicate, if it has changed. [`Self::finish_silence_record`] must follow its commit.
    pub fn begin_silence_record(&mut self, now: Instant) -> Option<Duration> {
        let silence = self.get_silence(now);
        if silence < self.get_overdue_time() {
            return self.has_recorded_silence().then_some(Duration::ZERO);
        }
        if self.has_recorded_silence() && silence.abs_diff(self.recorded_silence) < SILENCE_RECORD_STEP {
            return None;
        }
        self.recorded_silence = silence;
        Some(silence)
    }

    pub fn finish_silence_record(&mut self, silence: Duration) {
        self.recorded_silence = silence;
    }

    pub fn set_awaited(&mut self, is_awaited: bool, now: Instant) {
        self.awaited_time = is_awaited.then(|| self.awaited_time.unwrap_or(now));
        self.probe_time = self.probe_time.filter(|_| is_awaited);
    }

    /// Records a probe, and returns whether the client has kept renewing for its timeout without answering any.
    ///
    /// The time of a pause or a partition does not count, because the session's silence has its own timeout.
    pub fn record_probe(&mut self, now: Instant) -> bool {
        self.last_renewal_time.duration_since(*self.probe_time.get_or_insert(now)) > self.timeout
    }

    /// Returns for how long the session has been awaited without any of its requests arriving.
    pub fn get_stall_time(&self, now: Instant) -> Option<Duration> {
        let awaited_time = self.awaited_time.filter(|_| self.is_renewable)?;
        Some(now.duration_since(awaited_time.max(self.last_request_time)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn find_timeout_seconds(timer: &SessionTimer, start_time: Instant) -> Option<u32> {
        (0..100).find(|seconds| timer.has_timed_out(start_time + *seconds * SECOND))
    }

    #[test]
    fn requests_delay_only_the_timeout_of_a_renewable_session() {
        let start_time = Instant::now();
        for (renewal_seconds, request_seconds, is_renewable, expected_seconds) in
            [(0, 0, true, 11), (0, 7, true, 18), (7, 7, true, 18), (0, 7, false, 11), (7, 7, false, 18)]
        {
            let mut timer = SessionTimer { is_renewable, ..SessionTimer::new(10 * SECOND, Duration::ZERO, start_time) };
            timer.record_renewal(start_time + renewal_seconds * SECOND);
            timer.record_request(start_time + request_seconds * SECOND);
            assert_eq!(find_timeout_seconds(&timer, start_time), Some(expected_seconds));
        }
    }

    #[test]
    fn inherited_silence_counts_until_the_client_reaches_the_leader() {
        let start_time = Instant::now();
        let mut timer = SessionTimer::new(60 * SECOND, 50 * SECOND, start_time);
        assert_eq!(find_timeout_seconds(&timer, start_time), Some(15));
        timer.record_renewal(start_time + 5 * SECOND);
        assert_eq!(find_timeout_seconds(&timer, start_time), Some(66));
    }

    #[test]
    fn pause_of_the_leader_delays_the_timeout_by_its_duration() {
        let start_time = Instant::now();
        let mut timer = SessionTimer::new(60 * SECOND, Duration::ZERO, start_time);
        timer.skip_time(10 * SECOND, start_time + 40 * SECOND);
        assert_eq!(find_timeout_seconds(&timer, start_time), Some(71));
    }

    #[test]
    fn silence_counts_as_recorded_from_its_proposal_until_the_commit_of_its_end() {
        let start_time = Instant::now();
        let mut timer = SessionTimer::new(60 * SECOND, Duration::ZERO, start_time);
        assert_eq!(timer.begin_silence_record(start_time + 2 * SECOND), None);
        assert_eq!(timer.begin_silence_record(start_time + 4 * SECOND), Some(4 * SECOND));
        timer.record_renewal(start_time + 5 * SECOND);
        assert!(timer.has_recorded_silence());
        timer.finish_silence_record(4 * SECOND);
        assert_eq!(timer.begin_silence_record(start_time + 5 * SECOND), Some(Duration::ZERO));
        assert!(timer.has_recorded_silence());
        timer.finish_silence_record(Duration::ZERO);
        assert!(!timer.has_recorded_silence());
    }

    #[test]
    fn probes_time_out_only_while_renewals_arrive() {
        for (pause_seconds, expected_seconds) in [(0, 61), (59, 120)] {
            let start_time = Instant::now();
            let mut timer = SessionTimer::new(60 * SECOND, Duration::ZERO, start_time);
            let timeout_seconds = (0..200).find(|&seconds| {
                if seconds <= 10 || seconds >= 10 + pause_seconds {
                    timer.record_renewal(start_time + seconds * SECOND);
                }
                timer.record_probe(start_time + seconds * SECOND)
            });
            assert_eq!(timeout_seconds, Some(expected_seconds));
        }
    }

    #[test]
    fn only_requests_end_the_stall_of_an_awaited_session() {
        let start_time = Instant::now();
        let mut timer = SessionTimer::new(60 * SECOND, Duration::ZERO, start_time);
        assert_eq!(timer.get_stall_time(start_time + 5 * SECOND), None);
        timer.set_awaited(true, start_time + 10 * SECOND);
        timer.record_renewal(start_time + 20 * SECOND);
        timer.set_awaited(true, start_time + 20 * SECOND);
        assert_eq!(timer.get_stall_time(start_time + 30 * SECOND), Some(20 * SECOND));
        timer.record_request(start_time + 29 * SECOND);
        assert_eq!(timer.get_stall_time(start_time + 30 * SECOND), Some(SECOND));
    }
}

//! What a client has learned from its recent reads of fragments.

use std::time::Duration;

use tokio::time::Instant;

/// Shortest time for which a read waits for a fragment before it requests others too.
pub(super) const MIN_HEDGE_DELAY: Duration = Duration::from_millis(250);
/// The delay grows by this multiple of the mean latency. Decoding reads up to k times the bytes of one fragment, which
/// a busy pool cannot afford.
const HEDGE_LATENCY_FACTOR: u32 = 4;
/// Each reply has one part in this many of the mean latency.
const LATENCY_WEIGHT_DIVISOR: u32 = 16;
/// Time after a read that needed parity for which further ones are expected.
const RECOVERY_MEMORY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct FragmentReadHistory {
    mean_latency: Duration,
    last_hedge_time: Option<Instant>,
    last_recovery_time: Option<Instant>,
}

impl FragmentReadHistory {
    pub fn record_latency(&mut self, latency: Duration) {
        self.mean_latency = (self.mean_latency * (LATENCY_WEIGHT_DIVISOR - 1) + latency) / LATENCY_WEIGHT_DIVISOR;
    }

    /// Returns whether a read that began at `start_time` may hedge. Only one may do so within each delay.
    ///
    /// `is_permitted` is asked last.
    pub fn try_start_hedge(&mut self, start_time: Instant, now: Instant, is_permitted: impl FnOnce() -> bool) -> bool {
        let delay = MIN_HEDGE_DELAY + HEDGE_LATENCY_FACTOR * self.mean_latency;
        let is_due =
            now >= self.last_hedge_time.map_or(start_time, |time| time.max(start_time)) + delay && is_permitted();
        if is_due {
            self.last_hedge_time = Some(now);
        }
        is_due
    }

    pub fn record_recovery(&mut self, now: Instant) {
        self.last_recovery_time = Some(now);
    }

    pub fn has_recent_recovery(&self, now: Instant) -> bool {
        self.last_recovery_time.is_some_and(|time| now < time + RECOVERY_MEMORY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hedges_are_spaced_and_wait_longer_in_a_busy_pool() {
        let (start_time, mut history) = (Instant::now(), FragmentReadHistory::default());
        let results = [0, 1, 1, 2]
            .map(|count| history.try_start_hedge(start_time, start_time + count * MIN_HEDGE_DELAY, || true));
        assert_eq!(results, [false, true, false, true]);
        (0..100).for_each(|_| history.record_latency(Duration::from_secs(1)));
        assert_eq!(
            [4, 5].map(|seconds| history.try_start_hedge(
                start_time,
                start_time + Duration::from_secs(seconds),
                || true
            )),
            [false, true]
        );
    }
}

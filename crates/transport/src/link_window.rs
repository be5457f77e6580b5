//! The number of bytes that may be in transit on one direction of a link. It follows the measured rate.

use std::time::Duration;

use tokio::time::Instant;

/// The window is what the link delivers in this time.
const RATE_TIME_CONSTANT: Duration = Duration::from_millis(250);
/// The highest rate is forgotten slowly, unless waiting payloads show that the present rate is all that the link has.
const PEAK_TIME_CONSTANT: Duration = Duration::from_secs(10);
const BACKLOGGED_PEAK_TIME_CONSTANT: Duration = Duration::from_secs(1);
/// Short payloads spend most of their time in the round trip of their grant, so two of them cannot fill a link.
/// While transfers are slow, half of this suffices.
const MIN_WINDOW_BYTES: f64 = (512 << 10) as f64;
/// Transfers that take this long on average, from their first byte, keep the link busy without further ones.
const SLOW_TRANSFER_TIME: Duration = Duration::from_millis(150);
/// Each transfer has one part in this many of that average.
const TRANSFER_WEIGHT_DIVISOR: u32 = 8;
/// One connection fills the round trip of the other's grant. Four cause eight times the retransmission timeouts.
const MIN_FLOW_COUNT: f64 = 2.0;
/// While transfers are fast, late senders and advance credit may hold this multiple of the window: 2 s of the link.
const OVERCOMMIT_FACTOR: f64 = 8.0;
/// Under a backlog, one round in [`PROBE_PERIOD`] has twice the window, which stays if the rate rises by [`MIN_PROBE_GAIN`].
/// Senders that are slower than the link would otherwise keep the rate, and so the window, low.
const ROUND_TIME: Duration = Duration::from_secs(1);
const PROBE_PERIOD: u32 = 4;
const MIN_PROBE_GAIN: f64 = 1.5;
const GAIN_TIME_CONSTANT: Duration = Duration::from_secs(20);

/// The rounds of an uninterrupted backlog.
struct Rounds {
    start_time: Instant,
    delivered_bytes: u64,
    /// The highest rate of a round, in bytes per second.
    best_rate: f64,
    /// The rounds until the next probe. It is 0 during one.
    remaining_count: u32,
}

pub(crate) struct LinkWindow {
    update_time: Instant,
    /// The delivered bytes, with exponential decay, and the decaying maximum of that value.
    recent_bytes: f64,
    peak_bytes: f64,
    /// The factor that successful probes have added.
    gain: f64,
    rounds: Option<Rounds>,
    mean_transfer_time: Duration,
}

impl LinkWindow {
    pub fn new(now: Instant) -> Self {
        Self {
            update_time: now,
            recent_bytes: 0.0,
            peak_bytes: 0.0,
            gain: 1.0,
            rounds: None,
            mean_transfer_time: Duration::ZERO,
        }
    }

    /// Adds `delivered_bytes`. `has_backlog` is whether payloads have waited since the last call.
    pub fn record_delivery(&mut self, delivered_bytes: u64, has_backlog: bool, now: Instant) {
        let elapsed_time = now.saturating_duration_since(self.update_time);
        self.update_time = self.update_time.max(now);
        let compute_decay = |time_constant| (-elapsed_time.div_duration_f64(time_constant)).exp();
        let peak_decay = compute_decay(if has_backlog { BACKLOGGED_PEAK_TIME_CONSTANT } else { PEAK_TIME_CONSTANT });
        self.recent_bytes = self.recent_bytes * compute_decay(RATE_TIME_CONSTANT) + delivered_bytes as f64;
        self.peak_bytes = self.recent_bytes.max(self.peak_bytes * peak_decay);
        self.gain = (self.gain * compute_decay(GAIN_TIME_CONSTANT)).max(1.0);
        self.mean_transfer_time = self.mean_transfer_time.mul_f64(compute_decay(PEAK_TIME_CONSTANT));
        match has_backlog {
            true => self.advance_round(delivered_bytes, now),
            false => self.rounds = None,
        }
    }

    /// Records a transfer that has taken `duration` so far.
    pub fn record_transfer(&mut self, duration: Duration, is_finished: bool) {
        if is_finished || duration > self.mean_transfer_time {
            // One stalled connection must not outweigh many fast ones.
            let duration = duration.min(4 * SLOW_TRANSFER_TIME);
            self.mean_transfer_time =
                (self.mean_transfer_time * (TRANSFER_WEIGHT_DIVISOR - 1) + duration) / TRANSFER_WEIGHT_DIVISOR;
        }
    }

    fn has_slow_transfers(&self) -> bool {
        self.mean_transfer_time >= SLOW_TRANSFER_TIME
    }

    fn advance_round(&mut self, delivered_bytes: u64, now: Instant) {
        let rounds = self.rounds.get_or_insert(Rounds {
            start_time: now,
            delivered_bytes: 0,
            best_rate: 0.0,
            remaining_count: 2,
        });
        rounds.delivered_bytes += delivered_bytes;
        let duration = now.saturating_duration_since(rounds.start_time);
        if duration < ROUND_TIME {
            return;
        }
        let rate = std::mem::take(&mut rounds.delivered_bytes) as f64 / duration.as_secs_f64();
        match rounds.remaining_count {
            0 if rate > MIN_PROBE_GAIN * rounds.best_rate => self.gain = (2.0 * self.gain).min(OVERCOMMIT_FACTOR),
            0 => rounds.remaining_count = PROBE_PERIOD - 1,
            _ => rounds.remaining_count -= 1,
        }
        let best_rate = rounds.best_rate * (-duration.div_duration_f64(PEAK_TIME_CONSTANT)).exp();
        (rounds.start_time, rounds.best_rate) = (now, best_rate.max(rate));
    }

    fn get_factor(&self) -> f64 {
        if self.rounds.as_ref().is_some_and(|rounds| rounds.remaining_count == 0) { 2.0 * self.gain } else { self.gain }
    }

    /// Returns the limit on the bytes of the transfers that advance.
    pub fn get_window_bytes(&self) -> u64 {
        let min_bytes = if self.has_slow_transfers() { MIN_WINDOW_BYTES / 2.0 } else { MIN_WINDOW_BYTES };
        (self.get_factor() * self.peak_bytes.max(min_bytes)) as u64
    }

    /// Returns whether the link delivers far less than it recently has.
    pub fn is_underused(&self) -> bool {
        self.recent_bytes <= self.peak_bytes / 2.0
    }

    /// Returns the number of connections that may transfer a payload of any length.
    pub fn get_min_flow_count(&self) -> u64 {
        (self.get_factor() * MIN_FLOW_COUNT) as u64
    }

    /// Returns the limit on all bytes that their senders may send, including those of late senders and advance credit.
    pub fn get_commitment_limit_bytes(&self) -> u64 {
        let factor = if self.has_slow_transfers() { 0.0 } else { OVERCOMMIT_FACTOR };
        (2 * self.get_window_bytes()).max((factor * self.recent_bytes.max(MIN_WINDOW_BYTES)) as u64)
    }

    /// Returns the number of connections that may have a grant of any length, if few of them advance.
    pub fn get_min_committed_count(&self) -> u64 {
        self.get_min_flow_count() * if self.has_slow_transfers() { 2 } else { 4 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(10);

    /// Returns the window after 20 s of a backlog, in which `compute_rate` turns a window into bytes per second.
    fn run_backlog(compute_rate: impl Fn(f64) -> f64) -> f64 {
        let start_time = Instant::now();
        let mut window = LinkWindow::new(start_time);
        for step in 1..=2000 {
            let delivered_bytes = compute_rate(window.get_window_bytes() as f64) * STEP.as_secs_f64();
            window.record_delivery(delivered_bytes as u64, true, start_time + step * STEP);
        }
        window.get_window_bytes() as f64
    }

    #[test]
    fn window_of_a_full_link_stays_below_a_second() {
        for link_rate in [2e6, 25e6, 10e9] {
            let seconds = run_backlog(|window_bytes| (window_bytes / 0.02).min(link_rate)) / link_rate;
            assert!((0.2..1.0).contains(&seconds), "the window is {seconds} s at {link_rate} bytes per second");
        }
    }

    #[test]
    fn window_grows_until_slow_senders_fill_the_link() {
        let (link_rate, transfer_seconds) = (100e6, 0.6);
        let window_bytes = run_backlog(|window_bytes| (window_bytes / transfer_seconds).min(link_rate));
        assert!(window_bytes >= 0.8 * link_rate * transfer_seconds, "the window is {window_bytes} bytes");
    }
}

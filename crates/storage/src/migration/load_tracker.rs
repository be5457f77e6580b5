//! Decides whether clients keep this server busy, from its own writes and from the load of the pool.
//!
//! A server's queue is often empty for a moment in a checkpoint, because each client waits for its slowest holder. A
//! copy that starts then delays the next writes, so only the whole pool can tell that the checkpoint has ended.
//!
//! Background work waits only while the server is busy, and only a burst makes it busy. Load that has lasted for
//! [`MAX_BURST_DURATION`] is *sustained*, and stops nothing. That one limit bounds every wait for clients.

use std::time::Duration;

use epochfs_protocol::map::Load;
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use tokio::time::Instant;

/// Unsynced bytes of client writes that make the server busy. The smallest fragment does, and a log file does not.
pub const BUSY_WRITE_BYTES: u64 = 64 * 1024;
/// Time for which the server still counts as busy after that.
pub const BUSY_INTERVAL: Duration = Duration::from_millis(50);
/// The same time while the pool has client writes. A server without writes for this long is not part of their job.
const POOL_BUSY_INTERVAL: Duration = Duration::from_secs(1);
/// Time under load after which the load is sustained. It is twice the target time of a checkpoint.
pub const MAX_BURST_DURATION: Duration = Duration::from_secs(60);
/// Idle time cancels this multiple of time under load, so a server is busy for at most 3/4 of any long period.
const RECOVERY_FACTOR: u32 = 3;
/// Time after which a load that the map leader has reported is ignored.
const POOL_LOAD_LIFETIME: Duration = Duration::from_secs(1);
/// Time without progress or client writes, after which a backfill no longer delays conversions. It may need their space.
const BACKFILL_STALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct LoadTracker {
    unsynced_write_bytes: u64,
    /// The last time at which the unsynced bytes were at least [`BUSY_WRITE_BYTES`].
    last_busy_time: Option<Instant>,
    pool_load: Option<(Load, Instant)>,
    /// The last time at which backfill has stored data, or has had to wait for clients since.
    last_backfill_time: Option<Instant>,
    /// The time under load that idle time has not cancelled, until `update_time`.
    burst_duration: Duration,
    update_time: Option<Instant>,
    /// Set when `burst_duration` reaches its limit, and cleared when it is zero. A change cancels fetches, so it is rare.
    is_sustained: bool,
}

impl LoadTracker {
    pub fn start_write(&mut self, bytes: u64, now: Instant) {
        self.update_burst(now);
        self.unsynced_write_bytes += bytes;
    }

    pub fn finish_write(&mut self, bytes: u64, now: Instant) {
        self.update_burst(now);
        if self.unsynced_write_bytes >= BUSY_WRITE_BYTES {
            self.last_busy_time = Some(now);
        }
        self.unsynced_write_bytes -= bytes;
    }

    pub fn record_backfill_progress(&mut self, now: Instant) {
        self.last_backfill_time = Some(now);
    }

    pub fn set_pool_load(&mut self, load: Load, now: Instant) {
        self.update_burst(now);
        self.pool_load = Some((load, now));
    }

    /// Accounts for the time since the last call, in which the load has ended at most once. Each heartbeat calls it.
    fn update_burst(&mut self, now: Instant) {
        let elapsed_time = self.update_time.replace(now).map_or(Duration::ZERO, |time| now - time);
        let own_end_time = self.last_busy_time.map(|time| time + BUSY_INTERVAL);
        let busy_pool = self.pool_load.filter(|(load, _)| load.has_client_writes);
        let end_time = own_end_time.max(busy_pool.map(|(_, time)| time + POOL_LOAD_LIFETIME));
        let idle_time = match end_time {
            _ if self.unsynced_write_bytes >= BUSY_WRITE_BYTES => Duration::ZERO,
            Some(end_time) => elapsed_time.min(now - end_time),
            None => elapsed_time,
        };
        let burst_duration = (self.burst_duration + (elapsed_time - idle_time)).min(MAX_BURST_DURATION);
        if burst_duration == MAX_BURST_DURATION && !self.is_sustained && is_safeguard_enabled(Safeguard::YieldLimit) {
            record_coverage("pacer: sustained load");
            self.is_sustained = true;
        }
        self.burst_duration = burst_duration.saturating_sub(idle_time * RECOVERY_FACTOR);
        self.is_sustained &= !self.burst_duration.is_zero();
    }

    pub fn is_sustained(&self) -> bool {
        self.is_sustained
    }

    fn get_pool_load(&self, now: Instant) -> Load {
        self.pool_load.filter(|(_, time)| now - *time < POOL_LOAD_LIFETIME).map(|(load, _)| load).unwrap_or_default()
    }

    fn has_writes_within(&self, interval: Duration, now: Instant) -> bool {
        self.unsynced_write_bytes >= BUSY_WRITE_BYTES || self.last_busy_time.is_some_and(|time| now - time < interval)
    }

    /// Returns whether background work without a share must wait.
    pub fn is_busy(&self, now: Instant) -> bool {
        !self.is_sustained && self.has_writes(now)
    }

    pub fn has_writes(&self, now: Instant) -> bool {
        let is_pool_busy = self.get_pool_load(now).has_client_writes;
        self.has_writes_within(if is_pool_busy { POOL_BUSY_INTERVAL } else { BUSY_INTERVAL }, now)
    }

    pub fn has_pool_backfill(&self, now: Instant) -> bool {
        self.get_pool_load(now).has_backfill && is_safeguard_enabled(Safeguard::BackfillBeforeConversion)
    }

    /// Returns the load for a heartbeat. `has_missing_data` tells whether backfill has work.
    pub fn sample_own_load(&mut self, has_missing_data: bool, now: Instant) -> Load {
        self.update_burst(now);
        let is_delayed = !self.is_sustained && (self.has_writes(now) || self.get_pool_load(now).has_client_writes);
        self.last_backfill_time = if is_delayed { Some(now) } else { self.last_backfill_time };
        let is_recent = self.last_backfill_time.is_some_and(|time| now - time < BACKFILL_STALL_TIMEOUT);
        Load {
            has_client_writes: self.has_writes_within(BUSY_INTERVAL, now),
            has_backfill: has_missing_data && is_recent,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUSY_POOL: Load = Load { has_client_writes: true, has_backfill: false };

    #[test]
    fn busy_pool_bridges_the_gaps_only_of_a_server_with_writes() {
        let (mut tracker, start_time) = (LoadTracker::default(), Instant::now());
        tracker.set_pool_load(BUSY_POOL, start_time);
        assert!(!tracker.is_busy(start_time));
        tracker.start_write(BUSY_WRITE_BYTES, start_time);
        tracker.finish_write(BUSY_WRITE_BYTES, start_time);
        let gap_time = start_time + 5 * BUSY_INTERVAL;
        assert!(tracker.is_busy(gap_time));
        // Otherwise the pool's load would sustain itself.
        assert!(!tracker.sample_own_load(false, gap_time).has_client_writes);
        tracker.set_pool_load(Load::default(), gap_time);
        assert!(!tracker.is_busy(gap_time));
    }

    /// Returns the busy seconds of 1,000, in which clients write for `write_seconds` of every `period_seconds`.
    fn count_busy_seconds(write_seconds: u64, period_seconds: u64) -> usize {
        let (mut tracker, start_time) = (LoadTracker::default(), Instant::now());
        let is_busy = |seconds: &u64| {
            let now = start_time + Duration::from_secs(*seconds);
            let bytes = if seconds % period_seconds < write_seconds { BUSY_WRITE_BYTES } else { 0 };
            tracker.start_write(bytes, now);
            let is_busy = tracker.is_busy(now + 2 * BUSY_INTERVAL);
            tracker.finish_write(bytes, now + Duration::from_secs(1));
            is_busy
        };
        (0..1000).filter(is_busy).count()
    }

    #[test]
    fn server_is_busy_throughout_bursts_and_for_at_most_three_quarters_of_the_time() {
        assert_eq!([(55, 100), (2, 4)].map(|(write, period)| count_busy_seconds(write, period)), [550, 500]);
        assert_eq!([(1, 1), (100, 200)].map(|(write, period)| count_busy_seconds(write, period)), [60, 300]);
        for period_seconds in (1..200).step_by(7) {
            for write_seconds in 0..=period_seconds {
                let busy_seconds = count_busy_seconds(write_seconds, period_seconds);
                assert!(busy_seconds <= 810, "{busy_seconds} s with writes for {write_seconds} of {period_seconds} s");
            }
        }
    }

    #[test]
    fn stalled_backfill_delays_no_conversion_under_sustained_load_of_other_servers() {
        let (mut tracker, start_time) = (LoadTracker::default(), Instant::now());
        let has_backfill = |seconds: &u64| {
            let now = start_time + Duration::from_secs(*seconds);
            tracker.set_pool_load(BUSY_POOL, now);
            tracker.sample_own_load(true, now).has_backfill
        };
        assert_eq!((0..100).filter(has_backfill).last(), Some(MAX_BURST_DURATION.as_secs()));
    }

    #[test]
    fn stalled_backfill_delays_no_conversion() {
        let (mut tracker, start_time) = (LoadTracker::default(), Instant::now());
        tracker.record_backfill_progress(start_time);
        assert!(tracker.sample_own_load(true, start_time + BACKFILL_STALL_TIMEOUT / 2).has_backfill);
        assert!(!tracker.sample_own_load(false, start_time + BACKFILL_STALL_TIMEOUT / 2).has_backfill);
        assert!(!tracker.sample_own_load(true, start_time + BACKFILL_STALL_TIMEOUT).has_backfill);
    }
}

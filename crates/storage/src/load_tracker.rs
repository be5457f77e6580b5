//! Decides whether clients keep this server busy, from its own writes and from the load of the pool.
//!
//! A server's queue is often empty for a moment in a checkpoint, because each client waits for its slowest holder. A
//! copy that starts then delays the next writes, so only the whole pool can tell that the checkpoint has ended.

use std::time::Duration;

use epochfs_protocol::map::Load;
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use tokio::time::Instant;

/// Unsynced bytes of client writes that make the server busy. The smallest fragment does, and a log file does not.
pub const BUSY_WRITE_BYTES: u64 = 64 * 1024;
/// Time for which the server still counts as busy after that.
pub const BUSY_INTERVAL: Duration = Duration::from_millis(50);
/// The same time while the pool has client writes. A server without writes for this long is not part of their job.
const POOL_BUSY_INTERVAL: Duration = Duration::from_secs(1);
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
}

impl LoadTracker {
    pub fn start_write(&mut self, bytes: u64) {
        self.unsynced_write_bytes += bytes;
    }

    pub fn finish_write(&mut self, bytes: u64, now: Instant) {
        if self.unsynced_write_bytes >= BUSY_WRITE_BYTES {
            self.last_busy_time = Some(now);
        }
        self.unsynced_write_bytes -= bytes;
    }

    pub fn record_backfill_progress(&mut self, now: Instant) {
        self.last_backfill_time = Some(now);
    }

    pub fn set_pool_load(&mut self, load: Load, now: Instant) {
        self.pool_load = Some((load, now));
    }

    fn get_pool_load(&self, now: Instant) -> Load {
        self.pool_load.filter(|(_, time)| now - *time < POOL_LOAD_LIFETIME).map(|(load, _)| load).unwrap_or_default()
    }

    fn has_writes_within(&self, interval: Duration, now: Instant) -> bool {
        self.unsynced_write_bytes >= BUSY_WRITE_BYTES || self.last_busy_time.is_some_and(|time| now - time < interval)
    }

    pub fn is_busy(&self, now: Instant) -> bool {
        let is_pool_busy = self.get_pool_load(now).has_client_writes;
        self.has_writes_within(if is_pool_busy { POOL_BUSY_INTERVAL } else { BUSY_INTERVAL }, now)
    }

    pub fn has_pool_backfill(&self, now: Instant) -> bool {
        self.get_pool_load(now).has_backfill && is_safeguard_enabled(Safeguard::BackfillBeforeConversion)
    }

    /// Returns the load for a heartbeat. `has_missing_data` tells whether backfill has work.
    pub fn sample_own_load(&mut self, has_missing_data: bool, now: Instant) -> Load {
        let is_delayed = self.is_busy(now) || self.get_pool_load(now).has_client_writes;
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
        tracker.start_write(BUSY_WRITE_BYTES);
        tracker.finish_write(BUSY_WRITE_BYTES, start_time);
        let gap_time = start_time + 5 * BUSY_INTERVAL;
        assert!(tracker.is_busy(gap_time));
        // Otherwise the pool's load would sustain itself.
        assert!(!tracker.sample_own_load(false, gap_time).has_client_writes);
        tracker.set_pool_load(Load::default(), gap_time);
        assert!(!tracker.is_busy(gap_time));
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

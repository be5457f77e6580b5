//! Gets the `Range` leases back after the reads or appends that have ended them. See `journal/design/server-claims.md`.

use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::claims::CheckOnlyWriters;
use epochfs_protocol::metadata::{Lease, LeaseDemand};
use epochfs_runtime::{record_coverage, spawn};
use tokio::time::Instant;

use super::Inode;
use crate::Error;

/// A client that has not read or appended for this time *only writes*.
const MIN_WRITE_ONLY_TIME: Duration = Duration::from_millis(100);
/// A handover pays once a client has written this much unbuffered, with each write counted as at least the second value.
const MIN_UNBUFFERED_BYTES: u64 = 8 << 20;
const MIN_WRITE_COST_BYTES: u64 = 32 << 10;
/// The time between two attempts doubles this often, because each read after a handover waits for all buffers.
const MAX_BACKOFF_EXPONENT: u32 = 7;

/// How this client has used its `Uncached` lease.
#[derive(Default)]
pub(super) struct RangeRecovery {
    /// The time of the last call that a `Range` lease does not allow.
    last_access_time: Option<Instant>,
    /// The cost of the writes since that call and the last attempt.
    unbuffered_bytes: u64,
    attempt_count: u32,
    next_attempt_time: Option<Instant>,
}

impl RangeRecovery {
    pub fn record_unclaimed_access(&mut self, now: Instant) {
        (self.last_access_time, self.unbuffered_bytes) = (Some(now), 0);
    }

    fn is_only_writing(&self, now: Instant) -> bool {
        self.last_access_time.is_none_or(|time| now >= time + MIN_WRITE_ONLY_TIME)
    }

    /// Returns whether to start an attempt.
    fn record_write(&mut self, length: u64, now: Instant) -> bool {
        self.unbuffered_bytes += length.max(MIN_WRITE_COST_BYTES);
        let is_due = self.unbuffered_bytes >= MIN_UNBUFFERED_BYTES
            && self.is_only_writing(now)
            && self.next_attempt_time.is_none_or(|time| now >= time);
        if is_due {
            let delay = MIN_WRITE_ONLY_TIME * (1 << self.attempt_count.min(MAX_BACKOFF_EXPONENT));
            (self.unbuffered_bytes, self.next_attempt_time) = (0, Some(now + delay));
            self.attempt_count += 1;
        }
        is_due
    }
}

impl Inode {
    /// Records a write of `length` bytes under the `Uncached` lease.
    pub(super) fn record_unbuffered_write(self: &Arc<Self>, length: u64) {
        let is_due = self.state.lock().range_recovery.record_write(length, Instant::now());
        if is_due && self.has_lease_demands() {
            // The next write reports the end of the session.
            spawn(self.clone().recover_range_lease());
        }
    }

    pub fn is_only_writing(&self) -> bool {
        self.state.lock().range_recovery.is_only_writing(Instant::now())
    }

    async fn recover_range_lease(self: Arc<Self>) -> Result<(), Error> {
        // A demand alone would wait for a paused client, and the others' calls would queue behind it.
        let request = CheckOnlyWriters { session_id: self.session.id, inode_id: self.id };
        if self.session.call_metadata(&request).await? && self.get_lease() == Lease::Uncached {
            record_coverage("ranges: lease demanded again");
            self.hold_lease(LeaseDemand::Growth).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the times of the attempts of a client that writes 1 MiB every 10 ms, in milliseconds.
    fn list_attempt_times(read_interval_milliseconds: u64) -> Vec<u64> {
        let (mut recovery, start_time) = (RangeRecovery::default(), Instant::now());
        let is_attempt = |milliseconds: &u64| {
            let now = start_time + Duration::from_millis(*milliseconds);
            if milliseconds.is_multiple_of(read_interval_milliseconds) {
                recovery.record_unclaimed_access(now);
            }
            recovery.record_write(1 << 20, now)
        };
        (0..2000).step_by(10).filter(is_attempt).collect()
    }

    #[test]
    fn attempts_follow_the_last_read_at_doubling_intervals() {
        assert_eq!(list_attempt_times(10_000), [100, 200, 400, 800, 1600]);
        assert_eq!(list_attempt_times(100), []);
    }
}

//! Detection of stalled transfers and silent peers.
//!
//! A connection with unfinished calls is checked every `CHECK_INTERVAL`; an idle one has no timer. The limits count
//! checks and not elapsed time, so a process that was itself paused does not blame its peers.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub(crate) const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A server with unfinished requests sends a keepalive frame at this number of checks.
pub(crate) const KEEPALIVE_CHECK_COUNT: u32 = 2;
pub(crate) const KEEPALIVE_INTERVAL: Duration = CHECK_INTERVAL.saturating_mul(KEEPALIVE_CHECK_COUNT);
/// A caller closes a connection that has unfinished calls and received nothing during this number of checks.
pub(crate) const MAX_SILENT_CHECK_COUNT: u32 = 5;
/// A server closes a connection whose transfer was stalled during this number of checks.
pub(crate) const MAX_STALLED_CHECK_COUNT: u32 = 4;
/// A transfer that moves less between two checks is stalled.
const MIN_PROGRESS_BYTES: u64 = 4096;

/// Returns the further checks that a connection gets for `path_delay`: enough for two retransmissions and a reply.
pub(crate) fn count_congestion_checks(path_delay: Duration) -> u32 {
    (8 * path_delay).div_duration_f32(CHECK_INTERVAL) as u32
}

/// Counters of one direction of a connection.
#[derive(Default)]
pub(crate) struct Activity {
    /// Incremented at the start and at the end of each transfer, so it is odd during one.
    phase: AtomicU64,
    byte_count: AtomicU64,
}

impl Activity {
    /// Records that the progress of this direction now depends on the peer.
    pub fn start_transfer(&self) {
        self.phase.fetch_add(1, Relaxed);
    }

    pub fn end_transfer(&self) {
        self.phase.fetch_add(1, Relaxed);
    }

    pub fn add_bytes(&self, length: usize) {
        self.byte_count.fetch_add(length as u64, Relaxed);
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count.load(Relaxed)
    }

    pub fn is_transferring(&self) -> bool {
        self.phase.load(Relaxed) % 2 == 1
    }
}

/// Compares the [`Activity`] of consecutive checks.
#[derive(Default)]
pub(crate) struct StallDetector {
    phase: u64,
    byte_count: u64,
    stalled_check_count: u32,
}

impl StallDetector {
    /// Returns the number of consecutive check intervals during which one transfer was stalled.
    pub fn count_stalled_checks(&mut self, activity: &Activity) -> u32 {
        let (phase, byte_count) = (activity.phase.load(Relaxed), activity.get_byte_count());
        let is_stalled =
            activity.is_transferring() && phase == self.phase && byte_count < self.byte_count + MIN_PROGRESS_BYTES;
        *self =
            Self { phase, byte_count, stalled_check_count: if is_stalled { self.stalled_check_count + 1 } else { 0 } };
        self.stalled_check_count
    }
}

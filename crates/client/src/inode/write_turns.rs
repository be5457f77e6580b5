//! Lets a file's only writer buffer in *turns*, between which its readers run. See `journal/design/write-turns.md`.
//!
//! It only chooses when to demand and release leases, so no rule of coherence depends on it.

use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::metadata::{CheckFollowers, Grant, Lease, LeaseDemand, Sharing};
use epochfs_runtime::{record_coverage, spawn};
use tokio::time::{Instant, sleep};

use super::Inode;
use super::size::ChangeCursor;
use crate::Error;

/// A turn delays recalls until this time after its grant, unless the writer pauses for `MAX_WRITE_GAP`.
const MAX_TURN_TIME: Duration = Duration::from_millis(300);
const MAX_WRITE_GAP: Duration = Duration::from_millis(5);
/// The next turn follows after this time under the `Uncached` lease, and after this many writes.
const MIN_UNCACHED_TIME: Duration = Duration::from_millis(75);
const MIN_WRITE_COUNT: u64 = 32;
/// That count doubles after each refused turn, and after each one with fewer changes, up to this many times.
const MAX_BACKOFF_EXPONENT: u32 = 8;

#[derive(Default)]
pub(super) struct WriteTurns {
    /// The end of the current turn, and this client's changes at its start.
    turn: Option<(Instant, ChangeCursor)>,
    has_had_grant: bool,
    /// Whether a task is asking for a turn.
    is_requested: bool,
    /// The time of the first unbuffered write since the last grant or request, and the number of such writes.
    unbuffered_writes: Option<(Instant, u64)>,
    backoff_exponent: u32,
}

impl WriteTurns {
    /// Only the first grant and the requested ones start a turn. The others can alternate with a mapping's page reads.
    pub fn record_grant(&mut self, grant: Option<Grant>, demand: LeaseDemand, cursor: ChangeCursor, now: Instant) {
        let is_turn = (self.is_requested | !std::mem::replace(&mut self.has_had_grant, true))
            && matches!(demand, LeaseDemand::Write | LeaseDemand::UnclaimedWrite | LeaseDemand::Growth)
            && grant.is_some_and(|grant| (grant.lease, grant.sharing) == (Lease::Exclusive, Sharing::Any));
        (self.turn, self.unbuffered_writes) = (is_turn.then_some((now + MAX_TURN_TIME, cursor)), None);
    }

    /// Returns whether to ask for a turn.
    fn record_unbuffered_write(&mut self, now: Instant) -> bool {
        let (start_time, count) = self.unbuffered_writes.get_or_insert((now, 0));
        *count += 1;
        let is_due = *count >= MIN_WRITE_COUNT << self.backoff_exponent
            && now >= *start_time + MIN_UNCACHED_TIME
            && !self.is_requested;
        if is_due {
            (self.is_requested, self.unbuffered_writes) = (true, None);
            self.backoff_exponent = MAX_BACKOFF_EXPONENT.min(self.backoff_exponent + 1);
        }
        is_due
    }

    fn record_turn_end(&mut self, change_count: u64) {
        if change_count >= MIN_WRITE_COUNT {
            self.backoff_exponent = 0;
        }
    }
}

impl Inode {
    /// Call it for each write or append under a session's `Uncached` lease.
    pub(super) fn request_turn_if_due(self: &Arc<Self>) {
        if self.state.lock().write_turns.record_unbuffered_write(Instant::now()) {
            let inode = self.clone();
            spawn(async move {
                // The next write reports the end of the session.
                inode.request_turn().await.ok();
                inode.state.lock().write_turns.is_requested = false;
            });
        }
    }

    async fn request_turn(self: &Arc<Self>) -> Result<(), Error> {
        // A demand alone would wait for a paused reader.
        let request = CheckFollowers { session_id: self.session.id, inode_id: self.id };
        if self.session.call_metadata(&request).await? && self.get_lease() == Lease::Uncached {
            record_coverage("lease: turn demanded");
            self.hold_lease(LeaseDemand::Growth).await?;
        }
        Ok(())
    }

    /// Returns when the lease may be released. It holds no lock that a write needs.
    pub(super) async fn wait_for_turn_end(&self) {
        let Some((deadline, initial_cursor)) = self.state.lock().write_turns.turn.take() else { return };
        let get_cursor = || self.state.lock().size.get_cursor();
        let mut previous_cursor = None;
        while Instant::now() < deadline && previous_cursor.replace(get_cursor()) != Some(get_cursor()) {
            record_coverage("lease: recall delayed by a turn");
            sleep(MAX_WRITE_GAP).await;
        }
        let change_count = get_cursor().count_changes_since(initial_cursor);
        self.state.lock().write_turns.record_turn_end(change_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of writes, one in each millisecond, before the next request. Its turn has `change_count`.
    fn run_cycle(turns: &mut WriteTurns, change_count: u64) -> Option<u64> {
        let start_time = Instant::now();
        let count = (0..10_000).find(|index| turns.record_unbuffered_write(start_time + Duration::from_millis(*index)));
        turns.is_requested = false;
        turns.record_turn_end(change_count);
        count.map(|index| index + 1)
    }

    #[test]
    fn short_turns_become_rarer_until_a_long_one() {
        let mut turns = WriteTurns::default();
        let counts = [1, 1, 1, 1000, 1].map(|change_count| run_cycle(&mut turns, change_count));
        assert_eq!(counts, [76, 76, 128, 256, 76].map(Some));
    }
}

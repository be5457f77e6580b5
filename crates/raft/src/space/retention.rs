//! Decides which log entries the leader keeps for members that lag.
//!
//! openraft's own policy purges during the transfer of a snapshot. Under load, the receiver then needs another one.

use std::collections::VecDeque;

use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use openraft::LogIdOptionExt;

use crate::member::Member;

/// The entries for a reachable member may take the spare space divided by this.
const REACHABLE_SPACE_DIVISOR: u64 = 4;
/// The entries for an unreachable member may take the spare space divided by this.
const UNREACHABLE_SPACE_DIVISOR: u64 = 16;
/// Bounds the number of samples of a log that grows slowly.
const SAMPLE_INTERVAL_BYTES: u64 = 64 << 10;

/// The end of the log at one time.
#[derive(Clone, Copy, Debug, Default)]
struct LogEnd {
    entry_count: u64,
    /// See [`crate::log::store::LogStore::get_appended_bytes`].
    appended_bytes: u64,
}

/// Relates log indexes to bytes. The entries from before this process's start count as empty.
#[derive(Default)]
pub(crate) struct LogRetention {
    /// Ascending.
    samples: VecDeque<LogEnd>,
    current_end: LogEnd,
}

impl LogRetention {
    /// Records that the log has the entries from `purged_count` to `end`. Returns the number of new entries.
    fn record_log(&mut self, purged_count: u64, end: LogEnd) -> u64 {
        self.samples.retain(|sample| (purged_count..=end.entry_count).contains(&sample.entry_count));
        if self.samples.back().is_none_or(|last| end.appended_bytes - last.appended_bytes >= SAMPLE_INTERVAL_BYTES) {
            self.samples.push_back(end);
        }
        end.entry_count.saturating_sub(std::mem::replace(&mut self.current_end, end).entry_count)
    }

    /// Returns the index of the first entry to keep for a member that has `entry_count` entries, within `limit_bytes`.
    fn find_first_kept_index(&self, entry_count: u64, limit_bytes: u64) -> u64 {
        let mut ends = self.samples.iter().chain([&self.current_end]);
        let excess_end = ends.rfind(|end| self.current_end.appended_bytes - end.appended_bytes >= limit_bytes);
        entry_count.max(excess_end.map_or(0, |end| end.entry_count))
    }

    /// Purges the entries that the last snapshot includes, except those that other members need and `spare_bytes` allows.
    pub async fn purge_unneeded_entries(&mut self, member: &Member, spare_bytes: u64) {
        let (purged_count, snapshot_count, member_positions) = member.read_metrics(|metrics| {
            (metrics.purged.next_index(), metrics.snapshot.next_index(), metrics.replication.clone())
        });
        let (entry_count, appended_bytes) = (member.log.get_position().1.next_index(), member.log.get_appended_bytes());
        let new_entry_count = self.record_log(purged_count, LogEnd { entry_count, appended_bytes });
        let member_positions = member_positions.filter(|_| is_safeguard_enabled(Safeguard::LogRetention));
        let needed_indexes = member_positions.into_iter().flatten().map(|(member_id, log_id)| {
            let limit_bytes = match member.is_reachable(member_id) {
                true => spare_bytes / REACHABLE_SPACE_DIVISOR,
                false => (spare_bytes / UNREACHABLE_SPACE_DIVISOR).min(member.options.unreachable_log_bytes),
            };
            self.find_first_kept_index(log_id.next_index(), limit_bytes)
        });
        let kept_count = member.options.snapshot_entry_count;
        // A purge delays the appends behind it, so a long log shrinks in steps.
        let step_end_index = purged_count + new_entry_count + 2 * kept_count;
        let first_kept_index = needed_indexes.fold(snapshot_count.saturating_sub(kept_count), u64::min);
        if first_kept_index > purged_count {
            // A trigger fails only after Raft has stopped, which the node reports.
            drop(member.raft.trigger().purge_log(first_kept_index.min(step_end_index) - 1).await);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_of_a_lagging_member_are_kept_up_to_the_limit() {
        let mut retention = LogRetention::default();
        for step in 0..=10 {
            retention.record_log(0, LogEnd { entry_count: 100 * step, appended_bytes: step << 20 });
        }
        let cases = [(150, 20 << 20), (150, 3 << 20), (950, 3 << 20), (150, 0)];
        let indexes = cases.map(|(entry_count, limit_bytes)| retention.find_first_kept_index(entry_count, limit_bytes));
        assert_eq!(indexes, [150, 700, 950, 1000]);
    }
}

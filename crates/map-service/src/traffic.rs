//! Bandwidth samples and the migration's rate, from the counters in heartbeats.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, SystemTime};

use epochfs_map::Member;
use epochfs_protocol::admin::BandwidthSample;
use epochfs_protocol::map::ServerStatistics;
use epochfs_types::{REPLICA_COUNT, ServerId};

use crate::state::MapState;

const MAX_SAMPLES: usize = 3600;
/// A smaller migration says little about the rate of a large one.
const MIN_MEASURED_BYTES: u64 = 16 << 20;

/// A migration has only just started if a sample moves this multiple of all earlier ones.
const START_FACTOR: u64 = 4;

/// The speed of the current migration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MigrationRate {
    /// Mean since the start, without the time for which it was paused.
    pub bytes_per_second: u64,
    /// Time since the last byte was moved.
    pub idle_time: Duration,
}

#[derive(Default)]
struct Migration {
    active_time: Duration,
    idle_time: Duration,
    moved_bytes: BTreeMap<ServerId, u64>,
}

#[derive(Default)]
pub struct Traffic {
    latest_statistics: BTreeMap<ServerId, (Member, ServerStatistics)>,
    /// Bytes since the last sample.
    written_bytes: u64,
    read_bytes: u64,
    moved_bytes: u64,
    migration: Migration,
    samples: VecDeque<BandwidthSample>,
}

impl Traffic {
    pub fn record_statistics(&mut self, member: Member, statistics: ServerStatistics) {
        let previous = self.latest_statistics.insert(member.server_id, (member, statistics));
        let Some((_, previous)) = previous.filter(|(previous_member, _)| *previous_member == member) else { return };
        let add_increase = |sum: &mut u64, get_counter: fn(&ServerStatistics) -> u64| {
            *sum = sum.saturating_add(get_counter(&statistics).saturating_sub(get_counter(&previous)));
        };
        add_increase(&mut self.written_bytes, |statistics| statistics.client_written_bytes);
        add_increase(&mut self.read_bytes, |statistics| statistics.client_read_bytes);
        add_increase(&mut self.moved_bytes, |statistics| statistics.backfill_moved_bytes);
        let server_bytes = self.migration.moved_bytes.entry(member.server_id).or_default();
        add_increase(server_bytes, |statistics| statistics.backfill_moved_bytes);
    }

    /// Ends a sample of length `duration`. If a migration has finished, returns the rate of its busiest receiver.
    pub fn take_sample(&mut self, state: &MapState, time: SystemTime, duration: Duration) -> Option<u64> {
        self.latest_statistics.retain(|server_id, (member, _)| state.get_live_member(*server_id) == Some(*member));
        let backlogs = self.latest_statistics.values().map(|(_, statistics)| statistics.backfill_remaining_bytes);
        let remaining_bytes = backlogs.fold(0, u64::saturating_add);
        let has_moved = self.moved_bytes > 0;
        // A change can start in mid-checkpoint. That first wait says nothing about the rate of the rest.
        if self.moved_bytes / START_FACTOR > self.get_sampled_bytes() {
            self.migration.active_time = Duration::ZERO;
        }
        self.samples.push_back(BandwidthSample {
            time,
            epoch: state.map.epoch,
            client_write_bytes_per_second: compute_rate(std::mem::take(&mut self.written_bytes), duration),
            client_read_bytes_per_second: compute_rate(std::mem::take(&mut self.read_bytes), duration),
            migration_bytes_per_second: compute_rate(std::mem::take(&mut self.moved_bytes), duration),
            migration_remaining_bytes: remaining_bytes,
        });
        self.samples.drain(..self.samples.len().saturating_sub(MAX_SAMPLES));

        if has_moved || (remaining_bytes > 0 && !state.map.migration.is_paused) {
            self.migration.active_time += duration;
            self.migration.idle_time = if has_moved { Duration::ZERO } else { self.migration.idle_time + duration };
        }
        if remaining_bytes > 0 || has_moved {
            return None;
        }
        let finished = std::mem::take(&mut self.migration);
        let max_bytes = finished.moved_bytes.into_values().max().filter(|bytes| *bytes >= MIN_MEASURED_BYTES)?;
        Some(compute_rate(max_bytes, finished.active_time))
    }

    /// Returns the bytes that the current migration had moved at the last sample.
    fn get_sampled_bytes(&self) -> u64 {
        self.migration.moved_bytes.values().copied().fold(0, u64::saturating_add).saturating_sub(self.moved_bytes)
    }

    pub fn get_migration_rate(&self) -> MigrationRate {
        let bytes_per_second = compute_rate(self.get_sampled_bytes(), self.migration.active_time);
        MigrationRate { bytes_per_second, idle_time: self.migration.idle_time }
    }

    /// Returns the highest rate at which each of `server_count` servers has stored copies of clients' writes.
    pub fn estimate_server_rate(&self, server_count: usize) -> Option<u64> {
        let peak_rate = self.samples.iter().map(|sample| sample.client_write_bytes_per_second).max()?;
        peak_rate
            .saturating_mul(REPLICA_COUNT as u64)
            .checked_div(server_count as u64)
            .filter(|_| peak_rate >= MIN_MEASURED_BYTES)
    }

    pub fn list_samples(&self) -> Vec<BandwidthSample> {
        self.samples.iter().copied().collect()
    }
}

fn compute_rate(bytes: u64, duration: Duration) -> u64 {
    (u128::from(bytes) * 1000).checked_div(duration.as_millis()).unwrap_or(0) as u64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::tests::Cluster;

    #[test]
    fn migration_rate_includes_later_waits_but_not_the_first() {
        let (cluster, mut traffic) = (Cluster::new(3, 1), Traffic::default());
        let mut run_second = |moved_megabytes: u64| {
            let (backfill_moved_bytes, backfill_remaining_bytes) = (moved_megabytes * 1_000_000, 90 - moved_megabytes);
            let statistics = ServerStatistics { backfill_moved_bytes, backfill_remaining_bytes, ..Default::default() };
            traffic.record_statistics(cluster.get_member(0), statistics);
            let finished_rate = traffic.take_sample(&cluster.state, SystemTime::UNIX_EPOCH, Duration::from_secs(1));
            (traffic.get_migration_rate().bytes_per_second / 1_000_000, finished_rate)
        };
        let results = [0, 0, 0, 30, 60, 60, 90, 90].map(&mut run_second);
        assert_eq!(results.map(|(rate, _)| rate), [0, 0, 0, 30, 30, 20, 22, 0]);
        assert_eq!(results[7].1, Some(22_500_000));
    }
}

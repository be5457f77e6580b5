//! Bandwidth samples and the migration's rate, from the counters in heartbeats.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, SystemTime};

use epochfs_map::{Member, MigrationSettings};
use epochfs_protocol::admin::BandwidthSample;
use epochfs_protocol::map::ServerStatistics;
use epochfs_types::{PARITY_COUNT, REPLICA_COUNT, ServerId};

use crate::state::{MapState, get_moved_bytes};

const MAX_SAMPLES: usize = 3600;
/// A sample with fewer bytes says little about the rate of a large migration.
const MIN_MEASURED_BYTES: u64 = 16 << 20;

/// A migration has only just started if a sample moves this multiple of all earlier ones.
const START_FACTOR: u64 = 4;

/// The rate says little until this part of the work is done, or this time has passed.
const MIN_MEASURED_PART_DIVISOR: u64 = 20;
const MAX_UNMEASURED_TIME: Duration = Duration::from_secs(120);
/// A receiver whose rate is below the mean by more than this factor has been waiting, and can go faster.
const MAX_RATE_SKEW: u64 = 4;

/// The progress of the current migration, since its start or the last change of its settings.
#[derive(Clone, Debug, Default)]
pub struct MigrationRate {
    /// Time since the last byte was moved.
    pub idle_time: Duration,
    /// Excludes pauses.
    active_time: Duration,
    /// By backfill and by conversion.
    moved_bytes: u64,
    backfill_bytes: BTreeMap<ServerId, u64>,
}

impl MigrationRate {
    fn add_sample(&mut self, increases: &BTreeMap<ServerId, Increase>, duration: Duration) {
        self.active_time += duration;
        self.idle_time += duration;
        for (server_id, increase) in increases.iter().filter(|(_, increase)| increase.moved_bytes > 0) {
            self.idle_time = Duration::ZERO;
            self.moved_bytes = self.moved_bytes.saturating_add(increase.moved_bytes);
            let bytes = self.backfill_bytes.entry(*server_id).or_default();
            *bytes = bytes.saturating_add(increase.backfill_bytes);
        }
    }

    /// Returns the mean rate of all servers together.
    pub fn get_bytes_per_second(&self) -> u64 {
        compute_rate(self.moved_bytes, self.active_time)
    }

    /// Returns the time in which all of `remaining_bytes` move, and each receiver gets its part of `backlogs`.
    pub fn estimate_seconds(&self, remaining_bytes: u64, backlogs: &[(ServerId, u64)]) -> Option<u64> {
        let is_measured =
            self.moved_bytes >= remaining_bytes / MIN_MEASURED_PART_DIVISOR || self.active_time >= MAX_UNMEASURED_TIME;
        let total_rate = Some(self.get_bytes_per_second()).filter(|rate| *rate > 0 && is_measured)?;
        let min_rate = total_rate.div_ceil(backlogs.len().max(self.backfill_bytes.len()).max(1) as u64 * MAX_RATE_SKEW);
        let server_times = backlogs.iter().map(|(server_id, bytes)| {
            let rate = compute_rate(self.backfill_bytes.get(server_id).copied().unwrap_or(0), self.active_time);
            bytes.div_ceil(if rate < min_rate { min_rate * MAX_RATE_SKEW } else { rate })
        });
        Some(server_times.fold(remaining_bytes.div_ceil(total_rate), u64::max))
    }
}

/// The increases of one server's counters since the last sample.
#[derive(Clone, Copy, Default)]
struct Increase {
    written_bytes: u64,
    read_bytes: u64,
    moved_bytes: u64,
    backfill_bytes: u64,
}

#[derive(Default)]
pub struct Traffic {
    latest_statistics: BTreeMap<ServerId, (Member, ServerStatistics)>,
    increases: BTreeMap<ServerId, Increase>,
    migration: MigrationRate,
    /// The settings at the last sample.
    settings: MigrationSettings,
    /// The samples of the current migration in which neither clients nor a limit held it back.
    unthrottled: MigrationRate,
    samples: VecDeque<BandwidthSample>,
}

impl Traffic {
    pub fn record_statistics(&mut self, member: Member, statistics: ServerStatistics) {
        let previous = self.latest_statistics.insert(member.server_id, (member, statistics));
        let Some((_, previous)) = previous.filter(|(previous_member, _)| *previous_member == member) else {
            if self.migration.backfill_bytes.contains_key(&member.server_id) {
                // A receiver has returned, and the rate so far includes its outage.
                self.migration = MigrationRate::default();
            }
            return;
        };
        let add_increase = |sum: &mut u64, get_counter: fn(&ServerStatistics) -> u64| {
            *sum = sum.saturating_add(get_counter(&statistics).saturating_sub(get_counter(&previous)));
        };
        let increase = self.increases.entry(member.server_id).or_default();
        add_increase(&mut increase.written_bytes, |statistics| statistics.client_written_bytes);
        add_increase(&mut increase.read_bytes, |statistics| statistics.client_read_bytes);
        add_increase(&mut increase.moved_bytes, get_moved_bytes);
        add_increase(&mut increase.backfill_bytes, |statistics| statistics.backfill_moved_bytes);
    }

    /// Ends a sample of length `duration`. `coded_bytes` await their conversion for a repair or a drain.
    ///
    /// If a migration has finished that shows how fast a server can receive data, returns that rate.
    pub fn take_sample(
        &mut self,
        state: &MapState,
        coded_bytes: u64,
        time: SystemTime,
        duration: Duration,
    ) -> Option<u64> {
        self.latest_statistics.retain(|server_id, (member, _)| state.get_live_member(*server_id) == Some(*member));
        let backlogs = self.latest_statistics.values().map(|(_, statistics)| statistics.backfill_remaining_bytes);
        let remaining_bytes = backlogs.fold(coded_bytes.saturating_mul(REPLICA_COUNT as u64), u64::saturating_add);
        let increases = std::mem::take(&mut self.increases);
        let sum_bytes =
            |get_bytes: fn(&Increase) -> u64| increases.values().map(get_bytes).fold(0, u64::saturating_add);
        let (moved_bytes, written_bytes) =
            (sum_bytes(|increase| increase.moved_bytes), sum_bytes(|increase| increase.written_bytes));
        self.samples.push_back(BandwidthSample {
            time,
            epoch: state.map.epoch,
            client_write_bytes_per_second: compute_rate(written_bytes, duration),
            client_read_bytes_per_second: compute_rate(sum_bytes(|increase| increase.read_bytes), duration),
            migration_bytes_per_second: compute_rate(moved_bytes, duration),
            migration_remaining_bytes: remaining_bytes,
        });
        self.samples.drain(..self.samples.len().saturating_sub(MAX_SAMPLES));

        let settings = &state.map.migration;
        if settings.max_bytes_per_second.is_none() && moved_bytes >= MIN_MEASURED_BYTES.max(written_bytes) {
            self.unthrottled.add_sample(&increases, duration);
        }
        let is_finished = remaining_bytes == 0 && moved_bytes == 0;
        // A change can start in mid-checkpoint. That first wait says nothing about the rate of the rest.
        let has_started = moved_bytes / START_FACTOR > self.migration.moved_bytes;
        if std::mem::replace(&mut self.settings, settings.clone()) != *settings || has_started || is_finished {
            self.migration = MigrationRate::default();
        }
        if moved_bytes > 0 || (remaining_bytes > 0 && !settings.is_paused) {
            self.migration.add_sample(&increases, duration);
        }
        let finished = is_finished.then(|| std::mem::take(&mut self.unthrottled))?;
        // Conversions write to all servers.
        let mean_bytes = finished.moved_bytes.checked_div(self.latest_statistics.len() as u64)?;
        let rate = compute_rate(finished.backfill_bytes.into_values().fold(mean_bytes, u64::max), finished.active_time);
        // A migration that lasts few samples understates the rate.
        (rate > 0).then(|| rate.max(state.migration_rate_per_server.unwrap_or(0) / 2))
    }

    pub fn get_migration_rate(&self) -> MigrationRate {
        self.migration.clone()
    }

    /// Returns the rate at which a server can receive data, as far as migrations or checkpoints have shown it.
    pub fn estimate_server_rate(&self, state: &MapState) -> Option<u64> {
        let peak_rate = self.samples.iter().map(|sample| sample.client_write_bytes_per_second).max().unwrap_or(0);
        let stored_rate = match state.map.compute_holder_placement().0.get_width() {
            Some(width) => peak_rate.saturating_mul(width as u64) / (width - PARITY_COUNT) as u64,
            None => peak_rate.saturating_mul(REPLICA_COUNT as u64),
        };
        let server_count = state.map.servers.values().filter(|server| server.is_in_service()).count();
        // Light writes show the clients' demand, and not the servers' limit.
        let write_rate = stored_rate.checked_div(server_count as u64).filter(|rate| *rate >= MIN_MEASURED_BYTES);
        // A migration also reads each byte from a disk.
        state.migration_rate_per_server.max(write_rate.map(|rate| rate / 2))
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

    const MB: u64 = 1_000_000;

    /// Records one second, at whose end server `i` has received `moved_megabytes[i]` of `total_megabytes[i]`.
    fn run_second(
        traffic: &mut Traffic,
        cluster: &Cluster,
        moved_megabytes: &[u64],
        total_megabytes: &[u64],
    ) -> Option<u64> {
        for (index, (moved, total)) in (0..).zip(moved_megabytes.iter().zip(total_megabytes)) {
            let (backfill_moved_bytes, backfill_remaining_bytes) = (moved * MB, (total - moved) * MB);
            let statistics = ServerStatistics { backfill_moved_bytes, backfill_remaining_bytes, ..Default::default() };
            traffic.record_statistics(cluster.get_member(index), statistics);
        }
        traffic.take_sample(&cluster.state, 0, SystemTime::UNIX_EPOCH, Duration::from_secs(1))
    }

    #[test]
    fn migration_rate_includes_later_waits_but_not_the_first() {
        let (cluster, mut traffic) = (Cluster::new(3, 1), Traffic::default());
        let results = [0, 0, 0, 30, 60, 60, 90, 90].map(|moved_megabytes| {
            let finished_rate = run_second(&mut traffic, &cluster, &[moved_megabytes], &[90]);
            (traffic.get_migration_rate().get_bytes_per_second() / MB, finished_rate)
        });
        assert_eq!(results.map(|(rate, _)| rate), [0, 0, 0, 30, 30, 20, 22, 0]);
        assert_eq!(results[7].1, Some(30 * MB));
    }

    #[test]
    fn outage_of_a_receiver_does_not_count_after_its_restart() {
        let (cluster, mut traffic) = (Cluster::new(3, 1), Traffic::default());
        for moved_megabytes in [0, 100, 100, 100, 100, 100] {
            run_second(&mut traffic, &cluster, &[moved_megabytes], &[900]);
        }
        // The server's entry ends while it is down.
        traffic.latest_statistics.clear();
        for moved_megabytes in [0, 100] {
            run_second(&mut traffic, &cluster, &[moved_megabytes], &[800]);
        }
        assert_eq!(traffic.get_migration_rate().get_bytes_per_second(), 100 * MB);
    }

    #[test]
    fn receiver_with_the_longest_backlog_sets_the_remaining_time() {
        let (cluster, mut traffic) = (Cluster::new(3, 1), Traffic::default());
        for moved_megabytes in [0, 20] {
            run_second(&mut traffic, &cluster, &[moved_megabytes; 3], &[900, 40, 40]);
        }
        let backlogs = [(ServerId(0), 880 * MB), (ServerId(1), 20 * MB), (ServerId(2), 20 * MB)];
        assert_eq!(traffic.get_migration_rate().estimate_seconds(920 * MB, &backlogs), Some(44));
        assert_eq!(traffic.get_migration_rate().estimate_seconds(90_000 * MB, &backlogs), None);
    }

    #[test]
    fn limited_migration_and_light_writes_predict_nothing() {
        let (mut cluster, mut traffic) = (Cluster::new(30, 1), Traffic::default());
        cluster.state.map.migration.max_bytes_per_second = Some(20 * MB);
        assert_eq!([0, 20, 40, 40].map(|moved| run_second(&mut traffic, &cluster, &[moved], &[40])), [None; 4]);
        run_second(&mut traffic, &cluster, &[60], &[900]);
        cluster.state.map.migration.max_bytes_per_second = Some(MB);
        run_second(&mut traffic, &cluster, &[61], &[900]);
        assert_eq!(traffic.get_migration_rate().get_bytes_per_second(), MB);

        for (client_written_bytes, expected_rate) in [(20 * MB, None), (920 * MB, Some(45 * MB))] {
            traffic.record_statistics(
                cluster.get_member(0),
                ServerStatistics { client_written_bytes, ..Default::default() },
            );
            run_second(&mut traffic, &cluster, &[], &[]);
            assert_eq!(traffic.estimate_server_rate(&cluster.state), expected_rate);
        }
    }
}

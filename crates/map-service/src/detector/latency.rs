//! Finds servers that persistently take much longer than the others to sync records.
//!
//! Latency alone misleads: the busiest server holds all queued writes, even if it is only a little slower than the
//! rest. So an outlier is replaced quickly only while the pool writes at less than half of its peak rate.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochfs_types::{REPLICA_COUNT, ServerId};

use crate::state::{Liveness, MapState};

/// Latencies are compared in windows of this length.
const WINDOW: Duration = Duration::from_millis(500);
/// A server is slow at this score. Each window as an outlier adds 1, unless it is receiving backfill.
const SLOW_SCORE: u32 = 120;
/// Is added instead while the pool's rate is low, and is subtracted for a window as a normal server.
const SCORE_STEP: u32 = 24;
/// An outlier's latency is at least this multiple of the pool's median, and at least [`MIN_OUTLIER_LATENCY`].
const OUTLIER_FACTOR: u32 = 5;
const MIN_OUTLIER_LATENCY: Duration = Duration::from_millis(100);
/// At most one in this many servers is slow. Beyond that, the others would gain less than they take over.
const SERVERS_PER_SLOW_SERVER: usize = 5;

#[derive(Default)]
pub struct Latencies {
    window_start: Duration,
    /// For each server, each peer's last report in this window.
    reports: BTreeMap<ServerId, BTreeMap<ServerId, Duration>>,
    scores: BTreeMap<ServerId, u32>,
    pool_latency: Option<Duration>,
    write_rate: u64,
    peak_write_rate: u64,
}

impl Latencies {
    pub fn record_write_rate(&mut self, bytes_per_second: u64) {
        (self.write_rate, self.peak_write_rate) = (bytes_per_second, self.peak_write_rate.max(bytes_per_second));
    }

    pub fn record_latencies(&mut self, reporter_id: ServerId, latencies: impl Iterator<Item = (ServerId, Duration)>) {
        latencies.for_each(|(server_id, latency)| {
            _ = self.reports.entry(server_id).or_default().insert(reporter_id, latency)
        });
    }

    /// Returns the healthy servers that have now become slow.
    pub fn find_slow_servers(&mut self, state: &MapState, now: Duration) -> BTreeSet<ServerId> {
        if now - self.window_start < WINDOW {
            return BTreeSet::new();
        }
        self.window_start = now;
        self.score_outliers(state);
        let get_liveness = |server_id: &ServerId| state.server_records.get(server_id).map(|record| record.liveness);
        self.scores.retain(|server_id, score| *score > 0 && get_liveness(server_id) == Some(Liveness::Healthy));

        let count_servers = |liveness| {
            state
                .iter_servers()
                .filter(|(_, server, record)| server.is_in_service() && record.liveness == liveness)
                .count()
        };
        let (healthy_count, slow_count) = (count_servers(Liveness::Healthy), count_servers(Liveness::Slow));
        let max_slow_count = ((healthy_count + slow_count) / SERVERS_PER_SLOW_SERVER).max(1);
        let max_new_count = max_slow_count.saturating_sub(slow_count).min(healthy_count.saturating_sub(REPLICA_COUNT));
        let slow_servers = self.scores.iter().filter(|(_, score)| **score >= SLOW_SCORE);
        slow_servers.map(|(server_id, _)| *server_id).take(max_new_count).collect()
    }

    /// Uses the lower median of at least two peers' reports, so that one slow reporter accuses nobody.
    fn score_outliers(&mut self, state: &MapState) {
        let reports = std::mem::take(&mut self.reports).into_iter().filter(|(_, reports)| reports.len() >= 2);
        let latencies: Vec<_> = reports.map(|(id, reports)| (id, compute_median(reports.into_values()))).collect();
        // At the end of a checkpoint, only the slow server may have writes left.
        if latencies.len() >= REPLICA_COUNT {
            self.pool_latency = Some(compute_median(latencies.iter().map(|(_, latency)| *latency)));
        }
        let Some(threshold) = self.pool_latency.map(|latency| latency.saturating_mul(OUTLIER_FACTOR)) else { return };
        for (server_id, latency) in latencies {
            let score = self.scores.entry(server_id).or_default();
            let record = state.server_records.get(&server_id);
            *score = if latency < threshold.max(MIN_OUTLIER_LATENCY) {
                score.saturating_sub(SCORE_STEP)
            } else if self.write_rate < self.peak_write_rate / 2 {
                (*score + SCORE_STEP).min(SLOW_SCORE)
            } else {
                let has_backfill = record.is_some_and(|record| record.statistics.backfill_remaining_bytes > 0);
                (*score + u32::from(!has_backfill)).min(SLOW_SCORE)
            };
        }
    }
}

fn compute_median(latencies: impl Iterator<Item = Duration>) -> Duration {
    let mut latencies: Vec<_> = latencies.collect();
    let index = (latencies.len() - 1) / 2;
    *latencies.select_nth_unstable(index).1
}

//! Finds servers that persistently take much longer than the others to sync records.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochfs_types::{REPLICA_COUNT, ServerId};

use crate::state::{Liveness, MapState};

/// Latencies are compared in windows of this length.
const WINDOW: Duration = Duration::from_millis(500);
/// A server is slow after this many more windows as an outlier than as a normal server.
const OUTLIER_WINDOW_COUNT: u32 = 6;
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
    outlier_counts: BTreeMap<ServerId, u32>,
}

impl Latencies {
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
        self.count_outliers();
        let get_liveness = |server_id: &ServerId| state.server_records.get(server_id).map(|record| record.liveness);
        self.outlier_counts.retain(|server_id, count| *count > 0 && get_liveness(server_id) == Some(Liveness::Healthy));

        let count_servers = |liveness| {
            state
                .iter_servers()
                .filter(|(_, server, record)| server.is_in_service() && record.liveness == liveness)
                .count()
        };
        let (healthy_count, slow_count) = (count_servers(Liveness::Healthy), count_servers(Liveness::Slow));
        let max_slow_count = ((healthy_count + slow_count) / SERVERS_PER_SLOW_SERVER).max(1);
        let max_new_count = max_slow_count.saturating_sub(slow_count).min(healthy_count.saturating_sub(REPLICA_COUNT));
        let slow_servers = self.outlier_counts.iter().filter(|(_, count)| **count >= OUTLIER_WINDOW_COUNT);
        slow_servers.map(|(server_id, _)| *server_id).take(max_new_count).collect()
    }

    /// Uses the lower median of at least two peers' reports, so that one slow reporter accuses nobody.
    fn count_outliers(&mut self) {
        let reports = std::mem::take(&mut self.reports).into_iter().filter(|(_, reports)| reports.len() >= 2);
        let latencies: Vec<_> = reports.map(|(id, reports)| (id, compute_median(reports.into_values()))).collect();
        if latencies.len() < REPLICA_COUNT {
            return;
        }
        let threshold = compute_median(latencies.iter().map(|(_, latency)| *latency)).saturating_mul(OUTLIER_FACTOR);
        for (server_id, latency) in latencies {
            let count = self.outlier_counts.entry(server_id).or_default();
            let is_outlier = latency >= threshold.max(MIN_OUTLIER_LATENCY);
            *count = if is_outlier { (*count + 1).min(OUTLIER_WINDOW_COUNT) } else { count.saturating_sub(1) };
        }
    }
}

fn compute_median(latencies: impl Iterator<Item = Duration>) -> Duration {
    let mut latencies: Vec<_> = latencies.collect();
    let index = (latencies.len() - 1) / 2;
    *latencies.select_nth_unstable(index).1
}

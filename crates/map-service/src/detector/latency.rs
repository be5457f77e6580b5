//! Finds servers that persistently move much less data than the others, although records wait for them.
//!
//! Latency alone misleads: the busiest server holds all queued writes, even if it is only a little slower than the
//! rest, and at the end of a checkpoint a new server may work alone. The rate at which it works tells them apart.
//!
//! A large pool needs longer evidence. At any time, one of its servers is briefly slow; a verdict interrupts all clients;
//! and they have spares for their fragments meanwhile. See `journal/design/congestion.md`.
//!
//! In an overloaded pool, the peak rate is out of every server's reach, and a saturated link needs the longest evidence.
//! A link that is saturated alone, at a low rate, is degraded.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochfs_protocol::map::Heartbeat;
use epochfs_types::{REPLICA_COUNT, ServerId};

use super::overload::{Bottleneck, is_pool_overloaded};
use crate::state::{Liveness, MapState};

/// Servers are compared in windows of this length.
const WINDOW: Duration = Duration::from_millis(500);
/// A server is slow at this score.
const SLOW_SCORE: u32 = 120;
/// Is subtracted for a window in which a server is no outlier.
const RECOVERY_SCORE: u32 = 30;
/// An outlier's latency is at least this multiple of the pool's median, and at least [`MIN_OUTLIER_LATENCY`].
const OUTLIER_FACTOR: u32 = 3;
const MIN_OUTLIER_LATENCY: Duration = Duration::from_millis(100);
/// The evidence must last once as long again for each of this many servers, up to [`MAX_POOL_FACTOR`] times.
const SERVERS_PER_POOL_FACTOR: usize = 12;
const MAX_POOL_FACTOR: usize = 5;
/// Time after an overload of the pool in which single servers may still work off its queues.
const OVERLOAD_TAIL_TIME: Duration = Duration::from_secs(15);
/// The rate of a server that waits for its processors counts this many times.
const STARVED_RATE_FACTOR: u64 = 2;

/// A server's counters at the time of a heartbeat.
#[derive(Clone, Copy)]
struct Counters {
    time: Duration,
    written_bytes: u64,
    /// Bytes of reads, backfill, conversions and rebuilds, which also occupy its disk.
    other_bytes: u64,
}

/// A server's bytes per second and unit of weight in one window.
struct Rates {
    written: u64,
    total: u64,
}

#[derive(Default)]
pub struct Latencies {
    window_start: Duration,
    /// For each server, each peer's highest report in this window.
    reports: BTreeMap<ServerId, BTreeMap<ServerId, Duration>>,
    /// Each server's last counters before this window, and in it.
    previous_counters: BTreeMap<ServerId, Counters>,
    counters: BTreeMap<ServerId, Counters>,
    scores: BTreeMap<ServerId, u32>,
    pool_latency: Option<Duration>,
    /// The medians of the servers' write rates in the last windows, of which there are as many as the pool's factor.
    pool_rates: VecDeque<u64>,
    /// The highest rate that all of those have reached. The start of a checkpoint only fills buffers.
    peak_rate: u64,
    /// The last window in which the pool was overloaded.
    overload_time: Option<Duration>,
}

impl Latencies {
    pub fn record_heartbeat(&mut self, heartbeat: &Heartbeat, now: Duration) {
        let Heartbeat { member, statistics, written_bytes, transferred_bytes, peer_latencies, .. } = heartbeat;
        for peer in peer_latencies {
            let latency = self.reports.entry(peer.server_id).or_default().entry(member.server_id).or_default();
            *latency = peer.latency.max(*latency);
        }
        let other_bytes = [statistics.client_read_bytes, statistics.backfill_moved_bytes, *transferred_bytes];
        let other_bytes = other_bytes.into_iter().fold(0, u64::saturating_add);
        self.counters.insert(member.server_id, Counters { time: now, written_bytes: *written_bytes, other_bytes });
    }

    /// Returns the healthy servers that have become slow.
    pub fn find_slow_servers(
        &mut self,
        state: &MapState,
        bottlenecks: &BTreeMap<ServerId, Bottleneck>,
        now: Duration,
    ) -> Vec<ServerId> {
        if now - self.window_start >= WINDOW {
            self.window_start = now;
            if is_pool_overloaded(bottlenecks.len(), state.map.servers.len()) {
                self.overload_time = Some(now);
            }
            self.score_outliers(state, bottlenecks);
        }
        self.scores.retain(|server_id, score| *score > 0 && is_healthy_member(state, server_id));
        self.scores.iter().filter(|(_, score)| **score >= SLOW_SCORE).map(|(server_id, _)| *server_id).collect()
    }

    fn score_outliers(&mut self, state: &MapState, bottlenecks: &BTreeMap<ServerId, Bottleneck>) {
        let (latencies, rates) = (self.take_latencies(), self.take_rates(state));
        // At the end of a checkpoint, only the slow server may have writes left.
        if latencies.len() >= REPLICA_COUNT {
            self.pool_latency = compute_median(latencies.iter().map(|(_, latency)| *latency));
        }
        let pool_rate = compute_median(rates.values().map(|rates| rates.written)).unwrap_or(0);
        let pool_factor = compute_pool_factor(state);
        self.pool_rates.push_front(pool_rate);
        self.pool_rates.resize(pool_factor, 0);
        self.peak_rate = self.pool_rates.iter().copied().min().unwrap_or(0).max(self.peak_rate);
        let Some(threshold) = self.pool_latency.map(|latency| latency.saturating_mul(OUTLIER_FACTOR)) else { return };
        let has_pool_overload = self.overload_time.is_some_and(|time| self.window_start - time < OVERLOAD_TAIL_TIME);
        let peak_rate = if has_pool_overload { 0 } else { self.peak_rate };
        for (server_id, latency) in latencies {
            let Some(rates) = rates.get(&server_id) else { continue };
            let is_outlier = latency >= threshold.max(MIN_OUTLIER_LATENCY);
            let score = self.scores.entry(server_id).or_default();
            let get_score = |rate| get_outlier_score(rate, pool_rate, peak_rate);
            let increase =
                get_score(rates.total).filter(|_| is_outlier).map(|increase| match bottlenecks.get(&server_id) {
                    Some(Bottleneck::Network) if has_pool_overload => 1,
                    Some(Bottleneck::Processors) => {
                        get_score(rates.total.saturating_mul(STARVED_RATE_FACTOR)).unwrap_or(1)
                    }
                    Some(Bottleneck::Network) | None => increase,
                });
            *score = match increase {
                Some(increase) => (*score + increase.div_ceil(pool_factor as u32)).min(SLOW_SCORE),
                None => score.saturating_sub(RECOVERY_SCORE),
            };
        }
    }

    /// Uses the lower median of at least two peers' reports, so that one slow reporter accuses nobody.
    fn take_latencies(&mut self) -> Vec<(ServerId, Duration)> {
        let reports = std::mem::take(&mut self.reports).into_iter().filter(|(_, reports)| reports.len() >= 2);
        reports.filter_map(|(server_id, reports)| Some((server_id, compute_median(reports.into_values())?))).collect()
    }

    /// Omits the servers that sent no heartbeat in this window or the previous one, or have restarted.
    fn take_rates(&mut self, state: &MapState) -> BTreeMap<ServerId, Rates> {
        let start_counters = std::mem::replace(&mut self.previous_counters, std::mem::take(&mut self.counters));
        let compute_rates = |(server_id, start): (ServerId, Counters)| {
            let end = self.previous_counters.get(&server_id).filter(|_| is_healthy_member(state, &server_id))?;
            let divisor = (end.time - start.time).as_secs_f64() * f64::from(state.map.servers[&server_id].weight);
            let written = end.written_bytes.checked_sub(start.written_bytes)? as f64 / divisor;
            let other = end.other_bytes.checked_sub(start.other_bytes)? as f64 / divisor;
            let is_representative = end.time - start.time >= WINDOW / 4;
            is_representative.then_some((server_id, Rates { written: written as u64, total: (written + other) as u64 }))
        };
        start_counters.into_iter().filter_map(compute_rates).collect()
    }
}

/// Returns the score of one window for a latency outlier that works at `rate`, or `None` if that rate is normal.
fn get_outlier_score(rate: u64, pool_rate: u64, peak_rate: u64) -> Option<u32> {
    // The verdict takes 2 s, 4 s or 60 s, and in a large pool 10 s, 20 s or 60 s.
    let tiers = [(pool_rate / 3, SLOW_SCORE / 4), (peak_rate / 4, SLOW_SCORE / 8), (peak_rate / 3 * 2, 1)];
    tiers.into_iter().find(|(limit, _)| rate < *limit).map(|(_, score)| score)
}

fn compute_pool_factor(state: &MapState) -> usize {
    let server_count = state.map.servers.values().filter(|server| server.is_in_service()).count();
    (server_count / SERVERS_PER_POOL_FACTOR).clamp(1, MAX_POOL_FACTOR)
}

fn is_healthy_member(state: &MapState, server_id: &ServerId) -> bool {
    state.map.servers.get(server_id).is_some_and(|server| server.is_in_service())
        && state.server_records[server_id].liveness == Liveness::Healthy
}

pub fn compute_median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    let index = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(index).1)
}

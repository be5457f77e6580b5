//! The figures of a phase.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use procfs::{CurrentSI, KernelStats};
use serde::Serialize;

use crate::calls::CallLog;
use crate::rank::RankResult;

const MIB: f64 = (1 << 20) as f64;
const GIB: f64 = (1 << 30) as f64;

/// The figures of all ranks of a phase.
#[derive(Clone, Debug, Serialize)]
pub struct PhaseReport {
    /// Time from the first rank's open to the last rank's close.
    pub wall_seconds: f64,
    /// For each rank, the time from the first rank's open to its own end.
    pub rank_seconds: Option<Percentiles>,
    /// Bytes written or read.
    pub bytes: u64,
    /// `bytes` divided by `wall_seconds`.
    pub mib_per_second: f64,
    /// Bytes that differed from the expected ones, or were missing.
    pub wrong_bytes: u64,
    /// CPU time of the whole machine, including the generation or comparison of the data.
    pub cpu_seconds_per_gib: f64,
    /// For a write, the time of each rank's `fsync` and `close`. For fields, the time of each read.
    pub latency_seconds: Option<Percentiles>,
    /// Time of the first open, since 1970. It combines the reports of several machines.
    pub start_unix_seconds: f64,
    /// Time of the last close, since 1970.
    pub end_unix_seconds: f64,
    /// For each mount or library client with ranks, the calls of those ranks.
    pub client_calls: Vec<CallLog>,
}

/// Nearest-rank percentiles.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct Percentiles {
    pub count: usize,
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub max: f64,
}

impl Percentiles {
    /// Returns the percentiles in seconds, or `None` without a sample.
    pub fn compute(mut samples: Vec<Duration>) -> Option<Self> {
        samples.sort_unstable();
        let count = samples.len();
        let get_percentile = |percent: usize| samples[(count * percent).div_ceil(100) - 1].as_secs_f64();
        (count > 0).then(|| Self {
            count,
            p50: get_percentile(50),
            p90: get_percentile(90),
            p99: get_percentile(99),
            max: get_percentile(100),
        })
    }
}

impl PhaseReport {
    pub(crate) fn new(results: &[RankResult], cpu_seconds: f64) -> Self {
        let start = results.iter().map(|result| result.start_time).min().unwrap_or(UNIX_EPOCH);
        let end = results.iter().map(|result| result.end_time).max().unwrap_or(UNIX_EPOCH);
        let wall_seconds = end.duration_since(start).unwrap_or_default().as_secs_f64();
        let start_unix_seconds = start.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
        let bytes = results.iter().map(|result| result.bytes).sum();
        Self {
            wall_seconds,
            rank_seconds: compute_completion_times(results, 1),
            bytes,
            mib_per_second: bytes as f64 / MIB / wall_seconds,
            wrong_bytes: results.iter().map(|result| result.wrong_bytes).sum(),
            cpu_seconds_per_gib: cpu_seconds / (bytes as f64 / GIB),
            latency_seconds: Percentiles::compute(results.iter().flat_map(|result| result.latencies.clone()).collect()),
            start_unix_seconds,
            end_unix_seconds: start_unix_seconds + wall_seconds,
            client_calls: Vec::new(),
        }
    }
}

/// Returns the times from the first start in `results` to the last end of each `group_size` consecutive ranks.
pub(crate) fn compute_completion_times(results: &[RankResult], group_size: usize) -> Option<Percentiles> {
    let start_time = results.iter().map(|result| result.start_time).min()?;
    let end_times = results.chunks(group_size).filter_map(|group| group.iter().map(|result| result.end_time).max());
    Percentiles::compute(end_times.map(|time| time.duration_since(start_time).unwrap_or_default()).collect())
}

/// Returns the time for which the machine's cores have been busy since boot.
pub(crate) fn read_machine_cpu_seconds() -> Result<f64> {
    let time = KernelStats::current()?.total;
    let ticks = time.user + time.nice + time.system + time.irq.unwrap_or(0) + time.softirq.unwrap_or(0);
    Ok(ticks as f64 / procfs::ticks_per_second() as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let expected = Percentiles { count: 16, p50: 8.0, p90: 15.0, p99: 16.0, max: 16.0 };
        assert_eq!(Percentiles::compute((1..=16).rev().map(Duration::from_secs).collect()), Some(expected));
        assert_eq!(Percentiles::compute(Vec::new()), None);
    }
}

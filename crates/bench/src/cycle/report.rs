//! The figures of a run. Times are in seconds since its start.

use serde::Serialize;

use super::monitor::Sample;
use super::{CycleSettings, Event};
use crate::Percentiles;

/// One interval.
#[derive(Clone, Debug, Default, Serialize)]
pub struct IntervalRecord {
    /// When the checkpoint started.
    pub start_seconds: f64,
    /// Whether the event started in this interval, or had not ended at its start.
    pub is_during_event: bool,
    /// Time from the first open to the last close or rename. Clients that the event pauses are left out.
    pub checkpoint_seconds: Option<f64>,
    /// For each of those ranks, the time from the first open to its own end: `p50` is the median rank, `max` the slowest.
    pub rank_seconds: Option<Percentiles>,
    /// The same for the last rank of each client.
    pub client_seconds: Option<Percentiles>,
    /// Time of the deletion of an older checkpoint, which starts with this checkpoint.
    pub deletion_seconds: Option<f64>,
    /// Longest time that a small write and its sync took during the checkpoint.
    pub longest_stall_seconds: Option<f64>,
    /// Library clients that sent a request to the map service in this interval.
    pub map_service_client_count: usize,
    /// Latencies of the analysis reads.
    pub read_latency_seconds: Option<Percentiles>,
}

/// One occurrence of the event.
#[derive(Clone, Debug, Default, Serialize)]
pub struct EventRecord {
    /// Its kind.
    pub event: Event,
    /// When it started.
    pub start_seconds: f64,
    /// Time until every group had three complete members and no former one.
    pub duration_seconds: f64,
    /// Epochs that passed.
    pub epoch_count: u64,
    /// Bytes that the moved replicas held when the change was committed.
    pub planned_bytes: u64,
    /// Bytes that servers received by backfill.
    pub moved_bytes: u64,
    /// Client requests that were refused for an old epoch.
    pub stale_request_count: u64,
    /// Requests of clients, including mounts, that the map service's leader received.
    pub map_leader_request_count: u64,
    /// Afterwards, the highest group count of a server divided by the mean.
    pub max_share_ratio: f64,
}

impl std::fmt::Display for EventRecord {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { event, duration_seconds, epoch_count, stale_request_count, map_leader_request_count, .. } = self;
        let [moved, planned] = [self.moved_bytes, self.planned_bytes].map(|bytes| bytes as f64 / 1e6);
        write!(
            formatter,
            "{event}: {duration_seconds:.1} s, {epoch_count} epochs, moved {moved:.0} MB of {planned:.0} MB planned, \
             {stale_request_count} stale requests, {map_leader_request_count} client requests at the map leader"
        )
    }
}

/// The quiet intervals, or those during the event.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Summary {
    /// Times of the checkpoints.
    pub checkpoint_seconds: Option<Percentiles>,
    /// Each checkpoint's longest stall.
    pub longest_stall_seconds: Option<Percentiles>,
    /// Latencies of all analysis reads.
    pub read_latency_seconds: Option<Percentiles>,
}

/// All figures of a run.
#[derive(Clone, Debug, Serialize)]
pub struct CycleReport {
    /// The workload.
    pub settings: CycleSettings,
    /// Number of mounts and library clients.
    pub client_count: u32,
    /// Time in which all clients, starting at once, got their sessions and maps.
    pub connect_seconds: f64,
    /// The intervals without the event.
    pub quiet: Summary,
    /// The intervals with it.
    pub during_event: Summary,
    /// Bytes that were read and compared.
    pub verified_bytes: u64,
    /// Of those, the bytes that differed or were missing.
    pub wrong_bytes: u64,
    /// Highest peak resident memory of a storage server, in the benchmark's own cluster.
    pub peak_server_memory_bytes: Option<u64>,
    /// Each occurrence of the event.
    pub events: Vec<EventRecord>,
    /// Each interval.
    pub intervals: Vec<IntervalRecord>,
    /// The time and the cause of each epoch. A false failure would appear here.
    pub epochs: Vec<(f64, String)>,
    /// The cluster's counters over time.
    pub timeline: Vec<Sample>,
}

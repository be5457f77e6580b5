//! Prometheus metrics.

use std::sync::{Arc, Weak};

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::namespace_record::RecordFollower;
use crate::replica::Replica;

/// The metrics that change only on the leader.
pub struct Metrics {
    request_durations: Family<[(&'static str, &'static str); 1], Histogram>,
    pub batch_sizes: Histogram,
    pub timed_out_sessions: Counter,
    pub size_queries: Counter,
    pub claim_recalls: Counter,
    pub grantor_replacements: Counter,
    pub truncations: Counter,
    pub invalidations: Counter,
    pub invalidation_timeouts: Counter,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self {
            request_durations: Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.000_125, 4.0, 8))),
            batch_sizes: Histogram::new(exponential_buckets(1.0, 4.0, 6)),
            timed_out_sessions: Counter::default(),
            size_queries: Counter::default(),
            claim_recalls: Counter::default(),
            grantor_replacements: Counter::default(),
            truncations: Counter::default(),
            invalidations: Counter::default(),
            invalidation_timeouts: Counter::default(),
        };
        let registry = registry.sub_registry_with_prefix("metadata");
        registry.register("request_duration_seconds", "Time to answer a request", metrics.request_durations.clone());
        registry.register("batch_changes", "Changes in one Raft log entry", metrics.batch_sizes.clone());
        registry.register("timed_out_sessions", "Sessions evicted after a timeout", metrics.timed_out_sessions.clone());
        registry.register("size_queries", "Queries to a lease holder or the servers", metrics.size_queries.clone());
        registry.register("claim_recalls", "Writes into another client's claim", metrics.claim_recalls.clone());
        registry.register(
            "grantor_replacements",
            "Recalls of all claims on a file",
            metrics.grantor_replacements.clone(),
        );
        registry.register("truncations", "Truncations sent to the storage servers", metrics.truncations.clone());
        registry.register("invalidations", "Notifications of another client's save", metrics.invalidations.clone());
        registry.register(
            "invalidation_timeouts",
            "Saves that a client did not confirm in time",
            metrics.invalidation_timeouts.clone(),
        );
        metrics
    }

    pub fn get_request_durations(&self, method_name: &'static str) -> Histogram {
        self.request_durations.get_or_create(&[("method", method_name)]).clone()
    }
}

/// Adds the gauges that every member reads from its state.
pub fn register_state_metrics(replica: &Arc<Replica>, record_follower: &Arc<RecordFollower>, registry: &mut Registry) {
    let collector =
        StateCollector { replica: Arc::downgrade(replica), record_follower: Arc::downgrade(record_follower) };
    registry.sub_registry_with_prefix("metadata").register_collector(Box::new(collector));
}

#[derive(Debug)]
struct StateCollector {
    replica: Weak<Replica>,
    record_follower: Weak<RecordFollower>,
}

impl Collector for StateCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let Some((replica, record_follower)) = self.replica.upgrade().zip(self.record_follower.upgrade()) else {
            return Ok(());
        };
        let is_refused = record_follower.has_exclusion() || replica.read_state().is_restoring();
        let sizes = replica.read_state().get_sizes();
        for (name, help, value) in [
            ("inodes", "Files, directories and links", sizes.inode_count),
            ("sessions", "Client sessions", sizes.session_count as u64),
            ("open_files", "Files that a client has open", sizes.open_file_count as u64),
            ("pending_repairs", "Files that wait for a truncation or a size query", sizes.repair_count as u64),
            ("cached_rows", "Rows in the write-back cache", sizes.cached_row_count as u64),
            ("namespace_refused", "1 if the namespace is emptied, replaced or being restored", u64::from(is_refused)),
        ] {
            let gauge = ConstGauge::new(value);
            gauge.encode(encoder.encode_descriptor(name, help, None, gauge.metric_type())?)?;
        }
        Ok(())
    }
}

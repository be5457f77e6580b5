//! The client's Prometheus metrics.

use std::sync::{Arc, Weak};

use epochfs_protocol::metadata::Load;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use crate::Client;
use crate::resources::Resources;

#[derive(Debug)]
struct ClientCollector(Weak<Resources>);

impl Client {
    /// Adds the client's counters and gauges to `registry`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        registry.register_collector(Box::new(ClientCollector(Arc::downgrade(self.get_resources()))));
    }
}

impl Collector for ClientCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let Some(resources) = self.0.upgrade() else { return Ok(()) };
        let statistics = resources.storage.get_statistics();
        let counters = [
            ("client_written_bytes", "Bytes that were saved", statistics.written_bytes),
            ("client_coded_bytes", "Bytes that were saved as coded writes", statistics.coded_bytes),
            ("client_spare_puts", "Fragments that were sent to a spare", statistics.spare_put_count),
            ("client_diverted_puts", "Fragments that avoided a slow holder", statistics.diverted_put_count),
            ("client_coding_fallbacks", "Coded writes that were replicated instead", statistics.coding_fallback_count),
            ("client_decoded_reads", "Reads of coded extents that needed parity", statistics.decoded_read_count),
            ("client_read_bytes", "Bytes that storage servers returned", statistics.read_bytes),
            ("client_stale_refusals", "Requests that were refused for an old epoch", statistics.stale_refusal_count),
            ("client_resent_writes", "Attempts of writes after their first", statistics.resent_write_count),
            ("client_resent_bytes", "Payload bytes that were sent again", statistics.resent_bytes),
            (
                "client_replaced_connections",
                "Slow connections that were replaced",
                statistics.replaced_connection_count,
            ),
            ("client_map_service_requests", "Requests to the map service", statistics.map_service_request_count),
        ];
        for (name, help, value) in counters {
            encoder
                .encode_descriptor(name, help, None, MetricType::Counter)?
                .encode_counter::<NoLabelSet, _, u64>(&value, None)?;
        }
        let gauges = [
            ("client_epoch", "Epoch of the cached map", resources.storage.get_epoch().0),
            ("client_unsaved_bytes", "Used part of the write buffer", resources.write_budget.get_unsaved_bytes()),
        ];
        for (name, help, value) in gauges {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
        }
        encode_job_loads(&resources, &mut encoder)
    }
}

/// The label is `job_id`, because Prometheus sets `job` itself.
fn encode_job_loads(resources: &Resources, encoder: &mut DescriptorEncoder) -> std::fmt::Result {
    type GetCount = fn(&Load) -> u64;
    let counters: [(&str, &str, GetCount); 3] = [
        ("client_job_operations", "Requests of the kernel, by job and user", |load| load.operations),
        ("client_job_read_bytes", "Bytes that reads returned, by job and user", |load| load.read_bytes),
        ("client_job_written_bytes", "Bytes that writes passed, by job and user", |load| load.written_bytes),
    ];
    let totals = resources.job_loads.lock().totals.clone();
    for (name, help, get_count) in counters {
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
        for (source, (load, _)) in &totals {
            let labels = [("job_id", source.job.as_str()), ("user", source.user.as_str())];
            family.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(&get_count(load), None)?;
        }
    }
    Ok(())
}

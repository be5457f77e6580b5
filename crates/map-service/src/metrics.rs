//! Prometheus metrics. The leader also exports the cluster's status.

use std::sync::{Arc, Weak};

use epochfs_protocol::admin::{Health, Status};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::service::Service;

#[derive(Default)]
pub struct Metrics {
    pub client_map_requests: Counter,
    pub server_map_requests: Counter,
}

impl Service {
    pub fn register_metrics(self: &Arc<Self>, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("map");
        registry.register("client_requests", "Map requests of clients", self.metrics.client_map_requests.clone());
        registry.register("server_requests", "Map requests of servers", self.metrics.server_map_requests.clone());
        registry.register_collector(Box::new(StatusCollector(Arc::downgrade(self))));
    }
}

#[derive(Debug)]
struct StatusCollector(Weak<Service>);

impl Collector for StatusCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let Some(service) = self.0.upgrade() else { return Ok(()) };
        let view = service.get_view();
        let mut gauges = vec![
            ("epoch", "The epoch", view.state.map.epoch.0),
            ("revision", "The revision", view.state.map.revision.0),
        ];
        if let Ok(status) = service.create_status() {
            gauges.extend(list_status_gauges(&status));
            let help = "Bytes that drains, rebalancing and repair have copied since the cluster was formatted";
            let descriptor = encoder.encode_descriptor("migration_moved_bytes", help, None, MetricType::Counter)?;
            ConstCounter::new(status.migration.moved_bytes).encode(descriptor)?;
        }
        gauges.into_iter().try_for_each(|(name, help, value)| {
            ConstGauge::new(value).encode(encoder.encode_descriptor(name, help, None, MetricType::Gauge)?)
        })
    }
}

fn list_status_gauges(status: &Status) -> [(&'static str, &'static str, u64); 20] {
    let Status { groups, capacity, migration, coding, .. } = status;
    let servers = || status.servers.iter().filter(|entry| entry.server.is_in_service());
    let health = match status.health {
        Health::Ok => 0,
        Health::Degraded => 1,
        Health::Unavailable => 2,
    };
    [
        ("health", "0 is ok, 1 is degraded, 2 is unavailable", health),
        ("servers", "Servers in service", servers().count() as u64),
        (
            "servers_down",
            "Servers in service that are down",
            servers().filter(|entry| entry.server.down_since.is_some()).count() as u64,
        ),
        (
            "servers_excluded",
            "Servers that are slow or partitioned",
            servers().filter(|entry| entry.exclusion_reason.is_some()).count() as u64,
        ),
        ("groups_backfilling", "Groups with an incomplete or former member", groups.backfilling.into()),
        ("groups_degraded", "Groups with fewer than three copies of some data", groups.degraded.into()),
        ("groups_unwritable", "Groups whose writes wait", groups.unwritable.into()),
        ("groups_unreadable", "Groups with unreadable data", groups.unreadable.into()),
        ("capacity_bytes", "Bytes of file data that the pool holds", capacity.total_bytes),
        ("available_bytes", "Bytes of file data that can still be written", capacity.available_bytes),
        ("migration_remaining_bytes", "Bytes that backfill has yet to copy", migration.remaining_bytes),
        ("migration_paused", "1 while the migration is paused", migration.settings.is_paused.into()),
        ("coding_enabled", "1 while coding is on", coding.settings.is_enabled.into()),
        (
            "coding_width",
            "Fragments of a new coded write; 0 if writes are replicated",
            coding.width.unwrap_or(0) as u64,
        ),
        ("coded_bytes", "Bytes of file data that are stored as fragments", coding.coded_bytes),
        ("coded_due_bytes", "Coded bytes that are due for conversion to three copies", coding.due_bytes),
        ("coded_degraded_bytes", "Coded bytes with an unusable fragment", coding.degraded_bytes),
        ("coded_damaged_files", "Files that have coded data with too few fragments", coding.damaged_file_count),
        ("fragment_bytes", "Bytes of all fragments", coding.fragment_bytes),
        (
            "groups_unreported",
            "Groups without a current report on their coded data",
            coding.unreported_group_count.into(),
        ),
    ]
}

//! Prometheus metrics. The leader also exports the cluster's status.

use std::sync::{Arc, Weak};

use epochfs_protocol::admin::{DiagnosisKind, Health, ServerStatus, Status};
use epochfs_protocol::disks::DiskState;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::service::Service;
use crate::status::iter_inactive_disks;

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
            let is_pool_full = status.diagnoses.iter().any(|diagnosis| diagnosis.kind == DiagnosisKind::PoolFull);
            gauges.push(("pool_full", "1 while writes fail for lack of space", is_pool_full.into()));
            encode_server_gauges(&status, &mut encoder)?;
            let disks =
                service.access_observations(|observations| observations.inactive_disks.clone()).unwrap_or_default();
            let help = "1 for each disk that has failed, and is not replaced";
            let mut family = encoder.encode_descriptor("disk_failed", help, None, MetricType::Gauge)?;
            for (server, disk) in
                iter_inactive_disks(&view.state, &disks).filter(|(_, disk)| disk.state == DiskState::Failed)
            {
                let labels =
                    [("server", &server.name), ("rack", &server.failure_domain), ("directory", &disk.directory)];
                ConstGauge::new(1u64)
                    .encode(family.encode_family(&labels.map(|(key, value)| (key, value.as_str())))?)?;
            }
            let help = "Bytes that drains, rebalancing and repair have copied since the cluster was formatted";
            let descriptor = encoder.encode_descriptor("migration_moved_bytes", help, None, MetricType::Counter)?;
            ConstCounter::new(status.migration.moved_bytes).encode(descriptor)?;
        }
        gauges.into_iter().try_for_each(|(name, help, value)| {
            ConstGauge::new(value).encode(encoder.encode_descriptor(name, help, None, MetricType::Gauge)?)
        })
    }
}

/// Encodes one gauge of each kind for each server in service, with the names that the commands take.
fn encode_server_gauges(status: &Status, encoder: &mut DescriptorEncoder) -> std::fmt::Result {
    type GetValue = fn(&ServerStatus) -> u64;
    let gauges: [(&str, &str, GetValue); 6] = [
        ("server_down", "1 while the server is down", |entry| entry.server.down_since.is_some().into()),
        ("server_excluded", "1 while it runs, and gets no new writes", |entry| entry.exclusion_reason.is_some().into()),
        ("server_maintenance", "1 during its maintenance", |entry| entry.server.maintenance.is_some().into()),
        ("server_capacity_bytes", "Bytes that it can store", |entry| entry.server.capacity_bytes),
        ("server_available_bytes", "Bytes that it can still accept", |entry| entry.statistics.available_bytes),
        ("server_corrupt_extents", "Unreadable extents since its start", |entry| entry.statistics.corrupt_extent_count),
    ];
    for (name, help, get_value) in gauges {
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for entry in status.servers.iter().filter(|entry| entry.server.is_in_service()) {
            let labels = [("server", &entry.server.name), ("rack", &entry.server.failure_domain)];
            let labels = labels.map(|(key, value)| (key, value.as_str()));
            ConstGauge::new(get_value(entry)).encode(family.encode_family(&labels)?)?;
        }
    }
    Ok(())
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

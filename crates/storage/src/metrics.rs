//! The counters and gauges that a storage server exports and reports in its heartbeats.

use std::sync::atomic::AtomicU64;

use epochfs_protocol::disks::{DiskReport, DiskState};
use epochfs_store::DirectoryStatistics;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

macro_rules! create_metric {
    // Durations from 1 ms to 16 s.
    (Histogram) => {
        Histogram::new(exponential_buckets(0.001, 2.0, 15))
    };
    ($kind:ident) => {
        $kind::default()
    };
}

/// One counter for each data directory. The label is the directory's index, in the order of addition.
type DirectoryCounters = Family<[(&'static str, u64); 1], Counter<f64, AtomicU64>>;

/// One gauge for each data directory. The label is the directory's path.
type DiskGauges = Family<[(&'static str, String); 1], Gauge>;

macro_rules! define_metrics {
    ($($name:ident: $kind:ident = $help:literal,)*) => {
        pub struct Metrics {
            $(#[doc = $help] pub $name: $kind,)*
        }

        impl Default for Metrics {
            fn default() -> Self {
                Self { $($name: create_metric!($kind),)* }
            }
        }

        impl Metrics {
            pub fn register(registry: &mut Registry) -> Self {
                let (metrics, registry) = (Self::default(), registry.sub_registry_with_prefix("storage"));
                $(registry.register(stringify!($name), $help, metrics.$name.clone());)*
                metrics
            }
        }
    };
}

define_metrics! {
    epoch: Gauge = "Epoch of the server's map",
    sealed_groups: Gauge = "Groups of which the server is a member, and which accept no writes",
    capacity_bytes: Gauge = "Bytes of file data that the store can hold",
    stored_bytes: Gauge = "Bytes of file data in the store",
    available_bytes: Gauge = "Bytes of new file data that the store can accept",
    directory_written_bytes: DirectoryCounters = "Bytes of file data written to a data directory",
    directory_writes: DirectoryCounters = "Writes of file data to a data directory",
    directory_write_seconds: DirectoryCounters = "Sum of the latencies of those writes",
    directory_syncs: DirectoryCounters = "Syncs of file data in a data directory",
    directory_sync_seconds: DirectoryCounters = "Sum of the latencies of those syncs",
    disk_failed: DiskGauges = "1 while a data directory has failed, and is not replaced",
    disk_stored_bytes: DiskGauges = "Bytes of file data in a data directory",
    disk_available_bytes: DiskGauges = "Bytes of new file data that a data directory can accept",
    client_written_bytes: Counter = "Bytes accepted from clients as a primary",
    claim_requests: Counter = "Requests for claims on ranges of shared files",
    client_read_bytes: Counter = "Bytes returned to clients",
    write_duration_seconds: Histogram = "Time from the receipt of a replicated write or a commit until it is saved",
    put_duration_seconds: Histogram = "Time from the receipt of a fragment until it is synced",
    stale_requests: Counter = "Client requests refused for an old epoch",
    relayed_requests: Counter = "Requests forwarded to a server that answers, and that their sender cannot reach",
    tail_bytes: Counter = "Bytes received in tail transfers",
    transfer_read_bytes: Counter = "Bytes read for tail transfers, backfill, conversions and rebuilds",
    backfill_moved_bytes: Counter = "Bytes received by backfill, or as rebuilt fragments",
    backfill_remaining_bytes: Gauge = "Estimate of the bytes that backfill has yet to receive",
    fragment_bytes: Gauge = "Bytes of the fragments that the server holds",
    reserved_bytes: Gauge = "Bytes that are reserved for the conversion of coded extents",
    corrupt_fragments: Gauge = "Fragments that have failed their checksums, and are not released yet",
    released_fragments: Counter = "Fragments that were deleted after an inventory",
    coded_bytes: Gauge = "Bytes of coded extents in the groups whose primary is the server",
    permanent_coded_bytes: Gauge = "Bytes of those coded extents that stay coded by policy",
    degraded_coded_bytes: Gauge = "Bytes of those coded extents that have an unusable fragment",
    conversion_remaining_bytes: Gauge = "Bytes of those coded extents that are due for conversion",
    converted_bytes: Counter = "Bytes of coded extents that the server has converted to three copies",
    migration_converted_bytes: Counter = "Bytes converted for a repair, a migration or a waiting write",
    conversion_stored_bytes: Counter = "Bytes of conversions that the server has received as a member",
    rebuilt_bytes: Counter = "Bytes of the fragments that the server has rebuilt or moved as a primary",
    failed_conversions: Counter = "Attempts to convert or rebuild a coded extent that have failed",
    corrupt_extents: Counter = "Extents that failed their checksums",
    repaired_extents: Counter = "Corrupt extents that were replaced with a valid copy, or are no longer stored",
}

impl Metrics {
    /// A replaced disk precedes the one that has its path. With `has_changed`, the gauges of former disks end.
    pub fn update_disks(&self, disks: &[DiskReport], has_changed: bool) {
        if has_changed {
            [&self.disk_failed, &self.disk_stored_bytes, &self.disk_available_bytes]
                .into_iter()
                .for_each(Family::clear);
        }
        let get_label = |disk: &DiskReport| [("directory", disk.directory.clone())];
        let disks = std::collections::BTreeMap::from_iter(disks.iter().map(|disk| (get_label(disk), disk)));
        for (label, disk) in disks {
            self.disk_failed.get_or_create(&label).set((disk.state == DiskState::Failed).into());
            self.disk_stored_bytes.get_or_create(&label).set(disk.stored_bytes as i64);
            self.disk_available_bytes.get_or_create(&label).set(disk.available_bytes as i64);
        }
    }

    pub fn update_directories(&self, directories: &[DirectoryStatistics]) {
        for (index, statistics) in (0..).zip(directories) {
            for (counters, total) in [
                (&self.directory_written_bytes, statistics.written_bytes as f64),
                (&self.directory_writes, statistics.write_count as f64),
                (&self.directory_write_seconds, statistics.write_time.as_secs_f64()),
                (&self.directory_syncs, statistics.sync_count as f64),
                (&self.directory_sync_seconds, statistics.sync_time.as_secs_f64()),
            ] {
                let counter = counters.get_or_create(&[("directory", index)]);
                counter.inc_by((total - counter.get()).max(0.0));
            }
        }
    }
}

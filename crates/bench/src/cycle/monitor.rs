//! Records the cluster's counters throughout a run.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use epochfs_admin::AdminClient;
use epochfs_local::{LocalCluster, LocalRole};
use serde::Serialize;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// The sums of the servers' counters at one time, as of their last heartbeats.
#[derive(Clone, Debug, Serialize)]
pub struct Sample {
    /// Time since the start of the run.
    pub seconds: f64,
    pub epoch: u64,
    pub written_bytes: u64,
    pub read_bytes: u64,
    pub moved_bytes: u64,
    pub remaining_bytes: u64,
    pub eta_seconds: Option<u64>,
}

/// Appends to `samples` until it is dropped. A status that fails, as during an election, leaves a gap.
pub(super) async fn record_samples(admin: Option<&AdminClient>, start_time: Instant, samples: &mut Vec<Sample>) -> ! {
    let mut counters = BTreeMap::new();
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let Some(admin) = admin else { continue };
        let Ok(status) = admin.get_status().await else { continue };
        counters.extend(status.servers.iter().map(|row| ((row.server_id, row.server.incarnation), row.statistics)));
        samples.push(Sample {
            seconds: start_time.elapsed().as_secs_f64(),
            epoch: status.epoch.0,
            written_bytes: counters.values().map(|statistics| statistics.client_written_bytes).sum(),
            read_bytes: counters.values().map(|statistics| statistics.client_read_bytes).sum(),
            moved_bytes: status.migration.moved_bytes,
            remaining_bytes: status.migration.remaining_bytes,
            eta_seconds: status.migration.eta_seconds,
        });
    }
}

/// Returns the highest peak resident memory of a storage server.
pub(super) fn read_peak_server_memory(cluster: &LocalCluster) -> Result<Option<u64>> {
    let pids =
        cluster.list_nodes()?.into_iter().filter(|node| node.role == LocalRole::Storage).filter_map(|node| node.pid);
    let statuses = pids.map(|pid| procfs::process::Process::new(pid)?.status()).collect::<Result<Vec<_>, _>>()?;
    Ok(statuses.iter().filter_map(|status| status.vmhwm).max().map(|kibibytes| kibibytes * 1024))
}

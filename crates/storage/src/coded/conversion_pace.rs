//! Keeps the records of conversions few and short in the queues of all members, because a checkpoint can start at any time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use epochfs_protocol::coding::AdmitConversion;
use epochfs_protocol::peer::PeerRefusal;
use epochfs_types::{BLOCK_SIZE_BYTES, Epoch, FeatureVersion, MAX_EXTENT_BYTES};
use futures::future::join_all;
use tokio::time::timeout;

use crate::node::{CALL_TIMEOUT, Node};
use crate::peer::Peer;

/// Time after which a member answers that it is busy. The other member's admission is outdated by then.
const ADMISSION_TIMEOUT: Duration = Duration::from_millis(250);
const INITIAL_RECORD_BYTES: u64 = 128 << 10;
const MAX_RECORD_BYTES: u64 = 1 << 20;
/// The record size doubles after a save that is quicker than the first time, and falls after one that exceeds the second.
const RECORD_LATENCIES: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(200)];

/// The limit on the span of a conversion's record. On fast disks, it soon reaches [`MAX_RECORD_BYTES`].
pub struct RecordSize(AtomicU64);

impl Default for RecordSize {
    fn default() -> Self {
        Self(AtomicU64::new(INITIAL_RECORD_BYTES))
    }
}

impl RecordSize {
    /// An urgent conversion competes with the clients anyway, and tells nothing about idle disks.
    pub fn get_bytes(&self, is_urgent: bool) -> u64 {
        if is_urgent { MAX_RECORD_BYTES } else { self.0.load(Ordering::Relaxed) }
    }

    /// Records the time in which the members have saved a record of `bytes`, while no client wrote.
    pub fn record_latency(&self, bytes: u64, latency: Duration) {
        let [min_latency, max_latency] = RECORD_LATENCIES;
        if latency > max_latency {
            let divisor = latency.div_duration_f64(max_latency).ceil() as u64;
            self.0.fetch_min((bytes / divisor).next_power_of_two().max(BLOCK_SIZE_BYTES), Ordering::Relaxed);
        } else if latency < min_latency {
            self.0.fetch_max((2 * bytes).next_power_of_two().min(MAX_RECORD_BYTES), Ordering::Relaxed);
        }
    }
}

impl Node {
    pub async fn handle_admit_conversion(self: Arc<Self>, request: AdmitConversion) -> Result<(), PeerRefusal> {
        self.admit_peer_request(request.server_id, Epoch(0), []).await?;
        let admission = self.pacer.admit_conversion_record(request.bytes.min(MAX_EXTENT_BYTES));
        timeout(ADMISSION_TIMEOUT, admission).await.map_err(|_| PeerRefusal::Busy)
    }

    /// Returns false if one of `peers` has no idle capacity for a record of `bytes`.
    pub async fn request_conversion_admission(&self, peers: &[Arc<Peer>; 2], bytes: u64) -> bool {
        if self.follower.get_view().feature_version < FeatureVersion::V4 {
            return true;
        }
        let calls = peers.iter().map(|peer| async move {
            peer.call_watched(&AdmitConversion { server_id: peer.server_id, bytes }, CALL_TIMEOUT).await
        });
        // A failed member is the concern of the record's replication.
        !join_all(calls).await.contains(&Some(Err(PeerRefusal::Busy)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_size_follows_the_rate_of_the_disks() {
        let size = RecordSize::default();
        let get_bytes = || size.get_bytes(false);
        for (bytes_per_second, expected_bytes) in [(1e8, 1 << 20), (1e6, 128 << 10), (1e3, 64 << 10), (1e9, 1 << 20)] {
            for _ in 0..8 {
                size.record_latency(get_bytes(), Duration::from_secs_f64(get_bytes() as f64 / bytes_per_second));
            }
            assert_eq!(get_bytes(), expected_bytes);
        }
    }
}

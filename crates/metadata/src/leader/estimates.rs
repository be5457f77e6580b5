//! Measures the stored bytes of the files whose usage of a quota is an estimate.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use epochfs_data_client::{Reader, split_into_requests};
use epochfs_map::Layout;
use epochfs_protocol::metadata::InodeId;
use epochfs_runtime::record_coverage;
use futures::future::{join_all, try_join_all};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::{Leader, RequestResult};
use crate::state::{Change, Estimate, MeasurementTarget, split_failure};

/// The pause after a pass, unless a refusal waits for the next one. It is at least `PAUSE_FACTOR` times the pass.
const PASS_INTERVAL: Duration = Duration::from_secs(1);
const PAUSE_FACTOR: u32 = 9;
const MAX_CONCURRENT_FILE_COUNT: usize = 8;
const MAX_CONCURRENT_PROBE_COUNT: usize = 32;
/// Each probe that finds data permits this many in the next group, so that a scattered file wastes few.
const PROBES_PER_STORED_PIECE: usize = 4;
/// After this many probes that have found data, the rest of a file counts as stored. A group without any counts as one.
const MAX_STORED_PIECE_COUNT: usize = 65_536;
/// A file whose probe takes longer is left to the next pass.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct EstimatePasses {
    finished_count: AtomicU64,
    /// Notified while a refusal waits for a pass.
    pub requested: Notify,
}

impl EstimatePasses {
    pub fn get_finished_count(&self) -> u64 {
        self.finished_count.load(Ordering::Acquire)
    }
}

impl Leader {
    pub(super) async fn correct_estimates(&self) -> RequestResult<()> {
        loop {
            let (start_time, mut first_id) = (Instant::now(), InodeId(0));
            loop {
                let estimates = self.read_state(|state| state.list_estimates(first_id, MAX_CONCURRENT_FILE_COUNT))?;
                let Some(last_estimate) = estimates.last() else { break };
                first_id = InodeId(last_estimate.inode_id.0 + 1);
                try_join_all(estimates.into_iter().map(|estimate| self.correct_estimate(estimate))).await?;
            }
            self.estimate_passes.finished_count.fetch_add(1, Ordering::Release);
            let pause = PASS_INTERVAL.max(PAUSE_FACTOR * start_time.elapsed());
            drop(timeout(pause, self.estimate_passes.requested.notified()).await);
        }
    }

    async fn correct_estimate(&self, estimate: Estimate) -> RequestResult<()> {
        let (target, epoch) =
            self.read_state(|state| Ok((state.get_measurement_target(estimate.inode_id)?, state.get_minimum_epoch())))?;
        let stored_bytes = match target {
            MeasurementTarget::Missing => Some(u64::MAX),
            MeasurementTarget::Unstable => None,
            MeasurementTarget::File { contents, size, allocated_bytes } => {
                // The members of an older map can lack committed writes.
                self.service.storage.get_routing(epoch).await;
                self.measure_stored_bytes(contents.layout, size, allocated_bytes).await
            }
        };
        if let Some(stored_bytes) = stored_bytes {
            record_coverage("quota: stored bytes measured");
            self.propose_small(Change::CorrectEstimate { estimate, stored_bytes }).await?;
        }
        Ok(())
    }

    /// Returns whether one group of probes shows that the file has no hole in `range`.
    pub(super) async fn is_range_stored(&self, inode_id: InodeId, range: Range<u64>) -> RequestResult<bool> {
        let target = self.read_state(|state| Ok(split_failure(state.get_measurement_target(inode_id))?))?;
        let Ok(MeasurementTarget::File { contents, size, .. }) = target else { return Ok(false) };
        if range.end > size {
            return Ok(false);
        }
        let (storage, layout) = (&self.service.storage, contents.layout);
        let reader = Reader { ignores_range_locks: true, ..Reader::default() };
        let pieces = split_into_requests(layout, range.clone()).take(MAX_CONCURRENT_PROBE_COUNT);
        let probes = join_all(pieces.map(|piece| storage.probe_range(layout, piece, reader)));
        let probes = timeout(PROBE_TIMEOUT, probes).await.unwrap_or_default();
        let stored_bytes: u64 = probes.into_iter().map(|probe| probe.map_or(0, |probe| probe.stored_bytes)).sum();
        Ok(stored_bytes == range.end - range.start)
    }

    /// Returns an upper bound of the stored bytes below `size`. It stops probing when they reach `allocated_bytes`.
    async fn measure_stored_bytes(&self, layout: Layout, size: u64, allocated_bytes: u64) -> Option<u64> {
        let (storage, mut offset, mut stored_bytes) = (&self.service.storage, 0, 0);
        let reader = Reader { ignores_range_locks: true, ..Reader::default() };
        let (mut probe_count, mut total_piece_count) = (MAX_CONCURRENT_PROBE_COUNT, 0);
        while total_piece_count < MAX_STORED_PIECE_COUNT {
            let pieces = Vec::from_iter(split_into_requests(layout, offset..size).take(probe_count));
            let Some(last_piece) = pieces.last().filter(|_| stored_bytes < allocated_bytes) else { break };
            let probes = join_all(pieces.iter().map(|piece| storage.probe_range(layout, piece.clone(), reader)));
            let (mut last_bytes, mut piece_count) = (0, 0);
            for (piece, probe) in pieces.iter().zip(timeout(PROBE_TIMEOUT, probes).await.ok()?) {
                last_bytes = probe.map_or(piece.end - piece.start, |probe| probe.stored_bytes);
                stored_bytes += last_bytes;
                piece_count += usize::from(last_bytes > 0);
            }
            total_piece_count += piece_count.max(1);
            probe_count = (PROBES_PER_STORED_PIECE * piece_count.max(1)).min(MAX_CONCURRENT_PROBE_COUNT);
            offset = last_piece.end;
            if last_bytes == 0 && offset < size {
                offset = storage.find_hole_end(layout.data_id, offset).await.clamp(offset, size);
            }
        }
        Some(stored_bytes + (size - offset))
    }
}

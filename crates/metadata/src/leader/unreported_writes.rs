//! Asks the storage servers which reserved bytes the scattered writes of commits have filled, and releases those.

use std::ops::Range;
use std::time::Duration;

use epochfs_data_client::split_into_requests;
use epochfs_protocol::allocation::ListStoredRanges;
use epochfs_runtime::record_coverage;
use epochfs_types::DataId;
use futures::future::try_join_all;
use rangemap::RangeSet;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::{Leader, RequestResult};
use crate::state::{Change, StoredRanges, UnreportedWrites};

/// Shortest time between two passes over the files. The leader also waits for as long as the last pass took.
const PASS_INTERVAL: Duration = Duration::from_millis(250);
const MAX_CONCURRENT_FILE_COUNT: usize = 64;
/// Ranges that one change applies.
const MAX_CHANGE_RANGE_COUNT: usize = 1024;
/// Upper limit of the ranges with which one pass splits a file's reserved ranges. Further ones stay reserved.
///
/// While only some of a checkpoint's interleaved writers have finished, it has millions of them.
const MAX_INTERIOR_RANGE_COUNT: usize = 1 << 14;

/// Counts the finished passes over the files.
#[derive(Default)]
pub struct ReleasePasses(watch::Sender<u64>);

impl ReleasePasses {
    /// Waits for the end of a pass that starts after this call.
    pub async fn wait_for_new_pass(&self) {
        let expected_count = *self.0.borrow() + 2;
        self.0.subscribe().wait_for(|count| *count >= expected_count).await.expect("self is the sender");
    }
}

impl Leader {
    pub(super) async fn resolve_unreported_writes(&self) -> RequestResult<()> {
        loop {
            let (start_time, mut first_data_id) = (Instant::now(), DataId(0));
            loop {
                let files =
                    self.read_state(|state| state.list_unreported_writes(first_data_id, MAX_CONCURRENT_FILE_COUNT))?;
                let Some(last_file) = files.last() else { break };
                first_data_id = DataId(last_file.layout.data_id.0 + 1);
                try_join_all(files.into_iter().map(|writes| self.release_stored_ranges(writes))).await?;
            }
            self.allocations.release_passes.0.send_modify(|count| *count += 1);
            sleep(PASS_INTERVAL.max(start_time.elapsed())).await;
        }
    }

    /// Leaves the row of `writes` for the next pass if a server does not answer.
    async fn release_stored_ranges(&self, writes: UnreportedWrites) -> RequestResult<()> {
        let Some(reserved_ranges) = self.read_state(|state| state.list_reserved_ranges(&writes))? else {
            return Ok(());
        };
        self.service.storage.get_routing(self.read_state(|state| Ok(state.get_minimum_epoch()))?).await;
        let reserved_set = RangeSet::from_iter(reserved_ranges.iter().cloned());
        let mut pieces = reserved_ranges.into_iter().flat_map(move |range| split_into_requests(writes.layout, range));
        let (mut interior_count, mut previous_end_offset) = (0, 0);
        loop {
            let window = Vec::from_iter(pieces.by_ref().take(ListStoredRanges::MAX_RANGE_COUNT));
            let Some(stored_ranges) = self.service.storage.list_stored_ranges(writes.layout, &window).await else {
                return Ok(());
            };
            let mut ranges = Vec::from_iter(RangeSet::from_iter(stored_ranges));
            ranges.retain(|range| {
                let contains_range = |reserved: &Range<u64>| reserved.start < range.start && range.end < reserved.end;
                let is_interior =
                    range.start != previous_end_offset && reserved_set.get(&range.start).is_some_and(contains_range);
                interior_count += usize::from(is_interior);
                let is_released = !is_interior || interior_count <= MAX_INTERIOR_RANGE_COUNT;
                previous_end_offset = if is_released { range.end } else { previous_end_offset };
                is_released
            });
            let is_last_window = window.len() < ListStoredRanges::MAX_RANGE_COUNT;
            while ranges.len() > MAX_CHANGE_RANGE_COUNT {
                let part = ranges.drain(..MAX_CHANGE_RANGE_COUNT).collect();
                self.propose_stored_ranges(StoredRanges { writes, ranges: part, is_last_part: false }).await?;
            }
            if is_last_window {
                record_coverage("allocation: stored ranges queried");
                return self.propose_stored_ranges(StoredRanges { writes, ranges, is_last_part: true }).await;
            }
            if !ranges.is_empty() {
                self.propose_stored_ranges(StoredRanges { writes, ranges, is_last_part: false }).await?;
            }
        }
    }

    async fn propose_stored_ranges(&self, stored: StoredRanges) -> RequestResult<()> {
        let size_bytes = size_of::<StoredRanges>() + size_of_val(&stored.ranges[..]);
        match self.propose(Change::FillAllocation(Box::new(stored)), size_bytes).await {
            Ok(_) | Err(super::RequestError::Refused(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }
}

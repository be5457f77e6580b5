//! Tells the metadata service which parts of a file's reserved ranges have data.

use std::ops::Range;
use std::sync::Arc;

use epochfs_map::Layout;
use epochfs_protocol::allocation::ListStoredRanges;
use epochfs_protocol::storage::Refusal;

use crate::node::Node;

/// Number of ranges that are resolved between two yields to other tasks.
const RANGE_BATCH_LENGTH: usize = 64;

impl Node {
    pub async fn handle_list_stored_ranges(
        self: Arc<Self>,
        request: ListStoredRanges,
    ) -> Result<Vec<Range<u64>>, Refusal> {
        let result = self.list_stored_ranges(&request).await;
        self.complete_refusal(&request.fence, result).await
    }

    async fn list_stored_ranges(&self, request: &ListStoredRanges) -> Result<Vec<Range<u64>>, Refusal> {
        let ListStoredRanges { fence, layout, ranges } = request;
        let max_count = ListStoredRanges::MAX_RANGE_COUNT;
        if ranges.len() > max_count || layout.stripe_size_bytes == 0 || ranges.iter().any(Range::is_empty) {
            let text = format!("expected a positive stripe_size_bytes and at most {max_count} nonempty ranges");
            return Err(Refusal::Invalid(text));
        }
        self.admit_request(fence).await?;
        let mut stored_ranges = Vec::new();
        for ranges in ranges.chunks(RANGE_BATCH_LENGTH) {
            for range in ranges {
                if stored_ranges.len() < ListStoredRanges::MAX_RESULT_COUNT {
                    self.add_stored_ranges(*layout, range.clone(), &mut stored_ranges)?;
                }
            }
            tokio::task::yield_now().await;
        }
        stored_ranges.truncate(ListStoredRanges::MAX_RESULT_COUNT);
        // A group that has changed since the request's epoch is either sealed, or has raised this server's epoch.
        self.check_fence(fence)?;
        Ok(stored_ranges)
    }

    fn add_stored_ranges(
        &self,
        layout: Layout,
        range: Range<u64>,
        stored_ranges: &mut Vec<Range<u64>>,
    ) -> Result<(), Refusal> {
        let locked = self.groups.lock(layout.get_group(range.start, self.groups.get_group_count()));
        let configuration = locked.get_serving_configuration().ok_or(Refusal::Unavailable)?;
        let is_responsible = locked.get_primary_configuration().is_some() || !configuration.is_complete[0];
        if is_responsible && locked.get_gaps().is_empty() {
            let pieces = locked.extents.resolve_range(layout.data_id, range).into_iter();
            for (piece, _) in pieces.filter(|(_, stored)| stored.get_extent().kind.has_data()) {
                match stored_ranges.last_mut() {
                    Some(previous) if previous.end == piece.start => previous.end = piece.end,
                    _ => stored_ranges.push(piece),
                }
            }
        }
        Ok(())
    }
}

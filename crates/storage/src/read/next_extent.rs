//! Lets a search for data skip a long hole. See `journal/design/sparse-search.md`.

use std::sync::Arc;

use epochfs_protocol::storage::{FindNextExtent, Refusal};
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::{GroupIndex, Version};

use crate::node::Node;

/// Number of groups that are searched between two yields to other tasks.
const GROUP_BATCH_LENGTH: usize = 256;

impl Node {
    pub async fn handle_find_next_extent(self: Arc<Self>, request: FindNextExtent) -> Result<u64, Refusal> {
        let result = self.find_next_extent(&request).await;
        self.complete_refusal(&request.fence, result).await
    }

    async fn find_next_extent(&self, request: &FindNextExtent) -> Result<u64, Refusal> {
        self.admit_request(&request.fence).await?;
        let mut hole_end = u64::MAX;
        for groups in self.follower.list_groups(|sets| &sets.primary).chunks(GROUP_BATCH_LENGTH) {
            hole_end = groups.iter().map(|group| self.find_hole_end(*group, request)).fold(hole_end, u64::min);
            tokio::task::yield_now().await;
        }
        // A group that has changed since the request's epoch is either sealed, or has raised this server's epoch.
        if self.follower.has_sealed_group() {
            return Err(Refusal::Unavailable);
        }
        self.check_fence(&request.fence)?;
        Ok(hole_end)
    }

    fn find_hole_end(&self, group: GroupIndex, &FindNextExtent { data_id, offset, .. }: &FindNextExtent) -> u64 {
        let locked = self.groups.lock(group);
        let has_gaps = !locked.get_gaps().is_empty() && is_safeguard_enabled(Safeguard::CompleteHoleSearch);
        if has_gaps || locked.get_row().may_have_lost(data_id, Version::ZERO) {
            return offset;
        }
        locked.extents.find_next_offset(data_id, offset).unwrap_or(u64::MAX)
    }
}

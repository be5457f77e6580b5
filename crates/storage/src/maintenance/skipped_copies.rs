//! Reports on the copies of the groups that an operator has continued without this server.

use std::collections::BTreeSet;
use std::sync::Arc;

use epochfs_protocol::skipped_members::{ListAbandonedFiles, ReportSkippedCopies};
use epochfs_protocol::storage::Refusal;
use epochfs_types::{DataId, GroupIndex, VersionRange};

use crate::node::{CALL_TIMEOUT, Node};

impl Node {
    fn find_diverged_versions(&self, group: GroupIndex) -> Option<VersionRange> {
        let locked = self.groups.lock(group);
        locked.find_diverged_versions(self.identity.server_id, locked.get_row())
    }

    /// Tells the map service whether each skipped copy has diverged, until its row shows the answer.
    pub async fn report_skipped_copies(self: Arc<Self>) {
        loop {
            let revision = self.follower.get_view().revision;
            let groups = self.follower.list_groups(|sets| &sets.unreported_skipped).into_iter();
            let groups = Vec::from_iter(groups.map(|group| (group, self.find_diverged_versions(group).is_some())));
            if !groups.is_empty() {
                let report = ReportSkippedCopies { member: self.identity, groups };
                // The call fails only for reasons that also stop the map follower, and with it the server.
                let _ = self.map_service.call_leader(&report, CALL_TIMEOUT).await;
            }
            self.follower.wait_for_view(|view| view.revision > revision).await;
        }
    }

    pub async fn handle_list_abandoned_files(
        self: Arc<Self>,
        ListAbandonedFiles { fence, group }: ListAbandonedFiles,
    ) -> Result<Vec<DataId>, Refusal> {
        self.check_group_indexes(&[group])?;
        self.admit_request(&fence).await?;
        let Some(versions) = self.find_diverged_versions(group) else { return Ok(Vec::new()) };
        let extents = self.groups.lock(group).extents.list_extents(versions, None, usize::MAX);
        Ok(Vec::from_iter(BTreeSet::from_iter(extents.iter().map(|stored| stored.get_extent().data_id))))
    }
}

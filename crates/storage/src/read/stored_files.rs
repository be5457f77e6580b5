//! Tells the metadata service which groups store given files, so that it truncates a file only in those.

use std::sync::Arc;

use epochfs_protocol::storage::{FindStoredFiles, Refusal, StoredFiles};
use epochfs_types::{DataId, FeatureVersion, GroupIndex, Version, VersionRange};

use crate::node::Node;

/// Number of groups that are searched between two yields to other tasks.
const GROUP_BATCH_LENGTH: usize = 256;

impl Node {
    pub async fn handle_find_stored_files(
        self: Arc<Self>,
        FindStoredFiles { fence, data_ids }: FindStoredFiles,
    ) -> Result<Vec<StoredFiles>, Refusal> {
        let max_count = FindStoredFiles::get_max_file_count(FeatureVersion::LATEST);
        if data_ids.len() > max_count || !data_ids.is_sorted_by(|first, second| first < second) {
            let text = format!("expected at most {max_count} ascending data_ids; got {} data_ids", data_ids.len());
            return Err(Refusal::Invalid(text));
        }
        self.admit_request(&fence).await.map_err(|refusal| self.attach_delta(&fence, refusal))?;
        let mut copies = Vec::new();
        for groups in self.follower.list_groups(|sets| &sets.local).chunks(GROUP_BATCH_LENGTH) {
            copies.extend(groups.iter().map(|group| self.find_stored_files(*group, &data_ids)));
            tokio::task::yield_now().await;
        }
        Ok(copies)
    }

    fn find_stored_files(&self, group: GroupIndex, sorted_data_ids: &[DataId]) -> StoredFiles {
        let locked = self.groups.lock(group);
        let lost_count =
            sorted_data_ids.partition_point(|data_id| locked.get_row().may_have_lost(*data_id, Version::ZERO));
        let indexes = (0..lost_count).chain(locked.extents.find_files(sorted_data_ids));
        let is_primary = locked.get_primary_configuration().is_some();
        let later_versions =
            (!is_primary).then(|| VersionRange { after: locked.get_coverage_end(), until: Version::MAX });
        let mut copy = StoredFiles {
            group,
            configuration_epoch: locked.get_phase().epoch,
            missing_versions: locked.get_gaps().iter().chain(later_versions).collect(),
            file_mask: 0,
            further_masks: Vec::new(),
        };
        indexes.for_each(|index| copy.insert_file(index));
        copy
    }
}

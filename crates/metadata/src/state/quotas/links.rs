//! The quota of a file with several names.
//!
//! Invariant: a file that has a name under a quota counts in the quota of one of its names, and none of its other names
//! is under a quota within that one.

use epochfs_protocol::metadata::{InodeId, MetadataError};
use epochfs_types::FeatureVersion;

use super::assignment::QuotaCache;
use crate::state::inode::Inode;
use crate::state::{State, StateResult, require};

impl State {
    fn list_name_quotas(&self, file: &Inode, cache: &mut QuotaCache) -> StateResult<Vec<Option<InodeId>>> {
        file.parents.iter_ids().map(|id| self.resolve_quota(id, cache)).collect()
    }

    /// Returns the quota for `inode`, of which one name is under `quota_id`.
    pub(super) fn select_quota(
        &self,
        inode: &Inode,
        quota_id: Option<InodeId>,
        cache: &mut QuotaCache,
    ) -> StateResult<Option<InodeId>> {
        if inode.is_directory() || inode.link_count <= 1 || self.get_feature_version() < FeatureVersion::V5 {
            return Ok(quota_id);
        }
        let mut quota_ids = self.list_name_quotas(inode, cache)?;
        // A name that the inode does not record can be the given one, or be under its present quota.
        if !inode.parents.is_complete(inode.link_count) {
            quota_ids.extend([quota_id, inode.quota_id.filter(|id| self.quotas.quotas.contains_key(id))]);
        }
        let present_id = inode.quota_id.filter(|_| quota_ids.contains(&inode.quota_id));
        Ok(quota_ids.into_iter().fold(present_id, |selected_id, id| {
            if selected_id.is_none_or(|outer_id| self.quotas.encloses_quota(outer_id, id)) { id } else { selected_id }
        }))
    }

    /// Refuses a name in `parent_id` for a file whose names are under other quotas.
    pub(in crate::state) fn check_new_link(&self, file: &Inode, parent_id: InodeId) -> StateResult<()> {
        if !self.has_quotas() || self.is_restoring() {
            return Ok(());
        }
        let cache = &mut QuotaCache::default();
        let quota_ids = self.list_name_quotas(file, cache)?;
        let (first_id, new_id) = (*quota_ids.first().unwrap_or(&file.quota_id), self.resolve_quota(parent_id, cache)?);
        let has_name =
            new_id.is_some() && quota_ids.contains(&new_id) && self.get_feature_version() >= FeatureVersion::V5;
        require(new_id == first_id || has_name, MetadataError::CrossesQuota)
    }

    /// Call it for a file that has lost a name, which may have been its last one under its quota.
    pub(in crate::state) fn follow_remaining_names(&mut self, inode_id: InodeId, file: &mut Inode) -> StateResult<()> {
        if self.has_quotas() {
            let cache = &mut QuotaCache::default();
            let quota_ids = self.list_name_quotas(file, cache)?;
            if let Some(quota_id) = quota_ids.first().filter(|_| !quota_ids.contains(&file.quota_id)) {
                let quota_id = self.select_quota(file, *quota_id, cache)?;
                self.assign_quota(inode_id, file, quota_id);
            }
        }
        Ok(())
    }
}

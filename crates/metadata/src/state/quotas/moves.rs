//! Checks a rename against the limits of the quotas that it enters.

use std::collections::{BTreeMap, BTreeSet};

use epochfs_protocol::metadata::{FileCursor, InodeId, MetadataError, QuotaAccount};
use epochfs_types::FeatureVersion;

use super::assignment::{QuotaCache, RECOUNT_STEP_COUNT};
use super::{Scope, Usage, measure_inode};
use crate::state::inode::Inode;
use crate::state::tree_scan::TreeScan;
use crate::state::{State, StateResult, require};

/// The inode that had the new name of a rename.
#[derive(Clone, Copy)]
pub enum Displaced {
    Replaced(InodeId),
    Exchanged(InodeId),
}

impl State {
    /// Returns `root_id` and the first inodes below it.
    fn read_tree_start(&self, root_id: InodeId) -> StateResult<BTreeMap<InodeId, Inode>> {
        let mut inodes = BTreeMap::from([(root_id, self.read_inode(root_id)?)]);
        if inodes[&root_id].is_directory() {
            let scan = TreeScan { root_id, user: None, skips_removable_files: false };
            for entry in self.scan_tree(scan, FileCursor { directory_id: root_id, cookie: 0 }, RECOUNT_STEP_COUNT)?.0 {
                inodes.insert(entry.inode_id, self.read_inode(entry.inode_id)?);
            }
        }
        Ok(inodes)
    }

    /// Returns inodes that no longer count in the target's tree after the rename.
    fn list_displaced_inodes(&self, displaced: Displaced) -> StateResult<Vec<Inode>> {
        let inodes = match displaced {
            Displaced::Exchanged(inode_id) => self.read_tree_start(inode_id)?.into_values().collect(),
            Displaced::Replaced(inode_id) if self.open_files.contains_key(&inode_id) => Vec::new(),
            Displaced::Replaced(inode_id) => vec![self.read_inode(inode_id)?],
        };
        Ok(inodes.into_iter().filter(|inode| inode.is_directory() || inode.link_count == 1).collect())
    }

    /// Refuses to move `inodes` of the tree `root_id` under `quota_id` if one keeps a name under an unrelated quota.
    /// It could count in only one of the two.
    fn check_outside_names(
        &self,
        root_id: InodeId,
        inodes: &BTreeMap<InodeId, Inode>,
        quota_id: InodeId,
    ) -> StateResult<()> {
        let files = inodes.values().filter(|inode| inode.link_count > 1);
        let (quotas, cache) = (&self.quotas, &mut QuotaCache::default());
        for parent_id in BTreeSet::from_iter(files.flat_map(|file| file.parents.iter_ids())) {
            if !inodes.contains_key(&parent_id)
                && let Some(other_id) = self.resolve_quota(parent_id, cache)?
                && !quotas.encloses_quota(other_id, Some(quota_id))
                && !quotas.encloses_quota(quota_id, Some(other_id))
                && !self.is_detached(parent_id)?
            {
                require(self.is_listed_in_tree(parent_id, root_id)?, MetadataError::CrossesQuota)?;
            }
        }
        Ok(())
    }

    /// Refuses the move of `inode` if it exceeds a limit that it is not under yet. Only the start of a large tree counts.
    pub(in crate::state) fn check_quota_move(
        &self,
        inode_id: InodeId,
        inode: &Inode,
        old_parent_id: InodeId,
        new_parent_id: InodeId,
        displaced: Option<Displaced>,
    ) -> StateResult<()> {
        if old_parent_id == new_parent_id {
            return Ok(());
        }
        let (old_id, new_id) = (self.find_enclosing_quota(old_parent_id)?, self.find_enclosing_quota(new_parent_id)?);
        require(old_id == new_id || inode.is_directory() || inode.link_count == 1, MetadataError::CrossesQuota)?;
        let Some(quota_id) = new_id.filter(|_| old_id != new_id) else { return Ok(()) };
        let (quotas, inodes) = (&self.quotas, self.read_tree_start(inode_id)?);
        let is_exact = self.get_feature_version() >= FeatureVersion::V5;
        if is_exact {
            self.check_outside_names(inode_id, &inodes, quota_id)?;
        }
        let chain_ids = quotas.iter_chain(new_id).map(|(id, _)| id);
        let entered_ids = Vec::from_iter(chain_ids.filter(|id| !quotas.encloses_quota(*id, old_id)));
        let displaced_inodes = displaced.filter(|_| is_exact).map(|displaced| self.list_displaced_inodes(displaced));
        let displaced_inodes = displaced_inodes.transpose()?.unwrap_or_default();
        let changes = inodes.values().map(|inode| (inode, 1)).chain(displaced_inodes.iter().map(|inode| (inode, -1)));
        let mut added = BTreeMap::<Scope, Usage>::new();
        for (inode, sign) in changes {
            for &id in &entered_ids {
                // A moved file can count there through another name, and a recount may not have reached a displaced one.
                let is_counted = is_exact && quotas.encloses_quota(id, inode.quota_id);
                if is_counted == (sign < 0) {
                    for user_id in [None, Some(inode.permissions.user_id)] {
                        added.entry((id, user_id)).or_default().add_usage(measure_inode(inode), sign);
                    }
                }
            }
        }
        let get_added = |scope| added.get(&scope).copied().unwrap_or_default();
        for user_id in BTreeSet::from_iter(inodes.values().map(|inode| inode.permissions.user_id)) {
            for (scope, limits) in self.iter_limits(QuotaAccount { quota_id, user_id }, get_added((quota_id, None))) {
                let fits = limits.permits_growth(quotas.get_totals(scope).usage, get_added(scope));
                require(fits, MetadataError::QuotaExceeded)?;
            }
        }
        Ok(())
    }
}

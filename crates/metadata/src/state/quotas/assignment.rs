//! Assigns each inode to the innermost quota above it, when a quota is set and when names change.
//!
//! Invariant: an entry has the quota that its directory passes on, unless it follows the cookie of that directory's
//! recount. A file with names under several quotas has one of them; see [`super::links`].

use epochfs_protocol::metadata::{InodeId, QuotaAccount};
use epochfs_raft::StateError;
use epochfs_types::FeatureVersion;

use super::{Quota, Quotas};
use crate::state::inode::{Body, Inode};
use crate::state::keys::RowKind;
use crate::state::{State, StateResult, Topic, split_failure};

/// Entries that one commit assigns, in a few milliseconds. A smaller tree is thus counted in the commit that moves it.
pub(super) const RECOUNT_STEP_COUNT: usize = 1024;
/// The ancestors of this many quotas cost less than the search of a tree.
const MAX_UNSEARCHED_QUOTA_COUNT: usize = 2;

/// The results of [`State::find_enclosing_quota`] by directory. It is valid until a directory moves or gets a quota.
pub(super) type QuotaCache = rustc_hash::FxHashMap<InodeId, Option<InodeId>>;

impl State {
    /// Returns the quota that `directory` passes on to its entries. During a recount it can be outdated.
    pub(in crate::state) fn get_entry_quota(&self, directory_id: InodeId, directory: &Inode) -> Option<InodeId> {
        self.quotas.quotas.contains_key(&directory_id).then_some(directory_id).or(directory.quota_id)
    }

    /// Returns the innermost quota of `directory_id` or above it.
    pub(super) fn find_enclosing_quota(&self, directory_id: InodeId) -> StateResult<Option<InodeId>> {
        if self.has_quotas() { self.resolve_quota(directory_id, &mut QuotaCache::default()) } else { Ok(None) }
    }

    /// Like [`Self::find_enclosing_quota`], but all calls with one `cache` read each directory at most once.
    pub(super) fn resolve_quota(&self, mut id: InodeId, cache: &mut QuotaCache) -> StateResult<Option<InodeId>> {
        let mut visited_ids = Vec::new();
        let quota_id = loop {
            if self.quotas.quotas.contains_key(&id) {
                break Some(id);
            } else if let Some(quota_id) = cache.get(&id) {
                break *quota_id;
            }
            visited_ids.push(id);
            match self.find_inode(id)? {
                Some(Inode { body: Body::Directory { parent_id, .. }, .. }) if id != InodeId::ROOT => id = parent_id,
                _ => break None,
            }
        };
        cache.extend(visited_ids.into_iter().map(|id| (id, quota_id)));
        Ok(quota_id)
    }

    /// Returns the quotas of `directory_id` and above it, the innermost first.
    pub(in crate::state) fn list_enclosing_quotas(&self, directory_id: InodeId) -> StateResult<Vec<InodeId>> {
        Ok(self.quotas.iter_chain(self.find_enclosing_quota(directory_id)?).map(|(id, _)| id).collect())
    }

    /// Moves `inode`, which the caller then stores, to `quota_id`.
    pub(in crate::state) fn assign_quota(&mut self, inode_id: InodeId, inode: &mut Inode, quota_id: Option<InodeId>) {
        if std::mem::replace(&mut inode.quota_id, quota_id) == quota_id {
            return;
        }
        // `put_inode` does not read the row of an inode without a quota.
        if quota_id.is_none() {
            self.uncharge_stored_inode(inode_id);
        }
        if inode.is_directory() && inode.size > 0 && !self.quotas.quotas.contains_key(&inode_id) {
            self.start_recount(inode_id);
        }
        self.move_estimate(inode_id, inode);
        self.recall_writers_credits(inode_id);
    }

    /// Stores `inode`, one of whose names has moved.
    pub(in crate::state) fn put_moved_inode(
        &mut self,
        inode_id: InodeId,
        inode: &mut Inode,
        old_parent_id: InodeId,
        new_parent_id: InodeId,
    ) -> StateResult<()> {
        // A rename within a directory can pass the cookie of its recount.
        if !self.has_quotas() || (old_parent_id == new_parent_id && !self.has_recounts()) {
            self.put_inode(inode_id, inode);
            return Ok(());
        }
        let (old_id, new_id) = (self.find_enclosing_quota(old_parent_id)?, self.find_enclosing_quota(new_parent_id)?);
        self.put_entry_of(new_parent_id, inode_id, inode)?;
        let may_contain_quota = inode.link_count > 2 || self.quotas.quotas.contains_key(&inode_id);
        if old_id != new_id && inode.is_directory() && may_contain_quota {
            self.update_nested_quotas(old_id, inode_id)
        } else {
            Ok(())
        }
    }

    /// Stores the `root` of a detached tree that has become an entry of `parent_id`.
    pub(in crate::state) fn put_reattached_tree(
        &mut self,
        root_id: InodeId,
        root: &mut Inode,
        parent_id: InodeId,
    ) -> StateResult<()> {
        self.put_entry_of(parent_id, root_id, root)?;
        // Its former ancestors can have moved or gone since it was detached.
        self.update_parents(self.quotas.quotas.keys().copied().collect())
    }

    fn put_entry_of(&mut self, parent_id: InodeId, inode_id: InodeId, inode: &mut Inode) -> StateResult<()> {
        let quota_id = self.get_entry_quota(parent_id, &self.read_inode(parent_id)?);
        let quota_id = self.select_quota(inode, quota_id, &mut QuotaCache::default())?;
        self.assign_quota(inode_id, inode, quota_id);
        self.put_inode(inode_id, inode);
        Ok(())
    }

    /// Call it when the tree of `root_id`, which was directly within the quota `parent_id`, has moved or got a quota.
    pub(super) fn update_nested_quotas(&mut self, parent_id: Option<InodeId>, root_id: InodeId) -> StateResult<()> {
        let sibling_ids = self.list_nested_quotas(parent_id);
        // The siblings can be too many for one apply, and only those in the tree have changed.
        let quota_ids = match sibling_ids.len() > MAX_UNSEARCHED_QUOTA_COUNT {
            true if self.get_feature_version() >= FeatureVersion::V5 => {
                self.search_quotas(root_id, sibling_ids.len())?
            }
            _ => None,
        };
        self.update_parents(quota_ids.unwrap_or(sibling_ids))
    }

    /// Returns the quota of `root_id` and the outermost ones below it, unless that takes over `remaining_count` entries.
    fn search_quotas(&self, root_id: InodeId, mut remaining_count: usize) -> StateResult<Option<Vec<InodeId>>> {
        let (mut quota_ids, mut inode_ids) = (Vec::new(), vec![root_id]);
        while let Some(inode_id) = inode_ids.pop() {
            let has_quota = self.quotas.quotas.contains_key(&inode_id);
            quota_ids.extend(has_quota.then_some(inode_id));
            if has_quota && inode_id != root_id {
                continue;
            }
            let inode = self.read_inode(inode_id)?;
            if inode.is_directory() && inode.link_count > 2 {
                let Some(count) = remaining_count.checked_sub(inode.size as usize) else { return Ok(None) };
                remaining_count = count;
                let entries = self.scan_entries(inode_id, 0, inode_id, inode.size as usize)?.into_iter();
                inode_ids
                    .extend(entries.filter(|scanned| !scanned.entry.is_file).map(|scanned| scanned.entry.inode_id));
            }
        }
        Ok(Some(quota_ids))
    }

    fn list_nested_quotas(&self, parent_id: Option<InodeId>) -> Vec<InodeId> {
        self.quotas.quotas.iter().filter(|(_, quota)| quota.parent_id == parent_id).map(|(id, _)| *id).collect()
    }

    fn update_parents(&mut self, quota_ids: Vec<InodeId>) -> StateResult<()> {
        let cache = &mut QuotaCache::default();
        for quota_id in quota_ids.into_iter().filter(|id| *id != InodeId::ROOT) {
            if let Body::Directory { parent_id, .. } = self.read_inode(quota_id)?.body {
                self.set_quota_parent(quota_id, self.resolve_quota(parent_id, cache)?);
            }
        }
        Ok(())
    }

    /// Moves the totals of `quota_id` from its enclosing quotas to `parent_id` and those that enclose it.
    fn set_quota_parent(&mut self, quota_id: InodeId, parent_id: Option<InodeId>) {
        let old_parent_id = self.quotas.quotas[&quota_id].parent_id;
        if old_parent_id == parent_id {
            return;
        }
        self.recall_credits((quota_id, None));
        for (user_id, totals) in self.quotas.list_user_totals(quota_id) {
            for (id, sign) in [(old_parent_id, -1), (parent_id, 1)] {
                id.inspect(|&quota_id| self.quotas.add_to_scopes(QuotaAccount { quota_id, user_id }, totals, sign));
            }
        }
        self.put_quota(quota_id, Quota { parent_id, ..self.quotas.quotas[&quota_id].clone() });
    }

    /// Ends the quota of an empty directory that is deleted. Its open files go to the enclosing quota.
    pub(super) fn remove_quota(&mut self, quota_id: InodeId) -> StateResult<()> {
        let parent_id = self.quotas.quotas[&quota_id].parent_id;
        // They are in detached trees.
        self.list_nested_quotas(Some(quota_id)).into_iter().for_each(|id| self.set_quota_parent(id, parent_id));
        if self.quotas.get_totals((quota_id, None)).usage.files > 0 {
            let mut file_ids =
                Vec::from_iter(self.open_files.iter().filter(|(_, file)| file.may_lack_name).map(|(id, _)| *id));
            file_ids.sort_unstable();
            for file_id in file_ids {
                if let Some(mut file) = self.find_inode(file_id)?.filter(|file| file.quota_id == Some(quota_id)) {
                    self.assign_quota(file_id, &mut file, parent_id);
                    self.put_inode(file_id, &file);
                }
            }
        }
        self.set_quota_parent(quota_id, None);
        self.quotas.totals.extract_if((quota_id, None)..=(quota_id, Some(u32::MAX)), |_, _| true).for_each(drop);
        self.quotas.quotas.remove(&quota_id);
        self.rows.remove(RowKind::Quota.get_key(quota_id.0, 0));
        Ok(())
    }

    pub fn has_recounts(&self) -> bool {
        !self.quotas.recounts.is_empty()
    }

    /// Stores the cookie of the recount of `directory_id`, or ends it.
    pub(super) fn put_recount(&mut self, directory_id: InodeId, cookie: Option<u64>) {
        let key = RowKind::QuotaRecount.get_key(directory_id.0, 0);
        match cookie {
            Some(cookie) => {
                self.quotas.recounts.insert(directory_id, cookie);
                self.rows.put(key, &cookie);
                self.emit_change(Topic::QuotaRecounts);
            }
            None => self.quotas.recounts.remove(&directory_id).into_iter().for_each(|_| self.rows.remove(key)),
        }
    }

    pub(super) fn start_recount(&mut self, directory_id: InodeId) {
        self.put_recount(directory_id, Some(0));
        self.quotas.new_recount_ids.push(directory_id);
    }

    /// Applies a `Change::CountQuotas`. The end of its command does the work.
    pub(in crate::state) fn continue_recounts(&mut self) {
        let Quotas { recounts, new_recount_ids, .. } = &mut self.quotas;
        new_recount_ids.extend(recounts.keys().take(RECOUNT_STEP_COUNT));
    }

    /// Advances the recounts that the current command has started, and those of their subdirectories.
    pub(super) fn advance_new_recounts(&mut self) -> Result<(), StateError> {
        let mut remaining_count = if self.is_restoring() { 0 } else { RECOUNT_STEP_COUNT };
        while let Some(directory_id) = self.quotas.new_recount_ids.pop() {
            if remaining_count > 0 {
                let entry_count = split_failure(self.advance_recount(directory_id, remaining_count))?;
                remaining_count -= entry_count.unwrap_or(0).max(1);
            }
        }
        Ok(())
    }

    /// Assigns up to `max_entry_count` entries, and returns their number.
    fn advance_recount(&mut self, directory_id: InodeId, max_entry_count: usize) -> StateResult<usize> {
        let (Some(&cookie), Some(directory)) =
            (self.quotas.recounts.get(&directory_id), self.find_inode(directory_id)?)
        else {
            self.put_recount(directory_id, None);
            return Ok(0);
        };
        let quota_id = self.get_entry_quota(directory_id, &directory);
        let entries = self.scan_entries(directory_id, cookie, directory_id, max_entry_count)?;
        self.put_recount(directory_id, entries.get(max_entry_count - 1).map(|scanned| scanned.cookie));
        let cache = &mut QuotaCache::default();
        for inode_id in entries.iter().map(|scanned| scanned.entry.inode_id) {
            let mut inode = self.read_inode(inode_id)?;
            let quota_id = self.select_quota(&inode, quota_id, cache)?;
            if inode.quota_id != quota_id {
                self.assign_quota(inode_id, &mut inode, quota_id);
                self.put_inode(inode_id, &inode);
            }
        }
        Ok(entries.len())
    }
}

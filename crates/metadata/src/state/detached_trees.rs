//! Trees that one commit has removed from the namespace, and that the leader empties. See `journal/design/remove-tree.md`.
//!
//! Invariant: every request finds the directories of a detached tree deleted, so only its sweep and a restore change them.

use std::collections::{BTreeMap, BTreeSet};

use epochfs_protocol::metadata::{EntryName, FileCursor, InodeId, MetadataError, Protection, User};
use epochfs_raft::StateError;
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::FeatureVersion;
use serde::{Deserialize, Serialize};

use super::cache::DirectoryCache;
use super::inode::{Body, Inode};
use super::keys::RowKind;
use super::tree_scan::{TreeEntry, TreeScan, find_protection, get_directory_entry};
use super::{Failure, State, StateResult, Topic, require, split_failure};
use crate::rows::{Key, Rows};

const MAX_CLASSIFIED_DIRECTORY_COUNT: usize = 1 << 20;

/// The progress of one removal. It is a stored format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DetachedTree {
    /// The sweep leaves the entries that this user may not remove.
    user: Option<User>,
    /// `None` if the sweep has ended, and has left such entries.
    pub cursor: Option<FileCursor>,
    /// The sum of the `allocated_bytes` of the entries before the cursor, modulo 2^64.
    pub swept_bytes: u64,
    /// `Header::last_id` at the removal. The sweep ignores a protection with a higher `Inode::protection_id`.
    #[serde(with = "epochfs_types::since_v5")]
    start_id: u64,
    /// The directories whose quotas enclosed the tree, the innermost first.
    #[serde(with = "epochfs_types::since_v5")]
    quota_ids: Vec<InodeId>,
    /// The checkpoints that a restore has damaged, and that the sweep may leave. They lose their seals if they return.
    #[serde(with = "epochfs_types::since_v5")]
    damaged_checkpoint_ids: BTreeSet<InodeId>,
}

impl DetachedTree {
    pub fn build_scan(&self, root_id: InodeId) -> TreeScan<'_> {
        let user = self.user.as_ref().filter(|_| is_safeguard_enabled(Safeguard::SweepPermissionCheck));
        TreeScan { root_id, user, skips_removable_files: false }
    }
}

#[derive(Debug, Default)]
pub struct DetachedTrees {
    /// By the IDs of their roots.
    trees: BTreeMap<InodeId, DetachedTree>,
    /// Whether each directory is in one of `trees`. No rename crosses the boundary of one, so only `trees` outdates it.
    classified_directories: DirectoryCache<bool, MAX_CLASSIFIED_DIRECTORY_COUNT>,
    /// Whether a sweep, or the adjustment of restored files, is being applied.
    is_sweeping: bool,
}

/// Returns `sum` with the `allocated_bytes` of `entries`, modulo 2^64. Those of a few sparse files can exceed 64 bits.
pub fn add_allocated_bytes(sum: u64, entries: &[TreeEntry]) -> u64 {
    entries.iter().fold(sum, |sum, entry| sum.wrapping_add(entry.allocated_bytes))
}

fn get_tree_key(root_id: InodeId) -> Key {
    RowKind::DetachedTree.get_key(root_id.0, 0)
}

/// Returns the removal whose root is `inode`, for a backup.
pub fn load_detached_tree(rows: &Rows, inode_id: InodeId, inode: &Inode) -> Result<Option<DetachedTree>, StateError> {
    if inode.is_directory() { rows.get(get_tree_key(inode_id)) } else { Ok(None) }
}

impl State {
    pub(super) fn load_detached_trees(&mut self) -> Result<(), StateError> {
        let rows = self.rows.scan::<DetachedTree>(RowKind::DetachedTree.get_keys_from(0, 0), usize::MAX)?;
        self.detached.trees = rows.into_iter().map(|(key, tree)| (InodeId(key.1), tree)).collect();
        Ok(())
    }

    pub fn get_detached_trees(&self) -> &BTreeMap<InodeId, DetachedTree> {
        &self.detached.trees
    }

    pub(super) fn is_sweeping(&self) -> bool {
        self.detached.is_sweeping
    }

    /// Returns whether `directory_id` belongs to a detached tree, outside of its sweep.
    pub fn is_detached(&self, directory_id: InodeId) -> StateResult<bool> {
        let DetachedTrees { trees, classified_directories, is_sweeping } = &self.detached;
        if trees.is_empty() || *is_sweeping {
            return Ok(false);
        }
        let (mut visited_ids, mut id) = (Vec::new(), directory_id);
        let is_detached = loop {
            if let Some(is_detached) = classified_directories.get(id) {
                break is_detached;
            } else if trees.contains_key(&id) || id == InodeId::ROOT {
                break id != InodeId::ROOT;
            }
            // An unused ID can become a directory.
            let Some(Inode { body: Body::Directory { parent_id, .. }, .. }) = self.find_inode(id)? else {
                return Ok(false);
            };
            visited_ids.push(std::mem::replace(&mut id, parent_id));
        };
        visited_ids.into_iter().for_each(|id| classified_directories.insert(id, is_detached));
        Ok(is_detached)
    }

    /// Refuses a directory of a detached tree like a deleted one.
    pub(super) fn check_attached(&self, directory_id: InodeId) -> StateResult<()> {
        let is_refused = self.is_detached(directory_id)? && is_safeguard_enabled(Safeguard::DetachedTreeCheck);
        require(!is_refused, MetadataError::StaleInode)
    }

    /// Stores the removal of `root_id`, or ends it.
    pub(super) fn put_detached_tree(&mut self, root_id: InodeId, tree: Option<DetachedTree>) {
        let is_progress = match tree {
            Some(tree) => {
                self.rows.put(get_tree_key(root_id), &tree);
                self.detached.trees.insert(root_id, tree).is_some()
            }
            None => {
                self.rows.remove(get_tree_key(root_id));
                self.detached.trees.remove(&root_id);
                false
            }
        };
        if !is_progress {
            self.detached.classified_directories = DirectoryCache::default();
            self.discard_tree_marks();
            self.emit_change(Topic::DetachedTrees);
        }
    }

    pub(super) fn detach_tree(&mut self, entry: &EntryName, root_id: InodeId, user: Option<User>) -> StateResult<()> {
        let (parent, bucket) = self.locate_entry(entry)?;
        require(bucket.get_target().ok_or(MetadataError::NotFound)? == root_id, MetadataError::StaleInode)?;
        let root = self.get_directory(root_id)?;
        match find_protection(user.as_ref(), &parent, &root) {
            Some(Protection::StickyParent | Protection::Immutable | Protection::ForeignCheckpoint) => {
                return Err(MetadataError::NotPermitted.into());
            }
            Some(_) => return Err(MetadataError::AccessDenied.into()),
            None => {}
        }
        self.begin_inode_change(entry.parent_id, &parent)?;
        self.change_entry(entry.parent_id, (parent, bucket), Some(&root), None);
        self.retire_checkpoint(root_id)?;
        let cursor = Some(FileCursor { directory_id: root_id, cookie: 0 });
        let (start_id, quota_ids) = match self.get_feature_version() >= FeatureVersion::V5 {
            true => (self.header.last_id, self.list_enclosing_quotas(entry.parent_id)?),
            false => Default::default(),
        };
        let damaged_checkpoint_ids = BTreeSet::new();
        let tree = DetachedTree { user, cursor, swept_bytes: 0, start_id, quota_ids, damaged_checkpoint_ids };
        self.put_detached_tree(root_id, Some(tree));
        Ok(())
    }

    /// Records that the detached checkpoint `checkpoint_id` is damaged, unless the sweep is certain to remove it.
    pub(super) fn defer_withdrawal(&mut self, checkpoint_id: InodeId) -> StateResult<()> {
        let (mut root_id, mut ancestry) = (checkpoint_id, vec![self.read_inode(checkpoint_id)?]);
        let tree = loop {
            match self.detached.trees.get(&root_id) {
                Some(tree) => break tree,
                // The checkpoint encloses no detached tree, because the marks of a tree end at its root.
                None => require(root_id != InodeId::ROOT, MetadataError::StaleInode)?,
            }
            root_id = get_directory_entry(&ancestry[ancestry.len() - 1])?.parent_id;
            ancestry.push(self.read_inode(root_id)?);
        };
        let may_remain = ancestry[0].seal.as_ref().is_some_and(|seal| seal.immutable_count > 0)
            || ancestry.windows(2).any(|pair| find_protection(tree.user.as_ref(), &pair[1], &pair[0]).is_some());
        if may_remain && !tree.damaged_checkpoint_ids.contains(&checkpoint_id) {
            let mut tree = tree.clone();
            tree.damaged_checkpoint_ids.insert(checkpoint_id);
            self.put_detached_tree(root_id, Some(tree));
        }
        Ok(())
    }

    /// Call it when the owner or the flag of `inode` changes, which another name permits also after a tree's removal.
    pub(super) fn record_protection_change(&mut self, inode: &mut Inode) {
        if !self.detached.trees.is_empty() && self.get_feature_version() >= FeatureVersion::V5 {
            inode.protection_id = self.allocate_id();
        }
    }

    /// Returns whether `entry` was protected when `tree` was detached.
    fn was_protected(&self, tree: &DetachedTree, entry: &TreeEntry) -> StateResult<bool> {
        if entry.protection.is_none() {
            return Ok(false);
        }
        let inode = self.read_inode(entry.inode_id)?;
        if inode.protection_id <= tree.start_id {
            return Ok(true);
        }
        let parent = self.read_inode(entry.name.parent_id)?;
        let protection = find_protection(tree.user.as_ref(), &parent, &Inode { is_immutable: false, ..inode });
        Ok(protection.is_some_and(|protection| protection != Protection::StickyParent))
    }

    /// Runs `change`, which finds the directories of the detached trees.
    pub(super) fn change_detached_tree(
        &mut self,
        change: impl FnOnce(&mut Self) -> StateResult<()>,
    ) -> StateResult<()> {
        self.detached.is_sweeping = true;
        let result = change(self);
        self.detached.is_sweeping = false;
        result
    }

    /// Removes the next `step_count` entries of a detached tree, and after the last one its root.
    pub(super) fn sweep_tree(&mut self, root_id: InodeId, step_count: u32) -> StateResult<()> {
        let Some(mut tree) = self.detached.trees.get(&root_id).cloned() else { return Ok(()) };
        let Some(cursor) = tree.cursor else { return Ok(()) };
        let (entries, next_cursor) = self.scan_tree(tree.build_scan(root_id), cursor, step_count as usize)?;
        tree.swept_bytes = add_allocated_bytes(tree.swept_bytes, &entries);
        tree.cursor = next_cursor;
        for entry in &entries {
            if self.was_protected(&tree, entry)? {
                continue;
            }
            match self.change_detached_tree(|state| state.remove_entry(&entry.name, entry.is_directory, None)) {
                Err(Failure::Refused(MetadataError::NotEmpty)) => {}
                result => result?,
            }
        }
        let root = self.read_inode(root_id)?;
        let is_finished = next_cursor.is_none() && root.size == 0;
        if is_finished {
            record_coverage("tree: removed");
            self.delete_inode(root_id, &root)?;
        }
        self.put_detached_tree(root_id, (!is_finished).then_some(tree));
        Ok(())
    }

    /// Returns the directories to which a detached tree can return, in the order of preference.
    ///
    /// The first is its former parent. The next ones keep its entries under the quotas that they have had.
    pub fn list_return_parents(&self, root_id: InodeId) -> StateResult<Vec<InodeId>> {
        let former_parent_id = get_directory_entry(&self.read_inode(root_id)?)?.parent_id;
        let quota_ids = self.detached.trees.get(&root_id).into_iter().flat_map(|tree| tree.quota_ids.iter().copied());
        Ok([former_parent_id].into_iter().chain(quota_ids).collect())
    }

    /// Begins the change of the first of [`Self::list_return_parents`] that accepts an entry, and returns it.
    fn select_return_parent(&mut self, root_id: InodeId) -> StateResult<Option<InodeId>> {
        for parent_id in self.list_return_parents(root_id)? {
            let parent = self.get_directory(parent_id);
            if split_failure(parent.and_then(|parent| self.begin_inode_change(parent_id, &parent)))?.is_ok() {
                return Ok(Some(parent_id));
            }
        }
        Ok(None)
    }

    /// Returns what the sweep has left of a tree to its former name, or else to a name with its ID.
    pub(super) fn reattach_tree(&mut self, root_id: InodeId) -> StateResult<()> {
        if self.detached.trees.get(&root_id).is_none_or(|tree| tree.cursor.is_some()) {
            return Ok(());
        }
        let mut root = self.read_inode(root_id)?;
        let former_entry = get_directory_entry(&root)?;
        let selected_id = self.select_return_parent(root_id)?;
        let (has_parent, parent_id) =
            (selected_id == Some(former_entry.parent_id), selected_id.unwrap_or(InodeId::ROOT));
        if !has_parent {
            if self.is_recording_uses() {
                self.restart_periods(&mut root);
            }
            // The tree leaves the directories that protected it.
            (root.permissions.user_id, root.permissions.mode) = (0, 0o700);
            if self.header.policy_revision != 0 {
                self.header.policy_revision = self.allocate_id();
            }
        }
        let other_names = (0..).map(|index| format!("not-removed-{root_id}-{index}").into_bytes());
        for name in has_parent.then_some(former_entry.name).into_iter().chain(other_names) {
            let entry = EntryName { parent_id, name };
            let (parent, bucket) = self.locate_entry(&entry)?;
            if split_failure(bucket.check_vacant())?.is_ok() {
                record_coverage("tree: reattached");
                root.body = Body::Directory { parent_id, name: entry.name.clone() };
                self.put_reattached_tree(root_id, &mut root, parent_id)?;
                self.change_entry(parent_id, (parent, bucket), None, Some((root_id, &root)));
                break;
            }
        }
        let damaged_ids = self.detached.trees[&root_id].damaged_checkpoint_ids.clone();
        self.put_detached_tree(root_id, None);
        damaged_ids.into_iter().try_for_each(|checkpoint_id| self.withdraw_checkpoint(checkpoint_id))
    }
}

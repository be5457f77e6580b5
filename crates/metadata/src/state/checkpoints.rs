//! Committed checkpoints, and the link `latest` beside them. See `journal/design/checkpoint-commit.md`.
//!
//! Invariant: a link that a commit has made refers to a sealed tree with all of its files, or is removed with that tree.

use std::collections::VecDeque;
use std::num::NonZeroU32;

use epochfs_protocol::metadata::{
    CheckpointDefect, CommittedCheckpoint, EntryName, FileAdjustment, InodeId, LATEST_LINK_NAME, MetadataError, Name,
    Permissions, Protection, User,
};
use epochfs_runtime::record_coverage;
use epochfs_types::FeatureVersion;
use serde::{Deserialize, Serialize};

use super::inode::{Body, Inode};
use super::keys::RowKind;
use super::queries::MAX_SHOWN_PATH_BYTES;
use super::tree_scan::{find_protection, get_directory_entry, is_owner};
use super::{State, StateResult, require};
use crate::rows::Key;

const MAX_RECENT_CHECKPOINT_COUNT: usize = 100;

/// Makes a directory and everything below it immutable. It is a stored format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seal {
    /// Orders the commits. It is `None` once the tree is detached.
    sequence: Option<u64>,
    checkpoint: CommittedCheckpoint,
    /// Number of the tree's inodes that have the flag of `chattr +i`. Any of them keeps the whole tree.
    #[serde(with = "epochfs_types::since_v5")]
    pub immutable_count: u64,
}

/// The path and the result of a commit. It is a stored format.
type RecentCheckpoint = (Vec<u8>, CommittedCheckpoint);

/// The last commits from before feature version 5, which have no rows. No change may depend on them.
pub type RecentCheckpoints = VecDeque<RecentCheckpoint>;

/// Returns the row that lists the checkpoint `root` among its siblings.
fn get_sibling_key(root: &Inode) -> Option<Key> {
    Some(RowKind::Checkpoint.get_key(get_directory_entry(root).ok()?.parent_id.0, root.seal.as_ref()?.sequence?))
}

fn get_link_entry(parent_id: InodeId) -> EntryName {
    EntryName { parent_id, name: LATEST_LINK_NAME.to_vec() }
}

impl State {
    /// Returns the last commits, the oldest first.
    pub fn list_recent_checkpoints(&self) -> StateResult<Vec<RecentCheckpoint>> {
        let rows = self.rows.scan(RowKind::RecentCheckpoint.get_keys_from(0, 0), MAX_RECENT_CHECKPOINT_COUNT)?;
        let skipped_count = (self.recent_checkpoints.len() + rows.len()).saturating_sub(MAX_RECENT_CHECKPOINT_COUNT);
        let earlier_commits = self.recent_checkpoints.iter().skip(skipped_count).cloned();
        Ok(earlier_commits.chain(rows.into_iter().map(|(_, commit)| commit)).collect())
    }

    fn record_recent_checkpoint(&mut self, sequence: u64, commit: RecentCheckpoint) -> StateResult<()> {
        if self.get_feature_version() < FeatureVersion::V5 {
            if self.recent_checkpoints.len() == MAX_RECENT_CHECKPOINT_COUNT {
                self.recent_checkpoints.pop_front();
            }
            self.recent_checkpoints.push_back(commit);
            return Ok(());
        }
        let rows = self.rows.scan::<()>(RowKind::RecentCheckpoint.get_keys_from(0, 0), MAX_RECENT_CHECKPOINT_COUNT)?;
        if rows.len() == MAX_RECENT_CHECKPOINT_COUNT {
            self.rows.remove(rows[0].0);
        }
        self.rows.put(RowKind::RecentCheckpoint.get_key(sequence, 0), &commit);
        Ok(())
    }

    pub(super) fn register_seal(&mut self, root_id: InodeId, root: &Inode) {
        self.header.seal_count += 1;
        get_sibling_key(root).inspect(|key| self.rows.put(*key, &root_id));
        self.discard_tree_marks();
    }

    pub(super) fn unregister_seal(&mut self, root: &Inode) {
        self.header.seal_count -= 1;
        get_sibling_key(root).inspect(|key| self.rows.remove(*key));
        self.discard_tree_marks();
    }

    /// Call it when an inode of the checkpoint `root_id` gets or loses the flag of `chattr +i`.
    pub(super) fn count_immutable_entry(&mut self, root_id: InodeId, is_immutable: bool) -> StateResult<()> {
        let mut root = self.read_inode(root_id)?;
        if let Some(seal) = &mut root.seal {
            seal.immutable_count = seal.immutable_count.saturating_add_signed(if is_immutable { 1 } else { -1 });
        }
        self.put_inode(root_id, &root);
        Ok(())
    }

    fn find_latest_link(&self, parent_id: InodeId) -> StateResult<Option<(InodeId, Inode)>> {
        let link_id = self.get_bucket(parent_id, LATEST_LINK_NAME)?.get_target();
        link_id.map(|link_id| Ok((link_id, self.read_inode(link_id)?))).transpose()
    }

    /// Returns the committed checkpoints in `parent_id`, the last one first.
    fn list_committed_siblings(&self, parent_id: InodeId) -> StateResult<Vec<(InodeId, Inode)>> {
        let rows = self.rows.scan::<InodeId>(RowKind::Checkpoint.get_keys_within(parent_id.0, 0), usize::MAX)?;
        rows.into_iter().rev().map(|(_, root_id)| Ok((root_id, self.read_inode(root_id)?))).collect()
    }

    /// Returns the commit of `root_id`, or `None` if it has none and `user` may commit it after a check of its entries.
    pub fn get_checkpoint(
        &self,
        root_id: InodeId,
        user: Option<&User>,
    ) -> StateResult<Result<Option<CommittedCheckpoint>, CheckpointDefect>> {
        let root = self.get_directory(root_id)?;
        let parent_id = get_directory_entry(&root)?.parent_id;
        let (parent, link) = (self.get_directory(parent_id)?, self.find_latest_link(parent_id)?.map(|(_, link)| link));
        let link_protection = link.as_ref().and_then(|link| find_protection(user, &parent, link));
        Ok(Err(match (find_protection(user, &parent, &root), link_protection) {
            _ if root_id == InodeId::ROOT => CheckpointDefect::RootDirectory,
            _ if !is_owner(user, &root) => CheckpointDefect::NotOwner,
            _ if root.seal.is_some() => return Ok(Ok(root.seal.map(|seal| seal.checkpoint))),
            _ if self.is_sealed(root_id, &root)? => CheckpointDefect::Nested,
            (Some(protection), _) => CheckpointDefect::Protected(protection),
            _ if link.is_some_and(|link| !matches!(link.body, Body::SymbolicLink(_))) => {
                CheckpointDefect::LatestIsNoLink
            }
            (None, Some(protection)) => CheckpointDefect::ProtectedLatest(protection),
            (None, None) => return Ok(Ok(None)),
        }))
    }

    pub(super) fn commit_checkpoint(
        &mut self,
        entry: &EntryName,
        root_id: InodeId,
        user: Option<User>,
        keep_count: Option<NonZeroU32>,
    ) -> StateResult<()> {
        let (parent, bucket) = self.locate_entry(entry)?;
        require(bucket.get_target() == Some(root_id), MetadataError::CheckCancelled)?;
        match self.get_checkpoint(root_id, user.as_ref())? {
            Ok(None) => {}
            Ok(Some(_)) => return Ok(()),
            // The repetition of the check names the defect.
            Err(_) => return Err(MetadataError::CheckCancelled.into()),
        }
        let summary = self.get_check_result(root_id, user.as_ref())?;
        let link_bucket = self.get_bucket(entry.parent_id, LATEST_LINK_NAME)?;
        let adds_link = link_bucket.get_target().is_none();
        if adds_link {
            link_bucket.check_vacant()?;
        }
        let siblings = keep_count.map(|_| self.list_committed_siblings(entry.parent_id)).transpose()?;
        let removable_siblings =
            siblings.into_iter().flatten().filter(|(_, root)| find_protection(user.as_ref(), &parent, root).is_none());
        let expired_siblings =
            Vec::from_iter(removable_siblings.skip(keep_count.map_or(0, |count| count.get() as usize - 1)));
        let path = self.build_directory_path(root_id, MAX_SHOWN_PATH_BYTES)?;

        let mut root = self.get_directory(root_id)?;
        if adds_link && expired_siblings.is_empty() && self.get_feature_version() >= FeatureVersion::V5 {
            self.check_new_inode(self.get_entry_quota(entry.parent_id, &parent), root.permissions.user_id)?;
        }
        // The commit is a change for the checks of enclosing trees.
        self.begin_inode_change(root_id, &root)?;
        self.end_checkpoint_check(root_id);
        let checkpoint =
            CommittedCheckpoint { summary, commit_time: self.now, removed_count: expired_siblings.len() as u64 };
        let sequence = self.allocate_id();
        root.seal =
            Some(Box::new(Seal { sequence: Some(sequence), checkpoint: checkpoint.clone(), immutable_count: 0 }));
        root.mark_changed(self.now);
        self.put_inode(root_id, &root);
        self.register_seal(root_id, &root);
        self.replace_latest_link(entry.parent_id, Some((entry.name.clone(), root.permissions)))?;
        for (sibling_id, sibling) in expired_siblings {
            self.detach_tree(&get_directory_entry(&sibling)?, sibling_id, user.clone())?;
        }
        record_coverage("checkpoint: committed");
        self.record_recent_checkpoint(sequence, (path, checkpoint))
    }

    /// Points `latest` at a name, with the owner of that checkpoint, or removes it.
    ///
    /// The caller checks the limits. The link is a new inode, because kernels cache targets.
    fn replace_latest_link(&mut self, parent_id: InodeId, target: Option<(Name, Permissions)>) -> StateResult<()> {
        let (entry, old_link) = (get_link_entry(parent_id), self.find_latest_link(parent_id)?);
        let location = self.locate_entry(&entry)?;
        let new_link = target.map(|(name, permissions)| {
            let permissions = Permissions { mode: 0o777, ..permissions };
            let (link_id, mut link) =
                (InodeId(self.allocate_id()), Inode::new(Body::SymbolicLink(name), permissions, self.now));
            self.record_first_name(&mut link, parent_id);
            self.header.inode_count += 1;
            link.quota_id = self.get_entry_quota(parent_id, &location.0);
            self.put_new_inode(link_id, &link);
            (link_id, link)
        });
        let (old_target, new_target) =
            (old_link.as_ref().map(|(_, link)| link), new_link.as_ref().map(|(id, link)| (*id, link)));
        self.change_entry(parent_id, location, old_target, new_target);
        old_link.map_or(Ok(()), |(link_id, link)| self.drop_link(link_id, link, parent_id))
    }

    /// Removes the checkpoint `root_id` from its siblings, before its entry or some of its files go.
    ///
    /// Otherwise `latest` would refer to the next directory of that name. It moves to the owner's previous checkpoint.
    pub(super) fn retire_checkpoint(&mut self, root_id: InodeId) -> StateResult<()> {
        let mut root = self.read_inode(root_id)?;
        let (Some(key), Some(seal)) = (get_sibling_key(&root), &mut root.seal) else { return Ok(()) };
        seal.sequence = None;
        self.rows.remove(key);
        self.put_inode(root_id, &root);
        let EntryName { parent_id, name } = get_directory_entry(&root)?;
        // The parent can be in a detached tree of a restored backup.
        let link = self.find_latest_link(parent_id)?.filter(|_| self.check_attached(parent_id).is_ok());
        if link.is_some_and(|(_, link)| matches!(link.body, Body::SymbolicLink(target) if target == name)) {
            let mut siblings = self.list_committed_siblings(parent_id)?.into_iter().map(|(_, sibling)| sibling);
            let previous = siblings.find(|sibling| sibling.permissions.user_id == root.permissions.user_id);
            let target =
                previous.map(|previous| get_directory_entry(&previous).map(|entry| (entry.name, previous.permissions)));
            self.replace_latest_link(parent_id, target.transpose()?)?;
        }
        Ok(())
    }

    /// Turns the checkpoint of `parent_id` into an ordinary tree, if a restore's `adjustment` of its file loses data.
    pub(super) fn withdraw_damaged_checkpoint(
        &mut self,
        parent_id: InodeId,
        file_id: InodeId,
        adjustment: FileAdjustment,
    ) -> StateResult<()> {
        let Some(root_id) = self.get_tree_marks(parent_id)?.sealed_id else { return Ok(()) };
        let is_intact = match adjustment {
            FileAdjustment::LimitSize(size) => size >= self.read_inode(file_id)?.size,
            adjustment => adjustment == FileAdjustment::RenewDataId,
        };
        match is_intact {
            true => Ok(()),
            // The seal decides what the sweep may remove.
            false if self.is_sweeping() => self.defer_withdrawal(root_id),
            false => self.withdraw_checkpoint(root_id),
        }
    }

    /// Turns the checkpoint `root_id` into an ordinary tree, if it exists.
    pub(super) fn withdraw_checkpoint(&mut self, root_id: InodeId) -> StateResult<()> {
        if self.find_inode(root_id)?.is_some_and(|root| root.seal.is_some()) {
            self.retire_checkpoint(root_id)?;
            let root = self.read_inode(root_id)?;
            self.unregister_seal(&root);
            self.put_inode(root_id, &Inode { seal: None, ..root });
        }
        Ok(())
    }

    /// Returns [`Protection::Immutable`] if `directory` lies below the root of a committed checkpoint.
    pub(super) fn find_enclosing_seal(&self, directory_id: InodeId) -> StateResult<Option<Protection>> {
        let sealed_id = self.get_tree_marks(directory_id)?.sealed_id;
        Ok(sealed_id.filter(|root_id| *root_id != directory_id).map(|_| Protection::Immutable))
    }
}

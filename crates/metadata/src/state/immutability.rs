//! Inodes that no request may change: those with the flag of `chattr +i`, and those in a committed checkpoint.
//!
//! Invariant: an immutable file has no handle for writing and needs no repair, so its contents do not change. See
//! `journal/design/immutable-files.md`.

use epochfs_protocol::metadata::{Attributes, InodeId, MetadataError};
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::FeatureVersion;

use super::cache::DirectoryCache;
use super::inode::{Body, Inode};
use super::{State, StateResult, require};

const MAX_CACHED_DIRECTORY_COUNT: usize = 1 << 20;

/// The trees that contain a directory, or whose root it is.
#[derive(Clone, Copy, Default)]
pub struct TreeMarks {
    /// The committed checkpoint.
    pub sealed_id: Option<InodeId>,
    /// The innermost tree that is being checked.
    checked_id: Option<InodeId>,
}

/// The marks of recently used directories. No rename outdates it: it cannot cross a seal, and it cancels a check first.
pub type MarkCache = DirectoryCache<TreeMarks, MAX_CACHED_DIRECTORY_COUNT>;

impl State {
    /// Call it when a directory gets or loses a seal or a check, and when it is detached or attached.
    pub(super) fn discard_tree_marks(&mut self) {
        self.tree_marks = MarkCache::default();
    }

    fn has_tree_marks(&self) -> bool {
        self.header.seal_count > 0 || self.has_checkpoint_checks()
    }

    pub(super) fn get_tree_marks(&self, directory_id: InodeId) -> StateResult<TreeMarks> {
        if !self.has_tree_marks() {
            return Ok(TreeMarks::default());
        }
        let (mut ancestors, mut marks, mut next_id) = (Vec::new(), TreeMarks::default(), Some(directory_id));
        while let Some(id) = next_id {
            if let Some(cached_marks) = self.tree_marks.get(id) {
                marks = cached_marks;
                break;
            }
            let Some(Inode { body: Body::Directory { parent_id, .. }, seal, .. }) = self.find_inode(id)? else { break };
            ancestors.push((id, seal.is_some()));
            next_id = (id != InodeId::ROOT && !self.get_detached_trees().contains_key(&id)).then_some(parent_id);
        }
        for (id, has_seal) in ancestors.into_iter().rev() {
            marks.sealed_id = has_seal.then_some(id).or(marks.sealed_id);
            marks.checked_id = self.is_being_checked(id).then_some(id).or(marks.checked_id);
            self.tree_marks.insert(id, marks);
        }
        Ok(marks)
    }

    /// Returns whether `directory_id` is in the tree of `root_id`, which is being checked. The depth costs no time.
    pub(super) fn is_in_checked_tree(&self, mut directory_id: InodeId, root_id: InodeId) -> StateResult<bool> {
        while let Some(checked_id) = self.get_tree_marks(directory_id)?.checked_id {
            if checked_id == root_id {
                return Ok(true);
            }
            match self.get_inode(checked_id)?.body {
                Body::Directory { parent_id, .. } if !self.get_detached_trees().contains_key(&checked_id) => {
                    directory_id = parent_id;
                }
                _ => break,
            }
        }
        Ok(false)
    }

    /// Returns whether `inode` belongs to a committed checkpoint. All of its names are then in that tree.
    pub(super) fn is_sealed(&self, inode_id: InodeId, inode: &Inode) -> StateResult<bool> {
        if matches!(&inode.body, Body::Regular(data) if data.was_sealed) {
            return Ok(true);
        }
        Ok(self.find_sealed_root(inode_id, inode)?.is_some())
    }

    fn find_sealed_root(&self, inode_id: InodeId, inode: &Inode) -> StateResult<Option<InodeId>> {
        let directory_id = if inode.is_directory() { Some(inode_id) } else { inode.parents.iter_ids().next() };
        directory_id.map_or(Ok(None), |id| Ok(self.get_tree_marks(id)?.sealed_id))
    }

    /// Returns whether setting the flag would succeed without effect, as under a seal before feature version 5.
    pub fn ignores_immutable_flag(&self, inode_id: InodeId) -> StateResult<bool> {
        Ok(self.get_feature_version() < FeatureVersion::V5 && self.is_sealed(inode_id, &self.get_inode(inode_id)?)?)
    }

    /// Returns whether the inode has the flag of `chattr +i`, which a seal does not imply.
    pub fn has_immutable_flag(&self, inode_id: InodeId) -> StateResult<bool> {
        Ok(self.get_inode(inode_id)?.is_immutable)
    }

    /// Call it before a change of `inode`, of its names, or of its entries.
    pub(super) fn begin_inode_change(&mut self, inode_id: InodeId, inode: &Inode) -> StateResult<()> {
        let is_sealed = self.is_sealed(inode_id, inode)?;
        let is_refused = inode.is_immutable || (is_sealed && is_safeguard_enabled(Safeguard::CheckpointSeal));
        // A sweep has checked its entries itself, and a restore removes the files whose data is gone.
        require(!is_refused || self.is_sweeping() || self.is_restoring(), MetadataError::NotPermitted)?;
        self.cancel_enclosing_checks(inode_id, inode)
    }

    fn cancel_enclosing_checks(&mut self, inode_id: InodeId, inode: &Inode) -> StateResult<()> {
        if self.has_checkpoint_checks() && is_safeguard_enabled(Safeguard::CheckCancellation) {
            for directory_id in inode.is_directory().then_some(inode_id).into_iter().chain(inode.parents.iter_ids()) {
                while let Some(root_id) = self.get_tree_marks(directory_id)?.checked_id {
                    self.end_checkpoint_check(root_id);
                }
            }
        }
        Ok(())
    }

    /// Returns whether the contents of the file can change without a further open.
    pub(super) fn is_being_written(&self, inode_id: InodeId) -> bool {
        self.open_files
            .get(&inode_id)
            .is_some_and(|file| file.summary.has_writer || file.status.needs_repair() || file.status.has_deferred_trim)
    }

    pub(super) fn set_immutable(&mut self, inode_id: InodeId, is_immutable: bool) -> StateResult<Attributes> {
        let mut inode = self.get_inode(inode_id)?;
        require(inode.is_directory() || inode.get_data().is_ok(), MetadataError::NotRegularFile)?;
        let is_sealed = self.is_sealed(inode_id, &inode)?;
        // No call removes a seal.
        require(!is_sealed || is_immutable || inode.is_immutable, MetadataError::NotPermitted)?;
        if inode.is_immutable != is_immutable && !self.ignores_immutable_flag(inode_id)? {
            require(!self.is_being_written(inode_id), MetadataError::OpenForWriting)?;
            let seal_id = self.find_sealed_root(inode_id, &inode)?;
            seal_id.map_or(Ok(()), |root_id| self.check_attached(root_id))?;
            self.cancel_enclosing_checks(inode_id, &inode)?;
            self.header.immutable_count =
                self.header.immutable_count + u64::from(is_immutable) - u64::from(inode.is_immutable);
            inode.is_immutable = is_immutable;
            inode.mark_changed(self.now);
            self.record_protection_change(&mut inode);
            self.put_inode(inode_id, &inode);
            seal_id.map_or(Ok(()), |root_id| self.count_immutable_entry(root_id, is_immutable))?;
        }
        Ok(self.build_attributes(inode_id, &inode))
    }

    /// Call it for an inode that survives the loss of its name in `parent_id`.
    pub(super) fn preserve_seal(&self, inode: &mut Inode, parent_id: InodeId) -> StateResult<()> {
        if let Body::Regular(data) = &mut inode.body {
            data.was_sealed |= self.get_tree_marks(parent_id)?.sealed_id.is_some();
        }
        Ok(())
    }

    /// Call it for each inode of a backup.
    pub(super) fn restore_protection(&mut self, inode_id: InodeId, inode: &Inode) {
        self.header.immutable_count += u64::from(inode.is_immutable);
        if inode.seal.is_some() {
            self.register_seal(inode_id, inode);
        }
    }

    /// Call it for each inode that is deleted.
    pub(super) fn forget_protection(&mut self, inode_id: InodeId, inode: &Inode) {
        self.header.immutable_count -= u64::from(inode.is_immutable);
        if inode.is_directory() {
            self.end_checkpoint_check(inode_id);
        }
        if inode.seal.is_some() {
            self.unregister_seal(inode);
        }
    }
}

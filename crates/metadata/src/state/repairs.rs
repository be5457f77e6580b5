//! The work on the storage servers that a file needs after a truncation, a lost write or an eviction.

use std::collections::BTreeSet;

use epochfs_protocol::metadata::{Attributes, Contents, InodeId, Lease, MetadataError, SizeCommit};
use epochfs_runtime::record_coverage;
use epochfs_types::{Epoch, FeatureVersion, SessionId};

use super::inode::{Body, Inode};
use super::open_file::{FileStatus, Truncation};
use super::size::merge_end_offset;
use super::{EndOffset, State, StateResult, require};

/// Work on the storage servers that must finish before a file's size or generation is returned again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Repair {
    /// Precedes the `Truncate` of a file with other writers. Ends with `Change::SetUsedSize`.
    FindUsedSize { contents: Contents, minimum_used_size: u64 },
    /// Ends with `Change::FinishTruncation`.
    Truncate { contents: Contents, size: u64, used_size: u64 },
    /// A truncation with `skips_empty_groups`. Ends with `Change::FinishTruncation`.
    TruncateStoredGroups { contents: Contents, size: u64 },
    /// Ends with `Change::FinishSizeRecovery`.
    RecoverSize { contents: Contents, eviction_epoch: Epoch },
}

/// The files that need a repair, by the kind of their next one.
#[derive(Debug, Default)]
pub(super) struct RepairQueues {
    batched_files: BTreeSet<InodeId>,
    other_files: BTreeSet<InodeId>,
}

impl RepairQueues {
    pub fn insert(&mut self, inode_id: InodeId, status: &FileStatus) {
        self.remove(&inode_id);
        let is_batched = status.truncation.is_some_and(|truncation| truncation.skips_empty_groups);
        if is_batched { &mut self.batched_files } else { &mut self.other_files }.insert(inode_id);
    }

    /// Returns whether the file was in a queue.
    pub fn remove(&mut self, inode_id: &InodeId) -> bool {
        self.batched_files.remove(inode_id) || self.other_files.remove(inode_id)
    }

    pub fn len(&self) -> usize {
        self.batched_files.len() + self.other_files.len()
    }
}

impl State {
    /// Records what the file needs because `session_id`, which still has its handles, was evicted at `epoch`.
    pub(super) fn schedule_eviction_repairs(
        &mut self,
        inode_id: InodeId,
        session_id: SessionId,
        epoch: Epoch,
    ) -> StateResult<()> {
        let is_uncached_writer = self.get_holder(inode_id, session_id)?.has_write_lease(Lease::Uncached);
        let may_buffer = self.may_buffer_writes(inode_id, session_id)?;
        if !is_uncached_writer && !may_buffer {
            return Ok(());
        }
        record_coverage("metadata_writer_evicted");
        let mut inode = self.get_inode(inode_id)?;
        if let Body::Regular(data) = &mut inode.body {
            data.is_written = true;
        }
        if self.get_feature_version() >= FeatureVersion::V4 {
            // Clients take data with an unchanged time for current, and the servers may not know the time of a write.
            inode.change_time = inode.change_time.get_next();
        }
        self.count_file_as_allocated(inode_id, &mut inode);
        self.put_inode(inode_id, &inode);
        if is_uncached_writer {
            self.update_status(inode_id, |status| status.size_recovery = status.size_recovery.max(Some(epoch)));
        }
        if may_buffer { self.schedule_trim(inode_id) } else { Ok(()) }
    }

    /// Commits the writes below a lost one, and schedules the removal of those above it.
    pub(super) fn discard_writes(
        &mut self,
        inode_id: InodeId,
        session_id: SessionId,
        commit: SizeCommit,
    ) -> StateResult<Attributes> {
        require(self.may_buffer_writes(inode_id, session_id)?, MetadataError::BadHandle)?;
        self.commit_size(inode_id, session_id, Some(commit))?;
        self.schedule_trim(inode_id)?;
        self.get_committed_attributes(inode_id)
    }

    /// Returns whether the session has an `Exclusive` lease, or a `Range` lease that does not wait for one.
    fn may_buffer_writes(&self, inode_id: InodeId, session_id: SessionId) -> StateResult<bool> {
        let holder = self.get_holder(inode_id, session_id)?;
        let has_lease = holder.has_write_lease(Lease::Exclusive) || holder.has_write_lease(Lease::Range);
        Ok(has_lease && !self.open_files[&inode_id].summary.is_exclusive_elsewhere(session_id))
    }

    /// Starts the trim for a session that may buffer writes, or defers it while others may do so too.
    fn schedule_trim(&mut self, inode_id: InodeId) -> StateResult<()> {
        if self.open_files[&inode_id].summary.exclusive_session_id.is_some() {
            return self.start_trim(inode_id);
        }
        record_coverage("metadata_trim_deferred");
        self.update_status(inode_id, |status| status.has_deferred_trim = true);
        Ok(())
    }

    /// No session may write to the file until the trim has finished.
    pub(super) fn start_trim(&mut self, inode_id: InodeId) -> StateResult<()> {
        self.update_status(inode_id, |status| (status.needs_trim, status.has_deferred_trim) = (true, false));
        // An evicted session may have changed bytes below the committed size, and its timestamps are unknown.
        let mut inode = self.get_inode(inode_id)?;
        self.mark_resized(inode_id, &mut inode);
        self.count_file_as_allocated(inode_id, &mut inode);
        self.advance_repairs(inode_id, inode)
    }

    /// Keeps `allocated_bytes` an upper bound, when the file may have writes that no commit will count.
    fn count_file_as_allocated(&mut self, inode_id: InodeId, inode: &mut Inode) {
        if let Body::Regular(data) = &mut inode.body
            && self.get_feature_version() >= FeatureVersion::V3
        {
            data.allocated_bytes = inode.size;
            self.record_estimate(inode_id, inode);
        }
    }

    /// Starts the trim if it is the next repair, and stores `inode`.
    fn advance_repairs(&mut self, inode_id: InodeId, mut inode: Inode) -> StateResult<()> {
        let status = self.get_status(inode_id);
        if status.needs_trim && status.truncation.is_none() && status.size_recovery.is_none() {
            // A replacement of the data would release its allocated ranges.
            let keeps_data = inode.get_data()?.piece_count > 0 && self.get_feature_version() >= FeatureVersion::V5;
            // Every handle gets the new contents with the reply that it is waiting for.
            match inode.size {
                0 if !keeps_data => self.replace_data(inode_id, &mut inode)?,
                size => self.start_truncation(inode_id, &mut inode, size, u64::MAX, true)?,
            }
            self.update_status(inode_id, |status| status.needs_trim = false);
        }
        self.put_inode(inode_id, &inode);
        Ok(())
    }

    /// Returns the files that need a repair, except those of [`Self::list_batched_truncations`].
    pub fn list_files_to_repair(&self) -> impl Iterator<Item = InodeId> {
        self.files_to_repair.other_files.iter().copied()
    }

    /// Returns the file, the contents and the size of each [`Repair::TruncateStoredGroups`].
    pub fn list_batched_truncations(&self) -> impl Iterator<Item = (InodeId, Contents, u64)> {
        self.files_to_repair.batched_files.iter().filter_map(|&inode_id| self.find_batched_truncation(inode_id))
    }

    /// Returns the item of [`Self::list_batched_truncations`] for `inode_id`.
    pub fn find_batched_truncation(&self, inode_id: InodeId) -> Option<(InodeId, Contents, u64)> {
        let truncation = self.get_status(inode_id).truncation.filter(|truncation| truncation.skips_empty_groups)?;
        Some((inode_id, truncation.contents, truncation.size))
    }

    /// Returns whether [`Self::list_files_to_repair`] has `inode_id`.
    pub fn needs_single_repair(&self, inode_id: InodeId) -> bool {
        self.files_to_repair.other_files.contains(&inode_id)
    }

    /// Returns the next repair of `inode_id`.
    pub fn get_repair(&self, inode_id: InodeId) -> StateResult<Option<Repair>> {
        let status = self.get_status(inode_id);
        Ok(match (status.truncation, status.size_recovery) {
            (Some(Truncation { contents, minimum_used_size: Some(minimum_used_size), .. }), _) => {
                Some(Repair::FindUsedSize { contents, minimum_used_size })
            }
            (Some(Truncation { contents, size, skips_empty_groups: true, .. }), _) => {
                Some(Repair::TruncateStoredGroups { contents, size })
            }
            (Some(Truncation { contents, size, used_size, .. }), _) => {
                Some(Repair::Truncate { contents, size, used_size })
            }
            (None, Some(eviction_epoch)) => {
                Some(Repair::RecoverSize { contents: self.get_inode(inode_id)?.get_data()?.contents, eviction_epoch })
            }
            (None, None) => None,
        })
    }

    /// Only the first result counts, so that a former leader's delayed request reaches no group that the next one skips.
    pub(super) fn set_used_size(&mut self, inode_id: InodeId, contents: Contents, used_size: u64) {
        self.update_status(inode_id, |status| {
            if let Some(truncation) = status.truncation.as_mut().filter(|truncation| truncation.contents == contents)
                && truncation.minimum_used_size.take().is_some()
            {
                truncation.used_size = used_size;
            }
        });
    }

    pub(super) fn finish_truncation(&mut self, inode_id: InodeId, contents: Contents) -> StateResult<()> {
        if self.get_status(inode_id).truncation.is_none_or(|truncation| truncation.contents != contents) {
            return Ok(());
        }
        let mut inode = self.get_inode(inode_id)?;
        if let Body::Regular(data) = &mut inode.body {
            data.contents = contents;
        }
        self.update_status(inode_id, |status| status.truncation = None);
        self.advance_repairs(inode_id, inode)?;
        self.release_unused_file(inode_id)
    }

    pub(super) fn finish_size_recovery(
        &mut self,
        inode_id: InodeId,
        eviction_epoch: Epoch,
        end_offset: EndOffset,
    ) -> StateResult<()> {
        if self.get_repair(inode_id)? != Some(Repair::RecoverSize { contents: end_offset.contents, eviction_epoch }) {
            return Ok(());
        }
        let mut inode = self.get_inode(inode_id)?;
        self.update_status(inode_id, |status| {
            merge_end_offset(&mut inode, status, end_offset);
            status.size_recovery = None;
        });
        self.count_file_as_allocated(inode_id, &mut inode);
        self.advance_repairs(inode_id, inode)?;
        self.release_unused_file(inode_id)
    }
}

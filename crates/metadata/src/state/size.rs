//! Size commits, truncation, and the repairs that a file needs after an eviction.

use epochfs_protocol::metadata::{Attributes, Contents, InodeId, Lease, MetadataError, SizeCommit};
use epochfs_runtime::record_coverage;
use epochfs_types::{Epoch, MAX_FILE_SIZE_BYTES, SessionId};

use super::attributes::apply_changes;
use super::inode::{Body, Inode};
use super::open_file::{FileStatus, Handle, Truncation};
use super::{EndOffset, State, StateResult, require};

/// Where the current size of a file is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SizeSource {
    /// In the state, or at the caller.
    Committed,
    /// At this `Exclusive` holder.
    Holder(SessionId),
    /// On the storage servers, and at the sessions that have claims.
    Storage,
    /// Nowhere, until a repair has finished.
    Repair,
}

/// The answer of a [`SizeSource`].
#[derive(Clone, Copy, Debug)]
pub enum SizeReport {
    Holder(Option<SizeCommit>),
    Storage(EndOffset),
}

/// Work on the storage servers that must finish before a file's size or generation is returned again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Repair {
    /// Ends with `Change::FinishTruncation`.
    Truncate { contents: Contents, size: u64, used_size: u64 },
    /// Ends with `Change::FinishSizeRecovery`.
    RecoverSize { contents: Contents, eviction_epoch: Epoch },
}

/// Applies `commit` to `inode`, and returns whether it has set the modification time.
fn merge_commit(inode: &mut Inode, status: &FileStatus, commit: &SizeCommit) -> bool {
    let Body::Regular(data) = &mut inode.body else { return false };
    data.is_written |= data.contents.layout == commit.contents.layout;
    if data.contents == commit.contents && status.truncation.is_none() {
        inode.size = inode.size.max(commit.end_offset.min(MAX_FILE_SIZE_BYTES));
    }
    data.allocated_bytes = data.allocated_bytes.saturating_add(commit.written_bytes).min(inode.size);
    let is_latest = commit.modification_time >= status.minimum_write_stamp;
    if is_latest {
        inode.modification_time = commit.modification_time;
        inode.change_time = inode.change_time.max(commit.modification_time);
    }
    if let Some(changes) = &commit.deferred_changes {
        apply_changes(inode, changes);
    }
    is_latest
}

/// Extends `inode` to `end_offset`. The number of written bytes is unknown, so the whole file counts as allocated.
fn merge_end_offset(inode: &mut Inode, end_offset: EndOffset) {
    if let Body::Regular(data) = &mut inode.body
        && data.contents == end_offset.contents
    {
        data.is_written |= end_offset.offset > 0;
        inode.size = inode.size.max(end_offset.offset);
        data.allocated_bytes = data.allocated_bytes.max(end_offset.offset);
    }
}

impl State {
    fn get_status(&self, inode_id: InodeId) -> FileStatus {
        self.open_files.get(&inode_id).map(|file| file.status).unwrap_or_default()
    }

    /// Returns whom to ask for the size of `inode_id` on behalf of `session_id`.
    pub fn get_size_source(&self, inode_id: InodeId, session_id: Option<SessionId>) -> SizeSource {
        let Some(file) = self.open_files.get(&inode_id) else { return SizeSource::Committed };
        match file.summary.exclusive_session_id {
            _ if file.status.needs_repair() => SizeSource::Repair,
            Some(holder_id) if Some(holder_id) != session_id => SizeSource::Holder(holder_id),
            None if file.summary.has_uncached_writer || file.summary.has_range_lease => SizeSource::Storage,
            _ => SizeSource::Committed,
        }
    }

    /// Returns whether the committed attributes are current for `session_id`.
    pub fn is_size_committed(&self, inode_id: InodeId, session_id: Option<SessionId>) -> bool {
        self.get_size_source(inode_id, session_id) == SizeSource::Committed
    }

    /// Returns the attributes with `report` merged in, or `None` if a truncation has made it obsolete.
    pub fn merge_size_report(&self, inode_id: InodeId, report: SizeReport) -> StateResult<Option<Attributes>> {
        let (mut inode, status) = (self.get_inode(inode_id)?, self.get_status(inode_id));
        match report {
            _ if status.needs_repair() => return Ok(None),
            SizeReport::Storage(end_offset) if end_offset.contents != inode.get_data()?.contents => return Ok(None),
            SizeReport::Storage(end_offset) => merge_end_offset(&mut inode, end_offset),
            SizeReport::Holder(Some(commit)) => drop(merge_commit(&mut inode, &status, &commit)),
            SizeReport::Holder(None) => {}
        }
        Ok(Some(self.build_attributes(inode_id, &inode)))
    }

    /// Keeps writes from before the current command from setting the modification time.
    pub(super) fn supersede_write_stamps(&mut self, inode_id: InodeId) {
        let now = self.now;
        self.update_status(inode_id, |status| status.minimum_write_stamp = now);
    }

    fn check_writer(&self, inode_id: InodeId, session_id: SessionId) -> StateResult<()> {
        let is_writer = self.get_holder(inode_id, session_id)?.handles.iter().any(|handle| handle.is_writer);
        require(is_writer, MetadataError::BadHandle)
    }

    pub(super) fn commit_size(
        &mut self,
        inode_id: InodeId,
        session_id: SessionId,
        commit: Option<SizeCommit>,
    ) -> StateResult<()> {
        let Some(commit) = commit else { return Ok(()) };
        self.check_writer(inode_id, session_id)?;
        let mut inode = self.get_inode(inode_id)?;
        if merge_commit(&mut inode, &self.get_status(inode_id), &commit) {
            self.update_status(inode_id, |status| status.minimum_write_stamp = commit.modification_time);
        }
        self.put_inode(inode_id, &inode);
        self.header.minimum_epoch = self.header.minimum_epoch.max(commit.epoch);
        Ok(())
    }

    pub(super) fn resize(
        &mut self,
        inode_id: InodeId,
        session_id: SessionId,
        size: u64,
        is_grow_only: bool,
        commit: Option<SizeCommit>,
        end_offset: Option<EndOffset>,
    ) -> StateResult<Attributes> {
        self.check_writer(inode_id, session_id)?;
        require(size <= MAX_FILE_SIZE_BYTES, MetadataError::FileTooLarge)?;
        let contents = self.get_inode(inode_id)?.get_data()?.contents;
        let end_offset = end_offset.filter(|end_offset| end_offset.contents == contents);
        let is_size_known = match self.get_size_source(inode_id, Some(session_id)) {
            SizeSource::Committed => true,
            SizeSource::Storage => is_grow_only || end_offset.is_some(),
            SizeSource::Holder(_) | SizeSource::Repair => false,
        };
        require(is_size_known, MetadataError::Pending)?;
        self.commit_size(inode_id, session_id, commit)?;
        let mut inode = self.get_inode(inode_id)?;
        if let Some(end_offset) = end_offset {
            merge_end_offset(&mut inode, end_offset);
        }
        if !is_grow_only || size > inode.size {
            if size < inode.size {
                self.shrink_file(inode_id, &mut inode, session_id, size)?;
            }
            inode.size = size;
            inode.mark_modified(self.now);
            self.supersede_write_stamps(inode_id);
        }
        self.put_inode(inode_id, &inode);
        Ok(self.build_attributes(inode_id, &inode))
    }

    fn shrink_file(
        &mut self,
        inode_id: InodeId,
        inode: &mut Inode,
        session_id: SessionId,
        size: u64,
    ) -> StateResult<()> {
        let file = &self.open_files[&inode_id];
        if size == 0 && !file.has_other_session(session_id) {
            return self.replace_data(inode_id, inode);
        }
        // Another writer can store bytes in any group until that group has the new generation.
        let has_other_writer =
            file.iter_handles().any(|(holder_id, handle)| holder_id != session_id && handle.is_writer);
        let used_size = if has_other_writer { u64::MAX } else { inode.size };
        self.start_truncation(inode_id, inode, size, used_size)
    }

    pub(super) fn start_truncation(
        &mut self,
        inode_id: InodeId,
        inode: &mut Inode,
        size: u64,
        used_size: u64,
    ) -> StateResult<()> {
        let mut data = inode.get_data()?;
        let mut contents = data.contents;
        contents.generation.0 += 1;
        (data.allocated_bytes, data.is_written) = (data.allocated_bytes.min(size), true);
        inode.body = Body::Regular(data);
        self.update_status(inode_id, |status| status.truncation = Some(Truncation { contents, size, used_size }));
        Ok(())
    }

    /// Records what the file needs because `session_id`, which still has its handles, was evicted at `epoch`.
    pub(super) fn schedule_eviction_repairs(
        &mut self,
        inode_id: InodeId,
        session_id: SessionId,
        epoch: Epoch,
    ) -> StateResult<()> {
        let handles = &self.get_holder(inode_id, session_id)?.handles;
        let is_exclusive = handles.iter().any(|handle| handle.lease == Lease::Exclusive);
        let is_shared_writer = handles.iter().any(Handle::is_shared_writer);
        if !is_exclusive && !is_shared_writer {
            return Ok(());
        }
        record_coverage("metadata_writer_evicted");
        let mut inode = self.get_inode(inode_id)?;
        if let Body::Regular(data) = &mut inode.body {
            data.is_written = true;
        }
        self.update_status(inode_id, |status| {
            status.needs_trim |= is_exclusive;
            status.size_recovery = status.size_recovery.max(is_shared_writer.then_some(epoch));
        });
        self.advance_repairs(inode_id, inode)
    }

    /// Starts the trim if it is the next repair, and stores `inode`.
    fn advance_repairs(&mut self, inode_id: InodeId, mut inode: Inode) -> StateResult<()> {
        let status = self.get_status(inode_id);
        if status.needs_trim && status.truncation.is_none() && status.size_recovery.is_none() {
            // Every other handle was opened after the exclusive one, and its open is still waiting.
            match inode.size {
                0 => self.replace_data(inode_id, &mut inode)?,
                size => self.start_truncation(inode_id, &mut inode, size, u64::MAX)?,
            }
            self.update_status(inode_id, |status| status.needs_trim = false);
        }
        self.put_inode(inode_id, &inode);
        Ok(())
    }

    /// Returns the files that need a repair.
    pub fn list_files_to_repair(&self) -> impl Iterator<Item = InodeId> {
        self.files_to_repair.iter().copied()
    }

    /// Returns the next repair of `inode_id`.
    pub fn get_repair(&self, inode_id: InodeId) -> StateResult<Option<Repair>> {
        let status = self.get_status(inode_id);
        Ok(match (status.truncation, status.size_recovery) {
            (Some(Truncation { contents, size, used_size }), _) => Some(Repair::Truncate { contents, size, used_size }),
            (None, Some(eviction_epoch)) => {
                Some(Repair::RecoverSize { contents: self.get_inode(inode_id)?.get_data()?.contents, eviction_epoch })
            }
            (None, None) => None,
        })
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
        if end_offset.offset > inode.size {
            inode.mark_modified(self.now);
        }
        merge_end_offset(&mut inode, end_offset);
        self.update_status(inode_id, |status| status.size_recovery = None);
        self.advance_repairs(inode_id, inode)?;
        self.release_unused_file(inode_id)
    }
}

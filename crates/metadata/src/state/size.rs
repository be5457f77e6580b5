//! The size and modification time of an open file: commits, reports and truncation.

use epochfs_protocol::metadata::{Attributes, InodeId, Lease, MetadataError, SizeCommit, StableSize, Timestamp};
use epochfs_types::{FeatureVersion, MAX_FILE_SIZE_BYTES, SessionId};

use super::attributes::apply_changes;
use super::inode::{Body, Inode};
use super::open_file::{FileStatus, Truncation};
use super::{EndOffset, State, StateResult, require};

/// Truncating this many groups costs less than asking all storage servers which of them store the file.
const MAX_UNSEARCHED_STRIPE_COUNT: u64 = 256;

/// Where the current size of a file is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SizeSource {
    /// In the state, or at the caller.
    Committed,
    /// At this `Exclusive` holder.
    Holder(SessionId),
    /// At the sessions that have had claims.
    Claims,
    /// On the storage servers.
    Storage,
    /// Nowhere, until a repair has finished.
    Repair,
}

/// The answer of a [`SizeSource`].
#[derive(Clone, Copy, Debug)]
pub enum SizeReport {
    Holder(Option<SizeCommit>),
    Shared(EndOffset),
}

/// The size of a file that includes all saves.
#[derive(Clone, Copy, Debug)]
pub struct SavedSize {
    pub inode_id: InodeId,
    pub committed: StableSize,
    /// Whether a truncation or trim is due, so that clients can see a lower size before the contents change.
    pub may_shrink: bool,
}

/// Applies the timestamp of a write to `inode`, unless a later write or call has set the modification time.
fn merge_write_time(inode: &mut Inode, status: &mut FileStatus, write_time: Timestamp) {
    if write_time >= status.minimum_write_timestamp {
        (inode.modification_time, status.minimum_write_timestamp) = (write_time, write_time);
        inode.change_time = inode.change_time.max(write_time);
    }
}

fn merge_commit(inode: &mut Inode, status: &mut FileStatus, commit: &SizeCommit) {
    let Body::Regular(data) = &mut inode.body else { return };
    data.is_written |= data.contents.layout == commit.contents.layout;
    data.has_lost_write |= commit.has_lost_write;
    if data.contents == commit.contents && status.truncation.is_none() {
        inode.size = inode.size.max(commit.end_offset.min(MAX_FILE_SIZE_BYTES));
    }
    data.allocated_bytes =
        data.allocated_bytes.saturating_add(commit.written_bytes).min(inode.size).saturating_sub(commit.freed_bytes);
    merge_write_time(inode, status, commit.modification_time);
    if let Some(changes) = &commit.deferred_changes {
        apply_changes(inode, changes);
        if changes.modification_time.is_some() {
            status.minimum_write_timestamp = status.minimum_write_timestamp.max(changes.change_time);
        }
    }
}

/// Applies `end_offset` to `inode`. The number of written bytes is unknown, so the whole file counts as allocated.
pub(super) fn merge_end_offset(inode: &mut Inode, status: &mut FileStatus, EndOffset { contents, writes }: EndOffset) {
    if let Body::Regular(data) = &mut inode.body
        && data.contents == contents
    {
        data.is_written |= writes.end_offset > 0;
        inode.size = inode.size.max(writes.end_offset);
        data.allocated_bytes = data.allocated_bytes.max(writes.end_offset);
        if let Some(write_time) = writes.last_write_time {
            merge_write_time(inode, status, write_time);
        }
    }
}

impl State {
    pub(super) fn get_status(&self, inode_id: InodeId) -> FileStatus {
        self.open_files.get(&inode_id).map(|file| file.status).unwrap_or_default()
    }

    /// Returns the timestamp from which a write sets the modification time of the open file `inode_id`.
    pub fn get_minimum_write_timestamp(&self, inode_id: InodeId) -> Timestamp {
        self.get_status(inode_id).minimum_write_timestamp
    }

    pub fn get_saved_size(&self, inode_id: InodeId) -> StateResult<SavedSize> {
        let (inode, status) = (self.get_inode(inode_id)?, self.get_status(inode_id));
        let committed = StableSize { contents: inode.get_data()?.contents, size: inode.size };
        Ok(SavedSize { inode_id, committed, may_shrink: status.needs_repair() || status.has_deferred_trim })
    }

    /// Returns whom to ask for the size of `inode_id` on behalf of `session_id`.
    pub fn get_size_source(&self, inode_id: InodeId, session_id: Option<SessionId>) -> SizeSource {
        let Some(file) = self.open_files.get(&inode_id) else { return SizeSource::Committed };
        match file.summary.exclusive_session_id {
            _ if file.is_size_final() && self.get_feature_version() >= FeatureVersion::V5 => SizeSource::Committed,
            _ if file.status.needs_repair() => SizeSource::Repair,
            Some(holder_id) if Some(holder_id) != session_id => SizeSource::Holder(holder_id),
            None if file.summary.has_range_lease => SizeSource::Claims,
            None if file.summary.has_uncached_writer => SizeSource::Storage,
            _ => SizeSource::Committed,
        }
    }

    /// Returns whether a writer of `inode_id` has no lease. One that has returned an `Exclusive` lease writes at once,
    /// also while the reply to its own open with a `Range` lease is on its way.
    pub fn has_uncached_writer(&self, inode_id: InodeId) -> bool {
        self.open_files.get(&inode_id).is_some_and(|file| file.summary.has_uncached_writer)
    }

    /// Returns whether the committed attributes are current for `session_id`.
    pub fn is_size_committed(&self, inode_id: InodeId, session_id: Option<SessionId>) -> bool {
        self.get_size_source(inode_id, session_id) == SizeSource::Committed
    }

    /// Returns the attributes with `report` merged in, or `None` if a truncation has made it obsolete.
    pub fn merge_size_report(&self, inode_id: InodeId, report: SizeReport) -> StateResult<Option<Attributes>> {
        let (mut inode, mut status) = (self.get_inode(inode_id)?, self.get_status(inode_id));
        let committed_size = inode.size;
        match report {
            _ if status.needs_repair() => return Ok(None),
            SizeReport::Shared(end_offset) if end_offset.contents != inode.get_data()?.contents => return Ok(None),
            // With the last handle, all writes were committed, and the status that outdates their timestamps was
            // removed.
            _ if !self.open_files.contains_key(&inode_id) => {}
            SizeReport::Shared(end_offset) => {
                // Uncommitted writes can fill holes before committed data.
                if let Body::Regular(data) = &mut inode.body {
                    data.allocated_bytes =
                        data.allocated_bytes.saturating_add(end_offset.writes.end_offset).min(inode.size);
                }
                merge_end_offset(&mut inode, &mut status, end_offset);
            }
            SizeReport::Holder(Some(commit)) => merge_commit(&mut inode, &mut status, &commit),
            SizeReport::Holder(None) => {}
        }
        let attributes = self.build_attributes(inode_id, &inode);
        let minimum_write_timestamp = attributes.minimum_write_timestamp.max(status.minimum_write_timestamp);
        Ok(Some(Attributes { committed_size, minimum_write_timestamp, ..attributes }))
    }

    /// Keeps the timestamps that the storage servers still have from earlier opens from setting the modification time.
    pub(super) fn supersede_stored_timestamps(&mut self, inode_id: InodeId, inode: &Inode) {
        let is_written = inode.get_data().is_ok_and(|data| data.is_written);
        if is_written && self.get_status(inode_id).minimum_write_timestamp == Timestamp::default() {
            self.update_status(inode_id, |status| status.minimum_write_timestamp = inode.change_time);
        }
    }

    /// Keeps writes from before the current command from setting the modification time.
    ///
    /// The limit follows the change time, because timestamps are ahead of a clock that has stepped back.
    pub(super) fn supersede_write_timestamps(&mut self, inode_id: InodeId, inode: &Inode) {
        let timestamp = inode.change_time.get_next();
        self.update_status(inode_id, |status| {
            status.minimum_write_timestamp = status.minimum_write_timestamp.max(timestamp)
        });
    }

    /// Sets the times of an open file whose size the service changes.
    pub(super) fn mark_resized(&mut self, inode_id: InodeId, inode: &mut Inode) {
        (inode.modification_time, inode.change_time) = (self.now, inode.change_time.max(self.now));
        self.supersede_write_timestamps(inode_id, inode);
    }

    pub(super) fn check_writer(&self, inode_id: InodeId, session_id: SessionId) -> StateResult<()> {
        require(self.get_holder(inode_id, session_id)?.has_writer(), MetadataError::BadHandle)
    }

    pub(super) fn commit_size(
        &mut self,
        inode_id: InodeId,
        session_id: SessionId,
        commit: Option<SizeCommit>,
    ) -> StateResult<()> {
        let Some(mut commit) = commit else { return Ok(()) };
        self.check_writer(inode_id, session_id)?;
        let mut inode = self.get_inode(inode_id)?;
        self.record_committed_bytes(inode_id, &mut inode, &mut commit)?;
        self.update_status(inode_id, |status| merge_commit(&mut inode, status, &commit));
        let data = inode.get_data_mut()?;
        if data.contents == commit.contents {
            self.commit_written_ranges(inode_id, data, commit.written_ranges)?;
        }
        self.put_inode(inode_id, &inode);
        self.record_save(&inode, session_id);
        self.settle_credit(session_id, &inode, commit.written_bytes);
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
        // Growing the file could keep bytes that the trim must remove.
        require(!self.get_status(inode_id).has_deferred_trim, MetadataError::LeaseHeld)?;
        let contents = self.get_inode(inode_id)?.get_data()?.contents;
        let end_offset = end_offset.filter(|end_offset| end_offset.contents == contents);
        let is_size_known = match self.get_size_source(inode_id, Some(session_id)) {
            SizeSource::Committed => true,
            SizeSource::Claims => is_grow_only,
            SizeSource::Storage => is_grow_only || end_offset.is_some(),
            SizeSource::Holder(_) | SizeSource::Repair => false,
        };
        require(is_size_known, MetadataError::Pending)?;
        self.commit_size(inode_id, session_id, commit)?;
        let mut inode = self.get_inode(inode_id)?;
        if let Some(end_offset) = end_offset {
            self.update_status(inode_id, |status| merge_end_offset(&mut inode, status, end_offset));
            self.record_estimate(inode_id, &inode);
        }
        if !is_grow_only || size > inode.size {
            if size < inode.size {
                self.shrink_file(inode_id, &mut inode, session_id, size)?;
                self.merge_shrink_demands(inode_id);
            }
            inode.size = size;
            if size == 0 {
                inode.set_lost_write(false);
            }
            self.mark_resized(inode_id, &mut inode);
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
        let grant = self.get_holder(inode_id, session_id)?.get_grant();
        let is_quiescent =
            !file.has_other_session(session_id) || grant.is_some_and(|grant| grant.lease == Lease::Exclusive);
        if size == 0 && is_quiescent {
            return self.replace_data(inode_id, inode);
        }
        // Another writer can store bytes in any group until that group has the new generation.
        let has_other_writer =
            !is_quiescent && file.iter_handles().any(|(holder_id, handle)| holder_id != session_id && handle.is_writer);
        let used_size = if has_other_writer { u64::MAX } else { inode.size };
        self.release_allocation(inode.get_data_mut()?, size..u64::MAX)?;
        self.start_truncation(inode_id, inode, size, used_size, is_quiescent)
    }

    /// `is_quiescent` says that no client can still write with the old generation, or read with the old size.
    pub(super) fn start_truncation(
        &mut self,
        inode_id: InodeId,
        inode: &mut Inode,
        size: u64,
        used_size: u64,
        is_quiescent: bool,
    ) -> StateResult<()> {
        let mut data = inode.get_data()?;
        let mut contents = data.contents;
        contents.generation.0 += 1;
        if size > 0 && data.allocated_bytes < inode.size {
            self.record_estimate(inode_id, inode);
        }
        (data.allocated_bytes, data.is_written) = (data.allocated_bytes.min(size), true);
        inode.body = Body::Regular(data);
        let is_worth_narrowing = used_size / u64::from(contents.layout.stripe_size_bytes) > MAX_UNSEARCHED_STRIPE_COUNT
            && self.get_feature_version() >= FeatureVersion::V2;
        let skips_empty_groups = is_worth_narrowing && is_quiescent;
        let minimum_used_size = (is_worth_narrowing && !is_quiescent && used_size == u64::MAX).then_some(inode.size);
        let truncation = Truncation { contents, size, used_size, skips_empty_groups, minimum_used_size };
        self.update_status(inode_id, |status| status.truncation = Some(truncation));
        Ok(())
    }
}

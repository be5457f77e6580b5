//! The last use of each file in elapsed time, which no wall clock and no client's report of a read affects.
//!
//! Invariant: while any directory has a purge rule, a file is open, or a directory of it has a retention lease, or
//! [`Inode::used_until`] of the file or of that directory bounds its last open and its last change.

use std::time::Duration;

use epochfs_protocol::metadata::{InodeId, MAX_DEFERRED_OPEN_COUNT, MetadataError};
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::{FeatureVersion, SessionId};

use super::inode::Inode;
use super::{State, StateResult};

/// A recorded use covers the further ones within this time, which therefore change no row.
pub const USE_MARGIN: Duration = Duration::from_secs(600);

/// Refuses too many `opened_ids`, and otherwise returns an upper bound of their encoded size.
pub fn check_opened_ids(opened_ids: &[InodeId]) -> Result<usize, MetadataError> {
    const MAX_ID_BYTES: usize = 10;
    if opened_ids.len() > MAX_DEFERRED_OPEN_COUNT {
        return Err(MetadataError::Invalid(format!("opened_ids has more than {MAX_DEFERRED_OPEN_COUNT} elements")));
    }
    Ok(opened_ids.len() * MAX_ID_BYTES)
}

impl State {
    /// Returns the highest `Command::elapsed_time` so far.
    pub fn get_elapsed_time(&self) -> Duration {
        self.header.elapsed_time
    }

    /// No age counts from before its rule was set, so a use matters only while a rule exists.
    pub fn is_recording_uses(&self) -> bool {
        self.has_purge_roots() && self.get_feature_version() >= FeatureVersion::V5
    }

    /// Returns the inode if its use at `elapsed_time` must be stored.
    fn find_used_inode(&self, inode_id: InodeId, elapsed_time: Duration) -> StateResult<Option<Inode>> {
        let inode = if self.is_recording_uses() { self.find_inode(inode_id)? } else { None };
        Ok(inode.filter(|inode| inode.used_until < elapsed_time && inode.link_count > 0))
    }

    pub fn is_use_unrecorded(&self, inode_id: InodeId, elapsed_time: Duration) -> StateResult<bool> {
        Ok(self.find_used_inode(inode_id, elapsed_time)?.is_some())
    }

    /// Call it when the last handle of a file ends.
    pub(super) fn record_use(&mut self, inode_id: InodeId) -> StateResult<()> {
        if let Some(inode) = self.find_used_inode(inode_id, self.header.elapsed_time)? {
            self.put_inode(inode_id, &Inode { used_until: self.header.elapsed_time + USE_MARGIN, ..inode });
        }
        Ok(())
    }

    /// Returns what to store in place of a file that the current command may have changed.
    pub(super) fn record_use_by_change(&self, inode: &Inode) -> Option<Inode> {
        // Each change raises the change time of a regular file to at least the command's time.
        let is_changed = inode.change_time >= self.now && inode.get_data().is_ok();
        (is_changed && self.is_recording_uses() && inode.used_until < self.header.elapsed_time)
            .then(|| Inode { used_until: self.header.elapsed_time + USE_MARGIN, ..inode.clone() })
    }

    /// Call it before the end of a retention lease. Without `opened_ids`, the session can have opened any file.
    pub(super) fn record_deferred_opens(
        &mut self,
        directory_id: InodeId,
        session_id: SessionId,
        opened_ids: Option<Vec<InodeId>>,
    ) -> StateResult<()> {
        if !self.holds_retention_lease(directory_id, session_id) || !is_safeguard_enabled(Safeguard::DeferredOpenUse) {
            return Ok(());
        }
        opened_ids.unwrap_or_else(|| vec![directory_id]).into_iter().try_for_each(|id| self.record_use(id))
    }

    /// Call it before the retention leases of an ended session are released.
    pub(super) fn record_unreported_opens(&mut self, session_id: SessionId) -> StateResult<()> {
        if !self.is_recording_uses() {
            return Ok(());
        }
        let leases = Vec::from_iter(self.iter_retention_leases().filter(|(_, id)| *id == session_id));
        leases.into_iter().try_for_each(|(directory_id, _)| self.record_deferred_opens(directory_id, session_id, None))
    }

    /// Returns whether a session may have opened a file of `directory_id` without a handle.
    pub fn may_have_unrecorded_uses(&self, directory_id: InodeId) -> bool {
        self.has_retention_lease(directory_id) && is_safeguard_enabled(Safeguard::DeferredOpenUse)
    }

    /// Returns an upper bound of the elapsed time of the last use of `file`, which has a name in `directory`.
    pub(super) fn get_use_bound(&self, file: &Inode, directory: &Inode) -> StateResult<Duration> {
        let mut used_until = file.used_until.max(directory.used_until);
        for parent_id in file.parents.iter_ids().filter(|_| file.link_count > 1) {
            used_until = used_until.max(self.find_inode(parent_id)?.map_or(Duration::ZERO, |parent| parent.used_until));
        }
        Ok(used_until)
    }
}

//! Replays the removal leases in the logs of earlier releases, under which an `unlink` returned before its commit.
//!
//! No leader proposes them, and their holders cannot connect. The remaining leases end with their sessions.

use epochfs_protocol::metadata::{InodeId, MetadataError, Removal};
use epochfs_raft::StateError;
use epochfs_types::SessionId;

use super::keys::RowKind;
use super::{State, StateResult, require};

/// The limit of the releases that wrote the logs.
const MAX_ENTRY_COUNT: u64 = 1 << 21;

impl State {
    pub(super) fn load_removal_leases(&mut self) -> Result<(), StateError> {
        let rows = self.rows.scan::<SessionId>(RowKind::RemovalLease.get_keys_from(0, 0), usize::MAX)?;
        self.removal_leases = rows.into_iter().map(|(key, session_id)| (InodeId(key.1), session_id)).collect();
        Ok(())
    }

    /// Returns each directory that has a removal lease, with the holder.
    pub fn list_removal_leases(&self) -> Vec<(InodeId, SessionId)> {
        self.removal_leases.iter().map(|(directory_id, session_id)| (*directory_id, *session_id)).collect()
    }

    pub(super) fn acquire_removal_lease(&mut self, directory_id: InodeId, session_id: SessionId) -> StateResult<()> {
        require(self.get_directory(directory_id)?.size <= MAX_ENTRY_COUNT && !self.is_full, MetadataError::NoSpace)?;
        require(!self.removal_leases.contains_key(&directory_id), MetadataError::LeaseHeld)?;
        self.removal_leases.insert(directory_id, session_id);
        self.rows.put(RowKind::RemovalLease.get_key(directory_id.0, 0), &session_id);
        Ok(())
    }

    pub(super) fn return_removal_lease(&mut self, directory_id: InodeId, session_id: SessionId) {
        if self.removal_leases.get(&directory_id) == Some(&session_id) {
            self.removal_leases.remove(&directory_id);
            self.rows.remove(RowKind::RemovalLease.get_key(directory_id.0, 0));
        }
    }

    pub(super) fn release_removal_leases(&mut self, session_id: SessionId) {
        for (directory_id, _) in self.list_removal_leases() {
            self.return_removal_lease(directory_id, session_id);
        }
    }

    /// Stops at the first refusal, which a client that follows the protocol never gets.
    pub(super) fn commit_removals(&mut self, removals: &[Removal], session_id: SessionId) -> StateResult<()> {
        let command_time = self.now;
        let result = removals.iter().try_for_each(|Removal { entry, time }| {
            require(self.removal_leases.get(&entry.parent_id) == Some(&session_id), MetadataError::LeaseHeld)?;
            self.now = *time;
            self.remove_entry(entry, false, None)
        });
        self.now = command_time;
        result
    }
}

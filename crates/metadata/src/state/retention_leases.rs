//! The leases under which a session opens the files of a directory without handles.
//!
//! A regular file whose entry leaves a leased directory is *retained*: it is not deleted until all leases of that
//! directory have ended.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use epochfs_protocol::metadata::{InodeId, MetadataError};
use epochfs_raft::StateError;
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::{FeatureVersion, SessionId};

use super::keys::RowKind;
use super::{State, StateResult, require};
use crate::rows::Key;

#[derive(Debug, Default)]
pub struct Retention {
    /// Directory and session.
    leases: BTreeSet<(u64, u64)>,
    /// Retained file and directory.
    files: BTreeSet<(u64, u64)>,
}

fn get_pairs(inode_id: InodeId) -> RangeInclusive<(u64, u64)> {
    (inode_id.0, 0)..=(inode_id.0, u64::MAX)
}

impl State {
    pub(super) fn load_retention_leases(&mut self) -> Result<(), StateError> {
        let scan_rows = |kind: RowKind| self.rows.scan::<()>(kind.get_keys_from(0, 0), usize::MAX);
        self.retention = Retention {
            leases: scan_rows(RowKind::RetentionLease)?.into_iter().map(|(key, ())| (key.1, key.2)).collect(),
            files: scan_rows(RowKind::RetainedFile)?.into_iter().map(|(key, ())| (key.2, key.1)).collect(),
        };
        Ok(())
    }

    pub(super) fn has_retention_lease(&self, directory_id: InodeId) -> bool {
        self.retention.leases.range(get_pairs(directory_id)).next().is_some()
    }

    pub fn holds_retention_lease(&self, directory_id: InodeId, session_id: SessionId) -> bool {
        self.retention.leases.contains(&(directory_id.0, session_id.0))
    }

    /// Returns the directory and the holder of each retention lease, ordered by the directory.
    pub fn iter_retention_leases(&self) -> impl Iterator<Item = (InodeId, SessionId)> {
        self.retention.leases.iter().map(|&(directory_id, session_id)| (InodeId(directory_id), SessionId(session_id)))
    }

    pub(super) fn is_retained(&self, inode_id: InodeId) -> bool {
        self.retention.files.range(get_pairs(inode_id)).next().is_some()
    }

    /// Returns the directories that `file_id` has left during their present leases.
    pub fn iter_retaining_directories(&self, file_id: InodeId) -> impl Iterator<Item = InodeId> {
        self.retention.files.range(get_pairs(file_id)).map(|&(_, directory_id)| InodeId(directory_id))
    }

    /// Refuses an open for writing by name if a rename or link can have given that name to a file that another session
    /// has open without a handle. The leader's check before the proposal can have preceded that change.
    pub(super) fn check_no_other_name_leased(&self, file_id: InodeId, writer_id: SessionId) -> StateResult<()> {
        if self.header.feature_version < FeatureVersion::V4
            || self.iter_retention_leases().all(|(_, id)| id == writer_id)
        {
            return Ok(());
        }
        let file = self.get_committed_attributes(file_id)?;
        let has_other_name = file.link_count > 1 || self.is_retained(file_id);
        require(!(has_other_name && file.contents.is_some() && file.permits_deferred_opens()), MetadataError::LeaseHeld)
    }

    fn scan_retained_files(&self, directory_id: InodeId, limit: usize) -> Result<Vec<(Key, ())>, StateError> {
        self.rows.scan(RowKind::RetainedFile.get_keys_within(directory_id.0, 0), limit)
    }

    /// Call it when the entry of a regular file leaves `directory_id`.
    pub(super) fn retain_file(&mut self, directory_id: InodeId, file_id: InodeId) {
        if self.has_retention_lease(directory_id) && is_safeguard_enabled(Safeguard::FileRetention) {
            record_coverage("lease: removed file retained");
            self.retention.files.insert((file_id.0, directory_id.0));
            self.rows.put(RowKind::RetainedFile.get_key(directory_id.0, file_id.0), &());
        }
    }

    pub(super) fn acquire_retention_lease(&mut self, directory_id: InodeId, session_id: SessionId) -> StateResult<()> {
        self.get_directory(directory_id)?;
        require(!self.is_full, MetadataError::NoSpace)?;
        // Otherwise overlapping leases could retain a file forever.
        require(self.scan_retained_files(directory_id, 1)?.is_empty(), MetadataError::LeaseHeld)?;
        self.retention.leases.insert((directory_id.0, session_id.0));
        self.rows.put(RowKind::RetentionLease.get_key(directory_id.0, session_id.0), &());
        Ok(())
    }

    pub(super) fn return_retention_lease(&mut self, directory_id: InodeId, session_id: SessionId) -> StateResult<()> {
        if !self.retention.leases.remove(&(directory_id.0, session_id.0)) {
            return Ok(());
        }
        self.rows.remove(RowKind::RetentionLease.get_key(directory_id.0, session_id.0));
        if self.has_retention_lease(directory_id) {
            return Ok(());
        }
        for (key, ()) in self.scan_retained_files(directory_id, usize::MAX)? {
            let file_id = InodeId(key.2);
            self.rows.remove(key);
            self.retention.files.remove(&(file_id.0, directory_id.0));
            let inode = self.get_inode(file_id)?;
            if inode.link_count == 0 && !self.is_in_use(file_id) {
                self.delete_inode(file_id, &inode)?;
            }
        }
        Ok(())
    }

    pub(super) fn release_retention_leases(&mut self, session_id: SessionId) -> StateResult<()> {
        let leases = Vec::from_iter(self.retention.leases.iter().copied().filter(|(_, id)| *id == session_id.0));
        leases
            .into_iter()
            .try_for_each(|(directory_id, _)| self.return_retention_lease(InodeId(directory_id), session_id))
    }
}

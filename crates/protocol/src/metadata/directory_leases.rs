//! Leases on directories. See `docs/developers/metadata.md`.
//!
//! A *read lease* covers a directory's attributes, its entries, and the attributes of the files that its grants list.
//! The leader recalls it before it proposes another session's change of any of those. A client uses its read leases
//! only within [`DIRECTORY_LEASE_TIME`] of sending a [`WithLeases`] whose reply it has processed. That reply lists all
//! unconfirmed recalls, so the leader waits at most that long for a silent client.
//!
//! The leader does not recall a session's leases for the [`Operation::list_changed_inodes`] of its own mutation. The
//! client stops using those until the reply, and then updates or discards them.
//!
//! A *retention lease* is shared and replicated. A file that leaves the directory is not deleted until it ends. While
//! its holder also has the read lease, it may open and read a listed file without a handle. It gets the handle, or closes
//! the file, before it confirms a recall or returns the retention lease.

use std::time::Duration;

use epochfs_types::{BLOCK_SIZE_BYTES, Epoch, SessionId};
use serde::{Deserialize, Serialize};

use super::{Access, Attributes, EntryName, InodeId, Name, Operation, Timestamp};

/// Longest time by which a silent holder of a read lease, or a change of the leader, delays a mutation.
pub const DIRECTORY_LEASE_TIME: Duration = Duration::from_millis(500);

/// A position in the sequence of one leader's recalls of one session's read leases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecallCursor {
    /// Random number of the leader. Its leases are unknown to every other one.
    pub leader_id: u64,
    /// Number of recalls.
    pub sequence: u64,
}

/// Runs `query`, requests read leases on the directories that it reads, and renews the session's other ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WithLeases<M> {
    /// The caller.
    pub session_id: SessionId,
    /// Confirms the recalls up to this position.
    pub cursor: RecallCursor,
    /// The query.
    pub query: M,
}

/// The leases in the reply to a [`WithLeases`]. They can be newer than the result of its query.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseGrant {
    /// The recalls up to this position precede the grant.
    pub cursor: RecallCursor,
    /// The directories of the last of those recalls. A client that lacks an earlier one discards all leases.
    pub recalled_ids: Vec<InodeId>,
    /// The client reaches this epoch before it reads a listed file.
    pub minimum_epoch: Epoch,
    /// The leased directories.
    pub directories: Vec<LeasedDirectory>,
}

/// A part of what a read lease covers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeasedDirectory {
    /// The directory's attributes.
    pub attributes: Attributes,
    /// Some names.
    pub entries: Vec<(Name, LeasedEntry)>,
}

/// The state of a name in a [`LeasedDirectory`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeasedEntry {
    /// The name does not exist.
    Missing,
    /// The lease does not cover the attributes: the inode is a directory, has several links, or is being changed.
    Inode(InodeId),
    /// The lease covers the attributes.
    File(Attributes),
}

/// Answers [`super::Notification::RecallDirectory`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmRecalls {
    /// The caller.
    pub session_id: SessionId,
    /// The client has applied the recalls up to this position.
    pub cursor: RecallCursor,
}

/// An `unlink` in [`Operation::CommitRemovals`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    /// The removed entry.
    pub entry: EntryName,
    /// The directory's new modification time and change time.
    pub time: Timestamp,
}

impl Attributes {
    /// Returns whether a session can have this file open without a handle, if it has a retention lease.
    pub fn permits_deferred_opens(&self) -> bool {
        self.size <= BLOCK_SIZE_BYTES && !self.has_writers
    }
}

impl Operation {
    /// Returns the inodes that the operation names by ID, and whose leased attributes or entries it can change.
    ///
    /// No lease covers a file that has a writer, so the operations that need a handle have none.
    pub fn list_changed_inodes(&self) -> Vec<InodeId> {
        match self {
            Self::Open { access: Access::Read, .. } | Self::OpenEntry { access: Access::Read, create: None, .. } => {
                Vec::new()
            }
            Self::Create { entry, .. }
            | Self::OpenEntry { entry, .. }
            | Self::CreateReserved { entry, .. }
            | Self::Unlink(entry, _)
            | Self::RemoveTree { entry, .. }
            | Self::RemoveDirectory(entry, ..) => vec![entry.parent_id],
            Self::Open { inode_id, .. }
            | Self::SetAttributes { inode_id, .. }
            | Self::SetImmutable { inode_id, .. }
            | Self::SetExtendedAttribute { inode_id, .. }
            | Self::RemoveExtendedAttribute { inode_id, .. } => vec![*inode_id],
            Self::Link { inode_id, entry } => vec![entry.parent_id, *inode_id],
            Self::PurgeFiles(batch) => vec![batch.directory_id],
            Self::CommitCheckpoint { entry, directory_id, .. } => vec![entry.parent_id, *directory_id],
            Self::Rename { source, target, .. } if source.parent_id == target.parent_id => vec![source.parent_id],
            Self::Rename { source, target, .. } => vec![source.parent_id, target.parent_id],
            Self::ReserveInodeIds
            | Self::Commit { .. }
            | Self::DiscardWrites { .. }
            | Self::Close { .. }
            | Self::ReturnLease { .. }
            | Self::UpgradeLease { .. }
            | Self::ReleaseLease { .. }
            | Self::DemandLease { .. }
            | Self::Resize { .. }
            | Self::Allocate(_)
            | Self::Deallocate { .. }
            | Self::SetLock { .. }
            | Self::SetPolicy { .. }
            | Self::SetPurgeRule { .. }
            | Self::SetQuota { .. }
            | Self::AcquireQuotaCredit(_)
            | Self::ReleaseQuotaCredits
            | Self::BeginCheckpointCheck(_)
            | Self::PassCheckpointCheck { .. }
            | Self::CancelLock { .. }
            | Self::CopyLocks { .. }
            | Self::AcquireRetentionLease(_)
            | Self::ReturnRetentionLease(..)
            | Self::AcquireRemovalLease(_)
            | Self::CommitRemovals(_)
            | Self::ReturnRemovalLease(_) => Vec::new(),
        }
    }
}

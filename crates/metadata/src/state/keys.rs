//! The keys of all stored rows. They are part of the stored format.

use std::ops::RangeInclusive;

use epochfs_protocol::metadata::InodeId;
use epochfs_types::{DataId, SessionId};

use crate::rows::Key;

/// The kinds of rows. Each comment gives the two integers of the key, and the value.
#[derive(Clone, Copy)]
pub enum RowKind {
    /// 0, 0: `Header`.
    Header = 0,
    /// Inode, 0: `Inode`.
    Inode = 1,
    /// Directory, hash of the name: the `Entry` values with that hash.
    Bucket = 2,
    /// Inode, 0: the values by name.
    ExtendedAttributes = 3,
    /// Data ID, 0: `DataOwner`. Marks live contents whose ID is not the ID of their inode.
    ReplacementData = 4,
    /// Position in the deletion log, 0: `Option<DataId>`.
    Deletion = 5,
    /// Session, 0: `Session`.
    Session = 6,
    /// Session, slot: the last request's ID and result.
    Slot = 7,
    /// Inode, session: `Holder`.
    Holder = 8,
    /// Inode, 0: `FileStatus`, unless it is the default.
    FileStatus = 9,
    /// Directory, 0: the `SessionId` of the holder.
    RemovalLease = 10,
    /// Directory, session: nothing.
    RetentionLease = 11,
    /// Directory, file: nothing.
    RetainedFile = 12,
    /// Data ID, end offset: `Piece`.
    AllocatedPiece = 16,
    /// Data ID, end offset: the `Layout` and the `Piece`, if it has unwritten bytes. A member loads only these.
    UnwrittenPiece = 17,
    /// Data ID, 0: `UnreportedWrites`.
    UnreportedWrites = 18,
    /// Data ID, 0: the `FileData` of deleted contents that still have pieces.
    DeletedAllocation = 19,
    /// Page ID, 0: the `AdjustedPath` values.
    RestoreReport = 20,
    /// The root directory of the tree, 0: `DetachedTree`.
    DetachedTree = 24,
    /// The root directory of the tree, 0: `CheckpointCheck`.
    CheckpointCheck = 30,
    /// Directory, `Seal::sequence`: the `InodeId` of a committed checkpoint in it.
    Checkpoint = 31,
    /// Directory, 0: `Quota`.
    Quota = 32,
    /// Directory with a quota, user: the `Usage` of that account.
    QuotaUsage = 33,
    /// Session, 0: `SessionCredits`.
    QuotaCredits = 34,
    /// Directory, 0: the cookie after which its entries may have another quota.
    QuotaRecount = 35,
    /// Directory, 0: nothing. The directory has a purge rule with a period.
    PurgeRoot = 36,
    /// Position in the log, 0: `PurgeRecord`.
    PurgeRecord = 37,
    /// User, 0: the number of that owner's rules with a period, of those that were set since feature version 5.
    PurgeRuleCount = 38,
    /// File, 0: `Estimate`.
    UsageEstimate = 44,
    /// `Seal::sequence`, 0: the path and the `CommittedCheckpoint` of one of the last commits.
    RecentCheckpoint = 48,
}

impl RowKind {
    pub const fn get_key(self, first: u64, second: u64) -> Key {
        Key(self as u8, first, second)
    }

    /// Returns the keys of this kind from `(first, second)` on.
    pub fn get_keys_from(self, first: u64, second: u64) -> RangeInclusive<Key> {
        self.get_key(first, second)..=self.get_key(u64::MAX, u64::MAX)
    }

    /// Returns the keys of this kind that have `first`, from `second` on.
    pub fn get_keys_within(self, first: u64, second: u64) -> RangeInclusive<Key> {
        self.get_key(first, second)..=self.get_key(first, u64::MAX)
    }
}

pub const HEADER_KEY: Key = RowKind::Header.get_key(0, 0);

pub fn get_inode_key(inode_id: InodeId) -> Key {
    RowKind::Inode.get_key(inode_id.0, 0)
}

pub fn get_extended_attributes_key(inode_id: InodeId) -> Key {
    RowKind::ExtendedAttributes.get_key(inode_id.0, 0)
}

pub fn get_replacement_data_key(data_id: DataId) -> Key {
    RowKind::ReplacementData.get_key(data_id.0, 0)
}

pub fn get_session_key(session_id: SessionId) -> Key {
    RowKind::Session.get_key(session_id.0, 0)
}

//! Quotas and reservations of directory trees. They need feature version 4. See `journal/design/quotas.md`.
//!
//! The service counts each inode in the commit that changes it. Writes precede their commits, so a client spends a
//! *credit* on each one, which the service holds against the limits until the commit.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{InodeId, MetadataResponse};

crate::define_methods! {
    686, Client: GetQuota => MetadataResponse<Option<QuotaReport>>;
    687, Administrator: ListQuotas => MetadataResponse<Vec<ListedQuota>>;
}

/// The inodes of one user in the tree of one quota, without those of nested quotas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct QuotaAccount {
    /// The directory that has the quota.
    pub quota_id: InodeId,
    /// The owner of the inodes.
    pub user_id: u32,
}

/// A limit of bytes or files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QuotaLimit {
    /// Removes the limit.
    Unlimited,
    /// The highest permitted usage.
    AtMost(u64),
}

/// Each field that is present replaces a setting. The first change starts the count of the tree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaChanges {
    /// The user whose limits change, instead of those of the whole tree.
    pub user_id: Option<u32>,
    /// The limit of the bytes that `st_blocks` shows.
    pub bytes: Option<QuotaLimit>,
    /// The limit of the inodes of all types.
    pub files: Option<QuotaLimit>,
    /// The usage up to which the whole tree can write in a full pool.
    pub reserved_bytes: Option<u64>,
}

/// Requests credit for a write. It fails with `QuotaExceeded`, or with `LeaseHeld` until recalled credits are released.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreditRequest {
    /// The account that the client knows for the file.
    pub account: QuotaAccount,
    /// The file.
    pub inode_id: InodeId,
    /// The offsets of the write. Its length is the least credit. If it needs no new space, it is granted beyond the limits.
    pub range: Range<u64>,
    /// Whether the write is an append, so that only the length of `range` counts.
    pub is_append: bool,
    /// The credit that the client can use.
    pub preferred_bytes: u64,
}

/// Returns the innermost quota of an inode, or `None` if it is under none. Its cost does not depend on the tree's size.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetQuota {
    /// A directory or a file.
    pub inode_id: InodeId,
    /// The user of [`QuotaReport::user`].
    pub user_id: u32,
}

/// The committed usage of a tree or of a user in it, with nested quotas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaUsage {
    /// The bytes that `st_blocks` shows.
    pub used_bytes: u64,
    /// The inodes of all types, without the tree's root.
    pub used_files: u64,
    /// The limit of `used_bytes`.
    pub limit_bytes: Option<u64>,
    /// The limit of `used_files`.
    pub limit_files: Option<u64>,
}

/// The reply to a [`GetQuota`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaReport {
    /// The directory that has the quota.
    pub quota_id: InodeId,
    /// Its path from the root of the file system. It is empty for a removed tree.
    pub path: Vec<u8>,
    /// The whole tree.
    pub tree: QuotaUsage,
    /// The user's part of it.
    pub user: QuotaUsage,
    /// Of this quota and the enclosing ones, the scopes with the fewest bytes and with the fewest files left for the user.
    pub tightest: QuotaUsage,
    /// See [`QuotaChanges::reserved_bytes`].
    pub reserved_bytes: u64,
    /// The most that this quota or an enclosing one has left of its reservation.
    pub unused_reserved_bytes: u64,
    /// Whether the service is still counting a tree that has got a quota, or has moved.
    pub is_counting: bool,
    /// Whether a client may still spend a credit from before the last change of the limits.
    pub has_recalled_credits: bool,
}

/// Returns the 1,000 trees and users that have used the largest part of a limit, the fullest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListQuotas;

/// An element of the reply to a [`ListQuotas`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedQuota {
    /// See [`QuotaReport::path`].
    pub path: Vec<u8>,
    /// `None` for the whole tree.
    pub user_id: Option<u32>,
    /// The usage and the limits.
    pub usage: QuotaUsage,
    /// It is 0 for a user.
    pub reserved_bytes: u64,
}

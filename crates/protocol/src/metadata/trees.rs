//! The removal of whole directory trees. It needs feature version 4.
//!
//! A client sends [`CheckTreeRemoval`] until it has passed, then `Operation::RemoveTree`, and then [`RecallDetachedTrees`].

use serde::{Deserialize, Serialize};

use super::{FileCursor, InodeId, User};

/// Checks one page of a tree for an entry that `user` could not remove with `rm -r`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckTreeRemoval {
    /// The root of the tree.
    pub directory_id: InodeId,
    /// `None` may remove everything that is not immutable.
    pub user: Option<User>,
    /// The cursor of the previous reply.
    pub cursor: Option<FileCursor>,
}

/// The reply to a [`CheckTreeRemoval`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TreeCheck {
    /// The check continues at this position.
    Unfinished(FileCursor),
    /// The first entry that the user may not remove, if any.
    Finished(Option<ProtectedEntry>),
}

/// An entry that a user may not remove.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProtectedEntry {
    /// Its path from the root of the tree, which is empty for the root itself. At most 64 names are included.
    pub path: Vec<u8>,
    /// What protects it.
    pub protection: Protection,
}

/// The reason why a user may not remove an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Protection {
    /// `EACCES`.
    #[error("you may not write its directory")]
    UnwritableParent,
    /// `EPERM`.
    #[error("its directory is sticky, and you own neither")]
    StickyParent,
    /// `EACCES`.
    #[error("it is not empty, and you may not read or search it")]
    UnreadableDirectory,
    /// `EPERM`.
    #[error("it or its directory is immutable, or within a committed checkpoint")]
    Immutable,
    /// `EPERM`.
    #[error("it is a committed checkpoint of another user")]
    ForeignCheckpoint,
    /// `EPERM`. Only a mount finds it.
    #[error("another file system is mounted on it")]
    MountPoint,
}

/// Returns when no client can use a lease on a directory of a tree that was detached before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecallDetachedTrees;

/// Returns what the detached trees still contain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRemovalBacklog;

/// The reply to a [`GetRemovalBacklog`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemovalBacklog {
    /// Number of trees that are detached and not empty yet.
    pub tree_count: u64,
    /// The allocated bytes of their files that have no other name.
    pub waiting_bytes: u64,
    /// Whether the leader is still counting, so that `waiting_bytes` is a lower bound.
    pub is_counting: bool,
}

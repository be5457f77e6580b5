//! The invalidation of caches outside the client library, such as a kernel's pages and size of an open file.
//!
//! No lease covers these caches. A client that has saved changes without an `Exclusive` lease therefore sends
//! [`AnnounceChanges`] before it reports success. The service then sends [`super::Notification::Invalidate`] to each other
//! session that has the file open and either *watches* its data, or has not been told a size that covers the save.
//!
//! A session watches a file from its first open until a notification, and again after [`WatchFile`]. The leader does not
//! replicate this state: a new one assumes that all sessions watch, and they invalidate their shared files.
//! From feature version 5, a session that opens a file beside a writer does not watch it, and is told the size by that open.

use std::time::Duration;

use epochfs_types::{DataId, Epoch, Generation, SessionId};
use serde::{Deserialize, Serialize};

use super::{Contents, InodeId};

/// Longest time for which one attempt of an [`AnnounceChanges`] waits for other sessions. It is below [`super::MAX_WAIT`].
pub const INVALIDATION_TIMEOUT: Duration = Duration::from_millis(1400);

/// A lower bound of a file's size that holds for as long as it has `contents`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StableSize {
    /// The contents to which `size` applies.
    pub contents: Contents,
    /// The end of a change that is saved, or that a lease or claim covers.
    pub size: u64,
}

impl StableSize {
    /// Returns the bound of the newer contents, or the higher bound of the same contents.
    pub fn merge(self, other: Option<Self>) -> Self {
        std::cmp::max_by_key(other.unwrap_or(self), self, Self::get_order_key)
    }

    /// Returns the key by which [`Self::merge`] compares bounds.
    pub fn get_order_key(&self) -> ((DataId, Generation), u64) {
        (self.contents.get_order_key(), self.size)
    }
}

/// The end of an unbuffered write that has extended a file, and may be unsaved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Growth {
    /// The writer's contents before the write.
    pub contents: Contents,
    /// Its epoch before the write. The write can be lost only with a later one.
    pub epoch: Epoch,
    /// End of the write.
    pub end_offset: u64,
}

impl Growth {
    /// Returns the growth of the newer contents, or else of the later epoch, or else the larger one.
    pub fn merge(self, other: Option<Self>) -> Self {
        let get_key = |growth: &Self| (growth.contents.get_order_key(), growth.epoch, growth.end_offset);
        std::cmp::max_by_key(other.unwrap_or(self), self, get_key)
    }

    /// Returns whether [`Self::merge`] drops the larger growth for its older epoch. Only a size query shows if it is lost.
    pub fn conflicts_with(self, other: Self) -> bool {
        self.contents == other.contents && self.merge(Some(other)).end_offset < self.end_offset.max(other.end_offset)
    }
}

/// Returns when the other sessions' caches include the file's committed changes, or those sessions have ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceChanges {
    /// The caller. It may have closed the file, or have ended.
    pub session_id: SessionId,
    /// The file.
    pub inode_id: InodeId,
    /// If it is new, the sessions that have a read-only handle or watch the size are notified too.
    pub growth: Option<Growth>,
    /// A random number that all attempts for one save share. With it, the result after [`INVALIDATION_TIMEOUT`] is
    /// [`super::MetadataError::Pending`]. Without it, as for unwatched growth, it is success.
    pub save_id: Option<u64>,
}

/// Like [`AnnounceChanges`] with a `save_id`. It needs feature version 5.
///
/// Returns a size that is committed and that the other sessions' caches have, unless the file is being cut or is deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceSave(pub AnnounceChanges);

/// Returns when the other sessions that watch the size have received `growth`, or have ended. It waits for no cache.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceLateGrowth {
    /// The caller, whose write will return before its [`AnnounceChanges`].
    pub session_id: SessionId,
    /// The file.
    pub inode_id: InodeId,
    /// The end of that write.
    pub growth: Growth,
}

/// Requests a notification at the next save of an open file, and returns its committed size.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchFile {
    /// The caller.
    pub session_id: SessionId,
    /// The file.
    pub inode_id: InodeId,
}

/// Answers [`super::Notification::Invalidate`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmInvalidation {
    /// The caller.
    pub session_id: SessionId,
    /// The file.
    pub inode_id: InodeId,
    /// From the notification.
    pub query_id: u64,
    /// If false, the session gets no further notification until it has closed the file.
    pub has_external_cache: bool,
    /// The end of the caller's own changes. Later notifications include it, so that their save needs none.
    pub written_size: Option<StableSize>,
}

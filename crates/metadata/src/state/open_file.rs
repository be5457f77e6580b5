//! The handles of one file, and the lease rules.

use epochfs_protocol::metadata::{Contents, InodeId, Lease, Lock, Notification, Timestamp};
use epochfs_types::{Epoch, RequestId, SessionId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Handle {
    pub id: RequestId,
    pub is_writer: bool,
    pub lease: Lease,
    /// The request that set `lease`.
    pub granted_by: RequestId,
}

impl Handle {
    pub fn is_uncached_writer(&self) -> bool {
        self.is_writer && self.lease == Lease::Uncached
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct QueuedLock {
    /// Requests with lower tickets are granted first.
    pub ticket: u64,
    pub request_id: RequestId,
    pub lock: Lock,
}

/// What one session has of one file. It exists while it has a handle.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holder {
    pub session_id: SessionId,
    pub handles: SmallVec<[Handle; 1]>,
    pub locks: Vec<Lock>,
    pub queued_locks: Vec<QueuedLock>,
}

impl Holder {
    pub fn has_range_lease(&self) -> bool {
        self.handles.iter().any(|handle| handle.lease == Lease::Range)
    }

    pub fn find_handle(&self, handle_id: RequestId) -> Option<&Handle> {
        self.handles.iter().find(|handle| handle.id == handle_id)
    }
}

/// A truncation that is not yet known to be durable on the storage servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Truncation {
    /// The file's contents afterwards.
    pub contents: Contents,
    pub size: u64,
    /// No write has reached or will reach this offset. `u64::MAX` if that is unknown.
    pub used_size: u64,
    /// Whether only the groups that store anything of the file are truncated, instead of all below `used_size`.
    #[serde(with = "epochfs_types::since_v2")]
    pub skips_empty_groups: bool,
    /// The old size, until the leader has determined `used_size` from it and from the other writers.
    #[serde(with = "epochfs_types::since_v2")]
    pub minimum_used_size: Option<u64>,
}

/// The state of an open file that belongs to no session. The repairs run in the order of their fields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileStatus {
    /// A write with an earlier timestamp does not set the modification time.
    pub minimum_write_timestamp: Timestamp,
    pub truncation: Option<Truncation>,
    /// Epoch of the eviction of an `Uncached` writer whose end offset is not committed yet.
    pub size_recovery: Option<Epoch>,
    /// Whether bytes may be stored after the committed size, by a lease holder that was evicted or has lost a write.
    pub needs_trim: bool,
    /// Whether `needs_trim` will be set when the last `Range` lease ends, and so all other writes are committed.
    pub has_deferred_trim: bool,
}

impl FileStatus {
    pub fn needs_repair(&self) -> bool {
        self.truncation.is_some() || self.size_recovery.is_some() || self.needs_trim
    }
}

/// What the lease rules need to know about all handles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub exclusive_session_id: Option<SessionId>,
    pub has_read_lease: bool,
    pub has_range_lease: bool,
    /// Whether a handle is for reading or `Uncached`, or a trim is deferred. Each rules out `Range` leases.
    pub has_unclaimed_access: bool,
    pub has_writer: bool,
    pub has_uncached_writer: bool,
    pub has_several_sessions: bool,
}

impl Summary {
    pub fn is_recalled(&self, lease: Lease) -> bool {
        match lease {
            Lease::Exclusive => self.exclusive_session_id.is_some() && self.has_several_sessions,
            Lease::Read => self.has_read_lease && self.has_uncached_writer,
            Lease::Range => self.has_range_lease && self.has_unclaimed_access,
            Lease::Uncached => false,
        }
    }

    /// Returns whether a session other than `session_id` is `Exclusive`.
    pub fn is_exclusive_elsewhere(&self, session_id: SessionId) -> bool {
        self.exclusive_session_id.is_some_and(|holder_id| holder_id != session_id)
    }
}

#[derive(Debug, Default)]
pub struct OpenFile {
    /// Ordered by session.
    pub holders: SmallVec<[Holder; 1]>,
    pub status: FileStatus,
    /// Derived from `holders` and `status`.
    pub summary: Summary,
}

impl OpenFile {
    /// Returns the index of the session's holder, or the index at which to insert it.
    pub fn search_holder(&self, session_id: SessionId) -> Result<usize, usize> {
        self.holders.binary_search_by_key(&session_id, |holder| holder.session_id)
    }

    pub fn find_holder(&self, session_id: SessionId) -> Option<&Holder> {
        Some(&self.holders[self.search_holder(session_id).ok()?])
    }

    pub fn iter_handles(&self) -> impl Iterator<Item = (SessionId, &Handle)> {
        self.holders.iter().flat_map(|holder| holder.handles.iter().map(|handle| (holder.session_id, handle)))
    }

    pub fn has_other_session(&self, session_id: SessionId) -> bool {
        self.holders.iter().any(|holder| holder.session_id != session_id)
    }

    pub fn update_summary(&mut self) {
        let mut summary = Summary { has_several_sessions: self.holders.len() > 1, ..Summary::default() };
        summary.has_unclaimed_access = self.status.has_deferred_trim;
        for (session_id, handle) in self.iter_handles() {
            summary.has_read_lease |= handle.lease == Lease::Read;
            summary.has_range_lease |= handle.lease == Lease::Range;
            summary.has_unclaimed_access |= handle.lease == Lease::Uncached || !handle.is_writer;
            summary.has_writer |= handle.is_writer;
            summary.has_uncached_writer |= handle.is_uncached_writer();
            if handle.lease == Lease::Exclusive {
                summary.exclusive_session_id = Some(session_id);
            }
        }
        self.summary = summary;
    }

    /// Returns the lease that a handle of `session_id` would get now.
    pub fn select_lease(&self, session_id: SessionId, is_writer: bool) -> Lease {
        match is_writer {
            _ if self.status.has_deferred_trim => Lease::Uncached,
            true if !self.has_other_session(session_id) => Lease::Exclusive,
            true if !self.summary.has_unclaimed_access => Lease::Range,
            false if self.summary.has_range_lease => Lease::Uncached,
            false if !self.summary.has_uncached_writer && !self.summary.is_exclusive_elsewhere(session_id) => {
                Lease::Read
            }
            _ => Lease::Uncached,
        }
    }

    /// Returns a recall for each handle that has `lease`.
    pub fn build_recalls(&self, inode_id: InodeId, lease: Lease) -> impl Iterator<Item = (SessionId, Notification)> {
        self.iter_handles().filter(move |(_, handle)| handle.lease == lease).map(move |(session_id, handle)| {
            (session_id, Notification::Recall { inode_id, handle_id: handle.id, granted_by: handle.granted_by })
        })
    }

    /// Returns a hint for each handle that can be upgraded.
    pub fn build_lease_hints(&self, inode_id: InodeId) -> impl Iterator<Item = (SessionId, Notification)> {
        let handles = self.iter_handles().filter(|(session_id, handle)| {
            handle.lease == Lease::Uncached && self.select_lease(*session_id, handle.is_writer) != Lease::Uncached
        });
        handles.map(move |(session_id, handle)| {
            (session_id, Notification::LeaseAvailable { inode_id, handle_id: handle.id })
        })
    }
}

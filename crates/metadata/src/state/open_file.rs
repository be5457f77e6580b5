//! The holders of one file, and the rules for the leases of handles, which opens get until the first demand,
//! or until readers and writers meet.

use std::collections::BTreeMap;

use epochfs_protocol::metadata::{Contents, Grant, InodeId, Lease, Lock, Notification, Timestamp};
use epochfs_types::{Epoch, RequestId, SessionId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::holder_index::{HolderIndex, Property};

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

    pub fn has_lease(&self) -> bool {
        self.lease != Lease::Suspended
    }
}

/// The lease of a session, for all of its handles of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionLease {
    Suspended,
    /// Like `Suspended`. Demands with lower tickets are granted first.
    Demanded {
        lease: Lease,
        ticket: u64,
        request_id: RequestId,
        is_shrink: bool,
    },
    Granted(Grant),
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
    /// `None` while only the handles have leases.
    #[serde(with = "epochfs_types::since_v4")]
    pub session_lease: Option<SessionLease>,
}

impl Holder {
    pub fn get_grant(&self) -> Option<Grant> {
        if let Some(SessionLease::Granted(grant)) = self.session_lease { Some(grant) } else { None }
    }

    pub fn has_writer(&self) -> bool {
        self.handles.iter().any(|handle| handle.is_writer)
    }

    /// Returns whether the session or one of its handles has `lease`.
    pub fn has_lease(&self, lease: Lease) -> bool {
        self.get_grant().is_some_and(|grant| grant.lease == lease)
            || self.handles.iter().any(|handle| handle.lease == lease)
    }

    /// Like [`Self::has_lease`], for a handle for writing.
    pub fn has_write_lease(&self, lease: Lease) -> bool {
        let is_granted = self.get_grant().is_some_and(|grant| grant.lease == lease);
        self.handles.iter().any(|handle| handle.is_writer && (is_granted || handle.lease == lease))
    }

    pub fn has_range_lease(&self) -> bool {
        self.has_lease(Lease::Range)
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

/// The state of a file whose changes cause recalls, and wake the requests that wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// The session that has an `Exclusive` lease and a handle for writing.
    pub exclusive_session_id: Option<SessionId>,
    pub has_read_lease: bool,
    pub has_range_lease: bool,
    /// Whether a handle with a lease is for reading or `Uncached`, or a trim is deferred. Each rules out `Range` leases.
    pub has_unclaimed_access: bool,
    pub has_writer: bool,
    pub has_uncached_writer: bool,
    pub has_several_sessions: bool,
    pub is_sharing_exceeded: bool,
    pub are_grants_recalled: bool,
    /// Whether handles have leases, although a session needs its own.
    pub are_handles_suspended: bool,
}

impl Summary {
    pub fn is_recalled(&self, lease: Lease) -> bool {
        match lease {
            Lease::Exclusive => self.exclusive_session_id.is_some() && self.has_several_sessions,
            Lease::Read => self.has_read_lease && self.has_uncached_writer,
            Lease::Range => self.has_range_lease && self.has_unclaimed_access,
            Lease::Uncached | Lease::Suspended => false,
        }
    }

    /// Returns whether a session other than `session_id` is `Exclusive`.
    pub fn is_exclusive_elsewhere(&self, session_id: SessionId) -> bool {
        self.exclusive_session_id.is_some_and(|holder_id| holder_id != session_id)
    }
}

#[derive(Debug, Default)]
pub struct OpenFile {
    /// Only the methods of this type change it.
    pub holders: BTreeMap<SessionId, Box<Holder>>,
    pub index: HolderIndex,
    pub status: FileStatus,
    /// Derived from `index` and `status`.
    pub summary: Summary,
    /// Whether the `link_count` of the inode is 0. Otherwise its last close need not read it.
    pub may_lack_name: bool,
}

impl OpenFile {
    pub fn find_holder(&self, session_id: SessionId) -> Option<&Holder> {
        self.holders.get(&session_id).map(Box::as_ref)
    }

    /// Changes the holder of `session_id`, which it creates if necessary.
    pub fn edit_holder(&mut self, session_id: SessionId, update: impl FnOnce(&mut Holder)) -> &Holder {
        let holder =
            self.holders.entry(session_id).or_insert_with(|| Box::new(Holder { session_id, ..Holder::default() }));
        self.index.remove_holder(holder);
        update(holder);
        self.index.insert_holder(holder);
        holder
    }

    pub fn remove_holder(&mut self, session_id: SessionId) -> Option<Box<Holder>> {
        self.holders.remove(&session_id).inspect(|holder| self.index.remove_holder(holder))
    }

    pub fn iter_handles(&self) -> impl Iterator<Item = (SessionId, &Handle)> {
        self.holders.values().flat_map(|holder| holder.handles.iter().map(|handle| (holder.session_id, handle)))
    }

    /// Returns whether nobody has the file open, and no repair can change its size or the bytes below that.
    pub fn is_size_final(&self) -> bool {
        self.holders.is_empty() && !self.status.needs_trim && self.status.size_recovery.is_none()
    }

    pub fn has_other_session(&self, session_id: SessionId) -> bool {
        self.holders.keys().any(|holder_id| *holder_id != session_id)
    }

    pub fn update_summary(&mut self) {
        let (index, has_deferred_trim) = (&self.index, self.status.has_deferred_trim);
        let is_sharing_exceeded = self.is_sharing_exceeded();
        self.summary = Summary {
            exclusive_session_id: index.exclusive_holder.and_then(|(id, is_writer)| is_writer.then_some(id)),
            has_read_lease: index.has_holder(Property::HasReadLease),
            has_range_lease: index.has_holder(Property::HasRangeLease),
            has_unclaimed_access: has_deferred_trim || index.has_holder(Property::HasUnclaimedHandle),
            has_writer: index.has_holder(Property::HasWriter),
            has_uncached_writer: index.has_holder(Property::IsUncachedWriter),
            has_several_sessions: self.holders.len() > 1,
            is_sharing_exceeded,
            are_grants_recalled: !index.granted_ids.is_empty()
                && (index.has_demands() || has_deferred_trim || is_sharing_exceeded),
            are_handles_suspended: index.has_holder(Property::HasHandleLease)
                && index.has_holder(Property::UsesSessionLease),
        };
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

    /// Returns whether a new handle of `session_id` would make the file's first `Uncached` writer, by its mode alone.
    pub fn would_end_caching(&self, session_id: SessionId, is_writer: bool) -> bool {
        self.select_lease(session_id, is_writer) == Lease::Uncached
            && !self.summary.has_uncached_writer
            && !self.status.has_deferred_trim
    }

    /// Returns the recalls that are outstanding now, and were not with `old_summary`.
    pub fn list_recalls(&self, inode_id: InodeId, old_summary: Summary) -> Vec<(SessionId, Notification)> {
        let (summary, mut recalls) = (self.summary, Vec::new());
        // While a lease is recalled, no lease of that type is granted, so each handle needs only one recall.
        for lease in [Lease::Exclusive, Lease::Read, Lease::Range] {
            if self.index.has_holder(Property::HasHandleLease)
                && !summary.are_handles_suspended
                && summary.is_recalled(lease)
                && !old_summary.is_recalled(lease)
            {
                let handles = self.iter_handles().filter(|(_, handle)| handle.lease == lease);
                recalls.extend(handles.map(|(session_id, handle)| {
                    (session_id, Notification::Recall { inode_id, handle_id: handle.id, granted_by: handle.granted_by })
                }));
            }
        }
        if summary.are_handles_suspended && !old_summary.are_handles_suspended {
            recalls.extend(self.build_suspensions(inode_id));
        }
        if summary.are_grants_recalled && !old_summary.are_grants_recalled {
            recalls.extend(self.build_grant_recalls(inode_id));
        }
        recalls
    }

    /// Returns a hint for each `Uncached` handle or session that can get a better lease, when the sharing has ended.
    pub fn build_lease_hints(&self, inode_id: InodeId) -> impl Iterator<Item = (SessionId, Notification)> {
        let handles = self.iter_handles().filter(|(session_id, handle)| {
            handle.lease == Lease::Uncached && self.select_lease(*session_id, handle.is_writer) != Lease::Uncached
        });
        let uncached_holders = self
            .holders
            .values()
            .filter(|holder| holder.get_grant().is_some_and(|grant| grant.lease == Lease::Uncached));
        handles.chain(uncached_holders.map(|holder| (holder.session_id, &holder.handles[0]))).map(
            move |(session_id, handle)| (session_id, Notification::LeaseAvailable { inode_id, handle_id: handle.id }),
        )
    }
}

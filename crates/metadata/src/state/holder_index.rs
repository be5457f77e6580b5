//! What the lease rules need to know about all holders of a file, so that no request has to examine each of them.

use std::collections::{BTreeMap, BTreeSet};

use epochfs_protocol::metadata::{Lease, LockKind, LockMode, Sharing};
use epochfs_types::SessionId;

use super::open_file::{Handle, Holder, SessionLease};

/// The leases that a demand can wait for.
const DEMANDED_LEASES: [Lease; 4] = [Lease::Uncached, Lease::Range, Lease::Read, Lease::Exclusive];

/// A property of a [`Holder`] that the index counts.
#[derive(Clone, Copy)]
pub enum Property {
    HasWriter,
    HasReadOnlyHandle,
    HasReadLease,
    HasRangeLease,
    IsUncachedWriter,
    /// One of its handles has a lease.
    HasHandleLease,
    /// Such a handle is read-only or `Uncached`.
    HasUnclaimedHandle,
    /// Its `session_lease` is set.
    UsesSessionLease,
    /// It has a grant with [`Sharing::None`], or an `Exclusive` handle.
    ExcludesOpens,
    /// It has a grant with [`Sharing::Writers`].
    ExcludesReadOnlyOpens,
    /// It has such a grant and a read-only handle.
    ExcludesOwnHandle,
}

const PROPERTY_COUNT: usize = Property::ExcludesOwnHandle as usize + 1;

/// Returns, in the order of [`Property`], whether `holder` has each.
fn list_properties(holder: &Holder) -> [bool; PROPERTY_COUNT] {
    let has_handle = |is_match: fn(&Handle) -> bool| holder.handles.iter().any(is_match);
    let sharing = holder.get_grant().map(|grant| grant.sharing);
    [
        holder.has_writer(),
        has_handle(|handle| !handle.is_writer),
        holder.has_lease(Lease::Read),
        holder.has_lease(Lease::Range),
        holder.has_write_lease(Lease::Uncached),
        has_handle(Handle::has_lease),
        has_handle(|handle| handle.has_lease() && (handle.lease == Lease::Uncached || !handle.is_writer)),
        holder.session_lease.is_some(),
        sharing == Some(Sharing::None) || has_handle(|handle| handle.lease == Lease::Exclusive),
        sharing == Some(Sharing::Writers),
        sharing == Some(Sharing::Writers) && has_handle(|handle| !handle.is_writer),
    ]
}

/// Derived from the holders of one file.
#[derive(Debug, Default)]
pub struct HolderIndex {
    counts: [u32; PROPERTY_COUNT],
    /// The session that has an `Exclusive` lease, and whether it has a handle for writing.
    pub exclusive_holder: Option<(SessionId, bool)>,
    /// The sessions that have a grant. All grants have the same lease.
    pub granted_ids: BTreeSet<SessionId>,
    /// The waiting demands, by their leases and tickets.
    demands: BTreeMap<(Lease, u64), SessionId>,
    pub size_watcher_ids: BTreeSet<SessionId>,
    pub lock_holder_ids: BTreeSet<SessionId>,
    pub exclusive_lock_holder_ids: BTreeSet<SessionId>,
}

impl HolderIndex {
    pub fn insert_holder(&mut self, holder: &Holder) {
        let session_id = holder.session_id;
        self.counts.iter_mut().zip(list_properties(holder)).for_each(|(count, is_set)| *count += u32::from(is_set));
        if holder.has_lease(Lease::Exclusive) {
            self.exclusive_holder = Some((session_id, holder.has_writer()));
        }
        match holder.session_lease {
            Some(SessionLease::Granted(_)) => _ = self.granted_ids.insert(session_id),
            Some(SessionLease::Demanded { lease, ticket, .. }) => _ = self.demands.insert((lease, ticket), session_id),
            Some(SessionLease::Suspended) | None => {}
        }
        if holder.locks.iter().any(|lock| lock.kind == LockKind::SizeWatch) {
            self.size_watcher_ids.insert(session_id);
        }
        if !holder.locks.is_empty() {
            self.lock_holder_ids.insert(session_id);
        }
        if holder.locks.iter().any(|lock| lock.mode == LockMode::Exclusive) {
            self.exclusive_lock_holder_ids.insert(session_id);
        }
    }

    /// `holder` has not changed since [`Self::insert_holder`].
    pub fn remove_holder(&mut self, holder: &Holder) {
        self.counts.iter_mut().zip(list_properties(holder)).for_each(|(count, is_set)| *count -= u32::from(is_set));
        self.exclusive_holder.take_if(|(session_id, _)| *session_id == holder.session_id);
        self.granted_ids.remove(&holder.session_id);
        if !holder.locks.is_empty() {
            for session_ids in
                [&mut self.size_watcher_ids, &mut self.lock_holder_ids, &mut self.exclusive_lock_holder_ids]
            {
                session_ids.remove(&holder.session_id);
            }
        }
        if let Some(SessionLease::Demanded { lease, ticket, .. }) = holder.session_lease {
            self.demands.remove(&(lease, ticket));
        }
    }

    /// Returns the number of holders that have `property`.
    pub fn count_holders(&self, property: Property) -> u32 {
        self.counts[property as usize]
    }

    pub fn has_holder(&self, property: Property) -> bool {
        self.count_holders(property) > 0
    }

    pub fn has_demands(&self) -> bool {
        !self.demands.is_empty()
    }

    /// Returns the ticket and the session of each demand for `lease`, in the order of their arrival.
    pub fn iter_demands(&self, lease: Lease) -> impl DoubleEndedIterator<Item = (u64, SessionId)> {
        self.demands.range((lease, 0)..=(lease, u64::MAX)).map(|((_, ticket), session_id)| (*ticket, *session_id))
    }

    /// Returns the lease of the oldest demand.
    pub fn find_first_demand(&self) -> Option<Lease> {
        let tickets = DEMANDED_LEASES.into_iter().filter_map(|lease| Some((self.iter_demands(lease).next()?.0, lease)));
        tickets.min().map(|(_, lease)| lease)
    }

    /// Returns the ticket and the lease of the newest demand.
    pub fn find_last_demand(&self) -> Option<(u64, Lease)> {
        DEMANDED_LEASES.into_iter().filter_map(|lease| Some((self.iter_demands(lease).next_back()?.0, lease))).max()
    }
}

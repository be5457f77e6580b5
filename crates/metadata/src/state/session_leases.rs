//! Leases that belong to a session and move on demand. See `journal/design/leases-on-demand.md`.
//!
//! Invariant: all grants of a file have the same lease, at most one is `Exclusive`, and none exists beside a lease of
//! a handle. Handles have leases only from opens before any session of the file has its own.

use epochfs_protocol::metadata::{
    DemandResult, Grant, InodeId, Lease, LeaseDemand, MetadataError, Notification, Sharing, SizeCommit,
};
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::{RequestId, SessionId};

use super::holder_index::Property;
use super::keys::RowKind;
use super::mutation::Caller;
use super::open_file::{Handle, Holder, OpenFile, SessionLease};
use super::{State, StateResult, Topic};

impl Holder {
    /// Ends the leases of the session and of all its handles.
    fn suspend_leases(&mut self) {
        self.handles.iter_mut().for_each(|handle| handle.lease = Lease::Suspended);
        self.session_lease = Some(SessionLease::Suspended);
    }
}

impl OpenFile {
    /// Returns the lease of the grants.
    fn get_granted_lease(&self) -> Option<Lease> {
        Some(self.find_holder(*self.index.granted_ids.first()?)?.get_grant()?.lease)
    }

    /// Returns the lease that the file will have once all demands so far are granted.
    fn get_last_lease(&self) -> Option<Lease> {
        let held_leases = [
            (self.index.exclusive_holder.is_some(), Lease::Exclusive),
            (self.index.has_holder(Property::HasRangeLease), Lease::Range),
            (self.index.has_holder(Property::IsUncachedWriter), Lease::Uncached),
        ];
        (self.index.find_last_demand().map(|(_, lease)| lease))
            .or_else(|| self.get_granted_lease())
            .or_else(|| held_leases.into_iter().find_map(|(is_held, lease)| is_held.then_some(lease)))
    }

    /// Returns the lease for a demand of `holder`, which has none now.
    ///
    /// Sessions that read and write a file at the same time end with `Uncached`, so that no lease moves back and forth.
    fn select_demanded_lease(&self, holder: &Holder, demand: LeaseDemand) -> Lease {
        use LeaseDemand::*;
        let writer_count = self.index.count_holders(Property::HasWriter);
        let has_other_writer = writer_count > u32::from(holder.has_writer());
        match (demand, self.get_last_lease()) {
            _ if holder.has_writer() && !self.has_other_session(holder.session_id) => Lease::Exclusive,
            (CachedRead, _) | (Read, None | Some(Lease::Read)) => Lease::Read,
            (Read, _) if writer_count == 0 => Lease::Read,
            (Read, _) | (Write | UnclaimedWrite, Some(Lease::Uncached)) => Lease::Uncached,
            (Write | Growth, _) if has_other_writer => Lease::Range,
            (UnclaimedWrite, Some(Lease::Range | Lease::Exclusive)) => Lease::Uncached,
            _ => Lease::Exclusive,
        }
    }

    /// Returns the state of a new holder, whose first handle is `handle_id`. It gets a lease only if no other session
    /// can be writing.
    pub(super) fn select_initial_lease(&self, handle_id: RequestId, is_writer: bool) -> SessionLease {
        let is_unwritten = !self.index.has_holder(Property::HasWriter)
            && !self.index.has_holder(Property::HasHandleLease)
            && !self.index.has_demands()
            && self.get_granted_lease().is_none_or(|lease| lease == Lease::Read);
        let (lease, sharing) = match is_writer {
            _ if self.status.has_deferred_trim => return SessionLease::Suspended,
            true if self.holders.is_empty() => (Lease::Exclusive, Sharing::None),
            false if is_unwritten => (Lease::Read, Sharing::Any),
            _ => return SessionLease::Suspended,
        };
        SessionLease::Granted(Grant { lease, sharing, granted_by: handle_id })
    }

    /// Returns the sharing of a new grant of `lease`.
    fn select_sharing(&self, lease: Lease) -> Sharing {
        match lease {
            Lease::Exclusive if self.holders.len() == 1 => Sharing::None,
            Lease::Exclusive | Lease::Range if !self.index.has_holder(Property::HasReadOnlyHandle) => Sharing::Writers,
            _ => Sharing::Any,
        }
    }

    /// Returns whether an open has exceeded the sharing of another session's lease.
    pub(super) fn is_sharing_exceeded(&self) -> bool {
        let [grant_count, reader_count, own_count] =
            [Property::ExcludesReadOnlyOpens, Property::HasReadOnlyHandle, Property::ExcludesOwnHandle]
                .map(|property| u64::from(self.index.count_holders(property)));
        (self.index.has_holder(Property::ExcludesOpens) && self.holders.len() > 1)
            || grant_count * reader_count > own_count
    }

    /// Returns whether an open of `session_id` must wait for the release of a lease whose sharing it exceeds.
    pub(super) fn is_open_excluded(&self, session_id: SessionId, is_writer: bool) -> bool {
        let is_exclusive_elsewhere = self.index.exclusive_holder.is_some_and(|(holder_id, _)| holder_id != session_id);
        let is_grant_elsewhere = || {
            let own_grant = self.find_holder(session_id).and_then(Holder::get_grant);
            let own_count = u32::from(own_grant.is_some_and(|grant| grant.sharing == Sharing::Writers));
            self.index.count_holders(Property::ExcludesReadOnlyOpens) > own_count
        };
        (self.index.has_holder(Property::ExcludesOpens) && is_exclusive_elsewhere)
            || (!is_writer && is_grant_elsewhere())
    }

    /// Returns the lease of the oldest demand, if it can be granted now.
    fn find_grantable_lease(&self) -> Option<Lease> {
        let lease = self.index.find_first_demand()?;
        let is_compatible = self.get_granted_lease().is_none_or(|granted_lease| {
            (granted_lease == lease && lease != Lease::Exclusive && !self.is_sharing_exceeded())
                || (granted_lease != Lease::Exclusive && !is_safeguard_enabled(Safeguard::LeaseRecall))
        });
        let is_blocked = self.index.has_holder(Property::HasHandleLease)
            || self.status.has_deferred_trim
            || self.status.needs_repair();
        (is_compatible && !is_blocked).then_some(lease)
    }

    /// Returns a recall for each grant.
    pub(super) fn build_grant_recalls(&self, inode_id: InodeId) -> impl Iterator<Item = (SessionId, Notification)> {
        self.index.granted_ids.iter().filter_map(move |session_id| {
            let granted_by = self.find_holder(*session_id)?.get_grant()?.granted_by;
            Some((*session_id, Notification::RecallLease { inode_id, granted_by }))
        })
    }

    /// Returns a recall of the whole session's lease for each handle that has a lease.
    pub(super) fn build_suspensions(&self, inode_id: InodeId) -> impl Iterator<Item = (SessionId, Notification)> {
        self.iter_handles().filter(|(_, handle)| handle.has_lease()).map(move |(session_id, handle)| {
            (session_id, Notification::RecallLease { inode_id, granted_by: handle.id })
        })
    }
}

impl State {
    pub(super) fn release_lease(
        &mut self,
        inode_id: InodeId,
        session_id: SessionId,
        commit: Option<SizeCommit>,
    ) -> StateResult<()> {
        self.get_holder(inode_id, session_id)?;
        self.commit_size(inode_id, session_id, commit)?;
        self.update_holder(inode_id, session_id, Holder::suspend_leases)
    }

    pub(super) fn demand_lease(
        &mut self,
        Caller { session_id, request_id }: Caller,
        inode_id: InodeId,
        demand: LeaseDemand,
    ) -> StateResult<DemandResult> {
        let holder = self.get_holder(inode_id, session_id)?;
        if holder.session_lease != Some(SessionLease::Suspended) || holder.handles.iter().any(Handle::has_lease) {
            self.update_holder(inode_id, session_id, Holder::suspend_leases)?;
        }
        let (file, current_contents) = (&self.open_files[&inode_id], self.get_inode(inode_id)?.get_data()?.contents);
        let (demand, is_shrink) = match demand {
            LeaseDemand::Shrink(contents) if contents != current_contents || file.status.truncation.is_some() => {
                (LeaseDemand::Growth, false)
            }
            demand => (demand, matches!(demand, LeaseDemand::Shrink(_))),
        };
        let lease = file.select_demanded_lease(self.get_holder(inode_id, session_id)?, demand);
        let ticket = file.index.find_last_demand().map_or(0, |(ticket, _)| ticket + 1);
        let session_lease = Some(SessionLease::Demanded { lease, ticket, request_id, is_shrink });
        self.update_holder(inode_id, session_id, |holder| holder.session_lease = session_lease)?;
        self.build_demand_result(inode_id, session_id, request_id)
    }

    /// Makes the waiting demands for a shrink, which another one has preceded, share a `Range` lease.
    pub(super) fn merge_shrink_demands(&mut self, inode_id: InodeId) {
        let file = self.open_files.get_mut(&inode_id).expect("the caller has checked that the file is open");
        for (ticket, session_id) in Vec::from_iter(file.index.iter_demands(Lease::Exclusive)) {
            if let Some(SessionLease::Demanded { request_id, is_shrink: true, .. }) =
                file.holders[&session_id].session_lease
            {
                let session_lease =
                    SessionLease::Demanded { lease: Lease::Range, ticket, request_id, is_shrink: false };
                let holder = file.edit_holder(session_id, |holder| holder.session_lease = Some(session_lease));
                self.rows.put(RowKind::Holder.get_key(inode_id.0, session_id.0), holder);
            }
        }
    }

    fn build_demand_result(
        &self,
        inode_id: InodeId,
        session_id: SessionId,
        demand_id: RequestId,
    ) -> StateResult<DemandResult> {
        let grant = self.get_holder(inode_id, session_id)?.get_grant().filter(|grant| grant.granted_by == demand_id);
        let attributes = self.get_committed_attributes(inode_id)?;
        Ok(DemandResult { demand_id, grant, attributes, minimum_epoch: self.header.minimum_epoch })
    }

    /// Returns whether the demand of `result` is still in the file's queue.
    pub fn is_demand_queued(&self, session_id: SessionId, result: &DemandResult) -> Result<bool, MetadataError> {
        self.check_session(session_id)?;
        let session_lease = self.get_holder(result.attributes.inode_id, session_id)?.session_lease;
        Ok(matches!(session_lease, Some(SessionLease::Demanded { request_id, .. }) if request_id == result.demand_id))
    }

    /// Returns the final form of `result`, or `None` while its demand or a repair of the file is waiting.
    pub fn complete_demand(&self, session_id: SessionId, result: &DemandResult) -> StateResult<Option<DemandResult>> {
        let inode_id = result.attributes.inode_id;
        if self.is_demand_queued(session_id, result)? || self.get_status(inode_id).needs_repair() {
            return Ok(None);
        }
        self.build_demand_result(inode_id, session_id, result.demand_id).map(Some)
    }

    /// Grants the oldest demand if it can, and with it all waiting demands that can share its lease. Returns whether it
    /// has granted any.
    pub(super) fn grant_demands(&mut self, inode_id: InodeId) -> bool {
        let file = self.open_files.get_mut(&inode_id).expect("the caller has checked that the file is open");
        let Some(lease) = file.find_grantable_lease() else { return false };
        record_coverage("lease: demand granted");
        let (sharing, max_count) = (file.select_sharing(lease), if lease == Lease::Exclusive { 1 } else { usize::MAX });
        let session_ids = Vec::from_iter(file.index.iter_demands(lease).take(max_count).map(|(_, id)| id));
        for &session_id in &session_ids {
            let holder = file.edit_holder(session_id, |holder| {
                if let Some(SessionLease::Demanded { request_id: granted_by, .. }) = holder.session_lease {
                    holder.session_lease = Some(SessionLease::Granted(Grant { lease, sharing, granted_by }));
                }
            });
            self.rows.put(RowKind::Holder.get_key(inode_id.0, session_id.0), holder);
        }
        session_ids.into_iter().for_each(|session_id| self.emit_change(Topic::Session(session_id)));
        true
    }
}

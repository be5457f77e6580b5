//! The state machine of a session's lease on one file. It has no clock and no I/O.
//!
//! Invariant: a grant that the queue has is the session's grant in the service. The reverse need not hold, because the
//! queue answers each recall that can concern a grant which it has ignored.

use std::collections::{BTreeSet, VecDeque};

use epochfs_protocol::metadata::{Grant, Lease, LeaseDemand};
use epochfs_types::RequestId;

/// A call that waits for a lease.
pub(super) trait Waiter {
    fn is_cancelled(&self) -> bool;
}

pub(super) enum LeaseEvent<W> {
    /// The lease does not satisfy the demand of a call, or its guards are being recalled.
    CallQueued(LeaseDemand, W),
    /// The reply to an open says that leases belong to sessions, and can have a grant.
    Opened(Option<Grant>),
    /// The service has recalled the lease that this request has granted. The request has finished.
    Recalled(RequestId),
    /// The client has stopped using its lease, and has saved its writes.
    Suspended,
    /// The client sends a `ReleaseLease` or `DemandLease`, which ends every earlier grant.
    RequestStarted,
    /// That request is a `DemandLease`.
    Demanded(LeaseDemand),
    /// That request has its reply. `next_request_id` is the lowest ID that no request has yet.
    RequestFinished { grant: Option<Grant>, next_request_id: RequestId },
    /// The client is closing its last handle.
    Closed,
}

/// The next step of the task that sends the requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LeaseAction {
    /// Stop using the lease, and tell the service if it waits for that or must get a commit.
    Suspend,
    Demand(LeaseDemand),
}

pub(super) struct LeaseQueue<W> {
    /// Whether the lease belongs to the session. Otherwise it is the strongest among those of the handles.
    uses_session_lease: bool,
    grant: Option<Grant>,
    /// The lease of the previous grant.
    previous_lease: Option<Lease>,
    /// Whether the last demand was `UnclaimedWrite`.
    has_needed_unclaimed_write: bool,
    waiters: VecDeque<(LeaseDemand, W)>,
    recalled_ids: BTreeSet<RequestId>,
    /// Whether a request is in flight, and whether its grant would still be valid.
    running_request: Option<bool>,
    /// An open with a lower ID can precede a request that has ended its grant.
    min_open_id: RequestId,
}

impl<W> Default for LeaseQueue<W> {
    fn default() -> Self {
        let (grant, previous_lease, waiters, recalled_ids, running_request) = Default::default();
        let min_open_id = RequestId(0);
        Self {
            uses_session_lease: false,
            has_needed_unclaimed_write: false,
            grant,
            previous_lease,
            waiters,
            recalled_ids,
            running_request,
            min_open_id,
        }
    }
}

impl<W: Waiter> LeaseQueue<W> {
    pub fn apply_event(&mut self, event: LeaseEvent<W>) {
        match event {
            LeaseEvent::CallQueued(demand, waiter) => self.waiters.push_back((demand, waiter)),
            LeaseEvent::Opened(grant) => {
                self.uses_session_lease = true;
                let is_current = |grant: &Grant| self.running_request.is_none() && grant.granted_by >= self.min_open_id;
                self.grant = self.grant.or(grant.filter(is_current));
            }
            LeaseEvent::Recalled(granted_by) => _ = self.recalled_ids.insert(granted_by),
            LeaseEvent::Suspended => {
                self.uses_session_lease = true;
                self.previous_lease = self.grant.take().map(|grant| grant.lease).or(self.previous_lease);
            }
            LeaseEvent::RequestStarted => {
                assert!(self.grant.is_none() && self.running_request.is_none(), "the lease is in use");
                self.running_request = Some(true);
                self.recalled_ids.clear();
            }
            LeaseEvent::Demanded(demand) => self.has_needed_unclaimed_write = demand == LeaseDemand::UnclaimedWrite,
            LeaseEvent::RequestFinished { grant, next_request_id } => {
                let is_valid = self.running_request.take() == Some(true);
                (self.grant, self.min_open_id) = (grant.filter(|_| is_valid), next_request_id);
            }
            LeaseEvent::Closed => {
                (self.grant, self.previous_lease) = (None, None);
                self.running_request = self.running_request.map(|_| false);
            }
        }
        if let Some(grant) = self.grant {
            self.recalled_ids.retain(|granted_by| *granted_by == grant.granted_by);
        }
    }

    pub fn uses_session_lease(&self) -> bool {
        self.uses_session_lease
    }

    pub fn get_grant(&self) -> Option<Grant> {
        self.grant
    }

    pub fn is_recalled(&self) -> bool {
        !self.recalled_ids.is_empty()
    }

    /// Removes the waiters whose demands `is_match` accepts.
    pub fn take_waiters(&mut self, is_match: impl Fn(LeaseDemand) -> bool) -> Vec<W> {
        let (taken, remaining) =
            std::mem::take(&mut self.waiters).into_iter().partition(|(demand, _)| is_match(*demand));
        self.waiters = remaining;
        Vec::from_iter(VecDeque::into_iter(taken).map(|(_, waiter)| waiter))
    }

    /// Returns the next step while reads and writes use `lease`, or `None` if the queue waits for an event.
    pub fn select_action(&self, lease: Lease) -> Option<LeaseAction> {
        let unsatisfied =
            self.waiters.iter().find(|(demand, waiter)| !lease.satisfies(*demand) && !waiter.is_cancelled());
        match unsatisfied.map(|(demand, _)| *demand) {
            _ if self.is_recalled() => Some(LeaseAction::Suspend),
            None => None,
            Some(_) if lease != Lease::Suspended || !self.uses_session_lease => Some(LeaseAction::Suspend),
            // A client that reads between its writes would otherwise alternate between `Read` and `Range`.
            Some(LeaseDemand::Read) if self.previous_lease == Some(Lease::Range) => {
                Some(LeaseAction::Demand(LeaseDemand::UnclaimedWrite))
            }
            // Two such clients would otherwise take turns at `Range` and `Exclusive`.
            Some(LeaseDemand::Write)
                if self.previous_lease == Some(Lease::Exclusive) && self.has_needed_unclaimed_write =>
            {
                Some(LeaseAction::Demand(LeaseDemand::UnclaimedWrite))
            }
            Some(demand) => Some(LeaseAction::Demand(demand)),
        }
    }
}

#[cfg(test)]
mod tests {
    use epochfs_protocol::metadata::Sharing;

    use super::*;

    impl Waiter for bool {
        fn is_cancelled(&self) -> bool {
            *self
        }
    }

    fn build_grant(lease: Lease, request_id: u64) -> Option<Grant> {
        Some(Grant { lease, sharing: Sharing::Any, granted_by: RequestId(request_id) })
    }

    fn build_reply(lease: Lease, request_id: u64) -> LeaseEvent<bool> {
        LeaseEvent::RequestFinished {
            grant: build_grant(lease, request_id),
            next_request_id: RequestId(request_id + 1),
        }
    }

    fn build_queue(events: impl IntoIterator<Item = LeaseEvent<bool>>) -> LeaseQueue<bool> {
        let mut queue = LeaseQueue::default();
        [LeaseEvent::Opened(None)].into_iter().chain(events).for_each(|event| queue.apply_event(event));
        queue
    }

    #[test]
    fn grant_of_an_open_is_ignored_if_a_request_can_have_ended_it() {
        let build_open = |request_id| LeaseEvent::Opened(build_grant(Lease::Exclusive, request_id));
        let mut queue = build_queue([LeaseEvent::RequestStarted, build_open(1)]);
        assert_eq!(queue.get_grant(), None);
        queue.apply_event(LeaseEvent::RequestFinished { grant: None, next_request_id: RequestId(5) });
        queue.apply_event(build_open(4));
        assert_eq!(queue.get_grant(), None);
        queue.apply_event(LeaseEvent::Recalled(RequestId(4)));
        assert_eq!(queue.select_action(Lease::Suspended), Some(LeaseAction::Suspend));
        queue.apply_event(build_open(5));
        assert_eq!((queue.get_grant(), queue.is_recalled()), (build_grant(Lease::Exclusive, 5), false));
    }

    #[test]
    fn grant_of_a_demand_is_ignored_after_the_last_close() {
        let events =
            [LeaseEvent::RequestStarted, LeaseEvent::Closed, LeaseEvent::Opened(None), build_reply(Lease::Read, 3)];
        assert_eq!(build_queue(events).get_grant(), None);
    }

    #[test]
    fn only_the_recall_of_the_current_grant_suspends_it() {
        let mut queue =
            build_queue([LeaseEvent::RequestStarted, LeaseEvent::Recalled(RequestId(1)), build_reply(Lease::Read, 3)]);
        assert_eq!(queue.select_action(Lease::Read), None);
        queue.apply_event(LeaseEvent::Recalled(RequestId(3)));
        assert_eq!(queue.select_action(Lease::Read), Some(LeaseAction::Suspend));
    }

    #[test]
    fn oldest_call_that_still_waits_selects_the_demand() {
        let calls = [(LeaseDemand::Exclusive, true), (LeaseDemand::Read, false), (LeaseDemand::Write, false)];
        let mut queue = build_queue(calls.map(|(demand, is_cancelled)| LeaseEvent::CallQueued(demand, is_cancelled)));
        assert_eq!(queue.select_action(Lease::Suspended), Some(LeaseAction::Demand(LeaseDemand::Read)));
        assert_eq!(queue.take_waiters(|demand| Lease::Read.satisfies(demand)), [false]);
        assert_eq!(queue.select_action(Lease::Read), Some(LeaseAction::Suspend));
        assert_eq!(queue.select_action(Lease::Uncached), None);
    }
}

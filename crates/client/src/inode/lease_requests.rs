//! Runs the actions of a file's [`LeaseQueue`](super::lease_queue::LeaseQueue): releases and demands, one at a time.

use std::sync::{Arc, Weak};
use std::time::Duration;

use epochfs_protocol::metadata::{DemandResult, Grant, Lease, LeaseDemand, MetadataError, Operation, Outcome, Sharing};
use epochfs_runtime::{record_coverage, spawn};
use epochfs_types::RequestId;
use tokio::time::Instant;

use super::lease::adopt_lease_epoch;
use super::lease_queue::{LeaseAction, LeaseEvent};
use super::{Inode, State};
use crate::Error;

/// A demanded lease keeps its guards for as long as its grant took, within these limits. Otherwise clients that contend
/// for a file could spend all their time on handovers.
const MIN_HOLD_TIME: Duration = Duration::from_millis(10);
const MAX_HOLD_TIME: Duration = Duration::from_millis(100);

/// An `Exclusive` lease of a shared file is released after this time without use, and at most twice that. A client that is
/// paused afterwards then delays no other.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

impl Inode {
    /// Answers a recall of the lease that `granted_by` has granted. That request has finished.
    pub fn recall_lease(self: &Arc<Self>, granted_by: RequestId) {
        let state = &mut *self.state.lock();
        state.lease_queue.apply_event(LeaseEvent::Recalled(granted_by));
        self.start_lease_requests(state);
    }

    /// Replaces an `Uncached` lease with the best one that the service has now.
    pub(super) async fn renew_uncached_lease(self: &Arc<Self>) -> Result<(), Error> {
        let demand = {
            let _request_guard = self.lease_request_mutex.lock().await;
            if self.get_lease() != Lease::Uncached {
                return Ok(());
            }
            self.suspend_lease().await?;
            if self.state.lock().has_writable_handle() { LeaseDemand::Write } else { LeaseDemand::Read }
        };
        record_coverage("lease: upgrade requested");
        self.hold_lease(demand).await.map(drop)
    }

    /// Starts the task that runs the queue's actions, if it has any.
    pub(super) fn start_lease_requests(self: &Arc<Self>, state: &mut State) {
        if state.lease_queue.select_action(state.lease).is_some() && !std::mem::replace(&mut state.has_lease_task, true)
        {
            spawn(self.clone().run_lease_requests());
        }
    }

    async fn run_lease_requests(self: Arc<Self>) {
        loop {
            let _request_guard = self.lease_request_mutex.lock().await;
            let result = match self.begin_lease_action() {
                None => return,
                Some(LeaseAction::Suspend) => Box::pin(self.suspend_lease()).await,
                Some(LeaseAction::Demand(demand)) => Box::pin(self.send_demand(demand)).await,
            };
            if let Err(error) = result {
                self.state.lock().fail_waiters(&error);
            }
        }
    }

    fn begin_lease_action(&self) -> Option<LeaseAction> {
        let state = &mut *self.state.lock();
        if state.handles.is_empty() {
            state.fail_waiters(&MetadataError::BadHandle.into());
        }
        let action = state.lease_queue.select_action(state.lease);
        state.has_lease_task = action.is_some();
        if let Some(LeaseAction::Demand(demand)) = action {
            state.lease_queue.apply_event(LeaseEvent::RequestStarted);
            state.lease_queue.apply_event(LeaseEvent::Demanded(demand));
        }
        action
    }

    /// Makes the lease belong to the session, after an open whose handle has none.
    pub(super) async fn adopt_session_lease(self: &Arc<Self>, grant: Option<Grant>) -> Result<(), Error> {
        let try_adopt = || {
            let state = &mut *self.state.lock();
            let is_possible = state.lease_queue.uses_session_lease() || !state.has_handle_lease();
            if is_possible {
                state.lease_queue.apply_event(LeaseEvent::Opened(grant));
                self.adopt_grant(state);
            }
            is_possible
        };
        if !try_adopt() {
            record_coverage("lease: handles suspended by an open");
            let _request_guard = self.lease_request_mutex.lock().await;
            if !try_adopt() {
                self.suspend_lease().await?;
            }
        }
        Ok(())
    }

    /// Starts to use a new grant. It needs no lease lock, because nothing reads or writes while it is `Suspended`.
    fn adopt_grant(self: &Arc<Self>, state: &mut State) {
        if state.lease == Lease::Suspended {
            self.adopt_lease(state);
        }
        self.serve_waiters(state);
    }

    /// Stops using the lease, and releases it unless a demand can do that. `lease_request_mutex` must be held.
    async fn suspend_lease(self: &Arc<Self>) -> Result<(), Error> {
        self.wait_for_turn_end().await;
        let hold_deadline = self.state.lock().hold_deadline.take();
        if let Some(deadline) = hold_deadline {
            tokio::time::timeout_at(deadline, self.guards.closed()).await.ok();
        }
        let _recall = self.recall_guards().await;
        let _lease_guard = self.lease_lock.write().await;
        // It can trim the file, which needs the lease.
        let save_result = self.save_or_discard_writes().await;
        let (needs_size_watch, needs_release) = {
            let state = &mut *self.state.lock();
            let needs_size_watch = state.is_unshared && state.invalidation.size_watch.is_requested;
            state.lease_queue.apply_event(LeaseEvent::Suspended);
            let needs_release = state.lease_queue.is_recalled() || !state.size.is_committed(state.size.get_cursor());
            if needs_release {
                state.lease_queue.apply_event(LeaseEvent::RequestStarted);
            }
            self.adopt_lease(state);
            (needs_size_watch, needs_release)
        };
        let result = async {
            save_result?;
            if needs_size_watch {
                self.register_size_watch().await?;
            }
            if needs_release {
                record_coverage("lease: released");
                self.save_and_commit(|commit| Operation::ReleaseLease { inode_id: self.id, commit }).await?;
            }
            Ok(())
        };
        let result = result.await;
        if needs_release {
            self.finish_lease_request(None);
        }
        ignore_closed_file(result)
    }

    async fn send_demand(self: &Arc<Self>, demand: LeaseDemand) -> Result<(), Error> {
        let start_time = Instant::now();
        match self.session.send_mutation(Operation::DemandLease { inode_id: self.id, demand }).await {
            // A recall of the grant waits for the guard of the request, so the waiters get the lease first.
            Ok((Outcome::Demanded(DemandResult { grant, attributes, minimum_epoch, .. }), _request_guard)) => {
                adopt_lease_epoch(&self.session, minimum_epoch).await;
                grant.inspect(|grant| self.record_granted_version(grant.lease, grant.granted_by, attributes));
                self.session.merge_attributes(attributes);
                let hold_deadline = Instant::now() + start_time.elapsed().clamp(MIN_HOLD_TIME, MAX_HOLD_TIME);
                {
                    let state = &mut *self.state.lock();
                    state.hold_deadline = Some(hold_deadline);
                    state.write_turns.record_grant(grant, demand, state.size.get_cursor(), Instant::now());
                    state.invalidation.was_shared |= grant.is_none_or(|grant| grant.sharing != Sharing::None);
                }
                self.finish_lease_request(grant);
                if let LeaseDemand::Shrink(_) = demand {
                    // The grant can be a `Range` lease, under which these calls check the size again.
                    self.pass_guards(&mut self.state.lock(), |demand| matches!(demand, LeaseDemand::Shrink(_)));
                }
                if let Some(grant) =
                    grant.filter(|grant| grant.lease == Lease::Exclusive && grant.sharing != Sharing::None)
                {
                    spawn(Self::release_idle_lease(Arc::downgrade(self), grant));
                }
                Ok(())
            }
            result => {
                self.finish_lease_request(None);
                ignore_closed_file(result.and_then(|(outcome, _)| Err(Error::from_unexpected_reply(outcome))))
            }
        }
    }

    async fn release_idle_lease(inode: Weak<Self>, grant: Grant) {
        loop {
            tokio::time::sleep(IDLE_TIMEOUT).await;
            let Some(inode) = inode.upgrade().filter(|inode| inode.state.lock().lease_queue.get_grant() == Some(grant))
            else {
                return;
            };
            let was_used = std::mem::take(&mut inode.state.lock().was_lease_used);
            if !was_used && inode.guards.is_closed() && inode.lease_lock.try_write().is_ok() {
                record_coverage("lease: released when idle");
                return inode.recall_lease(grant.granted_by);
            }
        }
    }

    fn finish_lease_request(self: &Arc<Self>, grant: Option<Grant>) {
        // The queue must outlive the opens whose grants it has to ignore.
        self.session.retain_inode(self.clone());
        let state = &mut *self.state.lock();
        let next_request_id = self.session.get_next_request_id();
        state.lease_queue.apply_event(LeaseEvent::RequestFinished { grant, next_request_id });
        self.adopt_grant(state);
    }
}

/// The session's last close of a file ends its lease and its demand.
pub(super) fn ignore_closed_file(result: Result<(), Error>) -> Result<(), Error> {
    if result == Err(MetadataError::BadHandle.into()) { Ok(()) } else { result }
}

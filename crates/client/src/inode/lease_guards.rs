//! How calls get the lease that they need, and how it is kept until they have used it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::metadata::{Lease, LeaseDemand, LockMode, MetadataError};
use epochfs_runtime::{Backoff, Safeguard, is_safeguard_enabled, spawn};
use epochfs_types::BLOCK_SIZE_BYTES;
use epochfs_types::FeatureVersion;
use tokio::sync::{RwLockReadGuard, RwLockWriteGuard, oneshot};
use tokio::time::Instant;

use super::lease_queue::{LeaseEvent, Waiter};
use super::{Inode, State};
use crate::call_token::run_until_withdrawn;
use crate::lease_guard::GuardedLock;
use crate::{Error, LeaseGuard};

/// Before feature version 4, a call that needs a better lease asks for it at these intervals.
const INITIAL_UPGRADE_INTERVAL: Duration = Duration::from_millis(10);
const MAX_UPGRADE_INTERVAL: Duration = Duration::from_secs(1);

pub(super) type GuardSender = oneshot::Sender<Result<LeaseGuard, Error>>;

impl Waiter for GuardSender {
    fn is_cancelled(&self) -> bool {
        self.is_closed()
    }
}

/// While it exists, the file has no [`LeaseGuard`].
pub(super) struct GuardRecall<'a> {
    inode: &'a Arc<Inode>,
}

impl Drop for GuardRecall<'_> {
    fn drop(&mut self) {
        let state = &mut *self.inode.state.lock();
        state.guard_recall_count -= 1;
        self.inode.guards.send_replace(state.guard_recall_count > 0);
        self.inode.serve_waiters(state);
    }
}

impl State {
    /// Returns whether the lease satisfies `demand`, and records its use.
    fn try_use_lease(&mut self, demand: LeaseDemand) -> bool {
        self.was_lease_used = true;
        if self.lease == Lease::Uncached && matches!(demand, LeaseDemand::Read | LeaseDemand::UnclaimedWrite) {
            self.range_recovery.record_unclaimed_access(Instant::now());
        }
        self.lease.satisfies(demand)
    }

    fn has_unused_range_handle(&self) -> bool {
        self.lease == Lease::Range && !self.lease_queue.uses_session_lease() && !self.size.has_written()
    }

    pub(super) fn fail_waiters(&mut self, error: &Error) {
        for sender in self.lease_queue.take_waiters(|_| true) {
            // The call may have been cancelled.
            let _ = sender.send(Err(error.clone()));
        }
    }
}

impl Inode {
    /// Returns whether the service moves leases on demand.
    pub fn has_lease_demands(&self) -> bool {
        self.uses_session_lease() || *self.session.feature_version.lock() >= FeatureVersion::V4
    }

    pub fn has_guards(&self) -> bool {
        self.guards.receiver_count() > 0
    }

    pub(super) fn uses_session_lease(&self) -> bool {
        self.state.lock().lease_queue.uses_session_lease()
    }

    fn build_guard(&self, state: &State) -> LeaseGuard {
        LeaseGuard::new(state.lease, self.session.clone(), self.guards.subscribe())
    }

    /// Returns a guard if the lease satisfies `demand`, and no recall has started.
    pub fn try_hold_lease(&self, demand: LeaseDemand) -> Option<LeaseGuard> {
        let mut state = self.state.lock();
        (state.guard_recall_count == 0 && state.try_use_lease(demand)).then(|| self.build_guard(&state))
    }

    /// Gives a guard to each waiter that can have one, and requests a lease for the others.
    pub(super) fn serve_waiters(self: &Arc<Self>, state: &mut State) {
        let lease = state.lease;
        self.pass_guards(state, |demand| lease.satisfies(demand));
        self.start_lease_requests(state);
    }

    /// Gives a guard to each waiter whose demand `is_match` accepts, unless the guards are being recalled.
    pub(super) fn pass_guards(&self, state: &mut State, is_match: impl Fn(LeaseDemand) -> bool) {
        if state.guard_recall_count == 0 {
            for sender in state.lease_queue.take_waiters(is_match) {
                // The call may have been cancelled.
                let _ = sender.send(Ok(self.build_guard(state)));
            }
        }
    }

    /// Signals the guards, and waits until all are dropped. The lease lock must not be held.
    pub(super) async fn recall_guards(self: &Arc<Self>) -> GuardRecall<'_> {
        {
            let state = &mut *self.state.lock();
            state.guard_recall_count += 1;
            self.guards.send_replace(true);
        }
        let recall = GuardRecall { inode: self };
        if is_safeguard_enabled(Safeguard::LeaseGuardWait) {
            // An ended session has no lease to keep.
            self.session.run_until_ended(self.guards.closed()).await.ok();
        }
        recall
    }

    /// Waits for a lease that satisfies `demand`. It is cancel-safe. The lease lock must not be held.
    pub async fn hold_lease(self: &Arc<Self>, mut demand: LeaseDemand) -> Result<LeaseGuard, Error> {
        // Many programs open their input for writing too. A client that does write then makes the file `Uncached`.
        let is_worth_caching = || self.has_lease_demands() && self.get_latest_size() > BLOCK_SIZE_BYTES;
        if demand == LeaseDemand::Read && is_worth_caching() && self.state.lock().has_unused_range_handle() {
            demand = LeaseDemand::CachedRead;
        }
        let mut backoff = Backoff::new(INITIAL_UPGRADE_INTERVAL, MAX_UPGRADE_INTERVAL);
        loop {
            self.session.check_active()?;
            if let Some(guard) = self.try_hold_lease(demand) {
                return Ok(guard);
            }
            let is_possible_without_demand =
                matches!(demand, LeaseDemand::Read | LeaseDemand::Write | LeaseDemand::UnclaimedWrite);
            if self.uses_session_lease() || (self.has_lease_demands() && !is_possible_without_demand) {
                let (sender, receiver) = oneshot::channel();
                {
                    let state = &mut *self.state.lock();
                    state.lease_queue.apply_event(LeaseEvent::CallQueued(demand, sender));
                    self.serve_waiters(state);
                }
                let receiver = self.session.run_until_ended(receiver);
                return run_until_withdrawn(receiver).await??.unwrap_or(Err(Error::SessionEnded));
            }
            if self.state.lock().handles.is_empty() {
                return Err(MetadataError::BadHandle.into());
            } else if self.get_lease() == Lease::Range && demand != LeaseDemand::Write {
                self.end_range_lease().await?;
                continue;
            } else if !is_possible_without_demand {
                self.upgrade_handle_leases().await?;
            }
            if self.try_hold_lease(demand).is_none() {
                run_until_withdrawn(backoff.wait_for_retry()).await?;
            }
        }
    }

    /// Holds the lease lock shared, under a lease that satisfies `demand`.
    pub(super) async fn lock_lease_shared(
        self: &Arc<Self>,
        demand: LeaseDemand,
    ) -> Result<RwLockReadGuard<'_, ()>, Error> {
        self.lock_lease(demand, || self.lease_lock.read()).await
    }

    /// Holds the lease lock exclusively, under a lease that satisfies `demand`.
    pub(super) async fn lock_lease_exclusively(
        self: &Arc<Self>,
        demand: LeaseDemand,
    ) -> Result<RwLockWriteGuard<'_, ()>, Error> {
        self.lock_lease(demand, || self.lease_lock.write()).await
    }

    async fn lock_lease<F: Future>(
        self: &Arc<Self>,
        demand: LeaseDemand,
        acquire_lock: impl Fn() -> F,
    ) -> Result<F::Output, Error> {
        let mut _guard = None;
        loop {
            let lease_guard = acquire_lock().await;
            let (is_satisfied, grant) = {
                let state = &mut *self.state.lock();
                (state.try_use_lease(demand), state.lease_queue.get_grant())
            };
            if is_satisfied {
                if demand != LeaseDemand::Read && grant.is_some_and(|grant| grant.lease == Lease::Uncached) {
                    self.request_turn_if_due();
                }
                return Ok(lease_guard);
            }
            drop((lease_guard, _guard.take()));
            _guard = Some(Box::pin(self.hold_lease(demand)).await?);
        }
    }

    /// Returns a guard during which no other client reads or writes `range`, which lies within one stripe.
    pub async fn hold_range(self: &Arc<Self>, range: Range<u64>, may_claim: bool) -> Result<LeaseGuard, Error> {
        // A lock on the servers ends with a change of their group, so it serves only where leases cannot move.
        let unclaimed_demand =
            if self.has_lease_demands() { LeaseDemand::Exclusive } else { LeaseDemand::UnclaimedWrite };
        let mut demand = if may_claim { LeaseDemand::Write } else { unclaimed_demand };
        loop {
            let guard = self.hold_lease(demand).await?;
            match guard.get_lease() {
                Lease::Exclusive => return Ok(guard),
                Lease::Range if self.state.lock().claims.contains_range(&range) => return Ok(guard),
                Lease::Range => {
                    drop(guard);
                    if !Box::pin(self.claim_range(range.clone(), Vec::new())).await? {
                        demand = unclaimed_demand;
                    }
                }
                _ if self.has_lease_demands() => demand = LeaseDemand::Exclusive,
                _ if self.has_range_locks() => {
                    return Ok(guard.add_lock(GuardedLock::Range(self.lock_piece(self.get_layout(), range).await?)));
                }
                _ => return Ok(guard),
            }
        }
    }

    /// Returns a guard during which no other client appends.
    pub async fn hold_end_of_file(self: &Arc<Self>) -> Result<LeaseGuard, Error> {
        if self.has_lease_demands() {
            return self.hold_lease(LeaseDemand::Exclusive).await;
        } else if let Some(guard) = self.try_hold_lease(LeaseDemand::Exclusive) {
            return Ok(guard);
        }
        let (inode, (sender, receiver)) = (self.clone(), oneshot::channel());
        spawn(async move {
            let (release_sender, release) = oneshot::channel();
            // A resize that shares the lock must not keep this call from converting it.
            let append_guard = inode.append_mutex.lock().await;
            let hold_lock = async {
                drop(append_guard);
                // The caller may have been cancelled.
                let _ = sender.send(GuardedLock::Append { _release: release_sender });
                release.await.ok();
                Ok(())
            };
            inode.run_with_append_lock(LockMode::Exclusive, hold_lock).await
        });
        let lock = run_until_withdrawn(receiver).await?.map_err(|_| Error::SessionEnded)?;
        Ok(self.hold_lease(LeaseDemand::UnclaimedWrite).await?.add_lock(lock))
    }
}

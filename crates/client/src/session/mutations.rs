//! Sends mutations: their slots, their deadlines and their withdrawal.

use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use epochfs_protocol::metadata::{
    Access, InodeId, LeaderTime, LockStatus, MetadataError, Mutate, MutateBatch, MutateBefore, Operation, Outcome,
};
use epochfs_runtime::{expect_more_events, get_boot_time, record_coverage};
use epochfs_types::{FeatureVersion, RequestId};

use super::mutation_batches::{BatchItem, BatchLimits, is_batchable};
use super::round_trips::PROPOSAL_TIMEOUT;
use super::slot_permits::FilePermit;
use super::{RequestGuard, Session};
use crate::Error;
use crate::call_token::{CallToken, end_request, find_current_token, run_until_withdrawn};

/// No lock request has this ID, so the operation has no effect. No change has its outcome.
const EMPTY_OPERATION: Operation = Operation::CancelLock { inode_id: InodeId::ROOT, lock_request_id: RequestId(0) };

/// A time of the leader, and the `CLOCK_BOOTTIME` at which this client received it.
#[derive(Clone, Copy)]
pub(super) struct LeaderClock {
    leader_time: LeaderTime,
    received_at: Duration,
}

impl LeaderClock {
    pub fn new(leader_time: LeaderTime) -> Self {
        Self { leader_time, received_at: get_boot_time() }
    }

    /// Returns a time that the leader reaches before this client's clock reaches `local_time`.
    fn convert_time(self, local_time: Duration) -> LeaderTime {
        // The margin allows for a leader's clock that runs up to 1% slower than this one.
        let elapsed_time = local_time.saturating_sub(self.received_at);
        LeaderTime { boot_time: self.leader_time.boot_time + elapsed_time - elapsed_time / 100, ..self.leader_time }
    }
}

/// An attempt of a change that has not been sent.
pub(super) struct ChangeAttempt {
    token: Option<CallToken>,
    /// It doubles each time that the leader has needed longer for this change.
    min_timeout: Duration,
}

/// Returns whether `operation` makes a change that an application has asked for, and that a later call can replace.
fn is_withdrawable(operation: &Operation) -> bool {
    use Operation::*;
    matches!(
        operation,
        Create { .. }
            | CreateReserved { .. }
            | OpenEntry { create: Some(_), .. }
            | OpenEntry { access: Access::Truncate, .. }
            | Open { access: Access::Truncate, .. }
            | Resize { .. }
            | Allocate(_)
            | SetAttributes { .. }
            | Link { .. }
            | Unlink(..)
            | RemoveDirectory(..)
            | RemoveTree { .. }
            | SetPolicy { .. }
            | SetImmutable { .. }
            | SetPurgeRule { .. }
            | PurgeFiles(_)
            | SetQuota { .. }
            | CommitCheckpoint { .. }
            | Rename { .. }
            | SetExtendedAttribute { .. }
            | RemoveExtendedAttribute { .. }
    )
}

/// Returns the directory of `operation`, if it changes one entry, and normally waits for nothing but that directory.
fn find_changed_directory(operation: &Operation) -> Option<InodeId> {
    use Operation::*;
    match operation {
        Create { entry, .. }
        | CreateReserved { entry, .. }
        | OpenEntry { entry, create: Some(_), is_exclusive: true, .. }
        | Unlink(entry, _) => Some(entry.parent_id),
        _ => None,
    }
}

impl Session {
    /// Applies `operation` once. It is not cancel-safe, so it must run inside [`super::run_to_completion`] or its own
    /// task.
    pub async fn send_mutation(&self, operation: Operation) -> Result<(Outcome, RequestGuard<'_>), Error> {
        let is_withdrawable = is_withdrawable(&operation);
        let _wait = self.waits.select_meter(&operation).begin_wait();
        let acquisition = async {
            (self.wait_for_prefetched_page(&operation).await, self.slot_permits.acquire_permit(&operation).await)
        };
        let (_page_guard, (mut permit, _file_permit)) =
            if is_withdrawable { run_until_withdrawn(acquisition).await? } else { acquisition.await };
        let changed_ids = operation.list_changed_inodes();
        self.directories.cache.lock().begin_mutation(&changed_ids);
        // The ID is assigned after the slot, so it is above that of the slot's previous request.
        let slot = self.requests.lock().take_slot();
        let guard = self.begin_request();
        let request = Mutate { session_id: self.id, slot, request_id: guard.request_id, operation };
        let mut message = MutateBefore { request, deadline: LeaderTime::default() };
        let call = async {
            match is_withdrawable {
                true => self.send_change(&mut message).await,
                false => match self.attempt_in_batch(&message.request, None).await {
                    Err(Error::Metadata(MetadataError::Pending)) => self.call_metadata(&message.request).await,
                    result => result,
                },
            }
        };
        let result = tokio::select! {
            biased;
            result = call => result,
            never = self.slot_permits.exchange_permit(&mut permit) => match never {},
        };
        self.directories.cache.lock().finish_mutation(&changed_ids, &message.request.operation, &result);
        self.requests.lock().free_slot(slot);
        if self.resources.options.busy_poll {
            expect_more_events();
        }
        Ok((result?, guard))
    }

    fn may_batch(&self, operation: &Operation) -> bool {
        is_batchable(operation) && *self.feature_version.lock() >= FeatureVersion::V4
    }

    /// Returns `Pending` if `request` must be sent by itself.
    async fn attempt_in_batch(&self, request: &Mutate, change: Option<ChangeAttempt>) -> Result<Outcome, Error> {
        if !self.may_batch(&request.operation) {
            return Err(MetadataError::Pending.into());
        }
        let get_limits = || {
            let round_trips = self.round_trips.lock();
            BatchLimits {
                is_congested: round_trips.is_congested(get_boot_time()),
                max_mutation_count: round_trips.get_batch_limit(),
            }
        };
        let send_batch = |items| Box::pin(self.send_mutation_batch(items));
        let attempt = self.mutation_batches.attempt_mutation(request.clone(), change, get_limits, send_batch);
        self.observe_result(self.run_until_ended(attempt).await?)
    }

    /// Returns the result of each of `items`. That of a withdrawn change, which it does not send, is `Interrupted`.
    async fn send_mutation_batch(&self, items: Vec<BatchItem>) -> Vec<Result<Outcome, Error>> {
        let mut batch = MutateBatch(Vec::with_capacity(items.len()));
        let admissions = Vec::from_iter(items.into_iter().map(|(request, change)| {
            let deadline = change.map(|change| self.start_deadline(&change)).transpose()?;
            batch.0.push((request, deadline));
            Ok::<_, Error>(())
        }));
        let mut results = self.time_round_trip(self.resources.attempt_metadata_call(&batch)).await.map(Vec::into_iter);
        let mut take_result = |()| match &mut results {
            Ok(results) => Ok(results.next().unwrap_or(Err(MetadataError::Pending))?),
            Err(error) => Err(error.clone()),
        };
        admissions.into_iter().map(|admission| admission.and_then(&mut take_result)).collect()
    }

    /// Returns the deadline of a change that is sent now, or `Interrupted` if its call is withdrawn.
    fn start_deadline(&self, change: &ChangeAttempt) -> Result<LeaderTime, Error> {
        let now = get_boot_time();
        let deadline = now + self.round_trips.lock().get_proposal_timeout(now).max(change.min_timeout);
        change.token.as_ref().map_or(Ok(()), |token| token.begin_request(deadline))?;
        Ok(self.leader_clock.lock().convert_time(deadline))
    }

    async fn attempt_separately(&self, message: &mut MutateBefore, change: ChangeAttempt) -> Result<Outcome, Error> {
        let empty_batch = MutateBatch(Vec::new());
        let probe = self.time_round_trip(self.resources.attempt_metadata_call(&empty_batch));
        let attempt = async {
            let _permit =
                run_until_withdrawn(self.change_window.acquire_space(&message.request.operation, probe)).await?;
            message.deadline = self.start_deadline(&change)?;
            self.resources.attempt_metadata_call(message).await
        };
        self.observe_result(self.run_until_ended(attempt).await?)
    }

    /// Sends `message` with a new deadline each time, until it has a result or the current call is withdrawn.
    async fn send_change(&self, message: &mut MutateBefore) -> Result<Outcome, Error> {
        let (mut min_timeout, mut is_separate) = (PROPOSAL_TIMEOUT, !self.may_batch(&message.request.operation));
        let (mut directory_id, mut directory_turn) = (find_changed_directory(&message.request.operation), None);
        loop {
            let change = ChangeAttempt { token: find_current_token(), min_timeout };
            let term = self.leader_clock.lock().leader_time.term;
            let result = match is_separate {
                true => Box::pin(self.attempt_separately(message, change)).await,
                false => self.attempt_in_batch(&message.request, Some(change)).await,
            };
            match result {
                Err(Error::Interrupted) => break,
                Err(Error::Metadata(MetadataError::Pending)) => match directory_id.take().filter(|_| !is_separate) {
                    Some(directory_id) => {
                        directory_turn = Box::pin(self.take_directory_turn(directory_id)).await;
                        is_separate = directory_turn.is_some();
                    }
                    None => {
                        drop(directory_turn.take());
                        is_separate = true;
                    }
                },
                Err(Error::Metadata(MetadataError::Expired(leader_time))) => {
                    if leader_time.term == term {
                        min_timeout = min_timeout.saturating_mul(2);
                        self.round_trips.lock().record_expired_change();
                    }
                    *self.leader_clock.lock() = LeaderClock::new(leader_time);
                }
                result => {
                    if matches!(result, Ok(_) | Err(Error::Metadata(_))) {
                        end_request();
                    }
                    return result;
                }
            }
        }
        drop(directory_turn);
        Box::pin(self.find_withdrawn_result(&message.request)).await
    }

    /// Returns the turn to wait at the leader for the recall of a directory. If another change has the turn, it returns
    /// `None` after that one's wait, or after the withdrawal of the call. The caller then joins a batch again.
    async fn take_directory_turn(&self, directory_id: InodeId) -> Option<FilePermit<'_>> {
        let mut acquisition = pin!(self.slot_permits.acquire_directory_turn(directory_id));
        if let Poll::Ready(turn) = futures::poll!(&mut acquisition) {
            return Some(turn);
        }
        record_coverage("mutation: waited for another one's recall");
        drop(run_until_withdrawn(acquisition).await);
        None
    }

    /// Returns the result of `request` if it was applied. Otherwise it keeps every copy of it from being applied.
    async fn find_withdrawn_result(&self, request: &Mutate) -> Result<Outcome, Error> {
        record_coverage("mutation: withdrawn");
        match self.call_metadata(&Mutate { operation: EMPTY_OPERATION, ..*request }).await? {
            Outcome::Lock(LockStatus::Cancelled) => Err(Error::Interrupted),
            // The leader repeats the steps that follow the commit.
            _ => self.call_metadata(request).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deadline_allows_for_a_slow_clock_of_the_leader() {
        let leader_time = LeaderTime { term: 3, boot_time: Duration::from_secs(1000) };
        let clock = LeaderClock { leader_time, received_at: Duration::from_secs(10) };
        let expected_time = LeaderTime { term: 3, boot_time: Duration::from_secs(1099) };
        assert_eq!(clock.convert_time(Duration::from_secs(110)), expected_time);
    }
}

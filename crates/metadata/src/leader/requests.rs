//! Mutations, and the queries that can wait.

use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::metadata::{
    Allocate, Attributes, CheckLinks, DirectoryPage, GetAttributes, LeaderTime, LockStatus, Lookup, MetadataError,
    Mutate, Operation, Outcome, PromptAttributes, ReadDirectory, ResolvePath, ResolvedPath, Statistics, WaitForLock,
};
use epochfs_runtime::get_boot_time;
use epochfs_types::{FeatureVersion, SessionId};
use tokio::time::{Instant, timeout, timeout_at};

use super::allocations::Grant;
use super::{Leader, RequestError, RequestResult};
use crate::state::{Applied, Change, EndOffset, SizeSource, State, Topic, check_request_limits};

const MAX_PATH_NAME_COUNT: usize = 2048;
/// Longest wait of a prompt lookup for a size. It counts from the oldest unanswered query, so that the lookups of a dead
/// client's files do not each wait.
const PROMPT_SIZE_TIMEOUT: Duration = Duration::from_millis(500);

impl Leader {
    pub async fn mutate(self: &Arc<Self>, request: Mutate, deadline: Option<LeaderTime>) -> RequestResult<Outcome> {
        self.check_deadline(deadline)?;
        let size_bytes = check_request_limits(&request)?;
        match self.enqueue_credit_request(&request)? {
            Some(key) => self.run_credit_request(key, self.execute_mutation(request, size_bytes, deadline)).await,
            None => self.execute_mutation(request, size_bytes, deadline).await,
        }
    }

    async fn execute_mutation(
        self: &Arc<Self>,
        mut request: Mutate,
        size_bytes: usize,
        deadline: Option<LeaderTime>,
    ) -> RequestResult<Outcome> {
        let session_id = request.session_id;
        let (mut end_offset, mut timestamp_exchange, mut grant) = (None, None, None);
        match request.operation {
            Operation::Resize { inode_id, size, is_grow_only, .. } => {
                if size == 0 && !is_grow_only {
                    // The eviction of a dead writer marks the file as incomplete, so it must precede the truncation.
                    self.exchange_timestamps(inode_id, Some(session_id)).await?;
                }
                end_offset = self.prepare_resize(inode_id, session_id, is_grow_only).await?;
            }
            Operation::SetAttributes { inode_id, changes, ref mut last_timestamp, .. }
                if changes.concerns_writers() =>
            {
                let informed_id = last_timestamp.map(|_| session_id);
                *last_timestamp = self.exchange_timestamps(inode_id, informed_id).await?.max(*last_timestamp);
                timestamp_exchange = Some((inode_id, informed_id));
            }
            ref operation if !self.is_supported(operation) => {
                let message = format!("the operation needs a feature version above {}", self.get_feature_version());
                return Err(MetadataError::Invalid(message).into());
            }
            Operation::SetQuota { directory_id, ref changes, ref mut has_space } => {
                (*has_space, grant) = self.request_reservation(directory_id, changes.reserved_bytes).await?;
            }
            Operation::SetImmutable { inode_id, .. }
                if self.read_state(|state| state.ignores_immutable_flag(inode_id))? =>
            {
                return Err(MetadataError::NotPermitted.into());
            }
            Operation::PurgeFiles(_) => self.check_purge_version()?,
            Operation::Allocate(ref mut allocation) => {
                grant = self.request_grant(Allocate::clone(allocation)).await?;
                // A refusal goes through the log too, because an earlier attempt may have taken effect.
                allocation.grant = grant.as_ref().map(Grant::describe_space);
            }
            _ => {}
        }
        let is_link = matches!(request.operation, Operation::Link { .. });
        let ticket = self.begin_change(&request)?;
        self.resolve_conflicts(|| self.find_conflict(&request, &ticket).map_or(Ok(()), Err)).await;
        if let Operation::PurgeFiles(batch) = &request.operation {
            self.wait_for_deferred_opens(batch.directory_id).await?;
        }
        let priority_permit = self.acquire_priority_permit(&request.operation).await;
        // The queue of proposals is fair, so no later request can overtake this one from here on.
        self.check_deadline(deadline)?;
        let change = self.create_change(request, end_offset);
        let applied = self.propose_with_ticket(change, size_bytes, Some(ticket), grant).await?;
        drop(priority_permit);
        if let Some((inode_id, informed_id)) = timestamp_exchange {
            self.exchange_timestamps(inode_id, informed_id).await?;
        }
        // The caller's kernel holds the lock of the new entry's directory.
        if is_link && let Applied::Incomplete(Outcome::Attributes(attributes)) = applied {
            let completion = timeout(PROMPT_SIZE_TIMEOUT, self.finish_mutation(session_id, applied));
            return completion.await.unwrap_or(Ok(Outcome::Attributes(attributes)));
        }
        self.finish_mutation(session_id, applied).await
    }

    pub(super) fn get_leader_time(&self) -> LeaderTime {
        LeaderTime { term: self.term, boot_time: get_boot_time() }
    }

    pub(super) fn check_deadline(&self, deadline: Option<LeaderTime>) -> Result<(), MetadataError> {
        let now = self.get_leader_time();
        let has_passed = |deadline: LeaderTime| deadline.term != now.term || deadline.boot_time <= now.boot_time;
        if deadline.is_some_and(has_passed) { Err(MetadataError::Expired(now)) } else { Ok(()) }
    }

    /// Returns whether every member can decode `operation`.
    pub(super) fn is_supported(&self, operation: &Operation) -> bool {
        !matches!(
            operation,
            Operation::ReleaseLease { .. }
                | Operation::DemandLease { .. }
                | Operation::CopyLocks { .. }
                | Operation::Allocate(_)
                | Operation::Deallocate { .. }
                | Operation::RemoveTree { .. }
                | Operation::SetPolicy { .. }
                | Operation::SetImmutable { .. }
                | Operation::SetPurgeRule { .. }
                | Operation::PurgeFiles(_)
                | Operation::SetQuota { .. }
                | Operation::AcquireQuotaCredit(_)
                | Operation::ReleaseQuotaCredits
                | Operation::BeginCheckpointCheck(_)
                | Operation::PassCheckpointCheck { .. }
                | Operation::CommitCheckpoint { .. }
        ) || self.get_feature_version() >= FeatureVersion::V4
    }

    /// A refusal for lack of space goes through the log too, because an earlier attempt may have taken effect.
    pub(super) fn create_change(&self, mut request: Mutate, end_offset: Option<EndOffset>) -> Change {
        if let Operation::ReturnRetentionLease(_, Some(opened_ids)) = &mut request.operation {
            self.filter_opened_files(opened_ids);
        }
        if end_offset.is_some() || !self.service.raft.is_full() {
            return Change::Mutate { request, end_offset };
        }
        if let Operation::SetExtendedAttribute { value, .. } = &mut request.operation {
            // The refused value would fill the log.
            value.clear();
        }
        Change::MutateWithoutSpace(request)
    }

    /// Waits until the outcome of an applied mutation may be returned.
    pub async fn finish_mutation(self: &Arc<Self>, session_id: SessionId, applied: Applied) -> RequestResult<Outcome> {
        match applied {
            Applied::Complete(outcome) => Ok(outcome),
            Applied::Incomplete(outcome) => self.complete_outcome(session_id, outcome).await,
            Applied::Done | Applied::Session(_) => unreachable!("a mutation returns an outcome"),
        }
    }

    async fn complete_outcome(self: &Arc<Self>, session_id: SessionId, outcome: Outcome) -> RequestResult<Outcome> {
        match outcome {
            Outcome::Opened(opened) => {
                let topics = [Topic::File(opened.attributes.inode_id), Topic::Session(session_id)];
                let opened = self.wait_for_state(&topics, |state| state.complete_open(session_id, opened)).await?;
                self.announce_sharing(opened.attributes.inode_id, session_id)?;
                Ok(Outcome::Opened(opened))
            }
            Outcome::Demanded(result) => {
                // Each handover changes the file's topic, so only a granted demand waits on it.
                let topics = [Topic::Session(session_id), Topic::File(result.attributes.inode_id)];
                let _wait = self.notifier.topics.mark_awaited(result.attributes.inode_id);
                let has_left_queue = |state: &State| Ok((!state.is_demand_queued(session_id, &result)?).then_some(()));
                self.wait_for_state(&topics[..1], has_left_queue).await?;
                self.wait_for_state(&topics, |state| state.complete_demand(session_id, &result))
                    .await
                    .map(Outcome::Demanded)
            }
            Outcome::Attributes(attributes) => {
                match self.get_current_attributes(attributes.inode_id, Some(session_id), false).await {
                    // The operation succeeded before the inode was deleted.
                    Err(RequestError::Refused(MetadataError::StaleInode)) => Ok(outcome),
                    result => result.map(Outcome::Attributes),
                }
            }
            Outcome::Done
            | Outcome::Lock(_)
            | Outcome::Lease(_)
            | Outcome::ReservedIds(_)
            | Outcome::Unlinked(_)
            | Outcome::Credit(_) => Ok(outcome),
        }
    }

    pub async fn get_attributes(self: &Arc<Self>, request: GetAttributes) -> RequestResult<Attributes> {
        self.confirm_leadership().await?;
        self.get_current_attributes(request.inode_id, request.session_id, request.needs_only_size).await
    }

    pub async fn lookup(
        self: &Arc<Self>,
        Lookup { session_id, parent_id, name, .. }: Lookup,
    ) -> RequestResult<Attributes> {
        Ok(self.resolve_path(ResolvePath { session_id, start_id: parent_id, names: vec![name] }).await?.attributes)
    }

    pub async fn lookup_promptly(self: &Arc<Self>, request: Lookup) -> RequestResult<PromptAttributes> {
        let (session_id, names, needs_only_size) = (request.session_id, [request.name], request.needs_only_size);
        self.confirm_leadership().await?;
        let mut is_overdue = false;
        loop {
            let (attributes, source) = self.read_state(|state| {
                let attributes = state.resolve_path(request.parent_id, &names)?.attributes;
                Ok((attributes, state.get_size_source(attributes.inode_id, session_id)))
            })?;
            if source == SizeSource::Committed {
                return Ok(PromptAttributes::Current(attributes));
            } else if is_overdue {
                return Ok(PromptAttributes::Committed(attributes));
            }
            let start_time = self
                .get_size_wait_start_time(attributes.inode_id, source, needs_only_size)
                .unwrap_or_else(Instant::now);
            let query = self.get_current_attributes(attributes.inode_id, session_id, needs_only_size);
            match timeout_at(start_time + PROMPT_SIZE_TIMEOUT, query).await {
                Ok(Err(RequestError::Refused(MetadataError::StaleInode))) => {}
                Ok(result) => return result.map(PromptAttributes::Current),
                Err(_) => is_overdue = true,
            }
        }
    }

    pub async fn resolve_path(self: &Arc<Self>, request: ResolvePath) -> RequestResult<ResolvedPath> {
        if request.names.len() > MAX_PATH_NAME_COUNT {
            return Err(MetadataError::NameTooLong.into());
        }
        self.confirm_leadership().await?;
        loop {
            let (path, is_current) = self.read_state(|state| {
                let path = state.resolve_path(request.start_id, &request.names)?;
                Ok((path, state.is_size_committed(path.attributes.inode_id, request.session_id)))
            })?;
            if is_current {
                return Ok(path);
            }
            match self.get_current_attributes(path.attributes.inode_id, request.session_id, false).await {
                // The file was deleted during the size query, and its name may refer to another one now.
                Err(RequestError::Refused(MetadataError::StaleInode)) => continue,
                result => return Ok(ResolvedPath { attributes: result?, ..path }),
            }
        }
    }

    pub async fn lookup_path(&self, request: ResolvePath) -> RequestResult<Vec<Option<Attributes>>> {
        if request.names.len() > MAX_PATH_NAME_COUNT {
            return Err(MetadataError::NameTooLong.into());
        }
        self.query_state(|state| state.lookup_path(&request)).await
    }

    pub async fn check_links(&self, CheckLinks { inode_id, entries }: CheckLinks) -> RequestResult<Vec<bool>> {
        if entries.len() > MAX_PATH_NAME_COUNT {
            return Err(MetadataError::NameTooLong.into());
        }
        self.query_state(|state| entries.iter().map(|entry| state.is_link(entry, inode_id)).collect()).await
    }

    pub async fn read_directory(&self, request: ReadDirectory) -> RequestResult<DirectoryPage> {
        self.query_state(|state| state.read_directory(&request)).await
    }

    pub async fn wait_for_lock(&self, request: WaitForLock) -> RequestResult<LockStatus> {
        let WaitForLock { session_id, inode_id, lock_request_id } = request;
        self.confirm_leadership().await?;
        // The client repeats the request after each `MAX_WAIT`.
        self.read_state(|state| state.check_queued_lock(inode_id, session_id, lock_request_id))?;
        let _wait = self.notifier.topics.mark_awaited(inode_id);
        self.wait_for_state(&[Topic::Session(session_id)], |state| {
            state.check_session(session_id)?;
            Ok(Some(state.get_lock_status(inode_id, session_id, lock_request_id))
                .filter(|status| *status != LockStatus::Queued))
        })
        .await
    }

    pub async fn get_statistics(&self) -> RequestResult<Statistics> {
        let mut receiver = self.service.capacity.subscribe();
        let capacity = receiver.wait_for(Option::is_some).await.ok().and_then(|capacity| *capacity);
        let capacity = capacity.ok_or(RequestError::NotLeader)?;
        self.query_state(|state| Ok(state.get_statistics(capacity))).await
    }
}

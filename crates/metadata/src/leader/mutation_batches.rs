//! Proposes the mutations that wait for nothing but their commit, without a task or a timer.

use epochfs_protocol::metadata::{LeaderTime, MAX_BATCH_MUTATION_COUNT, MetadataError, Mutate, Operation, Outcome};
use epochfs_types::FeatureVersion;

use super::Leader;
use super::directory_leases::TicketGuard;
use super::proposer::{MAX_BATCH_BYTES, Proposal};
use crate::state::{Applied, Change, ChangeResult, check_request_limits};

/// Exceeds the encoded size of a released handle. It bounds the number of those in an entry, and so the time to apply it.
const RELEASE_BYTES: usize = 128;

impl Leader {
    /// Returns the ticket of `request` and a bound of its encoded size, or `Pending` if it needs [`Self::mutate`].
    fn prepare_mutation(
        &self,
        request: &Mutate,
        deadline: Option<LeaderTime>,
    ) -> Result<(TicketGuard<'_>, usize), MetadataError> {
        let may_wait = match request.operation {
            Operation::Resize { .. }
            | Operation::Link { .. }
            | Operation::Allocate(_)
            | Operation::AcquireQuotaCredit(_)
            | Operation::SetQuota { .. }
            | Operation::SetImmutable { .. }
            | Operation::PurgeFiles(_) => true,
            Operation::SetAttributes { changes, .. } => changes.concerns_writers(),
            ref operation => !self.is_supported(operation) || self.needs_priority_permit(operation),
        };
        let size_bytes = check_request_limits(request).ok().filter(|_| !may_wait).ok_or(MetadataError::Pending)?;
        let ticket = self.begin_change(request).ok().filter(|ticket| self.find_conflict(request, ticket).is_none());
        self.check_deadline(deadline)?;
        Ok((ticket.ok_or(MetadataError::Pending)?, size_bytes))
    }

    /// Proposes `request`, and passes `context` and the result to `on_result`. Returns both arguments if the request is
    /// invalid or must wait first; [`Self::mutate`] handles those cases.
    pub fn try_start_mutation<T: Send + 'static>(
        &self,
        request: Mutate,
        deadline: Option<LeaderTime>,
        context: T,
        on_result: impl FnOnce(T, ChangeResult) + Send + 'static,
    ) -> Option<(Mutate, T)> {
        let Ok(permit) = self.proposals.try_reserve() else { return Some((request, context)) };
        let Ok((ticket, size_bytes)) = self.prepare_mutation(&request, deadline) else {
            return Some((request, context));
        };
        let finish_ticket = ticket.into_completion();
        permit.send(Proposal::new(self.create_change(request, None), size_bytes, |result| {
            finish_ticket();
            on_result(context, result);
        }));
        None
    }

    /// Proposes those of `requests` that need not wait, and passes the result of each request to `on_results`.
    ///
    /// The releases of handles share one change.
    pub fn start_mutation_batch(
        &self,
        requests: Vec<(Mutate, Option<LeaderTime>)>,
        on_results: impl FnOnce(Vec<Result<Outcome, MetadataError>>) + Send + 'static,
    ) {
        let mut results = vec![Err(MetadataError::Pending); requests.len().min(MAX_BATCH_MUTATION_COUNT)];
        let is_supported = self.get_feature_version() >= FeatureVersion::V4;
        let (Some((Mutate { session_id, .. }, _)), Ok(permit), true) =
            (requests.first(), self.proposals.try_reserve(), is_supported)
        else {
            return on_results(results);
        };
        let (session_id, mut released_handles, mut release_indexes) = (*session_id, Vec::new(), Vec::new());
        let (mut prepared, mut total_bytes) = (Vec::with_capacity(results.len()), 0);
        for (index, (request, deadline)) in requests.into_iter().enumerate().take(results.len()) {
            if let Some(handle) = request.operation.get_released_handle().filter(|_| request.session_id == session_id) {
                released_handles.push(handle);
                release_indexes.push(index);
                continue;
            }
            match self.prepare_mutation(&request, deadline) {
                Ok((ticket, size_bytes)) if total_bytes + size_bytes <= MAX_BATCH_BYTES => {
                    total_bytes += size_bytes;
                    prepared.push((index, request, deadline, ticket));
                }
                Ok(_) => {}
                Err(error) => results[index] = Err(error),
            }
        }
        // The preparation of the later requests can have waited for the state.
        prepared.retain(|(_, _, deadline, _)| self.check_deadline(*deadline).is_ok());
        let mut changes = Vec::with_capacity(prepared.len() + 1);
        // A later open or lock of the batch then finds those handles closed.
        if !released_handles.is_empty() {
            total_bytes += released_handles.len() * RELEASE_BYTES;
            changes.push(Change::ReleaseHandles(session_id, released_handles));
        }
        let completions = Vec::from_iter(prepared.into_iter().map(|(index, request, _, ticket)| {
            changes.push(self.create_change(request, None));
            (index, ticket.into_completion())
        }));
        if changes.is_empty() {
            return on_results(results);
        }
        permit.send(Proposal::with_changes(changes, total_bytes, move |change_results| {
            let (release_results, mutation_results) = change_results.split_at(change_results.len() - completions.len());
            for index in release_indexes {
                results[index] = release_results[0].clone().map(|_| Outcome::Done);
            }
            for ((index, finish_ticket), result) in completions.into_iter().zip(mutation_results) {
                finish_ticket();
                results[index] = result.clone().and_then(|applied| match applied {
                    Applied::Complete(outcome) => Ok(outcome),
                    _ => Err(MetadataError::Pending),
                });
            }
            on_results(results);
        }));
    }
}

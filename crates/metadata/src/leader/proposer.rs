//! Combines concurrent changes into few Raft log entries.

use std::sync::Arc;

use epochfs_runtime::{expect_more_events, get_wall_time};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{mpsc, oneshot};

use super::allocations::Grant;
use super::directory_leases::TicketGuard;
use super::{Leader, RequestError, RequestResult};
use crate::request_threads::ReplyThread;
use crate::state::{Applied, Change, ChangeResult, Command};

/// Proposals that may wait for a log entry. Further requests wait outside, until they are answered with `Pending`.
pub const QUEUE_CAPACITY: usize = 32_768;

/// Entries in flight. Replicating, applying and replying overlap with enough of them; each
/// further one makes the batches smaller.
const MAX_IN_FLIGHT_COUNT: usize = 8;

/// After an entry with this many changes, the next one waits until fewer entries are in flight, unless it would be full.
/// Under such a load, the fixed cost of an entry matters more than the wait.
const MIN_BUSY_CHANGE_COUNT: usize = 32;
const BUSY_IN_FLIGHT_COUNT: usize = 2;
const FULL_BATCH_PROPOSAL_COUNT: usize = 256;

/// A batch ends once its changes have this many bytes. That also bounds the time for which it locks the state.
pub(super) const MAX_BATCH_BYTES: usize = 256 << 10;

/// An upper bound of the encoded size of every change other than a mutation.
const SMALL_CHANGE_BYTES: usize = 2048;

pub struct Proposal {
    changes: Vec<Change>,
    size_bytes: usize,
    /// Is dropped without a call if the leadership ends.
    on_results: Box<dyn FnOnce(Vec<ChangeResult>) + Send>,
    reply_thread: ReplyThread,
}

impl Proposal {
    /// `size_bytes` is an upper bound of the encoded size of `change`. `on_result` must not block.
    pub(super) fn new(
        change: Change,
        size_bytes: usize,
        on_result: impl FnOnce(ChangeResult) + Send + 'static,
    ) -> Self {
        Self::with_changes(vec![change], size_bytes, |mut results| on_result(results.swap_remove(0)))
    }

    /// Like [`Self::new`], for `changes` that share a log entry.
    pub(super) fn with_changes(
        changes: Vec<Change>,
        size_bytes: usize,
        on_results: impl FnOnce(Vec<ChangeResult>) + Send + 'static,
    ) -> Self {
        Self { changes, size_bytes, on_results: Box::new(on_results), reply_thread: ReplyThread::get_current() }
    }
}

impl Leader {
    /// Commits and applies `change`, whose encoding has at most `size_bytes`.
    pub(super) async fn propose(&self, change: Change, size_bytes: usize) -> RequestResult<Applied> {
        self.propose_with_ticket(change, size_bytes, None, None).await
    }

    /// Like [`Self::propose`], and finishes the ticket and the grant when `change` is applied, also if the caller has gone by then.
    pub(super) async fn propose_with_ticket(
        &self,
        change: Change,
        size_bytes: usize,
        ticket: Option<TicketGuard<'_>>,
        grant: Option<Grant>,
    ) -> RequestResult<Applied> {
        let (result_sender, result_receiver) = oneshot::channel();
        let permit = self.proposals.reserve().await.map_err(|_| RequestError::NotLeader)?;
        let completion = ticket.map(TicketGuard::into_completion);
        permit.send(Proposal::new(change, size_bytes, |result| {
            completion.into_iter().for_each(|finish_ticket| finish_ticket());
            drop(grant);
            // Sending fails if the request has timed out.
            drop(result_sender.send(result));
        }));
        Ok(result_receiver.await.map_err(|_| RequestError::NotLeader)??)
    }

    pub(super) async fn propose_small(&self, change: Change) -> RequestResult<Applied> {
        self.propose(change, SMALL_CHANGE_BYTES).await
    }

    /// Returns when a write has failed.
    pub(super) async fn run_proposer(self: Arc<Self>, mut receiver: mpsc::Receiver<Proposal>) {
        let (mut writes, mut is_busy) = (FuturesUnordered::new(), false);
        loop {
            let should_collect = is_busy && receiver.len() < FULL_BATCH_PROPOSAL_COUNT;
            let max_count = if should_collect { BUSY_IN_FLIGHT_COUNT } else { MAX_IN_FLIGHT_COUNT };
            tokio::select! {
                biased;
                Some(result) = writes.next() => if result == Err(RequestError::NotLeader) { return },
                Some(proposal) = receiver.recv(), if writes.len() < max_count => {
                    let batch = collect_batch(proposal, &mut receiver);
                    is_busy = batch.iter().map(|proposal| proposal.changes.len()).sum::<usize>() >= MIN_BUSY_CHANGE_COUNT;
                    writes.push(self.write_batch(batch));
                }
            }
        }
    }

    async fn write_batch(&self, batch: Vec<Proposal>) -> RequestResult<()> {
        let mut changes = Vec::with_capacity(batch.iter().map(|proposal| proposal.changes.len()).sum());
        let callbacks = Vec::from_iter(batch.into_iter().map(|proposal| {
            let change_count = proposal.changes.len();
            changes.extend(proposal.changes);
            (change_count, proposal.on_results, proposal.reply_thread)
        }));
        self.service.metrics.batch_sizes.observe(changes.len() as f64);
        expect_more_events();
        let command = Command { time: get_wall_time().into(), elapsed_time: self.get_elapsed_time(), changes };
        let results =
            self.service.raft.write_in_term(self.term, &command).await.map_err(|_| RequestError::NotLeader)?;
        let mut results = results.into_iter();
        for (change_count, on_results, reply_thread) in callbacks {
            let results = Vec::from_iter(results.by_ref().take(change_count));
            reply_thread.run_callback(move || on_results(results));
        }
        Ok(())
    }
}

fn collect_batch(first_proposal: Proposal, receiver: &mut mpsc::Receiver<Proposal>) -> Vec<Proposal> {
    let mut batch_bytes = first_proposal.size_bytes;
    let mut batch = vec![first_proposal];
    while batch_bytes < MAX_BATCH_BYTES
        && let Ok(proposal) = receiver.try_recv()
    {
        batch_bytes += proposal.size_bytes;
        batch.push(proposal);
    }
    batch
}

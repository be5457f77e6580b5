//! Commits the activations and completeness reports of many servers together, so that a change takes few epochs.
//!
//! A batch ends at once when every open proposal is reported. Otherwise it waits for the others, and longer after each
//! epoch, so that slow coordinators cause at most one epoch in [`MAX_ACTIVATION_DELAY`].

use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::LeaderResponse;
use epochfs_protocol::map::{ActivateProposals, ReportComplete};
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::{GroupIndex, Revision};
use rustc_hash::FxHashSet;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use crate::service::Service;
use crate::state::{MapState, Operation};

pub const MAX_QUEUED_REPORTS: usize = 4096;
/// The first wait for a further activation, by which writes to a sealed group are delayed. It grows with the number of
/// servers, as the cost of an epoch does.
const ACTIVATION_DELAY_PER_SERVER: Duration = Duration::from_micros(600);
const MIN_ACTIVATION_DELAY: Duration = Duration::from_millis(25);
/// An epoch that leaves proposals open multiplies the delay by this factor. A batch lasts at most as many delays.
const BACKOFF_FACTOR: u32 = 4;
/// Limit on the delay, and on the duration of a batch.
const MAX_ACTIVATION_DELAY: Duration = Duration::from_secs(2);
/// Time without such an epoch after which the delay is the first one again.
const BACKOFF_MEMORY: Duration = Duration::from_secs(5);
/// Longest wait of a batch without activations. Each commit sends a delta to every server.
const MAX_DELAY: Duration = Duration::from_millis(200);
/// A batch ends with the report that reaches this number of groups.
const MAX_BATCH_ENTRIES: usize = 32_768;

enum Progress {
    Activations(ActivateProposals),
    Completions(ReportComplete),
}

pub struct QueuedProgress {
    progress: Progress,
    /// Dropped if the commit fails.
    committed: oneshot::Sender<()>,
}

/// The wait for further activations.
#[derive(Default)]
struct ActivationBackoff {
    /// The time and the delay of the last batch that left proposals open.
    last_partial_batch: Option<(Instant, Duration)>,
}

impl ActivationBackoff {
    fn compute_delay(&self, server_count: usize, now: Instant) -> Duration {
        let first_delay = MIN_ACTIVATION_DELAY.max(ACTIVATION_DELAY_PER_SERVER * server_count as u32);
        let recent_batch = self.last_partial_batch.filter(|(time, _)| now - *time < BACKOFF_MEMORY);
        let recent_batch = recent_batch.filter(|_| is_safeguard_enabled(Safeguard::ActivationBackoff));
        recent_batch.map_or(first_delay, |(_, delay)| delay * BACKOFF_FACTOR).min(MAX_ACTIVATION_DELAY)
    }
}

/// The proposals for which a batch has no activation. A coordinator can repeat one, and a verdict can replace proposals.
#[derive(Default)]
struct OpenProposals {
    map_revision: Revision,
    awaited: FxHashSet<(GroupIndex, Revision)>,
}

impl OpenProposals {
    /// Accounts for the last of `requests`, and returns whether they cover all proposals of `state`.
    fn record_request(&mut self, state: &MapState, mut requests: &[ActivateProposals]) -> bool {
        if std::mem::replace(&mut self.map_revision, state.map.revision) == state.map.revision {
            requests = &requests[requests.len() - 1..];
        } else {
            let proposals = state.map.iter_groups().filter_map(|(index, row)| Some((index, row.proposal.as_ref()?)));
            let proposals = proposals.filter(|(_, proposal)| proposal.members.is_some());
            self.awaited = proposals.map(|(index, proposal)| (index, proposal.revision)).collect();
        }
        for activation in requests.iter().flat_map(|request| &request.activations) {
            self.awaited.remove(&(activation.group, activation.proposal_revision));
        }
        self.awaited.is_empty()
    }
}

impl Service {
    pub async fn activate_proposals(self: Arc<Self>, request: ActivateProposals) -> LeaderResponse<()> {
        self.submit_progress(Progress::Activations(request)).await
    }

    pub async fn report_complete(self: Arc<Self>, request: ReportComplete) -> LeaderResponse<()> {
        self.submit_progress(Progress::Completions(request)).await
    }

    async fn submit_progress(&self, progress: Progress) -> LeaderResponse<()> {
        self.access_observations(|_| ())?;
        let (committed, receiver) = oneshot::channel();
        self.progress_queue
            .send(QueuedProgress { progress, committed })
            .await
            .map_err(|_| self.node.get_not_leader())?;
        receiver.await.map_err(|_| self.node.get_not_leader())
    }

    pub async fn commit_progress(self: Arc<Self>, mut queue: mpsc::Receiver<QueuedProgress>) {
        let mut backoff = ActivationBackoff::default();
        while let Some(first) = queue.recv().await {
            let (operation, waiters) = self.collect_batch(first, &mut queue, &mut backoff).await;
            if self.commit_operation(operation).await.is_ok() {
                waiters.into_iter().for_each(|waiter| _ = waiter.send(()));
            }
        }
    }

    async fn collect_batch(
        &self,
        first: QueuedProgress,
        queue: &mut mpsc::Receiver<QueuedProgress>,
        backoff: &mut ActivationBackoff,
    ) -> (Operation, Vec<oneshot::Sender<()>>) {
        let delay = backoff.compute_delay(self.get_view().state.map.servers.len(), Instant::now());
        let (mut open_proposals, mut max_deadline) = (OpenProposals::default(), None);
        let (mut activations, mut completions, mut waiters) = (Vec::new(), Vec::new(), Vec::new());
        let (mut deadline, mut entry_count) = (Instant::now() + MAX_DELAY, 0);
        let mut next = Some(first);
        while let Some(QueuedProgress { progress, committed }) = next {
            waiters.push(committed);
            match progress {
                Progress::Activations(request) => {
                    entry_count += request.activations.len();
                    activations.push(request);
                    let now = Instant::now();
                    let max_deadline =
                        *max_deadline.get_or_insert(now + MAX_ACTIVATION_DELAY.min(delay * BACKOFF_FACTOR));
                    let is_complete = open_proposals.record_request(&self.get_view().state, &activations);
                    deadline = if is_complete { now } else { max_deadline.min(now + delay) };
                }
                Progress::Completions(request) => {
                    entry_count += request.groups.len() + request.partial_groups.len();
                    completions.push(request);
                }
            }
            if entry_count >= MAX_BATCH_ENTRIES {
                break;
            }
            next = timeout_at(deadline, queue.recv()).await.ok().flatten();
        }
        if !open_proposals.awaited.is_empty() {
            backoff.last_partial_batch = Some((Instant::now(), delay));
        }
        (Operation::ReportProgress { activations, completions }, waiters)
    }
}

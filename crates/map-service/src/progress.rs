//! Commits the activations and completeness reports of many servers together, so that a change takes few epochs.

use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::LeaderResponse;
use epochfs_protocol::map::{ActivateProposals, ReportComplete};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use crate::service::Service;
use crate::state::Operation;

pub const MAX_QUEUED_REPORTS: usize = 4096;
/// Longest wait for other coordinators, by which writes to a sealed group are delayed. It grows with the number of
/// servers, as the cost of an epoch does.
const ACTIVATION_DELAY_PER_SERVER: Duration = Duration::from_micros(600);
const MIN_ACTIVATION_DELAY: Duration = Duration::from_millis(25);
/// Longest wait for any other report. Each commit sends a delta to every server.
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
        while let Some(first) = queue.recv().await {
            let (operation, waiters) = self.collect_batch(first, &mut queue).await;
            if self.commit_operation(operation).await.is_ok() {
                waiters.into_iter().for_each(|waiter| _ = waiter.send(()));
            }
        }
    }

    /// Returns early once every open proposal has been reported.
    async fn collect_batch(
        &self,
        first: QueuedProgress,
        queue: &mut mpsc::Receiver<QueuedProgress>,
    ) -> (Operation, Vec<oneshot::Sender<()>>) {
        let view = self.get_view();
        let proposals = view.state.map.groups.iter().filter_map(|group| group.proposal.as_ref());
        let mut unreported_count = proposals.filter(|proposal| proposal.members.is_some()).count();
        let activation_delay =
            MIN_ACTIVATION_DELAY.max(ACTIVATION_DELAY_PER_SERVER * view.state.map.servers.len() as u32);
        let (mut activations, mut completions, mut waiters) = (Vec::new(), Vec::new(), Vec::new());
        let (mut deadline, mut entry_count) = (Instant::now() + MAX_DELAY, 0);
        let mut next = Some(first);
        while let Some(QueuedProgress { progress, committed }) = next {
            waiters.push(committed);
            match progress {
                Progress::Activations(request) => {
                    entry_count += request.activations.len();
                    unreported_count = unreported_count.saturating_sub(request.activations.len());
                    let delay = if unreported_count == 0 { Duration::ZERO } else { activation_delay };
                    deadline = deadline.min(Instant::now() + delay);
                    activations.push(request);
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
        (Operation::ReportProgress { activations, completions }, waiters)
    }
}

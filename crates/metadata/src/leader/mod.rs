//! The leader's request handlers and tasks.
//!
//! A [`Leader`] exists for one period of leadership, and nothing in it is replicated. The next one derives recalls,
//! repairs and evictions from the state, and clients repeat the requests that were waiting.

mod access_times;
mod allocations;
mod awaited_reports;
mod backup;
mod checkpoints;
mod claimed_sizes;
mod confirmation;
mod credit_queue;
mod data_loss;
mod deferred_opens;
mod directory_leases;
mod ended_sessions;
mod estimates;
mod followers;
mod identity;
mod inherited_leases;
mod invalidations;
mod lease_table;
mod links;
mod load_reports;
mod locks;
mod lookup_batches;
mod mutation_batches;
mod notifier;
mod policies;
mod priority_admission;
mod proposer;
mod purge;
mod quotas;
mod ranges;
mod reclamation;
mod repairs;
mod requests;
mod server_contacts;
mod session_timer;
mod sessions;
mod shared_queries;
mod sizes;
mod timeouts;
mod timestamps;
mod topics;
mod tree_removals;
mod unreported_writes;
mod upgrade;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use backup::OpenBackup;
pub use directory_leases::LeaseScope;
use epochfs_protocol::NotLeader;
use epochfs_protocol::metadata::{MetadataError, Timestamp};
use epochfs_runtime::get_random_u64;
use links::LinkReports;
pub use notifier::Notifier;
use proposer::Proposal;
use ranges::ClaimedFiles;
use shared_queries::SharedQueries;
use sizes::SizeQueries;
use tokio::sync::{mpsc, watch};

use crate::request_threads::MAX_THREAD_TASK_COUNT;
use crate::service::{Error, Service};
use crate::state::{Change, NameHash, Settings, State, StateResult, Topic, split_failure};

const TASK_RESTART_DELAY: Duration = Duration::from_secs(1);

/// The reason why a handler or task did not succeed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RequestError {
    Refused(MetadataError),
    /// The leadership has ended, or the node is stopping.
    NotLeader,
}

impl From<MetadataError> for RequestError {
    fn from(error: MetadataError) -> Self {
        Self::Refused(error)
    }
}

/// The result of a handler or task.
pub type RequestResult<T> = Result<T, RequestError>;

/// The volatile state of one period of leadership.
pub struct Leader {
    service: Arc<Service>,
    term: u64,
    notifier: Arc<Notifier>,
    proposals: mpsc::Sender<Proposal>,
    priority_admission: priority_admission::PriorityAdmission,
    size_queries: SizeQueries,
    timestamp_queries: SharedQueries<Option<Timestamp>>,
    open_backup: OpenBackup,
    last_restore_fence: backup::LastRestoreFence,
    claimed_files: ClaimedFiles,
    writer_queries: SharedQueries<()>,
    allocations: Arc<allocations::Allocations>,
    credit_queue: parking_lot::Mutex<credit_queue::CreditQueue>,
    estimate_passes: estimates::EstimatePasses,
    upgraded_sessions: upgrade::UpgradedSessions,
    link_reports: LinkReports,
    load_reports: load_reports::LoadReports,
    tree_counts: tree_removals::TreeCounts,
    elapsed_clock: purge::ElapsedClock,
    wait_queries: checkpoints::WaitQueries,
    /// Is set until this leader has found that its namespace is not replaced.
    is_suspended: AtomicBool,
    server_contacts: server_contacts::ServerContacts,
    /// Its sender is dropped when the leadership ends.
    stop_signal: watch::Receiver<()>,
}

/// Withdraws the leader from the service when it is dropped.
struct Publication<'a>(&'a Service);

impl Drop for Publication<'_> {
    fn drop(&mut self) {
        *self.0.leader.write() = None;
    }
}

/// Runs the task that `start_task` returns, and again after each refusal, so that the other tasks and the requests continue.
async fn repeat_after_refusal<F: Future<Output = RequestResult<()>>>(
    task_name: &str,
    start_task: impl Fn() -> F,
) -> RequestResult<()> {
    loop {
        match start_task().await {
            Err(RequestError::Refused(error)) => {
                tracing::error!(task_name, %error, "a task of the metadata leader has failed; restarting it")
            }
            result => return result,
        }
        tokio::time::sleep(TASK_RESTART_DELAY).await;
    }
}

impl Leader {
    /// Leads in `term` until a proposal fails or the future is dropped.
    pub async fn run(service: &Arc<Service>, term: u64) {
        let (proposals, proposal_receiver) = mpsc::channel(proposer::QUEUE_CAPACITY);
        let (_stop_sender, stop_signal) = watch::channel(());
        let notifier = service.raft.get_state().attach_notifier();
        let (size_queries, timestamp_queries, open_backup, claimed_files) = Default::default();
        let leader = Arc::new(Self {
            service: service.clone(),
            term,
            notifier,
            proposals,
            priority_admission: Default::default(),
            size_queries,
            timestamp_queries,
            open_backup,
            last_restore_fence: Default::default(),
            claimed_files,
            writer_queries: SharedQueries::default(),
            allocations: Arc::default(),
            credit_queue: Default::default(),
            estimate_passes: Default::default(),
            upgraded_sessions: Default::default(),
            link_reports: LinkReports::default(),
            load_reports: Default::default(),
            tree_counts: Default::default(),
            elapsed_clock: Default::default(),
            wait_queries: Default::default(),
            is_suspended: AtomicBool::new(true),
            server_contacts: Default::default(),
            stop_signal,
        });
        let proposer = service.proposer_executor.spawn_owned(leader.clone().run_proposer(proposal_receiver));
        tokio::select! {
            biased;
            () = proposer => {}
            result = leader.serve() => if let Err(RequestError::Refused(error)) = result {
                tracing::error!(term, %error, "the metadata leader cannot start; retrying");
            },
            never = leader.monitor_witness() => match never {},
        }
    }

    async fn serve(self: &Arc<Self>) -> RequestResult<()> {
        let options = &self.service.options;
        let settings = Settings {
            stripe_size_bytes: options.stripe_size_bytes,
            max_inode_count: options.max_inode_count,
            max_deletion_count: options.max_deletion_count,
        };
        self.propose_small(Change::Configure { settings, name_hash: NameHash::new(get_random_u64()) }).await?;
        self.raise_stored_version().await?;
        self.start_timeouts()?;
        self.load_range_holders()?;
        self.inherit_retention_leases()?;
        let _publication = Publication(&self.service);
        *self.service.leader.write() = Some(self.clone());
        tracing::info!(term = self.term, "serving as the metadata leader");
        self.wait_while_replaced().await;
        tokio::select! {
            biased;
            () = self.wait_for_replacement() => Ok(()),
            result = self.run_tasks() => result,
        }
    }

    async fn run_tasks(self: &Arc<Self>) -> RequestResult<()> {
        futures::try_join!(
            repeat_after_refusal("run_timeouts", || self.run_timeouts()),
            repeat_after_refusal("record_silences", || self.record_silences()),
            repeat_after_refusal("remove_ended_sessions", || self.remove_ended_sessions()),
            repeat_after_refusal("run_repairs", || self.run_repairs()),
            repeat_after_refusal("run_allocations", || self.run_allocations()),
            repeat_after_refusal("resolve_unreported_writes", || self.resolve_unreported_writes()),
            repeat_after_refusal("follow_servers", || self.follow_servers()),
            repeat_after_refusal("report_quorums", || self.report_quorums()),
            repeat_after_refusal("transfer_leadership_if_isolated", || self.transfer_leadership_if_isolated()),
            repeat_after_refusal("run_batched_truncations", || self.run_batched_truncations()),
            repeat_after_refusal("run_tree_removals", || self.run_tree_removals()),
            repeat_after_refusal("run_purge_passes", || self.run_purge_passes()),
            repeat_after_refusal("run_elapsed_time_commits", || self.run_elapsed_time_commits()),
            repeat_after_refusal("run_quota_recounts", || self.run_quota_recounts()),
            repeat_after_refusal("release_deleted_pieces", || self.release_deleted_pieces()),
            repeat_after_refusal("correct_estimates", || self.correct_estimates()),
            repeat_after_refusal("sweep_claimed_files", || self.sweep_claimed_files())
        )
        .map(drop)
    }

    /// Starts the task of a request.
    pub fn spawn_handler(&self, handler: impl Future<Output = ()> + Send + 'static) {
        self.service.workers.spawn_excess(MAX_THREAD_TASK_COUNT, handler);
    }

    /// Returns the reply for a request that this leader can no longer answer.
    pub fn get_not_leader(&self) -> NotLeader {
        self.service.raft.get_not_leader()
    }

    /// Runs `operation`, unless the leadership ends first.
    pub async fn run_until_stopped<T>(&self, operation: impl Future<Output = RequestResult<T>>) -> RequestResult<T> {
        let mut stop_signal = self.stop_signal.clone();
        tokio::select! {
            biased;
            result = operation => result,
            _ = stop_signal.changed() => Err(RequestError::NotLeader),
        }
    }

    /// Returns once the state includes every change that a client can have seen before the call.
    async fn confirm_leadership(&self) -> RequestResult<()> {
        match self.service.raft.confirm_applied_state().await {
            Ok(term) if term == self.term => Ok(()),
            _ => Err(RequestError::NotLeader),
        }
    }

    /// Reads the state linearizably.
    pub async fn query_state<T>(&self, query: impl FnOnce(&State) -> StateResult<T>) -> RequestResult<T> {
        self.confirm_leadership().await?;
        self.read_state(query)
    }

    /// Reads the state, which is at least as new as the caller's last confirmation or proposal.
    fn read_state<T>(&self, query: impl FnOnce(&State) -> StateResult<T>) -> RequestResult<T> {
        let result = query(&self.service.raft.get_state().read_state());
        self.convert_result(result)
    }

    /// Stops the node if `result` is a failure of its disk.
    fn convert_result<T>(&self, result: StateResult<T>) -> RequestResult<T> {
        Ok(split_failure(result).map_err(|error| self.stop_node(Error::State(error)))??)
    }

    /// Returns the first value of `query`, which is evaluated now and after each change of one of `topics`.
    async fn wait_for_state<T>(
        &self,
        topics: &[Topic],
        query: impl Fn(&State) -> StateResult<Option<T>>,
    ) -> RequestResult<T> {
        self.notifier.topics.wait_until(topics, || self.read_state(&query).transpose()).await
    }

    fn stop_node(&self, error: Error) -> RequestError {
        // If the channel is full, an earlier error is already stopping the node.
        drop(self.service.fatal_errors.try_send(error));
        RequestError::NotLeader
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn only_the_end_of_the_leadership_ends_a_task() {
        let start_count = Cell::new(0);
        let start_task = || async {
            start_count.set(start_count.get() + 1);
            Err(if start_count.get() < 3 { MetadataError::StaleInode.into() } else { RequestError::NotLeader })
        };
        assert_eq!(repeat_after_refusal("test", start_task).await, Err(RequestError::NotLeader));
        assert_eq!(start_count.get(), 3);
    }
}

//! The handle through which a service uses its member.

use std::sync::Arc;

use epochfs_protocol::Role;
use epochfs_protocol::{LeaderResponse, NotLeader};
use epochfs_runtime::{Disk, Executor, Task, run_blocking, spawn_owned};
use epochfs_transport::{Endpoint, Router};
use openraft::async_runtime::WatchReceiver;
use openraft::impls::ProgressResponder;
use openraft::raft::AppendEntriesRequest;
use openraft::type_config::alias::CommittedLeaderIdOf;
use prometheus_client::registry::Registry;
use redb::ReadTransaction;
use tokio::sync::{mpsc, oneshot, watch};

use crate::leadership::confirmation::{QUEUE_CAPACITY, Waiter, confirm_commits, run_confirmations};
use crate::leadership::quorum_loss::suspend_heartbeats_without_quorum;
use crate::log::store::LogStore;
use crate::member::{METRICS_INTERVAL, Member, Raft};
use crate::metrics::MemberCollector;
use crate::parts::Parts;
use crate::peer::messages::{Addressed, ConfirmVote, RequestVote};
use crate::peer::network::Network;
use crate::recovery::announcement::announce_incarnation;
use crate::recovery::driver::RecoveryDriver;
use crate::recovery::state::Recovery;
use crate::state::digest::{DigestFunction, add_digest_methods};
use crate::state::store::StateStore;
use crate::storage::reserve::DiskWithReserve;
use crate::types::{Command, MemberId, TypeConfig};
use crate::{Options, StateError, StateMachine};

/// Upper limit of an encoded command.
pub const MAX_COMMAND_BYTES: usize = 4 << 20;

/// A member cannot start or continue.
#[derive(Debug, thiserror::Error)]
pub enum RaftError {
    /// The directory is unreadable, corrupt, or in another format.
    #[error(
        "cannot use the directory: {0}. If its file system is full, enlarge that. If it is damaged, and \
         `epochfs member list` shows three other members as current, empty it; the member then copies their state. \
         Otherwise keep it, because it may have the only copy of saved changes"
    )]
    Directory(#[from] std::io::Error),
    /// The directory is another member's, or a copy of it.
    #[error(
        "the directory belongs to the member {name} at {address}. Empty it; this member then copies the others' state"
    )]
    ForeignDirectory {
        /// The other member's name.
        name: String,
        /// The other member's address.
        address: String,
    },
    /// An option is invalid, or the disk has failed.
    #[error("the Raft member has stopped: {0}")]
    Stopped(String),
    /// The member has followed [`Options::shutdown_request`].
    #[error("the Raft member has shut down")]
    ShutDown,
}

/// One member of a service. It stops when its last clone, and the router that serves it, are dropped.
pub struct RaftNode<S> {
    state: Arc<S>,
    member: Arc<Member>,
    parts: Arc<Parts>,
    confirmations: mpsc::Sender<Waiter>,
    tasks: Arc<[Task; 3]>,
    /// Runs openraft, whose many tasks would otherwise wake several threads for each entry.
    executor: Arc<Executor>,
}

impl<S> Clone for RaftNode<S> {
    fn clone(&self) -> Self {
        let Self { state, member, parts, confirmations, tasks, executor } = self;
        Self {
            state: state.clone(),
            member: member.clone(),
            parts: parts.clone(),
            confirmations: confirmations.clone(),
            tasks: tasks.clone(),
            executor: executor.clone(),
        }
    }
}

impl<S: StateMachine> RaftNode<S> {
    /// Opens or formats `disk`, loads `state`, and adds the member's handlers to `router`, which the caller serves.
    pub async fn start(
        options: Options,
        state: Arc<S>,
        disk: Arc<dyn Disk>,
        endpoint: &Endpoint,
        router: &mut Router,
    ) -> Result<Self, RaftError> {
        let (executor, endpoint, untyped_state) =
            (Arc::new(Executor::start_polling("raft", options.busy_poll)), endpoint.new_isolated(), state.clone());
        let start = async move {
            let reserve_bytes = options.reserve_bytes;
            let disk = Arc::new(run_blocking(move || DiskWithReserve::open(disk, reserve_bytes)).await?);
            let log = LogStore::open(disk.clone(), S::SERVICE_NAME, S::FORMAT_VERSION).await?;
            let store = StateStore::open(disk.clone(), untyped_state, &options, log.get_last_purged()).await?;
            start_member(options, S::SERVICE_NAME, disk, endpoint, log, store).await
        };
        let member = executor.spawn_owned(start).await?;
        let parts = Arc::new(Parts::new(member.clone()));
        parts.add_peer_handlers(router);
        parts.add_administration_handlers(router);
        let served_member = member.clone();
        router.add_service_handlers(&member.endpoint, move || served_member.get_not_leader());
        let member_executor = executor.clone();
        let choose_executor = move |role: Role| role.includes(Role::Server).then(|| member_executor.clone());
        router.set_executor::<Addressed<AppendEntriesRequest<TypeConfig>>>(choose_executor.clone());
        router.set_executor::<Addressed<ConfirmVote>>(choose_executor.clone());
        // A new leader sends its entries on the connection of its vote request.
        router.set_executor::<Addressed<RequestVote>>(choose_executor);
        let (confirmations, confirmation_queue) = mpsc::channel(QUEUE_CAPACITY);
        let confirming_member = member.clone();
        let confirm_reads = async move { run_confirmations(&confirming_member, confirmation_queue).await };
        let tasks = Arc::new([
            executor.spawn_owned(member.clone().track_leadership()),
            executor.spawn_owned(run_member(parts.clone())),
            // It runs on the threads of its callers, which saves two wake-ups.
            match &member.options.request_executor {
                Some(request_executor) => request_executor.spawn_owned(confirm_reads),
                None => spawn_owned(confirm_reads),
            },
        ]);
        Ok(Self { state, member, parts, confirmations, tasks, executor })
    }

    /// Returns the state machine. It is current only after [`RaftNode::confirm_leadership`].
    pub fn get_state(&self) -> &Arc<S> {
        &self.state
    }

    /// Returns a view of the tables as of the last applied command. This call and reading from it may block on the disk.
    pub fn begin_read(&self) -> Result<ReadTransaction, StateError> {
        self.member.store.begin_read()
    }

    /// Serves the methods with which an administrator compares the members' states.
    pub fn add_digest_methods(&self, router: &mut Router, compute_digest: DigestFunction) {
        add_digest_methods(&self.member.store, router, compute_digest);
    }

    /// Commits and applies `command`. After `NotLeader` it may or may not take effect.
    ///
    /// # Panics
    ///
    /// If the encoded command exceeds [`MAX_COMMAND_BYTES`].
    pub async fn write(&self, command: &S::Command) -> LeaderResponse<S::Response> {
        self.write_in_term(self.member.get_leader_term()?, command).await
    }

    /// Like [`RaftNode::write`], but `command` enters the log only while this member is the leader of `term`.
    pub async fn write_in_term(&self, term: u64, command: &S::Command) -> LeaderResponse<S::Response> {
        let bytes = self.get_state().get_feature_version().encode_stored(command);
        assert!(bytes.len() <= MAX_COMMAND_BYTES, "a command of {} bytes exceeds MAX_COMMAND_BYTES", bytes.len());
        let leader_id = CommittedLeaderIdOf::<TypeConfig> { term, node_id: self.member.log.member_id };
        let operation = async {
            let (responder, receiver) = ProgressResponder::complete_only();
            let turn = self.member.wait_for_write_turn().await;
            self.member.raft.write(Command(bytes.into())).with_leader(leader_id).responder(responder).await.ok()?;
            drop(turn);
            let response = receiver.await.ok()?.ok()?;
            self.parts.witness_recorder.record_exposed_commit(response.log_id).await;
            response.data.value
        };
        let response = self.member.run_as_leader(term, operation).await?;
        Ok(*response.downcast().expect("the state machine returns its own response type"))
    }

    /// Returns when old disks can no longer hide an applied command. It must precede the destruction of data.
    pub async fn record_applied_state(&self) {
        if let Some(log_id) = self.member.read_metrics(|metrics| metrics.local_committed.max(metrics.last_applied)) {
            self.parts.witness_recorder.record_exposed_commit(log_id).await;
        }
    }

    /// Returns whether this leader's writes wait for [`Options::witness`].
    pub fn needs_witness(&self) -> bool {
        self.parts.witness_recorder.is_synchronous()
    }

    /// Returns the term once the state includes every command that was committed before the call.
    ///
    /// Concurrent calls share one round of heartbeats.
    pub async fn confirm_leadership(&self) -> LeaderResponse<u64> {
        confirm_commits(&self.member, self.member.get_leader_term()?).await
    }

    /// Returns the term once the state includes every command that any *leader* had applied before the call.
    ///
    /// It is cheaper than [`RaftNode::confirm_leadership`], and as good for a service whose followers reveal nothing.
    pub async fn confirm_applied_state(&self) -> LeaderResponse<u64> {
        let (waiter, term) = oneshot::channel();
        self.confirmations.send(waiter).await.map_err(|_| self.get_not_leader())?;
        term.await.map_err(|_| self.get_not_leader())
    }

    /// Returns a receiver of `Some(term)` while this member is the leader, has applied every command of earlier
    /// terms, and hears from a majority. The same term can return after `None`, with commands still in flight.
    pub fn watch_leadership(&self) -> watch::Receiver<Option<u64>> {
        self.member.leadership.subscribe()
    }

    /// Asks the most current other voter to become the leader. Returns false if there is none.
    pub async fn transfer_leadership(&self) -> bool {
        let successor_id = self.member.read_metrics(|metrics| {
            let (log_ids, reply_times) = metrics.replication.as_ref().zip(metrics.heartbeat.as_ref())?;
            let voter_ids = metrics.membership_config.voter_ids().filter(|id| *id != metrics.id);
            voter_ids.max_by_key(|id| (log_ids.get(id), reply_times.get(id).and_then(|time| time.as_deref())))
        });
        let Some(successor_id) = successor_id else { return false };
        self.member.raft.trigger().transfer_leader(successor_id).await.is_ok()
    }

    /// Asks the reachable voter with the next ID to become the leader, so that repeated transfers omit none.
    pub async fn rotate_leadership(&self) {
        let (own_id, membership) = (self.member.log.member_id, self.member.get_membership());
        let voter_ids = membership.voter_ids().filter(|id| *id != own_id && self.member.is_reachable(*id));
        if let Some(successor_id) = voter_ids.min_by_key(|id| id.wrapping_sub(own_id)) {
            // A trigger fails only after Raft has stopped, which the node reports.
            drop(self.member.raft.trigger().transfer_leader(successor_id).await);
        }
    }

    /// Returns whether this leader has no majority without a full member. It should then refuse to enlarge the state.
    pub fn is_full(&self) -> bool {
        self.parts.space_monitor.is_service_full()
    }

    /// Returns a receiver of each measurement of this member's free space. They are frequent when little is left.
    pub fn watch_free_space(&self) -> watch::Receiver<crate::FreeSpace> {
        self.parts.space_monitor.watch_free_space()
    }

    /// Returns whether any reachable member has started on a copy of its directory that was not confirmed to be current.
    pub async fn has_directory_copy(&self) -> bool {
        let descriptions = self.member.fetch_descriptions(&self.get_not_leader().member_addresses).await;
        self.member.log.is_copy || descriptions.iter().flatten().any(|description| description.is_copy)
    }

    /// Records that the directory is current. A service with [`Options::witness`] need not call it.
    pub async fn confirm_directory(&self) {
        self.member.record_identity().await;
    }

    /// Returns the response that directs a caller to the other members.
    pub fn get_not_leader(&self) -> NotLeader {
        self.member.get_not_leader()
    }

    /// Stores the state in the background, and returns when the member has stopped because of an error.
    pub async fn run_until_failed(&self) -> RaftError {
        let (member, parts) = (self.member.clone(), self.parts.clone());
        let failure = async move {
            let mut failure = member.failure.subscribe();
            let wait_for_divergence = async { failure.wait_for(Option::is_some).await.ok()?.clone() };
            tokio::select! {
                biased;
                error = wait_for_failure(member.clone()) => error,
                error = member.log.wait_for_failure() => RaftError::Stopped(error),
                error = member.store.run_transactions() => RaftError::Stopped(error.to_string()),
                Err(error) = parts.space_monitor.monitor_space() => RaftError::Stopped(error.to_string()),
                never = suspend_heartbeats_without_quorum(&member) => match never {},
                never = parts.space_monitor.report_while_full() => match never {},
                never = parts.witness_recorder.report_to_witness() => match never {},
                Some(error) = wait_for_divergence => RaftError::Stopped(error),
                () = member.options.shutdown_request.notified() => shut_down_member(&member).await,
            }
        };
        self.executor.spawn_owned(failure).await
    }

    /// Adds the member's metrics to `registry`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        registry.register_collector(Box::new(MemberCollector(Arc::downgrade(&self.parts))));
    }
}

async fn start_member(
    options: Options,
    service_name: &'static str,
    disk: Arc<DiskWithReserve>,
    endpoint: Endpoint,
    log: LogStore,
    store: StateStore,
) -> Result<Arc<Member>, RaftError> {
    let network = Network {
        endpoint: endpoint.clone(),
        own_address: options.address.clone(),
        control_timeout: options.get_silence_timeout() / 2,
        heartbeat_interval: options.heartbeat_interval,
    };
    let config = options.to_config().validate().map_err(|error| RaftError::Stopped(error.to_string()))?;
    let raft = Raft::new(log.member_id, Arc::new(config), network, log.clone(), store.clone()).await;
    let raft = raft.map_err(|error| RaftError::Stopped(error.to_string()))?;
    check_directory_owner(&raft, log.member_id, &options).await?;
    let recovery = Recovery::new(log.is_newly_formatted, log.was_shut_down);
    Ok(Arc::new(Member {
        options,
        service_name,
        raft,
        failure: watch::Sender::new(None),
        log,
        store,
        disk,
        endpoint,
        recovery: recovery.into(),
        leadership: watch::Sender::new(None),
        write_turn: Default::default(),
    }))
}

/// Refuses a copy of another member's directory, with which two nodes would vote under one ID.
///
/// Only the name or only the address can differ because it is spelled in another way.
async fn check_directory_owner(raft: &Raft, member_id: MemberId, options: &Options) -> Result<(), RaftError> {
    let owner =
        raft.with_raft_state(move |state| state.membership_state.effective().get_node(&member_id).cloned()).await;
    match owner.map_err(|error| RaftError::Stopped(error.to_string()))? {
        Some(owner) if owner.name != options.name && owner.address != options.address => {
            Err(RaftError::ForeignDirectory { name: owner.name, address: owner.address })
        }
        _ => Ok(()),
    }
}

/// Returns once this node answers at the address that its service has recorded for it.
///
/// A member that has moved with its directory could win an election, and the others would direct every caller to its
/// old address.
async fn wait_for_recorded_address(member: &Member) {
    let member_id = member.log.member_id;
    let owner =
        member.raft.with_raft_state(move |state| state.membership_state.effective().get_node(&member_id).cloned());
    let Some(owner) = owner.await.ok().flatten().filter(|owner| owner.address != member.options.address) else {
        return;
    };
    while member.fetch_description(&owner.address).await.is_none_or(|description| description.member_id != member_id) {
        tracing::warn!(
            recorded_address = owner.address,
            "this member does not answer at its recorded address; restore node.address, or empty the directory and run \
             `epochfs member add --replace`"
        );
        tokio::time::sleep(member.options.get_silence_timeout()).await;
    }
}

async fn run_member(parts: Arc<Parts>) {
    let member = &*parts.member;
    wait_for_recorded_address(member).await;
    let mut recovery_driver = RecoveryDriver::new(member);
    recovery_driver.finish_survey().await;
    futures::join!(announce_incarnation(member), parts.prober.probe_periodically(), async {
        recovery_driver.catch_up().await;
        // Without a witness, the whole service can be on old disks. It then calls `RaftNode::confirm_directory`.
        if member.options.witness.is_some() {
            member.record_identity().await;
        }
        parts.bootstrap.create_service().await;
        parts.membership_editor.maintain_members().await;
    });
}

/// A member whose directory may be old writes no shutdown record.
async fn shut_down_member(member: &Member) -> RaftError {
    let description = member.describe();
    if (description.is_recovered || description.has_shutdown_record)
        && let Err(error) = member.log.record_shutdown().await
    {
        return RaftError::Stopped(error.to_string());
    }
    RaftError::ShutDown
}

async fn wait_for_failure(member: Arc<Member>) -> RaftError {
    let mut metrics = member.raft.metrics();
    loop {
        let is_closed = metrics.changed().await.is_err();
        match member.read_metrics(|metrics| metrics.running_state.clone()) {
            Err(error) => return RaftError::Stopped(error.to_string()),
            Ok(()) if is_closed => return RaftError::Stopped("its task has ended".to_owned()),
            Ok(()) => tokio::time::sleep(METRICS_INTERVAL).await,
        }
    }
}

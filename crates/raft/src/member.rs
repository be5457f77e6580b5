//! One running member: its leadership, and its handlers for the requests of other members.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use epochfs_protocol::{LeaderResponse, Method, NotLeader};
use epochfs_runtime::record_coverage;
use epochfs_transport::{Endpoint, Router};
use futures::future::join_all;
use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{AppendEntriesRequest, SnapshotResponse, TransferLeaderRequest, VoteResponse};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::Options;
use crate::continuation::AwaitedMembers;
use crate::database::run_storage_operation;
use crate::incarnations::Incarnations;
use crate::log_store::LogStore;
use crate::messages::{
    Addressed, AppendReply, Describe, Description, FenceMembers, InstallSnapshot, PeerError, PeerResult, RequestVote,
    SendChunk,
};
use crate::network::HEARTBEAT_LANE;
use crate::recovery::Recovery;
use crate::reserve::DiskWithReserve;
use crate::snapshot::IncomingSnapshot;
use crate::space::{ReportFull, SpaceState};
use crate::state_store::StateStore;
use crate::types::{Raft, RaftMetrics, Snapshot, TypeConfig, Vote};
use crate::witness::WitnessState;

/// Least time between two checks of openraft's metrics, which change several times for each entry.
pub(crate) const METRICS_INTERVAL: Duration = Duration::from_millis(2);

pub(crate) struct Member {
    pub options: Options,
    pub service_name: &'static str,
    pub raft: Raft,
    pub log: LogStore,
    pub store: StateStore,
    pub disk: Arc<DiskWithReserve>,
    pub space: SpaceState,
    pub endpoint: Endpoint,
    pub recovery: Mutex<Recovery>,
    /// See [`Description::has_shutdown_record`].
    pub has_shutdown_record: AtomicBool,
    pub awaited_members: Mutex<AwaitedMembers>,
    pub witness_state: WitnessState,
    /// When a Raft request for another member ID last arrived, and its sender's address.
    pub foreign_request: Mutex<Option<(tokio::time::Instant, String)>>,
    /// The reason why the member must stop.
    pub failure: watch::Sender<Option<String>>,
    /// The sender of the last Raft request. It may have joined after the end of this member's log.
    pub last_sender_address: Mutex<Option<String>>,
    /// See [`crate::RaftNode::watch_leadership`].
    pub leadership: watch::Sender<Option<u64>>,
    /// Held during a change of the members.
    pub membership_lock: tokio::sync::Mutex<()>,
    pub incoming_snapshot: tokio::sync::Mutex<Option<IncomingSnapshot>>,
}

impl Member {
    /// Returns what `read` computes from openraft's current metrics.
    pub fn read_metrics<T>(&self, read: impl FnOnce(&RaftMetrics) -> T) -> T {
        read(&self.raft.metrics().borrow_watched())
    }

    pub fn get_not_leader(&self) -> NotLeader {
        self.read_metrics(|metrics| {
            let membership = &metrics.membership_config;
            let leader = metrics.current_leader.filter(|&leader| leader != metrics.id);
            NotLeader {
                leader_address: leader.and_then(|id| Some(membership.get_node(&id)?.address.clone())),
                member_addresses: membership.nodes().map(|(_, member)| member.address.clone()).collect(),
            }
        })
    }

    /// Runs `operation` while this member is the leader of `term`. An operation returns `None` if it is not.
    pub async fn run_as_leader<T>(&self, term: u64, operation: impl Future<Output = Option<T>>) -> LeaderResponse<T> {
        let mut leadership = self.leadership.subscribe();
        let result = tokio::select! {
            biased;
            _ = leadership.wait_for(|&current_term| current_term != Some(term)) => None,
            result = operation => result,
        };
        result.ok_or_else(|| self.get_not_leader())
    }

    pub fn get_leader_term(&self) -> LeaderResponse<u64> {
        let term = *self.leadership.borrow();
        term.ok_or_else(|| self.get_not_leader())
    }

    /// Keeps `leadership` current until openraft stops.
    pub async fn track_leadership(self: Arc<Self>) {
        let mut metrics = self.raft.metrics();
        let silence_timeout = self.options.get_silence_timeout();
        loop {
            let term = self.read_metrics(|metrics| {
                let has_applied_earlier_terms =
                    metrics.last_applied.is_some_and(|log_id| log_id.leader_id == metrics.vote.leader_id);
                let is_sole_voter = metrics.membership_config.voter_ids().eq([metrics.id]);
                self.log.set_sole_voter(is_sole_voter);
                let is_leader = metrics.state == ServerState::Leader && metrics.running_state.is_ok();
                (is_leader && has_applied_earlier_terms && self.has_quorum(metrics)).then_some(metrics.current_term)
            });
            if self.leadership.send_if_modified(|current_term| std::mem::replace(current_term, term) != term) {
                record_coverage("raft: leadership changed");
                tracing::info!(service = self.service_name, leader_term = ?term, "leadership changed");
            }
            tokio::time::sleep(METRICS_INTERVAL).await;
            if let Ok(Err(_)) = tokio::time::timeout(silence_timeout / 2, metrics.changed()).await {
                self.leadership.send_replace(None);
                return;
            }
        }
    }

    pub fn describe(&self) -> Description {
        // Recovery changes these values in the opposite order.
        let is_recovered = *self.recovery.lock() == Recovery::Finished;
        let incarnations = self.log.get_incarnations();
        let has_shutdown_record = self.has_shutdown_record.load(Ordering::SeqCst);
        let (vote, last_log_id) = self.log.get_position();
        Description {
            service_name: self.service_name.to_owned(),
            member_id: self.log.member_id,
            name: self.options.name.clone(),
            vote,
            last_log_id,
            membership: self.read_metrics(|metrics| (*metrics.membership_config).clone()),
            is_recovered,
            has_shutdown_record,
            incarnations,
            fences: self.log.get_fences(),
            is_stalled: self.log.is_stalled(),
            is_copy: self.log.is_copy,
        }
    }

    /// Returns the description of the node at `address`, if it answers.
    pub async fn fetch_description(&self, address: &str) -> Option<Description> {
        let channel = self.endpoint.get_channel(address, HEARTBEAT_LANE);
        channel.call(&Describe, self.options.get_silence_timeout() / 2).await.ok()
    }

    /// Returns, for each of `addresses`, the description of its node if that answers and runs this service.
    pub async fn fetch_descriptions(&self, addresses: &[String]) -> Vec<Option<Description>> {
        let descriptions = join_all(addresses.iter().map(|address| self.fetch_description(address))).await;
        let is_same_service = |description: &Description| description.service_name == self.service_name;
        descriptions.into_iter().map(|description| description.filter(is_same_service)).collect()
    }

    pub fn add_peer_handlers(self: &Arc<Self>, router: &mut Router) {
        let member = self.clone();
        router.add_method(move |_: Describe| std::future::ready(member.describe()));
        let member = self.clone();
        router.add_method(move |request: FenceMembers| member.clone().handle_fence(request));
        let member = self.clone();
        router.add_method(move |request: Incarnations| member.clone().handle_incarnations(request));
        let member = self.clone();
        router.add_method(move |ReportFull(member_id)| {
            member.space.report_times.lock().insert(member_id, tokio::time::Instant::now());
            std::future::ready(())
        });
        self.add_peer_handler(router, Self::handle_append);
        self.add_peer_handler(router, |member, message: Addressed<TransferLeaderRequest<TypeConfig>>| async move {
            // The request starts an election.
            if *member.recovery.lock() != Recovery::Finished {
                return Err(PeerError::Recovering);
            }
            member.raft.handle_transfer_leader(message.request).await.map_err(PeerError::from_failure)
        });
        self.add_peer_handler(router, Self::handle_vote);
        self.add_peer_handler(router, Self::handle_confirmation);
        self.add_peer_handler(router, Self::handle_chunk);
        self.add_peer_handler(router, Self::handle_installation);
    }

    fn add_peer_handler<R, T, F>(self: &Arc<Self>, router: &mut Router, handler: fn(Arc<Self>, Addressed<R>) -> F)
    where
        R: Send + 'static,
        Addressed<R>: Method<Response = PeerResult<T>>,
        F: Future<Output = PeerResult<T>> + Send + 'static,
    {
        let member = self.clone();
        router.add_method(move |message: Addressed<R>| {
            let member = member.clone();
            async move {
                if message.member_id != member.log.member_id {
                    *member.foreign_request.lock() = Some((tokio::time::Instant::now(), message.sender_address));
                    return Err(PeerError::WrongMember);
                }
                *member.last_sender_address.lock() = Some(message.sender_address.clone());
                if *member.recovery.lock() == Recovery::Surveying {
                    return Err(PeerError::Recovering);
                }
                handler(member, message).await
            }
        });
    }

    async fn handle_append(
        self: Arc<Self>,
        message: Addressed<AppendEntriesRequest<TypeConfig>>,
    ) -> PeerResult<AppendReply> {
        let AppendEntriesRequest { vote, prev_log_id, ref entries, .. } = message.request;
        self.check_leader_log(vote, prev_log_id.into_iter().chain(entries.iter().map(|entry| entry.log_id)))?;
        let has_entries = !entries.is_empty();
        let handler = async { self.raft.append_entries(message.request).await.map_err(PeerError::from_failure) };
        match self.run_unless_fenced(vote, &message.sender_address, handler).await {
            // A leader steps down only for a higher vote. This one names no member, which could take it for its own.
            Err(PeerError::Fenced) => Ok(AppendReply::HigherVote(Vote::new(vote.leader_id.term.saturating_add(1), 0))),
            Ok(Ok(log_id)) if has_entries => {
                // A transfer that its sender has given up would keep the state database from reusing pages.
                drop(self.incoming_snapshot.try_lock().map(|mut snapshot| snapshot.take()));
                Ok(AppendReply::Accepted(log_id))
            }
            result => result.map(Into::into),
        }
    }

    async fn handle_vote(self: Arc<Self>, message: Addressed<RequestVote>) -> PeerResult<VoteResponse<TypeConfig>> {
        let RequestVote { request, is_pre_vote } = message.request;
        if !self.recovery.lock().permits_vote(request.last_log_id) {
            record_coverage("raft: vote withheld");
            return Err(PeerError::Recovering);
        }
        let vote = request.vote;
        let handler = async {
            let response = if is_pre_vote { self.raft.pre_vote(request).await } else { self.raft.vote(request).await };
            response.map_err(PeerError::from_failure)
        };
        self.run_unless_fenced(vote, &message.sender_address, handler).await
    }

    async fn handle_chunk(self: Arc<Self>, Addressed { request: message, .. }: Addressed<SendChunk>) -> PeerResult<()> {
        let mut incoming_snapshot = self.incoming_snapshot.lock().await;
        let snapshot = match message.chunk_index {
            0 => None,
            _ => Some(take_transfer(&mut incoming_snapshot, message.transfer_id, message.chunk_index)?),
        };
        // An earlier transfer must free its space first.
        *incoming_snapshot = None;
        let (disk, store) = (self.disk.clone(), self.store.clone());
        let result = run_storage_operation(move || {
            let create_snapshot =
                || store.open_view().map(|base| IncomingSnapshot::create(disk, message.transfer_id, base));
            let mut snapshot = snapshot.map_or_else(create_snapshot, Ok)?;
            snapshot.add_chunk(&message.chunk)?;
            Ok(snapshot)
        });
        *incoming_snapshot = Some(result.await.map_err(PeerError::from_failure)?);
        Ok(())
    }

    async fn handle_installation(
        self: Arc<Self>,
        Addressed { request: message, .. }: Addressed<InstallSnapshot>,
    ) -> PeerResult<SnapshotResponse<TypeConfig>> {
        let incoming_snapshot =
            take_transfer(&mut *self.incoming_snapshot.lock().await, message.transfer_id, message.chunk_count)?;
        let result = run_storage_operation(move || {
            let view = incoming_snapshot.into_view()?;
            Ok(Snapshot { meta: view.read_meta()?, snapshot: view })
        });
        let snapshot = result.await.map_err(PeerError::from_failure)?;
        self.check_leader_log(message.vote, snapshot.meta.last_log_id.into_iter())?;
        self.raft.install_full_snapshot(message.vote, snapshot).await.map_err(PeerError::from_failure)
    }
}

/// Takes `snapshot` if it is the transfer `transfer_id` and has exactly `chunk_count` chunks.
fn take_transfer(
    snapshot: &mut Option<IncomingSnapshot>,
    transfer_id: u64,
    chunk_count: u64,
) -> PeerResult<IncomingSnapshot> {
    let snapshot =
        snapshot.take_if(|snapshot| (snapshot.transfer_id, snapshot.chunk_count) == (transfer_id, chunk_count));
    snapshot.ok_or_else(|| PeerError::Failed(format!("no transfer {transfer_id} with chunk_count {chunk_count}")))
}

//! The parts of a running member, and the handlers that pass requests to them.

use std::future::ready;
use std::sync::Arc;

use epochfs_protocol::Method;
use epochfs_protocol::raft::{
    ChangeMembers, ContinueWithoutMembers, CreateService, GetMemberState, ListMembers, MemberState,
};
use epochfs_runtime::record_coverage;
use epochfs_transport::Router;
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, TransferLeaderResponse, VoteResponse};

use crate::leadership::confirmation::handle_confirmation;
use crate::leadership::witness_recorder::WitnessRecorder;
use crate::log::incarnations::Incarnations;
use crate::member::Member;
use crate::membership::bootstrap::Bootstrap;
use crate::membership::editor::MembershipEditor;
use crate::membership::probe::MemberProber;
use crate::peer::messages::{
    Addressed, AppendReply, Describe, FenceMembers, PeerError, PeerResult, ReportFull, RequestVote,
};
use crate::peer::snapshot_receiver::SnapshotReceiver;
use crate::recovery::announcement::handle_incarnations;
use crate::recovery::fence::{handle_fence, run_unless_fenced};
use crate::space::monitor::SpaceMonitor;
use crate::types::{TypeConfig, Vote};

/// Each part owns its state, and has no reference to a part that refers to it.
pub(crate) struct Parts {
    pub member: Arc<Member>,
    pub bootstrap: Bootstrap,
    pub membership_editor: MembershipEditor,
    snapshot_receiver: SnapshotReceiver,
    pub prober: Arc<MemberProber>,
    pub space_monitor: Arc<SpaceMonitor>,
    pub witness_recorder: WitnessRecorder,
}

impl Parts {
    pub fn new(member: Arc<Member>) -> Self {
        let space_monitor = Arc::new(SpaceMonitor::new(member.clone()));
        let prober = Arc::new(MemberProber::new(member.clone(), space_monitor.clone()));
        Self {
            bootstrap: Bootstrap::new(member.clone()),
            membership_editor: MembershipEditor::new(member.clone(), prober.clone()),
            snapshot_receiver: SnapshotReceiver::new(member.clone()),
            prober,
            space_monitor,
            witness_recorder: WitnessRecorder::new(member.clone()),
            member,
        }
    }

    pub fn add_peer_handlers(self: &Arc<Self>, router: &mut Router) {
        self.add_handler(router, |parts, _: Describe| ready(parts.member.describe()));
        self.add_handler(router, async |parts, request: FenceMembers| handle_fence(&parts.member, request).await);
        self.add_handler(router, async |parts, request: Incarnations| {
            handle_incarnations(&parts.member, request).await
        });
        self.add_handler(router, async |parts, request: ReportFull| parts.space_monitor.handle_report(request));
        self.add_raft_handler(router, Self::handle_append);
        self.add_raft_handler(router, Self::handle_leadership_transfer);
        self.add_raft_handler(router, Self::handle_vote);
        self.add_raft_handler(
            router,
            |parts, message| async move { handle_confirmation(&parts.member, message).await },
        );
        self.add_raft_handler(
            router,
            |parts, message| async move { parts.snapshot_receiver.handle_chunk(message).await },
        );
        self.add_raft_handler(router, |parts, message| async move {
            parts.snapshot_receiver.handle_installation(message).await
        });
    }

    pub fn add_administration_handlers(self: &Arc<Self>, router: &mut Router) {
        self.add_handler(router, |parts, _: GetMemberState| ready(parts.get_member_state()));
        self.add_handler(router, async |parts, ContinueWithoutMembers { names }| {
            parts.member.recovery.lock().skip_members(&names)
        });
        self.add_handler(router, async |parts, _: ListMembers| parts.membership_editor.handle_list().await);
        self.add_handler(router, async |parts, request: CreateService| parts.bootstrap.handle_creation(request).await);
        self.add_handler(router, async |parts, request: ChangeMembers| {
            parts.membership_editor.handle_change(request).await
        });
    }

    fn add_handler<M: Method, F>(
        self: &Arc<Self>,
        router: &mut Router,
        handler: impl Fn(Arc<Self>, M) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = M::Response> + Send + 'static,
    {
        let parts = self.clone();
        router.add_method(move |request: M| handler(parts.clone(), request));
    }

    /// Adds a handler for requests that name this member, once it has surveyed the others.
    fn add_raft_handler<R, T, F>(self: &Arc<Self>, router: &mut Router, handler: fn(Arc<Self>, Addressed<R>) -> F)
    where
        R: Send + 'static,
        Addressed<R>: Method<Response = PeerResult<T>>,
        F: Future<Output = PeerResult<T>> + Send + 'static,
    {
        self.add_handler(router, move |parts, message: Addressed<R>| async move {
            if message.member_id != parts.member.log.member_id {
                parts.bootstrap.record_foreign_request(message.sender_address);
                return Err(PeerError::WrongMember);
            }
            if !parts.member.recovery.lock().admit_request(&message.sender_address) {
                return Err(PeerError::Recovering);
            }
            handler(parts, message).await
        });
    }

    fn get_member_state(&self) -> MemberState {
        let membership = self.member.get_membership();
        let is_leader = self.member.leadership.borrow().is_some();
        let missing_bytes = self.space_monitor.get_missing_bytes();
        let outdated_connection_count = self.member.endpoint.count_outdated_clients() as u64;
        let recovery = self.member.recovery.lock();
        MemberState {
            name: self.member.options.name.clone(),
            is_leader,
            member_names: membership.nodes().map(|(_, node)| (node.address.clone(), node.name.clone())).collect(),
            awaited_names: recovery.iter_awaited_names().cloned().collect(),
            missing_bytes,
            is_behind_witness: recovery.is_behind_witness(),
            outdated_connection_count,
        }
    }

    async fn handle_append(
        self: Arc<Self>,
        message: Addressed<AppendEntriesRequest<TypeConfig>>,
    ) -> PeerResult<AppendReply> {
        let AppendEntriesRequest { vote, prev_log_id, ref entries, .. } = message.request;
        self.member.check_leader_log(vote, prev_log_id.into_iter().chain(entries.iter().map(|entry| entry.log_id)))?;
        let has_entries = !entries.is_empty();
        let handler = async { self.member.raft.append_entries(message.request).await.map_err(PeerError::from_failure) };
        match run_unless_fenced(&self.member, vote, &message.sender_address, handler).await {
            // A leader steps down only for a higher vote. This one names no member, which could take it for its own.
            Err(PeerError::Fenced) => Ok(AppendReply::HigherVote(Vote::new(vote.leader_id.term.saturating_add(1), 0))),
            Ok(Ok(log_id)) if has_entries => {
                self.snapshot_receiver.discard_idle_transfer();
                Ok(AppendReply::Accepted(log_id))
            }
            result => result.map(Into::into),
        }
    }

    async fn handle_leadership_transfer(
        self: Arc<Self>,
        message: Addressed<TransferLeaderRequest<TypeConfig>>,
    ) -> PeerResult<TransferLeaderResponse<TypeConfig>> {
        // The request starts an election.
        if !self.member.recovery.lock().is_finished() {
            return Err(PeerError::Recovering);
        }
        self.member.raft.handle_transfer_leader(message.request).await.map_err(PeerError::from_failure)
    }

    async fn handle_vote(self: Arc<Self>, message: Addressed<RequestVote>) -> PeerResult<VoteResponse<TypeConfig>> {
        let RequestVote { request, is_pre_vote } = message.request;
        if !self.member.recovery.lock().permits_vote(request.last_log_id) {
            record_coverage("raft: vote withheld");
            return Err(PeerError::Recovering);
        }
        let vote = request.vote;
        let handler = async {
            let response = if is_pre_vote {
                self.member.raft.pre_vote(request).await
            } else {
                self.member.raft.vote(request).await
            };
            response.map_err(PeerError::from_failure)
        };
        run_unless_fenced(&self.member, vote, &message.sender_address, handler).await
    }
}

//! The coordinator's side of configuration changes. All groups of one map revision share their messages and syncs.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use epochfs_map::Member;
use epochfs_protocol::map::{ActivateProposals, Activation, ReportCorruptTail};
use epochfs_protocol::peer::{GetLogEnds, PeerRefusal, StageTails, StagedCopy, Tail};
use epochfs_replication::{TailTransfer, select_coordinator};
use epochfs_runtime::{Backoff, Batcher, record_coverage, spawn};
use epochfs_types::{GroupIndex, Revision, Version};
use futures::StreamExt;
use futures::future::{join_all, select};
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use crate::maintenance::repair::Repairer;
use crate::migration::staging::Stager;
use crate::node::{CALL_TIMEOUT, DISK_CALL_TIMEOUT, Node, create_backoff};

/// Limit on the table entries in one request, which keeps it below the transport's message limit.
const MAX_BATCH_TABLE_ENTRIES: usize = 65_536;

/// Another coordinator may drop records that are not saved, so a read error has to last for this long first.
const TAIL_CHECK_INTERVAL: Duration = Duration::from_secs(30);

/// Time after which a member that fails to stage is reported. A corrupt tail has another coordinator before that.
const STAGING_TIMEOUT: Duration = TAIL_CHECK_INTERVAL.saturating_mul(3);

/// Shortest time between two requests for activations.
const ACTIVATION_INTERVAL: Duration = Duration::from_millis(5);

/// A group with the revision of its proposal.
type ProposalKey = (GroupIndex, Revision);

/// Carries out proposals.
pub struct Coordinator {
    node: Arc<Node>,
    repairer: Arc<Repairer>,
    stager: Arc<Stager>,
    activations: Batcher<Activation, ()>,
}

impl Coordinator {
    pub fn new(node: &Arc<Node>, repairer: &Arc<Repairer>, stager: &Arc<Stager>) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            repairer: repairer.clone(),
            stager: stager.clone(),
            activations: Default::default(),
        })
    }

    /// Carries out the proposals that name this server as a candidate. The map has already sealed their groups.
    pub async fn coordinate_proposals(self: Arc<Self>, proposals: Vec<ProposalKey>) {
        // Groups with the same candidates are elected together, so that a failed candidate delays only its own.
        let mut elections: BTreeMap<Vec<Member>, Vec<ProposalKey>> = BTreeMap::new();
        for (group, revision) in proposals {
            if let Some(proposal) = self.node.groups.lock(group).get_proposal(revision) {
                elections.entry(proposal.coordinator_candidates.to_vec()).or_default().push((group, revision));
            }
        }
        let coordinator = &self;
        join_all(elections.into_iter().map(|(candidates, proposals)| async move {
            let proposals = coordinator.elect_coordinator(&candidates, proposals).await;
            select(pin!(coordinator.transfer_tails(&proposals)), pin!(coordinator.report_corrupt_tails(&proposals)))
                .await;
        }))
        .await;
    }

    /// Asks for another coordinator wherever two consecutive checks cannot read the tail. It never returns.
    async fn report_corrupt_tails(&self, proposals: &[ProposalKey]) {
        let mut failed_groups = BTreeSet::new();
        loop {
            sleep(TAIL_CHECK_INTERVAL).await;
            for &(group, proposal_revision) in proposals.iter().filter(|key| self.is_proposal_current(**key)) {
                let tail_extents = self.node.groups.lock(group).list_tail_extents(usize::MAX);
                if self.repairer.check_extents(group, tail_extents).await {
                    failed_groups.remove(&group);
                } else if !failed_groups.insert(group) {
                    let report = ReportCorruptTail { coordinator: self.node.identity, group, proposal_revision };
                    // The next check repeats a report that fails.
                    let _ = self.node.map_service.call_leader(&report, CALL_TIMEOUT).await;
                }
            }
        }
    }

    /// Returns the proposals for which this server has the longest log among `candidates`.
    async fn elect_coordinator(
        self: &Arc<Self>,
        candidates: &[Member],
        proposals: Vec<ProposalKey>,
    ) -> Vec<ProposalKey> {
        if candidates.len() > 1 {
            record_coverage("coordinator: elected among restarted members");
        }
        let replies = join_all(candidates.iter().map(|candidate| self.query_log_ends(*candidate, &proposals))).await;
        let is_elected = |index: usize| {
            let log_ends: Option<Vec<_>> = replies.iter().map(|reply| *reply.get(index)?).collect();
            log_ends
                .and_then(|log_ends| select_coordinator(&log_ends))
                .is_some_and(|winner| candidates[winner] == self.node.identity)
        };
        (0..proposals.len()).filter(|index| is_elected(*index)).map(|index| proposals[index]).collect()
    }

    /// Asks `member` until it answers, or until all `proposals` are replaced.
    async fn query_log_ends(self: &Arc<Self>, member: Member, proposals: &[ProposalKey]) -> Vec<Option<Version>> {
        let mut backoff = create_backoff();
        while proposals.iter().any(|proposal| self.is_proposal_current(*proposal)) {
            let request = GetLogEnds { member, proposals: proposals.to_vec() };
            let reply = match self.node.peers.get_peer(member.server_id) {
                Some(peer) => {
                    let reply = peer.call_with_relay(&self.node, |peer| &peer.control, request, CALL_TIMEOUT).await;
                    reply.map(|reply| reply.response)
                }
                None => Some(self.clone().handle_get_log_ends(request).await),
            };
            if let Some(Ok(log_ends)) = reply {
                return log_ends;
            }
            backoff.wait_for_retry().await;
        }
        Vec::new()
    }

    pub async fn handle_get_log_ends(
        self: Arc<Self>,
        request: GetLogEnds,
    ) -> Result<Vec<Option<Version>>, PeerRefusal> {
        self.node.admit_proposals(request.member, &request.proposals).await?;
        let proposals = request.proposals.into_iter();
        Ok(proposals.map(|(group, revision)| self.node.groups.lock(group).get_sealed_log_end(revision)).collect())
    }

    fn is_proposal_current(&self, (group, revision): ProposalKey) -> bool {
        self.node.groups.lock(group).get_proposal(revision).is_some()
    }

    /// Stages each group's tail on its proposed members, and asks for its activation once all three have it.
    async fn transfer_tails(self: &Arc<Self>, proposals: &[ProposalKey]) {
        let mut transfers: BTreeMap<_, _> =
            proposals.iter().filter_map(|proposal| Some((proposal.0, self.create_transfer(*proposal)?))).collect();
        let mut requests: FuturesUnordered<_> = create_batches(&transfers)
            .into_iter()
            .map(|(member, tails)| self.send_tails(member, tails, None))
            .collect();
        let (start_time, mut failure_reports) = (Instant::now(), BTreeMap::new());
        while let Some((member, results, backoff)) = requests.next().await {
            let mut failed_tails = Vec::new();
            for (group, copy) in results {
                let transfer = transfers.get_mut(&group).expect("each result belongs to a transfer");
                match copy {
                    Some(copy) => {
                        if let Some(activation) = transfer.record_staging(group, member, copy) {
                            self.request_activation(activation);
                        }
                    }
                    None if self.is_proposal_current((group, transfer.get_tail().proposal_revision)) => {
                        failed_tails.push((group, transfer.get_tail().clone()));
                    }
                    None => {}
                }
            }
            failure_reports.remove(&member);
            if let (Some((group, _)), Some(peer)) = (failed_tails.first(), self.node.peers.get_peer(member.server_id)) {
                let duration = start_time.elapsed();
                peer.log_failure("stage a tail", *group, format_args!("no success after {duration:.1?}; see its log"));
                failure_reports.extend((duration > STAGING_TIMEOUT).then(|| (member, peer.start_failure_report())));
            }
            if !failed_tails.is_empty() {
                record_coverage("coordinator: tail sent again");
                requests.push(self.send_tails(member, failed_tails, Some(backoff.unwrap_or_else(create_backoff))));
            }
        }
    }

    fn create_transfer(&self, (group, revision): ProposalKey) -> Option<TailTransfer> {
        let mut locked = self.node.groups.lock(group);
        let has_tail_extents = locked.has_tail_extents();
        locked.start_transfer(revision, has_tail_extents)
    }

    /// Makes one attempt to stage `tails` on `member`, after the delay of `backoff` if it is a retry.
    async fn send_tails(
        self: &Arc<Self>,
        member: Member,
        tails: Vec<(GroupIndex, Tail)>,
        mut backoff: Option<Backoff>,
    ) -> (Member, Vec<(GroupIndex, Option<StagedCopy>)>, Option<Backoff>) {
        if let Some(backoff) = &mut backoff {
            backoff.wait_for_retry().await;
        }
        let groups: Vec<_> = tails.iter().map(|(group, _)| *group).collect();
        let request = StageTails { member, coordinator: self.node.identity.server_id, tails };
        let copies = match self.node.peers.get_peer(member.server_id) {
            Some(peer) => {
                let reply = peer.call_with_relay(&self.node, |peer| &peer.control, request, DISK_CALL_TIMEOUT).await;
                let result = reply.map(|reply| reply.response);
                if matches!(result, Some(Err(_))) {
                    // The refusal can come from another server that answers at the member's address.
                    peer.suspect_failure();
                }
                result
            }
            None => Some(self.stager.clone().handle_stage_tails(request).await),
        };
        let copies = copies.and_then(Result::ok).unwrap_or_default().into_iter().chain(std::iter::repeat(None));
        (member, groups.into_iter().zip(copies).collect(), backoff)
    }

    fn request_activation(self: &Arc<Self>, activation: Activation) {
        let coordinator = self.clone();
        self.activations.submit(activation, move |activations| coordinator.clone().send_activations(activations));
    }

    /// Does not wait for the reply. The leader commits a request together with the later ones, in one epoch.
    async fn send_activations(self: Arc<Self>, activations: Vec<Activation>) -> Vec<()> {
        let request = ActivateProposals { coordinator: self.node.identity, activations };
        // The call fails only for reasons that also stop the map follower, and with it the server.
        spawn(async move { _ = self.node.map_service.call_leader(&request, CALL_TIMEOUT).await });
        sleep(ACTIVATION_INTERVAL).await;
        Vec::new()
    }
}

/// Groups the tails by the member that must stage them. Most tails are empty, and must not wait for the others' records.
fn create_batches(transfers: &BTreeMap<GroupIndex, TailTransfer>) -> Vec<(Member, Vec<(GroupIndex, Tail)>)> {
    let mut batches = Vec::new();
    let mut open_batches: BTreeMap<(Member, bool), (usize, Vec<_>)> = BTreeMap::new();
    for (group, transfer) in transfers {
        let tail = transfer.get_tail();
        for member in transfer.get_members() {
            let key = (*member, tail.versions.until > tail.versions.after);
            let (entry_count, tails) = open_batches.entry(key).or_default();
            *entry_count += 1 + tail.tables.requests.len() + tail.tables.files.len();
            tails.push((*group, tail.clone()));
            if *entry_count >= MAX_BATCH_TABLE_ENTRIES {
                batches.extend(open_batches.remove(&key).map(|(_, tails)| (*member, tails)));
            }
        }
    }
    batches.extend(open_batches.into_iter().map(|((member, _), (_, tails))| (member, tails)));
    batches
}

//! Keeps a member whose directory is an old copy from using votes and entries that it has forgotten.
//!
//! A member cannot tell from its directory whether that is old. After every restart it therefore surveys the other
//! voters, adopts the highest vote among them, and treats the longest log among them as its own when it votes.
//! The members that do not answer are fenced, see [`crate::fence`]. It waits for them if they may have the only
//! current log, see [`crate::survey`] and [`crate::witness`].

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::Ordering;

use epochfs_runtime::record_coverage;
use futures::future::join_all;
use openraft::raft::VoteRequest;
use tokio::time::{Instant, sleep};

use crate::fence::merge_fences;
use crate::incarnations::Incarnations;
use crate::member::Member;
use crate::messages::FenceMembers;
use crate::network::HEARTBEAT_LANE;
use crate::survey::Survey;
use crate::types::{LogId, MemberId, Vote};

/// By voter, the members that it has fenced for this member. A second fence would end another term.
pub(crate) type FencedIds = BTreeMap<MemberId, BTreeSet<MemberId>>;

/// Terms that a member skips when it continues without others. Their logs then lose every later election.
const SKIPPED_TERM_COUNT: u64 = 1 << 20;

/// Number of silence timeouts for which a survey waits for voters that it does not need.
const SURVEY_TIMEOUT_COUNT: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Recovery {
    /// The member handles no Raft request.
    Surveying,
    /// The member accepts entries, is no candidate, and votes only for a log that reaches `required_log_id`.
    CatchingUp { required_log_id: Option<LogId> },
    /// The member's log has every entry that the member may have acknowledged and that may be committed.
    Finished,
}

impl Recovery {
    pub fn permits_vote(&self, candidate_log_id: Option<LogId>) -> bool {
        match *self {
            Self::Surveying => false,
            Self::CatchingUp { required_log_id } => candidate_log_id >= required_log_id,
            Self::Finished => true,
        }
    }
}

impl Member {
    /// Returns when the member may handle Raft requests.
    pub async fn finish_survey(&self, fenced_ids: &mut FencedIds) {
        let deadline = Instant::now() + self.options.get_silence_timeout() * SURVEY_TIMEOUT_COUNT;
        while *self.recovery.lock() == Recovery::Surveying {
            let has_timed_out = Instant::now() >= deadline;
            let mut survey = self.run_survey().await;
            if self.conclude_survey(&mut survey, fenced_ids, has_timed_out).await
                && self.start_incarnation(&survey).await.is_ok()
            {
                return self.require_log(survey.get_longest_voter_log());
            }
            sleep(self.options.heartbeat_interval).await;
        }
    }

    /// Returns when the member may vote and be a candidate without restriction.
    pub async fn catch_up(&self, fenced_ids: &mut FencedIds) {
        let get_recovery = || *self.recovery.lock();
        while let Recovery::CatchingUp { mut required_log_id } = get_recovery() {
            record_coverage("raft: member catching up");
            sleep(self.options.heartbeat_interval).await;
            if self.log.get_position().1 < required_log_id {
                // Each survey is valid by itself. Repeating it drops an uncommitted log whose only holder has failed.
                let mut survey = self.run_survey().await;
                if self.conclude_survey(&mut survey, fenced_ids, true).await {
                    required_log_id = survey.get_longest_voter_log();
                }
            }
            self.require_log(required_log_id);
        }
        self.awaited_members.lock().names.clear();
        self.raft.runtime_config().elect(true);
    }

    /// Returns whether `survey` covers everything that this member may have forgotten, and its vote is adopted.
    async fn conclude_survey(&self, survey: &mut Survey, fenced_ids: &mut FencedIds, has_timed_out: bool) -> bool {
        if !survey.is_verified(&survey.descriptions[&survey.member_id])
            && self.has_shutdown_record.swap(false, Ordering::SeqCst)
        {
            record_coverage("raft: old shutdown record detected");
        }
        if !self.fence_missing_members(survey, fenced_ids).await || !survey.has_enough_answers(has_timed_out) {
            self.awaited_members.lock().names.clear();
            return false;
        }
        let is_behind_witness = self.is_behind_witness(survey).await;
        let must_wait = self.awaited_members.lock().update_members(survey, is_behind_witness == Some(true));
        !must_wait && is_behind_witness.is_some() && self.adopt_highest_vote(survey).await
    }

    fn require_log(&self, required_log_id: Option<LogId>) {
        let is_current = self.log.get_position().1 >= required_log_id;
        *self.recovery.lock() = if is_current { Recovery::Finished } else { Recovery::CatchingUp { required_log_id } };
    }

    /// Stores the fences and incarnations in `survey`, which an old directory lacks, and this member's next incarnation.
    async fn start_incarnation(&self, survey: &Survey) -> io::Result<()> {
        let descriptions = || survey.descriptions.values();
        self.log.update_fences(|fences| descriptions().for_each(|other| merge_fences(fences, &other.fences))).await?;
        let update = |incarnations: &mut Incarnations| {
            descriptions().for_each(|other| incarnations.merge_numbers(&other.incarnations));
            incarnations.increment_number(survey.member_id);
        };
        self.log.update_incarnations(update).await
    }

    /// Asks the known members, the last sender, and the members of every newer membership that the answers reveal.
    async fn run_survey(&self) -> Survey {
        let member_id = self.log.member_id;
        let mut survey = Survey {
            member_id,
            descriptions: [(member_id, self.describe())].into(),
            silent_addresses: BTreeSet::new(),
        };
        let mut asked_addresses = BTreeSet::from([self.options.address.clone()]);
        loop {
            let mut addresses: Vec<_> = survey.get_membership().nodes().map(|(_, node)| node.address.clone()).collect();
            if addresses.is_empty() {
                addresses.clone_from(&self.options.initial_members);
            }
            addresses.extend(self.last_sender_address.lock().clone());
            addresses.retain(|address| asked_addresses.insert(address.clone()));
            if addresses.is_empty() {
                return survey;
            }
            for (description, address) in self.fetch_descriptions(&addresses).await.into_iter().zip(addresses) {
                match description {
                    Some(description) => drop(survey.descriptions.insert(description.member_id, description)),
                    None => drop(survey.silent_addresses.insert(address)),
                }
            }
        }
    }

    /// Makes the voters in `survey` fence the members that it lacks, and updates their descriptions. Returns success.
    async fn fence_missing_members(&self, survey: &mut Survey, fenced_ids: &mut FencedIds) -> bool {
        let (silent_ids, membership) = (survey.list_missing_members(), survey.get_membership().clone());
        let other_voters =
            membership.voter_ids().filter(|voter| *voter != survey.member_id && !silent_ids.contains(voter));
        let calls = other_voters.filter_map(|voter| {
            let request = FenceMembers { member_ids: &silent_ids - fenced_ids.entry(voter).or_default() };
            let channel = self.endpoint.get_channel(&membership.get_node(&voter)?.address, HEARTBEAT_LANE);
            (!request.member_ids.is_empty())
                .then_some(async move { (voter, channel.call(&request, self.options.get_silence_timeout()).await) })
        });
        let mut is_fenced = true;
        for (voter, result) in join_all(calls).await {
            match result {
                Ok(Ok(description)) if description.member_id == voter => {
                    fenced_ids.entry(voter).or_default().extend(&silent_ids);
                    survey.descriptions.insert(voter, description);
                }
                _ => is_fenced = false,
            }
        }
        is_fenced && *survey.get_membership() == membership
    }

    /// Raises this member's vote to the highest in `survey`, so that it refuses earlier leaders. Returns success.
    async fn adopt_highest_vote(&self, survey: &Survey) -> bool {
        let get_own_leader_id = || self.log.get_position().0.map(|vote| vote.leader_id);
        let mut highest_leader_id = survey.descriptions.values().filter_map(|other| Some(other.vote?.leader_id)).max();
        if !survey.list_awaited_members().is_empty() {
            let next_term = highest_leader_id.map_or(0, |id| id.term).saturating_add(SKIPPED_TERM_COUNT);
            let term = *self.awaited_members.lock().continuation_term.get_or_insert(next_term);
            highest_leader_id = highest_leader_id.max(Some(Vote::new(term, 0).leader_id));
        }
        if let Some(leader_id) = highest_leader_id.filter(|_| highest_leader_id > get_own_leader_id()) {
            // A vote for this member itself would make it a candidate again, in a term that it has already used.
            let member_id = leader_id.node_id + u64::from(leader_id.node_id == self.log.member_id);
            let request = VoteRequest::new(Vote::new(leader_id.term, member_id), self.log.get_position().1);
            if leader_id.term > 0 && self.raft.vote(request).await.is_ok() {
                return get_own_leader_id() >= highest_leader_id;
            }
            return leader_id.term == 0;
        }
        true
    }
}

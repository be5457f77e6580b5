//! Keeps a member whose directory is an old copy from using votes and entries that it has forgotten.
//!
//! A member cannot tell from its directory whether that is old. After every restart it therefore surveys the other
//! voters, adopts the highest vote among them, and treats the longest log among them as its own when it votes.
//! The members that do not answer are fenced, see [`crate::fence`].

use std::collections::{BTreeMap, BTreeSet};

use epochfs_runtime::record_coverage;
use futures::future::join_all;
use openraft::raft::VoteRequest;
use tokio::time::{Instant, sleep};

use crate::member::Member;
use crate::messages::{Description, FenceMembers};
use crate::network::HEARTBEAT_LANE;
use crate::types::{LogId, MemberId, StoredMembership, Vote};

/// Number of silence timeouts after which a bare majority suffices for a survey. So many members have then failed
/// that the service could not tolerate an old directory as well.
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

/// The descriptions of this member and of the nodes that answered.
struct Survey {
    member_id: MemberId,
    descriptions: BTreeMap<MemberId, Description>,
    /// Number of addresses without an answer.
    silent_count: usize,
}

impl Survey {
    /// Returns the membership of the longest log.
    fn get_membership(&self) -> &StoredMembership {
        let descriptions = self.descriptions.values();
        &descriptions
            .max_by_key(|description| description.last_log_id)
            .expect("a survey includes its member")
            .membership
    }

    fn list_silent_members(&self) -> BTreeSet<MemberId> {
        let member_ids = self.get_membership().nodes().map(|(member_id, _)| *member_id);
        member_ids.filter(|member_id| !self.descriptions.contains_key(member_id)).collect()
    }

    /// A learner can have a longer log than any voter. No candidate could match it, and none needs to.
    fn get_longest_voter_log(&self) -> Option<LogId> {
        self.get_membership().voter_ids().filter_map(|voter| self.descriptions.get(&voter)?.last_log_id).max()
    }

    /// Returns whether every quorum that this member may have been part of has another member in the survey.
    fn is_conclusive(&self, has_timed_out: bool) -> bool {
        let configurations = self.get_membership().get_joint_config();
        if configurations.is_empty() {
            return self.silent_count == 0;
        }
        configurations.iter().all(|voters| self.covers_voters(voters, has_timed_out))
    }

    /// Returns whether an elected leader has answered. Otherwise more answers are worth waiting for.
    fn includes_leader(&self) -> bool {
        let votes = self.descriptions.values().filter_map(|description| description.vote);
        let highest_vote = votes.max_by_key(|vote| (vote.leader_id, vote.committed));
        highest_vote.is_some_and(|vote| vote.committed && self.descriptions.contains_key(&vote.leader_id.node_id))
    }

    fn covers_voters(&self, voters: &BTreeSet<MemberId>, has_timed_out: bool) -> bool {
        let majority_count = voters.len() / 2 + 1;
        let answers = || voters.iter().filter_map(|voter| self.descriptions.get(voter));
        let recovered_count = answers().filter(|other| other.is_recovered && other.member_id != self.member_id).count();
        answers().count() == voters.len()
            || (recovered_count > voters.len() - majority_count && self.includes_leader())
            || (has_timed_out && answers().count() >= majority_count)
    }
}

impl Member {
    /// Returns when the member may vote and be a candidate without restriction.
    pub async fn recover(&self) {
        let deadline = Instant::now() + self.options.get_silence_timeout() * SURVEY_TIMEOUT_COUNT;
        let mut fenced_ids = BTreeMap::new();
        // Each survey is valid by itself. Repeating it drops an uncommitted log whose only holder has failed.
        while *self.recovery.lock() != Recovery::Finished {
            let has_timed_out = Instant::now() >= deadline;
            let mut survey = self.run_survey().await;
            let is_fenced = self.fence_silent_members(&mut survey, &mut fenced_ids).await;
            if is_fenced && survey.is_conclusive(has_timed_out) && self.adopt_highest_vote(&survey).await {
                let required_log_id = survey.get_longest_voter_log();
                if self.log.get_position().1 >= required_log_id {
                    *self.recovery.lock() = Recovery::Finished;
                    break;
                }
                record_coverage("raft: member catching up");
                *self.recovery.lock() = Recovery::CatchingUp { required_log_id };
            }
            sleep(self.options.heartbeat_interval).await;
        }
        self.raft.runtime_config().elect(true);
    }

    /// Asks the known members, the last sender, and the members of every newer membership that the answers reveal.
    async fn run_survey(&self) -> Survey {
        let member_id = self.log.member_id;
        let mut survey = Survey { member_id, descriptions: [(member_id, self.describe())].into(), silent_count: 0 };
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
            for description in self.fetch_descriptions(&addresses).await {
                match description {
                    Some(description) => drop(survey.descriptions.insert(description.member_id, description)),
                    None => survey.silent_count += 1,
                }
            }
        }
    }

    /// Makes the voters in `survey` fence the members that it lacks, and updates their descriptions. Returns success.
    ///
    /// `fenced_ids` has, by voter, the members that it has fenced before. A second fence would end another term.
    async fn fence_silent_members(
        &self,
        survey: &mut Survey,
        fenced_ids: &mut BTreeMap<MemberId, BTreeSet<MemberId>>,
    ) -> bool {
        let (silent_ids, membership) = (survey.list_silent_members(), survey.get_membership().clone());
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
        let highest_leader_id = survey.descriptions.values().filter_map(|other| Some(other.vote?.leader_id)).max();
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

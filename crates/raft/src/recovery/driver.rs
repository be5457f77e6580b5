//! Runs the surveys of a restarted member, and carries out what its [`crate::recovery::state::Recovery`] decides.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use epochfs_runtime::record_coverage;
use futures::future::join_all;
use openraft::raft::VoteRequest;
use tokio::time::{Instant, sleep, timeout};

use crate::log::fences::merge_fences;
use crate::log::incarnations::Incarnations;
use crate::member::Member;
use crate::peer::messages::FenceMembers;
use crate::peer::network::HEARTBEAT_CHANNEL;
use crate::recovery::announcement::publish_incarnation;
use crate::recovery::state::{Phase, SurveyVerdict, WitnessAnswer};
use crate::recovery::survey::Survey;
use crate::types::{LogId, MemberId, Vote};

/// Number of silence timeouts for which a survey waits for voters that it does not need.
const SURVEY_TIMEOUT_COUNT: u32 = 3;

pub(crate) struct RecoveryDriver<'a> {
    member: &'a Member,
    /// By voter, the members that it has fenced for this member. A second fence would end another term.
    fenced_ids: BTreeMap<MemberId, BTreeSet<MemberId>>,
    /// The answers of the witness, which stay valid while it is down.
    witnessed_incarnations: Incarnations,
}

impl<'a> RecoveryDriver<'a> {
    pub fn new(member: &'a Member) -> Self {
        Self { member, fenced_ids: BTreeMap::new(), witnessed_incarnations: Incarnations::default() }
    }

    /// Returns when the member may handle Raft requests.
    pub async fn finish_survey(&mut self) {
        let deadline = Instant::now() + self.member.options.get_silence_timeout() * SURVEY_TIMEOUT_COUNT;
        while self.get_phase() == Phase::Surveying {
            let has_timed_out = Instant::now() >= deadline;
            let mut survey = self.run_survey().await;
            if self.conclude_survey(&mut survey, has_timed_out).await && self.start_incarnation(&survey).await.is_ok() {
                publish_incarnation(self.member, &survey).await;
                return self.require_log(survey.get_longest_voter_log());
            }
            sleep(self.member.options.heartbeat_interval).await;
        }
    }

    /// Returns when the member may vote and be a candidate without restriction.
    pub async fn catch_up(&mut self) {
        while let Phase::CatchingUp { mut required_log_id } = self.get_phase() {
            record_coverage("raft: member catching up");
            sleep(self.member.options.heartbeat_interval).await;
            if self.member.log.get_position().1 < required_log_id {
                // Each survey is valid by itself. Repeating it drops an uncommitted log whose only holder has failed.
                let mut survey = self.run_survey().await;
                if self.conclude_survey(&mut survey, true).await {
                    required_log_id = survey.get_longest_voter_log();
                }
            }
            self.require_log(required_log_id);
        }
        self.member.raft.runtime_config().elect(true);
    }

    /// Stores the fences and incarnations in `survey`, which an old directory lacks, and this member's next incarnation.
    async fn start_incarnation(&self, survey: &Survey) -> io::Result<()> {
        let descriptions = || survey.descriptions.values();
        self.member
            .log
            .update_fences(|fences| descriptions().for_each(|other| merge_fences(fences, &other.fences)))
            .await?;
        let update = |incarnations: &mut Incarnations| {
            survey.iter_incarnations().for_each(|other| incarnations.merge_numbers(other));
            incarnations.increment_number(survey.member_id);
        };
        self.member.log.update_incarnations(update).await
    }

    /// Asks the known members, the last sender, and the members of every newer membership that the answers reveal.
    async fn run_survey(&self) -> Survey {
        let member_id = self.member.log.member_id;
        let mut survey = Survey {
            member_id,
            descriptions: [(member_id, self.member.describe())].into(),
            silent_addresses: BTreeSet::new(),
            witnessed_incarnations: self.witnessed_incarnations.clone(),
        };
        let mut asked_addresses = BTreeSet::from([self.member.options.address.clone()]);
        loop {
            let mut addresses: Vec<_> = survey.get_membership().nodes().map(|(_, node)| node.address.clone()).collect();
            if addresses.is_empty() {
                addresses.clone_from(&self.member.options.initial_members);
            }
            addresses.extend(self.member.recovery.lock().get_last_sender_address());
            addresses.retain(|address| asked_addresses.insert(address.clone()));
            if addresses.is_empty() {
                return survey;
            }
            for (description, address) in self.member.fetch_descriptions(&addresses).await.into_iter().zip(addresses) {
                match description {
                    Some(description) => drop(survey.descriptions.insert(description.member_id, description)),
                    None => drop(survey.silent_addresses.insert(address)),
                }
            }
        }
    }

    /// Makes the voters in `survey` fence the members that it lacks, and updates their descriptions. Returns success.
    async fn fence_missing_members(&mut self, survey: &mut Survey) -> bool {
        let (silent_ids, membership) = (survey.list_missing_members(), survey.get_membership().clone());
        let other_voters =
            membership.voter_ids().filter(|voter| *voter != survey.member_id && !silent_ids.contains(voter));
        let member = self.member;
        let calls = other_voters.filter_map(|voter| {
            let request = FenceMembers { member_ids: &silent_ids - self.fenced_ids.entry(voter).or_default() };
            let channel = member.endpoint.get_channel(&membership.get_node(&voter)?.address, HEARTBEAT_CHANNEL);
            (!request.member_ids.is_empty())
                .then_some(async move { (voter, channel.call(&request, member.options.get_silence_timeout()).await) })
        });
        let mut is_fenced = true;
        for (voter, result) in join_all(calls).await {
            match result {
                Ok(Ok(description)) if description.member_id == voter => {
                    self.fenced_ids.entry(voter).or_default().extend(&silent_ids);
                    survey.descriptions.insert(voter, description);
                }
                _ => is_fenced = false,
            }
        }
        is_fenced && *survey.get_membership() == membership
    }

    /// Returns whether `survey` covers everything that this member may have forgotten, and its vote is adopted.
    async fn conclude_survey(&mut self, survey: &mut Survey, has_timed_out: bool) -> bool {
        let recovery = &self.member.recovery;
        recovery.lock().check_shutdown_record(survey);
        if !self.fence_missing_members(survey).await || !survey.has_enough_answers(has_timed_out) {
            recovery.lock().record_incomplete_survey();
            return false;
        }
        let witness_answer = self.query_witness(survey).await;
        recovery.lock().check_shutdown_record(survey);
        let verdict = recovery.lock().judge_survey(survey, witness_answer);
        match verdict {
            SurveyVerdict::Repeat => false,
            SurveyVerdict::AdoptVote(None) => true,
            SurveyVerdict::AdoptVote(Some(vote)) => self.adopt_vote(vote).await,
        }
    }

    /// Asks the witness, if the service has one and a missing member may have the only current log.
    async fn query_witness(&mut self, survey: &mut Survey) -> Option<WitnessAnswer> {
        let options = &self.member.options;
        let witness = options.witness.as_ref().filter(|_| !survey.list_decisive_members().is_empty())?;
        let queries = futures::future::join(witness.read_position(), witness.read_incarnations());
        let (position, incarnations) = timeout(options.get_silence_timeout(), queries).await.ok().unzip();
        self.witnessed_incarnations.merge_numbers(&incarnations.unwrap_or_default().into());
        survey.witnessed_incarnations.clone_from(&self.witnessed_incarnations);
        Some(WitnessAnswer { position, is_recording: witness.is_recording() })
    }

    /// Raises this member's vote to at least `leader_id`. Returns success.
    async fn adopt_vote(&self, Vote { leader_id, .. }: Vote) -> bool {
        let log = &self.member.log;
        let has_vote = || log.get_position().0.is_some_and(|vote| vote.leader_id >= leader_id);
        if leader_id.term == 0 || has_vote() {
            return true;
        }
        // A vote for this member itself would make it a candidate again, in a term that it has already used.
        let member_id = leader_id.node_id + u64::from(leader_id.node_id == log.member_id);
        let request = VoteRequest::new(Vote::new(leader_id.term, member_id), log.get_position().1);
        self.member.raft.vote(request).await.is_ok() && has_vote()
    }

    fn get_phase(&self) -> Phase {
        self.member.recovery.lock().get_phase()
    }

    fn require_log(&self, required_log_id: Option<LogId>) {
        let last_log_id = self.member.log.get_position().1;
        self.member.recovery.lock().require_log(last_log_id, required_log_id);
    }
}

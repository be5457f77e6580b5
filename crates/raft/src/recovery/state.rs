//! The state of one member's recovery. It uses no clock and no I/O; [`crate::recovery::driver`] feeds it with surveys.

use std::collections::{BTreeMap, BTreeSet};

use epochfs_runtime::record_coverage;
use epochfs_types::LogPosition;

use crate::recovery::survey::Survey;
use crate::types::{LogId, MemberId, Vote, convert_log_id};

/// Terms that a member skips when it continues without others. Their logs then lose every later election.
const SKIPPED_TERM_COUNT: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Phase {
    /// The member handles no Raft request.
    #[default]
    Surveying,
    /// The member accepts entries, is no candidate, and votes only for a log that reaches `required_log_id`.
    CatchingUp { required_log_id: Option<LogId> },
    /// The member's log has every entry that the member may have acknowledged and that may be committed.
    Finished,
}

/// The result of a query of the witness.
pub(crate) struct WitnessAnswer {
    /// The highest recorded position, or `None` after a timeout.
    pub position: Option<Option<LogPosition>>,
    pub is_recording: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum SurveyVerdict {
    /// The member may have forgotten something that the survey lacks.
    Repeat,
    /// The survey suffices once the member's vote has reached this one, so that it refuses earlier leaders.
    AdoptVote(Option<Vote>),
}

#[derive(Default)]
pub(crate) struct Recovery {
    phase: Phase,
    has_shutdown_record: bool,
    /// The sender of the last Raft request. It may have joined after the end of this member's log.
    last_sender_address: Option<String>,
    /// The witness's lowest answer since this member's start. A later one does not depend on what it has forgotten.
    lowest_witness_position: Option<Option<LogPosition>>,
    /// Whether the witness has shown that only the awaited voters have a committed entry. They cannot be skipped then.
    is_behind_witness: bool,
    /// The voters without which this member cannot finish its survey.
    awaited_names: BTreeMap<MemberId, String>,
    /// The operator has accepted the loss of what only these members have. A restart forgets that.
    skipped_ids: BTreeSet<MemberId>,
    /// The term in which this member continues without `skipped_ids`.
    continuation_term: Option<u64>,
}

impl Recovery {
    pub fn new(is_newly_formatted: bool, has_shutdown_record: bool) -> Self {
        let phase = if is_newly_formatted { Phase::Finished } else { Phase::Surveying };
        Self { phase, has_shutdown_record, ..Self::default() }
    }

    pub fn get_phase(&self) -> Phase {
        self.phase
    }

    pub fn is_finished(&self) -> bool {
        self.phase == Phase::Finished
    }

    /// See [`crate::peer::messages::Description::has_shutdown_record`].
    pub fn has_shutdown_record(&self) -> bool {
        self.has_shutdown_record
    }

    pub fn get_last_sender_address(&self) -> Option<String> {
        self.last_sender_address.clone()
    }

    pub fn iter_awaited_names(&self) -> impl Iterator<Item = &String> {
        self.awaited_names.values()
    }

    pub fn is_behind_witness(&self) -> bool {
        self.is_behind_witness && !self.awaited_names.is_empty()
    }

    pub fn permits_vote(&self, candidate_log_id: Option<LogId>) -> bool {
        match self.phase {
            Phase::Surveying => false,
            Phase::CatchingUp { required_log_id } => candidate_log_id >= required_log_id,
            Phase::Finished => true,
        }
    }

    /// Records the sender of a Raft request, and returns whether the member may handle it.
    pub fn admit_request(&mut self, sender_address: &str) -> bool {
        if !self.is_finished() {
            self.last_sender_address = Some(sender_address.to_owned());
        }
        self.phase != Phase::Surveying
    }

    /// Ends the wait for the awaited members in `skipped_names`.
    pub fn skip_members(&mut self, skipped_names: &BTreeSet<String>) {
        for (member_id, name) in self.awaited_names.extract_if(.., |_, name| skipped_names.contains(name)) {
            tracing::warn!(member = name, "continuing without a member, as an operator has requested");
            self.skipped_ids.insert(member_id);
        }
    }

    /// Discards the shutdown record if a member in `survey` has seen a later run of this one.
    pub fn check_shutdown_record(&mut self, survey: &Survey) {
        if !survey.is_verified(&survey.descriptions[&survey.member_id]) && std::mem::take(&mut self.has_shutdown_record)
        {
            record_coverage("raft: old shutdown record detected");
        }
    }

    /// Records a survey that too few members have answered to tell which are awaited.
    pub fn record_incomplete_survey(&mut self) {
        self.awaited_names.clear();
    }

    /// Judges `survey`, whose missing members are fenced. `witness_answer` is `None` if no witness had to be asked.
    pub fn judge_survey(&mut self, survey: &Survey, witness_answer: Option<WitnessAnswer>) -> SurveyVerdict {
        let is_behind_witness = witness_answer.map_or(Some(false), |answer| self.compare_with_witness(survey, answer));
        self.is_behind_witness = is_behind_witness == Some(true);
        self.update_awaited_names(survey);
        if !self.awaited_names.is_empty() || is_behind_witness.is_none() {
            return SurveyVerdict::Repeat;
        }
        let mut highest_id = survey.descriptions.values().filter_map(|other| Some(other.vote?.leader_id)).max();
        if !survey.list_awaited_members().is_empty() {
            let next_term = highest_id.map_or(0, |id| id.term).saturating_add(SKIPPED_TERM_COUNT);
            highest_id = highest_id.max(Some(Vote::new(*self.continuation_term.get_or_insert(next_term), 0).leader_id));
        }
        SurveyVerdict::AdoptVote(highest_id.map(|id| Vote::new(id.term, id.node_id)))
    }

    /// Ends the survey, and also the recovery if `last_log_id` has reached `required_log_id`.
    pub fn require_log(&mut self, last_log_id: Option<LogId>, required_log_id: Option<LogId>) {
        self.phase = Phase::CatchingUp { required_log_id };
        if last_log_id >= required_log_id {
            self.phase = Phase::Finished;
            self.awaited_names.clear();
        }
    }

    /// Returns whether a committed entry is known or suspected to be in no log of `survey`, or `None` if the witness has
    /// never answered.
    fn compare_with_witness(&mut self, survey: &Survey, answer: WitnessAnswer) -> Option<bool> {
        self.lowest_witness_position = answer.position.into_iter().chain(self.lowest_witness_position).min();
        let is_suspect = survey.may_lack_unrecorded_entries() && answer.is_recording;
        let longest_position = survey.get_longest_voter_log().map(convert_log_id);
        self.lowest_witness_position.map(|position| is_suspect || longest_position < position)
    }

    fn update_awaited_names(&mut self, survey: &Survey) {
        let awaited_ids = match self.is_behind_witness {
            true => survey.list_decisive_members(),
            false => &survey.list_awaited_members() - &self.skipped_ids,
        };
        let nodes = survey.get_membership().nodes().filter(|(id, _)| awaited_ids.contains(id));
        let names: BTreeMap<_, _> = nodes.map(|(&id, node)| (id, node.name.clone())).collect();
        if !names.is_empty() && names != self.awaited_names {
            record_coverage("raft: waiting for a missing member");
            tracing::warn!(members = ?names.values(), "waiting for members that may have newer state; see `epochfs status`");
        }
        self.awaited_names = names;
    }
}

#[cfg(test)]
mod tests {
    use openraft::Membership;

    use super::*;
    use crate::peer::messages::Description;
    use crate::types::{MemberInfo, StoredMembership};

    fn create_log_id(index: u64) -> LogId {
        LogId::new(Vote::new(7, 1).leader_id, index)
    }

    /// Returns the survey of member 1 of five after a power loss. All logs end at index 10, and member 5 is missing.
    fn create_survey() -> Survey {
        let create_node = |id| (id, MemberInfo { name: format!("member-{id}"), address: format!("address-{id}") });
        let membership =
            Membership::new(vec![(1..=5).collect()], BTreeMap::from_iter((1..=5).map(create_node))).unwrap();
        let describe_member = |member_id| Description {
            member_id,
            vote: Some(Vote::new(7, 1)),
            last_log_id: Some(create_log_id(10)),
            membership: StoredMembership::new(None, membership.clone()),
            ..Description::default()
        };
        let descriptions = (1..=4).map(|member_id| (member_id, describe_member(member_id))).collect();
        Survey {
            member_id: 1,
            descriptions,
            silent_addresses: ["address-5".to_owned()].into(),
            witnessed_incarnations: Default::default(),
        }
    }

    fn create_answer(index: Option<u64>) -> Option<WitnessAnswer> {
        Some(WitnessAnswer {
            position: index.map(|index| Some(convert_log_id(create_log_id(index)))),
            is_recording: true,
        })
    }

    #[test]
    fn skipped_member_ends_the_wait_in_a_far_later_term() {
        let (mut recovery, survey) = (Recovery::new(false, false), create_survey());
        assert_eq!(recovery.judge_survey(&survey, None), SurveyVerdict::Repeat);
        assert_eq!(Vec::from_iter(recovery.iter_awaited_names()), ["member-5"]);
        recovery.skip_members(&["member-5".to_owned()].into());
        assert_eq!(recovery.judge_survey(&survey, create_answer(None)), SurveyVerdict::Repeat);
        let expected_verdict = SurveyVerdict::AdoptVote(Some(Vote::new(7 + SKIPPED_TERM_COUNT, 0)));
        assert_eq!(recovery.judge_survey(&survey, create_answer(Some(10))), expected_verdict);
    }

    #[test]
    fn member_with_the_only_copy_of_a_recorded_entry_cannot_be_skipped() {
        let (mut recovery, survey) = (Recovery::new(false, false), create_survey());
        assert_eq!(recovery.judge_survey(&survey, create_answer(Some(11))), SurveyVerdict::Repeat);
        recovery.skip_members(&["member-5".to_owned()].into());
        assert_eq!(recovery.judge_survey(&survey, create_answer(None)), SurveyVerdict::Repeat);
        assert!(recovery.is_behind_witness());
    }

    #[test]
    fn member_votes_only_for_the_required_log_until_it_has_it() {
        let [short_id, required_id] = [9, 10].map(|index| Some(create_log_id(index)));
        let mut recovery = Recovery::new(false, false);
        assert!(!recovery.admit_request("address-2") && !recovery.permits_vote(required_id));
        recovery.require_log(short_id, required_id);
        assert!(recovery.admit_request("address-2") && recovery.permits_vote(required_id));
        assert!(!recovery.permits_vote(short_id));
        recovery.require_log(required_id, required_id);
        assert!(recovery.is_finished() && recovery.permits_vote(short_id));
    }
}

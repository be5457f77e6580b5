//! Decides whether the members that answer a restarted member have everything that it may have forgotten.

use std::collections::{BTreeMap, BTreeSet};

use epochfs_runtime::{Safeguard, is_safeguard_enabled};

use crate::log::incarnations::Incarnations;
use crate::peer::messages::Description;
use crate::types::{LogId, MemberId, StoredMembership};

/// Number of members whose directories may be old or empty at the same time.
const MAX_DAMAGED_COUNT: usize = 2;

/// The descriptions of this member and of the nodes that answered.
pub(crate) struct Survey {
    pub member_id: MemberId,
    pub descriptions: BTreeMap<MemberId, Description>,
    /// The addresses without an answer.
    pub silent_addresses: BTreeSet<String>,
    /// What the witness has recorded, as far as this member has asked it.
    pub witnessed_incarnations: Incarnations,
}

impl Survey {
    /// Returns the membership of the longest log.
    pub fn get_membership(&self) -> &StoredMembership {
        let descriptions = self.descriptions.values();
        &descriptions
            .max_by_key(|description| description.last_log_id)
            .expect("a survey includes its member")
            .membership
    }

    /// Returns the members without a description. Each is silent, or its node has a new directory.
    pub fn list_missing_members(&self) -> BTreeSet<MemberId> {
        let member_ids = self.get_membership().nodes().map(|(member_id, _)| *member_id);
        member_ids.filter(|member_id| !self.descriptions.contains_key(member_id)).collect()
    }

    /// A learner can have a longer log than any voter. No candidate could match it, and none needs to.
    pub fn get_longest_voter_log(&self) -> Option<LogId> {
        self.get_membership().voter_ids().filter_map(|voter| self.descriptions.get(&voter)?.last_log_id).max()
    }

    /// Returns the silent voters that may have the only copy of a committed entry or of an election's votes.
    ///
    /// That is possible if the missing voters and those with an old directory can form a majority.
    pub fn list_awaited_members(&self) -> BTreeSet<MemberId> {
        self.list_silent_voters(|description| self.is_verified(description))
    }

    /// Like [`Self::list_awaited_members`], but distrusts shutdown records, which a block-level snapshot preserves.
    pub fn list_decisive_members(&self) -> BTreeSet<MemberId> {
        self.list_silent_voters(|description| description.is_recovered)
    }

    /// Returns whether the missing voters and those on copies exceed a majority.
    ///
    /// The witness need not know of an entry that so many had, and they may all have lost it.
    pub fn may_lack_unrecorded_entries(&self) -> bool {
        self.get_membership().get_joint_config().iter().any(|voters| {
            let copy_count = self.iter_answers(voters).filter(|other| other.is_copy && !other.is_recovered).count();
            let missing_count = voters.len() - self.iter_answers(voters).count();
            missing_count + copy_count.min(MAX_DAMAGED_COUNT) > voters.len() / 2 + 1
        })
    }

    fn list_silent_voters(&self, is_current: impl Fn(&Description) -> bool) -> BTreeSet<MemberId> {
        let (membership, missing_ids) = (self.get_membership(), self.list_missing_members());
        let is_silent =
            |id: &MemberId| membership.get_node(id).is_some_and(|node| self.silent_addresses.contains(&node.address));
        let mut awaited_ids = BTreeSet::new();
        for voters in membership.get_joint_config() {
            let (silent_ids, emptied_ids): (Vec<_>, Vec<_>) = (voters & &missing_ids).into_iter().partition(is_silent);
            let unverified_count = self.iter_answers(voters).filter(|other| !is_current(other)).count();
            let max_old_count = unverified_count.min(MAX_DAMAGED_COUNT.saturating_sub(emptied_ids.len()));
            if silent_ids.len() + emptied_ids.len() + max_old_count > voters.len() / 2
                && is_safeguard_enabled(Safeguard::MemberWait)
            {
                awaited_ids.extend(silent_ids);
            }
        }
        awaited_ids
    }

    /// Returns whether the member has recovered, or has a shutdown record after which no member or witness has seen it run.
    pub fn is_verified(&self, description: &Description) -> bool {
        let get_number = |incarnations: &Incarnations| incarnations.get_number(description.member_id);
        let is_last_incarnation =
            self.iter_incarnations().all(|other| get_number(other) <= get_number(&description.incarnations))
                || !is_safeguard_enabled(Safeguard::MemberIncarnation);
        description.is_recovered || (description.has_shutdown_record && is_last_incarnation)
    }

    /// Returns the incarnations that each answer and the witness have.
    pub fn iter_incarnations(&self) -> impl Iterator<Item = &Incarnations> {
        self.descriptions.values().map(|other| &other.incarnations).chain([&self.witnessed_incarnations])
    }

    /// Returns whether a majority has answered. Until `has_timed_out`, it also waits for answers that avoid a fence.
    pub fn has_enough_answers(&self, has_timed_out: bool) -> bool {
        let configurations = self.get_membership().get_joint_config();
        if configurations.is_empty() {
            return self.silent_addresses.is_empty();
        }
        configurations.iter().all(|voters| self.covers_voters(voters, has_timed_out))
    }

    fn iter_answers(&self, voters: &BTreeSet<MemberId>) -> impl Iterator<Item = &Description> {
        voters.iter().filter_map(|voter| self.descriptions.get(voter))
    }

    /// Returns whether an elected leader has answered.
    fn includes_leader(&self) -> bool {
        let votes = self.descriptions.values().filter_map(|description| description.vote);
        let highest_vote = votes.max_by_key(|vote| (vote.leader_id, vote.committed));
        highest_vote.is_some_and(|vote| vote.committed && self.descriptions.contains_key(&vote.leader_id.node_id))
    }

    fn covers_voters(&self, voters: &BTreeSet<MemberId>, has_timed_out: bool) -> bool {
        let majority_count = voters.len() / 2 + 1;
        let answers = || self.iter_answers(voters);
        let recovered_count = answers().filter(|other| other.is_recovered && other.member_id != self.member_id).count();
        answers().count() == voters.len()
            || (recovered_count > voters.len() - majority_count && self.includes_leader())
            || (has_timed_out && answers().count() >= majority_count)
    }
}

//! Lets an operator end the wait for missing members, and stops such a member if it returns with lost entries.

use std::collections::{BTreeMap, BTreeSet};

use epochfs_protocol::raft::{ContinueWithoutMembers, MemberState};
use epochfs_runtime::record_coverage;

use crate::member::Member;
use crate::messages::{PeerError, PeerResult};
use crate::survey::Survey;
use crate::types::{LogId, MemberId, Vote};

/// The voters without which this member cannot finish its survey.
#[derive(Default)]
pub(crate) struct AwaitedMembers {
    pub names: BTreeMap<MemberId, String>,
    /// The operator has accepted the loss of what only these members have. A restart forgets that.
    skipped_ids: BTreeSet<MemberId>,
    /// Whether the witness has proved that only these members have a committed entry. They cannot be skipped then.
    is_behind_witness: bool,
    /// The term in which this member continues without `skipped_ids`.
    pub continuation_term: Option<u64>,
}

impl AwaitedMembers {
    /// Replaces the awaited members with those of `survey`, and returns whether this member must keep waiting.
    pub fn update_members(&mut self, survey: &Survey, is_behind_witness: bool) -> bool {
        self.is_behind_witness = is_behind_witness;
        let awaited_ids = match is_behind_witness {
            true => survey.list_decisive_members(),
            false => &survey.list_awaited_members() - &self.skipped_ids,
        };
        let nodes = survey.get_membership().nodes().filter(|(id, _)| awaited_ids.contains(id));
        let names: BTreeMap<_, _> = nodes.map(|(&id, node)| (id, node.name.clone())).collect();
        if !names.is_empty() && names != self.names {
            record_coverage("raft: waiting for a missing member");
            tracing::warn!(members = ?names.values(), "waiting for members that may have newer state; see `epochfs status`");
        }
        self.names = names;
        !self.names.is_empty()
    }
}

impl Member {
    pub fn get_member_state(&self) -> MemberState {
        let membership = self.get_membership();
        let awaited_members = self.awaited_members.lock();
        MemberState {
            name: self.options.name.clone(),
            is_leader: self.leadership.borrow().is_some(),
            member_names: membership.nodes().map(|(_, node)| (node.address.clone(), node.name.clone())).collect(),
            awaited_names: awaited_members.names.values().cloned().collect(),
            missing_bytes: *self.space.missing_bytes.borrow(),
            is_behind_witness: awaited_members.is_behind_witness && !awaited_members.names.is_empty(),
            outdated_connection_count: self.endpoint.count_outdated_clients() as u64,
        }
    }

    pub fn skip_members(&self, ContinueWithoutMembers { names: skipped_names }: &ContinueWithoutMembers) {
        let AwaitedMembers { names, skipped_ids, .. } = &mut *self.awaited_members.lock();
        for (member_id, name) in names.extract_if(.., |_, name| skipped_names.contains(name)) {
            tracing::warn!(member = name, "continuing without a member, as an operator has requested");
            skipped_ids.insert(member_id);
        }
    }

    /// Stops this member if the leader with `vote`, whose log has `log_ids`, lacks an entry that is committed here.
    ///
    /// The state cannot undo that entry. It happens after the service has continued without this member.
    pub fn check_leader_log(&self, vote: Vote, mut log_ids: impl Iterator<Item = LogId>) -> PeerResult<()> {
        let Some(committed) = self.read_metrics(|metrics| metrics.local_committed) else { return Ok(()) };
        // Within one log, IDs are ordered as their indexes are.
        let Some(log_id) = log_ids.find(|id| id.cmp(&committed) != id.index.cmp(&committed.index)) else {
            return Ok(());
        };
        if self.log.get_position().0.is_some_and(|own_vote| own_vote.leader_id > vote.leader_id) {
            return Ok(());
        }
        record_coverage("raft: diverged member stopped");
        let message = format!(
            "it has committed entry {committed}, which conflicts with the leader's entry {log_id}, because the service \
             has continued without it. Move its directory away and start it; it then copies the others' state"
        );
        self.failure.send_replace(Some(message.clone()));
        Err(PeerError::Failed(message))
    }
}

//! The activation rule: a proposal becomes active once each proposed member has synced the coordinator's tail.

use epochfs_map::Member;
use epochfs_protocol::map::Activation;
use epochfs_protocol::peer::{StagedCopy, Tail};
use epochfs_types::{GroupIndex, REPLICA_COUNT, Revision, Version};

use crate::Replica;

/// A tail on its way to the proposed members.
#[derive(Debug)]
pub struct TailTransfer {
    tail: Tail,
    log_end: Version,
    members: [Member; REPLICA_COUNT],
    copies: [Option<StagedCopy>; REPLICA_COUNT],
}

impl Replica {
    /// Like [`Replica::start_coordination`]. It also returns `None` for a proposal without members, which only makes
    /// this server the degraded reader.
    pub fn start_transfer(&mut self, proposal_revision: Revision, has_tail_extents: bool) -> Option<TailTransfer> {
        let tail = self.start_coordination(proposal_revision, has_tail_extents)?;
        let members = self.get_proposal(proposal_revision)?.members?;
        Some(TailTransfer { tail, log_end: self.get_log_end(), members, copies: [None; REPLICA_COUNT] })
    }
}

impl TailTransfer {
    /// Returns the tail that each member must stage.
    pub fn get_tail(&self) -> &Tail {
        &self.tail
    }

    /// Returns the proposed members.
    pub fn get_members(&self) -> &[Member; REPLICA_COUNT] {
        &self.members
    }

    /// Records that `member` has synced the tail. Returns the activation of `group` if all members have.
    pub fn record_staging(&mut self, group: GroupIndex, member: Member, copy: StagedCopy) -> Option<Activation> {
        let index = self.members.iter().position(|other| *other == member);
        self.copies[index.unwrap_or_else(|| panic!("{member:?} is not proposed for group {group}"))] = Some(copy);
        let [first, second, third] = self.copies;
        Some(Activation {
            group,
            proposal_revision: self.tail.proposal_revision,
            base_version: self.tail.versions.after,
            coordinator_log_end: Some(self.log_end),
            is_complete: [first?, second?, third?].map(|copy| copy.is_complete),
            is_partial: [first?, second?, third?].map(|copy| copy.is_partial),
        })
    }
}

#[cfg(test)]
mod tests {
    use epochfs_map::{Group, Proposal};
    use epochfs_types::{Incarnation, ServerId};

    use super::*;

    fn create_member(index: u32) -> Member {
        Member { server_id: ServerId(index), incarnation: Incarnation(1) }
    }

    /// Starts the transfer for `revision`, while the proposal has revision 5.
    fn start_transfer(members: Option<[u32; 3]>, revision: u64) -> Option<TailTransfer> {
        let members = members.map(|indexes| indexes.map(create_member));
        let proposal = Proposal { revision: Revision(5), coordinator_candidates: [create_member(0)].into(), members };
        let mut replica = Replica::default();
        replica.set_row(create_member(0), Group { proposal: Some(Box::new(proposal)), ..Group::default() });
        replica.start_transfer(Revision(revision), false)
    }

    #[test]
    fn activation_needs_three_distinct_members_and_keeps_their_order() {
        let mut transfer = start_transfer(Some([4, 2, 3]), 5).unwrap();
        let results = [(3, true), (3, true), (4, false), (2, true)].map(|(index, is_complete)| {
            let activation = transfer.record_staging(
                GroupIndex(0),
                create_member(index),
                StagedCopy { is_complete, is_partial: false },
            );
            activation.map(|activation| (activation.proposal_revision, activation.is_complete))
        });
        assert_eq!(results, [None, None, None, Some((Revision(5), [false, true, true]))]);
    }

    #[test]
    fn replaced_proposal_and_proposal_without_members_have_no_transfer() {
        assert!(start_transfer(Some([0, 1, 2]), 4).is_none());
        assert!(start_transfer(None, 5).is_none());
    }
}

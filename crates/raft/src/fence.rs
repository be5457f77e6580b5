//! Keeps a leader or a candidate from counting an acknowledgement or a vote that its sender has since lost.
//!
//! A restarted member may have answered a member that its survey cannot reach. It asks the others to fence that member.
//! They then refuse every term that the fenced member had at that time, so no quorum can include the lost answer.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochfs_runtime::{get_random_u64, record_coverage};
use serde::{Deserialize, Serialize};

use crate::member::Member;
use crate::messages::{Description, FenceMembers, PeerError, PeerResult};
use crate::types::{MemberId, Vote};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Fence {
    /// Every term is refused until the fenced member has told its current one. The number identifies this fence.
    AllTerms(u64),
    /// This term and lower ones are refused.
    UpToTerm(u64),
}

pub(crate) type Fences = BTreeMap<MemberId, Fence>;

/// Makes `fences` refuse every term that `other_fences` refuse.
pub(crate) fn merge_fences(fences: &mut Fences, other_fences: &Fences) {
    let get_last_term = |fence| if let Fence::UpToTerm(term) = fence { term } else { u64::MAX };
    for (&member_id, &other_fence) in other_fences {
        if fences.get(&member_id).is_none_or(|&fence| get_last_term(fence) < get_last_term(other_fence)) {
            fences.insert(member_id, other_fence);
        }
    }
}

impl Member {
    /// Fences `member_ids` durably. The returned description includes everything that they were granted.
    pub async fn handle_fence(self: Arc<Self>, FenceMembers { member_ids }: FenceMembers) -> PeerResult<Description> {
        let fence = Fence::AllTerms(get_random_u64());
        let update = |fences: &mut Fences| fences.extend(member_ids.iter().map(|&member_id| (member_id, fence)));
        self.log.update_fences(update).await.map_err(PeerError::from_failure)?;
        Ok(self.describe())
    }

    /// Runs `handler` for a request with `vote` from `sender_address`, unless that vote is fenced.
    pub async fn run_unless_fenced<T>(
        &self,
        vote: Vote,
        sender_address: &str,
        handler: impl Future<Output = PeerResult<T>>,
    ) -> PeerResult<T> {
        let sender_id = vote.leader_id.node_id;
        if let Some(fence @ Fence::AllTerms(_)) = self.log.get_fence(sender_id) {
            self.limit_fence(sender_id, sender_address, fence).await?;
        }
        self.check_fence(vote)?;
        let response = handler.await?;
        // The description that answered a concurrent `FenceMembers` may lack the effect of `handler`.
        self.check_fence(vote).map(|()| response)
    }

    /// Replaces `fence` with one up to the term that the member `member_id` has now.
    async fn limit_fence(&self, member_id: MemberId, address: &str, fence: Fence) -> PeerResult<()> {
        let description = self.fetch_description(address).await.filter(|other| other.member_id == member_id);
        let description = description.ok_or_else(|| PeerError::from_failure("the fenced sender does not answer"))?;
        let term = description.vote.map_or(0, |vote| vote.leader_id.term);
        let update = |fences: &mut Fences| {
            if fences.get(&member_id) == Some(&fence) {
                fences.insert(member_id, Fence::UpToTerm(term));
            }
        };
        self.log.update_fences(update).await.map_err(PeerError::from_failure)
    }

    fn check_fence(&self, vote: Vote) -> PeerResult<()> {
        match self.log.get_fence(vote.leader_id.node_id) {
            None => Ok(()),
            Some(Fence::UpToTerm(term)) if vote.leader_id.term > term => Ok(()),
            Some(_) => {
                record_coverage("raft: fenced member refused");
                Err(PeerError::Fenced)
            }
        }
    }
}

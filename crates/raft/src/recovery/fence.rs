//! Keeps a leader or a candidate from counting an acknowledgement or a vote that its sender has since lost.
//!
//! A restarted member may have answered a member that its survey cannot reach. It asks the others to fence that member.
//! They then refuse every term that the fenced member had at that time, so no quorum can include the lost answer.

use epochfs_runtime::{get_random_u64, record_coverage};

use crate::log::fences::{Fence, Fences};
use crate::member::Member;
use crate::peer::messages::{Description, FenceMembers, PeerError, PeerResult};
use crate::types::{MemberId, Vote};

/// Fences `member_ids` durably. The returned description includes everything that they were granted.
pub(crate) async fn handle_fence(
    member: &Member,
    FenceMembers { member_ids }: FenceMembers,
) -> PeerResult<Description> {
    let fence = Fence::AllTerms(get_random_u64());
    let update = |fences: &mut Fences| fences.extend(member_ids.iter().map(|&member_id| (member_id, fence)));
    member.log.update_fences(update).await.map_err(PeerError::from_failure)?;
    Ok(member.describe())
}

/// Runs `handler` for a request with `vote` from `sender_address`, unless that vote is fenced.
pub(crate) async fn run_unless_fenced<T>(
    member: &Member,
    vote: Vote,
    sender_address: &str,
    handler: impl Future<Output = PeerResult<T>>,
) -> PeerResult<T> {
    let sender_id = vote.leader_id.node_id;
    if let Some(fence @ Fence::AllTerms(_)) = member.log.get_fence(sender_id) {
        limit_fence(member, sender_id, sender_address, fence).await?;
    }
    check_fence(member, vote)?;
    let response = handler.await?;
    // The description that answered a concurrent `FenceMembers` may lack the effect of `handler`.
    check_fence(member, vote).map(|()| response)
}

/// Replaces `fence` with one up to the term that the member `member_id` has now.
async fn limit_fence(member: &Member, member_id: MemberId, address: &str, fence: Fence) -> PeerResult<()> {
    let description = member.fetch_description(address).await.filter(|other| other.member_id == member_id);
    let description = description.ok_or_else(|| PeerError::from_failure("the fenced sender does not answer"))?;
    let term = description.vote.map_or(0, |vote| vote.leader_id.term);
    let update = |fences: &mut Fences| {
        if fences.get(&member_id) == Some(&fence) {
            fences.insert(member_id, Fence::UpToTerm(term));
        }
    };
    member.log.update_fences(update).await.map_err(PeerError::from_failure)
}

fn check_fence(member: &Member, vote: Vote) -> PeerResult<()> {
    match member.log.get_fence(vote.leader_id.node_id) {
        None => Ok(()),
        Some(Fence::UpToTerm(term)) if vote.leader_id.term > term => Ok(()),
        Some(_) => {
            record_coverage("raft: fenced member refused");
            Err(PeerError::Fenced)
        }
    }
}

//! Confirms the leadership for a read, in one round trip to a bare majority that bypasses openraft's tasks.
//!
//! A leader with a higher vote needs a majority to have stored that vote. If a majority still has this leader's after a
//! read has arrived, no other leader had applied a command by then. No clock is involved.

use std::time::Duration;

use epochfs_protocol::LeaderResponse;
use epochfs_runtime::expect_more_events;
use futures::future::join_all;
use openraft::ReadPolicy;
use tokio::sync::{mpsc, oneshot};

use crate::member::Member;
use crate::peer::messages::{Addressed, ConfirmVote, PeerResult};
use crate::peer::network::CONFIRMATION_CHANNEL;
use crate::recovery::fence::run_unless_fenced;
use crate::types::{MemberId, Vote};

/// Reads that may wait for a round. Further ones wait outside.
pub(crate) const QUEUE_CAPACITY: usize = 32_768;

/// Time after which a round asks all members instead, through openraft.
const ROUND_TIMEOUT: Duration = Duration::from_millis(10);

/// Receives the term in which this member was the leader, and is dropped if it was not.
pub(crate) type Waiter = oneshot::Sender<u64>;

pub(crate) async fn handle_confirmation(member: &Member, message: Addressed<ConfirmVote>) -> PeerResult<bool> {
    expect_more_events();
    let ConfirmVote(vote) = message.request;
    run_unless_fenced(member, vote, &message.sender_address, async { Ok(has_vote(member, vote)) }).await
}

/// The log has a vote before the member grants or acknowledges it.
fn has_vote(member: &Member, vote: Vote) -> bool {
    member.log.get_position().0.is_some_and(|own_vote| own_vote.leader_id == vote.leader_id)
}

/// Runs one round for all waiting reads at a time.
pub(crate) async fn run_confirmations(member: &Member, mut queue: mpsc::Receiver<Waiter>) {
    let (mut waiters, mut silent_ids) = (Vec::new(), Vec::new());
    while queue.recv_many(&mut waiters, QUEUE_CAPACITY).await > 0 {
        let term = *member.leadership.borrow();
        if let Some(term) = term
            && (ask_majority(member, term, &mut silent_ids).await || confirm_commits(member, term).await.is_ok())
        {
            // Sending fails if the read has timed out.
            waiters.drain(..).for_each(|waiter| _ = waiter.send(term));
        }
        waiters.clear();
    }
}

/// Returns `term` once this member has confirmed that it leads in it, and has applied every committed command.
pub(crate) async fn confirm_commits(member: &Member, term: u64) -> LeaderResponse<u64> {
    let operation = async {
        let read_log_id = member.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.ok()?;
        (read_log_id.committed_leader_id().term == term).then_some(term)
    };
    member.run_as_leader(term, operation).await
}

/// Asks just enough voters. It avoids `silent_ids`, the voters that have failed to confirm, the latest one most.
async fn ask_majority(member: &Member, term: u64, silent_ids: &mut Vec<MemberId>) -> bool {
    let own_id = member.log.member_id;
    let read_membership = || member.read_metrics(|metrics| metrics.membership_config.clone());
    let (membership, vote) = (read_membership(), Vote::new_committed(term, own_id));
    let [voter_ids] = membership.get_joint_config().as_slice() else { return false };
    let mut peers = Vec::from_iter(membership.nodes().filter(|(id, _)| **id != own_id && voter_ids.contains(id)));
    peers.sort_by_key(|(id, _)| silent_ids.iter().position(|silent_id| silent_id == *id));
    peers.truncate(voter_ids.len() / 2);
    let calls = peers.iter().map(|&(&member_id, peer)| async move {
        let message = Addressed {
            member_id,
            sender_address: member.options.address.clone(),
            request: ConfirmVote(vote),
            padding: bytes::Bytes::new(),
        };
        let reply = member
            .endpoint
            .get_channel(&peer.address, CONFIRMATION_CHANNEL)
            .call_with_margin(&message, ROUND_TIMEOUT)
            .await;
        (!matches!(reply, Ok(Ok(true)))).then_some(member_id)
    });
    let failed_ids = Vec::from_iter(join_all(calls).await.into_iter().flatten());
    silent_ids.retain(|id| voter_ids.contains(id) && !failed_ids.contains(id));
    silent_ids.extend(&failed_ids);
    let is_own_vote_valid = voter_ids.contains(&own_id) && has_vote(member, vote);
    failed_ids.is_empty() && is_own_vote_valid && read_membership().log_id() == membership.log_id()
}

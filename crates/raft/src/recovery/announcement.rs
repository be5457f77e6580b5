//! Tells the other members of this member's [`Incarnations`].

use std::collections::BTreeSet;

use futures::future::join_all;
use tokio::time::sleep;

use crate::log::incarnations::Incarnations;
use crate::member::Member;
use crate::peer::messages::{PeerError, PeerResult};
use crate::peer::network::HEARTBEAT_CHANNEL;

pub(crate) async fn handle_incarnations(member: &Member, mut incarnations: Incarnations) -> PeerResult<()> {
    if !member.recovery.lock().is_finished() {
        // A higher number would make an old shutdown record pass for the last one.
        incarnations.remove_number(member.log.member_id);
    }
    member.log.update_incarnations(|own| own.merge_numbers(&incarnations)).await.map_err(PeerError::from_failure)
}

/// Sends the incarnations to each present and future member until it has stored them.
pub(crate) async fn announce_incarnation(member: &Member) {
    let mut informed_ids = BTreeSet::from([member.log.member_id]);
    let timeout = member.options.get_silence_timeout();
    loop {
        let (membership, request) = (member.get_membership(), &member.log.get_incarnations());
        let calls = membership.nodes().filter(|(id, _)| !informed_ids.contains(id)).map(|(&id, node)| {
            let channel = member.endpoint.get_channel(&node.address, HEARTBEAT_CHANNEL);
            async move { matches!(channel.call(request, timeout).await, Ok(Ok(()))).then_some(id) }
        });
        let new_ids = join_all(Vec::from_iter(calls)).await;
        informed_ids.extend(new_ids.into_iter().flatten());
        sleep(timeout).await;
    }
}

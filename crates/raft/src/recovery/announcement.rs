//! Tells the other members of this member's [`Incarnations`].

use std::collections::BTreeSet;

use epochfs_runtime::record_coverage;
use futures::future::join_all;
use tokio::time::sleep;

use crate::log::incarnations::Incarnations;
use crate::member::Member;
use crate::peer::messages::{PeerError, PeerResult};
use crate::peer::network::HEARTBEAT_CHANNEL;
use crate::recovery::survey::Survey;

pub(crate) async fn handle_incarnations(member: &Member, mut incarnations: Incarnations) -> PeerResult<()> {
    if !member.recovery.lock().is_finished() {
        // A higher number would make an old shutdown record pass for the last one.
        incarnations.remove_number(member.log.member_id);
    }
    member.log.update_incarnations(|own| own.merge_numbers(&incarnations)).await.map_err(PeerError::from_failure)
}

/// Returns when every member of `survey`, or else the witness, has stored this member's incarnation.
///
/// Until then the member must acknowledge nothing: its last shutdown record would pass as current with a member that
/// has missed the restart, and the witness need not know of an entry that all others have.
pub(crate) async fn publish_incarnation(member: &Member, survey: &Survey) {
    let Some(witness) = &member.options.witness else { return };
    let (member_id, request, options) = (member.log.member_id, &member.log.get_incarnations(), &member.options);
    let calls = survey.get_membership().nodes().filter(|(id, _)| **id != member_id).map(|(_, node)| {
        let channel = member.endpoint.get_channel(&node.address, HEARTBEAT_CHANNEL);
        async move {
            while !matches!(channel.call(request, options.get_silence_timeout()).await, Ok(Ok(()))) {
                sleep(options.heartbeat_interval).await;
            }
        }
    });
    let inform_members = join_all(Vec::from_iter(calls));
    let inform_witness = async {
        if survey.silent_addresses.is_empty() {
            sleep(options.heartbeat_interval).await;
        }
        witness.record_incarnation(member_id, request.get_number(member_id)).await;
        record_coverage("raft: incarnation recorded with the witness");
    };
    let log_wait = async {
        sleep(options.get_silence_timeout()).await;
        tracing::warn!("waiting until the missing members or the map service have recorded this restart");
        std::future::pending().await
    };
    tokio::select! {
        biased;
        _ = inform_members => {}
        () = inform_witness => {}
        () = log_wait => {}
    }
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

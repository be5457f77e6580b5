//! Numbers the runs of each member, so that the others can tell that a shutdown record is not from its last one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::member::Member;
use crate::messages::{PeerError, PeerResult};
use crate::network::HEARTBEAT_LANE;
use crate::recovery::Recovery;
use crate::types::MemberId;

/// The highest known incarnation of each member. As a request, it asks the receiver to store them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Incarnations(BTreeMap<MemberId, u64>);

impl Incarnations {
    pub fn get_number(&self, member_id: MemberId) -> u64 {
        self.0.get(&member_id).copied().unwrap_or(0)
    }

    pub fn increment_number(&mut self, member_id: MemberId) {
        self.0.insert(member_id, self.get_number(member_id).saturating_add(1));
    }

    pub fn merge_numbers(&mut self, other: &Self) {
        for (&member_id, &number) in &other.0 {
            self.0.insert(member_id, number.max(self.get_number(member_id)));
        }
    }
}

impl Member {
    pub async fn handle_incarnations(self: Arc<Self>, mut incarnations: Incarnations) -> PeerResult<()> {
        if *self.recovery.lock() != Recovery::Finished {
            // A higher number would make an old shutdown record pass for the last one.
            incarnations.0.remove(&self.log.member_id);
        }
        self.log.update_incarnations(|own| own.merge_numbers(&incarnations)).await.map_err(PeerError::from_failure)
    }

    /// Sends the incarnations to each present and future member until it has stored them.
    pub async fn announce_incarnation(&self) {
        let mut informed_ids = BTreeSet::from([self.log.member_id]);
        let timeout = self.options.get_silence_timeout();
        loop {
            let (membership, request) = (self.get_membership(), &self.log.get_incarnations());
            let calls = membership.nodes().filter(|(id, _)| !informed_ids.contains(id)).map(|(&id, node)| {
                let channel = self.endpoint.get_channel(&node.address, HEARTBEAT_LANE);
                async move { matches!(channel.call(request, timeout).await, Ok(Ok(()))).then_some(id) }
            });
            let new_ids = join_all(Vec::from_iter(calls)).await;
            informed_ids.extend(new_ids.into_iter().flatten());
            sleep(timeout).await;
        }
    }
}

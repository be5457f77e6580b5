//! Confirms, after a read has arrived, that its group's configuration has not been replaced.

use std::sync::Arc;

use epochfs_protocol::map::GetRevision;
use epochfs_protocol::peer::{ConfirmConfigurations, PeerRefusal};
use epochfs_protocol::storage::Refusal;
use epochfs_runtime::Batcher;
use epochfs_types::{DataId, Epoch, GroupIndex, Revision, Version};
use futures::future::join;
use tokio::time::timeout;

use crate::node::{CALL_TIMEOUT, HOLD_TIMEOUT, Node};
use crate::peer::Peer;

/// One read's part of a [`ConfirmConfigurations`].
#[derive(Clone, Copy)]
pub struct ConfirmationRequest {
    pub group: GroupIndex,
    pub epoch: Epoch,
    pub observed_size: Option<(DataId, u64)>,
}

/// Sends and answers the confirmations of reads.
pub struct Confirmer {
    node: Arc<Node>,
    revision_queries: Batcher<(), Revision>,
}

impl Confirmer {
    pub fn new(node: &Arc<Node>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), revision_queries: Default::default() })
    }

    /// Returns the last versions of the two other members, if both serve the configuration of `request`.
    pub async fn confirm_with_members(
        self: &Arc<Self>,
        peers: &[Arc<Peer>; 2],
        request: ConfirmationRequest,
    ) -> Result<[Version; 2], Refusal> {
        let [first, second] = peers.each_ref().map(|peer| {
            let (confirmer, receiver) = (self.clone(), peer.clone());
            peer.confirmations
                .submit(request, move |requests| confirmer.clone().send_confirmations(receiver.clone(), requests))
        });
        match join(first, second).await {
            (Ok(Some(first)), Ok(Some(second))) => Ok([first, second]),
            _ => Err(Refusal::Unavailable),
        }
    }

    async fn send_confirmations(
        self: Arc<Self>,
        peer: Arc<Peer>,
        requests: Vec<ConfirmationRequest>,
    ) -> Vec<Option<Version>> {
        let groups = requests.iter().map(|request| (request.group, request.epoch)).collect();
        let observed_sizes = (requests.iter())
            .filter_map(|request| request.observed_size.map(|(data_id, size)| (request.group, data_id, size)))
            .collect();
        let request = ConfirmConfigurations {
            server_id: peer.server_id,
            epoch: self.node.follower.get_view().epoch,
            groups,
            observed_sizes,
        };
        let Ok(Ok(log_ends)) = peer.control.call(&request, HOLD_TIMEOUT).await else {
            peer.suspect_failure();
            return Vec::new();
        };
        log_ends
    }

    pub async fn handle_confirm_configurations(
        self: Arc<Self>,
        request: ConfirmConfigurations,
    ) -> Result<Vec<Option<Version>>, PeerRefusal> {
        let mut groups: Vec<_> = request.groups.iter().map(|(group, _)| *group).collect();
        groups.extend(request.observed_sizes.iter().map(|(group, ..)| *group));
        self.node.admit_peer_request(request.server_id, request.epoch, groups).await?;
        for (group, data_id, size) in request.observed_sizes {
            self.node.groups.lock(group).record_observed_size(data_id, size);
        }
        let confirm_group = |(group, epoch)| {
            let locked = self.node.groups.lock(group);
            locked.is_serving(epoch).then(|| locked.get_log_end())
        };
        Ok(request.groups.into_iter().map(confirm_group).collect())
    }

    /// Catches up to every revision that was committed before the call. It replaces the members' confirmation when no
    /// configuration can be formed.
    pub async fn confirm_with_map_service(self: &Arc<Self>) -> Result<(), Refusal> {
        let confirmer = self.clone();
        let revision = self.revision_queries.submit((), move |waiters| confirmer.clone().query_revision(waiters.len()));
        match revision.await {
            Ok(revision) if self.node.follower.catch_up_to_revision(revision).await => Ok(()),
            _ => Err(Refusal::Unavailable),
        }
    }

    async fn query_revision(self: Arc<Self>, waiter_count: usize) -> Vec<Revision> {
        match timeout(CALL_TIMEOUT, self.node.map_service.call_leader(&GetRevision, HOLD_TIMEOUT)).await {
            Ok(Ok(revision)) => vec![revision; waiter_count],
            _ => Vec::new(),
        }
    }
}

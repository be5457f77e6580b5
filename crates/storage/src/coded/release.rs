//! A primary's side of inventories: it releases fragments, and learns which ones are corrupt or missing.

use std::sync::Arc;

use epochfs_protocol::coding::{InventoryResponse, SubmitInventory};
use epochfs_protocol::peer::PeerRefusal;
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::{Epoch, VersionRange};

use crate::node::Node;

pub async fn handle_submit_inventory(
    node: Arc<Node>,
    inventory: SubmitInventory,
) -> Result<InventoryResponse, PeerRefusal> {
    let SubmitInventory { server_id, holder, epoch, space_need, groups } = inventory;
    if node.follower.get_view().epoch < epoch {
        record_coverage("inventory: primary was behind");
    }
    // A replaced primary would release what its successor commits.
    let epoch = if is_safeguard_enabled(Safeguard::InventoryEpoch) { epoch } else { Epoch(0) };
    let group_indexes = Vec::from_iter(groups.iter().map(|(group, _)| *group));
    node.admit_peer_request(server_id, epoch, group_indexes).await?;
    let mut response = InventoryResponse::default();
    for (group, entries) in groups {
        let mut locked = node.groups.lock(group);
        let Some(descriptors) = locked.list_live_descriptors(&locked, VersionRange::ALL) else {
            record_coverage("inventory: primary not ready");
            response.unanswered_groups.push(group);
            continue;
        };
        let answer = locked.answer_inventory(&descriptors, (holder, &entries), |session_id, request_id| {
            node.sessions.update_session(session_id, |session| session.fence_coded_commits(request_id));
        });
        if locked.record_space_need(holder.server_id, space_need, node.start_time.elapsed()) || answer.has_new_evidence
        {
            node.groups.scan_requests.request_scans([group]);
        }
        let is_blocked = space_need.is_some()
            && locked.are_conversions_blocked(&descriptors, holder.server_id, node.start_time.elapsed());
        response.blocked_groups.extend(is_blocked.then_some(group));
        response.released_keys.extend(answer.released_keys);
        response.groups_with_garbage.extend(answer.has_unoffered_garbage.then_some(group));
    }
    Ok(response)
}

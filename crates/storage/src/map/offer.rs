//! Offers the server's map to a map service that has lost its state.

use std::sync::Arc;
use std::time::Duration;

use epochfs_map::ClusterMap;
use epochfs_protocol::map::RegisterServer;
use epochfs_protocol::map_offer::{OfferMap, OfferResponse};
use epochfs_store::Store;
use epochfs_transport::ServiceClient;
use epochfs_types::{Epoch, Revision};
use tokio::time::{sleep, timeout};

use crate::group::StoredReplica;
use crate::map::file::read_map;
use crate::node::{CALL_TIMEOUT, Node};

const OFFER_INTERVAL: Duration = Duration::from_millis(500);

fn create_offer(registration: &RegisterServer, map: &ClusterMap, includes_map: bool) -> OfferMap {
    OfferMap {
        registration: registration.clone(),
        is_registered: false,
        installed_epoch: Epoch(0),
        revision: map.revision,
        activation_epoch: map.get_activation_epoch(),
        revoked_ids: map.credentials.iter_revoked_ids().collect(),
        map: includes_map.then(|| map.compute_delta(Revision(0))),
    }
}

/// Sends the results of `create_offer`, whose argument is `includes_map`, while the service waits for a restore.
/// Returns whether it has waited.
async fn send_offers(map_service: &ServiceClient, create_offer: impl Fn(bool) -> OfferMap) -> bool {
    let mut response = None;
    loop {
        let offer = create_offer(response == Some(OfferResponse::NeedsMap));
        match timeout(CALL_TIMEOUT, map_service.call_leader(&offer, CALL_TIMEOUT)).await {
            Ok(Ok(OfferResponse::NotNeeded) | Err(_)) | Err(_) => return response.is_some(),
            Ok(Ok(new_response)) => {
                if response.replace(new_response).is_none() {
                    tracing::warn!("the map service has lost its state; `epochfs status` says how to restore it");
                }
            }
        }
        if response == Some(OfferResponse::Recorded) {
            sleep(OFFER_INTERVAL).await;
        }
    }
}

/// Returns the newest map beside the index of `store` if it is in use, and otherwise an empty one.
pub async fn load_saved_map(store: &Store<StoredReplica>) -> ClusterMap {
    let mut maps = Vec::new();
    for disk in store.list_index_disks() {
        let result = disk.run_operation(read_map).await.transpose();
        maps.extend(result.inspect_err(|error| tracing::warn!(%error, "cannot read the saved map")).ok().flatten());
    }
    maps.into_iter().filter(ClusterMap::is_in_use).max_by_key(|map| map.revision).unwrap_or_default()
}

/// Offers `saved_map` after the service has refused `registration`. Returns whether the service has waited for a restore.
pub async fn offer_saved_map(
    map_service: &ServiceClient,
    registration: &RegisterServer,
    store: &Store<StoredReplica>,
    saved_map: &ClusterMap,
) -> bool {
    let get_epoch = |group| store.lock_group(group).get_metadata().0.get_installed_epoch();
    let installed_epoch = store.list_groups().into_iter().filter_map(get_epoch).max().unwrap_or_default();
    let create_offer =
        |includes_map| OfferMap { installed_epoch, ..create_offer(registration, saved_map, includes_map) };
    (saved_map.is_in_use() || installed_epoch > Epoch(0)) && send_offers(map_service, create_offer).await
}

/// Offers the current map whenever a heartbeat has found a leader with an older one.
pub async fn offer_current_map(node: Arc<Node>, registration: RegisterServer) {
    loop {
        node.outdated_leader_found.notified().await;
        if node.map_saver.read_map(ClusterMap::is_in_use) {
            let registration = RegisterServer { mount_points: node.list_mount_points(), ..registration.clone() };
            send_offers(&node.map_service, |includes_map| OfferMap {
                is_registered: true,
                ..node.map_saver.read_map(|map| create_offer(&registration, map, includes_map))
            })
            .await;
        }
    }
}

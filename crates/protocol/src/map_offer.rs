//! The request with which a storage server gives its map to a map service that has lost its state.

use epochfs_map::MapDelta;
use epochfs_types::{CredentialId, Epoch, Revision};
use serde::{Deserialize, Serialize};

use crate::LeaderResponse;
use crate::map::RegisterServer;

crate::define_methods! {
    340, Server: OfferMap => LeaderResponse<OfferResponse>;
}

/// Describes the sender's map. The sender repeats it until the response is [`OfferResponse::NotNeeded`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OfferMap {
    /// The registration of the sender's process.
    pub registration: RegisterServer,
    /// Whether the lost service has accepted `registration`. Otherwise the map is from the sender's disk.
    pub is_registered: bool,
    /// The highest epoch of a configuration that the store had installed when the process started.
    pub installed_epoch: Epoch,
    /// The revision of the map, or 0 if the sender has none.
    pub revision: Revision,
    /// The [`epochfs_map::ClusterMap::get_activation_epoch`] of the map.
    pub activation_epoch: Epoch,
    /// The credentials that the map has revoked.
    pub revoked_ids: Vec<CredentialId>,
    /// The whole map, after [`OfferResponse::NeedsMap`].
    pub map: Option<MapDelta>,
}

/// The reply to an [`OfferMap`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OfferResponse {
    /// The service does not wait for a restore.
    NotNeeded,
    /// The service has this map or a newer one.
    Recorded,
    /// Repeat the request with [`OfferMap::map`].
    NeedsMap,
}

//! The part of the map that clients cache.

use std::collections::BTreeMap;

use epochfs_types::{CredentialId, Epoch, FeatureVersion, GroupIndex, REPLICA_COUNT, ServerId};
use serde::{Deserialize, Serialize};

use crate::HolderPlacement;

/// A group's active configuration, as clients see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// Epoch at which the configuration became active.
    pub epoch: Epoch,
    /// The members, primary first.
    pub members: [ServerId; REPLICA_COUNT],
}

/// A storage server, as clients see it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoutingServer {
    /// Name that operators use.
    pub name: String,
    /// `host:port` at which it accepts requests.
    pub address: String,
    /// Whether the map service considers it reachable.
    pub is_up: bool,
}

/// The servers and the active configurations at one epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RoutingMap {
    /// Never decreases.
    pub epoch: Epoch,
    /// The server table.
    pub servers: BTreeMap<ServerId, RoutingServer>,
    /// By group index. `None` until the group's first configuration activates.
    pub routes: Vec<Option<Route>>,
    /// Selects the holders of new coded writes.
    pub placement: HolderPlacement,
    /// The messages, records and leases that the cluster may use. It never decreases.
    pub feature_version: FeatureVersion,
}

/// The routes that changed after `base_epoch`, and the whole server table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoutingDelta {
    /// The delta applies to a map with this epoch or a later one.
    pub base_epoch: Epoch,
    /// Epoch of the resulting map.
    pub epoch: Epoch,
    /// Length of the group table.
    pub group_count: u32,
    /// The changed routes.
    pub routes: Vec<(GroupIndex, Route)>,
    /// Selects the holders of new coded writes.
    pub placement: HolderPlacement,
    /// The nodes' credentials that were revoked after `base_epoch`.
    pub revoked_node_ids: Vec<CredentialId>,
    /// The server table.
    pub servers: BTreeMap<ServerId, RoutingServer>,
    /// The messages, records and leases that the cluster may use. It never decreases.
    pub feature_version: FeatureVersion,
}

impl RoutingMap {
    /// Applies `delta`, and returns `false` without a change if it is not newer or does not start early enough.
    pub fn apply_delta(&mut self, delta: &RoutingDelta) -> bool {
        if delta.epoch <= self.epoch || delta.base_epoch > self.epoch {
            return false;
        }
        (self.epoch, self.feature_version) = (delta.epoch, delta.feature_version);
        self.servers.clone_from(&delta.servers);
        self.placement.clone_from(&delta.placement);
        self.routes.resize(delta.group_count as usize, None);
        for (index, route) in &delta.routes {
            self.routes[index.to_usize()] = Some(*route);
        }
        true
    }
}

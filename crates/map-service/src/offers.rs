//! The leader's evidence that storage servers have a map that the service has lost, and the maps that they offer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochfs_map::ClusterMap;
use epochfs_protocol::admin::AdminRefusal;
use epochfs_protocol::map_offer::{OfferMap, OfferResponse};
use epochfs_types::{CredentialId, Epoch, Revision};
use tokio::time::Instant;

use crate::offered_revocations::{OfferedRevocations, SenderId};

/// Servers repeat their evidence about twice a second. For a map that is not in use it expires, so that an emptied pool
/// can form a new cluster.
const EVIDENCE_LIFETIME: Duration = Duration::from_secs(10);

/// Orders maps, also those of two histories of which one has activated nothing since they diverged.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct MapPosition {
    pub activation_epoch: Epoch,
    pub revision: Revision,
}

impl From<&ClusterMap> for MapPosition {
    fn from(map: &ClusterMap) -> Self {
        Self { activation_epoch: map.get_activation_epoch(), revision: map.revision }
    }
}

#[derive(Clone, Default)]
pub struct MapOffers {
    /// The leader's revision at the start of its term, or the highest that it has since sent to a server. A server with
    /// a higher one has it from a later leader, or from a history that the service has lost.
    pub published_revision: Revision,
    /// The servers whose heartbeats have had no higher revision.
    pub confirming_ids: BTreeSet<epochfs_types::ServerId>,
    last_evidence_time: Option<Instant>,
    /// The last offer of each store, without its map.
    pub by_store_id: BTreeMap<u64, OfferMap>,
    /// The offered map with the highest [`MapPosition`], or an empty one.
    pub newest_map: ClusterMap,
    /// The credentials with which `newest_map` and the entries of `by_store_id` were offered.
    source_id: SenderId,
    sender_ids: BTreeMap<u64, SenderId>,
    pub revocations: OfferedRevocations,
    /// The revocations in the maps that a restore has from other sources than offers.
    pub revoked_ids: BTreeSet<CredentialId>,
}

impl MapOffers {
    pub fn new(published_revision: Revision) -> Self {
        Self { published_revision, ..Self::default() }
    }

    /// Returns whether a server has a newer map than `map`, which is the service's.
    pub fn is_state_lost(&self, map: &ClusterMap, now: Instant) -> bool {
        self.last_evidence_time.is_some_and(|time| now - time < EVIDENCE_LIFETIME || map.is_in_use())
    }

    /// Records the position of a store's map, and returns [`Self::is_state_lost`].
    ///
    /// A store that a map in use does not have is no evidence: it may be left over from an earlier cluster.
    pub fn record_position(&mut self, map: &ClusterMap, store_id: u64, position: MapPosition, now: Instant) -> bool {
        let is_newer =
            position.revision > self.published_revision || position.activation_epoch > map.get_activation_epoch();
        if is_newer && map.servers.values().any(|server| server.store_id == store_id) {
            self.record_evidence(map, now);
        }
        self.is_state_lost(map, now)
    }

    pub fn check_caller(&self, caller_id: Option<CredentialId>) -> Result<(), AdminRefusal> {
        let mut revoked_ids = self.revocations.iter_reports().chain(self.revoked_ids.iter().copied());
        match revoked_ids.any(|id| Some(id) == caller_id) {
            true => Err(AdminRefusal("the credential in --config is revoked. Use a valid one.".to_owned())),
            false => Ok(()),
        }
    }

    pub fn record_evidence(&mut self, map: &ClusterMap, now: Instant) {
        if !self.is_state_lost(map, now) {
            *self = Self::new(self.published_revision);
        }
        self.last_evidence_time = Some(now);
    }

    pub fn record_offer(
        &mut self,
        map: &ClusterMap,
        mut offer: OfferMap,
        caller_id: Option<CredentialId>,
        now: Instant,
    ) -> OfferResponse {
        if !map.is_in_use() {
            self.record_evidence(map, now);
        }
        let position = MapPosition { activation_epoch: offer.activation_epoch, revision: offer.revision };
        if !self.record_position(map, offer.registration.store_id, position, now) {
            return OfferResponse::NotNeeded;
        }
        self.revocations.record_offer(caller_id, &offer.revoked_ids);
        if !self.revocations.is_trusted(self.source_id) {
            (self.newest_map, self.source_id) = Default::default();
        }
        for (store_id, _) in self.sender_ids.extract_if(.., |_, sender_id| !self.revocations.is_trusted(*sender_id)) {
            self.by_store_id.remove(&store_id);
        }
        if !self.revocations.is_trusted(caller_id) {
            return OfferResponse::Recorded;
        }
        let delta = offer.map.take();
        if position > MapPosition::from(&self.newest_map) {
            let Some(delta) = delta else { return OfferResponse::NeedsMap };
            (self.newest_map, self.source_id) = (ClusterMap::from_delta(delta), caller_id);
        }
        self.sender_ids.insert(offer.registration.store_id, caller_id);
        self.by_store_id.insert(offer.registration.store_id, offer);
        OfferResponse::Recorded
    }
}

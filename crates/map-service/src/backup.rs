//! Backups of the state, and the collection of the storage servers' newest map for a restore.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochfs_map::{ClusterMap, MapDelta};
use epochfs_protocol::LeaderResponse;
use epochfs_protocol::admin::{AdminRefusal, ReadMapBackup, RestoreMap};
use epochfs_protocol::map::HEARTBEAT_INTERVAL;
use epochfs_protocol::map_offer::{OfferMap, OfferResponse};
use epochfs_protocol::peer::{GetMapDelta, Ping};
use epochfs_raft::StateMachine;
use epochfs_transport::{Request, Responder, Router};
use epochfs_types::{CredentialId, Epoch, Revision, ServerId};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::leader::Observations;
use crate::offers::{MapOffers, MapPosition};
use crate::replica::Replica;
use crate::service::Service;
use crate::state::{MapState, Operation, Outcome, Restoration};

pub const LOST_STATE_REFUSAL: &str = "the map service has lost its state. `epochfs status` says how to restore it.";
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// Time in which every server that runs finds a new leader, and offers its map.
const OFFER_TIMEOUT: Duration = Duration::from_secs(4);

pub fn encode_backup(state: &MapState) -> Vec<u8> {
    state.map.feature_version.encode_stored(&(Replica::FORMAT_VERSION, state))
}

pub fn decode_backup(bytes: &[u8]) -> Result<MapState, AdminRefusal> {
    match epochfs_types::decode_stored(bytes) {
        _ if bytes.is_empty() => Ok(MapState::default()),
        Ok((Replica::FORMAT_VERSION, state)) => Ok(state),
        _ => Err(AdminRefusal(format!(
            "the backup does not have format {}. Use the version that wrote it.",
            Replica::FORMAT_VERSION
        ))),
    }
}

impl Service {
    pub fn add_backup_handlers(self: &Arc<Self>, router: &mut Router) {
        self.add_method(router, Self::read_backup);
        let service = self.clone();
        router.add_handler(move |request: Request<OfferMap>, responder: Responder<OfferMap>| {
            let response = service.record_offer(request.message, responder.get_caller_credential_id());
            responder.send(&response);
            std::future::ready(())
        });
        let service = self.clone();
        router.add_handler(move |request: Request<RestoreMap>, responder: Responder<RestoreMap>| {
            let service = service.clone();
            async move {
                let response = service.restore_backup(request.message, responder.get_caller_credential_id()).await;
                responder.send(&response);
            }
        });
    }

    /// Returns whether storage servers have a map that this service has lost. Only a restore changes the state then.
    pub fn is_state_lost(&self) -> bool {
        let is_lost = |offers: &MapOffers| offers.is_state_lost(&self.get_view().state.map, Instant::now());
        self.access_observations(|observations| is_lost(&observations.offers)).unwrap_or(false)
    }

    /// Returns when the state is no longer lost. A map that is in use, and so only outdated, needs no backup.
    pub async fn wait_for_restore(&self) -> LeaderResponse<()> {
        tracing::warn!(
            "storage servers have a newer map than this service, which refuses changes until it is restored"
        );
        while self.is_state_lost() {
            if self.get_view().state.map.is_in_use() {
                let (offers, state) = (self.wait_for_offers().await?, self.get_view().state.clone());
                self.check_replacement(offers.newest_map.epoch).await?;
                match self.prepare_restoration(&ClusterMap::default(), state, offers, None, false).await {
                    Ok(restoration) => {
                        self.check_replacement(restoration.map.epoch).await?;
                        self.commit_operation(Operation::Restore(restoration)).await?;
                    }
                    Err(refusal) => tracing::warn!(%refusal, "cannot take over the storage servers' map"),
                }
            }
            sleep(HEARTBEAT_INTERVAL).await;
        }
        Ok(())
    }

    fn record_offer(&self, offer: OfferMap, caller_id: Option<CredentialId>) -> LeaderResponse<OfferResponse> {
        self.access_observations(|Observations { offers, .. }| {
            let response = offers.record_offer(&self.get_view().state.map, offer, caller_id, Instant::now());
            if offers.revocations.is_confirmed() {
                self.endpoint.revoke_credentials(offers.revocations.iter_reports());
            }
            response
        })
    }

    async fn read_backup(self: Arc<Self>, _: ReadMapBackup) -> LeaderResponse<Vec<u8>> {
        self.node.confirm_leadership().await?;
        let view = self.get_view();
        // A service that may be waiting for a restore must not replace the backup, so the caller retries.
        (view.state.map.is_in_use() && !self.is_state_lost())
            .then(|| encode_backup(&view.state))
            .ok_or_else(|| self.node.get_not_leader())
    }

    async fn restore_backup(
        &self,
        request: RestoreMap,
        caller_id: Option<CredentialId>,
    ) -> LeaderResponse<Result<Epoch, AdminRefusal>> {
        self.node.confirm_leadership().await?;
        let backup = decode_backup(&request.backup)
            .and_then(|backup| Ok(self.get_view().state.check_restorable(backup.map.revision)?.then_some(backup)));
        let backup = match backup {
            Ok(Some(backup)) => backup,
            result => return Ok(result.map(|_| self.get_view().state.map.epoch)),
        };
        let offers = self.wait_for_offers().await?;
        let restoration = match self
            .prepare_restoration(&backup.map.clone(), backup, offers, caller_id, request.accepts_stale_data)
            .await
        {
            Ok(restoration) => restoration,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let command = self.create_informed_command(Operation::Restore(restoration))?;
        match self.commit_command(command).await? {
            Outcome::Restored(result) => Ok(result),
            outcome => unreachable!("a restore has the outcome {outcome:?}"),
        }
    }

    /// Waits until every server of the newest offered map has made an offer, for at most [`OFFER_TIMEOUT`].
    pub async fn wait_for_offers(&self) -> LeaderResponse<MapOffers> {
        let deadline = Instant::now() + OFFER_TIMEOUT;
        loop {
            let offers = self.access_observations(|observations| {
                let MapOffers { newest_map, by_store_id, .. } = &observations.offers;
                let is_complete = newest_map.is_in_use()
                    && newest_map.servers.values().all(|server| by_store_id.contains_key(&server.store_id));
                (is_complete || Instant::now() >= deadline).then(|| observations.offers.clone())
            })?;
            match offers {
                Some(offers) => return Ok(offers),
                None => sleep(HEARTBEAT_INTERVAL).await,
            }
        }
    }

    /// Combines `backup` with the newest of `known_map` and the servers' maps.
    async fn prepare_restoration(
        &self,
        known_map: &ClusterMap,
        backup: MapState,
        mut offers: MapOffers,
        caller_id: Option<CredentialId>,
        accepts_stale_data: bool,
    ) -> Result<Box<Restoration>, AdminRefusal> {
        let answered_ids = self.query_other_servers(known_map, &mut offers).await?;
        offers.revoked_ids.extend(backup.map.credentials.iter_revoked_ids());
        offers.check_caller(caller_id)?;
        let map = select_newest_map(known_map, &offers.newest_map).clone();
        let restoration = Restoration::new(backup, map, &offers.by_store_id);

        if !accepts_stale_data {
            restoration.check_witnesses(|server_id, server| {
                let offer = offers.by_store_id.get(&server.store_id);
                answered_ids.contains(&server_id)
                    || offer.is_some_and(|offer| restoration.covers_offer(server_id, offer))
            })?;
        }
        if !offers.newest_map.is_in_use() {
            return Err(AdminRefusal(
                "no storage server has returned a group table. Start the storage servers with their disks, and retry."
                    .into(),
            ));
        }
        Ok(Box::new(restoration))
    }

    /// Updates `offers` from the listed servers that make none, as those of earlier releases, until none of them has a
    /// newer map. Returns those that have answered.
    async fn query_other_servers(
        &self,
        backup_map: &ClusterMap,
        offers: &mut MapOffers,
    ) -> Result<BTreeSet<ServerId>, AdminRefusal> {
        // A server that has registered with the empty service has that service's IDs and revisions.
        let view = self.get_view();
        let interim_servers = view.state.map.servers.values().filter(|_| !view.state.map.is_in_use());
        let interim_addresses = BTreeSet::from_iter(interim_servers.map(|server| server.address.clone()));
        let mut known_revision = offers.newest_map.revision;
        loop {
            let servers = select_newest_map(backup_map, &offers.newest_map).servers.iter().filter(|(_, server)| {
                !offers.by_store_id.contains_key(&server.store_id) && !interim_addresses.contains(&server.address)
            });
            let queries = servers.map(async |(server_id, server)| {
                Some((
                    self.query_empty_delta(*server_id, &server.address).await?.revision,
                    *server_id,
                    server.address.clone(),
                ))
            });
            let answers = Vec::from_iter(join_all(queries).await.into_iter().flatten());
            let Some((revision, _, address)) = answers.iter().max().filter(|row| row.0 > known_revision) else {
                return Ok(answers.into_iter().map(|(_, server_id, _)| server_id).collect());
            };
            let channel = self.endpoint.new_isolated().get_channel(address, 0);
            let delta = channel.call(&GetMapDelta { known_revision: Revision(0) }, QUERY_TIMEOUT).await;
            let map = (delta.ok().filter(|delta| delta.revision >= *revision).map(ClusterMap::from_delta))
                .ok_or_else(|| AdminRefusal(format!("the server at {address} did not return its map. Retry.")))?;
            offers.revoked_ids.extend(map.credentials.iter_revoked_ids());
            known_revision = map.revision;
            if MapPosition::from(&map) > MapPosition::from(&offers.newest_map) {
                offers.newest_map = map;
            }
        }
    }

    /// Returns a delta that has only the revision, the epoch and the settings of the server's map.
    pub async fn query_empty_delta(&self, server_id: ServerId, address: &str) -> Option<MapDelta> {
        let channel = self.endpoint.new_isolated().get_channel(address, 0);
        channel.call(&Ping::new(server_id), QUERY_TIMEOUT).await.ok()?.ok()?;
        channel.call(&GetMapDelta { known_revision: Revision(u64::MAX) }, QUERY_TIMEOUT).await.ok()
    }
}

/// The revisions of a backup that is not in use may be those of another service, which waited for a restore.
fn select_newest_map<'a>(backup_map: &'a ClusterMap, server_map: &'a ClusterMap) -> &'a ClusterMap {
    if backup_map.is_in_use() && MapPosition::from(backup_map) > MapPosition::from(server_map) {
        backup_map
    } else {
        server_map
    }
}

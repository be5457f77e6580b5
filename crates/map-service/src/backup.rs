//! Backups of the state, and the collection of the storage servers' newest map for a restore.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochfs_map::{ClusterMap, MapDelta};
use epochfs_protocol::LeaderResponse;
use epochfs_protocol::admin::{AdminRefusal, ReadMapBackup, RestoreMap};
use epochfs_protocol::peer::GetMapDelta;
use epochfs_raft::StateMachine;
use epochfs_types::{Epoch, REPLICA_COUNT, Revision};
use futures::future::join_all;

use crate::replica::Replica;
use crate::service::Service;
use crate::state::{MapState, Operation, Outcome, Restoration};
use crate::text::join_names;

const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

pub fn encode_backup(state: &MapState) -> Vec<u8> {
    state.map.feature_version.encode_stored(&(Replica::FORMAT_VERSION, state))
}

pub fn decode_backup(bytes: &[u8]) -> Result<MapState, AdminRefusal> {
    match epochfs_types::decode_stored(bytes) {
        Ok((Replica::FORMAT_VERSION, state)) => Ok(state),
        _ => Err(AdminRefusal(format!(
            "the backup does not have format {}. Use the version that wrote it.",
            Replica::FORMAT_VERSION
        ))),
    }
}

impl Service {
    pub async fn read_backup(self: Arc<Self>, _: ReadMapBackup) -> LeaderResponse<Vec<u8>> {
        self.node.confirm_leadership().await?;
        Ok(encode_backup(&self.get_view().state))
    }

    pub async fn restore_backup(self: Arc<Self>, request: RestoreMap) -> LeaderResponse<Result<Epoch, AdminRefusal>> {
        self.node.confirm_leadership().await?;
        let restoration = match self.prepare_restoration(&request.backup).await {
            Ok(Some(restoration)) => restoration,
            result => return Ok(result.map(|_| self.get_view().state.map.epoch)),
        };
        let command = self.create_informed_command(Operation::Restore(Box::new(restoration)))?;
        match self.commit_command(command).await? {
            Outcome::Restored(result) => Ok(result),
            outcome => unreachable!("a restore has the outcome {outcome:?}"),
        }
    }

    /// Returns `None` if this backup has been restored already.
    async fn prepare_restoration(&self, backup: &[u8]) -> Result<Option<Restoration>, AdminRefusal> {
        let MapState { map, server_records, next_server_id, retired_totals, .. } = decode_backup(backup)?;
        let backup_revision = map.revision;
        if !self.get_view().state.check_restorable(backup_revision)? {
            return Ok(None);
        }
        let mut map = self.collect_newest_map(map).await?;
        map.groups.iter_mut().for_each(|group| group.proposal = None);
        Ok(Some(Restoration { map, backup_revision, server_records, next_server_id, retired_totals }))
    }

    /// Updates `map` from the servers that it lists, until none of them has a newer one.
    ///
    /// A write needs three members, so no data depends on a map that only two silent servers have seen.
    async fn collect_newest_map(&self, mut map: ClusterMap) -> Result<ClusterMap, AdminRefusal> {
        loop {
            let queries = map.servers.values().map(async |server| {
                (
                    server.address.clone(),
                    self.query_map(&server.address, Revision(u64::MAX)).await.map(|delta| delta.revision),
                )
            });
            let revisions: BTreeMap<_, _> = join_all(queries).await.into_iter().collect();
            let newest = revisions.iter().max_by_key(|(_, revision)| **revision);
            if let Some((address, _)) = newest.filter(|(_, revision)| **revision > Some(map.revision)) {
                if !self.query_map(address, map.revision).await.is_some_and(|delta| map.apply_delta(delta)) {
                    return Err(AdminRefusal(format!("the server at {address} did not return its map. Retry.")));
                }
                continue;
            }
            let silent_servers =
                map.servers.values().filter(|server| server.is_in_service() && revisions[&server.address].is_none());
            let silent_names: Vec<_> = silent_servers.map(|server| &server.name).collect();
            if silent_names.len() < REPLICA_COUNT {
                return Ok(map);
            }
            return Err(AdminRefusal(format!(
                "{} servers do not answer ({}), and may have data under a newer map than revision {}. All but two \
                 storage servers must have kept running; restore their network, and retry.",
                silent_names.len(),
                join_names(&silent_names),
                map.revision
            )));
        }
    }

    async fn query_map(&self, address: &str, known_revision: Revision) -> Option<MapDelta> {
        self.endpoint
            .new_isolated()
            .get_channel(address, 0)
            .call(&GetMapDelta { known_revision }, QUERY_TIMEOUT)
            .await
            .ok()
    }
}

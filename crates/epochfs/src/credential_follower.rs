//! Applies the map's revocations on a member of the map service or the metadata service.
//!
//! A member can start while the map service is down, so it keeps the revoked IDs in its data directory. A storage
//! server needs no such file: it loads the map before it accepts connections.
//!
//! A map service that has lost its state knows no revocation, so its members take them from the metadata members.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use epochfs_config::{ClusterConfig, NodeConfig, NodeRole};
use epochfs_map::{CredentialKind, CredentialTable};
use epochfs_protocol::Role;
use epochfs_protocol::credentials::{CredentialDescription, WatchCredentials};
use epochfs_protocol::service::ListRevokedCredentials;
use epochfs_runtime::run_blocking;
use epochfs_transport::{Endpoint, NodeResources, ServiceClient, TransportError};
use epochfs_types::CredentialId;
use futures::future::join_all;

/// Has one revoked ID per line.
const FILE_NAME: &str = "revoked-credentials";
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Time for which an empty map member delays its start for the revocations of the metadata members.
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

pub struct CredentialFollower {
    endpoint: Endpoint,
    map_service: ServiceClient,
    /// The metadata members, which a map member asks until its map has a storage server.
    fallback_addresses: BTreeSet<String>,
    own_credential: CredentialDescription,
    directory: PathBuf,
    table: CredentialTable,
    saved_ids: BTreeSet<CredentialId>,
}

impl CredentialFollower {
    /// Makes the endpoint of `resources` refuse the credentials that are saved in the directory of `node`.
    pub async fn load(
        resources: &NodeResources,
        cluster: &ClusterConfig,
        node: &NodeConfig,
        own_credential: CredentialDescription,
    ) -> Result<Self> {
        let (directory, endpoint) = (node.directories[0].clone(), resources.endpoint.new_isolated());
        let path = directory.join(FILE_NAME);
        let saved_ids = read_ids(&path).with_context(|| {
            format!("cannot read {}; delete it, and the member gets its contents from the map service", path.display())
        })?;
        endpoint.revoke_credentials(saved_ids.iter().copied());
        let map_service = ServiceClient::new(endpoint.clone(), cluster.get_map_addresses());
        let fallback_addresses =
            cluster.get_metadata_addresses().into_iter().filter(|_| node.role == NodeRole::Map).collect();
        let table = CredentialTable::default();
        let mut follower =
            Self { endpoint, map_service, fallback_addresses, own_credential, directory, table, saved_ids };
        if resources.disks.iter().any(|disk| disk.was_empty_at_open()) {
            let ids = follower.fetch_fallback_ids().await;
            follower.revoke_credentials(ids).await;
        }
        Ok(follower)
    }

    /// Returns the credentials that most of `fallback_addresses` refuse. A minority may be former members.
    async fn fetch_fallback_ids(&self) -> BTreeSet<CredentialId> {
        let endpoint = self.endpoint.new_isolated();
        let calls = self.fallback_addresses.iter().map(async |address| {
            let channel = endpoint.get_channel(address, 0);
            let reply = tokio::time::timeout(QUERY_TIMEOUT, channel.call(&ListRevokedCredentials, QUERY_TIMEOUT)).await;
            BTreeSet::from_iter(reply.into_iter().flatten().flatten())
        });
        let mut report_counts = BTreeMap::<_, usize>::new();
        join_all(calls).await.into_iter().flatten().for_each(|id| *report_counts.entry(id).or_default() += 1);
        report_counts.retain(|_, count| *count > self.fallback_addresses.len() / 2);
        report_counts.into_keys().collect()
    }

    /// Returns the result of [`Self::fetch_fallback_ids`] once it has an ID that is not saved.
    async fn wait_for_fallback_ids(&self) -> BTreeSet<CredentialId> {
        while !self.fallback_addresses.is_empty() {
            tokio::time::sleep(RETRY_DELAY).await;
            let ids = self.fetch_fallback_ids().await;
            if !ids.is_subset(&self.saved_ids) {
                return ids;
            }
        }
        std::future::pending().await
    }

    /// Fails only when the member's own credential is revoked.
    pub async fn follow_map_service(mut self) -> Result<Infallible> {
        loop {
            let request =
                WatchCredentials { known_revision: self.table.get_revision(), unrecorded: self.list_unrecorded() };
            let result = tokio::select! {
                result = self.map_service.call_leader(&request, ATTEMPT_TIMEOUT) => result,
                ids = self.wait_for_fallback_ids() => {
                    self.revoke_credentials(ids).await;
                    continue;
                }
            };
            match result {
                Ok(changes) => {
                    self.table.apply_changes(&changes);
                    self.revoke_credentials(self.table.iter_revoked_ids().collect()).await;
                    // A map that was created by mistake lacks the metadata members' revocations, and has no server.
                    if self.table.iter().any(|(_, row)| row.kind == CredentialKind::Storage) {
                        self.fallback_addresses.clear();
                    }
                }
                Err(error @ TransportError::Revoked) => return Err(error.into()),
                Err(_) => tokio::time::sleep(RETRY_DELAY).await,
            }
        }
    }

    fn list_unrecorded(&self) -> Vec<CredentialDescription> {
        let peers = self.endpoint.list_peer_credentials().into_iter().filter_map(|(id, role)| {
            let kind = match role {
                Role::Client => CredentialKind::Client,
                Role::Administrator => CredentialKind::Administrator,
                // Each node reports its own credential, with its name. That of the authority ends with its command.
                Role::Server | Role::Authority => return None,
            };
            self.table.get(id).is_none().then(|| CredentialDescription { id, name: String::new(), kind })
        });
        let is_recorded = self.table.get(self.own_credential.id).is_some_and(|row| row.kind != CredentialKind::Storage);
        peers.chain((!is_recorded).then(|| self.own_credential.clone())).collect()
    }

    /// Refuses and saves `ids`. A failure, such as a full disk, does not stop the member. The next call retries.
    async fn revoke_credentials(&mut self, mut ids: BTreeSet<CredentialId>) {
        self.endpoint.revoke_credentials(ids.iter().copied());
        ids.extend(&self.saved_ids);
        if ids != self.saved_ids {
            let directory = self.directory.clone();
            match run_blocking(move || write_ids(&directory, &ids).map(|()| ids)).await {
                Ok(ids) => self.saved_ids = ids,
                Err(error) => tracing::warn!(%error, directory = ?self.directory, "cannot save {FILE_NAME}"),
            }
        }
    }
}

fn read_ids(path: &Path) -> Result<BTreeSet<CredentialId>> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
        text => Ok(text?.lines().map(str::parse).collect::<Result<_, _>>()?),
    }
}

fn write_ids(directory: &Path, ids: &BTreeSet<CredentialId>) -> io::Result<()> {
    let temporary_path = directory.join(format!("{FILE_NAME}.new"));
    let mut file = File::create(&temporary_path)?;
    file.write_all(String::from_iter(ids.iter().map(|id| format!("{id}\n"))).as_bytes())?;
    file.sync_all()?;
    fs::rename(temporary_path, directory.join(FILE_NAME))?;
    File::open(directory)?.sync_all()
}

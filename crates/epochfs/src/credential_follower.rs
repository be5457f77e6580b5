//! Applies the map's revocations on a member of the map service or the metadata service.
//!
//! A member can start while the map service is down, so it keeps the revoked IDs in its data directory. A storage
//! server needs no such file: it loads the map before it accepts connections.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use epochfs_config::{ClusterConfig, NodeConfig};
use epochfs_map::{CredentialKind, CredentialTable};
use epochfs_protocol::Role;
use epochfs_protocol::credentials::{CredentialDescription, WatchCredentials};
use epochfs_runtime::run_blocking;
use epochfs_transport::{Endpoint, ServiceClient, TransportError};
use epochfs_types::CredentialId;

/// Has one revoked ID per line.
const FILE_NAME: &str = "revoked-credentials";
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub struct CredentialFollower {
    endpoint: Endpoint,
    map_service: ServiceClient,
    own_credential: CredentialDescription,
    directory: PathBuf,
    table: CredentialTable,
    saved_ids: BTreeSet<CredentialId>,
}

impl CredentialFollower {
    /// Makes `endpoint` refuse the credentials that are saved in the directory of `node`.
    pub fn load(
        endpoint: &Endpoint,
        cluster: &ClusterConfig,
        node: &NodeConfig,
        own_credential: CredentialDescription,
    ) -> Result<Self> {
        let (directory, endpoint) = (node.directories[0].clone(), endpoint.new_isolated());
        let path = directory.join(FILE_NAME);
        let saved_ids = read_ids(&path).with_context(|| {
            format!("cannot read {}; delete it, and the member gets its contents from the map service", path.display())
        })?;
        endpoint.revoke_credentials(saved_ids.iter().copied());
        let map_service = ServiceClient::new(endpoint.clone(), cluster.get_map_addresses());
        Ok(Self { endpoint, map_service, own_credential, directory, table: CredentialTable::default(), saved_ids })
    }

    /// Fails only when the member's own credential is revoked.
    pub async fn follow_map_service(mut self) -> Result<Infallible> {
        loop {
            let request =
                WatchCredentials { known_revision: self.table.get_revision(), unrecorded: self.list_unrecorded() };
            match self.map_service.call_leader(&request, ATTEMPT_TIMEOUT).await {
                Ok(changes) => {
                    self.endpoint.revoke_credentials(changes.iter_revoked_ids());
                    self.table.apply_changes(&changes);
                    self.save_revoked_ids().await;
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

    /// A failure, such as a full disk, does not stop the member. The next call retries.
    async fn save_revoked_ids(&mut self) {
        let ids: BTreeSet<_> = self.table.iter_revoked_ids().chain(self.saved_ids.iter().copied()).collect();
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

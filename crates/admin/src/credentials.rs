//! Lists, issues and revokes credentials.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use epochfs_config::{CLIENT_CONFIG_NAME, ClusterConfig, ClusterDirectory, Config, NodeRole};
use epochfs_map::{ClusterMap, CredentialKind};
use epochfs_protocol::Role;
use epochfs_protocol::credentials::{CredentialDescription, RecordCredential, RevokeCredential};
use epochfs_protocol::raft::GetMemberState;
use epochfs_types::CredentialId;
use futures::future::join_all;

use crate::status::view::get_name_sort_key;
use crate::{AdminClient, Service};

const HOLDER_TIMEOUT: Duration = Duration::from_secs(5);

/// A credential that the map or a configuration file has.
#[derive(Clone, Debug)]
pub struct CredentialListing {
    /// Its ID, name and kind.
    pub description: CredentialDescription,
    /// `None` while it is valid.
    pub revocation_time: Option<SystemTime>,
    /// A file that holds it.
    pub path: Option<PathBuf>,
}

/// Describes the credential of `config`. Its name is the node's, or else that of the file at `path`.
pub fn describe_credential(config: &Config, path: &Path) -> Result<CredentialDescription> {
    let credentials = config.load_credentials()?;
    let kind = match (credentials.get_role(), config.node.as_ref().map(|node| node.role)) {
        (Role::Client, _) => CredentialKind::Client,
        (Role::Administrator | Role::Authority, _) => CredentialKind::Administrator,
        (Role::Server, Some(NodeRole::Map)) => CredentialKind::Map,
        (Role::Server, Some(NodeRole::Metadata)) => CredentialKind::Metadata,
        (Role::Server, _) => CredentialKind::Storage,
    };
    let file_name = path.file_stem().unwrap_or_default().to_string_lossy();
    let name = config.node.as_ref().map_or(file_name.into_owned(), |node| node.name.clone());
    Ok(CredentialDescription { id: credentials.get_id().context("the certificate has no public key")?, name, kind })
}

impl AdminClient {
    /// Returns the ID of the credential with which this client connects.
    pub fn get_own_credential_id(&self) -> Option<CredentialId> {
        self.endpoint.get_credentials().get_id()
    }

    /// Returns the credential in the configuration file at `path`, which must belong to this cluster.
    pub fn read_credential_file(&self, path: &Path) -> Result<CredentialDescription> {
        let config = Config::load(path)?;
        self.check_same_cluster(&config, path)?;
        describe_credential(&config, path)
    }

    fn check_same_cluster(&self, config: &Config, path: &Path) -> Result<()> {
        let [actual, expected] = [&config.load_credentials()?, self.endpoint.get_credentials()]
            .map(|credentials| credentials.get_cluster_id());
        ensure!(
            actual == expected,
            "{} belongs to cluster {actual}, and --config to cluster {expected}",
            path.display()
        );
        Ok(())
    }

    /// Returns the credentials in `directory`. It skips every file that is not a readable configuration of this cluster.
    pub fn read_credential_files(&self, directory: &Path) -> BTreeMap<PathBuf, CredentialDescription> {
        let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
        let paths = paths.filter(|path| path.extension().is_some_and(|extension| extension == "toml"));
        paths.filter_map(|path| self.read_credential_file(&path).ok().map(|description| (path, description))).collect()
    }

    /// Returns the credentials that `map` or a file in `directory` has, ordered by kind and name.
    pub fn list_credentials(&self, map: &ClusterMap, directory: &Path) -> Vec<CredentialListing> {
        let rows = map.credentials.iter().map(|(id, row)| {
            let description = CredentialDescription { id, name: row.name.clone(), kind: row.kind };
            let revocation_time = row.revocation.map(|revocation| revocation.time);
            (id, CredentialListing { description, revocation_time, path: None })
        });
        let mut listings: BTreeMap<_, _> = rows.collect();
        for (path, description) in self.read_credential_files(directory) {
            let unrecorded = CredentialListing { description: description.clone(), revocation_time: None, path: None };
            let listing = listings.entry(description.id).or_insert(unrecorded);
            if listing.description.name.is_empty() || listing.description.name == description.name {
                (listing.description.name, listing.path) = (description.name, None);
            }
            listing.path.get_or_insert(path);
        }
        let mut listings = Vec::from_iter(listings.into_values());
        listings.sort_by_cached_key(|CredentialListing { description, revocation_time, .. }| {
            (description.kind, get_name_sort_key(&description.name), *revocation_time)
        });
        listings
    }

    /// Gives the file `name`.toml in `directory` a valid credential. Returns that, and whether it is new.
    ///
    /// A new file gets `role` and `cluster`. An existing file changes only if its credential is revoked.
    pub async fn issue_credential(
        &self,
        directory: &Path,
        name: &str,
        role: Option<Role>,
        cluster: &ClusterConfig,
    ) -> Result<(CredentialListing, bool)> {
        epochfs_config::check_name(name)?;
        ensure!(
            ClusterDirectory::exists(directory),
            "{} has no authority.pem; pass --directory with the directory that `epochfs init` created",
            directory.display()
        );
        let (files, map) = (ClusterDirectory::open_or_generate(directory)?, self.get_map().await?);
        let path = files.get_config_path(name);
        let issue_config = |role| {
            let config = files.issue_config(cluster, role)?;
            self.check_same_cluster(&config, directory).map(|()| config)
        };
        let mut is_new = true;
        if path.exists() {
            let id = self.read_credential_file(&path)?.id;
            // `Config::load` would make the relative directories absolute.
            let config = Config::parse(&fs::read_to_string(&path)?)?;
            let existing_role = config.load_credentials()?.get_role();
            ensure!(
                role.is_none_or(|role| role == existing_role),
                "{} exists, with the role {existing_role:?}; choose another name",
                path.display()
            );
            is_new = map.credentials.get(id).is_some_and(|row| row.revocation.is_some());
            if is_new {
                files.replace_config(
                    name,
                    &Config { credentials: issue_config(existing_role)?.credentials, ..config },
                )?;
            }
        } else {
            let Some(role) = role else {
                bail!(
                    "{} does not exist; pass --role client or --role administrator. `epochfs init` creates a node's file",
                    path.display()
                );
            };
            let mut config = issue_config(role)?;
            if let (Role::Client, Ok(shared_config)) = (role, Config::load(&files.get_config_path(CLIENT_CONFIG_NAME)))
            {
                config.process = shared_config.process;
            }
            files.write_configs(&[(name.to_owned(), config)])?;
        }
        let description = self.read_credential_file(&path)?;
        self.call_service(Service::Map, &RecordCredential(description.clone())).await?;
        Ok((CredentialListing { description, revocation_time: None, path: Some(path) }, is_new))
    }

    /// Returns the names of the running storage servers and service members that hold the credential `id`.
    pub async fn list_running_holders(&self, map: &ClusterMap, id: CredentialId) -> Result<Vec<String>> {
        if map.credentials.get(id).is_some_and(|row| row.revocation.is_some()) {
            return Ok(Vec::new());
        }
        let server_ids = map.credentials.get(id).into_iter().flat_map(|row| &row.server_ids);
        let servers = server_ids.filter_map(|server_id| map.servers.get(server_id));
        let mut names =
            Vec::from_iter(servers.filter(|server| server.down_since.is_none()).map(|server| server.name.clone()));
        // A row has one name, so only the members themselves can tell which of them share it.
        for service in [Service::Map, Service::Metadata] {
            let states = self.fetch_member_states(service).await.states;
            let checks = states.into_iter().map(async |(address, state)| {
                let endpoint = self.endpoint.new_without_peers();
                _ = endpoint.get_channel(&address, 0).call(&GetMemberState, HOLDER_TIMEOUT).await;
                endpoint.list_peer_credentials().iter().any(|(peer_id, _)| *peer_id == id).then_some(state.name)
            });
            names.extend(join_all(checks).await.into_iter().flatten());
        }
        let Some(row) = map.credentials.get(id).filter(|_| names.is_empty()) else { return Ok(names) };
        let service = match row.kind {
            CredentialKind::Map => Service::Map,
            CredentialKind::Metadata => Service::Metadata,
            _ => return Ok(names),
        };
        // The leader may reach a member that this process does not.
        let members = self.list_members(service).await?.into_iter();
        Ok(members
            .filter(|member| member.may_be_running() && member.name == row.name)
            .map(|member| member.name)
            .collect())
    }

    /// Makes every node refuse a credential, permanently.
    pub async fn revoke_credential(&self, description: CredentialDescription) -> Result<()> {
        Ok(self.call_service(Service::Map, &RevokeCredential(description)).await??)
    }
}

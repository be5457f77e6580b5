//! The cluster's feature version, and the programs that keep it from being raised.

use std::time::Duration;

use anyhow::{Result, ensure};
use epochfs_protocol::admin::RaiseMapVersion;
use epochfs_protocol::metadata::RaiseMetadataVersion;
use epochfs_types::FeatureVersion;
use futures::future::join_all;
use serde::Serialize;

use crate::{AdminClient, Service};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_LISTED_NAME_COUNT: usize = 20;

/// The output of `epochfs upgrade status`.
#[derive(Clone, Debug, Serialize)]
pub struct UpgradeStatus {
    /// The version that the cluster uses.
    pub feature_version: u16,
    /// The highest version that this program supports.
    pub latest_feature_version: u16,
    /// The running nodes and clients that do not support `latest_feature_version`.
    pub outdated_names: Vec<String>,
    /// The nodes that did not answer. If they are outdated, they cannot return after the version is raised.
    pub unreachable_names: Vec<String>,
}

impl AdminClient {
    /// Connects to every node to learn its version, and asks the metadata service for those of the clients.
    pub async fn get_upgrade_status(&self) -> Result<UpgradeStatus> {
        let map = self.get_map().await?;
        let mut nodes = Vec::from_iter(map.servers.into_values().map(|server| (server.name, server.address)));
        for service in [Service::Map, Service::Metadata] {
            nodes.extend(self.list_members(service).await?.into_iter().map(|member| (member.name, member.address)));
        }
        let endpoint = self.endpoint.new_isolated();
        let versions = join_all(nodes.iter().map(async |(_, address)| {
            tokio::time::timeout(CONNECT_TIMEOUT, endpoint.get_channel(address, 0).negotiate_version()).await
        }))
        .await;
        let mut status = UpgradeStatus {
            feature_version: map.feature_version as u16,
            latest_feature_version: FeatureVersion::LATEST as u16,
            outdated_names: Vec::new(),
            unreachable_names: Vec::new(),
        };
        for ((name, _), version) in nodes.into_iter().zip(versions) {
            match version {
                Ok(FeatureVersion::LATEST) => {}
                Ok(_) => status.outdated_names.push(name),
                Err(_) => status.unreachable_names.push(name),
            }
        }
        let clients = self.list_clients().await?.into_iter();
        let outdated_clients = clients.filter(|client| client.supported_version < FeatureVersion::LATEST);
        status.outdated_names.extend(outdated_clients.map(|client| client.client_name));
        Ok(status)
    }

    /// Raises the cluster to the latest feature version, unless an outdated program is connected.
    pub async fn finish_upgrade(&self) -> Result<UpgradeStatus> {
        let status = self.get_upgrade_status().await?;
        let names = &status.outdated_names;
        ensure!(
            names.is_empty(),
            "{} nodes or clients do not support feature version {}, including {:?}. Restart or remount them with this \
             release; `epochfs upgrade status` lists all",
            names.len(),
            FeatureVersion::LATEST,
            &names[..names.len().min(MAX_LISTED_NAME_COUNT)]
        );
        // The metadata service goes first, because it repeats the check of the clients.
        self.call_metadata(&RaiseMetadataVersion(FeatureVersion::LATEST)).await?;
        self.call_service(Service::Map, &RaiseMapVersion(FeatureVersion::LATEST)).await?;
        Ok(UpgradeStatus { feature_version: status.latest_feature_version, ..status })
    }
}

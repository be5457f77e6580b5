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
/// Time in which an idle client reconnects to a restarted member. It asks for the members every 3 s.
const RECONNECT_TIME: Duration = Duration::from_secs(5);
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
    /// Those of `unreachable_names` that the cluster can reach.
    #[serde(skip)]
    running_names: Vec<String>,
}

impl AdminClient {
    /// Returns the highest feature version that the node supports, if it answers.
    pub(crate) async fn fetch_node_version(&self, address: &str) -> Option<FeatureVersion> {
        let channel = self.endpoint.new_isolated().get_channel(address, 0);
        tokio::time::timeout(CONNECT_TIMEOUT, channel.negotiate_version()).await.ok()
    }

    /// Connects to every node to learn its version, and asks the metadata service for those of the clients.
    pub async fn get_upgrade_status(&self) -> Result<UpgradeStatus> {
        // An emptied map lists no servers, and has the latest version whatever they run.
        let map = self.get_configured_map().await?;
        let mut nodes = Vec::from_iter(
            map.servers.into_values().map(|server| (server.name, server.address, server.down_since.is_none())),
        );
        for service in [Service::Map, Service::Metadata] {
            nodes.extend(
                self.list_members(service)
                    .await?
                    .into_iter()
                    .map(|member| (member.name.clone(), member.address.clone(), member.may_be_running())),
            );
        }
        let versions = join_all(nodes.iter().map(|(_, address, _)| self.fetch_node_version(address))).await;
        let mut status = UpgradeStatus {
            feature_version: map.feature_version as u16,
            latest_feature_version: FeatureVersion::LATEST as u16,
            outdated_names: Vec::new(),
            unreachable_names: Vec::new(),
            running_names: Vec::new(),
        };
        for ((name, _, is_running), version) in nodes.into_iter().zip(versions) {
            match version {
                Some(FeatureVersion::LATEST) => {}
                Some(_) => status.outdated_names.push(name),
                None => {
                    status.running_names.extend(is_running.then(|| name.clone()));
                    status.unreachable_names.push(name);
                }
            }
        }
        let clients = self.list_clients().await?.into_iter();
        let outdated_clients = clients.filter(|client| client.supported_version < FeatureVersion::LATEST);
        status.outdated_names.extend(outdated_clients.map(|client| client.client_name));
        // An evicted client has no session until its next call. Its connection has no name, and may be a listed one's.
        if status.outdated_names.is_empty() {
            let member_names = self.list_members_with_outdated_clients().await.into_iter();
            status
                .outdated_names
                .extend(member_names.map(|name| format!("an evicted client that is connected to {name}")));
        }
        Ok(status)
    }

    /// Raises the cluster to the latest feature version, unless an outdated program is connected, or the metadata
    /// members have diverged.
    pub async fn finish_upgrade(&self) -> Result<UpgradeStatus> {
        let status = self.check_upgraded_programs().await?;
        if status.feature_version < status.latest_feature_version {
            // Only its connection shows an evicted client.
            tokio::time::sleep(RECONNECT_TIME).await;
            self.check_upgraded_programs().await?;
        }
        // A repeated command compares the members that were down during the first one.
        let diverged_names = self.list_diverged_members(Service::Metadata).await?;
        ensure!(
            diverged_names.is_empty(),
            "the states of the metadata members {diverged_names:?} differ from the leader's, so saved files can vanish \
             when the leader changes. Keep the leader running, follow \"Resynchronize the metadata members\" in \
             docs/operators/operations.md, and run this command again"
        );
        // A program can have returned to the older release during a long comparison.
        let status = self.check_upgraded_programs().await?;
        // The metadata service goes first, because it repeats the check of the clients.
        self.call_metadata(&RaiseMetadataVersion(FeatureVersion::LATEST)).await?;
        self.call_service(Service::Map, &RaiseMapVersion(FeatureVersion::LATEST)).await?;
        Ok(UpgradeStatus { feature_version: status.latest_feature_version, ..status })
    }

    async fn check_upgraded_programs(&self) -> Result<UpgradeStatus> {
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
        ensure!(
            status.running_names.is_empty(),
            "{:?} are running, but this machine cannot connect to them to learn their release. Repair the network path, \
             or run this command on another machine",
            status.running_names
        );
        Ok(status)
    }
}

//! Checks that the members of the namespace that a restore replaces cannot keep serving their mounts.

use anyhow::{Result, ensure};
use epochfs_protocol::namespace::{FENCE_WAIT_TIME, GetNamespaceQuorums};
use epochfs_protocol::storage::SurveyGroups;
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::FeatureVersion;
use futures::future::join_all;
use tokio::time::Instant;

use crate::files::get_server_name;
use crate::{AdminClient, Service};

impl AdminClient {
    /// Returns an error unless most of the old members are emptied, or most of their servers have the current map.
    ///
    /// If that map has the restore's fence, the result is the time after which no old mount uses its cache.
    pub(crate) async fn check_restore_fence(&self, accepts_lost_mount_changes: bool) -> Result<Instant> {
        let map = self.get_map().await?;
        if accepts_lost_mount_changes
            || map.feature_version < FeatureVersion::V4
            || !is_safeguard_enabled(Safeguard::RestoreFenceQuorum)
        {
            return Ok(Instant::now());
        }
        let quorums = self.call_service(Service::Map, &GetNamespaceQuorums).await?;
        let members = self.list_members(Service::Metadata).await?;
        let is_emptied = |address: &str| members.iter().any(|member| member.address == address && member.is_reachable);
        if quorums.has_emptied_majority(is_emptied) {
            return Ok(Instant::now());
        }
        // A server answers only once it has the epoch of the request.
        let probes = quorums.server_ids.iter().map(async |server_id| {
            let build_request = |fence| SurveyGroups { fence, groups: Vec::new() };
            let result = self.call_with_current_epoch(&map, *server_id, build_request).await;
            result.is_err().then(|| get_server_name(&map, *server_id))
        });
        let unfenced_names = Vec::from_iter(join_all(probes).await.into_iter().flatten());
        ensure!(
            quorums.has_fenced_majority(unfenced_names.len()),
            "the previous metadata members{} may still serve their mounts together with these servers, which do not \
             answer: {}. Start most of those members with empty directories, or reconnect the servers. If that is \
             impossible, pass --accept-lost-mount-changes: what the old mounts change after the restore is then lost \
             without an error",
            String::from_iter(quorums.member_addresses.iter().map(|address| format!(" {address}"))),
            unfenced_names.join(", ")
        );
        Ok(Instant::now() + FENCE_WAIT_TIME)
    }
}

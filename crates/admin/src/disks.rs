//! Lists and changes the disks of storage servers.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochfs_map::{ClusterMap, Server, ServerState};
use epochfs_protocol::Method;
use epochfs_protocol::admin::AdminRefusal;
use epochfs_protocol::disks::{ChangeDisk, DiskChange, DiskReport, DiskState, ListDisks};
use epochfs_types::{FeatureVersion, ServerId};
use futures::{StreamExt, stream};
use serde::Serialize;

use crate::AdminClient;

const LIST_TIMEOUT: Duration = Duration::from_secs(10);
/// A change can wait for a disk that hangs.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(90);
const MAX_CONCURRENT_CALLS: usize = 64;

/// One row of `epochfs disk list`.
#[derive(Clone, Debug, Serialize)]
pub struct DiskView {
    /// The name of its server.
    pub server: String,
    /// The failure domain of that server.
    pub rack: String,
    /// The server's report.
    #[serde(flatten)]
    pub disk: DiskReport,
}

fn find_server<'a>(map: &'a ClusterMap, name: &str) -> Result<(&'a ServerId, &'a Server)> {
    let server = map.servers.iter().find(|(_, server)| server.name == name);
    server.with_context(|| format!("no server is named {name}. See `epochfs status`"))
}

impl AdminClient {
    async fn get_map_with_disks(&self) -> Result<ClusterMap> {
        let map = self.get_map().await?;
        ensure!(
            map.feature_version >= FeatureVersion::V4,
            "the disk commands work only after `epochfs upgrade finish`"
        );
        Ok(map)
    }

    async fn call_disk_method<M: Method<Response = Result<Vec<DiskReport>, AdminRefusal>>>(
        &self,
        server: &Server,
        request: M,
        timeout: Duration,
    ) -> Result<Vec<DiskView>> {
        let name = &server.name;
        ensure!(server.down_since.is_none(), "{name} is down. Start it, and retry");
        let result = self.endpoint.get_channel(&server.address, 0).call(&request, timeout).await;
        let result = result.with_context(|| format!("{name} does not answer at {}", server.address))?;
        let create_view = |disk| DiskView { server: name.clone(), rack: server.failure_domain.clone(), disk };
        Ok(result.with_context(|| format!("{name} refuses"))?.into_iter().map(create_view).collect())
    }

    /// Returns the disks of each server of `names`, or else of each one that is not lost.
    pub async fn list_disks(&self, names: &[String]) -> Result<Vec<Result<Vec<DiskView>>>> {
        let map = self.get_map_with_disks().await?;
        let servers: Vec<_> = match names {
            [] => map.servers.iter().filter(|(_, server)| server.state != ServerState::Lost).collect(),
            _ => names.iter().map(|name| find_server(&map, name)).collect::<Result<_>>()?,
        };
        let calls = Vec::from_iter(
            servers
                .into_iter()
                .map(|(id, server)| self.call_disk_method(server, ListDisks { server_id: *id }, LIST_TIMEOUT)),
        );
        Ok(stream::iter(calls).buffered(MAX_CONCURRENT_CALLS).collect().await)
    }

    /// Returns whether the server does not answer, or has data on a failed disk that no operator has given up.
    pub(crate) async fn may_have_failed_disk(&self, map: &ClusterMap, server_id: ServerId) -> bool {
        let Some(server) = map.servers.get(&server_id) else { return false };
        let Ok(disks) = self.call_disk_method(server, ListDisks { server_id }, LIST_TIMEOUT).await else { return true };
        disks.iter().any(|view| view.disk.state == DiskState::Failed && view.disk.stored_bytes > 0)
    }

    /// Applies `change` to `directory` of the server `name`, and returns all of its disks.
    pub async fn change_disk(&self, name: &str, directory: &str, change: DiskChange) -> Result<Vec<DiskView>> {
        let map = self.get_map_with_disks().await?;
        let (server_id, server) = find_server(&map, name)?;
        let request = ChangeDisk { server_id: *server_id, directory: directory.to_owned(), change };
        self.call_disk_method(server, request, CHANGE_TIMEOUT).await
    }
}

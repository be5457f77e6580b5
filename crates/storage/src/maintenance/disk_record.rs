//! Keeps the map service's record of this server's directories and capacity up to date.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochfs_protocol::disks::RecordDirectories;
use epochfs_protocol::map::RegisterServer;
use epochfs_transport::TransportError;
use epochfs_types::FeatureVersion;
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::node::{CALL_TIMEOUT, Node};

/// What the map service has recorded for this incarnation.
pub struct DiskRecord {
    /// The mount points of the directories that the start has examined, whether or not the store uses them.
    initial_mount_points: BTreeMap<String, String>,
    /// The last request, and the feature version at which it was confirmed. It is locked during a call.
    last_request: Mutex<(RecordDirectories, Option<FeatureVersion>)>,
}

impl DiskRecord {
    /// `version` is the cluster's feature version at `registration`, which has started the incarnation of `member`.
    pub fn new(
        initial_mount_points: BTreeMap<String, String>,
        member: epochfs_map::Member,
        registration: &RegisterServer,
        version: FeatureVersion,
    ) -> Self {
        let RegisterServer { mount_points, capacity_bytes, .. } = registration.clone();
        let request = RecordDirectories { member, sequence: 0, mount_points, capacity_bytes };
        Self { initial_mount_points, last_request: Mutex::new((request, Some(version))) }
    }
}

impl Node {
    /// Returns the current value of [`RegisterServer::mount_points`].
    pub fn list_mount_points(&self) -> BTreeMap<String, String> {
        self.disk_record.initial_mount_points.clone().into_iter().chain(self.groups.store.list_mount_points()).collect()
    }

    /// Waits until the map service has recorded the present directories and their capacity.
    pub async fn record_directories(&self) -> Result<(), TransportError> {
        let (request, confirmed_version) = &mut *self.disk_record.last_request.lock().await;
        let (mount_points, capacity_bytes) = (self.list_mount_points(), self.groups.store.get_usage().capacity_bytes);
        let version = Some(self.follower.get_view().feature_version);
        if (&mount_points, capacity_bytes, version)
            != (&request.mount_points, request.capacity_bytes, *confirmed_version)
        {
            *request = RecordDirectories { sequence: request.sequence + 1, mount_points, capacity_bytes, ..*request };
            *confirmed_version = None;
            self.map_service.call_leader(&*request, CALL_TIMEOUT).await?;
            *confirmed_version = version;
        }
        Ok(())
    }

    /// Records each change of the directories. From feature version 5, the record also says that it is complete.
    pub async fn follow_directories(self: Arc<Self>) {
        let mut changes = self.groups.store.watch_directories();
        loop {
            let is_upgrading = self.follower.get_view().feature_version < FeatureVersion::V5;
            // A leader of the previous release does not know the method.
            while self.record_directories().await.is_err() {
                sleep(CALL_TIMEOUT).await;
            }
            tokio::select! {
                biased;
                Ok(()) = changes.changed() => {}
                _ = self.follower.wait_for_view(|view| view.feature_version >= FeatureVersion::V5), if is_upgrading => {}
            }
        }
    }
}

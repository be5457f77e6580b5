//! Follows what the map service records about the cluster's namespace, and uses it as the log's witness.

use std::convert::Infallible;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::admin::GetMap;
use epochfs_protocol::map::HEARTBEAT_INTERVAL;
use epochfs_protocol::metadata::ATTEMPT_TIMEOUT;
use epochfs_protocol::namespace::{GetNamespaceRecord, NamespaceRecord, RecordNamespacePosition};
use epochfs_protocol::{LeaderResponse, Method};
use epochfs_raft::Witness;
use epochfs_transport::{ServiceClient, TransportError};
use epochfs_types::LogPosition;
use futures::future::BoxFuture;
use tokio::sync::watch;

use crate::replica::Replica;

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

pub struct RecordFollower {
    map_service: ServiceClient,
    replica: Arc<Replica>,
    /// The answer with the highest revision. An emptied map service therefore does not erase it.
    pub record: watch::Sender<Option<NamespaceRecord>>,
}

impl RecordFollower {
    pub fn new(map_service: ServiceClient, replica: Arc<Replica>) -> Self {
        Self { map_service, replica, record: watch::Sender::new(None) }
    }

    /// Sends `request` until the map service answers, and keeps the answer.
    pub async fn call_map_service(
        &self,
        request: &impl Method<Response = LeaderResponse<NamespaceRecord>>,
    ) -> Result<NamespaceRecord, TransportError> {
        let answer = self.map_service.call_leader(request, ATTEMPT_TIMEOUT).await?;
        self.record.send_modify(|record| {
            *record = Some(record.filter(|record| record.revision > answer.revision).unwrap_or(answer));
        });
        Ok(answer)
    }

    async fn fetch_record(&self) -> NamespaceRecord {
        loop {
            match self.call_map_service(&GetNamespaceRecord).await {
                Ok(record) => return record,
                // The map service of an earlier release does not serve the method, and records nothing.
                Err(TransportError::Incompatible(_)) => {
                    self.record.send_modify(|record| _ = record.get_or_insert_default());
                    return NamespaceRecord::default();
                }
                Err(_) => tokio::time::sleep(REFRESH_INTERVAL).await,
            }
        }
    }

    async fn fetch_confirmed_position(&self) -> Option<LogPosition> {
        loop {
            // The map's members may have started from old disks together with these.
            match self.fetch_record().await {
                record if record.is_unconfirmed => tokio::time::sleep(HEARTBEAT_INTERVAL).await,
                record => return record.log_position,
            }
        }
    }

    /// Returns whether the map's feature version is too low to store a position.
    async fn has_earlier_map(&self) -> bool {
        let map = self.map_service.call_leader(&GetMap, ATTEMPT_TIMEOUT).await;
        map.is_ok_and(|map| map.feature_version < epochfs_types::FeatureVersion::V3)
    }

    /// Runs on followers too, so that a new leader has the record while the map service is down.
    pub async fn refresh_record(&self) -> Infallible {
        loop {
            self.fetch_record().await;
            tokio::time::sleep(REFRESH_INTERVAL).await;
        }
    }
}

impl fmt::Debug for RecordFollower {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.record.borrow().fmt(formatter)
    }
}

impl Witness for RecordFollower {
    fn read_position(&self) -> BoxFuture<'_, Option<LogPosition>> {
        Box::pin(async {
            tokio::select! {
                biased;
                position = self.fetch_confirmed_position() => position,
                // An earlier release's leader ignores the other request, and later followers keep redirecting to it.
                true = self.has_earlier_map() => None,
            }
        })
    }

    fn record_position(&self, position: LogPosition, is_published: bool) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            // Earlier versions of the map cannot store it.
            if *self.replica.feature_version.borrow() >= epochfs_types::FeatureVersion::V3 {
                let identity = self.replica.read_state().get_identity();
                // A permanent refusal stops the member through its other calls.
                drop(self.call_map_service(&RecordNamespacePosition { identity, position, is_published }).await);
            }
        })
    }
}

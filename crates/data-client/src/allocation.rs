//! The request with which the metadata service reserves space.

use std::time::Duration;

use epochfs_map::RoutingMap;
use epochfs_protocol::allocation::{WithholdPosition, WithholdSpace};
use epochfs_types::ServerId;

use crate::StorageClient;
use crate::client::Destination;

/// All allocations wait for the slowest server of a round, so the timeout is short. The next round asks again.
const WITHHOLD_TIMEOUT: Duration = Duration::from_secs(2);

impl StorageClient {
    /// Makes one attempt of a [`WithholdSpace`], and returns its result.
    pub async fn withhold_space(
        &self,
        map: &RoutingMap,
        server_id: ServerId,
        position: WithholdPosition,
        (granted_bytes, requested_bytes): (Option<u64>, Option<u64>),
    ) -> Option<u64> {
        let destination = Destination { map, server_id };
        let request = WithholdSpace { fence: destination.build_fence(None), position, granted_bytes, requested_bytes };
        self.call_server(destination, &request, WITHHOLD_TIMEOUT).await.ok()
    }
}

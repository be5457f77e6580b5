//! Finds out which program answers at a storage server's address, and keeps the directories of its store.

use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::LeaderResponse;
use epochfs_protocol::disks::{GetRecordedDirectories, RecordDirectories, RecordedDirectories};
use epochfs_protocol::map::RegisterServer;
use epochfs_protocol::peer::Ping;
use epochfs_transport::TransportError;
use epochfs_types::ServerId;

use crate::detector::ProbeResult;
use crate::service::Service;
use crate::state::{MapState, Operation};

const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

impl Service {
    pub async fn probe_address(&self, server_id: ServerId, address: &str) -> ProbeResult {
        // A new connection shows at once whether the process has ended.
        let channel = self.endpoint.new_isolated().get_channel(address, 0);
        match channel.call(&Ping::new(server_id), PROBE_TIMEOUT).await {
            Ok(Ok(_)) => ProbeResult::Answered,
            Ok(Err(_)) => ProbeResult::WrongPeer,
            Err(error) if error.is_wrong_peer() => ProbeResult::WrongPeer,
            Err(TransportError::ConnectionRefused) => ProbeResult::Refused,
            Err(_) => ProbeResult::Unanswered,
        }
    }

    pub async fn record_directories(self: Arc<Self>, request: RecordDirectories) -> LeaderResponse<()> {
        self.commit_operation(Operation::RecordDirectories(request)).await.map(drop)
    }

    /// It does not wait for the confirmation of the map, which may need the caller's store. A registration checks again.
    pub async fn get_recorded_directories(
        self: Arc<Self>,
        request: GetRecordedDirectories,
    ) -> LeaderResponse<Option<RecordedDirectories>> {
        self.node.confirm_leadership().await?;
        Ok(self.get_view().state.find_recorded_directories(&request.name))
    }

    /// Refuses a registration with another server's store, or with the address at which a server still answers.
    ///
    /// A node with a host name listens on every interface, so a copy of its file starts on any machine.
    pub async fn check_identity(&self, request: &RegisterServer) -> LeaderResponse<Result<(), String>> {
        self.access_observations(|_| ())?;
        let (view, address) = (self.get_view(), &request.address);
        if let Some(server_id) = view.state.find_address_owner(request)
            && self.probe_address(server_id, address).await == ProbeResult::Answered
        {
            return Ok(Err(format!(
                "server {} is running at {address}, which is also the address of this process. Stop it first, or give \
                 this server its own configuration file from `epochfs init`.",
                view.state.map.servers[&server_id].name
            )));
        }
        let checks =
            [MapState::check_store_name, MapState::check_old_disk_mounts, MapState::check_unrecorded_directories];
        Ok(checks.into_iter().try_for_each(|check| check(&view.state, request)))
    }
}

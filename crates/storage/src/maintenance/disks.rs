//! Reports this server's disks, and changes them for an operator.

use std::sync::Arc;

use epochfs_protocol::admin::AdminRefusal;
use epochfs_protocol::disks::{ChangeDisk, DiskChange, DiskReport, DiskState, ListDisks};
use epochfs_store::{DirectoryState, DirectoryStatus};
use epochfs_types::ServerId;
use tokio::time::timeout;

use crate::node::{CALL_TIMEOUT, Node};

fn convert_status(status: DirectoryStatus) -> DiskReport {
    let DirectoryStatus { name, state, error, stored_bytes, capacity_bytes, available_bytes, has_index } = status;
    let state = match state {
        DirectoryState::Active => DiskState::Active,
        DirectoryState::Draining => DiskState::Draining,
        DirectoryState::Drained => DiskState::Drained,
        DirectoryState::Failed => DiskState::Failed,
        DirectoryState::Retired => DiskState::Retired,
    };
    DiskReport { directory: name, state, stored_bytes, capacity_bytes, available_bytes, has_index, error }
}

impl Node {
    pub fn list_disks(&self) -> Vec<DiskReport> {
        self.groups.store.list_directory_statuses().into_iter().map(convert_status).collect()
    }

    fn check_receiver(&self, server_id: ServerId) -> Result<(), AdminRefusal> {
        match server_id == self.identity.server_id {
            true => Ok(()),
            false => Err(AdminRefusal("another server has its address. See `epochfs status`".to_owned())),
        }
    }

    pub async fn handle_list_disks(self: Arc<Self>, request: ListDisks) -> Result<Vec<DiskReport>, AdminRefusal> {
        self.check_receiver(request.server_id).map(|()| self.list_disks())
    }

    pub async fn handle_change_disk(self: Arc<Self>, request: ChangeDisk) -> Result<Vec<DiskReport>, AdminRefusal> {
        self.check_receiver(request.server_id)?;
        let (store, directory) = (&self.groups.store, &request.directory);
        if request.change == DiskChange::Drain && !self.try_record_directories().await {
            let reason = "the map service has not recorded its other disks, so a start might not find them. See \
                          `epochfs status`; during an upgrade, upgrade the map service first";
            return Err(AdminRefusal(reason.to_owned()));
        }
        let result = match request.change {
            DiskChange::Add => store.add_directory(directory).await,
            DiskChange::Drain => store.drain_directory(directory).await,
            DiskChange::Replace => store.replace_directory(directory).await,
        };
        result.map_err(|error| AdminRefusal(error.to_string()))?;
        tracing::info!(directory, change = ?request.change, "an operator has changed a disk");
        // After a timeout, `follow_directories` continues.
        self.try_record_directories().await;
        Ok(self.list_disks())
    }

    async fn try_record_directories(&self) -> bool {
        matches!(timeout(2 * CALL_TIMEOUT, self.record_directories()).await, Ok(Ok(())))
    }
}

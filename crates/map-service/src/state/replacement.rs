//! Tells a server with new disks from one that has started without its disks, or with those of another server.

use std::path::Path;

use epochfs_protocol::map::RegisterServer;
use epochfs_types::ServerId;

use super::MapState;
use crate::text::{format_bytes, join_arguments};

impl MapState {
    /// Refuses a known store under the name of another server that is in service.
    pub(crate) fn check_store_name(&self, request: &RegisterServer) -> Result<(), String> {
        let name = &request.name;
        let is_name_in_service = self.find_server(name).is_some_and(|id| self.map.servers[&id].is_in_service());
        let server = self.map.servers.values().find(|server| server.store_id == request.store_id);
        // A replaced store is called NAME~ID, and may return under NAME.
        match server.and_then(|server| server.name.split('~').next()) {
            Some(owner_name) if owner_name != name && is_name_in_service => Err(format!(
                "the data directories of {name} hold the store of {owner_name}. Give each server its own directories, \
                 or start this store with the configuration file of {owner_name}."
            )),
            _ => Ok(()),
        }
    }

    /// Returns the server that is up at the address of `request`, unless that process has stopped and now restarts.
    pub(crate) fn find_address_owner(&self, request: &RegisterServer) -> Option<ServerId> {
        let (server_id, server, record) = self
            .iter_servers()
            .find(|(_, server, _)| server.down_since.is_none() && server.address == request.address)?;
        let has_stopped = request.has_stopped_cleanly
            && (server.store_id, server.incarnation) == (request.store_id, request.stored_incarnation);
        (!has_stopped && record.start_id != request.start_id).then_some(server_id)
    }

    /// Refuses the new store of `request` as the replacement of `old_id` if it seems to be on the wrong file system.
    pub(super) fn check_replacement(&self, request: &RegisterServer, old_id: ServerId) -> Result<(), String> {
        let (name, record) = (&request.name, &self.server_records[&old_id]);
        let missing_mount = request.mount_points.iter().find_map(|(directory, mount_point)| {
            let old_mount_point = record.mount_points.get(directory)?;
            (old_mount_point != mount_point && Path::new(old_mount_point).starts_with(mount_point)).then(|| {
                format!("{directory} is on the file system at {mount_point}, and was on one at {old_mount_point}")
            })
        });
        let missing_space = (request.capacity_bytes < record.statistics.stored_bytes).then(|| {
            let [capacity, stored] = [request.capacity_bytes, record.statistics.stored_bytes].map(format_bytes);
            format!("their capacity is {capacity}, and the server stored {stored}")
        });
        match missing_mount.or(missing_space).filter(|_| self.map.servers[&old_id].is_in_service()) {
            None => Ok(()),
            Some(reason) => Err(format!(
                "the directories of {name} have no data, and its disks seem not to be mounted: {reason}. Mount them, and \
                 start it again. If the change is intended, run `epochfs server drain --wait {0}`, start it, and \
                 run `epochfs server add {0}`.",
                join_arguments(std::slice::from_ref(name))
            )),
        }
    }
}

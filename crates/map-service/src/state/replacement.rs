//! Tells a server with new disks from one that has started without its disks, or with those of another server.

use std::path::Path;

use epochfs_protocol::disks::{RecordDirectories, RecordedDirectories};
use epochfs_protocol::map::RegisterServer;
use epochfs_types::{FeatureVersion, ServerId};

use super::{Change, MapState};
use crate::text::{format_bytes, join_arguments, join_names};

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

    pub(super) fn record_directories(&mut self, request: RecordDirectories, change: &mut Change) {
        let RecordDirectories { member, sequence, mount_points, capacity_bytes } = request;
        let (is_current, has_sequence) = (self.is_current(member), self.map.feature_version >= FeatureVersion::V5);
        let (Some(server), Some(record)) =
            (self.map.servers.get_mut(&member.server_id), self.server_records.get_mut(&member.server_id))
        else {
            return;
        };
        if is_current && record.directory_sequence < Some(sequence) {
            (record.mount_points, record.directory_sequence) = (mount_points, has_sequence.then_some(sequence));
            if std::mem::replace(&mut server.capacity_bytes, capacity_bytes) != capacity_bytes {
                self.mark_servers_changed(change);
            }
        }
    }

    /// Returns the directories of the server with `name`, if it is in service.
    pub(crate) fn find_recorded_directories(&self, name: &str) -> Option<RecordedDirectories> {
        let server_id = self.find_server(name).filter(|id| self.map.servers[id].is_in_service())?;
        let record = &self.server_records[&server_id];
        Some(RecordedDirectories {
            store_id: self.map.servers[&server_id].store_id,
            mount_points: record.mount_points.clone(),
            is_complete: record.directory_sequence.is_some(),
        })
    }

    /// Refuses a new store, or an old copy of the present one, unless its start has examined each recorded directory.
    pub(super) fn check_examined_directories(&self, request: &RegisterServer, old_id: ServerId) -> Result<(), String> {
        let recorded_names = self.server_records[&old_id].mount_points.keys();
        let names = Vec::from_iter(recorded_names.filter(|name| !request.mount_points.contains_key(*name)));
        if names.is_empty() || !self.map.servers[&old_id].is_in_service() {
            return Ok(());
        }
        Err(format!(
            "the directories of {} lack its latest data, and this start has not examined {}. Mount those disks, put \
             them into node.directories, and start it again.",
            request.name,
            join_names(&names)
        ))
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

//! Tells a server with new disks from one that has started without its disks, or with those of another server.

use std::collections::BTreeMap;
use std::path::Path;

use epochfs_protocol::disks::{RecordDirectories, RecordedDirectories};
use epochfs_protocol::map::RegisterServer;
use epochfs_types::{FeatureVersion, ServerId, compute_checksum};

use super::{Change, MapState, ServerRecord};
use crate::text::{format_bytes, join_arguments, join_names};

/// Returns the value for [`epochfs_map::Server::directory_checksum`].
pub(super) fn compute_directory_checksum(mount_points: &BTreeMap<String, String>) -> u32 {
    compute_checksum(&Vec::from_iter(mount_points.keys().flat_map(|name| name.bytes().chain([0]))))
}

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

    /// Refuses an old state of a store while one of its disks is not mounted, since that disk can have the latest one.
    pub(crate) fn check_old_disk_mounts(&self, request: &RegisterServer) -> Result<(), String> {
        let row = self.iter_servers().find(|(_, server, _)| server.store_id == request.store_id);
        let row = row.filter(|(_, server, record)| server.is_in_service() && record.is_old_disk(request));
        match row.and_then(|(.., record)| record.describe_missing_mount(request)) {
            None => Ok(()),
            Some(reason) => Err(format!(
                "the directories of {} lack its latest data, and a disk seems not to be mounted: {reason}. Mount it, \
                 or an empty disk if its data is gone, and start the server again.",
                request.name
            )),
        }
    }

    /// Refuses a new or old store if a restore has lost the list of the directories in which the latest one can be.
    pub(crate) fn check_unrecorded_directories(&self, request: &RegisterServer) -> Result<(), String> {
        let Some(server_id) = self.find_server(&request.name) else { return Ok(()) };
        let (server, record) = (&self.map.servers[&server_id], &self.server_records[&server_id]);
        let [recorded, examined] = [&record.mount_points, &request.mount_points].map(compute_directory_checksum);
        let is_latest_store = server.store_id == request.store_id && !record.is_old_disk(request);
        if is_latest_store || !server.is_in_service() || [0, recorded, examined].contains(&server.directory_checksum) {
            return Ok(());
        }
        Err(format!(
            "the directories of {} lack its data, which may be on disks that were added after the backup of the \
             restored map. Empty the directories of this start, append those disks to node.directories, and start it \
             again. If its data is gone, run `epochfs server drain --wait {1}`, start it, and run `epochfs server add {1}`.",
            request.name,
            join_arguments(std::slice::from_ref(&request.name))
        ))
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
            let old_values = (server.capacity_bytes, server.directory_checksum);
            // The reports that follow the upgrade to version 5 must not change every row of the map.
            if has_sequence && (server.directory_checksum != 0 || !mount_points.keys().eq(record.mount_points.keys())) {
                server.directory_checksum = compute_directory_checksum(&mount_points);
            }
            (record.mount_points, record.directory_sequence) = (mount_points, has_sequence.then_some(sequence));
            server.capacity_bytes = capacity_bytes;
            if old_values != (capacity_bytes, server.directory_checksum) {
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
        let missing_mount = record.describe_missing_mount(request);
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

impl ServerRecord {
    /// Describes a directory of `request` that is on a file system above its recorded mount point.
    fn describe_missing_mount(&self, request: &RegisterServer) -> Option<String> {
        request.mount_points.iter().find_map(|(directory, mount_point)| {
            let old_mount_point = self.mount_points.get(directory)?;
            (old_mount_point != mount_point && Path::new(old_mount_point).starts_with(mount_point)).then(|| {
                format!("{directory} is on the file system at {mount_point}, and was on one at {old_mount_point}")
            })
        })
    }
}

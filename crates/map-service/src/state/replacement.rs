//! Tells a server with new disks from one that has started without its disks. Both have empty directories.

use std::path::Path;

use epochfs_protocol::map::RegisterServer;
use epochfs_types::ServerId;

use super::MapState;
use crate::text::{format_bytes, join_arguments};

impl MapState {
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

//! Names the failed disks, and says whether their data is repaired.

use std::collections::BTreeMap;

use epochfs_map::Server;
use epochfs_protocol::admin::{Diagnosis, DiagnosisKind};
use epochfs_protocol::disks::{DiskReport, DiskState};
use epochfs_types::ServerId;

use crate::state::MapState;
use crate::text::{format_bytes, join_arguments, join_names};

/// The disks that are not active, as of each server's last heartbeat.
pub type InactiveDisks = BTreeMap<ServerId, Vec<DiskReport>>;

/// Returns the `disks` of the servers that are up.
pub fn iter_inactive_disks<'a>(
    state: &'a MapState,
    disks: &'a InactiveDisks,
) -> impl Iterator<Item = (&'a Server, &'a DiskReport)> {
    let servers = disks.iter().filter_map(|(server_id, disks)| Some((state.map.servers.get(server_id)?, disks)));
    let live_servers = servers.filter(|(server, _)| server.down_since.is_none());
    live_servers.flat_map(|(server, disks)| disks.iter().map(move |disk| (server, disk)))
}

pub(super) fn diagnose_disks(state: &MapState, disks: &InactiveDisks) -> Vec<Diagnosis> {
    let failed_disks = iter_inactive_disks(state, disks).filter(|(_, disk)| disk.state == DiskState::Failed);
    let mut diagnoses = Vec::from_iter(failed_disks.map(|(server, DiskReport { directory, error, .. })| Diagnosis {
        kind: DiagnosisKind::DiskFailed,
        server_names: vec![server.name.clone()],
        message: format!(
            "The disk {directory} of {} in rack {} has failed, and the server continues on its other disks: {}",
            server.name,
            server.failure_domain,
            error.as_deref().unwrap_or_default()
        ),
        remedy: format!(
            "Mount an empty disk there, and run `epochfs disk replace {0}`. To do without it, run `epochfs disk drain {0}`.",
            join_arguments(&[server.name.clone(), directory.clone()])
        ),
    }));
    let is_unrepaired = |disk: &DiskReport| disk.state != DiskState::Draining && disk.stored_bytes > 0;
    let unrepaired_disks = Vec::from_iter(iter_inactive_disks(state, disks).filter(|(_, disk)| is_unrepaired(disk)));
    let descriptions =
        Vec::from_iter(unrepaired_disks.iter().map(|(server, disk)| {
            format!("{} of {} on {}", format_bytes(disk.stored_bytes), disk.directory, server.name)
        }));
    diagnoses.extend((!unrepaired_disks.is_empty()).then(|| Diagnosis {
        kind: DiagnosisKind::CopiesMissing,
        server_names: unrepaired_disks.iter().map(|(server, _)| server.name.clone()).collect(),
        message: format!("Data of failed disks is not repaired yet: {}.", join_names(&descriptions)),
        remedy: "Stop no server. `epochfs migration wait` returns when it is repaired.".to_owned(),
    }));
    diagnoses
}

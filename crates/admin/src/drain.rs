//! Decides when `server drain --wait` returns.

use anyhow::{Context, Result, bail};
use epochfs_map::{Server, ServerState};
use epochfs_protocol::admin::Status;

/// Returns whether the disks of all of `names` may be destroyed, or an error if a drain has ended in another way.
///
/// That includes the disks that a server had before it restarted with others. They may only be unmounted.
pub fn are_drained(status: &Status, names: &[String]) -> Result<bool> {
    let iter_servers = || status.servers.iter().map(|row| &row.server);
    let mut is_drained = true;
    for name in names {
        let server = iter_servers().find(|server| server.name == *name);
        match server.with_context(|| format!("{name} was removed before its drain was seen to finish"))?.state {
            ServerState::Drained => {}
            ServerState::Draining => is_drained = false,
            ServerState::Lost => bail!("{name} was declared lost before its drain finished; see `epochfs status`"),
            ServerState::Active | ServerState::Standby => {
                bail!("{name} is no longer draining; do not destroy its disks")
            }
        }
        let is_needed_earlier_disk = |server: &Server| {
            server.is_in_service() && server.name.split_once('~').is_some_and(|(prefix, _)| prefix == name)
        };
        is_drained &= !iter_servers().any(is_needed_earlier_disk);
    }
    Ok(is_drained)
}

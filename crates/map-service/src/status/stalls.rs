//! Keeps approvals from depending on a stalled server that the detector has not excluded.
//!
//! The detector excludes a server only if others can replace it, so the map alone overstates the usable copies.

use epochfs_protocol::admin::AdminRefusal;
use epochfs_protocol::map::StoreStall;
use epochfs_types::ServerId;

use super::stop::assume_liveness;
use crate::detector::MAX_STALL_TIMEOUT;
use crate::state::{Liveness, MapState};
use crate::text::join_names;

/// Fails unless `check_request` also succeeds without the copies of the servers in `stalls`, apart from those of the
/// request, `names`. If there is no such server, it succeeds without a check.
///
/// A stall is no evidence of a loss, so its refusal advises no consent to one. It is transient during a short stall.
pub fn check_stalls(
    state: &MapState,
    stalls: &[(ServerId, StoreStall)],
    names: &[String],
    check_request: impl Fn(&MapState) -> Result<(), AdminRefusal>,
) -> Result<(), AdminRefusal> {
    let is_other_server = |id| state.map.servers.get(id).is_some_and(|server| !names.contains(&server.name));
    let stalls = Vec::from_iter(stalls.iter().filter(|(server_id, _)| is_other_server(server_id)));
    let stalled_ids = Vec::from_iter(stalls.iter().map(|(server_id, _)| *server_id));
    if stalls.is_empty() || check_request(&assume_liveness(state, &stalled_ids, Liveness::Stalled)).is_ok() {
        return Ok(());
    }
    let short_stalls = stalls.iter().filter(|(_, stall)| stall.duration < MAX_STALL_TIMEOUT);
    let short_stall_ids = Vec::from_iter(short_stalls.map(|(server_id, _)| *server_id));
    let is_excluded = |id: &ServerId| state.server_records[id].liveness == Liveness::Stalled;
    let excluded_ids = Vec::from_iter(short_stall_ids.iter().copied().filter(is_excluded));
    if check_request(&assume_liveness(state, &excluded_ids, Liveness::Healthy)).is_err() {
        // The request may have another obstacle, which its own refusal names.
        check_request(state)?;
    }
    let message = format!(
        "cannot continue without {} while the disks of {} are stalled, because their copies do not count. Check those \
         disks, and retry. `epochfs status` names them.",
        join_names(names),
        join_names(&state.list_server_names(&stalled_ids))
    );
    match short_stall_ids.is_empty() {
        true => Err(AdminRefusal(message)),
        false => Err(AdminRefusal::create_transient(message)),
    }
}

/// Fails if `check_request` succeeds only with the copies of `silent_ids`, whose stalls this leader cannot know.
pub fn check_silent_servers(
    state: &MapState,
    silent_ids: &[ServerId],
    names: &[String],
    check_request: impl Fn(&MapState) -> Result<(), AdminRefusal>,
) -> Result<(), AdminRefusal> {
    let is_counted = |id: &ServerId| {
        state.map.servers.get(id).is_some_and(|server| server.down_since.is_none() && !names.contains(&server.name))
    };
    let silent_ids = Vec::from_iter(silent_ids.iter().copied().filter(is_counted));
    if silent_ids.is_empty() || check_request(&assume_liveness(state, &silent_ids, Liveness::Stalled)).is_ok() {
        return Ok(());
    }
    check_request(state)?;
    Err(AdminRefusal::create_transient(format!(
        "cannot continue without {} while the heartbeats of {} are overdue, because their copies do not count. Retry.",
        join_names(names),
        join_names(&state.list_server_names(&silent_ids))
    )))
}

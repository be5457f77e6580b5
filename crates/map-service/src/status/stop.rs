//! The answer to `epochfs server ok-to-stop`.

use std::collections::BTreeSet;
use std::time::SystemTime;

use epochfs_map::Group;
use epochfs_protocol::admin::AdminRefusal;
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::{GroupIndex, PARITY_COUNT, REPLICA_COUNT, ServerId};

use super::availability::get_availability;
use super::coding::list_corrupt_holders;
use super::summarize_groups;
use crate::coded_reports::CodedSummary;
use crate::state::{Command, Liveness, MapState, Operation, is_full};
use crate::text::join_names;

/// Succeeds if every group stays readable and writable without `names`, and has recovered from earlier failures.
///
/// `silent_ids` are about to be marked down, and count as down. So do the other servers that are in maintenance.
pub fn check_stop(
    state: &MapState,
    names: &[String],
    silent_ids: &[ServerId],
    coded: &CodedSummary,
) -> Result<(), AdminRefusal> {
    let mut server_ids = state.find_servers(names)?;
    server_ids.retain(|server_id| state.map.servers[server_id].is_in_service());
    if server_ids.is_empty() {
        return Ok(());
    }
    let is_running = server_ids.iter().any(|server_id| state.is_reachable(*server_id));
    let maintained_ids =
        Vec::from_iter(state.list_maintained_servers().into_iter().filter(|id| !server_ids.contains(id)));
    if maintained_ids.iter().any(|server_id| state.is_in_service(*server_id)) {
        return Err(AdminRefusal(format!(
            "cannot stop {}: these servers are in maintenance, and count as down: {}. Wait until they have restarted, or \
             run `epochfs server maintenance --end` with their names.",
            join_names(names),
            join_names(&state.list_server_names(&maintained_ids))
        )));
    }
    let other_silent_ids = Vec::from_iter(silent_ids.iter().copied().filter(|id| !server_ids.contains(id)));
    let before = assume_liveness(state, &other_silent_ids, Liveness::Down);
    let after = assume_liveness(&before, &server_ids, Liveness::Down);
    check_availability(&after)
        .and_then(|()| check_free_space(&before, &after))
        .and_then(|()| if is_running { check_recovery(&before, &server_ids) } else { Ok(()) })
        .and_then(|()| check_coded_data(&before, &server_ids, coded))
        .map_err(|reason| AdminRefusal(format!("cannot stop {}: {reason}", join_names(names))))
}

fn check_availability(state: &MapState) -> Result<(), String> {
    let counts = summarize_groups(state).counts;
    match (counts.unreadable, counts.unwritable) {
        (0, 0) => Ok(()),
        _ if !is_safeguard_enabled(Safeguard::StopAvailability) => Ok(()),
        (0, count) => Err(format!(
            "{count} groups would not accept writes, which need {REPLICA_COUNT} servers. Add or restart servers first."
        )),
        (count, _) => Err(format!(
            "{count} groups would have unreadable data. Stop fewer servers at a time, or see `epochfs status`."
        )),
    }
}

/// Fails if a full server must join a group, as the only other server of a rack does. The group's writes would fail.
fn check_free_space(before: &MapState, after: &MapState) -> Result<(), String> {
    let is_server_full = |id: &ServerId| is_full(&after.map.servers[id], &after.server_records[id].statistics);
    let list_full_ids = |group: &Group| {
        let proposed_members = group.proposal.as_ref().and_then(|proposal| proposal.members);
        let members = proposed_members.or(group.configuration.as_ref().map(|active| active.members));
        Vec::from_iter(members.into_iter().flatten().map(|member| member.server_id).filter(is_server_full))
    };
    let groups = before.map.groups.iter().zip(&after.map.groups);
    let groups_with_space = groups.filter(|(group, _)| list_full_ids(group).is_empty());
    let full_ids = BTreeSet::from_iter(groups_with_space.flat_map(|(_, new_group)| list_full_ids(new_group)));
    match full_ids.is_empty() {
        true => Ok(()),
        false => Err(format!(
            "writes would fail, because groups would move to {}, which has no free space. Free space there, or add a \
             server to its rack first.",
            join_names(&after.list_server_names(&full_ids))
        )),
    }
}

/// Fails while any data lacks three copies in different racks, also in a group that does not have `server_ids`.
///
/// The copies of former members count, so a migration does not matter. Nor does a failed disk of `server_ids`.
fn check_recovery(state: &MapState, server_ids: &[ServerId]) -> Result<(), String> {
    let is_recovering = |(index, group): &(GroupIndex, &Group)| {
        let is_redundant =
            || group.proposal.is_none() && get_availability(state, *index, server_ids).is_fully_redundant();
        !state.has_three_complete_members(group) && !is_redundant()
    };
    let group_count = state.map.iter_groups().filter(is_recovering).count();
    if group_count > 0 && is_safeguard_enabled(Safeguard::StopAfterRecovery) {
        return Err(format!(
            "{group_count} groups are still changing or lack a copy on a member that is catching up. Run `epochfs migration wait`, \
             and retry."
        ));
    }
    let disk_records =
        state.server_records.iter().filter(|(id, record)| !server_ids.contains(id) && record.has_unrepaired_disk());
    let disk_names = state.list_server_names(disk_records.map(|(id, _)| id).filter(|id| state.is_reachable(**id)));
    if !disk_names.is_empty() {
        return Err(format!(
            "the data of failed disks of {} is not repaired yet. Run `epochfs migration wait`, and retry.",
            join_names(&disk_names)
        ));
    }
    let corrupt_records =
        state.server_records.iter().filter(|(id, record)| !server_ids.contains(id) && record.has_corrupt_data());
    let corrupt_names =
        state.list_server_names(corrupt_records.map(|(id, _)| id).filter(|id| state.get_live_member(**id).is_some()));
    match corrupt_names.is_empty() {
        true => Ok(()),
        false => Err(format!(
            "the corrupt extents of {} may have no other valid copy. See `epochfs status`.",
            join_names(&corrupt_names)
        )),
    }
}

/// Fails unless every coded extent, also one that is written after this check, keeps enough fragments.
fn check_coded_data(state: &MapState, server_ids: &[ServerId], coded: &CodedSummary) -> Result<(), String> {
    if !state.list_undecodable_groups(coded, |_| true).is_empty() {
        return Err("some coded data has too few confirmed fragments. See `epochfs status`.".to_owned());
    }
    let running_ids = server_ids.iter().filter(|server_id| state.is_reachable(**server_id));
    let domain_count = BTreeSet::from_iter(running_ids.map(|id| &state.map.servers[id].failure_domain)).len();
    if domain_count == 0 {
        return Ok(());
    }
    if coded.holder_epoch != state.holder_epoch || !coded.is_fully_redundant() {
        return Err(
            "not all coded data is known to survive two losses. Run `epochfs migration wait`, and retry.".to_owned()
        );
    }
    let corrupt_names =
        state.list_server_names(list_corrupt_holders(state).iter().filter(|id| !server_ids.contains(id)));
    if !corrupt_names.is_empty() {
        return Err(format!(
            "the corrupt fragments of {} are not replaced yet. See `epochfs status`.",
            join_names(&corrupt_names)
        ));
    }
    let is_coded =
        coded.coded_bytes > 0 || state.has_coded_data() || state.map.compute_holder_placement().0.get_width().is_some();
    if is_coded && domain_count > PARITY_COUNT && is_safeguard_enabled(Safeguard::StopDomainLimit) {
        return Err(format!(
            "they are in {domain_count} failure domains, and coded data survives the loss of {PARITY_COUNT}. Stop the \
             servers of at most {PARITY_COUNT} failure domains at a time."
        ));
    }
    Ok(())
}

/// Returns a copy of `state` in which `server_ids` have `liveness`.
pub(super) fn assume_liveness(state: &MapState, server_ids: &[ServerId], liveness: Liveness) -> MapState {
    let members = server_ids.iter().filter_map(|server_id| state.get_live_member(*server_id));
    let operation = Operation::SetLiveness(members.map(|member| (member, liveness)).collect());
    let mut state = state.clone();
    state.apply_command(Command { time: SystemTime::UNIX_EPOCH, reports: Vec::new(), operation });
    state
}

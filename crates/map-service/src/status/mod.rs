//! Reports on the state: health, migration progress, capacity, and whether servers may be stopped.

mod diagnoses;
mod stop;

use std::collections::BTreeMap;

use epochfs_map::{Group, ServerState};
use epochfs_protocol::admin::{DamagedGroup, GroupCounts, Health, MigrationStatus, ServerStatus, Status};
use epochfs_protocol::map::Capacity;
use epochfs_types::{GroupIndex, REPLICA_COUNT, ServerId};

use crate::state::{Liveness, MapState};
use crate::traffic::MigrationRate;
pub use stop::check_stop;

/// The figures that only the leader has.
#[derive(Default)]
pub struct LiveFigures {
    pub migration_rate: MigrationRate,
    pub unreachable_pairs: Vec<(ServerId, ServerId)>,
    pub client_request_count: u64,
}

/// What a group can do with the servers that are up.
struct Availability {
    is_writable: bool,
    /// Copies of its least redundant data that can be read. `None` if the group has never had a configuration.
    copy_count: Option<usize>,
}

fn get_availability(state: &MapState, index: GroupIndex) -> Availability {
    let group = &state.map.groups[index.to_usize()];
    if state.has_three_complete_members(group) {
        return Availability { is_writable: true, copy_count: Some(REPLICA_COUNT) };
    }
    let has_coordinator =
        group.configuration.is_none() || state.select_coordinator_candidates(index.to_usize()).is_some();
    let has_members =
        group.proposal.as_ref().map_or(group.configuration.is_some(), |proposal| proposal.members.is_some());
    let copy_count = if has_coordinator { state.count_live_copies(index) } else { Some(0) };
    Availability { is_writable: has_coordinator && has_members, copy_count }
}

fn count_groups(state: &MapState) -> GroupCounts {
    let mut counts = GroupCounts { total: state.map.groups.len() as u32, ..GroupCounts::default() };
    for (index, group) in state.map.iter_groups() {
        let Availability { is_writable, copy_count } = get_availability(state, index);
        let has_incomplete_member = group.configuration.iter().any(|active| active.is_complete.contains(&false));
        counts.clean += u32::from(state.has_three_complete_members(group) && group.former_members.is_empty());
        counts.changing += u32::from(is_writable && group.proposal.is_some());
        counts.backfilling += u32::from(has_incomplete_member || !group.former_members.is_empty());
        counts.degraded += u32::from(copy_count.is_some_and(|count| count < REPLICA_COUNT));
        counts.unwritable += u32::from(!is_writable);
        counts.unreadable += u32::from(copy_count == Some(0));
    }
    counts
}

pub fn create_status(state: &MapState, live_figures: &LiveFigures) -> Status {
    let groups = count_groups(state);
    let health = match (groups.unwritable + groups.unreadable, groups.degraded) {
        (0, 0) => Health::Ok,
        (0, _) => Health::Degraded,
        _ => Health::Unavailable,
    };
    let mut totals = state.retired_totals;
    state.server_records.values().for_each(|record| totals.add_statistics(&record.statistics));
    let is_complete = groups.clean == groups.total;
    let remaining_bytes = if is_complete { 0 } else { estimate_remaining_bytes(state) };
    let bytes_per_second = if is_complete { 0 } else { live_figures.migration_rate.bytes_per_second };
    let is_moving = bytes_per_second > 0 && !state.map.migration.is_paused && health != Health::Unavailable;
    let eta_seconds = if is_complete { Some(0) } else { is_moving.then(|| remaining_bytes.div_ceil(bytes_per_second)) };
    let mut status = Status {
        epoch: state.map.epoch,
        revision: state.map.revision,
        health,
        capacity: compute_capacity(state),
        servers: list_servers(state),
        groups,
        migration: MigrationStatus {
            is_complete,
            remaining_bytes,
            moved_bytes: totals.moved_bytes,
            bytes_per_second,
            eta_seconds,
            settings: state.map.migration.clone(),
        },
        stale_request_count: totals.stale_request_count,
        client_request_count: live_figures.client_request_count,
        diagnoses: Vec::new(),
    };
    status.diagnoses = diagnoses::list_diagnoses(state, &status, live_figures);
    status
}

/// Adds to the servers' own figures the copies whose new servers are not members yet.
fn estimate_remaining_bytes(state: &MapState) -> u64 {
    let is_waiting = |group: &Group, server_id: ServerId| {
        group.configuration.as_ref().is_some_and(|active| active.find_member(server_id).is_none())
            && group.former_members.iter().all(|former| former.server_id != server_id)
            && state.server_records.get(&server_id).is_some_and(|record| record.liveness == Liveness::Healthy)
    };
    let targets =
        state.map.groups.iter().zip(&state.group_records).filter_map(|(group, record)| Some((group, record.target?)));
    let waiting_count: usize =
        targets.map(|(group, target)| target.iter().filter(|id| is_waiting(group, **id)).count()).sum();
    let live_servers = state.iter_servers().filter(|(_, server, _)| server.down_since.is_none());
    let backlogs = live_servers.map(|(.., record)| record.statistics.backfill_remaining_bytes);
    backlogs.fold(state.estimate_group_bytes().saturating_mul(waiting_count as u64), u64::saturating_add)
}

fn list_servers(state: &MapState) -> Vec<ServerStatus> {
    let target_counts = state.count_targets();
    let statuses = state.iter_servers().map(|(server_id, server, record)| ServerStatus {
        server_id,
        server: server.clone(),
        statistics: record.statistics,
        exclusion_reason: match record.liveness {
            Liveness::Slow => Some("slow".to_owned()),
            Liveness::Unstable => Some("unstable".to_owned()),
            Liveness::Partitioned => Some("partitioned".to_owned()),
            Liveness::Healthy | Liveness::Down => None,
        },
        member_group_count: 0,
        primary_group_count: 0,
        incomplete_group_count: 0,
        former_group_count: 0,
        target_group_count: target_counts.get(&server_id).copied().unwrap_or(0),
    });
    let mut statuses: BTreeMap<_, _> = statuses.map(|status| (status.server_id, status)).collect();
    for group in &state.map.groups {
        let members = group.configuration.iter().flat_map(|active| active.members.iter().zip(active.is_complete));
        for (position, (member, is_complete)) in members.enumerate() {
            statuses.entry(member.server_id).and_modify(|status| {
                status.member_group_count += 1;
                status.primary_group_count += u32::from(position == 0);
                status.incomplete_group_count += u32::from(!is_complete);
            });
        }
        for former in &group.former_members {
            statuses.entry(former.server_id).and_modify(|status| status.former_group_count += 1);
        }
    }
    statuses.into_values().collect()
}

/// Files are striped over all groups, so the server that fills first limits the available bytes.
pub fn compute_capacity(state: &MapState) -> Capacity {
    let target_counts = state.count_targets();
    let active_servers = || state.iter_servers().filter(|(_, server, _)| server.state == ServerState::Active);
    let total_bytes = active_servers()
        .map(|(_, server, _)| server.capacity_bytes / REPLICA_COUNT as u64)
        .fold(0, u64::saturating_add);
    let limits = active_servers().filter(|(_, server, _)| server.down_since.is_none()).filter_map(|(id, _, record)| {
        Some(
            u128::from(record.statistics.available_bytes) * state.map.groups.len() as u128
                / u128::from(*target_counts.get(&id)?),
        )
    });
    Capacity { total_bytes, available_bytes: limits.min().unwrap_or(0).min(total_bytes.into()) as u64 }
}

pub fn list_damaged_groups(state: &MapState) -> Vec<DamagedGroup> {
    let is_up = |server_id: ServerId| state.get_live_member(server_id).is_some();
    let groups = state.map.iter_groups().filter(|(index, _)| get_availability(state, *index).copy_count == Some(0));
    let describe_group = |(group, row): (GroupIndex, &Group)| {
        let mut server_ids = state.find_weakest_holders(group, is_up).unwrap_or_default();
        if server_ids.iter().copied().any(is_up) {
            // The data is there, but no member may coordinate until another one is back.
            server_ids =
                row.configuration.iter().flat_map(|active| active.members).map(|member| member.server_id).collect();
        }
        let servers = server_ids.iter().filter_map(|server_id| state.map.servers.get(server_id));
        let down_servers = servers.filter(|server| server.down_since.is_some() && server.state != ServerState::Lost);
        DamagedGroup { group, down_server_names: down_servers.map(|server| server.name.clone()).collect() }
    };
    groups.map(describe_group).collect()
}

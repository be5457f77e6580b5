//! Reports on the state: health, migration progress, capacity, and whether servers may be stopped.

mod availability;
mod awaited_servers;
mod coding;
mod diagnoses;
mod disks;
mod lost_state;
mod overdue_proposals;
mod stalls;
mod stop;
mod stores;

use std::collections::BTreeMap;

use epochfs_map::{Group, ServerState};
use epochfs_protocol::admin::{Health, MigrationStatus, ServerStatus, Status, rank_diagnoses};
use epochfs_protocol::map::StoreStall;
use epochfs_types::{REPLICA_COUNT, Revision, ServerId};

use crate::coded_reports::CodedSummary;
use crate::state::{Liveness, MapState, PoolSpace};
use crate::traffic::MigrationRate;
use availability::{GroupSummary, summarize_groups};
pub use availability::{list_corrupt_data, list_damaged_groups};
pub use coding::depends_on_missing_reports;
pub use disks::{InactiveDisks, iter_inactive_disks};
pub use lost_state::{diagnose_lost_state, diagnose_missing_creation};
pub use stalls::{check_silent_servers, check_stalls};
pub use stop::check_stop;

/// The figures that only the leader has.
#[derive(Default)]
pub struct LiveFigures {
    pub migration_rate: MigrationRate,
    pub unreachable_pairs: Vec<(ServerId, ServerId)>,
    pub inactive_disks: InactiveDisks,
    pub stalls: Vec<(ServerId, StoreStall)>,
    /// The proposals up to this revision make no progress.
    pub overdue_revision: Option<Revision>,
    pub coded: CodedSummary,
    pub client_request_count: u64,
}

pub fn create_status(state: &MapState, live_figures: &LiveFigures) -> Status {
    let GroupSummary { counts: groups, shared_domain_count } = summarize_groups(state);
    let totals = state.compute_totals();
    let (space, coded) = (PoolSpace::new(state, &[]), &live_figures.coded);
    let blocking_ids = state.list_blocking_servers(&space);
    let disk_bytes: u64 =
        iter_inactive_disks(state, &live_figures.inactive_disks).map(|(_, disk)| disk.stored_bytes).sum();
    let is_complete = groups.clean == groups.total
        && disk_bytes == 0
        && blocking_ids.is_empty()
        && coded.is_fully_redundant()
        && !state.has_leaving_holder()
        && !has_draining_member(state);
    let remaining_bytes = if is_complete { 0 } else { estimate_remaining_bytes(state, &space, coded) + disk_bytes };
    let bytes_per_second = if is_complete { 0 } else { live_figures.migration_rate.get_bytes_per_second() };
    let is_moving =
        !state.map.migration.is_paused && groups.unwritable + groups.unreadable == 0 && coded.damaged_files.is_empty();
    let eta_seconds = live_figures.migration_rate.estimate_seconds(remaining_bytes, &list_backlogs(state));
    let eta_seconds = eta_seconds.map(|seconds| match groups.degraded == 0 && coded.is_fully_redundant() {
        true => seconds.max(compute_minimum_seconds(state, remaining_bytes)),
        // The limit does not apply to a repair.
        false => seconds,
    });
    let eta_seconds = if is_complete { Some(0) } else { eta_seconds.filter(|_| is_moving) };
    let mut status = Status {
        epoch: state.map.epoch,
        revision: state.map.revision,
        health: Health::Ok,
        capacity: space.compute_capacity(),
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
        coding: coding::create_coding_status(state, coded),
    };
    for entry in &mut status.servers {
        entry.drain_percent = estimate_drain_percent(state, entry.server_id, &status.migration);
    }
    status.diagnoses = diagnoses::list_diagnoses(state, &status, live_figures);
    status.diagnoses.extend(diagnoses::diagnose_shared_domains(&status, shared_domain_count));
    status.diagnoses.extend(stores::diagnose_stores(&space, &blocking_ids, &status, live_figures));
    status.diagnoses.extend(disks::diagnose_disks(state, &live_figures.inactive_disks));
    status.diagnoses.extend(coding::diagnose_coded_data(state, &status, coded));
    if let Some(revision) = live_figures.overdue_revision {
        overdue_proposals::report_overdue_proposals(state, revision, &mut status);
    }
    status.health = rank_diagnoses(&mut status.diagnoses);
    status
}

/// Returns whether a group keeps a draining server, because no other one can replace it.
fn has_draining_member(state: &MapState) -> bool {
    let mut members = state.map.groups.iter().flat_map(|group| &group.configuration).flat_map(|active| active.members);
    members.any(|member| state.map.servers[&member.server_id].state == ServerState::Draining)
}

/// Returns the time that the rate limit of each server requires. The measured rate includes a first burst above it.
fn compute_minimum_seconds(state: &MapState, remaining_bytes: u64) -> u64 {
    let servers = state.map.servers.values();
    let receiver_count =
        servers.filter(|server| server.state == ServerState::Active && server.down_since.is_none()).count();
    let total_rate = state.map.migration.max_bytes_per_second.unwrap_or(0).saturating_mul(receiver_count as u64);
    remaining_bytes.checked_div(total_rate).unwrap_or(0)
}

/// Returns the servers that are up and have data to receive, each with its bytes.
fn list_backlogs(state: &MapState) -> Vec<(ServerId, u64)> {
    let live_servers = state.iter_servers().filter(|(_, server, _)| server.down_since.is_none());
    let backlogs = live_servers.map(|(server_id, _, record)| (server_id, record.statistics.backfill_remaining_bytes));
    backlogs.filter(|(_, bytes)| *bytes > 0).collect()
}

/// Adds to the servers' own figures the copies whose new servers are not members yet, and those of conversions.
fn estimate_remaining_bytes(state: &MapState, space: &PoolSpace, coded: &CodedSummary) -> u64 {
    let is_waiting = |group: &Group, server_id: ServerId| {
        group.configuration.as_ref().is_some_and(|active| active.find_member(server_id).is_none())
            && group.former_members.iter().all(|former| former.server_id != server_id)
            && state.server_records.get(&server_id).is_some_and(|record| record.liveness == Liveness::Healthy)
    };
    let targets =
        state.map.groups.iter().zip(&state.group_records).filter_map(|(group, record)| Some((group, record.target?)));
    let waiting_count: usize =
        targets.map(|(group, target)| target.iter().filter(|id| is_waiting(group, **id)).count()).sum();
    let waiting_bytes = space.replicated_group_bytes.saturating_mul(waiting_count as u64);
    let conversion_bytes = coded.migration_bytes.saturating_mul(REPLICA_COUNT as u64);
    let backlogs = list_backlogs(state).into_iter().map(|(_, bytes)| bytes);
    backlogs.fold(waiting_bytes.saturating_add(conversion_bytes), u64::saturating_add)
}

/// Concurrent changes share the receivers and finish together, so a drain advances as the whole migration does.
fn estimate_drain_percent(state: &MapState, server_id: ServerId, migration: &MigrationStatus) -> Option<u8> {
    match state.map.servers[&server_id].state {
        ServerState::Draining => {
            let initial_bytes = state.server_records[&server_id].moved_bytes_at_departure?;
            let moved_bytes = u128::from(migration.moved_bytes.saturating_sub(initial_bytes));
            Some((100 * moved_bytes / (moved_bytes + u128::from(migration.remaining_bytes) + 1)) as u8)
        }
        server_state => (server_state == ServerState::Drained).then_some(100),
    }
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
            Liveness::Stalled => Some("stalled".to_owned()),
            Liveness::Full => Some("full".to_owned()),
            Liveness::Healthy | Liveness::Down => None,
        },
        member_group_count: 0,
        primary_group_count: 0,
        incomplete_group_count: 0,
        former_group_count: 0,
        drain_percent: None,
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

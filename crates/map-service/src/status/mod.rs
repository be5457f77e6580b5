//! Reports on the state: health, migration progress, capacity, and whether servers may be stopped.

mod availability;
mod awaited_servers;
mod coding;
mod diagnoses;
mod stop;
mod stores;

use std::collections::BTreeMap;

use epochfs_map::Group;
use epochfs_protocol::admin::{Health, MigrationStatus, ServerStatus, Status, rank_diagnoses};
use epochfs_protocol::map::{SpacePolicy, StoreStall};
use epochfs_types::ServerId;

use crate::state::{Liveness, MapState, PoolSpace};
use crate::traffic::MigrationRate;
use availability::{GroupSummary, summarize_groups};
pub use availability::{list_corrupt_data, list_damaged_groups};
pub use stop::check_stop;

/// The figures that only the leader has.
#[derive(Default)]
pub struct LiveFigures {
    pub migration_rate: MigrationRate,
    pub unreachable_pairs: Vec<(ServerId, ServerId)>,
    pub stalls: Vec<(ServerId, StoreStall)>,
    pub space_policy: SpacePolicy,
    pub client_request_count: u64,
}

pub fn create_status(state: &MapState, live_figures: &LiveFigures) -> Status {
    let GroupSummary { counts: groups, shared_domain_count } = summarize_groups(state);
    let mut totals = state.retired_totals;
    state.server_records.values().for_each(|record| totals.add_statistics(&record.statistics));
    let is_complete = groups.clean == groups.total;
    let remaining_bytes = if is_complete { 0 } else { estimate_remaining_bytes(state) };
    let bytes_per_second = if is_complete { 0 } else { live_figures.migration_rate.bytes_per_second };
    let is_moving =
        bytes_per_second > 0 && !state.map.migration.is_paused && groups.unwritable + groups.unreadable == 0;
    let eta_seconds = if is_complete { Some(0) } else { is_moving.then(|| remaining_bytes.div_ceil(bytes_per_second)) };
    let space = PoolSpace::new(state, &[]);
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
        coding: coding::create_coding_status(state),
    };
    status.diagnoses = diagnoses::list_diagnoses(state, &status, live_figures);
    status.diagnoses.extend(diagnoses::diagnose_shared_domains(&status, shared_domain_count));
    status.diagnoses.extend(stores::diagnose_stores(&space, &status, live_figures));
    status.health = rank_diagnoses(&mut status.diagnoses);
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
            Liveness::Stalled => Some("stalled".to_owned()),
            Liveness::Full => Some("full".to_owned()),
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

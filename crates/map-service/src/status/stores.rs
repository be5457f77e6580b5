//! Says which disks hang or are full, and what that means for writes and for repair.

use std::collections::BTreeSet;

use epochfs_protocol::admin::{Diagnosis, DiagnosisKind, Status};
use epochfs_protocol::map::StoreStall;
use epochfs_types::{MAX_EXTENT_BYTES, ServerId};

use super::LiveFigures;
use crate::detector::MAX_STALL_TIMEOUT;
use crate::state::{FULL_DIVISOR, Liveness, PoolSpace, ServerSpace};
use crate::text::{format_bytes, join_arguments, join_names};

/// `blocking_ids` are the servers that lack the space for a repair or a drain.
pub fn diagnose_stores(
    space: &PoolSpace,
    blocking_ids: &BTreeSet<ServerId>,
    status: &Status,
    live_figures: &LiveFigures,
) -> Vec<Diagnosis> {
    let stalls = live_figures.stalls.iter().filter_map(|(server_id, stall)| diagnose_stall(status, *server_id, stall));
    let mut diagnoses: Vec<_> = stalls.collect();
    let mut check = |kind, label: &str, remedy: &str, is_affected: &dyn Fn(&ServerSpace) -> bool| {
        let servers: Vec<_> = space.servers.values().filter(|server| is_affected(server)).collect();
        let descriptions: Vec<_> = servers.iter().map(|server| describe_space(server)).collect();
        diagnoses.extend((!servers.is_empty()).then(|| Diagnosis {
            kind,
            server_names: servers.iter().map(|space| space.server.name.clone()).collect(),
            message: format!("{label}: {}.", join_names(&descriptions)),
            remedy: remedy.to_owned(),
        }));
    };
    let can_move_groups = space.get_balanced_available_bytes().is_some();
    let is_out_of_space = |space: &ServerSpace| {
        space.record.liveness == Liveness::Full
            || (space.is_full() && space.statistics.available_bytes < MAX_EXTENT_BYTES)
    };
    let refuses_writes = |space: &ServerSpace| is_out_of_space(space) && space.is_full_member() && !can_move_groups;
    check(
        DiagnosisKind::ServerOutOfSpace,
        "Out of space, so writes go to other servers, or wait until groups have moved there",
        "If other programs have filled these servers' file systems, remove their files.",
        &|space| is_out_of_space(space) && !refuses_writes(space),
    );
    check(
        DiagnosisKind::ServerFull,
        &format!("Less than {}% of capacity is available", 100 / FULL_DIVISOR),
        "Delete files, add servers, or remove other programs' files from these servers' file systems.",
        &|server| server.is_full(),
    );
    check(
        DiagnosisKind::PoolFull,
        "Writes fail with ENOSPC, because no other server can take the groups of these",
        match status.migration.settings.is_paused {
            true => "Delete files, add servers, or run `epochfs migration resume`.",
            false => "Delete files, or add servers.",
        },
        &refuses_writes,
    );
    let (label, remedy) = match status.groups.degraded > 0 {
        true => (
            "Repair leaves space for writes, and so cannot finish on",
            "Restart the servers that are down, add servers, or delete files.",
        ),
        false => ("The migration waits for space on", "Add servers, or delete files."),
    };
    let is_blocking =
        |space: &ServerSpace| blocking_ids.contains(&space.server_id) && space.server.down_since.is_none();
    check(DiagnosisKind::MigrationStalled, label, remedy, &is_blocking);
    diagnoses
}

fn describe_space(space: &ServerSpace) -> String {
    let [stored, available] = [space.statistics.stored_bytes, space.statistics.available_bytes].map(format_bytes);
    let directories: Vec<_> = space.record.mount_points.keys().collect();
    let location = if directories.is_empty() { String::new() } else { format!(" in {}", join_names(&directories)) };
    format!("{} ({stored} stored and {available} available{location})", space.server.name)
}

fn diagnose_stall(
    status: &Status,
    server_id: ServerId,
    StoreStall { duration, cause }: &StoreStall,
) -> Option<Diagnosis> {
    let entry = status.servers.iter().find(|entry| entry.server_id == server_id && entry.server.is_in_service())?;
    let (kind, effect) = match entry.member_group_count {
        0 => (DiagnosisKind::ServerStalled, "Other servers take its writes"),
        _ if *duration > 2 * MAX_STALL_TIMEOUT => {
            (DiagnosisKind::WritesBlocked, "Writes wait, as no server can replace it")
        }
        _ => (DiagnosisKind::ServerStalled, "Writes wait for it"),
    };
    let server_names = vec![entry.server.name.clone()];
    let message = format!("{} has been stalled for {} s: {cause}. {effect}.", entry.server.name, duration.as_secs());
    let remedy = format!(
        "Check that disk. The server returns by itself when the disk works. To retire it, run `epochfs server drain {}`.",
        join_arguments(&server_names)
    );
    Some(Diagnosis { kind, server_names, message, remedy })
}

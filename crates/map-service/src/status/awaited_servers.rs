//! Names the servers for which groups wait after all of their members have restarted, and those that were skipped.

use std::collections::BTreeSet;

use epochfs_protocol::admin::{Diagnosis, DiagnosisKind};

use crate::state::{MapState, describe_log_skip};
use crate::text::{join_arguments, join_names};

pub fn diagnose_awaited_servers(state: &MapState) -> Option<Diagnosis> {
    let (mut names, mut group_count, mut old_disk_group_count) = (BTreeSet::new(), 0, 0);
    for index in 0..state.map.groups.len() {
        let server_ids = state.list_awaited_servers(index);
        if !server_ids.is_empty() {
            names.extend(server_ids.iter().map(|server_id| &state.map.servers[server_id].name));
            group_count += 1;
            old_disk_group_count += u32::from(state.has_only_old_disks(index));
        }
    }
    if names.is_empty() {
        return None;
    }
    let server_names = Vec::from_iter(names.into_iter().cloned());
    let advice = describe_log_skip("continue-without", &server_names);
    let old_disk_advice = match old_disk_group_count {
        0 => String::new(),
        count => format!(
            " The command omits {count} groups whose other members are known to have old disks, or copies. If the missing disks \
             are gone, the section on lost servers in docs/operators/recovery.md applies to those."
        ),
    };
    let names = join_names(&server_names);
    Some(Diagnosis {
        kind: DiagnosisKind::DataUnreadable,
        message: format!(
            "{group_count} groups wait for {names}: their other members have restarted, and may lack saved writes."
        ),
        remedy: format!("Start {names}. {advice}{old_disk_advice}"),
        server_names,
    })
}

/// Reports the groups that `continue-without` has left without a complete member.
pub fn diagnose_incomplete_continuations(state: &MapState) -> Option<Diagnosis> {
    let groups = (0..state.map.groups.len()).map(|index| state.list_write_blocking_servers(index));
    let groups = Vec::from_iter(groups.filter(|server_ids| !server_ids.is_empty()));
    let server_names = state.list_server_names(BTreeSet::from_iter(groups.iter().flatten()));
    let (names, arguments) = (join_names(&server_names), join_arguments(&server_names));
    (!groups.is_empty()).then(|| Diagnosis {
        kind: DiagnosisKind::WritesBlocked,
        message: format!("Writes to {} groups wait for {names}: no other member has a complete copy.", groups.len()),
        remedy: format!(
            "Start {names}. If the disks are gone, run `epochfs server remove --lost --dry-run {arguments}`."
        ),
        server_names,
    })
}

/// Reports the skipped servers that have returned with saved writes which their groups lack.
pub fn diagnose_diverged_copies(state: &MapState) -> Option<Diagnosis> {
    let groups = Vec::from_iter(state.map.groups.iter().filter(|group| group.iter_diverged_ids().next().is_some()));
    let server_ids = BTreeSet::from_iter(groups.iter().flat_map(|group| group.iter_diverged_ids()));
    let server_names = state.list_server_names(&server_ids);
    let names = join_names(&server_names);
    (!groups.is_empty()).then(|| Diagnosis {
        kind: DiagnosisKind::WritesAbandoned,
        message: format!(
            "{} groups have continued without {names}, and lack saved writes that are kept there. Those ranges read \
             as older data or zeros.",
            groups.len()
        ),
        remedy: format!(
            "List the files with `epochfs locate --damaged`, and restore or delete them. Then run \
             `epochfs discard-lost-data`, which erases those writes, and lets {names} rejoin the groups."
        ),
        server_names,
    })
}

//! Says why anything is degraded or stalled, and what the operator can do.

use std::collections::BTreeSet;
use std::time::Duration;

use epochfs_map::ServerState;
use epochfs_protocol::admin::{Diagnosis, DiagnosisKind, ServerStatus, Status};
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::REPLICA_COUNT;

use super::awaited_servers::{diagnose_awaited_servers, diagnose_diverged_copies, diagnose_incomplete_continuations};
use super::{LiveFigures, list_corrupt_data, list_damaged_groups};
use crate::state::{Liveness, MapState, has_unrepaired_extents};
use crate::text::{format_bytes, join_arguments, join_names};

const STALL_TIME: Duration = Duration::from_secs(180);

pub fn list_diagnoses(state: &MapState, status: &Status, live_figures: &LiveFigures) -> Vec<Diagnosis> {
    let mut diagnoses = diagnose_servers(state, status);
    diagnoses.extend(diagnose_awaited_servers(state));
    diagnoses.extend(diagnose_incomplete_continuations(state));
    diagnoses.extend(diagnose_diverged_copies(state));
    diagnoses.extend(diagnose_unreadable_data(state, status));
    diagnoses.extend(diagnose_corrupt_data(state));
    diagnoses.extend(diagnose_missing_copies(status));
    diagnoses.extend(diagnose_blocked_writes(status));
    diagnoses.extend(diagnose_blocked_drain(state, status));
    diagnoses.extend(diagnose_unreachable_pairs(state, live_figures));
    diagnoses.extend(diagnose_migration(status, live_figures));
    diagnoses
}

fn list_names(status: &Status, is_included: impl Fn(&ServerStatus) -> bool) -> Vec<String> {
    status.servers.iter().filter(|entry| is_included(entry)).map(|entry| entry.server.name.clone()).collect()
}

fn diagnose_servers(state: &MapState, status: &Status) -> Vec<Diagnosis> {
    let mut diagnoses = Vec::new();
    let is_down = |entry: &ServerStatus| entry.server.is_in_service() && entry.server.down_since.is_some();
    // Recovery cannot finish by itself while a group has no readable copy or too few members.
    let is_blocked = status.groups.unreadable + status.groups.unwritable > 0 || status.coding.damaged_file_count > 0;
    let select_remedy = |recovering_remedy, blocked_remedy| if is_blocked { blocked_remedy } else { recovering_remedy };
    let mut check = |kind, label: &str, remedy: &str, is_affected: &dyn Fn(&ServerStatus) -> bool| {
        let server_names = list_names(status, is_affected);
        let message = format!("{label}: {}.", join_names(&server_names));
        let remedy = remedy.replace("NAMES", &join_arguments(&server_names));
        diagnoses.extend((!server_names.is_empty()).then_some(Diagnosis { kind, server_names, message, remedy }));
    };
    check(
        DiagnosisKind::ServerDown,
        "Down",
        select_remedy(
            match status.groups.degraded {
                0 => "Restart them. If their disks are gone, run `epochfs server remove --lost NAMES`.",
                _ => {
                    "Restart them. Otherwise their data is copied to other servers after the repair delay. If their disks are gone, run `epochfs server remove --lost NAMES`."
                }
            },
            "Restart them, and keep their disks. Some groups cannot recover without them.",
        ),
        &|entry| {
            is_down(entry)
                && !state.server_records[&entry.server_id].is_superseded
                && entry.server.maintenance.is_none()
        },
    );
    check(
        DiagnosisKind::ServerMaintenance,
        "In maintenance",
        "Their data is repaired if they are down at its end, or if another server fails. `epochfs server maintenance --end NAMES` ends it now.",
        &|entry| entry.server.maintenance.is_some(),
    );
    check(
        DiagnosisKind::ServerDown,
        "Replaced by another disk under the same name",
        select_remedy(
            "They are forgotten when their data has three copies again. `epochfs migration wait` returns then.",
            "Keep the replaced disks if they still exist: they may have the last copy of some data. To use one, start a server on it.",
        ),
        &|entry| is_down(entry) && state.server_records[&entry.server_id].is_superseded,
    );
    check(
        DiagnosisKind::OldDisk,
        "Restarted with a disk that lacks data which it had synced",
        select_remedy(
            "They catch up by themselves. Unless you restored them from a copy, check that their disks honor fsync.",
            "They cannot catch up in groups that are unavailable. If their current disks still exist, restart them with those.",
        ),
        &|entry| {
            let is_old = state.server_records[&entry.server_id].old_disk_incarnation == entry.server.incarnation;
            is_old && !status.migration.is_complete
        },
    );
    check(
        DiagnosisKind::ServerExcluded,
        "Slow, unstable or cut off from other servers, and replaced for new writes",
        "Check their disks and networks. They are tried again automatically, or at once after a restart.",
        &|entry| {
            let liveness = state.server_records[&entry.server_id].liveness;
            matches!(liveness, Liveness::Slow | Liveness::Unstable | Liveness::Partitioned)
        },
    );
    check(
        DiagnosisKind::CorruptExtents,
        "Corrupt extents are not repaired yet",
        "Run `epochfs verify`. If the count keeps rising, drain these servers and replace their disks.",
        &|entry| {
            let record = &state.server_records[&entry.server_id];
            has_unrepaired_extents(&entry.statistics)
                || (entry.server.down_since.is_none() && record.has_corrupt_data())
        },
    );
    check(DiagnosisKind::ServerStandby, "Started but not in service", "Run `epochfs server add NAMES`.", &|entry| {
        entry.server.state == ServerState::Standby && entry.server.down_since.is_none()
    });
    diagnoses
}

fn diagnose_unreadable_data(state: &MapState, status: &Status) -> Option<Diagnosis> {
    let mut groups = (status.groups.unreadable > 0).then(|| list_damaged_groups(state))?;
    groups.retain(|entry| {
        entry.down_server_names.is_empty() || state.list_awaited_servers(entry.group.to_usize()).is_empty()
    });
    let group_count = Some(groups.len()).filter(|count| *count > 0)?;
    let lost_count = groups.iter().filter(|group| group.down_server_names.is_empty()).count();
    let old_disk_ids =
        BTreeSet::from_iter(groups.iter().flat_map(|entry| state.list_old_disk_members(entry.group.to_usize())));
    let has_suspected_member = groups.iter().any(|group| !group.suspected_server_names.is_empty());
    let server_names =
        Vec::from_iter(BTreeSet::from_iter(groups.into_iter().flat_map(|group| group.down_server_names)));
    let (names, arguments) = (join_names(&server_names), join_arguments(&server_names));
    let old_disk_arguments = join_arguments(&state.list_server_names(&old_disk_ids));
    let sentences = [
        (!server_names.is_empty(), format!("Start or reconnect {names} with their original disks.")),
        (true, "List the affected files with `epochfs locate --damaged`.".to_owned()),
        (
            !old_disk_ids.is_empty(),
            format!(
                "To use the possibly outdated data on old or copied disks, run \
                 `epochfs server continue-without {old_disk_arguments} --accept-stale-data`."
            ),
        ),
        (
            !server_names.is_empty(),
            format!(
                "Only if all those original disks are gone, run `epochfs server remove --lost --dry-run {arguments}`, \
                 which says how to give up the data."
            ),
        ),
        // A suspected member may have every saved write, and the command would erase it.
        (
            server_names.is_empty() && !has_suspected_member,
            "To give up the data, run `epochfs discard-lost-data`.".to_owned(),
        ),
    ];
    let remedy = Vec::from_iter(sentences.into_iter().filter_map(|(applies, text)| applies.then_some(text))).join(" ");
    let message =
        format!("{group_count} groups have unreadable data; in {lost_count} of them no current copy is left.");
    Some(Diagnosis { kind: DiagnosisKind::DataUnreadable, server_names, message, remedy })
}

fn diagnose_corrupt_data(state: &MapState) -> Option<Diagnosis> {
    let entries = Some(list_corrupt_data(state)).filter(|entries| !entries.is_empty())?;
    let group_count = BTreeSet::from_iter(entries.iter().map(|entry| entry.location.group)).len();
    let server_names =
        Vec::from_iter(BTreeSet::from_iter(entries.into_iter().flat_map(|entry| entry.down_server_names)));
    let remedy = match server_names.is_empty() {
        true => "List the affected files with `epochfs locate --damaged`, and delete or overwrite them.".to_owned(),
        false => format!(
            "Start or reconnect {} with all their disks, which may have valid copies. `epochfs locate --damaged` lists \
             the files. If those disks are gone, delete or overwrite the files.",
            join_names(&server_names)
        ),
    };
    let message = format!("{group_count} groups have blocks that are corrupt on every server that is up.");
    Some(Diagnosis { kind: DiagnosisKind::DataUnreadable, server_names, message, remedy })
}

fn diagnose_missing_copies(status: &Status) -> Option<Diagnosis> {
    let groups = status.groups;
    (groups.degraded > groups.unreadable).then(|| Diagnosis {
        kind: DiagnosisKind::CopiesMissing,
        server_names: Vec::new(),
        message: format!(
            "{} groups have data with fewer than {REPLICA_COUNT} copies on servers that are up.",
            groups.degraded
        ),
        remedy: "Stop no other server. `epochfs migration wait` returns when all copies are restored.".to_owned(),
    })
}

pub fn diagnose_shared_domains(status: &Status, group_count: u32) -> Option<Diagnosis> {
    if group_count == 0 || !is_safeguard_enabled(Safeguard::SharedDomainReport) {
        return None;
    }
    let server_names = list_names(status, |entry| entry.server.is_in_service() && entry.server.exclusion.is_some());
    let remedy = match server_names.is_empty() {
        true => "`epochfs migration wait` returns when the copies have moved apart.".to_owned(),
        false => format!(
            "Restart or reconnect {}, or add servers in another rack. The copies then move apart.",
            join_names(&server_names)
        ),
    };
    let message = format!("{group_count} groups have data with several copies in one rack.");
    Some(Diagnosis { kind: DiagnosisKind::DomainShared, server_names, message, remedy })
}

fn diagnose_blocked_writes(status: &Status) -> Option<Diagnosis> {
    let is_usable = |entry: &ServerStatus| entry.server.is_in_service() && entry.server.is_reachable();
    let usable_servers = status.servers.iter().filter(|entry| is_usable(entry));
    let domains: BTreeSet<_> = usable_servers.clone().map(|entry| &entry.server.failure_domain).collect();
    (status.groups.unwritable > 0).then(|| Diagnosis {
        kind: DiagnosisKind::WritesBlocked,
        server_names: list_names(status, |entry| entry.server.is_in_service() && !is_usable(entry)),
        message: format!(
            "Writes to {} groups wait: {} servers in {} failure domains are up and in service.",
            status.groups.unwritable,
            usable_servers.count(),
            domains.len()
        ),
        remedy: "Restart the servers that are down, or add servers. A new cluster needs three failure domains."
            .to_owned(),
    })
}

fn diagnose_blocked_drain(state: &MapState, status: &Status) -> Option<Diagnosis> {
    let server_names = list_names(status, |entry| entry.server.state == ServerState::Draining);
    let reason = (!server_names.is_empty()).then(|| state.check_capacity(&state.map.servers).err())??;
    let (cause, remedy) = reason.rsplit_once(". ")?;
    let message = format!("The drain of {} is blocked: {cause}.", join_names(&server_names));
    Some(Diagnosis { kind: DiagnosisKind::DrainBlocked, server_names, message, remedy: remedy.to_owned() })
}

fn diagnose_unreachable_pairs(state: &MapState, live_figures: &LiveFigures) -> Option<Diagnosis> {
    let get_name = |server_id| Some(state.map.servers.get(server_id)?.name.clone());
    let pairs = live_figures.unreachable_pairs.iter().filter_map(|(from, to)| Some([get_name(from)?, get_name(to)?]));
    let descriptions: Vec<_> = pairs.clone().map(|pair| pair.join(" to ")).collect();
    (!descriptions.is_empty()).then(|| Diagnosis {
        kind: DiagnosisKind::PeerUnreachable,
        server_names: Vec::from_iter(BTreeSet::from_iter(pairs.flatten())),
        message: format!("Requests get no answer from {}.", join_names(&descriptions)),
        remedy: "Check the routes and firewalls between them, and the addresses in their configuration files."
            .to_owned(),
    })
}

fn diagnose_migration(status: &Status, live_figures: &LiveFigures) -> Option<Diagnosis> {
    let (remaining, idle_time) =
        (format_bytes(status.migration.remaining_bytes), live_figures.migration_rate.idle_time);
    let (kind, message, remedy) =
        if status.migration.is_complete || status.servers.iter().any(|entry| entry.server.maintenance.is_some()) {
            return None;
        } else if status.migration.settings.is_paused {
            let message = format!("The migration is paused with {remaining} left. Repair continues.");
            (DiagnosisKind::MigrationPaused, message, "Run `epochfs migration resume`.")
        } else if idle_time > STALL_TIME.max(status.migration.settings.repair_delay) {
            let message = format!("No data has moved for {} s, with {remaining} left.", idle_time.as_secs());
            let remedy = "Resolve the conditions above, and look for failed requests in the servers' logs.";
            (DiagnosisKind::MigrationStalled, message, remedy)
        } else {
            return None;
        };
    let server_names = list_names(status, |entry| entry.incomplete_group_count > 0);
    Some(Diagnosis { kind, server_names, message, remedy: remedy.to_owned() })
}

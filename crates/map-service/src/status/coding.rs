//! The state of coded data, and its diagnoses.

use std::collections::BTreeSet;

use epochfs_map::ServerState;
use epochfs_protocol::admin::{Diagnosis, DiagnosisKind, Health, Status};
use epochfs_protocol::coding::CodingStatus;
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::{PARITY_COUNT, ServerId};

use crate::coded_reports::CodedSummary;
use crate::state::{MapState, PoolSpace, ServerSpace};
use crate::text::{format_bytes, join_names};

pub(super) fn create_coding_status(state: &MapState, coded: &CodedSummary) -> CodingStatus {
    let (placement, width_limit) = state.map.compute_holder_placement();
    let fragment_sizes = state.server_records.values().map(|record| record.statistics.coding.fragment_bytes);
    let space = PoolSpace::new(state, &[]);
    let active_servers = space.servers.values().filter(|space| space.server.state == ServerState::Active);
    let is_full_holder =
        |space: &&ServerSpace| space.server.down_since.is_none() && space.statistics.coding.refuses_puts;
    CodingStatus {
        full_holder_count: active_servers.clone().filter(is_full_holder).count() as u32,
        repair_reserve_bytes: active_servers.map(|space| space.get_repair_reserve_bytes()).sum(),
        lacks_conversion_room: space.has_unreserved_data() && !space.has_conversion_room(),
        settings: state.map.coding,
        width: placement.get_width(),
        width_limit,
        fragment_bytes: fragment_sizes.fold(0, u64::saturating_add),
        coded_bytes: coded.coded_bytes,
        permanent_bytes: coded.permanent_bytes,
        due_bytes: coded.due_bytes,
        requested_bytes: coded.requested_bytes,
        degraded_bytes: coded.degraded_bytes,
        damaged_file_count: coded.damaged_files.len() as u64,
        unreported_group_count: coded.unreported_groups.len() as u32,
        is_conversion_complete: !coded.is_request_unreported && coded.requested_bytes == 0,
    }
}

/// Returns whether the reports that `status` lacks could change its health.
pub fn depends_on_missing_reports(state: &MapState, status: &Status) -> bool {
    let is_otherwise_ok = status.diagnoses.iter().all(|diagnosis| {
        diagnosis.kind == DiagnosisKind::CodedDataUnconfirmed || diagnosis.kind.get_health() == Health::Ok
    });
    status.coding.unreported_group_count > 0
        && status.health == Health::Degraded
        && (is_otherwise_ok || state.may_lack_fragments())
}

/// Returns the servers that are in service and up, and have a corrupt fragment.
pub(super) fn list_corrupt_holders(state: &MapState) -> Vec<ServerId> {
    let holders = state.iter_servers().filter(|(_, server, record)| {
        server.is_in_service()
            && server.down_since.is_none()
            && record.statistics.coding.corrupt_fragment_count > 0
            && is_safeguard_enabled(Safeguard::CorruptFragmentReport)
    });
    holders.map(|(server_id, ..)| server_id).collect()
}

pub(super) fn diagnose_coded_data(
    state: &MapState,
    status: &Status,
    coded: &CodedSummary,
) -> impl Iterator<Item = Diagnosis> + use<> {
    let diagnoses = [
        diagnose_damaged_files(state, coded),
        diagnose_blocked_drains(state, coded),
        diagnose_blocked_moves(state, coded),
        diagnose_degraded_extents(state, coded),
        diagnose_shared_domains(coded),
        diagnose_corrupt_fragments(state),
        // A group that is unavailable cannot report, and has its own diagnosis.
        diagnose_missing_reports(coded).filter(|_| status.groups.unwritable + status.groups.unreadable == 0),
    ];
    diagnoses.into_iter().flatten()
}

fn diagnose_damaged_files(state: &MapState, coded: &CodedSummary) -> Option<Diagnosis> {
    let file_count = Some(coded.damaged_files.len()).filter(|count| *count > 0)?;
    let mut holder_ids = BTreeSet::from_iter(coded.needed_holders.values().flatten());
    // The primaries count a fragment on a missing disk as corrupt.
    let disk_records = state.server_records.iter().filter(|(_, record)| record.statistics.failed_disk_bytes > 0);
    holder_ids.extend(disk_records.map(|(server_id, _)| server_id));
    let server_names = state.list_server_names(holder_ids.into_iter().filter(|id| state.is_in_service(**id)));
    let remedy = match server_names.is_empty() {
        true => "List them with `epochfs locate --damaged`, and delete or overwrite them.".to_owned(),
        false => format!(
            "Start or reconnect {} with their original disks. `epochfs locate --damaged` lists the files. If those \
             disks are gone, delete or overwrite the files.",
            join_names(&server_names)
        ),
    };
    let message = format!("At least {file_count} files have coded data with too few valid, reachable fragments.");
    Some(Diagnosis { kind: DiagnosisKind::DataUnreadable, server_names, message, remedy })
}

fn diagnose_blocked_drains(state: &MapState, coded: &CodedSummary) -> Option<Diagnosis> {
    let is_draining = |id: &&ServerId| state.map.servers.get(id).is_some_and(|row| row.state == ServerState::Draining);
    let server_names = state.list_server_names(coded.blocked_holders.iter().filter(is_draining));
    (!server_names.is_empty()).then(|| Diagnosis {
        kind: DiagnosisKind::DrainBlocked,
        message: format!("The drain of {} waits for groups that have damaged coded data.", join_names(&server_names)),
        remedy:
            "Recover or delete the files that `epochfs locate --damaged` lists, or run `epochfs discard-lost-data`."
                .to_owned(),
        server_names,
    })
}

fn diagnose_blocked_moves(state: &MapState, coded: &CodedSummary) -> Option<Diagnosis> {
    let is_draining = |id: &&ServerId| state.map.servers.get(id).is_some_and(|row| row.state == ServerState::Draining);
    let server_names = state.list_server_names(coded.inactive_holder_bytes.keys().filter(is_draining));
    (coded.blocked_move_bytes > 0 && !server_names.is_empty()).then(|| Diagnosis {
        kind: DiagnosisKind::DrainBlocked,
        message: format!(
            "The drain of {} waits for space for {} of fragments under the policy `coded`. Each needs a rack \
             without another fragment of its extent, and the servers of those racks are full or do not answer.",
            join_names(&server_names),
            format_bytes(coded.blocked_move_bytes)
        ),
        remedy: "Add a server in such a rack, delete data, or run `epochfs server cancel-drain`.".to_owned(),
        server_names,
    })
}

fn diagnose_degraded_extents(state: &MapState, coded: &CodedSummary) -> Option<Diagnosis> {
    let tolerance = match PARITY_COUNT.saturating_sub(coded.max_unusable_fragment_count.into()) {
        0 => "some of it may not survive another loss",
        _ => "it may not survive two more losses",
    };
    let is_unreachable = |id: &&ServerId| state.is_in_service(**id) && !state.is_reachable(**id);
    let server_names = state.list_server_names(state.map.servers.keys().filter(is_unreachable));
    let cause = match server_names.is_empty() {
        true => String::new(),
        false => format!(" The fragments on {} count again when those are reachable.", join_names(&server_names)),
    };
    (coded.degraded_bytes > 0).then(|| Diagnosis {
        kind: DiagnosisKind::FragmentsMissing,
        server_names,
        message: format!(
            "{} of coded data has unreachable, corrupt or unconfirmed fragments; {tolerance}.{cause}",
            format_bytes(coded.degraded_bytes)
        ),
        remedy: "Stop no other server. `epochfs migration wait` returns when it has all fragments or three copies."
            .to_owned(),
    })
}

fn diagnose_shared_domains(coded: &CodedSummary) -> Option<Diagnosis> {
    (coded.shared_domain_group_count > 0).then(|| Diagnosis {
        kind: DiagnosisKind::DomainShared,
        server_names: Vec::new(),
        message: format!(
            "{} groups have coded data with several fragments in one rack.",
            coded.shared_domain_group_count
        ),
        remedy: "`epochfs migration wait` returns when that data is in distinct racks.".to_owned(),
    })
}

fn diagnose_corrupt_fragments(state: &MapState) -> Option<Diagnosis> {
    let server_names = state.list_server_names(&list_corrupt_holders(state));
    (!server_names.is_empty()).then(|| Diagnosis {
        kind: DiagnosisKind::CorruptExtents,
        message: format!("Corrupt fragments are not replaced yet: {}.", join_names(&server_names)),
        remedy: "Run `epochfs verify`. If it keeps finding more, drain these servers and replace their disks."
            .to_owned(),
        server_names,
    })
}

fn diagnose_missing_reports(coded: &CodedSummary) -> Option<Diagnosis> {
    (!coded.unreported_groups.is_empty()).then(|| Diagnosis {
        kind: DiagnosisKind::CodedDataUnconfirmed,
        server_names: Vec::new(),
        message: format!(
            "{} groups have not reported on their coded data since the last failure, restart or election.",
            coded.unreported_groups.len()
        ),
        remedy: "This normally takes a second. If it lasts, look for failed requests in the servers' logs.".to_owned(),
    })
}

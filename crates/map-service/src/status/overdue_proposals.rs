//! Reports the groups that stay sealed although their proposals have members.

use std::collections::BTreeSet;

use epochfs_protocol::admin::{Diagnosis, DiagnosisKind, Status};
use epochfs_types::Revision;

use super::availability::get_availability;
use crate::detector::PROPOSAL_TIMEOUT;
use crate::state::MapState;
use crate::text::join_names;

/// Counts the groups whose proposals have at most `overdue_revision` as unwritable, and adds their diagnosis.
pub fn report_overdue_proposals(state: &MapState, overdue_revision: Revision, status: &mut Status) {
    let (mut group_count, mut server_ids) = (0, BTreeSet::new());
    for (index, group) in state.map.iter_groups() {
        if let Some(proposal) = group.proposal.as_ref().filter(|proposal| proposal.revision <= overdue_revision)
            && get_availability(state, index, &[]).is_writable
        {
            group_count += 1;
            let members = proposal.members.iter().flatten().chain(&proposal.coordinator_candidates);
            server_ids.extend(members.map(|member| member.server_id));
        }
    }
    if group_count == 0 {
        return;
    }
    status.groups.changing -= group_count;
    status.groups.unwritable += group_count;
    let server_names = state.list_server_names(&server_ids);
    let message = format!(
        "Reads and writes of {group_count} groups wait for a configuration change that began over {} s ago, on {}.",
        PROPOSAL_TIMEOUT.as_secs(),
        join_names(&server_names)
    );
    let remedy = "Check the disks of these servers and the links between them. Their logs name the step that fails.";
    status.diagnoses.push(Diagnosis {
        kind: DiagnosisKind::WritesBlocked,
        server_names,
        message,
        remedy: remedy.to_owned(),
    });
}

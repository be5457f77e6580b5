//! What each group can do with the servers that are reachable.

use std::collections::BTreeSet;

use epochfs_map::{Group, ServerState};
use epochfs_protocol::admin::{CorruptData, DamagedGroup, GroupCounts};
use epochfs_types::{GroupIndex, REPLICA_COUNT, ServerId};
use smallvec::SmallVec;

use crate::copies::CopyCondition;
use crate::state::MapState;

pub(super) struct Availability {
    pub is_writable: bool,
    /// Copies of the group's least redundant data that can be read.
    copy_count: usize,
    /// Whether some data has copies in fewer failure domains than it could have with that many copies.
    has_shared_domain: bool,
}

impl Availability {
    pub fn is_fully_redundant(&self) -> bool {
        self.is_writable && self.copy_count == REPLICA_COUNT && !self.has_shared_domain
    }
}

/// The number of groups in each condition.
pub(super) struct GroupSummary {
    pub counts: GroupCounts,
    pub shared_domain_count: u32,
}

/// The partial copies of `exempt_ids` count as whole ones.
pub(super) fn get_availability(state: &MapState, index: GroupIndex, exempt_ids: &[ServerId]) -> Availability {
    let group = &state.map.groups[index.to_usize()];
    // The disk of a restarted member may be old, which the next activation shows.
    let mut members = group.configuration.iter().flat_map(|active| active.members);
    let mut copy_count = REPLICA_COUNT - usize::from(members.any(|member| !state.is_current(member)));
    let mut has_shared_domain = false;
    let holder_sets = state.list_holder_sets(index);
    for holder_ids in &holder_sets {
        let (mut domains, mut has_partial_copy) = (SmallVec::<[_; 2 * REPLICA_COUNT]>::new(), false);
        for server_id in holder_ids {
            match state.get_copy_condition(group, &holder_sets, *server_id) {
                CopyCondition::Unreachable => {}
                CopyCondition::Partial if !exempt_ids.contains(server_id) => has_partial_copy = true,
                _ => domains.push(&state.map.servers[server_id].failure_domain),
            }
        }
        let live_count = domains.len().min(REPLICA_COUNT);
        domains.sort_unstable();
        domains.dedup();
        // Partial copies complement each other. The servers report the blocks that all of them lack.
        copy_count = copy_count.min(live_count.max(has_partial_copy.into()));
        has_shared_domain |= domains.len() < live_count;
    }
    if !state.has_coordinator(index.to_usize()) {
        return Availability { is_writable: false, copy_count: 0, has_shared_domain };
    }
    let is_writable =
        group.proposal.as_ref().map_or(group.configuration.is_some(), |proposal| proposal.members.is_some());
    Availability { is_writable, copy_count, has_shared_domain }
}

pub(super) fn summarize_groups(state: &MapState) -> GroupSummary {
    let mut counts = GroupCounts { total: state.map.groups.len() as u32, ..GroupCounts::default() };
    let mut shared_domain_count = 0;
    let corrupt_groups = BTreeSet::from_iter(state.list_unrepairable_data().into_iter().map(|entry| entry.group));
    for (index, group) in state.map.iter_groups() {
        let Availability { is_writable, copy_count, has_shared_domain } = get_availability(state, index, &[]);
        let copy_count = if corrupt_groups.contains(&index) { 0 } else { copy_count };
        let has_incomplete_member = group.configuration.iter().any(|active| active.is_complete.contains(&false));
        counts.clean += u32::from(state.has_three_complete_members(group) && group.former_members.is_empty());
        counts.changing += u32::from(is_writable && group.proposal.is_some());
        counts.backfilling += u32::from(has_incomplete_member || !group.former_members.is_empty());
        counts.degraded += u32::from(copy_count < REPLICA_COUNT);
        counts.unwritable += u32::from(!is_writable);
        counts.unreadable += u32::from(copy_count == 0);
        shared_domain_count += u32::from(has_shared_domain);
    }
    GroupSummary { counts, shared_domain_count }
}

pub fn list_corrupt_data(state: &MapState) -> Vec<CorruptData> {
    let entries = state.list_unrepairable_data().into_iter().map(|location| {
        let holder_ids = state.map.groups[location.group.to_usize()].iter_holders().map(|(server_id, _)| server_id);
        let down_ids = Vec::from_iter(holder_ids.filter(|server_id| state.has_unknown_data(*server_id)));
        CorruptData { location, down_server_names: state.list_server_names(&down_ids) }
    });
    entries.collect()
}

/// Returns the groups that lack a reachable holder. It omits those that have only corrupt data.
pub fn list_damaged_groups(state: &MapState) -> Vec<DamagedGroup> {
    let groups = state.map.iter_groups().filter(|(index, _)| get_availability(state, *index, &[]).copy_count == 0);
    groups
        .map(|(group, row)| DamagedGroup {
            group,
            down_server_names: list_needed_servers(state, group, row),
            suspected_server_names: state.list_server_names(&state.list_suspected_members(group.to_usize())),
        })
        .collect()
}

/// Returns the servers whose return may make a damaged group readable, or none if some of its data has no holder.
fn list_needed_servers(state: &MapState, index: GroupIndex, group: &Group) -> Vec<String> {
    let is_down = |server_id: &ServerId| !state.is_reachable(*server_id);
    let holder_sets = state.list_holder_sets(index);
    if holder_sets.iter().any(BTreeSet::is_empty) {
        return Vec::new();
    }
    let mut server_ids: BTreeSet<_> = holder_sets.into_iter().filter(|set| set.iter().all(is_down)).flatten().collect();
    if !state.has_coordinator(index.to_usize()) {
        server_ids.extend(group.configuration.iter().flat_map(|active| active.members).map(|member| member.server_id));
    }
    let is_lost = |server_id| state.map.servers.get(&server_id).is_none_or(|server| server.state == ServerState::Lost);
    server_ids.retain(|server_id| is_down(server_id) && !is_lost(*server_id));
    state.list_server_names(&server_ids)
}

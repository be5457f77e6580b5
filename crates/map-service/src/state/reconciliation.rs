//! Proposals, releases and the end of drains. They follow from the state, and are recomputed after every change.

use epochfs_map::{Group, Member, Proposal, ServerState};
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::{GroupIndex, REPLICA_COUNT, ServerId};
use rustc_hash::FxHashSet;
use smallvec::smallvec;

use super::members::ServerPool;
use super::{Change, CopyHistory, MapState};

impl MapState {
    pub(super) fn reconcile_groups(&mut self, change: &mut Change) {
        let groups = match change.has_server_change {
            true => (0..self.map.groups.len() as u32).map(GroupIndex).collect(),
            false => std::mem::take(&mut change.groups),
        };
        if groups.is_empty() {
            return;
        }
        let mut pool = ServerPool::new(self);
        for index in groups.into_iter().map(GroupIndex::to_usize) {
            if let Some(target) = &self.group_records[index].target {
                let members = pool.select_members(self, index, target);
                let members = members.filter(|_| self.list_write_blocking_servers(index).is_empty());
                self.update_proposal(index, members, change);
                self.release_former_members(index, change);
                if !self.is_displaced(index) && self.has_three_complete_members(&self.map.groups[index]) {
                    self.group_records[index].space_refusals.clear();
                }
            }
        }
        self.retire_servers(change);
    }

    fn update_proposal(&mut self, index: usize, members: Option<[Member; REPLICA_COUNT]>, change: &mut Change) {
        let group = &self.map.groups[index];
        let coordinator_candidates = match &group.configuration {
            // Once a group has had a proposal it may be sealed, so only an activation ends the change.
            Some(configuration) if group.proposal.is_none() && Some(configuration.members) == members => return,
            Some(_) => self.select_coordinator_candidates(index),
            None => members.map(|members| smallvec![members[0]]),
        };
        let Some(coordinator_candidates) = coordinator_candidates else { return };
        if let Some(proposal) = &group.proposal {
            if proposal.members == members && proposal.coordinator_candidates == coordinator_candidates {
                return;
            }
            record_coverage("map: a proposal is replaced");
        }
        let group = &mut self.map.groups[index];
        group.changed_revision = change.use_revision();
        group.proposal = Some(Box::new(Proposal { revision: change.revision, coordinator_candidates, members }));
    }

    fn release_former_members(&mut self, index: usize, change: &mut Change) {
        let group = &self.map.groups[index];
        if group.former_members.is_empty()
            && group.past_ranges.is_empty()
            && self.group_records[index].copies == CopyHistory::default()
        {
            return;
        }
        if self.has_three_complete_members(group) || !is_safeguard_enabled(Safeguard::ReleaseRule) {
            let group = &mut self.map.groups[index];
            (group.former_members, group.past_ranges) = Default::default();
            group.changed_revision = change.use_revision();
            self.group_records[index].copies = CopyHistory::default();
        }
    }

    /// The release rule: all members are complete, are up in the named incarnation, and are not about to change.
    pub(crate) fn has_three_complete_members(&self, group: &Group) -> bool {
        group.configuration.as_ref().is_some_and(|configuration| {
            group.proposal.is_none()
                && configuration.is_complete == [true; REPLICA_COUNT]
                && configuration.members.iter().all(|member| self.get_live_member(member.server_id) == Some(*member))
        })
    }

    /// Ends the drains of servers that no group or descriptor names, and forgets them if they are lost or superseded.
    fn retire_servers(&mut self, change: &mut Change) {
        let leaving_servers = self.iter_servers().filter(|(_, server, record)| {
            (matches!(server.state, ServerState::Draining | ServerState::Lost) || record.is_superseded)
                && (record.departure_epoch.is_none() || !is_safeguard_enabled(Safeguard::HolderRetirement))
        });
        let leaving_ids: Vec<_> = leaving_servers.map(|(server_id, ..)| server_id).collect();
        if leaving_ids.is_empty() {
            return;
        }
        let used_ids: FxHashSet<_> = self.map.groups.iter().flat_map(iter_server_ids).collect();
        for server_id in leaving_ids.into_iter().filter(|server_id| !used_ids.contains(server_id)) {
            let Some(server) = self.map.servers.get_mut(&server_id) else { continue };
            let is_replaced = self.server_records[&server_id].is_superseded && server.down_since.is_some();
            if is_replaced || server.state == ServerState::Lost {
                self.forget_server(server_id, change);
            } else if server.state == ServerState::Draining {
                server.state = ServerState::Drained;
                self.mark_servers_changed(change);
            }
        }
    }

    /// Removes a server that is in no group.
    pub(super) fn forget_server(&mut self, server_id: ServerId, change: &mut Change) {
        self.map.servers.remove(&server_id);
        self.forget_skipped_member(server_id, change);
        if let Some(record) = self.server_records.remove(&server_id) {
            self.retired_totals.add_statistics(&record.statistics);
        }
        self.mark_servers_changed(change);
    }
}

/// Returns the group's members, former members, proposed members, coordinator candidates and diverged servers.
fn iter_server_ids(group: &Group) -> impl Iterator<Item = ServerId> {
    let active_members = group.configuration.iter().flat_map(|configuration| &configuration.members);
    let proposed_members = (group.proposal.iter())
        .flat_map(|proposal| proposal.members.iter().flatten().chain(&proposal.coordinator_candidates));
    let member_ids = active_members.chain(proposed_members).map(|member| member.server_id);
    member_ids.chain(group.former_members.iter().map(|former| former.server_id)).chain(group.iter_diverged_ids())
}

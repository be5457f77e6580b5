//! The members that a group should have now: its target, with substitutes for the servers that cannot serve.

use std::collections::BTreeMap;

use epochfs_map::{Configuration, Group, GroupPlacement, Member, ServerState};
use epochfs_runtime::record_coverage;
use epochfs_types::{REPLICA_COUNT, ServerId};
use rustc_hash::FxHashMap;

use super::group_space::{Fit, SpareSpace};
use super::{MapState, PoolSpace};

/// A server that can be a member.
struct UsableServer {
    member: Member,
    domain_index: usize,
    weight: u64,
    is_avoided: bool,
    is_draining: bool,
    is_full: bool,
    /// It excludes the groups for which this pool has chosen the server.
    spare: SpareSpace,
    /// Groups that target the server, plus those for which this pool has chosen it as a substitute.
    load: u64,
}

/// Orders the substitutes for one member. Lower is better.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct PlacementPenalty {
    shares_domain: bool,
    /// It lacks the group, and could not even take its writes or stage its tail.
    is_full: bool,
    is_avoided: bool,
    lacks_space: bool,
    is_draining: bool,
    lacks_margin: bool,
}

/// The usable servers during one reconciliation.
pub(super) struct ServerPool {
    servers: Vec<UsableServer>,
    indexes: FxHashMap<ServerId, usize>,
    /// See [`PoolSpace::group_bytes`].
    group_bytes: u64,
}

impl ServerPool {
    pub fn new(state: &MapState) -> Self {
        let mut domain_indexes = BTreeMap::new();
        let space = PoolSpace::new(state, &[]);
        let mut pool = Self { servers: Vec::new(), indexes: FxHashMap::default(), group_bytes: space.group_bytes };
        let candidates = space.list_candidates(&state.map.servers, |_| true);
        let weights = FxHashMap::from_iter(candidates.iter().map(|candidate| (candidate.server_id, candidate.weight)));
        for (server_id, server, record) in state.iter_servers() {
            if server.is_in_service() && record.liveness.is_usable() {
                let domain_count = domain_indexes.len();
                pool.indexes.insert(server_id, pool.servers.len());
                pool.servers.push(UsableServer {
                    member: Member { server_id, incarnation: server.incarnation },
                    domain_index: *domain_indexes.entry(&server.failure_domain).or_insert(domain_count),
                    weight: weights.get(&server_id).copied().unwrap_or(server.weight).into(),
                    is_avoided: record.liveness.is_avoided(),
                    is_draining: server.state == ServerState::Draining,
                    is_full: space.servers[&server_id].is_full(),
                    spare: space.get_spare_space(server_id),
                    load: 0,
                });
            }
        }
        for server_id in state.group_records.iter().filter_map(|record| record.target).flatten() {
            pool.indexes.get(&server_id).inspect(|index| pool.servers[**index].load += 1);
        }
        pool
    }

    /// Returns what speaks against the server `index` in the group `group_index`, apart from its failure domain.
    fn get_penalty(&self, state: &MapState, group_index: usize, index: usize) -> PlacementPenalty {
        let UsableServer { member, is_avoided, is_draining, is_full, spare, .. } = self.servers[index];
        let fit = state.assess_fit(group_index, member.server_id, spare, self.group_bytes);
        PlacementPenalty {
            shares_domain: false,
            is_full: is_full && fit != Fit::Ample,
            is_avoided,
            lacks_space: fit == Fit::None,
            is_draining,
            lacks_margin: fit == Fit::Tight,
        }
    }

    /// Returns the members for the group `group_index`, or `None` if fewer than three servers are usable.
    pub fn select_members(
        &mut self,
        state: &MapState,
        group_index: usize,
        target: &GroupPlacement,
    ) -> Option<[Member; REPLICA_COUNT]> {
        if self.servers.len() < REPLICA_COUNT {
            return None;
        }
        let is_preferred = |index: &usize| {
            self.get_penalty(state, group_index, *index) == PlacementPenalty::default()
                && !self.is_skipped(&state.map.groups[group_index], *index)
        };
        let mut chosen = target.map(|server_id| self.indexes.get(&server_id).copied().filter(is_preferred));
        for position in 0..REPLICA_COUNT {
            if chosen[position].is_none() {
                let index = self.select_substitute(state, group_index, target[position], &chosen)?;
                self.servers[index].load += 1;
                chosen[position] = Some(index);
            }
        }
        let mut chosen = [chosen[0]?, chosen[1]?, chosen[2]?];
        if let Some(configuration) = &state.map.groups[group_index].configuration {
            self.keep_complete_member(configuration, &mut chosen);
        }
        Some(chosen.map(|index| {
            let UsableServer { member, spare, .. } = &mut self.servers[index];
            let required_bytes = state.estimate_required_bytes(group_index, member.server_id, self.group_bytes);
            spare.free_bytes = spare.free_bytes.saturating_sub(required_bytes.unwrap_or(0));
            *member
        }))
    }

    /// Prefers, among equally suitable servers, one that has data of the group, and then the least loaded.
    fn select_substitute(
        &self,
        state: &MapState,
        group_index: usize,
        target_id: ServerId,
        chosen: &[Option<usize>],
    ) -> Option<usize> {
        let group = &state.map.groups[group_index];
        let get_penalty = |index: usize| {
            let domain_index = self.servers[index].domain_index;
            let shares_domain = chosen.iter().flatten().any(|other| self.servers[*other].domain_index == domain_index);
            PlacementPenalty { shares_domain, ..self.get_penalty(state, group_index, index) }
        };
        let is_free = |index: &usize| !chosen.contains(&Some(*index)) && !self.is_skipped(group, *index);
        let active_members = group.configuration.iter().flat_map(|configuration| configuration.members);
        let proposed_members = group.proposal.iter().filter_map(|proposal| proposal.members).flatten();
        let related_ids = (active_members.chain(proposed_members).map(|member| member.server_id))
            .chain(group.former_members.iter().map(|former| former.server_id))
            .chain([target_id]);
        let related_indexes = related_ids.filter_map(|server_id| self.indexes.get(&server_id).copied());
        let related = related_indexes.filter(is_free).min_by_key(|index| get_penalty(*index));
        if related.is_some_and(|index| get_penalty(index) == PlacementPenalty::default()) {
            return related;
        }
        (0..self.servers.len()).filter(is_free).min_by_key(|index| {
            let UsableServer { load, weight, .. } = self.servers[*index];
            (get_penalty(*index), Some(*index) != related, ((load + 1) << 20) / weight)
        })
    }

    /// Returns whether the server `index` must keep its copy of `group` as it is, and so cannot be a member.
    fn is_skipped(&self, group: &Group, index: usize) -> bool {
        group.find_skipped_member(self.servers[index].member.server_id).is_some()
    }

    /// Keeps one complete member if `chosen` has none, so that a group whose members all leave moves in two steps.
    fn keep_complete_member(&self, configuration: &Configuration, chosen: &mut [usize; REPLICA_COUNT]) {
        let complete_members = configuration.members.iter().zip(configuration.is_complete).filter(|(_, flag)| *flag);
        let mut complete_indexes = complete_members.filter_map(|(member, _)| self.indexes.get(&member.server_id));
        if complete_indexes.clone().any(|index| chosen.contains(index)) {
            return;
        }
        let Some(kept_index) = complete_indexes.find(|index| !self.servers[**index].is_avoided) else { return };
        record_coverage("map: a group moves in two steps");
        let get_rank = |index: &&mut usize| {
            let server = &self.servers[**index];
            let is_new_member = configuration.find_member(server.member.server_id).is_none();
            (server.domain_index == self.servers[*kept_index].domain_index, is_new_member)
        };
        if let Some(displaced_index) = chosen.iter_mut().max_by_key(get_rank) {
            *displaced_index = *kept_index;
        }
    }
}

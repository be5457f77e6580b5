//! The members that a group should have now: its target, with substitutes for the servers that cannot serve.

use std::collections::BTreeMap;

use epochfs_map::{Configuration, Group, GroupPlacement, Member, ServerState};
use epochfs_runtime::record_coverage;
use epochfs_types::{REPLICA_COUNT, ServerId};
use rustc_hash::FxHashMap;

use super::{MapState, PoolSpace, is_full};

/// A server that can be a member.
struct UsableServer {
    member: Member,
    domain_index: usize,
    weight: u64,
    is_avoided: bool,
    is_draining: bool,
    is_full: bool,
    /// Groups that target the server, plus those for which this pool has chosen it as a substitute.
    load: u64,
}

impl UsableServer {
    /// Such a server may be unable to stage the group's tail, which would leave the group sealed.
    fn is_full_new_member(&self, group: &Group) -> bool {
        self.is_full
            && group.configuration.as_ref().is_some_and(|active| active.find_member(self.member.server_id).is_none())
    }
}

/// Orders the substitutes for one member. Lower is better.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Drawbacks {
    shares_domain: bool,
    is_full_new_member: bool,
    is_avoided: bool,
    is_draining: bool,
}

/// The usable servers during one reconciliation.
pub(super) struct ServerPool {
    servers: Vec<UsableServer>,
    indexes: FxHashMap<ServerId, usize>,
}

impl ServerPool {
    pub fn new(state: &MapState) -> Self {
        let mut domain_indexes = BTreeMap::new();
        let mut pool = Self { servers: Vec::new(), indexes: FxHashMap::default() };
        let candidates = PoolSpace::new(state, &[]).list_candidates(&state.map.servers, |_| true);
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
                    is_full: is_full(server, &record.statistics),
                    load: 0,
                });
            }
        }
        for server_id in state.group_records.iter().filter_map(|record| record.target).flatten() {
            pool.indexes.get(&server_id).inspect(|index| pool.servers[**index].load += 1);
        }
        pool
    }

    /// Returns `None` if fewer than three servers are usable.
    pub fn select_members(&mut self, group: &Group, target: &GroupPlacement) -> Option<[Member; REPLICA_COUNT]> {
        if self.servers.len() < REPLICA_COUNT {
            return None;
        }
        let is_preferred = |index: &usize| {
            !self.servers[*index].is_avoided
                && !self.servers[*index].is_draining
                && !self.servers[*index].is_full_new_member(group)
        };
        let mut chosen = target.map(|server_id| self.indexes.get(&server_id).copied().filter(is_preferred));
        for position in 0..REPLICA_COUNT {
            if chosen[position].is_none() {
                let index = self.select_substitute(group, target[position], &chosen)?;
                self.servers[index].load += 1;
                chosen[position] = Some(index);
            }
        }
        let mut chosen = [chosen[0]?, chosen[1]?, chosen[2]?];
        if let Some(configuration) = &group.configuration {
            self.keep_complete_member(configuration, &mut chosen);
        }
        Some(chosen.map(|index| self.servers[index].member))
    }

    /// Prefers, among equally suitable servers, one that has data of the group, and then the least loaded.
    fn select_substitute(&self, group: &Group, target_id: ServerId, chosen: &[Option<usize>]) -> Option<usize> {
        let get_drawbacks = |index: usize| {
            let UsableServer { domain_index, is_avoided, is_draining, .. } = self.servers[index];
            let shares_domain = chosen.iter().flatten().any(|other| self.servers[*other].domain_index == domain_index);
            Drawbacks {
                shares_domain,
                is_full_new_member: self.servers[index].is_full_new_member(group),
                is_avoided,
                is_draining,
            }
        };
        let is_free = |index: &usize| !chosen.contains(&Some(*index));
        let active_members = group.configuration.iter().flat_map(|configuration| configuration.members);
        let proposed_members = group.proposal.iter().filter_map(|proposal| proposal.members).flatten();
        let related_ids = (active_members.chain(proposed_members).map(|member| member.server_id))
            .chain(group.former_members.iter().map(|former| former.server_id))
            .chain([target_id]);
        let related_indexes = related_ids.filter_map(|server_id| self.indexes.get(&server_id).copied());
        let related = related_indexes.filter(is_free).min_by_key(|index| get_drawbacks(*index));
        if related.is_some_and(|index| get_drawbacks(index) == Drawbacks::default()) {
            return related;
        }
        (0..self.servers.len()).filter(is_free).min_by_key(|index| {
            let UsableServer { load, weight, .. } = self.servers[*index];
            (get_drawbacks(*index), Some(*index) != related, ((load + 1) << 20) / weight)
        })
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

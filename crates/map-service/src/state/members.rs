//! The members that a group should have now: its target, with substitutes for the servers that cannot serve.

use std::collections::BTreeMap;

use epochfs_map::{Configuration, Group, GroupPlacement, Member, ServerState};
use epochfs_runtime::record_coverage;
use epochfs_types::{REPLICA_COUNT, ServerId};
use rustc_hash::FxHashMap;

use super::{FULL_DIVISOR, MapState, PoolSpace, is_full};

/// A server that can be a member.
struct UsableServer {
    member: Member,
    domain_index: usize,
    weight: u64,
    is_avoided: bool,
    is_draining: bool,
    is_full: bool,
    /// Whether it is full, and keeps a former copy until another full server has finished its backfill.
    is_release_blocked: bool,
    /// The bytes that it can receive before it is full, beside its pending backfill.
    spare_bytes: u64,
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

fn iter_incomplete_members(group: &Group) -> impl Iterator<Item = ServerId> {
    let members = group.configuration.iter().flat_map(|active| active.members.iter().zip(active.is_complete));
    members.filter(|(_, is_complete)| !is_complete).map(|(member, _)| member.server_id)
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
                let (domain_count, statistics) = (domain_indexes.len(), &space.servers[&server_id].statistics);
                pool.indexes.insert(server_id, pool.servers.len());
                pool.servers.push(UsableServer {
                    member: Member { server_id, incarnation: server.incarnation },
                    domain_index: *domain_indexes.entry(&server.failure_domain).or_insert(domain_count),
                    weight: weights.get(&server_id).copied().unwrap_or(server.weight).into(),
                    is_avoided: record.liveness.is_avoided(),
                    is_draining: server.state == ServerState::Draining,
                    is_full: is_full(server, &record.statistics),
                    is_release_blocked: false,
                    spare_bytes: (statistics.available_bytes.saturating_sub(statistics.backfill_remaining_bytes))
                        .saturating_sub(server.capacity_bytes / FULL_DIVISOR),
                    load: 0,
                });
            }
        }
        for server_id in state.group_records.iter().filter_map(|record| record.target).flatten() {
            pool.indexes.get(&server_id).inspect(|index| pool.servers[**index].load += 1);
        }
        if pool.servers.iter().any(|server| server.is_full) {
            state.map.groups.iter().for_each(|group| pool.mark_blocked_releases(group));
        }
        pool
    }

    fn mark_blocked_releases(&mut self, group: &Group) {
        let find_full_server = |id| self.indexes.get(&id).copied().filter(|index| self.servers[*index].is_full);
        if iter_incomplete_members(group).any(|server_id| find_full_server(server_id).is_some()) {
            let former_indexes = group.former_members.iter().filter_map(|former| find_full_server(former.server_id));
            for index in Vec::from_iter(former_indexes) {
                self.servers[index].is_release_blocked = true;
            }
        }
    }

    /// Replaces the incomplete members that wait for space which only another full server's backfill can free.
    ///
    /// Such servers can wait for each other. A replaced one gets the group back when it is no longer full.
    fn replace_blocked_members(&mut self, group: &Group, chosen: &mut [usize; REPLICA_COUNT]) {
        for server_id in iter_incomplete_members(group) {
            let is_blocked = |index: &usize| {
                self.servers[*index].member.server_id == server_id && self.servers[*index].is_release_blocked
            };
            let Some(position) = chosen.iter().position(is_blocked) else { continue };
            let mut other_domains = Vec::from(chosen.map(|index| self.servers[index].domain_index));
            other_domains.remove(position);
            let substitutes = self.servers.iter_mut().enumerate().filter(|(_, server)| {
                server.spare_bytes > self.group_bytes
                    && group.find_skipped_member(server.member.server_id).is_none()
                    && !server.is_avoided
                    && !server.is_draining
                    && !other_domains.contains(&server.domain_index)
            });
            let proposed_members = group.proposal.as_ref().and_then(|proposal| proposal.members);
            let is_proposed = |member| proposed_members.is_some_and(|members| members.contains(&member));
            if let Some((index, server)) =
                substitutes.max_by_key(|(_, server)| (is_proposed(server.member), server.spare_bytes))
            {
                record_coverage("map: a full incomplete member is replaced");
                (chosen[position], server.load) = (index, server.load + 1);
                server.spare_bytes -= self.group_bytes;
            }
        }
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
        let is_preferred = |index: &usize| is_preferred(index) && !self.is_skipped(group, *index);
        let mut chosen = target.map(|server_id| self.indexes.get(&server_id).copied().filter(is_preferred));
        for position in 0..REPLICA_COUNT {
            if chosen[position].is_none() {
                let index = self.select_substitute(group, target[position], &chosen)?;
                self.servers[index].load += 1;
                chosen[position] = Some(index);
            }
        }
        let mut chosen = [chosen[0]?, chosen[1]?, chosen[2]?];
        self.replace_blocked_members(group, &mut chosen);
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
        let is_free = |index: &usize| !chosen.contains(&Some(*index)) && !self.is_skipped(group, *index);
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

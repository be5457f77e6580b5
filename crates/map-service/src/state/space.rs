//! What follows from the servers' space: their weights, the replacement of full ones, and the pool's capacity.
//!
//! Weights also set the write load, so they stay as configured while space allows. The planner gets lower ones for the
//! servers that could not hold their share of the current data and some growth. See `journal/design/unequal-servers.md`.

use std::collections::{BTreeMap, BTreeSet};

use epochfs_map::{
    Candidate, Server, ServerState, compute_pool_bytes, compute_replica_quotas, limit_weights, round_shares,
};
use epochfs_protocol::map::{Capacity, ServerStatistics, SpacePolicy};
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::{REPLICA_COUNT, ServerId};
use rustc_hash::FxHashMap;

use super::group_space::SpareSpace;
use super::unreserved_space::distribute_repair_reserve;
use super::{Change, Liveness, MapState, ServerRecord, ServerReport};

/// A server, or the pool, is full when less than this part of its capacity is available.
pub const FULL_DIVISOR: u64 = 20;
/// The others replace full servers if all data would fill them to the first percentage at most, and until the second.
const REPLACEMENT_FILL_PERCENTAGES: [u64; 2] = [90, 95];
/// Unless the whole pool is fuller, a server's weight is lowered before it is this full.
const PLANNED_FILL_PERCENTAGE: u64 = 90;
/// The growth for which a new plan has room. See [`PoolSpace::limit_candidates`].
const PLANNED_GROWTH: u64 = 4;
/// A plan stays while it is right for any growth in this range, so checkpoints that come and go move no data.
const TOLERATED_GROWTHS: [u64; 3] = [2, PLANNED_GROWTH, 7];
/// A server's groups may differ from its quota by one, and by this part.
const QUOTA_TOLERANCE_DIVISOR: usize = 64;
/// The usable bytes of equal servers differ by up to this part. Garbage that compaction skips lowers them by up to 1/32,
/// and the index and a write that does not fit by a little more.
const USABLE_BYTES_NOISE_DIVISOR: u64 = FULL_DIVISOR;

pub fn is_full(server: &Server, statistics: &ServerStatistics) -> bool {
    get_attainable_bytes(statistics).saturating_sub(statistics.backfill_reserved_bytes)
        < server.capacity_bytes / FULL_DIVISOR
}

/// Returns the bytes that fit once the server's fragments are released. A write waits for that before it fails.
///
/// It does only if the three copies that replace the fragments are reserved, and so are part of the stored bytes.
fn get_attainable_bytes(statistics: &ServerStatistics) -> u64 {
    let is_released =
        statistics.coding.repair_reserve_bytes.is_none() && is_safeguard_enabled(Safeguard::FragmentSpace);
    let fragment_bytes = statistics.coding.fragment_bytes * u64::from(is_released);
    statistics.available_bytes.saturating_add(fragment_bytes)
}

/// The numbers of groups in which a server has each role.
#[derive(Clone, Copy, Default)]
struct RoleCounts {
    /// Groups whose writes it takes, once their proposals are active.
    member: u64,
    /// Groups of which it has a copy, those in which that is complete, and those whose move will release it.
    holder: u64,
    complete: u64,
    leaving: u64,
    /// Groups of which it is a member without a complete copy, and those of them of which it is no holder yet.
    copying: u64,
    joining: u64,
}

pub struct ServerSpace<'a> {
    pub server_id: ServerId,
    pub server: &'a Server,
    /// The latest ones, which `record` may not have yet. Their available bytes include the fragments that a write can wait for.
    pub statistics: ServerStatistics,
    /// All fragments. `statistics` has only those that are not part of its available bytes.
    pub fragment_bytes: u64,
    /// Its share of the pool's repair reserve, and the part of that which `statistics` has as available bytes.
    pub reserve_share_bytes: u64,
    pub reserve_loan_bytes: i64,
    pub record: &'a ServerRecord,
    counts: RoleCounts,
    /// The usable bytes from which the weights and the pool's capacity follow. See [`set_nominal_bytes`].
    nominal_bytes: u64,
}

impl ServerSpace<'_> {
    /// Returns the bytes that the server can store, without its reserves and what other programs occupy.
    pub fn get_usable_bytes(&self) -> u64 {
        self.get_total_bytes().saturating_sub(self.statistics.coding.fragment_bytes + self.reserve_share_bytes)
    }

    pub fn get_repair_reserve_bytes(&self) -> u64 {
        self.statistics.coding.repair_reserve_bytes.unwrap_or(0)
    }

    /// Returns the usable bytes, and those that fragments and the repair reserve take from them.
    pub fn get_total_bytes(&self) -> u64 {
        let ServerStatistics { stored_bytes, available_bytes, coding, .. } = self.statistics;
        let parts = [stored_bytes, available_bytes, coding.fragment_bytes, self.get_repair_reserve_bytes()];
        parts.into_iter().fold(0, u64::saturating_add)
    }

    pub fn is_full(&self) -> bool {
        self.server.is_in_service() && self.record.liveness.is_usable() && is_full(self.server, &self.statistics)
    }

    pub fn is_full_member(&self) -> bool {
        self.is_full() && self.counts.member > 0
    }

    /// Returns whether a server that was full would not be so again after a few writes.
    fn has_recovered(&self) -> bool {
        let ServerStatistics { stored_bytes, available_bytes, .. } = self.statistics;
        !self.is_full() && available_bytes >= stored_bytes.min(self.server.capacity_bytes / FULL_DIVISOR * 2)
    }
}

/// The space of all servers at one time.
pub struct PoolSpace<'a> {
    pub(super) state: &'a MapState,
    pub servers: BTreeMap<ServerId, ServerSpace<'a>>,
    /// The mean size of one copy of a group, with the reservations of its coded extents.
    pub group_bytes: u64,
    /// The part of `group_bytes` that backfill copies.
    pub replicated_group_bytes: u64,
    /// The mean bytes of a group's coded extents that are not part of `group_bytes`.
    pub unreserved_group_bytes: u64,
}

impl<'a> PoolSpace<'a> {
    /// `reports` are the heartbeats that `state` does not have yet.
    pub fn new(state: &'a MapState, reports: &[ServerReport]) -> Self {
        let counts = count_roles(state);
        let reports = FxHashMap::from_iter(reports.iter().map(|report| (report.member.server_id, report.statistics)));
        let servers = state.iter_servers().map(|(server_id, server, record)| {
            let mut statistics = record.statistics;
            if record.stored_incarnation != server.incarnation && statistics == ServerStatistics::default() {
                // The server is newer than the backup from which the map was restored.
                statistics.available_bytes = server.capacity_bytes;
            }
            statistics = reports.get(&server_id).copied().unwrap_or(statistics);
            statistics.available_bytes = get_attainable_bytes(&statistics);
            let fragment_bytes = statistics.coding.fragment_bytes;
            statistics.coding.fragment_bytes *= u64::from(statistics.coding.repair_reserve_bytes.is_some());
            let counts = counts.get(&server_id).copied().unwrap_or_default();
            let (reserve_share_bytes, reserve_loan_bytes, nominal_bytes) = Default::default();
            (
                server_id,
                ServerSpace {
                    server_id,
                    server,
                    statistics,
                    fragment_bytes,
                    reserve_share_bytes,
                    reserve_loan_bytes,
                    record,
                    counts,
                    nominal_bytes,
                },
            )
        });
        let mut servers: BTreeMap<_, _> = servers.collect();
        distribute_repair_reserve(&state.map, &mut servers);
        set_nominal_bytes(&mut servers);
        let group_bytes = estimate_group_bytes(&servers, |statistics| {
            statistics.stored_bytes.saturating_add(statistics.backfill_remaining_bytes)
        });
        let replicated_group_bytes = estimate_group_bytes(&servers, |statistics| {
            statistics
                .stored_bytes
                .saturating_sub(statistics.coding.reserved_bytes)
                .saturating_add(statistics.backfill_remaining_bytes)
        });
        let unreserved_group_bytes = estimate_group_bytes(&servers, |statistics| statistics.coding.unreserved_bytes);
        Self { state, group_bytes, replicated_group_bytes, unreserved_group_bytes, servers }
    }

    fn get_data_bytes(&self) -> u64 {
        self.group_bytes.saturating_mul(self.state.map.groups.len() as u64)
    }

    /// Returns the space that `server_id` has beside the groups that it copies or is proposed for.
    pub fn get_spare_space(&self, server_id: ServerId) -> SpareSpace {
        let space @ ServerSpace { server, statistics, counts, .. } = &self.servers[&server_id];
        // The server's own figures lack the groups that it has not listed yet.
        let final_bytes = self.group_bytes.saturating_mul(counts.holder + counts.joining);
        let estimated_bytes =
            self.group_bytes.saturating_mul(counts.copying).min(final_bytes.saturating_sub(statistics.stored_bytes));
        let pending_bytes =
            statistics.backfill_remaining_bytes.max(statistics.backfill_reserved_bytes).max(estimated_bytes);
        let policy = SpacePolicy { write_reserve_permille: statistics.write_reserve_permille, ..Default::default() };
        SpareSpace {
            free_bytes: (statistics.available_bytes + space.get_repair_reserve_bytes()).saturating_sub(pending_bytes),
            has_repair_reserve: space.reserve_share_bytes > 0,
            margin_bytes: space.reserve_share_bytes
                + policy.get_write_reserve_bytes(space.get_usable_bytes()).max(server.capacity_bytes / FULL_DIVISOR),
        }
    }

    /// Returns the active ones of `servers` that `is_included` accepts, with their configured weights and nominal bytes.
    fn list_active_servers<'b>(
        &self,
        servers: &'b BTreeMap<ServerId, Server>,
        is_included: impl Fn(ServerId, &Server) -> bool,
    ) -> (Vec<Candidate<'b>>, Vec<u64>) {
        let servers = servers.iter().filter(|(id, row)| row.state == ServerState::Active && is_included(**id, row));
        let describe_server = |(id, row): (&ServerId, &'b Server)| {
            let candidate = Candidate { server_id: *id, weight: row.weight, failure_domain: &row.failure_domain };
            (candidate, self.servers[id].nominal_bytes)
        };
        servers.map(describe_server).unzip()
    }

    /// Returns the file data that the active servers that `is_included` accepts can hold.
    fn get_pool_bytes(&self, is_included: impl Fn(ServerId) -> bool) -> u64 {
        let (candidates, usable_bytes) = self.list_active_servers(&self.state.map.servers, |id, _| is_included(id));
        compute_pool_bytes(&candidates, &usable_bytes)
    }

    /// Returns the fragments that reduce the result of [`Self::get_pool_bytes`], in its unit.
    pub(super) fn get_fixed_bytes(&self, is_included: impl Fn(ServerId) -> bool) -> u64 {
        let servers = self.servers.values().filter(|space| space.server.state == ServerState::Active);
        let servers = servers.filter(|space| is_included(space.server_id));
        servers.map(|space| space.statistics.coding.fragment_bytes).sum::<u64>() / REPLICA_COUNT as u64
    }

    /// Returns whether all groups would fill the active servers that `is_included` accepts to less than `percentage`.
    fn has_room(&self, is_included: impl Fn(ServerId) -> bool, percentage: u64) -> bool {
        let fixed_bytes = self.get_fixed_bytes(&is_included);
        self.get_data_bytes() + fixed_bytes < (self.get_pool_bytes(is_included) + fixed_bytes) / 100 * percentage
    }

    /// Returns weights with room for the data and for `growth` eighths of its possible growth.
    ///
    /// The possible growth is twice the data plus a quarter of the pool, as far as that fits.
    fn limit_candidates<'b>(
        &self,
        candidates: &[Candidate<'b>],
        usable_bytes: &[u64],
        growth: u64,
    ) -> Vec<Candidate<'b>> {
        let pool_bytes = compute_pool_bytes(candidates, usable_bytes);
        let data_bytes = (self.get_data_bytes() / PLANNED_FILL_PERCENTAGE).saturating_mul(100).min(pool_bytes);
        let growth_bytes = (pool_bytes - data_bytes).min(data_bytes.saturating_mul(2).saturating_add(pool_bytes / 4));
        limit_weights(candidates, usable_bytes, data_bytes + growth_bytes / 8 * growth)
    }

    /// Returns the planner's input for the active ones of `servers`, a version of the server table.
    pub fn list_candidates<'b>(
        &self,
        servers: &'b BTreeMap<ServerId, Server>,
        is_included: impl Fn(&Server) -> bool,
    ) -> Vec<Candidate<'b>> {
        let (candidates, usable_bytes) = self.list_active_servers(servers, |_, server| is_included(server));
        self.limit_candidates(&candidates, &usable_bytes, PLANNED_GROWTH)
    }

    /// Returns the servers that the plan gives too many groups for their space, or fewer than they could hold again.
    pub fn list_unbalanced_servers(&self) -> Vec<ServerId> {
        let (candidates, usable_bytes) = self.list_active_servers(&self.state.map.servers, |_, _| true);
        let quotas = TOLERATED_GROWTHS.map(|growth| {
            let candidates = self.limit_candidates(&candidates, &usable_bytes, growth);
            compute_replica_quotas(&candidates, self.state.map.groups.len() as u32)
        });
        let [Some(first), Some(second), Some(third)] = quotas else { return Vec::new() };
        let target_counts = self.state.count_targets();
        let get_count =
            |candidate: &Candidate| target_counts.get(&candidate.server_id).map_or(0, |count| *count as usize);
        let counts = Vec::from_iter(candidates.iter().map(get_count));
        let planned_candidates = self.limit_candidates(&candidates, &usable_bytes, PLANNED_GROWTH);
        let Some(planned_counts) = round_shares(&planned_candidates, self.state.map.groups.len() as u32, &counts)
        else {
            return Vec::new();
        };
        let has_pool_space = self.has_room(|_| true, PLANNED_FILL_PERCENTAGE);
        let is_unbalanced = |(index, server_id): &(usize, ServerId)| {
            let count = counts[*index];
            // The planner rounds shares toward the current counts. Writes must not wait for a plan that changes nothing.
            if planned_counts[*index] == count {
                return false;
            }
            let (quotas, tolerance) =
                ([first[*index], second[*index], third[*index]], 1 + count / QUOTA_TOLERANCE_DIVISOR);
            // With few groups, a single one too many can fill a server, and writes would fail although the pool has space.
            let max_excess = if has_pool_space && self.servers[server_id].is_full() { 0 } else { tolerance };
            quotas.iter().all(|quota| count > quota + max_excess)
                || quotas.iter().all(|quota| count + tolerance < *quota)
        };
        let server_ids = candidates.iter().map(|candidate| candidate.server_id).enumerate();
        server_ids.filter(is_unbalanced).map(|(_, server_id)| server_id).collect()
    }

    /// Returns the full servers if the others can hold all data, and else none. `replaced_ids` count until they recover.
    pub fn list_replaceable_servers(&self, replaced_ids: &BTreeSet<ServerId>) -> BTreeSet<ServerId> {
        let is_replaced =
            |id: &ServerId| replaced_ids.contains(id) || self.servers[id].record.liveness == Liveness::Full;
        let servers =
            self.servers.iter().filter(|(id, space)| space.is_full() || (is_replaced(id) && !space.has_recovered()));
        let server_ids: BTreeSet<_> = servers.map(|(server_id, _)| *server_id).collect();
        let is_substitute = |id| {
            !server_ids.contains(&id) && (self.servers[&id].record.liveness == Liveness::Healthy || is_replaced(&id))
        };
        let percentage = REPLACEMENT_FILL_PERCENTAGES[usize::from(server_ids.iter().all(is_replaced))];
        if self.has_room(is_substitute, percentage) { server_ids } else { BTreeSet::new() }
    }

    /// Returns the bytes that fit once the groups have moved, unless the pool is full or a full member cannot gain space.
    pub fn get_balanced_available_bytes(&self) -> Option<u64> {
        let is_usable = |server_id| self.servers[&server_id].record.liveness.is_usable();
        let pool_bytes = self.get_pool_bytes(is_usable);
        let available_bytes = pool_bytes.saturating_sub(self.get_data_bytes());
        let mut full_members = self.servers.values().filter(|space| space.is_full_member());
        let can_gain_space = full_members.all(|space| space.counts.leaving > 0 && !self.state.map.migration.is_paused)
            || !self.list_replaceable_servers(&BTreeSet::new()).is_empty()
            || (!self.state.map.migration.is_paused && !self.list_unbalanced_servers().is_empty());
        (available_bytes > (pool_bytes + self.get_fixed_bytes(is_usable)) / FULL_DIVISOR && can_gain_space)
            .then_some(available_bytes)
    }

    /// Returns whether a full member has copies that the migration will release.
    pub fn is_release_awaited(&self) -> bool {
        self.servers.values().any(|space| space.is_full_member() && space.counts.leaving > 0)
    }

    /// Returns the space for three copies, without fragments that stay.
    ///
    /// Files are striped over all groups, so unless groups move, the member that fills first limits the available bytes.
    pub(super) fn compute_replicated_capacity(&self) -> Capacity {
        let total_bytes = self.get_pool_bytes(|_| true);
        let available_bytes = self.get_balanced_available_bytes().unwrap_or_else(|| {
            let limits = self.servers.values().filter_map(|space| {
                let ServerStatistics { available_bytes, backfill_reserved_bytes, .. } = space.statistics;
                (u128::from(available_bytes.saturating_sub(backfill_reserved_bytes))
                    * self.state.map.groups.len() as u128)
                    .checked_div(space.counts.member.into())
            });
            limits.min().unwrap_or(0).min(total_bytes.into()) as u64
        });
        Capacity { total_bytes, available_bytes }
    }

    /// Returns the available thousandths of the usable bytes of the median member.
    pub fn get_median_available_permille(&self) -> u64 {
        let members = self.servers.values().filter(|space| space.counts.member > 0);
        let mut values: Vec<_> = members
            .map(|space| space.statistics.available_bytes / space.get_total_bytes().div_ceil(1000).max(1))
            .collect();
        values.sort_unstable();
        values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(0)
    }
}

/// Gives the servers of each capacity the median of their usable bytes, except those that differ by more than noise.
///
/// In a nearly full pool, weights are proportional to these bytes, so noise would move groups back and forth.
fn set_nominal_bytes(servers: &mut BTreeMap<ServerId, ServerSpace>) {
    let mut spaces = Vec::from_iter(servers.values_mut());
    spaces.sort_unstable_by_key(|space| (space.server.capacity_bytes, space.get_usable_bytes()));
    for equal_spaces in spaces.chunk_by_mut(|first, second| first.server.capacity_bytes == second.server.capacity_bytes)
    {
        let median_bytes = equal_spaces[(equal_spaces.len() - 1) / 2].get_usable_bytes();
        for space in equal_spaces {
            let usable_bytes = space.get_usable_bytes();
            let fixed_bytes = space.get_total_bytes() - usable_bytes;
            let is_noise =
                usable_bytes.abs_diff(median_bytes) <= (median_bytes + fixed_bytes) / USABLE_BYTES_NOISE_DIVISOR;
            space.nominal_bytes = if is_noise { median_bytes } else { usable_bytes };
        }
    }
}

fn count_roles(state: &MapState) -> FxHashMap<ServerId, RoleCounts> {
    let mut counts = FxHashMap::<ServerId, RoleCounts>::default();
    for (index, group) in state.map.groups.iter().enumerate() {
        let proposed_members = group.proposal.as_ref().and_then(|proposal| proposal.members);
        let Some(members) = proposed_members.or(group.configuration.as_ref().map(|active| active.members)) else {
            continue;
        };
        let member_ids = members.map(|member| member.server_id);
        for server_id in member_ids {
            let is_complete = group.iter_holders().find(|(id, _)| *id == server_id).map(|(_, is_complete)| is_complete);
            let counts = counts.entry(server_id).or_default();
            counts.member += 1;
            counts.copying += u64::from(is_complete != Some(true));
            counts.joining += u64::from(is_complete.is_none());
        }
        let is_moving = !state.iter_refusing_members(index).any(|server_id| member_ids.contains(&server_id));
        for (server_id, is_complete) in group.iter_holders() {
            let counts = counts.entry(server_id).or_default();
            counts.holder += 1;
            counts.complete += u64::from(is_complete);
            counts.leaving += u64::from(is_moving && !member_ids.contains(&server_id));
        }
    }
    counts
}

/// A server's incomplete copies count once it has reported the bytes that they lack.
fn estimate_group_bytes(servers: &BTreeMap<ServerId, ServerSpace>, get_bytes: fn(&ServerStatistics) -> u64) -> u64 {
    let (mut bytes, mut copy_count) = (0, 0);
    for ServerSpace { statistics, counts, .. } in
        servers.values().filter(|space| space.record.liveness != Liveness::Down)
    {
        bytes += u128::from(get_bytes(statistics));
        copy_count += u128::from(if statistics.backfill_remaining_bytes > 0 { counts.holder } else { counts.complete });
    }
    bytes.checked_div(copy_count).map_or(0, |bytes| bytes.try_into().unwrap_or(u64::MAX))
}

impl MapState {
    /// Plans the groups again if a server is unbalanced.
    pub(super) fn balance_space(&mut self, change: &mut Change) {
        let (server_ids, old_counts) = (PoolSpace::new(self, &[]).list_unbalanced_servers(), self.count_targets());
        if server_ids.is_empty() {
            return;
        }
        record_coverage("map: weights follow the space");
        self.plan_targets();
        change.has_server_change = true;
        let new_counts = self.count_targets();
        for server_id in server_ids {
            let [old_count, count] =
                [&old_counts, &new_counts].map(|counts| counts.get(&server_id).copied().unwrap_or(0));
            let name = &self.map.servers[&server_id].name;
            change.start_epoch(format!("{name} goes from {old_count} to {count} groups to balance the space"));
        }
    }
}

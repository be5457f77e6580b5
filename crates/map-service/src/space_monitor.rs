//! Decides when the leader acts on the servers' space, and what it tells them about it.

use std::collections::{BTreeMap, BTreeSet};

use epochfs_protocol::map::SpacePolicy;
use epochfs_types::ServerId;

use crate::state::{MapState, PoolSpace, ServerReport};

/// Consecutive evaluations for which a condition must hold. Heartbeats have different ages, so a pool that fills or
/// releases copies quickly looks uneven until each server has reported again.
const FULL_EVALUATION_COUNT: u32 = 3;
const UNBALANCED_EVALUATION_COUNT: u32 = 4;
const EXHAUSTED_EVALUATION_COUNT: u32 = 4;
/// Repair leaves this much of each server for writes, which is about one checkpoint, or else half of what was available.
const MAX_WRITE_RESERVE_PERMILLE: u64 = 100;

/// The result of an evaluation.
pub struct SpaceDecisions {
    /// The servers that others must replace for writes.
    pub full_ids: BTreeSet<ServerId>,
    pub needs_balancing: bool,
    pub policy: SpacePolicy,
    /// Each server's [`SpacePolicy::reserve_loan_bytes`].
    pub reserve_loans: BTreeMap<ServerId, i64>,
}

#[derive(Default)]
pub struct SpaceMonitor {
    /// The number of consecutive evaluations in which each server was replaceable, and in which any was unbalanced.
    full_counts: BTreeMap<ServerId, u32>,
    unbalanced_count: u32,
    /// The number of consecutive evaluations in which no move of groups could give a full member space.
    exhausted_count: u32,
    /// The maximum since the last time at which no server had data to copy. `None` before the first evaluation.
    peak_available_permille: Option<u64>,
}

impl SpaceMonitor {
    /// Call it once per heartbeat interval, with the heartbeats that `state` does not have yet.
    pub fn evaluate(&mut self, state: &MapState, reports: &[ServerReport]) -> SpaceDecisions {
        let space = PoolSpace::new(state, reports);
        // A new leader keeps the verdicts of the previous one.
        let initial_count = if self.peak_available_permille.is_none() { FULL_EVALUATION_COUNT } else { 1 };
        let get_count = |id| (id, self.full_counts.get(&id).map_or(initial_count, |count| count.saturating_add(1)));
        self.full_counts =
            space.list_replaceable_servers(&self.list_full_servers()).into_iter().map(get_count).collect();
        let is_unbalanced = !space.list_unbalanced_servers().is_empty();
        self.unbalanced_count = if is_unbalanced { self.unbalanced_count % UNBALANCED_EVALUATION_COUNT + 1 } else { 0 };

        let live_servers = space.servers.values().filter(|space| space.server.down_since.is_none());
        let is_copying = live_servers.clone().any(|space| space.statistics.backfill_remaining_bytes > 0);
        // A new leader keeps the reserve of the previous one.
        let reported_reserves = live_servers.map(|space| space.statistics.write_reserve_permille);
        let earlier_peak = self.peak_available_permille.or_else(|| Some(reported_reserves.max()?.saturating_mul(2)));
        let earlier_peak = earlier_peak.filter(|_| is_copying).unwrap_or(0);
        let peak_permille =
            *self.peak_available_permille.insert(space.get_median_available_permille().max(earlier_peak));
        let can_move_groups = space.get_balanced_available_bytes().is_some();
        self.exhausted_count = if can_move_groups { 0 } else { self.exhausted_count.saturating_add(1) };
        let policy = SpacePolicy {
            is_shortage_temporary: self.exhausted_count < EXHAUSTED_EVALUATION_COUNT,
            is_migration_urgent: space.is_release_awaited(),
            write_reserve_permille: (peak_permille / 2).min(MAX_WRITE_RESERVE_PERMILLE),
            has_unreserved_data: space.has_unreserved_data(),
            has_conversion_room: space.has_unreserved_data() && space.has_conversion_room(),
            drain_reserve_permille: space.estimate_drain_permille(&state.map.servers),
            reserve_loan_bytes: 0,
        };
        let reserve_loans = space.servers.iter().map(|(id, space)| (*id, space.reserve_loan_bytes)).collect();
        let needs_balancing = self.unbalanced_count == UNBALANCED_EVALUATION_COUNT;
        SpaceDecisions { full_ids: self.list_full_servers(), needs_balancing, policy, reserve_loans }
    }

    fn list_full_servers(&self) -> BTreeSet<ServerId> {
        self.full_counts.iter().filter(|(_, count)| **count >= FULL_EVALUATION_COUNT).map(|(id, _)| *id).collect()
    }
}

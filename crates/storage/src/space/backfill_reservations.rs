//! The space that a member keeps for the data that its groups lack. It performs no I/O.
//!
//! Backfill copies a group only once all of its missing bytes are reserved. A partial copy would release nothing on the
//! former member, so full servers that take each other's groups would wait for each other.

use std::collections::BTreeMap;

use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::GroupIndex;

use crate::migration::pacer::Priority;

/// A repair that can finish on this server takes the write reserve, except for this part.
const KEPT_RESERVE_DIVISOR: u64 = 4;

/// What one group lacks.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub group: GroupIndex,
    /// `None` while the repair delay or a pause lasts. The group then needs no new reservation.
    pub priority: Option<Priority>,
    /// It includes what coded extents reserve.
    pub missing_bytes: u64,
    /// Whether this server has the group's oldest data, and more than it lacks, as after a restart or a return.
    pub is_catching_up: bool,
    /// Whether the copy replaces a failed server's.
    pub keeps_write_reserve: bool,
}

/// The space that all reservations share.
#[derive(Clone, Copy, Debug, Default)]
pub struct Budget {
    /// Bytes that fit once compaction has finished.
    pub free_bytes: u64,
    /// Bytes that conversions may free. A group that needs them waits, because those conversions can lack space too.
    pub fragment_bytes: u64,
    /// The part of `free_bytes` that repair leaves for writes.
    pub write_reserve_bytes: u64,
    /// The part of `free_bytes` that allocated ranges need. Only restoring lost redundancy goes before them.
    pub withheld_bytes: u64,
    /// Further bytes, for groups that are reserved or catching up. Writes in flight can take a part of a reservation.
    pub overrun_bytes: u64,
    /// The groups that this server must copy too, and that have neither a demand nor a reservation yet.
    pub unlisted_group_count: u64,
}

/// The demands that have got no reservation.
#[derive(Default)]
pub struct UnmetDemands {
    /// The sum of those that wait for the release of fragments.
    pub waiting_bytes: u64,
    /// The others.
    pub refused: Vec<Demand>,
}

/// The bytes that are reserved for each group.
#[derive(Default)]
pub struct BackfillReservations(BTreeMap<GroupIndex, u64>);

impl BackfillReservations {
    pub fn is_reserved(&self, group: GroupIndex) -> bool {
        self.0.contains_key(&group)
    }

    pub fn sum_bytes(&self) -> u64 {
        self.0.values().sum()
    }

    /// Returns the part of `bytes` that was reserved for `group`, and is no longer.
    pub fn release_bytes(&mut self, group: GroupIndex, bytes: u64) -> u64 {
        let Some(reserved_bytes) = self.0.get_mut(&group) else { return 0 };
        let released_bytes = bytes.min(*reserved_bytes);
        *reserved_bytes -= released_bytes;
        released_bytes
    }

    /// Reserves for `demands`, the most urgent first.
    ///
    /// The other ones of the sorted `incomplete_groups` keep their reservations.
    pub fn plan_demands(
        &mut self,
        incomplete_groups: &[GroupIndex],
        mut demands: Vec<Demand>,
        budget: Budget,
    ) -> UnmetDemands {
        self.0.retain(|group, _| incomplete_groups.binary_search(group).is_ok());
        demands.retain(|demand| demand.priority.is_some() || self.is_reserved(demand.group));
        // A small group releases its former copies soonest.
        demands.sort_by_key(|demand| {
            let priority = demand.priority.unwrap_or(Priority::Idle).min(Priority::Migration);
            (priority, !self.is_reserved(demand.group), demand.missing_bytes, demand.group)
        });
        let was_reserved = Vec::from_iter(demands.iter().map(|demand| self.0.remove(&demand.group).is_some()));
        let mut reserved_bytes = self.sum_bytes();
        let missing_sizes = demands.iter().map(|demand| demand.missing_bytes);
        // The groups of one failure activate in batches, and the first batch alone must not seem to finish the repair.
        let unlisted_bytes = missing_sizes.clone().max().unwrap_or(0)
            * budget.unlisted_group_count
            * u64::from(is_safeguard_enabled(Safeguard::UnlistedGroupEstimate));
        let required_bytes = reserved_bytes + missing_sizes.sum::<u64>() + unlisted_bytes;
        let mut unmet = UnmetDemands::default();
        for (demand, was_reserved) in demands.into_iter().zip(was_reserved) {
            let get_limit = |free_bytes: u64| {
                let can_finish = required_bytes + budget.write_reserve_bytes / KEPT_RESERVE_DIVISOR <= free_bytes;
                if was_reserved || demand.is_catching_up {
                    free_bytes + budget.overrun_bytes
                } else if demand.keeps_write_reserve && !can_finish {
                    free_bytes.saturating_sub(budget.write_reserve_bytes)
                } else if !demand.keeps_write_reserve && demand.priority >= Some(Priority::Migration) {
                    free_bytes.saturating_sub(budget.withheld_bytes)
                } else {
                    free_bytes
                }
            };
            let planned_bytes = reserved_bytes + unmet.waiting_bytes + demand.missing_bytes;
            if demand.missing_bytes <= get_limit(budget.free_bytes).saturating_sub(reserved_bytes)
                || !is_safeguard_enabled(Safeguard::BackfillReservation)
            {
                reserved_bytes += demand.missing_bytes;
                self.0.insert(demand.group, demand.missing_bytes);
            } else if planned_bytes <= get_limit(budget.free_bytes + budget.fragment_bytes) {
                unmet.waiting_bytes += demand.missing_bytes;
            } else {
                unmet.refused.push(demand);
            }
        }
        unmet
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::migration::pacer::Priority::{Migration, Repair};

    const GROUPS: [GroupIndex; 3] = [GroupIndex(0), GroupIndex(1), GroupIndex(2)];

    fn create_demand(index: u32, priority: Priority, missing_bytes: u64) -> Demand {
        let (group, keeps_write_reserve) = (GroupIndex(index), priority == Repair);
        Demand { group, priority: Some(priority), missing_bytes, is_catching_up: false, keeps_write_reserve }
    }

    /// Returns the indexes of the refused groups.
    fn plan_demands(reservations: &mut BackfillReservations, demands: &[Demand], free_bytes: u64) -> Vec<u32> {
        let budget = Budget { free_bytes, write_reserve_bytes: 40, overrun_bytes: 5, ..Budget::default() };
        reservations
            .plan_demands(&GROUPS, demands.to_vec(), budget)
            .refused
            .iter()
            .map(|demand| demand.group.0)
            .collect()
    }

    #[test]
    fn started_migration_keeps_its_space_until_a_repair_needs_it() {
        let reservations = &mut BackfillReservations::default();
        let [started, smaller, repair] = [(0, Migration, 70), (1, Migration, 40), (2, Repair, 50)]
            .map(|(index, priority, bytes)| create_demand(index, priority, bytes));
        assert!(plan_demands(reservations, &[started], 100).is_empty());
        assert_eq!(plan_demands(reservations, &[smaller, started], 100), [1]);
        // The first group could not be listed.
        assert_eq!(plan_demands(reservations, &[smaller], 100), [1]);
        assert!(plan_demands(reservations, &[started], 66).is_empty());
        assert_eq!(plan_demands(reservations, &[started, smaller, repair], 100), [0]);
        assert_eq!((reservations.release_bytes(GROUPS[1], 45), reservations.sum_bytes()), (40, 50));
    }

    #[test]
    fn repair_takes_the_write_reserve_only_if_it_can_finish() {
        let demands = [0, 1, 2].map(|index| create_demand(index, Repair, 30));
        let refusals = [100, 99].map(|free_bytes| plan_demands(&mut Default::default(), &demands, free_bytes));
        assert_eq!(refusals, [vec![], vec![1, 2]]);
    }

    #[test]
    fn repair_leaves_the_write_reserve_if_the_unlisted_groups_would_not_fit() {
        let refusal_counts = [0, 1].map(|unlisted_group_count| {
            let budget = Budget { free_bytes: 100, write_reserve_bytes: 40, unlisted_group_count, ..Budget::default() };
            let demands = Vec::from([0, 1, 2].map(|index| create_demand(index, Repair, 30)));
            BackfillReservations::default().plan_demands(&GROUPS, demands, budget).refused.len()
        });
        assert_eq!(refusal_counts, [0, 1]);
    }

    #[test]
    fn group_that_needs_the_space_of_fragments_waits() {
        let mut reservations = BackfillReservations::default();
        let budget = Budget { free_bytes: 50, fragment_bytes: 30, ..Budget::default() };
        let demands = Vec::from([0, 1, 2].map(|index| create_demand(index, Migration, 30)));
        let unmet = reservations.plan_demands(&GROUPS, demands, budget);
        assert_eq!((reservations.sum_bytes(), unmet.waiting_bytes, unmet.refused.len()), (30, 30, 1));
    }

    #[test]
    fn delayed_group_is_neither_reserved_nor_refused() {
        let reservations = &mut BackfillReservations::default();
        let demand = Demand { priority: None, ..create_demand(0, Repair, 200) };
        assert_eq!((plan_demands(reservations, &[demand], 100), reservations.sum_bytes()), (vec![], 0));
    }

    #[test]
    fn full_server_catches_up_in_a_returned_group() {
        let demand = Demand { is_catching_up: true, ..create_demand(0, Migration, 5) };
        let demands = [demand, create_demand(1, Migration, 1)];
        assert_eq!(plan_demands(&mut Default::default(), &demands, 0), [1]);
    }
}

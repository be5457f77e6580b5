//! The choice of each group's three servers. Slot `3 * group + position` is one replica.

use std::collections::BTreeSet;
use std::ops::Range;

use epochfs_types::REPLICA_COUNT;

use super::assignment::{Assignment, PathCost};
use crate::placement::hash_u64;

/// A server avoids consecutive groups only if it is in at most one of this many groups. In a smaller pool, that rule
/// would leave few distinct sets of members, and so few partners for a repair.
const MIN_GROUPS_PER_REPLICA: usize = 4;

/// Vacates each slot whose holder is in the failure domain of an earlier member of its group.
pub(super) fn vacate_duplicate_domains(holders: &mut [Option<usize>], domains: &[usize]) {
    for group in holders.chunks_mut(REPLICA_COUNT) {
        for position in 1..REPLICA_COUNT {
            let domain = group[position].map(|server| domains[server]);
            if group[..position].iter().flatten().any(|server| Some(domains[*server]) == domain) {
                group[position] = None;
            }
        }
    }
}

/// Fills all slots, so that each server holds exactly its quota.
pub(super) fn assign_replicas(assignment: &mut Assignment, domains: &[usize], quotas: &[usize]) {
    let rules = Rules { domains, quotas };
    sweep_groups(assignment, &rules);
    for (cost, separates_neighbors) in [(PathCost::OneMove, true), (PathCost::OneMove, false), (PathCost::Any, false)] {
        assignment.balance(quotas, cost, |holders, slot, receivers| {
            receivers.extend((0..quotas.len()).filter(|server| {
                rules.allows_domain(holders, slot, *server)
                    && (!separates_neighbors || rules.allows_neighbors(holders, slot, *server))
            }));
        });
    }
}

struct Rules<'a> {
    domains: &'a [usize],
    quotas: &'a [usize],
}

impl Rules<'_> {
    fn allows_domain(&self, holders: &[Option<usize>], slot: usize, server: usize) -> bool {
        let mut others = get_slots(slot / REPLICA_COUNT).filter(|other| *other != slot);
        others.all(|other| holders[other].is_none_or(|holder| self.domains[holder] != self.domains[server]))
    }

    fn allows_neighbors(&self, holders: &[Option<usize>], slot: usize, server: usize) -> bool {
        let (group, group_count) = (slot / REPLICA_COUNT, holders.len() / REPLICA_COUNT);
        let is_member = |group: usize| holders[get_slots(group % group_count)].contains(&Some(server));
        self.quotas[server] * MIN_GROUPS_PER_REPLICA > group_count
            || !(is_member(group + 1) || is_member(group + group_count - 1))
    }
}

fn get_slots(group: usize) -> Range<usize> {
    group * REPLICA_COUNT..(group + 1) * REPLICA_COUNT
}

/// Makes nearly all moves in one pass. Each server's gains and losses are spaced evenly over the group table, so every
/// run of groups, which is what one file uses, stays balanced.
fn sweep_groups(assignment: &mut Assignment, rules: &Rules) {
    let group_count = assignment.get_holders().len() / REPLICA_COUNT;
    let counts = assignment.get_counts();
    let subtract =
        |left: &[usize], right: &[usize]| left.iter().zip(right).map(|(a, b)| a.saturating_sub(*b)).collect();
    let mut gains = Schedule::new(subtract(rules.quotas, &counts), group_count);
    let mut losses = Schedule::new(subtract(&counts, rules.quotas), group_count);
    let max_moves_per_group = gains.totals.iter().sum::<usize>().div_ceil(group_count.max(1));

    for group in 0..group_count {
        let mut slots: Vec<_> = get_slots(group).collect();
        // Vacant slots sort first, and then the holders whose loss is most overdue.
        slots.sort_by_key(|slot| assignment.get_holders()[*slot].map(|holder| losses.get_due_time(holder)));
        let mut move_count = 0;
        for slot in slots {
            let holders = assignment.get_holders();
            let holder = holders[slot];
            if holder.is_some_and(|holder| move_count >= max_moves_per_group || !losses.is_due(holder, group)) {
                break;
            }
            let mut receivers = gains.iter_servers().filter(|server| rules.allows_domain(holders, slot, *server));
            if let Some(receiver) = receivers.find(|server| rules.allows_neighbors(holders, slot, *server)) {
                drop(receivers);
                assignment.assign_slot(slot, receiver);
                gains.record_event(receiver);
                holder.inspect(|holder| losses.record_event(*holder));
                move_count += 1;
            }
        }
    }
}

/// For each server, a number of events that are due at even intervals, with pseudo-random offsets within them.
struct Schedule {
    totals: Vec<usize>,
    done_counts: Vec<usize>,
    group_count: usize,
    /// The next due time of each server that has events left.
    queue: BTreeSet<(u64, usize)>,
}

impl Schedule {
    /// Due times are in these fractions of a group.
    const TIME_SCALE: u64 = 1 << 16;

    fn new(totals: Vec<usize>, group_count: usize) -> Self {
        let mut schedule = Self { done_counts: vec![0; totals.len()], totals, group_count, queue: BTreeSet::new() };
        (0..schedule.totals.len()).for_each(|server| schedule.enqueue_server(server));
        schedule
    }

    /// Returns `u64::MAX` if the server has no event left.
    fn get_due_time(&self, server: usize) -> u64 {
        let (done_count, total) = (self.done_counts[server] as u64, self.totals[server] as u64);
        if done_count == total {
            return u64::MAX;
        }
        let offset = hash_u64((server as u64) << 40 | total << 20 | done_count) % Self::TIME_SCALE;
        (done_count * Self::TIME_SCALE + offset) * self.group_count as u64 / total
    }

    fn is_due(&self, server: usize, group: usize) -> bool {
        self.get_due_time(server) < (group as u64 + 1) * Self::TIME_SCALE
    }

    /// Returns the servers that have events left, earliest first.
    fn iter_servers(&self) -> impl Iterator<Item = usize> {
        self.queue.iter().map(|(_, server)| *server)
    }

    fn record_event(&mut self, server: usize) {
        self.queue.remove(&(self.get_due_time(server), server));
        self.done_counts[server] += 1;
        self.enqueue_server(server);
    }

    fn enqueue_server(&mut self, server: usize) {
        if self.done_counts[server] < self.totals[server] {
            self.queue.insert((self.get_due_time(server), server));
        }
    }
}

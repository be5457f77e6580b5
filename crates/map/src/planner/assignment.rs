//! An assignment of slots to servers, and its balancing along augmenting paths.

use std::collections::{BTreeSet, VecDeque};

/// Slots, each held by a server or vacant. Servers are indexes into the candidate list.
pub(super) struct Assignment {
    holders: Vec<Option<usize>>,
    original_holders: Vec<Option<usize>>,
    slots_by_server: Vec<BTreeSet<usize>>,
    vacant_slots: BTreeSet<usize>,
}

/// Which slots an augmenting path may use.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PathCost {
    /// After the first slot, only those that have changed anyway, so that the path costs one move.
    OneMove,
    /// All slots.
    Any,
}

impl Assignment {
    pub fn new(holders: Vec<Option<usize>>, server_count: usize) -> Self {
        let mut assignment = Self {
            original_holders: holders.clone(),
            holders,
            slots_by_server: vec![BTreeSet::new(); server_count],
            vacant_slots: BTreeSet::new(),
        };
        for slot in 0..assignment.holders.len() {
            assignment.get_slots_mut(assignment.holders[slot]).insert(slot);
        }
        assignment
    }

    pub fn get_holders(&self) -> &[Option<usize>] {
        &self.holders
    }

    pub fn get_count(&self, server: usize) -> usize {
        self.slots_by_server[server].len()
    }

    pub fn get_counts(&self) -> Vec<usize> {
        self.slots_by_server.iter().map(BTreeSet::len).collect()
    }

    /// Returns whether `slot` was vacant at the start or has another holder now.
    pub fn is_changed(&self, slot: usize) -> bool {
        self.original_holders[slot].is_none() || self.holders[slot] != self.original_holders[slot]
    }

    pub fn assign_slot(&mut self, slot: usize, server: usize) {
        self.get_slots_mut(self.holders[slot]).remove(&slot);
        self.holders[slot] = Some(server);
        self.slots_by_server[server].insert(slot);
    }

    /// Moves vacant slots, and slots of servers above their `limits`, to servers below theirs, while a path exists.
    ///
    /// `list_receivers` appends the servers that may hold a slot, given all slots' holders.
    pub fn balance(
        &mut self,
        limits: &[usize],
        cost: PathCost,
        list_receivers: impl Fn(&[Option<usize>], usize, &mut Vec<usize>),
    ) {
        while let Some(moves) = self.find_path(limits, cost, &list_receivers) {
            moves.into_iter().for_each(|(slot, server)| self.assign_slot(slot, server));
        }
    }

    /// Returns the moves of a shortest augmenting path, each as a slot and its new holder.
    fn find_path(
        &self,
        limits: &[usize],
        cost: PathCost,
        list_receivers: impl Fn(&[Option<usize>], usize, &mut Vec<usize>),
    ) -> Option<Vec<(usize, usize)>> {
        let has_deficit = |server: usize| self.get_count(server) < limits[server];
        let has_surplus = |server: usize| self.get_count(server) > limits[server];
        (0..limits.len()).find(|server| has_deficit(*server))?;

        let sources = (0..limits.len()).filter(|server| has_surplus(*server));
        let mut queue: VecDeque<_> = [None].into_iter().chain(sources.map(Some)).collect();
        let mut received_slots = vec![None; limits.len()];
        let mut receivers = Vec::new();
        while let Some(holder) = queue.pop_front() {
            let may_move_any = cost == PathCost::Any || holder.is_none_or(has_surplus);
            let slots = holder.map_or(&self.vacant_slots, |server| &self.slots_by_server[server]);
            for slot in slots.iter().copied().filter(|slot| may_move_any || self.is_changed(*slot)) {
                list_receivers(&self.holders, slot, &mut receivers);
                for receiver in receivers.drain(..) {
                    if received_slots[receiver].is_some() || has_surplus(receiver) {
                        continue;
                    }
                    received_slots[receiver] = Some(slot);
                    if has_deficit(receiver) {
                        return Some(self.trace_path(receiver, &received_slots));
                    }
                    queue.push_back(Some(receiver));
                }
            }
        }
        None
    }

    fn trace_path(&self, last_receiver: usize, received_slots: &[Option<usize>]) -> Vec<(usize, usize)> {
        let get_move = |receiver: usize| Some((received_slots[receiver]?, receiver));
        std::iter::successors(get_move(last_receiver), |(slot, _)| get_move(self.holders[*slot]?)).collect()
    }

    fn get_slots_mut(&mut self, holder: Option<usize>) -> &mut BTreeSet<usize> {
        holder.map_or(&mut self.vacant_slots, |server| &mut self.slots_by_server[server])
    }
}

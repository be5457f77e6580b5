//! The order in which waiting writes are admitted: every session that has any gets the same number of bytes.
//!
//! This is self-clocked fair queuing. A session's first write has a *finish time*: the queue's virtual time when it
//! became the first, plus its bytes. The write with the lowest one is next, and advances the virtual time to it. A
//! session without waiting writes has no state, and each operation takes logarithmic time.
//!
//! A session's writes keep the order of their arrival, except those whose group has changed since its first waiter's.
//! Such writes are being resent, and take random positions. At the end of every primary's queue, they would leave a
//! new member idle at first, and then make it the only busy server.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochfs_runtime::get_random_u64;
use epochfs_types::{Epoch, SessionId};
use tokio::sync::Notify;

/// What determines a waiter's position.
#[derive(Clone, Copy, Default)]
pub struct Origin {
    /// `None` for the server's own operations.
    pub session_id: Option<SessionId>,
    pub request_epoch: Epoch,
    /// The epoch of the configuration of the request's group.
    pub configuration_epoch: Epoch,
}

/// Identifies a waiter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WaiterKey {
    session_id: Option<SessionId>,
    position: u64,
    arrival_number: u64,
}

struct Waiter {
    bytes: u64,
    request_epoch: Epoch,
    signal: Arc<Notify>,
}

/// A session's finish time, and its first waiter's arrival number, which breaks ties.
type Priority = (u64, u64);

#[derive(Default)]
pub struct FairQueue {
    waiters: BTreeMap<WaiterKey, Waiter>,
    /// The sessions that have waiters.
    schedule: BTreeMap<Priority, Option<SessionId>>,
    /// The inverse of `schedule`.
    priorities: BTreeMap<Option<SessionId>, Priority>,
    virtual_time: u64,
    arrival_count: u64,
}

impl FairQueue {
    pub fn add_waiter(&mut self, bytes: u64, origin: Origin, signal: Arc<Notify>) -> WaiterKey {
        let Origin { session_id, request_epoch, configuration_epoch } = origin;
        self.arrival_count += 1;
        let position = match self.get_first_of_session(session_id) {
            Some((key, first)) if first.request_epoch < configuration_epoch => {
                key.position + get_random_u64() % (self.arrival_count - key.position)
            }
            _ => self.arrival_count,
        };
        let key = WaiterKey { session_id, position, arrival_number: self.arrival_count };
        self.waiters.insert(key, Waiter { bytes, request_epoch, signal });
        if !self.priorities.contains_key(&session_id) {
            self.reschedule_session(session_id);
        }
        key
    }

    pub fn get_virtual_time(&self) -> u64 {
        self.virtual_time
    }

    pub fn count_sessions(&self) -> usize {
        self.schedule.len()
    }

    pub fn get_next_key(&self) -> Option<WaiterKey> {
        self.get_next_waiter().map(|(key, _)| *key)
    }

    pub fn wake_next_waiter(&self) {
        self.get_next_waiter().inspect(|(_, waiter)| waiter.signal.notify_one());
    }

    /// Removes the next waiter, if any, and charges its session for it.
    pub fn admit_next_waiter(&mut self) {
        let Some(key) = self.get_next_key() else { return };
        self.waiters.remove(&key);
        (self.virtual_time, _) = self.priorities[&key.session_id];
        self.reschedule_session(key.session_id);
    }

    /// Removes the waiter of `key`, unless it was admitted.
    pub fn cancel_waiter(&mut self, key: WaiterKey) {
        if self.waiters.remove(&key).is_some() && self.get_first_of_session(key.session_id).is_none() {
            self.reschedule_session(key.session_id);
        }
    }

    fn get_next_waiter(&self) -> Option<(&WaiterKey, &Waiter)> {
        self.get_first_of_session(*self.schedule.values().next()?)
    }

    fn get_first_of_session(&self, session_id: Option<SessionId>) -> Option<(&WaiterKey, &Waiter)> {
        let start = WaiterKey { session_id, position: 0, arrival_number: 0 };
        self.waiters.range(start..).next().filter(|(key, _)| key.session_id == session_id)
    }

    fn reschedule_session(&mut self, session_id: Option<SessionId>) {
        if let Some(priority) = self.priorities.remove(&session_id) {
            self.schedule.remove(&priority);
        }
        if let Some((key, first)) = self.get_first_of_session(session_id) {
            let priority = (self.virtual_time + first.bytes, key.arrival_number);
            self.schedule.insert(priority, session_id);
            self.priorities.insert(session_id, priority);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_waiters(queue: &mut FairQueue, session_number: u64, bytes: u64, count: usize) -> Vec<WaiterKey> {
        let origin = Origin { session_id: Some(SessionId(session_number)), ..Origin::default() };
        (0..count).map(|_| queue.add_waiter(bytes, origin, Arc::default())).collect()
    }

    fn admit_waiters(queue: &mut FairQueue, max_count: usize) -> Vec<WaiterKey> {
        (0..max_count).map_while(|_| queue.get_next_key().inspect(|_| queue.admit_next_waiter())).collect()
    }

    #[test]
    fn sessions_get_equal_bytes_whatever_their_backlog_request_size_and_start_time() {
        let mut queue = FairQueue::default();
        let large_keys = add_waiters(&mut queue, 1, 4000, 1000);
        assert_eq!(admit_waiters(&mut queue, 100), large_keys[..100]);
        let small_keys = add_waiters(&mut queue, 2, 1000, 50);
        let (small_admissions, large_admissions): (Vec<_>, Vec<_>) =
            admit_waiters(&mut queue, 50).into_iter().partition(|key| small_keys.contains(key));
        assert_eq!(small_admissions, small_keys[..40]);
        assert_eq!(large_admissions, large_keys[100..110]);
    }

    #[test]
    fn each_of_6000_sessions_is_admitted_once_per_round_and_leaves_no_state() {
        let mut queue = FairQueue::default();
        let keys: Vec<_> = (0..6000).map(|session_number| add_waiters(&mut queue, session_number, 1000, 3)).collect();
        for round in 0..3 {
            assert_eq!(admit_waiters(&mut queue, 6000), Vec::from_iter(keys.iter().map(|keys| keys[round])));
        }
        assert!(queue.waiters.is_empty() && queue.schedule.is_empty() && queue.priorities.is_empty());
    }

    #[test]
    fn cancelled_waiters_do_not_block_the_others() {
        let mut queue = FairQueue::default();
        let [first, second, third] = [1, 2, 3].map(|session_number| add_waiters(&mut queue, session_number, 1000, 2));
        [first[0], first[1], second[0], third[1]].into_iter().for_each(|key| queue.cancel_waiter(key));
        assert_eq!(admit_waiters(&mut queue, 6), [second[1], third[0]]);
    }

    #[test]
    fn only_writes_to_changed_groups_are_spread_over_the_queue() {
        let mut queue = FairQueue::default();
        let mut enqueue = |request, configuration| {
            let origin =
                Origin { session_id: None, request_epoch: Epoch(request), configuration_epoch: Epoch(configuration) };
            queue.add_waiter(1000, origin, Arc::default()).position
        };
        assert!((1..=1000).all(|expected_position| enqueue(5, 4) == expected_position));
        assert_eq!(enqueue(6, 5), 1001);
        let early_count = (0..200).filter(|_| enqueue(6, 6) < 550).count();
        assert!((40..160).contains(&early_count), "{early_count} of 200 are in the first half");
    }
}

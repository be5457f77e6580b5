//! The request IDs and slots of a session's metadata requests.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use epochfs_types::RequestId;
use tokio::sync::oneshot;

/// The requests whose replies have not been processed yet. `T` is a value that must outlive such requests.
pub(super) struct RequestTable<T> {
    next_request_id: RequestId,
    /// Dropping a sender wakes a task that waits for the request.
    in_flight: BTreeMap<RequestId, Vec<oneshot::Sender<()>>>,
    /// Each value is kept until all requests with a lower ID have finished.
    retained: VecDeque<(RequestId, T)>,
    free_slots: BTreeSet<u16>,
    used_slot_count: u16,
}

impl<T> Default for RequestTable<T> {
    fn default() -> Self {
        let (in_flight, retained, free_slots) = Default::default();
        Self { next_request_id: RequestId(1), in_flight, retained, free_slots, used_slot_count: 0 }
    }
}

impl<T> RequestTable<T> {
    pub fn begin_request(&mut self) -> RequestId {
        let request_id = self.next_request_id;
        self.next_request_id.0 += 1;
        self.in_flight.insert(request_id, Vec::new());
        request_id
    }

    pub fn get_next_request_id(&self) -> RequestId {
        self.next_request_id
    }

    /// Returns the retained values that no request in flight needs any more.
    pub fn finish_request(&mut self, request_id: RequestId) -> Vec<(RequestId, T)> {
        self.in_flight.remove(&request_id);
        let lowest_id = self.in_flight.first_key_value().map_or(self.next_request_id, |(request_id, _)| *request_id);
        let expired_count = self.retained.partition_point(|(bound, _)| *bound <= lowest_id);
        self.retained.drain(..expired_count).collect()
    }

    /// Keeps `value` until all requests that are now in flight have finished.
    pub fn retain_value(&mut self, value: T) {
        if !self.in_flight.is_empty() {
            self.retained.push_back((self.next_request_id, value));
        }
    }

    /// Returns a receiver that is closed once `request_id` is not in flight.
    pub fn subscribe_to_request(&mut self, request_id: RequestId) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        if let Some(waiters) = self.in_flight.get_mut(&request_id) {
            waiters.push(sender);
        }
        receiver
    }

    /// Returns the lowest free slot. The caller limits the number of slots in use.
    pub fn take_slot(&mut self) -> u16 {
        self.free_slots.pop_first().unwrap_or_else(|| {
            self.used_slot_count += 1;
            self.used_slot_count - 1
        })
    }

    pub fn free_slot(&mut self, slot: u16) {
        self.free_slots.insert(slot);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn value_outlives_exactly_the_earlier_requests() {
        let mut table = RequestTable::default();
        let (first_id, second_id) = (table.begin_request(), table.begin_request());
        table.retain_value('a');
        let later_id = table.begin_request();
        assert_eq!(table.finish_request(second_id), []);
        assert_eq!(table.finish_request(first_id), [(later_id, 'a')]);
    }

    #[test]
    fn lowest_free_slot_is_reused() {
        let mut table = RequestTable::<()>::default();
        assert_eq!([table.take_slot(), table.take_slot(), table.take_slot()], [0, 1, 2]);
        table.free_slot(2);
        table.free_slot(0);
        assert_eq!([table.take_slot(), table.take_slot(), table.take_slot()], [0, 2, 3]);
    }
}

//! Request IDs, and the order of overlapping writes.

use std::collections::BTreeMap;
use std::ops::Range;

use epochfs_types::{DataId, GroupIndex, RequestId};
use rangemap::RangeMap;
use rustc_hash::FxHashMap;

/// The bytes that a write changes: those of `ranges` that `group` stores.
#[derive(Clone, Debug)]
pub(super) struct Footprint {
    pub data_id: DataId,
    pub group: GroupIndex,
    pub ranges: Vec<Range<u64>>,
}

struct Entry<S> {
    /// `None` once the write can no longer be applied after a later one.
    footprint: Option<Footprint>,
    /// Number of elements of other entries' `successor_ids` that name this write.
    predecessor_count: usize,
    successor_ids: Vec<RequestId>,
    start_signal: Option<S>,
}

/// The unsaved writes of a session.
///
/// Invariant: a write may start only after every earlier write that overlaps it is *settled*, which means that no
/// attempt of it can be applied any more. Writes in flight thus commute, and may be resent in any order.
pub(super) struct WriteOrder<S> {
    next_request_id: RequestId,
    entries: BTreeMap<RequestId, Entry<S>>,
    /// For each byte, the last write that is not settled.
    last_writes: FxHashMap<(DataId, GroupIndex), RangeMap<u64, RequestId>>,
}

impl<S> Default for WriteOrder<S> {
    fn default() -> Self {
        Self { next_request_id: RequestId(1), entries: BTreeMap::new(), last_writes: FxHashMap::default() }
    }
}

impl<S> WriteOrder<S> {
    pub fn allocate_request_id(&mut self) -> RequestId {
        self.next_request_id.0 += 1;
        RequestId(self.next_request_id.0 - 1)
    }

    /// Adds a write. It returns `start_signal` if the write may start now; otherwise [`Self::settle_write`] will.
    pub fn add_write(&mut self, footprint: Footprint, start_signal: S) -> (RequestId, Option<S>) {
        let request_id = self.allocate_request_id();
        let last_writes = self.last_writes.entry((footprint.data_id, footprint.group)).or_default();
        let mut predecessor_count = 0;
        for (_, predecessor_id) in footprint.ranges.iter().flat_map(|range| last_writes.overlapping(range)) {
            let predecessor = self.entries.get_mut(predecessor_id).expect("an unsettled write has an entry");
            predecessor.successor_ids.push(request_id);
            predecessor_count += 1;
        }
        last_writes.extend(footprint.ranges.iter().map(|range| (range.clone(), request_id)));
        let (footprint, mut start_signal) = (Some(footprint), Some(start_signal));
        let immediate_signal = start_signal.take_if(|_| predecessor_count == 0);
        self.entries
            .insert(request_id, Entry { footprint, predecessor_count, successor_ids: Vec::new(), start_signal });
        (request_id, immediate_signal)
    }

    /// Marks a write as settled, and returns the signals of the writes that may now start.
    pub fn settle_write(&mut self, request_id: RequestId) -> Vec<S> {
        let Some(entry) = self.entries.get_mut(&request_id) else { return Vec::new() };
        let successor_ids = std::mem::take(&mut entry.successor_ids);
        if let Some(footprint) = entry.footprint.take() {
            self.remove_footprint(request_id, footprint);
        }
        let release_successor = |successor_id| {
            let successor = self.entries.get_mut(&successor_id)?;
            successor.predecessor_count -= 1;
            successor.start_signal.take_if(|_| successor.predecessor_count == 0)
        };
        successor_ids.into_iter().filter_map(release_successor).collect()
    }

    /// Removes a write that is saved or has failed, and returns the signals of the writes that may now start.
    pub fn remove_write(&mut self, request_id: RequestId) -> Vec<S> {
        let start_signals = self.settle_write(request_id);
        self.entries.remove(&request_id);
        start_signals
    }

    pub fn get_lowest_unsaved_request_id(&self) -> RequestId {
        self.entries.first_key_value().map_or(self.next_request_id, |(request_id, _)| *request_id)
    }

    pub fn get_unsettled_end_offset(&self, data_id: DataId) -> u64 {
        let footprints = self.entries.values().flat_map(|entry| &entry.footprint);
        let ranges =
            footprints.filter(|footprint| footprint.data_id == data_id).flat_map(|footprint| &footprint.ranges);
        ranges.map(|range| range.end).max().unwrap_or(0)
    }

    fn remove_footprint(&mut self, request_id: RequestId, Footprint { data_id, group, ranges }: Footprint) {
        let Some(last_writes) = self.last_writes.get_mut(&(data_id, group)) else { return };
        let own_ranges = ranges
            .iter()
            .flat_map(|range| last_writes.overlapping(range))
            .filter(|(_, last_id)| **last_id == request_id);
        for own_range in Vec::from_iter(own_ranges.map(|(own_range, _)| own_range.clone())) {
            last_writes.remove(own_range);
        }
        if last_writes.is_empty() {
            self.last_writes.remove(&(data_id, group));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_write(order: &mut WriteOrder<char>, range: Range<u64>, name: char) -> (RequestId, bool) {
        let (request_id, signal) =
            order.add_write(Footprint { data_id: DataId(1), group: GroupIndex(0), ranges: vec![range] }, name);
        (request_id, signal.is_some())
    }

    #[test]
    fn write_starts_after_all_earlier_overlapping_writes() {
        let mut order = WriteOrder::default();
        let (first_id, is_first_started) = add_write(&mut order, 0..10, 'a');
        let (adjacent_id, is_adjacent_started) = add_write(&mut order, 10..20, 'b');
        let (inner_id, is_inner_started) = add_write(&mut order, 4..6, 'c');
        let (outer_id, is_outer_started) = add_write(&mut order, 0..20, 'd');
        assert_eq!(
            [is_first_started, is_adjacent_started, is_inner_started, is_outer_started],
            [true, true, false, false]
        );
        assert_eq!(order.remove_write(first_id), ['c']);
        assert_eq!(order.remove_write(adjacent_id), []);
        assert_eq!(order.remove_write(inner_id), ['d']);
        assert_eq!(order.remove_write(outer_id), []);
        assert!(order.last_writes.is_empty());
    }

    #[test]
    fn write_waits_only_for_the_ranges_that_it_overlaps() {
        let mut order = WriteOrder::default();
        let footprint = Footprint { data_id: DataId(1), group: GroupIndex(0), ranges: vec![0..10, 20..30] };
        let (first_id, _) = order.add_write(footprint, 'a');
        assert!(add_write(&mut order, 10..20, 'b').1);
        assert!(!add_write(&mut order, 29..31, 'c').1);
        assert_eq!(order.remove_write(first_id), ['c']);
    }

    #[test]
    fn settled_write_releases_successors_but_stays_unsaved() {
        let mut order = WriteOrder::default();
        let (first_id, _) = add_write(&mut order, 0..10, 'a');
        let (second_id, _) = add_write(&mut order, 0..10, 'b');
        assert_eq!(order.settle_write(first_id), ['b']);
        order.remove_write(second_id);
        assert_eq!(order.get_lowest_unsaved_request_id(), first_id);
        order.remove_write(first_id);
        assert!(order.get_lowest_unsaved_request_id() > second_id);
    }
}

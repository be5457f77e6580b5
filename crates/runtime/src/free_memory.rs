//! Unused memory of the buffer pool that belongs to no size class. Adjacent mappings are merged.

use std::collections::{BTreeMap, BTreeSet};

use crate::mapping::Mapping;

pub(crate) struct FreeMemory {
    /// By start address.
    mappings: BTreeMap<usize, Mapping>,
    /// The length and the start address of each.
    lengths: BTreeSet<(usize, usize)>,
}

impl FreeMemory {
    pub const fn new() -> Self {
        Self { mappings: BTreeMap::new(), lengths: BTreeSet::new() }
    }

    pub fn add_mapping(&mut self, mut mapping: Mapping) {
        let addresses = mapping.get_addresses();
        if let Some(next) = self.remove_mapping(addresses.end) {
            mapping.append_mapping(next);
        }
        let previous_addresses = self.mappings.range(..addresses.start).next_back().map(|(_, it)| it.get_addresses());
        if let Some(previous_addresses) = previous_addresses.filter(|previous| previous.end == addresses.start)
            && let Some(mut previous) = self.remove_mapping(previous_addresses.start)
        {
            previous.append_mapping(mapping);
            mapping = previous;
        }
        self.lengths.insert((mapping.len(), mapping.get_addresses().start));
        self.mappings.insert(mapping.get_addresses().start, mapping);
    }

    /// Returns `length` bytes, which must be whole pages, of the shortest mapping that has them.
    pub fn take_bytes(&mut self, length: usize) -> Option<Mapping> {
        let (_, address) = *self.lengths.range((length, 0)..).next()?;
        let mut remainder = self.remove_mapping(address)?;
        let mapping = remainder.split_front(length);
        if !remainder.is_empty() {
            self.add_mapping(remainder);
        }
        Some(mapping)
    }

    pub fn take_shortest_mapping(&mut self) -> Option<Mapping> {
        self.remove_mapping(self.lengths.first()?.1)
    }

    fn remove_mapping(&mut self, address: usize) -> Option<Mapping> {
        self.mappings.remove(&address).inspect(|mapping| _ = self.lengths.remove(&(mapping.len(), address)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_adjacent_mappings_are_merged() {
        const PART_BYTES: usize = 1 << 16;
        let (mut memory, mut whole) = (FreeMemory::new(), Mapping::allocate(5 * PART_BYTES));
        let start_address = whole.get_addresses().start;
        let [first, second, third, _used, fifth] = [(); 5].map(|()| whole.split_front(PART_BYTES));
        [first, third, fifth].into_iter().for_each(|mapping| memory.add_mapping(mapping));
        assert!(memory.take_bytes(2 * PART_BYTES).is_none());
        memory.add_mapping(second);
        let mappings = [1, 2, 2, 1, 1].map(|part_count| memory.take_bytes(part_count * PART_BYTES));
        let indexes = mappings.map(|mapping| Some((mapping?.get_addresses().start - start_address) / PART_BYTES));
        assert_eq!(indexes, [Some(4), Some(0), None, Some(2), None]);
    }
}

//! The rows in memory, in one hash table for each kind.
//!
//! A change reads and writes single rows, and an ordered map would miss the processor's cache at each of its levels. Only
//! scans and sweeps need an order, so the keys are sorted when one of them runs.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::ops::RangeInclusive;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::rows::Key;

/// A scan fetches this many keys at a time.
const SCAN_STEP_COUNT: usize = 64;
/// The order may list this many removed keys, and one for each row.
const MIN_OUTDATED_KEY_COUNT: usize = 4096;

#[derive(Default)]
pub struct CachedRow {
    /// `None` if the row was removed.
    pub value: Option<Box<[u8]>>,
    /// Whether the B-tree is known not to have the row, so that its removal need not be cached.
    pub is_new: bool,
    /// Whether the running transaction writes this value to the B-tree.
    pub is_swept: bool,
}

/// The two integers of a [`Key`].
type Index = (u64, u64);

/// Returns the part of `keys` that has `kind`, unless that is empty.
fn get_indexes(keys: &RangeInclusive<Key>, kind: u8) -> Option<RangeInclusive<Index>> {
    let (first_key, last_key) = (Key(kind, 0, 0).max(*keys.start()), Key(kind, u64::MAX, u64::MAX).min(*keys.end()));
    (first_key <= last_key).then_some((first_key.1, first_key.2)..=(last_key.1, last_key.2))
}

/// Has the key of each row, and possibly keys of rows that have left the cache.
#[derive(Default)]
struct KeyOrder {
    sorted: BTreeSet<Index>,
    unsorted: Vec<Index>,
}

impl KeyOrder {
    fn sort_keys(&mut self) {
        let mut indexes = std::mem::take(&mut self.unsorted);
        if indexes.len() > self.sorted.len() / 8 {
            self.sorted.append(&mut BTreeSet::from_iter(indexes));
        } else {
            indexes.sort_unstable();
            self.sorted.extend(indexes);
        }
    }
}

/// The rows of one kind.
#[derive(Default)]
struct Table {
    rows: FxHashMap<Index, CachedRow>,
    order: Mutex<KeyOrder>,
}

impl Table {
    fn iter_range(&self, indexes: RangeInclusive<Index>) -> impl Iterator<Item = (Index, &CachedRow)> {
        let (mut next_index, last_index) = (Some(*indexes.start()), *indexes.end());
        let steps = std::iter::from_fn(move || {
            let (first_index, mut order) = (next_index?, self.order.lock());
            order.sort_keys();
            let mut indexes = order.sorted.range(first_index..=last_index).copied();
            let step = Vec::from_iter(indexes.by_ref().take(SCAN_STEP_COUNT));
            next_index = indexes.next();
            Some(step)
        });
        steps.flatten().filter_map(|index| Some((index, self.rows.get(&index)?)))
    }

    /// Frees the memory of removed rows, once they outnumber the others.
    fn release_memory(&mut self) {
        let (order, max_count) = (self.order.get_mut(), 2 * self.rows.len() + MIN_OUTDATED_KEY_COUNT);
        if self.rows.capacity() > 4 * max_count {
            self.rows.shrink_to(max_count);
        }
        if order.sorted.len() + order.unsorted.len() > max_count {
            *order = KeyOrder { sorted: BTreeSet::new(), unsorted: self.rows.keys().copied().collect() };
        }
    }
}

#[derive(Default)]
pub struct RowCache {
    /// Indexed by kind.
    tables: Vec<Table>,
}

impl RowCache {
    pub fn count_rows(&self) -> usize {
        self.tables.iter().map(|table| table.rows.len()).sum()
    }

    pub fn get_row(&self, Key(kind, first, second): Key) -> Option<&CachedRow> {
        self.tables.get(usize::from(kind))?.rows.get(&(first, second))
    }

    fn get_table(&mut self, kind: u8) -> &mut Table {
        let kind = usize::from(kind);
        if kind >= self.tables.len() {
            self.tables.resize_with(kind + 1, Table::default);
        }
        &mut self.tables[kind]
    }

    /// Returns the row `key`. If it is not cached, it is added without a value, and with `is_new`.
    pub fn insert_row(&mut self, Key(kind, first, second): Key, is_new: bool) -> &mut CachedRow {
        let table = self.get_table(kind);
        table.rows.entry((first, second)).or_insert_with(|| {
            table.order.get_mut().unsorted.push((first, second));
            CachedRow { is_new, ..CachedRow::default() }
        })
    }

    /// Drops the row `key` if `is_dropped` accepts it, and returns whether it has.
    pub fn drop_row_if(&mut self, Key(kind, first, second): Key, is_dropped: impl FnOnce(&CachedRow) -> bool) -> bool {
        let table = self.get_table(kind);
        match table.rows.entry((first, second)) {
            Entry::Occupied(entry) if is_dropped(entry.get()) => drop(entry.remove()),
            _ => return false,
        }
        table.release_memory();
        true
    }

    pub fn iter_range(&self, keys: RangeInclusive<Key>) -> impl Iterator<Item = (Key, &CachedRow)> {
        let ranges = (0..=u8::MAX)
            .zip(&self.tables)
            .filter_map(move |(kind, table)| Some((kind, table.iter_range(get_indexes(&keys, kind)?))));
        ranges.flat_map(|(kind, rows)| rows.map(move |((first, second), row)| (Key(kind, first, second), row)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scans_are_ordered_and_removed_keys_do_not_accumulate() {
        let (mut cache, mut expected) = (RowCache::default(), BTreeSet::new());
        let build_key = |index: u64| Key(1, index.reverse_bits() >> 48, index % 2);
        for index in 0..30_000 {
            cache.insert_row(build_key(index), true);
            expected.insert(build_key(index));
            if index % 50 != 0 && index > 300 {
                assert!(
                    cache.drop_row_if(build_key(index - 300), |_| true) && expected.remove(&build_key(index - 300))
                );
            }
            if index % 997 == 0 {
                let keys = Key(1, 100, 1)..=Key(1, 60_000, 0);
                assert!(cache.iter_range(keys.clone()).map(|(key, _)| key).eq(expected.range(keys).copied()));
            }
        }
        let order = cache.tables[1].order.get_mut();
        assert!(order.sorted.len() + order.unsorted.len() <= 2 * expected.len() + MIN_OUTDATED_KEY_COUNT);
    }
}

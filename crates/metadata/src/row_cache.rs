//! The rows in memory, in one ordered map for each kind.
//!
//! Most accesses are to the few slots, handles and recent inodes. In a single map, each would search through the levels
//! that hundreds of thousands of directory entries need.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::RangeInclusive;

use crate::rows::Key;

#[derive(Default)]
pub struct CachedRow {
    /// `None` if the row was removed.
    pub value: Option<Box<[u8]>>,
    /// Whether the B-tree is known not to have the row, so that its removal need not be cached.
    pub is_new: bool,
    /// Whether the running transaction writes this value to the B-tree.
    pub is_swept: bool,
}

/// The two integers of a [`Key`], which compare faster as one.
type Index = u128;

fn get_index(Key(_, first, second): Key) -> Index {
    Index::from(first) << 64 | Index::from(second)
}

fn build_key(kind: u8, index: Index) -> Key {
    Key(kind, (index >> 64) as u64, index as u64)
}

/// Returns the part of `keys` that has `kind`, unless that is empty.
fn get_indexes(keys: &RangeInclusive<Key>, kind: u8) -> Option<RangeInclusive<Index>> {
    let (first_key, last_key) = (build_key(kind, 0).max(*keys.start()), build_key(kind, Index::MAX).min(*keys.end()));
    (first_key <= last_key).then(|| get_index(first_key)..=get_index(last_key))
}

#[derive(Default)]
pub struct RowCache {
    /// Indexed by kind.
    maps: Vec<BTreeMap<Index, CachedRow>>,
}

impl RowCache {
    pub fn count_rows(&self) -> usize {
        self.maps.iter().map(BTreeMap::len).sum()
    }

    pub fn get_row(&self, key: Key) -> Option<&CachedRow> {
        self.maps.get(usize::from(key.0))?.get(&get_index(key))
    }

    pub fn get_entry(&mut self, key: Key) -> Entry<'_, Index, CachedRow> {
        let kind = usize::from(key.0);
        if kind >= self.maps.len() {
            self.maps.resize_with(kind + 1, BTreeMap::new);
        }
        self.maps[kind].entry(get_index(key))
    }

    pub fn iter_range(&self, keys: RangeInclusive<Key>) -> impl Iterator<Item = (Key, &CachedRow)> {
        let ranges = (0..=u8::MAX)
            .zip(&self.maps)
            .filter_map(move |(kind, map)| Some((kind, map.range(get_indexes(&keys, kind)?))));
        ranges.flat_map(|(kind, rows)| rows.map(move |(index, row)| (build_key(kind, *index), row)))
    }

    pub fn iter_range_mut(&mut self, keys: RangeInclusive<Key>) -> impl Iterator<Item = (Key, &mut CachedRow)> {
        let maps = (0..=u8::MAX).zip(&mut self.maps);
        let ranges = maps.filter_map(move |(kind, map)| Some((kind, map.range_mut(get_indexes(&keys, kind)?))));
        ranges.flat_map(|(kind, rows)| rows.map(move |(index, row)| (build_key(kind, *index), row)))
    }

    pub fn remove_swept_rows(&mut self, keys: RangeInclusive<Key>) {
        for (kind, map) in (0..=u8::MAX).zip(&mut self.maps) {
            if let Some(indexes) = get_indexes(&keys, kind) {
                map.extract_if(indexes, |_, row| row.is_swept).for_each(drop);
            }
        }
    }
}

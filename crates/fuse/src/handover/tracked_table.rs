//! A hash table that can be copied while it changes.

use std::collections::hash_map::Entry;
use std::hash::Hash;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

/// The current values of some keys. Each key occurs once.
#[derive(Serialize, Deserialize)]
#[serde(bound(deserialize = "K: Deserialize<'de>, V: Deserialize<'de>"))]
pub struct TableChanges<K, V> {
    pub entries: Vec<(K, V)>,
    #[serde(with = "epochfs_types::since_v5", bound(serialize = "K: Serialize"))]
    pub removed_keys: Vec<K>,
}

impl<K, V> Default for TableChanges<K, V> {
    fn default() -> Self {
        Self { entries: Vec::new(), removed_keys: Vec::new() }
    }
}

impl<K, V> FromIterator<(K, Option<V>)> for TableChanges<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, Option<V>)>>(values: I) -> Self {
        let mut changes = Self::default();
        for (key, value) in values {
            match value {
                Some(value) => changes.entries.push((key, value)),
                None => changes.removed_keys.push(key),
            }
        }
        changes
    }
}

/// Between [`Self::set_tracking`] calls, it records the key of each mutable access.
pub struct TrackedTable<K, V> {
    entries: FxHashMap<K, V>,
    /// The keys whose values the copy may lack.
    changed_keys: Option<FxHashSet<K>>,
}

impl<K, V> Default for TrackedTable<K, V> {
    fn default() -> Self {
        Self { entries: FxHashMap::default(), changed_keys: None }
    }
}

impl<K: Copy + Eq + Hash, V> TrackedTable<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.entries.get(key)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.mark_changed(*key);
        self.entries.get_mut(key)
    }

    pub fn entry(&mut self, key: K) -> Entry<'_, K, V> {
        self.mark_changed(key);
        self.entries.entry(key)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.changed_keys.iter_mut().for_each(|keys| keys.extend(self.entries.keys()));
        self.entries.values_mut()
    }

    pub fn mark_changed(&mut self, key: K) {
        if let Some(keys) = &mut self.changed_keys {
            keys.insert(key);
        }
    }

    /// With `true`, it starts a new copy, which lacks every entry.
    pub fn set_tracking(&mut self, is_enabled: bool) {
        self.changed_keys = is_enabled.then(|| self.entries.keys().copied().collect());
    }

    /// The caller must copy the value of each key afterwards, or mark it again.
    pub fn take_changed_keys(&mut self) -> Vec<K> {
        Vec::from_iter(self.changed_keys.as_mut().map(std::mem::take).into_iter().flatten())
    }

    pub fn list_changed_keys(&self) -> Vec<K> {
        Vec::from_iter(self.changed_keys.iter().flatten().copied())
    }

    pub fn copy_entries(&self, keys: &[K]) -> TableChanges<K, V>
    where
        V: Clone,
    {
        keys.iter().map(|key| (*key, self.entries.get(key).cloned())).collect()
    }

    pub fn apply_changes(&mut self, changes: TableChanges<K, V>) {
        for (key, value) in changes.entries {
            self.entry(key).insert_entry(value);
        }
        for key in changes.removed_keys {
            self.mark_changed(key);
            self.entries.remove(&key);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn copy_equals_the_table_after_its_last_changes(steps in prop::collection::vec((0..6, 0..8u8), 0..60)) {
            let [mut table, mut copy] = [(); 2].map(|()| TrackedTable::<u8, u32>::default());
            table.apply_changes(TableChanges::from_iter([(0, Some(0)), (1, Some(0))]));
            table.set_tracking(true);
            let mut taken_keys = Vec::new();
            for (action, key) in steps {
                match action {
                    0 => *table.entry(key).or_default() += 1,
                    1 => table.get_mut(&key).into_iter().for_each(|value| *value += 1),
                    2 => table.values_mut().for_each(|value| *value += 1),
                    3 => table.apply_changes(TableChanges::from_iter([(key, None)])),
                    4 => taken_keys.extend(table.take_changed_keys()),
                    _ => copy.apply_changes(table.copy_entries(taken_keys.pop().as_slice())),
                }
            }
            copy.apply_changes(table.copy_entries(&taken_keys));
            copy.apply_changes(table.copy_entries(&table.list_changed_keys()));
            prop_assert_eq!(copy.entries, table.entries);
        }
    }
}

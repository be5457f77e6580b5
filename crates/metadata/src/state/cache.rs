//! Values in memory that differ between members, because queries fill them or a restart empties them.

use std::fmt;

use epochfs_protocol::metadata::InodeId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// A value for each recently used directory. The result of an apply must not depend on which ones it has.
///
/// It has no iterator, and it is no part of the `Debug` output by which tests compare members.
pub struct DirectoryCache<T, const MAX_COUNT: usize>(Mutex<FxHashMap<InodeId, T>>);

impl<T: Copy, const MAX_COUNT: usize> DirectoryCache<T, MAX_COUNT> {
    pub fn get(&self, directory_id: InodeId) -> Option<T> {
        self.0.lock().get(&directory_id).copied()
    }

    /// Discards all other values if the cache is full.
    pub fn insert(&self, directory_id: InodeId, value: T) {
        let mut values = self.0.lock();
        if values.len() >= MAX_COUNT {
            values.clear();
        }
        values.insert(directory_id, value);
    }
}

impl<T, const MAX_COUNT: usize> Default for DirectoryCache<T, MAX_COUNT> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T, const MAX_COUNT: usize> fmt::Debug for DirectoryCache<T, MAX_COUNT> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("DirectoryCache")
    }
}

//! The contents of small files that were read under directory leases. They stay cached after the file is closed.

use std::collections::VecDeque;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::read_cache::FileVersion;

/// Memory of an entry besides its data.
const ENTRY_OVERHEAD_BYTES: u64 = 256;

/// Evicts in the order of insertion.
#[derive(Default)]
pub(crate) struct SmallFileCache {
    files: FxHashMap<FileVersion, Bytes>,
    versions: VecDeque<FileVersion>,
    used_bytes: u64,
}

impl SmallFileCache {
    pub fn find_data(&self, version: FileVersion) -> Option<Bytes> {
        self.files.get(&version).cloned()
    }

    pub fn insert_data(&mut self, version: FileVersion, data: Bytes, capacity_bytes: u64) {
        let entry_bytes = data.len() as u64 + ENTRY_OVERHEAD_BYTES;
        if self.files.insert(version, data).is_none() {
            self.versions.push_back(version);
            self.used_bytes += entry_bytes;
        }
        while self.used_bytes > capacity_bytes
            && let Some(data) = self.versions.pop_front().and_then(|version| self.files.remove(&version))
        {
            self.used_bytes -= data.len() as u64 + ENTRY_OVERHEAD_BYTES;
        }
    }
}

#[cfg(test)]
mod tests {
    use epochfs_protocol::metadata::Timestamp;

    use super::*;

    #[test]
    fn oldest_version_is_evicted_at_the_capacity() {
        let (mut cache, versions) =
            (SmallFileCache::default(), [1, 2, 3].map(|time| FileVersion(None, 1, Timestamp(time))));
        for index in [0, 1, 1, 2] {
            cache.insert_data(versions[index], "x".into(), 2 * (1 + ENTRY_OVERHEAD_BYTES));
        }
        assert_eq!(versions.map(|version| cache.find_data(version).is_some()), [false, true, true]);
    }
}

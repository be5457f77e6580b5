//! Answers the lookup of an exclusive create with `ENOENT` without a query, so that the call needs only its commit.
//!
//! The commit fails with `EEXIST` if the name exists. The prediction is made only if the call's path is that one name,
//! and the kernel has just permitted the thread a create in the same directory. No name is ever predicted to exist. See
//! `journal/design/mount-round-trips.md`.

use std::time::Instant;

use epochfs_client::metadata::InodeId;
use fastbloom::AtomicBloomFilter;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::attribute_cache::ATTRIBUTE_LIFETIME;
use crate::caller::Caller;

/// 4 MiB. A false positive costs one query: 3% of the creates after 4 million names, and 21% after 10 million.
const FILTER_BIT_COUNT: usize = 1 << 25;
const FILTER_HASH_COUNT: u32 = 3;
/// A table of this size drops its expired entries before it grows.
const CLEANUP_THREAD_COUNT: usize = 1024;

pub struct NamePredictor {
    /// The entries that the kernel may have. It would detach one that a lookup reports as missing, with its mounts.
    kernel_entries: AtomicBloomFilter,
    /// The directory and the time of each caller's last `CREATE`.
    last_creates: Mutex<FxHashMap<Caller, (InodeId, Instant)>>,
}

impl Default for NamePredictor {
    fn default() -> Self {
        let kernel_entries = AtomicBloomFilter::with_num_bits(FILTER_BIT_COUNT).hashes(FILTER_HASH_COUNT);
        Self { kernel_entries, last_creates: Mutex::default() }
    }
}

impl NamePredictor {
    /// Call it before a reply from which the kernel can learn that `name` exists.
    pub fn record_kernel_entry(&self, parent_id: InodeId, name: &[u8]) {
        self.kernel_entries.insert(&(parent_id, name));
    }

    fn may_be_cached(&self, parent_id: InodeId, name: &[u8]) -> bool {
        self.kernel_entries.contains(&(parent_id, name))
    }

    pub fn record_create(&self, caller: Caller, parent_id: InodeId, name: &[u8], now: Instant) {
        self.record_kernel_entry(parent_id, name);
        let mut last_creates = self.last_creates.lock();
        if last_creates.len() >= CLEANUP_THREAD_COUNT {
            last_creates.retain(|_, (_, time)| now - *time < ATTRIBUTE_LIFETIME);
        }
        last_creates.insert(caller, (parent_id, now));
    }

    pub fn has_recent_create(&self, caller: Caller, parent_id: InodeId, now: Instant) -> bool {
        let is_recent = |(id, time): &(InodeId, Instant)| *id == parent_id && now - *time < ATTRIBUTE_LIFETIME;
        self.last_creates.lock().get(&caller).is_some_and(is_recent)
    }

    /// Returns whether to predict the lookup of `name`, which `caller` creates exclusively.
    ///
    /// The kernel holds the directory's lock, so it cannot learn of the entry before the reply.
    pub fn may_predict(&self, caller: Caller, parent_id: InodeId, name: &[u8], now: Instant) -> bool {
        self.has_recent_create(caller, parent_id, now) && !self.may_be_cached(parent_id, name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unknown_name_directly_after_a_create_of_the_same_caller_in_the_same_directory_is_predicted() {
        let (predictor, now) = (NamePredictor::default(), Instant::now());
        let (caller, parent_id) = (Caller { thread_id: 7, user_id: Some(1000), checked_permissions: None }, InodeId(2));
        predictor.record_create(caller, parent_id, b"first", now);
        predictor.record_kernel_entry(parent_id, b"known");
        assert!(predictor.may_predict(caller, parent_id, b"second", now));
        for (caller, parent_id, name, now) in [
            (Caller { thread_id: 8, ..caller }, parent_id, "second", now),
            (Caller { user_id: Some(0), ..caller }, parent_id, "second", now),
            (caller, InodeId(3), "second", now),
            (caller, parent_id, "first", now),
            (caller, parent_id, "known", now),
            (caller, parent_id, "second", now + ATTRIBUTE_LIFETIME),
        ] {
            assert!(!predictor.may_predict(caller, parent_id, name.as_bytes(), now), "{caller:?} {parent_id} {name}");
        }
    }
}

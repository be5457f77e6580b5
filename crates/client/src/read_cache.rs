//! The file data and descriptors that a client has read under leases, with least-recently-used eviction.
//!
//! Invariant: a file's entries are used only by a read that has their [`CacheTag`]. See `journal/design/cached-versions.md`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use epochfs_data_client::CodedLocations;
use epochfs_protocol::metadata::{Attributes, InodeId, Timestamp};
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::{DataId, Generation, SessionId};
use futures::future::{BoxFuture, Shared};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;

use crate::Error;

/// Memory of an entry besides its data.
const ENTRY_OVERHEAD_BYTES: u64 = 512;
pub(crate) const WHOLE_FILE: Range<u64> = 0..u64::MAX;
const MAX_WINDOW_BYTES: u64 = 16 << 20;
/// Several streams share `MAX_WINDOW_BYTES` down to this. More data in flight only leaves the processor's caches.
const MIN_SHARED_WINDOW_BYTES: u64 = 4 << 20;
/// The cached descriptors cover up to this many times the bytes of the cached data. One for 4 MiB takes about 1 KiB.
const LOCATION_CAPACITY_FACTOR: u64 = 32;

/// A read, which its first poll starts. It is aborted when its last clone is dropped.
pub(crate) type Fetch = Shared<BoxFuture<'static, Result<Arc<[Bytes]>, Error>>>;
/// Like a [`Fetch`], for the coded extents of a range.
pub(crate) type LocationFetch = Shared<BoxFuture<'static, Arc<CodedLocations>>>;

/// Identifies the bytes of a file that no client may change. Each change raises the change time or the generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct FileVersion(pub Option<(DataId, Generation)>, pub u64, pub Timestamp);

impl From<Attributes> for FileVersion {
    fn from(attributes: Attributes) -> Self {
        let change_time =
            if is_safeguard_enabled(Safeguard::CachedVersion) { attributes.change_time } else { Timestamp::default() };
        Self(attributes.contents.map(|contents| contents.get_order_key()), attributes.size, change_time)
    }
}

/// The state of a file to which its entries belong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CacheTag {
    /// They outlive the lease. A restore of the namespace can repeat a version, but ends all sessions.
    Version(SessionId, FileVersion),
    /// They belong to one lease, whose holder invalidates the ranges that it writes.
    Lease(u64),
}

/// Lock order: `entries`, and then `locations` or `consumed`.
pub(crate) struct ReadCache<T = Fetch> {
    entries: Mutex<Entries<T>>,
    locations: Mutex<Entries<LocationFetch>>,
    /// The ranges that scans have evicted, for as long as the cache could have kept them.
    consumed: Mutex<Entries<()>>,
    lease_count: AtomicU64,
    capacity_bytes: u64,
    /// Each open file that prefetches holds a clone, so the reference count is the number of such files.
    prefetch_token: Arc<()>,
}

struct Entry<T> {
    end_offset: u64,
    use_index: u64,
    value: T,
}

/// Disjoint ranges of files.
pub(crate) struct Entries<T> {
    by_offset: BTreeMap<(InodeId, u64), Entry<T>>,
    by_use_index: BTreeMap<u64, (InodeId, u64)>,
    /// The tag of each file that has entries, in the cache of data.
    tags: FxHashMap<InodeId, CacheTag>,
    next_use_index: u64,
    available_bytes: i64,
}

impl<T: Clone> ReadCache<T> {
    pub fn new(capacity_bytes: u64) -> Self {
        let locations = Mutex::new(Entries::new(capacity_bytes.saturating_mul(LOCATION_CAPACITY_FACTOR)));
        Self {
            entries: Mutex::new(Entries::new(capacity_bytes)),
            locations,
            consumed: Mutex::new(Entries::new(capacity_bytes)),
            lease_count: AtomicU64::new(0),
            capacity_bytes,
            prefetch_token: Arc::default(),
        }
    }

    /// Removes the data and the descriptors that overlap `range`.
    pub fn invalidate_range(&self, inode_id: InodeId, range: Range<u64>) {
        let mut entries = self.lock_entries();
        entries.invalidate_range(inode_id, range.clone());
        if is_safeguard_enabled(Safeguard::DescriptorCacheScope) {
            self.lock_locations().invalidate_range(inode_id, range);
        }
    }

    /// Removes all that is cached of a file, and the record of its scans.
    pub fn forget_file(&self, inode_id: InodeId) {
        self.invalidate_range(inode_id, WHOLE_FILE);
        self.consumed.lock().invalidate_range(inode_id, WHOLE_FILE);
    }

    pub fn list_files(&self) -> Vec<InodeId> {
        self.lock_entries().tags.keys().copied().collect()
    }

    pub fn allocate_lease_tag(&self) -> CacheTag {
        CacheTag::Lease(self.lease_count.fetch_add(1, Ordering::Relaxed))
    }

    /// Locks the entries, after it has removed those of `inode_id` unless they have `tag`.
    ///
    /// Call [`Entries::set_tag`] before they are unlocked.
    pub fn lock_file(&self, inode_id: InodeId, tag: CacheTag) -> MutexGuard<'_, Entries<T>> {
        let mut entries = self.lock_entries();
        if entries.tags.get(&inode_id) != Some(&tag) {
            entries.invalidate_range(inode_id, WHOLE_FILE);
            self.lock_locations().invalidate_range(inode_id, WHOLE_FILE);
        }
        entries
    }

    /// Evicts the `entries` that end in `range`, which a scan has read, unless an earlier scan has read them too.
    pub fn evict_consumed(&self, entries: &mut Entries<T>, inode_id: InodeId, range: Range<u64>) {
        let mut consumed = self.consumed.lock();
        for entry_range in Vec::from_iter(entries.list_ranges(inode_id, range.clone())) {
            if entry_range.end <= range.end && !consumed.list_gaps(inode_id, entry_range.clone()).is_empty() {
                entries.remove_entry((inode_id, entry_range.start));
                consumed.invalidate_range(inode_id, entry_range.clone());
                consumed.insert_entry(inode_id, entry_range, ());
            }
        }
        consumed.evict_excess();
    }

    pub fn lock_locations(&self) -> MutexGuard<'_, Entries<LocationFetch>> {
        self.locations.lock()
    }

    fn lock_entries(&self) -> MutexGuard<'_, Entries<T>> {
        self.entries.lock()
    }

    pub fn get_prefetch_token(&self) -> Arc<()> {
        self.prefetch_token.clone()
    }

    /// Returns a read-ahead window with which the streams of all files do not evict each other's data.
    pub fn get_max_window_bytes(&self) -> u64 {
        let file_count = Arc::strong_count(&self.prefetch_token) as u64 - 1;
        let shared_window_bytes = (MAX_WINDOW_BYTES / file_count.max(1)).max(MIN_SHARED_WINDOW_BYTES);
        (self.capacity_bytes / 2 / (file_count + 1)).min(shared_window_bytes)
    }
}

impl<T: Clone> Entries<T> {
    fn new(capacity_bytes: u64) -> Self {
        let (by_offset, by_use_index, tags) = Default::default();
        let available_bytes = i64::try_from(capacity_bytes).unwrap_or(i64::MAX);
        Self { by_offset, by_use_index, tags, next_use_index: 0, available_bytes }
    }

    /// Records that the entries of `inode_id`, if it has any, have `tag`.
    pub fn set_tag(&mut self, inode_id: InodeId, tag: CacheTag) {
        if self.has_entries(inode_id) {
            self.tags.insert(inode_id, tag);
        }
    }

    fn has_entries(&self, inode_id: InodeId) -> bool {
        self.by_offset.range((inode_id, 0)..=(inode_id, u64::MAX)).next().is_some()
    }

    /// Returns the entries that overlap `range`, in order, and marks them as used.
    pub fn use_range(&mut self, inode_id: InodeId, range: Range<u64>) -> Vec<(u64, T)> {
        let entry_ranges = Vec::from_iter(self.list_ranges(inode_id, range));
        let use_entry = |entry_range: Range<u64>| {
            let key = (inode_id, entry_range.start);
            let entry = self.by_offset.get_mut(&key)?;
            self.by_use_index.remove(&std::mem::replace(&mut entry.use_index, self.next_use_index));
            self.by_use_index.insert(self.next_use_index, key);
            self.next_use_index += 1;
            Some((entry_range.start, entry.value.clone()))
        };
        entry_ranges.into_iter().filter_map(use_entry).collect()
    }

    /// Returns the parts of `range` that have no entry.
    pub fn list_gaps(&self, inode_id: InodeId, range: Range<u64>) -> Vec<Range<u64>> {
        let mut gaps = Vec::new();
        let mut gap_start = range.start;
        for entry_range in self.list_ranges(inode_id, range.clone()).chain(std::iter::once(range.end..range.end)) {
            if gap_start < entry_range.start {
                gaps.push(gap_start..entry_range.start);
            }
            gap_start = entry_range.end;
        }
        gaps
    }

    /// Adds an entry for `range`, which must lie in a gap. Call [`Self::evict_excess`] afterwards.
    pub fn insert_entry(&mut self, inode_id: InodeId, range: Range<u64>, value: T) {
        let (key, use_index) = ((inode_id, range.start), self.next_use_index);
        self.next_use_index += 1;
        self.available_bytes -= (range.end - range.start + ENTRY_OVERHEAD_BYTES) as i64;
        self.by_use_index.insert(use_index, key);
        self.by_offset.insert(key, Entry { end_offset: range.end, use_index, value });
    }

    pub fn evict_excess(&mut self) {
        while self.available_bytes < 0
            && let Some((_, key)) = self.by_use_index.first_key_value()
        {
            self.remove_entry(*key);
        }
    }

    /// Removes every entry that overlaps `range`.
    pub fn invalidate_range(&mut self, inode_id: InodeId, range: Range<u64>) {
        for entry_range in Vec::from_iter(self.list_ranges(inode_id, range)) {
            self.remove_entry((inode_id, entry_range.start));
        }
    }

    fn remove_entry(&mut self, key: (InodeId, u64)) {
        if let Some(entry) = self.by_offset.remove(&key) {
            self.by_use_index.remove(&entry.use_index);
            self.available_bytes += (entry.end_offset - key.1 + ENTRY_OVERHEAD_BYTES) as i64;
            if !self.has_entries(key.0) {
                self.tags.remove(&key.0);
            }
        }
    }

    fn list_ranges(&self, inode_id: InodeId, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let previous_entry = self.by_offset.range((inode_id, 0)..(inode_id, range.start)).next_back();
        let entries =
            previous_entry.into_iter().chain(self.by_offset.range((inode_id, range.start)..(inode_id, range.end)));
        entries
            .map(|((_, start), entry)| *start..entry.end_offset)
            .filter(move |entry_range| entry_range.end > range.start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INODE_ID: InodeId = InodeId(7);

    fn build_cache(entry_capacity: u64) -> ReadCache<char> {
        let cache = ReadCache::new(entry_capacity * (10 + ENTRY_OVERHEAD_BYTES));
        cache.lock_entries().insert_entry(INODE_ID, 10..20, 'a');
        cache.lock_entries().insert_entry(INODE_ID, 30..40, 'b');
        cache.lock_entries().insert_entry(InodeId(6), 0..10, 'c');
        cache
    }

    #[test]
    fn gaps_and_invalidation_respect_entry_boundaries() {
        let cache = build_cache(3);
        let mut entries = cache.lock_entries();
        assert_eq!(entries.list_gaps(INODE_ID, 0..50), [0..10, 20..30, 40..50]);
        cache.evict_consumed(&mut entries, INODE_ID, 15..39);
        assert_eq!(entries.use_range(INODE_ID, 0..50), [(30, 'b')]);
        entries.invalidate_range(INODE_ID, 39..41);
        assert_eq!(entries.use_range(INODE_ID, 0..50), []);
    }

    #[test]
    fn second_scan_keeps_its_entries() {
        let cache = build_cache(3);
        let mut entries = cache.lock_entries();
        cache.evict_consumed(&mut entries, INODE_ID, 0..20);
        entries.insert_entry(INODE_ID, 10..20, 'd');
        cache.evict_consumed(&mut entries, INODE_ID, 0..40);
        assert_eq!(entries.use_range(INODE_ID, 0..50), [(10, 'd')]);
    }

    #[test]
    fn read_with_another_tag_finds_no_entries() {
        let cache = build_cache(3);
        let tags = [(); 2].map(|()| cache.allocate_lease_tag());
        cache.lock_entries().set_tag(INODE_ID, tags[0]);
        let counts = [0, 1, 0].map(|index| cache.lock_file(INODE_ID, tags[index]).use_range(INODE_ID, 0..50).len());
        assert_eq!(counts, [2, 0, 0]);
        assert!(cache.lock_entries().tags.is_empty());
    }

    #[test]
    fn least_recently_used_entry_is_evicted() {
        let cache = build_cache(2);
        let mut entries = cache.lock_entries();
        assert_eq!(entries.use_range(INODE_ID, 15..30), [(10, 'a')]);
        entries.evict_excess();
        assert_eq!(entries.use_range(INODE_ID, 0..50), [(10, 'a')]);
        assert_eq!(entries.use_range(InodeId(6), 0..50), [(0, 'c')]);
    }
}

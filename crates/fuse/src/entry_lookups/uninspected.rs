//! The lookups of callers that the mount cannot inspect, any of which can prepare a `rename` or an `rmdir`.
//!
//! This module does no I/O and reads no clock. See `journal/uninspected-renames.md`.

use std::time::{Duration, Instant};

use epochfs_client::metadata::{InodeId, Name, Timestamp};
use rustc_hash::FxHashMap;

/// For how long the lookup of a target is expected after that of a source.
const TARGET_TIMEOUT: Duration = Duration::from_secs(10);

/// For how long the repetition of a refused call is expected.
const REPETITION_TIMEOUT: Duration = Duration::from_secs(2);

const MAX_EARLIER_LOOKUP_COUNT: usize = 8;

/// A directory and a name in it.
pub type EntryKey = (InodeId, Name);

#[derive(Clone)]
pub struct Lookup {
    pub entry: EntryKey,
    pub thread_id: u32,
    pub is_directory: bool,
    pub request_time: Instant,
    /// That of the reply.
    pub time: Instant,
}

/// The last lookup of each of the kernel's inodes.
#[derive(Default)]
pub struct UninspectedLookups {
    by_inode_id: FxHashMap<InodeId, Lookup>,
    /// The recent lookups that one of another thread or entry has replaced, oldest first.
    earlier_lookups: FxHashMap<InodeId, Vec<Lookup>>,
    /// Those of the last entries that the kernel may still have.
    cached_entries: FxHashMap<EntryKey, InodeId>,
    /// The kernel repeats a call only once, so the lookups before the last refusal cause no other.
    refusal_time: Option<Instant>,
    /// The time of each inode's last refusal, and its `st_ctime` then.
    refusals: FxHashMap<InodeId, (Instant, Timestamp)>,
}

impl Lookup {
    fn may_precede(&self, target: &Self) -> bool {
        target.time < self.time + TARGET_TIMEOUT && self.thread_id == target.thread_id && self.entry != target.entry
    }
}

impl UninspectedLookups {
    /// Returns the lookups of other entries in which the thread of `lookup` has just found `inode_id`.
    pub fn list_sources(&self, inode_id: InodeId, lookup: &Lookup) -> Vec<Lookup> {
        let lookups = self.earlier_lookups.get(&inode_id).into_iter().flatten().chain(self.by_inode_id.get(&inode_id));
        lookups.filter(|source| source.may_precede(lookup)).cloned().collect()
    }

    /// Like [`Self::list_sources`], for the inode's last lookup, unless a refusal has followed it.
    pub fn find_source(&self, inode_id: InodeId, lookup: &Lookup) -> Option<EntryKey> {
        let source = self.by_inode_id.get(&inode_id)?;
        (source.may_precede(lookup) && Some(source.time) > self.refusal_time).then(|| source.entry.clone())
    }

    /// Returns whether `inode_id` has changed again since a refusal, whose call the kernel may be repeating.
    pub fn is_contended(&self, inode_id: InodeId, change_time: Timestamp, time: Instant) -> bool {
        self.refusals
            .get(&inode_id)
            .is_some_and(|refusal| time < refusal.0 + REPETITION_TIMEOUT && refusal.1 != change_time)
    }

    /// After the refusal of a cached entry, the kernel repeats only the lookup, which must be refused too.
    pub fn record_refusal(&mut self, inode_id: InodeId, change_time: Timestamp, lookup: &Lookup) {
        self.refusals.insert(inode_id, (lookup.time, change_time));
        if self.cached_entries.remove(&lookup.entry).is_none() {
            self.refusal_time = self.refusal_time.max(Some(lookup.time));
        }
    }

    pub fn record_lookup(&mut self, inode_id: InodeId, lookup: Lookup) {
        if let Some(last) = self.remove_last_lookup(inode_id) {
            let mut earlier = self.earlier_lookups.remove(&inode_id).unwrap_or_default();
            earlier.push(last);
            earlier.retain(|other| (other.thread_id, &other.entry) != (lookup.thread_id, &lookup.entry));
            earlier.drain(..earlier.len().saturating_sub(MAX_EARLIER_LOOKUP_COUNT));
            if !earlier.is_empty() {
                self.earlier_lookups.insert(inode_id, earlier);
            }
        }
        self.cached_entries.insert(lookup.entry.clone(), inode_id);
        self.by_inode_id.insert(inode_id, lookup);
    }

    /// Returns the directory that the last lookup has found at `entry`.
    pub fn find_directory(&self, entry: &EntryKey) -> Option<InodeId> {
        self.cached_entries.get(entry).copied().filter(|inode_id| self.by_inode_id[inode_id].is_directory)
    }

    pub fn forget_entry(&mut self, entry: &EntryKey) {
        self.cached_entries.remove(entry);
    }

    pub fn forget_inode(&mut self, inode_id: InodeId) {
        self.earlier_lookups.remove(&inode_id);
        self.refusals.remove(&inode_id);
        self.remove_last_lookup(inode_id);
    }

    fn remove_last_lookup(&mut self, inode_id: InodeId) -> Option<Lookup> {
        let lookup = self.by_inode_id.remove(&inode_id)?;
        if self.cached_entries.get(&lookup.entry) == Some(&inode_id) {
            self.forget_entry(&lookup.entry);
        }
        Some(lookup)
    }

    /// Records that this mount has removed or replaced `entry`, and returns its inode and its last lookup.
    pub fn record_removal(&mut self, entry: &EntryKey) -> Option<(InodeId, Lookup)> {
        self.by_inode_id.remove_entry(&self.cached_entries.remove(entry)?)
    }

    /// Records that this mount has renamed `source` to `target`.
    pub fn record_rename(&mut self, source: &EntryKey, target: EntryKey) {
        self.record_removal(&target);
        if let Some((inode_id, lookup)) = self.record_removal(source) {
            self.record_lookup(inode_id, Lookup { entry: target, ..lookup });
        }
    }
}

//! The state machine of a session's read leases on directories, with the names and attributes that they cover.
//!
//! It has no clock and no I/O. Each `Duration` that denotes a moment is a value of `CLOCK_BOOTTIME`.

use std::collections::VecDeque;
use std::time::Duration;

use epochfs_protocol::metadata::{
    Attributes, DIRECTORY_LEASE_TIME, EntryName, InodeId, Lease, LeaseGrant, LeasedDirectory, LeasedEntry,
    MAX_NAME_BYTES, Name, Operation, Outcome, RecallCursor, Timestamp,
};
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::{BLOCK_SIZE_BYTES, Epoch};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Error;

/// The cache is emptied when it has this many names and directories, which take about 250 bytes each.
const MAX_ITEM_COUNT: usize = 900_000;
const CHANGE_SLOT_COUNT: usize = 1024;
const MAX_LISTED_DIRECTORY_COUNT: usize = 16;
/// A directory is prefetched after this many misses, and one more for each `ENTRIES_PER_MISS` of its entries.
const MIN_PREFETCH_MISS_COUNT: u64 = 8;
/// It is low, so that many clients that each open their own files of a checkpoint do not all list it.
const ENTRIES_PER_MISS: u64 = 32;
/// A client that has listed a directory probably uses all of it.
const LISTED_ENTRIES_PER_MISS: u64 = 1024;
/// A retention lease costs two commits, so the first small files of a directory are opened without one.
const MIN_RETENTION_OPEN_COUNT: u64 = 2;

#[derive(Default)]
struct Directory {
    /// `None` after an own change whose time is unknown.
    attributes: Option<Attributes>,
    /// Number of entries that exist. If `entries` has that many, all other names are missing.
    entry_count: u64,
    entries: FxHashMap<Name, InodeId>,
    missing_names: FxHashSet<Name>,
    miss_count: u64,
    small_open_count: u64,
}

/// The state of the cache before a query was sent.
#[derive(Clone, Copy)]
pub(crate) struct QueryStart {
    pub cursor: RecallCursor,
    time: Duration,
    leader_change_count: u64,
    change_count: u64,
}

#[derive(Default)]
pub(crate) struct DirectoryCache {
    /// The recalls up to this position have been applied.
    cursor: RecallCursor,
    leader_change_count: u64,
    expiry_time: Duration,
    minimum_epoch: Epoch,
    directories: FxHashMap<InodeId, Directory>,
    /// Each file with its directory, which has an entry for it.
    files: FxHashMap<InodeId, (InodeId, Attributes)>,
    /// Number of directories, entries and missing names.
    item_count: usize,
    /// The number of own mutations in flight that can change each inode.
    mutation_counts: FxHashMap<InodeId, usize>,
    change_count: u64,
    /// The `change_count` after the last own change, by inode ID modulo `CHANGE_SLOT_COUNT`.
    last_changes: FxHashMap<usize, u64>,
    listed_ids: VecDeque<InodeId>,
}

fn is_entry_name(name: &[u8]) -> bool {
    !matches!(name, b"" | b"." | b"..") && name.len() <= MAX_NAME_BYTES && !name.contains(&b'/') && !name.contains(&0)
}

impl DirectoryCache {
    pub fn get_cursor(&self) -> RecallCursor {
        self.cursor
    }

    /// Returns whether the session has the lease, which may need a renewal.
    pub fn contains_directory(&self, inode_id: InodeId) -> bool {
        self.directories.contains_key(&inode_id)
    }

    /// Returns the directory whose lease covers `inode_id`, if that is a regular file of at most one block.
    pub fn find_small_file_parent(&self, inode_id: InodeId) -> Option<InodeId> {
        let (parent_id, attributes) = self.files.get(&inode_id)?;
        (attributes.contents.is_some() && attributes.size <= BLOCK_SIZE_BYTES).then_some(*parent_id)
    }

    /// Counts a read-only open, and returns the file's directory if that is worth a retention lease.
    pub fn record_open(&mut self, inode_id: InodeId) -> Option<InodeId> {
        let parent_id = self.find_small_file_parent(inode_id)?;
        let directory = self.directories.get_mut(&parent_id)?;
        directory.small_open_count += 1;
        (directory.small_open_count >= MIN_RETENTION_OPEN_COUNT).then_some(parent_id)
    }

    /// Returns the epoch that a read of a covered file needs.
    pub fn get_minimum_epoch(&self) -> Epoch {
        self.minimum_epoch
    }

    pub fn has_expired(&self, now: Duration) -> bool {
        now >= self.expiry_time
    }

    fn is_usable(&self, inode_id: InodeId, now: Duration) -> bool {
        let is_expired = self.has_expired(now) && is_safeguard_enabled(Safeguard::DirectoryLeaseExpiry);
        let is_suspended =
            self.mutation_counts.contains_key(&inode_id) && is_safeguard_enabled(Safeguard::CacheSuspension);
        !is_expired && !is_suspended
    }

    /// Returns the current attributes of `inode_id`, if they are known.
    pub fn find_attributes(&self, inode_id: InodeId, now: Duration) -> Option<Attributes> {
        let attributes = match self.files.get(&inode_id) {
            Some((parent_id, attributes)) => self.is_usable(*parent_id, now).then_some(*attributes),
            None => self.directories.get(&inode_id)?.attributes,
        };
        attributes.filter(|_| self.is_usable(inode_id, now))
    }

    /// Returns the current result of a lookup, if it is known. `Some(None)` is a missing entry.
    pub fn find_entry(&self, parent_id: InodeId, name: &[u8], now: Duration) -> Option<Option<Attributes>> {
        let directory = self.directories.get(&parent_id).filter(|_| self.is_usable(parent_id, now))?;
        if let Some(inode_id) = directory.entries.get(name).or((name == b".").then_some(&parent_id)) {
            return self.find_attributes(*inode_id, now).map(Some);
        }
        let is_complete = directory.entries.len() as u64 == directory.entry_count;
        (is_entry_name(name) && (is_complete || directory.missing_names.contains(name))).then_some(None)
    }

    pub fn begin_query(&self, now: Duration) -> QueryStart {
        let Self { cursor, leader_change_count, change_count, .. } = *self;
        QueryStart { cursor, time: now, leader_change_count, change_count }
    }

    /// Applies the reply to the query that began at `start`.
    pub fn apply_grant(&mut self, start: QueryStart, grant: LeaseGrant) {
        if start.leader_change_count != self.leader_change_count {
            return;
        }
        self.apply_recalls(grant.cursor, &grant.recalled_ids);
        self.minimum_epoch = self.minimum_epoch.max(grant.minimum_epoch);
        // The margin allows for a leader's clock that runs up to 1% faster than this one.
        self.expiry_time = self.expiry_time.max(start.time + DIRECTORY_LEASE_TIME - DIRECTORY_LEASE_TIME / 100);
        // Otherwise a recall has overtaken the grant.
        if grant.cursor == self.cursor {
            if self.item_count >= MAX_ITEM_COUNT {
                self.discard_all();
            }
            grant.directories.into_iter().for_each(|directory| self.insert_directory(start, directory));
        }
    }

    /// Applies the recalls up to `cursor`, the last of which are those of `recalled_ids`.
    pub fn apply_recalls(&mut self, cursor: RecallCursor, recalled_ids: &[InodeId]) {
        if cursor.leader_id != self.cursor.leader_id {
            (self.cursor, self.expiry_time) = (cursor, Duration::ZERO);
            self.leader_change_count += 1;
            return self.discard_all();
        }
        let new_count = cursor.sequence.saturating_sub(self.cursor.sequence);
        self.cursor.sequence += new_count;
        match recalled_ids.len().checked_sub(new_count as usize) {
            Some(index) => recalled_ids[index..].iter().for_each(|inode_id| self.discard_directory(*inode_id)),
            None => self.discard_all(),
        }
    }

    fn discard_all(&mut self) {
        (self.directories, self.files, self.item_count) = Default::default();
    }

    fn discard_directory(&mut self, inode_id: InodeId) {
        let Some(directory) = self.directories.remove(&inode_id) else { return };
        self.item_count -= 1 + directory.entries.len() + directory.missing_names.len();
        directory.entries.values().for_each(|file_id| _ = self.files.remove(file_id));
        if self.files.len() < self.files.capacity() / 8 {
            self.files.shrink_to_fit();
        }
    }

    /// Returns whether the reply to the query that began at `start` can lack an own change of `inode_id`.
    fn has_changed_since(&self, start: QueryStart, inode_id: InodeId) -> bool {
        let last_change = self.last_changes.get(&(inode_id.0 as usize % CHANGE_SLOT_COUNT));
        self.mutation_counts.contains_key(&inode_id) || last_change.is_some_and(|count| *count > start.change_count)
    }

    fn record_change(&mut self, inode_id: InodeId) {
        if is_safeguard_enabled(Safeguard::OutdatedGrantCheck) {
            self.change_count += 1;
            self.last_changes.insert(inode_id.0 as usize % CHANGE_SLOT_COUNT, self.change_count);
        }
    }

    fn insert_directory(&mut self, start: QueryStart, LeasedDirectory { attributes, entries }: LeasedDirectory) {
        let directory_id = attributes.inode_id;
        if self.has_changed_since(start, directory_id) {
            return;
        }
        self.item_count += usize::from(!self.contains_directory(directory_id));
        let mut directory = self.directories.remove(&directory_id).unwrap_or_default();
        (directory.attributes, directory.entry_count) = (Some(attributes), attributes.size);
        for (name, entry) in entries {
            let is_new = match entry {
                LeasedEntry::Missing => directory.missing_names.insert(name),
                LeasedEntry::Inode(inode_id) | LeasedEntry::File(Attributes { inode_id, .. }) => {
                    directory.entries.insert(name, inode_id).is_none()
                }
            };
            self.item_count += usize::from(is_new);
            if let LeasedEntry::File(file) = entry
                && !self.has_changed_since(start, file.inode_id)
            {
                self.files.insert(file.inode_id, (directory_id, file));
            }
        }
        self.directories.insert(directory_id, directory);
    }

    /// Suspends the use of `changed_ids`, which an own mutation is about to change.
    pub fn begin_mutation(&mut self, changed_ids: &[InodeId]) {
        for &inode_id in changed_ids {
            self.files.remove(&inode_id);
            let count = self.mutation_counts.entry(inode_id).or_default();
            *count += 1;
            // The order of concurrent mutations is unknown.
            if *count > 1 {
                self.discard_directory(inode_id);
            }
        }
    }

    /// Applies the `result` of `operation`, and ends the suspension of its `changed_ids`.
    pub fn finish_mutation(&mut self, changed_ids: &[InodeId], operation: &Operation, result: &Result<Outcome, Error>) {
        match (operation, result) {
            (_, Err(Error::Metadata(_))) => {}
            (
                Operation::OpenEntry { entry, .. } | Operation::CreateReserved { entry, .. },
                Ok(Outcome::Opened(opened)),
            ) => {
                let Attributes { inode_id, access_time, change_time, .. } = opened.attributes;
                self.files.remove(&inode_id);
                if opened.is_created {
                    // The reply to a repeated request has later attributes, which only this lease keeps unchanged.
                    let is_unchanged = opened.get_granted_lease() == Lease::Exclusive && access_time == change_time;
                    self.change_entry(entry, Some(inode_id), is_unchanged.then_some(change_time));
                }
            }
            (Operation::Create { entry, .. } | Operation::Link { entry, .. }, Ok(Outcome::Attributes(attributes))) => {
                self.change_entry(entry, Some(attributes.inode_id), None);
            }
            (Operation::Unlink(entry, _), Ok(Outcome::Unlinked(time))) => self.change_entry(entry, None, Some(*time)),
            (Operation::Unlink(entry, _) | Operation::RemoveDirectory(entry, ..), Ok(_)) => {
                self.change_entry(entry, None, None);
            }
            _ => changed_ids.iter().for_each(|inode_id| self.discard_directory(*inode_id)),
        }
        for &inode_id in changed_ids {
            self.record_change(inode_id);
            if let Some(count) = self.mutation_counts.remove(&inode_id).filter(|count| *count > 1) {
                self.mutation_counts.insert(inode_id, count - 1);
            }
        }
    }

    /// Adds the missing `entry` for `target_id`, or removes the existing one. `time` is given only for a file.
    fn change_entry(&mut self, entry: &EntryName, target_id: Option<InodeId>, time: Option<Timestamp>) {
        let Some(directory) = self.directories.get_mut(&entry.parent_id) else { return };
        if let Some(inode_id) = target_id {
            match directory.entries.insert(entry.name.clone(), inode_id) {
                Some(outdated_id) => _ = self.files.remove(&outdated_id),
                None => self.item_count += 1,
            }
            self.item_count -= usize::from(directory.missing_names.remove(&entry.name));
        } else if let Some(inode_id) = directory.entries.remove(&entry.name) {
            self.files.remove(&inode_id);
            self.item_count -= 1;
        }
        // The directory can be outdated if its lease has expired. The next renewal then discards it.
        let size = directory.entry_count.saturating_add_signed(if target_id.is_some() { 1 } else { -1 });
        directory.entry_count = size;
        directory.attributes = directory.attributes.zip(time).map(|(attributes, time)| Attributes {
            size,
            committed_size: size,
            modification_time: time,
            change_time: time,
            minimum_write_timestamp: time,
            ..attributes
        });
    }

    pub fn record_listing(&mut self, directory_id: InodeId) {
        if !self.listed_ids.contains(&directory_id) {
            self.listed_ids.push_front(directory_id);
            self.listed_ids.truncate(MAX_LISTED_DIRECTORY_COUNT);
        }
    }

    /// Counts the entries of `leased` that a listing would have provided, and returns whether to prefetch one.
    pub fn record_misses(&mut self, leased: &LeasedDirectory) -> bool {
        let directory_id = leased.attributes.inode_id;
        let Some(directory) = self.directories.get_mut(&directory_id) else { return false };
        let is_complete = directory.entries.len() as u64 == directory.entry_count;
        let misses = leased.entries.iter().filter(|(name, entry)| match entry {
            LeasedEntry::Missing => !is_complete && !directory.missing_names.contains(name),
            LeasedEntry::Inode(_) => !directory.entries.contains_key(name),
            LeasedEntry::File(attributes) => !self.files.contains_key(&attributes.inode_id),
        });
        directory.miss_count += misses.count() as u64;
        let divisor = if self.listed_ids.contains(&directory_id) { LISTED_ENTRIES_PER_MISS } else { ENTRIES_PER_MISS };
        let is_due = directory.miss_count >= MIN_PREFETCH_MISS_COUNT + directory.entry_count / divisor;
        if is_due {
            directory.miss_count = 0;
            self.listed_ids.retain(|listed_id| *listed_id != directory_id);
        }
        is_due && directory.entry_count < MAX_ITEM_COUNT as u64
    }
}

#[cfg(test)]
mod tests;

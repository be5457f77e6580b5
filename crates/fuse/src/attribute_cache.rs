//! Short-lived caching of attributes, which saves the round trips that one system call would repeat.
//!
//! The kernel caches no names, so each path is looked up again, and each lookup returns current attributes. The kernel
//! then asks for the same attributes again, for a permission check or for `stat`, unless they are still valid.

use std::hash::Hash;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use epochfs_client::metadata::{Attributes, FileType, InodeId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::caller::CallInspector;

pub const ATTRIBUTE_LIFETIME: Duration = Duration::from_millis(10);
/// Between its lookup of a file and its permission check, `link` waits for a directory's lock and another lookup.
const LINK_LIFETIME: Duration = Duration::from_secs(2);
/// A table of this size drops its expired entries before it grows.
const CLEANUP_ENTRY_COUNT: usize = 1024;

/// Returns for how long the kernel may use `attributes`.
///
/// Those of a regular file are never valid, however briefly: of two concurrent lookups the kernel keeps the reply that
/// arrives first, so `stat` could miss a write that had returned before it started.
pub fn get_kernel_lifetime(attributes: &Attributes) -> Duration {
    if attributes.file_type == FileType::Regular { Duration::ZERO } else { ATTRIBUTE_LIFETIME }
}

type Table<K> = Mutex<FxHashMap<K, (Attributes, Instant)>>;

#[derive(Default)]
pub struct AttributeCache {
    /// Each change of a directory makes the kernel discard its attributes. The next create then asks for them while it
    /// holds the directory's lock, for which all other creates on the mount wait.
    directories: Table<InodeId>,
    /// The regular file that each thread looked up last.
    looked_up_files: Table<u32>,
    /// The file that each thread created last. The kernel asks for its attributes before the open returns.
    created_files: Table<u32>,
    has_seen_check_after_create: AtomicBool,
}

impl AttributeCache {
    pub fn record_directory(&self, attributes: &Attributes) {
        // Replies can be reordered.
        let is_newest = |known: &Attributes| known.change_time <= attributes.change_time;
        if attributes.file_type == FileType::Directory {
            insert_entry(&self.directories, attributes.inode_id, attributes, is_newest);
        }
    }

    pub fn find_directory(&self, inode_id: InodeId) -> Option<Attributes> {
        self.directories.lock().get(&inode_id).filter(|entry| is_valid(entry)).map(|(attributes, _)| *attributes)
    }

    /// Returns the newest attributes of a directory, if they were recorded after `start_time`.
    pub fn find_directory_since(&self, inode_id: InodeId, start_time: Instant) -> Option<Attributes> {
        self.directories
            .lock()
            .get(&inode_id)
            .filter(|(_, time)| *time >= start_time)
            .map(|(attributes, _)| *attributes)
    }

    pub fn record_lookup(&self, attributes: &Attributes, thread_id: u32) {
        if attributes.file_type == FileType::Regular {
            insert_entry(&self.looked_up_files, thread_id, attributes, |_| true);
        }
    }

    pub fn forget_lookup(&self, thread_id: u32) {
        self.looked_up_files.lock().remove(&thread_id);
    }

    /// Like [`Self::forget_lookup`], unless a new query could wait for the file's writers.
    pub fn forget_lookup_without_writers(&self, thread_id: u32) {
        let mut files = self.looked_up_files.lock();
        if files.get(&thread_id).is_some_and(|(attributes, _)| !attributes.has_writers) {
            files.remove(&thread_id);
        }
    }

    pub fn has_looked_up_file(&self, inode_id: InodeId, thread_id: u32) -> bool {
        self.looked_up_files.lock().get(&thread_id).is_some_and(|(attributes, _)| attributes.inode_id == inode_id)
    }

    pub fn record_creation(&self, attributes: &Attributes, thread_id: u32) {
        insert_entry(&self.created_files, thread_id, attributes, |_| true);
    }

    /// Returns whether this kernel has asked for a created file's attributes before its open returned. All known ones
    /// do, for a permission check, but the FUSE protocol does not promise it.
    pub fn has_seen_check_after_create(&self) -> bool {
        self.has_seen_check_after_create.load(Ordering::Relaxed)
    }

    /// Returns the attributes of a file that the current call of `thread_id` has looked up or created, or those of a
    /// directory if the call only checks its permissions.
    ///
    /// `open_count` is the number of the inode's open files on this mount. If the call has not opened them all, the file
    /// may have grown, and an older size would make the kernel discard mapped pages.
    pub fn find_attributes(
        &self,
        inode_id: InodeId,
        open_count: usize,
        thread_id: u32,
        inspector: &CallInspector,
    ) -> Option<Attributes> {
        let last_lookup = self.looked_up_files.lock().get(&thread_id).copied();
        if let Some((attributes, time)) = last_lookup.filter(|_| open_count == 0)
            && attributes.has_writers
            && time.elapsed() < LINK_LIFETIME
            && inspector.find_system_call(thread_id).is_some_and(|call| call.is_link())
        {
            // `link` checks the directories of the new path first, and needs the entry afterwards.
            if attributes.inode_id != inode_id {
                return None;
            }
            self.forget_lookup(thread_id);
            return Some(attributes);
        }
        let is_requested = |entry: &(Attributes, Instant)| entry.0.inode_id == inode_id;
        let [looked_up_file, created_file] = [&self.looked_up_files, &self.created_files]
            .map(|table| table.lock().remove(&thread_id).filter(is_requested));
        // On a busy machine, the check can follow the create by more than `ATTRIBUTE_LIFETIME`.
        if !self.has_seen_check_after_create()
            && created_file.is_some()
            && looked_up_file.is_none()
            && inspector.find_system_call(thread_id).is_some_and(|call| call.is_creating_open())
        {
            self.has_seen_check_after_create.store(true, Ordering::Relaxed);
        }
        let file = looked_up_file.filter(|entry| open_count == 0 && is_valid(entry));
        let entry = file.or(created_file.filter(|entry| open_count == 1 && is_valid(entry)));
        let attributes = entry.map(|(attributes, _)| attributes).or_else(|| self.find_directory(inode_id))?;
        let call = inspector.find_system_call(thread_id)?;
        (call.only_checks_permissions() || (file.is_some() && call.is_stat_by_path())).then_some(attributes)
    }
}

fn is_valid((_, time): &(Attributes, Instant)) -> bool {
    time.elapsed() < ATTRIBUTE_LIFETIME
}

fn insert_entry<K: Eq + Hash>(
    table: &Table<K>,
    key: K,
    attributes: &Attributes,
    may_replace: impl Fn(&Attributes) -> bool,
) {
    let mut entries = table.lock();
    if entries.len() >= CLEANUP_ENTRY_COUNT {
        entries.retain(|_, entry| is_valid(entry));
    }
    if entries.get(&key).is_none_or(|(known, _)| may_replace(known)) {
        entries.insert(key, (*attributes, Instant::now()));
    }
}

//! Lets concurrent opens of a file that has writers share one size query. See `journal/design/shared-opens.md`.
//!
//! The kernel looks up the name of an `O_CREAT` open under the directory's lock, so the ranks of a mount cannot join each
//! other's queries. Each one uses an earlier reply instead, for its lookup and for its permission check.
//!
//! Invariant: a call gets only the reply to a query that was sent after one of that call's requests had arrived.

use std::time::{Duration, Instant};

use epochfs_client::metadata::{EntryName, FileType, InodeId, Name, PromptAttributes};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::caller::{PathCall, SystemCall};

/// A table of this size drops the entries that are older than [`ENTRY_LIFETIME`] before it grows.
const CLEANUP_ENTRY_COUNT: usize = 1024;
const ENTRY_LIFETIME: Duration = Duration::from_secs(60);

/// An `O_CREAT` open that has reached a directory.
#[derive(Clone)]
pub struct WaitingOpen {
    pub system_call: SystemCall,
    /// `None` if too many FUSE threads were reading callers' memory.
    pub path: Option<Vec<u8>>,
    pub directory_id: InodeId,
    /// The name that the call has looked up. Each call with that path looks it up too, which replaces this record.
    pub directory_name: Option<Name>,
    /// The arrival of one of the call's requests.
    pub start_time: Instant,
}

impl WaitingOpen {
    /// Returns whether a lookup of `entry` by a thread in `call` is the last one of this open.
    pub fn ends_with_lookup(&self, call: &PathCall, entry: &EntryName) -> bool {
        let mut names = call.path.rsplit(|byte| *byte == b'/').filter(|name| !matches!(*name, b"" | b"."));
        let (last_name, directory_name) = (names.next(), self.directory_name.as_deref());
        let is_same_path = match &self.path {
            Some(path) => *path == call.path,
            None => directory_name.is_some() && names.next() == directory_name,
        };
        (self.system_call, self.directory_id, last_name)
            == (call.system_call, entry.parent_id, Some(entry.name.as_slice()))
            && is_same_path
            && directory_name != last_name
    }
}

/// The start of a query of an entry.
#[derive(Clone, Copy)]
pub struct QueryStart {
    pub time: Instant,
    /// See [`crate::path_prefetch::PathPrefetcher::get_name_version`].
    pub name_version: u64,
    /// See [`crate::kernel_permissions::KernelPermissions::may_repeat_reply`].
    pub permission_change_count: u64,
}

pub type QueryResult = (QueryStart, PromptAttributes);

struct ThreadState {
    update_time: Instant,
    waiting_open: Option<WaitingOpen>,
    /// The open that has looked up a file, with the reply.
    found_file: Option<(SystemCall, QueryResult)>,
}

#[derive(Default)]
pub struct ConcurrentOpens {
    threads: Mutex<FxHashMap<u32, ThreadState>>,
    /// The result of the last query of each entry, if that is a file with writers.
    replies: Mutex<FxHashMap<EntryName, QueryResult>>,
}

/// The kernel's link count of a file with several names is ordered by the time of each query.
fn is_shareable(reply: PromptAttributes) -> bool {
    let attributes = reply.get_attributes();
    attributes.file_type == FileType::Regular && attributes.has_writers && attributes.link_count == 1
}

impl ConcurrentOpens {
    /// Forgets the call of `thread_id`. Every lookup must call it, so that no later call gets the result.
    pub fn take_waiting_open(&self, thread_id: u32) -> Option<WaitingOpen> {
        self.threads.lock().remove(&thread_id)?.waiting_open
    }

    pub fn record_waiting_open(&self, thread_id: u32, open: WaitingOpen) {
        self.insert_thread(thread_id, Some(open), None);
    }

    /// Records that `call` has got `result` for a lookup. The kernel repeats that lookup if it had another inode at the name.
    pub fn record_lookup(&self, thread_id: u32, call: SystemCall, open: Option<WaitingOpen>, result: QueryResult) {
        if is_shareable(result.1) {
            self.insert_thread(thread_id, open.filter(|open| open.directory_name.is_some()), Some((call, result)));
        }
    }

    /// Returns the open of `thread_id` that has looked up `inode_id`, with the reply that it has got.
    pub fn take_found_file(&self, thread_id: u32, inode_id: InodeId) -> Option<(SystemCall, QueryResult)> {
        let mut threads = self.threads.lock();
        threads.get(&thread_id)?.found_file.filter(|(_, (_, reply))| reply.get_attributes().inode_id == inode_id)?;
        threads.remove(&thread_id)?.found_file
    }

    /// Records the result of a query of `entry`. `None` is an error.
    pub fn record_reply(&self, entry: &EntryName, start: QueryStart, reply: Option<PromptAttributes>) {
        let mut replies = self.replies.lock();
        if replies.get(entry).is_some_and(|(known_start, _)| known_start.time > start.time) {
            return;
        }
        match reply {
            Some(reply) if is_shareable(reply) => {
                if replies.len() >= CLEANUP_ENTRY_COUNT.max(replies.capacity()) {
                    replies.retain(|_, (start, _)| start.time.elapsed() < ENTRY_LIFETIME);
                }
                replies.insert(entry.clone(), (start, reply));
            }
            _ => drop(replies.remove(entry)),
        }
    }

    /// Returns the reply to a query of `entry` that has started after `open`, and after this mount's last change of it.
    pub fn find_reply(&self, open: &WaitingOpen, entry: &EntryName, name_version: u64) -> Option<QueryResult> {
        let (start, reply) = *self.replies.lock().get(entry)?;
        (start.time > open.start_time && start.name_version == name_version).then_some((start, reply))
    }

    fn insert_thread(
        &self,
        thread_id: u32,
        waiting_open: Option<WaitingOpen>,
        found_file: Option<(SystemCall, QueryResult)>,
    ) {
        let mut threads = self.threads.lock();
        if threads.len() >= CLEANUP_ENTRY_COUNT.max(threads.capacity()) {
            threads.retain(|_, thread| thread.update_time.elapsed() < ENTRY_LIFETIME);
        }
        threads.insert(thread_id, ThreadState { update_time: Instant::now(), waiting_open, found_file });
    }
}

#[cfg(test)]
mod tests {
    use epochfs_client::metadata::Attributes;

    use super::*;
    use crate::path_prefetch::tests::DIRECTORY;

    const THREAD_ID: u32 = 7;
    const FILE: Attributes = Attributes {
        inode_id: InodeId(3),
        file_type: FileType::Regular,
        link_count: 1,
        has_writers: true,
        ..DIRECTORY
    };

    fn build_call(path: &str) -> PathCall {
        let mut call = PathCall::new(path);
        call.system_call.arguments[2] = libc::O_CREAT as u64;
        call
    }

    fn build_open(call: &PathCall, start_time: Instant) -> WaitingOpen {
        let (system_call, path, directory_name) = (call.system_call, Some(call.path.clone()), Some("job".into()));
        WaitingOpen { system_call, path, directory_id: DIRECTORY.inode_id, directory_name, start_time }
    }

    fn build_entry(name: &str) -> EntryName {
        EntryName { parent_id: DIRECTORY.inode_id, name: name.into() }
    }

    #[test]
    fn open_gets_only_the_last_reply_to_a_later_query_of_an_unchanged_name() {
        let (opens, entry, start_time) = (ConcurrentOpens::default(), build_entry("file"), Instant::now());
        let open = build_open(&build_call("job/file"), start_time);
        let is_shared = |seconds, name_version, attributes: Option<Attributes>| {
            let start = QueryStart {
                time: start_time + Duration::from_secs(seconds),
                name_version,
                permission_change_count: 0,
            };
            opens.record_reply(&entry, start, attributes.map(PromptAttributes::Current));
            opens.find_reply(&open, &entry, 1).is_some()
        };
        assert!(!is_shared(0, 1, Some(FILE)));
        assert!(!is_shared(1, 0, Some(FILE)));
        assert!(is_shared(3, 1, Some(FILE)));
        assert!(is_shared(2, 1, None));
        assert!(!is_shared(4, 1, None));
        assert!(!is_shared(5, 1, Some(Attributes { link_count: 2, ..FILE })));
    }

    #[test]
    fn first_lookup_of_a_later_call_does_not_continue_an_open() {
        let (call, start_time) = (build_call("job/file"), Instant::now());
        let open = build_open(&call, start_time);
        for open in [open.clone(), WaitingOpen { path: None, ..open.clone() }] {
            assert!(open.ends_with_lookup(&call, &build_entry("file")));
            assert!(!open.ends_with_lookup(&call, &build_entry("job")));
            assert!(!open.ends_with_lookup(&build_call("file"), &build_entry("file")));
        }
        let repeated_name = build_call("job/job");
        assert!(!build_open(&repeated_name, start_time).ends_with_lookup(&repeated_name, &build_entry("job")));

        let opens = ConcurrentOpens::default();
        for has_earlier_lookup in [false, true] {
            let open = WaitingOpen { directory_name: has_earlier_lookup.then(|| "job".into()), ..open.clone() };
            let start = QueryStart { time: start_time, name_version: 0, permission_change_count: 0 };
            opens.record_lookup(THREAD_ID, call.system_call, Some(open), (start, PromptAttributes::Current(FILE)));
            assert_eq!(opens.take_waiting_open(THREAD_ID).is_some(), has_earlier_lookup);
            assert!(opens.take_found_file(THREAD_ID, FILE.inode_id).is_none());
        }
    }
}

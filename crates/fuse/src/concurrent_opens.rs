//! Lets concurrent opens of a file that has writers share one size query. See `journal/design/shared-opens.md`.
//!
//! The kernel looks up the name of an `O_CREAT` open under the directory's lock, so the ranks of a mount cannot join each
//! other's queries. Each one uses an earlier reply instead, for its lookup and for its permission check.
//!
//! Invariant: a call gets only the reply to a query that was sent after one of that call's requests had arrived.

use std::time::{Duration, Instant};

use epochfs_client::metadata::{EntryName, FileType, InodeId, PromptAttributes};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::caller::{PathCall, SystemCall};

/// A table of this size drops the entries that are older than [`ENTRY_LIFETIME`] before it grows.
const CLEANUP_ENTRY_COUNT: usize = 1024;
const ENTRY_LIFETIME: Duration = Duration::from_secs(60);

/// An `O_CREAT` open that has reached a directory.
#[derive(Clone)]
pub struct WaitingOpen {
    pub call: PathCall,
    pub directory_id: InodeId,
    /// The arrival of one of the call's requests.
    pub start_time: Instant,
    /// Whether each call with this path looks up another name first, which removes this record.
    pub has_earlier_lookup: bool,
}

impl WaitingOpen {
    /// Returns the record for a call that has looked up the directory `name`, unless its last name is the same.
    pub fn from_lookup(call: &PathCall, name: &[u8], directory_id: InodeId, start_time: Instant) -> Option<Self> {
        (call.system_call.is_creating_open() && get_last_name(call) != name).then(|| Self {
            call: call.clone(),
            directory_id,
            start_time,
            has_earlier_lookup: true,
        })
    }

    /// Returns whether a lookup of `entry` by a thread in `call` is the last one of this open.
    pub fn ends_with_lookup(&self, call: &PathCall, entry: &EntryName) -> bool {
        self.call == *call && self.directory_id == entry.parent_id && get_last_name(call) == entry.name
    }
}

fn get_last_name(call: &PathCall) -> &[u8] {
    call.path.rsplit(|byte| *byte == b'/').next().unwrap_or_default()
}

/// The start of a query of an entry.
#[derive(Clone, Copy)]
pub struct QueryStart {
    pub time: Instant,
    /// See [`crate::path_prefetch::PathPrefetcher::get_name_version`].
    pub name_version: u64,
}

struct ThreadState {
    update_time: Instant,
    waiting_open: Option<WaitingOpen>,
    /// The open that has looked up a file, with the reply.
    found_file: Option<(SystemCall, PromptAttributes)>,
}

#[derive(Default)]
pub struct ConcurrentOpens {
    threads: Mutex<FxHashMap<u32, ThreadState>>,
    /// The result of the last query of each entry, if that is a file with writers.
    replies: Mutex<FxHashMap<EntryName, (QueryStart, PromptAttributes)>>,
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

    /// Records that `call` has got `reply` to a lookup. The kernel repeats that lookup if it had another inode at the name.
    pub fn record_lookup(&self, thread_id: u32, call: SystemCall, open: Option<WaitingOpen>, reply: PromptAttributes) {
        if call.is_open() && is_shareable(reply) {
            self.insert_thread(thread_id, open.filter(|open| open.has_earlier_lookup), Some((call, reply)));
        }
    }

    /// Returns the open of `thread_id` that has looked up `inode_id`, with the reply that it has got.
    pub fn take_found_file(&self, thread_id: u32, inode_id: InodeId) -> Option<(SystemCall, PromptAttributes)> {
        let mut threads = self.threads.lock();
        threads.get(&thread_id)?.found_file.filter(|(_, reply)| reply.get_attributes().inode_id == inode_id)?;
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
    pub fn find_reply(&self, open: &WaitingOpen, entry: &EntryName, name_version: u64) -> Option<PromptAttributes> {
        let (start, reply) = *self.replies.lock().get(entry)?;
        (start.time > open.start_time && start.name_version == name_version).then_some(reply)
    }

    fn insert_thread(
        &self,
        thread_id: u32,
        waiting_open: Option<WaitingOpen>,
        found_file: Option<(SystemCall, PromptAttributes)>,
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

    fn build_entry(name: &str) -> EntryName {
        EntryName { parent_id: DIRECTORY.inode_id, name: name.into() }
    }

    #[test]
    fn open_gets_only_the_last_reply_to_a_later_query_of_an_unchanged_name() {
        let (opens, entry, start_time) = (ConcurrentOpens::default(), build_entry("file"), Instant::now());
        let open = WaitingOpen::from_lookup(&build_call("job/file"), b"job", DIRECTORY.inode_id, start_time).unwrap();
        let is_shared = |seconds, name_version, attributes: Option<Attributes>| {
            let start = QueryStart { time: start_time + Duration::from_secs(seconds), name_version };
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
        let open = WaitingOpen::from_lookup(&call, b"job", DIRECTORY.inode_id, start_time).unwrap();
        assert!(open.ends_with_lookup(&call, &build_entry("file")));
        assert!(!open.ends_with_lookup(&call, &build_entry("job")));
        assert!(!open.ends_with_lookup(&build_call("file"), &build_entry("file")));
        assert!(WaitingOpen::from_lookup(&build_call("job/job"), b"job", DIRECTORY.inode_id, start_time).is_none());

        let opens = ConcurrentOpens::default();
        for has_earlier_lookup in [false, true] {
            let open = WaitingOpen { has_earlier_lookup, ..open.clone() };
            opens.record_lookup(THREAD_ID, call.system_call, Some(open), PromptAttributes::Current(FILE));
            assert_eq!(opens.take_waiting_open(THREAD_ID).is_some(), has_earlier_lookup);
            assert!(opens.take_found_file(THREAD_ID, FILE.inode_id).is_none());
        }
    }
}

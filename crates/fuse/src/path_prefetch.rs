//! Resolves the rest of a system call's path in the round trip of its first lookup.
//!
//! The kernel looks up one name at a time. A prefetched result was read after the system call started, so it is as
//! current as a lookup would be. The path is only a hint: results are matched by directory and name.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use epochfs_client::metadata::{Attributes, InodeId, MAX_NAME_BYTES, Name};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::caller::{PathCall, SystemCall};

/// Results that their call has not used, because it failed earlier, are dropped this long after their arrival.
const RESULT_LIFETIME: Duration = Duration::from_secs(1);
/// The lifetime of the missing name that a call will create, which the commit checks again. The call can wait long for
/// the directory's lock, and a query under that lock would make the results of all calls behind it expire too.
const CREATED_NAME_LIFETIME: Duration = Duration::from_secs(60);
/// A table of this size drops its expired entries before it grows.
const CLEANUP_THREAD_COUNT: usize = 1024;
const NAME_VERSION_COUNT: usize = 16_384;

/// The lookups that one system call is expected to make.
pub struct Prefetch {
    call: PathCall,
    start_time: Instant,
    /// When `results` arrived.
    arrival_time: Instant,
    /// The directory of the first name.
    parent_id: InodeId,
    /// Each name with its version at `start_time`.
    names: VecDeque<(Name, u64)>,
    /// The results of the first names; `None` for a missing entry.
    results: VecDeque<Option<Attributes>>,
}

impl Prefetch {
    fn new(call: PathCall, parent_id: InodeId, names: VecDeque<(Name, u64)>) -> Self {
        let start_time = Instant::now();
        Self { call, start_time, arrival_time: start_time, parent_id, names, results: VecDeque::new() }
    }

    fn is_valid(&self, now: Instant) -> bool {
        let is_created_name =
            self.call.system_call.is_creating_open() && self.names.len() == 1 && self.results == [None];
        now < self.arrival_time + if is_created_name { CREATED_NAME_LIFETIME } else { RESULT_LIFETIME }
    }

    pub fn list_names(&self) -> Vec<Name> {
        self.names.iter().map(|(name, _)| name.clone()).collect()
    }

    fn pop_result(&mut self) -> Option<Option<Attributes>> {
        let result = self.results.pop_front()?;
        self.names.pop_front();
        self.parent_id = result.map_or(self.parent_id, |attributes| attributes.inode_id);
        Some(result)
    }
}

pub struct PathPrefetcher {
    /// Its absolute path.
    mount_point: Vec<u8>,
    prefetches_by_thread_id: Mutex<FxHashMap<u32, Prefetch>>,
    /// Counts this mount's changes of entries, by a hash of the name. A result from before such a change would make the
    /// kernel undo the change in its own tree.
    name_versions: Box<[AtomicU64]>,
}

impl PathPrefetcher {
    pub fn new(mount_point: Vec<u8>) -> Self {
        let name_versions = std::iter::repeat_with(AtomicU64::default).take(NAME_VERSION_COUNT).collect();
        Self { mount_point, prefetches_by_thread_id: Mutex::default(), name_versions }
    }

    /// Call it when a change of the entry `name` has taken effect, before the kernel learns of that.
    pub fn record_change(&self, name: &[u8]) {
        self.get_version(name).fetch_add(1, Ordering::SeqCst);
    }

    /// Returns a number that each [`Self::record_change`] of `name` raises.
    pub fn get_name_version(&self, name: &[u8]) -> u64 {
        self.get_version(name).load(Ordering::SeqCst)
    }

    pub fn has_results(&self, thread_id: u32) -> bool {
        self.prefetches_by_thread_id.lock().contains_key(&thread_id)
    }

    /// Returns the call of `thread_id` and the start of its prefetch, if its next lookup is a prefetched one in `directory_id`.
    pub fn find_waiting_call(&self, thread_id: u32, directory_id: InodeId) -> Option<(SystemCall, Instant)> {
        let prefetches = self.prefetches_by_thread_id.lock();
        let prefetch @ Prefetch { call, start_time, parent_id, .. } = prefetches.get(&thread_id)?;
        (*parent_id == directory_id && prefetch.is_valid(Instant::now())).then_some((call.system_call, *start_time))
    }

    /// Returns the lookups to send, if the path of `call` continues after `name`.
    pub fn plan_prefetch(&self, call: PathCall, parent_id: InodeId, name: &[u8]) -> Option<Prefetch> {
        let components: Vec<_> =
            call.path.split(|byte| *byte == b'/').filter(|name| !matches!(*name, b"" | b".")).collect();
        let names: VecDeque<_> = components[components.iter().rposition(|component| *component == name)?..]
            .iter()
            .take_while(|name| **name != b".." && name.len() <= MAX_NAME_BYTES)
            .map(|name| (name.to_vec(), self.get_version(name).load(Ordering::SeqCst)))
            .collect();
        (names.len() > 1).then(|| Prefetch::new(call, parent_id, names))
    }

    /// Returns the last name of the path of `call`, if that is its only lookup and can be one in `directory_id`.
    pub fn find_single_name<'a>(&self, call: &'a PathCall, directory_id: InodeId) -> Option<&'a [u8]> {
        let path_in_root = call.path.strip_prefix(&self.mount_point[..]).filter(|path| path.starts_with(b"/"));
        let (path, is_absolute) = (path_in_root.unwrap_or(&call.path), call.path.starts_with(b"/"));
        let mut components = path.rsplit(|byte| *byte == b'/');
        let name =
            components.next().filter(|name| !matches!(*name, b"" | b"." | b"..") && name.len() <= MAX_NAME_BYTES)?;
        let starts_in_directory = !is_absolute || (path_in_root.is_some() && directory_id == InodeId::ROOT);
        (starts_in_directory && components.all(|component| matches!(component, b"" | b"."))).then_some(name)
    }

    /// Returns the lookups of `directory_id` itself and of the name that `call` creates, if no other lookup precedes that.
    ///
    /// The kernel looks that name up under the directory's lock. It asks for the directory's attributes before.
    pub fn plan_create_prefetch(&self, thread_id: u32, call: PathCall, directory_id: InodeId) -> Option<Prefetch> {
        let name = self.find_single_name(&call, directory_id)?;
        if self.prefetches_by_thread_id.lock().get(&thread_id).is_some_and(|known| known.call == call) {
            return None;
        }
        let names = [b".", name].map(|name| (name.to_vec(), self.get_version(name).load(Ordering::SeqCst))).into();
        Some(Prefetch::new(call, directory_id, names))
    }

    /// Returns the result of the first name, if `results` has one, and stores the others.
    pub fn finish_prefetch(
        &self,
        thread_id: u32,
        prefetch: Prefetch,
        results: Vec<Option<Attributes>>,
    ) -> Option<Option<Attributes>> {
        self.advance_prefetch(thread_id, Prefetch { results: results.into(), arrival_time: Instant::now(), ..prefetch })
    }

    /// Returns the prefetched result of a lookup by `thread_id`, which is in `call`.
    ///
    /// Every lookup must call it: one that does not match discards the results, so the next system call cannot get them.
    pub fn take_result(
        &self,
        thread_id: u32,
        call: Option<&PathCall>,
        parent_id: InodeId,
        name: &[u8],
    ) -> Option<Option<Attributes>> {
        let prefetch = self.prefetches_by_thread_id.lock().remove(&thread_id)?;
        let (next_name, version) = prefetch.names.front()?;
        let is_usable = (Some(&prefetch.call), prefetch.parent_id, next_name.as_slice()) == (call, parent_id, name)
            && *version == self.get_version(name).load(Ordering::SeqCst)
            && prefetch.is_valid(Instant::now());
        if is_usable { self.advance_prefetch(thread_id, prefetch) } else { None }
    }

    fn advance_prefetch(&self, thread_id: u32, mut prefetch: Prefetch) -> Option<Option<Attributes>> {
        let result = prefetch.pop_result()?;
        if !prefetch.results.is_empty() {
            let mut prefetches = self.prefetches_by_thread_id.lock();
            if prefetches.len() >= CLEANUP_THREAD_COUNT.max(prefetches.capacity()) {
                let now = Instant::now();
                prefetches.retain(|_, prefetch| prefetch.is_valid(now));
            }
            prefetches.insert(thread_id, prefetch);
        }
        Some(result)
    }

    fn get_version(&self, name: &[u8]) -> &AtomicU64 {
        &self.name_versions[FxBuildHasher.hash_one(name) as usize % NAME_VERSION_COUNT]
    }
}

#[cfg(test)]
pub mod tests {
    use epochfs_client::metadata::{FileType, Timestamp};

    use super::*;

    const THREAD_ID: u32 = 7;
    pub const DIRECTORY: Attributes = Attributes {
        inode_id: InodeId(2),
        file_type: FileType::Directory,
        mode: 0o755,
        user_id: 0,
        group_id: 0,
        link_count: 2,
        device: 0,
        size: 0,
        committed_size: 0,
        allocated_bytes: 0,
        access_time: Timestamp(0),
        modification_time: Timestamp(0),
        change_time: Timestamp(0),
        contents: None,
        has_writers: false,
        is_immutable: false,
        quota_id: None,
        acl_ids: epochfs_client::metadata::AclIds { access: None, default: None },
        allocation: epochfs_client::metadata::Allocation { start_offset: 0, end_offset: 0, unwritten_bytes: 0 },
        is_high_priority: false,
        minimum_write_timestamp: Timestamp(0),
    };

    /// Returns a prefetcher that has answered the lookup of `job`, and knows that `file` is missing.
    fn prefetch_path() -> (PathPrefetcher, PathCall) {
        let (prefetcher, call) = (PathPrefetcher::new(b"/mnt".to_vec()), PathCall::new("/mnt/job//./file/../other"));
        let prefetch = prefetcher.plan_prefetch(call.clone(), InodeId::ROOT, b"job").unwrap();
        assert_eq!(prefetch.list_names(), [b"job".as_slice(), b"file"]);
        assert_eq!(prefetcher.finish_prefetch(THREAD_ID, prefetch, vec![Some(DIRECTORY), None]), Some(Some(DIRECTORY)));
        (prefetcher, call)
    }

    #[test]
    fn create_is_prefetched_once_and_only_without_an_earlier_lookup() {
        let prefetcher = PathPrefetcher::new(b"/mnt".to_vec());
        let plan_prefetch =
            |path, directory_id| prefetcher.plan_create_prefetch(THREAD_ID, PathCall::new(path), directory_id);
        for path in ["/mnt/job/file", "job/file", "/mnt2/file", "file/", ".."] {
            assert!(plan_prefetch(path, InodeId::ROOT).is_none(), "{path}");
        }
        assert!(plan_prefetch("/mnt/file", DIRECTORY.inode_id).is_none());
        assert_eq!(plan_prefetch("/mnt//file", InodeId::ROOT).unwrap().list_names(), [b".".as_slice(), b"file"]);
        let prefetch = plan_prefetch("./file", DIRECTORY.inode_id).unwrap();
        prefetcher.finish_prefetch(THREAD_ID, prefetch, vec![Some(DIRECTORY), None]);
        assert!(plan_prefetch("./file", DIRECTORY.inode_id).is_none());
        let call = PathCall::new("./file");
        assert_eq!(prefetcher.take_result(THREAD_ID, Some(&call), DIRECTORY.inode_id, b"file"), Some(None));
    }

    #[test]
    fn call_waits_in_a_directory_only_until_its_lookup_there() {
        let (prefetcher, call) = prefetch_path();
        let find_call = |thread_id, directory_id| prefetcher.find_waiting_call(thread_id, directory_id).unzip().0;
        assert_eq!(find_call(THREAD_ID, DIRECTORY.inode_id), Some(call.system_call));
        assert_eq!([find_call(8, DIRECTORY.inode_id), find_call(THREAD_ID, InodeId::ROOT)], [None, None]);
        prefetcher.take_result(THREAD_ID, Some(&call), DIRECTORY.inode_id, b"file");
        assert_eq!(find_call(THREAD_ID, DIRECTORY.inode_id), None);
    }

    #[test]
    fn only_the_missing_name_of_a_create_outlasts_a_long_wait() {
        let is_valid_after_wait = |flags: i32, names: &[&str], result| {
            let mut call = PathCall::new("");
            call.system_call.arguments[2] = flags as u64;
            let names = names.iter().map(|name| (Name::from(*name), 0)).collect();
            let prefetch = Prefetch { results: [result].into(), ..Prefetch::new(call, InodeId::ROOT, names) };
            prefetch.is_valid(prefetch.arrival_time + RESULT_LIFETIME)
        };
        assert!(is_valid_after_wait(libc::O_CREAT, &["file"], None));
        assert!(!is_valid_after_wait(libc::O_CREAT, &["file"], Some(DIRECTORY)));
        assert!(!is_valid_after_wait(libc::O_CREAT, &["job", "file"], None));
        assert!(!is_valid_after_wait(libc::O_RDONLY, &["file"], None));
    }

    #[test]
    fn result_is_used_once_and_only_by_its_thread() {
        let (prefetcher, call) = prefetch_path();
        let results =
            [8, THREAD_ID, THREAD_ID].map(|id| prefetcher.take_result(id, Some(&call), DIRECTORY.inode_id, b"file"));
        assert_eq!(results, [None, Some(None), None]);
    }

    #[test]
    fn result_is_not_used_for_another_call_or_directory_or_after_a_local_change() {
        let (prefetcher, _) = prefetch_path();
        assert_eq!(prefetcher.take_result(THREAD_ID, Some(&PathCall::new("file")), DIRECTORY.inode_id, b"file"), None);
        let (prefetcher, call) = prefetch_path();
        assert_eq!(prefetcher.take_result(THREAD_ID, Some(&call), InodeId(3), b"file"), None);
        let (prefetcher, call) = prefetch_path();
        assert_eq!(prefetcher.take_result(THREAD_ID, None, DIRECTORY.inode_id, b"file"), None);
        assert_eq!(prefetcher.take_result(THREAD_ID, Some(&call), DIRECTORY.inode_id, b"file"), None);
        let (prefetcher, call) = prefetch_path();
        prefetcher.record_change(b"file");
        assert_eq!(prefetcher.take_result(THREAD_ID, Some(&call), DIRECTORY.inode_id, b"file"), None);
    }
}

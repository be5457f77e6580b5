//! Answers the lookups of an exclusive create from the thread's previous one, so that it needs only its commit.
//!
//! The prediction is that the path leads through the same directories, and that its last name is missing. The kernel
//! permitted the previous create with the same attributes, so it sends `CREATE`. The commit checks the prediction, and
//! fails with `EEXIST`, or with `ESTALE`, after which the kernel repeats the call. See `journal/mount-round-trips.md`.

use std::time::{Duration, Instant};

use epochfs_client::Error;
use epochfs_client::metadata::{
    Attributes, EntryName, ExpectedDirectory, FileType, InodeId, MAX_EXPECTED_DIRECTORY_COUNT, MetadataError,
};
use fastbloom::AtomicBloomFilter;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::attribute_cache::ATTRIBUTE_LIFETIME;
use crate::caller::{Caller, PathCall, is_thread_alive};

/// 4 MiB. A false positive costs one query: 3% of the creates after 4 million names, and 21% after 10 million.
const FILTER_BIT_COUNT: usize = 1 << 25;
const FILTER_HASH_COUNT: u32 = 3;
/// A commit confirms the owner and mode of the directories. Their other attributes are read again after this time.
const PATH_LIFETIME: Duration = Duration::from_secs(1);
const CLEANUP_THREAD_COUNT: usize = 1024;

/// A directory of a recorded path.
pub struct KnownDirectory {
    pub entry: EntryName,
    pub attributes: Attributes,
    /// The version of the entry's name before its lookup. The entry `.` has none.
    pub name_version: Option<u64>,
}

/// The path of a thread's last exclusive create.
struct CreatePath {
    user_id: Option<u32>,
    /// The directory of the first lookup.
    start_id: InodeId,
    /// The call's path without its last name.
    directory_path: Vec<u8>,
    directories: Vec<KnownDirectory>,
    lookup_time: Instant,
    confirmation_time: Instant,
    phase: Phase,
}

enum Phase {
    /// The call's lookups go to the service.
    Recording,
    /// The service has reported this entry as missing.
    Recorded(EntryName),
    /// The kernel has permitted a create in this directory.
    Permitted(InodeId),
    /// The call gets predicted results, up to the lookup of this entry.
    Predicting(EntryName),
    /// The call has got all predicted results.
    Predicted,
}

impl CreatePath {
    /// Returns the entry that `caller` is about to create, if its requests get predicted results.
    fn find_new_entry(&self, caller: Caller) -> Option<&EntryName> {
        let Phase::Predicting(entry) = &self.phase else { return None };
        (self.user_id == caller.user_id && self.confirmation_time.elapsed() < PATH_LIFETIME).then_some(entry)
    }

    fn needs_check(&self) -> bool {
        matches!(self.phase, Phase::Predicting(_) | Phase::Predicted)
    }
}

/// The answer to a lookup.
#[derive(Debug, PartialEq, Eq)]
pub enum Prediction {
    Directory(Attributes),
    Missing,
    /// The call has left the path after predicted results, which no commit will check.
    Wrong,
}

pub struct PathPredictor {
    /// The entries that the kernel may have. It would detach one that a lookup reports as missing, with its mounts.
    kernel_entries: AtomicBloomFilter,
    paths_by_thread_id: Mutex<FxHashMap<u32, CreatePath>>,
}

impl Default for PathPredictor {
    fn default() -> Self {
        let kernel_entries = AtomicBloomFilter::with_num_bits(FILTER_BIT_COUNT).hashes(FILTER_HASH_COUNT);
        Self { kernel_entries, paths_by_thread_id: Mutex::default() }
    }
}

impl PathPredictor {
    /// Call it before a reply from which the kernel can learn that `name` exists.
    pub fn record_kernel_entry(&self, parent_id: InodeId, name: &[u8]) {
        self.kernel_entries.insert(&(parent_id, name));
    }

    /// Starts to predict the exclusive create `call` from `start_id` on, if the thread's previous one permits that.
    pub fn start_prediction(
        &self,
        caller: Caller,
        call: &PathCall,
        start_id: InodeId,
        is_unchanged: impl Fn(&KnownDirectory) -> bool,
    ) {
        let (directory_path, _) = call.split_last_name();
        if let Some(name) = call.find_entry_name()
            && let Some(path) = self.paths_by_thread_id.lock().get_mut(&caller.thread_id)
            && let Phase::Permitted(parent_id) = path.phase
            && (path.user_id, path.start_id, &*path.directory_path) == (caller.user_id, start_id, directory_path)
            && path.confirmation_time.elapsed() < ATTRIBUTE_LIFETIME
            && path.lookup_time.elapsed() < PATH_LIFETIME
            && !self.kernel_entries.contains(&(parent_id, name))
            && path.directories.iter().all(is_unchanged)
        {
            path.phase = Phase::Predicting(EntryName { parent_id, name: name.to_vec() });
        }
    }

    pub fn predict_lookup(&self, caller: Caller, parent_id: InodeId, name: &[u8]) -> Option<Prediction> {
        let mut paths = self.paths_by_thread_id.lock();
        let path = paths.get_mut(&caller.thread_id).filter(|path| path.needs_check())?;
        let is_requested = |entry: &EntryName| (entry.parent_id, &*entry.name) == (parent_id, name);
        if let Some(new_entry) = path.find_new_entry(caller) {
            if let Some(known) = path.directories.iter().find(|known| is_requested(&known.entry)) {
                return Some(Prediction::Directory(known.attributes));
            }
            // The kernel holds the directory's lock, so it cannot learn of the entry before the reply.
            if is_requested(new_entry) && !self.kernel_entries.contains(&(parent_id, name)) {
                path.phase = Phase::Predicted;
                return Some(Prediction::Missing);
            }
        }
        paths.remove(&caller.thread_id);
        Some(Prediction::Wrong)
    }

    pub fn predict_attributes(&self, caller: Caller, inode_id: InodeId) -> Option<Attributes> {
        let paths = self.paths_by_thread_id.lock();
        let path = paths.get(&caller.thread_id).filter(|path| path.find_new_entry(caller).is_some())?;
        path.directories.iter().map(|known| known.attributes).find(|attributes| attributes.inode_id == inode_id)
    }

    /// Records the service's `result` of a lookup for the exclusive create `call`.
    pub fn record_lookup(
        &self,
        caller: Caller,
        call: &PathCall,
        entry: EntryName,
        name_version: u64,
        result: &Result<Attributes, Error>,
    ) {
        let (directory_path, _) = call.split_last_name();
        let mut paths = self.paths_by_thread_id.lock();
        let is_continued = |path: &CreatePath| {
            matches!(path.phase, Phase::Recording)
                && (path.user_id, &*path.directory_path) == (caller.user_id, directory_path)
                && path.directories.len() < MAX_EXPECTED_DIRECTORY_COUNT
        };
        let mut path = paths.remove(&caller.thread_id).filter(is_continued).unwrap_or_else(|| CreatePath {
            user_id: caller.user_id,
            start_id: entry.parent_id,
            directory_path: directory_path.to_vec(),
            directories: Vec::new(),
            lookup_time: Instant::now(),
            confirmation_time: Instant::now(),
            phase: Phase::Recording,
        });
        match result {
            Ok(attributes) if attributes.file_type == FileType::Directory => path.directories.push(KnownDirectory {
                entry,
                attributes: *attributes,
                name_version: Some(name_version),
            }),
            Err(Error::Metadata(MetadataError::NotFound)) => path.phase = Phase::Recorded(entry),
            _ => return,
        }
        if paths.len() >= CLEANUP_THREAD_COUNT {
            paths.retain(|thread_id, path| {
                path.confirmation_time.elapsed() < ATTRIBUTE_LIFETIME
                    || (path.needs_check() && is_thread_alive(*thread_id))
            });
        }
        paths.insert(caller.thread_id, path);
    }

    /// Records a `CREATE`. If its lookups were predicted, it returns what the commit must check.
    ///
    /// `parent` has recent attributes of the entry's directory, if there are any.
    pub fn record_create(
        &self,
        thread_id: u32,
        (parent_id, name): (InodeId, &[u8]),
        parent: Option<Attributes>,
    ) -> Option<Vec<ExpectedDirectory>> {
        self.record_kernel_entry(parent_id, name);
        let mut paths = self.paths_by_thread_id.lock();
        let path = paths.get_mut(&thread_id).filter(|path| match &path.phase {
            Phase::Recorded(entry) => (entry.parent_id, &*entry.name) == (parent_id, name),
            _ => path.needs_check(),
        })?;
        if path.directories.is_empty() {
            let entry = EntryName { parent_id, name: b".".to_vec() };
            path.directories.push(KnownDirectory { entry, attributes: parent?, name_version: None });
        }
        let needs_check = path.needs_check();
        path.phase = Phase::Permitted(parent_id);
        needs_check.then(|| {
            path.confirmation_time = Instant::now();
            let build_expectation = |KnownDirectory { entry, attributes, .. }: &KnownDirectory| ExpectedDirectory {
                entry: entry.clone(),
                inode_id: attributes.inode_id,
                permissions: attributes.get_permissions(),
            };
            path.directories.iter().map(build_expectation).collect()
        })
    }

    /// Call it when a create has failed. The next lookups of `thread_id` then go to the service.
    pub fn forget_path(&self, thread_id: u32) {
        self.paths_by_thread_id.lock().remove(&thread_id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::path_prefetch::tests::DIRECTORY;

    const CALLER: Caller = Caller { thread_id: 7, user_id: Some(1000) };
    const JOB_ID: InodeId = DIRECTORY.inode_id;

    /// Returns a predictor that has seen the create of `job/first`, and then the start of a call for `path`.
    fn start_second_create(caller: Caller, path: &str) -> PathPredictor {
        let (predictor, call) = (PathPredictor::default(), PathCall::new("job/first"));
        let build_entry = |parent_id, name: &str| EntryName { parent_id, name: name.into() };
        predictor.record_lookup(CALLER, &call, build_entry(InodeId::ROOT, "job"), 0, &Ok(DIRECTORY));
        predictor.record_lookup(CALLER, &call, build_entry(JOB_ID, "first"), 0, &Err(MetadataError::NotFound.into()));
        assert_eq!(predictor.record_create(CALLER.thread_id, (JOB_ID, b"first"), None), None);
        // The path does not expire on a slow machine.
        let future_time = Instant::now() + Duration::from_secs(3600);
        for path in predictor.paths_by_thread_id.lock().values_mut() {
            (path.lookup_time, path.confirmation_time) = (future_time, future_time);
        }
        predictor.start_prediction(caller, &PathCall::new(path), InodeId::ROOT, |_| true);
        predictor
    }

    #[test]
    fn commit_checks_every_predicted_directory() {
        let predictor = start_second_create(CALLER, "job/second");
        assert_eq!(predictor.predict_lookup(CALLER, InodeId::ROOT, b"job"), Some(Prediction::Directory(DIRECTORY)));
        assert_eq!(predictor.predict_attributes(CALLER, JOB_ID), Some(DIRECTORY));
        assert_eq!(predictor.predict_lookup(CALLER, JOB_ID, b"second"), Some(Prediction::Missing));
        assert_eq!(predictor.predict_attributes(CALLER, JOB_ID), None);
        let entry = EntryName { parent_id: InodeId::ROOT, name: b"job".to_vec() };
        let expected_directory =
            ExpectedDirectory { entry, inode_id: JOB_ID, permissions: DIRECTORY.get_permissions() };
        assert_eq!(
            predictor.record_create(CALLER.thread_id, (JOB_ID, b"second"), None),
            Some(vec![expected_directory])
        );
    }

    #[test]
    fn other_callers_other_directories_and_known_names_are_not_predicted() {
        let (other_user, other_thread) = (Caller { user_id: Some(0), ..CALLER }, Caller { thread_id: 8, ..CALLER });
        for (caller, path) in [
            (other_user, "job/second"),
            (other_thread, "job/second"),
            (CALLER, "link/job"),
            (CALLER, "job/first"),
            (CALLER, "job/."),
        ] {
            assert_eq!(start_second_create(caller, path).predict_lookup(caller, InodeId::ROOT, b"job"), None, "{path}");
        }
    }

    #[test]
    fn call_is_repeated_if_the_kernel_has_learned_of_its_name_or_sends_no_create() {
        let predictor = start_second_create(CALLER, "job/second");
        predictor.record_kernel_entry(JOB_ID, b"second");
        let results = [(); 2].map(|()| predictor.predict_lookup(CALLER, JOB_ID, b"second"));
        assert_eq!(results, [Some(Prediction::Wrong), None]);
        let predictor = start_second_create(CALLER, "job/second");
        let results = [(); 3].map(|()| predictor.predict_lookup(CALLER, JOB_ID, b"second"));
        assert_eq!(results, [Some(Prediction::Missing), Some(Prediction::Wrong), None]);
    }
}

//! The lookups with which the kernel prepares a `rename` or an `rmdir`, while another mount renames the same entries.
//!
//! The kernel looks up the source and then the target. If both are one inode, it takes them for hard links and returns
//! success without a request. After the request, it marks the directory that it has found at the target as deleted.

mod lock_probes;
mod uninspected;

use std::sync::Arc;
use std::time::{Duration, Instant};

use epochfs_client::metadata::{Attributes, EntryName, FileType, InodeId};
use fuser::Errno;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use self::lock_probes::LockProbes;
use self::uninspected::{EntryKey, Lookup, UninspectedLookups};
use crate::caller::SystemCall;
use crate::convert_error;
use crate::kernel_size::BLOCKED_CHECK_INTERVAL;
use crate::mount_state::MountState;

/// The table drops the entries of threads that were idle for `IDLE_TIMEOUT` at each power of two from this count on.
const MIN_PRUNED_THREAD_COUNT: usize = 1024;
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// The kernel repeats a failed lookup of an entry that it had cached, before it repeats the call.
const MAX_REFUSAL_COUNT: u8 = 2;
/// For how long an uninspected lookup of a file that keeps moving waits for the next move.
const REMOVAL_TIMEOUT: Duration = Duration::from_millis(250);

struct Lookups {
    system_call: SystemCall,
    time: Instant,
    /// The last entry, and what it referred to.
    last: (EntryName, Option<(InodeId, FileType)>),
    /// The same for the entry before it.
    previous: Option<(EntryName, Option<(InodeId, FileType)>)>,
    refusal_count: u8,
    /// The source and the target of the call that the kernel repeats after a refusal.
    refused_entries: Option<(EntryName, EntryName)>,
}

#[derive(Default)]
pub struct EntryLookups {
    /// The last two entries that each thread has looked up in its running `rename` or `rmdir`.
    threads: Mutex<FxHashMap<u32, Lookups>>,
    pub uninspected: Mutex<UninspectedLookups>,
    pub lock_probes: LockProbes,
}

impl EntryLookups {
    /// Call it when the kernel has dropped its copy of `inode_id`.
    pub fn forget_inode(&self, inode_id: InodeId) {
        self.uninspected.lock().forget_inode(inode_id);
        self.lock_probes.forget_directory(inode_id);
    }

    /// Records a lookup, and returns the entry before it if that referred to the same inode.
    fn record_lookup(
        &self,
        (thread_id, system_call): (u32, SystemCall),
        entry: EntryName,
        target: Option<(InodeId, FileType)>,
    ) -> Option<EntryName> {
        let mut threads = self.threads.lock();
        if threads.len() >= MIN_PRUNED_THREAD_COUNT && threads.len().is_power_of_two() {
            threads.retain(|_, lookups| lookups.time.elapsed() < IDLE_TIMEOUT);
        }
        let mut lookups = threads.remove(&thread_id).filter(|lookups| lookups.system_call == system_call);
        let refused_entries = lookups.as_mut().and_then(|lookups| lookups.refused_entries.take());
        let (previous, refusal_count) = match lookups {
            Some(lookups) if lookups.last.0 == entry => (lookups.previous, lookups.refusal_count),
            lookups => (lookups.map(|lookups| lookups.last), 0),
        };
        let is_same_inode = |(_, other): &&(EntryName, _)| target.is_some() && *other == target;
        let source = previous.as_ref().filter(is_same_inode).filter(|_| refusal_count < MAX_REFUSAL_COUNT);
        let source = source.map(|(source, _)| source.clone());
        let lookups = Lookups {
            system_call,
            time: Instant::now(),
            last: (entry, target),
            previous,
            refusal_count,
            refused_entries,
        };
        threads.insert(thread_id, lookups);
        source
    }

    /// Returns the error for the last lookup, whose inode has left `source`. `source_path` is the call's first argument.
    ///
    /// The two lookups can belong to two calls with equal arguments, so the last one can be that of a source, which must
    /// not get `ENOENT`. It is the target if the kernel's repetition looks both entries up in the same order. `ENOENT` then
    /// makes the kernel send the request.
    fn record_refusal(&self, thread_id: u32, source: EntryName, source_path: &[u8]) -> Errno {
        let mut threads = self.threads.lock();
        let Some(lookups) = threads.get_mut(&thread_id) else { return Errno::ESTALE };
        let has_source_name =
            source_path.rsplit(|byte| *byte == b'/').find(|name| !name.is_empty()) == Some(&source.name);
        // The kernel does not receive the inode, so the next lookup must not be compared with it.
        lookups.last.1 = None;
        let entries = Some((source, lookups.last.0.clone()));
        if lookups.refusal_count == 0 && lookups.refused_entries == entries && has_source_name {
            return Errno::ENOENT;
        }
        lookups.refusal_count += 1;
        lookups.refused_entries = entries;
        Errno::ESTALE
    }

    /// Ends the lookups of `thread_id`, and returns the directory that the last one has found at `entry`.
    pub fn take_directory(&self, thread_id: u32, (parent_id, name): (InodeId, &[u8])) -> Option<InodeId> {
        let Some(Lookups { last: (entry, target), .. }) = self.threads.lock().remove(&thread_id) else {
            return self.uninspected.lock().find_directory(&(parent_id, name.to_vec()));
        };
        let (inode_id, file_type) = target.filter(|_| entry.parent_id == parent_id && entry.name == name)?;
        (file_type == FileType::Directory).then_some(inode_id)
    }
}

/// Returns whether two successive lookups have found two names of one file, rather than a file that was renamed in between.
fn are_hard_links(first: &Attributes, second: &Attributes) -> bool {
    (first.inode_id, first.change_time) == (second.inode_id, second.change_time)
        && first.file_type != FileType::Directory
        && first.link_count > 1
}

impl MountState {
    /// Records the result of a lookup. It fails if the target of a `rename` is its source, and the source's name is gone.
    pub async fn check_entry_lookup(
        self: &Arc<Self>,
        thread_id: u32,
        (parent_id, name): (InodeId, &[u8]),
        attributes: Option<&Attributes>,
        request_time: Instant,
    ) -> Result<(), Errno> {
        let Some(system_call) =
            self.inspector.find_system_call(thread_id).filter(|call| call.number != libc::SYS_io_uring_enter)
        else {
            return self
                .check_uninspected_lookup(thread_id, (parent_id, name.to_vec()), attributes, request_time)
                .await;
        };
        self.entry_lookups.uninspected.lock().forget_entry(&(parent_id, name.to_vec()));
        if !system_call.is_rename() && !system_call.is_directory_removal() {
            return Ok(());
        }
        let (entry, target) =
            (EntryName { parent_id, name: name.to_vec() }, attributes.map(|found| (found.inode_id, found.file_type)));
        let source = self.entry_lookups.record_lookup((thread_id, system_call), entry, target);
        let Some(source) = source.filter(|_| system_call.is_rename()) else { return Ok(()) };
        if let Some(found) = attributes
            && self.has_both_links(found, (source.parent_id, &source.name), (parent_id, name)).await?
        {
            return Ok(());
        }
        let source_path = self.inspector.read_path(thread_id, system_call).map(|call| call.path).unwrap_or_default();
        Err(self.entry_lookups.record_refusal(thread_id, source, &source_path))
    }

    /// Returns whether `source` and `target` have been names of the file `found` at the same time.
    ///
    /// A lookup can read its attributes after its name, so only the lookups after `found` have run at its change time.
    async fn has_both_links(
        &self,
        found: &Attributes,
        source: (InodeId, &[u8]),
        target: (InodeId, &[u8]),
    ) -> Result<bool, Errno> {
        for (parent_id, name) in [source, target] {
            match self.client.lookup(parent_id, name).await {
                Ok(current) if are_hard_links(found, &current) => {}
                Err(error) if !matches!(error.get_errno(), libc::ENOENT | libc::ESTALE) => {
                    return Err(convert_error(error));
                }
                _ => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Fails with `ESTALE` if the lookup may be that of such a target. Any other call succeeds in the kernel's repetition.
    async fn check_uninspected_lookup(
        self: &Arc<Self>,
        thread_id: u32,
        entry: EntryKey,
        attributes: Option<&Attributes>,
        request_time: Instant,
    ) -> Result<(), Errno> {
        let lookups = &self.entry_lookups.uninspected;
        let Some(found) = attributes else {
            lookups.lock().forget_entry(&entry);
            return Ok(());
        };
        let lookup = Lookup {
            entry,
            thread_id,
            is_directory: found.file_type == FileType::Directory,
            request_time,
            time: request_time,
        };
        let probes = &self.entry_lookups.lock_probes;
        probes.record_use(lookup.entry.0);
        if lookup.is_directory {
            probes.record_use(found.inode_id);
        }
        let sources = lookups.lock().list_sources(found.inode_id, &lookup);
        let is_refused = match self.filter_running_sources(sources, lookup.entry.0).await {
            Some(sources) => !self.are_all_linked(found, &sources, &lookup.entry).await?,
            None => self.has_left_last_entry(found.inode_id, &lookup).await,
        };
        if is_refused
            && lookups.lock().is_contended(found.inode_id, found.change_time, request_time)
            && self.wait_for_removal(&lookup.entry).await
        {
            lookups.lock().forget_entry(&lookup.entry);
            return Err(Errno::ENOENT);
        }
        let lookup = Lookup { time: Instant::now(), ..lookup };
        if is_refused {
            self.probe_recent_directories().await;
            lookups.lock().record_refusal(found.inode_id, found.change_time, &lookup);
            // Only the lookup of a cached name runs without its directory's lock, and is repeated within its call.
            if !self.predictor.may_be_cached(lookup.entry.0, &lookup.entry.1) && !epochfs_client::is_call_withdrawn() {
                probes.record_locked_request(lookup.entry.0);
            }
            // The repetition then waits for a request, and rarely takes the directory's lock before a blocked probe.
            self.page_cache.invalidate_attributes(lookup.entry.0);
            return Err(Errno::ESTALE);
        }
        lookups.lock().record_lookup(found.inode_id, lookup);
        Ok(())
    }

    /// Returns true as soon as `entry` is absent. `ENOENT` is then a correct result for any call, and needs no repetition.
    async fn wait_for_removal(&self, (parent_id, name): &EntryKey) -> bool {
        let deadline = Instant::now() + REMOVAL_TIMEOUT;
        while Instant::now() < deadline {
            if let Err(error) = self.client.lookup(*parent_id, name).await {
                return error.get_errno() == libc::ENOENT;
            }
            tokio::time::sleep(BLOCKED_CHECK_INTERVAL).await;
        }
        false
    }

    async fn are_all_linked(&self, found: &Attributes, sources: &[Lookup], target: &EntryKey) -> Result<bool, Errno> {
        for source @ Lookup { entry: (parent_id, name), .. } in sources {
            // The lookups can belong to different threads, whose other links keep changing the file's `st_ctime`.
            let is_linked = match self.client.lookup(*parent_id, name).await {
                Ok(current) => {
                    current.inode_id == found.inode_id
                        && found.file_type != FileType::Directory
                        && found.link_count.max(current.link_count) > 1
                }
                Err(error) if matches!(error.get_errno(), libc::ENOENT | libc::ESTALE) => false,
                Err(error) => return Err(convert_error(error)),
            };
            if !is_linked && self.entry_lookups.lock_probes.may_be_running(source, target.0) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The weaker check of a mount that cannot probe a directory's lock.
    async fn has_left_last_entry(&self, inode_id: InodeId, lookup: &Lookup) -> bool {
        let source = self.entry_lookups.uninspected.lock().find_source(inode_id, lookup);
        let Some((parent_id, name)) = source else { return false };
        !self.client.lookup(parent_id, &name).await.is_ok_and(|current| current.inode_id == inode_id)
    }
}

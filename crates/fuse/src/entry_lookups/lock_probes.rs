//! Rules out that an uninspected `rename` is between its two lookups.
//!
//! The kernel holds the locks of both directories exclusively from before the source's lookup until after the request. If
//! anything else has had either lock since a lookup, that lookup belongs to no running `rename`.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use epochfs_client::metadata::InodeId;
use futures::future::join_all;
use parking_lot::Mutex;
use procfs::FromRead;
use procfs::process::Stat;
use rustc_hash::FxHashMap;
use tokio::sync::SetOnce;

use super::uninspected::Lookup;
use crate::caller::thread_paths::{find_task_path, get_procfs_thread_id};
use crate::kernel_calls::start_kernel_call;
use crate::kernel_size::BLOCKED_CHECK_INTERVAL;
use crate::mount_state::MountState;
use crate::path_descriptors::lookup_name;

/// No file has this ID, so the mount answers the lookup of its alias at once with `ENOENT`.
const UNUSED_INODE_ID: InodeId = InodeId(0);
const MAX_RECENT_DIRECTORY_COUNT: usize = 16;

/// The mount's own lookup of a missing name, which takes its directory's lock shared.
#[derive(Default)]
struct Probe {
    thread_id: OnceLock<u32>,
    /// False if the directory cannot be opened, which needs root.
    has_locked: SetOnce<bool>,
}

impl Probe {
    /// The wait for a FUSE reply is interruptible, and that for a lock is not. An unknown state counts as blocked.
    fn is_blocked(&self) -> bool {
        let read_state = |thread_id| Some(Stat::from_file(find_task_path(thread_id, "stat")?).ok()?.state);
        self.thread_id.get().is_some_and(|thread_id| read_state(*thread_id).is_none_or(|state| state == 'D'))
            && !self.has_locked.initialized()
    }
}

#[derive(Default)]
struct Tables {
    /// No `rename` that held the directory's lock at this time is between its lookups.
    release_times: FxHashMap<InodeId, Instant>,
    running_probes: FxHashMap<InodeId, Arc<Probe>>,
    /// The directories of the last uninspected lookups, newest first.
    recent_directory_ids: VecDeque<InodeId>,
}

#[derive(Default)]
pub struct LockProbes(Mutex<Tables>);

impl LockProbes {
    /// Call it during the last request for which its caller holds the lock of `directory_id`.
    pub fn record_locked_request(&self, directory_id: InodeId) {
        self.0.lock().release_times.insert(directory_id, Instant::now());
    }

    pub fn record_use(&self, directory_id: InodeId) {
        let directory_ids = &mut self.0.lock().recent_directory_ids;
        directory_ids.retain(|other_id| *other_id != directory_id);
        directory_ids.push_front(directory_id);
        directory_ids.truncate(MAX_RECENT_DIRECTORY_COUNT);
    }

    pub fn forget_directory(&self, directory_id: InodeId) {
        self.0.lock().release_times.remove(&directory_id);
    }

    pub(super) fn may_be_running(&self, source: &Lookup, target_parent_id: InodeId) -> bool {
        let times = &self.0.lock().release_times;
        [source.entry.0, target_parent_id]
            .iter()
            .all(|id| times.get(id).is_none_or(|time| *time <= source.request_time))
    }
}

impl MountState {
    /// Returns those of `sources` that can belong to a running `rename` into `parent_id`, or `None` if no probe works.
    pub(super) async fn filter_running_sources(
        self: &Arc<Self>,
        mut sources: Vec<Lookup>,
        parent_id: InodeId,
    ) -> Option<Vec<Lookup>> {
        let may_be_running = |source: &Lookup| self.entry_lookups.lock_probes.may_be_running(source, parent_id);
        for source in &sources {
            for directory_id in [parent_id, source.entry.0] {
                while may_be_running(source) && self.try_lock_directory(directory_id).await? {}
            }
        }
        sources.retain(may_be_running);
        Some(sources)
    }

    /// Call it before a refusal. A `rename` holds a second directory, in which its repetition must not be refused.
    pub(super) async fn probe_recent_directories(self: &Arc<Self>) {
        let directory_ids = self.entry_lookups.lock_probes.0.lock().recent_directory_ids.clone();
        join_all(directory_ids.into_iter().map(|directory_id| self.try_lock_directory(directory_id))).await;
    }

    /// Returns true once a probe has had the lock, false while it is blocked, and `None` if it cannot open the directory.
    async fn try_lock_directory(self: &Arc<Self>, directory_id: InodeId) -> Option<bool> {
        let probe = self.find_or_start_probe(directory_id);
        loop {
            match tokio::time::timeout(BLOCKED_CHECK_INTERVAL, probe.has_locked.wait()).await {
                Ok(has_locked) => return has_locked.then_some(true),
                Err(_) if probe.is_blocked() => return Some(false),
                Err(_) => {}
            }
        }
    }

    /// A blocked probe stays in the lock's queue, ahead of the kernel's repetition of a refused call.
    fn find_or_start_probe(self: &Arc<Self>, directory_id: InodeId) -> Arc<Probe> {
        let start_probe = || {
            let probe = Arc::<Probe>::default();
            let (state, shared_probe) = (self.clone(), probe.clone());
            start_kernel_call(move || state.run_probe(directory_id, &shared_probe));
            probe
        };
        self.entry_lookups.lock_probes.0.lock().running_probes.entry(directory_id).or_insert_with(start_probe).clone()
    }

    fn run_probe(&self, directory_id: InodeId, probe: &Probe) {
        let (start_time, alias_path) = (Instant::now(), self.inode_aliases.get_path(UNUSED_INODE_ID));
        let has_locked =
            self.open_kernel_inode(directory_id).zip(alias_path.file_name()).is_some_and(|(directory, name)| {
                probe.thread_id.get_or_init(get_procfs_thread_id);
                lookup_name(&directory, name.as_encoded_bytes()) == Err(rustix::io::Errno::NOENT)
            });
        let mut tables = self.entry_lookups.lock_probes.0.lock();
        tables.running_probes.remove(&directory_id);
        if has_locked {
            let release_time = tables.release_times.entry(directory_id).or_insert(start_time);
            *release_time = start_time.max(*release_time);
        }
        probe.has_locked.set(has_locked).expect("only the probe's thread sets the result");
    }
}

//! Rules out that an uninspected `rename` is between its two lookups.
//!
//! The kernel holds the locks of both directories exclusively from before the source's lookup until after the request. If
//! anything else has had either lock since a lookup, that lookup belongs to no running `rename`.

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use epochfs_client::metadata::InodeId;
use parking_lot::Mutex;
use procfs::FromRead;
use procfs::process::Stat;
use rustc_hash::FxHashMap;
use tokio::sync::SetOnce;

use super::uninspected::Lookup;
use crate::kernel_calls::start_kernel_call;
use crate::kernel_size::BLOCKED_CHECK_INTERVAL;
use crate::mount_state::MountState;
use crate::path_descriptors::lookup_name;
use crate::thread_paths::{find_task_path, get_procfs_thread_id};

/// No file has this ID, so the mount answers the lookup of its alias at once with `ENOENT`.
const UNUSED_INODE_ID: InodeId = InodeId(0);

/// The mount's own lookup of a missing name, which takes its directory's lock shared.
#[derive(Default)]
struct Probe {
    thread_id: OnceLock<u32>,
    /// False if the directory cannot be opened, which needs root.
    has_locked: SetOnce<bool>,
}

impl Probe {
    /// The wait for a FUSE reply is interruptible, and that for a lock is not.
    fn is_blocked(&self) -> bool {
        let read_state = || Some(Stat::from_file(find_task_path(*self.thread_id.get()?, "stat")?).ok()?.state);
        read_state() == Some('D') && !self.has_locked.initialized()
    }
}

#[derive(Default)]
struct Tables {
    /// No `rename` that held the directory's lock at this time is between its lookups.
    release_times: FxHashMap<InodeId, Instant>,
    running_probes: FxHashMap<InodeId, Arc<Probe>>,
}

#[derive(Default)]
pub struct LockProbes(Mutex<Tables>);

impl LockProbes {
    /// Call it during the last request for which its caller holds the lock of `directory_id`.
    pub fn record_locked_request(&self, directory_id: InodeId) {
        self.0.lock().release_times.insert(directory_id, Instant::now());
    }

    pub fn forget_directory(&self, directory_id: InodeId) {
        self.0.lock().release_times.remove(&directory_id);
    }

    fn may_be_running(&self, source: &Lookup, target_parent_id: InodeId) -> bool {
        let times = &self.0.lock().release_times;
        [source.entry.0, target_parent_id].iter().all(|id| times.get(id).is_none_or(|time| *time <= source.time))
    }
}

impl MountState {
    /// Returns those of `sources` that can belong to a running `rename` into `parent_id`, or `None` if no probe works.
    pub(super) async fn filter_running_sources(
        self: &Arc<Self>,
        mut sources: Vec<Lookup>,
        parent_id: InodeId,
    ) -> Option<Vec<Lookup>> {
        let mut is_blocked = false;
        loop {
            sources.retain(|source| self.entry_lookups.lock_probes.may_be_running(source, parent_id));
            if sources.is_empty() || is_blocked {
                return Some(sources);
            }
            let probe = self.find_or_start_probe(parent_id);
            match tokio::time::timeout(BLOCKED_CHECK_INTERVAL, probe.has_locked.wait()).await {
                Ok(true) => {}
                Ok(false) => return None,
                Err(_) => is_blocked = probe.is_blocked(),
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

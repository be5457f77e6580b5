//! The data directories of a running store, and their conditions.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use epochfs_runtime::{Disk, UnavailableDisk, run_blocking};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, watch};

use crate::busy_clock::BusyClock;
use crate::directories::stall::{DiskActivity, OperationKind, PendingOperation};

/// Limit on the directories that a store has ever had, because an index is never reused.
pub(crate) const MAX_DIRECTORY_COUNT: usize = 256;
/// Limit on the blocking reads of one directory. Each takes a thread, and writes and syncs need threads too.
const MAX_CONCURRENT_READS: usize = 64;

/// The stage of a directory's life. It is part of the store's format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DirectoryState {
    /// It takes new payloads.
    Active,
    /// Its payloads are moving to the others.
    Draining,
    /// It is empty and closed.
    Drained,
    /// A write has failed or hung, or it is missing. Its payloads are copied if they are readable, and otherwise repaired.
    Failed,
    /// Like `Failed` or `Drained`, but an operator has replaced it or given it up.
    Retired,
}

impl DirectoryState {
    pub(crate) fn is_writable(self) -> bool {
        matches!(self, Self::Active | Self::Draining)
    }
}

/// Opens the directories that are not passed to [`crate::Store::open`]. Its methods may block.
pub trait DiskOpener: Send + Sync + std::fmt::Debug {
    /// Opens and locks the directory `name`.
    fn open_disk(&self, name: &str, may_create: bool) -> std::io::Result<Arc<dyn Disk>>;
    /// Returns the [`Disk::get_name`] of the directory that an operator calls `name`.
    fn resolve_name(&self, name: &str) -> String {
        name.to_owned()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Condition {
    pub state: DirectoryState,
    /// The cause of its failure.
    pub error: Option<String>,
    /// Whether reads fail at once, because an operation has not completed.
    pub is_hung: bool,
}

pub(crate) struct Directory {
    pub index: usize,
    pub name: String,
    pub file_system_id: Option<u64>,
    disk: Mutex<Arc<dyn Disk>>,
    pub condition: watch::Sender<Condition>,
    /// False until the roster has it. A record that names an unknown directory would make the journal invalid.
    pub is_registered: AtomicBool,
    pub activity: DiskActivity,
    pub busy_clock: BusyClock,
    /// One permit per blocking read.
    pub read_permits: Arc<Semaphore>,
    /// Sum of the live bytes of its segments.
    pub live_bytes: AtomicU64,
    /// Number of probes that it has passed.
    pub probe_count: AtomicU64,
    /// The cause for which its probes keep failing, while the store cannot continue without it.
    pub probe_error: Mutex<Option<String>>,
}

impl Directory {
    pub fn new(index: usize, disk: Arc<dyn Disk>, state: DirectoryState, error: Option<String>) -> Self {
        Self {
            index,
            name: disk.get_name(),
            file_system_id: disk.get_file_system_id(),
            disk: Mutex::new(disk),
            condition: watch::Sender::new(Condition { state, error, is_hung: false }),
            is_registered: AtomicBool::new(true),
            activity: DiskActivity::default(),
            busy_clock: BusyClock::default(),
            read_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_READS)),
            live_bytes: AtomicU64::new(0),
            probe_count: AtomicU64::new(0),
            probe_error: Mutex::new(None),
        }
    }

    pub fn get_disk(&self) -> Arc<dyn Disk> {
        self.disk.lock().clone()
    }

    /// Returns the disk, and makes all later operations fail.
    pub fn take_disk(&self) -> Arc<dyn Disk> {
        let disk = UnavailableDisk { name: self.name.clone(), reason: "the directory is closed".to_owned() };
        std::mem::replace(&mut self.disk.lock(), Arc::new(disk))
    }

    pub fn set_disk(&self, disk: Arc<dyn Disk>) {
        *self.disk.lock() = disk;
    }

    pub fn get_state(&self) -> DirectoryState {
        self.condition.borrow().state
    }

    pub fn is_writable(&self) -> bool {
        self.get_state().is_writable()
    }

    /// Returns whether it takes new payloads.
    pub fn is_active(&self) -> bool {
        self.get_state() == DirectoryState::Active && self.is_registered.load(Ordering::Acquire)
    }

    pub fn is_hung(&self) -> bool {
        self.condition.borrow().is_hung
    }

    pub fn get_live_bytes(&self) -> u64 {
        self.live_bytes.load(Ordering::Relaxed)
    }

    pub fn shares_file_system(&self, other: &Self) -> bool {
        self.index == other.index || self.file_system_id.is_some_and(|id| other.file_system_id == Some(id))
    }

    pub async fn wait_for_condition(&self, predicate: impl FnMut(&Condition) -> bool) {
        self.condition.subscribe().wait_for(predicate).await.expect("self owns the sender");
    }

    /// Runs `operation` on a thread that may block, or with `is_inline` on this one. It is pending until that returns.
    pub async fn run_operation<T: Send + 'static>(
        &self,
        kind: OperationKind,
        is_inline: bool,
        operation: impl FnOnce(&Arc<dyn Disk>, &PendingOperation) -> T + Send + 'static,
    ) -> T {
        let (disk, pending_operation) = (self.get_disk(), self.activity.start_operation(kind));
        let busy_guard =
            matches!(kind, OperationKind::Write | OperationKind::Sync).then(|| self.busy_clock.start_operation());
        if let Some(delay) = disk.get_simulated_delay() {
            tokio::time::sleep(delay).await;
        }
        if is_inline {
            tokio::task::coop::consume_budget().await;
            return operation(&disk, &pending_operation);
        }
        run_blocking(move || {
            let _busy_guard = busy_guard;
            operation(&disk, &pending_operation)
        })
        .await
    }
}

/// The directories by index. It can grow while others read it.
pub(crate) struct DirectoryTable(Box<[OnceLock<Arc<Directory>>]>);

impl DirectoryTable {
    pub fn new(directories: impl IntoIterator<Item = Directory>) -> Self {
        let table = Self((0..MAX_DIRECTORY_COUNT).map(|_| OnceLock::new()).collect());
        directories.into_iter().for_each(|directory| _ = table.push(directory));
        table
    }

    /// `directory` must have the next index. Calls must not overlap.
    pub fn push(&self, directory: Directory) -> &Arc<Directory> {
        assert_eq!(directory.index, self.len(), "indexes are consecutive");
        self.0[directory.index].get_or_init(|| Arc::new(directory))
    }

    pub fn len(&self) -> usize {
        self.iter().count()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<Directory>> + Clone {
        self.0.iter().map_while(OnceLock::get)
    }

    pub fn iter_writable(&self) -> impl Iterator<Item = &Arc<Directory>> + Clone {
        self.iter().filter(|directory| directory.is_writable())
    }

    /// Returns the number of active directories on the file system of `directory`, and at least 1.
    pub fn count_shares(&self, directory: &Directory) -> u64 {
        self.iter().filter(|other| other.shares_file_system(directory) && other.is_active()).count().max(1) as u64
    }
}

impl std::ops::Index<usize> for DirectoryTable {
    type Output = Arc<Directory>;

    fn index(&self, index: usize) -> &Arc<Directory> {
        self.0[index].get().expect("the index is below the length")
    }
}

//! Takes a directory out of service when one of its writes fails or hangs.
//!
//! Invariant: no commit is reported as synced while one of its payloads is only in memory or in a failed write.

use std::convert::Infallible;
use std::io::IoSlice;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_runtime::{Disk, record_coverage};
use tokio::time::sleep;

use crate::StoreError;
use crate::directories::directory::{Directory, DirectoryState};
use crate::directories::stall::{OperationKind, PendingOperation, StallDetector};
use crate::error::{FilePath, list_files};
use crate::format::label::LABEL_NAME;
use crate::log::tail::{Log, LogState, Stream};

pub(crate) const PROBE_NAME: &str = "probe";
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A directory is probed this many times within the hang timeout.
const PROBES_PER_TIMEOUT: u32 = 4;
/// Number of probes that another directory must pass during a hang. The first can have started before it.
const MIN_PROBE_COUNT: u64 = 2;

impl Log {
    /// Runs `operation`, which changes `directory`. Returns `None` if that has failed before or meanwhile.
    ///
    /// It returns an error if the file system is full, or if the store cannot continue without the directory.
    pub async fn run_write<T: Send + 'static>(
        &self,
        directory: &Directory,
        kind: OperationKind,
        operation: impl FnOnce(&Arc<dyn Disk>) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<Option<T>, StoreError> {
        self.run_sized_write(directory, (kind, u64::MAX), |disk, _| operation(disk)).await
    }

    /// Like [`Self::run_write`], for about `length` bytes.
    ///
    /// A short operation on tmpfs runs on the calling thread, because it takes less time than waking another one.
    pub async fn run_sized_write<T: Send + 'static>(
        &self,
        directory: &Directory,
        (kind, length): (OperationKind, u64),
        operation: impl FnOnce(&Arc<dyn Disk>, &PendingOperation) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<Option<T>, StoreError> {
        if !directory.is_writable() {
            return Ok(None);
        }
        let result = tokio::select! {
            biased;
            result = directory.run_operation(kind, self.geometry.is_inline(length), operation) => result,
            () = directory.wait_for_condition(|condition| !condition.state.is_writable()) => return Ok(None),
        };
        match result {
            Err(error) if error.is_directory_failure() && self.fail_directory(directory, error.describe_cause()) => {
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Returns false if the store cannot continue without `directory`, or an earlier release may still open it.
    pub fn fail_directory(&self, directory: &Directory, error: String) -> bool {
        let state = &mut *self.state.lock();
        if !directory.is_writable() {
            return true;
        }
        let has_other_directory =
            self.files.directories.iter().any(|other| other.index != directory.index && other.is_active());
        let has_only_index = state.layout.mirror_indexes == [directory.index]
            || state.layout.overflow_indexes.contains(&directory.index);
        if !state.has_roster || !has_other_directory || has_only_index {
            return false;
        }
        record_coverage("store_directory_failed");
        tracing::error!(directory = directory.name, error, "a disk has failed; the server continues on the others");
        directory.condition.send_modify(|condition| condition.error = Some(error));
        state.layout.mirror_indexes.retain(|index| *index != directory.index);
        state.failure_count += 1;
        self.set_directory_state(state, directory, DirectoryState::Failed);
        true
    }

    pub fn set_directory_state(&self, state: &mut LogState, directory: &Directory, new_state: DirectoryState) {
        directory.condition.send_modify(|condition| condition.state = new_state);
        if !new_state.is_writable() {
            for segments in &mut state.dirty_segments {
                segments.retain(|id, _| usize::from(id.directory_index) != directory.index);
            }
            self.get_sync_signal(Stream::Records).notify_one();
        }
        self.record_change(state);
    }

    /// Applies a change of the directories or of the layout.
    pub fn record_change(&self, state: &mut LogState) {
        state.allocator.update_directories(&state.layout.mirror_indexes);
        state.dirty_segments.resize_with(self.files.directories.len() + 1, Default::default);
        state.directory_statistics.resize_with(self.files.directories.len(), Default::default);
        self.changes.send_modify(|count| *count += 1);
        self.space_signal.notify_one();
    }

    /// Waits until the store has format version 4, and at least `directory_count` directories.
    async fn wait_for_roster(&self, directory_count: usize) {
        let mut changes = self.changes.subscribe();
        while !(self.state.lock().has_roster && self.files.directories.len() >= directory_count) {
            changes.changed().await.expect("self owns the sender");
        }
    }
}

/// Fails unless `disk` has its label, and accepts a write. It also finds the failure of an idle directory.
pub(crate) fn probe_disk(disk: &dyn Disk) -> Result<(), StoreError> {
    if !list_files(disk)?.iter().any(|name| name == LABEL_NAME) {
        return Err(FilePath(disk, LABEL_NAME).report_damage("the file is missing"));
    }
    let path = FilePath(disk, PROBE_NAME);
    let write = || {
        let file = path.check_io("open", disk.open_file(PROBE_NAME))?;
        if file.write_at(0, &mut [IoSlice::new(&[0])]).is_err() {
            // A partial write of a torn sector fails if that is unreadable.
            path.check_io("truncate", file.set_length(0))?;
            path.check_io("write", file.write_at(0, &mut [IoSlice::new(&[0])]))?;
        }
        path.check_io("sync", file.sync_data())
    };
    write().or_else(|error: StoreError| if error.is_out_of_space() { Ok(()) } else { Err(error) })
}

pub(crate) async fn probe_directory(log: Arc<Log>, directory: Arc<Directory>) -> Result<Infallible, StoreError> {
    log.wait_for_roster(1).await;
    let mut has_failed = false;
    while directory.is_writable() {
        sleep(log.geometry.hang_timeout / PROBES_PER_TIMEOUT).await;
        // A directory that the store needs fails it only with a write that a commit needs. Two errors are a stall.
        let result = log.run_write(&directory, OperationKind::Probe, |disk| probe_disk(&**disk)).await;
        directory.probe_count.fetch_add(u64::from(matches!(result, Ok(Some(())))), Ordering::Relaxed);
        let has_failed_before = std::mem::replace(&mut has_failed, result.is_err());
        *directory.probe_error.lock() = result.err().filter(|_| has_failed_before).map(|error| error.describe_cause());
    }
    std::future::pending().await
}

/// Fails each directory that hangs while half of the others work, and ends the waits for it.
pub(crate) async fn detect_hangs(log: Arc<Log>) -> Result<Infallible, StoreError> {
    log.wait_for_roster(2).await;
    let (mut detector, directories) = (StallDetector::new(log.clone()), &log.files.directories);
    // For each directory, the probe counts of all directories at the start of its stall.
    let mut initial_counts = Vec::<Vec<u64>>::new();
    loop {
        sleep(POLL_INTERVAL).await;
        let counts = Vec::from_iter(directories.iter().map(|item| item.probe_count.load(Ordering::Relaxed)));
        let stalls = detector.poll_directories();
        initial_counts.resize_with(stalls.len(), Vec::new);
        for ((directory, stall), initial_counts) in directories.iter().zip(stalls).zip(&mut initial_counts) {
            let Some(stall) = stall.filter(|stall| !stall.duration.is_zero()) else {
                initial_counts.clone_from(&counts);
                if directory.is_hung() && directory.activity.is_idle() {
                    directory.condition.send_modify(|condition| condition.is_hung = false);
                }
                continue;
            };
            let others = directories.iter_writable().filter(|other| other.index != directory.index);
            let is_working = |other: &&Arc<Directory>| {
                let counts = initial_counts.get(other.index).zip(counts.get(other.index));
                counts.is_some_and(|(initial_count, count)| *count >= initial_count + MIN_PROBE_COUNT)
            };
            if stall.duration >= log.geometry.hang_timeout
                && !directory.is_hung()
                && 2 * others.clone().filter(is_working).count() >= others.count()
                && log.fail_directory(directory, stall.cause)
            {
                record_coverage("store_directory_hung");
                directory.condition.send_modify(|condition| condition.is_hung = true);
            }
        }
    }
}

/// Saves the changes of the roster that no commit waits for.
pub(crate) async fn save_roster_changes(log: Arc<Log>) -> Result<Infallible, StoreError> {
    let mut changes = log.changes.subscribe();
    loop {
        crate::log::pipeline::retry_while_full(&log, || log.save_roster()).await?;
        changes.changed().await.expect("the log owns the sender");
    }
}

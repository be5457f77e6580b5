//! Finds a directory whose operations have stopped completing.
//!
//! Operations only count themselves, so they need no lock and no clock. A [`StallDetector`] polls the counters.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::Instant;

use crate::log::Log;

/// Longest step of the detector's clock, so that a pause of the process does not count as a stall.
const MAX_CLOCK_STEP: Duration = Duration::from_millis(500);

/// Each kind has its own counters, because the others can go on completing while it hangs.
#[derive(Clone, Copy)]
pub(crate) enum OperationKind {
    Read,
    Write,
    Sync,
    JournalWrite,
}

/// By [`OperationKind`].
const OPERATION_NAMES: [&str; 4] = ["a read", "a write", "a sync", "a journal write"];

#[derive(Default)]
struct Counters {
    pending_count: AtomicU64,
    completed_count: AtomicU64,
}

/// The counters of each directory and kind of operation.
pub(crate) struct DiskActivity(Vec<Arc<Counters>>);

impl DiskActivity {
    pub fn new(directory_count: usize) -> Self {
        Self((0..directory_count * OPERATION_NAMES.len()).map(|_| Arc::default()).collect())
    }

    pub fn start_operation(&self, directory_index: usize, kind: OperationKind) -> PendingOperation {
        let counters = self.0[directory_index * OPERATION_NAMES.len() + kind as usize].clone();
        counters.pending_count.fetch_add(1, Ordering::Relaxed);
        PendingOperation(counters)
    }
}

/// An operation on a directory. Dropping it completes the operation.
pub(crate) struct PendingOperation(Arc<Counters>);

impl PendingOperation {
    /// Records that one of the operation's system calls has completed.
    pub fn record_progress(&self) {
        self.0.completed_count.fetch_add(1, Ordering::Relaxed);
    }
}

impl Drop for PendingOperation {
    fn drop(&mut self) {
        self.record_progress();
        self.0.pending_count.fetch_sub(1, Ordering::Relaxed);
    }
}

/// A period in which the store has work that it cannot complete.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stall {
    /// Counts from the first poll that saw the work.
    pub duration: Duration,
    /// Names the operation and the directory.
    pub cause: String,
}

/// The state of [`StallDetector::poll_stall`].
pub struct StallDetector {
    log: Arc<Log>,
    poll_time: Instant,
    /// For each entry of [`DiskActivity`] with a pending operation, its `completed_count` and the age of that value.
    observations: Vec<Option<(u64, Duration)>>,
    /// Time for which a refused commit has not fitted.
    refusal_duration: Option<Duration>,
}

impl StallDetector {
    pub(crate) fn new(log: Arc<Log>) -> Self {
        let observations = vec![None; log.files.activity.0.len()];
        Self { log, poll_time: Instant::now(), observations, refusal_duration: None }
    }

    /// Returns the longest stall that has lasted since the previous call. Call it several times per second.
    pub fn poll_stall(&mut self) -> Option<Stall> {
        let step = std::mem::replace(&mut self.poll_time, Instant::now()).elapsed().min(MAX_CLOCK_STEP);
        for (observation, counters) in self.observations.iter_mut().zip(&self.log.files.activity.0) {
            let completed_count = counters.completed_count.load(Ordering::Relaxed);
            let unchanged = observation.filter(|(previous_count, _)| *previous_count == completed_count);
            *observation = (counters.pending_count.load(Ordering::Relaxed) > 0)
                .then(|| (completed_count, unchanged.map_or(Duration::ZERO, |(_, duration)| duration + step)));
        }
        let (is_reserve_exhausted, is_file_system_full) = {
            let allocator = &mut self.log.state.lock().allocator;
            (allocator.is_reserve_exhausted(), allocator.stalled_write_count > 0)
        };
        self.refusal_duration =
            is_reserve_exhausted.then(|| self.refusal_duration.map_or(Duration::ZERO, |duration| duration + step));

        let disks = &self.log.files.disks;
        let operations =
            self.observations.iter().enumerate().filter_map(|(index, entry)| Some((entry.as_ref()?.1, Some(index))));
        let stalls = operations.chain(self.refusal_duration.map(|duration| (duration, None)));
        let (duration, index) = stalls.max().filter(|(duration, _)| !duration.is_zero())?;
        let cause = match index.map(|index| (&disks[index / OPERATION_NAMES.len()], index % OPERATION_NAMES.len())) {
            Some((disk, _)) if is_file_system_full => format!("the file system of {} is full", disk.get_name()),
            Some((disk, kind)) => format!("{} in {} does not complete", OPERATION_NAMES[kind], disk.get_name()),
            None => {
                let names: Vec<_> = disks.iter().map(|disk| disk.get_name()).collect();
                format!("no space is left in {}, not even the reserve", names.join(", "))
            }
        };
        Some(Stall { duration, cause })
    }
}

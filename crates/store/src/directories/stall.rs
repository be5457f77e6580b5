//! Finds a directory whose operations have stopped completing.
//!
//! Operations only count themselves, so they need no lock and no clock. A [`StallDetector`] polls the counters.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::Instant;

use crate::log::tail::Log;

/// Longest step of the detector's clock, so that a pause of the process does not count as a stall.
const MAX_CLOCK_STEP: Duration = Duration::from_millis(500);

/// A probe that hangs for this multiple of the hang timeout, without failing its directory, is a stall.
const PROBE_TIMEOUT_FACTOR: u32 = 2;

/// Each kind has its own counters, because the others can go on completing while it hangs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum OperationKind {
    Read,
    Write,
    Sync,
    JournalWrite,
    /// A short operation in the background. It can fail its directory, but is a stall of the store only after a long time.
    Probe,
    /// It can take any time.
    Snapshot,
}

/// The kinds that can stall, in their order.
const OPERATION_NAMES: [&str; 5] = ["a read", "a write", "a sync", "a journal write", "an operation"];

#[derive(Default)]
struct Counters {
    pending_count: AtomicU64,
    completed_count: AtomicU64,
}

/// The counters of one directory, by [`OperationKind`].
#[derive(Default)]
pub(crate) struct DiskActivity([Arc<Counters>; OPERATION_NAMES.len() + 1]);

impl DiskActivity {
    pub fn start_operation(&self, kind: OperationKind) -> PendingOperation {
        let counters = self.0[kind as usize].clone();
        counters.pending_count.fetch_add(1, Ordering::Relaxed);
        PendingOperation(counters)
    }

    pub fn is_idle(&self) -> bool {
        self.0.iter().all(|counters| counters.pending_count.load(Ordering::Relaxed) == 0)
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

/// The `completed_count` of a kind with a pending operation, and the age of that value.
type Observation = Option<(u64, Duration)>;

/// The state of [`StallDetector::poll_stall`].
pub struct StallDetector {
    log: Arc<Log>,
    poll_time: Instant,
    /// By directory and [`OperationKind`].
    observations: Vec<[Observation; OPERATION_NAMES.len()]>,
    /// Time for which a refused commit has not fitted.
    refusal_duration: Option<Duration>,
    /// Time for which a write has waited for space in its file system.
    shortage_duration: Option<Duration>,
    /// Time for which the probes of a directory that the store needs have failed.
    probe_failure_duration: Option<Duration>,
}

impl StallDetector {
    pub(crate) fn new(log: Arc<Log>) -> Self {
        Self {
            log,
            poll_time: Instant::now(),
            observations: Vec::new(),
            refusal_duration: None,
            shortage_duration: None,
            probe_failure_duration: None,
        }
    }

    /// Returns the time since the previous call.
    fn observe_directories(&mut self) -> Duration {
        let step = std::mem::replace(&mut self.poll_time, Instant::now()).elapsed().min(MAX_CLOCK_STEP);
        self.observations.resize_with(self.log.files.directories.len(), Default::default);
        for (observations, directory) in self.observations.iter_mut().zip(self.log.files.directories.iter()) {
            for (observation, counters) in observations.iter_mut().zip(&directory.activity.0) {
                let completed_count = counters.completed_count.load(Ordering::Relaxed);
                let unchanged = observation.filter(|(previous_count, _)| *previous_count == completed_count);
                *observation = (counters.pending_count.load(Ordering::Relaxed) > 0)
                    .then(|| (completed_count, unchanged.map_or(Duration::ZERO, |(_, duration)| duration + step)));
            }
        }
        step
    }

    /// Returns the longest stall of the directory `index` among the first `kind_count` kinds.
    fn find_stall(&self, index: usize, kind_count: usize) -> Option<Stall> {
        let kinds = self.observations[index].iter().zip(OPERATION_NAMES).take(kind_count);
        let (duration, kind) = kinds.filter_map(|(observation, kind)| Some((observation.as_ref()?.1, kind))).max()?;
        Some(Stall {
            duration,
            cause: format!("{kind} in {} does not complete", self.log.files.directories[index].name),
        })
    }

    /// Returns the longest stall of each directory.
    pub(crate) fn poll_directories(&mut self) -> Vec<Option<Stall>> {
        self.observe_directories();
        (0..self.observations.len()).map(|index| self.find_stall(index, OPERATION_NAMES.len())).collect()
    }

    /// Returns the longest stall that has lasted since the previous call. Call it several times per second.
    pub fn poll_stall(&mut self) -> Option<Stall> {
        let (step, directories) = (self.observe_directories(), &self.log.files.directories);
        let (is_reserve_exhausted, full_index) = {
            let allocator = &mut self.log.state.lock().allocator;
            (
                allocator.is_reserve_exhausted(),
                (allocator.stalled_write_count > 0).then(|| allocator.find_fullest_directory()),
            )
        };
        let advance = |duration: Option<Duration>| duration.map_or(Duration::ZERO, |duration| duration + step);
        self.refusal_duration = is_reserve_exhausted.then(|| advance(self.refusal_duration));
        self.shortage_duration = full_index.map(|_| advance(self.shortage_duration));

        let refusal = self.refusal_duration.map(|duration| {
            let names = Vec::from_iter(directories.iter_writable().map(|directory| directory.name.as_str()));
            Stall { duration, cause: format!("no space is left in {}, not even the reserve", names.join(", ")) }
        });
        let shortage = self.shortage_duration.zip(full_index).map(|(duration, index)| Stall {
            duration,
            cause: format!("the file system of {} is full", directories[index].name),
        });
        // An idle store has no other operation that would show the failure of its last directory.
        let probe_error = directories.iter_writable().find_map(|directory| directory.probe_error.lock().clone());
        self.probe_failure_duration = probe_error.as_ref().map(|_| advance(self.probe_failure_duration));
        let probe_failure =
            self.probe_failure_duration.zip(probe_error).map(|(duration, cause)| Stall { duration, cause });
        let max_probe_duration = PROBE_TIMEOUT_FACTOR * self.log.geometry.hang_timeout;
        let observed_directories = directories.iter_writable().filter(|item| item.index < self.observations.len());
        let hung_probes = observed_directories.filter_map(|directory| {
            self.find_stall(directory.index, OPERATION_NAMES.len()).filter(|stall| stall.duration >= max_probe_duration)
        });
        // Only reads wait for a failed directory, and none for a hung one.
        let operations = directories.iter().take(self.observations.len()).filter_map(|directory| {
            let kind_count = if directory.is_writable() { OperationKind::Probe as usize } else { 1 };
            self.find_stall(directory.index, kind_count).filter(|_| !directory.is_hung())
        });
        let stalls = refusal.into_iter().chain(operations).chain(shortage).chain(probe_failure).chain(hung_probes);
        stalls.max_by_key(|stall| stall.duration).filter(|stall| !stall.duration.is_zero())
    }
}

//! The state machine of a session's removal leases and deferred removals. It has no clock and no I/O.
//!
//! Invariant: the service has the lease of each queued removal's directory recorded for this session.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use epochfs_protocol::metadata::{InodeId, MAX_REMOVAL_BATCH_COUNT, Removal};

/// A lease is returned after this time without a removal. Removals with shorter gaps form a series.
const IDLE_TIMEOUT: Duration = Duration::from_millis(100);
/// A lease costs two commits, so the first removals of a series go without one.
const MIN_SERIES_LENGTH: u64 = 3;
/// The same for a directory with subdirectories, all of whose paths would wait if this client failed.
const MIN_PARENT_SERIES_LENGTH: u64 = 32;
/// With this many queued removals, the next one waits for their commit.
const MAX_QUEUE_LENGTH: usize = 4 * MAX_REMOVAL_BATCH_COUNT;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LeaseState {
    Requested,
    Held {
        last_use_time: Duration,
    },
    /// The lease is recalled or idle. A recall can overtake the grant.
    Returning,
}

#[derive(Default)]
pub(crate) struct RemovalQueue {
    leases: BTreeMap<InodeId, LeaseState>,
    uncommitted: VecDeque<Removal>,
    committed_count: u64,
    series_length: u64,
    last_removal_time: Duration,
}

impl RemovalQueue {
    /// Records the start of any `unlink`.
    pub fn begin_removal(&mut self, now: Duration) {
        let is_continued = now < std::mem::replace(&mut self.last_removal_time, now) + IDLE_TIMEOUT;
        self.series_length = if is_continued { self.series_length + 1 } else { 1 };
    }

    /// Records the end of an `unlink` that was not deferred. A slow commit does not end the series.
    pub fn finish_removal(&mut self, now: Duration) {
        self.last_removal_time = now;
    }

    /// Returns whether the series is worth the lease of a directory.
    pub fn is_lease_worthwhile(&self, has_subdirectories: bool) -> bool {
        self.series_length >= if has_subdirectories { MIN_PARENT_SERIES_LENGTH } else { MIN_SERIES_LENGTH }
    }

    /// Returns whether the caller must request the lease.
    pub fn begin_acquisition(&mut self, directory_id: InodeId) -> bool {
        !self.leases.contains_key(&directory_id) && self.leases.insert(directory_id, LeaseState::Requested).is_none()
    }

    pub fn record_grant(&mut self, directory_id: InodeId, now: Duration) {
        if let Some(state @ LeaseState::Requested) = self.leases.get_mut(&directory_id) {
            *state = LeaseState::Held { last_use_time: now };
        }
    }

    pub fn record_recall(&mut self, directory_id: InodeId) {
        self.leases.entry(directory_id).and_modify(|state| *state = LeaseState::Returning);
    }

    /// Returns whether the lease must be returned. It then permits no further removal.
    pub fn begin_return_if_due(&mut self, directory_id: InodeId, now: Duration) -> bool {
        let state = self.leases.get(&directory_id);
        let is_in_use =
            matches!(state, Some(LeaseState::Held { last_use_time }) if now < *last_use_time + IDLE_TIMEOUT);
        if !is_in_use {
            self.record_recall(directory_id);
        }
        !is_in_use
    }

    /// Call it when the service has refused the lease or has taken it back.
    pub fn remove_lease(&mut self, directory_id: InodeId) {
        self.leases.remove(&directory_id);
    }

    /// Queues `removal`, unless its lease is not held or the queue is full.
    pub fn try_push(&mut self, removal: Removal, now: Duration) -> bool {
        match self.leases.get_mut(&removal.entry.parent_id) {
            Some(LeaseState::Held { last_use_time }) if self.uncommitted.len() < MAX_QUEUE_LENGTH => {
                (*last_use_time, self.last_removal_time) = (now, now);
                self.uncommitted.push_back(removal);
                true
            }
            _ => false,
        }
    }

    /// Returns the number of removals that were ever queued, unless all are committed.
    pub fn get_uncommitted_end(&self) -> Option<u64> {
        (!self.uncommitted.is_empty()).then(|| self.committed_count + self.uncommitted.len() as u64)
    }

    /// Returns the oldest removals, unless the first `end_index` are committed.
    pub fn build_batch(&self, end_index: u64) -> Option<Vec<Removal>> {
        let batch = self.uncommitted.iter().take(MAX_REMOVAL_BATCH_COUNT);
        (self.committed_count < end_index).then(|| batch.cloned().collect())
    }

    pub fn record_commit(&mut self, removal_count: usize) {
        self.uncommitted.drain(..removal_count);
        self.committed_count += removal_count as u64;
    }

    pub fn list_uncommitted_directories(&self) -> BTreeSet<InodeId> {
        self.uncommitted.iter().map(|removal| removal.entry.parent_id).collect()
    }
}

#[cfg(test)]
mod tests {
    use epochfs_protocol::metadata::{EntryName, Timestamp};

    use super::*;

    const DIRECTORY: InodeId = InodeId(10);
    const NOW: Duration = Duration::from_secs(100);

    fn build_removal(index: usize) -> Removal {
        Removal { entry: EntryName { parent_id: DIRECTORY, name: index.to_string().into() }, time: Timestamp(0) }
    }

    fn acquire_lease() -> RemovalQueue {
        let mut queue = RemovalQueue::default();
        assert!(queue.begin_acquisition(DIRECTORY) && !queue.begin_acquisition(DIRECTORY));
        assert!(!queue.try_push(build_removal(0), NOW));
        queue.record_grant(DIRECTORY, NOW);
        queue
    }

    #[test]
    fn lease_whose_recall_overtakes_its_grant_is_returned_unused() {
        let mut queue = RemovalQueue::default();
        queue.begin_acquisition(DIRECTORY);
        queue.record_recall(DIRECTORY);
        queue.record_grant(DIRECTORY, NOW);
        assert!(!queue.try_push(build_removal(0), NOW) && queue.begin_return_if_due(DIRECTORY, NOW));
    }

    #[test]
    fn idle_lease_permits_no_removal_once_its_return_has_begun() {
        let mut queue = acquire_lease();
        assert!(!queue.begin_return_if_due(DIRECTORY, NOW) && queue.begin_return_if_due(DIRECTORY, NOW + IDLE_TIMEOUT));
        assert!(!queue.try_push(build_removal(0), NOW + IDLE_TIMEOUT));
    }

    #[test]
    fn series_continues_during_slow_commits_and_ends_when_idle() {
        let (mut queue, mut now) = (RemovalQueue::default(), NOW);
        for _ in 0..MIN_SERIES_LENGTH {
            queue.begin_removal(now);
            now += 2 * IDLE_TIMEOUT;
            queue.finish_removal(now);
        }
        assert!(queue.is_lease_worthwhile(false) && !queue.is_lease_worthwhile(true));
        queue.begin_removal(now + IDLE_TIMEOUT);
        assert!(!queue.is_lease_worthwhile(false));
    }

    #[test]
    fn queue_is_bounded_and_commits_in_order() {
        let (mut queue, mut committed) = (acquire_lease(), Vec::new());
        assert_eq!((0..).find(|index| !queue.try_push(build_removal(*index), NOW)), Some(MAX_QUEUE_LENGTH));
        let end_index = queue.get_uncommitted_end().unwrap();
        while let Some(batch) = queue.build_batch(end_index) {
            queue.record_commit(batch.len());
            committed.extend(batch);
        }
        assert_eq!(committed, Vec::from_iter((0..MAX_QUEUE_LENGTH).map(build_removal)));
    }
}

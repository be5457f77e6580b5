//! Joins each group's replica to its extents in the store, under one lock, and lets tasks wait for its changes.

use std::ops::{Deref, DerefMut};
use std::pin::pin;

use epochfs_protocol::peer::Record;
use epochfs_replication::{Phase, Replica, SizeObservations, Update};
use epochfs_store::{GroupGuard, GroupMetadata, LogPosition, Operation, Store, StoreError, StoredExtent};
use epochfs_types::{DataId, Extent, ExtentKind, GroupIndex, Version, VersionRange, split_into_blocks};
use futures::future::select;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::coded::ScanRequests;
use crate::failure_log::FailureLog;

/// Number of signals that the records of all groups share while they wait for their predecessors.
const SEQUENCE_SIGNAL_COUNT: usize = 4096;

/// A replica as the store's per-group metadata.
#[derive(Default, Serialize, Deserialize)]
pub struct StoredReplica(pub(crate) Replica);

impl GroupMetadata for StoredReplica {
    type Update = Update;

    fn apply_update(&mut self, update: &Update) {
        self.0.apply_update(update);
    }

    fn remove_data(&mut self, sorted_data_ids: &[DataId]) {
        self.0.remove_files(sorted_data_ids);
    }
}

#[derive(Default)]
struct Signals {
    phase_changed: Notify,
    /// Signals a new phase, a new last record, or a new replicated version.
    progress_made: Notify,
}

/// The group table of one server.
pub struct Groups {
    pub store: Store<StoredReplica>,
    /// For the failures of `store`.
    pub failure_log: FailureLog,
    pub scan_requests: ScanRequests,
    size_observations: Vec<Mutex<SizeObservations>>,
    signals: Vec<Signals>,
    /// See [`Groups::get_sequence_signal`].
    sequence_signals: Vec<Notify>,
}

/// A locked group. It dereferences to the replica.
pub struct LockedGroup<'a> {
    pub extents: GroupGuard<'a, StoredReplica>,
    signals: &'a Signals,
    groups: &'a Groups,
    group: GroupIndex,
}

impl Groups {
    pub fn new(store: Store<StoredReplica>, group_count: u32) -> Self {
        let signals = (0..group_count).map(|_| Signals::default()).collect();
        let sequence_signals = (0..SEQUENCE_SIGNAL_COUNT).map(|_| Notify::new()).collect();
        Self {
            store,
            failure_log: FailureLog::default(),
            scan_requests: ScanRequests::default(),
            size_observations: (0..group_count).map(|_| Mutex::default()).collect(),
            signals,
            sequence_signals,
        }
    }

    pub fn get_group_count(&self) -> u32 {
        self.signals.len() as u32
    }

    /// Returns whether `group`, which may come from a request, can be locked.
    pub fn contains(&self, group: GroupIndex) -> bool {
        group.0 < self.get_group_count()
    }

    pub fn lock(&self, group: GroupIndex) -> LockedGroup<'_> {
        LockedGroup {
            extents: self.store.lock_group(group),
            signals: &self.signals[group.to_usize()],
            groups: self,
            group,
        }
    }

    /// Locks `group` if it is still in `phase`.
    pub fn lock_in_phase(&self, group: GroupIndex, phase: Phase) -> Option<LockedGroup<'_>> {
        Some(self.lock(group)).filter(|locked| locked.get_phase() == phase)
    }

    /// Calls `check` after each advance of `group` until it returns a value.
    pub async fn wait_for_progress<T>(&self, group: GroupIndex, check: impl FnMut(LockedGroup) -> Option<T>) -> T {
        self.wait_until(group, || self.signals[group.to_usize()].progress_made.notified(), check).await
    }

    /// Calls `check` after a new phase of `group`, and after the record before `sequence`, until it returns a value.
    ///
    /// With [`Self::wait_for_progress`], each record of a burst would wake all later ones, which takes quadratic time.
    pub async fn wait_for_predecessor<T>(
        &self,
        group: GroupIndex,
        sequence: u64,
        check: impl FnMut(LockedGroup) -> Option<T>,
    ) -> T {
        let subscribe = || {
            let phase_changed = self.signals[group.to_usize()].phase_changed.notified();
            let predecessor_appended = self.get_sequence_signal(group, sequence).notified();
            async {
                select(pin!(phase_changed), pin!(predecessor_appended)).await;
            }
        };
        self.wait_until(group, subscribe, check).await
    }

    /// Returns the signal that `group` has appended the record before `sequence`. Other records share it.
    fn get_sequence_signal(&self, group: GroupIndex, sequence: u64) -> &Notify {
        &self.sequence_signals[(sequence as usize).wrapping_add(group.to_usize()) % SEQUENCE_SIGNAL_COUNT]
    }

    /// Waits until `group` is no longer in `phase`.
    pub async fn wait_for_phase_end(&self, group: GroupIndex, phase: Phase) {
        let signal = &self.signals[group.to_usize()].phase_changed;
        self.wait_until(group, || signal.notified(), |locked| (locked.get_phase() != phase).then_some(())).await;
    }

    /// Runs `operation`, and abandons it with `None` when `group` leaves `phase`.
    pub async fn run_in_phase<T>(
        &self,
        group: GroupIndex,
        phase: Phase,
        operation: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            biased;
            result = operation => Some(result),
            () = self.wait_for_phase_end(group, phase) => None,
        }
    }

    async fn wait_until<T, F: Future<Output = ()>>(
        &self,
        group: GroupIndex,
        subscribe: impl Fn() -> F,
        mut check: impl FnMut(LockedGroup) -> Option<T>,
    ) -> T {
        loop {
            // Created before the check, so that it sees every later signal.
            let notified = subscribe();
            if let Some(result) = check(self.lock(group)) {
                return result;
            }
            notified.await;
        }
    }
}

impl LockedGroup<'_> {
    pub fn lock_size_observations(&self) -> MutexGuard<'_, SizeObservations> {
        self.groups.size_observations[self.group.to_usize()].lock()
    }

    /// On the primary, refuses the appends below `size` whose size queries precede this call.
    pub fn record_observed_size(&self, data_id: DataId, size: u64) {
        if let Some(configuration) = self.get_primary_configuration() {
            self.lock_size_observations().record_size(configuration.epoch, data_id, size);
        }
    }

    /// Logs `update` atomically with `operations` and with the store operations that it implies, and applies it.
    pub fn commit_update(&mut self, update: Update, mut operations: Vec<Operation>) -> Result<LogPosition, StoreError> {
        match update {
            Update::Append(Record { extent, .. }) => {
                if extent.kind == ExtentKind::Coded && self.extents.get_coded_extent_count() == 0 {
                    self.groups.scan_requests.request_scans([self.group]);
                }
                self.signal_progress();
                self.groups.get_sequence_signal(self.group, extent.version.get_successor().sequence).notify_waiters();
            }
            Update::Cover(_) | Update::StageExtents(_) | Update::StageTail { .. } => {}
            Update::AdvanceDurable(version) => operations.push(Operation::SetDurableVersion(version)),
            Update::DiscardStaged => operations.push(Operation::DiscardStaged),
            Update::Install { base_version, kept_version, .. } => operations.extend([
                Operation::DiscardAbove(kept_version),
                Operation::SetDurableVersion(base_version),
                Operation::InstallStaged,
            ]),
            Update::Leave(last_version) => operations.extend([
                Operation::DiscardAbove(last_version),
                Operation::SetDurableVersion(self.get_durable_version().min(last_version)),
            ]),
        }
        self.extents.commit(operations, Some(update)).inspect_err(|error| {
            self.groups.failure_log.log_failure("store a record", format_args!("group {}: {error}", self.group));
        })
    }

    /// Returns whether the store has an extent above the durable version.
    pub fn has_tail_extents(&self) -> bool {
        !self.list_tail_extents(1).is_empty()
    }

    /// Returns the lowest extents above the durable version.
    pub fn list_tail_extents(&self, limit: usize) -> Vec<StoredExtent> {
        self.extents.list_extents(VersionRange { after: self.get_durable_version(), until: Version::MAX }, None, limit)
    }

    /// Returns the stored extents that have the version of `extent` and overlap it. Its sequence number is not 0.
    pub fn list_parts(&self, extent: &Extent) -> Vec<StoredExtent> {
        let after = Version { sequence: extent.version.sequence - 1, ..extent.version };
        let file_range = (extent.data_id, extent.get_range());
        self.extents.list_extents(VersionRange { after, until: extent.version }, Some(file_range), usize::MAX)
    }

    /// Returns the blocks of `extent`, except those that durable extents supersede, which any copy may have reclaimed.
    pub fn list_live_blocks(&self, extent: &Extent) -> Vec<Extent> {
        split_into_blocks(extent.get_range())
            .map(|block| Extent { offset: block.start, length: block.end - block.start, ..*extent })
            .filter(|block| !self.list_parts(block).is_empty())
            .collect()
    }

    /// Wakes the tasks in [`Groups::wait_for_progress`]. They run after this lock is released.
    pub fn signal_progress(&self) {
        self.signals.progress_made.notify_waiters();
    }

    /// Wakes all tasks that wait for this group.
    pub fn signal_phase_change(&self) {
        self.signals.phase_changed.notify_waiters();
        self.signal_progress();
    }
}

impl Deref for LockedGroup<'_> {
    type Target = Replica;

    fn deref(&self) -> &Replica {
        &self.extents.get_metadata().0
    }
}

impl DerefMut for LockedGroup<'_> {
    fn deref_mut(&mut self) -> &mut Replica {
        &mut self.extents.get_metadata_mut().0
    }
}

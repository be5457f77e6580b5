//! Frees the data of deleted files, and the deduplication state of finished requests.

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::reclamation::{AnnounceServer, DeletedData, FindDeletedData, GetDeletions};
use epochfs_runtime::record_coverage;
use epochfs_store::NewExtent;
use epochfs_transport::ServiceClient;
use epochfs_types::DataId;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashSet;
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::node::{CALL_TIMEOUT, Node};
use crate::read::end_offset::EndOffsets;

/// Time between two checks of the files that are new on this server. They find data that a delayed write or copy has restored.
const RECONCILIATION_INTERVAL: Duration = Duration::from_secs(600);
/// A batch of deletions costs a sync and a visit of every group, so continuing deletions are collected for up to this time.
const MAX_BATCH_DELAY: Duration = Duration::from_secs(1);
/// Deletions do not continue if a request has waited this long for one.
const MAX_SERIES_GAP: Duration = Duration::from_millis(100);
/// After a batch of this length, the next one is requested at once.
const FULL_BATCH_ID_COUNT: usize = 16_384;
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(2);
const PRUNING_INTERVAL: Duration = Duration::from_secs(5);
const MAX_RECENT_DELETIONS: usize = 1 << 20;
const MAX_QUERIED_DATA_IDS: usize = 65_536;

/// The files that this server has deleted most recently. Copies from a server that has not done so yet are dropped.
#[derive(Default)]
struct RecentDeletions {
    /// The [`crate::map::follower::View::restore_count`] of the namespace that has deleted them.
    restore_count: u64,
    data_ids: FxHashSet<DataId>,
    insertion_order: VecDeque<DataId>,
}

impl RecentDeletions {
    fn contains(&self, data_id: DataId) -> bool {
        self.data_ids.contains(&data_id)
    }

    fn insert_all(&mut self, data_ids: &[DataId]) {
        self.insertion_order.extend(data_ids.iter().filter(|data_id| self.data_ids.insert(**data_id)));
        for data_id in self.insertion_order.drain(..self.insertion_order.len().saturating_sub(MAX_RECENT_DELETIONS)) {
            self.data_ids.remove(&data_id);
        }
    }
}

/// The stored files that need no check, because they were live at one and the log has not reported them since.
#[derive(Default)]
struct CheckedFiles {
    sorted_ids: Vec<DataId>,
    /// Whether the log has reported each of them.
    deletion_flags: Vec<bool>,
}

impl CheckedFiles {
    fn new(mut data_ids: Vec<DataId>) -> Self {
        data_ids.sort();
        Self { deletion_flags: vec![false; data_ids.len()], sorted_ids: data_ids }
    }

    fn contains(&self, data_id: DataId) -> bool {
        self.sorted_ids.binary_search(&data_id).is_ok_and(|index| !self.deletion_flags[index])
    }

    fn remove_files(&mut self, data_ids: &[DataId]) {
        for index in data_ids.iter().filter_map(|data_id| self.sorted_ids.binary_search(data_id).ok()) {
            self.deletion_flags[index] = true;
        }
    }
}

/// Follows the metadata service's deletion log.
pub struct Deleter {
    node: Arc<Node>,
    end_offsets: Arc<EndOffsets>,
    metadata_service: ServiceClient,
    recent_deletions: Mutex<RecentDeletions>,
}

impl Deleter {
    pub fn new(node: &Arc<Node>, end_offsets: &Arc<EndOffsets>, metadata_service: ServiceClient) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            end_offsets: end_offsets.clone(),
            metadata_service,
            recent_deletions: Default::default(),
        })
    }

    fn get_restore_count(&self) -> u64 {
        self.node.follower.get_view().restore_count
    }

    /// Forgets the deletions before the last restore, whose namespace can use their data IDs again.
    fn lock_recent_deletions(&self) -> MutexGuard<'_, RecentDeletions> {
        let restore_count = self.get_restore_count();
        let mut recent_deletions = self.recent_deletions.lock();
        if recent_deletions.restore_count < restore_count {
            *recent_deletions = RecentDeletions { restore_count, ..RecentDeletions::default() };
        }
        recent_deletions
    }

    pub fn is_recently_deleted(&self, data_id: DataId) -> bool {
        self.lock_recent_deletions().contains(data_id)
    }

    /// Removes the extents of recently deleted files. Call it under the lock of the group that stores the rest.
    pub fn remove_deleted_extents(&self, mut extents: Vec<NewExtent>) -> Vec<NewExtent> {
        let recent_deletions = self.lock_recent_deletions();
        extents.retain(|new| !recent_deletions.contains(new.extent.data_id));
        extents
    }

    pub async fn run_deletion(self: Arc<Self>) -> Result<Infallible, Error> {
        tokio::select! {
            result = self.follow_deletion_log() => result,
            never = self.prune_sessions() => match never {},
            never = self.announce_server() => match never {},
        }
    }

    /// The leader reports a server whose announcements stop, because that server frees no deleted data.
    async fn announce_server(&self) -> Infallible {
        let server_id = self.node.identity.server_id;
        loop {
            let address = self.node.follower.get_view().servers.get(&server_id).map(|server| server.address.clone());
            if let Some(address) = address {
                let _ = self.metadata_service.call_leader(&AnnounceServer { server_id, address }, CALL_TIMEOUT).await;
            }
            sleep(ANNOUNCEMENT_INTERVAL).await;
        }
    }

    async fn follow_deletion_log(&self) -> Result<Infallible, Error> {
        let (mut reconciliation_time, mut checked_files) = (Instant::now(), CheckedFiles::default());
        let mut series_start_time = None::<Instant>;
        loop {
            let cursor = self.node.record.lock().await.deletion_cursor;
            // A new store first needs its position in the log, so that no deletion falls between the check and the log.
            if cursor.is_some() && Instant::now() >= reconciliation_time {
                checked_files = self.reconcile_stored_files(checked_files).await?;
                reconciliation_time = Instant::now() + RECONCILIATION_INTERVAL;
            }
            let (request, restore_count) = (GetDeletions { cursor }, self.get_restore_count());
            let request_time = Instant::now();
            let deletions = self.metadata_service.call_leader(&request, 2 * CALL_TIMEOUT).await?;
            series_start_time.take_if(|_| request_time.elapsed() > MAX_SERIES_GAP);
            if deletions.has_skipped_entries {
                record_coverage("deletion: log entries skipped");
                // A restored namespace can use the data ID of a deleted file again.
                *self.recent_deletions.lock() = RecentDeletions::default();
                (reconciliation_time, checked_files) = (Instant::now(), CheckedFiles::default());
            }
            checked_files.remove_files(&deletions.deleted.data_ids);
            let id_count = deletions.deleted.data_ids.len();
            if self.delete_files(deletions.deleted, restore_count).await? && cursor != Some(deletions.next_cursor) {
                let mut record = self.node.record.lock().await;
                record.deletion_cursor = Some(deletions.next_cursor);
                record.save(&self.node.groups.store).await?;
            }
            if (1..FULL_BATCH_ID_COUNT).contains(&id_count) {
                // The delay starts at 0 and then doubles, so the space of a few files is free at once.
                sleep(series_start_time.get_or_insert_with(Instant::now).elapsed().min(MAX_BATCH_DELAY)).await;
            }
        }
    }

    /// Asks the metadata service about each stored file that is not in `checked_files`, and returns their successor.
    async fn reconcile_stored_files(&self, checked_files: CheckedFiles) -> Result<CheckedFiles, Error> {
        let mut data_ids = BTreeSet::from_iter(self.node.groups.store.list_data_ids());
        for group in self.node.follower.list_groups(|sets| &sets.local) {
            data_ids.extend(self.node.groups.lock(group).list_files());
        }
        let (mut live_ids, new_ids): (Vec<_>, Vec<_>) =
            data_ids.into_iter().partition(|id| checked_files.contains(*id));
        live_ids.extend(self.check_files(&new_ids).await?);
        Ok(CheckedFiles::new(live_ids))
    }

    /// Deletes those of `data_ids` that the metadata service has deleted.
    pub async fn reconcile_files(&self, data_ids: BTreeSet<DataId>) -> Result<(), Error> {
        self.check_files(&Vec::from_iter(data_ids)).await.map(drop)
    }

    /// Like [`Self::reconcile_files`], and returns the others whose deletion the log will report.
    async fn check_files(&self, data_ids: &[DataId]) -> Result<Vec<DataId>, Error> {
        let mut logged_ids = Vec::new();
        for data_ids in data_ids.chunks(MAX_QUERIED_DATA_IDS) {
            let request = FindDeletedData { data_ids: data_ids.to_vec() };
            let other_ids = loop {
                let restore_count = self.get_restore_count();
                let deleted = self.metadata_service.call_leader(&request, 2 * CALL_TIMEOUT).await?;
                let unlogged_ids = deleted.unlogged_ids.as_deref().unwrap_or(data_ids);
                let other_ids = FxHashSet::from_iter(deleted.data_ids.iter().chain(unlogged_ids).copied());
                if self.delete_files(deleted, restore_count).await? {
                    break other_ids;
                }
            };
            logged_ids.extend(data_ids.iter().filter(|data_id| !other_ids.contains(data_id)));
        }
        Ok(logged_ids)
    }

    /// Returns `false` without a change if a restore has followed the request, which was sent at `restore_count`.
    async fn delete_files(
        &self,
        DeletedData { data_ids, minimum_epoch, .. }: DeletedData,
        restore_count: u64,
    ) -> Result<bool, Error> {
        if !data_ids.is_empty() {
            self.node.follower.wait_for_view(|view| view.epoch >= minimum_epoch).await;
            match self.lock_recent_deletions() {
                mut recent_deletions if recent_deletions.restore_count == restore_count => {
                    recent_deletions.insert_all(&data_ids)
                }
                _ => return Ok(false),
            }
            self.end_offsets.shared_files.remove_files(&data_ids);
            self.node.groups.store.delete_data(data_ids).await?;
        }
        Ok(true)
    }

    /// Removes the deduplication entries that idle groups still hold, and the state of ended sessions.
    async fn prune_sessions(&self) -> Infallible {
        loop {
            sleep(PRUNING_INTERVAL).await;
            let view = self.node.follower.get_view().clone();
            for group in self.node.follower.list_groups(|sets| &sets.local) {
                self.node.groups.lock(group).prune_requests(|session_id, request_id| {
                    view.has_session_ended(session_id)
                        || self.node.sessions.update_session(session_id, |session| session.is_finished(request_id))
                });
            }
            self.node.sessions.remove_sessions(|session_id| view.has_session_ended(session_id));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_needs_a_check_again_once_the_log_has_reported_it() {
        let mut files = CheckedFiles::new(vec![DataId(9), DataId(3), DataId(5)]);
        files.remove_files(&[DataId(4), DataId(5)]);
        assert_eq!([3, 4, 5, 9].map(|id| files.contains(DataId(id))), [true, false, false, true]);
    }
}

//! The requests and tasks around [`DirectoryCache`] and [`RemovalQueue`].

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::Method;
use epochfs_protocol::metadata::{
    ConfirmRecalls, EntryName, FileType, GetAttributes, InodeId, LeasedResponse, MAX_PAGE_ENTRY_COUNT,
    MetadataResponse, Notification, Operation, ReadDirectory, Removal, User, WithLeases,
};
use epochfs_runtime::{Safeguard, get_boot_time, is_safeguard_enabled, record_coverage, spawn};
use epochfs_types::FeatureVersion;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::retention_leases::RetentionLeases;
use super::{Session, run_to_completion};
use crate::Error;
use crate::directory_cache::DirectoryCache;
use crate::removal_queue::RemovalQueue;
use crate::small_file_cache::SmallFileCache;

/// Interval at which the holder of a removal lease commits its removals, and checks whether to return it.
const COMMIT_INTERVAL: Duration = Duration::from_millis(10);

/// Lock order: `commit_mutex`, `cache`, `removals`.
#[derive(Default)]
pub(crate) struct DirectoryLeases {
    pub cache: Mutex<DirectoryCache>,
    pub removals: Mutex<RemovalQueue>,
    pub(super) retention_leases: Mutex<RetentionLeases>,
    pub(super) small_files: Mutex<SmallFileCache>,
    /// Keeps the batches of removals in order.
    commit_mutex: tokio::sync::Mutex<()>,
    /// A session prefetches one directory at a time.
    prefetch_mutex: tokio::sync::Mutex<()>,
}

impl Session {
    /// Returns the result of `read`, which gets the current time, if the session is valid.
    pub fn read_directory_cache<T>(&self, read: impl FnOnce(&DirectoryCache, Duration) -> Option<T>) -> Option<T> {
        let value = read(&self.directories.cache.lock(), get_boot_time());
        value.filter(|_| self.is_valid())
    }

    /// Sends `query`, and caches what the service leases with its reply.
    pub async fn query_with_leases<T, M>(self: &Arc<Self>, query: M) -> Result<T, Error>
    where
        M: Method<Response = MetadataResponse<T>>,
        WithLeases<M>: Method<Response = LeasedResponse<T>>,
    {
        if *self.feature_version.lock() < FeatureVersion::V2 {
            return self.call_metadata(&query).await;
        }
        let start = self.directories.cache.lock().begin_query(get_boot_time());
        // A file that is open without a handle delays the confirmation of recalls.
        let may_confirm = self.directories.retention_leases.lock().is_empty();
        let cursor = if may_confirm { start.cursor } else { Default::default() };
        let (result, grant) = self.call_metadata(&WithLeases { session_id: self.id, cursor, query }).await?;
        let mut cache = self.directories.cache.lock();
        for directory in grant.directories.iter().filter(|_| M::ID != ReadDirectory::ID) {
            if cache.record_misses(directory) {
                self.start_prefetch(directory.attributes.inode_id);
            }
        }
        cache.apply_grant(start, grant);
        Ok(result?)
    }

    pub(super) async fn renew_directory_leases(self: &Arc<Self>, inode_id: InodeId) -> Result<(), Error> {
        self.query_with_leases(GetAttributes { session_id: Some(self.id), inode_id }).await.map(drop)
    }

    /// Reads a directory into the cache, for as long as the session has its lease.
    fn start_prefetch(self: &Arc<Self>, inode_id: InodeId) {
        let session = self.clone();
        spawn(async move {
            let Ok(_prefetch_guard) = session.directories.prefetch_mutex.try_lock() else { return };
            let mut next_cookie = Some(0);
            while let Some(after_cookie) = next_cookie {
                let query = ReadDirectory { inode_id, after_cookie, max_entry_count: MAX_PAGE_ENTRY_COUNT };
                let Ok(page) = session.query_with_leases(query).await else { return };
                let should_continue = !page.is_last && session.directories.cache.lock().contains_directory(inode_id);
                next_cookie = page.entries.last().map(|entry| entry.cookie).filter(|_| should_continue);
            }
        });
    }

    /// Applies the recalls of read leases among `notifications` in their order, and confirms them together.
    pub(super) fn apply_directory_recalls(self: &Arc<Self>, notifications: &[Notification]) {
        let mut confirmation = None;
        for notification in notifications {
            if let Notification::RecallDirectory { inode_id, cursor } = *notification {
                let mut cache = self.directories.cache.lock();
                cache.apply_recalls(cursor, &[inode_id]);
                confirmation = Some(ConfirmRecalls { session_id: self.id, cursor: cache.get_cursor() });
            }
        }
        if let Some(request) = confirmation {
            let session = self.clone();
            // After a failure, the leases expire.
            spawn(async move {
                if is_safeguard_enabled(Safeguard::DeferredOpenRecall) {
                    session.wait_for_deferred_opens().await;
                }
                session.send_request(&request).await
            });
        }
    }

    /// Requests the removal lease of a directory, unless the session has it. A task returns it when it is due.
    pub async fn acquire_removal_lease(self: &Arc<Self>, directory_id: InodeId) {
        if !self.directories.removals.lock().begin_acquisition(directory_id) {
            return;
        }
        let (session, (reply_sender, reply_receiver)) = (self.clone(), oneshot::channel::<()>());
        spawn(async move {
            if session.send_mutation(Operation::AcquireRemovalLease(directory_id)).await.is_ok() {
                session.directories.removals.lock().record_grant(directory_id, get_boot_time());
                drop(reply_sender);
                while session.hold_removal_lease(directory_id).await.is_err() && session.check_active().is_ok() {}
            }
            session.directories.removals.lock().remove_lease(directory_id);
        });
        // The sender signals by being dropped.
        let _ = reply_receiver.await;
    }

    async fn hold_removal_lease(&self, directory_id: InodeId) -> Result<(), Error> {
        loop {
            tokio::time::sleep(COMMIT_INTERVAL).await;
            let is_due = self.directories.removals.lock().begin_return_if_due(directory_id, get_boot_time());
            self.commit_removals().await?;
            if is_due {
                return self.send_mutation(Operation::ReturnRemovalLease(directory_id)).await.map(drop);
            }
        }
    }

    /// Removes `entry` without a request, if the leases show that the service will accept that.
    pub fn try_defer_removal(&self, entry: &EntryName, user: Option<&User>) -> bool {
        let (service_time, mut cache) = (self.estimate_service_time(), self.directories.cache.lock());
        let now = get_boot_time();
        let (Some(directory), Some(Some(file))) =
            (cache.find_attributes(entry.parent_id, now), cache.find_entry(entry.parent_id, &entry.name, now))
        else {
            return false;
        };
        let time = service_time.max(directory.change_time.get_next());
        let is_deferred = file.file_type != FileType::Directory
            && user.is_none_or(|user| user.may_remove(directory.get_permissions(), file.user_id))
            && self.is_valid()
            && self.directories.removals.lock().try_push(Removal { entry: entry.clone(), time }, now);
        if is_deferred {
            cache.apply_deferred_removal(entry, time);
        }
        is_deferred
    }

    /// Returns the directories that have uncommitted removals. After the end of the session, the result is final.
    pub fn list_unsaved_directories(&self) -> BTreeSet<InodeId> {
        // A removal checks the session and enters the queue under this lock.
        let _cache_guard = self.directories.cache.lock();
        self.directories.removals.lock().list_uncommitted_directories()
    }

    /// Call it before a request, so that the service applies that after the removals that have returned.
    pub(super) async fn order_after_removals(&self) -> Result<(), Error> {
        if is_safeguard_enabled(Safeguard::RemovalOrder) { self.commit_removals().await } else { Ok(()) }
    }

    /// Returns when the removals that were deferred before the call are committed.
    pub async fn commit_removals(&self) -> Result<(), Error> {
        let Some(end_index) = self.directories.removals.lock().get_uncommitted_end() else { return Ok(()) };
        let session = self.this.upgrade().ok_or(Error::SessionEnded)?;
        // Every request awaits this function, and few need the large future.
        Box::pin(run_to_completion(async move { session.send_removal_batches(end_index).await })).await
    }

    async fn send_removal_batches(&self, end_index: u64) -> Result<(), Error> {
        let _commit_guard = self.directories.commit_mutex.lock().await;
        loop {
            let Some(batch) = self.directories.removals.lock().build_batch(end_index) else { return Ok(()) };
            record_coverage("lease: deferred removals sent");
            let removal_count = batch.len();
            self.send_in_slot(Operation::CommitRemovals(batch), |_, _| {}).await?;
            self.directories.removals.lock().record_commit(removal_count);
        }
    }
}

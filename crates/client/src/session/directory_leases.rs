//! The requests and tasks around [`DirectoryCache`].

use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::Method;
use epochfs_protocol::metadata::{
    ConfirmRecalls, GetAttributes, InodeId, LeasedResponse, MAX_PAGE_ENTRY_COUNT, MetadataError, Notification,
    Operation, ReadDirectory, WithLeases,
};
use epochfs_runtime::{Safeguard, get_boot_time, is_safeguard_enabled, spawn};
use parking_lot::Mutex;
use tokio::sync::{RwLock, RwLockReadGuard};

use super::Session;
use super::retention_leases::RetentionLeases;
use crate::Error;
use crate::directory_cache::DirectoryCache;
use crate::small_file_cache::SmallFileCache;

#[derive(Default)]
pub(crate) struct DirectoryLeases {
    pub cache: Mutex<DirectoryCache>,
    pub(super) retention_leases: Mutex<RetentionLeases>,
    pub(super) small_files: Mutex<SmallFileCache>,
    /// A session prefetches one directory at a time.
    prefetched_id: Mutex<Option<InodeId>>,
    /// Makes that directory's pages and the session's removals in it alternate. A page that overlaps one gets no lease.
    page_lock: RwLock<()>,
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
        M: Clone,
        WithLeases<M>: Method<Response = LeasedResponse<T>>,
    {
        loop {
            match self.attempt_with_leases(query.clone()).await {
                Err(Error::Metadata(MetadataError::Pending)) => {}
                result => return result,
            }
        }
    }

    /// Like [`Self::query_with_leases`], but it returns the leader's `Pending`.
    pub(super) async fn attempt_with_leases<T, M>(self: &Arc<Self>, query: M) -> Result<T, Error>
    where
        WithLeases<M>: Method<Response = LeasedResponse<T>>,
    {
        let start = self.directories.cache.lock().begin_query(get_boot_time());
        // A file that is open without a handle delays the confirmation of recalls.
        let may_confirm = self.directories.retention_leases.lock().is_empty();
        let cursor = if may_confirm { start.cursor } else { Default::default() };
        let request = WithLeases { session_id: self.id, cursor, query };
        let reply = self.run_until_ended(self.resources.attempt_metadata_call(&request)).await?;
        let (result, grant) = self.observe_result(reply)?;
        let mut cache = self.directories.cache.lock();
        for directory in grant.directories.iter().filter(|_| WithLeases::<M>::ID != WithLeases::<ReadDirectory>::ID) {
            if cache.record_misses(directory) {
                self.start_prefetch(directory.attributes.inode_id);
            }
        }
        cache.apply_grant(start, grant);
        Ok(result?)
    }

    pub(super) async fn renew_directory_leases(self: &Arc<Self>, inode_id: InodeId) -> Result<(), Error> {
        self.query_with_leases(GetAttributes { session_id: Some(self.id), inode_id, needs_only_size: false })
            .await
            .map(drop)
    }

    /// Reads a directory into the cache, for as long as the session has its lease.
    fn start_prefetch(self: &Arc<Self>, inode_id: InodeId) {
        match &mut *self.directories.prefetched_id.lock() {
            Some(_) => return,
            prefetched_id => *prefetched_id = Some(inode_id),
        }
        let session = scopeguard::guard(self.clone(), |session| *session.directories.prefetched_id.lock() = None);
        spawn(async move {
            let mut next_cookie = Some(0);
            while let Some(after_cookie) = next_cookie {
                let query = ReadDirectory { inode_id, after_cookie, max_entry_count: MAX_PAGE_ENTRY_COUNT };
                let _page_guard = session.directories.page_lock.write().await;
                let Ok(page) = session.query_with_leases(query).await else { return };
                let should_continue = !page.is_last && session.directories.cache.lock().contains_directory(inode_id);
                next_cookie = page.entries.last().map(|entry| entry.cookie).filter(|_| should_continue);
            }
        });
    }

    /// Waits for the running page of a prefetch that `operation` would void, and delays the next with the result.
    pub(super) async fn wait_for_prefetched_page(&self, operation: &Operation) -> Option<RwLockReadGuard<'_, ()>> {
        let Operation::Unlink(entry, _) = operation else { return None };
        if *self.directories.prefetched_id.lock() != Some(entry.parent_id) {
            return None;
        }
        Some(self.directories.page_lock.read().await)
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
                session.call_metadata(&request).await
            });
        }
    }
}

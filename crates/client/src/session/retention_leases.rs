//! The retention leases of a session, and the reads of the files that it opens under them.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochfs_data_client::Reader;
use epochfs_protocol::metadata::{Attributes, InodeId, MAX_DEFERRED_OPEN_COUNT, Operation};
use epochfs_runtime::{get_boot_time, spawn};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedRwLockReadGuard, RwLock, SetOnce};

use super::Session;
use crate::read_cache::FileVersion;

/// Time after which a lease is returned, or after which a refused one is requested again.
const RETENTION_TIME: Duration = Duration::from_secs(1);
/// The read lease must last this long after an open, so that the file can get its handle before the lease expires.
const MIN_REMAINING_LEASE_TIME: Duration = Duration::from_millis(250);

/// The lease of each directory. It is `None` while it is requested or after a refusal.
pub(super) type RetentionLeases = BTreeMap<InodeId, Option<Arc<RetentionLease>>>;

#[derive(Default)]
pub(super) struct RetentionLease {
    /// Each open file without a handle holds the lock shared. Its value says whether the return has begun.
    lock: Arc<RwLock<bool>>,
    /// The files that were opened under the lease. A purge learns of their use from its return.
    opened_ids: Mutex<BTreeSet<InodeId>>,
    /// Starts the return before [`RETENTION_TIME`] has passed.
    return_request: Notify,
    return_completion: SetOnce<()>,
}

impl RetentionLease {
    /// Returns false, and requests the return, if the lease cannot cover a further file.
    fn record_open(&self, inode_id: InodeId) -> bool {
        let mut opened_ids = self.opened_ids.lock();
        let has_capacity = opened_ids.len() < MAX_DEFERRED_OPEN_COUNT;
        match has_capacity {
            true => _ = opened_ids.insert(inode_id),
            false => self.return_request.notify_one(),
        }
        has_capacity
    }
}

impl Session {
    /// Returns the attributes of a file that may be opened without a handle, for as long as the guard is held.
    pub async fn permit_deferred_open(
        self: &Arc<Self>,
        inode_id: InodeId,
    ) -> Option<(Attributes, OwnedRwLockReadGuard<bool>)> {
        let directory_id = self.directories.cache.lock().record_open(inode_id)?;
        let lease = match self.directories.retention_leases.lock().entry(directory_id) {
            Entry::Occupied(entry) => entry.get().clone()?,
            Entry::Vacant(entry) => {
                entry.insert(None);
                spawn(self.clone().hold_retention_lease(directory_id));
                return None;
            }
        };
        if self.directories.cache.lock().has_expired(get_boot_time() + MIN_REMAINING_LEASE_TIME) {
            self.renew_directory_leases(directory_id).await.ok()?;
        }
        // The guard comes first, so that a recall either prevents the open or waits for it.
        let guard = lease.lock.clone().try_read_owned().ok().filter(|is_returned| !**is_returned)?;
        let attributes = self.read_directory_cache(|cache, now| {
            let attributes = cache.find_attributes(inode_id, now + MIN_REMAINING_LEASE_TIME);
            attributes.filter(|_| cache.find_small_file_parent(inode_id) == Some(directory_id))
        })?;
        lease.record_open(inode_id).then_some((attributes, guard))
    }

    async fn hold_retention_lease(self: Arc<Self>, directory_id: InodeId) {
        let is_granted = self.send_mutation(Operation::AcquireRetentionLease(directory_id)).await.is_ok();
        let lease = is_granted.then(Arc::<RetentionLease>::default);
        self.directories.retention_leases.lock().insert(directory_id, lease.clone());
        if let Some(lease) = lease {
            tokio::time::timeout(RETENTION_TIME, lease.return_request.notified()).await.unwrap_or_default();
            *lease.lock.write().await = true;
            let opened_ids = Vec::from_iter(std::mem::take(&mut *lease.opened_ids.lock()));
            // After a failure, the lease ends with the session.
            let _ = self.send_mutation(Operation::ReturnRetentionLease(directory_id, Some(opened_ids))).await;
            let _ = lease.return_completion.set(());
        } else {
            tokio::time::sleep(RETENTION_TIME).await;
        }
        self.directories.retention_leases.lock().remove(&directory_id);
    }

    /// Returns when each file that is now open without a handle has one, or is closed.
    pub(super) async fn wait_for_deferred_opens(&self) {
        let leases = Vec::from_iter(self.directories.retention_leases.lock().values().flatten().cloned());
        for lease in leases {
            drop(lease.lock.write().await);
        }
    }

    /// Returns the present leases. If one ends with its session instead, each file of its directory counts as used.
    pub(super) async fn return_retention_leases(&self) {
        let leases = Vec::from_iter(self.directories.retention_leases.lock().values().flatten().cloned());
        leases.iter().for_each(|lease| lease.return_request.notify_one());
        join_all(leases.iter().map(|lease| lease.return_completion.wait())).await;
    }

    /// Returns all bytes of a small file, if a read lease covers it throughout the call.
    pub async fn read_leased_file(&self, inode_id: InodeId) -> Option<Bytes> {
        let find_attributes = || {
            self.read_directory_cache(|cache, now| {
                cache.find_small_file_parent(inode_id)?;
                Some((cache.find_attributes(inode_id, now)?, cache.get_minimum_epoch()))
            })
        };
        let (attributes, minimum_epoch) = find_attributes()?;
        let (contents, version) = (attributes.contents?, FileVersion::from(attributes));
        let cached_data = self.directories.small_files.lock().find_data(version);
        if cached_data.is_some() || attributes.size == 0 {
            return Some(cached_data.unwrap_or_default());
        }
        let reader =
            Reader { session_id: Some(self.id), saved_generation: Some(contents.generation), ..Default::default() };
        self.resources.storage.get_routing(minimum_epoch).await;
        let result = self.resources.storage.read(contents.layout, 0..attributes.size, reader).await;
        // The copy releases the larger buffers of the reply.
        let data = Bytes::from(self.observe_result(result).ok()?.chunks.concat());
        (FileVersion::from(find_attributes()?.0) == version).then(|| {
            let capacity_bytes = self.resources.options.read_cache_bytes / 4;
            self.directories.small_files.lock().insert_data(version, data.clone(), capacity_bytes);
            data
        })
    }
}

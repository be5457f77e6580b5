//! Divides a session's slots among the kinds of mutation.
//!
//! The leader can hold a mutation until another client has answered, and that answer can be a mutation too. Each kind
//! has its own slots, so that the requests which end a wait never queue behind those that wait. A request that
//! has waited for long returns the permit of its kind, so that it does not delay the requests for other files.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::metadata::{EXTENDED_SLOT_COUNT, InodeId, Name, Operation, SLOT_COUNT};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

/// Upper limit of the requests in flight for one file, which all wait if a client that uses the file is paused.
const MAX_FILE_REQUEST_COUNT: usize = 16;

/// Time after which a request in flight is assumed to wait for another client.
const PERMIT_EXCHANGE_DELAY: Duration = Duration::from_millis(500);

/// An inode, or a name in a directory.
type FileKey = (InodeId, Option<Name>);

pub(crate) struct SlotPermits {
    opens: Semaphore,
    /// An upgrade or demand precedes all later changes of its lease.
    upgrades: Semaphore,
    /// These requests hold the lease lock, for which the return of a lease waits.
    resizes: Semaphore,
    changes: Semaphore,
    /// The leader never holds these requests for another client.
    releases: Semaphore,
    /// The requests of any kind that have been in flight for [`PERMIT_EXCHANGE_DELAY`].
    waiting_requests: Semaphore,
    files: Mutex<BTreeMap<FileKey, Arc<Semaphore>>>,
}

impl Default for SlotPermits {
    fn default() -> Self {
        let [opens, upgrades, resizes, changes, releases] =
            [8, 1, 1, 4, 2].map(|sixteenths| Semaphore::new(usize::from(SLOT_COUNT) / 16 * sixteenths));
        let waiting_requests = Semaphore::new(usize::from(EXTENDED_SLOT_COUNT - SLOT_COUNT));
        Self { opens, upgrades, resizes, changes, releases, waiting_requests, files: Mutex::default() }
    }
}

/// A request's position in the queue of its file. The last one removes the queue.
pub(crate) struct FilePermit<'a> {
    permits: &'a SlotPermits,
    key: FileKey,
    semaphore: Option<Arc<Semaphore>>,
    permit: Option<OwnedSemaphorePermit>,
}

impl Drop for FilePermit<'_> {
    fn drop(&mut self) {
        // Waking the next request can drop its task, and so its permit, while the runtime shuts down.
        self.permit = None;
        let mut files = self.permits.files.lock();
        self.semaphore = None;
        if files.get(&self.key).is_some_and(|semaphore| Arc::strong_count(semaphore) == 1) {
            files.remove(&self.key);
        }
    }
}

impl SlotPermits {
    /// Waits until `operation` may take a slot.
    pub async fn acquire_permit(&self, operation: &Operation) -> (SemaphorePermit<'_>, Option<FilePermit<'_>>) {
        use Operation::*;
        let (semaphore, key) = match operation {
            Open { inode_id, .. } => (&self.opens, Some((*inode_id, None))),
            OpenEntry { entry, .. } => (&self.opens, Some((entry.parent_id, Some(entry.name.clone())))),
            CreateReserved { .. } => (&self.opens, None),
            UpgradeLease { .. } | DemandLease { .. } => (&self.upgrades, None),
            Resize { .. } | DiscardWrites { .. } => (&self.resizes, None),
            // No entry has the empty name, so these do not queue behind the file's opens.
            SetAttributes { inode_id, .. } => (&self.changes, Some((*inode_id, Some(Name::new())))),
            Commit { .. }
            | Close { .. }
            | ReturnLease { .. }
            | ReleaseLease { .. }
            | SetLock { .. }
            | CancelLock { .. } => (&self.releases, None),
            _ => (&self.changes, None),
        };
        let file_permit = match key {
            Some(key) => Some(self.acquire_file_permit(key, MAX_FILE_REQUEST_COUNT).await),
            None => None,
        };
        (semaphore.acquire().await.expect("the semaphore is never closed"), file_permit)
    }

    /// Replaces `permit` with that of a waiting request after a delay, and never returns.
    pub async fn exchange_permit<'a>(&'a self, permit: &mut SemaphorePermit<'a>) -> Infallible {
        tokio::time::sleep(PERMIT_EXCHANGE_DELAY).await;
        *permit = self.waiting_requests.acquire().await.expect("the semaphore is never closed");
        std::future::pending().await
    }

    /// Waits for the earlier opens of `inode_id` in one access mode, so that they can share the handle of the first.
    pub async fn acquire_open_turn(&self, inode_id: InodeId, is_writable: bool) -> FilePermit<'_> {
        // No entry has a slash in its name.
        self.acquire_file_permit((inode_id, Some(vec![b'/', is_writable.into()])), 1).await
    }

    /// Waits for the earlier change of an entry of `directory_id` that the leader has refused in a batch.
    pub async fn acquire_directory_turn(&self, directory_id: InodeId) -> FilePermit<'_> {
        self.acquire_file_permit((directory_id, Some(vec![b'/'])), 1).await
    }

    async fn acquire_file_permit(&self, key: FileKey, permit_count: usize) -> FilePermit<'_> {
        let create_semaphore = || Arc::new(Semaphore::new(permit_count));
        let semaphore = self.files.lock().entry(key.clone()).or_insert_with(create_semaphore).clone();
        let mut file_permit = FilePermit { permits: self, key, semaphore: Some(semaphore.clone()), permit: None };
        file_permit.permit = Some(semaphore.acquire_owned().await.expect("the semaphore is never closed"));
        file_permit
    }
}

#[cfg(test)]
mod tests {
    use epochfs_protocol::metadata::{Access, EntryName};
    use epochfs_types::RequestId;
    use futures::FutureExt;

    use super::*;

    fn build_open(inode_index: u64) -> Operation {
        Operation::Open { inode_id: InodeId(inode_index), access: Access::Write }
    }

    #[test]
    fn waiting_opens_of_one_file_leave_slots_for_other_files() {
        let permits = SlotPermits::default();
        let held_permits =
            Vec::from_iter((0..SLOT_COUNT).filter_map(|_| permits.acquire_permit(&build_open(2)).now_or_never()));
        assert!(permits.acquire_permit(&build_open(3)).now_or_never().is_some());
        drop(held_permits);
        assert!(permits.files.lock().is_empty());
    }

    #[test]
    fn waiting_requests_leave_slots_for_the_return_of_a_lease() {
        let (permits, handle_id) = (SlotPermits::default(), RequestId(1));
        let operations = (0..u64::from(SLOT_COUNT)).map(InodeId).flat_map(|inode_id| {
            [
                build_open(inode_id.0),
                Operation::UpgradeLease { inode_id, handle_id },
                Operation::Resize { inode_id, size: 0, is_grow_only: false, commit: None },
                Operation::Unlink(EntryName { parent_id: inode_id, name: "name".into() }, None),
            ]
        });
        let _held_permits =
            Vec::from_iter(operations.filter_map(|operation| permits.acquire_permit(&operation).now_or_never()));
        let operation = Operation::ReturnLease { inode_id: InodeId(2), handle_id, commit: None };
        assert!(permits.acquire_permit(&operation).now_or_never().is_some());
    }
}

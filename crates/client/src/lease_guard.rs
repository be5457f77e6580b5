//! The guard that keeps a file's lease from moving.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use epochfs_data_client::RangeLock;
use epochfs_protocol::metadata::Lease;
use futures::future::select_all;
use tokio::sync::{oneshot, watch};

use crate::inode::WritablePages;
use crate::session::Session;
use crate::watch::Watch;

/// A lock that a [`LeaseGuard`] holds in addition to its lease.
pub(crate) enum GuardedLock {
    Range(RangeLock),
    /// The append lock is released when the sender is dropped.
    Append {
        _release: oneshot::Sender<()>,
    },
}

/// Keeps a file's lease and claims until all clones are dropped. No timeout ends it, except that of the session.
///
/// Meanwhile, every call that the lease allows runs without waiting for another client's lease. The holder must drop it
/// soon after [`Self::wait_for_recall`] has returned, and without a call that needs another lease.
#[derive(Clone)]
pub struct LeaseGuard {
    lease: Lease,
    session: Arc<Session>,
    /// Its value says whether the guard is recalled. The recall ends when all receivers are dropped.
    recall: watch::Receiver<bool>,
    lock: Option<Arc<GuardedLock>>,
    _token: Arc<()>,
    pub(crate) watch: Option<Arc<Watch>>,
    pub(crate) writable_pages: Option<Arc<WritablePages>>,
}

impl LeaseGuard {
    pub(crate) fn new(lease: Lease, session: Arc<Session>, recall: watch::Receiver<bool>) -> Self {
        Self {
            lease,
            _token: session.resources.guard_token.clone(),
            session,
            recall,
            lock: None,
            watch: None,
            writable_pages: None,
        }
    }

    pub(crate) fn add_lock(self, lock: GuardedLock) -> Self {
        Self { lock: Some(Arc::new(lock)), ..self }
    }

    pub(crate) fn add_watch(self, watch: Watch) -> Self {
        Self { watch: Some(Arc::new(watch)), ..self }
    }

    /// Returns whether other clients can change the file. See [`crate::File::demand_lease_or_watch`].
    pub fn is_watch(&self) -> bool {
        self.watch.is_some()
    }

    /// Records that the writable pages of `range` were filled with `chunks`, for [`crate::File::write_pages`].
    ///
    /// Until the guard is dropped, they count as data for `st_blocks`, `SEEK_DATA` and `SEEK_HOLE`.
    pub fn record_pages(&self, range: Range<u64>, chunks: &[Bytes]) {
        self.writable_pages.iter().for_each(|pages| pages.add_range(range.clone()));
        self.watch.iter().for_each(|watch| watch.record_pages(range.clone(), chunks));
    }

    fn list_recalls(&self) -> impl Iterator<Item = &watch::Receiver<bool>> {
        std::iter::once(&self.recall).chain(self.watch.as_ref().map(|watch| &watch.recall))
    }

    /// Returns the lease.
    pub fn get_lease(&self) -> Lease {
        self.lease
    }

    /// Returns false if the session or the guard's range lock may have expired.
    pub fn is_valid(&self) -> bool {
        self.session.is_valid() && !matches!(self.lock.as_deref(), Some(GuardedLock::Range(lock)) if !lock.is_valid())
    }

    /// Returns false if the guard includes a lock, for which other clients wait without a recall.
    pub fn reports_recalls(&self) -> bool {
        self.lock.is_none()
    }

    /// Returns whether [`Self::wait_for_recall`] would return at once.
    pub fn is_recalled(&self) -> bool {
        self.list_recalls().any(|recall| *recall.borrow() || recall.has_changed().is_err())
            || self.session.check_active().is_err()
    }

    /// Waits until a call of any client needs the guard to be dropped, or the session has ended.
    pub async fn wait_for_recall(&self) {
        // The sender is dropped with the file's state.
        let wait_for_recall = |mut recall: watch::Receiver<bool>| {
            Box::pin(async move { recall.wait_for(|is_recalled| *is_recalled).await.ok().map(drop) })
        };
        let recalls = select_all(self.list_recalls().cloned().map(wait_for_recall));
        self.session.run_until_ended(recalls).await.ok();
    }
}

impl std::fmt::Debug for LeaseGuard {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("LeaseGuard").field("lease", &self.lease).finish_non_exhaustive()
    }
}

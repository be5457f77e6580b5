//! The guard that keeps a file's lease from moving.

use std::sync::Arc;

use epochfs_data_client::RangeLock;
use epochfs_protocol::metadata::Lease;
use tokio::sync::{oneshot, watch};

use crate::session::Session;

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
}

impl LeaseGuard {
    pub(crate) fn new(lease: Lease, session: Arc<Session>, recall: watch::Receiver<bool>) -> Self {
        Self { lease, session, recall, lock: None }
    }

    pub(crate) fn add_lock(self, lock: GuardedLock) -> Self {
        Self { lock: Some(Arc::new(lock)), ..self }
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
        *self.recall.borrow() || self.recall.has_changed().is_err() || self.session.check_active().is_err()
    }

    /// Waits until a call of any client needs the guard to be dropped, or the session has ended.
    pub async fn wait_for_recall(&self) {
        let mut recall = self.recall.clone();
        // The sender is dropped with the file's state.
        self.session
            .run_until_ended(async { recall.wait_for(|is_recalled| *is_recalled).await.ok().map(drop) })
            .await
            .ok();
    }
}

impl std::fmt::Debug for LeaseGuard {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("LeaseGuard").field("lease", &self.lease).finish_non_exhaustive()
    }
}

//! The credits that a session spends on its writes under quotas. See `journal/design/quotas.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use epochfs_protocol::metadata::{CreditRequest, MetadataError, Operation, Outcome, QuotaAccount};
use epochfs_runtime::{Backoff, record_coverage, spawn};
use epochfs_types::RequestId;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::{OwnedRwLockReadGuard, RwLock};
use tokio::time::{sleep, timeout};

use super::{Session, run_to_completion};
use crate::Error;
use crate::call_token::run_until_withdrawn;

/// The first request of an account asks for this much, and each later one for as much as all earlier ones got.
const INITIAL_CREDIT_BYTES: u64 = 1 << 30;
/// Credits are released after one or two of these without a write, so that the client's failure delays nobody.
const IDLE_INTERVAL: Duration = Duration::from_secs(5);
/// A running write can be waiting for a client that waits for credit. The release therefore leaves it uncounted after this time.
const RUNNING_WRITE_TIMEOUT: Duration = Duration::from_secs(1);
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

/// Keep it until the write has returned.
pub(crate) type CreditGuard = OwnedRwLockReadGuard<()>;

#[derive(Default)]
struct Credit {
    unspent_bytes: u64,
    granted_bytes: u64,
}

#[derive(Default)]
struct CreditTable {
    credits: BTreeMap<QuotaAccount, Credit>,
    /// Whether a write has spent credit since the last check for idleness.
    was_used: bool,
    has_idle_task: bool,
}

#[derive(Default)]
pub(crate) struct QuotaCredits {
    table: Mutex<CreditTable>,
    /// It is held during each acquisition and each release.
    request_mutex: tokio::sync::Mutex<()>,
    running_writes: Arc<RwLock<()>>,
    /// The replies to the requests below this ID may have a file's former quota.
    first_current_request_id: AtomicU64,
}

impl QuotaCredits {
    /// Returns whether a file still has the quota that the reply to `request_id` has shown.
    pub fn is_quota_current(&self, request_id: RequestId) -> bool {
        request_id.0 >= self.first_current_request_id.load(Ordering::Acquire)
    }

    pub fn try_spend(&self, account: QuotaAccount, length: u64) -> Option<CreditGuard> {
        let mut table = self.table.lock();
        table.was_used = true;
        let credit = table.credits.get_mut(&account).filter(|credit| credit.unspent_bytes >= length)?;
        let guard = self.running_writes.clone().try_read_owned().ok()?;
        credit.unspent_bytes -= length;
        Some(guard)
    }
}

/// Repeats `attempt` while the service waits for the release of recalled credits.
pub(crate) async fn retry_while_credits_are_held<T, F: Future<Output = Result<T, Error>>>(
    attempt: impl Fn() -> F,
) -> Result<T, Error> {
    let mut backoff = Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY);
    loop {
        match attempt().await {
            Err(Error::Metadata(MetadataError::LeaseHeld)) => run_until_withdrawn(backoff.wait_for_retry()).await?,
            result => return result,
        }
    }
}

impl Session {
    /// Spends credit on the write of `request`, and first gets more if necessary. It is cancel-safe.
    pub async fn spend_quota_credit(self: &Arc<Self>, request: CreditRequest) -> Result<CreditGuard, Error> {
        let attempt = || async {
            let (session, request) = (self.clone(), request.clone());
            run_until_withdrawn(run_to_completion(async move { session.acquire_quota_credit(request).await })).await?
        };
        retry_while_credits_are_held(attempt).await
    }

    async fn acquire_quota_credit(self: Arc<Self>, request: CreditRequest) -> Result<CreditGuard, Error> {
        let (credits, account, length) =
            (&self.quota_credits, request.account, request.range.end - request.range.start);
        let _request_guard = credits.request_mutex.lock().await;
        if let Some(guard) = credits.try_spend(account, length) {
            return Ok(guard);
        }
        let granted_bytes = credits.table.lock().credits.get(&account).map_or(0, |credit| credit.granted_bytes);
        let request = Box::new(CreditRequest { preferred_bytes: granted_bytes.max(INITIAL_CREDIT_BYTES), ..request });
        let added_bytes = match self.send_mutation(Operation::AcquireQuotaCredit(request)).await?.0 {
            Outcome::Credit(bytes) if bytes >= length => bytes,
            outcome => return Err(Error::from_unexpected_reply(outcome)),
        };
        let guard = credits.running_writes.clone().read_owned().await;
        let mut table = credits.table.lock();
        let credit = table.credits.entry(account).or_default();
        credit.unspent_bytes += added_bytes - length;
        credit.granted_bytes = granted_bytes.saturating_add(added_bytes);
        if !std::mem::replace(&mut table.has_idle_task, true) {
            spawn(self.clone().release_idle_credits());
        }
        Ok(guard)
    }

    async fn release_idle_credits(self: Arc<Self>) -> Result<(), Error> {
        loop {
            self.run_until_ended(sleep(IDLE_INTERVAL)).await?;
            let mut table = self.quota_credits.table.lock();
            table.has_idle_task = std::mem::take(&mut table.was_used);
            if !table.has_idle_task {
                break;
            }
        }
        self.release_quota_credits().await
    }

    /// Stops spending, commits the writes that have used credit, and ends all credits.
    pub(super) async fn release_quota_credits(&self) -> Result<(), Error> {
        let credits = &self.quota_credits;
        let _request_guard = credits.request_mutex.lock().await;
        credits.table.lock().credits.clear();
        if timeout(RUNNING_WRITE_TIMEOUT, credits.running_writes.write()).await.is_err() {
            record_coverage("quota: running write left uncounted");
        }
        try_join_all(self.list_inodes().iter().map(|inode| inode.commit_credited_writes())).await?;
        self.send_mutation(Operation::ReleaseQuotaCredits).await?;
        credits.first_current_request_id.store(self.get_next_request_id().0, Ordering::Release);
        Ok(())
    }
}

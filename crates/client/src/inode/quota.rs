//! Makes the writes to a file under a quota spend credit.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochfs_data_client::DataError;
use epochfs_protocol::metadata::{CreditRequest, InodeId, MetadataError, QuotaAccount};
use epochfs_runtime::start_task;
use epochfs_types::{MAX_FILE_SIZE_BYTES, RequestId};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::Inode;
use crate::Error;
use crate::call_token::run_until_withdrawn;
use crate::session::CreditGuard;

/// A demand for a lease can commit the writes, and then keep a sync waiting for other clients.
const COMMIT_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// After a lost write, the trim makes the commit.
const TRIM_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// The quota of the file's last write, and a request that is not later than the one whose reply has shown it.
#[derive(Default)]
pub(super) struct KnownQuota(Mutex<Option<(RequestId, Option<InodeId>)>>);

impl Inode {
    /// Waits until a write of `length` bytes fits into the file's quotas, or fails with `EDQUOT`.
    ///
    /// `offset` is `None` for an append. `handle_id` is the open for writing. No lock of the inode may be held.
    pub async fn admit_write(
        self: &Arc<Self>,
        handle_id: RequestId,
        offset: Option<u64>,
        length: u64,
    ) -> Result<Option<CreditGuard>, Error> {
        let known = {
            let mut known = self.quota.0.lock();
            // No recall reports a move of the file while it has no writer.
            known.take_if(|(request_id, _)| *request_id < handle_id);
            *known.get_or_insert_with(|| (handle_id, self.get_known_attributes().and_then(|known| known.quota_id)))
        };
        let quota_id = match self.session.quota_credits.is_quota_current(known.0) {
            true => known.1,
            false => run_until_withdrawn(Box::pin(self.refresh_quota(known.1))).await??,
        };
        let Some(quota_id) = quota_id.filter(|_| length > 0) else { return Ok(None) };
        let account = QuotaAccount { quota_id, user_id: self.state.lock().size.get_user_id().unwrap_or_default() };
        if let Some(guard) = self.session.quota_credits.try_spend(account, length) {
            return Ok(Some(guard));
        }
        let range = Range { start: offset.unwrap_or(0), end: offset.unwrap_or(0).saturating_add(length) };
        // The write itself reports that.
        if range.end > MAX_FILE_SIZE_BYTES {
            return Ok(None);
        }
        let request =
            CreditRequest { account, inode_id: self.id, range, is_append: offset.is_none(), preferred_bytes: 0 };
        match Box::pin(self.session.spend_quota_credit(request.clone())).await {
            Err(Error::Metadata(MetadataError::QuotaExceeded)) => Box::pin(self.admit_holes(request)).await,
            result => result.map(Some),
        }
    }

    /// Gets credit for only the holes that the refused `request` fills. The service grants it for allocated ones.
    ///
    /// It knows neither the offset of an append, nor which bytes of a sparse file are stored.
    async fn admit_holes(self: &Arc<Self>, request: CreditRequest) -> Result<Option<CreditGuard>, Error> {
        let inode = self.clone();
        let size = run_until_withdrawn(start_task(async move { inode.get_size().await })).await??;
        let range =
            if request.is_append { size..size.saturating_add(request.range.end) } else { request.range.clone() };
        let probe = self.probe_stored_ranges(range.start.min(size)..range.end.min(size));
        let (stored_ranges, probe_error) = run_until_withdrawn(probe).await?;
        self.session.observe_result(probe_error.filter(|error| *error != DataError::Unreadable).map_or(Ok(()), Err))?;
        if range.end > MAX_FILE_SIZE_BYTES || stored_ranges.is_empty() && !request.is_append {
            return Err(MetadataError::QuotaExceeded.into());
        }
        let mut guard = None;
        for hole in stored_ranges.gaps(&range) {
            // A recall of the credits waits for the guard.
            drop(guard.take());
            let request = CreditRequest { range: hole, is_append: false, ..request.clone() };
            guard = Some(self.session.spend_quota_credit(request).await?);
        }
        Ok(guard)
    }

    async fn refresh_quota(self: &Arc<Self>, old_quota_id: Option<InodeId>) -> Result<Option<InodeId>, Error> {
        let request_id = self.session.get_next_request_id();
        let quota_id = self.refresh_attributes().await?.quota_id;
        // The new quota has given no credit for the earlier writes.
        if quota_id != old_quota_id {
            self.commit_returned_writes().await?;
        }
        *self.quota.0.lock() = Some((request_id, quota_id));
        Ok(quota_id)
    }

    /// Commits the writes so far, if the file is under a quota.
    pub async fn commit_credited_writes(self: &Arc<Self>) -> Result<(), Error> {
        if self.has_quota() { self.commit_returned_writes().await } else { Ok(()) }
    }

    /// Returns whether the file was under a quota at its last write. The inode's state must not be locked.
    pub(super) fn has_quota(&self) -> bool {
        self.quota.0.lock().is_some_and(|(_, quota_id)| quota_id.is_some())
    }

    /// It waits for no other client, and leaves the report of a lost write to the descriptors.
    async fn commit_returned_writes(self: &Arc<Self>) -> Result<(), Error> {
        let cursor = self.state.lock().size.get_cursor();
        // A file without a handle has nothing left that it could commit.
        let is_finished = || {
            let state = self.state.lock();
            state.size.is_committed(cursor) || state.handles.is_empty()
        };
        while !is_finished() {
            self.session.check_active()?;
            if timeout(COMMIT_CHECK_INTERVAL, self.sync_without_trim(u64::MAX)).await.is_ok() && !is_finished() {
                sleep(TRIM_CHECK_INTERVAL).await;
            }
        }
        Ok(())
    }
}

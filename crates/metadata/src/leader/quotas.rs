//! Counts the trees that get a quota, orders the requests for credit, and has the servers withhold their reservations.

use std::time::Duration;

use epochfs_protocol::metadata::{InodeId, MetadataError, Mutate, Operation, Outcome};
use tokio::time::Instant;

use super::allocations::Grant;
use super::credit_queue::RequestKey;
use super::{Leader, RequestError, RequestResult};
use crate::state::{Change, State, Topic, split_failure};

/// The pause after each commit, which leaves the state to the clients' requests.
const RECOUNT_INTERVAL: Duration = Duration::from_millis(1);

impl Leader {
    pub(super) async fn run_quota_recounts(&self) -> RequestResult<()> {
        loop {
            let has_work = |state: &State| Ok((state.has_recounts() && !state.is_restoring()).then_some(()));
            self.wait_for_state(&[Topic::QuotaRecounts], has_work).await?;
            self.propose_small(Change::CountQuotas).await?;
            tokio::time::sleep(RECOUNT_INTERVAL).await;
        }
    }

    /// Fails with `LeaseHeld` if `request` would get credit that an earlier request has recalled.
    ///
    /// It cannot wait here, because a client releases no credit while it has such a request in progress.
    pub(super) fn enqueue_credit_request(&self, request: &Mutate) -> RequestResult<Option<RequestKey>> {
        let Mutate { session_id, operation, .. } = request;
        if !matches!(operation, Operation::AcquireQuotaCredit(_) | Operation::Allocate(_)) {
            return Ok(None);
        }
        // The apply reports an invalid request.
        let demand = self.read_state(|state| Ok(split_failure(state.find_credit_demand(*session_id, operation))?))?;
        let Ok(Some(demand)) = demand else { return Ok(None) };
        let key = self.credit_queue.lock().admit_request(*session_id, demand, Instant::now().into_std());
        Ok(Some(key.ok_or(MetadataError::LeaseHeld)?))
    }

    /// Runs one `attempt` of a queued request. A refusal stands only once the estimates in its usage are corrected.
    pub(super) async fn run_credit_request(
        &self,
        key: RequestKey,
        attempt: impl Future<Output = RequestResult<Outcome>>,
    ) -> RequestResult<Outcome> {
        let pass_count = self.estimate_passes.get_finished_count();
        // A correction can directly follow the refusal, and a commit can directly precede it.
        let find_estimates = || self.read_state(|state| state.may_have_estimates(key.get_quota_id()));
        let had_estimates = find_estimates()?;
        let mut result = attempt.await;
        if result == Err(MetadataError::QuotaExceeded.into())
            && (had_estimates || find_estimates()?)
            && !self.is_stored_write(key).await?
            && self.credit_queue.lock().defer_refusal(key, pass_count, Instant::now().into_std())
        {
            self.estimate_passes.requested.notify_one();
            result = Err(MetadataError::LeaseHeld.into());
        }
        let mut queue = self.credit_queue.lock();
        match result {
            Err(RequestError::Refused(MetadataError::LeaseHeld | MetadataError::Pending)) => {
                queue.renew_request(key, Instant::now().into_std())
            }
            Ok(Outcome::Credit(granted_bytes)) => queue.finish_request(key, granted_bytes),
            _ => queue.finish_request(key, 0),
        }
        result
    }

    /// After a refusal, a client asks again only for the holes of its write, so that of stored bytes needs no correction.
    async fn is_stored_write(&self, key: RequestKey) -> RequestResult<bool> {
        let Some((inode_id, range)) = self.credit_queue.lock().find_written_range(key) else { return Ok(false) };
        self.is_range_stored(inode_id, range).await
    }

    /// Returns whether `reserved_bytes` fit into the pool, and the grant that withholds what they add.
    pub(super) async fn request_reservation(
        &self,
        directory_id: InodeId,
        reserved_bytes: Option<u64>,
    ) -> RequestResult<(bool, Option<Grant>)> {
        let build_request = |bytes| self.read_state(|state| state.build_reservation_request(directory_id, bytes));
        let Some(request) = reserved_bytes.map(build_request).transpose()?.flatten() else { return Ok((true, None)) };
        let grant = self.request_grant(request).await?;
        Ok((grant.is_some(), grant))
    }
}

//! Counts the trees that get a quota, and has the servers withhold their reservations.

use std::time::Duration;

use epochfs_protocol::metadata::InodeId;

use super::allocations::Grant;
use super::{Leader, RequestResult};
use crate::state::{Change, State, Topic};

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

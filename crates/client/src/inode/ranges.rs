//! Claims under a `Range` lease.

use std::ops::Range;
use std::sync::Arc;

use epochfs_protocol::metadata::{ClaimRanges, Lease, RangePattern};
use epochfs_runtime::record_coverage;
use futures::future::try_join_all;

use super::Inode;
use crate::Error;
use crate::session::run_to_completion;

/// The bytes of a file that only this session may write.
#[derive(Default)]
pub(super) struct Claims {
    patterns: Vec<RangePattern>,
    /// Number of times that the claims were dropped. A grant is void if this changed during its request.
    drop_count: u64,
}

impl Claims {
    pub fn contains_range(&self, range: &Range<u64>) -> bool {
        self.patterns.iter().rev().any(|pattern| pattern.contains_range(range))
    }

    /// The lease lock must be held exclusively, and no write under the claims may be unsaved.
    pub fn drop_all(&mut self) {
        self.patterns.clear();
        self.drop_count += 1;
    }
}

impl Inode {
    /// Claims `pattern` for a write that ends at `required_end_offset`, and returns `false` if the service refuses.
    ///
    /// The lease lock must not be held, because the claim can wait for a client that waits for this one.
    pub(super) async fn claim_ranges(&self, pattern: RangePattern, required_end_offset: u64) -> Result<bool, Error> {
        let drop_count = self.state.lock().claims.drop_count;
        let (session_id, (contents, _)) = (self.session.id, self.get_known_size());
        let request = ClaimRanges { session_id, inode_id: self.id, contents, pattern, required_end_offset };
        let Some(grant) = self.session.call_metadata(&request).await? else { return Ok(false) };
        self.session.resources.storage.get_routing(grant.minimum_epoch).await;
        let mut state = self.state.lock();
        if state.claims.drop_count == drop_count && state.lease == Lease::Range && grant.pattern.is_valid() {
            record_coverage("ranges: claimed");
            state.claims.patterns.push(grant.pattern);
        }
        Ok(true)
    }

    /// Answers a recall of the claims.
    pub async fn release_claims(self: &Arc<Self>) {
        // The notification can be late, and the guards of another lease protect no claim.
        let _guard_recall = if self.get_lease() == Lease::Range { Some(self.recall_guards().await) } else { None };
        let _lease_guard = self.lease_lock.write().await;
        self.save_writes().await;
        self.state.lock().claims.drop_all();
    }

    /// Returns the `Range` leases of the handles, which makes all clients return theirs, and waits until they have.
    pub(super) async fn end_range_lease(self: &Arc<Self>) -> Result<(), Error> {
        record_coverage("ranges: lease ended");
        let inode = self.clone();
        run_to_completion(async move {
            let grants = inode.state.lock().list_range_grants();
            let returns = grants.into_iter().map(|(handle_id, granted_by)| inode.return_lease(handle_id, granted_by));
            try_join_all(returns).await?;
            inode.apply_grant().await;
            inode.session.check_active()
        })
        .await
    }
}

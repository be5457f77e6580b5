//! Commits the reads that clients report.

use epochfs_protocol::metadata::{MAX_ACCESS_BATCH_COUNT, MetadataError, RecordAccesses};
use epochfs_types::FeatureVersion;

use super::{Leader, RequestResult};
use crate::state::Change;

/// Accesses that are checked under one lock of the state, so that a large request does not delay changes.
const CHECKED_ACCESS_COUNT: usize = 256;
/// An upper bound of the encoded size of one access.
const ACCESS_BYTES: usize = 20;

impl Leader {
    /// When thousands of clients report the same files, only the first request has a commit.
    pub async fn record_accesses(&self, RecordAccesses { accesses }: RecordAccesses) -> RequestResult<()> {
        if accesses.len() > MAX_ACCESS_BATCH_COUNT || self.get_feature_version() < FeatureVersion::V4 {
            let message =
                format!("RecordAccesses needs feature version 4, and at most {MAX_ACCESS_BATCH_COUNT} accesses");
            return Err(MetadataError::Invalid(message).into());
        }
        // A replaced leader may not know that a call has lowered an access time.
        self.confirm_leadership().await?;
        let mut due_accesses = Vec::new();
        for accesses in accesses.chunks(CHECKED_ACCESS_COUNT) {
            due_accesses.extend(self.read_state(|state| state.filter_accesses(accesses))?);
            tokio::task::yield_now().await;
        }
        if !due_accesses.is_empty() {
            let size_bytes = (due_accesses.len() + 1) * ACCESS_BYTES;
            self.propose(Change::RecordAccesses(due_accesses), size_bytes).await?;
        }
        Ok(())
    }
}

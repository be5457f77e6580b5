//! Finds the size of a file under claims without asking each of its writers. See `journal/design/shared-opens.md`.
//!
//! A write returns only after its claim was granted, so a session whose claims end within a known size cannot raise it.

use std::collections::BTreeSet;

use epochfs_protocol::metadata::{Contents, InodeId};
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::FeatureVersion;

use super::{Leader, RequestResult};
use crate::state::EndOffset;

/// Number of sessions with the highest claims that are asked first.
const FIRST_SESSION_COUNT: usize = 2;
/// While the highest claims are still unused, each further step asks this many times as many sessions.
const STEP_FACTOR: usize = 4;

impl Leader {
    /// Like [`Self::query_all_claims`], but the time of the last write can be missing.
    pub(super) async fn query_claimed_size(&self, inode_id: InodeId, contents: Contents) -> RequestResult<EndOffset> {
        let get_committed_size = || self.read_state(|state| Ok(state.get_committed_attributes(inode_id)?.size));
        let grantors = self.find_grantors(inode_id).filter(|_| self.get_feature_version() >= FeatureVersion::V5);
        let min_size = get_committed_size()?;
        let Some((grantors, mut session_ids)) = grantors else {
            return self.query_all_claims(inode_id, contents).await;
        };
        let Some(replies) = self.service.storage.list_highest_claims(&grantors, min_size).await else {
            return self.query_all_claims(inode_id, contents).await;
        };
        record_coverage("size: asked the grantors");
        session_ids.retain(|_| is_safeguard_enabled(Safeguard::FormerClaimQuery));
        let other_end_offset = replies.iter().map(|reply| reply.other_end_offset).max().unwrap_or(0);
        let mut claims = Vec::from_iter(replies.into_iter().flat_map(|reply| reply.end_offsets));
        claims.sort_unstable_by(|first, second| second.cmp(first));
        let (mut end_offset, mut asked_ids) = (EndOffset { contents, writes: Default::default() }, BTreeSet::new());
        let mut size = min_size;
        for step_index in 0.. {
            let bound = size.max(other_end_offset);
            let candidates = claims.iter().take_while(|(offset, _)| *offset > bound).map(|(_, id)| *id);
            let count = FIRST_SESSION_COUNT.saturating_mul(STEP_FACTOR.saturating_pow(step_index));
            session_ids.extend(candidates.filter(|id| !asked_ids.contains(id)).take(count));
            let asks_all = session_ids.is_empty() && other_end_offset > size;
            if asks_all {
                session_ids = &self.list_claim_holders(inode_id) - &asked_ids;
            } else if session_ids.is_empty() {
                break;
            }
            asked_ids.extend(&session_ids);
            let report = self.query_claim_holders(inode_id, contents, std::mem::take(&mut session_ids)).await?;
            end_offset.writes = end_offset.writes.merge(report.writes);
            // A session that has committed its writes meanwhile reports none.
            size = end_offset.writes.end_offset.max(get_committed_size()?);
            if asks_all || !is_safeguard_enabled(Safeguard::LowerClaimQuery) {
                break;
            }
        }
        Ok(end_offset)
    }
}

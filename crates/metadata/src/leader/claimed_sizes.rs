//! Finds the size of a file under claims without asking each of its writers. See `journal/design/shared-opens.md`.
//!
//! A write returns only after its claim was granted, so a session whose claims end within a known size cannot raise it.

use std::collections::BTreeSet;

use epochfs_protocol::metadata::{Contents, InodeId};
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::{FeatureVersion, SessionId};

use super::{Leader, RequestResult};
use crate::state::EndOffset;

/// Number of sessions with the highest claims that are asked first. The highest claim can still be unused.
const FIRST_SESSION_COUNT: usize = 2;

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
        session_ids.extend(claims.iter().take(FIRST_SESSION_COUNT).map(|(_, session_id)| *session_id));

        let first = self.query_claim_holders(inode_id, contents, session_ids.clone()).await?;
        // A session that has committed its writes meanwhile reports none.
        let size = first.writes.end_offset.max(get_committed_size()?);
        let mut later_ids: BTreeSet<SessionId> = match other_end_offset > size {
            true => self.list_claim_holders(inode_id),
            false => claims.iter().filter(|(end_offset, _)| *end_offset > size).map(|(_, id)| *id).collect(),
        };
        later_ids.retain(|id| !session_ids.contains(id) && is_safeguard_enabled(Safeguard::LowerClaimQuery));
        let later = self.query_claim_holders(inode_id, contents, later_ids).await?;
        Ok(EndOffset { contents, writes: first.writes.merge(later.writes) })
    }
}

//! The claims of sessions that have a `Range` lease. See `journal/shared-writes.md`.
//!
//! Invariant: no byte of a file is in the claims of two sessions. Claims are not replicated, so a leader grants none on
//! a file that had `Range` handles when its leadership began.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::metadata::{ClaimRanges, InodeId, MetadataError, Notification, RangeGrant, RangePattern};
use epochfs_runtime::{record_coverage, spawn};
use epochfs_types::SessionId;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{Leader, RequestResult};

/// Each claim is compared with all others of its file.
const MAX_FILE_CLAIM_COUNT: usize = 1 << 16;
const SWEEP_INTERVAL: Duration = Duration::from_secs(2);

pub type ClaimTables = Mutex<BTreeMap<InodeId, ClaimTable>>;

/// The claims on one file.
#[derive(Default)]
pub struct ClaimTable {
    claims: Vec<(SessionId, RangePattern)>,
    /// The sessions that have had claims, and so may have uncommitted writes.
    session_ids: BTreeSet<SessionId>,
    /// Whether an earlier leader may have granted claims.
    is_incomplete: bool,
    /// The sender of a recall is dropped when the session's claims are gone.
    recalls: BTreeMap<SessionId, watch::Sender<()>>,
}

#[derive(Debug, PartialEq, Eq)]
enum Decision {
    Granted(RangePattern),
    Refused,
    /// The claims of these sessions must be removed first.
    Blocked(BTreeSet<SessionId>),
}

impl ClaimTable {
    fn add_claim(&mut self, session_id: SessionId, mut pattern: RangePattern, required_end_offset: u64) -> Decision {
        if self.is_incomplete || self.claims.len() >= MAX_FILE_CLAIM_COUNT {
            return Decision::Refused;
        }

        // A claim that is added during its session's recall would be removed without the session's knowledge.
        let mut blocking_ids = BTreeSet::from_iter(self.recalls.get(&session_id).map(|_| session_id));
        for (holder_id, claim) in self.claims.iter().filter(|(holder_id, _)| *holder_id != session_id) {
            match pattern.find_first_overlap(claim) {
                Some(offset) if offset < required_end_offset => drop(blocking_ids.insert(*holder_id)),
                Some(offset) => pattern.end_offset = offset,
                None => {}
            }
        }
        if !blocking_ids.is_empty() {
            return Decision::Blocked(blocking_ids);
        }
        self.claims.push((session_id, pattern));
        self.session_ids.insert(session_id);
        Decision::Granted(pattern)
    }

    fn remove_claims(&mut self, session_id: SessionId) {
        self.claims.retain(|(holder_id, _)| *holder_id != session_id);
        self.recalls.remove(&session_id);
    }
}

impl Leader {
    /// Records the files on which an earlier leader may have granted claims. It must run before the first request.
    pub(super) fn load_range_holders(&self) -> RequestResult<()> {
        for (inode_id, session_id) in self.read_state(|state| Ok(state.list_range_holders()))? {
            let mut tables = self.claim_tables.lock();
            let table = tables.entry(inode_id).or_default();
            table.is_incomplete = true;
            table.session_ids.insert(session_id);
        }
        Ok(())
    }

    /// Removes the tables of files that no longer have a `Range` handle.
    pub(super) async fn sweep_claim_tables(&self) -> RequestResult<()> {
        loop {
            tokio::time::sleep(SWEEP_INTERVAL).await;
            let mut tables = self.claim_tables.lock();
            self.read_state(|state| {
                tables.retain(|inode_id, table| state.has_range_lease(*inode_id) || !table.recalls.is_empty());
                Ok(())
            })?;
        }
    }

    /// Returns the sessions that may have uncommitted writes to the file under a claim.
    pub(super) fn list_claim_holders(&self, inode_id: InodeId) -> BTreeSet<SessionId> {
        self.claim_tables.lock().get(&inode_id).map(|table| table.session_ids.clone()).unwrap_or_default()
    }

    pub async fn claim_ranges(self: &Arc<Self>, request: ClaimRanges) -> RequestResult<Option<RangeGrant>> {
        let ClaimRanges { session_id, inode_id, pattern, required_end_offset, .. } = request;
        if !pattern.is_valid() || !(pattern.offset + 1..=pattern.end_offset).contains(&required_end_offset) {
            return Err(MetadataError::Invalid(format!("{request:?} has an invalid pattern")).into());
        }
        self.confirm_leadership().await?;
        loop {
            let recalls = {
                let mut tables = self.claim_tables.lock();
                let (may_claim, minimum_epoch) =
                    self.read_state(|state| Ok((state.may_claim_ranges(&request)?, state.get_minimum_epoch())))?;
                if !may_claim {
                    return Ok(None);
                }
                let table = tables.entry(inode_id).or_default();
                match table.add_claim(session_id, pattern, required_end_offset) {
                    Decision::Granted(pattern) => return Ok(Some(RangeGrant { pattern, minimum_epoch })),
                    Decision::Refused => return Ok(None),
                    Decision::Blocked(holder_ids) => {
                        Vec::from_iter(holder_ids.into_iter().map(|id| self.join_recall(table, inode_id, id)))
                    }
                }
            };
            for mut recall in recalls {
                // The sender signals by being dropped.
                recall.changed().await.ok();
            }
        }
    }

    /// Starts the recall of a session's claims, unless it is running.
    fn join_recall(
        self: &Arc<Self>,
        table: &mut ClaimTable,
        inode_id: InodeId,
        holder_id: SessionId,
    ) -> watch::Receiver<()> {
        let start_recall = || {
            let leader = self.clone();
            spawn(async move { leader.run_until_stopped(leader.recall_claims(inode_id, holder_id)).await });
            watch::Sender::default()
        };
        table.recalls.entry(holder_id).or_insert_with(start_recall).subscribe()
    }

    async fn recall_claims(&self, inode_id: InodeId, holder_id: SessionId) -> RequestResult<()> {
        record_coverage("metadata_claims_recalled");
        self.query_range_holder(inode_id, holder_id, |query_id| Notification::RecallRanges { inode_id, query_id })
            .await?;
        self.claim_tables.lock().entry(inode_id).and_modify(|table| table.remove_claims(holder_id));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claim(table: &mut ClaimTable, session_id: u64, pattern: RangePattern) -> Decision {
        table.add_claim(SessionId(session_id), pattern, pattern.offset + 1)
    }

    #[test]
    fn claim_ends_before_those_of_other_sessions_and_waits_for_its_required_bytes() {
        let mut table = ClaimTable::default();
        let [low, high, trimmed] = [0..500, 100..200, 0..100].map(RangePattern::from_range);
        assert_eq!(claim(&mut table, 1, high), Decision::Granted(high));
        assert_eq!(claim(&mut table, 2, low), Decision::Granted(RangePattern { end_offset: 100, ..low }));
        assert_eq!(claim(&mut table, 1, trimmed), Decision::Blocked([SessionId(2)].into()));
        table.remove_claims(SessionId(2));
        assert_eq!(claim(&mut table, 1, low), Decision::Granted(low));
    }

    #[test]
    fn interleaved_claims_coexist_until_a_recall_or_a_leader_change() {
        let mut table = ClaimTable::default();
        let build_pattern =
            |rank| RangePattern { offset: rank * 10, end_offset: 1 << 50, record_bytes: 10, stride_bytes: 30 };
        for rank in 0..3 {
            assert_eq!(claim(&mut table, rank, build_pattern(rank)), Decision::Granted(build_pattern(rank)));
        }
        table.recalls.insert(SessionId(1), watch::Sender::default());
        assert_eq!(claim(&mut table, 1, build_pattern(1)), Decision::Blocked([SessionId(1)].into()));
        table.is_incomplete = true;
        assert_eq!(claim(&mut table, 0, build_pattern(0)), Decision::Refused);
    }
}

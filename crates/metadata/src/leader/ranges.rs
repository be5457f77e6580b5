//! Names the grantors of [claims](epochfs_protocol::claims), and relays their recalls. See `journal/design/server-claims.md`.
//!
//! Invariant: all sessions that use claims on a file use the same grantors. Those are not replicated, so a new leader
//! treats every session with a `Range` lease as a user of unknown ones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::claims::{CheckOnlyWriters, GetGrantors, Grantor, GrantorSet, RecallClaims, WIDE_SHARING_COUNT};
use epochfs_protocol::metadata::{InodeId, Notification};
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage, spawn};
use epochfs_types::{Epoch, FeatureVersion, SessionId};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

use super::{Leader, RequestResult};

const SWEEP_INTERVAL: Duration = Duration::from_secs(2);
/// A session that does not confirm within this time that it only writes counts as reading, or as paused.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(500);
/// A reported grantor that does not answer the leader within this time is replaced.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// The number of grantors of a file that fewer than [`WIDE_SHARING_COUNT`] sessions have open.
const MIN_GRANTOR_COUNT: usize = 3;

pub type ClaimedFiles = Mutex<BTreeMap<InodeId, ClaimedFile>>;

#[derive(Default)]
pub struct ClaimedFile {
    /// The sessions that can have had claims, and so may have uncommitted writes.
    session_ids: BTreeSet<SessionId>,
    /// Those of `session_ids` that can have had claims at earlier grantors.
    former_session_ids: BTreeSet<SessionId>,
    grantors: Grantors,
}

#[derive(Default)]
enum Grantors {
    /// None were chosen, or an earlier leader has chosen them.
    #[default]
    Unknown,
    /// The sender is dropped when the new ones are chosen.
    Replacing(watch::Sender<()>),
    /// Up to `max_count` were requested.
    Chosen { set: GrantorSet, max_count: usize },
}

impl Leader {
    /// Records the sessions to which an earlier leader may have named grantors. It must run before the first request.
    pub(super) fn load_range_holders(&self) -> RequestResult<()> {
        for (inode_id, session_id) in self.read_state(|state| Ok(state.list_range_holders()))? {
            self.claimed_files.lock().entry(inode_id).or_default().session_ids.insert(session_id);
        }
        Ok(())
    }

    /// Forgets the files that no longer have a `Range` lease.
    pub(super) async fn sweep_claimed_files(&self) -> RequestResult<()> {
        loop {
            tokio::time::sleep(SWEEP_INTERVAL).await;
            let mut files = self.claimed_files.lock();
            self.read_state(|state| {
                files.retain(|id, file| state.has_range_lease(*id) || matches!(file.grantors, Grantors::Replacing(_)));
                Ok(())
            })?;
        }
    }

    /// Returns the sessions that may have uncommitted writes to the file under a claim.
    pub(super) fn list_claim_holders(&self, inode_id: InodeId) -> BTreeSet<SessionId> {
        self.claimed_files.lock().get(&inode_id).map(|file| file.session_ids.clone()).unwrap_or_default()
    }

    /// Returns the file's grantors and the sessions whose writes they may not know, if those are fewer than all holders.
    pub(super) fn find_grantors(&self, inode_id: InodeId) -> Option<(Vec<Grantor>, BTreeSet<SessionId>)> {
        let files = self.claimed_files.lock();
        let ClaimedFile { session_ids, former_session_ids, grantors } = files.get(&inode_id)?;
        let Grantors::Chosen { set, .. } = grantors else { return None };
        (set.grantors.len() + former_session_ids.len() < session_ids.len())
            .then(|| (set.grantors.clone(), former_session_ids.clone()))
    }

    pub async fn get_grantors(self: &Arc<Self>, request: GetGrantors) -> RequestResult<Option<GrantorSet>> {
        let GetGrantors { session_id, inode_id, contents, mut failed_grantor } = request;
        self.confirm_leadership().await?;
        if let Some(grantor) = failed_grantor
            && self.is_replacement_futile(inode_id, grantor).await
        {
            record_coverage("claims: reachable grantor kept");
            failed_grantor = None;
        }
        loop {
            let mut replacement = {
                let mut files = self.claimed_files.lock();
                let (may_claim, holder_count, minimum_epoch) = self.read_state(|state| {
                    let may_claim = state.may_claim_ranges(session_id, inode_id, contents)?;
                    Ok((may_claim, state.count_file_holders(inode_id), state.get_minimum_epoch()))
                })?;
                if !may_claim {
                    return Ok(None);
                }
                let file = files.entry(inode_id).or_default();
                let has_failed =
                    |set: &GrantorSet| failed_grantor.is_some_and(|grantor| set.grantors.contains(&grantor));
                // A replacement waits for every session with claims, so growth causes only one, while those are few.
                let required_count = if holder_count < WIDE_SHARING_COUNT { MIN_GRANTOR_COUNT } else { usize::MAX };
                match &file.grantors {
                    Grantors::Replacing(sender) => sender.subscribe(),
                    Grantors::Chosen { set, max_count } if !has_failed(set) && *max_count >= required_count => {
                        file.session_ids.insert(session_id);
                        return Ok(Some(GrantorSet {
                            minimum_epoch: minimum_epoch.max(set.minimum_epoch),
                            ..set.clone()
                        }));
                    }
                    _ => {
                        let (sender, receiver) = watch::channel(());
                        file.grantors = Grantors::Replacing(sender);
                        let (leader, max_count) = (self.clone(), required_count);
                        spawn(
                            async move { leader.run_until_stopped(leader.replace_grantors(inode_id, max_count)).await },
                        );
                        receiver
                    }
                }
            };
            // The sender signals by being dropped.
            replacement.changed().await.ok();
        }
    }

    /// Returns whether `grantor` has its table, and its server would be a grantor again.
    ///
    /// The failure is then the caller's own. It may be unable to save its writes too, for which all writers would wait.
    async fn is_replacement_futile(&self, inode_id: InodeId, grantor: Grantor) -> bool {
        let uses_all_servers = self.claimed_files.lock().get(&inode_id).is_some_and(|file| {
            matches!(&file.grantors, Grantors::Chosen { set, max_count: usize::MAX } if set.grantors.contains(&grantor))
        });
        uses_all_servers
            && self.get_feature_version() >= FeatureVersion::V5
            && is_safeguard_enabled(Safeguard::GrantorProbe)
            && timeout(PROBE_TIMEOUT, self.service.storage.list_highest_claims(&[grantor], u64::MAX))
                .await
                .is_ok_and(|claims| claims.is_some())
    }

    async fn replace_grantors(&self, inode_id: InodeId, max_count: usize) -> RequestResult<()> {
        let mut session_ids = self.list_claim_holders(inode_id);
        if !session_ids.is_empty() {
            record_coverage("claims: grantors replaced");
            self.service.metrics.grantor_replacements.inc();
        }
        session_ids.retain(|_| is_safeguard_enabled(Safeguard::GrantorReplacement));
        let build_recall = |query_id| Notification::RecallRanges { inode_id, query_id };
        try_join_all(session_ids.into_iter().map(|id| self.query_range_holder(inode_id, id, build_recall))).await?;
        let (grantors, minimum_epoch) = self.service.storage.open_claim_tables(max_count).await;
        let grantors = Grantors::Chosen { set: GrantorSet { grantors, minimum_epoch }, max_count };
        let mut files = self.claimed_files.lock();
        let file = files.entry(inode_id).or_default();
        (file.grantors, file.former_session_ids) = (grantors, file.session_ids.clone());
        Ok(())
    }

    pub async fn check_only_writers(self: &Arc<Self>, request: CheckOnlyWriters) -> RequestResult<bool> {
        let CheckOnlyWriters { session_id, inode_id } = request;
        self.read_state(|state| Ok(state.check_session(session_id)?))?;
        let run_query = move |leader: Arc<Self>| async move {
            let session_ids = leader.read_state(|state| Ok(state.list_sessions_beside_writers(inode_id)))?;
            let build_query = |query_id| Notification::ConfirmOnlyWriting { inode_id, query_id };
            let confirm_session = |id: &SessionId| leader.request_report(*id, build_query, std::future::pending());
            let confirmations = timeout(CONFIRMATION_TIMEOUT, try_join_all(session_ids.iter().map(confirm_session)));
            Ok((confirmations.await.is_ok() && !session_ids.is_empty()).then_some(()))
        };
        Ok(self.join_query(&self.writer_queries, inode_id, run_query).await.is_some())
    }

    pub async fn recall_claims(&self, request: RecallClaims) -> RequestResult<Option<Epoch>> {
        let RecallClaims { session_id, inode_id, contents, recall } = request;
        record_coverage("claims: recalled");
        self.service.metrics.claim_recalls.inc();
        // The holder's lease must not be newer than this leader's state.
        self.confirm_leadership().await?;
        let (offset, end_offset) = (recall.range.start, recall.range.end);
        let build_recall = |query_id| Notification::RecallClaims { inode_id, offset, end_offset, query_id };
        self.query_range_holder(inode_id, recall.holder_id, build_recall).await?;
        self.read_state(|state| {
            Ok(state.may_claim_ranges(session_id, inode_id, contents)?.then(|| state.get_minimum_epoch()))
        })
    }
}

//! Has the map service fence the ended sessions, and then releases their files in entries of bounded work.
//!
//! See `journal/design/dead-clients.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use epochfs_protocol::metadata::{ATTEMPT_TIMEOUT, InodeId};
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::{Epoch, FeatureVersion, SessionId};
use futures::future::try_join_all;
use tokio::sync::watch;
use tokio::time::sleep;

use super::{Leader, RequestResult};
use crate::state::{Change, MAX_RELEASED_FILE_COUNT, SessionPhase, State, Topic};

/// Least time between two reports to the map service, so that many evictions share one epoch.
const REPORT_INTERVAL: Duration = Duration::from_millis(200);

/// The removal of a session and its slots counts as the release of this many files.
const SESSION_FILE_EQUIVALENT: usize = 16;
const ID_BYTES: usize = 10;

/// The sessions that the map service has recorded as ended, each with an epoch from which the servers refuse it.
type FencedSessions = BTreeMap<SessionId, Epoch>;

impl Leader {
    pub(super) async fn remove_ended_sessions(&self) -> RequestResult<()> {
        let fenced_sessions = watch::Sender::default();
        futures::try_join!(self.fence_sessions(&fenced_sessions), self.release_sessions(&fenced_sessions)).map(drop)
    }

    async fn fence_sessions(&self, fenced_sessions: &watch::Sender<FencedSessions>) -> RequestResult<()> {
        loop {
            let report = self.wait_for_state(&[Topic::EndedSessions], |state| {
                let fenced_sessions = fenced_sessions.borrow();
                Ok(state.get_ended_sessions(|session_id| fenced_sessions.contains_key(&session_id)))
            });
            let report = report.await?;
            let result = self.service.map_service.call_leader(&report, ATTEMPT_TIMEOUT).await;
            let epoch = result.map_err(|error| self.stop_node(error.into()))?;
            let session_ids = report.closed.into_iter().chain(report.evicted);
            fenced_sessions.send_modify(|sessions| sessions.extend(session_ids.map(|id| (id, epoch))));
            sleep(REPORT_INTERVAL).await;
        }
    }

    async fn release_sessions(&self, fenced_sessions: &watch::Sender<FencedSessions>) -> RequestResult<()> {
        let mut receiver = fenced_sessions.subscribe();
        loop {
            let sessions =
                receiver.wait_for(|sessions| !sessions.is_empty()).await.expect("the sender is alive").clone();
            let awaited_ids = self.notifier.topics.list_awaited_files();
            let changes = self.read_state(|state| Ok(plan_releases(state, &sessions, &awaited_ids)))?;
            try_join_all(changes.into_iter().map(|change| self.propose_release(change))).await?;
            self.read_state(|state| {
                fenced_sessions.send_modify(|sessions| sessions.retain(|id, _| state.get_session_phase(*id).is_some()));
                Ok(())
            })?;
        }
    }

    async fn propose_release(&self, change: Change) -> RequestResult<()> {
        let file_count = if let Change::ReleaseFiles { inode_ids, .. } = &change { inode_ids.len() } else { 0 };
        self.propose(change, (file_count + 4) * ID_BYTES).await.map(drop)
    }

    /// Releases the files that the close of `session_id` has left. That needs no fence.
    pub(super) async fn release_closed_session(&self, session_id: SessionId) -> RequestResult<()> {
        loop {
            let inode_ids = self.read_state(|state| {
                let is_closed = state.get_session_phase(session_id) == Some(SessionPhase::Closed);
                let max_count = if is_closed { MAX_RELEASED_FILE_COUNT } else { 0 };
                Ok(Vec::from_iter(state.iter_open_files(session_id).take(max_count)))
            })?;
            if inode_ids.is_empty() {
                return Ok(());
            }
            self.propose_release(Change::ReleaseFiles { session_id, epoch: Epoch::default(), inode_ids }).await?;
        }
    }

    /// Returns once the session has ended, and no longer has the file open.
    pub(super) async fn wait_for_release(&self, inode_id: InodeId, session_id: SessionId) -> RequestResult<()> {
        let _wait = self.notifier.topics.mark_awaited(inode_id);
        self.wait_for_state(&[Topic::Session(session_id)], |state| {
            Ok((state.check_session(session_id).is_err() && !state.has_open_file(session_id, inode_id)).then_some(()))
        })
        .await
    }
}

/// Returns the next changes for `sessions`: the release of `awaited_ids`, and then of the sessions with the fewest files.
///
/// Before feature version 5, a session can only be released as a whole.
fn plan_releases(state: &State, sessions: &FencedSessions, awaited_ids: &[InodeId]) -> Vec<Change> {
    let can_split = state.get_feature_version() >= FeatureVersion::V5;
    let mut awaited_files = BTreeMap::<SessionId, Vec<InodeId>>::new();
    let mut remaining_count = MAX_RELEASED_FILE_COUNT;
    if can_split && is_safeguard_enabled(Safeguard::AwaitedFilesFirst) {
        let handles = awaited_ids.iter().flat_map(|id| state.iter_holder_ids(*id).map(|holder_id| (holder_id, *id)));
        // The other half keeps a series of awaited files from delaying all others.
        for (session_id, inode_id) in handles.filter(|(id, _)| sessions.contains_key(id)).take(remaining_count / 2) {
            awaited_files.entry(session_id).or_default().push(inode_id);
            remaining_count -= 1;
        }
    }
    let build_release =
        |(session_id, inode_ids)| Change::ReleaseFiles { session_id, epoch: sessions[&session_id], inode_ids };
    let mut changes = Vec::from_iter(awaited_files.into_iter().map(build_release));
    let mut file_counts = Vec::from_iter(sessions.keys().map(|id| (state.count_open_files(*id), *id)));
    file_counts.sort_unstable();
    for (file_count, session_id) in file_counts {
        if remaining_count == 0 {
            break;
        }
        changes.push(match can_split && file_count > remaining_count {
            true => build_release((session_id, state.iter_open_files(session_id).take(remaining_count).collect())),
            false => Change::RemoveSessions { session_ids: vec![session_id], epoch: sessions[&session_id] },
        });
        remaining_count = remaining_count.saturating_sub(file_count + SESSION_FILE_EQUIVALENT);
    }
    changes
}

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

#[cfg(test)]
mod tests {
    use epochfs_protocol::metadata::{
        Access, CloseSession, EntryName, Mutate, OpenSession, Operation, Outcome, Permissions, Timestamp,
    };
    use epochfs_types::RequestId;

    use super::*;
    use crate::state::{Applied, Command, NameHash, Settings};

    const FILE_COUNT: usize = 3 * MAX_RELEASED_FILE_COUNT;

    fn apply_change(state: &mut State, change: Change) -> Applied {
        let command = Command { time: Timestamp(1), elapsed_time: Duration::ZERO, changes: vec![change] };
        state.apply_command(command).unwrap().remove(0).unwrap()
    }

    /// Returns a state with one session, and the files that it has open.
    fn open_files() -> (State, SessionId, Vec<InodeId>) {
        let mut state = State::default();
        let settings = Settings { stripe_size_bytes: 1 << 20, max_inode_count: 1 << 20, max_deletion_count: 64 };
        apply_change(&mut state, Change::Configure { settings, name_hash: NameHash::new(1) });
        apply_change(&mut state, Change::RaiseFeatureVersion(FeatureVersion::V5));
        let request = OpenSession { nonce: 1, client_name: "test".to_owned() };
        let Applied::Session(session_id) =
            apply_change(&mut state, Change::OpenSession { request, timeout: Duration::MAX })
        else {
            panic!("expected a session")
        };
        let inode_ids = Vec::from_iter((1..=FILE_COUNT as u64).map(|index| {
            let entry = EntryName { parent_id: InodeId::ROOT, name: index.to_string().as_str().into() };
            let create = Some(Permissions { mode: 0o644, user_id: 0, group_id: 0 }.into());
            let operation = Operation::OpenEntry { entry, create, is_exclusive: true, access: Access::Write };
            let request = Mutate { session_id, slot: 0, request_id: RequestId(index), operation };
            match apply_change(&mut state, Change::Mutate { request, end_offset: None }) {
                Applied::Complete(Outcome::Opened(opened)) => opened.attributes.inode_id,
                applied => panic!("expected a handle, got {applied:?}"),
            }
        }));
        (state, session_id, inode_ids)
    }

    #[test]
    fn each_step_releases_a_bounded_number_of_files_and_first_the_awaited_ones() {
        for has_unsaved_writes in [false, true] {
            let (mut state, session_id, inode_ids) = open_files();
            let (sessions, awaited_id) = (FencedSessions::from([(session_id, Epoch(9))]), inode_ids[FILE_COUNT - 1]);
            apply_change(&mut state, Change::CloseSession(CloseSession { session_id, has_unsaved_writes }));
            assert!(state.count_open_files(session_id) >= FILE_COUNT - MAX_RELEASED_FILE_COUNT);
            while state.get_session_phase(session_id).is_some() {
                let file_count = state.count_open_files(session_id);
                for change in plan_releases(&state, &sessions, &[awaited_id]) {
                    apply_change(&mut state, change);
                }
                assert!(file_count - state.count_open_files(session_id) <= MAX_RELEASED_FILE_COUNT);
                assert_eq!(state.count_file_holders(awaited_id), 0);
                assert_eq!(state.get_eviction_epoch(), Epoch(if has_unsaved_writes { 9 } else { 0 }));
            }
            assert!(inode_ids.iter().all(|inode_id| state.count_file_holders(*inode_id) == 0));
        }
    }
}

//! The life cycle of sessions.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochfs_protocol::map::EndSessions;
use epochfs_protocol::metadata::{ClientStatus, CloseSession, InodeId, MetadataError, OpenSession};
use epochfs_raft::StateError;
use epochfs_types::{Epoch, FeatureVersion, SessionId};
use serde::{Deserialize, Serialize};

use super::keys::{RowKind, get_session_key};
use super::{Event, State, StateResult, Topic};

const MAX_SESSION_COUNT: usize = 100_000;

/// Upper limit of the closed, and of the evicted sessions in one report to the map service.
const MAX_REPORTED_SESSION_COUNT: usize = 1024;

/// Upper limit of the files that one change releases from feature version 5 on, which bounds its duration.
pub const MAX_RELEASED_FILE_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionPhase {
    Active,
    /// Has saved everything, and remains until the map service has recorded its end.
    Closed,
    /// Keeps its handles and locks until the storage servers refuse it.
    Evicting,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Session {
    nonce: u64,
    client_name: String,
    timeout: Duration,
    phase: SessionPhase,
    /// The time with a reachable leader since its last renewal, or less. Zero while it renews.
    #[serde(with = "epochfs_types::since_v5")]
    silence: Duration,
    #[serde(skip)]
    pub open_files: BTreeSet<InodeId>,
}

impl State {
    pub(super) fn load_sessions(&mut self) -> Result<(), StateError> {
        for (key, session) in self.rows.scan::<Session>(RowKind::Session.get_keys_from(0, 0), usize::MAX)? {
            self.insert_session(SessionId(key.1), session);
        }
        Ok(())
    }

    fn insert_session(&mut self, session_id: SessionId, session: Session) {
        self.sessions_by_nonce.insert(session.nonce, session_id);
        self.sessions.insert(session_id, session);
    }

    /// Returns the phase of a session, or `None` if it has been removed.
    pub fn get_session_phase(&self, session_id: SessionId) -> Option<SessionPhase> {
        self.sessions.get(&session_id).map(|session| session.phase)
    }

    pub fn find_client_name(&self, session_id: SessionId) -> Option<String> {
        self.sessions.get(&session_id).map(|session| session.client_name.clone())
    }

    /// Returns an error unless the session may send requests.
    pub fn check_session(&self, session_id: SessionId) -> Result<(), MetadataError> {
        match self.get_session_phase(session_id) {
            Some(SessionPhase::Active) => Ok(()),
            _ => Err(MetadataError::SessionEnded),
        }
    }

    /// Returns whether the session has a file open that has another session, and a writer.
    pub fn shares_written_file(&self, session_id: SessionId) -> bool {
        let inode_ids = self.sessions.get(&session_id).into_iter().flat_map(|session| &session.open_files);
        let mut summaries = inode_ids.map(|inode_id| self.open_files[inode_id].summary);
        summaries.any(|summary| summary.has_several_sessions && summary.has_writer)
    }

    /// Returns the sessions in `phase`, with their timeouts.
    pub fn list_sessions(&self, phase: SessionPhase) -> impl Iterator<Item = (SessionId, Duration)> {
        self.sessions
            .iter()
            .filter(move |(_, session)| session.phase == phase)
            .map(|(session_id, session)| (*session_id, session.timeout))
    }

    pub fn get_silence(&self, session_id: SessionId) -> Duration {
        self.sessions.get(&session_id).map_or(Duration::ZERO, |session| session.silence)
    }

    pub fn iter_open_files(&self, session_id: SessionId) -> impl Iterator<Item = InodeId> {
        self.sessions.get(&session_id).into_iter().flat_map(|session| &session.open_files).copied()
    }

    pub fn count_open_files(&self, session_id: SessionId) -> usize {
        self.sessions.get(&session_id).map_or(0, |session| session.open_files.len())
    }

    pub fn has_open_file(&self, session_id: SessionId, inode_id: InodeId) -> bool {
        self.get_holder(inode_id, session_id).is_ok()
    }

    /// Returns the next report for the map service, if any ended session fails `is_reported`.
    pub fn get_ended_sessions(&self, is_reported: impl Fn(SessionId) -> bool) -> Option<EndSessions> {
        let list_batch = |phase| {
            self.list_sessions(phase)
                .map(|(session_id, _)| session_id)
                .filter(|session_id| !is_reported(*session_id))
                .take(MAX_REPORTED_SESSION_COUNT)
                .collect::<Vec<_>>()
        };
        let (closed, evicted) = (list_batch(SessionPhase::Closed), list_batch(SessionPhase::Evicting));
        (closed.len() + evicted.len() > 0).then_some(EndSessions { closed, evicted })
    }

    /// Returns the sessions that have not closed. Their `idle_time` is their timeout, until the leader sets it.
    pub fn list_clients(&self) -> Vec<ClientStatus> {
        let mut recall_counts = BTreeMap::new();
        for (session_id, _) in self.list_recalls() {
            *recall_counts.entry(session_id).or_default() += 1;
        }
        let sessions = self.sessions.iter().filter(|(_, session)| session.phase != SessionPhase::Closed);
        let clients = sessions.map(|(session_id, session)| ClientStatus {
            session_id: *session_id,
            client_name: session.client_name.clone(),
            idle_time: session.timeout,
            open_file_count: session.open_files.len() as u64,
            recalled_lease_count: recall_counts.get(session_id).copied().unwrap_or(0),
            supported_version: self.get_feature_version(),
            rates: None,
            load_report: None,
            is_evicting: session.phase == SessionPhase::Evicting,
        });
        clients.collect()
    }

    pub(super) fn open_session(&mut self, request: OpenSession, timeout: Duration) -> StateResult<SessionId> {
        self.header.check_not_restoring()?;
        if let Some(session_id) = self.sessions_by_nonce.get(&request.nonce) {
            return Ok(*session_id);
        }
        if self.sessions.len() >= MAX_SESSION_COUNT {
            return Err(MetadataError::Invalid(format!("the limit of {MAX_SESSION_COUNT} sessions is reached")).into());
        }
        self.header.last_session_id += 1;
        let session_id = SessionId(self.header.last_session_id);
        let OpenSession { nonce, client_name } = request;
        let (silence, open_files) = Default::default();
        let session = Session { nonce, client_name, timeout, phase: SessionPhase::Active, silence, open_files };
        self.rows.put(get_session_key(session_id), &session);
        self.insert_session(session_id, session);
        self.events.push(Event::SessionOpened(session_id, timeout));
        Ok(session_id)
    }

    pub(super) fn close_session(&mut self, request: &CloseSession) -> StateResult<()> {
        if request.has_unsaved_writes {
            self.end_session(request.session_id, SessionPhase::Evicting);
        } else if self.check_session(request.session_id).is_ok() {
            self.end_session(request.session_id, SessionPhase::Closed);
            let is_bounded = self.get_feature_version() >= FeatureVersion::V5;
            self.release_session(
                request.session_id,
                None,
                if is_bounded { MAX_RELEASED_FILE_COUNT } else { usize::MAX },
            )?;
        }
        Ok(())
    }

    pub(super) fn record_silences(&mut self, silences: &[(SessionId, Duration)]) {
        for &(session_id, silence) in silences {
            if let Some(session) = self.sessions.get_mut(&session_id) {
                session.silence = silence;
                self.rows.put(get_session_key(session_id), session);
            }
        }
    }

    /// Moves an active session to `phase`.
    pub(super) fn end_session(&mut self, session_id: SessionId, phase: SessionPhase) {
        let Some(session) = self.sessions.get_mut(&session_id) else { return };
        if session.phase == SessionPhase::Active {
            session.phase = phase;
            self.rows.put(get_session_key(session_id), session);
            self.events.push(Event::SessionEnded(session_id));
            self.emit_change(Topic::Session(session_id));
            self.emit_change(Topic::EndedSessions);
        }
    }

    pub(super) fn remove_sessions(&mut self, session_ids: &[SessionId], epoch: Epoch) -> StateResult<()> {
        for &session_id in session_ids {
            match self.get_session_phase(session_id) {
                Some(SessionPhase::Evicting) => self.release_session(session_id, Some(epoch), usize::MAX)?,
                Some(SessionPhase::Closed) if self.count_open_files(session_id) > 0 => {
                    self.release_session(session_id, None, usize::MAX)?
                }
                _ => {}
            }
            let Some(session) = self.sessions.remove(&session_id) else { continue };
            self.sessions_by_nonce.remove(&session.nonce);
            self.rows.remove(get_session_key(session_id));
            for (key, ()) in self.rows.scan(RowKind::Slot.get_keys_within(session_id.0, 0), usize::MAX)? {
                self.rows.remove(key);
            }
            self.emit_change(Topic::Session(session_id));
        }
        Ok(())
    }

    pub(super) fn release_ended_files(
        &mut self,
        session_id: SessionId,
        epoch: Epoch,
        inode_ids: &[InodeId],
    ) -> StateResult<()> {
        let eviction_epoch = match self.get_session_phase(session_id) {
            Some(SessionPhase::Evicting) => Some(epoch),
            Some(SessionPhase::Closed) => None,
            Some(SessionPhase::Active) | None => return Ok(()),
        };
        self.release_files(session_id, eviction_epoch, inode_ids)?;
        self.emit_change(Topic::Session(session_id));
        Ok(())
    }

    /// Releases all leases and credits of an ended session, and up to `max_file_count` of its files.
    fn release_session(
        &mut self,
        session_id: SessionId,
        eviction_epoch: Option<Epoch>,
        max_file_count: usize,
    ) -> StateResult<()> {
        self.release_removal_leases(session_id);
        // Until now, they have covered the unsaved writes of the files that were not released yet.
        self.release_credits(session_id);
        self.release_files(
            session_id,
            eviction_epoch,
            &Vec::from_iter(self.iter_open_files(session_id).take(max_file_count)),
        )
    }

    /// Releases the retention leases of an ended session, and those of `inode_ids` that it still has open.
    fn release_files(
        &mut self,
        session_id: SessionId,
        eviction_epoch: Option<Epoch>,
        inode_ids: &[InodeId],
    ) -> StateResult<()> {
        if let Some(epoch) = eviction_epoch {
            self.raise_eviction_epoch(epoch);
        }
        self.record_unreported_opens(session_id)?;
        self.release_retention_leases(session_id)?;
        for &inode_id in inode_ids {
            if !self.has_open_file(session_id, inode_id) {
                continue;
            }
            if let Some(epoch) = eviction_epoch {
                self.mark_interrupted_writer(inode_id, session_id)?;
                self.schedule_eviction_repairs(inode_id, session_id, epoch)?;
            }
            self.update_holder(inode_id, session_id, |holder| holder.handles.clear())?;
        }
        Ok(())
    }
}

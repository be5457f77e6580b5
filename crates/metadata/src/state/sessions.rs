//! The life cycle of sessions.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochfs_protocol::map::EndSessions;
use epochfs_protocol::metadata::{ClientStatus, CloseSession, InodeId, MetadataError, OpenSession};
use epochfs_raft::StateError;
use epochfs_types::{Epoch, SessionId};
use serde::{Deserialize, Serialize};

use super::keys::{RowKind, get_session_key};
use super::{Event, State, StateResult, Topic};

const MAX_SESSION_COUNT: usize = 100_000;

/// Upper limit of the sessions that one change removes, which bounds its duration.
const MAX_REMOVED_SESSION_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionPhase {
    Active,
    /// Has released everything, and remains until the map service has recorded its end.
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

    /// Returns the next report for the map service, if there are ended sessions.
    pub fn get_ended_sessions(&self) -> Option<EndSessions> {
        let list_batch = |phase| {
            self.list_sessions(phase)
                .map(|(session_id, _)| session_id)
                .take(MAX_REMOVED_SESSION_COUNT)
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
        let session = Session { nonce, client_name, timeout, phase: SessionPhase::Active, open_files: BTreeSet::new() };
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
            self.release_files(request.session_id, None)?;
        }
        Ok(())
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
            if self.get_session_phase(session_id) == Some(SessionPhase::Evicting) {
                self.header.eviction_epoch = self.header.eviction_epoch.max(epoch);
                self.header.minimum_epoch = self.header.minimum_epoch.max(epoch);
                self.release_files(session_id, Some(epoch))?;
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

    fn release_files(&mut self, session_id: SessionId, eviction_epoch: Option<Epoch>) -> StateResult<()> {
        self.release_removal_leases(session_id);
        self.release_credits(session_id);
        self.record_unreported_opens(session_id)?;
        self.release_retention_leases(session_id)?;
        for inode_id in self.sessions[&session_id].open_files.clone() {
            if let Some(epoch) = eviction_epoch {
                self.mark_interrupted_writer(inode_id, session_id)?;
                self.schedule_eviction_repairs(inode_id, session_id, epoch)?;
            }
            self.update_holder(inode_id, session_id, |holder| holder.handles.clear())?;
        }
        Ok(())
    }
}

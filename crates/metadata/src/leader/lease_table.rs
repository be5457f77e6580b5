//! The leader's state machine of directory leases. It has no clock and no I/O.
//!
//! Invariant: from the moment at which a [`Ticket`] has no [`Conflict`] until it is finished, no other session can use
//! a lease on what its mutation changes.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use epochfs_protocol::metadata::{DIRECTORY_LEASE_TIME, InodeId, LeaseGrant, Notification, RecallCursor};
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::SessionId;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::time::Instant;

use super::inherited_leases::InheritedLeases;
use crate::state::{Event, Topic};

/// A directory is not leased for this long after another session's change, so concurrent creates need no recalls.
const CONTENTION_TIME: Duration = Duration::from_millis(250);
/// The leases on a directory are recalled this long after its last grant, which frees their memory on both sides.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The leases that show an old access time are recalled once their directory has had no further access for this time.
/// A reader of all files of a large directory then fetches it again once, and not after each batch of its reads.
const ACCESS_QUIET_TIME: Duration = Duration::from_millis(1500);
/// They are recalled after this time in any case.
const MAX_ACCESS_RECALL_DELAY: Duration = Duration::from_secs(600);
/// Upper limit of the leased directories and files. At the limit, all read leases are recalled.
const MAX_INODE_COUNT: usize = 4 << 20;
const MAX_REPLY_RECALL_COUNT: usize = 4096;

struct SessionLeases {
    /// The session uses no read lease after this time, unless it has applied all recalls so far.
    expiry_time: Instant,
    recall_count: u64,
    /// The directories of the last recalls.
    unconfirmed_ids: VecDeque<InodeId>,
}

impl SessionLeases {
    fn new(now: Instant) -> Self {
        Self { expiry_time: now, recall_count: 0, unconfirmed_ids: VecDeque::new() }
    }
}

#[derive(Default)]
struct DirectoryLeases {
    reader_ids: BTreeSet<SessionId>,
    /// The unconfirmed recalls, each with its sequence number and the time at which its lease expires.
    recalls: BTreeMap<SessionId, (u64, Instant)>,
    /// The latest of those times.
    recall_deadline: Option<Instant>,
    /// The sequence number of each session's unconfirmed recall, also after its lease has expired.
    unconfirmed_readers: BTreeMap<SessionId, u64>,
    /// The files whose attributes a lease has covered.
    file_ids: Vec<InodeId>,
    last_grant_time: Option<Instant>,
    /// The times of the first and the last change of an access time that the leases do not show.
    access_times: Option<(Instant, Instant)>,
}

struct RecentChange {
    session_id: SessionId,
    time: Instant,
    /// Time of the last change by any other session.
    other_time: Option<Instant>,
}

/// What may not be leased while a mutation is in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Pin {
    Inode(InodeId),
    /// An earlier mutation in flight can give the name in a `rename` or `rmdir` to any subdirectory.
    Subdirectories(InodeId),
}

/// A mutation that is waiting or in flight. It must be passed to [`LeaseTable::finish_change`].
#[derive(Debug, Default)]
pub struct Ticket {
    pins: SmallVec<[Pin; 2]>,
}

/// The reason why a request must wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conflict {
    /// Read leases on the inode can be in use until this time.
    Readers(InodeId, Instant),
    /// Another session can have a file of the directory open without a handle.
    DeferredOpens(InodeId),
}

pub struct LeaseTable {
    leader_id: u64,
    /// The read leases of earlier leaders have expired at this time.
    grace_deadline: Instant,
    sessions: FxHashMap<SessionId, SessionLeases>,
    pub inherited: InheritedLeases,
    directories: BTreeMap<InodeId, DirectoryLeases>,
    /// The directory through which each file was last leased.
    parent_ids: FxHashMap<InodeId, InodeId>,
    pin_counts: FxHashMap<Pin, usize>,
    recent_changes: FxHashMap<InodeId, RecentChange>,
    events: Vec<Event>,
}

impl LeaseTable {
    pub fn new(leader_id: u64, grace_deadline: Instant) -> Self {
        let (sessions, directories, parent_ids, pin_counts, recent_changes, events) = Default::default();
        Self {
            leader_id,
            grace_deadline,
            sessions,
            inherited: InheritedLeases::default(),
            directories,
            parent_ids,
            pin_counts,
            recent_changes,
            events,
        }
    }

    /// Returns the notifications and wake-ups since the last call.
    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    /// Extends the session's read leases, and returns a grant without directories.
    pub fn renew_leases(&mut self, session_id: SessionId, now: Instant) -> LeaseGrant {
        let session = self.sessions.entry(session_id).or_insert_with(|| SessionLeases::new(now));
        session.expiry_time = now + DIRECTORY_LEASE_TIME;
        let skipped_count = session.unconfirmed_ids.len().saturating_sub(MAX_REPLY_RECALL_COUNT);
        LeaseGrant {
            cursor: RecallCursor { leader_id: self.leader_id, sequence: session.recall_count },
            recalled_ids: session.unconfirmed_ids.range(skipped_count..).copied().collect(),
            ..LeaseGrant::default()
        }
    }

    fn is_pinned(&self, pin: Pin) -> bool {
        self.pin_counts.contains_key(&pin) && is_safeguard_enabled(Safeguard::MutationPin)
    }

    fn is_full(&self) -> bool {
        self.directories.len() + self.parent_ids.len() >= MAX_INODE_COUNT
    }

    /// Returns whether the inode is being changed, or another session has just changed it.
    pub fn is_contended(&self, session_id: SessionId, inode_id: InodeId, now: Instant) -> bool {
        let change_time = self
            .recent_changes
            .get(&inode_id)
            .and_then(|change| if change.session_id == session_id { change.other_time } else { Some(change.time) });
        self.is_pinned(Pin::Inode(inode_id)) || change_time.is_some_and(|time| now < time + CONTENTION_TIME)
    }

    pub fn is_reader(&self, session_id: SessionId, directory_id: InodeId) -> bool {
        self.directories.get(&directory_id).is_some_and(|directory| directory.reader_ids.contains(&session_id))
    }

    pub fn has_made_last_change(&self, session_id: SessionId, directory_id: InodeId) -> bool {
        self.recent_changes.get(&directory_id).is_some_and(|change| change.session_id == session_id)
    }

    /// Returns whether the session gets the read lease on `directory_id`, which is an entry of `parent_id`.
    pub fn grant_directory(
        &mut self,
        session_id: SessionId,
        directory_id: InodeId,
        parent_id: InodeId,
        now: Instant,
    ) -> bool {
        let may_be_replaced = directory_id != parent_id && self.is_pinned(Pin::Subdirectories(parent_id));
        if may_be_replaced || self.is_full() || self.is_contended(session_id, directory_id, now) {
            return false;
        }
        let directory = self.directories.entry(directory_id).or_default();
        directory.reader_ids.insert(session_id);
        directory.last_grant_time = Some(now);
        true
    }

    /// Returns whether the leases on `directory_id` now cover the attributes of `file_id`, whose only name is in it.
    pub fn cover_file(&mut self, directory_id: InodeId, file_id: InodeId) -> bool {
        let is_covered = !self.is_pinned(Pin::Inode(file_id));
        if is_covered && self.parent_ids.insert(file_id, directory_id) != Some(directory_id) {
            self.directories.entry(directory_id).or_default().file_ids.push(file_id);
        }
        is_covered
    }

    /// Returns the directory whose leases cover `inode_id`, or else `inode_id`.
    pub fn get_covering_id(&self, inode_id: InodeId) -> InodeId {
        self.parent_ids.get(&inode_id).copied().unwrap_or(inode_id)
    }

    /// Recalls the leases that conflict with a mutation, and grants no new ones until it is finished.
    ///
    /// `replaced_entries` has the parent of each name in a `rename` or `rmdir`, with the subdirectory of that name.
    pub fn begin_change(
        &mut self,
        session_id: SessionId,
        changed_ids: &[InodeId],
        replaced_entries: &[(InodeId, Option<InodeId>)],
        now: Instant,
    ) -> Ticket {
        let mut pins = SmallVec::new();
        for &inode_id in changed_ids {
            let covering_id = self.get_covering_id(inode_id);
            pins.push(Pin::Inode(inode_id));
            pins.extend((covering_id != inode_id).then_some(Pin::Inode(covering_id)));
            self.record_change(session_id, covering_id, now);
            self.recall_readers(covering_id, Some(session_id), now);
        }
        for &(parent_id, subdirectory_id) in replaced_entries {
            pins.push(Pin::Subdirectories(parent_id));
            if let Some(subdirectory_id) = subdirectory_id {
                pins.push(Pin::Inode(subdirectory_id));
                self.recall_readers(subdirectory_id, None, now);
            }
        }
        pins.iter().for_each(|pin| *self.pin_counts.entry(*pin).or_default() += 1);
        Ticket { pins }
    }

    /// Call it when the mutation has been applied, or will never be proposed.
    pub fn finish_change(&mut self, ticket: Ticket) {
        for pin in ticket.pins {
            if let Entry::Occupied(mut count) = self.pin_counts.entry(pin) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
        }
    }

    /// Schedules the recall of the leases that have the old access time of `inode_id`. Nothing waits for it.
    pub fn record_access(&mut self, inode_id: InodeId, now: Instant) {
        if let Some(directory) = self.directories.get_mut(&self.get_covering_id(inode_id)) {
            directory.access_times.get_or_insert((now, now)).1 = now;
        }
    }

    fn record_change(&mut self, session_id: SessionId, inode_id: InodeId, time: Instant) {
        let change = self.recent_changes.entry(inode_id).or_insert(RecentChange { session_id, time, other_time: None });
        let other_time = if change.session_id == session_id { change.other_time } else { Some(change.time) };
        *change = RecentChange { session_id, time, other_time };
    }

    pub fn recall_readers(&mut self, inode_id: InodeId, exempt_id: Option<SessionId>, now: Instant) {
        let Some(directory) = self.directories.get_mut(&inode_id) else { return };
        for session_id in directory.reader_ids.extract_if(.., |session_id| Some(*session_id) != exempt_id) {
            let Some(session) = self.sessions.get_mut(&session_id) else { continue };
            session.recall_count += 1;
            session.unconfirmed_ids.push_back(inode_id);
            directory.unconfirmed_readers.insert(session_id, session.recall_count);
            if now < session.expiry_time {
                directory.recalls.insert(session_id, (session.recall_count, session.expiry_time));
                directory.recall_deadline = directory.recall_deadline.max(Some(session.expiry_time));
            }
            let cursor = RecallCursor { leader_id: self.leader_id, sequence: session.recall_count };
            self.events.push(Event::Notify(session_id, Notification::RecallDirectory { inode_id, cursor }));
        }
    }

    pub fn confirm_recalls(&mut self, session_id: SessionId, cursor: RecallCursor) {
        let Some(session) = self.sessions.get_mut(&session_id).filter(|_| cursor.leader_id == self.leader_id) else {
            return;
        };
        let remaining_count = session.recall_count.saturating_sub(cursor.sequence) as usize;
        for inode_id in session.unconfirmed_ids.drain(..session.unconfirmed_ids.len().saturating_sub(remaining_count)) {
            self.inherited.remove_holder(inode_id, session_id);
            let Some(DirectoryLeases { recalls, unconfirmed_readers, .. }) = self.directories.get_mut(&inode_id) else {
                continue;
            };
            if unconfirmed_readers.get(&session_id).is_some_and(|sequence| *sequence <= cursor.sequence) {
                unconfirmed_readers.remove(&session_id);
            }
            if recalls.get(&session_id).is_some_and(|(sequence, _)| *sequence <= cursor.sequence) {
                recalls.remove(&session_id);
                self.events.extend(recalls.is_empty().then_some(Event::Changed(Topic::Directory(inode_id))));
            }
        }
    }

    /// Returns what keeps the mutation of `ticket` from being proposed.
    pub fn find_conflict(&self, ticket: &Ticket, now: Instant) -> Option<Conflict> {
        let mut inode_ids =
            ticket.pins.iter().filter_map(|pin| if let Pin::Inode(id) = pin { Some(*id) } else { None });
        inode_ids.find_map(|id| self.find_grace_conflict(id, now).or_else(|| self.find_reader_conflict(id, now)))
    }

    /// Returns a conflict while the read leases of an earlier leader can be in use.
    pub fn find_grace_conflict(&self, inode_id: InodeId, now: Instant) -> Option<Conflict> {
        let is_waiting = now < self.grace_deadline && is_safeguard_enabled(Safeguard::LeaderGracePeriod);
        is_waiting.then_some(Conflict::Readers(inode_id, self.grace_deadline))
    }

    fn find_reader_conflict(&self, inode_id: InodeId, now: Instant) -> Option<Conflict> {
        let directory = self.directories.get(&inode_id).filter(|directory| !directory.recalls.is_empty())?;
        let deadline = directory.recall_deadline.filter(|deadline| now < *deadline)?;
        is_safeguard_enabled(Safeguard::DirectoryRecall).then_some(Conflict::Readers(inode_id, deadline))
    }

    /// Returns `directory_id` with each session that has not confirmed its recall.
    pub fn iter_unconfirmed_readers(&self, directory_id: InodeId) -> impl Iterator<Item = (InodeId, SessionId)> {
        let directory = self.directories.get(&directory_id).into_iter();
        directory.flat_map(move |directory| directory.unconfirmed_readers.keys().map(move |id| (directory_id, *id)))
    }

    /// Recalls the read lease that an earlier leader can have granted. See [`InheritedLeases::insert_holder`].
    pub fn recall_inherited_lease(
        &mut self,
        session_id: SessionId,
        directory_id: InodeId,
        file_ids: Option<Vec<InodeId>>,
        now: Instant,
    ) {
        self.sessions.entry(session_id).or_insert_with(|| SessionLeases::new(now));
        self.directories.entry(directory_id).or_default().reader_ids.insert(session_id);
        self.inherited.insert_holder(directory_id, session_id, file_ids);
        self.recall_readers(directory_id, None, now);
    }

    /// Call it when a session has ended. Its client uses no lease any more.
    pub fn remove_session(&mut self, session_id: SessionId) {
        self.confirm_recalls(session_id, RecallCursor { leader_id: self.leader_id, sequence: u64::MAX });
        self.sessions.remove(&session_id);
    }

    /// Returns each directory on which a lease can be in use.
    pub fn list_directories(&self) -> Vec<InodeId> {
        self.directories.keys().copied().collect()
    }

    /// Recalls idle read leases, and forgets the directories that have no lease.
    pub fn sweep_directories(&mut self, now: Instant) {
        self.recent_changes.retain(|_, change| now < change.time + CONTENTION_TIME);
        let (is_full, mut idle_ids) = (self.is_full(), Vec::new());
        self.directories.retain(|directory_id, directory| {
            directory.recalls.retain(|_, (_, expiry_time)| now < *expiry_time);
            if !directory.recalls.is_empty() || !directory.unconfirmed_readers.is_empty() {
                return true;
            }
            if directory.reader_ids.is_empty() {
                for file_id in &directory.file_ids {
                    if self.parent_ids.get(file_id) == Some(directory_id) {
                        self.parent_ids.remove(file_id);
                    }
                }
                return false;
            }
            let is_recall_due = |(first_time, last_time): &mut (Instant, Instant)| {
                now >= (*last_time + ACCESS_QUIET_TIME).min(*first_time + MAX_ACCESS_RECALL_DELAY)
            };
            let has_old_times = directory.access_times.take_if(is_recall_due).is_some();
            if has_old_times || is_full || directory.last_grant_time.is_none_or(|time| time + IDLE_TIMEOUT <= now) {
                idle_ids.push(*directory_id);
            }
            true
        });
        idle_ids.into_iter().for_each(|directory_id| self.recall_readers(directory_id, None, now));
    }
}

#[cfg(test)]
mod tests;

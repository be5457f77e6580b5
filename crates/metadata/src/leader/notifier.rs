//! The leader's view of each session: its timer, and its undelivered notifications.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochfs_protocol::metadata::{
    DIRECTORY_LEASE_TIME, MAX_WAIT, MetadataError, Notification, NotificationCursor, TransferRates,
};
use epochfs_runtime::get_random_u64;
use epochfs_types::SessionId;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::invalidations::Invalidations;
use super::lease_table::LeaseTable;
use super::session_timer::SessionTimer;
use super::topics::Topics;
use crate::state::{Event, SessionPhase, State, Topic};

/// Upper limit of the notifications in one reply, and the queue length at which hints are dropped.
const MAX_NOTIFICATION_COUNT: usize = 4096;

struct SessionLink {
    timer: SessionTimer,
    rates: Option<TransferRates>,
    /// Unacknowledged notifications. Apart from hints, a handle has at most one of each kind.
    queue: VecDeque<Notification>,
    acknowledged_count: u64,
}

impl SessionLink {
    fn new(timeout: Duration) -> Self {
        let timer = SessionTimer::new(timeout, Duration::ZERO, Instant::now());
        Self { timer, rates: None, queue: VecDeque::new(), acknowledged_count: 0 }
    }
}

/// Turns the state machine's events into notifications and wake-ups.
pub struct Notifier {
    pub topics: Topics,
    pub invalidations: Invalidations,
    pub leader_id: u64,
    /// Is notified when a renewal waits for the end of a recorded silence.
    pub silence_ended: Notify,
    /// The time up to which the timers omit the leader's pauses. It is locked before `links`.
    check_time: Mutex<Instant>,
    /// No other lock is taken while it is held.
    leases: Mutex<LeaseTable>,
    /// The sessions that can still be renewed.
    links: Mutex<BTreeMap<SessionId, SessionLink>>,
}

impl Notifier {
    /// Starts the timeouts of all active sessions, and queues the outstanding recalls.
    pub fn new(state: &State) -> Self {
        let links = state
            .list_sessions(SessionPhase::Active)
            .map(|(session_id, timeout)| (session_id, SessionLink::new(timeout)));
        let may_have_readers = state.list_sessions(SessionPhase::Active).next().is_some();
        let grace_period = if may_have_readers { DIRECTORY_LEASE_TIME } else { Duration::ZERO };
        let leader_id = get_random_u64();
        let notifier = Self {
            topics: Topics::default(),
            invalidations: Invalidations::default(),
            leader_id,
            silence_ended: Notify::new(),
            check_time: Mutex::new(Instant::now()),
            leases: Mutex::new(LeaseTable::new(leader_id, Instant::now() + grace_period)),
            links: Mutex::new(links.collect()),
        };
        notifier.handle_events(
            state.list_recalls().into_iter().map(|(session_id, recall)| Event::Notify(session_id, recall)),
        );
        notifier
    }

    /// Calls `update` with the table of directory leases and the current time, and delivers the resulting events.
    pub(super) fn update_leases<T>(&self, update: impl FnOnce(&mut LeaseTable, Instant) -> T) -> T {
        let mut table = self.leases.lock();
        let (value, events) = (update(&mut table, Instant::now()), table.take_events());
        drop(table);
        if !events.is_empty() {
            self.handle_events(events);
        }
        value
    }

    pub fn handle_events(&self, events: impl IntoIterator<Item = Event>) {
        let mut links = self.links.lock();
        self.topics.publish(events.into_iter().filter_map(|event| match event {
            Event::Changed(topic) => Some(topic),
            Event::SharedFileOpened(inode_id, session_id) => {
                self.invalidations.add_session(inode_id, session_id);
                None
            }
            Event::SizeKnown(inode_id, session_id, handle_id, size) => {
                self.invalidations.record_opened_size(inode_id, session_id, handle_id, size);
                None
            }
            Event::FileClosed(inode_id, session_id) => {
                self.invalidations.remove_session(inode_id, session_id);
                None
            }
            Event::Notify(session_id, notification) => {
                let is_hint = matches!(notification, Notification::LeaseAvailable { .. });
                if let Some(link) =
                    links.get_mut(&session_id).filter(|link| !is_hint || link.queue.len() < MAX_NOTIFICATION_COUNT)
                {
                    link.queue.push_back(notification);
                    if !is_hint {
                        link.timer.set_awaited(true, Instant::now());
                    }
                }
                Some(Topic::Notifications(session_id))
            }
            Event::SessionOpened(session_id, timeout) => {
                links.insert(session_id, SessionLink::new(timeout));
                Some(Topic::Notifications(session_id))
            }
            Event::Accessed(inode_id) => {
                self.leases.lock().record_access(inode_id, Instant::now());
                None
            }
            Event::SessionEnded(session_id) => {
                links.remove(&session_id);
                self.leases.lock().remove_session(session_id);
                Some(Topic::Notifications(session_id))
            }
        }));
    }

    /// Restarts the session's timeout, discards the notifications up to `cursor`, and returns the timeout.
    pub fn renew_session(
        &self,
        session_id: SessionId,
        cursor: NotificationCursor,
        rates: Option<TransferRates>,
    ) -> Result<Duration, MetadataError> {
        let mut links = self.links.lock();
        let link =
            links.get_mut(&session_id).filter(|link| link.timer.is_renewable).ok_or(MetadataError::SessionEnded)?;
        link.timer.record_renewal(Instant::now());
        link.rates = rates;
        if cursor.leader_id == self.leader_id {
            let count = cursor.sequence.saturating_sub(link.acknowledged_count).min(link.queue.len() as u64);
            link.queue.drain(..count as usize);
            link.acknowledged_count += count;
        }
        Ok(link.timer.timeout)
    }

    /// Calls `update` with the session's timer and the current time, unless the session has ended.
    pub(super) fn update_timer<T>(
        &self,
        session_id: SessionId,
        update: impl FnOnce(&mut SessionTimer, Instant) -> T,
    ) -> Option<T> {
        self.links.lock().get_mut(&session_id).map(|link| update(&mut link.timer, Instant::now()))
    }

    /// Lets the session time out with its leases. By then its client no longer trusts its cache, even if it is paused or cut off.
    pub fn refuse_renewals(&self, session_id: SessionId) {
        self.update_timer(session_id, |timer, _| timer.refuse_renewals());
    }

    /// Returns the first unacknowledged notifications, and the cursor that acknowledges them.
    pub fn get_notifications(
        &self,
        session_id: SessionId,
    ) -> Result<(Vec<Notification>, NotificationCursor), MetadataError> {
        let links = self.links.lock();
        let link = links.get(&session_id).ok_or(MetadataError::SessionEnded)?;
        let notifications: Vec<_> = link.queue.iter().take(MAX_NOTIFICATION_COUNT).copied().collect();
        let sequence = link.acknowledged_count + notifications.len() as u64;
        Ok((notifications, NotificationCursor { leader_id: self.leader_id, sequence }))
    }

    pub fn get_idle_time(&self, session_id: SessionId) -> Option<Duration> {
        self.update_timer(session_id, |timer, now| timer.get_idle_time(now))
    }

    /// Returns the rates of the session's last renewal, unless the next one is overdue.
    pub fn get_rates(&self, session_id: SessionId) -> Option<TransferRates> {
        self.links.lock().get(&session_id).filter(|link| link.timer.get_idle_time(Instant::now()) < 2 * MAX_WAIT)?.rates
    }

    /// Starts the timeout of each session of `silences` from its silence.
    pub fn restart_timers(&self, silences: impl Iterator<Item = (SessionId, Duration)>) {
        *self.check_time.lock() = Instant::now();
        for (session_id, silence) in silences {
            self.update_timer(session_id, |timer, now| {
                let is_awaited = timer.get_stall_time(now).is_some();
                *timer = SessionTimer::new(timer.timeout, silence, now);
                timer.set_awaited(is_awaited, now);
            });
        }
    }

    /// Returns the sessions that had timed out at `time`, and refuses their renewals from now on.
    ///
    /// `is_skipped` gets the time since the last call, and returns whether no client could reach the leader during it.
    pub fn expire_sessions(&self, time: Instant, is_skipped: impl FnOnce(Duration) -> bool) -> Vec<SessionId> {
        let (mut check_time, mut links) = (self.check_time.lock(), self.links.lock());
        let gap = time - std::mem::replace(&mut *check_time, time);
        if is_skipped(gap) {
            links.values_mut().for_each(|link| link.timer.skip_time(gap, Instant::now()));
        }
        let expired_links = links.extract_if(.., |_, link| link.timer.has_timed_out(time));
        expired_links.map(|(session_id, _)| session_id).collect()
    }

    /// Returns the result of [`SessionTimer::begin_silence_record`] for each session that has one.
    pub fn begin_silence_records(&self) -> Vec<(SessionId, Duration)> {
        let (check_time, mut links) = (self.check_time.lock(), self.links.lock());
        links.iter_mut().filter_map(|(id, link)| Some((*id, link.timer.begin_silence_record(*check_time)?))).collect()
    }

    /// Returns the sessions that, at `time`, had been awaited for `min_stall_time` without a request.
    pub fn list_stalled_sessions(&self, time: Instant, min_stall_time: Duration) -> Vec<SessionId> {
        let links = self.links.lock();
        let stalled_links = links.iter().filter(|(_, link)| link.timer.get_stall_time(time) >= Some(min_stall_time));
        stalled_links.map(|(session_id, _)| *session_id).collect()
    }
}

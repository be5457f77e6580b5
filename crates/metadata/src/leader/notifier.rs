//! The leader's view of each session: the time of its last renewal, and its undelivered notifications.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochfs_protocol::metadata::{
    DIRECTORY_LEASE_TIME, MAX_LEASE_TIME, MAX_WAIT, MetadataError, Notification, NotificationCursor, TransferRates,
};
use epochfs_runtime::get_random_u64;
use epochfs_types::SessionId;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::invalidations::Invalidations;
use super::lease_table::LeaseTable;
use super::topics::Topics;
use crate::state::{Event, SessionPhase, State, Topic};

/// Upper limit of the notifications in one reply, and the queue length at which hints are dropped.
const MAX_NOTIFICATION_COUNT: usize = 4096;

struct SessionLink {
    timeout: Duration,
    last_renewal_time: Instant,
    /// The arrival of a request delays the timeout, but does not extend the validity that the client assumes.
    last_request_time: Instant,
    rates: Option<TransferRates>,
    is_renewable: bool,
    /// Unacknowledged notifications. Apart from hints, a handle has at most one of each kind.
    queue: VecDeque<Notification>,
    acknowledged_count: u64,
}

impl SessionLink {
    fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            last_renewal_time: Instant::now(),
            last_request_time: Instant::now(),
            rates: None,
            is_renewable: true,
            queue: VecDeque::new(),
            acknowledged_count: 0,
        }
    }

    /// Requests do not delay an eviction that has been ordered.
    fn has_timed_out(&self, time: Instant) -> bool {
        let is_overdue = |start_time| time.duration_since(start_time) > self.timeout;
        is_overdue(self.last_renewal_time) && (!self.is_renewable || is_overdue(self.last_request_time))
    }
}

/// Turns the state machine's events into notifications and wake-ups.
pub struct Notifier {
    pub topics: Topics,
    pub invalidations: Invalidations,
    pub leader_id: u64,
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
        let link = links.get_mut(&session_id).filter(|link| link.is_renewable).ok_or(MetadataError::SessionEnded)?;
        (link.last_renewal_time, link.rates) = (Instant::now(), rates);
        if cursor.leader_id == self.leader_id {
            let count = cursor.sequence.saturating_sub(link.acknowledged_count).min(link.queue.len() as u64);
            link.queue.drain(..count as usize);
            link.acknowledged_count += count;
        }
        Ok(link.timeout)
    }

    /// Records that a request of the session has arrived, which shows that its client runs.
    pub fn record_request(&self, session_id: SessionId) {
        if let Some(link) = self.links.lock().get_mut(&session_id) {
            link.last_request_time = Instant::now();
        }
    }

    /// Lets the session time out with its leases. By then its client no longer trusts its cache, even if it is paused or cut off.
    pub fn refuse_renewals(&self, session_id: SessionId) {
        if let Some(link) = self.links.lock().get_mut(&session_id) {
            (link.is_renewable, link.timeout) = (false, link.timeout.min(MAX_LEASE_TIME));
        }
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
        self.links.lock().get(&session_id).map(|link| link.last_renewal_time.elapsed())
    }

    /// Returns the rates of the session's last renewal, unless the next one is overdue.
    pub fn get_rates(&self, session_id: SessionId) -> Option<TransferRates> {
        self.links.lock().get(&session_id).filter(|link| link.last_renewal_time.elapsed() < 2 * MAX_WAIT)?.rates
    }

    /// Restarts every timeout.
    pub fn renew_all_sessions(&self) {
        self.links.lock().values_mut().for_each(|link| link.last_renewal_time = Instant::now());
    }

    /// Returns the sessions that had timed out at `time`, and refuses their renewals from now on.
    pub fn expire_sessions(&self, time: Instant) -> Vec<SessionId> {
        let mut links = self.links.lock();
        let expired_links = links.extract_if(.., |_, link| link.has_timed_out(time));
        expired_links.map(|(session_id, _)| session_id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn requests_delay_only_the_timeout_of_a_renewable_session() {
        let start_time = Instant::now();
        for (renewal_seconds, request_seconds, is_renewable, expected_seconds) in
            [(0, 0, true, 11), (0, 7, true, 18), (7, 0, true, 18), (0, 7, false, 11), (7, 0, false, 18)]
        {
            let link = SessionLink {
                last_renewal_time: start_time + renewal_seconds * SECOND,
                last_request_time: start_time + request_seconds * SECOND,
                is_renewable,
                ..SessionLink::new(10 * SECOND)
            };
            let timeout_seconds = (0..30).find(|seconds| link.has_timed_out(start_time + *seconds * SECOND));
            assert_eq!(timeout_seconds, Some(expected_seconds));
        }
    }
}

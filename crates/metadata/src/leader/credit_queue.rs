//! Keeps later requests from getting the credits that a waiting request has recalled. The limits do not depend on it.
//!
//! Clients repeat a request that gets `LeaseHeld`, and it keeps its ticket meanwhile. Only earlier requests can defer
//! one, and only those that have already recalled credits can overtake one, so each request is decided eventually.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use epochfs_protocol::metadata::{InodeId, QuotaAccount};
use epochfs_types::SessionId;

use crate::state::{CreditDemand, CreditGroup};

/// A request that is not repeated within this time loses its ticket. Clients repeat theirs within 0.5 s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// Longest time for which a refusal waits for the correction of estimates, which needs the storage servers.
const CORRECTION_TIMEOUT: Duration = Duration::from_secs(30);
const EXPIRY_INTERVAL: Duration = Duration::from_millis(100);

/// Identifies the attempts of one request: its session, account, length, file and offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestKey(SessionId, QuotaAccount, u64, InodeId, u64);

impl RequestKey {
    pub fn get_quota_id(self) -> InodeId {
        self.1.quota_id
    }
}

struct QueuedRequest {
    ticket: u64,
    awaited_groups: BTreeSet<CreditGroup>,
    is_allocation: bool,
    expiry_time: Instant,
    /// The number of finished passes over the estimates before its first refusal, and the time of that.
    first_refusal: Option<(u64, Instant)>,
}

#[derive(Default)]
pub struct CreditQueue {
    requests: BTreeMap<RequestKey, QueuedRequest>,
    /// Each of the `awaited_groups` of each request, with its ticket.
    waiters: BTreeSet<(CreditGroup, u64)>,
    last_ticket: u64,
    last_expiry_time: Option<Instant>,
}

impl CreditQueue {
    /// Records an attempt of a request. Returns `None` if it must not be proposed yet.
    pub fn admit_request(&mut self, session_id: SessionId, demand: CreditDemand, now: Instant) -> Option<RequestKey> {
        self.remove_expired_requests(now);
        let CreditDemand { account, inode_id, range, joined_groups, awaited_groups } = demand;
        let key = RequestKey(session_id, account, range.end - range.start, inode_id, range.start);
        self.last_ticket += 1;
        let request = self.requests.entry(key).or_insert(QueuedRequest {
            ticket: self.last_ticket,
            awaited_groups: BTreeSet::new(),
            is_allocation: joined_groups.is_empty(),
            expiry_time: now,
            first_refusal: None,
        });
        request.expiry_time = now + REQUEST_TIMEOUT;
        let has_earlier_waiter = |group| self.waiters.range((group, 0)..(group, request.ticket)).next().is_some();
        // The waiters are not ordered among themselves, because each step would take the retry delay of a client.
        if request.awaited_groups.is_empty() && joined_groups.into_iter().any(has_earlier_waiter) {
            return None;
        }
        self.waiters.extend(awaited_groups.iter().map(|group| (*group, request.ticket)));
        request.awaited_groups.extend(awaited_groups);
        Some(key)
    }

    /// Returns whether a refused attempt, which followed `pass_count` passes over the estimates, must be repeated.
    pub fn defer_refusal(&mut self, key: RequestKey, pass_count: u64, now: Instant) -> bool {
        let Some(request) = self.requests.get_mut(&key) else { return true };
        let (first_count, time) = *request.first_refusal.get_or_insert((pass_count, now));
        // The first of the two can have started before the refusal.
        pass_count < first_count + 2 && now < time + CORRECTION_TIMEOUT
    }

    /// Returns the file and the offsets of a request, unless it is an allocation.
    pub fn find_written_range(&self, key: RequestKey) -> Option<(InodeId, Range<u64>)> {
        let RequestKey(_, _, length, inode_id, offset) = key;
        self.requests.get(&key).filter(|request| !request.is_allocation).map(|_| (inode_id, offset..offset + length))
    }

    /// Call it when the client is told to repeat the request.
    pub fn renew_request(&mut self, key: RequestKey, now: Instant) {
        self.requests.entry(key).and_modify(|request| request.expiry_time = now + REQUEST_TIMEOUT);
    }

    /// Also removes the session's writes that fit into the rest of `granted_bytes`, because it does not repeat them.
    pub fn finish_request(&mut self, key: RequestKey, granted_bytes: u64) {
        let RequestKey(session_id, account, length, ..) = key;
        let build_bound = |length| RequestKey(session_id, account, length, InodeId(u64::MAX), u64::MAX);
        let covered = self.requests.range(build_bound(0)..=build_bound(granted_bytes.saturating_sub(length)));
        let keys = Vec::from_iter(covered.filter(|(_, request)| !request.is_allocation).map(|(key, _)| *key));
        keys.into_iter().chain([key]).for_each(|key| self.remove_request(key));
    }

    fn remove_request(&mut self, key: RequestKey) {
        if let Some(request) = self.requests.remove(&key) {
            request.awaited_groups.into_iter().for_each(|group| _ = self.waiters.remove(&(group, request.ticket)));
        }
    }

    fn remove_expired_requests(&mut self, now: Instant) {
        if self.last_expiry_time.is_none_or(|time| time + EXPIRY_INTERVAL <= now) {
            self.last_expiry_time = Some(now);
            let expired = self.requests.iter().filter(|(_, request)| request.expiry_time <= now);
            Vec::from_iter(expired.map(|(key, _)| *key)).into_iter().for_each(|key| self.remove_request(key));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends an attempt of a write of `length` bytes under the quota `quota_id`.
    fn send_attempt(
        queue: &mut CreditQueue,
        (session_id, quota_id, length): (u64, u64, u64),
        needs_recall: bool,
        now: Instant,
    ) -> Option<RequestKey> {
        let account = QuotaAccount { quota_id: InodeId(quota_id), user_id: 0 };
        let joined_groups = vec![CreditGroup::Scope(account.quota_id, None)];
        let awaited_groups = if needs_recall { joined_groups.clone() } else { Vec::new() };
        let demand = CreditDemand { account, inode_id: InodeId(9), range: 0..length, joined_groups, awaited_groups };
        queue.admit_request(SessionId(session_id), demand, now)
    }

    #[test]
    fn waiter_defers_only_later_requests_under_its_quota() {
        let (queue, now) = (&mut CreditQueue::default(), Instant::now());
        let [first, second, third] = [1, 2, 3].map(|session_id| (session_id, 1, 10));
        let key = send_attempt(queue, first, true, now).unwrap();
        assert_eq!(send_attempt(queue, second, false, now), None);
        assert!(send_attempt(queue, (2, 2, 10), false, now).is_some());
        assert_eq!(send_attempt(queue, first, false, now), Some(key));
        queue.finish_request(key, 10);
        assert!(send_attempt(queue, third, true, now).is_some());
        assert!(send_attempt(queue, second, false, now).is_some());
        assert_eq!(send_attempt(queue, first, false, now), None);
    }

    #[test]
    fn request_that_is_not_repeated_stops_deferring() {
        let (queue, now) = (&mut CreditQueue::default(), Instant::now());
        let key = send_attempt(queue, (1, 1, 10), true, now).unwrap();
        queue.renew_request(key, now + REQUEST_TIMEOUT / 2);
        assert_eq!(send_attempt(queue, (2, 1, 10), false, now + REQUEST_TIMEOUT), None);
        assert!(send_attempt(queue, (2, 1, 10), false, now + 2 * REQUEST_TIMEOUT).is_some());
    }

    #[test]
    fn refusal_waits_for_a_whole_pass_over_the_estimates() {
        let (queue, now) = (&mut CreditQueue::default(), Instant::now());
        let key = send_attempt(queue, (1, 1, 10), false, now).unwrap();
        assert_eq!([5, 6, 7].map(|pass_count| queue.defer_refusal(key, pass_count, now)), [true, true, false]);
        assert!(!queue.defer_refusal(key, 5, now + CORRECTION_TIMEOUT));
    }

    #[test]
    fn credit_ends_the_writes_of_its_session_that_it_covers() {
        for (granted_bytes, is_admitted) in [(29, false), (30, true)] {
            let (queue, now) = (&mut CreditQueue::default(), Instant::now());
            let key = send_attempt(queue, (1, 1, 10), false, now).unwrap();
            send_attempt(queue, (1, 1, 20), true, now).unwrap();
            queue.finish_request(key, granted_bytes);
            assert_eq!(send_attempt(queue, (2, 1, 10), false, now).is_some(), is_admitted);
        }
    }
}

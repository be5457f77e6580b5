//! The attempts of one call. An attempt that exceeds its timeout starts a search for another leader, but stays open.
//!
//! Invariant: a leader's connection carries at most one unanswered copy of the request, and a late reply is used.
//! A queue of any length therefore drains. See `journal/design/metadata-overload.md`.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use epochfs_protocol::service::FORWARDING_FLAG;
use epochfs_protocol::{LeaderResponse, Method};
use epochfs_runtime::record_coverage;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::ServiceClient;
use crate::{Call, Payload, TransportError};

/// The member to which an attempt goes.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Route {
    pub address: String,
    /// Whether the member is asked to forward the request to its leader.
    pub is_forwarded: bool,
}

/// The calls of a [`ServiceClient`], and the replies of leaders to them.
#[derive(Default)]
pub(super) struct Progress {
    running_count: u64,
    reply_count: u64,
    /// The member that has last answered as the leader or for it, and when.
    last_reply: Option<(String, Instant)>,
    /// The same for the queries of the members, which show only that the leader's process is reachable.
    pub last_query_reply: Option<(String, Instant)>,
    /// The last value of [`crate::Channel::find_congestion_margin`]. It also applies to the members without a connection.
    pub congestion_margin: Duration,
}

impl Progress {
    pub fn has_running_calls(&self) -> bool {
        self.running_count > 0
    }
}

fn find_reply_time(reply: &Option<(String, Instant)>, address: &str) -> Option<Instant> {
    reply.as_ref().filter(|(other, _)| other == address).map(|(_, time)| *time)
}

pub(super) struct Attempts<'a, M> {
    client: &'a ServiceClient,
    request: &'a M,
    timeout: Duration,
    /// The value of [`Progress::reply_count`] once the calls that started before this one can all have their replies.
    expected_reply_count: u64,
    /// The attempts that have timed out and are still unanswered.
    overdue_calls: Mutex<Vec<(Route, Call<M>)>>,
}

impl<M> Drop for Attempts<'_, M> {
    fn drop(&mut self) {
        self.client.progress.lock().running_count -= 1;
    }
}

impl<'a, T, M: Method<Response = LeaderResponse<T>>> Attempts<'a, M> {
    pub fn new(client: &'a ServiceClient, request: &'a M, timeout: Duration) -> Self {
        let mut progress = client.progress.lock();
        let expected_reply_count = progress.reply_count + progress.running_count;
        progress.running_count += 1;
        Self { client, request, timeout, expected_reply_count, overdue_calls: Mutex::default() }
    }

    pub fn list_overdue_routes(&self) -> Vec<Route> {
        self.overdue_calls.lock().iter().map(|(route, _)| route.clone()).collect()
    }

    /// Returns whether a copy is overdue at `address`, and a leader there has answered another call within the timeout.
    pub fn is_queued_at(&self, address: &str) -> bool {
        let is_overdue = self.overdue_calls.lock().iter().any(|(route, _)| route.address == address);
        is_overdue && self.find_recent_reply_time(address).is_some()
    }

    fn find_recent_reply_time(&self, address: &str) -> Option<Instant> {
        let progress = self.client.progress.lock();
        let time =
            find_reply_time(&progress.last_reply, address).max(find_reply_time(&progress.last_query_reply, address));
        time.filter(|time| time.elapsed() < self.timeout)
    }

    /// Sends the request on `route`, or waits again for the copy that is there.
    ///
    /// The timeout restarts with each reply from that member, for as many replies as there were earlier calls.
    pub async fn run_attempt(&self, route: Route) -> Result<LeaderResponse<T>, TransportError> {
        let overdue_call = self.overdue_calls.lock().extract_if(.., |(other, _)| *other == route).next();
        let reply_time = overdue_call.as_ref().and_then(|_| self.find_recent_reply_time(&route.address));
        let mut start_time = reply_time.unwrap_or_else(Instant::now);
        let mut call = overdue_call.map(|(_, call)| call).unwrap_or_else(|| {
            let method_id = if route.is_forwarded { M::ID | FORWARDING_FLAG } else { M::ID };
            self.client.get_channel(&route.address).start_call_with_id(method_id, self.request, Payload::default())
        });
        loop {
            let has_earlier_calls = self.client.progress.lock().reply_count < self.expected_reply_count;
            let get_margin = || self.client.measure_congestion_margin(&route.address);
            if let Some(reply) = call.receive_reply_before(start_time + self.timeout, get_margin).await {
                return Ok(reply?.inspect(|_| self.record_reply(route.address)));
            }
            let reply_time = find_reply_time(&self.client.progress.lock().last_reply, &route.address);
            match reply_time.filter(|time| has_earlier_calls && *time > start_time) {
                Some(time) => start_time = time,
                None => break,
            }
        }
        self.overdue_calls.lock().push((route, call));
        Err(TransportError::TimedOut)
    }

    /// Like [`Self::run_attempt`]. While a copy is overdue elsewhere, only a member that may lead gets the request.
    pub async fn try_member(&self, address: &str, is_named_leader: bool) -> Result<LeaderResponse<T>, TransportError> {
        let (route, overdue_routes) =
            (Route { address: address.to_owned(), is_forwarded: false }, self.list_overdue_routes());
        if !is_named_leader && !overdue_routes.is_empty() && !overdue_routes.contains(&route) {
            match self.client.query_member(address, self.timeout).await {
                Ok(redirect) if redirect.leader_address.is_some() => return Ok(Err(redirect)),
                Err(error) if !error.is_permanent() => return Err(error),
                _ => {}
            }
        }
        self.run_attempt(route).await
    }

    /// Returns a leader's reply to an overdue attempt. It must be polled after each poll of [`Self::run_attempt`].
    pub async fn receive_late_reply(&self) -> (Route, T) {
        let (route, response) = poll_fn(|context| {
            let mut result = Poll::Pending;
            self.overdue_calls.lock().retain_mut(|(route, call)| {
                let Poll::Ready(reply) = call.poll_reply(context) else { return true };
                if let Ok(Ok(response)) = reply.map(|reply| reply.response) {
                    result = Poll::Ready((route.clone(), response));
                }
                false
            });
            result
        })
        .await;
        record_coverage("service: late reply used");
        self.record_reply(route.address.clone());
        (route, response)
    }

    fn record_reply(&self, address: String) {
        let mut progress = self.client.progress.lock();
        progress.reply_count += 1;
        progress.last_reply = Some((address, Instant::now()));
    }
}

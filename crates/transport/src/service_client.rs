//! Calls to the leader of a Raft service.

mod attempts;

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use epochfs_protocol::service::GetMemberAddresses;
use epochfs_protocol::{LeaderResponse, Method, NotLeader, Role};
use epochfs_runtime::{Backoff, Task, get_random_u64, spawn_owned};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::Instant;

use self::attempts::{Attempts, Progress, Route};
use crate::{Channel, Endpoint, Payload, TransportError};

const MIN_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// Time after which the search for the leader also tries the next member. A machine that is off never answers.
/// It is multiplied by the square of the unanswered attempts, so that overloaded members do not all get a handshake.
const SEARCH_DELAY: Duration = Duration::from_millis(300);
/// Mean time between two attempts to connect to the members that have no connection.
const STANDBY_CONNECT_INTERVAL: Duration = Duration::from_secs(30);
/// The timeout of a query that may be in a long queue. It exceeds the time after which a silent connection fails.
const QUEUED_QUERY_TIMEOUT: Duration = Duration::from_secs(15);

/// The result of a call, and the address to which it went.
type Attempt<T> = (Result<LeaderResponse<T>, TransportError>, String);

struct Members {
    /// The configured addresses. They are kept because a member's own list can be outdated.
    initial_addresses: Vec<String>,
    /// Those and the addresses that members have reported, in the order in which they are tried.
    addresses: Vec<String>,
    leader_address: Option<String>,
    /// Whether `leader_address` has answered a call as the leader. Only then is its list of the members current.
    is_leader_confirmed: bool,
    /// The follower through which calls go, while the leader does not answer directly.
    forwarder_address: Option<String>,
    has_logged_empty_service: bool,
}

impl Members {
    /// Returns each known address once, starting with the most likely leader.
    fn list_addresses(&self) -> impl Iterator<Item = &String> {
        let followers = self.addresses.iter().filter(|address| Some(*address) != self.leader_address.as_ref());
        self.leader_address.iter().chain(followers)
    }

    /// Moves `address` to the end, so that a caller whose timeout allows only one attempt still reaches the others.
    fn demote_address(&mut self, address: &str) {
        self.leader_address.take_if(|leader_address| leader_address == address);
        self.addresses.sort_by_key(|member_address| member_address == address);
    }

    fn apply_redirect(&mut self, NotLeader { leader_address, member_addresses }: NotLeader) {
        (self.leader_address, self.is_leader_confirmed) = (leader_address, false);
        self.add_addresses(member_addresses);
    }

    /// It drops no address, because `member_addresses` can come from a former member, which knows no current one.
    fn add_addresses(&mut self, mut member_addresses: Vec<String>) {
        member_addresses.retain(|address| !self.addresses.contains(address));
        self.addresses.splice(..0, member_addresses);
    }

    /// Applies the reply of the presumed leader at `address`. Returns whether it may still lead.
    fn apply_leader_reply(&mut self, address: &String, reply: NotLeader) -> bool {
        let may_lead = reply.leader_address.is_none() && reply.member_addresses.contains(address);
        if may_lead && self.is_leader_confirmed && self.leader_address.as_ref() == Some(address) {
            self.addresses
                .retain(|known| reply.member_addresses.contains(known) || self.initial_addresses.contains(known));
        }
        self.add_addresses(reply.member_addresses);
        may_lead
    }
}

/// Finds the leader of a Raft service, and follows changes of its members. Clones share what they have learned.
#[derive(Clone)]
pub struct ServiceClient {
    endpoint: Endpoint,
    members: Arc<Mutex<Members>>,
    progress: Arc<Mutex<Progress>>,
    /// Starts when a call has found the leader.
    refresh_task: Arc<OnceLock<Task>>,
}

impl ServiceClient {
    /// The channel of the connections to the members.
    pub const CHANNEL: u8 = 0;
    /// Time between two queries of the members. A query also tests the direct path to the leader.
    pub const REFRESH_INTERVAL: Duration = Duration::from_secs(3);

    /// Creates a client. One of `addresses` must belong to a member, which then reports the others.
    pub fn new(endpoint: Endpoint, addresses: Vec<String>) -> Self {
        let members = Members {
            initial_addresses: addresses.clone(),
            addresses,
            leader_address: None,
            is_leader_confirmed: false,
            forwarder_address: None,
            has_logged_empty_service: false,
        };
        Self {
            endpoint,
            members: Arc::new(Mutex::new(members)),
            progress: Arc::default(),
            refresh_task: Arc::default(),
        }
    }

    /// Returns the known addresses, starting with the most likely leader.
    pub fn get_addresses(&self) -> Vec<String> {
        self.members.lock().list_addresses().cloned().collect()
    }

    /// Keeps a connection to every member, and never returns.
    ///
    /// Without it, a change of the leader makes all clients start their handshakes at once, which delays the election.
    /// The intervals are random, so clients that start together do not connect together.
    pub async fn maintain_standby_connections(self) {
        loop {
            let factor = 0.5 + get_random_u64() as f64 / u64::MAX as f64;
            tokio::time::sleep(STANDBY_CONNECT_INTERVAL.mul_f64(factor)).await;
            let addresses = self.get_addresses();
            if addresses.first().is_some_and(|address| self.measure_congestion_margin(address).is_zero()) {
                addresses.iter().for_each(|address| self.get_channel(address).open_connection());
            }
        }
    }

    /// Learns new members, which the replies of a stable leader do not name, and ends forwarding when it is needless.
    async fn refresh_members(self) {
        loop {
            if !self.refresh_from_leader().await {
                self.refresh_from_all_members().await;
            }
            tokio::time::sleep(Self::REFRESH_INTERVAL).await;
        }
    }

    async fn query_member(&self, address: &str, timeout: Duration) -> Result<NotLeader, TransportError> {
        let mut call = self.get_channel(address).start_call(&GetMemberAddresses, Payload::default());
        let reply = call.receive_reply_before(Instant::now() + timeout, || self.measure_congestion_margin(address));
        reply.await.unwrap_or(Err(TransportError::TimedOut))
    }

    /// Returns the time to add to a timeout, because packets to `address` wait in the network.
    fn measure_congestion_margin(&self, address: &str) -> Duration {
        let margin = self.get_channel(address).find_congestion_margin();
        let mut progress = self.progress.lock();
        progress.congestion_margin = margin.unwrap_or(progress.congestion_margin);
        progress.congestion_margin
    }

    /// Asks the presumed leader, or else the forwarder. Returns whether either has a current list.
    async fn refresh_from_leader(&self) -> bool {
        let (leader_address, forwarder_address) = {
            let members = self.members.lock();
            (members.leader_address.clone(), members.forwarder_address.clone())
        };
        if let Some(address) = &leader_address {
            // A running call finds a new leader by itself, so the query can wait for as long as its connection lasts.
            let is_busy = forwarder_address.is_none() && self.progress.lock().has_running_calls();
            let timeout = if is_busy { QUEUED_QUERY_TIMEOUT } else { Self::REFRESH_INTERVAL };
            match self.query_member(address, timeout).await {
                Ok(reply) => {
                    let mut members = self.members.lock();
                    members.forwarder_address.take_if(|address| Some(&*address) == forwarder_address.as_ref());
                    let may_lead = members.apply_leader_reply(address, reply);
                    self.progress.lock().last_query_reply = may_lead.then(|| (address.clone(), Instant::now()));
                    return may_lead;
                }
                Err(_) if is_busy => return true,
                Err(_) => {}
            }
        }
        let Some(address) = forwarder_address else { return false };
        let Ok(mut reply) = self.query_member(&address, Self::REFRESH_INTERVAL).await else { return false };
        reply.leader_address.get_or_insert(address);
        self.members.lock().apply_redirect(reply);
        true
    }

    /// Keeps an idle process informed after its leader has left. It adopts only a leader that has answered itself.
    async fn refresh_from_all_members(&self) {
        let (addresses, previous_leader_address) = {
            let mut members = self.members.lock();
            members.is_leader_confirmed = false;
            (Vec::from_iter(members.list_addresses().cloned()), members.leader_address.clone())
        };
        let queries = addresses.iter().map(|address| async move {
            let reply = self.query_member(address, Self::REFRESH_INTERVAL).await.ok()?;
            self.members.lock().add_addresses(reply.member_addresses);
            Some((address, reply.leader_address))
        });
        let answers = Vec::from_iter(join_all(Vec::from_iter(queries)).await.into_iter().flatten());
        let mut named_addresses = answers.iter().filter_map(|(_, leader_address)| leader_address.as_ref());
        let leader_address = named_addresses.find(|address| answers.contains(&(address, None)));
        let mut members = self.members.lock();
        if leader_address.is_some() && !members.is_leader_confirmed && members.leader_address == previous_leader_address
        {
            members.leader_address = leader_address.cloned();
        }
    }

    fn get_channel(&self, address: &str) -> Channel {
        self.endpoint.get_channel(address, Self::CHANNEL)
    }

    /// Waits until the attempts at `pending_addresses` should no longer hold up the search.
    async fn wait_for_search_delay(&self, pending_addresses: &[String]) {
        tokio::time::sleep(SEARCH_DELAY * (pending_addresses.len() as u32).pow(2)).await;
        if let Some(address) = pending_addresses.last() {
            let extension = self.get_channel(address).get_timeout_extension();
            tokio::time::sleep(extension + self.measure_congestion_margin(address)).await;
        }
    }

    /// Sends `request` until a leader answers it, so the request must be idempotent.
    ///
    /// It fails only if every known address returns a permanent error, the caller's credential is revoked, or an
    /// administrator finds the map service empty. Wrap it in a timeout to bound the wait.
    ///
    /// After `attempt_timeout` without progress it looks for another leader or path, and still accepts the first reply.
    pub async fn call_leader<T, M: Method<Response = LeaderResponse<T>>>(
        &self,
        request: &M,
        attempt_timeout: Duration,
    ) -> Result<T, TransportError> {
        let attempts = Attempts::new(self, request, attempt_timeout);
        let route = {
            let members = self.members.lock();
            // A follower cannot confer the role of an administrator, whose connection uses a tunnel instead.
            match members.forwarder_address.clone().filter(|_| M::ROLE != Role::Administrator) {
                Some(address) => Some(Route { address, is_forwarded: true }),
                None => members.leader_address.clone().map(|address| Route { address, is_forwarded: false }),
            }
        };
        let mut failed_attempt = None;
        if let Some(route) = route {
            match attempts.run_attempt(route.clone()).await {
                Ok(Ok(response)) => return Ok(response),
                Err(TransportError::Revoked) => return Err(TransportError::Revoked),
                _ if route.is_forwarded => {
                    self.members.lock().forwarder_address.take_if(|address| *address == route.address);
                }
                result => failed_attempt = Some((result, route.address)),
            }
        }
        // The search's state is large, and most calls do not need it.
        Box::pin(self.search_leader(&attempts, failed_attempt)).await
    }

    async fn search_leader<T, M: Method<Response = LeaderResponse<T>>>(
        &self,
        attempts: &Attempts<'_, M>,
        mut failed_attempt: Option<Attempt<T>>,
    ) -> Result<T, TransportError> {
        let search = async {
            let (mut backoff, mut unreachable_addresses) = (Backoff::new(MIN_BACKOFF, MAX_BACKOFF), BTreeSet::new());
            loop {
                match self.try_each_member(attempts, failed_attempt.take(), &mut unreachable_addresses).await {
                    Ok(None) => {
                        let margin = self.progress.lock().congestion_margin;
                        tokio::time::sleep(backoff.take_jittered_delay() + margin).await;
                    }
                    Ok(Some(response)) => return Ok(response),
                    Err(error) => return Err(error),
                }
            }
        };
        let response = tokio::select! {
            biased;
            result = search => result?,
            (Route { address, is_forwarded }, response) = attempts.receive_late_reply() => {
                let mut members = self.members.lock();
                match is_forwarded {
                    true => members.forwarder_address = Some(address),
                    false => (members.leader_address, members.is_leader_confirmed) = (Some(address), true),
                }
                response
            }
        };
        // The task must not own itself.
        let create_client = || Self { refresh_task: Arc::default(), ..self.clone() };
        self.refresh_task.get_or_init(|| spawn_owned(create_client().refresh_members()));
        Ok(response)
    }

    /// Tries each address at most once, and returns `None` if a later attempt may succeed. `failed_attempt` is the first.
    ///
    /// A member that is silent for [`SEARCH_DELAY`] does not hold up the search, unless it is known as the leader.
    /// During an election, the first member that knows no other leader ends the search, and the next one starts with
    /// the members that were not tried. A follower that names one of `unreachable_addresses` as its leader is asked to
    /// forward the request. An attempt at an address that any member names as the leader is never dropped, because it can be a
    /// long poll. The other addresses are tried again meanwhile.
    async fn try_each_member<T, M: Method<Response = LeaderResponse<T>>>(
        &self,
        attempts: &Attempts<'_, M>,
        mut failed_attempt: Option<Attempt<T>>,
        unreachable_addresses: &mut BTreeSet<String>,
    ) -> Result<Option<T>, TransportError> {
        let (mut tried_addresses, mut pending_addresses) = (Vec::new(), Vec::new());
        let mut named_addresses = BTreeSet::new();
        let (mut pending_attempts, mut has_redirect) = (FuturesUnordered::new(), false);
        let mut permanent_error = Some(TransportError::Unreachable("the service has no configured address".to_owned()));
        loop {
            let (next_address, leader_address) = {
                let members = self.members.lock();
                let next_address = members.list_addresses().find(|address| !tried_addresses.contains(*address));
                (next_address.cloned(), members.leader_address.clone())
            };
            let (known_result, failed_address) = failed_attempt.take().unzip();
            let next_address = failed_address.or(next_address);
            let is_exhausted = next_address.is_none();
            if let Some(address) = next_address {
                tried_addresses.push(address.clone());
                pending_addresses.push(address.clone());
                let is_named_leader = leader_address.as_ref() == Some(&address);
                pending_attempts.push(async move {
                    match known_result {
                        Some(result) => (result, address),
                        None => (attempts.try_member(&address, is_named_leader).await, address),
                    }
                });
            }
            let is_leader_pending = leader_address.is_some_and(|address| pending_addresses.contains(&address));
            let attempt = tokio::select! {
                biased;
                attempt = pending_attempts.next() => attempt,
                () = self.wait_for_search_delay(&pending_addresses), if !is_leader_pending && (!is_exhausted || has_redirect) => {
                    if is_exhausted {
                        if !pending_addresses.iter().any(|address| named_addresses.contains(address)) {
                            return Ok(None);
                        }
                        named_addresses.clear();
                        tried_addresses.clone_from(&pending_addresses);
                    }
                    continue;
                }
            };
            pending_addresses.retain(|pending| attempt.as_ref().is_none_or(|(_, address)| address != pending));
            match attempt {
                None => return permanent_error.map_or(Ok(None), Err),
                Some((Ok(Ok(response)), address)) => {
                    let mut members = self.members.lock();
                    (members.leader_address, members.is_leader_confirmed) = (Some(address), true);
                    return Ok(Some(response));
                }
                Some((Ok(Err(mut redirect)), address)) => {
                    unreachable_addresses.remove(&address);
                    named_addresses.extend(redirect.leader_address.clone());
                    if M::ROLE == Role::Administrator
                        && let Some(leader_address) = &redirect.leader_address
                    {
                        self.endpoint.add_tunnel_route(leader_address, &address);
                    }
                    if M::ROLE != Role::Administrator
                        && redirect.leader_address.as_ref().is_some_and(|leader| unreachable_addresses.contains(leader))
                        && let Some(response) = call_through_follower(attempts, &address, unreachable_addresses).await?
                    {
                        let mut members = self.members.lock();
                        members.apply_redirect(redirect);
                        members.forwarder_address = Some(address);
                        return Ok(Some(response));
                    }
                    let has_failed = |leader: &mut String| {
                        tried_addresses.contains(leader)
                            && !pending_addresses.contains(leader)
                            && !attempts.is_queued_at(leader)
                    };
                    redirect.leader_address.take_if(has_failed);
                    let (is_leader_unknown, mut members) = (redirect.leader_address.is_none(), self.members.lock());
                    members.apply_redirect(redirect);
                    if is_leader_unknown && pending_addresses.is_empty() {
                        tried_addresses.iter().for_each(|address| members.demote_address(address));
                        return Ok(None);
                    }
                    (permanent_error, has_redirect) = (None, true);
                }
                Some((Err(TransportError::Revoked), _)) => return Err(TransportError::Revoked),
                // Only the leader has executed the request. Nodes and mounts repeat it, because the reply can shrink.
                Some((Err(error @ TransportError::OversizedReply(_)), _))
                    if self.endpoint.get_credentials().get_role().includes(Role::Administrator) =>
                {
                    return Err(error);
                }
                Some((Err(error @ TransportError::NotCreated), address)) => {
                    if self.endpoint.get_credentials().get_role().includes(Role::Administrator) {
                        return Err(error);
                    }
                    let mut members = self.members.lock();
                    (members.leader_address, members.is_leader_confirmed) = (Some(address), false);
                    if !std::mem::replace(&mut members.has_logged_empty_service, true) {
                        tracing::warn!("waiting, because {error}");
                    }
                    return Ok(None);
                }
                Some((Err(TransportError::TimedOut), address)) if attempts.is_queued_at(&address) => {
                    permanent_error = None
                }
                Some((Err(error), address)) => {
                    tracing::debug!(address, method_id = M::ID, %error, "call to a service member failed");
                    self.members.lock().demote_address(&address);
                    // A follower that forwards the request would only add to a busy leader's queue.
                    if self.get_channel(&address).find_queue_report().is_none() {
                        unreachable_addresses.insert(address);
                    }
                    permanent_error = permanent_error.and(error.is_permanent().then_some(error));
                }
            }
        }
    }
}

/// Has the follower at `address` forward the request. Returns `None` if that brings no answer of a leader.
///
/// It sends nothing while another follower that is not among `unreachable_addresses` forwards a copy.
async fn call_through_follower<T, M: Method<Response = LeaderResponse<T>>>(
    attempts: &Attempts<'_, M>,
    address: &str,
    unreachable_addresses: &BTreeSet<String>,
) -> Result<Option<T>, TransportError> {
    let is_other_forwarder = |route: &Route| {
        route.is_forwarded && route.address != address && !unreachable_addresses.contains(&route.address)
    };
    if attempts.list_overdue_routes().iter().any(is_other_forwarder) {
        return Ok(None);
    }
    match attempts.run_attempt(Route { address: address.to_owned(), is_forwarded: true }).await {
        Ok(Ok(response)) => Ok(Some(response)),
        Err(TransportError::Revoked) => Err(TransportError::Revoked),
        Ok(Err(_)) | Err(_) => Ok(None),
    }
}

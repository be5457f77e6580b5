//! Failed links to storage servers, and clients for which others wait. Only the leader's memory holds them.

use std::time::Duration;

use epochfs_types::{ServerId, SessionId};
use serde::{Deserialize, Serialize};

crate::define_methods! {
    549, Client: GetRoutingSources => crate::LeaderResponse<RoutingSources>;
}

/// Returns nodes that have the routing map. A client asks when those that it knows do not answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetRoutingSources;

/// The reply to [`GetRoutingSources`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoutingSources {
    /// The members of the map service.
    pub map_addresses: Vec<String>,
    /// Some storage servers that have recently reached the metadata leader.
    pub storage_addresses: Vec<String>,
}

/// A client with failed links repeats its [`ReportLinks`] at this interval. One without sends none.
pub const LINK_REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// A storage server that a node needs, and cannot reach directly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkFailure {
    /// The server.
    pub server_id: ServerId,
    /// The server that forwards the node's requests. With `None`, they wait.
    pub relay_id: Option<ServerId>,
    /// For how long `relay_id` has had its value.
    pub duration: Duration,
}

/// Replaces the failed links of a session.
///
/// The service evicts a session that shares a written file, and has had no path to a server for the session timeout
/// although the leader has had one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportLinks {
    /// The session.
    pub session_id: SessionId,
    /// Those without a relay first. The service keeps the first [`Self::MAX_FAILURE_COUNT`].
    pub failures: Vec<LinkFailure>,
}

impl ReportLinks {
    /// Upper limit of the length of `failures`.
    pub const MAX_FAILURE_COUNT: usize = 32;
}

/// Returns the partial failures that the leader knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetConnectivity;

/// The reply to [`GetConnectivity`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Connectivity {
    /// The failed links of the leader itself.
    pub leader_failures: Vec<LinkFailure>,
    /// The failed links of clients, ordered by session.
    pub client_failures: Vec<(SessionId, LinkFailure)>,
    /// The sessions whose answer to a query is overdue, each with the age of its oldest such query.
    pub awaited_sessions: Vec<(SessionId, Duration)>,
    /// The storage servers that are up, and have not reached the leader for a long time.
    pub silent_server_ids: Vec<ServerId>,
    /// Whether the leader has had no answer from the map service for a long time.
    pub is_map_service_silent: bool,
}

//! The state that all parts of a storage server share.

use std::sync::Arc;
use std::time::Duration;

use epochfs_map::Member;
use epochfs_replication::SessionState;
use epochfs_runtime::Backoff;
use epochfs_transport::{Endpoint, ServiceClient};
use epochfs_types::SessionId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::group::Groups;
use crate::map::follower::MapFollower;
use crate::map::saver::MapSaver;
use crate::metrics::Metrics;
use crate::migration::pacer::Pacer;
use crate::peer::Peers;

/// Longest time for which a request waits for a map, a configuration change or an earlier record.
pub const HOLD_TIMEOUT: Duration = Duration::from_secs(2);
/// Timeout of one attempt to call another node, for requests that wait for no disk.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Timeout of one attempt to call another node, for requests that wait for a disk.
pub const DISK_CALL_TIMEOUT: Duration = Duration::from_secs(30);

const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
const SESSION_SHARD_COUNT: usize = 64;

/// What every part of a storage server uses. Each part owns the rest of its state, and `server` connects them.
///
/// Lock order: the follower's map, then one group, then any other lock.
pub struct Node {
    pub identity: Member,
    pub start_time: Instant,
    /// Locked until a change is saved.
    pub record: tokio::sync::Mutex<crate::startup::ServerRecord>,
    pub groups: Groups,
    pub disk_record: crate::maintenance::disk_record::DiskRecord,
    pub follower: MapFollower,
    pub map_saver: Arc<MapSaver>,
    /// Signals that the leader of the map service does not have this server's map.
    pub outdated_leader_found: Notify,
    pub endpoint: Endpoint,
    pub map_service: ServiceClient,
    pub peers: Peers,
    pub sessions: SessionTable,
    pub pacer: Pacer,
    pub priority_gate: crate::priority_gate::PriorityGate,
    pub metrics: Metrics,
}

/// The sessions that have sent requests to this server, sharded so that clients do not contend for one lock.
pub struct SessionTable([Mutex<FxHashMap<SessionId, SessionState>>; SESSION_SHARD_COUNT]);

impl Default for SessionTable {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Mutex::default()))
    }
}

impl SessionTable {
    /// Calls `operation` with the state of `session_id`.
    pub fn update_session<T>(&self, session_id: SessionId, operation: impl FnOnce(&mut SessionState) -> T) -> T {
        operation(self.0[session_id.0 as usize % SESSION_SHARD_COUNT].lock().entry(session_id).or_default())
    }

    /// Forgets the sessions for which `has_ended` returns `true`.
    pub fn remove_sessions(&self, has_ended: impl Fn(SessionId) -> bool) {
        self.0.iter().for_each(|shard| shard.lock().retain(|session_id, _| !has_ended(*session_id)));
    }
}

/// Returns the delays between the attempts of one operation.
pub fn create_backoff() -> Backoff {
    Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY)
}

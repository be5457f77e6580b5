//! The state that all tasks of a storage server share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochfs_map::Member;
use epochfs_protocol::map::{Activation, SpacePolicy};
use epochfs_replication::SessionState;
use epochfs_runtime::{Backoff, Batcher};
use epochfs_transport::{Endpoint, ServiceClient};
use epochfs_types::{Epoch, GroupIndex, Revision, ServerId, SessionId};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, Semaphore};

use crate::deletion::RecentDeletions;
use crate::end_offset::SharedFiles;
use crate::group::Groups;
use crate::map_follower::MapFollower;
use crate::metrics::Metrics;
use crate::pacer::Pacer;
use crate::peer::Peer;
use crate::repair::CorruptExtents;
use crate::retention::RetainedPayloads;
use crate::space::{ShortageTracker, SpaceHolds};
use crate::unrepairable::FailedRepairs;
use crate::window::Window;

/// Longest time for which a request waits for a map, a configuration change or an earlier record.
pub const HOLD_TIMEOUT: Duration = Duration::from_secs(2);
/// Timeout of one attempt to call another node, for requests that wait for no disk.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Timeout of one attempt to call another node, for requests that wait for a disk.
pub const DISK_CALL_TIMEOUT: Duration = Duration::from_secs(30);

const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
const SESSION_SHARD_COUNT: usize = 64;

/// One storage server.
///
/// Lock order: the follower's map, then one group, then any other lock.
pub struct Server {
    pub identity: Member,
    pub groups: Groups,
    pub follower: MapFollower,
    pub endpoint: Endpoint,
    pub map_service: ServiceClient,
    pub metadata_service: ServiceClient,
    pub peers: RwLock<BTreeMap<ServerId, Arc<Peer>>>,
    pub sessions: SessionTable,
    pub activations: Batcher<Activation, ()>,
    pub completeness_reports: Batcher<(GroupIndex, Epoch), ()>,
    pub revision_queries: Batcher<(), Revision>,
    pub recent_deletions: Mutex<RecentDeletions>,
    /// One permit for each byte of the replies to reads.
    pub read_budget: Arc<Semaphore>,
    /// One permit for each byte that this server is fetching from others.
    pub fetch_budget: Arc<Semaphore>,
    /// One permit for each byte of the replies to other servers' backfill.
    pub backfill_reply_budget: Arc<Semaphore>,
    /// One permit for each relayed payload byte. It leaves half of the receive buffers to this server's own writes.
    pub relay_budget: Arc<Semaphore>,
    /// Signals that the set of groups that need backfill may have changed.
    pub backfill_changed: Notify,
    /// Signals that a peer has begun to refuse connections, which the next heartbeat should report at once.
    pub peer_refused: Arc<Notify>,
    pub corrupt_extents: CorruptExtents,
    pub failed_repairs: FailedRepairs,
    pub retained_payloads: RetainedPayloads,
    pub shared_files: SharedFiles,
    pub space_holds: SpaceHolds,
    /// From the last reply to a heartbeat.
    pub space_policy: Mutex<SpacePolicy>,
    pub shortage: ShortageTracker,
    pub pacer: Pacer,
    /// The client writes that this server has ordered as a primary, and that are not saved yet.
    pub write_window: Window,
    /// The fragments whose payloads are not synced yet.
    pub put_window: Window,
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

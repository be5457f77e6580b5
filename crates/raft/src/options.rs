//! Settings of one member.

use std::sync::Arc;
use std::time::Duration;

use epochfs_runtime::Executor;
use openraft::{Config, SnapshotPolicy};
use tokio::sync::Notify;

/// Settings of one member of a service.
#[derive(Clone, Debug)]
pub struct Options {
    /// Name that operators use for the member.
    pub name: String,
    /// Address, as `host:port`, at which other nodes reach the member.
    pub address: String,
    /// Addresses of the members with which the service is created, once all of them run with empty directories.
    /// Fewer than three wait for an operator, as does a node that is not among them.
    pub initial_members: Vec<String>,
    /// Interval of the leader's heartbeats. An election starts after 9 to 12 intervals without one.
    pub heartbeat_interval: Duration,
    /// Number of log entries after which the state is synced, and number of older entries that the log then keeps.
    pub snapshot_entry_count: u64,
    /// Upper limit of the further entries that the leader keeps for a member that does not answer.
    pub unreachable_log_bytes: u64,
    /// Upper limit of the memory that caches the state database.
    pub cache_size_bytes: usize,
    /// Upper limit of the disk space that the member holds back for the time when its file system is full.
    pub reserve_bytes: u64,
    /// Whether the member's threads poll instead of sleeping, while commits or reads are less than 2 ms apart.
    pub busy_poll: bool,
    /// The thread from which the service proposes commands and confirms reads. The leader applies small commands on it.
    pub request_executor: Option<Arc<Executor>>,
    /// After `notify_one`, the member records its position, and stops with [`crate::RaftError::ShutDown`].
    pub shutdown_request: Arc<Notify>,
    /// Tells restarted members that a missing member has committed entries which they lack.
    pub witness: Option<Arc<dyn crate::Witness>>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            name: String::new(),
            address: String::new(),
            initial_members: Vec::new(),
            heartbeat_interval: Duration::from_millis(150),
            snapshot_entry_count: 5000,
            unreachable_log_bytes: 256 << 20,
            cache_size_bytes: 512 << 20,
            reserve_bytes: 16 << 20,
            busy_poll: true,
            request_executor: None,
            shutdown_request: Arc::default(),
            witness: None,
        }
    }
}

impl Options {
    /// Returns the time after which a member that has not answered counts as unreachable.
    pub(crate) fn get_silence_timeout(&self) -> Duration {
        self.heartbeat_interval * 12
    }

    /// Returns the time after a heartbeat for which its receiver votes for no other member.
    pub(crate) fn get_lease(&self) -> Duration {
        self.heartbeat_interval * 6
    }

    pub(crate) fn to_config(&self) -> Config {
        let heartbeat_milliseconds = self.heartbeat_interval.as_millis() as u64;
        Config {
            heartbeat_interval: heartbeat_milliseconds,
            // A follower first waits for `election_timeout_max`, which is the leader's lease.
            election_timeout_min: 3 * heartbeat_milliseconds,
            election_timeout_max: self.get_lease().as_millis() as u64,
            snapshot_policy: SnapshotPolicy::LogsSinceLast(self.snapshot_entry_count),
            // `log_retention` purges the log instead.
            max_in_snapshot_log_to_keep: u64::MAX,
            enable_pre_vote: Some(true),
            backoff: Some("50ms 100ms ...500ms".to_owned()),
            // These three settings let `recovery` handle a member whose directory is old.
            allow_log_reversion: Some(true),
            enable_leader_restore: Some(false),
            enable_elect: false,
            ..Config::default()
        }
    }
}

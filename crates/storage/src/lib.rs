//! The storage server: the I/O around [`epochfs_replication`], which makes the protocol's decisions.

mod claims;
mod coded;
mod failure_log;
mod group;
mod heartbeat;
mod holder;
mod maintenance;
mod map;
mod metrics;
mod migration;
mod node;
mod peer;
mod priority_gate;
mod range_locks;
mod read;
mod relay;
mod scheduling_probe;
#[cfg(test)]
mod schema_tests;
mod server;
mod space;
mod startup;
mod store_search;
mod write;

use std::sync::Arc;
use std::time::Duration;

pub use coded::CodingIntervals;
use epochfs_store::StoreError;
pub use epochfs_store::{DiskOpener, StoreOptions};
use epochfs_transport::TransportError;
use epochfs_types::{ClusterId, MAX_EXTENT_BYTES};
pub use group::StoredReplica;
pub use startup::{run, run_with_store_observer};
use tokio::sync::Notify;

/// The part of the memory limit for the program, its threads, the map and the state of the groups.
const BASE_MEMORY_BYTES: u64 = 80 << 20;

/// The settings of a storage server.
#[derive(Clone, Debug)]
pub struct Options {
    /// Name that operators use.
    pub name: String,
    /// `host:port` at which clients and servers reach this server.
    pub address: String,
    /// Failure domain, such as a rack. Without one, the server is its own.
    pub failure_domain: Option<String>,
    /// Members of the map service.
    pub map_addresses: Vec<String>,
    /// Members of the metadata service.
    pub metadata_addresses: Vec<String>,
    /// Settings of the store.
    pub store: StoreOptions,
    /// Limit on the server's memory, apart from its index and its connections.
    pub memory_limit_bytes: u64,
    /// Time in which the background scrub reads all stored data once.
    pub scrub_interval: Duration,
    /// The times that control the release of fragments.
    pub coding_intervals: CodingIntervals,
    /// [`Notify::notify_one`] makes the server close its store, and return [`Error::Stopped`].
    pub shutdown_request: Arc<Notify>,
}

impl Options {
    /// Returns the size of each budget for buffers.
    ///
    /// Requests from clients, records from primaries, replies to reads, fetched extents and retained payloads have one
    /// each, and conversions and replies to backfill half of one each. Another covers the rounding of buffer sizes and the
    /// unused buffers of the pool. Writes with high priority have a further one.
    fn get_budget_bytes(&self) -> usize {
        (self.memory_limit_bytes.saturating_sub(BASE_MEMORY_BYTES) / 7).max(2 * MAX_EXTENT_BYTES) as usize
    }
}

impl Default for Options {
    fn default() -> Self {
        Self {
            name: String::new(),
            address: String::new(),
            failure_domain: None,
            map_addresses: Vec::new(),
            metadata_addresses: Vec::new(),
            store: StoreOptions::default(),
            memory_limit_bytes: 1 << 30,
            scrub_interval: Duration::from_secs(7 * 24 * 3600),
            coding_intervals: CodingIntervals::default(),
            shutdown_request: Arc::default(),
        }
    }
}

/// The reason why a storage server stopped.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The map service runs the previous release, and has not finished the upgrade to it.
    #[error("cannot join the cluster: {0}")]
    OldCluster(String),
    /// The store cannot be opened, or a write to it has failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// A service refuses this server's credentials or protocol version.
    #[error("cannot call the map service or the metadata service: {0}")]
    Service(#[from] TransportError),
    /// The map service refuses this server.
    #[error("the map service refused the registration: {0}")]
    Registration(String),
    /// The store's identity is not in a known format.
    #[error("cannot decode the server record of the data directory: {0}")]
    ServerRecord(String),
    /// The store belongs to another cluster.
    #[error("the data directory belongs to cluster {stored_cluster_id}, but the credentials to cluster {cluster_id}")]
    ForeignStore {
        /// The cluster that formatted the store.
        stored_cluster_id: ClusterId,
        /// The cluster of the credentials.
        cluster_id: ClusterId,
    },
    /// [`Options::shutdown_request`] was notified.
    #[error("the server has stopped cleanly")]
    Stopped,
    /// The map no longer has this process.
    #[error("the server was removed from the map, or another process has registered with a copy of its disk")]
    Removed,
}

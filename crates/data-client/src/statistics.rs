//! Counters of a client's requests.

use serde::Serialize;

/// Counters since the creation of a [`crate::StorageClient`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Statistics {
    /// Requests that a server refused for an old epoch.
    pub stale_refusal_count: u64,
    /// Attempts of writes after their first.
    pub resent_write_count: u64,
    /// Payload bytes of those attempts.
    pub resent_bytes: u64,
    /// Requests for the routing map that went to the map service instead of a storage server.
    pub map_service_request_count: u64,
    /// Bytes that were saved.
    pub written_bytes: u64,
    /// Bytes that storage servers returned.
    pub read_bytes: u64,
}

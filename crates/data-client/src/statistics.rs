//! Counters of a client's requests.

use serde::Serialize;

/// Counters since the creation of a [`crate::StorageClient`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Statistics {
    /// Requests that a server refused for an old epoch.
    pub stale_refusal_count: u64,
    /// Attempts of writes after their first.
    pub resent_write_count: u64,
    /// Payload bytes of those attempts, and of repeated puts.
    pub resent_bytes: u64,
    /// Connections that were replaced because they were far slower than the others.
    pub replaced_connection_count: u64,
    /// Requests for the routing map that went to the map service instead of a storage server.
    pub map_service_request_count: u64,
    /// Bytes that were saved.
    pub written_bytes: u64,
    /// The part of `written_bytes` whose last attempt was coded.
    pub coded_bytes: u64,
    /// Fragments that were sent to a spare instead of their holder.
    pub spare_put_count: u64,
    /// Fragments whose first put went to a spare, because their holder was far behind the others.
    pub diverted_put_count: u64,
    /// Writes that were encoded, and then replicated.
    pub coding_fallback_count: u64,
    /// Reads of coded extents that needed parity.
    pub decoded_read_count: u64,
    /// Bytes that storage servers returned.
    pub read_bytes: u64,
}

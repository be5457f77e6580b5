//! Routing, retries and deduplication of requests to storage servers.

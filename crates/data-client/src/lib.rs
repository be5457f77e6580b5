//! Routing, retries and deduplication of requests to storage servers.
//!
//! [`StorageClient`] caches the routing map and sends the requests that need no request ID. [`Writer`] adds the ordered,
//! exactly-once writes of one session. Every request is retried until it succeeds or fails permanently, so a caller
//! that needs a deadline applies its own. Requests to a server that only this client cannot reach go through another one.
//! Large writes are coded, and reads decode them; `docs/developers/coded-writes.md` has the rules.
//!
//! Invariant: the epoch of the cached map never decreases.

mod allocation;
mod channel_monitor;
mod channel_state;
mod claims;
mod client;
mod error;
mod file_size;
mod holes;
mod link;
mod link_monitor;
mod load;
mod overload;
mod payload_window;
mod queue_reports;
mod read;
mod retry_budget;
mod routing;
mod statistics;
mod truncation;
mod write;

pub use client::StorageClient;
pub use error::{CodedReadError, DataError};
pub use read::{
    CodedLocations, FragmentSource, ReadResult, Reader, concatenate_chunks, decode_ranges, get_request_window,
    split_into_requests,
};
pub use statistics::Statistics;
pub use truncation::Truncation;
pub use write::{AttemptCheck, RangeLock, WriteData, WriteEvent, WriteTarget, Writer};

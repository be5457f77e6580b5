//! The replicated service that owns the namespace, sessions, leases and locks.
//!
//! | Module | Job |
//! |---|---|
//! | `state` | The deterministic state machine |
//! | `rows` | Its storage: a write-back cache over redb |
//! | `replica` | Connects both to Raft |
//! | `leader` | Everything that needs a clock or the network, for as long as this member leads |
//! | `service` | The node: options, request routing and leadership changes |
//!
//! [`epochfs_protocol::metadata`] states the protocol.

mod leader;
mod metrics;
mod namespace_record;
mod options;
mod replica;
mod request_threads;
mod routes;
mod row_cache;
mod rows;
mod service;
mod state;
mod witness_probe;

pub use options::Options;
pub use service::{Error, run};

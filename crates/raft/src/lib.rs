//! A replicated state machine on openraft and redb, for the map service and the metadata service.
//!
//! A member keeps two databases: the log, which is synced before every acknowledgement, and the state, which is written
//! in the background and synced only before log entries are purged. The state database is also the snapshot.
//!
//! A member ID identifies one formatted directory. A node that restarts with an empty directory is therefore a new
//! member, which the leader swaps in after it has copied the state. `recovery` handles a directory that is old.

#[cfg(feature = "fixtures")]
pub mod fixtures;
mod leadership;
mod log;
mod member;
mod membership;
mod metrics;
mod node;
mod options;
mod parts;
mod peer;
mod recovery;
mod runtime;
#[cfg(test)]
mod schema_tests;
mod space;
mod state;
mod storage;
#[cfg(test)]
mod storage_tests;
mod types;
mod witness;

pub use node::{MAX_COMMAND_BYTES, RaftError, RaftNode};
pub use options::Options;
pub use space::monitor::FreeSpace;
pub use state::machine::{Changes, StateError, StateMachine, Table};
pub use witness::Witness;

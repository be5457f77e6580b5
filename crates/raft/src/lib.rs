//! A replicated state machine on openraft and redb, for the map service and the metadata service.
//!
//! A member keeps two databases: the log, which is synced before every acknowledgement, and the state, which is written
//! in the background and synced only before log entries are purged. The state database is also the snapshot.
//!
//! A member ID identifies one formatted directory. A node that restarts with an empty directory is therefore a new
//! member, which the leader swaps in after it has copied the state. `recovery` handles a directory that is old.

mod backend;
mod bootstrap;
mod commit_counter;
mod confirmation;
mod continuation;
mod database;
mod disk_queue;
mod fence;
#[cfg(feature = "fixtures")]
pub mod fixtures;
mod header_copy;
mod identity_record;
mod incarnations;
mod log_journal;
mod log_retention;
mod log_store;
mod log_writer;
mod member;
mod membership;
mod messages;
mod metrics;
mod network;
mod node;
mod options;
mod pacing;
mod quorum_loss;
mod recovery;
mod reserve;
mod runtime;
#[cfg(test)]
mod schema_tests;
mod shutdown_record;
mod snapshot;
mod space;
mod state_machine;
mod state_store;
#[cfg(test)]
mod storage_tests;
mod survey;
mod types;
mod witness;

pub use node::{MAX_COMMAND_BYTES, RaftError, RaftNode};
pub use options::Options;
pub use space::FreeSpace;
pub use state_machine::{Changes, StateError, StateMachine, Table};
pub use witness::Witness;

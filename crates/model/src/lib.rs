//! An executable model of one placement group's replication protocol. `docs/developers/model.md` gives its bounds and
//! results.
//!
//! The model shares no code with the servers. Each [`Action`] is one atomic step of a client, a server or the map
//! service. A random walk checks the [`Violation`]s after every step, and can leave out any one [`Rule`].

pub mod coded;

mod checks;
mod copy;
mod map;
mod read;
mod reconfiguration;
mod rule;
mod state;
mod version;
mod walk;
mod write;

pub use checks::Violation;
pub use rule::Rule;
pub use walk::{Action, Counterexample, Statistics, run_walks};

//! A model of coded writes in one group. It assumes the log that the rest of this crate checks.

mod conversion;
mod map;
mod read;
mod rebuild;
mod release;
mod rule;
mod state;
mod walk;
mod write;

pub use rule::Rule;
pub use state::Violation;
pub use walk::{Action, Statistics, run_walks};

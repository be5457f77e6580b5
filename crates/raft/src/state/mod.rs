//! The replicated state, and its snapshots.

mod digest;
pub(crate) mod machine;
pub(crate) mod snapshot;
pub(crate) mod store;

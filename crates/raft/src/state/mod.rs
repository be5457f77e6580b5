//! The replicated state, and its snapshots.

pub(crate) mod digest;
pub(crate) mod machine;
pub(crate) mod snapshot;
pub(crate) mod store;

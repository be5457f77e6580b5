//! The free space of a member's directory.

pub(crate) mod monitor;
pub(crate) mod retention;

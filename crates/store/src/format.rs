//! The files of a data directory.

pub(crate) mod forwarding;
pub(crate) mod frame;
pub(crate) mod journal;
pub(crate) mod label;
pub(crate) mod record;
pub(crate) mod roster;
pub(crate) mod segment;
pub(crate) mod snapshot;
pub(crate) mod synced_position;

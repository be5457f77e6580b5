//! The files of a member's directory, and the databases in them.

pub(crate) mod backend;
pub(crate) mod database;
pub(crate) mod deferred_writes;
pub(crate) mod disk_queue;
pub(crate) mod header_copy;
pub(crate) mod reserve;

//! Changes of a group's members, and the copies that they need.

pub(crate) mod backfill;
pub(crate) mod coordinator;
pub(crate) mod load_tracker;
pub(crate) mod pacer;
pub(crate) mod staging;
pub(crate) mod transfer;
pub(crate) mod transfer_source;

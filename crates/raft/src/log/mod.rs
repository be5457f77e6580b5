//! The log, the vote and the records that are stored with them.

pub(crate) mod commit_counter;
pub(crate) mod fences;
pub(crate) mod identity_record;
pub(crate) mod incarnations;
pub(crate) mod journal;
pub(crate) mod shutdown_record;
pub(crate) mod store;
pub(crate) mod writer;

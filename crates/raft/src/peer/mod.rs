//! Requests between members.

pub(crate) mod messages;
pub(crate) mod network;
pub(crate) mod pacing;
pub(crate) mod snapshot_receiver;

//! The server's copy of the map.

pub(crate) mod fence;
pub(crate) mod file;
pub(crate) mod follower;
pub(crate) mod offer;
pub(crate) mod saver;

//! The data directories: their discovery, their failures and their changes.

pub(crate) mod directory;
pub(crate) mod discovery;
pub(crate) mod evacuation;
pub(crate) mod failure;
pub(crate) mod inspection;
pub(crate) mod membership;
pub(crate) mod mirrors;
pub(crate) mod stall;
pub(crate) mod watermark;

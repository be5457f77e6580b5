//! Deletion, verification and repair.

pub(crate) mod deletion;
pub(crate) mod disk_record;
pub(crate) mod disks;
pub(crate) mod repair;
pub(crate) mod scrub;
pub(crate) mod skipped_copies;
pub(crate) mod survey;
pub(crate) mod unrepairable;

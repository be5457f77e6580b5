//! Reads, and other queries of what a group stores.

pub(crate) mod budget;
pub(crate) mod confirmation;
pub(crate) mod end_offset;
pub(crate) mod extents;
pub(crate) mod next_extent;
pub(crate) mod stored_files;
pub(crate) mod stored_ranges;

//! Where the payloads of each group are.

pub(crate) mod extents;
pub(crate) mod fragments;
pub(crate) mod group;
pub(crate) mod stored_extent;
pub(crate) mod view;

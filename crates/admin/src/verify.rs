//! Verification of stored data.

pub(crate) mod fragments;
pub(crate) mod groups;

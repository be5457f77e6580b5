//! Backups, and their restore.

pub(crate) mod files;
pub(crate) mod missing_data;
pub(crate) mod partial_deletions;
pub(crate) mod restore_fence;
pub(crate) mod restore_report;
pub(crate) mod survey;
pub(crate) mod survey_writer;

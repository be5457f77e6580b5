//! Keeps a member whose directory is an old copy from using votes and entries that it has forgotten.
//!
//! A member cannot tell from its directory whether that is old. After every restart it therefore surveys the other
//! voters, adopts the highest vote among them, and treats the longest log among them as its own when it votes.
//! The members that do not answer are fenced, see [`crate::recovery::fence`]. It waits for them if they may have the only
//! current log, see [`crate::recovery::survey`] and [`crate::Witness`].

pub(crate) mod announcement;
pub(crate) mod driver;
pub(crate) mod fence;
pub(crate) mod state;
pub(crate) mod survey;

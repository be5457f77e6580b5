//! Creates a service, and changes its members.

pub(crate) mod bootstrap;
pub(crate) mod editor;
pub(crate) mod probe;

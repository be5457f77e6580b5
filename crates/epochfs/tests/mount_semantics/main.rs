//! The semantics of system calls across mounts, as `docs/semantics.md` states them.

mod atomicity;
mod directory;
mod failures;
mod file_operations;
mod locks;
#[path = "../support/mod.rs"]
mod support;
mod visibility;

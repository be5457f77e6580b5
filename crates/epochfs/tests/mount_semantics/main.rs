//! The semantics of system calls across mounts, as `docs/users/semantics.md` states them.

mod asynchronous_io;
mod atomicity;
mod callers;
mod creates;
mod deleted_inodes;
mod directory;
mod directory_exchanges;
mod directory_leases;
mod failures;
mod file_operations;
mod kernel_races;
mod kernel_size;
mod killed_calls;
mod locks;
mod page_leases;
mod permissions;
mod replacement;
mod saved_reads;
mod short_writes;
mod stale_permissions;
#[path = "../support/mod.rs"]
mod support;
mod visibility;

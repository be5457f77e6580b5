//! Keeps a kernel's cached pages and its size of one regular file coherent with the cluster.
//!
//! [`InodeCache`] is a state machine without I/O or clocks. The mount drives it with the real kernel, and the simulator with
//! a model.
//!
//! Invariants:
//! 1. A page read is answered only under a [`PageLease`]. Until then it is *held*: its pages are locked and empty.
//! 2. The lease is released only after all pages are dropped, and their writes have arrived.
//! 3. A direct change starts after the pages of its range are dropped, and holds their reads until it has ended.
//! 4. The kernel's size includes all data of each page that is read. If the page is the last one, it is the file's size.
//! 5. An attribute reply for an open file has the kernel's size, or the kernel discards it. Only a truncation, an
//!    allocation, a write and the mount's own calls change that size.
//! 6. After a reply that the kernel adopts however late, the size does not change until the kernel has adopted it.
//! 7. The size does not rise while the kernel can still discard pages because it has adopted another one.
//! 8. While the kernel can have [`FENCE_SIZE_BYTES`], neither the last page nor a `SEEK_END` is answered.
//!
//! Neither the release of a lease nor a [`Request::SizeUpdate`] waits for a lease or for a held read, so mounts cannot
//! wait for each other in a cycle.

mod inode_cache;
mod kernel_size;
mod messages;
mod outbox;
mod page_drop;
mod size_history;

pub use inode_cache::{IdleState, InodeCache, KernelProperties};
pub use messages::*;

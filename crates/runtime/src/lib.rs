//! Seams for tasks, clocks, randomness, sockets and disks, and the buffers and retry delays that all nodes use.
//!
//! Invariant: node code uses only this crate, `tokio::time` and `tokio::sync` for these things. The simulator can
//! then run the production code on one thread, deterministically, by providing a [`Host`] and a [`Disk`].

mod backoff;
mod batcher;
mod budgeted_bytes;
mod buffer;
mod disk;
mod file_system;
mod free_memory;
mod host;
mod identity_record;
mod mapping;
#[cfg(feature = "simulation")]
mod memory_disk;
mod network;
mod network_path;
mod polling;
mod read_threads;
mod resolver;
mod shared_queries;
mod task;
mod throttled_disk;
mod unavailable_disk;
mod zero_copy;

pub use backoff::Backoff;
pub use batcher::Batcher;
pub use budgeted_bytes::{WaiterCount, attach_permit};
pub use buffer::{Buffer, limit_spare_buffers};
pub use disk::{DIRECT_ALIGNMENT_BYTES, DirectoryDisk, Disk, DiskFile, DiskSpace, SECTOR_BYTES, get_descriptor_limit};
pub use epochfs_instrumentation::{Safeguard, is_safeguard_enabled, record_coverage, record_measurement};
pub use host::{Host, get_boot_time, get_initial_version, get_oldest_running_version, get_random_u64, get_wall_time};
pub use identity_record::IdentityRecord;
#[cfg(feature = "simulation")]
pub use memory_disk::{DiskFaults, MemoryDisk};
pub use network::{Listener, SendQueue, Stream, connect, connect_on_path, listen};
pub use network_path::NetworkPath;
pub use polling::{CONTENTION_PAUSE, expect_more_events, yield_idle_core};
pub use read_threads::{get_read_executor, start_detached_task, start_task};
pub use shared_queries::SharedQueries;
pub use task::{
    Executor, Task, Workers, block_thread_while, run_blocking, spawn, spawn_isolated, spawn_on_host, spawn_owned,
};
pub use throttled_disk::ThrottledDisk;
pub use unavailable_disk::UnavailableDisk;

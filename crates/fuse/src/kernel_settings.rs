//! The features and limits that the mount negotiates with the kernel.

use std::io;

use fuser::{InitFlags, KernelConfig, Version};

use crate::request_limit::RequestLimit;

/// Without these, locks would hold on one machine only, or `O_TRUNC` would not be atomic with its open.
const REQUIRED_FEATURES: InitFlags = InitFlags::FUSE_POSIX_LOCKS
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    .union(InitFlags::FUSE_ATOMIC_O_TRUNC)
    .union(InitFlags::FUSE_HANDLE_KILLPRIV_V2)
    .union(InitFlags::FUSE_MAX_PAGES);

const OPTIONAL_FEATURES: InitFlags = InitFlags::FUSE_PARALLEL_DIROPS
    .union(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP)
    .union(InitFlags::FUSE_AUTO_INVAL_DATA)
    .union(InitFlags::FUSE_CACHE_SYMLINKS)
    .union(InitFlags::FUSE_HAS_SYNCFS);

/// From this protocol version on (Linux 6.12), a direct write is known to count in `write_bytes` of `/proc/TID/io`.
pub const WRITE_COUNTER_VERSION: Version = Version(7, 41);

/// The limit of kernels that have no `fs.fuse.max_pages_limit`, and its default.
const DEFAULT_MAX_PAGE_COUNT: u64 = 256;
/// The limit of fuser's request buffer.
const MAX_REQUEST_BYTES: u64 = 16 * 1024 * 1024;
/// Releases and read-ahead count against it, and a release that waits in the kernel delays its unlocking.
const MAX_BACKGROUND_REQUEST_COUNT: u16 = 1024;

/// Returns the largest request that the kernel allows.
pub fn read_request_limit() -> RequestLimit {
    let page_size_bytes = rustix::param::page_size() as u64;
    let setting = std::fs::read_to_string("/proc/sys/fs/fuse/max_pages_limit").ok();
    let page_count = setting.and_then(|text| text.trim().parse().ok()).unwrap_or(DEFAULT_MAX_PAGE_COUNT);
    RequestLimit { page_count: page_count.clamp(1, MAX_REQUEST_BYTES / page_size_bytes), page_size_bytes }
}

pub fn configure_kernel(config: &mut KernelConfig, limit: RequestLimit) -> io::Result<()> {
    // With it, the pieces of an asynchronous write would arrive concurrently, and could not be joined.
    config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
    config.add_capabilities(REQUIRED_FEATURES | (OPTIONAL_FEATURES & config.capabilities())).map_err(|features| {
        io::Error::other(format!("the kernel lacks the FUSE features {features:?}; Linux 5.11 or later has them"))
    })?;
    let reject_value = |nearest_value| io::Error::other(format!("fuser refused a limit; it accepts {nearest_value}"));
    config.set_max_write(limit.get_max_bytes() as u32).map_err(reject_value)?;
    config.set_max_background(MAX_BACKGROUND_REQUEST_COUNT).map_err(|value| reject_value(value.into()))?;
    Ok(())
}

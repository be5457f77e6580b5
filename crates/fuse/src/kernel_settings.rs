//! The features and limits that the mount negotiates with the kernel.

use std::io;

use fuser::{InitFlags, KernelConfig, Version};
use procfs::KernelVersion;

use crate::request_limit::RequestLimit;

/// Without these, locks would hold on one machine only.
///
/// With `FUSE_ATOMIC_O_TRUNC`, the kernel would set its size to 0 after an open, whatever has been written since.
const REQUIRED_FEATURES: InitFlags = InitFlags::FUSE_POSIX_LOCKS
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    .union(InitFlags::FUSE_HANDLE_KILLPRIV_V2)
    .union(InitFlags::FUSE_MAX_PAGES);

const OPTIONAL_FEATURES: InitFlags = InitFlags::FUSE_PARALLEL_DIROPS
    .union(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP)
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

/// Returns whether the mount accepts a kernel whose `uname -r` is `release`.
///
/// The FUSE features do not decide that, because RHEL 8 has them in Linux 4.18. Before 5.7, `execve` resolves its path
/// under a lock that `/proc/TID/syscall` also takes, so the inspection of that lookup would never return.
pub fn is_supported_release(release: &str) -> bool {
    KernelVersion::from_str(release).map_or(true, |version| version >= KernelVersion::new(5, 11, 0))
}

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kernel_of_rhel_8_is_refused() {
        let releases =
            ["4.18.0-553.el8_10.x86_64", "5.10.0-33-amd64", "5.14.0-503.11.1.el9_5.x86_64", "6.1.0-28-amd64"];
        assert_eq!(releases.map(is_supported_release), [false, false, true, true]);
    }
}

//! The features and limits that the mount negotiates with the kernel.

use std::io;

use fuser::{InitFlags, KernelConfig};
use procfs::KernelVersion;

use crate::request_limit::RequestLimit;

/// Without these, locks would hold on one machine only.
///
/// With `FUSE_ATOMIC_O_TRUNC`, the kernel would set its size to 0 after an open, whatever has been written since.
const REQUIRED_FEATURES: InitFlags = InitFlags::FUSE_POSIX_LOCKS
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    .union(InitFlags::FUSE_HANDLE_KILLPRIV_V2)
    .union(InitFlags::FUSE_POSIX_ACL)
    .union(InitFlags::FUSE_DONT_MASK)
    .union(InitFlags::FUSE_EXPORT_SUPPORT)
    .union(InitFlags::FUSE_EXPLICIT_INVAL_DATA)
    .union(InitFlags::FUSE_MAX_PAGES);

const OPTIONAL_FEATURES: InitFlags = InitFlags::FUSE_PARALLEL_DIROPS
    .union(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP)
    .union(InitFlags::FUSE_CACHE_SYMLINKS)
    .union(InitFlags::FUSE_HAS_SYNCFS);

/// The limit of kernels that have no `fs.fuse.max_pages_limit`, and its default.
const DEFAULT_MAX_PAGE_COUNT: u64 = 256;
/// With this many pages, no vector ends a request before its maximum length.
pub const PREFERRED_PAGE_COUNT: u16 = 4096;
/// A request must have room for a block from any address.
const MIN_PAGE_COUNT: u64 = 32;
const PAGE_LIMIT_PATH: &str = "/proc/sys/fs/fuse/max_pages_limit";
/// Releases, read-ahead and the writes of pages count against it, and a recall must not wait behind held reads.
const MAX_BACKGROUND_REQUEST_COUNT: u16 = u16::MAX;

/// Returns whether the mount accepts a kernel whose `uname -r` is `release`.
///
/// The FUSE features do not decide that, because RHEL 8 has them in Linux 4.18. Before 5.7, `execve` resolves its path
/// under a lock that `/proc/TID/syscall` also takes, so the inspection of that lookup would never return.
pub fn is_supported_release(release: &str) -> bool {
    KernelVersion::from_str(release).map_or(true, |version| version >= KernelVersion::new(5, 11, 0))
}

/// Returns the limits of requests with at most `max_page_count` pages. Root raises the machine's limit to that count.
pub fn choose_request_limit(max_page_count: u64) -> io::Result<RequestLimit> {
    let read_setting = || std::fs::read_to_string(PAGE_LIMIT_PATH).ok()?.trim().parse::<u64>().ok();
    if let Some(old_count) = read_setting().filter(|count| *count < max_page_count) {
        match std::fs::write(PAGE_LIMIT_PATH, max_page_count.to_string()) {
            Ok(()) => tracing::info!("raised fs.fuse.max_pages_limit from {old_count} to {max_page_count}"),
            Err(error) => tracing::info!(
                %error,
                "cannot raise fs.fuse.max_pages_limit from {old_count} to {max_page_count}, so writes are slower"
            ),
        }
    }
    let page_count = read_setting().unwrap_or(DEFAULT_MAX_PAGE_COUNT).min(max_page_count);
    if page_count < MIN_PAGE_COUNT {
        return Err(io::Error::other(format!(
            "max_pages or fs.fuse.max_pages_limit is {page_count}, and must be at least {MIN_PAGE_COUNT}"
        )));
    }
    Ok(RequestLimit::new(page_count, rustix::param::page_size() as u64))
}

/// Returns whether the kernel of the `FUSE_INIT` message `request` has `FUSE_NOTIFY_RESEND`.
pub fn supports_resend(request: &[u8]) -> bool {
    /// The offset of `flags2` in `fuse_init_in`, which follows a `fuse_in_header` of 40 bytes.
    const UPPER_FLAGS_OFFSET: usize = 40 + 16;
    let upper_flags =
        request.get(UPPER_FLAGS_OFFSET..).and_then(<[u8]>::first_chunk).map_or(0, |bytes| u32::from_ne_bytes(*bytes));
    InitFlags::from_bits_retain(u64::from(upper_flags) << 32).contains(InitFlags::FUSE_HAS_RESEND)
}

pub fn configure_kernel(config: &mut KernelConfig) -> io::Result<()> {
    // With it, the pieces of an asynchronous write would arrive concurrently, and could not be joined.
    config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
    config.add_capabilities(REQUIRED_FEATURES | (OPTIONAL_FEATURES & config.capabilities())).map_err(|features| {
        io::Error::other(format!("the kernel lacks the FUSE features {features:?}; Linux 5.11 or later has them"))
    })?;
    (config.set_max_background(MAX_BACKGROUND_REQUEST_COUNT)).map_err(|nearest_value| {
        io::Error::other(format!("fuser refused max_background; it accepts {nearest_value}"))
    })?;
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

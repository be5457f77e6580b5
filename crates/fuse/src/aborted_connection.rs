//! Drops the kernel's pages after `umount -f` has aborted the connection, which then accepts no notification.
//!
//! An `mmap` of a file with direct I/O drops its pages without a request. No file can be opened any more, so the mount
//! duplicates a descriptor of a process that uses it. That needs the permission to trace the process.

use std::os::fd::{AsRawFd, OwnedFd};

use procfs::process::{MemoryMap, Process, all_processes};
use rustix::fs::{AtFlags, CWD, FileType, Statx, StatxFlags};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::caller::thread_paths::find_thread_path;
use crate::path_descriptors::query_attributes;

/// The kernel ignores the part of a range beyond 2 GiB.
const MAX_ADVISED_BYTES: u64 = 1 << 30;

/// Drops the pages of the files on `device` that any process has open or mapped.
pub fn drop_pages_through_processes(device: (u32, u32)) {
    for process in all_processes().into_iter().flatten().flatten() {
        drop_pages_of_process(&process, device);
    }
}

/// Returns `None` if the process has ended, or the mount may not inspect it.
fn drop_pages_of_process(process: &Process, device: (u32, u32)) -> Option<()> {
    // It differs if `/proc` belongs to another PID namespace.
    let directory =
        find_thread_path(process.pid as u32, "fd").filter(|path| *path == *format!("/proc/{}/fd", process.pid))?;
    let pidfd = pidfd_open(Pid::from_raw(process.pid)?, PidfdFlags::empty()).ok()?;
    let is_own_file = |found: Statx| {
        (found.stx_dev_major, found.stx_dev_minor) == device && FileType::from_raw_mode(found.stx_mode.into()).is_file()
    };
    for entry in std::fs::read_dir(directory).ok()?.flatten() {
        if rustix::fs::statx(CWD, entry.path(), AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE).is_ok_and(is_own_file)
            && let Ok(number) = entry.file_name().to_string_lossy().parse()
            && let Ok(descriptor) = pidfd_getfd(&pidfd, number, PidfdGetfdFlags::empty())
            && query_attributes(&descriptor, AtFlags::STATX_DONT_SYNC).is_ok_and(is_own_file)
        {
            map_and_unmap_file(&descriptor);
        }
    }
    for mapping in process.maps().ok()?.iter().filter(|mapping| mapping.dev == (device.0 as i32, device.1 as i32)) {
        reclaim_pages(&pidfd, mapping);
    }
    Some(())
}

#[allow(unsafe_code)]
fn map_and_unmap_file(descriptor: &OwnedFd) {
    // SAFETY: the mapping is new, and nothing accesses it.
    unsafe {
        let address =
            libc::mmap(std::ptr::null_mut(), 1, libc::PROT_NONE, libc::MAP_PRIVATE, descriptor.as_raw_fd(), 0);
        if address != libc::MAP_FAILED {
            libc::munmap(address, 1);
        }
    }
}

/// Drops the clean pages that only `mapping` maps, for a file whose descriptors are closed.
#[allow(unsafe_code)]
fn reclaim_pages(pidfd: &OwnedFd, mapping: &MemoryMap) {
    let (start_address, end_address) = mapping.address;
    for address in (start_address..end_address).step_by(MAX_ADVISED_BYTES as usize) {
        let length = MAX_ADVISED_BYTES.min(end_address - address);
        let range = libc::iovec { iov_base: address as *mut libc::c_void, iov_len: length as usize };
        // SAFETY: the kernel only reads `range`, and the advice changes no contents of memory.
        unsafe {
            libc::syscall(libc::SYS_process_madvise, pidfd.as_raw_fd(), &raw const range, 1usize, libc::MADV_PAGEOUT, 0)
        };
    }
}

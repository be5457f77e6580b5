//! Checks the kernel's undocumented behaviour that the mount's own calls rely on, with an unlisted file.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering;
use std::time::SystemTime;

use epochfs_kernel_cache::Stamp;
use rustix::fs::{AtFlags, Mode, OFlags};

use super::calls::{encode_stamp, read_stamp, run_null_read};
use crate::io_uring::probe::{PROBE_CONTENTS, PROBE_INODE_ID};
use crate::mount_state::MountState;
use crate::path_descriptors::query_attributes;

const PROBE_STAMP: Stamp = Stamp(1);
const RAISED_PROBE_SIZE: u64 = PROBE_CONTENTS.len() as u64 + 1;

/// Returns the access time of the unlisted file.
pub fn build_probe_time() -> SystemTime {
    encode_stamp(SystemTime::UNIX_EPOCH, PROBE_STAMP)
}

impl MountState {
    /// Makes all page reads fail if a check does. It blocks, and the mount must be serving requests.
    pub fn probe_kernel_calls(&self) {
        let path = self.inode_aliases.get_path(PROBE_INODE_ID);
        match rustix::fs::open(path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()) {
            Err(error) => tracing::warn!(%error, "cannot open the file with which the mount tests the kernel"),
            Ok(file) => {
                if let Err(error) = self.check_kernel_calls(&file) {
                    tracing::error!(%error, "this kernel's pages cannot be kept coherent, so mmap, execve and sendfile fail");
                    self.kernel_files.refuses_page_reads.store(true, Ordering::SeqCst);
                } else if let Err(error) = self.probe_page_padding(&file, RAISED_PROBE_SIZE) {
                    tracing::info!(%error, "cannot test sendfile; assuming that it can return the padding of a page");
                }
            }
        }
    }

    fn check_kernel_calls(&self, file: &OwnedFd) -> io::Result<()> {
        if read_stamp(file) != Some(PROBE_STAMP) {
            return Err(io::Error::other("statx does not show the nanoseconds of the access time in a reply"));
        }
        run_null_read(file, &(0..1))?;
        self.notifier.raise_size(PROBE_INODE_ID, RAISED_PROBE_SIZE);
        match query_attributes(file, AtFlags::STATX_DONT_SYNC)?.stx_size {
            RAISED_PROBE_SIZE => Ok(()),
            size => {
                Err(io::Error::other(format!("the size after a null store is {size}; expected {RAISED_PROBE_SIZE}")))
            }
        }
    }
}

//! Descriptors of immutable files, whose reads the kernel serves from its pages. See `journal/design/cached-reads.md`.
//!
//! The pages are coherent like those of a mapping. Only a write could tear such a read, so each descriptor pins the flag.

use std::time::Duration;

use epochfs_client::metadata::InodeId;
use epochfs_client::{File, FlagPin};
use epochfs_types::BLOCK_SIZE_BYTES;
use fuser::{Errno, OpenAccMode, OpenFlags};
use linux_raw_sys::general::O_LARGEFILE;
use tokio::time::{Instant, sleep};

use crate::caller::SystemCall;
use crate::caller::thread_paths::find_process_id;
use crate::convert_error;
use crate::mount_state::MountState;
use crate::open_file::OpenFile;
use crate::replies::KernelAttributes;

/// The kernel releases a descriptor after `close` has returned, so a caller's own one gets this time to disappear.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(3);
const RELEASE_CHECK_INTERVAL: Duration = Duration::from_millis(10);

/// The state of a descriptor that was opened without `FOPEN_DIRECT_IO`.
pub struct CachedReads {
    /// The process that has opened it.
    pub process_id: u32,
    _pin: FlagPin,
}

impl CachedReads {
    pub fn new(process_id: u32, pin: FlagPin) -> Self {
        Self { process_id, _pin: pin }
    }
}

/// `chattr` opens with `O_NONBLOCK`, and the kernel's own open for that `ioctl` lacks `O_LARGEFILE`.
fn permits_cached_reads(flags: OpenFlags) -> bool {
    let relevant_flags = libc::O_DIRECT | libc::O_NONBLOCK | O_LARGEFILE as i32;
    flags.acc_mode() == OpenAccMode::O_RDONLY && flags.0 & relevant_flags == O_LARGEFILE as i32
}

impl MountState {
    /// Returns `None` if the new descriptor of `file` gets direct reads.
    pub async fn begin_cached_reads(
        &self,
        file: &File,
        flags: OpenFlags,
        thread_id: u32,
    ) -> Result<Option<CachedReads>, Errno> {
        // One direct read returns a smaller file, which needs neither a handle nor a pin.
        let attributes = file.get_known_attributes();
        if !attributes.has_immutable_flag || attributes.size <= BLOCK_SIZE_BYTES || !permits_cached_reads(flags) {
            return Ok(None);
        }
        let Some(process_id) = find_process_id(thread_id).filter(|_| self.inspector.can_inspect(thread_id)) else {
            return Ok(None);
        };
        let pin = Box::pin(file.pin_immutable_flag()).await.map_err(convert_error)?;
        Ok(pin.map(|pin| CachedReads::new(process_id, pin)))
    }

    /// Fails with `ETXTBSY` if the process of `thread_id` keeps a cached descriptor, for which its `ioctl` would wait in vain.
    pub async fn check_no_own_cached_reads(&self, inode_id: InodeId, thread_id: u32) -> Result<(), Errno> {
        let (process_id, deadline) = (find_process_id(thread_id), Instant::now() + RELEASE_TIMEOUT);
        let is_own =
            |file: &OpenFile| file.cached_reads.get().is_some_and(|reads| Some(reads.process_id) == process_id);
        while self.files.find_file(inode_id, is_own).is_some() {
            if Instant::now() >= deadline {
                return Err(Errno::ETXTBSY);
            }
            sleep(RELEASE_CHECK_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns whether a `GETATTR` that names `file` can belong to a `SEEK_END`. A cached read sends one at the end of the file.
    pub fn may_be_seek(&self, file: &OpenFile, thread_id: u32) -> bool {
        file.cached_reads.get().is_none() || self.inspector.find_system_call(thread_id).is_none_or(SystemCall::is_seek)
    }
}

impl OpenFile {
    /// Returns the attributes without a request, if the descriptor's pin keeps all but the access time unchanged.
    pub async fn find_pinned_attributes(&self) -> Result<Option<KernelAttributes>, Errno> {
        if self.cached_reads.get().is_none() {
            return Ok(None);
        }
        self.get_file().wait_for_valid_session().await.map_err(convert_error)?;
        Ok(Some(KernelAttributes::without_lifetime(&self.get_file().get_known_attributes())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_plain_open_for_reading_gets_cached_reads() {
        let large_file = O_LARGEFILE as i32;
        assert!(permits_cached_reads(OpenFlags(large_file | libc::O_NOATIME)));
        for flags in [0, large_file | libc::O_NONBLOCK, large_file | libc::O_DIRECT, large_file | libc::O_RDWR] {
            assert!(!permits_cached_reads(OpenFlags(flags)), "flags {flags:#o}");
        }
    }
}

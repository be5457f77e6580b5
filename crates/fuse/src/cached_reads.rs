//! Descriptors of immutable files, whose reads the kernel serves from its pages. See `journal/design/cached-reads.md`.
//!
//! The pages are coherent like those of a mapping. Only a write could tear such a read, so the file stays immutable.

use std::time::Duration;

use epochfs_client::metadata::InodeId;
use fuser::{Errno, FileHandle, OpenFlags};
use linux_raw_sys::general::O_LARGEFILE;
use tokio::time::{Instant, sleep};

use crate::caller::thread_paths::find_thread_path;
use crate::mount_state::MountState;
use crate::open_file::OpenFile;

/// `chattr` holds the inode lock, which another process of this mount can need before it closes the file.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(60);
const CLOSE_CHECK_INTERVAL: Duration = Duration::from_millis(20);

impl OpenFile {
    /// Returns whether the descriptor gets cached reads. It must be in the file table already.
    pub fn try_begin_cached_reads(&self, flags: OpenFlags, thread_id: u32) -> bool {
        // `chattr` opens with `O_NONBLOCK`, and the kernel's own open for its `ioctl` lacks `O_LARGEFILE`.
        let is_suitable = flags.0 & (libc::O_DIRECT | libc::O_NONBLOCK | O_LARGEFILE as i32) == O_LARGEFILE as i32;
        let mut reader_id = self.cached_reader_id.lock();
        *reader_id =
            (is_suitable && !self.is_writable() && self.get_file().permits_cached_reads()).then_some(thread_id);
        reader_id.is_some()
    }
}

impl MountState {
    /// Returns whether a `GETATTR` with `handle` belongs to a `SEEK_END`, or to a cached read at the end of the file.
    pub fn is_seek_request(&self, handle: FileHandle, thread_id: u32) -> bool {
        self.files.get_file(handle).is_ok_and(|file| file.cached_reader_id.lock().is_none())
            || self.inspector.find_system_call(thread_id).is_none_or(|call| call.number == libc::SYS_lseek)
    }

    /// Returns when only the process of `thread_id` has descriptors with cached reads. New ones get direct reads.
    pub async fn end_cached_reads(&self, inode_id: InodeId, thread_id: u32) -> Result<(), Errno> {
        let deadline = Instant::now() + CLOSE_TIMEOUT;
        let has_other_reader = |file: &OpenFile| {
            file.get_file().end_cached_reads();
            let reader_id = *file.cached_reader_id.lock();
            reader_id.is_some_and(|reader_id| !is_same_process(reader_id, thread_id))
        };
        while self.files.find_file(inode_id, has_other_reader).is_some() {
            if Instant::now() >= deadline {
                return Err(Errno::ETXTBSY);
            }
            sleep(CLOSE_CHECK_INTERVAL).await;
        }
        Ok(())
    }
}

fn is_same_process(first_thread_id: u32, second_thread_id: u32) -> bool {
    let find_task_directory = || {
        let name = find_thread_path(first_thread_id, "")?.file_name()?.to_owned();
        Some(find_thread_path(second_thread_id, "task")?.join(name))
    };
    first_thread_id == second_thread_id || find_task_directory().is_some_and(|path| path.exists())
}

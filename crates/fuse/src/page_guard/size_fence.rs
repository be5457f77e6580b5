//! Raises the kernel's size of each file that is open for reading, so that no call ends at an outdated size.
//!
//! See `journal/design/size-fence.md`.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::Duration;

use epochfs_client::metadata::InodeId;
use epochfs_kernel_cache::FENCE_SIZE_BYTES;
use rustc_hash::FxHashSet;
use rustix::fs::{AtFlags, Mode, OFlags};

use super::page_dropper::PageDropper;
use super::table::{FenceConditions, TableContents, TableReader};
use crate::call_barrier::send_fence_barrier;
use crate::kernel_calls::start_kernel_call;
use crate::kernel_notifier::send_null_store;
use crate::path_descriptors::query_attributes;

/// Time for a caller that has its reply to finish its call, and for a barrier to get its inode lock.
const SETTLING_TIME: Duration = Duration::from_millis(100);
/// The search of `/proc` waits at a process that runs `execve` and waits for the mount.
const SEARCH_TIMEOUT: Duration = Duration::from_millis(500);

pub struct SizeFence {
    device: Arc<File>,
    /// The deadline of the last fence.
    deadline: Duration,
    /// The files whose sizes have been raised for `deadline`, if that has succeeded for all.
    raised_files: Vec<(InodeId, FenceConditions)>,
    /// The inodes for which a barrier has been attempted for `deadline`.
    locked_ids: FxHashSet<InodeId>,
}

impl SizeFence {
    pub fn new(device: Arc<File>) -> Self {
        Self { device, deadline: Duration::ZERO, raised_files: Vec::new(), locked_ids: FxHashSet::default() }
    }

    /// Raises the sizes of the files in `contents`, unless that has been done since the session's last renewal.
    pub fn raise_sizes(
        &mut self,
        table: &TableReader,
        contents: &TableContents,
        dropper: &mut PageDropper,
    ) -> io::Result<()> {
        if self.deadline != contents.status.deadline {
            *self = Self { deadline: contents.status.deadline, ..Self::new(self.device.clone()) };
        }
        if contents.readable_files == self.raised_files {
            return Ok(());
        }
        table.run_fence(self.deadline, |TableContents { device, readable_files: mut files, .. }| {
            let appended_ids = files.iter().filter(|(_, conditions)| conditions.has_appends).map(|(id, _)| *id);
            lock_inodes(device, appended_ids.filter(|id| self.locked_ids.insert(*id)).collect());
            std::thread::sleep(SETTLING_TIME);
            let tails = files.iter().filter_map(|(id, conditions)| Some([id.0, conditions.tail_offset?]));
            let stalled_ids = dropper.drop_tails(tails);
            files.retain(|(id, conditions)| !conditions.is_answering_seek && !stalled_ids.contains(&id.0));
            for (inode_id, _) in &files {
                send_null_store(self.device.as_fd(), *inode_id, FENCE_SIZE_BYTES);
            }
            self.raised_files = files;
        })
    }
}

/// Starts a barrier on each of `inode_ids` that a visible process has open. It holds the inode lock until the mount has
/// lowered the size, so that no append takes its offset from the fence.
fn lock_inodes(device: (u32, u32), mut inode_ids: FxHashSet<InodeId>) {
    if inode_ids.is_empty() {
        return;
    }
    let (sender, receiver) = channel::<()>();
    start_kernel_call(move || {
        let processes = std::fs::read_dir("/proc").into_iter().flatten().flatten();
        // The processes of a job are newer than most others.
        for process in Vec::from_iter(processes).into_iter().rev() {
            for entry in std::fs::read_dir(process.path().join("fd")).into_iter().flatten().flatten() {
                if let Ok(descriptor) = rustix::fs::open(entry.path(), OFlags::PATH | OFlags::CLOEXEC, Mode::empty())
                    && let Ok(found) = query_attributes(&descriptor, AtFlags::STATX_DONT_SYNC)
                    && (found.stx_dev_major, found.stx_dev_minor) == device
                    && inode_ids.remove(&InodeId(found.stx_ino))
                {
                    let sender = sender.clone();
                    start_kernel_call(move || {
                        drop(sender);
                        send_fence_barrier(&descriptor);
                    });
                }
            }
            if inode_ids.is_empty() {
                break;
            }
        }
    });
    receiver.recv_timeout(SEARCH_TIMEOUT).ok();
}

//! Raises the kernel's size of each file that is open for reading, so that no call ends at an outdated size.
//!
//! See `journal/design/size-fence.md`.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use epochfs_client::metadata::InodeId;
use epochfs_kernel_cache::FENCE_SIZE_BYTES;
use rustc_hash::FxHashSet;

use super::inode_locks::lock_inodes;
use super::page_dropper::PageDropper;
use super::table::{FenceConditions, TableContents, TableReader};
use crate::kernel_notifier::send_null_store;

/// Time for a caller that has its reply to finish its call.
const SETTLING_TIME: Duration = Duration::from_millis(100);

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
            let appender_ids = files.iter().filter_map(|(id, conditions)| Some((*id, conditions.appender_id?)));
            lock_inodes(device, &appender_ids.filter(|(id, _)| self.locked_ids.insert(*id)).collect());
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

//! The running truncations and `fallocate` calls of this mount, which wait for the confirmations of other mounts.
//!
//! Until their replies, the kernel adopts no lower size, and during a truncation it writes no dirty page. Another mount
//! can be in the same state, so this mount's confirmation of that mount's save must not wait for these replies.

use std::ops::Range;
use std::sync::Arc;

use epochfs_client::metadata::InodeId;
use epochfs_client::{Error, File};
use fuser::{Errno, FallocateFlags};
use tokio::sync::{Notify, watch};

use crate::convert_error;
use crate::mount_state::MountState;
use crate::open_file::OpenFile;

#[derive(Default)]
pub struct SizeChanges(watch::Sender<Vec<(InodeId, Arc<Notify>)>>);

pub struct SizeChange<'a> {
    changes: &'a SizeChanges,
    interrupt: Arc<Notify>,
}

impl SizeChange<'_> {
    /// Truncates `file`. It fails with `EINTR`, after the change, if its wait for the other mounts blocks the invalidation
    /// of a dirty page. The announcement then continues.
    pub async fn truncate_file(&self, file: &File, size: u64) -> Result<(), Error> {
        file.set_size_unannounced(size).await?;
        tokio::select! {
            biased;
            result = file.announce_changes() => result,
            () = self.interrupt.notified() => Err(Error::Interrupted),
        }
    }
}

impl Drop for SizeChange<'_> {
    fn drop(&mut self) {
        self.changes.0.send_modify(|changes| changes.retain(|(_, other)| !Arc::ptr_eq(other, &self.interrupt)));
    }
}

impl SizeChanges {
    pub fn begin_change(&self, inode_id: InodeId) -> SizeChange<'_> {
        let interrupt = Arc::new(Notify::new());
        self.0.send_modify(|changes| changes.push((inode_id, interrupt.clone())));
        SizeChange { changes: self, interrupt }
    }

    /// Waits until the presence of a change of `inode_id` equals `is_running`.
    pub async fn wait_for_state(&self, inode_id: InodeId, is_running: bool) {
        let mut receiver = self.0.subscribe();
        let result = receiver.wait_for(|changes| changes.iter().any(|(id, _)| *id == inode_id) == is_running).await;
        result.map(drop).expect("self is the sender");
    }

    pub fn interrupt_change(&self, inode_id: InodeId) {
        self.0.borrow().iter().filter(|(id, _)| *id == inode_id).for_each(|(_, interrupt)| interrupt.notify_waiters());
    }
}

impl MountState {
    /// `fallocate`. No space is reserved, so a call that would do nothing else fails.
    pub async fn allocate_range(
        &self,
        open_file: &OpenFile,
        range: Range<u64>,
        mode: FallocateFlags,
    ) -> Result<(), Errno> {
        let clears_range = mode.intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE);
        let keeps_size = mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE);
        if keeps_size && !clears_range {
            return Err(Errno::EOPNOTSUPP);
        }
        let (file, Range { start, end }) = (open_file.get_file(), range);
        let _size_change = self.size_changes.begin_change(file.get_inode());
        if clears_range {
            let punch =
                async { file.punch_hole_unannounced(start, end - start).await.map(|()| end).map_err(convert_error) };
            self.run_direct_change(open_file, start..end, false, punch).await?;
            file.announce_changes().await.map_err(convert_error)?;
        }
        if !keeps_size {
            file.allocate(start, end - start).await.map_err(convert_error)?;
            open_file.get_inode().kernel_size.record_growth(end);
            open_file.sync_size_change().await.map_err(convert_error)?;
        }
        Ok(())
    }
}

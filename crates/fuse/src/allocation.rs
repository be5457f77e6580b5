//! `fallocate`.

use std::ops::Range;

use epochfs_client::Error;
use epochfs_kernel_cache::ChangeKind;
use fuser::{Errno, FallocateFlags};

use crate::convert_error;
use crate::open_file::OpenFile;

impl OpenFile {
    pub async fn allocate_range(&self, range: Range<u64>, mode: FallocateFlags, thread_id: u32) -> Result<(), Errno> {
        let clears_range = mode.intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE);
        let keeps_size = mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE);
        if keeps_size && !clears_range {
            return self.get_file().reserve_space(range.start, range.end - range.start).await.map_err(convert_error);
        }
        let (file, Range { start, end }) = (self.get_file(), range);
        // The change lasts until the reply, because the kernel ignores lower sizes until then.
        let change = async {
            // Another mount's append must not start in the range after that has been cleared, and a range that
            // does not fit keeps its data.
            if clears_range && !keeps_size {
                file.allocate_unannounced(start, end - start).await?;
            }
            if clears_range {
                file.punch_hole(start, end - start).await?;
            }
            if keeps_size && mode.contains(FallocateFlags::FALLOC_FL_ZERO_RANGE) {
                match file.reserve_space(start, end - start).await {
                    Err(Error::UpgradeUnfinished(_)) => {}
                    result => result?,
                }
            }
            if keeps_size {
                return Ok::<_, Error>(0);
            }
            file.allocate(start, end - start).await?;
            self.sync_size_change().await.map(|()| end)
        };
        let kind = if clears_range { (ChangeKind::HolePunch, start..end) } else { (ChangeKind::Allocation, end..end) };
        let change = async { change.await.map_err(convert_error) };
        self.get_inode().kernel_file.run_change(kind, thread_id, change).await.map(drop)
    }
}

//! `fallocate`.

use std::ops::Range;

use epochfs_client::Error;
use epochfs_client::metadata::MetadataError;
use epochfs_kernel_cache::ChangeKind;
use fuser::{Errno, FallocateFlags};

use crate::convert_error;
use crate::open_file::OpenFile;

/// Calls `reserve` for `padded_range`, or only for `range` if a quota refuses that. Stores then skip the padding.
async fn reserve_padded_range<F: Future<Output = Result<(), Error>>>(
    range: Range<u64>,
    padded_range: Range<u64>,
    reserve: impl Fn(Range<u64>) -> F,
) -> Result<(), Error> {
    match reserve(padded_range.clone()).await {
        Err(Error::Metadata(MetadataError::QuotaExceeded)) if padded_range != range => reserve(range).await,
        result => result,
    }
}

impl OpenFile {
    pub async fn allocate_range(&self, range: Range<u64>, mode: FallocateFlags, thread_id: u32) -> Result<(), Errno> {
        let clears_range = mode.intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE);
        let keeps_size = mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE);
        let (file, Range { start, end }) = (self.get_file(), range);
        // The kernel writes a mapping's stores as whole pages, whose other bytes must not need space.
        let page_bytes = rustix::param::page_size() as u64;
        let pages = start - start % page_bytes..end.next_multiple_of(page_bytes).min(file.get_known_size()).max(end);
        if !clears_range && (keeps_size || pages.end > end) {
            let reserve = |range: Range<u64>| file.reserve_space(range.start, range.end - range.start);
            reserve_padded_range(start..end, pages.clone(), reserve).await.map_err(convert_error)?;
            if keeps_size {
                return Ok(());
            }
        }
        // The change lasts until the reply, because the kernel ignores lower sizes until then.
        let change = async {
            if mode.contains(FallocateFlags::FALLOC_FL_ZERO_RANGE) {
                file.zero_range(start, end - start, keeps_size).await?;
            } else if clears_range {
                file.punch_hole(start, end - start).await?;
            } else {
                let allocate = |range: Range<u64>| file.allocate(range.start, range.end - range.start);
                reserve_padded_range(start..end, pages.start..end, allocate).await?;
            }
            if keeps_size { Ok::<_, Error>(0) } else { self.sync_size_change().await.map(|()| end) }
        };
        let kind = if clears_range { (ChangeKind::HolePunch, start..end) } else { (ChangeKind::Allocation, end..end) };
        let change = async { change.await.map_err(convert_error) };
        self.get_inode().kernel_file.run_change(kind, thread_id, change).await.map(drop)
    }
}

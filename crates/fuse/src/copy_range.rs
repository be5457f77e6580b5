//! `copy_file_range` within the mount. See `journal/bugs/split-calls.md`.
//!
//! After `EOPNOTSUPP`, the kernel copies through its pages and a pipe.

use std::ops::Range;

use bytes::Bytes;
use epochfs_client::get_total_length;
use epochfs_kernel_cache::ChangeKind;
use fuser::Errno;

use crate::convert_error;
use crate::open_file::OpenFile;

/// The data of one write. A killed caller's copy ends before the next one.
const STEP_BYTES: u64 = 8 << 20;

fn is_page_aligned(offset: u64) -> bool {
    offset.is_multiple_of(rustix::param::page_size() as u64)
}

impl OpenFile {
    /// Copies `source_range` to `offset` of this file, and returns the number of bytes.
    pub async fn copy_range(
        &self,
        source: &OpenFile,
        source_range: Range<u64>,
        offset: u64,
        thread_id: u32,
    ) -> Result<u64, Errno> {
        let (kernel_file, end_offset) =
            (&self.get_inode().kernel_file, offset + (source_range.end - source_range.start));
        // After the reply, the kernel discards each page of the range as a whole, also a dirty one.
        if !is_page_aligned(offset) || !(is_page_aligned(end_offset) || end_offset >= self.get_file().get_known_size())
        {
            return Err(Errno::EOPNOTSUPP);
        }
        let copy = async {
            // A recall would wait for the copy, whose read can wait for another mount's recall.
            if kernel_file.has_exclusive_lease() {
                return Err(Errno::EOPNOTSUPP);
            }
            let mut next_offset = offset;
            while next_offset < end_offset {
                let step_end_offset = end_offset.min((next_offset + 1).next_multiple_of(STEP_BYTES));
                let [start, end] = [next_offset, step_end_offset].map(|target| source_range.start + (target - offset));
                match self.copy_step(source, start..end, next_offset).await {
                    Ok(length) => next_offset += length,
                    // The library reports a lost write only once, but `fsync` and `close` report it too.
                    Err(_) if next_offset > offset => {}
                    Err(errno) => return Err(errno),
                }
                if next_offset < step_end_offset {
                    break;
                }
            }
            // The request has no open flags, and the kernel sends no `FSYNC` for it.
            if self.is_synchronous() {
                self.sync().await?;
            }
            Ok(if next_offset > offset { next_offset } else { 0 })
        };
        let change = (ChangeKind::HolePunch, offset..end_offset);
        Ok(kernel_file.run_change(change, thread_id, copy).await?.saturating_sub(offset))
    }

    async fn copy_step(&self, source: &OpenFile, source_range: Range<u64>, offset: u64) -> Result<u64, Errno> {
        let (file, chunks) = (self.get_file(), source.read_for_copy(source_range).await?);
        let length = get_total_length(&chunks);
        if length == 0 {
            return Ok(0);
        }
        if !is_page_aligned(offset + length) && offset + length < file.get_size().await.map_err(convert_error)? {
            return Err(Errno::EOPNOTSUPP);
        }
        self.check_lost_pages()?;
        file.write_until_full(offset, chunks).await.map(|end_offset| end_offset - offset).map_err(convert_error)
    }

    async fn read_for_copy(&self, range: Range<u64>) -> Result<Vec<Bytes>, Errno> {
        // The kernel has cut the call at its size of this file, and ends the next one there.
        if range.end >= self.get_inode().kernel_file.get_lower_bound() {
            self.refresh_kernel_size().await?;
        }
        let _block_guard = self.get_inode().split_calls.begin_read(range.clone()).await;
        self.get_file().read(range.start, range.end - range.start).await.map_err(convert_error)
    }
}

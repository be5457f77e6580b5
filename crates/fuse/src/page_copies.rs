//! Finds the bytes of a dirty page that a mapping has changed. See `journal/mapped-store-undoes-remote-write.md`.
//!
//! The kernel writes whole pages, whose other bytes can predate another mount's write. The mount therefore keeps a copy
//! of each page that can get stores. The kernel does not report reclaimed pages, so the mount drops the oldest itself.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochfs_client::RangeLock;
use epochfs_client::metadata::InodeId;
use futures::future::join_all;
use parking_lot::Mutex;
use rangemap::RangeSet;
use rustix::param::page_size;

use crate::mount_state::MountState;
use crate::open_file::OpenFile;
use crate::open_inode::OpenInode;
use crate::page_cache::PageCache;
use crate::remote_saves::STALL_TIME;

/// Upper limit of the copies of one mount.
const MAX_COPIED_BYTES: u64 = 256 << 20;
/// Number of unchanged ranges inside one write of pages that are omitted without a comparison with the file. Each costs a
/// request, and an entry in the storage servers' indexes.
const MAX_OMITTED_RANGE_COUNT: usize = 8;
/// Among more ranges than that, a shorter one probably consists of stored bytes that equal the old ones.
const MIN_OMITTED_RANGE_BYTES: u64 = 8;
/// A longer unchanged range is always omitted.
const MAX_COMPARED_RANGE_BYTES: u64 = 127;
/// The holder of a range lock can be a synchronous write, whose save waits for this mount's dirty pages.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);

struct PageCopy {
    read_id: u64,
    data: Vec<u8>,
    /// The indexes from which the kernel may have cleared the page since its read.
    clearing_indexes: BTreeSet<usize>,
}

/// The cached pages of one inode at their last read or write, by offset.
#[derive(Default)]
pub struct PageCopies(Mutex<BTreeMap<u64, PageCopy>>);

impl PageCopies {
    /// Records that `chunks` are the reply to the read `read_id` of `range`. The kernel pads them with zeros.
    pub fn record_read(&self, read_id: u64, range: Range<u64>, chunks: &[Bytes]) {
        let mut data = chunks.concat();
        data.resize(((range.end - range.start) as usize).next_multiple_of(page_size()), 0);
        let mut copies = self.0.lock();
        for (offset, page) in range.step_by(page_size()).zip(data.chunks(page_size())) {
            // The read of a killed caller gets its reply early, and can end after a later read of its pages.
            if copies.get(&offset).is_none_or(|copy| copy.read_id < read_id) {
                copies.insert(offset, PageCopy { read_id, data: page.to_vec(), clearing_indexes: BTreeSet::new() });
            }
        }
    }

    /// Records that the kernel can clear the cached page of `offset` from there on.
    pub fn record_clearing(&self, offset: u64) {
        let index = offset as usize % page_size();
        if let Some(copy) = self.0.lock().get_mut(&(offset - index as u64))
            && index > 0
            && copy.data[index..].iter().any(|byte| *byte != 0)
        {
            copy.clearing_indexes.insert(index);
        }
    }

    /// Clears each copy where the kernel has cleared its page in `pages`, which start at `offset`, so that those zeros do not
    /// count as stores. It returns false if the kernel cannot have cleared data in these pages.
    pub fn apply_clearings(&self, offset: u64, pages: &[u8]) -> bool {
        let mut may_be_cleared = false;
        for (page_offset, copy) in self.0.lock().range_mut(offset..offset + pages.len() as u64) {
            let page = &pages[(page_offset - offset) as usize..];
            for index in copy.clearing_indexes.range(..page.len()) {
                may_be_cleared = true;
                if copy.data.iter().zip(page).skip(*index).all(|(old, new)| *old == 0 || old != new) {
                    copy.data[*index..].fill(0);
                }
            }
        }
        may_be_cleared
    }

    /// Records that the file has the changes in `pages`, which start at `offset`.
    pub fn record_write(&self, offset: u64, pages: &[u8]) {
        for (page_offset, copy) in self.0.lock().range_mut(offset..offset + pages.len() as u64) {
            let rest = &pages[(page_offset - offset) as usize..];
            let length = rest.len().min(copy.data.len());
            copy.data[..length].copy_from_slice(&rest[..length]);
        }
    }

    /// Returns the ascending ranges of `pages`, which start at `offset`, that equal their copies.
    fn list_unchanged_ranges(&self, offset: u64, pages: &[u8]) -> Vec<Range<u64>> {
        let mut ranges: Vec<Range<u64>> = Vec::new();
        for (page_offset, copy) in self.0.lock().range(offset..offset + pages.len() as u64) {
            let byte_pairs = copy.data.iter().zip(&pages[(page_offset - offset) as usize..]);
            for (byte_offset, _) in (*page_offset..).zip(byte_pairs).filter(|(_, (old, new))| old == new) {
                match ranges.last_mut() {
                    Some(range) if range.end == byte_offset => range.end += 1,
                    _ => ranges.push(byte_offset..byte_offset + 1),
                }
            }
        }
        ranges
    }
}

struct CopiedRead {
    id: u64,
    inode: Weak<OpenInode>,
    inode_id: InodeId,
    range: Range<u64>,
}

impl CopiedRead {
    /// Makes the kernel write and drop the pages that no later read has replaced, and then frees their copies.
    async fn evict_pages(self, page_cache: Arc<PageCache>) {
        let Some(inode) = self.inode.upgrade() else { return };
        let ranges: RangeSet<u64> = (inode.page_copies.0.lock().range(self.range.clone()))
            .filter(|(_, copy)| copy.read_id == self.id)
            .map(|(offset, copy)| *offset..offset + copy.data.len() as u64)
            .collect();
        for range in ranges {
            page_cache.invalidate_range(self.inode_id, range).await;
        }
        inode.page_copies.0.lock().extract_if(self.range, |_, copy| copy.read_id == self.id).for_each(drop);
    }
}

#[derive(Default)]
struct ReadQueue {
    last_id: u64,
    /// The oldest is first.
    reads: VecDeque<CopiedRead>,
    total_bytes: u64,
}

/// The reads of one mount that can have [`PageCopies`].
#[derive(Default)]
pub struct CopiedReads(Mutex<ReadQueue>);

impl MountState {
    /// Makes room for the copies of a read of the pages in `range`, and returns its ID. It returns `None` if the file has no
    /// writable descriptor: the kernel drops all pages at a later `mmap`.
    pub async fn reserve_page_copies(&self, file: &OpenFile, range: Range<u64>) -> Option<u64> {
        let (inode, inode_id) = (file.get_inode(), file.get_file().get_inode());
        // An eviction would wait for these pages, which the read has locked.
        inode.page_copies.0.lock().extract_if(range.clone(), |_, _| true).for_each(drop);
        self.files.find_file(inode_id, OpenFile::is_writable)?;
        let mut evictions = Vec::new();
        let id = {
            let queue = &mut *self.copied_reads.0.lock();
            queue.last_id += 1;
            queue.total_bytes += range.end - range.start;
            while queue.total_bytes > MAX_COPIED_BYTES
                && let Some(read) = queue.reads.pop_front()
            {
                queue.total_bytes -= read.range.end - read.range.start;
                evictions.push(epochfs_runtime::spawn(read.evict_pages(self.page_cache.clone())));
            }
            queue.reads.push_back(CopiedRead { id: queue.last_id, inode: Arc::downgrade(inode), inode_id, range });
            queue.last_id
        };
        // The evicted pages can wait for another read, or for a truncation, which waits for this read.
        tokio::time::timeout(STALL_TIME, join_all(evictions)).await.ok();
        Some(id)
    }
}

/// Splits the `unchanged_ranges` of a write of `range` into those to omit, and those to omit only if the file differs.
fn partition_ranges(unchanged_ranges: Vec<Range<u64>>, range: &Range<u64>) -> (Vec<Range<u64>>, Vec<Range<u64>>) {
    let (mut omitted_ranges, mut inner_ranges): (Vec<_>, Vec<_>) =
        unchanged_ranges.into_iter().partition(|part| part.start == range.start || part.end == range.end);
    let min_length = if inner_ranges.len() <= MAX_OMITTED_RANGE_COUNT { 0 } else { MIN_OMITTED_RANGE_BYTES };
    inner_ranges.sort_unstable_by_key(|part| part.end - part.start);
    let short_count = inner_ranges.partition_point(|part| part.end - part.start < min_length);
    let compared_count = short_count.max(inner_ranges.len().saturating_sub(MAX_OMITTED_RANGE_COUNT));
    let max_compared_count = inner_ranges.partition_point(|part| part.end - part.start <= MAX_COMPARED_RANGE_BYTES);
    omitted_ranges.extend(inner_ranges.drain(compared_count.min(max_compared_count)..));
    (omitted_ranges, inner_ranges)
}

impl OpenFile {
    /// An invalidation writes one page at a time, so the pages that follow a timeout do not wait again.
    async fn try_lock_pages(&self, range: Range<u64>) -> Option<RangeLock> {
        let last_timeout = &self.get_inode().last_page_lock_timeout;
        if last_timeout.lock().is_some_and(|time| time.elapsed() < LOCK_TIMEOUT) {
            return None;
        }
        let result = tokio::time::timeout(LOCK_TIMEOUT, self.get_file().lock_stored_range(range)).await;
        result.inspect_err(|_| *last_timeout.lock() = Some(Instant::now())).ok()?.ok()
    }

    /// Returns the ranges of the dirty `pages` at `offset` that have no store, and whose write can undo another mount's.
    ///
    /// The lock must be held until the other bytes are written. `pages` must fit in one [`RangeLock`].
    pub async fn list_omitted_ranges(&self, offset: u64, pages: &[u8]) -> (Vec<Range<u64>>, Option<RangeLock>) {
        let unchanged_ranges = self.get_inode().page_copies.list_unchanged_ranges(offset, pages);
        let (file, end_offset) = (self.get_file(), offset + pages.len() as u64);
        let (mut omitted_ranges, mut compared_ranges) = partition_ranges(unchanged_ranges, &(offset..end_offset));
        // Writes of pages pass other mounts' locks, so each needs its own to stay out of their comparisons.
        let needs_lock =
            file.has_range_locks() && !file.is_cacheable() && omitted_ranges.first() != Some(&(offset..end_offset));
        let lock = if needs_lock { self.try_lock_pages(offset..end_offset).await } else { None };
        // Without the lock, or if the file is unreadable, only the changed bytes are written.
        if !compared_ranges.is_empty()
            && lock.is_some() == needs_lock
            && let Ok(chunks) = file.read_pages(offset, pages.len() as u64).await
            && lock.as_ref().is_none_or(RangeLock::is_valid)
        {
            let current_data = chunks.concat();
            compared_ranges.retain(|range| {
                let indexes = (range.start - offset) as usize..(range.end - offset) as usize;
                current_data.get(indexes.clone()) != pages.get(indexes)
            });
            let truncated_range = offset + current_data.len() as u64..end_offset;
            omitted_ranges.extend(Some(truncated_range).filter(|range| !range.is_empty()));
        }
        omitted_ranges.extend(compared_ranges);
        (omitted_ranges, lock)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn page_is_compared_with_its_last_read_or_write() {
        let copies = PageCopies::default();
        copies.record_read(2, 0..page_size() as u64, &["abc".into()]);
        copies.record_read(1, 0..page_size() as u64, &["old".into()]);
        assert_eq!(copies.list_unchanged_ranges(0, b"aXc\0Y"), [0..1, 2..4]);
        copies.record_write(0, b"aXc\0Y");
        assert_eq!(copies.list_unchanged_ranges(0, b"abc\0Y"), [0..1, 2..5]);
        assert_eq!(copies.list_unchanged_ranges(page_size() as u64, b"\0"), []);
    }

    #[test]
    fn zeros_count_as_stores_unless_the_kernel_has_cleared_the_rest_of_the_page() {
        let copies = PageCopies::default();
        copies.record_read(1, 0..page_size() as u64, &["abcd".into()]);
        assert!(!copies.apply_clearings(0, b"Xb\0\0"));
        copies.record_clearing(2);
        assert!(copies.apply_clearings(0, b"Xb\0d"));
        assert_eq!(copies.list_unchanged_ranges(0, b"Xb\0d"), [1..2, 3..4]);
        assert!(copies.apply_clearings(0, b"aX\0\0"));
        assert_eq!(copies.list_unchanged_ranges(0, b"aX\0\0"), [0..1, 2..4]);
    }

    #[test]
    fn only_the_longest_of_many_unchanged_ranges_split_a_write() {
        let build_ranges =
            |count: u64, length: u64| Vec::from_iter((0..count).map(|index| index * 100..index * 100 + length));
        let count_compared = |ranges| partition_ranges(ranges, &(0..4096)).1.len();
        assert_eq!(count_compared(build_ranges(9, 1)), 0);
        assert_eq!(count_compared(build_ranges(21, 7)), 20);
        assert_eq!(count_compared(build_ranges(21, 8)), 12);
        assert_eq!(count_compared(Vec::from_iter((1..20).map(|index| index * 200..index * 200 + 128))), 0);
    }
}

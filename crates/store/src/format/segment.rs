//! Segments: files that hold payloads and their padding, and nothing else.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use epochfs_runtime::{Buffer, DIRECT_ALIGNMENT_BYTES, DiskFile, get_descriptor_limit, run_blocking};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::StoreError;
use crate::directories::directory::{Directory, DirectoryTable};
use crate::directories::stall::OperationKind;
use crate::error::remove_file;

const NAME_PREFIX: &str = "segment-";
const MAX_OPEN_FILE_COUNT: u64 = 768;
/// The cache takes at most the descriptor limit divided by this, which is half of what accepted connections leave.
const DESCRIPTOR_LIMIT_DIVISOR: u64 = 16;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct SegmentId {
    pub directory_index: u16,
    pub number: u64,
}

impl SegmentId {
    pub fn get_file_name(self) -> String {
        format!("{NAME_PREFIX}{:010}", self.number)
    }

    pub fn parse_file_name(directory_index: usize, name: &str) -> Option<Self> {
        let number = name.strip_prefix(NAME_PREFIX)?.parse().ok()?;
        let segment_id = Self { directory_index: directory_index.try_into().ok()?, number };
        (segment_id.get_file_name() == name && number < u64::MAX / 2).then_some(segment_id)
    }
}

/// Whether a transfer uses the page cache. All writes to one segment have the same mode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum IoMode {
    Buffered,
    Direct,
}

impl IoMode {
    /// Returns the bytes that a payload of `length` takes in its segment.
    pub fn get_padded_length(self, length: usize) -> usize {
        if self == Self::Direct { length.next_multiple_of(DIRECT_ALIGNMENT_BYTES) } else { length }
    }

    /// Returns the buffers that write `payload` and its padding. Only what is not aligned is copied.
    pub fn prepare_buffers(self, payload: &Bytes) -> [Bytes; 2] {
        let usable_bytes = match self {
            Self::Buffered => payload.len(),
            Self::Direct if is_aligned(payload.as_ptr().addr()) => {
                payload.len() - payload.len() % DIRECT_ALIGNMENT_BYTES
            }
            Self::Direct => 0,
        };
        let remainder = &payload[usable_bytes..];
        if remainder.is_empty() {
            return [payload.clone(), Bytes::new()];
        }
        let mut copy = Buffer::allocate_aligned(self.get_padded_length(remainder.len()));
        let (content, padding) = copy.split_at_mut(remainder.len());
        content.copy_from_slice(remainder);
        padding.fill(0);
        [payload.slice(..usable_bytes), copy.into_bytes()]
    }
}

fn is_aligned(value: usize) -> bool {
    value.is_multiple_of(DIRECT_ALIGNMENT_BYTES)
}

/// What all segments of a store share: the directories, the open files and the totals.
pub(crate) struct SegmentFiles {
    pub directories: DirectoryTable,
    /// Sum of the live bytes of all segments.
    live_bytes: AtomicU64,
    /// Number of payloads in all segments.
    payload_count: AtomicU64,
    /// The part of `live_bytes` that is in fragments.
    pub fragment_bytes: AtomicU64,
    pub corrupt_fragment_count: AtomicU64,
    /// Sum of the lengths of the coded extents.
    pub reserved_bytes: AtomicU64,
    open_files: Mutex<FxHashMap<(SegmentId, IoMode), Arc<dyn DiskFile>>>,
    retired_segments: Mutex<Vec<SegmentId>>,
    /// Notified when a segment is retired.
    pub retirement_signal: Notify,
}

impl SegmentFiles {
    pub fn new(directories: impl IntoIterator<Item = Directory>) -> Arc<Self> {
        Arc::new(Self {
            directories: DirectoryTable::new(directories),
            live_bytes: AtomicU64::new(0),
            payload_count: AtomicU64::new(0),
            fragment_bytes: AtomicU64::new(0),
            corrupt_fragment_count: AtomicU64::new(0),
            reserved_bytes: AtomicU64::new(0),
            open_files: Mutex::default(),
            retired_segments: Mutex::default(),
            retirement_signal: Notify::new(),
        })
    }

    pub fn get_live_bytes(&self) -> u64 {
        self.live_bytes.load(Ordering::Relaxed)
    }

    pub fn get_payload_count(&self) -> u64 {
        self.payload_count.load(Ordering::Relaxed)
    }

    pub fn get_directory(&self, segment_id: SegmentId) -> &Arc<Directory> {
        &self.directories[segment_id.directory_index.into()]
    }

    pub fn get_path(&self, segment_id: SegmentId) -> String {
        format!("{}/{}", self.get_directory(segment_id).name, segment_id.get_file_name())
    }

    /// Closes `directory`, which is not writable, and its cached files. That can block for ever, so the wait is limited.
    pub async fn close_directory(&self, directory: &Directory) {
        let is_in_directory =
            |(id, _): &(SegmentId, IoMode), _: &mut _| usize::from(id.directory_index) == directory.index;
        let handles = (directory.take_disk(), Vec::from_iter(self.open_files.lock().extract_if(is_in_directory)));
        tokio::time::timeout(CLOSE_TIMEOUT, run_blocking(move || drop(handles))).await.ok();
    }

    /// Converts the `result` of `operation` on a segment's file.
    pub fn check_io<T>(
        &self,
        operation: &'static str,
        segment_id: SegmentId,
        result: std::io::Result<T>,
    ) -> Result<T, StoreError> {
        result.map_err(|error| StoreError::from_io(operation, self.get_path(segment_id), &error))
    }

    pub fn find_open_file(&self, segment_id: SegmentId, mode: IoMode) -> Option<Arc<dyn DiskFile>> {
        self.open_files.lock().get(&(segment_id, mode)).cloned()
    }

    /// Returns the segment's file, from a bounded cache.
    pub fn open_file(&self, segment_id: SegmentId, mode: IoMode) -> Result<Arc<dyn DiskFile>, StoreError> {
        if let Some(file) = self.find_open_file(segment_id, mode) {
            return Ok(file);
        }
        drop(self.evict_files(segment_id));
        let (directory, name) = (self.get_directory(segment_id), segment_id.get_file_name());
        let result = match mode {
            _ if !directory.is_writable() => directory.get_disk().open_existing_file(&name),
            IoMode::Direct => directory.get_disk().open_direct_file(&name),
            IoMode::Buffered => directory.get_disk().open_file(&name),
        };
        let file = self.check_io("open", segment_id, result)?;
        let _evicted_files = self.evict_files(segment_id);
        self.open_files.lock().insert((segment_id, mode), file.clone());
        Ok(file)
    }

    /// Makes room for one file in the cache. The descriptor limit can change while the process runs.
    fn evict_files(&self, new_segment_id: SegmentId) -> Vec<Arc<dyn DiskFile>> {
        let max_count = (get_descriptor_limit() / DESCRIPTOR_LIMIT_DIVISOR).clamp(1, MAX_OPEN_FILE_COUNT) as usize;
        let (mut open_files, mut evicted_files) = (self.open_files.lock(), Vec::new());
        while open_files.len() >= max_count {
            let evicted_key = open_files.keys().nth(new_segment_id.number as usize % open_files.len()).copied();
            evicted_files.extend(open_files.remove(&evicted_key.expect("the index is below the length")));
        }
        evicted_files
    }

    pub fn remove_file(&self, segment_id: SegmentId) -> Result<(), StoreError> {
        // Closing the last descriptor frees the blocks, which is too slow to do under the lock.
        let _files = [IoMode::Buffered, IoMode::Direct].map(|mode| self.open_files.lock().remove(&(segment_id, mode)));
        remove_file(&*self.get_directory(segment_id).get_disk(), &segment_id.get_file_name())
    }

    /// Returns the segments whose last reference was dropped since the previous call.
    pub fn take_retired_segments(&self) -> Vec<SegmentId> {
        std::mem::take(&mut self.retired_segments.lock())
    }
}

/// One use of a segment file. It is retired when the last payload, reader and writer has dropped its reference.
pub(crate) struct Segment {
    pub id: SegmentId,
    pub files: Arc<SegmentFiles>,
    pub directory: Arc<Directory>,
    live_bytes: AtomicU64,
    /// The payloads that are not yet in the file, with their offsets, in ascending order.
    pub unwritten_payloads: Mutex<VecDeque<(u32, Bytes)>>,
    /// Those that are written and not synced, if another directory could take them after a failure.
    pub unsynced_payloads: Mutex<VecDeque<(u32, Bytes)>>,
}

impl Segment {
    pub fn new(id: SegmentId, files: &Arc<SegmentFiles>) -> Arc<Self> {
        Arc::new(Self {
            id,
            files: files.clone(),
            directory: files.get_directory(id).clone(),
            live_bytes: AtomicU64::new(0),
            unwritten_payloads: Mutex::default(),
            unsynced_payloads: Mutex::default(),
        })
    }

    pub fn get_live_bytes(&self) -> u64 {
        self.live_bytes.load(Ordering::Relaxed)
    }

    pub fn add_payload(&self, length: u32) {
        self.live_bytes.fetch_add(length.into(), Ordering::Relaxed);
        self.directory.live_bytes.fetch_add(length.into(), Ordering::Relaxed);
        self.files.live_bytes.fetch_add(length.into(), Ordering::Relaxed);
        self.files.payload_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn remove_payload(&self, length: u32) {
        self.live_bytes.fetch_sub(length.into(), Ordering::Relaxed);
        self.directory.live_bytes.fetch_sub(length.into(), Ordering::Relaxed);
        self.files.live_bytes.fetch_sub(length.into(), Ordering::Relaxed);
        self.files.payload_count.fetch_sub(1, Ordering::Relaxed);
    }

    /// Returns `length` bytes of one payload. An unaligned read ignores `preferred_mode`. It may block.
    pub fn read_bytes(&self, offset: u32, length: usize, preferred_mode: IoMode) -> Result<Bytes, StoreError> {
        if let Some(bytes) = self.find_unwritten_bytes(offset, length) {
            return Ok(bytes);
        }
        if self.directory.is_hung() {
            return self.files.check_io("read", self.id, Err(std::io::ErrorKind::TimedOut.into()));
        }
        let _operation = self.directory.activity.start_operation(OperationKind::Read);
        let mut buffer = Buffer::allocate(length);
        let is_aligned = is_aligned(offset as usize) && is_aligned(length) && is_aligned(buffer.as_ptr().addr());
        let file = self.files.open_file(self.id, if is_aligned { preferred_mode } else { IoMode::Buffered })?;
        self.files.check_io("read", self.id, file.read_at(offset.into(), &mut buffer))?;
        Ok(buffer.into_bytes())
    }

    /// Returns `length` bytes of one payload if they are in memory. It never blocks.
    pub fn try_read_cached(&self, offset: u32, length: usize) -> Option<Bytes> {
        self.find_unwritten_bytes(offset, length).or_else(|| {
            let file = self.files.find_open_file(self.id, IoMode::Buffered).filter(|_| !self.directory.is_hung())?;
            let mut buffer = Buffer::allocate(length);
            file.try_read_cached(offset.into(), &mut buffer).then(|| buffer.into_bytes())
        })
    }

    /// Returns `length` bytes of one payload that is not written, or not synced.
    pub fn find_unwritten_bytes(&self, offset: u32, length: usize) -> Option<Bytes> {
        // A payload enters the second list before it leaves the first.
        [&self.unwritten_payloads, &self.unsynced_payloads].into_iter().find_map(|payloads| {
            let payloads = payloads.lock();
            let index = payloads.partition_point(|(payload_offset, _)| *payload_offset <= offset).checked_sub(1)?;
            let (payload_offset, payload) = &payloads[index];
            let start = (offset - payload_offset) as usize;
            (start + length <= payload.len()).then(|| payload.slice(start..start + length))
        })
    }

    pub fn has_unsynced_payloads(&self) -> bool {
        [&self.unwritten_payloads, &self.unsynced_payloads].into_iter().any(|payloads| !payloads.lock().is_empty())
    }

    /// Frees the memory of the payloads. The directory must have failed.
    pub fn discard_unsynced_payloads(&self) {
        [&self.unwritten_payloads, &self.unsynced_payloads].into_iter().for_each(|payloads| payloads.lock().clear());
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        self.files.retired_segments.lock().push(self.id);
        self.files.retirement_signal.notify_one();
    }
}

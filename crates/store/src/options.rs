//! Options, and the sizes that follow from the capacity.

use std::sync::Arc;
use std::time::Duration;

use epochfs_runtime::{SECTOR_BYTES, Safeguard, is_safeguard_enabled};
use epochfs_types::MAX_EXTENT_BYTES;

use crate::format::segment::IoMode;
use crate::{DiskOpener, StoreError};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;
/// Shorter payloads do not arrive in huge pages, and their padding would waste more than 1.6%.
const MIN_DIRECT_BYTES: u64 = 256 * KIB;
/// Compaction skips a segment whose garbage is at most its size divided by this.
const MIN_GARBAGE_DIVISOR: u64 = 32;
pub(crate) const MAX_INLINE_BYTES: u64 = 128 * KIB;
const MIN_CAPACITY_BYTES: u64 = MIB;
/// Keeps the offsets within a segment below `u32::MAX`.
const MAX_SEGMENT_BYTES: u64 = 2 * GIB;

/// Options of a store. All of them may change between restarts.
#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// Limit of the bytes in all directories. `None` stands for the size of their file systems.
    pub capacity_bytes: Option<u64>,
    /// Length at which a segment is closed. `None` derives it from the capacity.
    pub segment_bytes: Option<u64>,
    /// Journal length below which no snapshot is taken. `None` derives it from the capacity.
    pub journal_bytes: Option<u64>,
    /// Whether free segments stay allocated until they are reused, instead of being removed soon.
    ///
    /// Overwriting needs no allocation, which makes a checkpoint that follows a deletion about 40% faster on ext4 (see
    /// `journal/design/store.md`). It is off because such segments can take half of the file system's free space for ever.
    /// Turn it on if the directories have their file systems to themselves.
    pub keep_free_segments: bool,
    /// Limit of the segments that receive new data concurrently, per directory.
    pub writer_count: usize,
    /// Whether large payloads bypass the page cache when they are written, and when they are read for the first time.
    ///
    /// Turn it off if data is usually read soon after it is written and fits in memory. See `journal/design/store.md`.
    pub use_direct_io: bool,
    /// Time for which a sparse segment is left alone while space is plentiful, since its data may be deleted too.
    pub compaction_delay: Duration,
    /// Time after which a directory fails if it completes no operation, while the others do.
    pub hang_timeout: Duration,
    /// Without it, directories can be added only at a start.
    pub disk_opener: Option<Arc<dyn DiskOpener>>,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            capacity_bytes: None,
            segment_bytes: None,
            journal_bytes: None,
            keep_free_segments: false,
            writer_count: 16,
            use_direct_io: true,
            compaction_delay: Duration::from_secs(30),
            hang_timeout: Duration::from_secs(15),
            disk_opener: None,
        }
    }
}

impl StoreOptions {
    pub(crate) fn check_values(&self) -> Result<(), StoreError> {
        let message = match (self.capacity_bytes, self.segment_bytes) {
            (Some(bytes), _) if bytes < MIN_CAPACITY_BYTES => {
                format!("capacity_bytes is {bytes} and must be at least {MIN_CAPACITY_BYTES}")
            }
            (_, Some(bytes)) if !(1..=MAX_SEGMENT_BYTES).contains(&bytes) => {
                format!("segment_bytes is {bytes} and must be between 1 and {MAX_SEGMENT_BYTES}")
            }
            _ if self.writer_count == 0 => "writer_count is 0 and must be at least 1".to_owned(),
            _ => return Ok(()),
        };
        Err(StoreError::InvalidArgument(message))
    }
}

/// The sizes that a running store uses.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Geometry {
    pub capacity_bytes: Option<u64>,
    pub segment_bytes: u64,
    pub journal_bytes: u64,
    /// Limit of the bytes in free segments. Without one, they are kept while the store is idle too.
    pub pool_bytes: Option<u64>,
    /// Free space that only compaction may use.
    pub compaction_reserve_bytes: u64,
    /// Free space that is not reported as available. It includes `compaction_reserve_bytes`.
    pub reserve_bytes: u64,
    /// The unit that a torn write can destroy. It is 1 on tmpfs, which no power loss leaves half written.
    pub sector_bytes: u64,
    pub writer_count: usize,
    use_direct_io: bool,
    /// Whether all directories are on tmpfs.
    pub is_in_memory: bool,
    pub compaction_delay: Duration,
    pub hang_timeout: Duration,
}

impl Geometry {
    /// `reachable_bytes` is the part of the file systems that others do not occupy.
    /// `index_disk_bytes` is the size of the journal's file system.
    pub fn new(options: &StoreOptions, reachable_bytes: u64, index_disk_bytes: u64, is_in_memory: bool) -> Self {
        let usable_bytes = options.capacity_bytes.unwrap_or(u64::MAX).min(reachable_bytes).max(MIN_CAPACITY_BYTES);
        let default_segment_bytes = (usable_bytes / 4096).clamp((usable_bytes / 128).min(16 * MIB), 512 * MIB);
        // The compaction reserve must hold two segments.
        let segment_bytes = options.segment_bytes.unwrap_or(default_segment_bytes).min(usable_bytes / 16);
        let overrun_bytes = (usable_bytes / 32).min(16 * GIB);
        let compaction_reserve_bytes = (2 * segment_bytes + MAX_EXTENT_BYTES).min(usable_bytes / 8);
        let default_journal_bytes = (usable_bytes / 256).min(index_disk_bytes / 16).clamp(64 * KIB, 128 * MIB);
        let has_sectors = !is_in_memory && is_safeguard_enabled(Safeguard::SectorPadding);
        Self {
            capacity_bytes: options.capacity_bytes,
            segment_bytes,
            journal_bytes: options.journal_bytes.unwrap_or(default_journal_bytes),
            pool_bytes: (!options.keep_free_segments).then_some((usable_bytes / 32).min(GIB)),
            compaction_reserve_bytes,
            reserve_bytes: compaction_reserve_bytes + overrun_bytes,
            sector_bytes: if has_sectors { SECTOR_BYTES as u64 } else { 1 },
            writer_count: options.writer_count,
            use_direct_io: options.use_direct_io && !is_in_memory,
            is_in_memory,
            compaction_delay: options.compaction_delay,
            hang_timeout: options.hang_timeout,
        }
    }

    /// Returns whether an operation on `length` bytes takes less time than waking another thread for it.
    pub fn is_inline(&self, length: u64) -> bool {
        self.is_in_memory && length <= MAX_INLINE_BYTES
    }

    /// Returns the garbage that compaction leaves in `segment_count` segments of `used_bytes` in all.
    ///
    /// Each copy would end with padding again, so freeing less than a sector gains nothing.
    pub fn get_skipped_garbage_bytes(&self, used_bytes: u64, segment_count: usize) -> u64 {
        (used_bytes / MIN_GARBAGE_DIVISOR).max((self.sector_bytes - 1) * segment_count as u64)
    }

    /// Returns the mode for writing fragments. They need no padding, so even short ones bypass the page cache.
    pub fn get_fragment_io_mode(&self) -> IoMode {
        self.select_io_mode(MIN_DIRECT_BYTES)
    }

    /// Returns the mode for a transfer of `length` bytes that are not expected to be read soon.
    pub fn select_io_mode(&self, length: u64) -> IoMode {
        if self.use_direct_io && length >= MIN_DIRECT_BYTES { IoMode::Direct } else { IoMode::Buffered }
    }
}

//! The memory file through which a mount and its page guard communicate. It consists of slots of four 64-bit fields.
//!
//! Slot 0 is the header. Each other slot has zeros, or describes either the cached pages or the size fence of one inode.
//!
//! Invariant: the guard sets the fenced deadline before it reads the slots, and the mount reads it after it has written a
//! slot. So the guard sees the slot's new value, or the mount knows of the fence.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering, fence};
use std::time::Duration;

use epochfs_client::metadata::InodeId;
use parking_lot::Mutex;
use rustix::fs::{FlockOperation, MemfdFlags};
use rustix::param::page_size;
use rustix::process::{Flock, FlockType};

use super::schedule::CacheStatus;

type Slot = [u64; 4];
const SLOT_BYTES: u64 = size_of::<Slot>() as u64;

// The fields of the header. The deadlines are nanoseconds of `CLOCK_BOOTTIME`.
const DEADLINE_FIELD: u64 = 0;
const READ_PAGE_COUNT_FIELD: u64 = 1;
const DEVICE_FIELD: u64 = 2;
/// The last deadline for which the guard has started a fence. It is the only field that the guard writes.
const FENCED_DEADLINE_FIELD: u64 = 3;

// A slot has an inode ID, the end offset of its cached pages, these flags, and the tail offset. The upper half of the
// flags is the appender's thread ID.
const FENCE_FLAG: u64 = 1;
const APPEND_FLAG: u64 = 2;
const SEEK_FLAG: u64 = 4;

/// What the guard must know to raise the size of an inode that is open for reading.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FenceConditions {
    /// If a descriptor has `O_APPEND`, the thread that has last opened or written such a descriptor.
    pub appender_id: Option<u32>,
    /// Whether the reply to a `SEEK_END` is being sent. Its caller would return the size of the fence.
    pub is_answering_seek: bool,
    /// The offset from which the pages must be dropped first.
    pub tail_offset: Option<u64>,
}

impl FenceConditions {
    fn encode_slot(self, inode_id: InodeId) -> Slot {
        let append_flags = self.appender_id.map_or(0, |thread_id| u64::from(thread_id) << 32 | APPEND_FLAG);
        let flags = FENCE_FLAG | append_flags | (SEEK_FLAG * u64::from(self.is_answering_seek));
        [inode_id.0, 0, flags, self.tail_offset.unwrap_or(u64::MAX)]
    }

    fn decode_slot([inode_id, _, flags, tail_offset]: Slot) -> Option<(InodeId, Self)> {
        let conditions = Self {
            appender_id: (flags & APPEND_FLAG != 0).then_some((flags >> 32) as u32),
            is_answering_seek: flags & SEEK_FLAG != 0,
            tail_offset: Some(tail_offset).filter(|offset| *offset != u64::MAX),
        };
        (inode_id != 0 && flags != 0).then_some((InodeId(inode_id), conditions))
    }
}

#[derive(Default)]
struct Slots {
    deadline: Duration,
    read_page_count: u64,
    last_index: u64,
    free_indexes: Vec<u64>,
}

/// The mount's side of the table.
pub struct GuardTable {
    file: File,
    slots: Mutex<Slots>,
    /// A mapping of the header's field, which each request reads.
    fenced_deadline: &'static AtomicU64,
    /// The last value of `fenced_deadline` whose fence is no longer required.
    released_deadline: AtomicU64,
}

/// Keeps an inode in the table.
pub struct GuardSlot {
    table: Arc<GuardTable>,
    index: u64,
    inode_id: InodeId,
    /// Its lock follows that of the table.
    end_offset: Mutex<u64>,
}

impl GuardSlot {
    /// Call it at the start of each read of `range` into the page cache.
    pub fn record_read(&self, range: Range<u64>) {
        let (mut slots, mut end_offset) = (self.table.slots.lock(), self.end_offset.lock());
        if range.end > *end_offset {
            *end_offset = range.end;
            self.table.write_fields(self.index, 0, &[self.inode_id.0, range.end]);
        }
        slots.read_page_count += (range.end - range.start).div_ceil(page_size() as u64);
        self.table.write_fields(0, READ_PAGE_COUNT_FIELD, &[slots.read_page_count]);
    }

    /// Makes the guard fence the size. The slot must have no reads.
    pub fn set_conditions(&self, conditions: FenceConditions) {
        self.table.write_fields(self.index, 0, &conditions.encode_slot(self.inode_id));
    }
}

impl Drop for GuardSlot {
    fn drop(&mut self) {
        self.table.write_fields(self.index, 0, &Slot::default());
        self.table.slots.lock().free_indexes.push(self.index);
    }
}

impl GuardTable {
    pub fn create() -> io::Result<Arc<Self>> {
        let file = File::from(rustix::fs::memfd_create("epochfs-page-guard", MemfdFlags::CLOEXEC)?);
        file.set_len(SLOT_BYTES)?;
        let fenced_deadline = &map_header(&file)?[FENCED_DEADLINE_FIELD as usize];
        Ok(Arc::new(Self { file, slots: Mutex::default(), fenced_deadline, released_deadline: AtomicU64::new(0) }))
    }

    pub fn get_descriptor(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }

    pub fn set_device(&self, (major, minor): (u32, u32)) {
        self.write_fields(0, DEVICE_FIELD, &[u64::from(major) << 32 | u64::from(minor)]);
    }

    pub fn allocate_slot(self: &Arc<Self>, inode_id: InodeId) -> GuardSlot {
        let slots = &mut *self.slots.lock();
        let index = slots.free_indexes.pop().unwrap_or(slots.last_index + 1);
        if index > slots.last_index {
            slots.last_index = index;
            // The guard reads only whole slots.
            self.write_fields(index, 0, &Slot::default());
        }
        GuardSlot { table: self.clone(), index, inode_id, end_offset: Mutex::new(0) }
    }

    /// Records that the session's lease lasts at least until `deadline`, which is a value of `CLOCK_BOOTTIME`.
    pub fn extend_deadline(&self, deadline: Duration) {
        let mut slots = self.slots.lock();
        if deadline > slots.deadline {
            slots.deadline = deadline;
            self.write_fields(0, DEADLINE_FIELD, &[deadline.as_nanos() as u64]);
        }
    }

    /// Returns a number that identifies the guard's last fence, and whether that fence is still required.
    pub fn get_fence_status(&self) -> (u64, bool) {
        let fenced_deadline = self.fenced_deadline.load(Ordering::SeqCst);
        (fenced_deadline, fenced_deadline > self.released_deadline.load(Ordering::SeqCst))
    }

    /// Returns whether the guard is raising sizes. It holds a lock of the table meanwhile, which ends if it dies.
    pub fn is_guard_raising(&self) -> bool {
        !matches!(rustix::process::fcntl_getlk(&self.file, &Flock::from(FlockType::WriteLock)), Ok(None))
    }

    /// Ends the fence if the session has been renewed since its start, and the guard has finished.
    pub fn try_release_fence(&self) {
        let (fenced_deadline, _) = self.get_fence_status();
        if self.slots.lock().deadline > Duration::from_nanos(fenced_deadline) && !self.is_guard_raising() {
            self.released_deadline.fetch_max(fenced_deadline, Ordering::SeqCst);
        }
    }

    fn write_fields(&self, index: u64, field_index: u64, values: &[u64]) {
        if let Err(error) = write_fields(&self.file, index, field_index, values) {
            tracing::warn!(index, %error, "cannot update the table of the page guard");
        }
    }
}

#[allow(unsafe_code)]
fn map_header(file: &File) -> io::Result<&'static [AtomicU64; 4]> {
    let (length, protection) = (SLOT_BYTES as usize, libc::PROT_READ | libc::PROT_WRITE);
    // SAFETY: the mapping is new and is never removed, and the file never becomes shorter than `length`.
    unsafe {
        let address = libc::mmap(std::ptr::null_mut(), length, protection, libc::MAP_SHARED, file.as_raw_fd(), 0);
        if address == libc::MAP_FAILED { Err(io::Error::last_os_error()) } else { Ok(&*address.cast()) }
    }
}

fn write_fields(file: &File, index: u64, field_index: u64, values: &[u64]) -> io::Result<()> {
    let data = Vec::from_iter(values.iter().flat_map(|value| value.to_ne_bytes()));
    file.write_all_at(&data, index * SLOT_BYTES + field_index * 8).map(|()| fence(Ordering::SeqCst))
}

/// Returns the first result of [`GuardTable::get_fence_status`] for another process's table.
pub fn read_fence_id(table: &File) -> io::Result<u64> {
    let mut bytes = [0; 8];
    table.read_exact_at(&mut bytes, FENCED_DEADLINE_FIELD * 8).map(|()| u64::from_ne_bytes(bytes))
}

/// What the guard has read from the table.
pub struct TableContents {
    pub status: CacheStatus,
    /// The major and the minor number of the mount's device.
    pub device: (u32, u32),
    /// The inode ID and the end offset of each file with cached pages.
    pub cached_files: Vec<[u64; 2]>,
    pub readable_files: Vec<(InodeId, FenceConditions)>,
}

/// The guard's side of the table.
pub struct TableReader(pub File);

impl TableReader {
    pub fn read_contents(&self) -> io::Result<TableContents> {
        // The files are read last, so that they include each read that is counted.
        let [deadline_nanoseconds, read_page_count, device, _] = self.read_slots(0..1)?[0];
        let slots = self.read_slots(1..self.0.metadata()?.len() / SLOT_BYTES)?;
        let cached_files =
            Vec::from_iter(slots.iter().map(|slot| [slot[0], slot[1]]).filter(|fields| !fields.contains(&0)));
        let page_counts = cached_files.iter().map(|[_, end_offset]| end_offset.div_ceil(page_size() as u64));
        let (deadline, max_page_count) =
            (Duration::from_nanos(deadline_nanoseconds), page_counts.fold(0, u64::saturating_add));
        Ok(TableContents {
            status: CacheStatus { deadline, read_page_count, max_page_count },
            device: ((device >> 32) as u32, device as u32),
            cached_files,
            readable_files: slots.into_iter().filter_map(FenceConditions::decode_slot).collect(),
        })
    }

    /// Announces a fence for `deadline`, and runs `raise_sizes` unless the mount has extended that deadline.
    pub fn run_fence(&self, deadline: Duration, raise_sizes: impl FnOnce(TableContents)) -> io::Result<()> {
        rustix::fs::fcntl_lock(&self.0, FlockOperation::LockExclusive)?;
        write_fields(&self.0, 0, FENCED_DEADLINE_FIELD, &[deadline.as_nanos() as u64])?;
        let contents = self.read_contents()?;
        if contents.status.deadline == deadline {
            raise_sizes(contents);
        }
        Ok(rustix::fs::fcntl_lock(&self.0, FlockOperation::Unlock)?)
    }

    fn read_slots(&self, indexes: Range<u64>) -> io::Result<Vec<Slot>> {
        let mut data = vec![[[0; 8]; 4]; (indexes.end - indexes.start) as usize];
        self.0.read_exact_at(data.as_flattened_mut().as_flattened_mut(), indexes.start * SLOT_BYTES)?;
        Ok(data.into_iter().map(|fields| fields.map(u64::from_ne_bytes)).collect())
    }
}

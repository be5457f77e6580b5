//! A separate process that drops the kernel's pages when the session's lease has expired, or the mount has died.
//!
//! The kernel serves cached pages without a request, and saves stop waiting for a session at its eviction. The mount
//! cannot drop the pages itself while it is stopped.
//!
//! Invariant: before a page is cached, the shared table has its inode and its offset, and counts its read.

mod page_dropper;
mod schedule;
mod thread_limit;

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, FromRawFd, RawFd};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use epochfs_client::metadata::InodeId;
use epochfs_runtime::get_boot_time;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::fs::MemfdFlags;
use rustix::param::page_size;

use self::page_dropper::{PageDropper, THREAD_TIMEOUT};
use self::schedule::{CacheStatus, DropSchedule};

/// Longest time between two reads, and between two updates, of the deadline.
pub const DEADLINE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Number of parts into which the range of a stalled notification is split.
const PART_COUNT: u64 = 16;
const SLOT_BYTES: u64 = 16;

#[derive(Default)]
struct Slots {
    deadline: Duration,
    read_page_count: u64,
    last_index: u64,
    free_indexes: Vec<u64>,
}

/// The mount's side of a memory file. Slot 0 has the deadline in nanoseconds of `CLOCK_BOOTTIME`, and the number of pages
/// that were read. Each other slot has zeros, or the ID of an inode and the end offset of its cached pages.
pub struct GuardTable {
    file: File,
    slots: Mutex<Slots>,
}

/// Keeps an inode in the table.
pub struct GuardSlot {
    table: Arc<GuardTable>,
    index: u64,
    /// Its lock follows that of the table.
    end_offset: Mutex<u64>,
}

impl GuardSlot {
    /// Call it at the start of each read of `range` into the page cache.
    pub fn record_read(&self, range: Range<u64>) {
        let (mut slots, mut end_offset) = (self.table.slots.lock(), self.end_offset.lock());
        if range.end > *end_offset {
            *end_offset = range.end;
            self.table.write_field(self.index, 1, range.end);
        }
        slots.read_page_count += (range.end - range.start).div_ceil(page_size() as u64);
        self.table.write_field(0, 1, slots.read_page_count);
    }
}

impl Drop for GuardSlot {
    fn drop(&mut self) {
        self.table.write_field(self.index, 1, 0);
        self.table.write_field(self.index, 0, 0);
        self.table.slots.lock().free_indexes.push(self.index);
    }
}

impl GuardTable {
    pub fn create() -> io::Result<Arc<Self>> {
        let file = File::from(rustix::fs::memfd_create("epochfs-page-guard", MemfdFlags::CLOEXEC)?);
        file.set_len(SLOT_BYTES)?;
        Ok(Arc::new(Self { file, slots: Mutex::default() }))
    }

    pub fn get_descriptor(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }

    pub fn insert_inode(self: &Arc<Self>, inode_id: InodeId) -> GuardSlot {
        let slots = &mut *self.slots.lock();
        let index = slots.free_indexes.pop().unwrap_or(slots.last_index + 1);
        slots.last_index = slots.last_index.max(index);
        self.write_field(index, 0, inode_id.0);
        GuardSlot { table: self.clone(), index, end_offset: Mutex::new(0) }
    }

    /// Records that the session's lease lasts at least until `deadline`, which is a value of `CLOCK_BOOTTIME`.
    pub fn extend_deadline(&self, deadline: Duration) {
        let mut slots = self.slots.lock();
        if deadline > slots.deadline {
            slots.deadline = deadline;
            self.write_field(0, 0, deadline.as_nanos() as u64);
        }
    }

    fn write_field(&self, index: u64, field_index: u64, value: u64) {
        if let Err(error) = self.file.write_all_at(&value.to_ne_bytes(), index * SLOT_BYTES + field_index * 8) {
            tracing::warn!(index, %error, "cannot update the table of the page guard");
        }
    }
}

/// Runs the process until its standard input ends, or it cannot drop the pages by the deadline. It then aborts the FUSE
/// connection through its standard output.
///
/// # Safety
///
/// `device` and `table` must be open descriptors that nothing else in this process owns.
#[allow(unsafe_code)]
pub unsafe fn run_page_guard(device: RawFd, table: RawFd) -> io::Result<()> {
    // SAFETY: the caller passes the ownership.
    let (mut dropper, table) = unsafe { (PageDropper::new(File::from_raw_fd(device)), File::from_raw_fd(table)) };
    let mut schedule = DropSchedule::default();
    loop {
        let (now, (status, files)) = (get_boot_time(), read_table(&table)?);
        if schedule.is_drop_due(status, now) {
            if dropper.drop_pages(&files) {
                schedule.record_drop(status, now);
            } else if read_table(&table)?.0.deadline < get_boot_time() + THREAD_TIMEOUT {
                // No further attempt can end in time. The abort fails the writes at which the notifications wait.
                return abort_connection();
            }
        }
        let timeout =
            if now < status.deadline { status.deadline.saturating_sub(get_boot_time()) } else { Duration::MAX };
        if wait_for_input_end(timeout.min(DEADLINE_CHECK_INTERVAL))? {
            // The stalled notifications continue after the abort.
            dropper.drop_pages(&read_table(&table)?.1);
            return abort_connection();
        }
    }
}

fn abort_connection() -> io::Result<()> {
    io::stdout().write_all(b"1\n")
}

/// Returns whether the standard input has ended within `timeout`. Nothing is written to it.
fn wait_for_input_end(timeout: Duration) -> io::Result<bool> {
    let (input, timeout) = (io::stdin(), Timespec::try_from(timeout).map_err(io::Error::other)?);
    let poll_input = || rustix::event::poll(&mut [PollFd::new(&input, PollFlags::IN)], Some(&timeout));
    Ok(rustix::io::retry_on_intr(poll_input)? > 0)
}

/// Returns the status, and the inode ID and the end offset of each file with cached pages.
fn read_table(table: &File) -> io::Result<(CacheStatus, Vec<[u64; 2]>)> {
    // The files are read last, so that they include each read that is counted.
    let [deadline_nanoseconds, read_page_count] = read_slots(table, 0..1)?[0];
    let mut files = read_slots(table, 1..table.metadata()?.len() / SLOT_BYTES)?;
    files.retain(|fields| !fields.contains(&0));
    let page_counts = files.iter().map(|[_, end_offset]| end_offset.div_ceil(page_size() as u64));
    let (deadline, max_page_count) =
        (Duration::from_nanos(deadline_nanoseconds), page_counts.fold(0, u64::saturating_add));
    Ok((CacheStatus { deadline, read_page_count, max_page_count }, files))
}

fn read_slots(table: &File, indexes: Range<u64>) -> io::Result<Vec<[u64; 2]>> {
    let mut data = vec![[[0; 8]; 2]; (indexes.end - indexes.start) as usize];
    table.read_exact_at(data.as_flattened_mut().as_flattened_mut(), indexes.start * SLOT_BYTES)?;
    Ok(data.into_iter().map(|fields| fields.map(u64::from_ne_bytes)).collect())
}

/// Splits the page indexes `pages` of a stalled notification into at most `PART_COUNT` parts.
pub fn split_page_range(pages: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    // With a power, the last split is a full one, so the fewest notifications stall at the same page.
    let part_length = PART_COUNT.pow((pages.end - pages.start - 1).max(1).ilog(PART_COUNT));
    pages.clone().step_by(part_length as usize).map(move |start| start..pages.end.min(start + part_length))
}

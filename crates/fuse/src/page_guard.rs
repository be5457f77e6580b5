//! A separate process that drops the kernel's pages when the session's lease has expired, or the mount has died.
//!
//! The kernel serves cached pages without a request, and saves stop waiting for a session at its eviction. The mount
//! cannot drop the pages itself while it is stopped.
//!
//! Invariant: before a page is cached, the shared table has its inode, and a deadline that has not been handled.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, FromRawFd, RawFd};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochfs_client::metadata::InodeId;
use epochfs_runtime::get_boot_time;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::fs::MemfdFlags;

use crate::kernel_calls::start_kernel_call;
use crate::kernel_size::BLOCKED_CHECK_INTERVAL;

/// Longest time between two reads, and between two updates, of the deadline.
pub const DEADLINE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Dropping takes time, and the session can end at the deadline, so the pages are also dropped this long before it.
const EARLY_DROP_TIME: Duration = Duration::from_secs(1);
/// Time after which a notification is assumed to wait for a page that is dirty or being read.
const STALL_TIME: Duration = Duration::from_millis(20);
/// Number of parts into which the range of a stalled notification is split.
const PART_COUNT: u64 = 16;
/// Upper limit of the stalled notifications that splitting causes. Each one occupies a thread.
const MAX_STALLED_COUNT: usize = 2048;
const FUSE_NOTIFY_INVAL_INODE: u32 = 2;
const SLOT_BYTES: u64 = 8;

#[derive(Default)]
struct Slots {
    deadline: Duration,
    last_index: u64,
    free_indexes: Vec<u64>,
}

/// The mount's side of a memory file. Slot 0 has the deadline in nanoseconds of `CLOCK_BOOTTIME`. Each other slot has
/// 0, or the ID of an inode with cached pages.
pub struct GuardTable {
    file: File,
    slots: Mutex<Slots>,
}

/// Keeps an inode in the table.
pub struct GuardSlot {
    table: Arc<GuardTable>,
    index: u64,
}

impl Drop for GuardSlot {
    fn drop(&mut self) {
        self.table.write_slot(self.index, 0);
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
        self.write_slot(index, inode_id.0);
        GuardSlot { table: self.clone(), index }
    }

    /// Records that the session's lease lasts at least until `deadline`, which is a value of `CLOCK_BOOTTIME`.
    pub fn extend_deadline(&self, deadline: Duration) {
        let mut slots = self.slots.lock();
        if deadline > slots.deadline {
            slots.deadline = deadline;
            self.write_slot(0, deadline.as_nanos() as u64);
        }
    }

    fn write_slot(&self, index: u64, value: u64) {
        if let Err(error) = self.file.write_all_at(&value.to_ne_bytes(), index * SLOT_BYTES) {
            tracing::warn!(index, %error, "cannot update the table of the page guard");
        }
    }
}

/// Runs the process until its standard input ends. It then aborts the FUSE connection through its standard output.
///
/// # Safety
///
/// `device` and `table` must be open descriptors that nothing else in this process owns.
#[allow(unsafe_code)]
pub unsafe fn run_page_guard(device: RawFd, table: RawFd) -> io::Result<()> {
    // SAFETY: the caller passes the ownership.
    let (device, table) = unsafe { (Arc::new(File::from_raw_fd(device)), File::from_raw_fd(table)) };
    let (mut handled_deadline, mut early_handled_deadline) = (Duration::ZERO, Duration::ZERO);
    loop {
        let deadline = Duration::from_nanos(read_slots(&table, 0..1)?[0]);
        if deadline < get_boot_time() + EARLY_DROP_TIME
            && std::mem::replace(&mut early_handled_deadline, deadline) != deadline
        {
            drop_all_pages(&device, &table)?;
            continue;
        }
        let remaining_time = deadline.checked_sub(get_boot_time());
        if remaining_time.is_none() && std::mem::replace(&mut handled_deadline, deadline) != deadline {
            drop_all_pages(&device, &table)?;
        }
        if wait_for_input_end(remaining_time.unwrap_or(Duration::MAX).min(DEADLINE_CHECK_INTERVAL))? {
            drop_all_pages(&device, &table)?;
            return io::stdout().write_all(b"1\n");
        }
    }
}

/// Returns whether the standard input has ended within `timeout`. Nothing is written to it.
fn wait_for_input_end(timeout: Duration) -> io::Result<bool> {
    let (input, timeout) = (io::stdin(), Timespec::try_from(timeout).map_err(io::Error::other)?);
    let poll_input = || rustix::event::poll(&mut [PollFd::new(&input, PollFlags::IN)], Some(&timeout));
    Ok(rustix::io::retry_on_intr(poll_input)? > 0)
}

fn read_slots(table: &File, indexes: Range<u64>) -> io::Result<Vec<u64>> {
    let mut data = vec![0; ((indexes.end - indexes.start) * SLOT_BYTES) as usize];
    table.read_exact_at(&mut data, indexes.start * SLOT_BYTES)?;
    Ok(data.as_chunks().0.iter().map(|bytes| u64::from_ne_bytes(*bytes)).collect())
}

/// The kernel drops pages in ascending order, and waits at each one that needs a reply of the mount. The range of a
/// stalled notification is therefore split, until only such pages remain.
fn drop_all_pages(device: &Arc<File>, table: &File) -> io::Result<()> {
    let page_bytes = rustix::param::page_size() as u64;
    let inode_ids = read_slots(table, 1..table.metadata()?.len() / SLOT_BYTES)?.into_iter().filter(|id| *id != 0);
    let mut ranges = Vec::from_iter(inode_ids.map(|inode_id| (inode_id, 0..i64::MAX as u64 / page_bytes)));
    let mut stalled_count = 0;
    while !ranges.is_empty() {
        let mut notifications = Vec::from_iter(ranges.drain(..).map(|(inode_id, pages)| {
            let message = encode_invalidation(inode_id, pages.start * page_bytes..pages.end * page_bytes);
            let device = device.clone();
            // It fails if the kernel has forgotten the inode.
            (inode_id, pages, start_kernel_call(move || drop((&*device).write(&message))))
        }));
        let mut progress_time = Instant::now();
        while !notifications.is_empty() && progress_time.elapsed() < STALL_TIME {
            std::thread::sleep(BLOCKED_CHECK_INTERVAL);
            if notifications.extract_if(.., |(.., notification)| notification.is_finished()).count() > 0 {
                progress_time = Instant::now();
            }
        }
        stalled_count += notifications.len();
        for (inode_id, pages, _) in notifications.into_iter().filter(|(_, pages, _)| pages.end - pages.start > 1) {
            ranges.extend(split_page_range(pages).map(|part| (inode_id, part)));
        }
        ranges.truncate(MAX_STALLED_COUNT.saturating_sub(stalled_count));
    }
    Ok(())
}

/// Splits the page indexes `pages` of a stalled notification into at most `PART_COUNT` parts.
pub fn split_page_range(pages: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let part_length = (pages.end - pages.start).div_ceil(PART_COUNT);
    pages.clone().step_by(part_length as usize).map(move |start| start..pages.end.min(start + part_length))
}

/// Returns the `fuse_out_header` and `fuse_notify_inval_inode_out` that drop the pages in `range`.
fn encode_invalidation(inode_id: u64, range: Range<u64>) -> Vec<u8> {
    let (message_length, request_id) = (40u32, 0u64);
    let header = [message_length, FUSE_NOTIFY_INVAL_INODE].map(u32::to_ne_bytes);
    let body = [request_id, inode_id, range.start, range.end - range.start].map(u64::to_ne_bytes);
    [header.as_flattened(), body.as_flattened()].concat()
}

//! A separate process that drops the kernel's pages and fences its sizes when the session's lease expires, or the mount dies.
//!
//! The kernel serves cached pages, and the end of a file, without a request, and saves stop waiting for a session at its
//! eviction. The mount cannot prevent that itself while it is stopped.
//!
//! Invariant: before a page is cached, the shared table has its inode and its offset, and counts its read.

mod inode_locks;
mod page_dropper;
mod schedule;
mod size_fence;
mod table;
mod thread_limit;

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::{FromRawFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use epochfs_runtime::get_boot_time;
use rustix::event::{PollFd, PollFlags, Timespec};

use self::page_dropper::{PageDropper, THREAD_TIMEOUT};
use self::schedule::{DropSchedule, FenceSchedule};
use self::size_fence::SizeFence;
use self::table::TableReader;
pub use self::table::{FenceConditions, GuardSlot, GuardTable, read_fence_id};

/// Longest time between two reads, and between two updates, of the deadline.
pub const DEADLINE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Number of parts into which the range of a stalled notification is split.
const PART_COUNT: u64 = 16;

/// Runs the process until its standard input ends, or it cannot drop the pages by the deadline. It then aborts the FUSE
/// connection through its standard output.
///
/// # Safety
///
/// `device` and `table` must be open descriptors that nothing else in this process owns.
#[allow(unsafe_code)]
pub unsafe fn run_page_guard(device: RawFd, table: RawFd) -> io::Result<()> {
    // SAFETY: the caller passes the ownership.
    let (device, table) = unsafe { (Arc::new(File::from_raw_fd(device)), TableReader(File::from_raw_fd(table))) };
    let (mut dropper, mut fence) = (PageDropper::new(device.clone()), SizeFence::new(device));
    let (mut schedule, mut fence_schedule) = (DropSchedule::default(), FenceSchedule::default());
    loop {
        let (now, contents) = (get_boot_time(), table.read_contents()?);
        let status = contents.status;
        if schedule.is_drop_due(status, now) {
            if dropper.drop_pages(&contents.cached_files) {
                schedule.record_drop(status, now);
            } else if table.read_contents()?.status.deadline < get_boot_time() + THREAD_TIMEOUT {
                // No further attempt can end in time. The abort fails the writes at which the notifications wait.
                break;
            }
        }
        let fence_time = fence_schedule.get_start_time(status.deadline, contents.readable_files.len(), now);
        if fence_time <= get_boot_time() {
            fence.raise_sizes(&table, &contents, &mut dropper)?;
        }
        let next_time = [fence_time, status.deadline].into_iter().find(|time| now < *time).unwrap_or(Duration::MAX);
        if wait_for_input_end(next_time.saturating_sub(get_boot_time()).min(DEADLINE_CHECK_INTERVAL))? {
            // The stalled notifications continue after the abort.
            dropper.drop_pages(&table.read_contents()?.cached_files);
            break;
        }
    }
    fence.raise_sizes(&table, &table.read_contents()?, &mut dropper)?;
    abort_connection()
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

/// Splits the page indexes `pages` of a stalled notification into at most `PART_COUNT` parts.
pub fn split_page_range(pages: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    // With a power, the last split is a full one, so the fewest notifications stall at the same page.
    let part_length = PART_COUNT.pow((pages.end - pages.start - 1).max(1).ilog(PART_COUNT));
    pages.clone().step_by(part_length as usize).map(move |start| start..pages.end.min(start + part_length))
}

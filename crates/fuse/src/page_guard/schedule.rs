//! Decides when the page guard drops the pages and fences the sizes. This module does no I/O and reads no clock.
//!
//! The session can end at the deadline of its lease, so a drop starts early enough to finish before that.

use std::time::Duration;

/// The part of a drop's time that does not depend on the number of pages. It includes the interval of the checks.
const BASE_DROP_TIME: Duration = Duration::from_secs(1);
const DROP_TIME_PER_PAGE: Duration = Duration::from_micros(1);
/// The time for a notification that needs its own thread, as for each file and each dirty page.
const DROP_TIME_PER_THREAD: Duration = Duration::from_micros(250);
const FENCE_TIME_PER_FILE: Duration = Duration::from_micros(10);
/// Number of pages that are assumed to need a thread. More would make a mount drop its pages between two renewals.
const MAX_DIRTY_PAGE_COUNT: u32 = 8192;

#[derive(Default)]
pub struct DropSchedule {
    /// The last deadline after which a drop has started.
    handled_deadline: Duration,
    /// The `read_page_count` at the start of the last drop.
    dropped_page_count: u64,
}

#[derive(Clone, Copy)]
pub struct CacheStatus {
    /// The end of the session's lease.
    pub deadline: Duration,
    /// Number of pages that the kernel has read since the start of the mount.
    pub read_page_count: u64,
    /// An upper bound of the number of cached pages.
    pub max_page_count: u64,
}

impl DropSchedule {
    pub fn is_drop_due(&self, status: CacheStatus, now: Duration) -> bool {
        let page_count = status.read_page_count.saturating_sub(self.dropped_page_count).min(status.max_page_count);
        let page_count = u32::try_from(page_count).unwrap_or(u32::MAX);
        let thread_time = DROP_TIME_PER_THREAD * page_count.min(MAX_DIRTY_PAGE_COUNT);
        let end_time = now + BASE_DROP_TIME + DROP_TIME_PER_PAGE * page_count + thread_time;
        (page_count > 0 && status.deadline <= end_time)
            || (self.handled_deadline < status.deadline && status.deadline <= now)
    }

    /// Records a complete drop that has started at `start_time`, after `status` was read.
    pub fn record_drop(&mut self, status: CacheStatus, start_time: Duration) {
        self.dropped_page_count = status.read_page_count;
        if status.deadline <= start_time {
            self.handled_deadline = status.deadline;
        }
    }
}

#[derive(Default)]
pub struct FenceSchedule {
    deadline: Duration,
    /// The rest of the lease when `deadline` was first seen.
    lease_time: Duration,
}

impl FenceSchedule {
    /// Returns the time at which the fence of `file_count` files starts. A short lease gets no fence between two renewals.
    pub fn get_start_time(&mut self, deadline: Duration, file_count: usize, now: Duration) -> Duration {
        if deadline != self.deadline {
            *self = Self { deadline, lease_time: deadline.saturating_sub(now) };
        }
        let fence_time = BASE_DROP_TIME + FENCE_TIME_PER_FILE * u32::try_from(file_count).unwrap_or(u32::MAX);
        deadline - fence_time.min(self.lease_time / 4)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEADLINE: Duration = Duration::from_secs(100);

    fn build_status(page_count: u64) -> CacheStatus {
        CacheStatus { deadline: DEADLINE, read_page_count: page_count, max_page_count: page_count }
    }

    #[test]
    fn drop_of_more_pages_starts_earlier() {
        let (schedule, now) = (DropSchedule::default(), DEADLINE - Duration::from_secs(10));
        assert!(!schedule.is_drop_due(build_status(1 << 20), now));
        assert!(schedule.is_drop_due(build_status(1 << 23), now));
        assert!(!schedule.is_drop_due(CacheStatus { max_page_count: 1, ..build_status(1 << 23) }, now));
    }

    #[test]
    fn drop_is_repeated_after_a_read_and_at_the_deadline() {
        let (mut schedule, now) = (DropSchedule::default(), DEADLINE - BASE_DROP_TIME);
        schedule.record_drop(build_status(1), now);
        assert!(!schedule.is_drop_due(build_status(1), now));
        assert!(schedule.is_drop_due(build_status(2), now));
        assert!(schedule.is_drop_due(build_status(1), DEADLINE));
        schedule.record_drop(build_status(1), DEADLINE);
        assert!(!schedule.is_drop_due(build_status(1), 2 * DEADLINE));
    }
}

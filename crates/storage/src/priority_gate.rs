//! Makes reads and writes of normal priority yield to those of files with the policy `high`.
//!
//! Both kinds count in one window, and only those of normal priority wait for it. They thus use what the others leave
//! of the disks. While the others fill the window, they get one byte for every [`SHARE_DIVISOR`] of those.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::SessionId;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::write::fair_queue::Origin;
use crate::write::window::{Window, WindowPermit};

const SHARE_DIVISOR: u64 = 24;
/// Time after a request of high priority during which more of them are expected.
const ACTIVE_INTERVAL: Duration = Duration::from_secs(2);
/// Delay that requests of normal priority may add to the disks' queues, during and outside that time.
const QUEUE_DELAY_WHILE_ACTIVE: Duration = Duration::from_millis(2);
const QUEUE_DELAY_WHILE_INACTIVE: Duration = Duration::from_millis(60);
/// A request no longer counts once one that has started this much later has finished, or none for this long. It may
/// wait for space or for another server.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// What the gate must know about a client's request.
#[derive(Clone, Copy)]
pub struct GateRequest {
    pub is_high_priority: bool,
    pub session_id: Option<SessionId>,
    /// Its load on the pool's disks.
    pub bytes: u64,
}

pub struct PriorityGate {
    window: Window,
    start_time: Instant,
    /// Milliseconds from `start_time` to the end of [`ACTIVE_INTERVAL`].
    active_end_milliseconds: AtomicU64,
    /// Whether a directory has had the priority `high`.
    has_policy: AtomicBool,
    /// The latest start time and the latest end time of the finished requests of high priority.
    last_finished_times: Mutex<(Instant, Instant)>,
}

/// A request in flight.
pub struct GatePermit<'a> {
    gate: &'a PriorityGate,
    permit: Option<WindowPermit>,
    /// The bytes and the start time of a request of high priority.
    high_priority_work: Option<(u64, Instant)>,
}

impl GatePermit<'_> {
    /// Releases the permit after its operation has succeeded.
    pub fn finish(self) {
        if let Some((bytes, start_time)) = self.high_priority_work {
            let times = &mut *self.gate.last_finished_times.lock();
            *times = (start_time.max(times.0), Instant::now());
            self.gate.extend_activity();
            self.gate.window.add_credit(bytes.div_ceil(SHARE_DIVISOR));
        }
        if let Some(permit) = self.permit {
            permit.finish(if self.gate.is_active() { QUEUE_DELAY_WHILE_ACTIVE } else { QUEUE_DELAY_WHILE_INACTIVE });
        }
    }
}

impl PriorityGate {
    pub fn new(directory_count: usize) -> Self {
        let (window, start_time) = (Window::new(directory_count.max(1), Duration::MAX), Instant::now());
        let (active_end_milliseconds, has_policy) = Default::default();
        let last_finished_times = Mutex::new((start_time, start_time));
        Self { window, start_time, active_end_milliseconds, has_policy, last_finished_times }
    }

    pub fn set_has_policy(&self, has_policy: bool) {
        self.has_policy.store(has_policy, Ordering::Relaxed);
    }

    fn extend_activity(&self) {
        let end_milliseconds = (self.start_time.elapsed() + ACTIVE_INTERVAL).as_millis() as u64;
        self.active_end_milliseconds.fetch_max(end_milliseconds, Ordering::Relaxed);
    }

    fn is_active(&self) -> bool {
        let end_milliseconds = self.active_end_milliseconds.load(Ordering::Relaxed);
        end_milliseconds > 0 && self.start_time.elapsed() < Duration::from_millis(end_milliseconds)
    }

    /// Reads have no other window, so they pass this one whenever a job with high priority could start.
    pub async fn admit_read(&self, request: GateRequest) -> GatePermit<'_> {
        let is_counted = request.is_high_priority || self.has_policy.load(Ordering::Relaxed) || self.is_active();
        self.create_permit(request, is_counted).await
    }

    /// Returns the result of `acquire_permit`, which waits in the window that all writes of one kind share.
    ///
    /// A write that is already waiting there when the gate becomes active returns its permit, and starts again.
    pub async fn admit_write<P, F: Future<Output = P>>(
        &self,
        request: GateRequest,
        acquire_permit: impl Fn() -> F,
    ) -> (GatePermit<'_>, P) {
        loop {
            let is_counted = request.is_high_priority || self.is_active();
            let gate_permit = self.create_permit(request, is_counted).await;
            let permit = acquire_permit().await;
            if is_counted || !self.is_active() {
                return (gate_permit, permit);
            }
        }
    }

    async fn create_permit(&self, request: GateRequest, is_counted: bool) -> GatePermit<'_> {
        if !is_counted || !is_safeguard_enabled(Safeguard::PriorityGate) {
            GatePermit { gate: self, permit: None, high_priority_work: None }
        } else if request.is_high_priority {
            record_coverage("priority gate: high priority");
            self.extend_activity();
            let permit = Some(self.window.force_permit(request.bytes));
            GatePermit { gate: self, permit, high_priority_work: Some((request.bytes, Instant::now())) }
        } else {
            GatePermit {
                gate: self,
                permit: Some(Box::pin(self.enter_window(request)).await),
                high_priority_work: None,
            }
        }
    }

    async fn enter_window(&self, GateRequest { session_id, bytes, .. }: GateRequest) -> WindowPermit {
        let mut permit = pin!(self.window.acquire_permit(bytes, || Origin { session_id, ..Origin::default() }));
        loop {
            if let Ok(permit) = timeout(STALL_TIMEOUT, &mut permit).await {
                return permit;
            }
            let (start_time, end_time) = *self.last_finished_times.lock();
            let progress_time = if end_time.elapsed() < STALL_TIMEOUT { start_time } else { Instant::now() };
            if let Some(time) = progress_time.checked_sub(STALL_TIMEOUT) {
                self.window.finish_older_operations(time, QUEUE_DELAY_WHILE_ACTIVE);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{sleep, sleep_until};

    use super::*;

    const REQUEST_BYTES: u64 = 100_000;

    fn create_request(is_high_priority: bool, session_number: u64) -> GateRequest {
        GateRequest { is_high_priority, session_id: Some(SessionId(session_number)), bytes: REQUEST_BYTES }
    }

    /// Returns the reads of normal and of high priority in 10 s, on a disk that serves 1,000 in that time.
    async fn count_reads(normal_reader_count: u64, high_reader_count: u64, high_pause: Duration) -> [u64; 2] {
        let (gate, queue_end_time, counts) = (PriorityGate::new(1), Mutex::new(Instant::now()), Mutex::new([0; 2]));
        gate.set_has_policy(true);
        let read_repeatedly = async |index: u64| {
            let is_high_priority = index >= normal_reader_count;
            loop {
                let permit = gate.admit_read(create_request(is_high_priority, index)).await;
                let end_time = (*queue_end_time.lock()).max(Instant::now()) + Duration::from_millis(10);
                *queue_end_time.lock() = end_time;
                sleep_until(end_time).await;
                permit.finish();
                counts.lock()[usize::from(is_high_priority)] += 1;
                if is_high_priority && !high_pause.is_zero() {
                    sleep(high_pause).await;
                }
            }
        };
        let readers = (0..normal_reader_count + high_reader_count).map(&read_repeatedly);
        timeout(Duration::from_secs(10), join_all(readers)).await.unwrap_err();
        *counts.lock()
    }

    #[tokio::test(start_paused = true)]
    async fn high_priority_gets_nine_tenths_beside_any_number_of_sessions_which_still_progress() {
        for (normal_reader_count, high_reader_count) in [(1, 2), (20, 4), (2000, 4), (2000, 300)] {
            let [normal_count, high_count] = count_reads(normal_reader_count, high_reader_count, Duration::ZERO).await;
            // Behind 300 readers, those of the last 3 s are still in the disk's queue.
            assert!(high_count >= 930 && normal_count >= 25, "{high_count} and {normal_count} of 1,000 reads");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn normal_priority_uses_what_a_light_load_of_high_priority_leaves() {
        let [normal_count, high_count] = count_reads(20, 1, Duration::from_millis(200)).await;
        assert!(high_count >= 40 && normal_count >= 900, "{high_count} and {normal_count} of 1,000 reads");
    }

    #[tokio::test(start_paused = true)]
    async fn stuck_request_of_high_priority_stops_blocking_the_others() {
        let gate = PriorityGate::new(1);
        let _stuck_permit = gate.admit_read(create_request(true, 0)).await;
        let read_often = async {
            for _ in 0..100 {
                gate.admit_read(create_request(false, 1)).await.finish();
            }
        };
        timeout(2 * STALL_TIMEOUT, read_often).await.unwrap();
    }
}

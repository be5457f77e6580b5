//! Polls for requests while files are being created in quick succession.
//!
//! A create holds its directory's lock across three requests, and waking a FUSE thread for each of them takes longer
//! than answering it. During such a period two threads therefore poll. The others wait outside the kernel's queue, where
//! each request would wake one. See `journal/mount-round-trips.md`.

use std::os::fd::OwnedFd;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use epochfs_runtime::{CONTENTION_PAUSE, yield_idle_core};
use parking_lot::{Condvar, Mutex};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// Polling starts when two creates are this close, and ends this long after the last one.
const POLL_TIME: Duration = Duration::from_millis(1);
const POLLING_THREAD_COUNT: usize = 2;
/// Bounds the delay of other requests if the polling threads block in their handlers.
const STANDBY_TIME: Duration = Duration::from_millis(10);
/// Copying requests of this size needs all threads.
const MIN_BULK_BYTES: u32 = 128 << 10;

#[derive(Default)]
struct State {
    /// The threads that are in a handler or on standby.
    absent_count: usize,
    last_create_time: Option<Instant>,
    polling_end_time: Option<Instant>,
    pause_end_time: Option<Instant>,
}

impl State {
    fn record_create(&mut self, now: Instant) {
        let is_close = self.last_create_time.replace(now).is_some_and(|time| now - time < POLL_TIME);
        if is_close && self.pause_end_time.is_none_or(|time| time <= now) {
            self.polling_end_time = Some(now + POLL_TIME);
        }
    }
}

pub struct RequestPoller {
    thread_count: usize,
    device: OnceLock<OwnedFd>,
    state: Mutex<State>,
    polling_ended: Condvar,
}

impl RequestPoller {
    pub fn new(thread_count: usize) -> Self {
        Self { thread_count, device: OnceLock::new(), state: Mutex::default(), polling_ended: Condvar::new() }
    }

    /// No thread polls without this call.
    pub fn enable_polling(&self, device: OwnedFd) {
        self.device.get_or_init(|| device);
    }

    pub fn record_create(&self) {
        if self.device.get().is_some() {
            self.state.lock().record_create(Instant::now());
        }
    }

    /// Records a read or write of `length` bytes.
    pub fn record_transfer(&self, length: u32) {
        if length >= MIN_BULK_BYTES {
            self.pause_polling();
        }
    }

    /// Runs `handler` on a FUSE thread, and returns when that thread should read the next request.
    pub fn run_handler(&self, handler: impl FnOnce()) {
        self.state.lock().absent_count += 1;
        handler();
        let mut state = self.state.lock();
        let is_polling = state.polling_end_time.is_some();
        let is_needed = self.thread_count - state.absent_count < POLLING_THREAD_COUNT;
        if is_polling && !is_needed {
            self.polling_ended.wait_for(&mut state, STANDBY_TIME);
        }
        state.absent_count -= 1;
        drop(state);
        while is_polling && self.continue_polling() && is_needed && !self.has_request() {
            if !yield_idle_core() {
                self.pause_polling();
            }
        }
    }

    /// Ends the polling if its time is over, and otherwise returns true.
    fn continue_polling(&self) -> bool {
        let mut state = self.state.lock();
        if state.polling_end_time.take_if(|time| *time < Instant::now()).is_some() {
            self.polling_ended.notify_all();
        }
        state.polling_end_time.is_some()
    }

    fn pause_polling(&self) {
        let mut state = self.state.lock();
        (state.polling_end_time, state.pause_end_time) = (None, Some(Instant::now() + CONTENTION_PAUSE));
        self.polling_ended.notify_all();
    }

    /// Also returns true if the connection has ended.
    fn has_request(&self) -> bool {
        let poll_device = |device| poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&Timespec::default()));
        self.device.get().map(poll_device) != Some(Ok(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_close_creates_outside_a_pause_start_the_polling() {
        let (mut state, start_time) = (State::default(), Instant::now());
        state.pause_end_time = Some(start_time + 5 * POLL_TIME);
        let end_times = [0, 1, 20, 21].map(|step_count| {
            state.record_create(start_time + step_count * POLL_TIME / 2);
            state.polling_end_time
        });
        assert_eq!(end_times, [None, None, None, Some(start_time + 23 * POLL_TIME / 2)]);
    }

    #[test]
    fn every_thread_returns_to_the_kernel_after_the_last_create() {
        const THREAD_COUNT: usize = 8;
        let (poller, (idle_device, _writer)) = (RequestPoller::new(THREAD_COUNT), std::io::pipe().unwrap());
        poller.enable_polling(idle_device.into());
        poller.state.lock().polling_end_time = Some(Instant::now() + POLL_TIME);
        std::thread::scope(|scope| (0..THREAD_COUNT).for_each(|_| drop(scope.spawn(|| poller.run_handler(|| ())))));
        let state = poller.state.lock();
        assert_eq!((state.absent_count, state.polling_end_time), (0, None));
    }
}

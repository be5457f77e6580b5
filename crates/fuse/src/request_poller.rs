//! Polls for requests while the kernel sends them one at a time, and in quick succession.
//!
//! A create holds its directory's lock across three requests, and a write its file's lock. Waking a FUSE thread for each
//! of them takes longer than answering it, and that thread's caches are cold. During such a period one or two threads
//! therefore poll. The others wait outside the kernel's queue, where each request would wake one. See
//! `journal/design/mount-round-trips.md` and `journal/design/write-call-cost.md`.

use std::os::fd::OwnedFd;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use epochfs_runtime::{CONTENTION_PAUSE, yield_idle_core};
use fuser::INodeNo;
use parking_lot::{Condvar, Mutex};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// Polling starts when two creates are this close, and ends this long after the last one.
const CREATE_POLL_TIME: Duration = Duration::from_millis(1);
const CREATE_THREAD_COUNT: usize = 2;
/// Polling starts after this many consecutive writes to one file.
const MIN_WRITE_COUNT: u32 = 16;
/// It ends this long after the last one was handled, or with any other request.
const WRITE_POLL_TIME: Duration = Duration::from_micros(300);
/// Bounds the delay of other requests if the polling threads block in their handlers.
const STANDBY_TIME: Duration = Duration::from_millis(10);
/// Copying requests of this size needs all threads, unless they belong to one file.
const MIN_BULK_BYTES: u32 = 128 << 10;

/// Consecutive write requests of one file.
struct WriteSeries {
    inode: INodeNo,
    request_count: u32,
    last_thread_id: u32,
    /// Its other writers then sleep on the file's lock, so their cores are idle.
    has_several_writers: bool,
    /// Whether the handler of its last request is still to start.
    is_handler_due: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Polling {
    end_time: Instant,
    thread_count: usize,
}

#[derive(Default)]
struct State {
    /// The threads that are in a handler or on standby.
    absent_count: usize,
    last_create_time: Option<Instant>,
    write_series: Option<WriteSeries>,
    polling: Option<Polling>,
    /// No polling for creates starts before this time.
    bulk_end_time: Option<Instant>,
    /// No polling starts before this time.
    pause_end_time: Option<Instant>,
    is_polling_for_writes: bool,
}

impl State {
    fn record_create(&mut self, now: Instant) {
        let is_close = self.last_create_time.replace(now).is_some_and(|time| now - time < CREATE_POLL_TIME);
        if is_close && self.pause_end_time.max(self.bulk_end_time).is_none_or(|time| time <= now) {
            self.polling = Some(Polling { end_time: now + CREATE_POLL_TIME, thread_count: CREATE_THREAD_COUNT });
        }
    }

    fn record_write(&mut self, inode: INodeNo, thread_id: u32) {
        let series = self.write_series.take().filter(|series| series.inode == inode);
        self.write_series = Some(WriteSeries {
            inode,
            request_count: series.as_ref().map_or(1, |series| series.request_count.saturating_add(1)),
            last_thread_id: thread_id,
            has_several_writers: series.is_some_and(|old| old.has_several_writers || old.last_thread_id != thread_id),
            is_handler_due: true,
        });
    }

    /// Returns whether the request whose handler starts belongs to a series of writes that is worth polling for.
    fn continues_write_series(&mut self, accepts_one_writer: bool) -> bool {
        self.write_series.take_if(|series| !std::mem::take(&mut series.is_handler_due));
        self.write_series.as_ref().is_some_and(|series| {
            series.request_count >= MIN_WRITE_COUNT && (series.has_several_writers || accepts_one_writer)
        })
    }
}

pub struct RequestPoller {
    thread_count: usize,
    /// The FUSE device, and [`crate::MountOptions::busy_poll`].
    settings: OnceLock<(OwnedFd, bool)>,
    state: Mutex<State>,
    polling_ended: Condvar,
}

impl RequestPoller {
    pub fn new(thread_count: usize) -> Self {
        Self { thread_count, settings: OnceLock::new(), state: Mutex::default(), polling_ended: Condvar::new() }
    }

    /// No thread polls without this call. Without `busy_poll`, one does so only for a file with several writers.
    pub fn enable_polling(&self, device: OwnedFd, busy_poll: bool) {
        self.settings.get_or_init(|| (device, busy_poll));
    }

    fn has_busy_poll(&self) -> bool {
        self.settings.get().is_some_and(|(_, busy_poll)| *busy_poll)
    }

    pub fn record_create(&self) {
        if self.has_busy_poll() {
            self.state.lock().record_create(Instant::now());
        }
    }

    /// Records a request of a write call. Its handler must run next.
    pub fn record_write(&self, inode: INodeNo, thread_id: u32) {
        if self.settings.get().is_some() {
            self.state.lock().record_write(inode, thread_id);
        }
    }

    /// Records a read or write of `length` bytes.
    pub fn record_transfer(&self, length: u32) {
        if length >= MIN_BULK_BYTES && self.has_busy_poll() {
            let mut state = self.state.lock();
            state.bulk_end_time = Some(Instant::now() + CONTENTION_PAUSE);
            if !state.is_polling_for_writes {
                self.end_polling(&mut state);
            }
        }
    }

    /// Runs `handler` on a FUSE thread, and returns when that thread should read the next request.
    pub fn run_handler(&self, handler: impl FnOnce()) {
        let continues_writes = {
            let state = &mut *self.state.lock();
            state.absent_count += 1;
            let continues_writes = state.continues_write_series(self.has_busy_poll());
            if state.is_polling_for_writes && !continues_writes {
                self.end_polling(state);
            }
            continues_writes
        };
        handler();
        let mut state = self.state.lock();
        if continues_writes
            && let now = Instant::now()
            && state.write_series.is_some()
            && state.pause_end_time.is_none_or(|time| time <= now)
        {
            state.polling = Some(Polling { end_time: now + WRITE_POLL_TIME, thread_count: 1 });
            state.is_polling_for_writes = true;
        }
        let is_polling = state.polling.is_some();
        let is_needed =
            state.polling.is_some_and(|polling| self.thread_count - state.absent_count < polling.thread_count);
        if is_polling && !is_needed {
            self.polling_ended.wait_for(&mut state, STANDBY_TIME);
        }
        state.absent_count -= 1;
        drop(state);
        while is_polling && self.continue_polling() && is_needed && !self.has_request() {
            if !yield_idle_core() {
                let mut state = self.state.lock();
                state.pause_end_time = Some(Instant::now() + CONTENTION_PAUSE);
                self.end_polling(&mut state);
            }
        }
    }

    /// Ends the polling if its time is over, and otherwise returns true.
    fn continue_polling(&self) -> bool {
        let mut state = self.state.lock();
        if state.polling.is_some_and(|polling| polling.end_time < Instant::now()) {
            self.end_polling(&mut state);
        }
        state.polling.is_some()
    }

    fn end_polling(&self, state: &mut State) {
        if std::mem::take(&mut state.is_polling_for_writes) {
            state.write_series = None;
        }
        state.polling = None;
        self.polling_ended.notify_all();
    }

    /// Also returns true if the connection has ended.
    fn has_request(&self) -> bool {
        let poll_device = |device| poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&Timespec::default()));
        self.settings.get().map(|(device, _)| poll_device(device)) != Some(Ok(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_close_creates_outside_a_pause_start_the_polling() {
        let (mut state, start_time) = (State::default(), Instant::now());
        state.pause_end_time = Some(start_time + 5 * CREATE_POLL_TIME);
        let end_times = [0, 1, 20, 21].map(|step_count| {
            state.record_create(start_time + step_count * CREATE_POLL_TIME / 2);
            state.polling.map(|polling| polling.end_time)
        });
        assert_eq!(end_times, [None, None, None, Some(start_time + 23 * CREATE_POLL_TIME / 2)]);
    }

    #[test]
    fn only_uninterrupted_writes_of_several_threads_to_one_file_are_a_series() {
        // Each request is an inode and a thread, or `None` if it is no write.
        let is_series = |build_request: fn(u32) -> Option<(u64, u32)>| {
            let mut state = State::default();
            let handle_request = |index| {
                build_request(index).inspect(|(inode, thread_id)| state.record_write(INodeNo(*inode), *thread_id));
                state.continues_write_series(false)
            };
            Vec::from_iter((0..100).map(handle_request)).contains(&true)
        };
        assert!(is_series(|index| Some((1, index / 50))));
        assert!(!is_series(|_| Some((1, 7))));
        assert!(!is_series(|index| Some(((index / 10).into(), index))));
        assert!(!is_series(|index| (index % 10 > 0).then_some((1, index))));
    }

    #[test]
    fn every_thread_returns_to_the_kernel_after_the_last_create() {
        const THREAD_COUNT: usize = 8;
        let (poller, (idle_device, _writer)) = (RequestPoller::new(THREAD_COUNT), std::io::pipe().unwrap());
        poller.enable_polling(idle_device.into(), true);
        let end_time = Instant::now() + CREATE_POLL_TIME;
        poller.state.lock().polling = Some(Polling { end_time, thread_count: CREATE_THREAD_COUNT });
        std::thread::scope(|scope| (0..THREAD_COUNT).for_each(|_| drop(scope.spawn(|| poller.run_handler(|| ())))));
        let state = poller.state.lock();
        assert_eq!((state.absent_count, state.polling), (0, None));
    }
}

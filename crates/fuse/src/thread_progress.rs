//! Observation, through `/proc`, of a thread that runs kernel code for which no request is outstanding.

use std::time::{Duration, Instant};

use epochfs_runtime::run_blocking;

use crate::caller::thread_paths::{find_task_path, find_thread_path};
use parking_lot::Mutex;

pub const BLOCKED_CHECK_INTERVAL: Duration = Duration::from_millis(1);
/// Time after which a caller is assumed to have run, if `/proc` shows its state, and if it does not.
pub const MAX_WAKE_TIME: Duration = Duration::from_secs(10);
const UNOBSERVED_WAKE_TIME: Duration = Duration::from_millis(100);
/// A thread whose CPU time has grown by this many clock ticks has run for at least one whole tick.
const MIN_TICK_COUNT: u64 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
enum SchedulingState {
    Runnable,
    /// It waits for the lock or the writeback of a page, or uninterruptibly in a function that `/proc` does not show.
    WaitingForPage,
    Sleeping,
}

/// Waits until `thread_id` has run since `start_time`, or sleeps.
///
/// A wait for a page counts as a sleep only if `accepts_page_wait` returns true.
pub async fn wait_until_woken(thread_id: u32, start_time: Instant, accepts_page_wait: impl Fn() -> bool) {
    let mut initial_tick_count = None;
    let wait = async {
        loop {
            let has_run = match run_blocking(move || read_scheduling_state(thread_id)).await {
                Some((SchedulingState::Sleeping, _)) => true,
                Some((SchedulingState::WaitingForPage, _)) if accepts_page_wait() => true,
                Some((_, tick_count)) => tick_count >= *initial_tick_count.get_or_insert(tick_count) + MIN_TICK_COUNT,
                None => start_time.elapsed() >= UNOBSERVED_WAKE_TIME,
            };
            if has_run {
                return;
            }
            tokio::time::sleep(BLOCKED_CHECK_INTERVAL).await;
        }
    };
    tokio::time::timeout_at((start_time + MAX_WAKE_TIME).into(), wait).await.ok();
}

/// The caller and the time of each reply of one kind that the kernel may not have applied.
#[derive(Default)]
pub struct PendingReplies(Mutex<Vec<(u32, Instant)>>);

impl PendingReplies {
    pub async fn wait_until_applied(&self) {
        let replies = self.0.lock().clone();
        for reply @ (thread_id, reply_time) in replies {
            wait_until_woken(thread_id, reply_time, || true).await;
            self.0.lock().retain(|other_reply| *other_reply != reply);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    pub fn send_reply(&self, thread_id: u32, send: impl FnOnce()) {
        let mut replies = self.0.lock();
        send();
        replies.retain(|(other_id, time)| *other_id != thread_id && time.elapsed() < MAX_WAKE_TIME);
        replies.push((thread_id, Instant::now()));
    }
}

/// Returns whether `thread_id` is seen running, or waiting for a processor.
pub fn is_runnable(thread_id: u32) -> bool {
    matches!(read_scheduling_state(thread_id), Some((SchedulingState::Runnable, _)))
}

/// Returns the state of `thread_id`, and its CPU time in clock ticks. It needs no permission to trace the thread.
fn read_scheduling_state(thread_id: u32) -> Option<(SchedulingState, u64)> {
    let text = std::fs::read(find_task_path(thread_id, "stat")?).ok()?;
    let text = String::from_utf8_lossy(&text);
    let fields = Vec::from_iter(text.rsplit_once(')')?.1.split_whitespace());
    let parse_field = |index: usize| fields.get(index)?.parse::<u64>().ok();
    let (user_tick_count, system_tick_count) = (parse_field(11)?, parse_field(12)?);
    let state = match fields[0] {
        "R" => SchedulingState::Runnable,
        "D" if may_wait_for_page(thread_id) => SchedulingState::WaitingForPage,
        _ => SchedulingState::Sleeping,
    };
    Some((state, user_tick_count + system_tick_count))
}

fn may_wait_for_page(thread_id: u32) -> bool {
    let is_page_wait = |name: String| name == "0" || name.contains("folio") || name.contains("page");
    find_thread_path(thread_id, "wchan").and_then(|path| std::fs::read_to_string(path).ok()).is_none_or(is_page_wait)
}

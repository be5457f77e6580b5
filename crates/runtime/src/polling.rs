//! Keeps an [`Executor`](crate::Executor)'s thread awake between events that follow each other quickly.
//!
//! Waking a sleeping thread takes about 50 µs in a virtual machine, and a commit would do that six times. See
//! `journal/design/commit-latency.md`.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use tokio::sync::Notify;

/// Polling starts with an event that follows the previous one within this time.
const MAX_EVENT_GAP: Duration = Duration::from_millis(2);
/// Polling ends after this time without an event.
const POLL_TIME: Duration = Duration::from_micros(500);
/// If giving up the core takes longer, other threads need it.
const MAX_YIELD_TIME: Duration = Duration::from_micros(500);
/// A polling thread then sleeps between events for this time, because the kernel prefers a thread that it has just woken.
pub const CONTENTION_PAUSE: Duration = Duration::from_millis(50);

thread_local! {
    static EVENTS: Arc<Notify> = Arc::default();
}

/// Tells a polling [`Executor`](crate::Executor) that more work is likely to follow. Other threads ignore it.
pub fn expect_more_events() {
    EVENTS.with(|events| events.notify_one());
}

/// Lets other threads run on this core, and returns whether the caller may continue to poll.
pub fn yield_idle_core() -> bool {
    let start_time = Instant::now();
    std::thread::yield_now();
    start_time.elapsed() <= MAX_YIELD_TIME
}

pub(crate) async fn poll_between_events() -> Infallible {
    let (events, mut last_event_time) = (EVENTS.with(Arc::clone), None::<Instant>);
    loop {
        events.notified().await;
        let previous_time = last_event_time.replace(Instant::now());
        if previous_time.is_some_and(|time| time.elapsed() < MAX_EVENT_GAP) {
            last_event_time = poll_until_idle(&events).await;
            if last_event_time.is_none() {
                tokio::time::sleep(CONTENTION_PAUSE).await;
            }
        }
    }
}

/// Returns the time of the last event, or `None` if other threads need the core.
async fn poll_until_idle(events: &Notify) -> Option<Instant> {
    let mut last_event_time = Instant::now();
    loop {
        // The runtime checks its sockets and timers, and runs its tasks.
        tokio::task::yield_now().await;
        let now = Instant::now();
        if events.notified().now_or_never().is_some() {
            last_event_time = now;
        } else if now - last_event_time > POLL_TIME {
            return Some(last_event_time);
        }
        if !yield_idle_core() {
            return None;
        }
    }
}

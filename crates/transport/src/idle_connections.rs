//! A server's connections without requests, in the order in which they are closed when it needs room.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

/// The caller of a connection that was used more recently would soon open another one.
const MIN_IDLE_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
struct State {
    /// The start of each idle period by its number. Dropping the sender ends the period.
    periods: BTreeMap<u64, (Instant, oneshot::Sender<()>)>,
    period_count: u64,
}

#[derive(Default)]
pub(crate) struct IdleConnections(Mutex<State>);

struct Registration<'a>(&'a IdleConnections, u64);

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.0.0.lock().periods.remove(&self.1);
    }
}

impl IdleConnections {
    /// Counts a connection as idle, and returns when it must be closed.
    pub async fn wait_for_closing(&self, idle_timeout: Duration) {
        let (sender, receiver) = oneshot::channel();
        let _registration = {
            let state = &mut *self.0.lock();
            state.period_count += 1;
            state.periods.insert(state.period_count, (Instant::now(), sender));
            Registration(self, state.period_count)
        };
        timeout(idle_timeout, receiver).await.ok();
    }

    /// Closes the connection that has been idle longest. Returns false if none has been for [`MIN_IDLE_TIME`].
    pub fn close_oldest_connection(&self) -> bool {
        let periods = &mut self.0.lock().periods;
        periods
            .first_entry()
            .filter(|entry| entry.get().0.elapsed() >= MIN_IDLE_TIME)
            .map(|entry| entry.remove())
            .is_some()
    }
}

//! Limits the handshakes that compute at once, and lets the oldest connection go first.
//!
//! In order of the steps' arrival, thousands of handshakes would advance together, and under overload all of them
//! would time out together. A connection that has waited too long is closed instead of served, because its client
//! would give up before the work is done. The server thus completes as many as it has time for, and the rest retry.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// Longest wait for a turn. It is well below the time that a client allows for the whole handshake.
pub(crate) const MAX_WAIT: Duration = Duration::from_secs(2);
/// The steps that have a turn take about this long together, so that a slow server does not start more than it finishes.
const MAX_ROUND_TIME: Duration = Duration::from_millis(150);
const MIN_TURN_COUNT: usize = 2;
/// The mean time of a step moves by this part of its difference from each sample.
const SMOOTHING_DIVISOR: u32 = 16;

#[derive(Default)]
struct State {
    max_turn_count: usize,
    turn_count: usize,
    mean_step_time: Duration,
    /// The connections that wait for a turn, by their number.
    signals: BTreeMap<u64, Arc<Notify>>,
    connection_count: u64,
}

impl State {
    fn record_step_time(&mut self, step_time: Duration) {
        self.mean_step_time = (self.mean_step_time * (SMOOTHING_DIVISOR - 1) + step_time) / SMOOTHING_DIVISOR;
    }

    fn has_free_turn(&self) -> bool {
        let turn_limit = MAX_ROUND_TIME.div_duration_f64(self.mean_step_time) as usize;
        self.turn_count < turn_limit.max(MIN_TURN_COUNT).min(self.max_turn_count)
    }
}

pub(crate) struct HandshakeQueue(Mutex<State>);

/// A connection's request for a turn, and then its turn.
struct Turn<'a> {
    queue: &'a HandshakeQueue,
    number: u64,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let state = &mut *self.queue.0.lock();
        state.turn_count -= usize::from(state.signals.remove(&self.number).is_none());
        while state.has_free_turn()
            && let Some((_, signal)) = state.signals.pop_first()
        {
            state.turn_count += 1;
            signal.notify_one();
        }
    }
}

impl HandshakeQueue {
    pub fn new(max_turn_count: usize) -> Self {
        Self(Mutex::new(State { max_turn_count, ..State::default() }))
    }

    /// Runs `handshake`, and takes a turn for each poll. It holds none while it waits for a slow peer.
    ///
    /// Returns `None` if it has waited for a turn for [`MAX_WAIT`].
    pub async fn run_handshake<F: Future + Unpin>(&self, accept_time: Instant, mut handshake: F) -> Option<F::Output> {
        let number = {
            let state = &mut *self.0.lock();
            state.connection_count += 1;
            state.connection_count
        };
        // The task can wait for seconds in the runtime's queue before its first poll.
        let mut accept_time = Some(accept_time);
        loop {
            let deadline = accept_time.take().unwrap_or_else(Instant::now) + MAX_WAIT;
            let turn = timeout_at(deadline, self.wait_for_turn(number)).await.ok()?;
            // Without a yield, each worker thread would find a free turn, and no task would ever queue.
            tokio::task::yield_now().await;
            let start_time = Instant::now();
            let poll = futures::poll!(&mut handshake);
            self.0.lock().record_step_time(start_time.elapsed());
            if let std::task::Poll::Ready(output) = poll {
                return Some(output);
            }
            drop(turn);
            futures::pending!();
        }
    }

    async fn wait_for_turn(&self, number: u64) -> Turn<'_> {
        let (turn, signal) = (Turn { queue: self, number }, Arc::new(Notify::new()));
        {
            let state = &mut *self.0.lock();
            if state.signals.is_empty() && state.has_free_turn() {
                state.turn_count += 1;
                return turn;
            }
            state.signals.insert(number, signal.clone());
        }
        signal.notified().await;
        turn
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn handshake_that_gets_no_turn_is_refused_without_running() {
        let queue = HandshakeQueue::new(1);
        let turn = queue.wait_for_turn(0).await;
        assert_eq!(queue.run_handshake(Instant::now(), std::future::ready(())).await, None);
        drop(turn);
        assert_eq!(queue.run_handshake(Instant::now(), std::future::ready(())).await, Some(()));
    }

    #[tokio::test(start_paused = true)]
    async fn time_before_the_first_poll_counts_as_waiting() {
        let (queue, accept_time) = (HandshakeQueue::new(0), Instant::now());
        tokio::time::sleep(MAX_WAIT / 2).await;
        assert_eq!(queue.run_handshake(accept_time, std::future::ready(())).await, None);
        assert_eq!(accept_time.elapsed(), MAX_WAIT);
    }

    #[tokio::test(start_paused = true)]
    async fn first_handshake_finishes_before_most_others_start() {
        let (queue, started_count) = (Arc::new(HandshakeQueue::new(2)), Arc::new(Mutex::new(0)));
        let handshakes = (0..1000).map(|_| {
            let (queue, started_count) = (queue.clone(), started_count.clone());
            let handshake = Box::pin(async move {
                *started_count.lock() += 1;
                tokio::task::yield_now().await;
                tokio::task::yield_now().await;
                *started_count.lock()
            });
            epochfs_runtime::spawn_owned(async move { queue.run_handshake(Instant::now(), handshake).await.unwrap() })
        });
        let started_counts = futures::future::join_all(handshakes).await;
        assert!(started_counts[0] < 20, "{} handshakes had started", started_counts[0]);
        assert_eq!(queue.0.lock().turn_count, 0);
    }

    #[test]
    fn slow_steps_get_fewer_turns() {
        for (step_milliseconds, expected_count) in [(1, 32), (35, 4), (1000, MIN_TURN_COUNT)] {
            let queue = HandshakeQueue::new(32);
            (0..100).for_each(|_| queue.0.lock().record_step_time(Duration::from_millis(step_milliseconds)));
            let turns = Vec::from_iter((0..).map_while(|number| queue.wait_for_turn(number).now_or_never()));
            assert_eq!(turns.len(), expected_count, "steps of {step_milliseconds} ms");
        }
    }
}

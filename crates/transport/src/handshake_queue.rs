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

use crate::TransportError;

/// Longest wait for a turn. It is well below the time that a client allows for the whole handshake.
pub(crate) const MAX_WAIT: Duration = Duration::from_secs(2);

#[derive(Default)]
struct State {
    free_count: usize,
    /// The connections that wait for a turn, by their number.
    signals: BTreeMap<u64, Arc<Notify>>,
    connection_count: u64,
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
        if state.signals.remove(&self.number).is_none() {
            match state.signals.pop_first() {
                Some((_, signal)) => signal.notify_one(),
                None => state.free_count += 1,
            }
        }
    }
}

impl HandshakeQueue {
    pub fn new(max_runnable_count: usize) -> Self {
        Self(Mutex::new(State { free_count: max_runnable_count, ..State::default() }))
    }

    /// Runs `handshake`, and takes a turn for each poll. It holds none while it waits for a slow peer.
    pub async fn run_handshake<T>(
        &self,
        accept_time: Instant,
        mut handshake: impl Future<Output = Result<T, TransportError>> + Unpin,
    ) -> Result<T, TransportError> {
        let number = {
            let state = &mut *self.0.lock();
            state.connection_count += 1;
            state.connection_count
        };
        // The task can wait for seconds in the runtime's queue before its first poll.
        let mut accept_time = Some(accept_time);
        loop {
            let deadline = accept_time.take().unwrap_or_else(Instant::now) + MAX_WAIT;
            let turn = timeout_at(deadline, self.wait_for_turn(number)).await.map_err(|_| TransportError::TimedOut)?;
            // Without a yield, each worker thread would find a free turn, and no task would ever queue.
            tokio::task::yield_now().await;
            if let std::task::Poll::Ready(output) = futures::poll!(&mut handshake) {
                return output;
            }
            drop(turn);
            futures::pending!();
        }
    }

    async fn wait_for_turn(&self, number: u64) -> Turn<'_> {
        let (turn, signal) = (Turn { queue: self, number }, Arc::new(Notify::new()));
        {
            let state = &mut *self.0.lock();
            if state.free_count > 0 {
                state.free_count -= 1;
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
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn handshake_that_gets_no_turn_is_refused_without_running() {
        let queue = HandshakeQueue::new(1);
        let turn = queue.wait_for_turn(0).await;
        assert!(matches!(
            queue.run_handshake(Instant::now(), std::future::ready(Ok(()))).await,
            Err(TransportError::TimedOut)
        ));
        drop(turn);
        assert!(queue.run_handshake(Instant::now(), std::future::ready(Ok(()))).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn time_before_the_first_poll_counts_as_waiting() {
        let (queue, accept_time) = (HandshakeQueue::new(0), Instant::now());
        tokio::time::sleep(MAX_WAIT / 2).await;
        assert_eq!(queue.run_handshake(accept_time, std::future::ready(Ok(()))).await, Err(TransportError::TimedOut));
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
                Ok(*started_count.lock())
            });
            epochfs_runtime::spawn_owned(async move { queue.run_handshake(Instant::now(), handshake).await })
        });
        let started_counts = futures::future::try_join_all(handshakes).await.unwrap();
        assert!(started_counts[0] < 20, "{} handshakes had started", started_counts[0]);
        assert_eq!(queue.0.lock().free_count, 2);
    }
}

//! Whether a server is behind with new connections. Its peers then cannot connect in time, although nothing has failed.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// Connections beyond this number of unfinished handshakes wait in the kernel's listen queue.
const MAX_HANDSHAKE_COUNT: usize = 8192;
/// This many unfinished handshakes are a backlog.
const MIN_BACKLOG_COUNT: usize = 256;
/// Time for which a connection that was closed for lack of time or descriptors shows a backlog.
const REFUSAL_MEMORY: Duration = Duration::from_secs(10);

pub(crate) struct AcceptBacklog {
    handshake_permits: Arc<Semaphore>,
    refusal_time: Mutex<Option<Instant>>,
}

impl Default for AcceptBacklog {
    fn default() -> Self {
        Self { handshake_permits: Arc::new(Semaphore::new(MAX_HANDSHAKE_COUNT)), refusal_time: Mutex::default() }
    }
}

impl AcceptBacklog {
    /// The permit must be kept until the next connection's handshake has ended.
    pub async fn acquire_handshake_permit(&self) -> OwnedSemaphorePermit {
        self.handshake_permits.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    pub fn record_refusal(&self) {
        *self.refusal_time.lock() = Some(Instant::now());
    }

    pub fn is_present(&self) -> bool {
        MAX_HANDSHAKE_COUNT - self.handshake_permits.available_permits() >= MIN_BACKLOG_COUNT
            || self.refusal_time.lock().is_some_and(|time| time.elapsed() < REFUSAL_MEMORY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn backlog_lasts_while_handshakes_queue_and_shortly_after_a_refusal() {
        let backlog = AcceptBacklog::default();
        let acquisitions = (0..MIN_BACKLOG_COUNT).map(|_| backlog.acquire_handshake_permit());
        let mut permits = futures::future::join_all(acquisitions).await;
        assert!(backlog.is_present());
        permits.pop();
        assert!(!backlog.is_present());
        backlog.record_refusal();
        assert!(backlog.is_present());
        tokio::time::advance(REFUSAL_MEMORY).await;
        assert!(!backlog.is_present());
    }
}

//! The limit on the unanswered payload bytes to one server, which shrinks to the server's grant.

use std::sync::Arc;

use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

/// Admits payloads in call order.
pub(crate) struct PayloadWindow {
    max_bytes: u32,
    /// Under a grant, a payload takes the same fraction of these as of the grant.
    permits: Arc<Semaphore>,
    /// Held by the next payload, so that only that one has read the grant.
    turn: Mutex<()>,
}

impl PayloadWindow {
    pub fn new(max_bytes: u32) -> Self {
        Self { max_bytes, permits: Arc::new(Semaphore::new(max_bytes as usize)), turn: Mutex::default() }
    }

    /// Waits until `byte_count` bytes fit in the window and in the grant, or are the only ones.
    pub async fn acquire_permit(
        &self,
        byte_count: u64,
        find_grant_bytes: impl FnOnce() -> Option<u64>,
    ) -> Option<OwnedSemaphorePermit> {
        if byte_count == 0 {
            return None;
        }
        let (_turn, max_bytes) = (self.turn.lock().await, u64::from(self.max_bytes));
        let window_bytes = find_grant_bytes().unwrap_or(max_bytes).min(max_bytes).max(byte_count);
        self.permits.clone().acquire_many_owned((byte_count * max_bytes / window_bytes) as u32).await.ok()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn window_admits_the_grant_and_at_least_one_payload() {
        for (grant_bytes, expected_count) in [(None, 10), (Some(5000), 10), (Some(250), 2), (Some(0), 1)] {
            let window = PayloadWindow::new(1000);
            let acquire_permit = || window.acquire_permit(100, || grant_bytes).now_or_never();
            assert_eq!(Vec::from_iter(std::iter::from_fn(acquire_permit)).len(), expected_count);
        }
    }
}

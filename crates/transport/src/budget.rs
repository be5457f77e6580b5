//! The memory that a server's connections share for received frames.

use std::sync::Arc;

use epochfs_runtime::WaiterCount;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::liveness::Activity;

/// Memory that connections acquire in first-in, first-out order.
pub(crate) struct Budget {
    permits: Arc<Semaphore>,
    capacity_bytes: usize,
    waiter_count: WaiterCount,
}

impl Budget {
    pub fn new(capacity_bytes: usize) -> Self {
        let capacity_bytes = capacity_bytes.clamp(1, Semaphore::MAX_PERMITS);
        Self { permits: Arc::new(Semaphore::new(capacity_bytes)), capacity_bytes, waiter_count: WaiterCount::default() }
    }

    /// Acquires `length` bytes, or the whole budget if it is smaller. The wait does not count as a stall of `input`.
    pub async fn acquire(&self, length: usize, input: &Activity) -> OwnedSemaphorePermit {
        let permit_count = length.min(self.capacity_bytes) as u32;
        if let Ok(permit) = self.permits.clone().try_acquire_many_owned(permit_count) {
            return permit;
        }
        input.end_transfer();
        let permit = self.waiter_count.acquire_permits(&self.permits, permit_count).await;
        input.start_transfer();
        permit
    }

    pub fn has_waiters(&self) -> bool {
        self.waiter_count.has_waiters()
    }
}

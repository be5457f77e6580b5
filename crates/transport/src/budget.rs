//! The memory that a server's connections share for received frames.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use epochfs_runtime::WaiterCount;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::liveness::Activity;

/// A budget is advancing for this time after a release was noticed.
pub(crate) const ADVANCE_MEMORY: Duration = Duration::from_secs(1);

/// Memory that connections acquire in first-in, first-out order.
pub(crate) struct Budget {
    permits: Arc<Semaphore>,
    pub capacity_bytes: usize,
    waiter_count: WaiterCount,
    acquired_bytes: AtomicU64,
    /// The bytes that had been released at the last [`Self::is_advancing`], and the time at which they had last risen.
    last_release: Mutex<(u64, Option<Instant>)>,
}

impl Budget {
    pub fn new(capacity_bytes: usize) -> Self {
        let capacity_bytes = capacity_bytes.clamp(1, Semaphore::MAX_PERMITS);
        let (waiter_count, acquired_bytes, last_release) = Default::default();
        Self {
            permits: Arc::new(Semaphore::new(capacity_bytes)),
            capacity_bytes,
            waiter_count,
            acquired_bytes,
            last_release,
        }
    }

    /// Acquires `length` bytes, or the whole budget if it is smaller. The wait does not count as a stall of `input`.
    pub async fn acquire(&self, length: usize, input: &Activity) -> OwnedSemaphorePermit {
        let permit_count = length.min(self.capacity_bytes) as u32;
        let permit = match self.permits.clone().try_acquire_many_owned(permit_count) {
            Ok(permit) => permit,
            Err(_) => {
                input.end_transfer();
                let permit = self.waiter_count.acquire_permits(&self.permits, permit_count).await;
                input.start_transfer();
                permit
            }
        };
        self.acquired_bytes.fetch_add(permit_count.into(), Relaxed);
        permit
    }

    /// Returns whether memory was recently released. That which a waiter has got counts once it has all.
    pub fn is_advancing(&self) -> bool {
        let acquired_bytes = self.acquired_bytes.load(Relaxed);
        let used_bytes = self.capacity_bytes - self.permits.available_permits();
        let (released_bytes, mut last_release) =
            (acquired_bytes.saturating_sub(used_bytes as u64), self.last_release.lock());
        if released_bytes > last_release.0 {
            *last_release = (released_bytes, Some(Instant::now()));
        }
        last_release.1.is_some_and(|time| time.elapsed() < ADVANCE_MEMORY)
    }

    pub fn has_waiters(&self) -> bool {
        self.waiter_count.has_waiters()
    }
}

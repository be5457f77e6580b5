//! Buffers that count toward a memory budget for as long as they exist.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

struct BudgetedBytes<T> {
    data: T,
    _permit: OwnedSemaphorePermit,
}

impl<T: AsRef<[u8]>> AsRef<[u8]> for BudgetedBytes<T> {
    fn as_ref(&self) -> &[u8] {
        self.data.as_ref()
    }
}

/// Returns `data` as bytes that hold `permit`, their share of a memory budget, until their last clone is dropped.
pub fn attach_permit(data: impl AsRef<[u8]> + Send + 'static, permit: OwnedSemaphorePermit) -> Bytes {
    Bytes::from_owner(BudgetedBytes { data, _permit: permit })
}

/// Counts the tasks that wait for a memory budget.
#[derive(Debug, Default)]
pub struct WaiterCount(AtomicUsize);

struct WaiterGuard<'a>(&'a AtomicUsize);

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl WaiterCount {
    /// Acquires `permit_count` of `permits`, which must never be closed, and counts as a waiter until then.
    pub async fn acquire_permits(&self, permits: &Arc<Semaphore>, permit_count: u32) -> OwnedSemaphorePermit {
        if let Ok(permit) = permits.clone().try_acquire_many_owned(permit_count) {
            return permit;
        }
        self.0.fetch_add(1, Ordering::Relaxed);
        let _guard = WaiterGuard(&self.0);
        permits.clone().acquire_many_owned(permit_count).await.expect("the semaphore is never closed")
    }

    /// Returns whether a call of [`Self::acquire_permits`] is waiting.
    pub fn has_waiters(&self) -> bool {
        self.0.load(Ordering::Relaxed) > 0
    }
}

//! Buffers that count toward a memory budget for as long as they exist.

use bytes::Bytes;
use tokio::sync::OwnedSemaphorePermit;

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

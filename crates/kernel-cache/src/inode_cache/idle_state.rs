//! The state of an inode without pages and running requests, from which another process can continue.

use std::ops::RangeInclusive;

use super::{InodeCache, KernelProperties};
use crate::CallerId;
use crate::kernel_size::KernelSize;

/// What remains of an [`InodeCache`] once its unconfirmed callers have run, and its held reads are sent again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IdleState {
    /// The last size that was learned.
    pub file_size: u64,
    /// The sizes that the kernel can have.
    pub kernel_sizes: RangeInclusive<u64>,
    /// The sizes that it can have had since the last [`crate::Event::InodeLocked`].
    pub former_sizes: Vec<RangeInclusive<u64>>,
    /// Number of open files.
    pub open_count: usize,
    /// Number of those that are writable.
    pub writable_count: usize,
}

impl InodeCache {
    /// Returns `None` if the kernel can have pages, or if a request other than a held read or a kernel call is running.
    pub fn find_idle_state(&self) -> Option<IdleState> {
        let &Self {
            file_size,
            ref kernel_size,
            open_count,
            writable_count,
            ref lease,
            ref changes,
            ref waiters,
            // Without a lease, there are no pages, and all reads are held.
            cached_pages: _,
            page_drop: _,
            reads: _,
            demand: _,
            kernel: _,
            outbox: _,
            is_kernel_unreachable: _,
            arrival_count: _,
        } = self;
        if lease.is_some() || !changes.is_empty() || !waiters.is_empty() || (self.is_open() && self.is_fenced()) {
            return None;
        }
        let (kernel_sizes, former_sizes) = (kernel_size.find_idle_sizes()?, kernel_size.history.list_ranges());
        Some(IdleState { file_size, kernel_sizes, former_sizes, open_count, writable_count })
    }

    /// Returns the callers whose last reply the kernel may not have applied.
    pub fn list_unconfirmed_callers(&self) -> Vec<Option<CallerId>> {
        self.kernel_size.list_unconfirmed_callers()
    }

    /// Continues from the result of [`Self::find_idle_state`].
    pub fn from_idle_state(kernel: KernelProperties, state: IdleState) -> Self {
        let IdleState { file_size, kernel_sizes, former_sizes, open_count, writable_count } = state;
        let kernel_size = KernelSize::from_idle_sizes(kernel_sizes, former_sizes);
        Self { kernel_size, open_count, writable_count, ..Self::new(kernel, file_size) }
    }
}

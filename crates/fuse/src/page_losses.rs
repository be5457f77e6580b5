//! Records the writes of cached pages that have failed. The kernel reports such an error only once, to any caller.

use std::sync::atomic::{AtomicBool, Ordering};

use fuser::Errno;
use parking_lot::Mutex;

#[derive(Default)]
pub struct PageLosses {
    /// The number of one inode's failed writes of pages, and the last error.
    losses: Mutex<Option<(u64, Errno)>>,
    has_writes: AtomicBool,
}

impl PageLosses {
    pub fn record_write(&self) {
        self.has_writes.store(true, Ordering::SeqCst);
    }

    /// Returns whether a write that the client library loses later can be one of pages.
    pub fn has_writes(&self) -> bool {
        self.has_writes.load(Ordering::SeqCst)
    }

    pub fn record_loss(&self, errno: Errno) {
        let mut losses = self.losses.lock();
        *losses = Some((losses.map_or(0, |(count, _)| count) + 1, errno));
    }

    pub fn get_loss_count(&self) -> u64 {
        self.losses.lock().map_or(0, |(count, _)| count)
    }

    /// Fails if a write was lost since [`Self::get_loss_count`] returned `known_count`.
    pub fn check_losses(&self, known_count: u64) -> Result<(), Errno> {
        self.losses.lock().filter(|(count, _)| *count > known_count).map_or(Ok(()), |(_, errno)| Err(errno))
    }
}

//! Records the writes of cached pages that have failed. The kernel reports such an error only once, to any caller.

use fuser::Errno;
use parking_lot::Mutex;

/// The number of one inode's failed writes of pages, and the last error.
#[derive(Default)]
pub struct PageLosses(Mutex<Option<(u64, Errno)>>);

impl PageLosses {
    pub fn record_loss(&self, errno: Errno) {
        let mut losses = self.0.lock();
        *losses = Some((losses.map_or(0, |(count, _)| count) + 1, errno));
    }

    pub fn get_loss_count(&self) -> u64 {
        self.0.lock().map_or(0, |(count, _)| count)
    }

    /// Fails if a write was lost since [`Self::get_loss_count`] returned `known_count`.
    pub fn check_losses(&self, known_count: u64) -> Result<(), Errno> {
        self.0.lock().filter(|(count, _)| *count > known_count).map_or(Ok(()), |(_, errno)| Err(errno))
    }
}

//! The page guard of a mount whose session is renewed late.

use std::time::Duration;

use epochfs_kernel_cache::{Event, FENCE_SIZE_BYTES};

use super::{Kernel, PAGE_BYTES, Page};

impl Kernel {
    /// Raises the size if the guard would, and reports a renewal after `duration`.
    pub async fn fence_size(&self, duration: Duration) {
        self.driver.send_event(Event::FenceStarted);
        self.pause_thread().await;
        // The guard's settling time lets a call that has its reply end. The model instead omits the notification.
        let inode_guard = self.inode_lock.try_lock().ok();
        let first_index = self.driver.find_tail_offset().map_or(u64::MAX, |offset| offset / PAGE_BYTES);
        let is_raised = self.update_state(|state| {
            let is_busy =
                |(index, page): (&u64, &Page)| page.is_locked || page.is_dirty || state.written_indexes.contains(index);
            let is_stalled = state.pages.range(first_index..).any(is_busy) || state.answered_read_count > 0;
            if inode_guard.is_none() || is_stalled {
                return false;
            }
            state.pages.split_off(&first_index);
            state.raise_size(FENCE_SIZE_BYTES);
            true
        });
        let inode_guard = inode_guard.filter(|_| is_raised && self.world.draw_bool(0.5));
        inode_guard.as_ref().inspect(|_| self.driver.send_event(Event::InodeLocked));
        tokio::time::sleep(duration).await;
        self.driver.send_event(Event::FenceEnded);
        if inode_guard.is_some() {
            self.driver.wait_for_fence_removal().await;
        }
    }
}

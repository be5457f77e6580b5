//! Makes replicated writes take turns with the puts that wait on the same server.
//!
//! The two have separate windows, because a replicated write also waits for other servers. Without turns, its larger
//! window would fill the disks' queues, and shrink the window of puts to its minimum.

use tokio::sync::Mutex;

use crate::write::fair_queue::Origin;
use crate::write::window::Window;

/// A primary accounts for all copies of its writes, and for none of those that it receives.
const COPY_COUNT: u64 = 3;

/// The replicated writes of all sessions, as one participant in the queue of puts.
pub struct ReplicatedShare {
    put_window: Window,
    /// The queue's virtual time at which the next write may start. A write thus delays only those after it.
    next_start_time: Mutex<u64>,
}

impl ReplicatedShare {
    pub fn new(put_window: Window) -> Self {
        Self { put_window, next_start_time: Mutex::new(0) }
    }

    /// Waits until a write of `bytes` is within the shares of `session_count` sessions, or no put is waiting.
    pub async fn wait_for_turn(&self, bytes: u64, session_count: usize) {
        let mut next_start_time = self.next_start_time.lock().await;
        let excess_bytes = next_start_time.saturating_sub(self.put_window.get_virtual_time());
        if excess_bytes > 0 && self.put_window.count_waiting_sessions() > 0 {
            drop(self.put_window.acquire_permit(excess_bytes, Origin::default).await);
        }
        *next_start_time = self.put_window.get_virtual_time() + COPY_COUNT * bytes / session_count.max(1) as u64;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use epochfs_types::SessionId;
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn replicated_sessions_get_the_disk_bytes_of_coded_ones_and_wait_only_for_puts() {
        for session_count in [1, 2] {
            let window = Window::new(1, Duration::ZERO);
            let (share, start_time) = (ReplicatedShare::new(window.clone()), tokio::time::Instant::now());
            assert!((0..100).all(|_| share.wait_for_turn(2000, session_count).now_or_never().is_some()));
            // Each of 4 sessions puts 1,000 bytes in 4 s.
            for index in 0..400 {
                let (window, session_id) = (window.clone(), Some(SessionId(index % 4)));
                epochfs_runtime::spawn(async move {
                    let _permit = window.acquire_permit(1000, || Origin { session_id, ..Origin::default() }).await;
                    tokio::time::sleep(Duration::from_secs(1)).await;
                });
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
            for _ in 0..10 * session_count {
                share.wait_for_turn(2000, session_count).await;
            }
            let seconds = start_time.elapsed().as_secs();
            assert!((236..=244).contains(&seconds), "60,000 disk bytes per session took {seconds} simulated seconds");
        }
    }
}

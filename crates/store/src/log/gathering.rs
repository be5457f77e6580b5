//! Lets the fragments of a busy directory accumulate, so that they share a write, a sync and their threads' wake-ups.
//!
//! A fragment that finds its directory idle does not wait. See `journal/design/gathered-fragments.md`.

use std::time::Duration;

use tokio::time::{Instant, sleep_until, timeout};

use crate::log::tail::{Log, Stream};
use crate::log::write_queue::WriteQueue;
use crate::options::Geometry;

/// A write queue with this many bytes is written at once.
const GATHERED_BYTES: u64 = 2 << 20;
/// Fragments go to the first write queue whose backlog is below this: one write that runs, and one that is gathered.
pub(crate) const GATHERING_BACKLOG_BYTES: u64 = 2 * GATHERED_BYTES;
/// Shortest time between the starts of two shorter writes of a write queue.
const MIN_WRITE_INTERVAL: Duration = Duration::from_millis(2);
/// Longest wait for a running sync, which never ends if its directory fails.
const MAX_SYNC_WAIT: Duration = Duration::from_millis(20);

/// Returns whether `write_queue` gathers its payloads. On tmpfs, a write is a copy that several threads should share.
pub(crate) fn is_gathering_write_queue(geometry: &Geometry, write_queue: &WriteQueue) -> bool {
    write_queue.stream != Stream::Records && !geometry.is_in_memory
}

/// Returns whether a writer should continue without [`wait_for_payloads`].
pub(crate) fn has_full_batch(log: &Log, write_queue_index: usize) -> bool {
    let write_queue = &log.state.lock().allocator.write_queues[write_queue_index];
    !is_gathering_write_queue(&log.geometry, write_queue) || write_queue.queued_bytes >= GATHERED_BYTES
}

/// Waits until a write queue whose last write started at `write_time` should be written.
pub(crate) async fn wait_for_payloads(log: &Log, write_queue_index: usize, write_time: Option<Instant>) {
    while log.state.lock().allocator.write_queues[write_queue_index].queue.is_empty() {
        log.get_write_queue_signal(write_queue_index).notified().await;
    }
    let wait_for_full_batch = async {
        while !has_full_batch(log, write_queue_index) {
            log.get_write_queue_signal(write_queue_index).notified().await;
        }
    };
    let wait_for_idle_directory = async {
        let (directory_index, sync_position) = {
            let allocator = &log.state.lock().allocator;
            let stream = allocator.write_queues[write_queue_index].stream;
            (allocator.get_directory_index(write_queue_index), allocator.sync_positions[stream.to_index()])
        };
        if let Some(end_time) = write_time.map(|time| time + MIN_WRITE_INTERVAL).filter(|time| *time > Instant::now()) {
            sleep_until(end_time).await;
        }
        let mut synced_position = log.get_signals(directory_index).synced_fragment_position.subscribe();
        drop(timeout(MAX_SYNC_WAIT, synced_position.wait_for(|position| *position >= sync_position)).await);
    };
    tokio::select! {
        biased;
        () = wait_for_full_batch => {}
        () = wait_for_idle_directory => {}
    }
}

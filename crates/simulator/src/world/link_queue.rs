//! One direction of a machine's link, with a rate and a finite queue, and the reaction of a sender to its losses.

use std::time::Duration;

use tokio::time::Instant;

/// The longest packet on a limited link.
pub(super) const MAX_PACKET_BYTES: usize = 8 << 10;
/// What a connection may have in transit on a limited link.
pub(super) const CONGESTION_WINDOW_BYTES: usize = 4 * MAX_PACKET_BYTES;
const HEADER_BYTES: usize = 66;
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_BACKOFF_EXPONENT: u32 = 9;

#[derive(Clone, Copy)]
pub(super) struct LinkQueue {
    bytes_per_second: u64,
    capacity_bytes: usize,
    /// The time at which the last queued packet has left.
    end_time: Instant,
}

impl LinkQueue {
    pub fn new(bytes_per_second: u64, capacity_bytes: usize) -> Self {
        Self { bytes_per_second, capacity_bytes, end_time: Instant::now() }
    }

    fn compute_transfer_time(&self, byte_count: usize) -> Duration {
        Duration::from_nanos(byte_count as u64 * 1_000_000_000 / self.bytes_per_second)
    }

    /// Returns the time at which a packet of `length` bytes has passed the link, or `None` if the queue drops it.
    pub fn add_packet(&mut self, length: usize) -> Option<Instant> {
        let now = Instant::now();
        let end_time = self.end_time.max(now) + self.compute_transfer_time(length + HEADER_BYTES);
        (end_time <= now + self.compute_transfer_time(self.capacity_bytes)).then(|| {
            self.end_time = end_time;
            end_time
        })
    }
}

/// Returns the time until a packet is sent again after `loss_count` earlier losses in a row.
pub(super) fn compute_retransmission_timeout(loss_count: u32) -> Duration {
    MIN_RETRANSMISSION_TIMEOUT * (1 << loss_count.min(MAX_BACKOFF_EXPONENT))
}

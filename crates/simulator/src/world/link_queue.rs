//! One direction of a machine's link, with a rate and a finite queue, and the reaction of a sender to its losses.

use std::time::Duration;

use tokio::time::Instant;

/// The longest packet on a limited link.
pub(super) const MAX_PACKET_BYTES: usize = 8 << 10;
/// The most that a connection has in transit on a limited link.
const MAX_WINDOW_BYTES: usize = 4 * MAX_PACKET_BYTES;
const HEADER_BYTES: usize = 66;
pub(super) const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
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

    /// Returns the time that a packet now waits.
    pub fn get_delay(&self) -> Duration {
        self.end_time.saturating_duration_since(Instant::now())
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

/// The congestion control of one sender.
pub(super) struct CongestionState {
    pub window_bytes: usize,
    /// The number of retransmission timeouts in a row.
    timeout_count: u32,
    /// The time of the next attempt to send a lost packet.
    pub retry_time: Option<Instant>,
    /// The time at which the acknowledgement of the last packet has passed the queue of the sender's input.
    pub acknowledgement_time: Option<Instant>,
}

impl Default for CongestionState {
    fn default() -> Self {
        Self { window_bytes: MAX_WINDOW_BYTES, timeout_count: 0, retry_time: None, acknowledgement_time: None }
    }
}

impl CongestionState {
    pub fn record_delivery(&mut self, length: usize) {
        self.window_bytes = MAX_WINDOW_BYTES.min(self.window_bytes + length * MAX_PACKET_BYTES / self.window_bytes);
        (self.timeout_count, self.retry_time) = (0, None);
    }

    /// Returns the time of the retransmission: `arrival_time` of the last packet in transit, or else after a timeout.
    pub fn record_loss(&mut self, arrival_time: Option<Instant>) -> Instant {
        self.window_bytes = MAX_PACKET_BYTES.max(self.window_bytes / 2);
        *self.retry_time.insert(arrival_time.unwrap_or_else(|| {
            self.timeout_count += 1;
            Instant::now() + MIN_RETRANSMISSION_TIMEOUT * (1 << MAX_BACKOFF_EXPONENT.min(self.timeout_count - 1))
        }))
    }
}

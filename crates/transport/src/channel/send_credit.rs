//! The payload bytes that the server permits a connection to send, and the requests for more.

use std::collections::VecDeque;

use tokio::time::Instant;

use crate::frame::{Frame, FrameKind, GrantRequestBody};
use crate::link_scheduler::{Demand, GRANT_LIFETIME, MIN_SCHEDULED_BYTES};

/// A demand describes at most this many frames.
const MAX_DEMAND_FRAME_COUNT: usize = 256;

/// What the writer does next.
pub(super) enum Step {
    SendFirstFrame,
    SendControlFrame(Frame),
    Wait,
}

/// Both counts are totals over the connection's payloads of at least [`MIN_SCHEDULED_BYTES`].
#[derive(Default)]
pub(super) struct SendCredit {
    sent_bytes: u64,
    limit_bytes: u64,
    expiry_time: Option<Instant>,
    /// Whether the server has a demand that it has not answered.
    is_waiting: bool,
}

fn get_scheduled_bytes(frame: &Frame) -> u64 {
    Some(frame.header.get_payload_length()).filter(|length| *length >= MIN_SCHEDULED_BYTES).unwrap_or(0) as u64
}

impl SendCredit {
    pub fn record_grant(&mut self, limit_bytes: u64, now: Instant) {
        (self.limit_bytes, self.expiry_time, self.is_waiting) = (limit_bytes, Some(now + GRANT_LIFETIME), false);
    }

    /// Chooses the step for the unsent `frames`. They leave in their order.
    pub fn choose_step(&mut self, frames: &VecDeque<Frame>, get_time: impl FnOnce() -> Instant) -> Step {
        let first_bytes = frames.front().map_or(0, get_scheduled_bytes);
        match (first_bytes, self.is_waiting) {
            (0, false) => return Step::SendFirstFrame,
            (1.., true) => return Step::Wait,
            (1.., false)
                if self.sent_bytes + first_bytes <= self.limit_bytes && self.expiry_time > Some(get_time()) =>
            {
                self.sent_bytes += first_bytes;
                return Step::SendFirstFrame;
            }
            // Without a payload, the empty demand takes back that of a withdrawn request.
            _ => (self.limit_bytes, self.is_waiting) = (self.sent_bytes, first_bytes > 0),
        }
        let total_bytes = frames.iter().take(MAX_DEMAND_FRAME_COUNT).map(get_scheduled_bytes).sum();
        let first_header = frames.front().map(|frame| frame.header);
        let is_high_priority = first_header.is_some_and(|header| header.kind == FrameKind::HighPriorityRequest);
        let body = GrantRequestBody { demand: Demand { first_bytes, total_bytes }, is_high_priority };
        let mut frame = Frame::create_grant_request(&body);
        frame.header.method_id = first_header.map(|header| header.method_id).unwrap_or_default();
        Step::SendControlFrame(frame)
    }
}

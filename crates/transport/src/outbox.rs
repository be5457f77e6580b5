//! The queue of a connection's unsent frames.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::TransportError;
use crate::frame::Frame;
use crate::wire::FrameWriter;

/// An empty queue keeps at most this capacity.
const IDLE_FRAME_CAPACITY: usize = 16;

#[derive(Default)]
struct Queue {
    frames: VecDeque<Frame>,
    memory_bytes: usize,
    /// The number of frames that the writer has taken.
    sent_count: u64,
    is_closed: bool,
}

#[derive(Default)]
pub(crate) struct Outbox {
    queue: Mutex<Queue>,
    frame_added: Notify,
    frame_removed: Notify,
}

impl Outbox {
    /// Queues `frame`, unless the outbox is closed. Returns the memory of all queued frames.
    pub fn push(&self, frame: Frame) -> usize {
        let mut queue = self.queue.lock();
        if queue.is_closed {
            return 0;
        }
        queue.memory_bytes += frame.get_memory_bytes();
        queue.frames.push_back(frame);
        let (memory_bytes, was_empty) = (queue.memory_bytes, queue.frames.len() == 1);
        drop(queue);
        if was_empty {
            self.frame_added.notify_one();
        }
        memory_bytes
    }

    /// Removes the request `call_id` if it is still queued. The queue must be ordered by call ID.
    pub fn remove_request(&self, call_id: u64) -> Option<Frame> {
        let mut queue = self.queue.lock();
        let index = queue.frames.binary_search_by_key(&call_id, |frame| frame.header.call_id.get()).ok()?;
        queue.frames.remove(index).inspect(|frame| queue.memory_bytes -= frame.get_memory_bytes())
    }

    /// Drops the queued frames and all later ones, and ends `send_frames`.
    pub fn close(&self) {
        let unsent = std::mem::replace(&mut *self.queue.lock(), Queue { is_closed: true, ..Queue::default() });
        drop(unsent);
        self.frame_added.notify_one();
    }

    pub fn is_closed(&self) -> bool {
        self.queue.lock().is_closed
    }

    pub fn is_empty(&self) -> bool {
        self.queue.lock().frames.is_empty()
    }

    /// Returns the number of frames that are sent, or are being sent.
    pub fn count_sent_frames(&self) -> u64 {
        self.queue.lock().sent_count
    }

    /// Waits until the queued frames hold at most `limit_bytes`. Only one task may wait.
    pub async fn wait_for_space(&self, limit_bytes: usize) {
        while self.queue.lock().memory_bytes > limit_bytes {
            self.frame_removed.notified().await;
        }
    }

    fn pop(&self) -> Option<Frame> {
        let mut queue = self.queue.lock();
        let Some(frame) = queue.frames.pop_front() else {
            queue.frames.shrink_to(IDLE_FRAME_CAPACITY);
            return None;
        };
        queue.memory_bytes -= frame.get_memory_bytes();
        queue.sent_count += 1;
        drop(queue);
        self.frame_removed.notify_one();
        Some(frame)
    }

    /// Writes the queued frames until the connection fails or the outbox is closed.
    pub async fn send_frames(&self, writer: &mut FrameWriter) -> Result<std::convert::Infallible, TransportError> {
        while !self.is_closed() {
            while let Some(frame) = self.pop() {
                writer.write_frame(frame).await?;
            }
            writer.flush().await?;
            self.frame_added.notified().await;
        }
        Err(TransportError::Disconnected)
    }
}

//! The queue of a connection's unsent frames.

use std::collections::VecDeque;
use std::sync::Arc;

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
    /// A server's large replies, which the others overtake while they wait for the link.
    scheduled_frames: VecDeque<Frame>,
    /// A caller's abandoned calls, of which the server has not been told.
    cancelled_ids: Vec<u64>,
    memory_bytes: usize,
    /// The number of `frames` that the writer has taken.
    sent_count: u64,
    is_closed: bool,
}

#[derive(Default)]
pub(crate) struct Outbox {
    queue: Mutex<Queue>,
    /// Wakes the writer.
    signal: Arc<Notify>,
    frame_removed: Notify,
}

impl Outbox {
    /// Queues `frame`, unless the outbox is closed. Returns the memory of all queued frames.
    pub fn push(&self, frame: Frame) -> usize {
        self.push_to_list(frame, |queue| &mut queue.frames)
    }

    /// Like [`Self::push`], for a frame that only [`Self::pop_scheduled`] returns.
    pub fn push_scheduled(&self, frame: Frame) -> usize {
        self.push_to_list(frame, |queue| &mut queue.scheduled_frames)
    }

    fn push_to_list(&self, frame: Frame, select_list: fn(&mut Queue) -> &mut VecDeque<Frame>) -> usize {
        let mut queue = self.queue.lock();
        if queue.is_closed {
            return 0;
        }
        queue.memory_bytes += frame.get_memory_bytes();
        let (memory_bytes, list) = (queue.memory_bytes, select_list(&mut queue));
        let was_empty = list.is_empty();
        list.push_back(frame);
        drop(queue);
        if was_empty {
            self.signal.notify_one();
        }
        memory_bytes
    }

    pub fn push_cancellation(&self, call_id: u64) {
        self.queue.lock().cancelled_ids.push(call_id);
        self.signal.notify_one();
    }

    pub fn pop_cancellation(&self) -> Option<u64> {
        self.queue.lock().cancelled_ids.pop()
    }

    /// Returns the signal that makes `send_frames` look for a frame again.
    pub fn get_signal(&self) -> &Arc<Notify> {
        &self.signal
    }

    /// Removes the request `call_id` if it is still queued. The queue must be ordered by call ID.
    pub fn remove_request(&self, call_id: u64) -> Option<Frame> {
        let mut queue = self.queue.lock();
        let index = queue.frames.binary_search_by_key(&call_id, |frame| frame.header.call_id.get()).ok()?;
        // The writer may be waiting for this request's grant.
        self.signal.notify_one();
        queue.frames.remove(index).inspect(|frame| queue.memory_bytes -= frame.get_memory_bytes())
    }

    /// Removes the large reply to `call_id` if it is still queued.
    pub fn remove_scheduled(&self, call_id: u64) -> Option<Frame> {
        let mut queue = self.queue.lock();
        let index = queue.scheduled_frames.iter().position(|frame| frame.header.call_id.get() == call_id)?;
        queue.scheduled_frames.remove(index).inspect(|frame| queue.memory_bytes -= frame.get_memory_bytes())
    }

    /// Drops the queued frames and all later ones, and ends `send_frames`.
    pub fn close(&self) {
        let unsent = std::mem::replace(&mut *self.queue.lock(), Queue { is_closed: true, ..Queue::default() });
        drop(unsent);
        self.signal.notify_one();
    }

    pub fn is_closed(&self) -> bool {
        self.queue.lock().is_closed
    }

    /// Ignores the scheduled frames.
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

    /// Returns the payload length of the first scheduled frame.
    pub fn get_scheduled_length(&self) -> Option<u64> {
        Some(self.queue.lock().scheduled_frames.front()?.header.get_payload_length() as u64)
    }

    /// Takes the first frame, if `may_send` returns true for the queued frames.
    pub fn pop_if(&self, may_send: impl FnOnce(&VecDeque<Frame>) -> bool) -> Option<Frame> {
        let mut queue = self.queue.lock();
        let frame = may_send(&queue.frames).then(|| pop_frame(&mut queue.frames))??;
        queue.memory_bytes -= frame.get_memory_bytes();
        queue.sent_count += 1;
        drop(queue);
        self.frame_removed.notify_one();
        Some(frame)
    }

    pub fn pop_scheduled(&self) -> Option<Frame> {
        let mut queue = self.queue.lock();
        let frame = pop_frame(&mut queue.scheduled_frames)?;
        queue.memory_bytes -= frame.get_memory_bytes();
        drop(queue);
        self.frame_removed.notify_one();
        Some(frame)
    }

    /// Writes the frames that `take_frame` returns, until the connection fails or the outbox is closed.
    pub async fn send_frames(
        &self,
        writer: &mut FrameWriter,
        take_frame: impl Fn() -> Option<Frame>,
    ) -> Result<std::convert::Infallible, TransportError> {
        while !self.is_closed() {
            while let Some(frame) = take_frame() {
                writer.write_frame(frame).await?;
            }
            writer.flush().await?;
            self.signal.notified().await;
        }
        Err(TransportError::Disconnected)
    }
}

fn pop_frame(frames: &mut VecDeque<Frame>) -> Option<Frame> {
    let frame = frames.pop_front();
    if frames.is_empty() {
        frames.shrink_to(IDLE_FRAME_CAPACITY);
    }
    frame
}

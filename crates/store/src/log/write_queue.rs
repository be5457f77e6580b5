//! Write queues: the offsets of payloads within their segments. They perform no I/O.
//!
//! A torn write can destroy every sector that it touches. Invariant: no payload is written to a sector that has a
//! payload which a sync covers. Payloads thus share a sector only if they also share their first sync.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::format::segment::{IoMode, Segment};
use crate::log::tail::Stream;

/// A queue of payloads that one writer appends to one segment after another.
pub(crate) struct WriteQueue {
    pub mode: IoMode,
    pub stream: Stream,
    sector_bytes: u64,
    open_segment: Option<Arc<Segment>>,
    /// The end of the last payload in `open_segment`.
    end_offset: u64,
    /// The position of the first payload that has bytes in the sector of the last one's last byte.
    sector_position: u64,
    /// For each unwritten payload, the lowest position in `stream` whose sync must wait for it, and its segment.
    pub queue: VecDeque<(u64, Arc<Segment>)>,
    pub queued_bytes: u64,
}

impl WriteQueue {
    pub fn new(mode: IoMode, stream: Stream, sector_bytes: u64) -> Self {
        let queue = VecDeque::new();
        Self {
            mode,
            stream,
            sector_bytes,
            open_segment: None,
            end_offset: 0,
            sector_position: 0,
            queue,
            queued_bytes: 0,
        }
    }

    /// Returns whether the last sector has room, and no payload up to `sync_position`.
    pub fn can_share_sector(&self, sync_position: u64) -> bool {
        self.open_segment.is_some()
            && !self.end_offset.is_multiple_of(self.sector_bytes)
            && self.sector_position > sync_position
    }

    /// Returns the offset that the next payload would have, if a segment is open.
    pub fn get_next_offset(&self, sync_position: u64) -> Option<u64> {
        let alignment_bytes = if self.can_share_sector(sync_position) { 1 } else { self.sector_bytes };
        self.open_segment.as_ref().map(|_| self.end_offset.next_multiple_of(alignment_bytes))
    }

    pub fn start_segment(&mut self, segment: Arc<Segment>) {
        (self.open_segment, self.end_offset) = (Some(segment), 0);
    }

    pub fn close_segment_if(&mut self, should_close: impl FnOnce(&Segment) -> bool) {
        self.open_segment.take_if(|segment| should_close(segment));
    }

    /// Queues a payload of `length` bytes at `position`, and returns its segment and offset. A segment must be open.
    ///
    /// Padding precedes it only if all earlier payloads of that segment are written, so the queue has no holes.
    pub fn queue_payload(&mut self, position: u64, length: u64, sync_position: u64) -> (Arc<Segment>, u64) {
        let open = self.open_segment.clone().zip(self.get_next_offset(sync_position));
        let (segment, offset) = open.expect("the caller has opened a segment");
        let first_position = if self.can_share_sector(sync_position) { self.sector_position } else { position };
        self.end_offset = offset + length;
        let stays_in_sector = offset / self.sector_bytes == (self.end_offset - 1) / self.sector_bytes;
        self.sector_position = if stays_in_sector { first_position } else { position };
        self.queue.push_back((first_position, segment.clone()));
        self.queued_bytes += length;
        (segment, offset)
    }
}

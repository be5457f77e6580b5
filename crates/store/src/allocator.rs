//! Space accounting, and the assignment of payloads to directories, lanes and segments. It performs no I/O.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use bytes::Bytes;

use crate::log::Stream;
use crate::options::Geometry;
use crate::segment::{IoMode, Segment, SegmentFiles, SegmentId};

/// Space charged for each payload's index record, of which a journal and two snapshots each hold two copies.
const INDEX_BYTES_PER_PAYLOAD: u64 = 256;
/// Compaction skips a segment whose garbage is at most its size divided by this.
pub(crate) const MIN_GARBAGE_DIVISOR: u64 = 32;
/// A payload goes to the first lane whose backlog is below this, so that light load keeps few files dirty.
const LANE_BACKLOG_BYTES: u64 = 1 << 20;

/// A payload leaves its scheduled directory only for one whose queue is this much shorter.
const MIN_DIVERSION_BYTES: u64 = 256 << 10;
/// The first directory's queue counts this many times, because every journal write waits behind it.
const JOURNAL_BACKLOG_FACTOR: u64 = 2;

/// The class of payloads that a lane takes, and how it writes them. Compacted payloads share the lanes of copied ones.
const LANE_KINDS: [(PayloadClass, IoMode); 6] = [
    (PayloadClass::New, IoMode::Buffered),
    (PayloadClass::New, IoMode::Direct),
    (PayloadClass::Copied, IoMode::Buffered),
    (PayloadClass::Copied, IoMode::Direct),
    (PayloadClass::Fragment, IoMode::Buffered),
    (PayloadClass::Fragment, IoMode::Direct),
];

/// Space of a store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The size of the file systems, or the configured capacity if that is lower.
    pub capacity_bytes: u64,
    /// Bytes of the extents that are not reclaimed, including `reserved_bytes`.
    pub stored_bytes: u64,
    /// Bytes of the coded extents. They are free on the disk, but only their conversions may use them.
    pub reserved_bytes: u64,
    /// The part of `reserved_bytes` that is not free, as when a conversion's copy exists but is not yet durable.
    pub overcommitted_bytes: u64,
    /// Bytes of the fragments.
    pub fragment_bytes: u64,
    /// Number of fragments of which a read has failed.
    pub corrupt_fragment_count: u64,
    /// Payload bytes that fit now, without the reserve.
    pub available_bytes: u64,
    /// Payload bytes that fit once compaction has finished, without the reserve.
    pub attainable_bytes: u64,
    /// The part of the reserve that commits may use once `available_bytes` is 0.
    pub overrun_bytes: u64,
}

/// Payloads of different classes never share a segment, because they are rarely deleted together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PayloadClass {
    /// Written by a client just now.
    New,
    /// Copied from another server.
    Copied,
    /// Moved by compaction.
    Compacted,
    /// Put by a client just now.
    Fragment,
}

/// How much of the space that is not live is garbage, which only compaction makes available.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Pressure {
    /// At most a fifth.
    Plentiful,
    /// At most two thirds.
    Tight,
    Critical,
}

/// A queue of payloads that one writer appends to one segment after another.
pub(crate) struct Lane {
    pub mode: IoMode,
    pub stream: Stream,
    open_segment: Option<Arc<Segment>>,
    /// For each unwritten payload, its position in `stream` and its segment.
    pub queue: VecDeque<(u64, Arc<Segment>)>,
    pub queued_bytes: u64,
}

#[derive(Default)]
struct Directory {
    /// Bytes that the file system can still take, after the queued payloads and without the pool.
    file_system_bytes: i64,
    /// Free segments, with their file lengths.
    pool: Vec<(SegmentId, u64)>,
    pool_bytes: u64,
    /// Sum of `queued_bytes` of its lanes.
    queued_bytes: u64,
    /// Advances with each payload, inversely to the free space. The lowest directory takes the next payload.
    virtual_time: f64,
}

impl Directory {
    fn get_free_bytes(&self) -> u64 {
        self.pool_bytes.saturating_add_signed(self.file_system_bytes)
    }
}

/// A segment that is in use, or retired and not yet free.
pub(crate) struct SegmentState {
    pub segment: Weak<Segment>,
    /// Bytes that were assigned to payloads.
    pub used_bytes: u64,
    /// Length of the file when the segment was opened. If it is not 0, the file's name is durable.
    pub reused_bytes: u64,
}

/// The location that [`Allocator::allocate_payload`] chose.
pub(crate) struct Allocation {
    pub lane_index: usize,
    pub segment: Arc<Segment>,
    pub segment_offset: u32,
}

pub(crate) struct Allocator {
    geometry: Geometry,
    files: Arc<SegmentFiles>,
    directories: Vec<Directory>,
    /// For each directory, `writer_count` lanes of each of the [`LANE_KINDS`].
    pub lanes: Vec<Lane>,
    pub segments: BTreeMap<SegmentId, SegmentState>,
    /// Sum of `used_bytes` in `segments`.
    used_bytes: u64,
    next_segment_number: u64,
    /// Number of payloads that were allocated since the start.
    pub allocation_count: u64,
    /// Number of writes that wait because their file system is full.
    pub stalled_write_count: usize,
    /// Whether a write has waited for compaction since that last selected segments.
    pub is_space_requested: bool,
    /// The payload bytes of the last commit that did not fit, until they do. Compaction does not count.
    refused_bytes: u64,
}

impl Allocator {
    /// `segments` are the existing segments, with their file lengths.
    pub fn new(geometry: Geometry, files: &Arc<SegmentFiles>, segments: &[(Arc<Segment>, u64)]) -> Self {
        let create_state = |(segment, length): &(Arc<Segment>, u64)| {
            (segment.id, SegmentState { segment: Arc::downgrade(segment), used_bytes: *length, reused_bytes: 0 })
        };
        let lane_kinds =
            (0..files.disks.len()).flat_map(|directory_index| LANE_KINDS.map(|kind| (directory_index, kind)));
        let create_lane = |(directory_index, (class, mode))| {
            let stream =
                if class == PayloadClass::Fragment { Stream::Fragments { directory_index } } else { Stream::Records };
            Lane { mode, stream, open_segment: None, queue: VecDeque::new(), queued_bytes: 0 }
        };
        Self {
            geometry,
            files: files.clone(),
            directories: files.disks.iter().map(|_| Directory::default()).collect(),
            lanes: lane_kinds
                .flat_map(|kind| std::iter::repeat_n(kind, geometry.writer_count))
                .map(create_lane)
                .collect(),
            segments: segments.iter().map(create_state).collect(),
            used_bytes: segments.iter().map(|(_, length)| length).sum(),
            next_segment_number: segments.iter().map(|(segment, _)| segment.id.number + 1).max().unwrap_or(0),
            allocation_count: 0,
            stalled_write_count: 0,
            is_space_requested: false,
            refused_bytes: 0,
        }
    }

    pub fn get_usage(&self) -> Usage {
        let free_bytes = self.get_free_bytes();
        let reclaimable_bytes = self.get_garbage_bytes().saturating_sub(self.used_bytes / MIN_GARBAGE_DIVISOR);
        let [reserved_bytes, fragment_bytes, corrupt_fragment_count] =
            [&self.files.reserved_bytes, &self.files.fragment_bytes, &self.files.corrupt_fragment_count]
                .map(|counter| counter.load(Ordering::Relaxed));
        let unavailable_bytes = self.geometry.reserve_bytes + reserved_bytes;
        Usage {
            capacity_bytes: self.geometry.capacity_bytes.min(self.geometry.total_bytes),
            stored_bytes: self.files.get_live_bytes().saturating_sub(fragment_bytes) + reserved_bytes,
            reserved_bytes,
            overcommitted_bytes: unavailable_bytes.saturating_sub(free_bytes + reclaimable_bytes).min(reserved_bytes),
            fragment_bytes,
            corrupt_fragment_count,
            available_bytes: free_bytes.saturating_sub(unavailable_bytes),
            attainable_bytes: (free_bytes + reclaimable_bytes).saturating_sub(unavailable_bytes),
            overrun_bytes: self.geometry.reserve_bytes - self.geometry.compaction_reserve_bytes,
        }
    }

    /// Returns the bytes that payloads can still take, including the reserve.
    fn get_free_bytes(&self) -> u64 {
        self.get_free_bytes_within(self.geometry.capacity_bytes)
    }

    fn get_free_bytes_within(&self, capacity_bytes: u64) -> u64 {
        if self.stalled_write_count > 0 {
            return 0;
        }
        let index_bytes = 2 * self.geometry.journal_bytes + self.files.get_payload_count() * INDEX_BYTES_PER_PAYLOAD;
        let file_system_bytes: u64 = self.directories.iter().map(Directory::get_free_bytes).sum();
        capacity_bytes.saturating_sub(self.used_bytes).min(file_system_bytes).saturating_sub(index_bytes)
    }

    /// Like [`Self::has_space`], but remembers a refusal for [`Self::is_reserve_exhausted`].
    pub fn admit_commit(&mut self, payload_bytes: u64, class: PayloadClass) -> bool {
        let has_space = self.has_space(payload_bytes, class);
        if !has_space && class != PayloadClass::Compacted {
            self.refused_bytes = payload_bytes;
        }
        has_space
    }

    /// Returns whether the last refused commit has not fitted at any call since.
    pub fn is_reserve_exhausted(&mut self) -> bool {
        if self.has_space(self.refused_bytes, PayloadClass::New) {
            self.refused_bytes = 0;
        }
        self.refused_bytes > 0
    }

    pub fn has_space(&self, payload_bytes: u64, class: PayloadClass) -> bool {
        let free_bytes = match class {
            // A restart counts the unused ends of reused files as garbage, which can exceed the reserve. Only the file
            // systems limit compaction, because nothing else can then free that space.
            PayloadClass::Compacted => self.get_free_bytes_within(u64::MAX),
            _ => self.get_free_bytes().saturating_sub(self.geometry.compaction_reserve_bytes),
        };
        payload_bytes <= free_bytes
    }

    pub fn get_pressure(&self, garbage_bytes: u64) -> Pressure {
        match self.get_usage().available_bytes {
            bytes if bytes < garbage_bytes / 2 || self.is_space_requested => Pressure::Critical,
            bytes if bytes < garbage_bytes * 4 => Pressure::Tight,
            _ => Pressure::Plentiful,
        }
    }

    /// Returns the used bytes that no payload occupies.
    pub fn get_garbage_bytes(&self) -> u64 {
        self.used_bytes.saturating_sub(self.files.get_live_bytes())
    }

    /// Records the free space that each directory's file system has reported.
    pub fn set_file_system_bytes(&mut self, available_bytes: &[u64]) {
        for (directory, &bytes) in self.directories.iter_mut().zip(available_bytes) {
            directory.file_system_bytes = bytes.min(1 << 56) as i64 - directory.queued_bytes as i64;
        }
    }

    /// Queues `payload`, which has `position` in its stream, for writing.
    pub fn allocate_payload(&mut self, position: u64, payload: Bytes, class: PayloadClass) -> Allocation {
        let mode = match class {
            PayloadClass::Fragment => self.geometry.get_fragment_io_mode(),
            _ => self.geometry.select_io_mode(payload.len() as u64),
        };
        let class = if class == PayloadClass::Compacted { PayloadClass::Copied } else { class };
        let length = mode.get_padded_length(payload.len()) as u64;
        let directory_index = self.select_directory(length);
        let lane_index = self.select_lane(directory_index, (class, mode));
        // A segment with several payloads never exceeds its size, or its compaction might not fit in the reserve.
        let open_segment = self.lanes[lane_index].open_segment.take();
        let segment = (open_segment
            .filter(|open| self.segments[&open.id].used_bytes + length <= self.geometry.segment_bytes))
        .unwrap_or_else(|| self.open_segment(directory_index));
        let state = self.segments.get_mut(&segment.id).expect("an open segment has a state");
        let segment_offset = state.used_bytes as u32;
        self.allocation_count += 1;
        state.used_bytes += length;
        self.used_bytes += length;
        self.directories[directory_index].queued_bytes += length;
        self.directories[directory_index].file_system_bytes -= length as i64;
        segment.unwritten_payloads.lock().push_back((segment_offset, payload));
        let lane = &mut self.lanes[lane_index];
        lane.queue.push_back((position, segment.clone()));
        lane.queued_bytes += length;
        lane.open_segment = (state.used_bytes < self.geometry.segment_bytes).then(|| segment.clone());
        Allocation { lane_index, segment, segment_offset }
    }

    /// Removes the first `payload_count` payloads, of `written_bytes` in all, from a lane's queue.
    pub fn finish_write(&mut self, lane_index: usize, payload_count: usize, written_bytes: u64) {
        let lane = &mut self.lanes[lane_index];
        lane.queue.drain(..payload_count);
        lane.queued_bytes -= written_bytes;
        self.directories[lane_index / (LANE_KINDS.len() * self.geometry.writer_count)].queued_bytes -= written_bytes;
    }

    /// Returns the scheduled directory, or one with a shorter queue and similar space. A slow disk thus gets fewer bytes.
    fn select_directory(&mut self, length: u64) -> usize {
        let scheduled_index = self.schedule_directory(length);
        let min_free_bytes =
            (self.directories[scheduled_index].get_free_bytes() / 2).max(self.geometry.reserve_bytes + length);
        let get_backlog = |index: &usize| {
            self.directories[*index].queued_bytes * if *index == 0 { JOURNAL_BACKLOG_FACTOR } else { 1 }
        };
        let alternatives = (0..self.directories.len())
            .rev()
            .filter(|index| self.directories[*index].get_free_bytes() >= min_free_bytes);
        let is_shorter = |index: &usize| get_backlog(index) + MIN_DIVERSION_BYTES <= get_backlog(&scheduled_index);
        alternatives.min_by_key(get_backlog).filter(is_shorter).unwrap_or(scheduled_index)
    }

    /// Spreads payloads in proportion to the free space, so that all directories become full together.
    fn schedule_directory(&mut self, length: u64) -> usize {
        let get_next_time =
            |directory: &Directory| directory.virtual_time + length as f64 / (directory.get_free_bytes() + 1) as f64;
        let (directory_index, next_time) = (self.directories.iter().map(get_next_time).enumerate())
            .min_by(|(_, first_time), (_, second_time)| first_time.total_cmp(second_time))
            .expect("a store has a directory");
        let start_time = std::mem::replace(&mut self.directories[directory_index].virtual_time, next_time);
        // Keeps the times small, and stops a directory that was full from taking every payload once it has space.
        for directory in &mut self.directories {
            directory.virtual_time = (directory.virtual_time - start_time).max(0.0);
        }
        directory_index
    }

    fn select_lane(&self, directory_index: usize, kind: (PayloadClass, IoMode)) -> usize {
        let lane_count = self.geometry.writer_count;
        let kind_index = LANE_KINDS.iter().position(|other| *other == kind).expect("every kind is listed");
        let first_index = (directory_index * LANE_KINDS.len() + kind_index) * lane_count;
        (first_index..first_index + lane_count)
            .min_by_key(|&index| self.lanes[index].queued_bytes / LANE_BACKLOG_BYTES)
            .expect("writer_count is at least 1")
    }

    fn open_segment(&mut self, directory_index: usize) -> Arc<Segment> {
        let directory = &mut self.directories[directory_index];
        let (segment_id, reused_bytes) = directory.pool.pop().unwrap_or_else(|| {
            self.next_segment_number += 1;
            (SegmentId { directory_index: directory_index as u16, number: self.next_segment_number - 1 }, 0)
        });
        directory.pool_bytes -= reused_bytes;
        directory.file_system_bytes += reused_bytes as i64;
        let segment = Segment::new(segment_id, &self.files);
        let state = SegmentState { segment: Arc::downgrade(&segment), used_bytes: 0, reused_bytes };
        self.segments.insert(segment_id, state);
        segment
    }

    /// Stops appending to the open segments that `should_close` accepts.
    pub fn close_segments(&mut self, should_close: impl Fn(&Segment) -> bool) {
        for lane in &mut self.lanes {
            lane.open_segment.take_if(|segment| should_close(segment));
        }
    }

    /// Moves retired segments to the pool. The records that emptied them must be synced.
    pub fn free_segments(&mut self, segment_ids: &[SegmentId]) {
        for segment_id in segment_ids {
            let state = self.segments.remove(segment_id).expect("a retired segment has a state");
            self.used_bytes -= state.used_bytes;
            let directory = &mut self.directories[usize::from(segment_id.directory_index)];
            let file_bytes = state.used_bytes.max(state.reused_bytes);
            directory.pool.push((*segment_id, file_bytes));
            directory.pool_bytes += file_bytes;
        }
    }

    /// Takes a segment out of the pool if the pool exceeds its limit, which is 0 if `is_idle`. The caller removes the file.
    pub fn take_excess_segment(&mut self, is_idle: bool) -> Option<SegmentId> {
        let is_stalled = self.stalled_write_count > 0;
        let is_idle = is_idle && self.geometry.pool_bytes.is_some();
        let limit_bytes = self.geometry.pool_bytes.unwrap_or(u64::MAX).min(self.get_usage().available_bytes)
            / self.directories.len() as u64;
        // Other programs may need the space of a file system that is nearly full.
        let get_limit = |directory: &Directory| limit_bytes.min(directory.file_system_bytes.max(0) as u64);
        let directory = (self.directories.iter_mut())
            .filter(|directory| !directory.pool.is_empty())
            .find(|directory| is_idle || is_stalled || directory.pool_bytes > get_limit(directory))?;
        let (segment_id, file_bytes) = directory.pool.pop()?;
        directory.pool_bytes -= file_bytes;
        directory.file_system_bytes += file_bytes as i64;
        Some(segment_id)
    }
}

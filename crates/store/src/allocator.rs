//! Space accounting, and the assignment of payloads to directories, write queues and segments. It performs no I/O.

mod directories;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use epochfs_types::MAX_EXTENT_BYTES;

pub(crate) use self::directories::count_write_queues_per_directory;
use crate::format::segment::{IoMode, Segment, SegmentFiles, SegmentId};
use crate::log::gathering::{GATHERING_BACKLOG_BYTES, is_gathering_write_queue};
use crate::log::write_queue::WriteQueue;
use crate::options::Geometry;

/// Space charged for each payload's index record, of which a journal and two snapshots each hold two copies.
const INDEX_BYTES_PER_PAYLOAD: u64 = 256;
/// A payload goes to the first write queue whose backlog is below this, so that light load keeps few files dirty.
const WRITE_QUEUE_BACKLOG_BYTES: u64 = 1 << 20;
/// A payload below this length goes to the directory of its predecessor if they can share a sector.
const MAX_SHARING_BYTES: u64 = 64 << 10;

/// A payload leaves its scheduled directory only for one whose queue is this much shorter.
const MIN_DIVERSION_BYTES: u64 = 256 << 10;
/// The queue of a directory with the journal counts this many times, because every journal write waits behind it.
const JOURNAL_BACKLOG_FACTOR: u64 = 2;

/// The class of payloads that a write queue takes, and how it writes them. Compacted payloads share the write queues of copied ones.
const WRITE_QUEUE_KINDS: [(PayloadClass, IoMode); 6] = [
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
    /// Bytes of the coded extents.
    pub coded_bytes: u64,
    /// The part of `coded_bytes` that is reserved. It is free on the disk, but only conversions may use it.
    pub reserved_bytes: u64,
    /// The part of `reserved_bytes` that is not free, as when a conversion's copy exists but is not yet durable.
    pub overcommitted_bytes: u64,
    /// Bytes of the fragments.
    pub fragment_bytes: u64,
    /// Number of fragments of which a read has failed.
    pub corrupt_fragment_count: u64,
    /// Payload bytes that fit now, without the reserve.
    pub available_bytes: u64,
    /// The same if `reserved_bytes` were 0.
    pub free_bytes: u64,
    /// Payload bytes that fit once compaction has finished, without the reserve.
    pub attainable_bytes: u64,
    /// The part of the reserve that commits may use once `available_bytes` is 0.
    pub overrun_bytes: u64,
    /// Payload bytes that repairs may store now. They include half of `overrun_bytes`.
    pub repair_bytes: u64,
    /// Limit on the length of one payload once compaction has finished, if no file system has room for the longest.
    pub payload_limit_bytes: Option<u64>,
}

impl Usage {
    /// Returns whether one write of `write_bytes` fits once compaction has finished.
    pub fn is_attainable(&self, write_bytes: u64) -> bool {
        write_bytes <= self.attainable_bytes && self.payload_limit_bytes.is_none_or(|limit| write_bytes <= limit)
    }
}

/// The payloads of one commit.
#[derive(Clone, Copy, Default)]
pub(crate) struct CommitSize {
    pub total_bytes: u64,
    pub max_payload_bytes: u64,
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

#[derive(Default)]
struct Directory {
    /// Bytes that the file system can still take, after the queued payloads and without the pool.
    file_system_bytes: i64,
    /// Free segments, with their file lengths.
    pool: Vec<(SegmentId, u64)>,
    pool_bytes: u64,
    /// Sum of `queued_bytes` of its write queues.
    queued_bytes: u64,
    /// Advances with each payload, inversely to the free space. The lowest directory takes the next payload.
    virtual_time: f64,
    /// Number of directories on its file system, each of which counts an equal share of the free space.
    share_count: u64,
    /// Its share of the file system's size.
    total_bytes: u64,
    /// Whether it takes payloads. Otherwise neither its space nor its used bytes count.
    is_active: bool,
    /// The first of the directories on its file system that have the journal and the snapshots, and their number.
    index_group: Option<(usize, u64)>,
}

impl Directory {
    fn holds_index(&self) -> bool {
        self.index_group.is_some()
    }

    /// Returns its share of `index_reserve_bytes`.
    fn get_index_share(&self, index_reserve_bytes: u64) -> i64 {
        self.index_group.map_or(0, |(_, mirror_count)| (index_reserve_bytes * mirror_count / self.share_count) as i64)
    }

    /// Returns the bytes that payloads can take. They are negative if the index lacks a part of its reserve.
    fn get_balance_bytes(&self, index_reserve_bytes: u64) -> i64 {
        let balance_bytes = self.pool_bytes as i64 + self.file_system_bytes - self.get_index_share(index_reserve_bytes);
        if self.is_active { balance_bytes } else { 0 }
    }

    fn get_free_bytes(&self, index_reserve_bytes: u64) -> u64 {
        self.get_balance_bytes(index_reserve_bytes).max(0) as u64
    }
}

/// The last snapshot, from which the length of the next one is estimated.
#[derive(Clone, Copy, Default)]
pub(crate) struct SnapshotSize {
    pub file_bytes: u64,
    pub payload_count: u64,
}

/// A segment that is in use, or retired and not yet free.
pub(crate) struct SegmentState {
    pub segment: Weak<Segment>,
    /// Bytes of the sectors that were assigned to payloads.
    pub used_bytes: u64,
    /// Length of the file when the segment was opened. If it is not 0, the file's name is durable.
    pub reused_bytes: u64,
}

/// The location that [`Allocator::allocate_payload`] chose.
pub(crate) struct Allocation {
    pub write_queue_index: usize,
    pub segment: Arc<Segment>,
    pub segment_offset: u32,
}

pub(crate) struct Allocator {
    geometry: Geometry,
    files: Arc<SegmentFiles>,
    directories: Vec<Directory>,
    /// The directories that have the journal and the snapshots.
    mirror_indexes: Vec<usize>,
    /// For each directory, `writer_count` write queues of each of the [`WRITE_QUEUE_KINDS`].
    pub write_queues: Vec<WriteQueue>,
    /// For each of the [`WRITE_QUEUE_KINDS`], the write queue that took the last payload.
    last_write_queue_indexes: [Option<usize>; WRITE_QUEUE_KINDS.len()],
    /// By [`Stream`], the position that the last sync covers or will cover.
    pub sync_positions: Vec<u64>,
    pub segments: BTreeMap<SegmentId, SegmentState>,
    /// Sum of `used_bytes` in `segments`.
    used_bytes: u64,
    /// The part of `used_bytes` that is on the file systems of `mirror_indexes`.
    index_disk_used_bytes: u64,
    next_segment_number: u64,
    /// Number of payloads that were allocated since the start.
    pub allocation_count: u64,
    /// Number of writes that wait because their file system is full.
    pub stalled_write_count: usize,
    /// Whether a write has waited for compaction since that last selected segments.
    pub is_space_requested: bool,
    /// The last commit that did not fit, until it does. Compaction does not count.
    refused_size: CommitSize,
    pub snapshot_size: SnapshotSize,
    /// The thousandths of each coded extent's length that are reserved.
    pub reserved_permille: u64,
    /// The segments that have more live bytes than their files, which an old directory has cut off.
    short_segments: Vec<SegmentId>,
    /// That excess. It is not on a disk, but is reserved for its repair.
    missing_bytes: u64,
}

impl Allocator {
    /// `segments` are the existing segments, with their file lengths. [`Self::update_directories`] must follow.
    pub fn new(geometry: Geometry, files: &Arc<SegmentFiles>, segments: &[(Arc<Segment>, u64)]) -> Self {
        let create_state = |(segment, length): &(Arc<Segment>, u64)| {
            (segment.id, SegmentState { segment: Arc::downgrade(segment), used_bytes: *length, reused_bytes: 0 })
        };
        let short_segments = segments.iter().filter(|(segment, length)| segment.get_live_bytes() > *length);
        Self {
            geometry,
            files: files.clone(),
            directories: Vec::new(),
            mirror_indexes: Vec::new(),
            write_queues: Vec::new(),
            last_write_queue_indexes: Default::default(),
            sync_positions: Vec::new(),
            segments: segments.iter().map(create_state).collect(),
            used_bytes: 0,
            index_disk_used_bytes: 0,
            next_segment_number: segments.iter().map(|(segment, _)| segment.id.number + 1).max().unwrap_or(0),
            allocation_count: 0,
            stalled_write_count: 0,
            is_space_requested: false,
            refused_size: CommitSize::default(),
            snapshot_size: SnapshotSize::default(),
            reserved_permille: 1000,
            short_segments: short_segments.map(|(segment, _)| segment.id).collect(),
            missing_bytes: 0,
        }
    }

    pub fn get_usage(&self) -> Usage {
        let free_bytes = self.get_free_bytes();
        let skipped_bytes = self.geometry.get_skipped_garbage_bytes(self.used_bytes, self.segments.len());
        let reclaimable_bytes = self.get_garbage_bytes().saturating_sub(skipped_bytes);
        let [coded_bytes, fragment_bytes, corrupt_fragment_count] =
            [&self.files.reserved_bytes, &self.files.fragment_bytes, &self.files.corrupt_fragment_count]
                .map(|counter| counter.load(Ordering::Relaxed));
        let reserved_bytes = (u128::from(coded_bytes) * u128::from(self.reserved_permille) / 1000) as u64;
        let unavailable_bytes = self.geometry.reserve_bytes + reserved_bytes;
        let overrun_bytes = self.geometry.reserve_bytes - self.geometry.compaction_reserve_bytes;
        // New payloads leave room for those of the directories that are not active.
        let committed_bytes = unavailable_bytes + self.get_leaving_bytes();
        let mut available_bytes = free_bytes.saturating_sub(committed_bytes);
        let mut attainable_bytes = (free_bytes + reclaimable_bytes).saturating_sub(committed_bytes);
        // The reserve includes two journals, so one may be missing while compaction moves payloads away.
        let excess_deficit_bytes = self.get_index_deficit_bytes().saturating_sub(self.geometry.journal_bytes);
        if excess_deficit_bytes > 0 {
            available_bytes = 0;
            if excess_deficit_bytes > self.index_disk_used_bytes {
                attainable_bytes = 0;
            }
        }
        let max_payload_bytes = Some(self.get_max_payload_bytes()).filter(|bytes| *bytes < MAX_EXTENT_BYTES);
        Usage {
            capacity_bytes: self.get_capacity_bytes().min(self.get_total_bytes()),
            stored_bytes: self.files.get_live_bytes().saturating_sub(fragment_bytes) + reserved_bytes,
            coded_bytes,
            reserved_bytes,
            free_bytes: match excess_deficit_bytes {
                0 => free_bytes
                    .saturating_sub(committed_bytes - reserved_bytes)
                    .min(max_payload_bytes.unwrap_or(u64::MAX)),
                _ => 0,
            },
            overcommitted_bytes: unavailable_bytes.saturating_sub(free_bytes + reclaimable_bytes).min(reserved_bytes),
            fragment_bytes,
            corrupt_fragment_count,
            available_bytes: available_bytes.min(max_payload_bytes.unwrap_or(u64::MAX)),
            attainable_bytes,
            overrun_bytes,
            repair_bytes: (free_bytes + overrun_bytes / 2).saturating_sub(unavailable_bytes),
            payload_limit_bytes: max_payload_bytes.map(|bytes| bytes + reclaimable_bytes),
        }
    }

    /// Returns the bytes that payloads can still take, including the reserve.
    fn get_free_bytes(&self) -> u64 {
        if self.stalled_write_count > 0 {
            return 0;
        }
        let index_reserve_bytes = self.get_index_reserve_bytes();
        let balance_bytes: i64 = self.directories.iter().map(|item| item.get_balance_bytes(index_reserve_bytes)).sum();
        let capacity_bytes = self.get_capacity_bytes().saturating_sub(self.used_bytes + self.get_index_bytes());
        capacity_bytes.min(balance_bytes.max(0) as u64).saturating_sub(self.missing_bytes)
    }

    /// Returns the charge for the index against the capacity.
    fn get_index_bytes(&self) -> u64 {
        2 * self.geometry.journal_bytes + self.files.get_payload_count() * INDEX_BYTES_PER_PAYLOAD
    }

    /// Returns the bytes that must stay free for each mirror, for the journal and the next snapshot.
    fn get_index_reserve_bytes(&self) -> u64 {
        // Groups, tombstones, descriptors and checksums are no payloads, and a journal can reach a quarter of a snapshot.
        let snapshot_bytes = self.snapshot_size.file_bytes * 3 / 2;
        self.get_index_bytes().max(2 * self.geometry.journal_bytes + snapshot_bytes)
    }

    /// Returns the part of [`Self::get_index_reserve_bytes`] that is not free.
    pub fn get_index_deficit_bytes(&self) -> u64 {
        self.mirror_indexes.iter().map(|index| self.get_group_deficit_bytes(*index)).sum()
    }

    /// Like [`Self::get_index_deficit_bytes`], for the file system whose first mirror has `mirror_index`.
    fn get_group_deficit_bytes(&self, mirror_index: usize) -> u64 {
        let index_reserve_bytes = self.get_index_reserve_bytes();
        let is_in_group =
            |directory: &&Directory| directory.index_group.is_some_and(|(index, _)| index == mirror_index);
        let directories = self.directories.iter().filter(is_in_group);
        (-directories.map(|directory| directory.get_balance_bytes(index_reserve_bytes)).sum::<i64>()).max(0) as u64
    }

    /// Returns the free bytes of the file system that has most. A payload cannot span two.
    fn get_max_payload_bytes(&self) -> u64 {
        let index_reserve_bytes = self.get_index_reserve_bytes();
        let get_bytes = |directory: &Directory| directory.get_free_bytes(index_reserve_bytes) * directory.share_count;
        self.directories.iter().map(get_bytes).max().expect("a store has a directory")
    }

    fn get_file_system_bytes(&self) -> u64 {
        let index_reserve_bytes = self.get_index_reserve_bytes();
        self.directories.iter().map(|directory| directory.get_free_bytes(index_reserve_bytes)).sum()
    }

    /// Returns the segments that must move to other file systems, so that the index has its reserve.
    pub fn select_evacuated_segments(&self, is_movable: impl Fn(SegmentId) -> bool) -> Vec<SegmentId> {
        let mut deficit_bytes = self.get_index_deficit_bytes();
        if deficit_bytes == 0 {
            return Vec::new();
        }
        let get_live_bytes = |state: &SegmentState| state.segment.upgrade().map_or(0, |item| item.get_live_bytes());
        let lacks_reserve =
            |item: &Directory| item.index_group.is_some_and(|(index, _)| self.get_group_deficit_bytes(index) > 0);
        let has_deficit = Vec::from_iter(self.directories.iter().map(lacks_reserve));
        let mut segments: Vec<_> = (self.segments.iter())
            .filter(|(id, state)| has_deficit[usize::from(id.directory_index)] && state.used_bytes > 0)
            .map(|(id, state)| (*id, get_live_bytes(state), state.used_bytes))
            .collect();
        segments.sort_by_key(|(_, live_bytes, used_bytes)| live_bytes * 1024 / used_bytes);
        let mut room_bytes = self.get_file_system_bytes().saturating_sub(self.geometry.compaction_reserve_bytes / 2);
        let mut segment_ids = Vec::new();
        for (segment_id, live_bytes, used_bytes) in segments {
            if deficit_bytes > 0 && live_bytes <= room_bytes && is_movable(segment_id) {
                (deficit_bytes, room_bytes) = (deficit_bytes.saturating_sub(used_bytes), room_bytes - live_bytes);
                // A segment without payloads is about to be freed.
                segment_ids.extend((live_bytes > 0).then_some(segment_id));
            }
        }
        segment_ids
    }

    /// Like [`Self::has_space`], but remembers a refusal for [`Self::is_reserve_exhausted`].
    pub fn admit_commit(&mut self, size: CommitSize, class: PayloadClass) -> bool {
        let has_space = self.has_commit_space(size, class);
        if !has_space && class != PayloadClass::Compacted {
            self.refused_size = size;
        }
        has_space
    }

    /// Returns whether the last refused commit has not fitted at any call since.
    pub fn is_reserve_exhausted(&mut self) -> bool {
        if self.has_commit_space(self.refused_size, PayloadClass::New) {
            self.refused_size = CommitSize::default();
        }
        self.refused_size.total_bytes > 0
    }

    /// Returns whether the index may grow. The rest of the reserve is for the records of deletions.
    pub fn has_index_space(&self) -> bool {
        self.get_file_system_bytes() >= self.geometry.compaction_reserve_bytes / 2
    }

    pub fn has_space(&self, payload_bytes: u64, class: PayloadClass) -> bool {
        self.has_commit_space(CommitSize { total_bytes: payload_bytes, max_payload_bytes: payload_bytes }, class)
    }

    fn has_commit_space(&self, size: CommitSize, class: PayloadClass) -> bool {
        let free_bytes = match class {
            PayloadClass::Compacted if self.stalled_write_count > 0 => 0,
            // A restart counts the unused ends of reused files as garbage, which can exceed the reserve. Only the file
            // systems limit compaction, because nothing else can then free that space.
            PayloadClass::Compacted => self.get_file_system_bytes(),
            _ => self.get_free_bytes().saturating_sub(self.geometry.compaction_reserve_bytes),
        };
        size.total_bytes <= free_bytes && size.max_payload_bytes <= self.get_max_payload_bytes()
    }

    pub fn get_pressure(&self, garbage_bytes: u64) -> Pressure {
        match self.get_usage().available_bytes {
            bytes if bytes < garbage_bytes / 2 || self.is_space_requested => Pressure::Critical,
            bytes if bytes < garbage_bytes * 4 => Pressure::Tight,
            _ if self.get_index_deficit_bytes() > 0 => Pressure::Tight,
            _ => Pressure::Plentiful,
        }
    }

    /// Returns the used bytes that no payload occupies.
    pub fn get_garbage_bytes(&self) -> u64 {
        (self.used_bytes + self.missing_bytes + self.get_leaving_bytes()).saturating_sub(self.files.get_live_bytes())
    }

    /// Ends the reservation of the missing payloads that were repaired or removed.
    pub fn update_missing_bytes(&mut self) {
        self.missing_bytes = 0;
        self.short_segments.retain(|segment_id| {
            let is_active = self.directories[usize::from(segment_id.directory_index)].is_active;
            let Some(state) = self.segments.get(segment_id).filter(|_| is_active) else { return false };
            let live_bytes = state.segment.upgrade().map_or(0, |segment| segment.get_live_bytes());
            self.missing_bytes += live_bytes.saturating_sub(state.used_bytes);
            live_bytes > state.used_bytes
        });
    }

    /// Queues `payload`, which has `position` in its stream, for writing.
    pub fn allocate_payload(&mut self, position: u64, payload: Bytes, class: PayloadClass) -> Allocation {
        let mode = match class {
            PayloadClass::Fragment => self.geometry.get_fragment_io_mode(),
            _ => self.geometry.select_io_mode(payload.len() as u64),
        };
        let is_compacted = class == PayloadClass::Compacted;
        let class = if is_compacted { PayloadClass::Copied } else { class };
        let length = mode.get_padded_length(payload.len()) as u64;
        let kind_index =
            WRITE_QUEUE_KINDS.iter().position(|kind| *kind == (class, mode)).expect("every kind is listed");
        let write_queue_index = self.find_sharing_write_queue(kind_index, length).unwrap_or_else(|| {
            let directory_index = self.select_directory(length);
            self.select_write_queue(directory_index, kind_index)
        });
        self.last_write_queue_indexes[kind_index] = Some(write_queue_index);
        let (directory_index, write_queue) =
            (self.get_directory_index(write_queue_index), &self.write_queues[write_queue_index]);
        let sync_position = self.sync_positions[write_queue.stream.to_index()];
        // A segment with several payloads never exceeds its size, or its compaction might not fit in the reserve.
        if write_queue.get_next_offset(sync_position).is_none_or(|offset| offset + length > self.geometry.segment_bytes)
        {
            let segment = self.open_segment(directory_index, is_compacted);
            self.write_queues[write_queue_index].start_segment(segment);
        }
        let (segment, offset) = self.write_queues[write_queue_index].queue_payload(position, length, sync_position);
        let state = self.segments.get_mut(&segment.id).expect("an open segment has a state");
        let added_bytes = (offset + length).next_multiple_of(self.geometry.sector_bytes) - state.used_bytes;
        self.allocation_count += 1;
        state.used_bytes += added_bytes;
        self.used_bytes += added_bytes;
        self.index_disk_used_bytes += if self.directories[directory_index].holds_index() { added_bytes } else { 0 };
        self.directories[directory_index].queued_bytes += length;
        self.directories[directory_index].file_system_bytes -= added_bytes as i64;
        segment.unwritten_payloads.lock().push_back((offset as u32, payload));
        self.write_queues[write_queue_index].close_segment_if(|_| offset + length >= self.geometry.segment_bytes);
        Allocation { write_queue_index, segment, segment_offset: offset as u32 }
    }

    pub fn get_directory_index(&self, write_queue_index: usize) -> usize {
        write_queue_index / count_write_queues_per_directory(&self.geometry)
    }

    /// Returns the write queue of the previous payload of a kind, if one of `length` can share its sector and saves padding.
    fn find_sharing_write_queue(&self, kind_index: usize, length: u64) -> Option<usize> {
        self.last_write_queue_indexes[kind_index].filter(|write_queue_index| {
            let (write_queue, directory) = (
                &self.write_queues[*write_queue_index],
                &self.directories[self.get_directory_index(*write_queue_index)],
            );
            length < MAX_SHARING_BYTES
                && write_queue.can_share_sector(self.sync_positions[write_queue.stream.to_index()])
                && write_queue.queued_bytes < WRITE_QUEUE_BACKLOG_BYTES
                && directory.get_free_bytes(self.get_index_reserve_bytes()) * directory.share_count >= length
        })
    }

    /// Removes the first `payload_count` payloads, of `written_bytes` in all, from a write queue.
    pub fn finish_write(&mut self, write_queue_index: usize, payload_count: usize, written_bytes: u64) {
        let write_queue = &mut self.write_queues[write_queue_index];
        write_queue.queue.drain(..payload_count);
        write_queue.queued_bytes -= written_bytes;
        let directory_index = self.get_directory_index(write_queue_index);
        self.directories[directory_index].queued_bytes -= written_bytes;
    }

    /// Returns the scheduled directory, or one with a shorter queue and similar space. A slow disk thus gets fewer bytes.
    fn select_directory(&mut self, length: u64) -> usize {
        let scheduled_index = self.schedule_directory(length);
        let index_reserve_bytes = self.get_index_reserve_bytes();
        let get_free_bytes = |index: usize| self.directories[index].get_free_bytes(index_reserve_bytes);
        let min_free_bytes = (get_free_bytes(scheduled_index) / 2).max(self.geometry.reserve_bytes + length);
        let get_backlog = |index: &usize| {
            self.directories[*index].queued_bytes
                * if self.mirror_indexes.contains(index) { JOURNAL_BACKLOG_FACTOR } else { 1 }
        };
        let alternatives = (0..self.directories.len()).rev().filter(|index| get_free_bytes(*index) >= min_free_bytes);
        let is_shorter = |index: &usize| get_backlog(index) + MIN_DIVERSION_BYTES <= get_backlog(&scheduled_index);
        alternatives.min_by_key(get_backlog).filter(is_shorter).unwrap_or(scheduled_index)
    }

    /// Spreads payloads in proportion to the free space, so that all directories become full together.
    fn schedule_directory(&mut self, length: u64) -> usize {
        let index_reserve_bytes = self.get_index_reserve_bytes();
        let get_next_time = |(index, directory): (usize, &Directory)| {
            (index, directory.virtual_time + length as f64 / (directory.get_free_bytes(0) + 1) as f64)
        };
        // A write that waits for space would hold back every later record, also that of a deletion.
        let min_free_bytes = length.min(self.get_max_payload_bytes());
        let has_room = |(_, directory): &(usize, &Directory)| {
            directory.is_active
                && directory.get_free_bytes(index_reserve_bytes) * directory.share_count >= min_free_bytes
        };
        let (directory_index, next_time) = (self.directories.iter().enumerate().filter(has_room).map(get_next_time))
            .min_by(|(_, first_time), (_, second_time)| first_time.total_cmp(second_time))
            .expect("a store has a directory");
        let start_time = std::mem::replace(&mut self.directories[directory_index].virtual_time, next_time);
        // Keeps the times small, and stops a directory that was full from taking every payload once it has space.
        for directory in &mut self.directories {
            directory.virtual_time = (directory.virtual_time - start_time).max(0.0);
        }
        directory_index
    }

    fn select_write_queue(&self, directory_index: usize, kind_index: usize) -> usize {
        let write_queue_count = self.geometry.writer_count;
        let first_index = (directory_index * WRITE_QUEUE_KINDS.len() + kind_index) * write_queue_count;
        let is_gathering = is_gathering_write_queue(&self.geometry, &self.write_queues[first_index]);
        let backlog_bytes = if is_gathering { GATHERING_BACKLOG_BYTES } else { WRITE_QUEUE_BACKLOG_BYTES };
        (first_index..first_index + write_queue_count)
            .min_by_key(|&index| self.write_queues[index].queued_bytes / backlog_bytes)
            .expect("writer_count is at least 1")
    }

    /// Compaction gets a new file if that fits, because the unused end of a reused one would keep the space that it frees.
    fn open_segment(&mut self, directory_index: usize, is_compacted: bool) -> Arc<Segment> {
        let index_reserve_bytes = self.get_index_reserve_bytes();
        let directory = &mut self.directories[directory_index];
        let unpooled_bytes = directory.file_system_bytes - directory.get_index_share(index_reserve_bytes);
        let needs_new_file = is_compacted && unpooled_bytes >= self.geometry.compaction_reserve_bytes as i64;
        let (segment_id, reused_bytes) = directory.pool.pop_if(|_| !needs_new_file).unwrap_or_else(|| {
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
        for write_queue in &mut self.write_queues {
            write_queue.close_segment_if(&should_close);
        }
    }

    /// Moves retired segments to the pool. The records that emptied them must be synced.
    pub fn free_segments(&mut self, segment_ids: &[SegmentId]) {
        for segment_id in segment_ids {
            let state = self.segments.remove(segment_id).expect("a retired segment has a state");
            self.used_bytes -= state.used_bytes;
            let directory = &mut self.directories[usize::from(segment_id.directory_index)];
            self.index_disk_used_bytes -= if directory.holds_index() { state.used_bytes } else { 0 };
            let file_bytes = state.used_bytes.max(state.reused_bytes);
            if self.files.get_directory(*segment_id).is_writable() {
                directory.pool.push((*segment_id, file_bytes));
                directory.pool_bytes += file_bytes;
            }
        }
    }

    /// Takes a segment out of the pool if the pool exceeds its limit, which is 0 if `is_idle`. The caller removes the file.
    pub fn take_excess_segment(&mut self, is_idle: bool) -> Option<SegmentId> {
        let is_stalled = self.stalled_write_count > 0;
        let is_idle = is_idle && self.geometry.pool_bytes.is_some();
        let limit_bytes = self.geometry.pool_bytes.unwrap_or(u64::MAX).min(self.get_usage().available_bytes)
            / self.directories.len() as u64;
        // Other programs may need the space of a file system that is nearly full.
        let index_reserve_bytes = self.get_index_reserve_bytes();
        let get_limit = |directory: &Directory| {
            limit_bytes
                .min((directory.file_system_bytes - directory.get_index_share(index_reserve_bytes)).max(0) as u64)
        };
        let directory =
            (self.directories.iter_mut()).filter(|directory| !directory.pool.is_empty()).find(|directory| {
                is_idle || is_stalled || !directory.is_active || directory.pool_bytes > get_limit(directory)
            })?;
        let (segment_id, file_bytes) = directory.pool.pop()?;
        directory.pool_bytes -= file_bytes;
        directory.file_system_bytes += file_bytes as i64;
        Some(segment_id)
    }
}

//! The allocator's view of the directories: which of them take payloads, and how much space they have.

use std::sync::Arc;

use epochfs_runtime::DiskSpace;

use super::{Allocator, Directory, PayloadClass, WRITE_QUEUE_KINDS};
use crate::format::segment::Segment;
use crate::log::tail::Stream;
use crate::log::write_queue::WriteQueue;
use crate::options::Geometry;

pub(crate) fn count_write_queues_per_directory(geometry: &Geometry) -> usize {
    WRITE_QUEUE_KINDS.len() * geometry.writer_count
}

impl Allocator {
    /// Follows a change of the directories or their states. Those of `mirror_indexes` have the journal.
    pub fn update_directories(&mut self, mirror_indexes: &[usize]) {
        let (table, Geometry { writer_count, sector_bytes, .. }) = (&self.files.directories, self.geometry);
        self.mirror_indexes = mirror_indexes.to_vec();
        self.sync_positions.resize(table.len() + 1, 0);
        for directory_index in self.directories.len()..table.len() {
            self.directories.push(Directory::default());
            for (class, mode) in WRITE_QUEUE_KINDS.into_iter().flat_map(|kind| std::iter::repeat_n(kind, writer_count))
            {
                let stream = if class == PayloadClass::Fragment {
                    Stream::Fragments { directory_index }
                } else {
                    Stream::Records
                };
                self.write_queues.push(WriteQueue::new(mode, stream, sector_bytes));
            }
        }
        let write_queues = self.write_queues.chunks_mut(count_write_queues_per_directory(&self.geometry));
        for ((directory, source), write_queues) in self.directories.iter_mut().zip(table.iter()).zip(write_queues) {
            let mut mirrors = mirror_indexes.iter().filter(|index| table[**index].shares_file_system(source));
            (directory.is_active, directory.share_count) = (source.is_active(), table.count_shares(source));
            directory.index_group = mirrors.next().map(|index| (*index, 1 + mirrors.count() as u64));
            if !directory.is_active {
                write_queues.iter_mut().for_each(|write_queue| write_queue.close_segment_if(|_| true));
            }
            if !source.is_writable() {
                write_queues
                    .iter_mut()
                    .for_each(|write_queue| (write_queue.queue, write_queue.queued_bytes) = Default::default());
                (directory.pool, directory.pool_bytes, directory.queued_bytes) = Default::default();
            }
        }
        (self.used_bytes, self.index_disk_used_bytes) = (0, 0);
        for (segment_id, state) in &mut self.segments {
            let directory = &self.directories[usize::from(segment_id.directory_index)];
            if !directory.is_active {
                state.used_bytes = 0;
            }
            self.used_bytes += state.used_bytes;
            self.index_disk_used_bytes += if directory.holds_index() { state.used_bytes } else { 0 };
        }
    }

    /// Records the share of its file system that a directory has reported.
    pub fn set_file_system_space(&mut self, directory_index: usize, space: DiskSpace) {
        let directory = &mut self.directories[directory_index];
        directory.file_system_bytes = space.available_bytes.min(1 << 54) as i64 - directory.queued_bytes as i64;
        directory.total_bytes = space.total_bytes;
    }

    /// Returns the size of the file systems.
    pub(super) fn get_total_bytes(&self) -> u64 {
        self.directories.iter().filter(|item| item.is_active).map(|item| item.total_bytes).fold(0, u64::saturating_add)
    }

    pub(super) fn get_capacity_bytes(&self) -> u64 {
        self.geometry.capacity_bytes.unwrap_or_else(|| self.get_total_bytes())
    }

    /// Returns the live bytes in the directories that are not active.
    pub(super) fn get_leaving_bytes(&self) -> u64 {
        let directories = self.directories.iter().zip(self.files.directories.iter());
        directories.filter(|(directory, _)| !directory.is_active).map(|(_, source)| source.get_live_bytes()).sum()
    }

    /// Returns the size and the free bytes of a directory. A configured capacity reduces all sizes in proportion.
    pub fn get_directory_space(&self, index: usize) -> (u64, u64) {
        let (directory, total_bytes) = (&self.directories[index], self.get_total_bytes().max(1));
        let capacity_bytes = u128::from(directory.total_bytes) * u128::from(self.get_capacity_bytes().min(total_bytes))
            / u128::from(total_bytes);
        let capacity_bytes = if directory.is_active { capacity_bytes as u64 } else { 0 };
        let unused_bytes = capacity_bytes.saturating_sub(self.files.directories[index].get_live_bytes());
        (capacity_bytes, directory.get_free_bytes(self.get_index_reserve_bytes()).min(unused_bytes))
    }

    /// Returns the payload bytes that the other active directories can take, or `None` if there is none.
    pub fn get_space_without(&self, index: usize) -> Option<u64> {
        let (table, index_reserve_bytes) = (&self.files.directories, self.get_index_reserve_bytes());
        table.iter().find(|other| other.index != index && other.is_active())?;
        let is_shared = self.directories[index].share_count > 1;
        let lost_bytes = if is_shared { 0 } else { self.directories[index].get_free_bytes(index_reserve_bytes) };
        let reserved_bytes = self.geometry.reserve_bytes + self.get_usage().reserved_bytes + self.get_leaving_bytes();
        Some(self.get_file_system_bytes().saturating_sub(lost_bytes + reserved_bytes))
    }

    /// Returns whether a directory can take a mirror of the index, without taking the space of reservations.
    pub fn has_room_for_index(&self, index: usize) -> bool {
        let (directory, index_reserve_bytes) = (&self.directories[index], self.get_index_reserve_bytes());
        let committed_bytes = self.geometry.reserve_bytes + self.get_usage().reserved_bytes;
        let file_system_bytes = directory.file_system_bytes - directory.get_index_share(index_reserve_bytes);
        file_system_bytes.max(0) as u64 * directory.share_count >= index_reserve_bytes
            && self.get_file_system_bytes() >= committed_bytes + index_reserve_bytes
    }

    /// Returns the active directory whose file system has the fewest free bytes.
    pub fn find_fullest_directory(&self) -> usize {
        let directories = self.directories.iter().enumerate().filter(|(_, directory)| directory.is_active);
        directories.min_by_key(|(_, directory)| directory.file_system_bytes).map_or(0, |(index, _)| index)
    }

    /// Returns the segments of failed directories that have payloads in memory.
    pub fn list_unsynced_failed_segments(&self) -> Vec<Arc<Segment>> {
        let segments = self.segments.values().filter_map(|state| state.segment.upgrade());
        segments.filter(|segment| !segment.directory.is_writable() && segment.has_unsynced_payloads()).collect()
    }
}

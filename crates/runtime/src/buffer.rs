//! A process-wide pool of large byte buffers.
//!
//! The allocator returns large blocks to the kernel, so each new one costs a page fault and 4 KiB of zeroing per
//! page. The pool has no observable state besides the unspecified initial bytes, so simulations stay deterministic.
//! Unused memory moves between size classes without the kernel, so uneven lengths cost no page faults either.
//!
//! Invariant: the pool grows only while at most `max_spare_bytes` of it are unused, so its size exceeds the peak of the
//! buffers in use by about that amount at most.

use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::free_memory::FreeMemory;
use crate::mapping::Mapping;

const MIN_POOLED_BYTES: usize = 32 << 10;
const MAX_POOLED_BYTES: usize = 8 << 20;
/// The first few smaller buffers use small pages, so that a process that needs no others stays small.
const MIN_HUGE_PAGE_BUFFER_BYTES: usize = 256 << 10;
const MAX_SMALL_PAGE_BYTES: usize = 4 << 20;
/// All other buffers are parts of mappings of this length.
const ARENA_BYTES: usize = 64 << 20;
/// Size classes give up their unused buffers while the pool has more unused memory than `max_spare_bytes` divided by this.
const RECYCLING_DIVISOR: usize = 4;
const DEFAULT_MAX_SPARE_BYTES: usize = 64 << 20;
/// Upper limit of the memory in unused buffers.
const MAX_IDLE_BYTES: usize = 512 << 20;
/// Size classes per power of two. A buffer's capacity exceeds its length by less than a quarter.
const CLASSES_PER_DOUBLING: usize = 4;
const CLASS_COUNT: usize = (MAX_POOLED_BYTES / MIN_POOLED_BYTES).ilog2() as usize * CLASSES_PER_DOUBLING + 1;

static POOL: Pool = Pool::new();

struct Pool {
    idle_mappings: [Mutex<Vec<Mapping>>; CLASS_COUNT],
    /// Its lock precedes those of `idle_mappings`.
    reserve: Mutex<Reserve>,
    /// The bytes of `idle_mappings` and of the reserve's free memory.
    idle_bytes: AtomicUsize,
    /// Unused memory beyond this size is unmapped when it is too fragmented for a buffer.
    max_spare_bytes: AtomicUsize,
}

/// The memory for a size class that has no unused buffer.
struct Reserve {
    free_memory: FreeMemory,
    /// The rest of the last arena. No buffer has used it.
    new_memory: Option<Mapping>,
    /// The sum of all buffers that were taken from the kernel.
    taken_bytes: usize,
}

impl Reserve {
    fn take_new_memory(&mut self, capacity: usize) -> Mapping {
        self.taken_bytes += capacity;
        if capacity < MIN_HUGE_PAGE_BUFFER_BYTES && self.taken_bytes <= MAX_SMALL_PAGE_BYTES {
            return Mapping::allocate(capacity);
        }
        self.new_memory.take_if(|memory| memory.len() < capacity);
        self.new_memory.get_or_insert_with(|| Mapping::allocate_in_huge_pages(ARENA_BYTES)).split_front(capacity)
    }
}

/// Lowers, to `max_bytes`, the amount by which the process's buffer pool may exceed the peak of its buffers in use.
pub fn limit_spare_buffers(max_bytes: usize) {
    POOL.max_spare_bytes.fetch_min(max_bytes, Ordering::Relaxed);
}

/// Returns the index and the capacity of the smallest size class that holds `length` bytes.
fn get_size_class(length: usize) -> (usize, usize) {
    let power = 1 << length.ilog2();
    let step = power / CLASSES_PER_DOUBLING;
    let step_count = (length - power).div_ceil(step);
    ((power / MIN_POOLED_BYTES).ilog2() as usize * CLASSES_PER_DOUBLING + step_count, power + step_count * step)
}

impl Pool {
    const fn new() -> Self {
        Self {
            idle_mappings: [const { Mutex::new(Vec::new()) }; CLASS_COUNT],
            reserve: Mutex::new(Reserve { free_memory: FreeMemory::new(), new_memory: None, taken_bytes: 0 }),
            idle_bytes: AtomicUsize::new(0),
            max_spare_bytes: AtomicUsize::new(DEFAULT_MAX_SPARE_BYTES),
        }
    }

    fn acquire_mapping(&self, length: usize) -> Mapping {
        let (class_index, capacity) = get_size_class(length.next_multiple_of(rustix::param::page_size()));
        let idle_mapping = self.idle_mappings[class_index].lock().pop();
        if let Some(mapping) = idle_mapping.or_else(|| self.recycle_memory(capacity)) {
            self.idle_bytes.fetch_sub(capacity, Ordering::Relaxed);
            return mapping;
        }
        self.unmap_fragments(2 * capacity);
        self.reserve.lock().take_new_memory(capacity)
    }

    fn has_more_idle_bytes(&self, divisor: usize) -> bool {
        self.idle_bytes.load(Ordering::Relaxed) > self.max_spare_bytes.load(Ordering::Relaxed) / divisor
    }

    /// Returns `capacity` bytes of the free memory, to which it adds buffers of the size classes with the most unused memory.
    fn recycle_memory(&self, capacity: usize) -> Option<Mapping> {
        let free_memory = &mut self.reserve.lock().free_memory;
        let get_idle_bytes = |class_index: &usize| {
            let mappings = self.idle_mappings[*class_index].lock();
            mappings.first().map_or(0, |mapping| mapping.len() * mappings.len())
        };
        loop {
            let mapping = free_memory.take_bytes(capacity);
            if mapping.is_some() || !self.has_more_idle_bytes(RECYCLING_DIVISOR) {
                return mapping;
            }
            let mut mappings = self.idle_mappings[(0..CLASS_COUNT).max_by_key(get_idle_bytes)?].lock();
            let moved_count = Some(mappings.len().div_ceil(2)).filter(|count| *count > 0)?;
            let moved_mappings = Vec::from_iter(mappings.drain(..moved_count));
            drop(mappings);
            moved_mappings.into_iter().for_each(|mapping| free_memory.add_mapping(mapping));
        }
    }

    /// Unmaps about `byte_count` bytes of the free memory, as far as it exceeds `max_spare_bytes`.
    fn unmap_fragments(&self, mut byte_count: usize) {
        while byte_count > 0 && self.has_more_idle_bytes(1) {
            let Some(mapping) = self.reserve.lock().free_memory.take_shortest_mapping() else { return };
            self.idle_bytes.fetch_sub(mapping.len(), Ordering::Relaxed);
            byte_count = byte_count.saturating_sub(mapping.len());
        }
    }

    fn release_mapping(&self, mapping: Mapping) {
        if self.idle_bytes.load(Ordering::Relaxed) + mapping.len() <= MAX_IDLE_BYTES {
            self.idle_bytes.fetch_add(mapping.len(), Ordering::Relaxed);
            self.idle_mappings[get_size_class(mapping.len()).0].lock().push(mapping);
        }
    }
}

enum Storage {
    Heap(Vec<u8>),
    Pooled(Mapping),
}

impl Default for Storage {
    fn default() -> Self {
        Self::Heap(Vec::new())
    }
}

/// A byte buffer that returns to the pool when it is dropped. From 32 KiB to 8 MiB it is page-aligned.
#[derive(Default)]
pub struct Buffer {
    storage: Storage,
    length: usize,
}

impl Buffer {
    /// Returns a buffer of `length` bytes. It may hold the bytes of an earlier use, so the caller must overwrite it.
    pub fn allocate(length: usize) -> Self {
        let storage = match length {
            MIN_POOLED_BYTES..=MAX_POOLED_BYTES => Storage::Pooled(POOL.acquire_mapping(length)),
            _ => Storage::Heap(vec![0; length]),
        };
        Self { storage, length }
    }

    /// Like [`Buffer::allocate`], but a buffer below 32 KiB is page-aligned too.
    pub fn allocate_aligned(length: usize) -> Self {
        let mut buffer = Self::allocate(length.max(MIN_POOLED_BYTES));
        buffer.truncate(length);
        buffer
    }

    /// Shortens the buffer to at most `length` bytes.
    pub fn truncate(&mut self, length: usize) {
        self.length = self.length.min(length);
    }

    /// Converts the buffer without a copy. It returns to the pool when the last clone of the result is dropped.
    pub fn into_bytes(mut self) -> Bytes {
        let Storage::Heap(vector) = &mut self.storage else { return Bytes::from_owner(self) };
        vector.truncate(self.length);
        std::mem::take(vector).into()
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if let Storage::Pooled(mapping) = std::mem::take(&mut self.storage) {
            POOL.release_mapping(mapping);
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.storage {
            Storage::Heap(vector) => &vector[..self.length],
            Storage::Pooled(mapping) => &mapping[..self.length],
        }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.storage {
            Storage::Heap(vector) => &mut vector[..self.length],
            Storage::Pooled(mapping) => &mut mapping[..self.length],
        }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn each_size_class_has_one_capacity_that_fits_its_lengths() {
        let mut capacities = [None; CLASS_COUNT];
        for length in MIN_POOLED_BYTES..=MAX_POOLED_BYTES {
            let (class_index, capacity) = get_size_class(length);
            assert!(length <= capacity && capacity < length + length / 4, "length {length}, capacity {capacity}");
            assert_eq!(*capacities[class_index].get_or_insert(capacity), capacity);
        }
    }

    #[test]
    fn buffer_is_aligned_and_reused_only_after_its_last_clone_is_dropped() {
        let length = 3 << 20;
        let bytes = Buffer::allocate(length).into_bytes();
        let address = bytes.as_ptr();
        assert_eq!((address.addr() % 4096, bytes.len()), (0, length));
        let slice = bytes.slice(1..2);
        drop(bytes);
        let second_buffer = Buffer::allocate(length);
        assert_ne!(second_buffer.as_ptr(), address);
        drop(slice);
        assert_eq!(Buffer::allocate(length).as_ptr(), address);
    }

    #[test]
    fn buffers_of_one_huge_page_do_not_overlap() {
        let mut buffers: Vec<_> = (0..20).map(|_| Buffer::allocate(300_000)).collect();
        (0..).zip(&mut buffers).for_each(|(value, buffer)| buffer.fill(value));
        assert!((0..).zip(&buffers).all(|(value, buffer)| buffer.iter().all(|byte| *byte == value)));
    }

    #[test]
    fn uneven_lengths_reuse_the_same_memory() {
        let (pool, mut mappings, mut used_bytes) = (Pool::new(), VecDeque::new(), 0);
        // Nine short buffers follow each long one. At most 128 MiB are in use, and 6 GiB pass through the pool.
        for index in 0..20_000usize {
            let max_length = if index % 10 == 0 { 6 << 20 } else { 64 << 10 };
            let mapping = pool.acquire_mapping(MIN_POOLED_BYTES + index.wrapping_mul(2_654_435_761) % max_length);
            used_bytes += mapping.len();
            mappings.push_back(mapping);
            while used_bytes > 128 << 20 {
                let mapping = mappings.pop_front().unwrap();
                used_bytes -= mapping.len();
                pool.release_mapping(mapping);
            }
        }
        let taken_bytes = pool.reserve.lock().taken_bytes;
        assert!(taken_bytes < 600 << 20, "taken_bytes is {taken_bytes}");
    }

    #[test]
    fn change_of_the_buffer_size_does_not_accumulate_memory() {
        let pool = Pool::new();
        for length in [64 << 10, 1 << 20, 3 << 19, 4 << 20] {
            let mappings: Vec<_> = (0..(96 << 20) / length).map(|_| pool.acquire_mapping(length)).collect();
            mappings.into_iter().for_each(|mapping| pool.release_mapping(mapping));
            assert!(pool.idle_bytes.load(Ordering::Relaxed) <= (100 << 20) + DEFAULT_MAX_SPARE_BYTES);
        }
    }
}

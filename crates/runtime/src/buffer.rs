//! A process-wide pool of large byte buffers.
//!
//! The allocator returns large blocks to the kernel, so each new one costs a page fault and 4 KiB of zeroing per
//! page. The pool has no observable state besides the unspecified initial bytes, so simulations stay deterministic.

use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;

const PAGE_BYTES: usize = 4096;
const MIN_POOLED_BYTES: usize = 32 << 10;
const MAX_POOLED_BYTES: usize = 8 << 20;
/// Upper limit of the memory in unused buffers.
const MAX_IDLE_BYTES: usize = 256 << 20;
/// Size classes per power of two. A buffer's capacity exceeds its length by less than a quarter.
const CLASSES_PER_DOUBLING: usize = 4;
const CLASS_COUNT: usize = (MAX_POOLED_BYTES / MIN_POOLED_BYTES).ilog2() as usize * CLASSES_PER_DOUBLING + 1;

static IDLE_BUFFERS: [Mutex<Vec<Vec<u8>>>; CLASS_COUNT] = [const { Mutex::new(Vec::new()) }; CLASS_COUNT];
static IDLE_BYTES: AtomicUsize = AtomicUsize::new(0);

/// A byte buffer that returns to the pool when it is dropped. From 32 KiB to 8 MiB it is page-aligned.
#[derive(Default)]
pub struct Buffer {
    storage: Vec<u8>,
    start: usize,
    length: usize,
    class_index: Option<usize>,
}

/// Returns the index and the capacity of the smallest size class that holds `length` bytes.
fn get_size_class(length: usize) -> (usize, usize) {
    let power = 1 << length.ilog2();
    let step = power / CLASSES_PER_DOUBLING;
    let step_count = (length - power).div_ceil(step);
    ((power / MIN_POOLED_BYTES).ilog2() as usize * CLASSES_PER_DOUBLING + step_count, power + step_count * step)
}

impl Buffer {
    /// Returns a buffer of `length` bytes. It may hold the bytes of an earlier use, so the caller must overwrite it.
    pub fn allocate(length: usize) -> Self {
        if !(MIN_POOLED_BYTES..=MAX_POOLED_BYTES).contains(&length) {
            return Self { storage: vec![0; length], start: 0, length, class_index: None };
        }
        let (class_index, capacity) = get_size_class(length);
        let idle_storage = IDLE_BUFFERS[class_index].lock().pop();
        let storage = match idle_storage {
            Some(storage) => {
                IDLE_BYTES.fetch_sub(storage.len(), Ordering::Relaxed);
                storage
            }
            None => vec![0; capacity + PAGE_BYTES],
        };
        let start = storage.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        Self { storage, start, length, class_index: Some(class_index) }
    }

    /// Shortens the buffer to at most `length` bytes.
    pub fn truncate(&mut self, length: usize) {
        self.length = self.length.min(length);
    }

    /// Converts the buffer without a copy. It returns to the pool when the last clone of the result is dropped.
    pub fn into_bytes(mut self) -> Bytes {
        if self.class_index.is_some() {
            return Bytes::from_owner(self);
        }
        self.storage.truncate(self.length);
        std::mem::take(&mut self.storage).into()
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if let Some(class_index) = self.class_index
            && IDLE_BYTES.load(Ordering::Relaxed) + self.storage.len() <= MAX_IDLE_BYTES
        {
            IDLE_BYTES.fetch_add(self.storage.len(), Ordering::Relaxed);
            IDLE_BUFFERS[class_index].lock().push(std::mem::take(&mut self.storage));
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.storage[self.start..self.start + self.length]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.storage[self.start..self.start + self.length]
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

#[cfg(test)]
mod tests {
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
        assert_eq!((address.addr() % PAGE_BYTES, bytes.len()), (0, length));
        let slice = bytes.slice(1..2);
        drop(bytes);
        let second_buffer = Buffer::allocate(length);
        assert_ne!(second_buffer.as_ptr(), address);
        drop(slice);
        assert_eq!(Buffer::allocate(length).as_ptr(), address);
    }
}

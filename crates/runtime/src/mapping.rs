//! Anonymous memory mappings, which back the buffer pool.

#![allow(unsafe_code)]

use std::alloc::{Layout, handle_alloc_error};
use std::ops::{Deref, DerefMut, Range};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Exclusively owns whole pages of initialized memory, and unmaps them when it is dropped.
pub(crate) struct Mapping {
    start: *mut u8,
    length: usize,
}

// SAFETY: a mapping owns its memory as a `Box<[u8]>` does.
unsafe impl Send for Mapping {}
// SAFETY: a shared reference gives only read access.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// Maps `length` bytes.
    pub fn allocate(length: usize) -> Self {
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: without a fixed address, the call affects no existing memory.
        let result = unsafe { mmap_anonymous(std::ptr::null_mut(), length, protection, MapFlags::PRIVATE) };
        let layout = Layout::array::<u8>(length).expect("the length is below isize::MAX");
        Self { start: result.unwrap_or_else(|_| handle_alloc_error(layout)).cast(), length }
    }

    /// Maps `length` bytes, a multiple of 2 MiB, with transparent huge pages. Each takes memory once it is touched.
    ///
    /// Direct I/O from huge pages needs one scatter-gather segment per buffer instead of one per page; see
    /// `journal/design/write-path.md`.
    pub fn allocate_in_huge_pages(length: usize) -> Self {
        let mut remainder = Self::allocate(length + HUGE_PAGE_BYTES);
        drop(remainder.split_front(remainder.start.addr().wrapping_neg() % HUGE_PAGE_BYTES));
        let huge_pages = remainder.split_front(length);
        // SAFETY: the advice does not change the content. If the kernel has no huge pages, it fails without effect.
        let _ = unsafe { madvise(huge_pages.start.cast(), length, Advice::LinuxHugepage) };
        huge_pages
    }

    pub fn get_addresses(&self) -> Range<usize> {
        self.start.addr()..self.start.addr() + self.length
    }

    /// Takes over the pages of `next`, which must start where these end.
    pub fn append_mapping(&mut self, mut next: Self) {
        assert_eq!(self.get_addresses().end, next.start.addr());
        self.length += std::mem::take(&mut next.length);
    }

    /// Removes and returns the first `length` bytes, which must be whole pages.
    pub fn split_front(&mut self, length: usize) -> Self {
        assert!(length <= self.length && length.is_multiple_of(rustix::param::page_size()));
        let front = Self { start: self.start, length };
        self.start = self.start.wrapping_add(length);
        self.length -= length;
        front
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        if self.length > 0 {
            // SAFETY: this value owns the pages, and no reference to them outlives it. A failure only leaks them.
            let _ = unsafe { munmap(self.start.cast(), self.length) };
        }
    }
}

impl Deref for Mapping {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the range is mapped, initialized by the kernel, and owned by this value.
        unsafe { std::slice::from_raw_parts(self.start, self.length) }
    }
}

impl DerefMut for Mapping {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`, and `self` is borrowed exclusively.
        unsafe { std::slice::from_raw_parts_mut(self.start, self.length) }
    }
}

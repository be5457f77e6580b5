//! The size at which the kernel ends a read or write request and starts the next.

/// Upper limit of the segments in one vectored call (`IOV_MAX`), and of the operations that are read of one `io_submit`.
pub const MAX_SEGMENT_COUNT: u64 = 1024;

#[derive(Clone, Copy, Debug)]
pub struct RequestLimit {
    pub page_count: u64,
    pub page_size_bytes: u64,
}

impl RequestLimit {
    pub fn get_max_bytes(self) -> u64 {
        self.page_count * self.page_size_bytes
    }

    /// Returns whether some call could continue after a request of `length` bytes.
    pub fn may_split_any_call(self, length: u64) -> bool {
        self.may_split(length, MAX_SEGMENT_COUNT)
    }

    /// Returns whether `length` bytes in `segment_count` segments of user memory can touch `page_count` pages.
    pub fn may_split(self, length: u64, segment_count: u64) -> bool {
        length.min(length / self.page_size_bytes + 2 * segment_count) >= self.page_count
    }
}

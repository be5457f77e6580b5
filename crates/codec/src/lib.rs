//! The RAID-6 code of coded writes. It is a stored format, and can never change.
//!
//! The payload is padded with zeros to a multiple of k times 4 KiB, and cut into the data fragments D(0) to D(k-1). Per
//! byte, fragment k is the sum of all D(i), and fragment k+1 that of 2^i D(i), in GF(2^8) with the polynomial 0x11d.
//! The same offsets of any k fragments therefore decode alone.
//!
//! Invariant: this crate uses no clock, random source or I/O. Of the runtime, it uses only the buffer pool.

mod encoding;
mod kernels;
#[cfg(test)]
mod tests;
mod width;

use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
pub use encoding::{EncodedFragment, encode_payload};
use epochfs_runtime::Buffer;
use epochfs_types::{Descriptor, MAX_WIDTH, MIN_WIDTH, PARITY_COUNT, PayloadRanges};
pub use kernels::{KernelError, verify_processor_kernels};
use rusty_erasure::Coder;
pub use width::choose_width;

/// The length of every fragment is a multiple of this.
const FRAGMENT_ALIGNMENT_BYTES: usize = 4096;

/// The positions of one payload's bytes in its fragments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Geometry {
    data_fragment_count: usize,
    fragment_bytes: usize,
}

impl Geometry {
    /// Panics unless `payload_bytes` is positive and `width` is from [`MIN_WIDTH`] to [`MAX_WIDTH`].
    pub fn new(payload_bytes: usize, width: usize) -> Self {
        assert!(
            payload_bytes > 0 && (MIN_WIDTH..=MAX_WIDTH).contains(&width),
            "cannot encode {payload_bytes} bytes with width {width}"
        );
        let data_fragment_count = width - PARITY_COUNT;
        let fragment_bytes = payload_bytes.div_ceil(data_fragment_count).next_multiple_of(FRAGMENT_ALIGNMENT_BYTES);
        Self { data_fragment_count, fragment_bytes }
    }

    /// Returns `None` unless `descriptor` is well formed.
    pub fn from_descriptor(descriptor: &Descriptor) -> Option<Self> {
        descriptor.is_well_formed().then(|| Self::new(descriptor.ranges.get_payload_bytes(), descriptor.receipts.len()))
    }

    /// Returns k, the number of fragments that decoding needs.
    pub fn get_data_fragment_count(self) -> usize {
        self.data_fragment_count
    }

    /// Returns the length of each fragment.
    pub fn get_fragment_bytes(self) -> usize {
        self.fragment_bytes
    }

    /// Returns the data fragments that hold the payload's `indexes`, in order, each with the offsets within it.
    pub fn split_into_fragments(self, indexes: Range<usize>) -> impl Iterator<Item = (usize, Range<usize>)> {
        let length = self.fragment_bytes;
        (indexes.start / length..indexes.end.div_ceil(length)).map(move |index| {
            (index, indexes.start.saturating_sub(index * length)..length.min(indexes.end - index * length))
        })
    }

    /// Computes some offsets of the fragments `missing_indexes`. `parts` has the same offsets of the others, by index.
    ///
    /// Returns `None` unless `parts` has one entry for each fragment, and at least k slices, all of one length.
    pub fn recover_parts(self, parts: &[Option<&[u8]>], missing_indexes: &[usize]) -> Option<Vec<Bytes>> {
        let length = parts.iter().flatten().next()?.len();
        let mut buffers = Vec::from_iter(missing_indexes.iter().map(|_| Buffer::allocate(length)));
        let mut outputs = Vec::from_iter(buffers.iter_mut().map(|buffer| &mut **buffer));
        self.get_coder().recover(parts, missing_indexes, &mut outputs).ok()?;
        Some(buffers.into_iter().map(Buffer::into_bytes).collect())
    }

    /// Returns whether `parts`, the same offsets of all fragments by index, have the parity of their data.
    pub fn verify_parity(self, parts: &[&[u8]]) -> bool {
        let Some((data, parity)) = parts.split_at_checked(self.data_fragment_count) else { return false };
        self.get_coder().verify(data, parity).unwrap_or(false)
    }

    /// Succeeds if `fragments` are exactly the encoding of a payload with the checksums of `ranges`. The error completes
    /// a sentence about the extent.
    pub fn verify_encoding(self, ranges: &PayloadRanges, fragments: &[&[u8]]) -> Result<(), &'static str> {
        let data = fragments[..self.data_fragment_count].concat();
        let is_data_valid = data
            .split_at_checked(ranges.get_payload_bytes())
            .is_some_and(|(payload, padding)| ranges.verify_payload(payload) && padding.iter().all(|byte| *byte == 0));
        if !is_data_valid {
            Err("has data fragments that do not match its checksums")
        } else if !self.verify_parity(fragments) {
            Err("has parity fragments that do not match its data")
        } else {
            Ok(())
        }
    }

    fn get_coder(self) -> &'static Coder {
        static CODERS: [OnceLock<Coder>; MAX_WIDTH] = [const { OnceLock::new() }; MAX_WIDTH];
        CODERS[self.data_fragment_count].get_or_init(|| {
            verify_processor_kernels().unwrap_or_else(|error| panic!("{error}"));
            kernels::create_coder(rusty_erasure::best_kernels(), self.data_fragment_count)
        })
    }
}

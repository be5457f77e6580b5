//! Byte ranges of a file with their data.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::{Bytes, BytesMut};

/// A write below this length is copied to the end of the buffer before it.
const MAX_MERGED_WRITE_BYTES: usize = 4 << 10;
/// Upper limit of the length of such a buffer.
const MAX_MERGED_EXTENT_BYTES: usize = 64 << 10;

/// Disjoint buffers by file offset. An insertion replaces the bytes that it overlaps, without copying any.
#[derive(Debug, Default)]
pub(crate) struct ExtentMap {
    extents: BTreeMap<u64, Bytes>,
}

/// Returns the part of `data`, which starts at `offset`, that lies in `range`, with its offset.
pub(crate) fn clip_extent(offset: u64, data: &Bytes, range: &Range<u64>) -> Option<(u64, Bytes)> {
    let (start, end) = (offset.max(range.start), range.end.min(offset + data.len() as u64));
    (start < end).then(|| (start, data.slice((start - offset) as usize..(end - offset) as usize)))
}

/// Returns each of the consecutive `chunks` with its offset.
pub(crate) fn attach_offsets(offset: u64, chunks: &[Bytes]) -> impl Iterator<Item = (u64, &Bytes)> {
    chunks.iter().scan(offset, |next_offset, chunk| {
        let offset = *next_offset;
        *next_offset += chunk.len() as u64;
        Some((offset, chunk))
    })
}

/// Returns the parts of the consecutive `chunks`, which start at `offset`, that lie in `range`.
pub(crate) fn slice_chunks(offset: u64, chunks: &[Bytes], range: &Range<u64>) -> Vec<Bytes> {
    attach_offsets(offset, chunks).filter_map(|(offset, chunk)| Some(clip_extent(offset, chunk, range)?.1)).collect()
}

/// Returns the number of bytes in `chunks`, such as the result of [`crate::File::read`].
pub fn get_total_length(chunks: &[Bytes]) -> u64 {
    chunks.iter().map(|chunk| chunk.len() as u64).sum()
}

impl ExtentMap {
    /// Stores `data`, which must not be empty, at `offset`.
    pub fn insert_extent(&mut self, offset: u64, data: Bytes) {
        let end = offset + data.len() as u64;
        while let Some((&old_offset, old_data)) = self.extents.range_mut(..end).next_back()
            && old_offset + old_data.len() as u64 > offset
        {
            let suffix = clip_extent(old_offset, old_data, &(end..u64::MAX));
            if old_offset < offset {
                old_data.truncate((offset - old_offset) as usize);
            } else {
                self.extents.remove(&old_offset);
            }
            self.extents.extend(suffix);
        }
        self.extents.insert(offset, data);
    }

    /// Stores the parts of the consecutive `chunks`, which start at `offset`, that lie in `range`.
    pub fn insert_chunks(&mut self, offset: u64, chunks: &[Bytes], range: &Range<u64>) {
        for (offset, data) in
            attach_offsets(offset, chunks).filter_map(|(offset, chunk)| clip_extent(offset, chunk, range))
        {
            self.insert_extent(offset, data);
        }
    }

    /// Stores the parts of `other` that lie in `range`.
    pub fn insert_from(&mut self, other: &Self, range: &Range<u64>) {
        let first_offset = other.extents.range(..=range.start).next_back().map_or(range.start, |(offset, _)| *offset);
        for (offset, data) in other.extents.range(first_offset..range.end) {
            self.insert_chunks(*offset, std::slice::from_ref(data), range);
        }
    }

    /// Copies `chunks` to the end of the buffer before `offset`, and returns `true`, if both are small and adjacent.
    pub fn extend_small_extent(&mut self, offset: u64, chunks: &[Bytes]) -> bool {
        let length = get_total_length(chunks) as usize;
        let Some((start, data)) = self.extents.range_mut(..offset + length as u64).next_back() else { return false };
        let new_length = data.len() + length;
        if start + data.len() as u64 != offset
            || length >= MAX_MERGED_WRITE_BYTES
            || new_length > MAX_MERGED_EXTENT_BYTES
        {
            return false;
        }
        let copy_bytes = |bytes: &[u8]| {
            let mut buffer = BytesMut::with_capacity(new_length.next_power_of_two());
            buffer.extend_from_slice(bytes);
            buffer
        };
        let mut buffer = match std::mem::take(data).try_into_mut() {
            Ok(buffer) if buffer.capacity() >= new_length => buffer,
            Ok(buffer) => copy_bytes(&buffer),
            Err(shared_bytes) => copy_bytes(&shared_bytes),
        };
        chunks.iter().for_each(|chunk| buffer.extend_from_slice(chunk));
        *data = buffer.freeze();
        true
    }

    /// Removes and returns the bytes before `offset`.
    pub fn take_prefix(&mut self, offset: u64) -> Self {
        let mut suffix = self.extents.split_off(&offset);
        if let Some((start, data)) = self.extents.iter_mut().next_back()
            && start + data.len() as u64 > offset
        {
            suffix.insert(offset, data.split_off((offset - start) as usize));
        }
        std::mem::replace(self, Self { extents: suffix })
    }

    /// Returns the offsets from the first byte to the last.
    pub fn get_span(&self) -> Range<u64> {
        let ends = self.extents.first_key_value().zip(self.extents.last_key_value());
        ends.map_or(0..0, |((start, _), (last_offset, last_data))| *start..last_offset + last_data.len() as u64)
    }

    /// Returns the total length of the buffers.
    pub fn get_byte_count(&self) -> u64 {
        self.extents.values().map(|data| data.len() as u64).sum()
    }

    /// Returns the buffers in the order of their offsets.
    pub fn into_chunks(self) -> Vec<Bytes> {
        self.extents.into_values().collect()
    }

    /// Returns each maximal sequence of adjacent buffers with its range.
    pub fn into_runs(self) -> Vec<(Range<u64>, Vec<Bytes>)> {
        let mut runs: Vec<(Range<u64>, Vec<Bytes>)> = Vec::new();
        for (offset, data) in self.extents {
            let end = offset + data.len() as u64;
            match runs.last_mut() {
                Some((range, chunks)) if range.end == offset => {
                    range.end = end;
                    chunks.push(data);
                }
                _ => runs.push((offset..end, vec![data])),
            }
        }
        runs
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn runs_hold_the_last_write_of_each_byte(
            writes in prop::collection::vec((0..60usize, 1..20usize), 0..30),
            (start, length) in (0..60u64, 1..80u64),
            cut_offset in 0..80u64,
        ) {
            let (mut map, mut model) = (ExtentMap::default(), vec![None; 140]);
            for (index, (offset, length)) in writes.into_iter().enumerate() {
                let data = Bytes::from_iter((0..length).map(|position| (index * 20 + position) as u8));
                model.splice(offset..offset + length, data.iter().copied().map(Some));
                if !map.extend_small_extent(offset as u64, std::slice::from_ref(&data)) {
                    map.insert_extent(offset as u64, data);
                }
            }
            let prefix = map.take_prefix(cut_offset);
            prop_assert!(prefix.get_span().end <= cut_offset && map.extents.keys().all(|offset| *offset >= cut_offset));
            let mut copy = ExtentMap::default();
            copy.insert_from(&prefix, &(start..start + length));
            copy.insert_from(&map, &(start..start + length));
            let mut actual_bytes = vec![None; length as usize];
            for (range, chunks) in copy.into_runs() {
                let indexes = (range.start - start) as usize..(range.end - start) as usize;
                actual_bytes.splice(indexes, chunks.concat().into_iter().map(Some));
            }
            prop_assert_eq!(&actual_bytes[..], &model[start as usize..(start + length) as usize]);
        }
    }
}

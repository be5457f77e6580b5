//! A file's writes that are not saved yet.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use epochfs_data_client::WriteData;
use epochfs_types::Epoch;

use crate::extent_map::{ExtentMap, get_total_length, slice_chunks};
use crate::unsent_writes::UnsentWrites;

/// A file is written in *bulk* once it has taken this much without an empty buffer in between.
const MIN_BULK_BYTES: u64 = 1 << 20;

/// The writes that were buffered and not sent, and those that were sent and have not finished.
#[derive(Default)]
pub(super) struct WriteBuffer {
    pub unsent: UnsentWrites,
    /// Number of writes that wait for a turn.
    pub waiter_count: usize,
    /// By write index: the client's epoch at the start, and the data unless reads can get it from the servers.
    in_flight: BTreeMap<u64, (Epoch, Option<WriteData>)>,
    next_write_index: u64,
    /// The bytes that were buffered since the buffer was last empty.
    burst_bytes: u64,
    /// By read index: the range of a running read, and the writes that the servers may not return to it.
    overlays: BTreeMap<u64, (Range<u64>, ExtentMap)>,
    next_read_index: u64,
}

impl WriteBuffer {
    /// Adds a write to the overlays of the running reads. Call it before the write is added to `unsent`.
    ///
    /// With `has_other_writers`, an empty buffer shows only that one of them has called `fsync`.
    pub fn record_write(&mut self, offset: u64, chunks: &[Bytes], has_other_writers: bool) {
        let is_new_burst = self.is_empty() && !has_other_writers;
        self.burst_bytes = get_total_length(chunks) + if is_new_burst { 0 } else { self.burst_bytes };
        for (read_range, overlay) in self.overlays.values_mut() {
            overlay.insert_chunks(offset, chunks, read_range);
        }
    }

    pub fn is_bulk(&self) -> bool {
        self.burst_bytes >= MIN_BULK_BYTES
    }

    /// Returns whether the next write must wait for a turn, and then counts it in `waiter_count`.
    pub fn begin_turn_wait(&mut self) -> bool {
        let must_wait = self.is_bulk() && self.unsent.needs_turn();
        self.waiter_count += usize::from(must_wait);
        must_wait
    }

    /// Records that a write was sent, and returns its index.
    pub fn begin_write(&mut self, epoch: Epoch, data: Option<WriteData>) -> u64 {
        self.in_flight.insert(self.next_write_index, (epoch, data));
        self.next_write_index += 1;
        self.next_write_index - 1
    }

    pub fn finish_write(&mut self, write_index: u64) {
        self.in_flight.remove(&write_index);
    }

    pub fn get_next_write_index(&self) -> u64 {
        self.next_write_index
    }

    /// Returns the lowest index of a write that has not finished.
    pub fn get_lowest_unfinished_index(&self) -> u64 {
        self.in_flight.first_key_value().map_or(self.next_write_index, |(index, _)| *index)
    }

    /// Returns the epoch at which the oldest unfinished write has started.
    pub fn get_oldest_write_epoch(&self) -> Option<Epoch> {
        self.in_flight.values().next().map(|(epoch, _)| *epoch)
    }

    pub fn is_empty(&self) -> bool {
        self.unsent.is_empty() && self.in_flight.is_empty()
    }

    /// Starts an overlay of the unsaved bytes in `range`, unless they cover all of it and can be returned as they are.
    ///
    /// The overlay also collects later writes. Otherwise a read could combine one of them with older bytes of its block.
    pub fn begin_read(&mut self, range: Range<u64>) -> Result<Vec<Bytes>, u64> {
        let mut overlay = ExtentMap::default();
        for data in self.in_flight.values().filter_map(|(_, data)| data.as_ref()) {
            insert_write(&mut overlay, data, &range);
        }
        self.unsent.copy_range(&range, &mut overlay);
        if overlay.get_byte_count() == range.end - range.start {
            return Ok(overlay.into_chunks());
        }
        self.overlays.insert(self.next_read_index, (range, overlay));
        self.next_read_index += 1;
        Err(self.next_read_index - 1)
    }

    pub fn finish_read(&mut self, read_index: u64) -> ExtentMap {
        self.overlays.remove(&read_index).map(|(_, overlay)| overlay).unwrap_or_default()
    }
}

/// Stores the bytes of `data` that lie in `read_range`.
fn insert_write(overlay: &mut ExtentMap, data: &WriteData, read_range: &Range<u64>) {
    let WriteData::Chunks { ranges, chunks } = data else { return };
    let mut indexes = 0..0;
    for range in ranges.iter().take_while(|range| range.start < read_range.end) {
        indexes = indexes.end..indexes.end + (range.end - range.start);
        if range.end > read_range.start {
            overlay.insert_chunks(range.start, &slice_chunks(0, chunks, &indexes), read_range);
        }
    }
}

#[cfg(test)]
mod tests {
    use epochfs_map::Layout;
    use epochfs_types::DataId;
    use futures::FutureExt;

    use super::*;
    use crate::write_budget::WriteBudget;

    fn add_dirty(buffer: &mut WriteBuffer, offset: u64, text: &'static str) {
        let (budget, length, chunks) = (WriteBudget::new(1 << 20), text.len() as u64, [text.into()]);
        let share = budget.mark_unsent(budget.reserve_share(length).now_or_never().unwrap());
        let layout = Layout { data_id: DataId(1), stripe_size_bytes: 1 << 20 };
        buffer.record_write(offset, &chunks, false);
        assert!(buffer.unsent.add_write((layout, 0), (offset..offset + length, &chunks), share, &budget).is_empty());
    }

    fn begin_write(buffer: &mut WriteBuffer, bounds: &[(u64, u64)], texts: &[&'static str]) -> u64 {
        let ranges = bounds.iter().map(|(start, end)| *start..*end).collect();
        buffer.begin_write(
            Epoch(1),
            Some(WriteData::Chunks { ranges, chunks: texts.iter().copied().map(Bytes::from).collect() }),
        )
    }

    #[test]
    fn read_returns_the_newest_unsaved_bytes() {
        let mut buffer = WriteBuffer::default();
        begin_write(&mut buffer, &[(0, 6)], &["aaaaaa"]);
        begin_write(&mut buffer, &[(0, 1), (2, 3), (4, 6)], &["xb", "cc"]);
        add_dirty(&mut buffer, 5, "ddd");
        assert_eq!(buffer.begin_read(1..7).unwrap().concat(), b"abacdd");
    }

    #[test]
    fn empty_buffer_ends_a_burst_only_without_other_writers() {
        for has_other_writers in [false, true] {
            let (mut buffer, chunks) = (WriteBuffer::default(), [Bytes::from(vec![1; MIN_BULK_BYTES as usize / 2])]);
            (0..2).for_each(|_| buffer.record_write(0, &chunks, has_other_writers));
            assert_eq!(buffer.is_bulk(), has_other_writers);
        }
    }

    #[test]
    fn overlay_keeps_writes_that_start_or_finish_during_the_read() {
        let mut buffer = WriteBuffer::default();
        let write_index = begin_write(&mut buffer, &[(0, 2)], &["aa"]);
        let read_index = buffer.begin_read(0..4).unwrap_err();
        buffer.finish_write(write_index);
        add_dirty(&mut buffer, 1, "bbbb");
        buffer.unsent.take_all();
        assert!(buffer.is_empty());
        assert_eq!(buffer.finish_read(read_index).into_chunks().concat(), b"abbb");
    }
}

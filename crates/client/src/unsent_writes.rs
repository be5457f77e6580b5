//! A file's buffered writes, and the choice of those to send.
//!
//! They are kept by *window*, which is the range that one request can cover. Each window is sent by itself, so the
//! writers of different parts of a file do not shorten each other's requests.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use epochfs_data_client::{get_request_window, split_into_requests};
use epochfs_map::Layout;
use epochfs_types::MAX_EXTENT_BYTES;
use tokio::sync::OwnedSemaphorePermit;

use crate::extent_map::ExtentMap;
use crate::write_budget::{Pressure, UnsentShare, WriteBudget};

/// A sequential writer's window is cut only at multiples of this, so that its fragments need no padding.
const CUT_ALIGNMENT_BYTES: u64 = 2 << 20;
/// The alignment under high pressure. With it, 128 writers fit in the default buffer.
const MIN_CUT_ALIGNMENT_BYTES: u64 = 1 << 20;
/// No cut makes a shorter request, which would have a narrower code.
const MIN_CUT_BYTES: u64 = 512 << 10;
/// Upper limit of one window's share of the write buffer. Only tiny, scattered writes reach it.
const MAX_WINDOW_SHARE_BYTES: u64 = 2 * MAX_EXTENT_BYTES;
/// No window waits for a writer that has been silent while the others have written this much.
const MAX_WRITER_LAG_BYTES: u64 = 64 << 20;

/// Writes within one window.
pub(crate) struct Batch {
    pub extents: ExtentMap,
    /// Their share of the write buffer.
    pub permit: OwnedSemaphorePermit,
}

struct Window {
    end_offset: u64,
    extents: ExtentMap,
    share: UnsentShare,
    /// Bytes that were written twice count twice.
    written_bytes: u64,
}

impl Window {
    fn into_batch(self) -> Batch {
        Batch { extents: self.extents, permit: self.share.mark_sent() }
    }
}

#[derive(Default)]
pub(crate) struct UnsentWrites {
    /// By start offset.
    windows: BTreeMap<u64, Window>,
    /// Start offsets of the windows in which no writer has stopped.
    inactive_starts: BTreeSet<u64>,
    /// By the end offset of each open file's last write: `written_bytes` at that write.
    writers: BTreeMap<u64, u64>,
    written_bytes: u64,
    /// Whether the only writer has just completed a request sequentially. See [`WriteBudget::wait_for_turn`].
    needs_turn: bool,
    turn: Option<OwnedSemaphorePermit>,
}

impl UnsentWrites {
    pub fn is_empty(&self) -> bool {
        self.windows.is_empty()
    }

    pub fn needs_turn(&self) -> bool {
        self.needs_turn
    }

    /// Keeps `turn` until the next request is taken.
    pub fn start_turn(&mut self, turn: Option<OwnedSemaphorePermit>) {
        (self.turn, self.needs_turn) = (turn, false);
    }

    /// Buffers `chunks` at `range`, and returns the writes to send now.
    ///
    /// `previous_end_offset` is the end of the same open file's previous write.
    pub fn add_write(
        &mut self,
        (layout, previous_end_offset): (Layout, u64),
        (range, chunks): (Range<u64>, &[Bytes]),
        mut share: UnsentShare,
        budget: &WriteBudget,
    ) -> Vec<Batch> {
        self.remove_writer(previous_end_offset);
        self.written_bytes += range.end - range.start;
        self.writers.insert(range.end, self.written_bytes);
        let mut batches = Vec::new();
        for piece in split_into_requests(layout, range.clone()) {
            let (Range { start, end: end_offset }, length) =
                (get_request_window(layout, piece.start), piece.end - piece.start);
            let window = self.windows.entry(start).or_insert_with(|| Window {
                end_offset,
                extents: ExtentMap::default(),
                share: share.split_share(0),
                written_bytes: 0,
            });
            let is_merged = piece == range && window.extents.extend_small_extent(range.start, chunks);
            if !is_merged {
                window.extents.insert_chunks(range.start, chunks, &piece);
            }
            let keeps_overhead = piece.end == range.end && !is_merged;
            window.share.merge_share(share.split_share(if keeps_overhead { u64::MAX } else { length }));
            window.written_bytes += length;
            if window.written_bytes >= end_offset - start || window.share.get_byte_count() >= MAX_WINDOW_SHARE_BYTES {
                batches.extend(self.take_window(start));
            } else {
                self.update_activity(start..end_offset);
            }
        }
        let align_down = |offset: u64, alignment| offset - offset % alignment;
        let limits = match budget.get_pressure() {
            Pressure::None => None,
            // The rest can still have a full width if the file ends here.
            Pressure::Low => Some((
                align_down(range.end.saturating_sub(MIN_CUT_BYTES), CUT_ALIGNMENT_BYTES),
                self.find_slowest_writer(),
            )),
            Pressure::Medium => Some((align_down(range.end, CUT_ALIGNMENT_BYTES), u64::MAX)),
            Pressure::High | Pressure::Critical => Some((align_down(range.end, MIN_CUT_ALIGNMENT_BYTES), u64::MAX)),
        };
        if let Some((cut_offset, inactive_end_offset)) = limits {
            batches.extend(self.take_prefix(cut_offset));
            self.take_inactive_windows(inactive_end_offset, &mut batches);
        }
        if !batches.is_empty() {
            (self.turn, self.needs_turn) = (None, self.writers.len() == 1 && range.start == previous_end_offset);
        }
        if budget.get_pressure() == Pressure::Critical {
            batches.extend(self.take_all());
        }
        batches
    }

    pub fn take_all(&mut self) -> Vec<Batch> {
        std::mem::take(self).windows.into_values().map(Window::into_batch).collect()
    }

    /// Stores the bytes of `range` in `overlay`.
    pub fn copy_range(&self, range: &Range<u64>, overlay: &mut ExtentMap) {
        let windows = self.windows.range(..range.end).rev().map(|(_, window)| window);
        for window in windows.take_while(|window| window.end_offset > range.start) {
            overlay.insert_from(&window.extents, range);
        }
    }

    fn remove_writer(&mut self, offset: u64) {
        if self.writers.remove(&offset).is_some()
            && let Some((start, window)) = self.windows.range(..offset).next_back()
        {
            self.update_activity(*start..window.end_offset);
        }
    }

    fn update_activity(&mut self, window: Range<u64>) {
        match self.writers.range(window.start + 1..window.end).next() {
            Some(_) => self.inactive_starts.remove(&window.start),
            None => self.inactive_starts.insert(window.start),
        };
    }

    /// Returns the offset of the writer that is furthest behind, and may still add to all later windows.
    fn find_slowest_writer(&mut self) -> u64 {
        while let Some((&offset, &written_bytes)) = self.writers.first_key_value() {
            if self.written_bytes - written_bytes <= MAX_WRITER_LAG_BYTES {
                return offset;
            }
            self.remove_writer(offset);
        }
        u64::MAX
    }

    fn take_window(&mut self, start: u64) -> Option<Batch> {
        self.inactive_starts.remove(&start);
        Some(self.windows.remove(&start)?.into_batch())
    }

    /// Adds to `batches` some of the inactive windows that start before `end_offset`, the lowest first.
    fn take_inactive_windows(&mut self, end_offset: u64, batches: &mut Vec<Batch>) {
        let mut taken_bytes = 0;
        while taken_bytes < MAX_EXTENT_BYTES
            && let Some(start) = self.inactive_starts.first().copied().filter(|start| *start < end_offset)
            && let Some(batch) = self.take_window(start)
        {
            taken_bytes += batch.permit.num_permits() as u64;
            batches.push(batch);
        }
    }

    /// Removes the bytes before `offset` from its window, if the window has no gaps and they are enough for a request.
    fn take_prefix(&mut self, offset: u64) -> Option<Batch> {
        let (&start, Window { extents, share, written_bytes, .. }) = self.windows.range_mut(..offset).next_back()?;
        let span = extents.get_span();
        if span.start + MIN_CUT_BYTES > offset || span.end < offset || *written_bytes < span.end - span.start {
            return None;
        }
        if span.end == offset {
            return self.take_window(start);
        }
        let prefix = extents.take_prefix(offset);
        let taken_bytes = *written_bytes - extents.get_byte_count();
        let permit = share.split_share(share.get_byte_count() * taken_bytes / *written_bytes).mark_sent();
        *written_bytes -= taken_bytes;
        Some(Batch { extents: prefix, permit })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use epochfs_types::DataId;
    use futures::FutureExt;

    use super::*;

    const MIB: u64 = 1 << 20;
    const LAYOUT: Layout = Layout { data_id: DataId(1), stripe_size_bytes: 4 << 20 };

    /// Lets the ranks write in turn, while requests finish only when the buffer is full. Returns the requests' lengths.
    ///
    /// `locate_record` maps the indexes of a rank and of its record to a file index and an offset.
    fn list_request_lengths(
        (rank_count, rank_bytes, record_bytes): (u64, u64, u64),
        locate_record: impl Fn(u64, u64) -> (u64, u64),
    ) -> Vec<u64> {
        let (budget, record) = (WriteBudget::new(256 * MIB), [Bytes::from(vec![1; record_bytes as usize])]);
        let mut files = BTreeMap::<u64, UnsentWrites>::new();
        let (mut permits, mut lengths) = (VecDeque::new(), Vec::new());
        for record_index in 0..rank_bytes / record_bytes {
            for rank in 0..rank_count {
                let share = loop {
                    match budget.reserve_share(record_bytes).now_or_never() {
                        Some(permit) => break budget.mark_unsent(permit),
                        None => drop(permits.pop_front().expect("unsent writes fill the buffer")),
                    }
                };
                let (file_index, offset) = locate_record(rank, record_index);
                let position = (LAYOUT, locate_record(rank, record_index.saturating_sub(1)).1 + record_bytes);
                let file = files.entry(file_index).or_default();
                for batch in file.add_write(position, (offset..offset + record_bytes, &record), share, &budget) {
                    lengths.push(batch.extents.get_byte_count());
                    permits.push_back(batch.permit);
                }
            }
        }
        lengths.extend(files.values_mut().flat_map(UnsentWrites::take_all).map(|batch| batch.extents.get_byte_count()));
        drop(permits);
        let expected_bytes = rank_count * (rank_bytes - rank_bytes % record_bytes);
        assert_eq!((lengths.iter().sum::<u64>(), budget.get_unsaved_bytes()), (expected_bytes, 0));
        lengths
    }

    #[test]
    fn sequential_writers_fill_large_requests_when_the_buffer_is_full() {
        for record_bytes in [500, 4096, 8192, 47_008, 3 * MIB / 2 - 1] {
            for is_shared in [false, true] {
                let lengths = list_request_lengths((128, 6 * MIB, record_bytes), |rank, index| match is_shared {
                    true => (0, rank * 6 * MIB + index * record_bytes),
                    false => (rank, index * record_bytes),
                });
                let mean_bytes = lengths.iter().sum::<u64>() / lengths.len() as u64;
                let min_bytes = *lengths.iter().min().unwrap();
                assert!(
                    mean_bytes >= MIB && min_bytes >= MIN_CUT_BYTES,
                    "record_bytes {record_bytes}, is_shared {is_shared}: mean_bytes {mean_bytes}, min_bytes {min_bytes}"
                );
            }
        }
    }

    #[test]
    fn single_writer_fills_whole_windows() {
        assert_eq!(list_request_lengths((1, 16 * MIB, 8192), |_, index| (0, index * 8192)), [4 * MIB; 4]);
    }

    #[test]
    fn interleaved_records_of_one_window_are_sent_together() {
        // These 8 of 16 ranks own half of each window.
        let lengths = list_request_lengths((8, 64 * MIB, 65_536), |rank, index| (0, (index * 16 + rank * 2) * 65_536));
        assert_eq!(lengths, [2 * MIB; 256]);
    }

    /// Returns the lengths of the requests for `records` of 64 KiB, each a rank and an offset, on servers without delay.
    fn list_lengths_without_backlog(records: impl Iterator<Item = (u64, u64)>) -> Vec<u64> {
        let (budget, record) = (WriteBudget::new(256 * MIB), [Bytes::from(vec![1; 65_536])]);
        let (mut file, mut end_offsets, mut lengths) = (UnsentWrites::default(), BTreeMap::new(), Vec::new());
        for (rank, offset) in records {
            let share = budget.mark_unsent(budget.reserve_share(65_536).now_or_never().unwrap());
            let position = (LAYOUT, end_offsets.insert(rank, offset + 65_536).unwrap_or(0));
            let batches = file.add_write(position, (offset..offset + 65_536, &record), share, &budget);
            lengths.extend(batches.iter().map(|batch| batch.extents.get_byte_count()));
        }
        lengths
    }

    #[test]
    fn window_waits_for_a_slower_rank() {
        // These 2 of 8 ranks own a quarter of each window, and take turns of 16 MiB.
        let list_turn =
            |rank: u64, turn: u64| (turn * 256..).take(256).map(move |index| (rank, (index * 8 + rank) << 16));
        let turns = (0..8).flat_map(|turn| list_turn(0, turn).chain(list_turn(4, turn).skip(usize::from(turn == 0))));
        let lengths = list_lengths_without_backlog(list_turn(4, 0).take(1).chain(turns));
        assert!(lengths.len() > 200 && lengths.iter().all(|length| *length == MIB), "{lengths:?}");
    }

    #[test]
    fn silent_writer_delays_other_windows_only_for_a_while() {
        let records = [(0, 0)].into_iter().chain((1..1400).map(|index| (1, index << 18)));
        let sent_bytes: u64 = list_lengths_without_backlog(records).iter().sum();
        assert!((1400 << 16) - sent_bytes < 10 * MIB, "sent_bytes {sent_bytes}");
    }

    #[test]
    fn writers_proceed_when_their_windows_exceed_the_buffer() {
        assert!(list_request_lengths((2000, MIB / 4, 65_536), |rank, index| (rank, index * 65_536)).len() >= 2000);
    }
}

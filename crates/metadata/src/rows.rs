//! An ordered table of rows on redb, behind a journaled write-back cache.
//!
//! Directory entries have random keys, so writing each one to the B-tree would copy one page per entry. Instead, a
//! transaction appends its changed rows to a journal as one record, and the rows stay in memory. When the journal has
//! grown, a sweep writes the cached rows to the B-tree in key order, a few with each transaction. Rows that change
//! often or exist briefly reach the B-tree at most once per sweep. See `journal/design/metadata-storage.md`.
//!
//! Invariant: replaying the journal over the B-tree gives the current rows.

mod pending_changes;

use std::hash::Hasher;
use std::ops::RangeInclusive;

use epochfs_raft::{StateError, Table};
use epochfs_types::{FeatureVersion, compute_checksum};
use itertools::{EitherOrBoth, Itertools};
use redb::{ReadOnlyTable, ReadTransaction, ReadableTable, TableError, WriteTransaction};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use self::pending_changes::PendingChanges;
use crate::row_cache::{CachedRow, RowCache};

const ROW_TABLE: Table = Table::new("rows");
const JOURNAL_TABLE: Table = Table::new("journal");

/// Journal bytes after which the next sweep starts. The cache's memory is of the same order.
pub const SWEEP_THRESHOLD_BYTES: usize = 256 << 20;

/// A sweep writes at least one row for this many new journal bytes.
const JOURNAL_BYTES_PER_SWEPT_ROW: usize = 256;

/// The key of a row: its kind and two integers. The stored encoding has the same order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key(pub u8, pub u64, pub u64);

impl Key {
    const MAX: Self = Self(u8::MAX, u64::MAX, u64::MAX);

    fn encode(self) -> [u8; 17] {
        let mut bytes = [self.0; 17];
        bytes[1..9].copy_from_slice(&self.1.to_be_bytes());
        bytes[9..].copy_from_slice(&self.2.to_be_bytes());
        bytes
    }

    fn decode(bytes: &[u8]) -> Result<Self, StateError> {
        let bytes: &[u8; 17] = bytes.try_into()?;
        Ok(Self(bytes[0], u64::from_be_bytes(bytes[1..9].try_into()?), u64::from_be_bytes(bytes[9..].try_into()?)))
    }
}

/// A change in a journal record: the key, and the new value unless the row is removed.
type JournalChange<'a> = (Key, Option<&'a [u8]>);

struct Sweep {
    /// The cached rows below this key have been written.
    next_key: Key,
    /// The journal records below this one are obsolete when the sweep ends.
    first_sequence: u64,
    /// Each transaction writes at least this number of rows.
    min_row_count: usize,
}

/// What one transaction writes: journal records, and a part of a sweep.
#[derive(Default)]
pub struct RowChanges {
    first_sequence: u64,
    records: Vec<Vec<u8>>,
    /// Encoded like a record.
    swept_rows: Vec<u8>,
    obsolete_sequence_end: Option<u64>,
}

impl RowChanges {
    #[cfg(test)]
    pub fn list_journal_changes(&self) -> Vec<JournalChange<'_>> {
        self.records.iter().flat_map(|record| decode_changes(record)).collect::<Result<_, _>>().unwrap()
    }

    /// Writes the records and the swept rows, and removes the journal records that those make obsolete.
    pub fn write(&self, transaction: &WriteTransaction) -> Result<(), StateError> {
        let mut journal_table = transaction.open_table(JOURNAL_TABLE)?;
        for (sequence, record) in (self.first_sequence..).zip(&self.records) {
            journal_table.insert(sequence.to_be_bytes().as_slice(), record.as_slice())?;
        }
        let mut row_table = transaction.open_table(ROW_TABLE)?;
        for change in decode_changes(&self.swept_rows) {
            match change? {
                (key, Some(value)) => row_table.insert(key.encode().as_slice(), value)?,
                (key, None) => row_table.remove(key.encode().as_slice())?,
            };
        }
        if let Some(end) = self.obsolete_sequence_end {
            journal_table.retain_in(..end.to_be_bytes().as_slice(), |_, _| false)?;
        }
        Ok(())
    }
}

/// The rows as of the last change, also if that is not in the journal yet.
#[derive(Default)]
pub struct Rows {
    /// The encoding of new values.
    pub feature_version: FeatureVersion,
    /// `None` until the first transaction has created the table.
    stored_rows: Option<ReadOnlyTable<&'static [u8], &'static [u8]>>,
    cached_rows: RowCache,
    pending_changes: PendingChanges,
    /// Number of cached rows at the last transaction, without those that it has swept.
    initial_row_count: usize,
    /// The cached rows that the running transaction writes to the B-tree.
    swept_keys: Vec<Key>,
    value_buffer: Vec<u8>,
    next_sequence: u64,
    /// Bytes that were added to the journal since the last sweep started.
    unswept_bytes: usize,
    sweep: Option<Sweep>,
}

impl Rows {
    /// Opens the rows of `transaction`, and replays its journal.
    pub fn load(transaction: &ReadTransaction) -> Result<Self, StateError> {
        let mut rows = Self::default();
        let journal_table = match transaction.open_table(JOURNAL_TABLE) {
            Err(TableError::TableDoesNotExist(_)) => return Ok(rows),
            result => result?,
        };
        rows.stored_rows = Some(transaction.open_table(ROW_TABLE)?);
        for entry in journal_table.iter()? {
            let (sequence, record) = entry?;
            rows.next_sequence = u64::from_be_bytes(sequence.value().try_into()?) + 1;
            rows.unswept_bytes += record.value().len();
            for change in decode_changes(record.value()) {
                let (key, value) = change?;
                rows.cached_rows.insert_row(key, false).value = value.map(Box::from);
            }
        }
        rows.initial_row_count = rows.cached_rows.count_rows();
        Ok(rows)
    }

    /// Returns the number of rows in memory.
    pub fn get_cached_row_count(&self) -> usize {
        self.cached_rows.count_rows()
    }

    /// Returns the value of the row `key`.
    pub fn get<T: DeserializeOwned>(&self, key: Key) -> Result<Option<T>, StateError> {
        if let Some(row) = self.cached_rows.get_row(key) {
            return row.value.as_deref().map(decode_value).transpose();
        }
        let Some(stored_rows) = &self.stored_rows else { return Ok(None) };
        stored_rows.get(key.encode().as_slice())?.map(|value| decode_value(value.value())).transpose()
    }

    /// Loads the cached rows of `keys` into the processor's cache, with overlapping misses.
    pub fn prefetch_rows(&self, keys: &[Key]) {
        let values = Vec::from_iter(keys.iter().filter_map(|key| self.cached_rows.get_row(*key)?.value.as_deref()));
        values.iter().for_each(|value| _ = std::hint::black_box((value.first().copied(), value.last().copied())));
    }

    /// Returns the first `limit` rows within `keys`.
    pub fn scan<T: DeserializeOwned>(
        &self,
        keys: RangeInclusive<Key>,
        limit: usize,
    ) -> Result<Vec<(Key, T)>, StateError> {
        self.scan_with(keys, limit, decode_value)
    }

    /// Returns a digest of the keys and values of all rows, or the first error of `check_abort`.
    pub fn compute_digest(&self, check_abort: &dyn Fn() -> Result<(), StateError>) -> Result<u64, StateError> {
        const PAGE_ROW_COUNT: usize = 4096;
        /// The pages that take about a second.
        const PAGES_PER_CHECK: u64 = 256;
        let (mut hasher, mut first_key, mut page_count) = (SipHasher13::new(), Some(Key::default()), 0);
        while let Some(key) = first_key {
            page_count += 1;
            if page_count % PAGES_PER_CHECK == 0 {
                check_abort()?;
            }
            let mut rows = self.scan_with(key..=Key::MAX, PAGE_ROW_COUNT + 1, |value| Ok(compute_checksum(value)))?;
            first_key = rows.get(PAGE_ROW_COUNT).map(|(key, _)| *key);
            rows.truncate(PAGE_ROW_COUNT);
            for (key, checksum) in rows {
                hasher.write(&key.encode());
                hasher.write(&checksum.to_le_bytes());
            }
        }
        Ok(hasher.finish())
    }

    fn scan_with<T>(
        &self,
        keys: RangeInclusive<Key>,
        limit: usize,
        decode_value: impl Fn(&[u8]) -> Result<T, StateError>,
    ) -> Result<Vec<(Key, T)>, StateError> {
        let (first_key, last_key) = (keys.start().encode(), keys.end().encode());
        let stored_range = self.stored_rows.as_ref().map(|table| table.range(&first_key[..]..=&last_key[..]));
        let stored_rows = stored_range.transpose()?.into_iter().flatten().map(|entry| {
            let (key, value) = entry?;
            Ok::<_, StateError>((Key::decode(key.value())?, value))
        });
        stored_rows.process_results(|stored_rows| {
            let merged_rows =
                stored_rows.merge_join_by(self.cached_rows.iter_range(keys), |left, right| left.0.cmp(&right.0));
            let decoded_rows = merged_rows.filter_map(|row| match row {
                EitherOrBoth::Left((key, value)) => Some(decode_value(value.value()).map(|value| (key, value))),
                EitherOrBoth::Right((key, row)) | EitherOrBoth::Both(_, (key, row)) => {
                    Some(decode_value(row.value.as_deref()?).map(|value| (key, value)))
                }
            });
            decoded_rows.take(limit).collect()
        })?
    }

    /// Sets the value of the row `key`.
    pub fn put<T: Serialize>(&mut self, key: Key, value: &T) {
        self.set_value(key, value, false);
    }

    /// Like [`Rows::put`], for a row that does not exist. If it is removed before the next sweep, it costs no I/O.
    pub fn put_new<T: Serialize>(&mut self, key: Key, value: &T) {
        self.set_value(key, value, true);
    }

    fn set_value<T: Serialize>(&mut self, key: Key, value: &T, is_new: bool) {
        self.value_buffer.clear();
        self.value_buffer = self.feature_version.append_stored(std::mem::take(&mut self.value_buffer), value);
        self.pending_changes.add_change(key, Some(&self.value_buffer));
        let row = self.cached_rows.insert_row(key, is_new);
        row.is_swept = false;
        match &mut row.value {
            Some(value) if value.len() == self.value_buffer.len() => value.copy_from_slice(&self.value_buffer),
            value => *value = Some(self.value_buffer[..].into()),
        }
    }

    /// Removes the row `key`.
    pub fn remove(&mut self, key: Key) {
        self.pending_changes.add_change(key, None);
        if !self.cached_rows.drop_row_if(key, |row| row.is_new) {
            *self.cached_rows.insert_row(key, false) = CachedRow::default();
        }
    }

    fn start_sweep(&mut self, min_row_count: usize) {
        self.sweep = Some(Sweep { next_key: Key::default(), first_sequence: self.next_sequence, min_row_count });
        self.unswept_bytes = 0;
    }

    /// Starts a fast sweep if it fits in `available_bytes`, and returns the number of transactions that finish it.
    ///
    /// Only a sweep frees the space of removed rows.
    pub fn start_fast_sweep(&mut self, available_bytes: u64) -> usize {
        /// The B-tree's pages can be half empty, and their sizes are powers of two.
        const EXPANSION_FACTOR: usize = 3;
        /// A row copies a few pages of 4 KiB, which a later transaction reuses.
        const AVAILABLE_BYTES_PER_ROW: u64 = 64 << 10;
        const MAX_ROW_COUNT: u64 = 4096;
        let values = self.cached_rows.iter_range(Key::default()..=Key::MAX).filter_map(|(_, row)| row.value.as_ref());
        let cached_bytes: usize = values.map(|value| size_of::<Key>() + value.len()).sum();
        if (cached_bytes * EXPANSION_FACTOR) as u64 >= available_bytes {
            return 0;
        }
        let row_count = (available_bytes / AVAILABLE_BYTES_PER_ROW).clamp(1, MAX_ROW_COUNT) as usize;
        self.start_sweep(row_count);
        self.cached_rows.count_rows() / row_count + 1
    }

    /// Returns what the next transaction must write. Rows may change before [`Rows::finish_transaction`].
    pub fn take_changes(&mut self, sweep_threshold_bytes: usize) -> RowChanges {
        let (first_sequence, records) = (self.next_sequence, self.pending_changes.take_records());
        let record_bytes: usize = records.iter().map(Vec::len).sum();
        if self.sweep.is_none() && self.unswept_bytes > sweep_threshold_bytes {
            self.start_sweep(1);
        }
        self.next_sequence += records.len() as u64;
        self.unswept_bytes += record_bytes;
        // A sweep outpaces the growth of the cache, and also advances while only the journal grows.
        let added_row_count = self.cached_rows.count_rows().saturating_sub(self.initial_row_count);
        let swept_row_count = 1 + (added_row_count * 3 / 2).max(record_bytes / JOURNAL_BYTES_PER_SWEPT_ROW);
        let mut changes = RowChanges { first_sequence, records, ..RowChanges::default() };
        self.initial_row_count = self.cached_rows.count_rows() - self.advance_sweep(swept_row_count, &mut changes);
        changes
    }

    /// Adds up to `row_count_target` or [`Sweep::min_row_count`] rows to `changes`, and returns their number.
    fn advance_sweep(&mut self, row_count_target: usize, changes: &mut RowChanges) -> usize {
        let Some(sweep) = &mut self.sweep else { return 0 };
        let mut remaining_keys = self.cached_rows.iter_range(sweep.next_key..=Key::MAX).map(|(key, _)| key);
        self.swept_keys = remaining_keys.by_ref().take(row_count_target.max(sweep.min_row_count)).collect();
        match remaining_keys.next() {
            Some(key) => sweep.next_key = key,
            None => changes.obsolete_sequence_end = self.sweep.take().map(|sweep| sweep.first_sequence),
        }
        drop(remaining_keys);
        for &key in &self.swept_keys {
            let row = self.cached_rows.insert_row(key, false);
            (row.is_new, row.is_swept) = (false, true);
            append_encoded(&mut changes.swept_rows, &(key, row.value.as_deref().map(ByteString)));
        }
        self.swept_keys.len()
    }

    /// Switches to `transaction`, which shows the last one, and drops the swept rows from memory.
    pub fn finish_transaction(&mut self, transaction: &ReadTransaction) -> Result<(), StateError> {
        self.stored_rows = Some(transaction.open_table(ROW_TABLE)?);
        for key in std::mem::take(&mut self.swept_keys) {
            self.cached_rows.drop_row_if(key, |row| row.is_swept);
        }
        Ok(())
    }
}

/// Has the encoding of `[u8]`, but is copied as a whole instead of byte by byte.
struct ByteString<'a>(&'a [u8]);

impl Serialize for ByteString<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

fn append_encoded<T: Serialize>(buffer: &mut Vec<u8>, value: &T) {
    // `postcard::to_extend` would copy byte by byte.
    *buffer = postcard::serialize_with_flavor(value, std::mem::take(buffer)).expect("encoding into memory cannot fail");
}

fn decode_changes(mut bytes: &[u8]) -> impl Iterator<Item = Result<JournalChange<'_>, StateError>> {
    std::iter::from_fn(move || {
        let result = (!bytes.is_empty()).then(|| postcard::take_from_bytes(std::mem::take(&mut bytes)))?;
        Some(result.map_err(Into::into).map(|(change, remaining_bytes)| {
            bytes = remaining_bytes;
            change
        }))
    })
}

fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, StateError> {
    Ok(epochfs_types::decode_stored(bytes)?)
}

//! Copies a state database in chunks, so that memory use does not depend on the size of the state.
//!
//! The receiver stores only the differences from its own state, so it needs no room for a second copy. It frees
//! their space while it installs them.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use epochfs_runtime::Disk;
use redb::{
    Database, ReadTransaction, ReadableDatabase, ReadableTable, StorageError, TableError, TableHandle, WriteTransaction,
};
use serde::{Deserialize, Serialize};

use crate::state::store::{decode_snapshot_meta, read_snapshot_meta};
use crate::storage::database::RECORDS;
use crate::storage::disk_queue::DiskQueue;
use crate::types::{SnapshotMeta, TypeConfig};
use crate::{StateError, Table};

pub(crate) type Snapshot = openraft::type_config::alias::SnapshotOf<TypeConfig, StateView>;

const INCOMING_FILE_NAME: &str = "raft-incoming-snapshot";
/// A chunk ends with the row that reaches this size.
const CHUNK_BYTES: usize = 1 << 20;

/// Consecutive rows of one table.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    table_name: String,
    rows: Vec<(Bytes, Bytes)>,
}

/// The keys of one table after `previous_key`, up to the last of `rows`. Without rows, it extends to the table's end.
struct KeyRange<'a> {
    table_name: &'a str,
    previous_key: Option<&'a [u8]>,
    rows: &'a [(Bytes, Bytes)],
}

enum Difference<'a> {
    Row {
        key: &'a [u8],
        value: &'a [u8],
    },
    /// See [`remove_rows`].
    Removal {
        start_key: &'a [u8],
        end_key: &'a [u8],
    },
}

/// The differences of one [`KeyRange`].
#[derive(Default, Serialize, Deserialize)]
struct RangeChanges {
    table_name: String,
    /// Arguments of [`remove_rows`].
    removals: Vec<(Bytes, Bytes)>,
    rows: Vec<(Bytes, Bytes)>,
}

/// Removes the rows from `start_key` that precede `end_key`. An empty `end_key` means the table's end.
fn remove_rows(table: &mut redb::Table<&[u8], &[u8]>, start_key: &[u8], end_key: &[u8]) -> Result<(), StorageError> {
    let end = if end_key.is_empty() { Bound::Unbounded } else { Bound::Excluded(end_key) };
    loop {
        let rows = table.range((Bound::Included(start_key), end))?;
        let Some(key) = rows.map(|row| row.map(|(key, _)| key.value().to_vec())).next() else { return Ok(()) };
        table.remove(&key?[..])?;
    }
}

impl KeyRange<'_> {
    /// Calls `visit` with each change that the range needs in `base`. Its time depends only on the number of `rows`.
    fn visit_differences(
        &self,
        base: &ReadTransaction,
        mut visit: impl FnMut(Difference) -> Result<(), StorageError>,
    ) -> Result<(), StateError> {
        let mut rows = self.rows.iter().map(|(key, value)| (&key[..], &value[..])).peekable();
        match base.open_table(Table::new(self.table_name)) {
            Err(TableError::TableDoesNotExist(_)) => {}
            table => {
                let (table, start) = (table?, self.previous_key.map_or(Bound::Unbounded, Bound::Excluded));
                let end = self.rows.last().map_or(Bound::Unbounded, |(key, _)| Bound::Included(&key[..]));
                let mut base_rows = table.range((start, end))?;
                while let Some((base_key, base_value)) = base_rows.next().transpose()? {
                    let start_key = base_key.value();
                    while let Some((key, value)) = rows.next_if(|(key, _)| *key < start_key) {
                        visit(Difference::Row { key, value })?;
                    }
                    match rows.next_if(|(key, _)| *key == start_key) {
                        Some((_, value)) if value == base_value.value() => {}
                        Some((key, value)) => visit(Difference::Row { key, value })?,
                        None => {
                            let next_key = rows.peek().map(|(key, _)| *key);
                            visit(Difference::Removal { start_key, end_key: next_key.unwrap_or_default() })?;
                            let Some(next_key) = next_key else { break };
                            base_rows = table.range((Bound::Included(next_key), end))?;
                        }
                    }
                }
            }
        }
        Ok(rows.try_for_each(|(key, value)| visit(Difference::Row { key, value }))?)
    }

    /// Replaces the range in `transaction`, which has started from `base`.
    fn apply_differences(&self, base: &ReadTransaction, transaction: &WriteTransaction) -> Result<(), StateError> {
        let mut table = transaction.open_table(Table::new(self.table_name))?;
        self.visit_differences(base, |difference| match difference {
            Difference::Row { key, value } => table.insert(key, value).map(drop),
            Difference::Removal { start_key, end_key } => remove_rows(&mut table, start_key, end_key),
        })
    }

    fn collect_differences(&self, base: &ReadTransaction) -> Result<RangeChanges, StateError> {
        let mut changes = RangeChanges { table_name: self.table_name.to_owned(), ..Default::default() };
        self.visit_differences(base, |difference| {
            let (list, pair) = match difference {
                Difference::Row { key, value } => (&mut changes.rows, [key, value]),
                Difference::Removal { start_key, end_key } => (&mut changes.removals, [start_key, end_key]),
            };
            list.push(pair.map(Bytes::copy_from_slice).into());
            Ok(())
        })?;
        Ok(changes)
    }
}

/// What distinguishes a received snapshot from the receiver's state at the start of the transfer.
struct ReceivedChanges {
    ranges: DiskQueue<RangeChanges>,
    table_names: Vec<String>,
    /// All rows of [`RECORDS`].
    records: BTreeMap<Bytes, Bytes>,
}

/// Converts consecutive chunks to ranges that cover all keys of their tables.
#[derive(Default)]
struct RangeCursor {
    /// The table of the last chunk, and its last key so far.
    position: Option<(String, Option<Bytes>)>,
}

impl RangeCursor {
    /// Calls `visit` with the ranges up to the end of `chunk`, which is `None` after the last one.
    fn visit_ranges(
        &mut self,
        chunk: Option<&Chunk>,
        mut visit: impl FnMut(KeyRange) -> Result<(), StateError>,
    ) -> Result<(), StateError> {
        let next_name = chunk.map(|chunk| &chunk.table_name);
        if let Some((table_name, last_key)) = &self.position.take_if(|(name, _)| Some(&*name) != next_name) {
            visit(KeyRange { table_name, previous_key: last_key.as_deref(), rows: &[] })?;
        }
        let Some(Chunk { table_name, rows }) = chunk else { return Ok(()) };
        if table_name.is_empty() {
            return Err("a snapshot chunk has an empty table_name".into());
        }
        let (_, last_key) = self.position.get_or_insert_with(|| (table_name.clone(), None));
        let Some((key, _)) = rows.last() else { return Ok(()) };
        visit(KeyRange { table_name, previous_key: last_key.replace(key.clone()).as_deref(), rows })
    }
}

/// The contents of a state database at one moment, which can be read once.
pub(crate) struct StateView {
    transaction: ReadTransaction,
    /// Keeps the file open.
    _database: Arc<Database>,
    unread_table_names: Vec<String>,
    /// The last key that was read from the last of `unread_table_names`.
    last_key: Option<Bytes>,
    /// Only a received snapshot has them. `transaction` then shows the receiver's earlier state.
    changes: Option<ReceivedChanges>,
}

impl StateView {
    pub fn new(database: Arc<Database>) -> Result<Self, StateError> {
        let transaction = database.begin_read()?;
        let unread_table_names = transaction.list_tables()?.map(|table| table.name().to_owned()).collect();
        Ok(Self { transaction, _database: database, unread_table_names, last_key: None, changes: None })
    }

    pub fn read_meta(&self) -> Result<SnapshotMeta, StateError> {
        match &self.changes {
            Some(changes) => decode_snapshot_meta(&changes.records),
            None => read_snapshot_meta(&self.transaction),
        }
    }

    /// Returns the next chunk, or `None` at the end. Every table has at least one chunk.
    pub fn read_chunk(&mut self) -> Result<Option<Chunk>, StateError> {
        let Some(table_name) = self.unread_table_names.last().cloned() else { return Ok(None) };
        let table = self.transaction.open_table(Table::new(&table_name))?;
        let last_key = self.last_key.take();
        let start = last_key.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
        let mut chunk = Chunk { table_name, rows: Vec::new() };
        let mut total_bytes = 0;
        for row in table.range((start, Bound::<&[u8]>::Unbounded))? {
            let (key, value) = row?;
            let (key, value) = (Bytes::copy_from_slice(key.value()), Bytes::copy_from_slice(value.value()));
            total_bytes += key.len() + value.len() + size_of::<(Bytes, Bytes)>();
            chunk.rows.push((key.clone(), value));
            if total_bytes >= CHUNK_BYTES {
                self.last_key = Some(key);
                return Ok(Some(chunk));
            }
        }
        self.unread_table_names.pop();
        Ok(Some(chunk))
    }

    /// Replaces the contents of `database`, atomically and durably. It writes only the rows that differ.
    pub fn copy_to(self, database: &Database) -> Result<(), StateError> {
        let transaction = database.begin_write()?;
        self.write_to(&database.begin_read()?, &transaction)?;
        Ok(transaction.commit()?)
    }

    /// Replaces the contents of `transaction`, which has started from `current`.
    fn write_to(mut self, current: &ReadTransaction, transaction: &WriteTransaction) -> Result<(), StateError> {
        let table_names = self.unread_table_names.clone();
        // For a received snapshot, this undoes the entries that the receiver has applied during the transfer.
        let mut cursor = RangeCursor::default();
        let apply_range = |range: KeyRange| range.apply_differences(current, transaction);
        while let Some(chunk) = self.read_chunk()? {
            cursor.visit_ranges(Some(&chunk), apply_range)?;
        }
        cursor.visit_ranges(None, apply_range)?;
        delete_other_tables(transaction, &table_names)?;
        let Some(mut changes) = self.changes else { return Ok(()) };
        while let Some(RangeChanges { table_name, removals, rows }) = changes.ranges.pop_record()? {
            let mut table = transaction.open_table(Table::new(&table_name))?;
            removals.iter().try_for_each(|(start_key, end_key)| remove_rows(&mut table, start_key, end_key))?;
            rows.iter().try_for_each(|(key, value)| table.insert(&key[..], &value[..]).map(drop))?;
        }
        delete_other_tables(transaction, &changes.table_names)
    }
}

/// Deletes the tables that are not in `table_names`.
fn delete_other_tables(transaction: &WriteTransaction, table_names: &[String]) -> Result<(), StateError> {
    let is_obsolete = |table: &redb::UntypedTableHandle| !table_names.iter().any(|name| name == table.name());
    for table in Vec::from_iter(transaction.list_tables()?.filter(is_obsolete)) {
        transaction.delete_table(table)?;
    }
    Ok(())
}

/// A snapshot that is being received into temporary files.
pub(crate) struct IncomingSnapshot {
    changes: ReceivedChanges,
    /// Keeps the state database from reusing pages.
    base: StateView,
    cursor: RangeCursor,
    pub transfer_id: u64,
    pub chunk_count: u64,
}

impl IncomingSnapshot {
    pub fn create(disk: Arc<dyn Disk>, transfer_id: u64, base: StateView) -> Self {
        let ranges = DiskQueue::new(disk, INCOMING_FILE_NAME);
        let changes = ReceivedChanges { ranges, table_names: Vec::new(), records: BTreeMap::new() };
        Self { changes, base, cursor: RangeCursor::default(), transfer_id, chunk_count: 0 }
    }

    pub fn add_chunk(&mut self, chunk: &Chunk) -> Result<(), StateError> {
        self.store_ranges(Some(chunk))?;
        self.chunk_count += 1;
        Ok(())
    }

    fn store_ranges(&mut self, chunk: Option<&Chunk>) -> Result<(), StateError> {
        let ReceivedChanges { ranges, table_names, records } = &mut self.changes;
        self.cursor.visit_ranges(chunk, |range| {
            if range.previous_key.is_none() {
                table_names.push(range.table_name.to_owned());
            }
            if range.table_name == RECORDS.name() {
                records.extend(range.rows.iter().cloned());
            }
            ranges.push_record(&range.collect_differences(&self.base.transaction)?)
        })
    }

    pub fn into_view(mut self) -> Result<StateView, StateError> {
        self.store_ranges(None)?;
        Ok(StateView { changes: Some(self.changes), ..self.base })
    }
}

#[cfg(test)]
mod tests {
    use epochfs_runtime::DirectoryDisk;
    use epochfs_types::compute_checksum;

    use super::*;
    use crate::storage::database::open_database;

    /// Changes, adds and removes tables and rows, as a function of `seed`. A full table has several chunks.
    fn change_rows(database: &Database, seed: u8) {
        let choose_action = |table_index, key| compute_checksum(&[seed, table_index, key]) % 1009 % 5;
        let transaction = database.begin_write().unwrap();
        for (table_index, table) in (0..).zip(["a", "b", "raft", "z"].map(Table::new)) {
            let table_action = choose_action(table_index, u8::MAX);
            if table_action < 2 {
                transaction.delete_table(table).unwrap();
            }
            let Some(mut table) = (table_action > 0).then(|| transaction.open_table(table).unwrap()) else { continue };
            for key in (0..40).filter(|_| table_action > 1) {
                match choose_action(table_index, key) {
                    0 => drop(table.remove(&[key][..]).unwrap()),
                    1 => drop(table.insert(&[key][..], &[seed][..]).unwrap()),
                    2 => drop(table.insert(&[key][..], &vec![key; CHUNK_BYTES / 5][..]).unwrap()),
                    _ => {}
                }
            }
        }
        transaction.commit().unwrap();
    }

    fn read_tables(database: &Arc<Database>) -> BTreeMap<String, Vec<(Bytes, u32)>> {
        let (mut view, mut tables) = (StateView::new(database.clone()).unwrap(), BTreeMap::<_, Vec<_>>::new());
        while let Some(Chunk { table_name, rows }) = view.read_chunk().unwrap() {
            let checksums = rows.into_iter().map(|(key, value)| (key, compute_checksum(&value)));
            tables.entry(table_name).or_default().extend(checksums);
        }
        tables
    }

    #[test]
    fn installed_state_equals_the_senders_also_if_the_receiver_changes_meanwhile() {
        let directory = tempfile::tempdir().unwrap();
        let disk = Arc::new(DirectoryDisk::open(directory.path()).unwrap());
        let [sender, receiver] =
            ["sender", "receiver"].map(|name| Arc::new(open_database(&*disk, name, 32 << 20).unwrap()));
        for seed in 0..24 {
            change_rows(&sender, seed);
            let mut view = StateView::new(sender.clone()).unwrap();
            let mut incoming = IncomingSnapshot::create(disk.clone(), 1, StateView::new(receiver.clone()).unwrap());
            while let Some(chunk) = view.read_chunk().unwrap() {
                incoming.add_chunk(&chunk).unwrap();
            }
            if seed % 2 == 1 {
                change_rows(&receiver, 100 + seed);
            }
            incoming.into_view().unwrap().copy_to(&receiver).unwrap();
            assert_eq!(read_tables(&receiver), read_tables(&sender), "seed is {seed}");
        }
    }
}

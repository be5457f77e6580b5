//! Copies a state database in chunks, so that memory use does not depend on the size of the state.

use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use epochfs_runtime::Disk;
use redb::{Database, Durability, ReadTransaction, ReadableDatabase, ReadableTable, TableHandle, WriteTransaction};
use serde::{Deserialize, Serialize};

use crate::database::{create_database, remove_if_present};
use crate::state_store::read_snapshot_meta;
use crate::types::SnapshotMeta;
use crate::{StateError, Table};

const INCOMING_FILE_NAME: &str = "raft-incoming-snapshot";
const INCOMING_CACHE_BYTES: usize = 32 << 20;
/// A chunk ends with the row that reaches this size.
const CHUNK_BYTES: usize = 1 << 20;

/// Consecutive rows of one table.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    table_name: String,
    rows: Vec<(Bytes, Bytes)>,
}

impl Chunk {
    fn write_to(&self, transaction: &WriteTransaction) -> Result<(), StateError> {
        if self.table_name.is_empty() {
            return Err("a snapshot chunk has an empty table_name".into());
        }
        let mut table = transaction.open_table(Table::new(&self.table_name))?;
        for (key, value) in &self.rows {
            table.insert(&key[..], &value[..])?;
        }
        Ok(())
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
}

impl StateView {
    pub fn new(database: Arc<Database>) -> Result<Self, StateError> {
        let transaction = database.begin_read()?;
        let unread_table_names = transaction.list_tables()?.map(|table| table.name().to_owned()).collect();
        Ok(Self { transaction, _database: database, unread_table_names, last_key: None })
    }

    pub fn read_meta(&self) -> Result<SnapshotMeta, StateError> {
        read_snapshot_meta(&self.transaction)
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

    /// Replaces the contents of `database`, atomically and durably.
    pub fn copy_to(mut self, database: &Database) -> Result<(), StateError> {
        let transaction = database.begin_write()?;
        for table in transaction.list_tables()?.collect::<Vec<_>>() {
            transaction.delete_table(table)?;
        }
        while let Some(chunk) = self.read_chunk()? {
            chunk.write_to(&transaction)?;
        }
        Ok(transaction.commit()?)
    }
}

/// A snapshot that is being received into a temporary file.
pub(crate) struct IncomingSnapshot {
    database: Database,
    pub transfer_id: u64,
    pub chunk_count: u64,
}

impl IncomingSnapshot {
    pub fn create(disk: &dyn Disk, transfer_id: u64) -> Result<Self, StateError> {
        let database = create_database(disk, INCOMING_FILE_NAME, INCOMING_CACHE_BYTES)?;
        // The file remains usable while it is open, and its space is freed when the transfer ends in any way.
        remove_if_present(disk, INCOMING_FILE_NAME)?;
        Ok(Self { database, transfer_id, chunk_count: 0 })
    }

    pub fn add_chunk(&mut self, chunk: &Chunk) -> Result<(), StateError> {
        let mut transaction = self.database.begin_write()?;
        transaction.set_durability(Durability::None)?;
        chunk.write_to(&transaction)?;
        transaction.commit()?;
        self.chunk_count += 1;
        Ok(())
    }

    pub fn into_view(self) -> Result<StateView, StateError> {
        StateView::new(Arc::new(self.database))
    }
}

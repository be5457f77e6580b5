//! redb databases on a [`Disk`], and the encoding of this crate's own records.

use std::io;
use std::sync::Arc;

use epochfs_runtime::{Disk, DiskFile, SECTOR_BYTES, record_coverage, run_blocking};
use epochfs_types::compute_checksum;
use redb::{Database, ReadTransaction, ReadableTable, TableError, WriteTransaction};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::storage::backend::{Backend, DatabaseFile};
use crate::storage::deferred_writes::{DeferredWrites, FileOperation};
use crate::storage::header_copy::HeaderCopy;
use crate::{StateError, Table};

/// Holds the named records of this crate, in each database.
pub(crate) const RECORDS: Table = Table::new("raft");

pub(crate) fn has_file(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    Ok(disk.list_files()?.iter().any(|file_name| file_name == name))
}

/// Removes the file `name` if it exists.
pub(crate) fn remove_if_present(disk: &dyn Disk, name: &str) -> io::Result<()> {
    if has_file(disk, name)? { disk.remove_file(name) } else { Ok(()) }
}

/// Fills `buffer` from `offset`, with zeros for each unreadable sector. Returns the offsets of those sectors.
///
/// A power loss can leave a sector with an unsynced write unreadable. The caller's checksums then treat it as torn.
pub(crate) fn read_or_zero_sectors(file: &dyn DiskFile, offset: u64, buffer: &mut [u8]) -> io::Result<Vec<u64>> {
    match file.read_at(offset, buffer) {
        Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => {}
        result => return result.map(|()| Vec::new()),
    }
    let mut unreadable_offsets = Vec::new();
    for (sector_offset, sector) in (offset..).step_by(SECTOR_BYTES).zip(buffer.chunks_mut(SECTOR_BYTES)) {
        if let Err(error) = file.read_at(sector_offset, sector) {
            record_coverage("raft: unreadable sector skipped");
            tracing::warn!(?file, sector_offset, %error, "cannot read a sector, which a power loss may have torn");
            sector.fill(0);
            unreadable_offsets.push(sector_offset);
        }
    }
    Ok(unreadable_offsets)
}

/// Returns up to `max_bytes` from the start of `file`, and the result of [`read_or_zero_sectors`].
pub(crate) fn read_file_start(file: &dyn DiskFile, max_bytes: usize) -> io::Result<(Vec<u8>, Vec<u64>)> {
    let mut bytes = vec![0; max_bytes.min(file.get_length()? as usize)];
    let unreadable_offsets = read_or_zero_sectors(file, 0, &mut bytes)?;
    Ok((bytes, unreadable_offsets))
}

/// Opens the database in the file `name` and verifies its checksums. A missing one is created atomically.
///
/// An existing file does not change, and no commit is durable, before [`DatabaseFile::apply_deferred_writes`].
pub(crate) fn recover_database(
    disk: &dyn Disk,
    name: &str,
    cache_size_bytes: usize,
) -> Result<(Database, Arc<DatabaseFile>), StateError> {
    let header_copy = HeaderCopy::open(disk, name)?;
    let mut builder = Database::builder();
    builder.set_cache_size(cache_size_bytes);
    if !has_file(disk, name)? {
        let temporary_name = format!("{name}.new");
        remove_if_present(disk, &temporary_name)?;
        let file = Arc::new(DatabaseFile::new(disk.open_file(&temporary_name)?, header_copy, None));
        let database = builder.create_with_backend(Backend::new(file.clone()))?;
        disk.rename_file(&temporary_name, name)?;
        disk.sync_directory()?;
        return Ok((database, file));
    }
    // After a crash of the process alone, what is about to be recovered may be only in the page cache.
    let file = disk.open_file(name)?;
    file.reload_from_disk()?;
    disk.sync_directory()?;
    let header = header_copy.as_ref().map(|copy| copy.read_replacement(&*file)).transpose()?.flatten();
    let operations = Vec::from_iter(header.map(FileOperation::RestoreHeader));
    let writes = DeferredWrites { has_read_errors: !operations.is_empty(), operations, is_recovering: true };
    let file = Arc::new(DatabaseFile::new(file, header_copy, Some(writes)));
    let result = builder.set_check_integrity_on_open(true).create_with_backend(Backend::new(file.clone()));
    file.deferred_writes.lock().iter_mut().for_each(|writes| writes.is_recovering = false);
    Ok((result.map_err(|error| format!("cannot open {name}: {error}"))?, file))
}

/// Like [`recover_database`], and accepts the recovered state without any check.
#[cfg(test)]
pub(crate) fn open_database(disk: &dyn Disk, name: &str, cache_size_bytes: usize) -> Result<Database, StateError> {
    let (database, file) = recover_database(disk, name, cache_size_bytes)?;
    file.apply_deferred_writes()?;
    Ok(database)
}

/// Runs `operation`, which may block on the disk, and converts its error for openraft.
pub(crate) async fn run_storage_operation<T: Send + 'static>(
    operation: impl FnOnce() -> Result<T, StateError> + Send + 'static,
) -> io::Result<T> {
    run_blocking(operation).await.map_err(io::Error::other)
}

/// Encodes `value` with a checksum.
pub(crate) fn encode_record(value: &impl Serialize) -> Result<Vec<u8>, StateError> {
    let mut bytes = postcard::to_vec(value)?;
    bytes.extend(compute_checksum(&bytes).to_le_bytes());
    Ok(bytes)
}

pub(crate) fn decode_record<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, StateError> {
    match bytes.split_last_chunk() {
        Some((body, checksum)) if u32::from_le_bytes(*checksum) == compute_checksum(body) => {
            Ok(postcard::from_bytes(body)?)
        }
        _ => Err(format!("a stored record of {} bytes has a wrong checksum", bytes.len()).into()),
    }
}

pub(crate) fn read_record<T: DeserializeOwned>(
    transaction: &ReadTransaction,
    name: &str,
) -> Result<Option<T>, StateError> {
    match transaction.open_table(RECORDS) {
        Err(TableError::TableDoesNotExist(_)) => Ok(None),
        table => table?.get(name.as_bytes())?.map(|bytes| decode_record(bytes.value())).transpose(),
    }
}

pub(crate) fn write_record(
    transaction: &WriteTransaction,
    name: &str,
    value: &impl Serialize,
) -> Result<(), StateError> {
    transaction.open_table(RECORDS)?.insert(name.as_bytes(), encode_record(value)?.as_slice())?;
    Ok(())
}

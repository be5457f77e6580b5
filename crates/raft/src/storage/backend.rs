//! A redb backend that detects changed bits while the database is open.
//!
//! redb verifies its checksums only when it opens a file, for which it reads every page that is in use. The backend
//! keeps the checksum of each page that it has read or written, and compares it at every later read.

use std::io::{self, IoSlice};
use std::sync::Arc;

use epochfs_runtime::{DiskFile, record_coverage};
use epochfs_types::compute_checksum;
use parking_lot::Mutex;
use redb::{BackendError, StorageBackend};

use crate::storage::deferred_writes::{DeferredWrites, FileOperation};
use crate::storage::header_copy::HeaderCopy;

/// redb transfers whole pages of this size, except for its header, which it reads only when it opens a file.
const PAGE_BYTES: usize = 4096;

/// The file of a database.
#[derive(Debug)]
pub(crate) struct DatabaseFile {
    file: Arc<dyn DiskFile>,
    /// It is locked during each write of the header, and during each sync.
    header_copy: Mutex<Option<HeaderCopy>>,
    /// While it is set, `file` does not change.
    pub deferred_writes: Mutex<Option<DeferredWrites>>,
}

impl DatabaseFile {
    pub fn new(file: Arc<dyn DiskFile>, header_copy: Option<HeaderCopy>, writes: Option<DeferredWrites>) -> Self {
        Self { file, header_copy: Mutex::new(header_copy), deferred_writes: Mutex::new(writes) }
    }

    /// Returns whether the database may lack a commit because of a read error at this start.
    pub fn has_read_errors(&self) -> bool {
        self.deferred_writes.lock().as_ref().is_some_and(|writes| writes.has_read_errors)
    }

    /// Makes the recovered state durable, and ends the deferral. After an error, later writes stay in memory.
    pub fn apply_deferred_writes(&self) -> io::Result<()> {
        let mut writes = self.deferred_writes.lock();
        for operation in writes.iter().flat_map(|writes| &writes.operations) {
            match operation {
                FileOperation::RestoreHeader(header) => {
                    self.file.write_at(0, &mut [IoSlice::new(header)])?;
                    self.file.sync_data()?;
                }
                FileOperation::Write { offset, bytes } => self.write_bytes(*offset, bytes)?,
                FileOperation::SetLength(length) => self.file.set_length(*length)?,
                FileOperation::Sync => self.sync_data()?,
            }
        }
        *writes = None;
        Ok(())
    }

    /// Returns `false` if writes are not deferred.
    fn try_defer(&self, create_operation: impl FnOnce() -> FileOperation) -> bool {
        self.deferred_writes.lock().as_mut().map(|writes| writes.operations.push(create_operation())).is_some()
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if let Some(writes) = &mut *self.deferred_writes.lock() {
            return writes.read_at(&*self.file, offset, buffer);
        }
        self.file.read_at(offset, buffer)
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut header_copy = (offset == 0).then(|| self.header_copy.lock());
        if let Some(Some(header_copy)) = header_copy.as_deref_mut() {
            header_copy.prepare_write(bytes)?;
        }
        self.file.write_at(offset, &mut [IoSlice::new(bytes)])
    }

    fn sync_data(&self) -> io::Result<()> {
        let mut header_copy = self.header_copy.lock();
        self.file.sync_data()?;
        header_copy.iter_mut().for_each(HeaderCopy::finish_write);
        Ok(())
    }
}

#[derive(Debug)]
pub(crate) struct Backend {
    file: Arc<DatabaseFile>,
    /// By page index.
    checksums: Mutex<Vec<Option<u32>>>,
}

impl Backend {
    pub fn new(file: Arc<DatabaseFile>) -> Self {
        Self { file, checksums: Mutex::default() }
    }

    /// Records the checksums of the pages in `data`, which starts at `offset`. Returns whether one has changed.
    fn replace_checksums(&self, offset: u64, data: &[u8]) -> bool {
        let mut has_changed = false;
        for (index, page) in (offset as usize / PAGE_BYTES..).zip(data.as_chunks::<PAGE_BYTES>().0) {
            let checksum = compute_checksum(page);
            let mut checksums = self.checksums.lock();
            if checksums.len() <= index {
                checksums.resize(index + 1, None);
            }
            has_changed |= checksums[index].replace(checksum).is_some_and(|old_checksum| old_checksum != checksum);
        }
        has_changed
    }
}

impl StorageBackend for Backend {
    fn len(&self) -> Result<u64, BackendError> {
        let DatabaseFile { file, deferred_writes, .. } = &*self.file;
        Ok(deferred_writes.lock().as_ref().map_or_else(|| file.get_length(), |writes| writes.get_length(&**file))?)
    }

    /// After an error, redb sends no further request.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), BackendError> {
        self.file.read_bytes(offset, buffer)?;
        if self.replace_checksums(offset, buffer) {
            record_coverage("raft: corrupt page detected");
            let message = format!("the {} bytes at offset {offset} of a database have a wrong checksum", buffer.len());
            return Err(io::Error::new(io::ErrorKind::InvalidData, message).into());
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.checksums.lock().truncate(length as usize / PAGE_BYTES);
        if !self.file.try_defer(|| FileOperation::SetLength(length)) {
            self.file.file.set_length(length)?;
        }
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        if !self.file.try_defer(|| FileOperation::Sync) {
            self.file.sync_data()?;
        }
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.replace_checksums(offset, data);
        if !self.file.try_defer(|| FileOperation::Write { offset, bytes: data.to_vec() }) {
            self.file.write_bytes(offset, data)?;
        }
        Ok(())
    }
}

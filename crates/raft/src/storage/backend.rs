//! A redb backend that detects changed bits while the database is open.
//!
//! redb verifies its checksums only when it opens a file, for which it reads every page that is in use. The backend
//! keeps the checksum of each page that it has read or written, and compares it at every later read.

use std::io::{self, IoSlice};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use epochfs_runtime::{DiskFile, record_coverage};
use epochfs_types::compute_checksum;
use parking_lot::Mutex;
use redb::{BackendError, StorageBackend};

use crate::storage::database::read_or_zero_sectors;
use crate::storage::header_copy::HeaderCopy;

/// redb transfers whole pages of this size, except for its header, which it reads only when it opens a file.
const PAGE_BYTES: usize = 4096;

#[derive(Debug)]
pub(crate) struct Backend {
    file: Arc<dyn DiskFile>,
    /// By page index.
    checksums: Mutex<Vec<Option<u32>>>,
    /// It is locked during each write of the header, and during each sync.
    header_copy: Mutex<Option<HeaderCopy>>,
    /// Set while redb verifies its last commit, whose pages a power loss may have torn.
    is_recovering: Arc<AtomicBool>,
}

impl Backend {
    pub fn new(file: Arc<dyn DiskFile>, header_copy: Option<HeaderCopy>, is_recovering: Arc<AtomicBool>) -> Self {
        Self { file, checksums: Mutex::default(), header_copy: Mutex::new(header_copy), is_recovering }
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
        Ok(self.file.get_length()?)
    }

    /// After an error, redb sends no further request.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), BackendError> {
        if offset > 0 && self.is_recovering.load(Ordering::SeqCst) {
            read_or_zero_sectors(&*self.file, offset, buffer)?;
        } else {
            self.file.read_at(offset, buffer)?;
        }
        if self.replace_checksums(offset, buffer) {
            record_coverage("raft: corrupt page detected");
            let message = format!("the {} bytes at offset {offset} of a database have a wrong checksum", buffer.len());
            return Err(io::Error::new(io::ErrorKind::InvalidData, message).into());
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.checksums.lock().truncate(length as usize / PAGE_BYTES);
        Ok(self.file.set_length(length)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let mut header_copy = self.header_copy.lock();
        self.file.sync_data()?;
        header_copy.iter_mut().for_each(HeaderCopy::finish_write);
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.replace_checksums(offset, data);
        let mut header_copy = (offset == 0).then(|| self.header_copy.lock());
        if let Some(Some(header_copy)) = header_copy.as_deref_mut() {
            header_copy.prepare_write(data)?;
        }
        Ok(self.file.write_at(offset, &mut [IoSlice::new(data)])?)
    }
}

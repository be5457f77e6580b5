//! A queue of records in unlinked files, which frees their space while it is read.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::marker::PhantomData;
use std::sync::Arc;

use epochfs_runtime::{Disk, DiskFile};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::StateError;
use crate::storage::database::{decode_record, encode_record, remove_if_present};

/// A file ends once it has the queue's size divided by this, so the number of open files grows logarithmically.
const FILE_SIZE_DIVISOR: u64 = 16;
const MIN_FILE_BYTES: u64 = 1 << 20;

/// The location of a record. A file is closed with its last record.
struct RecordLocation {
    file: Arc<dyn DiskFile>,
    offset: u64,
    length: usize,
}

pub(crate) struct DiskQueue<T> {
    disk: Arc<dyn Disk>,
    /// Each file has this name until it is open.
    file_name: &'static str,
    locations: VecDeque<RecordLocation>,
    written_bytes: u64,
    record_type: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned> DiskQueue<T> {
    pub fn new(disk: Arc<dyn Disk>, file_name: &'static str) -> Self {
        Self { disk, file_name, locations: VecDeque::new(), written_bytes: 0, record_type: PhantomData }
    }

    pub fn push_record(&mut self, record: &T) -> Result<(), StateError> {
        let max_file_bytes = (self.written_bytes / FILE_SIZE_DIVISOR).max(MIN_FILE_BYTES);
        let end = self.locations.back().map(|last| (last.file.clone(), last.offset + last.length as u64));
        let (file, offset) = match end.filter(|(_, offset)| *offset < max_file_bytes) {
            Some(end) => end,
            None => (self.create_file()?, 0),
        };
        let bytes = encode_record(record)?;
        file.write_at(offset, &mut [IoSlice::new(&bytes)])?;
        self.written_bytes += bytes.len() as u64;
        self.locations.push_back(RecordLocation { file, offset, length: bytes.len() });
        Ok(())
    }

    pub fn pop_record(&mut self) -> Result<Option<T>, StateError> {
        let Some(RecordLocation { file, offset, length }) = self.locations.pop_front() else { return Ok(None) };
        let mut bytes = vec![0; length];
        file.read_at(offset, &mut bytes)?;
        decode_record(&bytes).map(Some)
    }

    /// The file remains usable while it is open, and its space is freed when the process ends in any way.
    fn create_file(&self) -> std::io::Result<Arc<dyn DiskFile>> {
        remove_if_present(&*self.disk, self.file_name)?;
        let file = self.disk.open_file(self.file_name)?;
        self.disk.remove_file(self.file_name)?;
        Ok(file)
    }
}

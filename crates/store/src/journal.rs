//! The journal: numbered files whose frames hold consecutive records.

use std::sync::Arc;

use epochfs_runtime::Disk;

use crate::StoreError;
use crate::error::{FilePath, list_files, remove_file, sync_directory};
use crate::frame::{FrameFile, FrameReader};
use crate::record::{JournalRecord, decode_value, encode_value};

const NAME_PREFIX: &str = "journal-";
const MAX_PREALLOCATION_BYTES: u64 = 1 << 20;

fn get_file_name(number: u64) -> String {
    format!("{NAME_PREFIX}{number:010}")
}

pub(crate) fn parse_file_name(name: &str) -> Option<u64> {
    name.strip_prefix(NAME_PREFIX)?.parse().ok().filter(|&number| get_file_name(number) == name)
}

fn get_preallocation_bytes(journal_bytes: u64) -> u64 {
    (journal_bytes / 4).min(MAX_PREALLOCATION_BYTES)
}

fn list_numbers(disk: &dyn Disk) -> Result<Vec<u64>, StoreError> {
    Ok(list_files(disk)?.iter().filter_map(|name| parse_file_name(name)).collect())
}

/// Removes the journal files below `first_number`.
pub(crate) fn remove_older_files(disk: &dyn Disk, first_number: u64) -> Result<(), StoreError> {
    let mut older_numbers = list_numbers(disk)?.into_iter().filter(|&number| number < first_number);
    older_numbers.try_for_each(|number| remove_file(disk, &get_file_name(number)))
}

/// Returns the body of a frame with `encoded_records`, of which the first has `first_position`.
pub(crate) fn encode_frame(first_position: u64, encoded_records: &[Vec<u8>]) -> Vec<u8> {
    let mut body = encode_value(&first_position);
    encoded_records.iter().for_each(|record| body.extend_from_slice(record));
    body
}

/// A point at which one journal file ends and the next begins.
#[derive(Clone, Copy)]
pub(crate) struct JournalStart {
    pub number: u64,
    /// Position of the last record in the earlier files.
    pub position: u64,
}

/// The last journal file, open for appending.
pub(crate) struct Journal {
    disk: Arc<dyn Disk>,
    store_id: u64,
    number: u64,
    file: FrameFile,
    file_bytes: u64,
    /// The error of the last append, which may have left a valid copy of its frame in this file.
    append_error: Option<StoreError>,
    /// Position of the last record, which is synced.
    pub last_position: u64,
}

impl Journal {
    /// Durably creates an empty journal file.
    pub fn create(disk: &Arc<dyn Disk>, store_id: u64, start: JournalStart) -> Result<Self, StoreError> {
        let file = FrameFile::create(disk, &get_file_name(start.number), store_id.wrapping_add(start.number))?;
        sync_directory(&**disk)?;
        let JournalStart { number, position } = start;
        Ok(Self {
            disk: disk.clone(),
            store_id,
            number,
            file,
            file_bytes: 0,
            append_error: None,
            last_position: position,
        })
    }

    /// Calls `apply_record` for each record after `start`, with its position. Returns the bytes read too.
    pub fn replay(
        disk: &Arc<dyn Disk>,
        store_id: u64,
        start: JournalStart,
        mut apply_record: impl FnMut(u64, JournalRecord) -> Result<(), String>,
    ) -> Result<(Self, u64), StoreError> {
        let numbers = list_numbers(&**disk)?;
        let JournalStart { mut number, position: mut last_position } = start;
        let mut replayed_bytes = 0;
        loop {
            let name = get_file_name(number);
            let path = FilePath(&**disk, &name);
            if !numbers.contains(&number) {
                return Err(path.report_damage("the file is missing"));
            }
            let mut reader = FrameReader::open(disk, &name, store_id.wrapping_add(number))?;
            while let Some(body) = reader.read_frame()? {
                replay_frame(body, &mut last_position, &mut apply_record)
                    .map_err(|reason| path.report_damage(reason))?;
            }
            let file = reader.finish_reading()?;
            replayed_bytes += file.get_offset();
            if numbers.iter().all(|&other_number| other_number <= number) {
                let file_bytes = file.get_length()?;
                return Ok((
                    Self { disk: disk.clone(), store_id, number, file, file_bytes, append_error: None, last_position },
                    replayed_bytes,
                ));
            }
            number += 1;
        }
    }

    /// Writes and syncs a frame of `record_count` records. Returns the bytes that it took.
    pub fn append_frame(&mut self, body: &[u8], record_count: u64, journal_bytes: u64) -> Result<u64, StoreError> {
        let start_offset = self.file.get_offset();
        self.append_error = self.file.append_frame(body).err();
        self.check_last_append()?;
        self.preallocate_space(get_preallocation_bytes(journal_bytes))?;
        self.file.sync_data()?;
        self.last_position += record_count;
        Ok(self.file.get_offset() - start_offset)
    }

    /// Keeps zeros ahead of the frames. Most syncs then change no file metadata, and deletions can be logged on a
    /// file system that is full.
    fn preallocate_space(&mut self, step_bytes: u64) -> Result<(), StoreError> {
        if self.file_bytes < self.file.get_offset() + step_bytes / 2 {
            match self.file.preallocate_bytes(step_bytes) {
                Err(error) if error.is_out_of_space() => (),
                result => self.file_bytes = result?,
            }
        }
        Ok(())
    }

    fn check_last_append(&self) -> Result<(), StoreError> {
        self.append_error.clone().map_or(Ok(()), Err)
    }

    /// Continues in a new file, unless an append has to be repeated in this one.
    pub fn start_next_file(&mut self, journal_bytes: u64) -> Result<JournalStart, StoreError> {
        self.check_last_append()?;
        let start = JournalStart { number: self.number + 1, position: self.last_position };
        let mut next_journal = Self::create(&self.disk, self.store_id, start)?;
        // On a full file system, only the current file may have room for the record of a deletion.
        match next_journal.file.preallocate_bytes(get_preallocation_bytes(journal_bytes)) {
            Ok(file_bytes) => next_journal.file_bytes = file_bytes,
            Err(error) => return remove_file(&*self.disk, &get_file_name(start.number)).and(Err(error)),
        }
        *self = next_journal;
        Ok(start)
    }
}

fn replay_frame(
    mut body: &[u8],
    last_position: &mut u64,
    apply_record: &mut impl FnMut(u64, JournalRecord) -> Result<(), String>,
) -> Result<(), String> {
    let first_position: u64 = decode_value(&mut body)?;
    if first_position != *last_position + 1 {
        return Err(format!("record {first_position} follows record {last_position}"));
    }
    while !body.is_empty() {
        *last_position += 1;
        apply_record(*last_position, decode_value(&mut body)?)?;
    }
    Ok(())
}

//! The journal: numbered files whose frames hold consecutive records.
//!
//! The files are in the first directory. While that is full, they go to another one, because space is freed only after
//! the record of a deletion or a compaction is synced.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use epochfs_runtime::{Disk, IdentityRecord, record_coverage};
use epochfs_types::FeatureVersion;

use crate::StoreError;
use crate::error::{FilePath, list_files, remove_file, sync_directory};
use crate::frame::{FrameFile, FrameReader};
use crate::label::{lower_format_versions, raise_format_version};
use crate::log::{is_same_file_system, measure_space};
use crate::record::{JournalRecord, decode_value, encode_value};

const NAME_PREFIX: &str = "journal-";
const IDENTITY_NAME: &str = "identity";
const MAX_PREALLOCATION_BYTES: u64 = 1 << 20;
/// Earlier releases read only the journal files of the first directory.
const OVERFLOW_FORMAT_VERSION: u32 = FeatureVersion::V3 as u32;

fn get_file_name(number: u64) -> String {
    format!("{NAME_PREFIX}{number:010}")
}

pub(crate) fn parse_file_name(name: &str) -> Option<u64> {
    name.strip_prefix(NAME_PREFIX)?.parse().ok().filter(|&number| get_file_name(number) == name)
}

/// Returns the record of the last journal file of the first directory, `disk`, which every commit changes.
///
/// The store rewrites the record when it starts another file, so check it before opening the store.
pub fn find_identity_record(disk: &dyn Disk) -> std::io::Result<IdentityRecord<'_>> {
    let last_number = disk.list_files()?.iter().filter_map(|name| parse_file_name(name)).max();
    Ok(IdentityRecord { disk, record_name: IDENTITY_NAME, file_names: Vec::from_iter(last_number.map(get_file_name)) })
}

/// After a failure, the record names another file, and so proves nothing.
fn record_identity(disk: &dyn Disk) {
    if let Err(error) = find_identity_record(disk).and_then(|record| record.write_identities()) {
        tracing::warn!(%error, "cannot write {IDENTITY_NAME}; a copy is not detected until the next journal file");
    }
}

fn get_preallocation_bytes(journal_bytes: u64) -> u64 {
    (journal_bytes / 4).min(MAX_PREALLOCATION_BYTES)
}

/// Returns the number and the directory index of each journal file, in ascending order.
fn list_journal_files(disks: &[Arc<dyn Disk>]) -> Result<Vec<(u64, usize)>, StoreError> {
    let mut files = Vec::new();
    for (directory_index, disk) in disks.iter().enumerate() {
        files.extend(list_files(&**disk)?.iter().filter_map(|name| Some((parse_file_name(name)?, directory_index))));
    }
    files.sort_unstable();
    Ok(files)
}

/// Removes the journal files below `first_number`.
pub(crate) fn remove_older_files(disks: &[Arc<dyn Disk>], first_number: u64) -> Result<(), StoreError> {
    let mut older_files = list_journal_files(disks)?.into_iter().filter(|(number, _)| *number < first_number);
    older_files.try_for_each(|(number, directory_index)| remove_file(&*disks[directory_index], &get_file_name(number)))
}

fn create_file(disk: &Arc<dyn Disk>, store_id: u64, number: u64) -> Result<FrameFile, StoreError> {
    let file = FrameFile::create(disk, &get_file_name(number), store_id.wrapping_add(number))?;
    sync_directory(&**disk).map(|()| file)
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
    disks: Vec<Arc<dyn Disk>>,
    store_id: u64,
    number: u64,
    /// The directory that has `file`.
    directory_index: usize,
    file: FrameFile,
    file_bytes: u64,
    /// The error of the last append, which may have left a valid copy of its frame in this file.
    append_error: Option<StoreError>,
    /// Position of the last record, which is synced.
    pub last_position: u64,
    /// Whether a file is outside the first directory. A snapshot is due until that has ended.
    pub has_overflow: Arc<AtomicBool>,
}

impl Journal {
    /// Durably creates an empty journal file in the first directory.
    pub fn create(disks: &[Arc<dyn Disk>], store_id: u64, start: JournalStart) -> Result<(), StoreError> {
        create_file(&disks[0], store_id, start.number).map(|_| record_identity(&*disks[0]))
    }

    /// Calls `apply_record` for each record after `start`, with its position. Returns the bytes read too.
    pub fn replay(
        disks: &[Arc<dyn Disk>],
        store_id: u64,
        start: JournalStart,
        mut apply_record: impl FnMut(u64, JournalRecord) -> Result<(), String>,
    ) -> Result<(Self, u64), StoreError> {
        let files = list_journal_files(disks)?;
        let JournalStart { mut number, position: mut last_position } = start;
        let mut replayed_bytes = 0;
        loop {
            let name = get_file_name(number);
            let Some(&(_, directory_index)) = files.iter().find(|(other_number, _)| *other_number == number) else {
                return Err(FilePath(&*disks[0], &name).report_damage("the file is missing"));
            };
            let disk = &disks[directory_index];
            let mut reader = FrameReader::open(disk, &name, store_id.wrapping_add(number))?;
            while let Some(body) = reader.read_frame()? {
                replay_frame(body, &mut last_position, &mut apply_record)
                    .map_err(|reason| FilePath(&**disk, &name).report_damage(reason))?;
            }
            let file = reader.finish_reading()?;
            replayed_bytes += file.get_offset();
            if files.iter().all(|(other_number, _)| *other_number <= number) {
                let (disks, file_bytes) = (disks.to_vec(), file.get_length()?);
                return Ok((
                    Self {
                        disks,
                        store_id,
                        number,
                        directory_index,
                        file,
                        file_bytes,
                        append_error: None,
                        last_position,
                        has_overflow: Arc::new(files.iter().any(|(_, directory_index)| *directory_index != 0).into()),
                    },
                    replayed_bytes,
                ));
            }
            number += 1;
        }
    }

    /// Writes and syncs a frame of `record_count` records. Returns the bytes that it took.
    pub fn append_frame(&mut self, body: &[u8], record_count: u64, journal_bytes: u64) -> Result<u64, StoreError> {
        let mut start_offset = self.file.get_offset();
        self.append_error = self.file.append_frame(body).err();
        if self.append_error.as_ref().is_some_and(StoreError::is_out_of_space)
            && let Some(directory_index) = self.find_other_directory(body.len() as u64, journal_bytes)?
        {
            self.continue_in_directory(directory_index, journal_bytes)?;
            (start_offset, self.append_error) = (0, self.file.append_frame(body).err());
        }
        self.check_last_append()?;
        self.preallocate_space(get_preallocation_bytes(journal_bytes))?;
        self.file.sync_data()?;
        self.last_position += record_count;
        Ok(self.file.get_offset() - start_offset)
    }

    /// Returns the directory with most space, if it is on another file system and has room for a frame of `body_bytes`.
    fn find_other_directory(&self, body_bytes: u64, journal_bytes: u64) -> Result<Option<usize>, StoreError> {
        let spaces = measure_space(&self.disks)?;
        let required_bytes = 2 * (body_bytes + get_preallocation_bytes(journal_bytes));
        Ok((0..self.disks.len())
            .filter(|index| !is_same_file_system(&self.disks[*index], &self.disks[self.directory_index]))
            .filter(|index| spaces[*index].available_bytes >= required_bytes)
            .min_by_key(|index| Reverse(spaces[*index].available_bytes)))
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

    /// Continues in a new file of the first directory, unless an append has to be repeated in this one.
    pub fn start_next_file(&mut self, journal_bytes: u64) -> Result<JournalStart, StoreError> {
        self.check_last_append()?;
        // The attempts of a snapshot that does not fit must not fill the directory with journal files.
        if self.file.get_offset() > 0 || self.directory_index != 0 {
            self.continue_in_directory(0, journal_bytes)?;
        }
        Ok(JournalStart { number: self.number, position: self.last_position })
    }

    /// Lets earlier releases open the store again, if all journal files are in the first directory.
    pub fn finish_overflow(&mut self) -> Result<(), StoreError> {
        if list_journal_files(&self.disks)?.iter().all(|(_, directory_index)| *directory_index == 0) {
            lower_format_versions(&self.disks)?;
            self.has_overflow.store(false, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Starts the next file. After an error, the current one is still the last.
    fn continue_in_directory(&mut self, directory_index: usize, journal_bytes: u64) -> Result<(), StoreError> {
        let (disk, number) = (&self.disks[directory_index], self.number + 1);
        if directory_index != 0 {
            record_coverage("store_journal_overflow");
            tracing::warn!(directory = disk.get_name(), "the journal continues outside the first data directory");
            self.has_overflow.store(true, Ordering::Relaxed);
            raise_format_version(&self.disks, directory_index, self.store_id, OVERFLOW_FORMAT_VERSION)?;
        }
        if self.append_error.is_some() {
            // The next file repeats the frame.
            self.file_bytes = self.file.remove_partial_frame()?;
        }
        let file = create_file(disk, self.store_id, number)?;
        // On a full file system, only the current file may have room for the record of a deletion.
        self.file_bytes = match file.preallocate_bytes(get_preallocation_bytes(journal_bytes)) {
            Ok(file_bytes) => file_bytes,
            Err(error) => {
                remove_file(&**disk, &get_file_name(number))?;
                return sync_directory(&**disk).and(Err(error));
            }
        };
        (self.number, self.directory_index, self.file, self.append_error) = (number, directory_index, file, None);
        if directory_index == 0 {
            record_identity(&**disk);
        }
        Ok(())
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

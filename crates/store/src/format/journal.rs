//! The journal: numbered files whose frames hold consecutive records.
//!
//! The files are in the directory of a [mirror](crate::directories::mirrors), its *home*. While the only one is full, they go to another
//! directory, because space is freed only after the record of a deletion or a compaction is synced.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use epochfs_runtime::{Disk, IdentityRecord, Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::FeatureVersion;
use tokio::time::Instant;

use crate::StoreError;
use crate::error::{FilePath, list_files, remove_file, sync_directory};
use crate::format::frame::{FrameFile, FrameReader};
use crate::format::label::{lower_format_versions, raise_format_version};
use crate::format::record::{JournalRecord, decode_value, encode_value};
use crate::format::segment::SegmentFiles;
use crate::format::snapshot::SNAPSHOT_NAME;
use crate::format::synced_position::{SYNCED_POSITION_NAME, SyncedPositionFile, may_be_unsynced};
use crate::log::tail::measure_share;

const NAME_PREFIX: &str = "journal-";
const IDENTITY_NAME: &str = "identity";
const MAX_PREALLOCATION_BYTES: u64 = 1 << 20;
const MIN_PREALLOCATION_STEP_BYTES: u64 = 16 << 10;
/// Time for which a step of preallocation may delay the commits. Only a disk whose buffered writes block needs it.
const MAX_PREALLOCATION_DELAY: Duration = Duration::from_millis(25);
/// Earlier releases read only the journal files of the first directory.
const OVERFLOW_FORMAT_VERSION: u32 = FeatureVersion::V3 as u32;

fn get_file_name(number: u64) -> String {
    format!("{NAME_PREFIX}{number:010}")
}

pub(crate) fn parse_file_name(name: &str) -> Option<u64> {
    name.strip_prefix(NAME_PREFIX)?.parse().ok().filter(|&number| get_file_name(number) == name)
}

/// Returns the record of the last journal file of the home `disk`, which every commit changes.
fn find_identity_record(disk: &dyn Disk) -> std::io::Result<IdentityRecord<'_>> {
    let last_number = disk.list_files()?.iter().filter_map(|name| parse_file_name(name)).max();
    Ok(IdentityRecord { disk, record_name: IDENTITY_NAME, file_names: Vec::from_iter(last_number.map(get_file_name)) })
}

/// Makes the files of the home `disk` count as the originals.
pub(crate) fn write_identity(disk: &dyn Disk) -> Result<(), StoreError> {
    FilePath(disk, IDENTITY_NAME).check_io("write", find_identity_record(disk).and_then(|item| item.write_identities()))
}

/// After a failure, the record names another file, and so proves nothing.
fn record_identity(disk: &dyn Disk) {
    if let Err(error) = write_identity(disk) {
        tracing::warn!(%error, "a copy of the directory is not detected until the next journal file");
    }
}

/// Returns whether the home `disk` is a copy. Otherwise it renews the record, which may be missing or damaged.
///
/// A read error is no evidence of a copy, which the map service would count as one of the two tolerated failures.
pub(crate) fn detect_directory_copy(disk: &dyn Disk) -> bool {
    let is_copy = find_identity_record(disk).and_then(|record| record.is_copy()).unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot check whether the journal's directory is a copy");
        !is_safeguard_enabled(Safeguard::CopyEvidence)
    });
    if !is_copy {
        record_identity(disk);
    }
    is_copy
}

fn get_preallocation_bytes(journal_bytes: u64) -> u64 {
    (journal_bytes / 4).min(MAX_PREALLOCATION_BYTES)
}

/// Returns the step that follows one of `step_bytes` whose write took `duration`.
fn compute_preallocation_step(step_bytes: u64, duration: Duration) -> u64 {
    let bytes = step_bytes as f64 * MAX_PREALLOCATION_DELAY.div_duration_f64(duration);
    (bytes as u64).clamp(MIN_PREALLOCATION_STEP_BYTES, MAX_PREALLOCATION_BYTES)
}

/// Returns the number of each journal file, in ascending order.
fn list_numbers(disk: &dyn Disk) -> Result<Vec<u64>, StoreError> {
    Ok(list_files(disk)?.iter().filter_map(|name| parse_file_name(name)).collect())
}

/// Durably removes the files of a former mirror. Its snapshot goes first, so that the rest is never loaded.
pub(crate) fn remove_index_files(disk: &Arc<dyn Disk>) -> Result<(), StoreError> {
    let mut names = list_files(&**disk)?;
    let fixed_names = [SNAPSHOT_NAME, IDENTITY_NAME, SYNCED_POSITION_NAME];
    names.retain(|name| fixed_names.contains(&name.as_str()) || parse_file_name(name).is_some());
    names.iter().rev().try_for_each(|name| remove_file(&**disk, name))?;
    if names.is_empty() { Ok(()) } else { sync_directory(&**disk) }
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

/// The last journal file of a mirror, read to its end.
pub(crate) struct JournalTail {
    number: u64,
    reader: FrameReader,
}

impl JournalTail {
    /// Returns `None` if `disk` lacks a snapshot or a journal.
    pub fn read_from(disk: &Arc<dyn Disk>, store_id: u64) -> Result<Option<Self>, StoreError> {
        let has_snapshot = list_files(&**disk)?.iter().any(|name| name == SNAPSHOT_NAME);
        let Some(number) = list_numbers(&**disk)?.pop().filter(|_| has_snapshot) else { return Ok(None) };
        let mut reader = FrameReader::open(disk, &get_file_name(number), store_id.wrapping_add(number))?;
        reader.accepts_torn_frame = true;
        while reader.read_frame()?.is_some() {}
        Ok(Some(Self { number, reader }))
    }

    /// Returns a value that is higher for a longer journal.
    pub fn get_position(&self) -> (u64, u64) {
        (self.number, self.reader.get_end().0)
    }

    pub fn is_equal(&self, other: &Self) -> bool {
        (self.number, self.reader.get_end()) == (other.number, other.reader.get_end())
    }
}

/// The last journal file of one mirror, open for appending.
pub(crate) struct Journal {
    files: Arc<SegmentFiles>,
    store_id: u64,
    pub home_index: usize,
    /// The other directories that have files. A snapshot is due until there is none.
    pub overflow_indexes: Vec<usize>,
    number: u64,
    /// The directory that has `file`.
    directory_index: usize,
    file: FrameFile,
    file_bytes: u64,
    /// The bytes that the disk preallocates within [`MAX_PREALLOCATION_DELAY`], as of the last step.
    preallocation_step_bytes: u64,
    /// The error of the last append, which may have left a valid copy of its frame in this file.
    append_error: Option<StoreError>,
    /// Position of the last record, which is synced.
    pub last_position: u64,
    /// It is in the home directory.
    position_file: Option<SyncedPositionFile>,
}

impl Journal {
    fn new(
        (files, home_index): (Arc<SegmentFiles>, usize),
        store_id: u64,
        JournalStart { number, position }: JournalStart,
        file: FrameFile,
    ) -> Result<Self, StoreError> {
        Ok(Self {
            position_file: SyncedPositionFile::open(&*files.directories[home_index].get_disk(), store_id),
            files,
            store_id,
            home_index,
            overflow_indexes: Vec::new(),
            number,
            directory_index: home_index,
            file_bytes: file.get_length()?,
            file,
            preallocation_step_bytes: MAX_PREALLOCATION_BYTES,
            append_error: None,
            last_position: position,
        })
    }

    /// Durably creates an empty journal file in the directory `home_index`.
    pub fn create(
        files: Arc<SegmentFiles>,
        home_index: usize,
        store_id: u64,
        start: JournalStart,
    ) -> Result<Self, StoreError> {
        let disk = files.directories[home_index].get_disk();
        let file = create_file(&disk, store_id, start.number)?;
        record_identity(&*disk);
        Self::new((files, home_index), store_id, start, file)
    }

    /// Returns the journal of the directory `home_index`, whose `tail` equals that of this one.
    pub fn resume_mirror(&self, home_index: usize, tail: JournalTail) -> Result<Self, StoreError> {
        let start = JournalStart { number: tail.number, position: self.last_position };
        Self::new((self.files.clone(), home_index), self.store_id, start, tail.reader.finish_reading()?)
    }

    fn get_disk(&self, directory_index: usize) -> Arc<dyn Disk> {
        self.files.directories[directory_index].get_disk()
    }

    /// Calls `apply_record` for each record after `start`, with its position. Returns the bytes read too.
    pub fn replay(
        (files, home_index, mut overflow_indexes): (Arc<SegmentFiles>, usize, Vec<usize>),
        store_id: u64,
        start: JournalStart,
        mut apply_record: impl FnMut(u64, JournalRecord) -> Result<(), String>,
    ) -> Result<(Self, u64), StoreError> {
        let mut found_files = Vec::new();
        for index in [home_index].iter().chain(&overflow_indexes) {
            found_files.extend(
                list_numbers(&*files.directories[*index].get_disk())?.into_iter().map(|number| (number, *index)),
            );
        }
        overflow_indexes.retain(|index| found_files.iter().any(|(_, other_index)| other_index == index));
        let JournalStart { mut number, position: mut last_position } = start;
        let mut replayed_bytes = 0;
        loop {
            let name = get_file_name(number);
            let Some(&(_, directory_index)) = found_files.iter().find(|(other_number, _)| *other_number == number)
            else {
                return Err(
                    FilePath(&*files.directories[home_index].get_disk(), &name).report_damage("the file is missing")
                );
            };
            let disk = files.directories[directory_index].get_disk();
            let mut reader = FrameReader::open(&disk, &name, store_id.wrapping_add(number))?;
            let is_last_file = found_files.iter().all(|(other_number, _)| *other_number <= number);
            reader.accepts_torn_frame = is_last_file;
            while let Some(body) = reader.read_frame()? {
                replay_frame(body, &mut last_position, &mut apply_record)
                    .map_err(|reason| FilePath(&*disk, &name).report_damage(reason))?;
            }
            if let Some(error) = &reader.torn_frame_error
                && !may_be_unsynced(&*files.directories[home_index].get_disk(), store_id, last_position)
            {
                return Err(error.clone());
            }
            let file = reader.finish_reading()?;
            replayed_bytes += file.get_offset();
            if is_last_file {
                let journal =
                    Self::new((files, home_index), store_id, JournalStart { number, position: last_position }, file)?;
                return Ok((Self { overflow_indexes, directory_index, ..journal }, replayed_bytes));
            }
            number += 1;
        }
    }

    /// Writes and syncs a frame of `record_count` records. Returns the bytes that it took.
    pub fn append_frame(
        &mut self,
        body: &[u8],
        record_count: u64,
        journal_bytes: u64,
        may_overflow: bool,
    ) -> Result<u64, StoreError> {
        let mut start_offset = self.file.get_offset();
        self.append_error = self.file.append_frame(body).err();
        if may_overflow
            && self.append_error.as_ref().is_some_and(StoreError::is_out_of_space)
            && let Some(directory_index) = self.find_other_directory(body.len() as u64, journal_bytes)
        {
            self.continue_in_directory(directory_index, journal_bytes)?;
            (start_offset, self.append_error) = (0, self.file.append_frame(body).err());
        }
        self.check_last_append()?;
        self.preallocate_space(get_preallocation_bytes(journal_bytes))?;
        self.file.sync_data()?;
        self.last_position += record_count;
        self.position_file.iter().for_each(|file| file.record_position(self.last_position));
        Ok(self.file.get_offset() - start_offset)
    }

    /// Returns the directory with most space, if it is on another file system and has room for a frame of `body_bytes`.
    fn find_other_directory(&self, body_bytes: u64, journal_bytes: u64) -> Option<usize> {
        let (directories, required_bytes) =
            (&self.files.directories, 2 * (body_bytes + get_preallocation_bytes(journal_bytes)));
        let others = directories
            .iter()
            .filter(|item| item.is_active() && !item.shares_file_system(&directories[self.directory_index]));
        let spaces =
            others.filter_map(|item| Some((item.index, measure_share(directories, item).ok()?.available_bytes)));
        spaces
            .filter(|(_, bytes)| *bytes >= required_bytes)
            .min_by_key(|(_, bytes)| Reverse(*bytes))
            .map(|(index, _)| index)
    }

    /// Keeps zeros ahead of the frames. Most syncs then change no file metadata, and deletions can be logged on a
    /// file system that is full.
    fn preallocate_space(&mut self, max_step_bytes: u64) -> Result<(), StoreError> {
        let missing_bytes = (self.file.get_offset() + max_step_bytes / 2).saturating_sub(self.file_bytes);
        if missing_bytes > 0 {
            let step_bytes = self.preallocation_step_bytes.max(missing_bytes).min(max_step_bytes);
            let start_time = Instant::now();
            match self.file.preallocate_bytes(step_bytes) {
                Err(error) if error.is_out_of_space() => (),
                result => self.file_bytes = result?,
            }
            self.preallocation_step_bytes = compute_preallocation_step(step_bytes, start_time.elapsed());
        }
        Ok(())
    }

    fn check_last_append(&self) -> Result<(), StoreError> {
        self.append_error.clone().map_or(Ok(()), Err)
    }

    /// Continues in a new file of the home directory, unless an append has to be repeated in this one.
    pub fn start_next_file(&mut self, journal_bytes: u64) -> Result<JournalStart, StoreError> {
        self.check_last_append()?;
        // The attempts of a snapshot that does not fit must not fill the directory with journal files.
        if self.file.get_offset() > 0 || self.directory_index != self.home_index {
            self.continue_in_directory(self.home_index, journal_bytes)?;
        }
        Ok(JournalStart { number: self.number, position: self.last_position })
    }

    /// Removes the files below `first_number`. Without a roster, the end of an overflow lets earlier releases open the store.
    pub fn finish_overflow(&mut self, first_number: u64, has_roster: bool) -> Result<(), StoreError> {
        let mut used_indexes = Vec::new();
        for &index in [self.home_index].iter().chain(&self.overflow_indexes) {
            let disk = self.get_disk(index);
            for number in list_numbers(&*disk)? {
                match number < first_number {
                    true => remove_file(&*disk, &get_file_name(number))?,
                    false => used_indexes.push(index),
                }
            }
        }
        if !has_roster && used_indexes.iter().all(|index| *index == self.home_index) {
            // Without an overflow, only a crash can have left a raised label, and the next snapshot tries again.
            let result = lower_format_versions(&self.files.directories);
            result.or_else(|error| if self.overflow_indexes.is_empty() { Ok(()) } else { Err(error) })?;
        }
        self.overflow_indexes.retain(|index| used_indexes.contains(index));
        Ok(())
    }

    /// Starts the next file. After an error, the current one is still the last.
    fn continue_in_directory(&mut self, directory_index: usize, journal_bytes: u64) -> Result<(), StoreError> {
        let (disk, number) = (&self.get_disk(directory_index), self.number + 1);
        if directory_index != self.home_index && !self.overflow_indexes.contains(&directory_index) {
            record_coverage("store_journal_overflow");
            tracing::warn!(directory = disk.get_name(), "the journal continues in another data directory");
            remove_index_files(disk)?;
            self.overflow_indexes.push(directory_index);
        }
        if directory_index != self.home_index {
            raise_format_version(disk, OVERFLOW_FORMAT_VERSION)?;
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
        if directory_index == self.home_index {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn preallocation_step_shrinks_only_while_writes_are_slow() {
        let compute_step = |bytes, milliseconds| compute_preallocation_step(bytes, Duration::from_millis(milliseconds));
        assert_eq!(
            [0, 25, 400, 10_000].map(|time| compute_step(1 << 20, time)),
            [1 << 20, 1 << 20, 64 << 10, 16 << 10]
        );
        assert_eq!(compute_step(16 << 10, 0), 1 << 20);
    }
}

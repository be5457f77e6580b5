//! A small file that makes appended entries durable with one write, until a transaction moves them into the database.
//!
//! A transaction of the log database writes about 14 scattered pages. A record here is one commit of the
//! [`CommitCounter`](crate::log::commit_counter::CommitCounter), whose number also tells it from those of earlier passes.

use std::io::IoSlice;
use std::sync::Arc;

use epochfs_runtime::{Disk, DiskFile, record_coverage};

use crate::StateError;
use crate::storage::database::{decode_record, encode_record, read_file_start};
use crate::types::Entry;

pub(crate) const FILE_SUFFIX: &str = ".journal";
/// The file is overwritten in place, so that a sync changes no metadata of the file system.
const FILE_BYTES: usize = 1 << 20;
/// Records share no page, so that a torn write cannot damage an earlier one.
const RECORD_ALIGNMENT_BYTES: usize = 4096;
/// Larger appends go to the database directly, because its overhead is small for them.
const MAX_RECORD_BYTES: usize = 32 << 10;
const LENGTH_BYTES: usize = size_of::<u32>();

pub(crate) struct LogJournal {
    file: Arc<dyn DiskFile>,
    end_offset: usize,
    /// The entries of the records below `end_offset`, in the order of their appends.
    entries: Vec<Entry>,
    /// Whether the start has found an intact record after a missing commit.
    pub has_later_record: bool,
}

impl LogJournal {
    /// Opens the journal of the database `name`, which has `commit_count` commits, and adds its own to that count.
    ///
    /// Fails on read errors that a torn write of the next record cannot explain, because they may hide synced records.
    pub fn open(
        disk: &dyn Disk,
        name: &str,
        commit_count: &mut u64,
        is_count_readable: bool,
    ) -> Result<Self, StateError> {
        let file = disk.open_file(&format!("{name}{FILE_SUFFIX}"))?;
        file.reload_from_disk()?;
        let (bytes, unreadable_offsets) = read_file_start(&*file, FILE_BYTES)?;
        let mut journal = Self { file, end_offset: 0, entries: Vec::new(), has_later_record: false };
        while let Some((length, commit_number, entries)) = read_record(&bytes, journal.end_offset)
            && commit_number == *commit_count + 1
        {
            record_coverage("raft: journal record replayed");
            *commit_count += 1;
            journal.add_record(length, entries);
        }
        let mut records =
            (0..bytes.len()).step_by(RECORD_ALIGNMENT_BYTES).filter_map(|offset| read_record(&bytes, offset));
        journal.has_later_record = records.any(|(_, number, _)| number > *commit_count);
        if is_count_readable && unreadable_offsets.is_empty() {
            return Ok(journal);
        }
        let next_record = journal.end_offset..journal.end_offset + MAX_RECORD_BYTES + RECORD_ALIGNMENT_BYTES;
        let is_in_next_record = unreadable_offsets.iter().all(|&offset| next_record.contains(&(offset as usize)));
        // Each sector can be a whole record, and only the count detects that several are missing.
        let may_hide_records = !is_count_readable && unreadable_offsets.len() > 1;
        if !is_in_next_record || may_hide_records || journal.has_later_record {
            let sector_count = unreadable_offsets.len() + usize::from(!is_count_readable);
            return Err(format!(
                "{sector_count} sectors of the journal and the commit count of {name} are unreadable, and synced \
                 commits may follow commit {commit_count}. Start again once the disk is readable"
            )
            .into());
        }
        Ok(journal)
    }

    /// Allocates the file, and erases the records that follow a damaged one. The database must have all entries.
    pub fn erase_records(&self) -> Result<(), StateError> {
        self.file.write_at(0, &mut [IoSlice::new(&vec![0; FILE_BYTES])])?;
        Ok(self.file.sync_data()?)
    }

    /// Returns whether a record has room for entries of `entry_bytes`, which must be an upper bound of their encoding.
    pub fn has_room(&self, entry_bytes: usize) -> bool {
        entry_bytes < MAX_RECORD_BYTES && self.end_offset + MAX_RECORD_BYTES + RECORD_ALIGNMENT_BYTES <= FILE_BYTES
    }

    /// Makes `entries` durable as the commit `commit_number`.
    pub fn append_record(&mut self, commit_number: u64, entries: Vec<Entry>) -> Result<(), StateError> {
        let record = encode_record(&(commit_number, &entries))?;
        let length = (record.len() as u32).to_le_bytes();
        self.file.write_at(self.end_offset as u64, &mut [IoSlice::new(&length), IoSlice::new(&record)])?;
        self.file.sync_data()?;
        self.add_record(record.len(), entries);
        Ok(())
    }

    fn add_record(&mut self, length: usize, entries: Vec<Entry>) {
        self.end_offset += (LENGTH_BYTES + length).next_multiple_of(RECORD_ALIGNMENT_BYTES);
        self.entries.extend(entries);
    }

    /// Returns all entries, and starts a new pass. The caller must commit them before the next record.
    pub fn take_entries(&mut self) -> Vec<Entry> {
        self.end_offset = 0;
        std::mem::take(&mut self.entries)
    }
}

/// Returns the length, the commit number and the entries of the record at `offset`, if it is intact.
fn read_record(bytes: &[u8], offset: usize) -> Option<(usize, u64, Vec<Entry>)> {
    let (length, rest) = bytes.get(offset..)?.split_first_chunk::<LENGTH_BYTES>()?;
    let record = rest.get(..u32::from_le_bytes(*length) as usize)?;
    let (commit_number, entries): (u64, _) = decode_record(record).ok()?;
    Some((record.len(), commit_number, entries))
}

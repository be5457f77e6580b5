//! Makes changes of the log durable: small appends in the journal, and everything else in the database.

use std::sync::Arc;

use epochfs_runtime::Disk;
use openraft::{EntryPayload, LogIdOptionExt};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};

use crate::StateError;
use crate::log::commit_counter::CommitCounter;
use crate::log::fences::Fences;
use crate::log::incarnations::Incarnations;
use crate::log::journal::LogJournal;
use crate::log::shutdown_record::{has_shutdown_record, remove_shutdown_record, write_shutdown_record};
use crate::storage::backend::DatabaseFile;
use crate::storage::database::{encode_record, read_record, write_record};
use crate::types::{Entry, LogId, Vote, get_entry_bytes};

/// It can still have entries that are purged.
pub(crate) const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
pub(crate) const VOTE_RECORD: &str = "vote";
pub(crate) const PURGED_RECORD: &str = "purged";
pub(crate) const FENCES_RECORD: &str = "fences";
pub(crate) const INCARNATIONS_RECORD: &str = "incarnations";
const COUNT_RECORD: &str = "commit_count";

pub(crate) enum Change {
    Append(Vec<Entry>),
    SaveVote(Vote),
    SaveFences(Fences),
    SaveIncarnations(Incarnations),
    TruncateFrom(u64),
    Purge(LogId),
    /// Writes the shutdown record. No change of a later batch completes.
    Close,
}

pub(crate) struct LogWriter {
    disk: Arc<dyn Disk>,
    /// Whether the disk has a shutdown record of `commit_count`.
    pub has_shutdown_record: bool,
    database: Arc<Database>,
    journal: LogJournal,
    counter: CommitCounter,
    commit_count: u64,
    /// The index after the last purged entry.
    purged_end_index: u64,
}

impl LogWriter {
    /// Moves the journal into `database`, which is in the file `name`.
    ///
    /// Fails without a change if the two lack a counted commit.
    pub fn open(
        disk: Arc<dyn Disk>,
        name: &str,
        database: Arc<Database>,
        file: &DatabaseFile,
    ) -> Result<Self, StateError> {
        let transaction = database.begin_read()?;
        let mut commit_count = read_record(&transaction, COUNT_RECORD)?.unwrap_or(0);
        let purged_end_index = read_record::<LogId>(&transaction, PURGED_RECORD)?.next_index();
        let counter = CommitCounter::open(&*disk, name)?;
        let journal = LogJournal::open(&*disk, name, &mut commit_count, counter.is_readable())?;
        if file.has_read_errors() && journal.has_later_record {
            return Err(format!(
                "{name} has unreadable sectors, and its journal has commits after a gap that follows commit \
                 {commit_count}. Start again once the disk is readable"
            )
            .into());
        }
        counter.verify_count(name, commit_count)?;
        file.apply_deferred_writes()?;
        let has_shutdown_record = has_shutdown_record(&*disk, commit_count)?;
        let mut writer = Self { disk, has_shutdown_record, database, journal, counter, commit_count, purged_end_index };
        writer.commit_transaction(Vec::new())?;
        writer.journal.erase_records()?;
        Ok(writer)
    }

    /// Returns whether `changes` need only a record in the journal.
    pub fn fits_journal(&self, changes: &[Change]) -> bool {
        let get_bytes =
            |entry: &Entry| (!matches!(entry.payload, EntryPayload::Membership(_))).then(|| get_entry_bytes(entry));
        let entry_bytes = changes.iter().map(|change| match change {
            Change::Append(entries) => entries.iter().map(get_bytes).sum::<Option<usize>>(),
            _ => None,
        });
        entry_bytes.sum::<Option<usize>>().is_some_and(|bytes| self.journal.has_room(bytes))
    }

    /// Makes `changes` durable, and returns the index after the last entry that the database has gained, or 0.
    pub fn write_changes(&mut self, changes: Vec<Change>, is_sole_voter: bool) -> Result<u64, StateError> {
        if std::mem::take(&mut self.has_shutdown_record) {
            remove_shutdown_record(&*self.disk)?;
        }
        self.commit_count += 1;
        let mut end_index = 0;
        if self.fits_journal(&changes) {
            let entries = changes.into_iter().flat_map(|change| match change {
                Change::Append(entries) => entries,
                _ => Vec::new(),
            });
            self.journal.append_record(self.commit_count, entries.collect())?;
        } else {
            end_index = self.commit_transaction(changes)?;
        }
        self.counter.record_count(self.commit_count, is_sole_voter)?;
        if self.has_shutdown_record {
            write_shutdown_record(&*self.disk, self.commit_count)?;
        }
        Ok(end_index)
    }

    fn commit_transaction(&mut self, changes: Vec<Change>) -> Result<u64, StateError> {
        let transaction = self.database.begin_write()?;
        let (mut end_index, mut appended_count, mut appended_bytes) = (0, 0, 0);
        for change in std::iter::once(Change::Append(self.journal.take_entries())).chain(changes) {
            match change {
                Change::Append(entries) => {
                    let mut table = transaction.open_table(ENTRIES)?;
                    for entry in entries {
                        let record = encode_record(&entry)?;
                        table.insert(entry.log_id.index, record.as_slice())?;
                        appended_bytes += record.len();
                        (end_index, appended_count) = (entry.log_id.index + 1, appended_count + 1);
                    }
                }
                Change::SaveVote(vote) => write_record(&transaction, VOTE_RECORD, &vote)?,
                Change::SaveFences(fences) => write_record(&transaction, FENCES_RECORD, &fences)?,
                Change::SaveIncarnations(numbers) => write_record(&transaction, INCARNATIONS_RECORD, &numbers)?,
                Change::Close => self.has_shutdown_record = true,
                Change::TruncateFrom(index) => transaction.open_table(ENTRIES)?.retain_in(index.., |_, _| false)?,
                Change::Purge(log_id) => {
                    write_record(&transaction, PURGED_RECORD, &log_id)?;
                    self.purged_end_index = log_id.index + 1;
                }
            }
        }
        self.remove_purged_entries(&transaction, 2 * appended_count, 2 * appended_bytes)?;
        write_record(&transaction, COUNT_RECORD, &self.commit_count)?;
        transaction.commit()?;
        Ok(end_index)
    }

    /// Removes up to `max_count` entries, ending with the one that reaches `max_bytes`. More would stall every append.
    fn remove_purged_entries(
        &self,
        transaction: &WriteTransaction,
        max_count: usize,
        max_bytes: usize,
    ) -> Result<(), StateError> {
        let mut table = transaction.open_table(ENTRIES)?;
        let (mut end_index, mut total_bytes) = (0, 0);
        for row in table.range(..self.purged_end_index)?.take(max_count) {
            let (index, record) = row?;
            (end_index, total_bytes) = (index.value() + 1, total_bytes + record.value().len());
            if total_bytes >= max_bytes {
                break;
            }
        }
        Ok(table.retain_in(..end_index, |_, _| false)?)
    }
}

//! The durable Raft log. One task writes all queued changes with one sync.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;
use std::time::Duration;

use epochfs_runtime::{Disk, expect_more_events, get_random_u64, run_blocking, spawn};
use futures::{Stream, TryStreamExt, stream};
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;
use redb::{Database, ReadableDatabase, ReadableTable};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

use crate::StateError;
use crate::log::fences::{Fence, Fences};
use crate::log::incarnations::Incarnations;
use crate::log::writer::{Change, ENTRIES, FENCES_RECORD, INCARNATIONS_RECORD, LogWriter, PURGED_RECORD, VOTE_RECORD};
use crate::storage::database::{decode_record, read_record, recover_database, run_storage_operation, write_record};
use crate::types::{Entry, LogId, MemberId, TypeConfig, Vote, get_entry_bytes};

pub(crate) const FILE_NAME: &str = "raft-log";
const FORMAT_RECORD: &str = "format";
const MEMBER_ID_RECORD: &str = "member_id";

/// Version of the records of this crate.
const FORMAT_VERSION: u32 = 1;
const DATABASE_CACHE_BYTES: usize = 16 << 20;
/// Durable entries beyond this size are dropped from memory.
const RECENT_ENTRY_BYTES: usize = 32 << 20;
/// A replication message ends with the entry that reaches this size.
const REPLICATION_BATCH_BYTES: usize = 1 << 20;
const MAX_QUEUED_CHANGES: usize = 256;
/// Duration of one write after which the member reports its disk.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Describes what a directory holds. Its encoding never changes.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Format {
    log_version: u32,
    service_name: String,
    service_version: u32,
}

/// Receives the result of a change, once it is durable.
type Callback = Box<dyn FnOnce(io::Result<()>) + Send>;

/// The log as of the last queued change.
#[derive(Default)]
struct Cache {
    vote: Option<Vote>,
    fences: Fences,
    incarnations: Incarnations,
    is_sole_voter: bool,
    last_purged: Option<LogId>,
    last_log_id: Option<LogId>,
    /// A suffix of the log, which includes every entry that is not in the database yet.
    recent_entries: VecDeque<Entry>,
    recent_bytes: usize,
    appended_bytes: u64,
    /// Set while the writer waits for the disk.
    write_start_time: Option<Instant>,
}

impl Cache {
    fn remove_first_entries(&mut self, should_remove: impl Fn(&Entry, usize) -> bool) {
        while let Some(entry) = self.recent_entries.pop_front_if(|entry| should_remove(entry, self.recent_bytes)) {
            self.recent_bytes -= get_entry_bytes(&entry);
        }
    }

    fn remove_entries_from(&mut self, index: u64) {
        while let Some(entry) = self.recent_entries.pop_back_if(|entry| entry.log_id.index >= index) {
            self.recent_bytes -= get_entry_bytes(&entry);
        }
    }
}

/// Returns the first of `entries`, up to the one with which their size reaches `limit_bytes`.
fn take_entries(
    entries: impl Iterator<Item = Result<Entry, StateError>>,
    limit_bytes: usize,
) -> Result<Vec<Entry>, StateError> {
    let mut taken_entries = Vec::new();
    let mut total_bytes = 0;
    for entry in entries {
        let entry = entry?;
        total_bytes += get_entry_bytes(&entry);
        taken_entries.push(entry);
        if total_bytes >= limit_bytes {
            break;
        }
    }
    Ok(taken_entries)
}

#[derive(Clone)]
pub(crate) struct LogStore {
    database: Arc<Database>,
    cache: Arc<Mutex<Cache>>,
    changes: mpsc::Sender<(Change, Callback)>,
    failure: watch::Receiver<Option<String>>,
    pub member_id: MemberId,
    /// Whether this process formatted the directory, which therefore cannot be an old copy.
    pub is_newly_formatted: bool,
    /// Whether this process found a valid shutdown record.
    pub was_shut_down: bool,
    /// Whether this process has started on a copy of the directory, whose age is unknown.
    pub is_copy: bool,
}

impl LogStore {
    /// Opens the log on `disk`, and formats it if it is missing.
    pub async fn open(disk: Arc<dyn Disk>, service_name: &str, service_version: u32) -> io::Result<Self> {
        let format = Format { log_version: FORMAT_VERSION, service_name: service_name.to_owned(), service_version };
        let new_member_id = get_random_u64();
        let (is_in_memory, identity_disk) = (disk.is_in_memory(), disk.clone());
        let (database, writer, member_id, cache, is_copy) = run_storage_operation(move || {
            let (database, file) = recover_database(&*disk, FILE_NAME, DATABASE_CACHE_BYTES)?;
            let database = Arc::new(database);
            let member_id = load_member_id(&database, &format, new_member_id)?;
            let is_copy =
                crate::log::identity_record::get_identity_record(&*disk).is_copy()? && member_id != new_member_id;
            let writer = LogWriter::open(disk, FILE_NAME, database.clone(), &file)?;
            let cache = load_cache(&database)?;
            Ok((database, writer, member_id, Arc::new(Mutex::new(cache)), is_copy))
        })
        .await?;
        if !is_copy {
            // Without a record, a copy that is taken from now on would pass as the original.
            crate::log::identity_record::record_identity(identity_disk).await;
        }
        let (changes, receiver) = mpsc::channel(MAX_QUEUED_CHANGES);
        let (failure_sender, failure) = watch::channel(None);
        let was_shut_down = writer.has_shutdown_record;
        spawn(run_writer(writer, member_id, is_in_memory, cache.clone(), receiver, failure_sender));
        Ok(Self {
            database,
            cache,
            changes,
            failure,
            member_id,
            is_newly_formatted: member_id == new_member_id,
            was_shut_down,
            is_copy,
        })
    }

    /// Returns whether the running write has waited for the disk for [`STALL_TIMEOUT`].
    pub fn is_stalled(&self) -> bool {
        self.cache.lock().write_start_time.is_some_and(|time| time.elapsed() > STALL_TIMEOUT)
    }

    /// Returns the vote and the ID of the last entry.
    pub fn get_position(&self) -> (Option<Vote>, Option<LogId>) {
        let cache = self.cache.lock();
        (cache.vote, cache.last_log_id)
    }

    /// Returns the error of the first write that fails. openraft does not learn of that of a fence or a purge.
    pub async fn wait_for_failure(&self) -> String {
        let mut receiver = self.failure.clone();
        let failure = receiver.wait_for(Option::is_some).await.ok().and_then(|failure| failure.clone());
        failure.unwrap_or_else(|| "the log writer has stopped".to_owned())
    }

    /// Returns the ID of the last entry that was purged.
    pub fn get_last_purged(&self) -> Option<LogId> {
        self.cache.lock().last_purged
    }

    /// Returns the size of all entries that this process has appended.
    pub fn get_appended_bytes(&self) -> u64 {
        self.cache.lock().appended_bytes
    }

    pub fn set_sole_voter(&self, is_sole_voter: bool) {
        self.cache.lock().is_sole_voter = is_sole_voter;
    }

    pub fn get_fence(&self, member_id: MemberId) -> Option<Fence> {
        self.cache.lock().fences.get(&member_id).copied()
    }

    pub fn get_fences(&self) -> Fences {
        self.cache.lock().fences.clone()
    }

    pub fn get_incarnations(&self) -> Incarnations {
        self.cache.lock().incarnations.clone()
    }

    /// Applies `update`, and returns when its result is durable.
    pub async fn update_fences(&self, update: impl FnOnce(&mut Fences)) -> io::Result<()> {
        self.commit_update(|cache| {
            update(&mut cache.fences);
            Change::SaveFences(cache.fences.clone())
        })
        .await
    }

    /// Applies `update`, and returns when its result is durable.
    pub async fn update_incarnations(&self, update: impl FnOnce(&mut Incarnations)) -> io::Result<()> {
        self.commit_update(|cache| {
            update(&mut cache.incarnations);
            Change::SaveIncarnations(cache.incarnations.clone())
        })
        .await
    }

    /// Writes the shutdown record. The member acknowledges nothing that the record does not cover.
    pub async fn record_shutdown(&self) -> io::Result<()> {
        self.commit_change(Change::Close).await
    }

    async fn commit_update(&self, update: impl FnOnce(&mut Cache) -> Change) -> io::Result<()> {
        let permit = self.changes.reserve().await.map_err(|_| io::Error::other("the log writer has stopped"))?;
        let (sender, receiver) = oneshot::channel();
        {
            // The lock orders the queued copies.
            let mut cache = self.cache.lock();
            permit.send((update(&mut cache), Box::new(|result| drop(sender.send(result)))));
        }
        receiver.await.map_err(io::Error::other)?
    }

    async fn queue_change(&self, change: Change, callback: Callback) -> io::Result<()> {
        self.changes.send((change, callback)).await.map_err(|_| io::Error::other("the log writer has stopped"))
    }

    async fn commit_change(&self, change: Change) -> io::Result<()> {
        self.commit_update(|_| change).await
    }

    async fn read_entries(&self, mut range: Range<u64>, limit_bytes: usize) -> io::Result<Vec<Entry>> {
        let (stored_range, recent_entries) = {
            let cache = self.cache.lock();
            let end_index = cache.last_log_id.next_index();
            range = range.start.max(cache.last_purged.next_index())..range.end.min(end_index);
            let first_recent_index = cache.recent_entries.front().map_or(end_index, |entry| entry.log_id.index);
            let skipped_count = cache.recent_entries.partition_point(|entry| entry.log_id.index < range.start);
            let entries = cache.recent_entries.range(skipped_count..);
            let entries = entries.take_while(|entry| entry.log_id.index < range.end).cloned().map(Ok);
            (range.start..range.end.min(first_recent_index), take_entries(entries, limit_bytes))
        };
        let recent_entries = recent_entries.map_err(io::Error::other)?;
        if stored_range.is_empty() {
            return Ok(recent_entries);
        }
        let transaction = self.database.begin_read().map_err(io::Error::other)?;
        run_storage_operation(move || {
            let table = transaction.open_table(ENTRIES)?;
            let stored_entries = table.range(stored_range)?.map(|row| decode_record(row?.1.value()));
            take_entries(stored_entries.chain(recent_entries.into_iter().map(Ok)), limit_bytes)
        })
        .await
    }
}

/// Returns the stored member ID. An unformatted database gets `format` and `new_member_id`.
fn load_member_id(database: &Database, format: &Format, new_member_id: MemberId) -> Result<MemberId, StateError> {
    let transaction = database.begin_read()?;
    match read_record::<Format>(&transaction, FORMAT_RECORD)? {
        Some(stored_format) if stored_format == *format => {
            Ok(read_record(&transaction, MEMBER_ID_RECORD)?.ok_or("the member ID is missing")?)
        }
        Some(stored_format) => Err(format!("it has {stored_format:?}, and this node requires {format:?}").into()),
        None => {
            let transaction = database.begin_write()?;
            write_record(&transaction, FORMAT_RECORD, format)?;
            write_record(&transaction, MEMBER_ID_RECORD, &new_member_id)?;
            transaction.open_table(ENTRIES)?;
            transaction.commit()?;
            Ok(new_member_id)
        }
    }
}

fn load_cache(database: &Database) -> Result<Cache, StateError> {
    let transaction = database.begin_read()?;
    let last_purged: Option<LogId> = read_record(&transaction, PURGED_RECORD)?;
    let table = transaction.open_table(ENTRIES)?;
    let last_entry = table.last()?.map(|(_, bytes)| decode_record::<Entry>(bytes.value())).transpose()?;
    let last_log_id =
        last_entry.map(|entry| entry.log_id).filter(|id| id.index >= last_purged.next_index()).or(last_purged);
    let fences = read_record(&transaction, FENCES_RECORD)?.unwrap_or_default();
    let incarnations = read_record(&transaction, INCARNATIONS_RECORD)?.unwrap_or_default();
    let vote = read_record(&transaction, VOTE_RECORD)?;
    Ok(Cache { vote, fences, incarnations, last_purged, last_log_id, ..Cache::default() })
}

/// Writes queued changes until every [`LogStore`] is dropped. After one failure, every change fails.
async fn run_writer(
    writer: LogWriter,
    member_id: MemberId,
    is_in_memory: bool,
    cache: Arc<Mutex<Cache>>,
    mut queue: mpsc::Receiver<(Change, Callback)>,
    failure: watch::Sender<Option<String>>,
) {
    let (writer, mut batch) = (Arc::new(Mutex::new(writer)), Vec::new());
    while queue.recv_many(&mut batch, MAX_QUEUED_CHANGES).await > 0 {
        let (changes, callbacks): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        let is_closed = changes.iter().any(|change| matches!(change, Change::Close));
        if failure.borrow().is_none() {
            // Such a write takes less time than waking another thread.
            let is_immediate = is_in_memory && writer.lock().fits_journal(&changes);
            if is_immediate && cache.lock().vote.is_some_and(|vote| vote.leader_id.node_id == member_id) {
                // The leader sends the entries first, and writes them while the followers do.
                tokio::task::yield_now().await;
            }
            let (writer, is_sole_voter) = (writer.clone(), cache.lock().is_sole_voter);
            let write = move || writer.lock().write_changes(changes, is_sole_voter);
            cache.lock().write_start_time = (!is_immediate).then(Instant::now);
            let result = if is_immediate { write() } else { run_blocking(write).await };
            cache.lock().write_start_time = None;
            match result {
                Ok(stored_end_index) => cache.lock().remove_first_entries(|entry, recent_bytes| {
                    recent_bytes > RECENT_ENTRY_BYTES && entry.log_id.index < stored_end_index
                }),
                Err(error) => drop(failure.send_replace(Some(format!("cannot write {FILE_NAME}: {error}")))),
            }
        }
        for callback in callbacks {
            callback(failure.borrow().clone().map_or(Ok(()), |message| Err(io::Error::other(message))));
        }
        // Dropping a callback would make openraft log a disk failure.
        while is_closed && queue.recv_many(&mut batch, MAX_QUEUED_CHANGES).await > 0 {}
    }
}

fn to_range(range: &impl RangeBounds<u64>) -> Range<u64> {
    let start = match range.start_bound() {
        Bound::Included(&index) => index,
        Bound::Excluded(&index) => index.saturating_add(1),
        Bound::Unbounded => 0,
    };
    let end = match range.end_bound() {
        Bound::Included(&index) => index.saturating_add(1),
        Bound::Excluded(&index) => index,
        Bound::Unbounded => u64::MAX,
    };
    start..end
}

impl RaftLogReader<TypeConfig> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        self.read_entries(to_range(&range), usize::MAX).await
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        self.read_entries(start..end, REPLICATION_BATCH_BYTES).await
    }

    /// Reads in batches, because the entries that are applied after a restart can exceed the memory.
    async fn entries_stream<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> impl Stream<Item = io::Result<Entry>> + Send {
        let batches = stream::try_unfold((self.clone(), to_range(&range)), async |(store, range)| {
            let entries = store.read_entries(range.clone(), REPLICATION_BATCH_BYTES).await?;
            let remaining_range = entries.last().map(|entry| entry.log_id.index + 1..range.end);
            io::Result::Ok(remaining_range.map(|range| (stream::iter(entries.into_iter().map(Ok)), (store, range))))
        });
        Box::pin(batches.try_flatten())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.cache.lock().vote)
    }
}

impl RaftLogStorage<TypeConfig> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<TypeConfig>> {
        let cache = self.cache.lock();
        Ok(LogState { last_purged_log_id: cache.last_purged, last_log_id: cache.last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.cache.lock().vote = Some(*vote);
        self.commit_change(Change::SaveVote(*vote)).await
    }

    async fn append<I: IntoIterator<Item = Entry> + Send>(
        &mut self,
        entries: I,
        callback: IOFlushed<TypeConfig>,
    ) -> io::Result<()> {
        expect_more_events();
        let entries: Vec<_> = entries.into_iter().collect();
        {
            let mut cache = self.cache.lock();
            for entry in &entries {
                cache.remove_entries_from(entry.log_id.index);
                cache.last_log_id = Some(entry.log_id);
                cache.recent_bytes += get_entry_bytes(entry);
                cache.appended_bytes += get_entry_bytes(entry) as u64;
                cache.recent_entries.push_back(entry.clone());
            }
        }
        self.queue_change(Change::Append(entries), Box::new(|result| callback.io_completed(result))).await
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        let end_index = last_log_id.next_index();
        {
            let mut cache = self.cache.lock();
            cache.remove_entries_from(end_index);
            if end_index < cache.last_log_id.next_index() {
                cache.last_log_id = last_log_id.max(cache.last_purged);
            }
        }
        self.commit_change(Change::TruncateFrom(end_index)).await
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        {
            let mut cache = self.cache.lock();
            cache.remove_first_entries(|entry, _| entry.log_id.index <= log_id.index);
            cache.last_purged = Some(log_id);
            cache.last_log_id = cache.last_log_id.max(Some(log_id));
        }
        // Later changes are ordered after this one, and report its failure.
        self.queue_change(Change::Purge(log_id), Box::new(drop)).await
    }
}

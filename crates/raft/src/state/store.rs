//! Applies committed entries to the state in memory, and stores their changes in the background.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use epochfs_runtime::{Disk, Executor, record_coverage};
use futures::{Stream, StreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, LogIdOptionExt, RaftSnapshotBuilder};
use parking_lot::{Mutex, MutexGuard};
use redb::{Database, Durability, ReadTransaction, ReadableDatabase, ReadableTableMetadata};
use tokio::sync::{Notify, oneshot};

use crate::state::machine::UntypedStateMachine;
use crate::state::snapshot::{Snapshot, StateView};
use crate::storage::database::{decode_record, read_record, recover_database, run_storage_operation, write_record};
use crate::types::{LogId, Response, SnapshotMeta, StoredMembership, TypeConfig, get_entry_bytes};
use crate::{Options, StateError};

pub(crate) const FILE_NAME: &str = "raft-state";
const APPLIED_RECORD: &str = "applied";
const MEMBERSHIP_RECORD: &str = "membership";
/// A batch ends with the entry that reaches this size.
const BATCH_BYTES: usize = 4 << 20;
/// Applying waits for the database while the entries that no transaction has taken exceed this size.
const MAX_UNSTORED_BYTES: usize = 16 << 20;
/// The leader applies a smaller batch on the thread that waits for its responses. That takes as long as waking another.
const MAX_SMALL_BATCH_BYTES: usize = 2 << 10;
/// Time for which changes accumulate before a transaction stores them.
const STORE_DELAY: Duration = Duration::from_millis(20);

/// An entry, and the sender of its response if this member has proposed it.
type AppliedEntry = EntryResponder<TypeConfig>;

/// The position of the state in memory.
struct Progress {
    meta: SnapshotMeta,
    /// Size of the entries whose changes no transaction has taken.
    unstored_bytes: usize,
    /// The last [`StateStore::request_view`], until the state has reached its number of entries.
    view_request: Option<(u64, oneshot::Sender<ReadTransaction>)>,
}

/// Lock order: `failure`, then `progress`.
#[derive(Clone)]
pub(crate) struct StateStore {
    database: Arc<Database>,
    state: Arc<dyn UntypedStateMachine>,
    /// Locked while the state in memory changes.
    progress: Arc<Mutex<Progress>>,
    /// Locked during a transaction. One that has failed has lost its changes, so no later one may commit.
    failure: Arc<Mutex<Option<String>>>,
    entries_applied: Arc<Notify>,
    /// Set while space is short. redb allocates disk space late, and reuses freed pages only after a sync.
    pub syncs_every_transaction: Arc<AtomicBool>,
    request_executor: Option<Arc<Executor>>,
    /// Applies the other entries.
    apply_executor: Arc<Executor>,
}

/// Returns the position in the log that the state in `transaction` has reached.
pub(crate) fn read_snapshot_meta(transaction: &ReadTransaction) -> Result<SnapshotMeta, StateError> {
    let last_membership = read_record(transaction, MEMBERSHIP_RECORD)?.unwrap_or_default();
    Ok(SnapshotMeta { last_log_id: read_record(transaction, APPLIED_RECORD)?, last_membership })
}

/// Like [`read_snapshot_meta`], for the rows of the table of records.
pub(crate) fn decode_snapshot_meta(records: &BTreeMap<Bytes, Bytes>) -> Result<SnapshotMeta, StateError> {
    let membership = records.get(MEMBERSHIP_RECORD.as_bytes()).map(|bytes| decode_record(bytes)).transpose()?;
    let last_log_id = records.get(APPLIED_RECORD.as_bytes()).map(|bytes| decode_record(bytes)).transpose()?;
    Ok(SnapshotMeta { last_log_id, last_membership: membership.unwrap_or_default() })
}

impl StateStore {
    /// Opens the state database on `disk`, and loads it into `state`. It must include the entry `last_purged`.
    pub async fn open(
        disk: Arc<dyn Disk>,
        state: Arc<dyn UntypedStateMachine>,
        options: &Options,
        last_purged: Option<LogId>,
    ) -> io::Result<Self> {
        let Options { cache_size_bytes, request_executor, .. } = options.clone();
        let apply_executor = Arc::new(Executor::start("apply"));
        run_storage_operation(move || {
            let (database, file) = recover_database(&*disk, FILE_NAME, cache_size_bytes)?;
            let transaction = database.begin_read()?;
            // redb opens the previous commit if the last one is corrupt.
            let meta = read_snapshot_meta(&transaction)?;
            let last_applied = meta.last_log_id;
            if last_applied < last_purged {
                return Err(
                    format!("{FILE_NAME} ends at {last_applied:?}, and the log starts after {last_purged:?}").into()
                );
            }
            state.load_state(&transaction)?;
            file.apply_deferred_writes()?;
            let progress = Arc::new(Mutex::new(Progress { meta, unstored_bytes: 0, view_request: None }));
            Ok(Self {
                database: Arc::new(database),
                state,
                progress,
                failure: Arc::default(),
                entries_applied: Arc::default(),
                syncs_every_transaction: Arc::default(),
                request_executor,
                apply_executor,
            })
        })
        .await
    }

    /// Stores the changes so far, and returns a view that has them.
    pub fn begin_read(&self) -> Result<ReadTransaction, StateError> {
        self.store_changes()?;
        Ok(self.database.begin_read()?)
    }

    /// Returns a receiver of the view after exactly `entry_count` log entries.
    ///
    /// It is closed if the state already has them, and by a snapshot or a later request.
    pub fn request_view(&self, entry_count: u64) -> oneshot::Receiver<ReadTransaction> {
        let ((sender, receiver), mut progress) = (oneshot::channel(), self.progress.lock());
        progress.view_request = (progress.meta.last_log_id.next_index() < entry_count).then_some((entry_count, sender));
        receiver
    }

    /// Stores the changes of applied entries until that fails.
    pub async fn run_transactions(&self) -> io::Error {
        let executor = Executor::start("store");
        loop {
            self.entries_applied.notified().await;
            tokio::time::sleep(STORE_DELAY).await;
            let store = self.clone();
            if let Err(error) = executor.run_blocking(move || store.store_changes()).await {
                return io::Error::other(error);
            }
        }
    }

    pub fn request_transaction(&self) {
        self.entries_applied.notify_one();
    }

    /// Lets the state drop obsolete rows, and returns the size of the pages in use. It reads all of them.
    pub fn reclaim_space(&self, available_bytes: u64) -> Result<u64, StateError> {
        (0..self.state.prepare_state_reclamation(available_bytes)).try_for_each(|_| self.store_changes())?;
        let (transaction, mut used_bytes) = (self.begin_read()?, 0);
        for table in transaction.list_tables()? {
            let statistics = transaction.open_untyped_table(table)?.stats()?;
            used_bytes += statistics.stored_bytes() + statistics.metadata_bytes() + statistics.fragmented_bytes();
        }
        Ok(used_bytes)
    }

    /// The log makes a sync unnecessary.
    fn store_changes(&self) -> Result<(), StateError> {
        self.run_exclusively(|| {
            let mut transaction = self.database.begin_write()?;
            if !self.syncs_every_transaction.load(Ordering::Relaxed) {
                transaction.set_durability(Durability::None)?;
            }
            let (write_changes, meta) = {
                let mut progress = self.progress.lock();
                progress.unstored_bytes = 0;
                (self.state.take_state_changes(), progress.meta.clone())
            };
            write_changes(&transaction)?;
            write_record(&transaction, MEMBERSHIP_RECORD, &meta.last_membership)?;
            meta.last_log_id.map(|log_id| write_record(&transaction, APPLIED_RECORD, &log_id)).transpose()?;
            transaction.commit()?;
            self.state.publish_state(&self.database.begin_read()?)
        })
    }

    /// Runs `write`, which changes the database, unless an earlier one has failed.
    fn run_exclusively<T>(&self, write: impl FnOnce() -> Result<T, StateError>) -> Result<T, StateError> {
        let mut failure = self.failure.lock();
        match &*failure {
            Some(message) => Err(message.clone().into()),
            None => {
                write().map_err(|error| failure.insert(format!("cannot write {FILE_NAME}: {error}")).clone().into())
            }
        }
    }

    /// Applies `entries`, whose size is `total_bytes`, and sends their responses.
    fn apply_entries(&self, entries: Vec<AppliedEntry>, total_bytes: usize) -> Result<(), StateError> {
        if self.progress.lock().unstored_bytes > MAX_UNSTORED_BYTES {
            self.store_changes()?;
        }
        let mut progress = self.progress.lock();
        progress.unstored_bytes += total_bytes;
        for (entry, responder) in entries {
            let response = match &entry.payload {
                EntryPayload::Blank => Response::default(),
                EntryPayload::Normal(command) => self.state.apply_encoded(command)?,
                EntryPayload::Membership(membership) => {
                    progress.meta.last_membership = StoredMembership::new(Some(entry.log_id), membership.clone());
                    Response::default()
                }
            };
            progress.meta.last_log_id = Some(entry.log_id);
            if let Some(responder) = responder {
                responder.send(response);
            }
            if let Some((_, sender)) = progress.view_request.take_if(|(count, _)| *count == entry.log_id.index + 1)
                && !sender.is_closed()
            {
                // No other call applies entries meanwhile.
                drop(sender.send(MutexGuard::unlocked(&mut progress, || self.begin_read())?));
            }
        }
        Ok(())
    }

    /// Returns a view of the stored state, which can lack the last applied entries.
    pub fn open_view(&self) -> Result<StateView, StateError> {
        StateView::new(self.database.clone())
    }

    fn read_snapshot(&self) -> Result<Snapshot, StateError> {
        let view = self.open_view()?;
        Ok(Snapshot { meta: view.read_meta()?, snapshot: view })
    }
}

impl RaftSnapshotBuilder<TypeConfig> for StateStore {
    type SnapshotData = StateView;

    /// Makes the applied state durable, so that its log entries can be purged.
    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let store = self.clone();
        run_storage_operation(move || {
            store.store_changes()?;
            store.run_exclusively(|| {
                let (transaction, snapshot) = (store.database.begin_write()?, store.read_snapshot()?);
                transaction.commit()?;
                Ok(snapshot)
            })
        })
        .await
    }
}

impl RaftStateMachine<TypeConfig> for StateStore {
    type SnapshotData = StateView;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let meta = self.progress.lock().meta.clone();
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, mut stream: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<TypeConfig>>> + Unpin + Send,
    {
        let mut is_finished = false;
        while !is_finished {
            let (mut entries, mut total_bytes) = (Vec::new(), 0);
            while total_bytes < BATCH_BYTES && !is_finished {
                match stream.next().await.transpose()? {
                    Some(entry) => {
                        total_bytes += get_entry_bytes(&entry.0);
                        entries.push(entry);
                    }
                    None => is_finished = true,
                }
            }
            let is_awaited = entries.iter().any(|(_, responder)| responder.is_some());
            let store = self.clone();
            let apply_entries = move || store.apply_entries(entries, total_bytes);
            let is_unblocked =
                || self.progress.try_lock().is_some_and(|progress| progress.unstored_bytes <= MAX_UNSTORED_BYTES);
            let is_small = is_awaited && total_bytes < MAX_SMALL_BATCH_BYTES && is_unblocked();
            let executor = self.request_executor.as_ref().filter(|_| is_small).unwrap_or(&self.apply_executor);
            executor.run_blocking(apply_entries).await.map_err(io::Error::other)?;
            self.request_transaction();
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _meta: &SnapshotMeta, view: StateView) -> io::Result<()> {
        record_coverage("raft: snapshot installed");
        let store = self.clone();
        run_storage_operation(move || {
            store.run_exclusively(|| {
                view.copy_to(&store.database)?;
                let transaction = store.database.begin_read()?;
                *store.progress.lock() =
                    Progress { meta: read_snapshot_meta(&transaction)?, unstored_bytes: 0, view_request: None };
                store.state.load_state(&transaction)
            })
        })
        .await
    }

    /// Returns the stored state, which is at least as new as the last durable one.
    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let store = self.clone();
        let snapshot = run_storage_operation(move || store.read_snapshot()).await?;
        Ok(snapshot.meta.last_log_id.is_some().then_some(snapshot))
    }
}

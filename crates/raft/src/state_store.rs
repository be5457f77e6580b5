//! Applies committed entries to the state database.

use std::io;
use std::sync::Arc;

use epochfs_runtime::{Disk, record_coverage};
use futures::{Stream, StreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use redb::{Database, Durability, ReadTransaction, ReadableDatabase};

use crate::StateError;
use crate::database::{open_database, read_record, run_storage_operation, write_record};
use crate::snapshot::StateView;
use crate::state_machine::UntypedStateMachine;
use crate::types::{Entry, LogId, Response, Snapshot, SnapshotMeta, StoredMembership, TypeConfig};

const FILE_NAME: &str = "raft-state";
const APPLIED_RECORD: &str = "applied";
const MEMBERSHIP_RECORD: &str = "membership";
/// A transaction ends with the entry that reaches this size.
const TRANSACTION_BYTES: usize = 4 << 20;

#[derive(Clone)]
pub(crate) struct StateStore {
    database: Arc<Database>,
    state: Arc<dyn UntypedStateMachine>,
}

/// Returns the position in the log that the state in `transaction` has reached.
pub(crate) fn read_snapshot_meta(transaction: &ReadTransaction) -> Result<SnapshotMeta, StateError> {
    let last_membership = read_record(transaction, MEMBERSHIP_RECORD)?.unwrap_or_default();
    Ok(SnapshotMeta { last_log_id: read_record(transaction, APPLIED_RECORD)?, last_membership })
}

impl StateStore {
    /// Opens the state database on `disk`, and loads it into `state`. It must include the entry `last_purged`.
    pub async fn open(
        disk: Arc<dyn Disk>,
        state: Arc<dyn UntypedStateMachine>,
        cache_size_bytes: usize,
        last_purged: Option<LogId>,
    ) -> io::Result<Self> {
        run_storage_operation(move || {
            let database = open_database(&*disk, FILE_NAME, cache_size_bytes)?;
            let transaction = database.begin_read()?;
            // redb opens the previous commit if the last one is corrupt.
            let last_applied = read_snapshot_meta(&transaction)?.last_log_id;
            if last_applied < last_purged {
                return Err(
                    format!("{FILE_NAME} ends at {last_applied:?}, and the log starts after {last_purged:?}").into()
                );
            }
            state.load_state(&transaction)?;
            Ok(Self { database: Arc::new(database), state })
        })
        .await
    }

    pub fn begin_read(&self) -> Result<ReadTransaction, StateError> {
        Ok(self.database.begin_read()?)
    }

    /// Applies `entries` without a sync, which the log makes unnecessary. Returns one response for each.
    fn apply_entries(&self, entries: &[Entry]) -> Result<Vec<Response>, StateError> {
        let mut transaction = self.database.begin_write()?;
        transaction.set_durability(Durability::None)?;
        let mut commands = Vec::new();
        for entry in entries {
            match &entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(command) => commands.push(command.clone()),
                EntryPayload::Membership(membership) => {
                    let membership = StoredMembership::new(Some(entry.log_id), membership.clone());
                    write_record(&transaction, MEMBERSHIP_RECORD, &membership)?;
                }
            }
        }
        if let Some(entry) = entries.last() {
            write_record(&transaction, APPLIED_RECORD, &entry.log_id)?;
        }
        let mut responses = self.state.apply_encoded(&transaction, &commands)?.into_iter();
        transaction.commit()?;
        self.state.publish_state(&self.begin_read()?)?;
        let get_response = |entry: &Entry| match entry.payload {
            EntryPayload::Normal(_) => responses.next().unwrap_or_default(),
            _ => Response::default(),
        };
        Ok(entries.iter().map(get_response).collect())
    }

    fn read_snapshot(&self) -> Result<Snapshot, StateError> {
        let view = StateView::new(self.database.clone())?;
        Ok(Snapshot { meta: view.read_meta()?, snapshot: view })
    }
}

impl RaftSnapshotBuilder<TypeConfig> for StateStore {
    type SnapshotData = StateView;

    /// Makes the applied state durable, so that its log entries can be purged.
    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let store = self.clone();
        run_storage_operation(move || {
            let transaction = store.database.begin_write()?;
            let snapshot = store.read_snapshot()?;
            transaction.commit()?;
            Ok(snapshot)
        })
        .await
    }
}

impl RaftStateMachine<TypeConfig> for StateStore {
    type SnapshotData = StateView;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let store = self.clone();
        let meta = run_storage_operation(move || read_snapshot_meta(&store.begin_read()?)).await?;
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, mut stream: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<TypeConfig>>> + Unpin + Send,
    {
        let mut is_finished = false;
        while !is_finished {
            let (mut entries, mut responders) = (Vec::new(), Vec::new());
            let mut total_bytes = 0;
            while total_bytes < TRANSACTION_BYTES && !is_finished {
                match stream.next().await.transpose()? {
                    Some((entry, responder)) => {
                        total_bytes += crate::log_store::get_entry_bytes(&entry);
                        entries.push(entry);
                        responders.push(responder);
                    }
                    None => is_finished = true,
                }
            }
            let store = self.clone();
            let responses = run_storage_operation(move || store.apply_entries(&entries)).await?;
            for (responder, response) in responders.into_iter().zip(responses) {
                if let Some(responder) = responder {
                    responder.send(response);
                }
            }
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
            view.copy_to(&store.database)?;
            store.state.load_state(&store.begin_read()?)
        })
        .await
    }

    /// Returns the applied state, which is at least as new as the last durable one.
    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let store = self.clone();
        let snapshot = run_storage_operation(move || store.read_snapshot()).await?;
        Ok(snapshot.meta.last_log_id.is_some().then_some(snapshot))
    }
}

//! Tests of the state machine, on an in-memory database.

mod allocations;
mod checkpoints;
mod determinism;
mod directory_leases;
mod formats;
mod immutability;
mod leases;
mod locks;
mod namespace;
mod namespace_model;
mod paths;
mod permissions;
mod purge;
mod quotas;
mod random_commands;
mod released_log;
mod restores;
mod rows;
mod schema;
mod session_leases;
mod sizes;
mod trees;

use std::time::Duration;

use epochfs_protocol::metadata::*;
use epochfs_types::RequestId;
use proptest::test_runner::{Config, RngSeed};
use redb::backends::InMemoryBackend;
use redb::{Database, ReadableDatabase};

use super::*;
use crate::rows::RowChanges;

const PERMISSIONS: Permissions = Permissions { mode: 0o755, user_id: 1000, group_id: 100 };

/// Small enough that a test runs many sweeps.
const SWEEP_THRESHOLD_BYTES: usize = 2048;

fn build_config(cases: u32) -> Config {
    Config { cases, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}

fn create_database() -> Database {
    Database::builder().create_with_backend(InMemoryBackend::new()).unwrap()
}

fn commit_changes(rows: &mut Rows, changes: RowChanges, database: &Database) {
    let transaction = database.begin_write().unwrap();
    changes.write(&transaction).unwrap();
    transaction.commit().unwrap();
    rows.finish_transaction(&database.begin_read().unwrap()).unwrap();
}

/// Commits the changes so far.
fn flush_rows(rows: &mut Rows, database: &Database) {
    let changes = rows.take_changes(SWEEP_THRESHOLD_BYTES);
    commit_changes(rows, changes, database);
}

fn load_rows(database: &Database) -> Rows {
    Rows::load(&database.begin_read().unwrap()).unwrap()
}

fn build_entry(parent_id: InodeId, name: &str) -> EntryName {
    EntryName { parent_id, name: name.into() }
}

fn get_refusal<T>(result: StateResult<T>) -> Result<T, MetadataError> {
    split_failure(result).unwrap()
}

/// Two members that apply the same commands. The second is loaded from `database` before each one.
struct Fixture {
    state: State,
    database: Database,
    /// The events of the last change.
    events: Vec<Event>,
    commands: Vec<Command>,
    time: Timestamp,
    elapsed_time: Duration,
    last_request_id: RequestId,
}

/// A handle, as its client knows it.
#[derive(Clone, Copy, Debug)]
struct TestHandle {
    session_id: SessionId,
    inode_id: InodeId,
    opened: Opened,
}

impl Fixture {
    /// Returns a namespace whose names often collide.
    fn new() -> Self {
        Self::format(Timestamp(0), NameHash { seed: 7, dropped_bit_count: 56 })
    }

    fn format(time: Timestamp, name_hash: NameHash) -> Self {
        let (state, database) = (State::default(), create_database());
        let mut fixture = Self {
            state,
            database,
            events: Vec::new(),
            commands: Vec::new(),
            time,
            elapsed_time: Duration::ZERO,
            last_request_id: RequestId(0),
        };
        fixture.configure(1000, name_hash);
        fixture
    }

    fn configure(&mut self, max_inode_count: u64, name_hash: NameHash) {
        let settings = Settings { stripe_size_bytes: 1 << 20, max_inode_count, max_deletion_count: 64 };
        self.apply(Change::Configure { settings, name_hash }).unwrap();
    }

    fn apply(&mut self, change: Change) -> ChangeResult {
        self.apply_all(vec![change]).remove(0)
    }

    fn apply_all(&mut self, changes: Vec<Change>) -> Vec<ChangeResult> {
        self.time.0 += 1000;
        let command = Command { time: self.time, elapsed_time: self.elapsed_time, changes };
        self.commands.push(command.clone());
        let results = self.state.apply_command(command.clone()).unwrap();
        self.events = self.state.take_events();
        let mut restarted = State::load(load_rows(&self.database)).unwrap();
        assert_eq!(restarted.apply_command(command).unwrap(), results, "a restarted member disagrees");
        assert_eq!(restarted.take_events(), self.events, "a restarted member has other events");
        flush_rows(&mut restarted.rows, &self.database);
        results
    }

    fn open_session(&mut self) -> SessionId {
        let request = OpenSession { nonce: self.time.0 as u64, client_name: "test".to_owned() };
        match self.apply(Change::OpenSession { request, timeout: Duration::from_secs(60) }) {
            Ok(Applied::Session(session_id)) => session_id,
            result => panic!("expected a session, got {result:?}"),
        }
    }

    fn evict_session(&mut self, session_id: SessionId, epoch: Epoch) {
        self.apply(Change::StartEviction(session_id)).unwrap();
        self.apply(Change::RemoveSessions { session_ids: vec![session_id], epoch }).unwrap();
    }

    fn build_request(&mut self, session_id: SessionId, operation: Operation) -> Mutate {
        self.last_request_id.0 += 1;
        Mutate { session_id, slot: 0, request_id: self.last_request_id, operation }
    }

    fn send_request(&mut self, request: Mutate, end_offset: Option<EndOffset>) -> Result<Outcome, MetadataError> {
        match self.apply(Change::Mutate { request, end_offset })? {
            Applied::Complete(outcome) | Applied::Incomplete(outcome) => Ok(outcome),
            applied => panic!("expected an outcome, got {applied:?}"),
        }
    }

    fn mutate(&mut self, session_id: SessionId, operation: Operation) -> Result<Outcome, MetadataError> {
        let request = self.build_request(session_id, operation);
        self.send_request(request, None)
    }

    /// Opens or creates `name` in the root directory.
    fn open_file(&mut self, session_id: SessionId, name: &str, access: Access) -> TestHandle {
        let (entry, create) = (build_entry(InodeId::ROOT, name), Some(PERMISSIONS.into()));
        match self.mutate(session_id, Operation::OpenEntry { entry, create, is_exclusive: false, access }) {
            Ok(Outcome::Opened(opened)) => TestHandle { session_id, inode_id: opened.attributes.inode_id, opened },
            result => panic!("expected a handle, got {result:?}"),
        }
    }

    /// Opens `name` in a new session.
    fn open_in_new_session(&mut self, name: &str, access: Access) -> TestHandle {
        let session_id = self.open_session();
        self.open_file(session_id, name, access)
    }

    fn close_file(&mut self, handle: TestHandle, commit: Option<SizeCommit>) {
        let operation = Operation::Close { inode_id: handle.inode_id, handle_id: handle.opened.handle_id, commit };
        self.mutate(handle.session_id, operation).unwrap();
    }

    fn return_lease(&mut self, handle: TestHandle, commit: Option<SizeCommit>) -> Lease {
        let operation =
            Operation::ReturnLease { inode_id: handle.inode_id, handle_id: handle.opened.handle_id, commit };
        let Ok(Outcome::Lease(lease)) = self.mutate(handle.session_id, operation) else { panic!("no lease") };
        lease
    }

    /// Returns the reply to the handle's open, or `None` while that waits.
    fn complete_open(&self, handle: TestHandle) -> Option<Opened> {
        self.state.complete_open(handle.session_id, handle.opened).unwrap()
    }

    fn get_attributes(&self, inode_id: InodeId) -> Attributes {
        self.state.get_committed_attributes(inode_id).unwrap()
    }

    /// Returns the commit of a write of the bytes below `end_offset` that happens now.
    fn build_commit(&self, handle: TestHandle, end_offset: u64) -> SizeCommit {
        let contents = self.get_attributes(handle.inode_id).contents.unwrap();
        let modification_time = Timestamp(self.time.0 + 1);
        SizeCommit {
            contents,
            end_offset,
            written_bytes: end_offset,
            freed_bytes: 0,
            has_lost_write: false,
            written_ranges: WrittenRanges::default(),
            modification_time,
            epoch: Epoch(1),
            deferred_changes: None,
        }
    }

    fn list_notifications(&self) -> Vec<(SessionId, Notification)> {
        let extract_notification = |event: &Event| match *event {
            Event::Notify(session_id, notification) => Some((session_id, notification)),
            _ => None,
        };
        self.events.iter().filter_map(extract_notification).collect()
    }
}

//! Runs the state machine on a Raft member.

use std::sync::{Arc, Weak};

use epochfs_raft::{Changes, StateError, StateMachine};
use epochfs_types::FeatureVersion;
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use redb::ReadTransaction;
use tokio::sync::watch;

use crate::leader::Notifier;
use crate::rows::{Rows, SWEEP_THRESHOLD_BYTES};
use crate::state::{ChangeResult, Command, State};

/// One member's state.
#[derive(Default)]
pub struct Replica {
    state: RwLock<State>,
    sweep_threshold_bytes: usize,
    /// A copy of the state's, which can be read while a command is applied.
    pub feature_version: watch::Sender<FeatureVersion>,
    /// Receives the events while this member is the leader.
    notifier: Mutex<Weak<Notifier>>,
}

impl Replica {
    /// Creates an empty state for a file system of `total_bytes`, of which a sweep needs less than a quarter.
    pub fn new(total_bytes: u64) -> Self {
        Self { sweep_threshold_bytes: SWEEP_THRESHOLD_BYTES.min((total_bytes / 32) as usize), ..Self::default() }
    }

    /// Locks the state for reading.
    pub fn read_state(&self) -> RwLockReadGuard<'_, State> {
        self.state.read()
    }

    fn publish_feature_version(&self, state: &State) {
        if self.get_feature_version() != state.get_feature_version() {
            self.feature_version.send_replace(state.get_feature_version());
        }
    }

    /// Returns a notifier that starts from the current state, and receives the events of all later commands.
    pub fn attach_notifier(&self) -> Arc<Notifier> {
        let state = self.state.read();
        let notifier = Arc::new(Notifier::new(&state));
        *self.notifier.lock() = Arc::downgrade(&notifier);
        notifier
    }
}

impl StateMachine for Replica {
    const SERVICE_NAME: &'static str = "metadata";
    const FORMAT_VERSION: u32 = 1;
    type Command = Command;
    type Response = Vec<ChangeResult>;

    fn load(&self, transaction: &ReadTransaction) -> Result<(), StateError> {
        let state = State::load(Rows::load(transaction)?)?;
        self.publish_feature_version(&state);
        *self.state.write() = state;
        Ok(())
    }

    fn get_feature_version(&self) -> FeatureVersion {
        *self.feature_version.borrow()
    }

    fn apply(&self, command: Command) -> Result<Self::Response, StateError> {
        let mut state = self.state.write();
        let results = state.apply_command(command)?;
        self.publish_feature_version(&state);
        let events = state.take_events();
        if let Some(notifier) = self.notifier.lock().upgrade() {
            notifier.handle_events(events);
        }
        // Waiting readers go first, so that a long sequence of commands does not delay them.
        RwLockWriteGuard::unlock_fair(state);
        Ok(results)
    }

    fn take_changes(&self) -> Changes {
        let changes = self.state.write().rows.take_changes(self.sweep_threshold_bytes);
        Box::new(move |transaction| changes.write(transaction))
    }

    fn prepare_reclamation(&self, available_bytes: u64) -> usize {
        self.state.write().rows.start_fast_sweep(available_bytes)
    }

    fn publish(&self, transaction: &ReadTransaction) -> Result<(), StateError> {
        self.state.write().rows.finish_transaction(transaction)
    }
}

//! Runs the state machine on a Raft member.

use std::sync::{Arc, Weak};

use epochfs_raft::{Changes, StateError, StateMachine};
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use redb::ReadTransaction;

use crate::leader::Notifier;
use crate::rows::{Rows, SWEEP_THRESHOLD_BYTES};
use crate::state::{ChangeResult, Command, State};

/// One member's state.
#[derive(Default)]
pub struct Replica {
    state: RwLock<State>,
    /// Receives the events while this member is the leader.
    notifier: Mutex<Weak<Notifier>>,
}

impl Replica {
    /// Locks the state for reading.
    pub fn read_state(&self) -> RwLockReadGuard<'_, State> {
        self.state.read()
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
        *self.state.write() = State::load(Rows::load(transaction)?)?;
        Ok(())
    }

    fn apply(&self, command: Command) -> Result<Self::Response, StateError> {
        let mut state = self.state.write();
        let results = state.apply_command(command)?;
        let events = state.take_events();
        if let Some(notifier) = self.notifier.lock().upgrade() {
            notifier.handle_events(events);
        }
        // Waiting readers go first, so that a long sequence of commands does not delay them.
        RwLockWriteGuard::unlock_fair(state);
        Ok(results)
    }

    fn take_changes(&self) -> Changes {
        let changes = self.state.write().rows.take_changes(SWEEP_THRESHOLD_BYTES);
        Box::new(move |transaction| changes.write(transaction))
    }

    fn publish(&self, transaction: &ReadTransaction) -> Result<(), StateError> {
        self.state.write().rows.finish_transaction(transaction)
    }
}

//! Runs the state machine on a Raft member.

use std::sync::{Arc, Weak};

use epochfs_raft::{StateError, StateMachine};
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use redb::{ReadTransaction, WriteTransaction};

use crate::leader::Notifier;
use crate::rows::{Rows, SWEEP_THRESHOLD_BYTES};
use crate::state::{ChangeResult, Command, State};

/// Fewer swept rows take less time than starting a thread.
const MIN_PARALLEL_ROW_COUNT: usize = 128;

/// One member's state. Readers can see a command before its transaction commits, because Raft has already committed it.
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

    fn apply_command(&self, command: Command) -> Result<Vec<ChangeResult>, StateError> {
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

    fn apply(&self, transaction: &WriteTransaction, commands: Vec<Command>) -> Result<Vec<Self::Response>, StateError> {
        let sweep_step = self.state.write().rows.start_transaction(SWEEP_THRESHOLD_BYTES);
        let apply_commands =
            || commands.into_iter().map(|command| self.apply_command(command)).collect::<Result<_, _>>();
        let write_rows = || sweep_step.write(transaction);
        let (responses, sweep_result) = match sweep_step.get_row_count() {
            ..MIN_PARALLEL_ROW_COUNT => (apply_commands(), write_rows()),
            _ => epochfs_runtime::run_in_parallel(apply_commands, write_rows),
        };
        sweep_result?;
        let record = self.state.write().rows.take_record();
        record.write(transaction)?;
        responses
    }

    fn publish(&self, transaction: &ReadTransaction) -> Result<(), StateError> {
        self.state.write().rows.finish_transaction(transaction)
    }
}

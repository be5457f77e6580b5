//! The interface that a service implements.

use redb::{ReadTransaction, TableDefinition, WriteTransaction};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::types::{Command, Response};

/// The type of every table of a state machine, so that a snapshot can be copied without knowledge of its contents.
///
/// The table name `raft` is reserved.
pub type Table<'a> = TableDefinition<'a, &'static [u8], &'static [u8]>;

/// A failure of the disk, or stored data that cannot be decoded. It stops the member.
pub type StateError = Box<dyn std::error::Error + Send + Sync>;

/// State that is replicated by applying the same commands on every member.
///
/// The tables are the state. Anything in memory is derived from them. The methods run one at a time, and may block.
pub trait StateMachine: Send + Sync + 'static {
    /// Distinguishes the directories and the members of different services.
    const SERVICE_NAME: &'static str;
    /// Version of the encoding of the tables and the commands. A directory with another version is refused.
    const FORMAT_VERSION: u32;
    /// A change of the state.
    type Command: Serialize + DeserializeOwned + Send;
    /// The result of a command. It does not leave the process.
    type Response: Send + Sync;

    /// Replaces the state in memory, at the start and after a snapshot was installed. Tables may not exist yet.
    fn load(&self, transaction: &ReadTransaction) -> Result<(), StateError>;

    /// Applies `commands` deterministically, and returns one response for each.
    fn apply(
        &self,
        transaction: &WriteTransaction,
        commands: Vec<Self::Command>,
    ) -> Result<Vec<Self::Response>, StateError>;

    /// Runs after the transaction of [`StateMachine::apply`] is visible, and before its responses are returned.
    /// The given transaction shows its result.
    fn publish(&self, _transaction: &ReadTransaction) -> Result<(), StateError> {
        Ok(())
    }
}

/// A [`StateMachine`] without its types, so that openraft is compiled once for all services.
pub(crate) trait UntypedStateMachine: Send + Sync {
    fn load_state(&self, transaction: &ReadTransaction) -> Result<(), StateError>;
    fn apply_encoded(&self, transaction: &WriteTransaction, commands: &[Command]) -> Result<Vec<Response>, StateError>;
    fn publish_state(&self, transaction: &ReadTransaction) -> Result<(), StateError>;
}

impl<S: StateMachine> UntypedStateMachine for S {
    fn load_state(&self, transaction: &ReadTransaction) -> Result<(), StateError> {
        self.load(transaction)
    }

    fn apply_encoded(&self, transaction: &WriteTransaction, commands: &[Command]) -> Result<Vec<Response>, StateError> {
        let decoded_commands = commands.iter().map(|command| postcard::from_bytes(&command.0));
        let responses = self.apply(transaction, decoded_commands.collect::<Result<_, _>>()?)?;
        assert_eq!(responses.len(), commands.len(), "apply must return one response for each command");
        Ok(responses.into_iter().map(|value| Response { value: Some(Box::new(value)) }).collect())
    }

    fn publish_state(&self, transaction: &ReadTransaction) -> Result<(), StateError> {
        self.publish(transaction)
    }
}

//! The interface that a service implements.

use epochfs_types::{FeatureVersion, decode_stored};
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

/// Writes the effect of some commands to the tables.
pub type Changes = Box<dyn FnOnce(&WriteTransaction) -> Result<(), StateError>>;

/// State that is replicated by applying the same commands on every member.
///
/// Commands change the state in memory, and a background transaction stores the changes of many at once. After a restart,
/// the log has the commands that were not stored. The methods may block. They run one at a time, except where noted.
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

    /// Returns the version in which commands are encoded, so that every member can decode them. It can run at any time.
    fn get_feature_version(&self) -> FeatureVersion {
        FeatureVersion::LATEST
    }

    /// Applies `command` deterministically.
    fn apply(&self, command: Self::Command) -> Result<Self::Response, StateError>;

    /// Returns the changes since the last call or [`StateMachine::load`]. Commands are applied while they are written.
    fn take_changes(&self) -> Changes;

    /// Makes the next [`Changes`] drop obsolete rows, if `_available_bytes` suffice for that. Returns their number.
    ///
    /// It is called while the disk is almost full, and can run during the other methods.
    fn prepare_reclamation(&self, _available_bytes: u64) -> usize {
        0
    }

    /// Runs when `_transaction` shows the last [`Changes`]. It can run during [`StateMachine::apply`].
    fn publish(&self, _transaction: &ReadTransaction) -> Result<(), StateError> {
        Ok(())
    }
}

/// A [`StateMachine`] without its types, so that openraft is compiled once for all services.
pub(crate) trait UntypedStateMachine: Send + Sync {
    fn load_state(&self, transaction: &ReadTransaction) -> Result<(), StateError>;
    fn apply_encoded(&self, command: &Command) -> Result<Response, StateError>;
    fn take_state_changes(&self) -> Changes;
    fn prepare_state_reclamation(&self, available_bytes: u64) -> usize;
    fn publish_state(&self, transaction: &ReadTransaction) -> Result<(), StateError>;
}

impl<S: StateMachine> UntypedStateMachine for S {
    fn load_state(&self, transaction: &ReadTransaction) -> Result<(), StateError> {
        self.load(transaction)
    }

    fn apply_encoded(&self, command: &Command) -> Result<Response, StateError> {
        Ok(Response { value: Some(Box::new(self.apply(decode_stored(&command.0)?)?)) })
    }

    fn prepare_state_reclamation(&self, available_bytes: u64) -> usize {
        self.prepare_reclamation(available_bytes)
    }

    fn take_state_changes(&self) -> Changes {
        self.take_changes()
    }

    fn publish_state(&self, transaction: &ReadTransaction) -> Result<(), StateError> {
        self.publish(transaction)
    }
}

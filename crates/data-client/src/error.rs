//! Permanent errors, and the classification of failed attempts.

use epochfs_protocol::storage::{Occupation, Refusal};
use epochfs_transport::TransportError;
use epochfs_types::Generation;

/// A failure that retrying the same request cannot resolve.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DataError {
    /// The session has ended.
    #[error("the session was evicted; its unsaved writes are lost")]
    Evicted,
    /// The write had no effect.
    #[error("a storage server is full; delete files or add servers")]
    NoSpace,
    /// The write had no effect, because the file was shrunk.
    #[error("the file was shrunk to generation {generation}")]
    StaleGeneration {
        /// The group's generation of the file.
        generation: Generation,
    },
    /// All members lost power before they had synced a shared write, or the one that it follows.
    #[error("an acknowledged write was lost before it was saved")]
    WriteLost,
    /// A conditional write had no effect, because it would have replaced data.
    #[error("another write has stored the bytes {:?}", .0.range)]
    Occupied(Occupation),
    /// The write was withdrawn, and had no effect.
    #[error("the write was withdrawn")]
    Withdrawn,
    /// No server returned data that matches its checksums.
    #[error("no reachable server has a valid copy of the data")]
    Unreadable,
    /// The credential is revoked, or the server rejects the request itself.
    #[error("a storage server rejected the request: {0}")]
    Rejected(String),
}

/// The reason why one read of a coded extent, or of one of its fragments, has no result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CodedReadError {
    /// Too many fragments are missing or corrupt. They may have been released.
    #[error("too many fragments are missing or corrupt")]
    Unreadable,
    /// The read may succeed when a holder returns.
    #[error("too many holders do not answer")]
    Unreachable,
    /// A retry cannot succeed.
    #[error(transparent)]
    Failed(#[from] DataError),
}

/// The reason why one attempt did not succeed.
#[derive(Clone, Debug)]
pub(crate) enum Failure {
    Refused(Refusal),
    Transport(TransportError),
    /// The request was sent on a retired connection, and must be repeated at once on the new one.
    SlowConnection,
}

impl Failure {
    /// Returns an error if the request must not be retried.
    pub fn check_retryable(&self) -> Result<(), DataError> {
        match self {
            Self::Refused(Refusal::Evicted) => Err(DataError::Evicted),
            Self::Refused(Refusal::NoSpace) => Err(DataError::NoSpace),
            Self::Refused(Refusal::WriteLost) => Err(DataError::WriteLost),
            Self::Refused(Refusal::Occupied(occupation)) => Err(DataError::Occupied(occupation.clone())),
            Self::Refused(Refusal::StaleGeneration { generation }) => {
                Err(DataError::StaleGeneration { generation: *generation })
            }
            Self::Refused(refusal @ (Refusal::Duplicate | Refusal::Invalid(_))) => {
                Err(DataError::Rejected(refusal.to_string()))
            }
            // The address can have another owner by now. Another member, or a newer map, leads to the data.
            Self::Transport(error) if error.is_wrong_peer() => Ok(()),
            Self::Transport(error) if error.is_permanent() => Err(DataError::Rejected(error.to_string())),
            Self::Refused(_) | Self::Transport(_) | Self::SlowConnection => Ok(()),
        }
    }
}

impl std::fmt::Display for Failure {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Refused(refusal) => refusal.fmt(formatter),
            Self::Transport(error) => error.fmt(formatter),
            Self::SlowConnection => formatter.write_str("the connection is slow"),
        }
    }
}

//! Commands that a program sends through a mount, with its own permissions. See `journal/design/mount-commands.md`.
//!
//! A [`Query`] is the name of a `getxattr`, and a [`Command`] the value of a `setxattr`, both in JSON. The kernel thus
//! resolves the path, identifies the caller, and refuses a command on a read-only mount.

use std::io;
use std::num::NonZeroU32;
use std::path::Path;
use std::sync::Arc;

use epochfs_client::CheckpointResult;
use epochfs_client::metadata::{
    Attributes, CommittedCheckpoint, InodeId, MAX_EXTENDED_ATTRIBUTE_BYTES, Name, Policy, ProtectedEntry, QuotaChanges,
};
use futures::future::BoxFuture;
use rustix::fs::XattrFlags;
use rustix::io::Errno;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The kernel checks no permission for the namespace `system`.
pub(crate) const QUERY_PREFIX: &str = "system.epochfs.query.";
pub(crate) const COMMAND_NAME: &str = "system.epochfs.command";

/// A request that changes nothing. Its encoding must fit into the name of an extended attribute.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Query {
    /// Returns a [`RemovalCheck`] of the directory.
    CheckTreeRemoval,
    /// Returns the `EffectivePolicy`.
    GetPolicy,
    /// Returns the abstract name of the socket to which a successor connects.
    GetHandoverAddress,
    /// Returns the result of the mount's [`Locator`].
    Locate(StripeRange),
    /// Returns a [`CheckpointCheck`] of the directory.
    CheckCheckpoint {
        /// The number of regular files that it must have.
        expected_file_count: Option<u64>,
    },
    /// Returns the `QuotaReport`, or `None`.
    GetQuota {
        /// The user of the report. Only root may name another than the caller.
        user_id: u32,
    },
    /// Returns the `PurgePolicy` of the directory.
    GetPurgePolicy,
    /// Returns nothing, once every client has reported its reads.
    CollectAccesses,
    /// Returns the `UnusedPage` of the directory after this cookie.
    ListUnusedFiles(u64),
    /// Returns the `PurgeLogPage` of the directory from this position on.
    ReadPurgeLog(u64),
}

/// The stripes of a [`Query::Locate`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StripeRange {
    /// A file offset in the first stripe.
    pub offset: u64,
    /// Upper limit of the stripes.
    pub max_stripe_count: u16,
}

/// The reply to a [`Query::CheckTreeRemoval`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemovalCheck {
    /// The root of the tree.
    pub directory_id: InodeId,
    /// An entry that the caller could not remove with `rm -r`.
    pub protected_entry: Option<ProtectedEntry>,
}

/// The reply to a [`Query::CheckCheckpoint`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckpointCheck {
    /// The root of the tree.
    pub directory_id: InodeId,
    /// Its commit, or `None` if the caller may now commit it.
    pub result: CheckpointResult<Option<CommittedCheckpoint>>,
}

/// A change. It has only an `errno` as its result, so a query that explains a refusal precedes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Command {
    /// Removes an entry of the directory, with everything in it.
    RemoveTree {
        /// The entry.
        name: Name,
        /// The inode that it must refer to.
        directory_id: InodeId,
    },
    /// Changes the policy of the directory. Only root may.
    SetPolicy(Policy),
    /// Commits an entry of the directory as a checkpoint. It fails with `EBUSY` unless its check has passed, and it is
    /// unchanged since.
    CommitCheckpoint {
        /// The entry.
        name: Name,
        /// The inode that it must refer to.
        directory_id: InodeId,
        /// Number of committed checkpoints that stay, with this one. With `None`, all do.
        keep_count: Option<NonZeroU32>,
    },
    /// Changes the quota of the directory. Only root may.
    SetQuota(QuotaChanges),
    /// Sets the period of the directory's purge rule, or turns it off. The owner's rule applies only to that user's files.
    SetPurgeRule(Option<std::time::Duration>),
    /// Removes those of these entries of the directory that are still unused.
    PurgeFiles(Vec<Name>),
}

/// Finds the servers of a regular file. It needs the whole map, which the client library does not have.
pub type Locator =
    Arc<dyn Fn(Attributes, StripeRange) -> BoxFuture<'static, Result<serde_json::Value, String>> + Send + Sync>;

/// The reason why a query or a command has failed. It has changed nothing.
#[derive(Debug, thiserror::Error)]
pub enum CommandError {
    /// No mount has understood the request.
    #[error("it is not in an epochfs mount, or that mount runs an older release")]
    Unsupported,
    /// The reply exceeds the limit of an extended attribute.
    #[error("the mount's reply exceeds {MAX_EXTENDED_ATTRIBUTE_BYTES} bytes")]
    ReplyTooLong,
    /// The mount's explanation.
    #[error("{0}")]
    Refused(String),
    /// The system call has failed.
    #[error(transparent)]
    Failed(io::Error),
}

impl From<Errno> for CommandError {
    fn from(errno: Errno) -> Self {
        match errno {
            Errno::OPNOTSUPP | Errno::NODATA => Self::Unsupported,
            Errno::RANGE | Errno::TOOBIG => Self::ReplyTooLong,
            errno => Self::Failed(errno.into()),
        }
    }
}

fn encode_request(request: &impl Serialize) -> String {
    serde_json::to_string(request).expect("a request has no map")
}

/// Sends `query` to the mount of `path`, and returns its reply. A symbolic link at the end of `path` is not followed.
pub fn send_query<T: DeserializeOwned>(path: &Path, query: Query) -> Result<T, CommandError> {
    let mut reply = vec![0; MAX_EXTENDED_ATTRIBUTE_BYTES];
    let length = rustix::fs::lgetxattr(path, format!("{QUERY_PREFIX}{}", encode_request(&query)), &mut reply[..])?;
    let result: Result<T, String> = serde_json::from_slice(&reply[..length]).map_err(|_| CommandError::Unsupported)?;
    result.map_err(CommandError::Refused)
}

/// Sends `command` to the mount of the directory `path`. Another file system could store it, so send a query first.
pub fn send_command(path: &Path, command: &Command) -> Result<(), CommandError> {
    Ok(rustix::fs::setxattr(path, COMMAND_NAME, encode_request(command).as_bytes(), XattrFlags::empty())?)
}

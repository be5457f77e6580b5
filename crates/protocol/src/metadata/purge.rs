//! The removal of files that nobody has used for a period. It needs feature version 4. See `journal/design/purge.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{InodeId, LeaderTime, MetadataResponse, Name, Timestamp, User};

crate::define_methods! {
    690, Client: GetPurgePolicy => MetadataResponse<PurgePolicy>;
    691, Client: CollectAccesses => MetadataResponse<Option<LeaderTime>>;
    692, Client: ListUnusedFiles => MetadataResponse<UnusedPage>;
    693, Client: ReadPurgeLog => MetadataResponse<PurgeLogPage>;
}

/// A shorter period could remove a file in daily use.
pub const MIN_PURGE_PERIOD: Duration = Duration::from_secs(2 * 24 * 3600);

/// Upper limit of the entries in an [`UnusedPage`], and of the files in a [`PurgeBatch`].
pub const MAX_PURGE_ENTRY_COUNT: usize = 128;

/// Upper limit of the bytes of their names, so that they fit into a reply of a mount.
pub const MAX_PURGE_NAME_BYTES: usize = 6 << 10;

/// Upper limit of the directories on which one user has a rule with a period. Root's rules have none.
pub const MAX_OWNER_RULE_COUNT: u64 = 100_000;

/// Upper limit of the files that are opened without a handle under one retention lease.
pub const MAX_DEFERRED_OPEN_COUNT: usize = 4096;

/// One directory's setting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeRule {
    /// `None` turns an inherited rule off.
    pub period: Option<Duration>,
    /// No file's age counts from before this time.
    pub start_time: Timestamp,
    /// The service's elapsed time at `start_time`.
    #[serde(default, with = "epochfs_types::since_v5")]
    pub start_elapsed_time: Duration,
}

/// The rules of a directory. A file is removed if either says so.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgePolicy {
    /// Root's rule, which applies to all files.
    pub rule: Option<PurgeRule>,
    /// The rule of a directory's owner, which applies only to the files of that user.
    pub owner_rule: Option<(u32, PurgeRule)>,
    /// When the directory or one above it moved under other rules, or was restored. No age counts from before it.
    pub arrival_time: Timestamp,
    /// The service's elapsed time at `arrival_time`.
    #[serde(default, with = "epochfs_types::since_v5")]
    pub arrival_elapsed_time: Duration,
}

/// Returns the nearest rule of each kind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetPurgePolicy {
    /// The directory.
    pub directory_id: InodeId,
}

/// Makes a leader of release `c66a8388` have every session report its reads. Later leaders return `None` at once.
///
/// It returns a time, with which it must be repeated until it returns `None`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CollectAccesses(pub Option<LeaderTime>);

/// Returns one page of the files of a directory that a purge would remove now, and of its subdirectories.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListUnusedFiles {
    /// The directory.
    pub directory_id: InodeId,
    /// It must be able to list the directory, and gets only the files that it may remove. `None` has every permission.
    pub user: Option<User>,
    /// 0, or the result of the previous page.
    pub after_cookie: u64,
}

/// A regular file whose age exceeds the period of its policy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnusedFile {
    /// The name in its directory.
    pub name: Name,
    /// The file.
    pub inode_id: InodeId,
    /// Its owner.
    pub user_id: u32,
    /// Its size in bytes.
    pub size: u64,
    /// The latest of its three times.
    pub last_use_time: Timestamp,
}

/// The reply to a [`ListUnusedFiles`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnusedPage {
    /// The files.
    pub files: Vec<UnusedFile>,
    /// The subdirectories that have entries, other than committed checkpoints.
    pub subdirectories: Vec<(Name, InodeId)>,
    /// `None` after the last page.
    pub next_cookie: Option<u64>,
    /// The position of the next record of the log.
    pub log_position: u64,
}

/// Removes those of some files that are still unused, and logs them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeBatch {
    /// Their directory.
    pub directory_id: InodeId,
    /// `None` has every permission.
    pub user: Option<User>,
    /// The names.
    pub names: Vec<Name>,
}

/// Returns the next record of the log about a directory or one below it, by its path at that time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPurgeLog {
    /// The directory.
    pub directory_id: InodeId,
    /// It gets its own files, and those of that directory itself if it may list it. `None` gets all.
    pub user: Option<User>,
    /// 0, or the result of the previous page.
    pub position: u64,
}

/// The files that one commit has removed. It is a stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeRecord {
    /// The time of the commit.
    pub time: Timestamp,
    /// Their directory.
    pub directory_id: InodeId,
    /// Its first 4,095 bytes. In the log it starts at the root, and in a reply at the requested directory.
    pub directory_path: Vec<u8>,
    /// The files.
    pub files: Vec<UnusedFile>,
}

/// The reply to a [`ReadPurgeLog`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeLogPage {
    /// `None` if the examined records concern other files.
    pub record: Option<PurgeRecord>,
    /// `None` at the end of the log.
    pub next_position: Option<u64>,
}

//! Commits of checkpoints. They need feature version 4. See `journal/design/checkpoint-commit.md`.
//!
//! A client sends `Operation::BeginCheckpointCheck`, reads the whole tree with [`ScanCheckpoint`], and sends
//! `Operation::PassCheckpointCheck` and `Operation::CommitCheckpoint`. Each change of the tree cancels the check.

use std::ops::RangeInclusive;
use std::time::Duration;

use epochfs_types::SessionId;
use serde::{Deserialize, Serialize};

use super::{InodeId, MetadataResponse, Protection, Timestamp, User};

crate::define_methods! {
    681, Client: GetCheckpoint => MetadataResponse<Result<Option<CommittedCheckpoint>, CheckpointRefusal>>;
    682, Client: ScanCheckpoint => MetadataResponse<Result<CheckpointPage, CheckpointRefusal>>;
    683, Client: DescribeWriter => MetadataResponse<Option<WriterReport>>;
    684, Client: ReportWaits => MetadataResponse<()>;
    685, Administrator: ListCheckpoints => MetadataResponse<Vec<(Vec<u8>, CommittedCheckpoint)>>;
}

/// The symbolic link beside a checkpoint that refers to the last committed one.
pub const LATEST_LINK_NAME: &[u8] = b"latest";

/// Upper limit of [`ScanCheckpoint::ranges`].
pub const MAX_SCAN_RANGE_COUNT: usize = 512;

/// Returns the commit of a directory, or `None` if it has none and `user` may commit it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCheckpoint {
    /// The directory.
    pub directory_id: InodeId,
    /// `None` has every permission.
    pub user: Option<User>,
}

/// Returns the paths and commits of the last 100 checkpoints that this member has applied, also of removed ones, oldest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListCheckpoints;

/// What a commit has recorded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommittedCheckpoint {
    /// The result of its check.
    pub summary: CheckpointSummary,
    /// The time of the commit.
    pub commit_time: Timestamp,
    /// Number of older checkpoints that the commit has removed.
    pub removed_count: u64,
}

/// The result of a check that has passed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointSummary {
    /// Number of the names of regular files.
    pub file_count: u64,
    /// The sum of the files' sizes.
    pub byte_count: u64,
    /// From the creation of the first file to the last save.
    pub duration: Duration,
    /// The client that made the last save, if it is known and still connected.
    pub slowest_writer: Option<WriterReport>,
}

/// Asks a client what it has waited for. It returns `None` if the session has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DescribeWriter {
    /// The client.
    pub session_id: SessionId,
    /// The period, on the service's clock.
    pub period: (Timestamp, Timestamp),
}

/// The reply to a [`DescribeWriter`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterReport {
    /// The name of the client.
    pub client_name: String,
    /// `None` if it has not answered promptly.
    pub waits: Option<WaitTimes>,
}

/// For how long at least one call of a client has waited for each party.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaitTimes {
    /// For room in the write buffer, or for the save of writes.
    pub storage: Duration,
    /// For the commit of a mutation.
    pub metadata: Duration,
    /// For a lease that other clients had.
    pub other_clients: Duration,
}

/// Answers `Notification::QueryWaits`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportWaits {
    /// From the notification.
    pub query_id: u64,
    /// The waits in its period.
    pub waits: WaitTimes,
}

/// The entries of a directory whose names have certain hashes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryRange {
    /// The directory.
    pub directory_id: InodeId,
    /// The hashes.
    pub hashes: RangeInclusive<u64>,
}

impl EntryRange {
    /// Returns the range of all entries of `directory_id`.
    pub fn new(directory_id: InodeId) -> Self {
        Self { directory_id, hashes: 0..=u64::MAX }
    }
}

/// Examines some entries of a tree that is being checked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanCheckpoint {
    /// The root of the tree.
    pub root_id: InodeId,
    /// The result of the first page, or `None` for that page.
    pub check_id: Option<u64>,
    /// `None` has every permission.
    pub user: Option<User>,
    /// All entries of the root, or some [`CheckpointPage::remaining_ranges`].
    pub ranges: Vec<EntryRange>,
}

/// The reply to a [`ScanCheckpoint`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointPage {
    /// Identifies the check.
    pub check_id: u64,
    /// The examined files.
    pub totals: FileTotals,
    /// What remains of the requested ranges, and the entries of the examined subdirectories.
    pub remaining_ranges: Vec<EntryRange>,
}

/// The sums over some regular files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileTotals {
    /// Number of their names.
    pub file_count: u64,
    /// The sum of their sizes. Each name of a file has an equal share.
    pub byte_count: u64,
    /// The remainders of those shares, rounded up to units of [`Self::FRACTIONS_PER_BYTE`].
    #[serde(with = "epochfs_types::since_v5")]
    pub byte_fraction: u64,
    /// The first creation and the last change.
    pub period: Option<(Timestamp, Timestamp)>,
    /// The time and the client of the last save, if the leader has applied it since its start.
    pub last_save: Option<(Timestamp, SessionId)>,
}

impl FileTotals {
    /// It exceeds the number of names in a tree, so the rounding errors add up to less than a byte.
    pub const FRACTIONS_PER_BYTE: u64 = 1 << 32;

    /// Adds the files of `other`.
    pub fn add_totals(&mut self, other: Self) {
        self.file_count += other.file_count;
        let fraction = self.byte_fraction.saturating_add(other.byte_fraction);
        self.byte_count =
            self.byte_count.saturating_add(other.byte_count).saturating_add(fraction / Self::FRACTIONS_PER_BYTE);
        self.byte_fraction = fraction % Self::FRACTIONS_PER_BYTE;
        let periods = self.period.into_iter().chain(other.period);
        self.period = periods.reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)));
        self.last_save = self.last_save.max(other.last_save);
    }
}

/// The reason why a directory cannot be committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointRefusal {
    /// The path of the cause from the directory. It is empty for the directory itself, and has at most 64 names.
    pub path: Vec<u8>,
    /// The cause.
    pub defect: CheckpointDefect,
}

impl From<CheckpointDefect> for CheckpointRefusal {
    fn from(defect: CheckpointDefect) -> Self {
        Self { path: Vec::new(), defect }
    }
}

/// See [`CheckpointRefusal`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CheckpointDefect {
    /// It has a handle for writing, or needs a repair after one.
    #[error("it is still open for writing; close it, or wait for the eviction of its client")]
    OpenForWriting,
    /// See `SizeCommit::has_lost_write`. The eviction of a writer counts too.
    #[error(
        "it has lost a write, had no space for one, or its writer was evicted; truncate it to zero or replace it, and write it again"
    )]
    LostWrite,
    /// It has a name outside the tree.
    #[error("it has a hard link outside the checkpoint; remove that link, or copy the file")]
    OutsideLink,
    /// The service cannot find the directories of all of its names.
    #[error("it is older than `upgrade finish`, or has names in over 64 directories; replace it with a copy")]
    UnrecordedName,
    /// The tree has no regular file.
    #[error("it is empty; expected at least 1 regular file")]
    Empty,
    /// The tree has more or fewer files than the caller expects.
    #[error("it has {file_count} files; expected {expected_count}")]
    WrongFileCount {
        /// The files in the tree.
        file_count: u64,
        /// The caller's number.
        expected_count: u64,
    },
    /// The check was cancelled.
    #[error("it was changed during the check; end the programs that change it")]
    Changed,
    /// The entry `latest` is a file or a directory.
    #[error("`latest` beside it is not a symbolic link; rename or remove that entry")]
    LatestIsNoLink,
    /// The user may not replace `latest`.
    #[error("permission denied for `latest` beside it: {0}")]
    ProtectedLatest(Protection),
    /// Another user owns the directory.
    #[error("permission denied: only its owner may commit it")]
    NotOwner,
    /// The commit would take the entry from a user who could keep it otherwise, or the entry is immutable.
    #[error("permission denied: {0}")]
    Protected(Protection),
    /// The tree is within a committed checkpoint, or contains one.
    #[error("it is a committed checkpoint or a part of one, and checkpoints cannot be nested")]
    Nested,
    /// The root directory has no entry beside it.
    #[error("it is the root directory; commit a subdirectory")]
    RootDirectory,
}

//! Requests of operators.

use std::time::Duration;

use epochfs_map::Layout;
use epochfs_types::{FeatureVersion, SessionId};
use serde::{Deserialize, Serialize};

use super::{EntryName, InodeId, TransferRates};

/// Returns all sessions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListClients;

/// One session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientStatus {
    /// The session.
    pub session_id: SessionId,
    /// The name that the client chose.
    pub client_name: String,
    /// Time since the last renewal or leader change. A running client stays below about `MAX_WAIT`.
    pub idle_time: Duration,
    /// Number of files of which it has a handle.
    pub open_file_count: u64,
    /// Number of its leases that other clients wait for.
    pub recalled_lease_count: u64,
    /// Whether its eviction has started.
    pub is_evicting: bool,
    /// The highest feature version that the client is known to support.
    #[serde(serialize_with = "FeatureVersion::serialize_supported")]
    pub supported_version: FeatureVersion,
    /// The rates of its last renewal. `None` if the next one is overdue, or if the client does not report them.
    pub rates: Option<TransferRates>,
    /// Its load by job and user. `None` if the next report is overdue, or if the client sends none.
    #[serde(with = "epochfs_types::since_v4")]
    pub load_report: Option<super::LoadReport>,
}

/// Raises the metadata service's feature version, unless a client does not support it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RaiseMetadataVersion(pub FeatureVersion);

/// Starts to evict a session, whose unsaved writes then fail. It also succeeds if the session has ended.
///
/// The session ends when its client confirms that it has discarded its cache, or `MAX_LEASE_TIME` after its last renewal.
/// A new leader does not know of the request, so repeat it until then.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EvictClient {
    /// The session.
    pub session_id: SessionId,
}

/// Returns the regular files of the whole namespace, one page at a time, once for each hard link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListFiles {
    /// `next_cursor` of the previous page, or the default.
    pub cursor: FileCursor,
}

/// Returns what `DiscardLostData` records about the files.
///
/// It first commits the sizes of the shared writes, and makes the data IDs of later files exceed all IDs so far.
/// If there are too many generations, it returns one more than the limit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrepareDataLoss;

/// A position in the list of all directory entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileCursor {
    /// The directory.
    pub directory_id: InodeId,
    /// Cookie of the last entry that was examined.
    pub cookie: u64,
}

/// The reply to a [`ListFiles`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilePage {
    /// The files. A page other than the last can be empty.
    pub files: Vec<ListedFile>,
    /// `None` on the last page.
    pub next_cursor: Option<FileCursor>,
}

/// One entry of a [`FilePage`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedFile {
    /// Path from the root directory, with a leading `/`. If it exceeds 64 KiB, `[directory ID]` replaces its start.
    pub path: Vec<u8>,
    /// The last component of `path`, and its directory.
    pub entry: EntryName,
    /// The inode.
    pub inode_id: InodeId,
    /// The committed size.
    pub size: u64,
    /// The placement.
    pub layout: Layout,
}

/// Returns the next part of a backup, which shows the namespace as it was at the request for its first part.
///
/// The leader keeps one backup open. A leader change, a newer backup or a minute without a request ends it, and its
/// requests then fail with `Invalid`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadBackup {
    /// Random number that identifies the backup.
    pub backup_id: u64,
    /// 0, or the index of the last part that was received plus 1.
    pub part_index: u64,
    /// Whether the storage servers learn of no deletion until the next request, or the end of the backup.
    pub suspends_deletions: bool,
}

/// The reply to a [`ReadBackup`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupPart {
    /// At most [`MAX_BACKUP_PART_BYTES`], in a versioned format that only the service reads.
    pub bytes: Vec<u8>,
    /// Whether the backup is complete.
    pub is_last: bool,
}

/// Upper limit of the bytes of a [`BackupPart`].
pub const MAX_BACKUP_PART_BYTES: usize = 1 << 20;

/// The IDs that a restore skips. It exceeds what a lost namespace can have issued after its backup or its last ended
/// session, including the margins of the restores of earlier releases, which the map does not record.
pub const RESTORE_ID_MARGIN: u64 = 1 << 44;

/// The reason for which the first [`RestoreBackup`] of the last restore cannot be repeated.
pub const REPEATED_RESTORE_MESSAGE: &str = "this restore has already finished, and the namespace has been used since. \
    To restore again, stop all metadata members, empty their directories and start them";

/// Restores one part of a backup. The parts are sent in order; repeating one, or all, has no effect.
///
/// The first part needs an empty namespace, and ends every session, also those of the lost namespace. No session opens
/// until after the last part, which waits until their leases have run out. The reply says whether the restore is unfinished.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreBackup {
    /// The `bytes` of a [`BackupPart`].
    pub bytes: Vec<u8>,
}

/// Adapts files to the data that the storage servers still have, during an unfinished restore. Repeating it has no effect.
///
/// The reply is the name that the quarantine directory has in the root directory, if it is needed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdjustRestoredFiles {
    /// At most [`super::MAX_PAGE_ENTRY_COUNT`] names.
    pub files: Vec<(EntryName, FileAdjustment)>,
}

/// What [`AdjustRestoredFiles`] does with one name of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileAdjustment {
    /// Unlinks it, and deletes its contents. Only the logs of earlier releases have it; a leader substitutes `Omit`.
    Remove,
    /// Reduces the size to at most this value. The bytes after it are discarded when the file is opened for writing.
    LimitSize(u64),
    /// Moves it into the backup's quarantine directory, under the number of its inode.
    Quarantine,
    /// Unlinks it. Its contents stay until [`ReleaseUnreferencedData`].
    Omit,
    /// Gives it a new data ID, because a server that is down may have missed the deletion of the old one.
    RenewDataId,
}

/// One line of the report of a restore.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdjustedPath {
    /// The path in the backup.
    pub path: Vec<u8>,
    /// The inode.
    pub inode_id: InodeId,
    /// What the restore does with it.
    pub adjustment: FileAdjustment,
}

/// Stores a page of the report, during an unfinished restore.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteRestoreReport {
    /// Orders the pages. A page with the same ID is replaced.
    pub page_id: u64,
    /// Their encoding has at most [`MAX_BACKUP_PART_BYTES`].
    pub paths: Vec<AdjustedPath>,
}

/// Returns the first page of the last restore's report whose ID is at least `min_page_id`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRestoreReport {
    /// 0, or the ID of the previous page plus 1.
    pub min_page_id: u64,
}

/// The reply to a [`ReadRestoreReport`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreReportPage {
    /// See [`WriteRestoreReport::page_id`].
    pub page_id: u64,
    /// The lines.
    pub paths: Vec<AdjustedPath>,
    /// The name that the quarantine directory has in the root directory.
    pub quarantine_name: super::Name,
}

/// Has the effect of the restore of a backup without files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreEmptyNamespace;

/// Fails with the reason if clients cannot use the namespace, because it is emptied, replaced or partly restored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckNamespace;

/// The reason that [`CheckNamespace`] gives for a namespace that has been replaced or abandoned.
pub const REPLACED_NAMESPACE_MESSAGE: &str = "the metadata service does not have the cluster's current namespace; \
    start the members that have it. To use this one, run `epochfs backup namespace` with a new file, \
    empty the members, and restore it";

/// Lets the storage servers delete the contents that a lost namespace created after its backup.
///
/// Until then, a new or restored namespace never reports contents as deleted that it has not known. It is refused
/// unless a restore has finished.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleaseUnreferencedData;

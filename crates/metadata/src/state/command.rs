//! The entries of the Raft log, their results, and the events that they cause. The entries are a stored format.

use std::time::Duration;

use epochfs_protocol::metadata::{
    AdjustedPath, CloseSession, Contents, EntryName, FileAdjustment, InodeId, MetadataError, Mutate, Notification,
    OpenSession, Outcome, StableSize, Timestamp,
};
use epochfs_protocol::storage::WriteSummary;
use epochfs_types::{Epoch, FeatureVersion, RequestId, SessionId};
use serde::{Deserialize, Serialize};

use super::{NameHash, Part};

/// One entry of the Raft log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Command {
    /// The leader's wall time.
    pub time: Timestamp,
    /// The sum of the leaders' terms since feature version 5, by their monotonic clocks. It omits outages.
    #[serde(with = "epochfs_types::since_v5")]
    pub elapsed_time: Duration,
    pub changes: Vec<Change>,
}

/// One atomic change of the state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// Each leader's first change. The first of all formats the namespace, with `name_hash`.
    Configure {
        settings: Settings,
        name_hash: NameHash,
    },
    /// The session keeps its timeout, also under a leader with other options.
    OpenSession {
        request: OpenSession,
        timeout: Duration,
    },
    CloseSession(CloseSession),
    /// Refuses the session's requests from now on.
    StartEviction(SessionId),
    /// Removes sessions that the map service has recorded as ended at `epoch`.
    RemoveSessions {
        session_ids: Vec<SessionId>,
        epoch: Epoch,
    },
    /// A client's request. A `Resize` of a file with `Uncached` writers needs `end_offset`.
    Mutate {
        request: Mutate,
        end_offset: Option<EndOffset>,
    },
    /// The file's truncation to `contents` is durable on the storage servers.
    FinishTruncation {
        inode_id: InodeId,
        contents: Contents,
    },
    /// The result of the size query that the eviction at `eviction_epoch` required.
    FinishSizeRecovery {
        inode_id: InodeId,
        eviction_epoch: Epoch,
        end_offset: EndOffset,
        /// The session's last writes were saved at this epoch or before.
        save_epoch: Epoch,
    },
    RestorePart(Box<Part>),
    ReleaseUnreferencedData,
    AdjustRestoredFiles(Vec<(EntryName, FileAdjustment)>),
    /// Gives every later file a data ID above all IDs so far, also if its inode ID was reserved earlier.
    RetireDataIds,
    /// What a writer without a lease has reported before `discard-lost-data`.
    CommitEndOffset {
        inode_id: InodeId,
        end_offset: EndOffset,
    },
    RaiseFeatureVersion(FeatureVersion),
    /// A client's request while the members' disks are full. It fails with `NoSpace` if it would add a row.
    MutateWithoutSpace(Mutate),
    /// No write of a generation below that of `contents` has reached or will reach `used_size`.
    SetUsedSize {
        inode_id: InodeId,
        contents: Contents,
        used_size: u64,
    },
    /// The first part of a restore, which also skips the IDs of every earlier namespace.
    StartRestore {
        part: Box<Part>,
        last_ended_session_id: SessionId,
    },
    /// The storage servers refuse the sessions of the earlier namespaces from this epoch on.
    RaiseEvictionEpoch(Epoch),
    WriteRestoreReport {
        page_id: u64,
        paths: Vec<AdjustedPath>,
    },
    /// Inodes that were read, and the times of those reads.
    RecordAccesses(Vec<(InodeId, Timestamp)>),
    /// Reserved ranges in which the storage servers have data.
    FillAllocation(Box<super::StoredRanges>),
    /// Removes the next entries of a detached tree.
    SweepTree {
        root_id: InodeId,
        step_count: u32,
    },
    /// Returns the entries that the sweep has left to the namespace.
    ReattachTree(InodeId),
    /// Assigns the next entries of the trees that have got a quota, or have moved.
    CountQuotas,
    /// Like the operation, for the leader's own pass.
    PurgeFiles(Box<epochfs_protocol::metadata::PurgeBatch>),
    /// A session's `Close` requests without a commit, each as a file and a handle. It needs feature version 4.
    ReleaseHandles(SessionId, Vec<(InodeId, RequestId)>),
    /// Changes nothing, so that an idle service stores [`Command::elapsed_time`]. It needs feature version 5.
    RecordElapsedTime,
    /// Removes the next allocated pieces of deleted contents. It needs feature version 5.
    ReleaseDeletedPieces,
    /// The storage servers have at most `stored_bytes` of the file of `estimate`. It needs feature version 5.
    CorrectEstimate {
        estimate: super::Estimate,
        stored_bytes: u64,
    },
    /// For how long the leaders have heard nothing from each session. It needs feature version 5.
    RecordSilences(Vec<(SessionId, Duration)>),
    /// Does the work of `RemoveSessions` for some files of an ended session. It needs feature version 5.
    ReleaseFiles {
        session_id: SessionId,
        /// The storage servers refuse an evicted session from this epoch on.
        epoch: Epoch,
        inode_ids: Vec<InodeId>,
    },
}

/// The leader's options that affect the results of changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    pub stripe_size_bytes: u32,
    pub max_inode_count: u64,
    pub max_deletion_count: u64,
}

/// What the storage servers, or the sessions with claims, know about the writes to `contents`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndOffset {
    pub contents: Contents,
    pub writes: WriteSummary,
}

/// The result of a [`Change`].
pub type ChangeResult = Result<Applied, MetadataError>;

/// The result of a successful [`Change`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Applied {
    Done,
    Session(SessionId),
    /// An outcome that the client may receive as it is.
    Complete(Outcome),
    /// An outcome whose attributes may be out of date, or that must wait for a recall or a truncation.
    Incomplete(Outcome),
}

/// Something that tasks of the leader can wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Topic {
    /// The file's leases or its pending repair changed.
    File(InodeId),
    /// Is never published. A subscription shows that a task waits for the file's holders or repairs on another topic.
    Release(InodeId),
    /// The directory's recalled read leases were returned.
    Directory(InodeId),
    /// A queued lock of the session was granted or removed, it lost a `Range` lease, or its phase changed.
    Session(SessionId),
    /// A session has a new notification.
    Notifications(SessionId),
    /// The deletion log grew.
    Deletions,
    /// A tree was detached, or its removal has ended.
    DetachedTrees,
    /// A file needs a repair.
    Repairs,
    /// A session has ended and must be reported to the map service.
    EndedSessions,
    /// The entries of a directory must be assigned to its quota.
    QuotaRecounts,
    /// Deleted contents have left allocated pieces.
    DeletedPieces,
}

/// A consequence of a [`Change`] for the leader. A new leader derives the outstanding ones from the state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    Changed(Topic),
    Notify(SessionId, Notification),
    SessionOpened(SessionId, Duration),
    SessionEnded(SessionId),
    /// The inode has a new access time, which the leases that cover it do not show.
    Accessed(InodeId),
    /// The session has its first handle of a file that another one has open.
    SharedFileOpened(InodeId, SessionId),
    /// That handle is open beside a writer, or for writing, and the reply to its open has at least this size.
    SizeKnown(InodeId, SessionId, RequestId, StableSize),
    /// The session has no handle of the file any more.
    FileClosed(InodeId, SessionId),
}

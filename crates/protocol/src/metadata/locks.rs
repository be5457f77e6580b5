//! Advisory locks.
//!
//! Locks are replicated, so they survive a leader change. A lock needs a handle of the file. A session loses its locks
//! and queued requests on a file when its last handle of that file closes.

use epochfs_types::{Epoch, RequestId, SessionId};
use serde::{Deserialize, Serialize};

use super::InodeId;

/// The `process_id` of an open file description lock, which is -1 on Linux. Any thread can release such a lock while
/// another one waits, so its requests are not part of a deadlock.
pub const NO_PROCESS_ID: u32 = u32::MAX;

/// Locks of different kinds never conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LockKind {
    /// `fcntl`. A new lock replaces the owner's locks in its range atomically.
    Range,
    /// `flock`. A conversion that conflicts releases the owner's previous lock, as on Linux.
    WholeFile,
    /// An append of several pieces holds it exclusively, and a change of the size shared.
    Append,
    /// A session that holds it shared *watches the size*. It is notified of all growth, and the other sessions announce
    /// each write that extends the file before it returns. They learn that from their opens, and from the next
    /// announcement.
    SizeWatch,
}

/// What a lock request does to its range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockMode {
    /// `F_RDLCK` or `LOCK_SH`.
    Shared,
    /// `F_WRLCK` or `LOCK_EX`.
    Exclusive,
    /// `F_UNLCK` or `LOCK_UN`.
    Unlocked,
}

/// A lock, or a request for one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    /// The kind.
    pub kind: LockKind,
    /// Identifies the owner within its session.
    pub owner: u64,
    /// Reported by `F_GETLK`. It can be [`NO_PROCESS_ID`].
    pub process_id: u32,
    /// The mode.
    pub mode: LockMode,
    /// Offset of the first byte. 0 unless the kind is `Range`.
    pub first_offset: u64,
    /// Offset of the last byte. `u64::MAX` unless the kind is `Range`.
    pub last_offset: u64,
}

impl Lock {
    /// The exclusive lock of [`LockKind::Append`].
    pub const APPEND: Self = Self {
        kind: LockKind::Append,
        owner: 0,
        process_id: 0,
        mode: LockMode::Exclusive,
        first_offset: 0,
        last_offset: u64::MAX,
    };
    /// The shared lock of [`LockKind::SizeWatch`].
    pub const SIZE_WATCH: Self = Self { kind: LockKind::SizeWatch, mode: LockMode::Shared, ..Self::APPEND };
}

/// A lock and its session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldLock {
    /// The session.
    pub session_id: SessionId,
    /// The lock.
    pub lock: Lock,
}

/// The state of a lock request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockStatus {
    /// The request has taken effect.
    Granted {
        /// The client reaches this epoch before its next read or write.
        minimum_epoch: Epoch,
    },
    /// The request is in the file's queue. Continue with [`WaitForLock`] or `CancelLock`.
    Queued,
    /// The request was removed from the queue without effect.
    Cancelled,
}

/// `F_GETLK`: returns a lock of another owner that conflicts with `lock`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindConflictingLock {
    /// The caller.
    pub session_id: SessionId,
    /// The file.
    pub inode_id: InodeId,
    /// The lock to test.
    pub lock: Lock,
}

/// The last request of an append without the append lock before its write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetAppendStatus {
    /// The caller.
    pub session_id: SessionId,
    /// The file.
    pub inode_id: InodeId,
}

/// The reply to [`GetAppendStatus`]. Both fields are from the same moment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AppendStatus {
    /// Whether another session holds the append lock, in any mode.
    pub is_locked: bool,
    /// The size without the unsaved writes.
    pub committed_size: u64,
}

/// Returns `Granted` as soon as a `Queued` request has left the queue. After `CancelLock`, only that reply counts.
///
/// It fails with `Deadlock` if a grant has closed a cycle. The client then sends `CancelLock`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitForLock {
    /// The caller.
    pub session_id: SessionId,
    /// The file.
    pub inode_id: InodeId,
    /// Request ID of the `SetLock`.
    pub lock_request_id: RequestId,
}

/// Waits while every lock that conflicts with `lock` is about to be released.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitForUnlocks {
    /// The caller.
    pub session_id: SessionId,
    /// The file.
    pub inode_id: InodeId,
    /// The lock that was refused.
    pub lock: Lock,
}

//! The errors of metadata methods.

use serde::{Deserialize, Serialize};

use super::LeaderTime;

/// The reason why a request failed. Unless noted, it had no effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum MetadataError {
    /// The request waits for an event, or the leader is overloaded. It may have taken effect. Send it again.
    #[error("the request has not completed yet")]
    Pending,
    /// The session has closed or was evicted; its handles and locks are gone. `EIO`.
    #[error("the session has ended")]
    SessionEnded,
    /// The slot has a higher request ID, so the request is a delayed duplicate.
    #[error("the request is a delayed duplicate")]
    Duplicate,
    /// The directory has no such entry. `ENOENT`.
    #[error("no such file or directory")]
    NotFound,
    /// The inode has been deleted. `ESTALE`, or `ENOENT` where no path can be resolved again.
    #[error("the inode has been deleted")]
    StaleInode,
    /// `EEXIST`.
    #[error("the name exists")]
    AlreadyExists,
    /// `ENOTDIR`.
    #[error("not a directory")]
    NotDirectory,
    /// `EISDIR`.
    #[error("is a directory")]
    IsDirectory,
    /// `ENOTEMPTY`.
    #[error("the directory is not empty")]
    NotEmpty,
    /// The inode to open is a symbolic link or a special file.
    #[error("not a regular file")]
    NotRegularFile,
    /// `ENAMETOOLONG`.
    #[error("the name or the link target is too long")]
    NameTooLong,
    /// A hard link to a directory, a change of an immutable inode, or a removal that the sticky bit forbids. `EPERM`.
    #[error("the operation is not permitted on this file")]
    NotPermitted,
    /// `EMLINK`.
    #[error("too many links")]
    TooManyLinks,
    /// The namespace has reached its limit, the inode's extended attributes have, or an allocation does not fit. `ENOSPC`.
    #[error("the pool has too little space, or the limit of files or of extended attributes is reached")]
    NoSpace,
    /// `EFBIG`.
    #[error("the size exceeds the maximum file size")]
    FileTooLarge,
    /// `ENODATA`.
    #[error("no such extended attribute")]
    NoAttribute,
    /// `E2BIG`.
    #[error("the extended attribute's value is too large")]
    ValueTooLarge,
    /// The session has no such handle, or none for writing. `EBADF`.
    #[error("the session has no suitable handle of the file")]
    BadHandle,
    /// The session has too many handles. `ENFILE`.
    #[error("the session has too many open files")]
    TooManyHandles,
    /// `EAGAIN`.
    #[error("a conflicting lock is held")]
    WouldBlock,
    /// `EDEADLK`.
    #[error("waiting for the lock would deadlock")]
    Deadlock,
    /// `ENOLCK`.
    #[error("the file has too many locks")]
    TooManyLocks,
    /// `EINVAL`. The text names the values.
    #[error("invalid request: {0}")]
    Invalid(String),
    /// A lease must end first. Have it recalled, and send the request again.
    #[error("another client has a lease on the file")]
    LeaseHeld,
    /// The mode or the ACL denies the access, or only a directory can have the ACL. `EACCES`.
    #[error("permission denied")]
    AccessDenied,
    /// The deadline of a `MutateBefore` has passed at this time. An earlier attempt may have taken effect.
    #[error("the request's deadline has passed")]
    Expired(LeaderTime),
    /// The file has a handle for writing, or needs a repair after one. `ETXTBSY`.
    #[error("the file is open for writing")]
    OpenForWriting,
    /// The tree has changed since its check began, or has passed none for this user. `EBUSY`.
    #[error("the directory was changed after its check")]
    CheckCancelled,
    /// `EDQUOT`.
    #[error("the quota of the directory, or of the owner in it, is exceeded")]
    QuotaExceeded,
    /// A file would have names under different quotas. `EXDEV`.
    #[error("the names of a file must be under one quota")]
    CrossesQuota,
}

//! The errors of the library, and their `errno` values.

use std::io;

use epochfs_data_client::DataError;
use epochfs_protocol::metadata::MetadataError;
use epochfs_transport::TransportError;

/// The reason why a call failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The metadata service refused the call, or would have.
    #[error(transparent)]
    Metadata(MetadataError),
    /// A read or write failed on the storage servers.
    #[error(transparent)]
    Data(DataError),
    /// The metadata service cannot be used with these addresses, credentials or this version.
    #[error("cannot use the metadata service: {0}")]
    Transport(#[from] TransportError),
    /// The client was closed or evicted. After an eviction, it opens a new session for new calls.
    #[error("the session has ended and its unsaved writes are lost; open the file again")]
    SessionEnded,
    /// The file was opened without [`crate::OpenOptions::write`].
    #[error("the file is not open for writing")]
    NotWritable,
    /// A path leads through a loop of symbolic links.
    #[error("the path has too many levels of symbolic links")]
    TooManySymbolicLinks,
    /// A lock request was interrupted while it waited for a conflicting lock, or a [`crate::CallToken`] was withdrawn.
    #[error("the call was interrupted")]
    Interrupted,
    /// The cluster's feature version does not have the named feature.
    #[error("{0} cannot be used before `epochfs upgrade finish`")]
    UpgradeUnfinished(&'static str),
    /// An argument is invalid. The text names the values.
    #[error("invalid argument: {0}")]
    InvalidArgument(String),
    /// The metadata service sent a reply of the wrong kind.
    #[error("unexpected reply from the metadata service: {0}")]
    UnexpectedReply(String),
}

impl From<MetadataError> for Error {
    fn from(error: MetadataError) -> Self {
        if error == MetadataError::SessionEnded { Self::SessionEnded } else { Self::Metadata(error) }
    }
}

impl From<DataError> for Error {
    fn from(error: DataError) -> Self {
        match error {
            DataError::Evicted => Self::SessionEnded,
            DataError::Withdrawn => Self::Interrupted,
            error => Self::Data(error),
        }
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        Self::new(Self::from_raw_os_error(error.get_errno()).kind(), error)
    }
}

impl Error {
    /// Returns the `errno` with which a system call reports this error.
    pub fn get_errno(&self) -> i32 {
        match self {
            Self::Metadata(error) => get_metadata_errno(error),
            Self::Data(DataError::NoSpace) => libc::ENOSPC,
            Self::NotWritable => libc::EBADF,
            Self::TooManySymbolicLinks => libc::ELOOP,
            Self::UpgradeUnfinished(_) => libc::EOPNOTSUPP,
            Self::Interrupted => libc::EINTR,
            Self::InvalidArgument(_) => libc::EINVAL,
            Self::Data(_) | Self::Transport(_) | Self::SessionEnded | Self::UnexpectedReply(_) => libc::EIO,
        }
    }

    pub(crate) fn from_unexpected_reply(reply: impl std::fmt::Debug) -> Self {
        Self::UnexpectedReply(format!("{reply:?}"))
    }
}

fn get_metadata_errno(error: &MetadataError) -> i32 {
    match error {
        MetadataError::Pending | MetadataError::SessionEnded | MetadataError::Duplicate | MetadataError::LeaseHeld => {
            libc::EIO
        }
        MetadataError::Expired(_) => libc::EIO,
        MetadataError::NotFound => libc::ENOENT,
        MetadataError::StaleInode => libc::ESTALE,
        MetadataError::AlreadyExists => libc::EEXIST,
        MetadataError::NotDirectory => libc::ENOTDIR,
        MetadataError::IsDirectory => libc::EISDIR,
        MetadataError::NotEmpty => libc::ENOTEMPTY,
        MetadataError::NotRegularFile | MetadataError::Invalid(_) => libc::EINVAL,
        MetadataError::NameTooLong => libc::ENAMETOOLONG,
        MetadataError::NotPermitted => libc::EPERM,
        MetadataError::AccessDenied => libc::EACCES,
        MetadataError::TooManyLinks => libc::EMLINK,
        MetadataError::NoSpace => libc::ENOSPC,
        MetadataError::FileTooLarge => libc::EFBIG,
        MetadataError::NoAttribute => libc::ENODATA,
        MetadataError::ValueTooLarge => libc::E2BIG,
        MetadataError::BadHandle => libc::EBADF,
        MetadataError::TooManyHandles => libc::ENFILE,
        MetadataError::WouldBlock => libc::EAGAIN,
        // The kernel replaces `EAGAIN` of `setxattr`, which carries the commands, with `EOPNOTSUPP`.
        MetadataError::CheckCancelled => libc::EBUSY,
        MetadataError::Deadlock => libc::EDEADLK,
        MetadataError::TooManyLocks => libc::ENOLCK,
        MetadataError::OpenForWriting => libc::ETXTBSY,
        MetadataError::QuotaExceeded => libc::EDQUOT,
        MetadataError::CrossesQuota => libc::EXDEV,
    }
}

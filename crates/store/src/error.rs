//! Errors of the store.

use std::io;

use epochfs_runtime::Disk;
use epochfs_types::Extent;

/// The reason why a store operation failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// The payloads do not fit, even in the reserve. The commit had no effect.
    #[error("the store is full")]
    Full,
    /// The stored copy of an extent cannot be read or fails its checksums. The store keeps working.
    #[error("version {} of data_id {} at offset {} is corrupt: {reason}", .extent.version, .extent.data_id, .extent.offset)]
    Corrupt {
        /// The extent.
        extent: Extent,
        /// What failed, and in which file.
        reason: String,
    },
    /// The store was closed. The commit had no effect.
    #[error("the store is closed")]
    Closed,
    /// An argument violates the documented conditions. The call had no effect.
    #[error("invalid store argument: {0}")]
    InvalidArgument(String),
    /// A file operation failed.
    #[error("cannot {operation} {path}: {message}")]
    Io {
        /// The operation, as a verb.
        operation: &'static str,
        /// The file or directory.
        path: String,
        /// The kind of the error.
        kind: io::ErrorKind,
        /// The operating system's message.
        message: String,
    },
    /// A label, journal or snapshot is damaged beyond its redundancy, or a file is missing.
    #[error(
        "{path} is damaged: {reason}. To rejoin as a new server and copy the data from the other servers, empty all \
         data directories of this server and restart it"
    )]
    Damaged {
        /// The file.
        path: String,
        /// What is wrong with it.
        reason: String,
    },
    /// The directories that have the journal have failed together.
    #[error("every data directory that has the store's index has failed")]
    IndexLost,
    /// A start, or a change of the directories, is not possible. The text names the cause and the remedy.
    #[error("{0}")]
    Refused(String),
    /// The configured directories are not those that the store was formatted with.
    #[error("data directory {directory} {reason}")]
    WrongDirectory {
        /// The directory's name.
        directory: String,
        /// What is wrong with it, and the remedy.
        reason: String,
    },
}

impl StoreError {
    pub(crate) fn from_io(operation: &'static str, path: String, error: &io::Error) -> Self {
        Self::Io { operation, path, kind: error.kind(), message: error.to_string() }
    }

    pub(crate) fn is_io(&self) -> bool {
        matches!(self, Self::Io { .. })
    }

    /// Returns whether the directory in which an operation has returned this error has failed.
    pub(crate) fn is_directory_failure(&self) -> bool {
        matches!(self, Self::Io { .. } | Self::Damaged { .. }) && !self.is_out_of_space()
    }

    /// Returns whether the move of a payload has failed at its source.
    pub(crate) fn is_unreadable_payload(&self) -> bool {
        matches!(self, Self::Io { .. } | Self::Damaged { .. } | Self::Corrupt { .. })
    }

    /// Returns the message without a remedy.
    pub(crate) fn describe_cause(&self) -> String {
        match self {
            Self::Damaged { path, reason } => format!("{path} is damaged: {reason}"),
            error => error.to_string(),
        }
    }

    /// Returns whether the file system had no space for a write. A failed sync never counts: it may have lost data.
    pub(crate) fn is_out_of_space(&self) -> bool {
        matches!(self, Self::Io { operation, kind: io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded, .. }
            if *operation != "sync")
    }
}

/// A file name in a directory, which adds its path to errors.
#[derive(Clone, Copy)]
pub(crate) struct FilePath<'a>(pub &'a dyn Disk, pub &'a str);

impl FilePath<'_> {
    /// Converts the `result` of `operation` on this file.
    pub fn check_io<T>(self, operation: &'static str, result: io::Result<T>) -> Result<T, StoreError> {
        result.map_err(|error| StoreError::from_io(operation, self.to_string(), &error))
    }

    pub fn report_damage(self, reason: impl ToString) -> StoreError {
        StoreError::Damaged { path: self.to_string(), reason: reason.to_string() }
    }
}

impl std::fmt::Display for FilePath<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}/{}", self.0.get_name(), self.1)
    }
}

pub(crate) fn sync_directory(disk: &dyn Disk) -> Result<(), StoreError> {
    FilePath(disk, "").check_io("sync", disk.sync_directory())
}

pub(crate) fn list_files(disk: &dyn Disk) -> Result<Vec<String>, StoreError> {
    FilePath(disk, "").check_io("list", disk.list_files())
}

/// It succeeds if the file is missing.
pub(crate) fn remove_file(disk: &dyn Disk, name: &str) -> Result<(), StoreError> {
    match disk.remove_file(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => FilePath(disk, name).check_io("remove", result),
    }
}

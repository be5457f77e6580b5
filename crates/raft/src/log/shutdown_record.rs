//! A file that states that the log has everything that its member acknowledged before a clean shutdown.
//!
//! A copy of the directory has the file too, and is old once the member has run again. The file's identity exposes a
//! copy of the files, and [`crate::log::incarnations`] exposes a copy of the block device.

use std::io::IoSlice;

use epochfs_runtime::{Disk, DiskFile};

use crate::StateError;
use crate::storage::database::{encode_record, has_file, read_file_start, remove_if_present};

const FILE_NAME: &str = "raft-shutdown";

fn encode_contents(file: &dyn DiskFile, commit_count: u64) -> Result<Vec<u8>, StateError> {
    encode_record(&(commit_count, file.get_identity()?))
}

/// Records that the member has shut down after `commit_count` commits of its log.
pub(crate) fn write_shutdown_record(disk: &dyn Disk, commit_count: u64) -> Result<(), StateError> {
    remove_shutdown_record(disk)?;
    let file = disk.open_file(FILE_NAME)?;
    file.write_at(0, &mut [IoSlice::new(&encode_contents(&*file, commit_count)?)])?;
    file.sync_data()?;
    Ok(disk.sync_directory()?)
}

/// Returns whether `disk` has the original of a record of `commit_count`.
pub(crate) fn has_shutdown_record(disk: &dyn Disk, commit_count: u64) -> Result<bool, StateError> {
    if !has_file(disk, FILE_NAME)? {
        return Ok(false);
    }
    let file = disk.open_file(FILE_NAME)?;
    let expected = encode_contents(&*file, commit_count)?;
    Ok(file.get_length()? == expected.len() as u64 && read_file_start(&*file, expected.len())?.0 == expected)
}

/// Removes the file, so that a copy that is restored in place gets another identity.
pub(crate) fn remove_shutdown_record(disk: &dyn Disk) -> Result<(), StateError> {
    Ok(remove_if_present(disk, FILE_NAME)?)
}

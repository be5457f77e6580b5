//! Detects that the log has lost its last commit.
//!
//! redb and the journal take a last commit with a wrong checksum for an interrupted one, and end before it. Each commit
//! therefore stores its number, which is copied to a second file once the commit is durable. If a power loss leaves
//! that file outdated, the directory is an old one, which `recovery` handles with the help of the other voters.

use std::io::IoSlice;
use std::sync::Arc;

use epochfs_runtime::{Disk, DiskFile, record_coverage};

use crate::StateError;
use crate::storage::database::{decode_record, encode_record, read_file_start};

pub(crate) const FILE_SUFFIX: &str = ".commit-count";
/// A count and its checksum.
const FILE_BYTES: usize = 12;

pub(crate) struct CommitCounter {
    file: Arc<dyn DiskFile>,
    /// The count when the file was opened, or `None` if it was unreadable.
    initial_count: Option<u64>,
}

impl CommitCounter {
    /// Opens the counter of the log `name`, and does not change its contents.
    pub fn open(disk: &dyn Disk, name: &str) -> Result<Self, StateError> {
        let file = disk.open_file(&format!("{name}{FILE_SUFFIX}"))?;
        disk.sync_directory()?;
        let (bytes, unreadable_offsets) = read_file_start(&*file, FILE_BYTES)?;
        let initial_count = unreadable_offsets.is_empty().then(|| decode_record(&bytes).map_or(0, u64::from_le_bytes));
        Ok(Self { file, initial_count })
    }

    pub fn is_readable(&self) -> bool {
        self.initial_count.is_some()
    }

    /// Fails if the log `name`, which has `commit_count` commits, lacks a counted one. Truncates an unreadable count.
    pub fn verify_count(&self, name: &str, commit_count: u64) -> Result<(), StateError> {
        let Some(expected_count) = self.initial_count else {
            // A partial write of an unreadable sector would fail.
            return Ok(self.file.set_length(0)?);
        };
        if commit_count < expected_count {
            record_coverage("raft: lost commit detected");
            return Err(format!("{name} has {commit_count} intact commits of {expected_count}").into());
        }
        Ok(())
    }

    /// Records that `commit_count` commits are durable. With `is_sole_voter`, it also syncs the count.
    pub fn record_count(&self, commit_count: u64, is_sole_voter: bool) -> Result<(), StateError> {
        self.file.write_at(0, &mut [IoSlice::new(&encode_record(&commit_count.to_le_bytes())?)])?;
        if is_sole_voter {
            self.file.sync_data()?;
        }
        Ok(())
    }
}

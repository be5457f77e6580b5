//! Detects that a database has lost its last commit.
//!
//! redb takes a last commit with a wrong checksum for an interrupted one, and opens the commit before it. Each commit
//! therefore stores its number, which is copied to a second file once the commit is durable. If a power loss leaves
//! that file outdated, the directory is an old one, which `recovery` handles with the help of the other voters.

use std::io::IoSlice;
use std::sync::Arc;

use epochfs_runtime::{Disk, DiskFile, record_coverage};
use redb::{Database, ReadableDatabase, WriteTransaction};

use crate::StateError;
use crate::database::{decode_record, encode_record, read_record, write_record};

const COUNT_RECORD: &str = "commit_count";
/// A count and its checksum.
const FILE_BYTES: usize = 12;

pub(crate) struct CommitCounter {
    file: Arc<dyn DiskFile>,
    commit_count: u64,
}

impl CommitCounter {
    /// Opens the counter of `database`, which is in the file `name`. Fails if the database lacks a counted commit.
    pub fn open(disk: &dyn Disk, name: &str, database: &Database) -> Result<Self, StateError> {
        let commit_count = read_record(&database.begin_read()?, COUNT_RECORD)?.unwrap_or(0);
        let file = disk.open_file(&format!("{name}.commit-count"))?;
        disk.sync_directory()?;
        let bytes = file.read_to_vec(0, FILE_BYTES.min(file.get_length()? as usize))?;
        let expected_count = decode_record(&bytes).map_or(0, u64::from_le_bytes);
        if commit_count < expected_count {
            record_coverage("raft: lost commit detected");
            return Err(format!("{name} has {commit_count} intact commits of {expected_count}").into());
        }
        Ok(Self { file, commit_count })
    }

    /// Commits `transaction`, which must be durable. With `is_sole_voter`, it also syncs the count.
    pub fn commit_transaction(&mut self, transaction: WriteTransaction, is_sole_voter: bool) -> Result<(), StateError> {
        self.commit_count += 1;
        write_record(&transaction, COUNT_RECORD, &self.commit_count)?;
        transaction.commit()?;
        self.file.write_at(0, &mut [IoSlice::new(&encode_record(&self.commit_count.to_le_bytes())?)])?;
        if is_sole_voter {
            self.file.sync_data()?;
        }
        Ok(())
    }
}

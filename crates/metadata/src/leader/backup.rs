//! Serves backups and restores.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use epochfs_protocol::metadata::{
    AdjustRestoredFiles, BackupPart, MAX_BACKUP_PART_BYTES, MAX_NAME_BYTES, MAX_PAGE_ENTRY_COUNT, MetadataError, Name,
    ReadBackup, RestoreBackup,
};
use epochfs_runtime::run_blocking;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Leader, RequestResult};
use crate::rows::Rows;
use crate::state::{BackupReader, Change, Part, StateResult};

/// An open backup keeps the database from reusing pages, so an abandoned one must end.
const BACKUP_IDLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct OpenBackup {
    /// The open backup, and the time of its last request.
    reader: Mutex<Option<(BackupReader, Instant)>>,
    /// Changes only under the lock of `reader`.
    suspends_deletions: AtomicBool,
}

impl OpenBackup {
    pub fn close_if_idle(&self) {
        // A running request holds the lock.
        if let Some(mut backup) = self.reader.try_lock()
            && backup.take_if(|(_, request_time)| request_time.elapsed() > BACKUP_IDLE_TIMEOUT).is_some()
        {
            self.suspends_deletions.store(false, Ordering::SeqCst);
        }
    }

    /// Returns whether deletions that were read from the state before this call must be withheld.
    pub fn are_deletions_suspended(&self) -> bool {
        self.suspends_deletions.load(Ordering::SeqCst)
    }
}

impl Leader {
    pub async fn read_backup(self: Arc<Self>, request: ReadBackup) -> RequestResult<BackupPart> {
        self.confirm_leadership().await?;
        let (leader, request_time) = (self.clone(), Instant::now());
        let part = self.convert_result(run_blocking(move || leader.read_backup_part(request, request_time)).await)?;
        Ok(BackupPart { bytes: part.encode(self.get_feature_version()), is_last: part.is_last() })
    }

    fn read_backup_part(
        &self,
        ReadBackup { backup_id, part_index, suspends_deletions }: ReadBackup,
        request_time: Instant,
    ) -> StateResult<Part> {
        let mut backup = self.open_backup.reader.lock();
        let open_reader = backup.take_if(|(reader, _)| reader.backup_id == backup_id);
        if open_reader.is_none() && part_index != 0 {
            let message = "a leader change, a pause or another backup has ended this backup; start it again";
            return Err(MetadataError::Invalid(message.to_owned()).into());
        }
        // This precedes the snapshot, so that the servers keep the data of every file in it.
        self.open_backup.suspends_deletions.store(suspends_deletions, Ordering::SeqCst);
        let mut reader = match open_reader {
            Some((reader, _)) => reader,
            None => BackupReader::new(backup_id, Rows::load(&self.service.raft.begin_read()?)?),
        };
        let result = reader.read_part(part_index);
        *backup = Some((reader, request_time));
        result
    }

    pub async fn restore_backup(&self, RestoreBackup { bytes }: RestoreBackup) -> RequestResult<bool> {
        if bytes.len() > MAX_BACKUP_PART_BYTES {
            let message = format!("a backup part has {} bytes; the limit is {MAX_BACKUP_PART_BYTES}", bytes.len());
            return Err(MetadataError::Invalid(message).into());
        }
        self.propose(Change::RestorePart(Box::new(Part::decode(&bytes)?)), bytes.len()).await?;
        self.query_state(|state| Ok(state.is_restoring())).await
    }

    pub async fn adjust_restored_files(
        &self,
        AdjustRestoredFiles { files }: AdjustRestoredFiles,
    ) -> RequestResult<Name> {
        if files.len() > MAX_PAGE_ENTRY_COUNT as usize {
            let message = format!("the request has {} files; the limit is {MAX_PAGE_ENTRY_COUNT}", files.len());
            return Err(MetadataError::Invalid(message).into());
        }
        if files.iter().any(|(entry, _)| entry.name.len() > MAX_NAME_BYTES) {
            return Err(MetadataError::NameTooLong.into());
        }
        let size_bytes = files.len() * 2 * MAX_NAME_BYTES;
        self.propose(Change::AdjustRestoredFiles(files), size_bytes).await?;
        self.read_state(|state| Ok(state.get_quarantine_name()))
    }

    pub async fn release_unreferenced_data(&self) -> RequestResult<()> {
        self.propose_small(Change::ReleaseUnreferencedData).await.map(drop)
    }
}

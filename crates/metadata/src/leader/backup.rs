//! Serves backups and restores.

use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::metadata::{
    BackupPart, MAX_BACKUP_PART_BYTES, MetadataError, ReadBackup, RemoveRestoredFile, RestoreBackup,
};
use epochfs_runtime::run_blocking;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Leader, RequestResult};
use crate::rows::Rows;
use crate::state::{BackupReader, Change, Part, StateResult};

/// An open backup keeps the database from reusing pages, so an abandoned one must end.
const BACKUP_IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The open backup, and the time of its last request.
#[derive(Default)]
pub struct OpenBackup(Mutex<Option<(BackupReader, Instant)>>);

impl OpenBackup {
    pub fn close_if_idle(&self) {
        // A running request holds the lock.
        if let Some(mut backup) = self.0.try_lock() {
            backup.take_if(|(_, request_time)| request_time.elapsed() > BACKUP_IDLE_TIMEOUT);
        }
    }
}

impl Leader {
    pub async fn read_backup(self: Arc<Self>, request: ReadBackup) -> RequestResult<BackupPart> {
        self.confirm_leadership().await?;
        let (leader, request_time) = (self.clone(), Instant::now());
        let part = self.convert_result(run_blocking(move || leader.read_backup_part(request, request_time)).await)?;
        Ok(BackupPart { bytes: part.encode(), is_last: part.is_last() })
    }

    fn read_backup_part(
        &self,
        ReadBackup { backup_id, part_index }: ReadBackup,
        request_time: Instant,
    ) -> StateResult<Part> {
        let mut backup = self.open_backup.0.lock();
        let mut reader = match backup.take_if(|(reader, _)| reader.backup_id == backup_id) {
            Some((reader, _)) => reader,
            None if part_index == 0 => BackupReader::new(backup_id, Rows::load(&self.service.raft.begin_read()?)?),
            None => {
                let message = "a leader change, a pause or another backup has ended this backup; start it again";
                return Err(MetadataError::Invalid(message.to_owned()).into());
            }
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

    pub async fn remove_restored_file(&self, request: RemoveRestoredFile) -> RequestResult<()> {
        self.propose_small(Change::RemoveRestoredFile(request.entry)).await.map(drop)
    }

    pub async fn release_unreferenced_data(&self) -> RequestResult<()> {
        self.propose_small(Change::ReleaseUnreferencedData).await.map(drop)
    }
}

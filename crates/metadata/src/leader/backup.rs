//! Serves backups and restores.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use epochfs_protocol::metadata::{
    AdjustRestoredFiles, BackupPart, FileAdjustment, MAX_BACKUP_PART_BYTES, MAX_LEASE_TIME, MAX_NAME_BYTES,
    MAX_PAGE_ENTRY_COUNT, MetadataError, Name, ReadBackup, RestoreBackup, WriteRestoreReport,
};
use epochfs_protocol::namespace::{FENCE_WAIT_TIME, FenceNamespace, GetNamespaceRecord, NamespaceIdentity};
use epochfs_raft::FreeSpace;
use epochfs_runtime::{get_random_u64, run_blocking};
use epochfs_types::FeatureVersion;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Leader, RequestResult};
use crate::rows::Rows;
use crate::state::{BackupReader, Change, NameHash, Part, StateResult};

/// An open backup keeps the database from reusing pages, so an abandoned one must end.
const BACKUP_IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The identity of the last restore that this leader has fenced, and the time at which it first did so.
pub type LastRestoreFence = Mutex<Option<(NamespaceIdentity, Instant)>>;

#[derive(Default)]
pub struct OpenBackup {
    /// The open backup, the time of its last request, and the free space at its start.
    reader: Mutex<Option<(BackupReader, Instant, FreeSpace)>>,
    /// Changes only under the lock of `reader`.
    suspends_deletions: AtomicBool,
}

impl OpenBackup {
    pub fn close_if_idle(&self) {
        self.close_if(|request_time, _| request_time.elapsed() > BACKUP_IDLE_TIMEOUT);
    }

    fn close_if(&self, predicate: impl FnOnce(Instant, FreeSpace) -> bool) {
        // A running request holds the lock.
        if let Some(mut backup) = self.reader.try_lock()
            && backup.take_if(|(_, request_time, initial_space)| predicate(*request_time, *initial_space)).is_some()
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
        // The backup of an emptied service would replace a good one.
        if self.get_identity().is_unused {
            self.check_namespace().await?;
        }
        let (leader, request_time) = (self.clone(), Instant::now());
        let part = self.convert_result(run_blocking(move || leader.read_backup_part(request, request_time)).await)?;
        Ok(BackupPart { bytes: part.encode(self.get_feature_version()), is_last: part.is_last() })
    }

    fn get_free_space(&self) -> FreeSpace {
        *self.service.raft.watch_free_space().borrow()
    }

    pub fn close_backup_if_disk_fills(&self) {
        self.open_backup.close_if(|_, initial_space| self.get_free_space().is_exhausted_since(initial_space));
    }

    fn read_backup_part(
        &self,
        ReadBackup { backup_id, part_index, suspends_deletions }: ReadBackup,
        request_time: Instant,
    ) -> StateResult<Part> {
        // The periodic check skips a backup whose requests keep it locked.
        self.close_backup_if_disk_fills();
        let mut backup = self.open_backup.reader.lock();
        let open_reader = backup.take_if(|(reader, ..)| reader.backup_id == backup_id);
        if open_reader.is_none() && part_index != 0 {
            let message = "a leader change, a pause, another backup or a lack of space on the leader's disk has ended \
                           this backup; start it again, after enlarging that disk if it is nearly full";
            return Err(MetadataError::Invalid(message.to_owned()).into());
        }
        // This precedes the snapshot, so that the servers keep the data of every file in it.
        self.open_backup.suspends_deletions.store(suspends_deletions, Ordering::SeqCst);
        let (mut reader, initial_space) = match open_reader {
            Some((reader, _, initial_space)) => (reader, initial_space),
            None => {
                (BackupReader::new(backup_id, Rows::load(&self.service.raft.begin_read()?)?), self.get_free_space())
            }
        };
        let result = reader.read_part(part_index);
        *backup = Some((reader, request_time, initial_space));
        result
    }

    pub async fn restore_backup(&self, RestoreBackup { bytes }: RestoreBackup) -> RequestResult<bool> {
        if bytes.len() > MAX_BACKUP_PART_BYTES {
            let message = format!("a backup part has {} bytes; the limit is {MAX_BACKUP_PART_BYTES}", bytes.len());
            return Err(MetadataError::Invalid(message).into());
        }
        let (part, version) = (Part::decode(&bytes)?, Part::detect_version(&bytes));
        if !part.is_first() {
            self.check_backup_version(version)?;
        }
        match part {
            part if part.is_first() => self.start_restore(part, version).await?,
            part if part.is_last() => self.finish_restore(part).await?,
            part => drop(self.propose(Change::RestorePart(Box::new(part)), bytes.len()).await?),
        }
        self.query_state(|state| Ok(state.is_restoring())).await
    }

    pub async fn restore_empty_namespace(&self) -> RequestResult<()> {
        let [first_part, last_part] = Part::create_empty_backup(NameHash::new(get_random_u64()));
        self.start_restore(first_part, FeatureVersion::OLDEST_RUNNING).await?;
        self.finish_restore(last_part).await
    }

    /// Refuses a part with fields that the log's encoding would drop.
    fn check_backup_version(&self, backup_version: FeatureVersion) -> Result<(), MetadataError> {
        let version = self.get_feature_version();
        if backup_version <= version {
            return Ok(());
        }
        Err(MetadataError::Invalid(format!(
            "the backup has feature version {backup_version}, and the metadata service has {version}; run \
             `epochfs upgrade finish`, and restore again"
        )))
    }

    /// Applies the first part, and has the storage servers refuse every earlier session. It can be repeated.
    ///
    /// The fence follows the part, because a restore that the state refuses must not evict anyone.
    async fn start_restore(&self, part: Part, version: FeatureVersion) -> RequestResult<()> {
        let record = self.request_record(&GetNamespaceRecord).await?;
        if !record.has_servers {
            let message = "the map service has no storage servers; run `epochfs restore map` first";
            return Err(MetadataError::Invalid(message.to_owned()).into());
        }
        if self.get_identity().is_unused {
            self.adopt_feature_version(&record).await?;
        }
        self.check_backup_version(version)?;
        self.query_state(|state| state.check_repeated_restore(&part)).await?;
        let last_ended_session_id = record.last_ended_session_id;
        self.propose_small(Change::StartRestore { part: Box::new(part), last_ended_session_id }).await?;
        self.fence_predecessor().await.map(drop)
    }

    /// Applies the last part, once no client of the previous namespace can use its cache. It can be repeated.
    async fn finish_restore(&self, part: Part) -> RequestResult<()> {
        if let Some(fence_time) = self.fence_predecessor().await? {
            tokio::time::sleep_until(fence_time + FENCE_WAIT_TIME).await;
        }
        self.propose_small(Change::RestorePart(Box::new(part))).await.map(drop)
    }

    /// Returns by how much a lease from now on would outlast a restore that has followed the last confirmation.
    pub(super) fn compute_lease_reduction(confirmation_age: Duration, session_timeout: Duration) -> Duration {
        (confirmation_age + session_timeout.min(MAX_LEASE_TIME)).saturating_sub(FENCE_WAIT_TIME)
    }

    /// Ends the earlier sessions. Returns the time at which this leader first did so, or `None` outside of a restore.
    async fn fence_predecessor(&self) -> RequestResult<Option<Instant>> {
        // No session opens during a restore, so every repetition has the same identity.
        let Some(identity) = self.read_state(|state| Ok(state.is_restoring().then(|| state.get_identity())))? else {
            return Ok(None);
        };
        let record = self.request_record(&FenceNamespace(identity)).await?;
        if !record.has_servers {
            return Err(MetadataError::Pending.into());
        }
        if record.excludes(&identity) {
            let message = "a later restore has replaced this one; empty the metadata members, and restore again";
            return Err(MetadataError::Invalid(message.to_owned()).into());
        }
        self.propose_small(Change::RaiseEvictionEpoch(record.epoch)).await?;
        let mut last_fence = self.last_restore_fence.lock();
        last_fence.take_if(|(fenced_identity, _)| *fenced_identity != identity);
        Ok(Some(last_fence.get_or_insert((identity, Instant::now())).1))
    }

    pub async fn write_restore_report(
        &self,
        WriteRestoreReport { page_id, paths }: WriteRestoreReport,
    ) -> RequestResult<()> {
        let size_bytes = postcard::to_vec(&paths).map_or(usize::MAX, |bytes| bytes.len());
        if size_bytes > MAX_BACKUP_PART_BYTES {
            let message = format!("a report page has {size_bytes} bytes; the limit is {MAX_BACKUP_PART_BYTES}");
            return Err(MetadataError::Invalid(message).into());
        }
        self.propose(Change::WriteRestoreReport { page_id, paths }, size_bytes + 16).await.map(drop)
    }

    pub async fn adjust_restored_files(
        &self,
        AdjustRestoredFiles { mut files }: AdjustRestoredFiles,
    ) -> RequestResult<Name> {
        if files.len() > MAX_PAGE_ENTRY_COUNT as usize {
            let message = format!("the request has {} files; the limit is {MAX_PAGE_ENTRY_COUNT}", files.len());
            return Err(MetadataError::Invalid(message).into());
        }
        if files.iter().any(|(entry, _)| entry.name.len() > MAX_NAME_BYTES) {
            return Err(MetadataError::NameTooLong.into());
        }
        for (_, adjustment) in files.iter_mut().filter(|(_, adjustment)| *adjustment == FileAdjustment::Remove) {
            *adjustment = FileAdjustment::Omit;
        }
        let size_bytes = files.len() * 2 * MAX_NAME_BYTES;
        self.propose(Change::AdjustRestoredFiles(files), size_bytes).await?;
        self.read_state(|state| Ok(state.get_quarantine_name()))
    }

    pub async fn release_unreferenced_data(&self) -> RequestResult<()> {
        if !self.query_state(|state| Ok(state.has_finished_restore())).await? {
            let message = "no restore has finished in this metadata service, and without one the servers would delete \
                           the contents of every lost file; run `epochfs restore namespace` first";
            return Err(MetadataError::Invalid(message.to_owned()).into());
        }
        self.request_record(&GetNamespaceRecord).await?;
        self.check_namespace().await?;
        self.propose_small(Change::ReleaseUnreferencedData).await.map(drop)
    }
}

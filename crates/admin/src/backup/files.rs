//! Backup files of the namespace and of the map.
//!
//! A file has a header (the magic bytes and the cluster ID) and then the service's parts, each after its length and its
//! checksum. A part of length 0 ends them. A namespace backup has the parts of its survey first, which end in the same
//! way. Integers are little-endian.

use std::fs::File;
use std::io::{BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use epochfs_protocol::admin::{ReadMapBackup, RestoreMap};
use epochfs_protocol::metadata::{MAX_BACKUP_PART_BYTES, ReadBackup, RestoreBackup, RestoreEmptyNamespace};
use epochfs_types::{ClusterId, Epoch, Version, compute_checksum};

use crate::backup::survey::BackupSurvey;
use crate::backup::survey_writer::SurveyWriter;
use crate::{AdminClient, MissingDataReport, Service};

type Magic = [u8; 20];

const NAMESPACE_MAGIC: Magic = *b"epochfs-namespace-1\n";
const MAP_MAGIC: Magic = *b"epochfs-map-state-1\n";
/// The open backup is renewed after each such number of parts of its survey.
const PARTS_PER_RENEWAL: u64 = 32;

fn write_part(writer: &mut impl Write, bytes: &[u8]) -> std::io::Result<()> {
    writer.write_all(&(bytes.len() as u32).to_le_bytes())?;
    writer.write_all(&compute_checksum(bytes).to_le_bytes())?;
    writer.write_all(bytes)
}

fn write_section(writer: &mut impl Write, bytes: &[u8]) -> std::io::Result<()> {
    bytes.chunks(MAX_BACKUP_PART_BYTES).chain([&[][..]]).try_for_each(|part| write_part(writer, part))
}

struct PartReader(BufReader<File>);

impl PartReader {
    fn open(path: &Path, expected_magic: Magic, expected_cluster_id: ClusterId) -> Result<Self> {
        let mut reader = Self(BufReader::new(File::open(path)?));
        ensure!(
            reader.read_array().is_ok_and(|magic| magic == expected_magic),
            "it is not a backup of this kind and version"
        );
        let cluster_id = ClusterId(u64::from_le_bytes(reader.read_array()?));
        ensure!(
            cluster_id == expected_cluster_id,
            "it belongs to cluster {cluster_id}, and this is {expected_cluster_id}"
        );
        Ok(reader)
    }

    fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH]> {
        let mut bytes = [0; LENGTH];
        self.0.read_exact(&mut bytes).context("the file is incomplete")?;
        Ok(bytes)
    }

    fn read_part(&mut self) -> Result<Option<Vec<u8>>> {
        let (length, checksum) =
            (u32::from_le_bytes(self.read_array()?) as usize, u32::from_le_bytes(self.read_array()?));
        ensure!(length <= MAX_BACKUP_PART_BYTES, "the file is damaged: a part has length {length}");
        let mut bytes = vec![0; length];
        self.0.read_exact(&mut bytes).context("the file is incomplete")?;
        ensure!(compute_checksum(&bytes) == checksum, "the file is damaged: a part does not match its checksum");
        Ok((length > 0).then_some(bytes))
    }

    /// Returns the bytes that [`write_section`] has written.
    fn read_section(&mut self) -> Result<Vec<u8>> {
        Ok(std::iter::from_fn(|| self.read_part().transpose()).collect::<Result<Vec<_>>>()?.concat())
    }
}

impl AdminClient {
    /// Writes a consistent backup of the namespace, and returns its bytes. `path` changes only on success.
    pub async fn back_up_namespace(&self, path: &Path) -> Result<u64> {
        let backup_id = epochfs_runtime::get_random_u64();
        let read_part = |part_index, suspends_deletions| async move {
            self.call_metadata(&ReadBackup { backup_id, part_index, suspends_deletions }).await
        };
        self.get_configured_map().await?;
        // A replaced namespace can be backed up, but not over the backup of its successor.
        let refusal = self.fetch_namespace_refusal().await?;
        if let Some(refusal) = refusal.as_ref().filter(|_| path.exists()) {
            bail!("{refusal}");
        }
        self.write_backup(path, NAMESPACE_MAGIC, async |writer, directory| {
            let (mut log_ends, mut survey) = (self.read_log_ends().await?, SurveyWriter::create(directory)?);
            let first_part = read_part(0, true).await?;
            // A request for part 1 keeps the backup open, and fails if it has ended.
            let renew_backup = |suspends_deletions| async move { read_part(1, suspends_deletions).await.map(drop) };
            let result = if refusal.is_some() {
                // The servers have followed a later history than an outdated namespace, so their holes need not be its
                // holes. A restore then counts each tombstone and each group without data of a file as a loss.
                log_ends.values_mut().for_each(|log_end| *log_end = Version::ZERO);
                self.write_possible_groups(&mut survey, || renew_backup(false)).await
            } else {
                self.write_file_groups(&mut survey, || renew_backup(true)).await
            };
            renew_backup(false).await.and(result)?;
            let (mut survey, mut bytes) = (survey.finish(&log_ends)?, Vec::new());
            for part_index in 1_u64.. {
                bytes.clear();
                survey.by_ref().take(MAX_BACKUP_PART_BYTES as u64).read_to_end(&mut bytes)?;
                write_part(writer, &bytes)?;
                if bytes.is_empty() {
                    break;
                } else if part_index.is_multiple_of(PARTS_PER_RENEWAL) {
                    renew_backup(false).await?;
                }
            }
            write_part(writer, &first_part.bytes)?;
            for part_index in 1.. {
                let part = read_part(part_index, false).await?;
                write_part(writer, &part.bytes)?;
                if part.is_last {
                    break;
                }
            }
            Ok(write_part(writer, &[])?)
        })
        .await
    }

    /// Writes a backup of the map service, and returns its bytes. `path` changes only on success.
    pub async fn back_up_map(&self, path: &Path) -> Result<u64> {
        ensure!(
            self.get_map().await?.is_in_use(),
            "the map service has no group table: it is new, or waits for `epochfs restore map FILE`"
        );
        let backup = self.call_service(Service::Map, &ReadMapBackup).await?;
        self.write_backup(path, MAP_MAGIC, async |writer, _| Ok(write_section(writer, &backup)?)).await
    }

    /// Rebuilds an empty map service, and returns its epoch.
    pub async fn restore_map(&self, path: &Path) -> Result<Epoch> {
        self.send_map_backup(&RestoreMap { backup: self.read_map_backup(path)?, accepts_stale_data: false }).await
    }

    /// Returns the [`RestoreMap::backup`] in the file at `path`.
    pub fn read_map_backup(&self, path: &Path) -> Result<Vec<u8>> {
        PartReader::open(path, MAP_MAGIC, self.endpoint.get_credentials().get_cluster_id())?.read_section()
    }

    /// Like [`Self::restore_map`], for any `request`.
    pub async fn send_map_backup(&self, request: &RestoreMap) -> Result<Epoch> {
        Ok(self.clone().with_long_attempts().call_service(Service::Map, request).await??)
    }

    async fn write_backup(
        &self,
        path: &Path,
        magic: Magic,
        write_parts: impl AsyncFnOnce(&mut BufWriter<&File>, &Path) -> Result<()>,
    ) -> Result<u64> {
        // The rename would replace a symbolic link or a special file, and leave the old backup where it is expected.
        let path = &if path.symlink_metadata().is_ok() { path.canonicalize()? } else { path.to_owned() };
        ensure!(!path.exists() || path.is_file(), "it is not a regular file");
        let directory = std::path::absolute(path)?.parent().context("the path is not a file name")?.to_owned();
        let temporary_file = tempfile::NamedTempFile::new_in(&directory)?;
        let mut writer = BufWriter::new(temporary_file.as_file());
        writer.write_all(&magic)?;
        writer.write_all(&self.endpoint.get_credentials().get_cluster_id().0.to_le_bytes())?;
        write_parts(&mut writer, &directory).await?;
        writer.into_inner().map_err(|error| error.into_error())?.sync_all()?;
        let file = temporary_file.persist(path)?;
        File::open(directory)?.sync_all()?;
        Ok(file.metadata()?.len())
    }

    /// Checks the whole file, and then restores it. `show_progress` gets the restored and the total number of parts.
    pub async fn restore_namespace(
        &self,
        path: &Path,
        accepts_lost_mount_changes: bool,
        show_progress: impl Fn(u64, u64),
    ) -> Result<MissingDataReport> {
        let cluster_id = self.endpoint.get_credentials().get_cluster_id();
        let (mut reader, mut part_count) = (PartReader::open(path, NAMESPACE_MAGIC, cluster_id)?, 0);
        let survey: BackupSurvey = postcard::from_bytes(&reader.read_section()?).context("the file is damaged")?;
        while reader.read_part()?.is_some() {
            part_count += 1;
        }
        self.check_surveyed_groups(&survey).await?;
        self.check_holders().await?;
        let mut expiry_time = self.check_restore_fence(accepts_lost_mount_changes).await?;
        let (mut reader, mut restored_count) = (PartReader::open(path, NAMESPACE_MAGIC, cluster_id)?, 0);
        reader.read_section()?;
        let mut is_unfinished = false;
        while let Some(bytes) = reader.read_part()? {
            // The last part admits clients, which must never see a file whose data is gone.
            if is_unfinished && restored_count + 1 == part_count {
                self.adjust_restored_files(&survey).await?;
                tokio::time::sleep_until(expiry_time).await;
            }
            is_unfinished = self.call_metadata(&RestoreBackup { bytes }).await?;
            if is_unfinished && restored_count == 0 {
                // The first part has committed the fence.
                expiry_time = self.check_restore_fence(accepts_lost_mount_changes).await?;
            }
            restored_count += 1;
            show_progress(restored_count, part_count);
        }
        self.read_restore_report().await
    }

    /// Returns the report of the last restore.
    pub async fn read_restore_report(&self) -> Result<MissingDataReport> {
        Ok(MissingDataReport::from_pages(&self.read_report_pages().await?))
    }

    /// Gives an emptied metadata service an empty namespace, in place of the lost one.
    pub async fn restore_empty_namespace(&self, accepts_lost_mount_changes: bool) -> Result<()> {
        let map = self.get_configured_map().await?;
        ensure!(
            map.servers.values().any(|server| server.is_in_service() && server.down_since.is_none()),
            "no storage server is up to learn of the restore; start three, and run this command again"
        );
        self.check_restore_fence(accepts_lost_mount_changes).await?;
        self.call_metadata(&RestoreEmptyNamespace).await
    }
}

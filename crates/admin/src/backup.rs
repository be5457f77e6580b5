//! Backup files of the namespace.
//!
//! A file has a header (the magic bytes and the cluster ID) and then the service's parts, each after its length and its
//! checksum. A part of length 0 ends the file. Integers are little-endian.

use std::fs::File;
use std::io::{BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use epochfs_protocol::metadata::{MAX_BACKUP_PART_BYTES, ReadBackup, RestoreBackup};
use epochfs_types::{ClusterId, compute_checksum};

use crate::AdminClient;

const MAGIC: &[u8; 20] = b"epochfs-namespace-1\n";

fn write_part(writer: &mut impl Write, bytes: &[u8]) -> std::io::Result<()> {
    writer.write_all(&(bytes.len() as u32).to_le_bytes())?;
    writer.write_all(&compute_checksum(bytes).to_le_bytes())?;
    writer.write_all(bytes)
}

struct PartReader(BufReader<File>);

impl PartReader {
    fn open(path: &Path, expected_cluster_id: ClusterId) -> Result<Self> {
        let mut reader = Self(BufReader::new(File::open(path)?));
        ensure!(reader.read_array().is_ok_and(|magic| magic == *MAGIC), "it is not a namespace backup of this version");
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
}

impl AdminClient {
    /// Writes a consistent backup of the namespace, and returns its bytes. `path` changes only on success.
    pub async fn back_up_namespace(&self, path: &Path) -> Result<u64> {
        let directory = std::path::absolute(path)?.parent().context("the path is not a file name")?.to_owned();
        let temporary_file = tempfile::NamedTempFile::new_in(&directory)?;
        let mut writer = BufWriter::new(temporary_file.as_file());
        writer.write_all(MAGIC)?;
        writer.write_all(&self.endpoint.get_credentials().get_cluster_id().0.to_le_bytes())?;
        let backup_id = epochfs_runtime::get_random_u64();
        for part_index in 0.. {
            let part = self.call_metadata(&ReadBackup { backup_id, part_index }).await?;
            write_part(&mut writer, &part.bytes)?;
            if part.is_last {
                break;
            }
        }
        write_part(&mut writer, &[])?;
        writer.into_inner().map_err(|error| error.into_error())?.sync_all()?;
        let file = temporary_file.persist(path)?;
        File::open(directory)?.sync_all()?;
        Ok(file.metadata()?.len())
    }

    /// Checks the whole file, and then restores it. `show_progress` gets the restored and the total number of parts.
    pub async fn restore_namespace(&self, path: &Path, show_progress: impl Fn(u64, u64)) -> Result<()> {
        let cluster_id = self.endpoint.get_credentials().get_cluster_id();
        let (mut reader, mut part_count) = (PartReader::open(path, cluster_id)?, 0);
        while reader.read_part()?.is_some() {
            part_count += 1;
        }
        let (mut reader, mut restored_count) = (PartReader::open(path, cluster_id)?, 0);
        while let Some(bytes) = reader.read_part()? {
            self.call_metadata(&RestoreBackup { bytes }).await?;
            restored_count += 1;
            show_progress(restored_count, part_count);
        }
        Ok(())
    }
}

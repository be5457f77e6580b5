//! A second copy of a database's header, because a torn write can destroy its whole sector.
//!
//! redb keeps both of its commit slots in the first sector, and overwrites that in place.
//!
//! Invariant: whenever one of the two copies has an unsynced write, the other one is valid and synced.

use std::io::{self, IoSlice};
use std::sync::Arc;

use epochfs_runtime::{Disk, DiskFile, SECTOR_BYTES, Safeguard, is_safeguard_enabled, record_coverage};

use crate::storage::database::{decode_record, encode_record};

const FILE_SUFFIX: &str = ".header";
/// The constant start of every header.
const MAGIC_BYTES: usize = 9;

#[derive(Debug)]
pub(crate) struct HeaderCopy {
    file: Arc<dyn DiskFile>,
    /// Whether the database's own header has an unsynced write.
    is_original_dirty: bool,
}

impl HeaderCopy {
    /// Opens the copy for the database `name`. The caller must sync the directory. A disk in memory needs none.
    pub fn open(disk: &dyn Disk, name: &str) -> io::Result<Option<Self>> {
        if disk.is_in_memory() || !is_safeguard_enabled(Safeguard::HeaderCopy) {
            return Ok(None);
        }
        Ok(Some(Self { file: disk.open_file(&format!("{name}{FILE_SUFFIX}"))?, is_original_dirty: false }))
    }

    /// Returns the first sector for `database` if its own is destroyed. Only the header uses that sector.
    pub fn read_replacement(&self, database: &dyn DiskFile) -> io::Result<Option<Vec<u8>>> {
        let read_copy = || {
            let bytes = self.file.read_to_vec(0, SECTOR_BYTES.min(self.file.get_length().ok()? as usize)).ok()?;
            decode_record::<Vec<u8>>(&bytes).ok().filter(|header| header.len() >= MAGIC_BYTES)
        };
        let Some(mut header) = read_copy() else { return Ok(None) };
        let is_intact = database.read_to_vec(0, MAGIC_BYTES).is_ok_and(|magic| header.starts_with(&magic));
        if is_intact || database.get_length()? < SECTOR_BYTES as u64 {
            return Ok(None);
        }
        record_coverage("raft: database header restored");
        tracing::warn!(file = ?self.file, "restoring the header of a database from its copy");
        header.resize(SECTOR_BYTES, 0);
        Ok(Some(header))
    }

    /// Call it before `header` is written to the database. A crash may keep that write or not, so either copy is right.
    pub fn prepare_write(&mut self, header: &[u8]) -> io::Result<()> {
        if !self.is_original_dirty {
            let record = encode_record(&header).map_err(io::Error::other)?;
            if self.file.write_at(0, &mut [IoSlice::new(&record)]).is_err() {
                // A partial write of a torn sector fails if that is unreadable.
                self.file.set_length(0)?;
                self.file.write_at(0, &mut [IoSlice::new(&record)])?;
            }
            self.file.sync_data()?;
            self.is_original_dirty = true;
        }
        Ok(())
    }

    /// Call it after a sync of the database.
    pub fn finish_write(&mut self) {
        self.is_original_dirty = false;
    }
}

#[cfg(test)]
mod tests {
    use epochfs_runtime::MemoryDisk;
    use redb::ReadableDatabase;

    use super::*;
    use crate::storage::database::{open_database, read_record, write_record};

    #[test]
    fn database_keeps_its_last_commit_without_its_first_sector() {
        let disk = MemoryDisk::new("disk", 16 << 20);
        let database = open_database(&disk, "database", 0).unwrap();
        for value in 0..3u64 {
            let transaction = database.begin_write().unwrap();
            write_record(&transaction, "value", &value).unwrap();
            transaction.commit().unwrap();
        }
        let [zeroed, unreadable] = [(); 2].map(|()| disk.copy_after_power_loss(0));
        zeroed.open_file("database").unwrap().write_at(0, &mut [IoSlice::new(&[0; SECTOR_BYTES])]).unwrap();
        unreadable.make_unreadable("database", 0).unwrap();
        for disk in [zeroed, unreadable] {
            let database = open_database(&disk, "database", 0).unwrap();
            assert_eq!(read_record(&database.begin_read().unwrap(), "value").unwrap(), Some(2u64));
        }
    }
}

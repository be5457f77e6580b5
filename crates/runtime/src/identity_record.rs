//! Detects that a directory is a file-level copy of the one that its node last used, without a clock.
//!
//! The record has 16 bytes that combine the [`DiskFile::get_identity`] of some files, and then a CRC-32C of these bytes
//! and the files' names. Integers are little-endian. Format version 3 has no checksum.
//!
//! [`DiskFile::get_identity`]: crate::DiskFile::get_identity

use std::io::{self, IoSlice};

use epochfs_types::compute_checksum;

use crate::{Disk, Safeguard, is_safeguard_enabled};

const IDENTITY_BYTES: usize = size_of::<u128>();
const RECORD_BYTES: usize = IDENTITY_BYTES + size_of::<u32>();
/// Makes the combined identity depend on the order of the files.
const MULTIPLIER: u128 = 0x9e37_79b9_7f4a_7c15;

/// The file `record_name` on `disk`, which has the identities of the files `file_names`.
#[derive(Debug)]
pub struct IdentityRecord<'a> {
    /// The directory.
    pub disk: &'a dyn Disk,
    /// Name of the record's file.
    pub record_name: &'a str,
    /// Existing files, of which each commit changes at least one, because `rsync` replaces only changed files.
    pub file_names: Vec<String>,
}

impl IdentityRecord<'_> {
    /// Returns whether the record proves that a file has been replaced since [`Self::write_identities`].
    ///
    /// A record that is missing, unreadable, damaged or for other `file_names` proves nothing. Callers count a copy as a failed disk.
    pub fn is_copy(&self) -> io::Result<bool> {
        let Ok(bytes) = self.read_record() else { return Ok(!is_safeguard_enabled(Safeguard::CopyEvidence)) };
        let Some((identity, checksum)) = bytes.split_first_chunk() else { return Ok(false) };
        let recorded_identity = u128::from_le_bytes(*identity);
        let is_valid = checksum.is_empty() || bytes == self.encode_record(recorded_identity);
        Ok(is_valid && recorded_identity != self.combine_identities()?)
    }

    /// Durably makes the current files count as the originals.
    pub fn write_identities(&self) -> io::Result<()> {
        let bytes = self.encode_record(self.combine_identities()?);
        let recorded_bytes = self.read_record().ok();
        if self.file_names.is_empty() || recorded_bytes.as_ref() == Some(&bytes) {
            return Ok(());
        }
        let file = self.disk.open_file(self.record_name)?;
        if recorded_bytes.is_none() {
            // A partial write of an unreadable sector would fail.
            file.set_length(0)?;
        }
        file.write_at(0, &mut [IoSlice::new(&bytes)])?;
        file.sync_data()?;
        self.disk.sync_directory()
    }

    fn combine_identities(&self) -> io::Result<u128> {
        self.file_names.iter().try_fold(0, |identity: u128, name| {
            Ok(identity.wrapping_mul(MULTIPLIER).wrapping_add(self.disk.open_file(name)?.get_identity()?))
        })
    }

    fn encode_record(&self, identity: u128) -> Vec<u8> {
        let identity = identity.to_le_bytes();
        let checksum = compute_checksum(&[&identity, self.file_names.join("/").as_bytes()].concat());
        [&identity[..], &checksum.to_le_bytes()].concat()
    }

    /// Returns no bytes if the file is missing.
    fn read_record(&self) -> io::Result<Vec<u8>> {
        if !self.disk.list_files()?.iter().any(|name| name == self.record_name) {
            return Ok(Vec::new());
        }
        let file = self.disk.open_file(self.record_name)?;
        file.read_to_vec(0, RECORD_BYTES.min(file.get_length()? as usize))
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::path::Path;
    use std::time::SystemTime;

    use super::*;
    use crate::DirectoryDisk;

    fn create_record<'a>(disk: &'a DirectoryDisk, file_name: &str) -> IdentityRecord<'a> {
        IdentityRecord { disk, record_name: "identity", file_names: vec![file_name.to_owned()] }
    }

    fn open_recorded_directory(path: &Path) -> DirectoryDisk {
        let disk = DirectoryDisk::open(path).unwrap();
        create_record(&disk, "log").write_identities().unwrap();
        disk
    }

    #[test]
    fn replaced_file_is_a_copy_until_it_is_recorded_also_without_a_checksum() {
        for record_bytes in [RECORD_BYTES, IDENTITY_BYTES] {
            let directory = tempfile::tempdir().unwrap();
            let disk = open_recorded_directory(directory.path());
            disk.open_file("identity").unwrap().set_length(record_bytes as u64).unwrap();
            let record = create_record(&disk, "log");
            assert!(!record.is_copy().unwrap());
            disk.open_file("temporary").unwrap();
            disk.rename_file("temporary", "log").unwrap();
            assert!(record.is_copy().unwrap(), "record_bytes is {record_bytes}");
            record.write_identities().unwrap();
            assert!(!record.is_copy().unwrap());
        }
    }

    #[test]
    fn modification_time_before_the_creation_time_is_no_evidence() {
        let directory = tempfile::tempdir().unwrap();
        let disk = open_recorded_directory(directory.path());
        File::open(directory.path().join("log")).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        assert!(!create_record(&disk, "log").is_copy().unwrap());
    }

    #[test]
    fn damaged_missing_or_outdated_record_is_no_evidence() {
        let directory = tempfile::tempdir().unwrap();
        let (disk, path) = (open_recorded_directory(directory.path()), directory.path().join("identity"));
        assert!(!create_record(&disk, "next-log").is_copy().unwrap());
        let (record, original_bytes) = (create_record(&disk, "log"), fs::read(&path).unwrap());
        for bit_index in 0..8 * RECORD_BYTES {
            let mut bytes = original_bytes.clone();
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            fs::write(&path, bytes).unwrap();
            assert!(!record.is_copy().unwrap(), "bit_index is {bit_index}");
        }
        fs::remove_file(&path).unwrap();
        assert!(!record.is_copy().unwrap());
    }
}

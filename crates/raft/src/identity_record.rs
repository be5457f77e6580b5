//! A file with the identity of the log's files, which exposes a copy of the directory also after a crash.

use std::io::{self, IoSlice};
use std::sync::Arc;

use epochfs_runtime::Disk;

use crate::StateError;
use crate::database::{has_file, run_storage_operation};
use crate::member::Member;
use crate::{commit_counter, log_journal, log_store};

const FILE_NAME: &str = "raft-identity";

/// Combines the identities of all files of the log, because `rsync` replaces only those that have changed.
fn get_log_identity(disk: &dyn Disk) -> io::Result<u128> {
    /// Makes the result depend on the order of the identities.
    const MULTIPLIER: u128 = 0x9e37_79b9_7f4a_7c15;
    ["", log_journal::FILE_SUFFIX, commit_counter::FILE_SUFFIX].iter().try_fold(0, |identity: u128, suffix| {
        let file = disk.open_file(&format!("{}{suffix}", log_store::FILE_NAME))?;
        Ok(identity.wrapping_mul(MULTIPLIER).wrapping_add(file.get_identity()?))
    })
}

/// Returns 0 if no identity is recorded.
fn read_recorded_identity(disk: &dyn Disk) -> Result<u128, StateError> {
    if !has_file(disk, FILE_NAME)? {
        return Ok(0);
    }
    let file = disk.open_file(FILE_NAME)?;
    let bytes = file.read_to_vec(0, size_of::<u128>().min(file.get_length()? as usize))?;
    Ok(bytes.try_into().map_or(0, u128::from_le_bytes))
}

/// Returns whether the files of `disk` are copies of those for which [`record_identity`] was last called.
///
/// A directory of an earlier release has no record, and so cannot show that it is the original.
pub(crate) fn is_copy(disk: &dyn Disk) -> Result<bool, StateError> {
    let identity = get_log_identity(disk)?;
    Ok(identity != 0 && identity != read_recorded_identity(disk)?)
}

fn write_identity(disk: &dyn Disk) -> Result<(), StateError> {
    let identity = get_log_identity(disk)?;
    if identity != 0 && identity != read_recorded_identity(disk)? {
        let file = disk.open_file(FILE_NAME)?;
        file.write_at(0, &mut [IoSlice::new(&identity.to_le_bytes())])?;
        file.sync_data()?;
        disk.sync_directory()?;
    }
    Ok(())
}

/// Makes `disk` count as the original. A failure is only logged, because a member must start on a full disk.
pub(crate) async fn record_identity(disk: Arc<dyn Disk>) {
    if let Err(error) = run_storage_operation(move || write_identity(&*disk)).await {
        tracing::warn!(%error, "cannot write {FILE_NAME}");
    }
}

impl Member {
    /// Makes the directory count as the original from the next start on. Its state must be known to be current.
    pub async fn record_identity(&self) {
        record_identity(self.disk.clone()).await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use epochfs_runtime::DirectoryDisk;

    use crate::log_store::LogStore;

    #[tokio::test]
    async fn copy_of_a_new_directory_does_not_pass_as_the_original() {
        let [original, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let open_log =
            async |path| LogStore::open(Arc::new(DirectoryDisk::open(path).unwrap()), "map", 1).await.unwrap();
        let original_log = open_log(original.path()).await;
        assert!(!original_log.is_copy);
        for entry in original.path().read_dir().unwrap().map(Result::unwrap) {
            std::fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
        }
        assert!(open_log(copy.path()).await.is_copy);
    }
}

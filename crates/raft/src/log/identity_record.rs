//! A file with the identity of the log's files, which exposes a copy of the directory also after a crash.

use std::sync::Arc;

use epochfs_runtime::{Disk, IdentityRecord};

use crate::log::{commit_counter, journal, store};
use crate::storage::database::run_storage_operation;

const FILE_NAME: &str = "raft-identity";

pub(crate) fn get_identity_record(disk: &dyn Disk) -> IdentityRecord<'_> {
    let suffixes = ["", journal::FILE_SUFFIX, commit_counter::FILE_SUFFIX];
    let file_names = suffixes.map(|suffix| format!("{}{suffix}", store::FILE_NAME)).into();
    IdentityRecord { disk, record_name: FILE_NAME, file_names }
}

/// Makes `disk` count as the original. A failure is only logged, because a member must start on a full disk.
pub(crate) async fn record_identity(disk: Arc<dyn Disk>) {
    if let Err(error) = run_storage_operation(move || Ok(get_identity_record(&*disk).write_identities()?)).await {
        tracing::warn!(%error, "cannot write {FILE_NAME}");
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use epochfs_runtime::DirectoryDisk;

    use crate::log::store::LogStore;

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

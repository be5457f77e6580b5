//! Protects a data directory against a node of another role or cluster, and other files against a node.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use epochfs_runtime::{DirectoryDisk, Disk};
use epochfs_types::ClusterId;

use crate::NodeRole;

/// The owner is in the name of an empty file, so it is written atomically and has no contents to be corrupted.
const MARKER_SUFFIX: &str = ".epochfs-owner";

/// Opens and locks `path`, which must be missing, empty, or last used by a `role` node of `cluster_id`.
pub fn open_data_directory(path: &Path, role: NodeRole, cluster_id: ClusterId) -> Result<DirectoryDisk> {
    let disk = DirectoryDisk::open(path)?;
    let expected_owner = format!("{role}-{cluster_id}");
    let names = disk.list_files()?;
    match names.iter().find_map(|name| name.strip_suffix(MARKER_SUFFIX)) {
        Some(owner) => ensure!(
            owner == expected_owner,
            "{} holds the data of a {}, and this is a {role} node of cluster {cluster_id}; choose another directory",
            path.display(),
            owner.replacen('-', " node of cluster ", 1)
        ),
        None => {
            if let Some(name) = names.iter().find(|name| *name != "lost+found") {
                bail!("{} has files of another program, such as {name:?}; choose an empty directory", path.display());
            }
            let marker = disk.open_file(&format!("{expected_owner}{MARKER_SUFFIX}"));
            marker
                .and_then(|_| disk.sync_directory())
                .with_context(|| format!("cannot write to {}", path.display()))?;
        }
    }
    Ok(disk)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_owner_opens_a_used_directory() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("data");
        std::fs::create_dir_all(path.join("lost+found")).unwrap();
        for _ in 0..2 {
            open_data_directory(&path, NodeRole::Storage, ClusterId(1)).unwrap();
        }
        for (role, cluster_id) in [(NodeRole::Map, ClusterId(1)), (NodeRole::Storage, ClusterId(2))] {
            let message = open_data_directory(&path, role, cluster_id).unwrap_err().to_string();
            assert!(message.contains("holds the data of a storage node of cluster 1"), "{message}");
        }
        let message = open_data_directory(directory.path(), NodeRole::Storage, ClusterId(1)).unwrap_err().to_string();
        assert!(message.contains("files of another program, such as \"data\""), "{message}");
    }
}

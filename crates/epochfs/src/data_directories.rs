//! Opens a node's data directories. A storage server also starts without those that fail or hang.

use std::io;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use epochfs_config::{NodeRole, open_data_directory};
use epochfs_runtime::{Disk, ThrottledDisk, UnavailableDisk, run_blocking};
use epochfs_storage::DiskOpener;
use epochfs_types::ClusterId;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

/// Time for which the last directories may take after half of them are open.
const OPEN_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug)]
pub struct DirectoryOpener {
    pub role: NodeRole,
    pub cluster_id: ClusterId,
    pub bytes_per_second: Option<NonZero<u64>>,
}

impl DirectoryOpener {
    fn open_directory(&self, path: &Path) -> Result<Arc<dyn Disk>> {
        let disk = Arc::new(open_data_directory(path, self.role, self.cluster_id)?);
        Ok(match self.bytes_per_second {
            Some(bytes_per_second) => Arc::new(ThrottledDisk::new(disk, bytes_per_second)),
            None => disk,
        })
    }

    /// A directory that another process or node owns is an error. The store decides whether it can do without a failed one.
    pub async fn open_directories(self, paths: &[PathBuf]) -> Result<Vec<Arc<dyn Disk>>> {
        let create_placeholder = |path: &Path, reason: String| {
            Arc::new(UnavailableDisk { name: path.display().to_string(), reason }) as Arc<dyn Disk>
        };
        let mut disks =
            Vec::from_iter(paths.iter().map(|path| create_placeholder(path, "it does not answer".to_owned())));
        let open = |(index, path): (usize, PathBuf)| run_blocking(move || (index, self.open_directory(&path)));
        let mut calls = FuturesUnordered::from_iter(paths.iter().cloned().enumerate().map(open));
        loop {
            let duration = if 2 * calls.len() <= paths.len() { OPEN_TIMEOUT } else { Duration::MAX };
            let Ok(Some((index, result))) = tokio::time::timeout(duration, calls.next()).await else {
                return Ok(disks);
            };
            // A storage server can have further directories, but a path that leads to a file is a mistake.
            let is_failure = |error: &io::Error| match error.kind() {
                io::ErrorKind::Other => false,
                io::ErrorKind::AlreadyExists | io::ErrorKind::NotADirectory => paths.len() > 1,
                _ => self.role == NodeRole::Storage,
            };
            disks[index] = match result {
                Err(error) if error.downcast_ref().is_some_and(is_failure) => {
                    create_placeholder(&paths[index], format!("{error:#}"))
                }
                result => result?,
            };
        }
    }
}

impl DiskOpener for DirectoryOpener {
    fn open_disk(&self, name: &str, may_create: bool) -> io::Result<Arc<dyn Disk>> {
        let path = Path::new(name);
        let required_path = path.parent().filter(|_| may_create).unwrap_or(path);
        if !path.is_absolute() || !required_path.is_dir() {
            return Err(io::Error::other(format!("{} is not an existing directory", required_path.display())));
        }
        self.open_directory(path).map_err(|error| io::Error::other(format!("{error:#}")))
    }

    fn resolve_name(&self, name: &str) -> String {
        std::fs::canonicalize(name).map_or(name.to_owned(), |path| path.display().to_string())
    }
}

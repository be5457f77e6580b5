//! One client's operations in the benchmark's directory.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use epochfs_client::metadata::{InodeId, Lock, LockKind, LockMode, MAX_PAGE_ENTRY_COUNT, Permissions};
use epochfs_client::{Client, OpenOptions};

use super::CreateSteps;
use crate::FileSystem;
use crate::file_system::OpenFile;

/// A directory that is already resolved, so that each library call is one operation on the metadata service.
#[derive(Clone)]
pub(super) enum Directory {
    Mount(PathBuf),
    Library(Client, InodeId),
}

fn get_permissions() -> Permissions {
    let (user_id, group_id) = (rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw());
    Permissions { mode: 0o644, user_id, group_id }
}

impl Directory {
    pub async fn resolve(file_system: &FileSystem, path: &str) -> Result<Self> {
        Ok(match file_system {
            FileSystem::Mount(root) => Self::Mount(root.join(path)),
            FileSystem::Library(client) => {
                let attributes = client.resolve_path(path).await.with_context(|| format!("cannot find {path}"))?;
                Self::Library(client.clone(), attributes.inode_id)
            }
        })
    }

    /// Creates `name` with `O_EXCL`, writes `data`, and closes the file.
    pub async fn create_file(&self, name: &str, data: &Bytes, steps: CreateSteps) -> Result<()> {
        let CreateSteps { should_look_up, is_sparse, should_sync } = steps;
        if should_look_up {
            ensure!(self.get_file_size(name).await.is_err(), "the file exists");
        }
        match self {
            Self::Mount(path) => {
                let mut file = std::fs::File::create_new(path.join(name))?;
                if is_sparse {
                    file.set_len(data.len() as u64)?
                } else {
                    file.write_all(data)?
                }
                should_sync.then(|| file.sync_all()).transpose()?;
            }
            Self::Library(client, inode_id) => {
                let options = OpenOptions { exclusive: true, ..OpenOptions::CREATE };
                let (file, _) = client.create_file(*inode_id, name.as_bytes(), get_permissions(), options).await?;
                if is_sparse {
                    file.set_size(data.len() as u64).await?;
                } else if !data.is_empty() {
                    file.write(0, data.clone()).await?;
                }
                if should_sync {
                    file.sync().await?;
                }
                file.close().await?;
            }
        }
        Ok(())
    }

    pub async fn get_file_size(&self, name: &str) -> Result<u64> {
        Ok(match self {
            Self::Mount(path) => path.join(name).metadata()?.len(),
            Self::Library(client, inode_id) => client.lookup(*inode_id, name.as_bytes()).await?.size,
        })
    }

    pub async fn remove_file(&self, name: &str) -> Result<()> {
        match self {
            Self::Mount(path) => std::fs::remove_file(path.join(name))?,
            Self::Library(client, inode_id) => client.unlink(*inode_id, name.as_bytes()).await?,
        }
        Ok(())
    }

    /// Calls `visit` with the name of each entry.
    pub async fn list_names(&self, mut visit: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let (client, inode_id) = match self {
            Self::Mount(path) => {
                return path.read_dir()?.try_for_each(|entry| visit(entry?.file_name().as_encoded_bytes()));
            }
            Self::Library(client, inode_id) => (client, *inode_id),
        };
        let mut cookie = 0;
        loop {
            let page = client.read_directory(inode_id, cookie, MAX_PAGE_ENTRY_COUNT).await?;
            page.entries.iter().try_for_each(|entry| visit(&entry.name))?;
            match page.entries.last() {
                Some(entry) if !page.is_last => cookie = entry.cookie,
                _ => return Ok(()),
            }
        }
    }

    /// Opens the existing file `name` for writing. A library client first looks it up, as a mount does.
    ///
    /// With `lock_owner` it takes a shared `flock`, as each rank of an HDF5 program does.
    pub async fn open_shared_file(&self, name: &str, lock_owner: Option<u64>) -> Result<OpenFile> {
        match self {
            Self::Mount(path) => {
                let file = std::fs::File::options().write(true).create(true).truncate(false).open(path.join(name))?;
                lock_owner.map(|_| file.lock_shared()).transpose()?;
                Ok(OpenFile::Mount(file))
            }
            Self::Library(client, directory_id) => {
                let inode_id = client.lookup(*directory_id, name.as_bytes()).await?.inode_id;
                let file = client.open_inode(inode_id, OpenOptions::WRITE).await?;
                if let Some(owner) = lock_owner {
                    let (kind, mode, process_id) = (LockKind::WholeFile, LockMode::Shared, std::process::id());
                    let lock = Lock { kind, owner, process_id, mode, first_offset: 0, last_offset: u64::MAX };
                    file.set_lock(lock, true).await?;
                }
                Ok(OpenFile::Library(Box::new(file)))
            }
        }
    }
}

//! The file operations of the benchmarks, as system calls or as calls of the client library.

use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use epochfs_client::{Client, OpenOptions};
use epochfs_config::Config;
use epochfs_runtime::{Buffer, Task, spawn_owned};
use futures::{StreamExt, TryStreamExt, stream};

use crate::Checkpoint;

const MAX_CONCURRENT_REMOVALS: usize = 64;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);

/// Connects a library client with the configuration file at `config_path`.
pub async fn connect_client(config_path: &Path) -> Result<Client> {
    let config = Config::load(config_path)?;
    config.connect_client(config.create_client_options(format!("bench:{}", std::process::id())), CONNECT_TIMEOUT).await
}

/// A directory of a file system. On a mount, the methods block the calling thread.
#[derive(Clone)]
pub enum FileSystem {
    /// A directory of any mounted file system.
    Mount(PathBuf),
    /// The root directory of a cluster.
    Library(Client),
}

/// A writable mode creates the file if it is missing.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum AccessMode {
    Read,
    Write,
    ReadWrite,
}

pub(crate) enum OpenFile {
    Mount(std::fs::File),
    Library(Box<epochfs_client::File>),
}

impl FileSystem {
    /// Runs `future`, which uses this file system. On a mount it gets a thread, which dropping the task does not stop.
    pub(crate) fn spawn_task<T: Send + 'static>(
        &self,
        future: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Task<Result<T>> {
        match self {
            Self::Library(_) => spawn_owned(future),
            Self::Mount(_) => spawn_owned(async {
                let (runtime, (sender, receiver)) =
                    (tokio::runtime::Handle::current(), tokio::sync::oneshot::channel());
                let run_future = move || drop(sender.send(runtime.block_on(future)));
                std::thread::Builder::new().spawn(run_future).context("cannot start a thread")?;
                receiver.await?
            }),
        }
    }

    /// Creates the directory `path` if it is missing.
    pub async fn create_directory(&self, path: &str) -> Result<()> {
        match self {
            Self::Mount(root) => match std::fs::create_dir(root.join(path)) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
                result => result.with_context(|| format!("cannot create {}", root.join(path).display())),
            },
            Self::Library(client) => Ok(client.create_directories(path).await.map(drop)?),
        }
    }

    /// Removes the file or empty directory `path` if it exists.
    pub async fn remove_path(&self, path: &str) -> Result<()> {
        let result = match self {
            Self::Mount(root) if root.join(path).is_dir() => std::fs::remove_dir(root.join(path)),
            Self::Mount(root) => std::fs::remove_file(root.join(path)),
            Self::Library(client) => client.remove_path(path).await.map_err(std::io::Error::from),
        };
        match result {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.with_context(|| format!("cannot remove {path}")),
        }
    }

    pub(crate) async fn rename_path(&self, path: &str, new_path: &str) -> Result<()> {
        let result = match self {
            Self::Mount(root) => std::fs::rename(root.join(path), root.join(new_path)),
            Self::Library(client) => client.rename_path(path, new_path).await.map_err(Into::into),
        };
        result.with_context(|| format!("cannot rename {path} to {new_path}"))
    }

    /// Removes the checkpoint's files and its directory, as far as they exist.
    pub(crate) async fn delete_checkpoint(&self, checkpoint: Checkpoint) -> Result<()> {
        self.remove_files(checkpoint, Checkpoint::get_file_path).await?;
        if self.remove_path(&checkpoint.get_directory()).await.is_ok() {
            return Ok(());
        }
        // A rank that failed has not renamed its file.
        self.remove_files(checkpoint, Checkpoint::get_temporary_path).await?;
        self.remove_path(&checkpoint.get_directory()).await
    }

    async fn remove_files(&self, checkpoint: Checkpoint, get_path: fn(&Checkpoint, u32) -> String) -> Result<()> {
        let remove_file = |index| async move { self.remove_path(&get_path(&checkpoint, index)).await };
        stream::iter(0..checkpoint.get_file_count())
            .map(Ok)
            .try_for_each_concurrent(MAX_CONCURRENT_REMOVALS, remove_file)
            .await
    }

    /// Ends a library client's session.
    pub async fn close(&self) -> Result<()> {
        match self {
            Self::Mount(_) => Ok(()),
            Self::Library(client) => Ok(client.close().await?),
        }
    }

    pub(crate) async fn open_file(&self, path: &str, mode: AccessMode) -> Result<OpenFile> {
        let is_writable = mode != AccessMode::Read;
        match self {
            Self::Mount(root) => {
                let (path, mut options) = (root.join(path), std::fs::File::options());
                let file = options.read(mode != AccessMode::Write).write(is_writable).create(is_writable).open(&path);
                Ok(OpenFile::Mount(file.with_context(|| format!("cannot open {}", path.display()))?))
            }
            Self::Library(client) => {
                let file =
                    client.open_path(path, if is_writable { OpenOptions::CREATE } else { OpenOptions::READ }).await;
                Ok(OpenFile::Library(Box::new(file.with_context(|| format!("cannot open {path}"))?)))
            }
        }
    }
}

impl OpenFile {
    pub async fn write(&self, offset: u64, data: Buffer) -> Result<()> {
        let result = match self {
            Self::Mount(file) => file.write_all_at(&data, offset),
            Self::Library(file) => file.write(offset, data.into_bytes()).await.map_err(Into::into),
        };
        result.with_context(|| format!("cannot write at offset {offset}"))
    }

    /// Returns the bytes of `range`, and fewer only at the end of the file.
    pub async fn read(&self, range: Range<u64>) -> Result<Vec<Bytes>> {
        let result = match self {
            Self::Mount(file) => read_until_end(file, range.clone()).map(|data| vec![data]),
            Self::Library(file) => file.read(range.start, range.end - range.start).await.map_err(Into::into),
        };
        result.with_context(|| format!("cannot read at offset {}", range.start))
    }

    /// Saves the written data.
    pub async fn save(&self) -> Result<()> {
        let result = match self {
            Self::Mount(file) => file.sync_all(),
            Self::Library(file) => file.sync().await.map_err(Into::into),
        };
        result.context("cannot sync the file")
    }

    /// Saves the written data, and closes the file.
    pub async fn save_and_close(self) -> Result<()> {
        let result = match self {
            Self::Mount(file) => file.sync_all(),
            Self::Library(file) => file.close().await.map_err(Into::into),
        };
        result.context("cannot save the file")
    }
}

fn read_until_end(file: &std::fs::File, range: Range<u64>) -> std::io::Result<Bytes> {
    let mut buffer = Buffer::allocate((range.end - range.start) as usize);
    let mut length = 0;
    while length < buffer.len() {
        match file.read_at(&mut buffer[length..], range.start + length as u64)? {
            0 => break,
            read_bytes => length += read_bytes,
        }
    }
    Ok(buffer.into_bytes().slice(..length))
}

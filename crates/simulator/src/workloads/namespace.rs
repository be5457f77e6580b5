//! Changes of a directory from one client after another, compared with a model.
//!
//! An operation that took effect twice, or not at all, returns another result than the model.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochfs_client::metadata::{FileType, InodeId, Permissions};
use epochfs_client::{Client, Error, File, OpenOptions};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::{Workload, read_bytes, wait_between_calls};
use crate::cluster::Cluster;

const NAMES: [&str; 4] = ["a", "b", "c", "d"];
const MAX_FILE_BYTES: u64 = 5000;

/// With `is_reserved`, the file gets a reserved inode ID, as in a mount.
async fn create_exclusively(client: &Client, path: &str, is_reserved: bool) -> Result<File, Error> {
    let options = OpenOptions { exclusive: true, ..OpenOptions::CREATE };
    let Some((directory_path, name)) = path.rsplit_once('/').filter(|_| is_reserved) else {
        return client.open_path(path, options).await;
    };
    let (parent_id, inode) = (client.resolve_path(directory_path).await?.inode_id, client.reserve_inode().await?);
    let (expected_id, permissions) = (inode.get_id(), Permissions { mode: 0o644, user_id: 0, group_id: 0 });
    let (file, _) = inode.create_file(parent_id, name.as_bytes(), permissions, options).await?;
    assert_eq!(file.get_inode(), expected_id, "a file does not have its reserved ID");
    Ok(file)
}

#[derive(Clone)]
struct Directory {
    path: String,
    /// Each file's inode and size.
    entries: BTreeMap<&'static str, (InodeId, u64)>,
}

/// It has one actor.
pub(super) struct NamespaceWorkload {
    cluster: Arc<Cluster>,
    /// A step takes the directory, and returns it only if it knows the outcome of every call.
    directory: Mutex<Option<Directory>>,
}

impl NamespaceWorkload {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        Self { cluster: cluster.clone(), directory: Mutex::default() }
    }

    async fn run_session(&self, client: &Client) -> Option<()> {
        let directory = self.directory.lock().take();
        let mut directory = match directory {
            Some(directory) => directory,
            None => {
                let path = format!("/directory-{}", self.cluster.take_tick());
                self.cluster.check_result(client.create_directories(&path).await)?;
                Directory { path, entries: BTreeMap::new() }
            }
        };
        self.compare_entries(client, &directory).await?;
        for _ in 0..self.cluster.world.draw_value(1..8) {
            wait_between_calls(&self.cluster).await;
            self.change_directory(client, &mut directory).await?;
            self.cluster.world.record_coverage("workload: namespace operation checked");
        }
        *self.directory.lock() = Some(directory);
        Some(())
    }

    async fn compare_entries(&self, client: &Client, directory: &Directory) -> Option<()> {
        let mut entries = BTreeMap::new();
        for name in NAMES {
            let result = client.resolve_path(&format!("{}/{name}", directory.path)).await;
            let expected_errno = (!directory.entries.contains_key(name)).then_some(libc::ENOENT);
            if let Some(attributes) = self.compare_result(result, expected_errno)? {
                entries.insert(name, (attributes.inode_id, attributes.size));
            }
        }
        assert_eq!(entries, directory.entries, "wrong entries in {}", directory.path);
        let listing = self.cluster.check_result(client.list_path(&directory.path).await)?;
        let file_count = listing.iter().filter(|entry| entry.attributes.file_type == FileType::Regular).count();
        assert_eq!(file_count, entries.len(), "wrong listing of {}", directory.path);
        Some(())
    }

    /// Returns `None` if a fault has made the call fail, and `Some(None)` if it failed as expected.
    fn compare_result<T>(&self, result: Result<T, Error>, expected_errno: Option<i32>) -> Option<Option<T>> {
        if result.as_ref().is_err_and(|error| Some(error.get_errno()) == expected_errno) {
            return Some(None);
        }
        let value = self.cluster.check_result(result)?;
        assert_eq!(expected_errno, None, "a namespace operation succeeded, and should have failed");
        Some(Some(value))
    }

    async fn change_directory(&self, client: &Client, Directory { path, entries }: &mut Directory) -> Option<()> {
        let world = &self.cluster.world;
        let (name, new_name) = (world.draw_option(NAMES), world.draw_option(NAMES));
        let (file_path, new_path) = (format!("{path}/{name}"), format!("{path}/{new_name}"));
        let missing_errno = (!entries.contains_key(name)).then_some(libc::ENOENT);
        match world.draw_value(0..4) {
            0 => {
                let file = self.compare_result(client.open_path(&file_path, OpenOptions::READ).await, missing_errno)?;
                self.compare_result(client.remove_path(&file_path).await, missing_errno)?;
                if let Some((file, (_, size))) = file.zip(entries.remove(name)) {
                    wait_between_calls(&self.cluster).await;
                    let data = read_bytes(&self.cluster, &file, 0, MAX_FILE_BYTES).await?;
                    assert!(data == vec![1; size as usize], "an open file has changed after its deletion");
                }
            }
            1 => {
                self.compare_result(client.rename_path(&file_path, &new_path).await, missing_errno)?;
                let entry = entries.remove(name);
                entries.extend(entry.map(|entry| (new_name, entry)));
            }
            _ => {
                let result = create_exclusively(client, &file_path, world.draw_bool(0.5)).await;
                if let Some(file) = self.compare_result(result, entries.contains_key(name).then_some(libc::EEXIST))? {
                    let size = world.draw_value(1..MAX_FILE_BYTES);
                    self.cluster.check_result(file.write(0, vec![1; size as usize].into()).await)?;
                    entries.insert(name, (file.get_inode(), size));
                    self.cluster.check_result(file.close().await)?;
                }
            }
        }
        Some(())
    }
}

impl Workload for NamespaceWorkload {
    fn run_step(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            self.run_session(&client).await;
        })
    }

    fn check_final_state(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move { self.run_session(&client).await.expect("errors are forbidden") })
    }
}

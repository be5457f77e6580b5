//! One client at a time changes a directory, while all clients read it under directory leases.
//!
//! Each read must match a version of the directory that existed during the call, and that is not older than the result
//! of any earlier read.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::sync::Arc;

use epochfs_client::metadata::{AttributeChanges, Attributes, InodeId, Name, NewNode, Permissions, RenameMode};
use epochfs_client::{Client, Error, OpenOptions};
use futures::future::{BoxFuture, join};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{Workload, wait_between_calls};
use crate::cluster::Cluster;

const NAMES: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];

/// The attributes that the model predicts. Each inode has its own `user_id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct ModelInode {
    user_id: u32,
    group_id: u32,
    size: u64,
    /// 2 for a directory.
    link_count: u32,
}

impl From<Attributes> for ModelInode {
    fn from(Attributes { user_id, group_id, size, link_count, .. }: Attributes) -> Self {
        Self { user_id, group_id, size, link_count }
    }
}

type Version = BTreeMap<&'static str, ModelInode>;

#[derive(Default)]
struct History {
    versions: Vec<Version>,
    /// Index of the newest version that a finished call has produced or returned.
    visible_index: usize,
    /// By `user_id`.
    inode_ids: BTreeMap<u32, InodeId>,
    /// While a crash or an eviction could undo the last changes, the mismatches that only such a loss would explain.
    unconfirmed_mismatches: Option<Vec<String>>,
}

struct Directory {
    cluster: Arc<Cluster>,
    path: String,
    id: InodeId,
    history: Mutex<History>,
    /// The size of each extended file, also after its removal.
    last_sizes: Mutex<BTreeMap<InodeId, u64>>,
}

/// Converts the error for a missing name or inode to `None`.
fn convert_missing(result: Result<Attributes, Error>) -> Result<Option<ModelInode>, Error> {
    match result {
        Err(error) if matches!(error.get_errno(), libc::ENOENT | libc::ESTALE) => Ok(None),
        // The handle of a reader or of a crashed client can keep a removed file.
        result => Ok(Some(ModelInode::from(result?)).filter(|inode| inode.link_count > 0)),
    }
}

impl Directory {
    fn get_last_version(&self) -> Version {
        self.history.lock().versions.last().cloned().unwrap_or_default()
    }

    /// Runs `call`, and requires that `predict` gives its result for a permitted version.
    async fn check_read<T: Debug + PartialEq>(
        &self,
        call: impl Future<Output = Result<T, Error>>,
        predict: impl Fn(&Version) -> T,
    ) -> Option<()> {
        let first_index = self.history.lock().visible_index;
        let result = self.cluster.check_result(call.await)?;
        let history = &mut *self.history.lock();
        let versions = &history.versions[first_index..];
        if let Some(offset) = versions.iter().position(|version| predict(version) == result) {
            history.visible_index = history.visible_index.max(first_index + offset);
            return Some(());
        }
        let expected = Vec::from_iter(versions.iter().map(predict));
        let message =
            format!("stale namespace: a read of {} returned {result:?}; expected one of {expected:?}", self.path);
        history.unconfirmed_mismatches.as_mut().unwrap_or_else(|| panic!("{message}")).push(message);
        Some(())
    }

    async fn read_randomly(&self, client: &Client) -> Option<()> {
        let world = &self.cluster.world;
        let name = world.draw_option(NAMES);
        match world.draw_value(0..12) {
            8.. => self.check_open_file(client, name).await,
            0 => {
                let call = async { Ok(client.get_attributes(self.id).await?.size) };
                self.check_read(call, |version| version.len() as u64).await
            }
            1 => self.check_listing(client).await,
            2 | 3 => {
                let inode_ids =
                    Vec::from_iter(self.history.lock().inode_ids.clone().into_iter().rev().take(NAMES.len()));
                let Some((user_id, inode_id)) = world.draw_item(&inode_ids) else { return Some(()) };
                let call = async { convert_missing(client.get_attributes(inode_id).await) };
                self.check_read(call, |version| version.values().find(|inode| inode.user_id == user_id).copied()).await
            }
            _ => {
                if client.find_leased_entry(self.id, name.as_bytes()).is_some() {
                    world.record_coverage("workload: leased lookup checked");
                }
                let call = async { convert_missing(client.lookup(self.id, name.as_bytes()).await) };
                self.check_read(call, |version| version.get(name).copied()).await
            }
        }
    }

    /// An open file stays readable after its removal, and then keeps its last size.
    async fn check_open_file(&self, client: &Client, name: &str) -> Option<()> {
        let Some(inode) = self.get_last_version().remove(name).filter(|inode| inode.link_count == 1) else {
            return Some(());
        };
        let Some(inode_id) = self.history.lock().inode_ids.get(&inode.user_id).copied() else { return Some(()) };
        let file = match client.open_inode(inode_id, OpenOptions::READ).await {
            Err(error) if error.get_errno() == libc::ESTALE => return Some(()),
            result => self.cluster.check_result(result)?,
        };
        sleep(self.cluster.world.draw_duration(50)).await;
        let call = async { Ok(file.read(0, 1 << 20).await?.concat().len() as u64) };
        let predict = |version: &Version| match version.values().find(|other| other.user_id == inode.user_id) {
            Some(inode) => inode.size,
            None => self.last_sizes.lock().get(&inode_id).copied().unwrap_or(0),
        };
        self.check_read(call, predict).await
    }

    async fn check_listing(&self, client: &Client) -> Option<()> {
        let call = async {
            let page = client.read_directory(self.id, 0, NAMES.len() as u32).await?;
            Ok(BTreeSet::from_iter(page.entries.into_iter().map(|entry| entry.name)))
        };
        self.check_read(call, |version| version.keys().map(|name| Name::from(*name)).collect()).await
    }

    async fn read_repeatedly(&self, client: &Client) -> Option<()> {
        for _ in 0..self.cluster.world.draw_value(1..60) {
            self.read_randomly(client).await?;
            sleep(self.cluster.world.draw_duration(100)).await;
        }
        Some(())
    }

    /// Runs `call`, whose effect is `update`.
    async fn apply_change<T>(
        &self,
        call: impl Future<Output = Result<T, Error>>,
        update: impl FnOnce(&mut Version),
    ) -> Option<T> {
        let mut version = self.get_last_version();
        update(&mut version);
        self.history.lock().versions.push(version);
        let value = self.cluster.check_result(call.await)?;
        let mut history = self.history.lock();
        history.visible_index = history.versions.len() - 1;
        Some(value)
    }

    /// Runs `changes`, which are durable only if they succeed as a whole.
    async fn apply_deferred_changes(&self, changes: impl Future<Output = Option<()>>) -> Option<()> {
        self.history.lock().unconfirmed_mismatches = Some(Vec::new());
        changes.await?;
        let mismatches = self.history.lock().unconfirmed_mismatches.take().unwrap_or_default();
        assert!(mismatches.is_empty(), "{}", mismatches[0]);
        Some(())
    }

    async fn create_entry(&self, client: &Client, name: &'static str) -> Option<()> {
        let (user_id, kind) = (self.cluster.take_tick() as u32, self.cluster.world.draw_value(0..8));
        let permissions = Permissions { mode: 0o755, user_id, group_id: 0 };
        let call = async {
            match kind {
                0 => client.create_node(self.id, name.as_bytes(), NewNode::Directory, permissions).await,
                1 | 2 => client.create_node(self.id, name.as_bytes(), NewNode::Regular, permissions).await,
                _ => {
                    let (file, attributes) =
                        client.create_file(self.id, name.as_bytes(), permissions, OpenOptions::CREATE).await?;
                    file.close().await.map(|()| attributes)
                }
            }
        };
        let inode = ModelInode { user_id, group_id: 0, size: 0, link_count: if kind == 0 { 2 } else { 1 } };
        let attributes = self.apply_change(call, |version| _ = version.insert(name, inode)).await?;
        self.history.lock().inode_ids.insert(user_id, attributes.inode_id);
        Some(())
    }

    async fn remove_entries(&self, client: &Client, entries: Version) -> Option<()> {
        for (name, inode) in entries {
            let call = client.remove_entry_as(None, self.id, name.as_bytes(), inode.link_count == 2);
            self.apply_change(call, |version| _ = version.remove(name)).await?;
            sleep(self.cluster.world.draw_duration(10)).await;
        }
        Some(())
    }

    async fn extend_file(&self, client: &Client, name: &'static str, inode_id: InodeId) -> Option<()> {
        let inode = self.get_last_version()[name];
        let file = self.cluster.check_result(client.open_inode(inode_id, OpenOptions::WRITE).await)?;
        let extended = ModelInode { size: inode.size + 1, ..inode };
        self.last_sizes.lock().insert(inode_id, extended.size);
        self.apply_change(file.set_size(extended.size), |version| _ = version.insert(name, extended)).await?;
        self.cluster.check_result(file.close().await)
    }

    async fn change_randomly(&self, client: &Client) -> Option<()> {
        let (world, version) = (&self.cluster.world, self.get_last_version());
        let (name, new_name) = (world.draw_option(NAMES), world.draw_option(NAMES));
        let Some(&inode) = version.get(name) else { return self.create_entry(client, name).await };
        let inode_id = self.history.lock().inode_ids[&inode.user_id];
        match world.draw_value(0..5) {
            0 => self.remove_entries(client, [(name, inode)].into()).await,
            1 if inode.link_count == 1 => self.apply_deferred_changes(self.extend_file(client, name, inode_id)).await,
            2 if version.get(new_name).is_none_or(|replaced| replaced.link_count == inode.link_count) => {
                let call = client.rename(self.id, name.as_bytes(), self.id, new_name.as_bytes(), RenameMode::Replace);
                let update = |version: &mut Version| _ = (version.remove(name), version.insert(new_name, inode));
                self.apply_change(call, update).await
            }
            3 => {
                for name in NAMES.into_iter().filter(|name| !version.contains_key(name)) {
                    self.create_entry(client, name).await?;
                }
                self.check_listing(client).await?;
                self.remove_entries(client, self.get_last_version()).await
            }
            _ => {
                let changed = ModelInode { group_id: inode.group_id + 1, ..inode };
                let changes = AttributeChanges { group_id: Some(changed.group_id), ..Default::default() };
                let call = client.set_attributes(inode_id, changes);
                self.apply_change(call, |version| _ = version.insert(name, changed)).await.map(drop)
            }
        }
    }

    async fn change_repeatedly(&self, client: &Client) -> Option<()> {
        for _ in 0..self.cluster.world.draw_value(1..6) {
            wait_between_calls(&self.cluster).await;
            self.change_randomly(client).await?;
            // The client derives the times after its own changes, and `resolve_path` always asks the service.
            let leased = self.cluster.check_result(client.get_attributes(self.id).await)?;
            let committed = self.cluster.check_result(client.resolve_path(&self.path).await)?;
            assert_eq!(leased, committed, "stale namespace: wrong attributes of {}", self.path);
        }
        Some(())
    }
}

pub(super) struct DirectoryWorkload {
    cluster: Arc<Cluster>,
    directory: Mutex<Option<Arc<Directory>>>,
    /// Locked by the step that changes the directory. It is true if the outcome of every change is known.
    is_known: tokio::sync::Mutex<bool>,
}

impl DirectoryWorkload {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        Self { cluster: cluster.clone(), directory: Mutex::default(), is_known: Default::default() }
    }

    async fn run_session(&self, client: &Client) -> Option<()> {
        let mut is_known = self.is_known.try_lock().ok();
        if is_known.as_deref_mut().is_some_and(|is_known| !std::mem::take(is_known)) {
            let path = format!("/leased-{}", self.cluster.take_tick());
            let id = self.cluster.check_result(client.create_directories(&path).await)?.inode_id;
            let history = Mutex::new(History { versions: vec![Version::new()], ..History::default() });
            *self.directory.lock() = Some(Arc::new(Directory {
                cluster: self.cluster.clone(),
                path,
                id,
                history,
                last_sizes: Mutex::default(),
            }));
        }
        let directory = self.directory.lock().clone()?;
        let Some(mut is_known) = is_known else { return directory.read_repeatedly(client).await };
        let (change_result, read_result) =
            join(directory.change_repeatedly(client), directory.read_repeatedly(client)).await;
        *is_known = change_result.is_some();
        change_result.and(read_result)
    }
}

impl Workload for DirectoryWorkload {
    fn run_step(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            self.run_session(&client).await;
        })
    }

    fn check_final_state(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move { self.run_session(&client).await.expect("errors are forbidden") })
    }
}

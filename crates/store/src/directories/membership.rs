//! An operator's changes of a running store's directories. Each is idempotent.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_runtime::{Disk, record_coverage, run_blocking};
use epochfs_types::FeatureVersion;
use tokio::time::{sleep, timeout};

use crate::directories::directory::{Directory, DirectoryState, MAX_DIRECTORY_COUNT};
use crate::directories::discovery::has_data;
use crate::directories::inspection::inspect_directories;
use crate::error::{list_files, remove_file, sync_directory};
use crate::format::forwarding::remove_forwarding;
use crate::format::label::{LABEL_NAME, Label, read_label};
use crate::format::synced_position::SYNCED_POSITION_NAME;
use crate::store::Shared;
use crate::{GroupMetadata, Store, StoreError, StoreOptions};

/// Time between two attempts to open a directory that was missing at the start.
const REOPEN_INTERVAL: Duration = Duration::from_secs(2);

/// The names of the files that a store, or its server, can have in a directory start with these.
const FILE_NAME_PREFIXES: [&str; 9] =
    ["segment-", "journal-", "snapshot", "identity", "watermark", "roster-", "probe", "map", SYNCED_POSITION_NAME];

/// The state and the space of one directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DirectoryStatus {
    /// Its path.
    pub name: String,
    /// Its state.
    pub state: DirectoryState,
    /// The cause of its failure.
    pub error: Option<String>,
    /// Bytes of its payloads. For a failed directory, those that are not stored elsewhere yet.
    pub stored_bytes: u64,
    /// Its share of its file system's size. It is 0 unless the directory is active.
    pub capacity_bytes: u64,
    /// The part of that which payloads can still take.
    pub available_bytes: u64,
    /// Whether it has a copy of the journal and the snapshot.
    pub has_index: bool,
}

/// Removes the store's files. The label goes last, so that an interrupted call can be repeated.
pub(crate) fn erase_directory(disk: &dyn Disk) -> Result<(), StoreError> {
    let is_own_file = |name: &&String| FILE_NAME_PREFIXES.iter().any(|prefix| name.starts_with(prefix));
    list_files(disk)?.iter().filter(is_own_file).try_for_each(|name| remove_file(disk, name))?;
    sync_directory(disk)?;
    remove_file(disk, LABEL_NAME)?;
    sync_directory(disk)
}

fn refuse_change<T>(message: String) -> Result<T, StoreError> {
    Err(StoreError::Refused(message))
}

impl<M: GroupMetadata> Store<M> {
    /// Returns the directories in the order of their addition, without the retired ones that have no payloads.
    pub fn list_directory_statuses(&self) -> Vec<DirectoryStatus> {
        let (state, directories) = (self.shared.log.state.lock(), &self.shared.log.files.directories);
        let statuses = directories.iter().filter(|item| item.is_registered.load(Ordering::Acquire)).map(|directory| {
            let condition = directory.condition.borrow().clone();
            let (capacity_bytes, available_bytes) = state.allocator.get_directory_space(directory.index);
            DirectoryStatus {
                name: directory.name.clone(),
                state: condition.state,
                error: condition.error,
                stored_bytes: directory.get_live_bytes(),
                capacity_bytes,
                available_bytes,
                has_index: state.layout.mirror_indexes.contains(&directory.index),
            }
        });
        statuses.filter(|status| status.state != DirectoryState::Retired || status.stored_bytes > 0).collect()
    }

    /// Returns the mount point of each active or draining directory, by its name.
    pub fn list_mount_points(&self) -> BTreeMap<String, String> {
        let directories = self.shared.log.files.directories.iter_writable();
        directories.filter_map(|item| Some((item.name.clone(), item.get_disk().get_mount_point()?))).collect()
    }

    /// Makes the empty directory `name` active. It replaces a failed or drained one with that name.
    pub async fn add_directory(&self, name: &str) -> Result<(), StoreError> {
        let _guard = self.membership_mutex.lock().await;
        self.add_named_directory(&self.resolve_name(name).await?).await
    }

    /// Like [`Self::add_directory`], but a directory must have failed, and is retired.
    pub async fn replace_directory(&self, name: &str) -> Result<(), StoreError> {
        let (_guard, name) = (self.membership_mutex.lock().await, self.resolve_name(name).await?);
        let same_name_state = self.find_directory(&name).map(|directory| directory.get_state());
        let mut directories = self.shared.log.files.directories.iter();
        match directories.find(|directory| directory.get_state() == DirectoryState::Failed) {
            _ if same_name_state.is_some_and(|state| state != DirectoryState::Retired) => {
                self.add_named_directory(&name).await
            }
            Some(failed_directory) => {
                self.add_named_directory(&name).await?;
                self.set_state(failed_directory, DirectoryState::Retired).await
            }
            None => refuse_change(format!("no disk has failed. To add {name}, run `epochfs disk add`")),
        }
    }

    /// Starts to empty the directory `name`. If it has failed, it is retired.
    pub async fn drain_directory(&self, name: &str) -> Result<(), StoreError> {
        let (_guard, name) = (self.membership_mutex.lock().await, self.resolve_name(name).await?);
        let log = &self.shared.log;
        let Some(directory) = self.find_directory(&name) else {
            return refuse_change(format!("{name} is not one of its directories. See `epochfs disk list`"));
        };
        {
            let state = &mut *log.state.lock();
            match directory.get_state() {
                DirectoryState::Failed => log.set_directory_state(state, directory, DirectoryState::Retired),
                DirectoryState::Active => {
                    let Some(spare_bytes) = state.allocator.get_space_without(directory.index) else {
                        return refuse_change(format!(
                            "{name} is its last active directory. Add another one, or run `epochfs server drain`"
                        ));
                    };
                    let stored_bytes = directory.get_live_bytes();
                    if stored_bytes > spare_bytes {
                        return refuse_change(format!(
                            "{name} stores {stored_bytes} bytes, and its other directories have room for \
                             {spare_bytes}. Add a disk, or delete files"
                        ));
                    }
                    log.set_directory_state(state, directory, DirectoryState::Draining);
                }
                DirectoryState::Draining | DirectoryState::Drained | DirectoryState::Retired => {}
            }
        }
        log.save_roster().await
    }

    async fn set_state(&self, directory: &Directory, new_state: DirectoryState) -> Result<(), StoreError> {
        let log = &self.shared.log;
        log.set_directory_state(&mut log.state.lock(), directory, new_state);
        log.save_roster().await
    }

    fn find_directory(&self, name: &str) -> Option<&Arc<Directory>> {
        self.shared.log.files.directories.iter().filter(|directory| directory.name == name).last()
    }

    /// Runs `operation` on the directory `name`, which is not in service and may hang.
    async fn run_with_timeout<T: Send + 'static>(
        &self,
        name: &str,
        operation: impl FnOnce() -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        let duration = self.shared.log.geometry.hang_timeout;
        let result = timeout(duration, run_blocking(operation)).await;
        result.unwrap_or_else(|_| refuse_change(format!("{name} has not answered within {duration:?}")))
    }

    async fn resolve_name(&self, name: &str) -> Result<String, StoreError> {
        if !self.shared.log.state.lock().has_roster {
            return refuse_change("disks can change only after `epochfs upgrade finish`".to_owned());
        }
        let (opener, owned_name) = (self.disk_opener.clone(), name.to_owned());
        match opener.filter(|_| self.find_directory(name).is_none()) {
            Some(opener) => self.run_with_timeout(name, move || Ok(opener.resolve_name(&owned_name))).await,
            None => Ok(owned_name),
        }
    }

    async fn add_named_directory(&self, name: &str) -> Result<(), StoreError> {
        let (log, old_directory) = (&self.shared.log, self.find_directory(name));
        if let Some(directory) = old_directory {
            match directory.get_state() {
                DirectoryState::Active => return Ok(()),
                DirectoryState::Draining => {
                    return refuse_change(format!("{name} is being drained. Add it again once it is `drained`"));
                }
                DirectoryState::Drained | DirectoryState::Failed | DirectoryState::Retired => {}
            }
            let (disk, stored_bytes) = (directory.get_disk(), directory.get_live_bytes());
            let has_label =
                move || Ok(list_files(&*disk).is_ok_and(|names| names.iter().any(|item| item == LABEL_NAME)));
            if stored_bytes > 0 && self.run_with_timeout(name, has_label).await? {
                return refuse_change(describe_needed_directory(name, stored_bytes));
            }
            log.files.close_directory(directory).await;
        }
        let Some(opener) = self.disk_opener.clone() else { return refuse_change("it cannot open directories".into()) };
        let owned_name = name.to_owned();
        let open = move || opener.open_disk(&owned_name, true).or_else(|error| refuse_change(error.to_string()));
        self.add_disk(self.run_with_timeout(name, open).await?).await
    }

    /// Labels `disk`, and makes it active.
    pub(crate) async fn add_disk(&self, disk: Arc<dyn Disk>) -> Result<(), StoreError> {
        let (log, name, store_id) = (&self.shared.log, disk.get_name(), self.shared.store_id);
        let (directories, index) = (&log.files.directories, log.files.directories.len());
        if index == MAX_DIRECTORY_COUNT {
            return refuse_change(format!(
                "it has had {MAX_DIRECTORY_COUNT} directories, which is the limit. Drain the server, and add it empty"
            ));
        }
        let inspected_disk = disk.clone();
        let inspect = move || Ok((read_label(&inspected_disk)?, has_data(&*inspected_disk)?));
        match self.run_with_timeout(&name, inspect).await? {
            (None, false) => {}
            (Some(label), _) if label.store_id == store_id => {
                let former_directory = directories.iter().nth(label.directory_index);
                if let Some(former) = former_directory.filter(|item| item.is_writable() || item.get_live_bytes() > 0) {
                    return refuse_change(describe_needed_directory(&name, former.get_live_bytes()));
                }
                // The records that have moved its payloads must be durable first.
                log.sync_all().await?;
            }
            _ => return refuse_change(format!("{name} has the data of another store. Choose an empty directory")),
        }
        let directory_names = directories.iter().map(|item| item.name.clone()).chain([name.clone()]).collect();
        let label =
            Label { format_version: FeatureVersion::V4 as u32, store_id, directory_index: index, directory_names };
        let labeled_disk = disk.clone();
        self.run_with_timeout(&name, move || {
            remove_forwarding(&*labeled_disk)?;
            erase_directory(&*labeled_disk).and_then(|()| label.write_to(&labeled_disk))
        })
        .await?;

        record_coverage("store_directory_added");
        let old_directory = self.find_directory(&name);
        let directory = Directory::new(index, disk, DirectoryState::Active, None);
        directory.is_registered.store(false, Ordering::Release);
        let directory = {
            let state = &mut *log.state.lock();
            let directory = directories.push(directory);
            old_directory.inspect(|old| old.condition.send_modify(|item| item.state = DirectoryState::Retired));
            log.record_change(state);
            directory
        };
        self.start_directory_tasks(directory);
        // The task that saves the roster would otherwise leave it unregistered after an error or a cancellation.
        let (log, directory) = (log.clone(), directory.clone());
        let register = epochfs_runtime::spawn(async move {
            crate::log::pipeline::retry_while_full(&log, || log.save_roster()).await?;
            directory.is_registered.store(true, Ordering::Release);
            log.record_change(&mut log.state.lock());
            log.refresh_free_space().await?;
            // The directory can get a mirror only now that its free space is known.
            log.record_change(&mut log.state.lock());
            let error = directory.condition.borrow().error.clone();
            error.map_or(Ok(()), refuse_change)
        });
        register.await.unwrap_or(Err(StoreError::Closed))
    }
}

/// Makes the payloads of the directories that were missing at the start readable, once their disks are mounted.
///
/// Such a directory stays failed, so its payloads are verified and copied to the others.
pub(crate) async fn reopen_missing_directories<M: GroupMetadata>(
    shared: Arc<Shared<M>>,
    membership_mutex: Arc<tokio::sync::Mutex<()>>,
    options: StoreOptions,
) -> Result<Infallible, StoreError> {
    let is_missing =
        |directory: &Arc<Directory>| directory.get_live_bytes() > 0 && directory.get_disk().is_placeholder();
    let mut directories = Vec::from_iter(shared.log.files.directories.iter().filter(|item| is_missing(item)).cloned());
    while !directories.is_empty() && options.disk_opener.is_some() {
        sleep(REOPEN_INTERVAL).await;
        let _guard = membership_mutex.lock().await;
        let names = Vec::from_iter(directories.iter().map(|directory| directory.name.clone()));
        let mut results = inspect_directories(&names, &options).await.into_iter();
        directories.retain(|directory| match results.next().expect("each name has a result") {
            Ok(found) if found.label == Some((shared.store_id, directory.index)) && is_missing(directory) => {
                record_coverage("store_directory_reopened");
                tracing::info!(directory = directory.name, "a missing disk has returned; its data is being copied");
                directory.set_disk(found.disk);
                shared.log.record_change(&mut shared.log.state.lock());
                false
            }
            // Each further attempt would block another thread.
            Err(StoreError::Io { kind: std::io::ErrorKind::TimedOut, .. }) => false,
            _ => is_missing(directory),
        });
    }
    std::future::pending().await
}

fn describe_needed_directory(name: &str, stored_bytes: u64) -> String {
    format!(
        "{name} is not empty: it has {stored_bytes} bytes that are not stored on the server's other disks. Mount an \
         empty disk there, or wait until `epochfs disk list` shows 0 bytes"
    )
}

//! Finds the server's store. Its directories need not be configured, because `epochfs disk add` changes no file.
//!
//! Invariant: no store is formatted while a directory that the map service has recorded for the name is unexamined.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::disks::{GetRecordedDirectories, RecordedDirectories};
use epochfs_runtime::{Disk, record_coverage};
use epochfs_store::{InspectedDirectory, Store, StoreError, StoreLocation, inspect_directories, inspect_disks};
use epochfs_transport::{Endpoint, ServiceClient, TransportError};
use epochfs_types::FeatureVersion;
use tokio::time::timeout;

use crate::group::StoredReplica;
use crate::node::CALL_TIMEOUT;
use crate::{Error, Options};

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Marks a directory that a start has found empty, until it has a store. It tells the directory from a drained one.
const UNUSED_MARKER_NAME: &str = "unused";

/// The directories that a start has examined.
struct StoreSearch<'a> {
    options: &'a Options,
    configured_disks: Vec<Arc<dyn Disk>>,
    /// The directories that are not configured, by name.
    other_directories: BTreeMap<String, Result<InspectedDirectory, StoreError>>,
}

/// Opens the store that `disks`, or the map service, lead to. If there is none, it formats one.
///
/// Returns the mount points of the directories that it has examined, and that the store may not list.
pub async fn open_store(
    disks: Vec<Arc<dyn Disk>>,
    options: &Options,
    endpoint: &Endpoint,
    map_service: &ServiceClient,
) -> Result<(Store<StoredReplica>, BTreeMap<String, String>), Error> {
    let mut mount_points = BTreeMap::from_iter(disks.iter().filter_map(get_named_mount_point));
    let open_error = match Store::open_tentatively(disks.clone(), options.store.clone()).await {
        Ok(Some(store)) => return Ok((store, mount_points)),
        result => result.err(),
    };
    let directories = Vec::from_iter(inspect_disks(&disks, &options.store).await.into_iter().flatten());
    let mut search = StoreSearch { options, configured_disks: disks, other_directories: BTreeMap::new() };
    // The map service may have lost its state, and need this store's map for its restore.
    for location in directories.iter().filter_map(|directory| directory.forwarding.clone()) {
        if let Ok(Some(store)) = search.open_located_store(location).await {
            return Ok((store, mount_points));
        }
    }

    let drained_names = mark_unused_directories(&directories).await;
    let query = query_directories(&options.name, !mount_points.is_empty(), endpoint, map_service);
    let record = match &open_error {
        Some(_) => timeout(CALL_TIMEOUT, query).await.ok().and_then(Result::ok).flatten(),
        None => query.await?,
    };
    if let Some(RecordedDirectories { store_id, mount_points: recorded_mount_points, .. }) = &record {
        let directory_names = recorded_mount_points.keys().cloned().collect();
        if let Some(store) = search.open_located_store(StoreLocation { store_id: *store_id, directory_names }).await? {
            remove_unused_markers(&directories).await;
            return Ok((store, mount_points));
        }
    }
    open_error.map_or(Ok(()), Err)?;

    let mut added_disks = Vec::new();
    if let Some(record) = record {
        for directory in search.check_recorded_directories(&record)? {
            mount_points.extend(get_named_mount_point(&directory.disk));
            added_disks.extend(directory.label.is_none().then(|| directory.disk.clone()));
        }
        check_drained_directories(&options.name, &drained_names, &record)?;
    }
    let store = Store::open([search.configured_disks, added_disks.clone()].concat(), options.store.clone()).await?;
    remove_unused_markers(&directories).await;
    if !added_disks.is_empty() {
        // Only a roster names directories that are not configured.
        store.raise_format_version(FeatureVersion::V4).await?;
    }
    Ok((store, mount_points))
}

/// Returns the disks of the local file system that have no label.
fn list_unlabeled_disks(directories: &[InspectedDirectory]) -> Vec<Arc<dyn Disk>> {
    let directories = directories.iter().filter(|item| item.label.is_none() && item.disk.get_mount_point().is_some());
    directories.map(|directory| directory.disk.clone()).collect()
}

/// Marks the directories that were empty before this start. Returns the names of the others without a label or marker.
async fn mark_unused_directories(directories: &[InspectedDirectory]) -> Vec<String> {
    let mut drained_names = Vec::new();
    for disk in list_unlabeled_disks(directories) {
        let name = disk.get_name();
        let is_unused = tokio::task::spawn_blocking(move || {
            if !disk.was_empty_at_open() {
                return disk.open_existing_file(UNUSED_MARKER_NAME).is_ok();
            }
            if let Err(error) = disk.open_file(UNUSED_MARKER_NAME).and_then(|_| disk.sync_directory()) {
                tracing::warn!(%error, directory = disk.get_name(), "cannot mark the directory as unused");
            }
            true
        });
        drained_names.extend((!is_unused.await.unwrap_or(false)).then_some(name));
    }
    drained_names
}

async fn remove_unused_markers(directories: &[InspectedDirectory]) {
    for disk in list_unlabeled_disks(directories) {
        // A drained directory has no marker, and the store detects a failed disk itself.
        let remove_marker = move || disk.remove_file(UNUSED_MARKER_NAME).and_then(|()| disk.sync_directory());
        let _ = timeout(CALL_TIMEOUT, tokio::task::spawn_blocking(remove_marker)).await;
    }
}

fn get_named_mount_point(disk: &Arc<dyn Disk>) -> Option<(String, String)> {
    Some((disk.get_name(), disk.get_mount_point()?))
}

impl StoreSearch<'_> {
    /// Examines the directories of `location`, and those that they forward to. Opens the store if one has its label.
    async fn open_located_store(
        &mut self,
        StoreLocation { store_id, directory_names: mut names }: StoreLocation,
    ) -> Result<Option<Store<StoredReplica>>, StoreError> {
        while !names.is_empty() {
            names.sort_unstable();
            names.dedup();
            names.retain(|name| {
                !self.other_directories.contains_key(name)
                    && self.configured_disks.iter().all(|disk| disk.get_name() != *name)
            });
            let results = inspect_directories(&names, &self.options.store).await;
            let locations = results.iter().flatten().filter_map(|directory| directory.forwarding.clone());
            let next_names = locations.filter(|item| item.store_id == store_id).flat_map(|item| item.directory_names);
            let next_names = next_names.collect();
            self.other_directories.extend(std::mem::replace(&mut names, next_names).into_iter().zip(results));
        }
        let directories = self.other_directories.values().flatten();
        let labeled_directories = directories.filter(|item| item.label.is_some_and(|(id, _)| id == store_id));
        let disks = Vec::from_iter(labeled_directories.map(|directory| directory.disk.clone()));
        if disks.is_empty() {
            return Ok(None);
        }
        record_coverage("storage: the store is in directories that are not configured");
        Store::open_tentatively([self.configured_disks.clone(), disks].concat(), self.options.store.clone()).await
    }

    /// Returns the directories of `record` that are not configured, unless one cannot be read or is not mounted.
    fn check_recorded_directories(&self, record: &RecordedDirectories) -> Result<Vec<&InspectedDirectory>, StoreError> {
        let (mut directories, mut problems) = (Vec::new(), Vec::new());
        for (name, old_mount_point) in &record.mount_points {
            match self.other_directories.get(name) {
                Some(Ok(directory)) => match directory.disk.get_mount_point() {
                    Some(path) if path != *old_mount_point && Path::new(old_mount_point).starts_with(&path) => problems
                        .push(format!("{name} is on the file system at {path}, and was on one at {old_mount_point}")),
                    _ => directories.push(directory),
                },
                Some(Err(error)) => problems.push(error.to_string()),
                None => {}
            }
        }
        if problems.is_empty() {
            return Ok(directories);
        }
        Err(StoreError::Refused(format!(
            "the configured directories of {name} have no data, and its store may be in others: {}. Mount those \
             disks, and start it again. If their data is gone, create the directories on empty disks with the same \
             mount points, or run `epochfs server drain --wait {name}`, start it, and run `epochfs server add {name}`",
            problems.join("; "),
            name = self.options.name
        )))
    }
}

/// Refuses a directory that a drain may have emptied without a trace of its successors, as release c66a8388 does.
fn check_drained_directories(
    server_name: &str,
    drained_names: &[String],
    record: &RecordedDirectories,
) -> Result<(), StoreError> {
    match drained_names.first().filter(|_| !record.is_complete) {
        None => Ok(()),
        Some(name) => Err(StoreError::WrongDirectory {
            directory: name.clone(),
            reason: format!(
                "has been used, and has no data. After `epochfs disk drain`, the store of {server_name} is in the \
                 directories of `epochfs disk add`: append them to node.directories. To replace that store with an \
                 empty one, remove every file from the configured directories"
            ),
        }),
    }
}

/// Waits for the map service's record. It is `None` unless a server with `name` is in service.
///
/// Only directories with mount points are recorded. Without `has_mount_points`, a leader that has no record suffices.
async fn query_directories(
    name: &str,
    has_mount_points: bool,
    endpoint: &Endpoint,
    map_service: &ServiceClient,
) -> Result<Option<RecordedDirectories>, TransportError> {
    tracing::info!(map_addresses = ?map_service.get_addresses(), "looking for the store with the map service, which in a new cluster needs `epochfs cluster create DIRECTORY`");
    let request = GetRecordedDirectories { name: name.to_owned() };
    loop {
        match timeout(CALL_TIMEOUT, map_service.call_leader(&request, CALL_TIMEOUT)).await {
            Ok(Err(TransportError::Incompatible(_))) | Err(_) => {}
            Ok(result) => return result,
        }
        // The search for a leader does not end while that runs the previous release, which has no record.
        let channels =
            map_service.get_addresses().into_iter().map(|item| endpoint.get_channel(&item, ServiceClient::CHANNEL));
        let request = &request;
        let results =
            futures::future::join_all(channels.map(|item| async move { item.call(request, CALL_TIMEOUT).await })).await;
        if results.iter().any(|result| matches!(result, Err(TransportError::Incompatible(_)))) {
            if !has_mount_points {
                return Ok(Some(RecordedDirectories::default()));
            }
            tracing::warn!(
                "the configured directories have no data, and a map leader of the previous release cannot tell whether \
                 the store is on added disks; waiting. Upgrade the map members, or append those disks to node.directories"
            );
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

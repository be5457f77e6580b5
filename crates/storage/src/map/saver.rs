//! Saves each revision of the map in the background.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochfs_map::{ClusterMap, MapDelta};
use epochfs_store::{IndexDisk, Store};
use epochfs_types::Revision;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::failure_log::FailureLog;
use crate::group::StoredReplica;
use crate::map::file::MapFile;
use crate::migration::pacer::Pacer;

/// A server whose disk is slow, hung or full must still follow the map. A restore detects what it has not saved.
const SAVE_TIMEOUT: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
struct Progress {
    saved_revision: Revision,
    /// A wait for this revision has timed out. Nothing waits again until it is saved.
    overdue_revision: Revision,
}

/// Holds the newest map that the server has received, and writes it to a [`MapFile`] beside each copy of the index.
pub struct MapSaver {
    store: Store<StoredReplica>,
    map: Mutex<ClusterMap>,
    changed: Notify,
    progress: watch::Sender<Progress>,
}

impl MapSaver {
    pub fn new(store: Store<StoredReplica>) -> Arc<Self> {
        Arc::new(Self { store, map: Mutex::default(), changed: Notify::new(), progress: watch::Sender::default() })
    }

    pub fn read_map<T>(&self, read: impl FnOnce(&ClusterMap) -> T) -> T {
        read(&self.map.lock())
    }

    pub fn get_saved_revision(&self) -> Revision {
        self.progress.borrow().saved_revision
    }

    /// Starts to save `delta`. Returns whether it has changed the map.
    pub fn add_delta(&self, delta: MapDelta) -> bool {
        let is_applied = self.map.lock().apply_delta(delta);
        if is_applied {
            self.changed.notify_one();
        }
        is_applied
    }

    /// Waits until `revision` is saved, for at most [`SAVE_TIMEOUT`].
    pub async fn wait_until_saved(&self, revision: Revision) {
        let mut receiver = self.progress.subscribe();
        let is_finished = |progress: &Progress| {
            progress.saved_revision >= revision || progress.saved_revision < progress.overdue_revision
        };
        if timeout(SAVE_TIMEOUT, receiver.wait_for(is_finished)).await.is_err() {
            self.progress.send_modify(|progress| progress.overdue_revision = revision);
        }
    }

    /// All servers' files are full at the same revision, and a replacement writes three times the map. It therefore
    /// waits for the end of a burst of client writes.
    pub async fn save_maps(&self, pacer: &Pacer) {
        let (mut open_files, failure_log) = (BTreeMap::<usize, MapFile>::new(), FailureLog::default());
        let mut directory_changes = self.store.watch_directories();
        loop {
            tokio::select! {
                biased;
                () = self.changed.notified() => {}
                _ = directory_changes.changed(), if !open_files.is_empty() => {}
                () = pacer.wait_until_idle(), if open_files.values().any(MapFile::is_full) => {}
            }
            if !pacer.is_busy() {
                open_files.retain(|_, file| !file.is_full());
            }
            let disks = self.store.list_index_disks();
            let results =
                join_all(disks.iter().map(|disk| self.save_map(disk, open_files.remove(&disk.get_id())))).await;
            open_files.clear();
            for (disk, result) in disks.iter().zip(results) {
                match result.transpose() {
                    Ok(file) => open_files.extend(file.map(|file| (disk.get_id(), file))),
                    Err(error) => failure_log.log_failure("save the map", format_args!("{}: {error}", disk.get_name())),
                }
            }
            // A copy that a full disk lacks is written with the next revision.
            if let Some(revision) = open_files.values().map(MapFile::get_revision).min() {
                self.progress.send_modify(|progress| progress.saved_revision = revision);
            } else {
                sleep(RETRY_DELAY).await;
                self.changed.notify_one();
            }
        }
    }

    /// Returns `None` if `disk` has failed.
    async fn save_map(&self, disk: &IndexDisk, file: Option<MapFile>) -> Option<std::io::Result<MapFile>> {
        let delta = self.map.lock().compute_delta(file.as_ref().map_or(Revision(0), MapFile::get_revision));
        let save_delta = move |disk: &dyn epochfs_runtime::Disk| match file {
            Some(file) if file.get_revision() == delta.revision => Ok(file),
            Some(file) => file.append_delta(&delta),
            None => MapFile::create(disk, &delta),
        };
        disk.run_operation(save_delta).await
    }
}

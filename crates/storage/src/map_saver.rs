//! Saves each revision of the map in the background.

use std::sync::Arc;
use std::time::Duration;

use epochfs_map::{ClusterMap, MapDelta};
use epochfs_runtime::{Disk, run_blocking};
use epochfs_types::Revision;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::failure_log::FailureLog;
use crate::map_file::MapFile;

/// A server whose disk is slow, hung or full must still follow the map. A restore detects what it has not saved.
const SAVE_TIMEOUT: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
struct Progress {
    saved_revision: Revision,
    /// A wait for this revision has timed out. Nothing waits again until it is saved.
    overdue_revision: Revision,
}

/// Holds the newest map that the server has received, and writes it to a [`MapFile`].
pub struct MapSaver {
    disk: Arc<dyn Disk>,
    map: Mutex<ClusterMap>,
    changed: Notify,
    progress: watch::Sender<Progress>,
}

impl MapSaver {
    pub fn new(disk: Arc<dyn Disk>) -> Arc<Self> {
        Arc::new(Self { disk, map: Mutex::default(), changed: Notify::new(), progress: watch::Sender::default() })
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

    pub async fn save_maps(self: Arc<Self>) {
        let (mut open_file, failure_log) = (None::<MapFile>, FailureLog::default());
        loop {
            self.changed.notified().await;
            let (file, disk) = (open_file.take().filter(|file| !file.is_full()), self.disk.clone());
            let delta = self.map.lock().compute_delta(file.as_ref().map_or(Revision(0), MapFile::get_revision));
            let save_delta = move || match file {
                Some(file) => file.append_delta(&delta),
                None => MapFile::create(&*disk, &delta),
            };
            match run_blocking(save_delta).await {
                Ok(file) => {
                    self.progress.send_modify(|progress| progress.saved_revision = file.get_revision());
                    open_file = Some(file);
                }
                Err(error) => {
                    failure_log.log_failure("save the map", format_args!("{}: {error}", self.disk.get_name()));
                    sleep(RETRY_DELAY).await;
                    self.changed.notify_one();
                }
            }
        }
    }
}

//! An operator's requests about the disks of one storage server, and the map service's record of those disks.

use std::collections::BTreeMap;

use epochfs_map::Member;
use epochfs_types::ServerId;
use serde::{Deserialize, Serialize};

use crate::LeaderResponse;
use crate::admin::AdminRefusal;

crate::define_methods! {
    190, Administrator: ListDisks => Result<Vec<DiskReport>, AdminRefusal>;
    191, Administrator: ChangeDisk => Result<Vec<DiskReport>, AdminRefusal>;
    // Their callers tolerate a leader that does not know them, so they are also used at feature version 4.
    360, Server: RecordDirectories => LeaderResponse<()>;
    361, Server: GetRecordedDirectories => LeaderResponse<Option<RecordedDirectories>>;
}

/// The stage of a disk's life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DiskState {
    /// It takes new data.
    Active,
    /// Its data is moving to the server's other disks.
    Draining,
    /// It is empty, and may be removed.
    Drained,
    /// It returns errors, hangs or is missing.
    Failed,
    /// It has failed, and an operator has replaced it or given it up. It is listed until its data is repaired.
    Retired,
}

/// One data directory of a storage server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskReport {
    /// Its path on the server.
    pub directory: String,
    /// Its state.
    pub state: DiskState,
    /// Its data. For a disk that is not active, the data that the server's other disks still lack.
    pub stored_bytes: u64,
    /// It is 0 unless the disk is active.
    pub capacity_bytes: u64,
    /// The part of the capacity that new data can take.
    pub available_bytes: u64,
    /// Whether it has one of the two copies of the server's index.
    pub has_index: bool,
    /// The cause of its failure.
    pub error: Option<String>,
}

/// Returns the receiver's disks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListDisks {
    /// The expected receiver.
    pub server_id: ServerId,
}

/// What [`ChangeDisk`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskChange {
    /// Puts an empty directory into service.
    Add,
    /// Moves the directory's data to the others. It retires a failed one.
    Drain,
    /// Like `Add`, and retires a failed directory.
    Replace,
}

/// Changes one disk, and returns all. It is idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeDisk {
    /// The expected receiver.
    pub server_id: ServerId,
    /// A path on the server.
    pub directory: String,
    /// The change.
    pub change: DiskChange,
}

/// Tells the map service that the sender's directories have changed since its registration.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordDirectories {
    /// The sender.
    pub member: Member,
    /// Orders the requests of one incarnation, from 1.
    pub sequence: u64,
    /// See [`crate::map::RegisterServer::mount_points`].
    pub mount_points: BTreeMap<String, String>,
    /// See [`crate::map::RegisterServer::capacity_bytes`].
    pub capacity_bytes: u64,
}

/// Returns the directories of the server with `name`, if it is in service.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRecordedDirectories {
    /// Name that operators use.
    pub name: String,
}

/// The directories in which a server's store was last known to be.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedDirectories {
    /// See [`crate::map::RegisterServer::store_id`].
    pub store_id: u64,
    /// See [`crate::map::RegisterServer::mount_points`].
    pub mount_points: BTreeMap<String, String>,
    /// Whether it was recorded at feature version 5. Release c66a8388 reports only the configured directories.
    pub is_complete: bool,
}

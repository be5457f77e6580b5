//! An operator's requests about the disks of one storage server. They need feature version 4.

use epochfs_types::ServerId;
use serde::{Deserialize, Serialize};

use crate::admin::AdminRefusal;

crate::define_methods! {
    190, Administrator: ListDisks => Result<Vec<DiskReport>, AdminRefusal>;
    191, Administrator: ChangeDisk => Result<Vec<DiskReport>, AdminRefusal>;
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

//! Requests by which storage servers learn which file contents to delete.

use epochfs_types::{DataId, Epoch, ServerId};
use serde::{Deserialize, Serialize};

use crate::LeaderResponse;

crate::define_methods! {
    600, Server: GetDeletions => LeaderResponse<Deletions>;
    601, Server: FindDeletedData => LeaderResponse<DeletedData>;
    610, Server: AnnounceServer => LeaderResponse<()>;
}

/// Shows that the sender reaches the leader, which can then get the map from it while the map service is down.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceServer {
    /// The sender.
    pub server_id: ServerId,
    /// The sender's address.
    pub address: String,
}

/// Returns entries of the metadata service's deletion log. It waits up to 2 s for the first one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetDeletions {
    /// `next_cursor` of the previous reply. With `None`, the reply is immediate and has only the end of the log.
    pub cursor: Option<u64>,
}

/// Consecutive entries of the deletion log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deletions {
    /// The entries.
    pub deleted: DeletedData,
    /// The cursor for the next request.
    pub next_cursor: u64,
    /// Whether the log does not have the entries at `cursor`, because it has dropped them or belongs to another
    /// namespace. The server then checks all that it stores with [`FindDeletedData`].
    pub has_skipped_entries: bool,
}

/// Returns those of `data_ids` that the metadata service has issued and has since deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindDeletedData {
    /// At most 65,536 IDs.
    pub data_ids: Vec<DataId>,
}

/// File contents that no session can read or write any more.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DeletedData {
    /// The contents.
    pub data_ids: Vec<DataId>,
    /// Epoch of the latest eviction. A server reaches it before it deletes, so an evicted client cannot read zeros.
    pub minimum_epoch: Epoch,
    /// The other IDs of a [`FindDeletedData`] whose deletion would not enter the log. `None` stands for all of them.
    #[serde(with = "epochfs_types::since_v4")]
    pub unlogged_ids: Option<Vec<DataId>>,
}

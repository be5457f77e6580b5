//! The request with which a search for data skips a long hole. See `journal/design/sparse-search.md`.

use std::time::Duration;

use epochfs_protocol::storage::FindNextExtent;
use epochfs_types::DataId;
use tokio::time::timeout;

use crate::StorageClient;

/// The request needs every group, and the caller's probes only those up to the next data.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(2);

impl StorageClient {
    /// Returns an offset up to which no write that was acknowledged before the call has data, from `offset` on.
    ///
    /// It returns `offset` if a group cannot tell. It needs feature version 4.
    pub async fn find_hole_end(&self, data_id: DataId, offset: u64) -> u64 {
        let search = self.call_all_members(|fence| FindNextExtent { fence, data_id, offset });
        let hole_ends = timeout(SEARCH_TIMEOUT, search).await.ok().and_then(Result::ok);
        hole_ends.into_iter().flatten().min().unwrap_or(offset)
    }

    /// Returns the number of requests that [`Self::find_hole_end`] can send.
    pub fn count_servers(&self) -> usize {
        self.shared.routing.get_map().servers.len()
    }
}

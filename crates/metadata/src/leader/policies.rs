//! Tells storage servers which file contents stay coded.

use epochfs_protocol::metadata::{GetRedundancies, Redundancies};

use super::{Leader, RequestError, RequestResult};

/// IDs that are checked under one lock of the state, so that a large request does not delay changes.
const CHECKED_ID_COUNT: usize = 512;

impl Leader {
    pub async fn get_redundancies(&self, request: GetRedundancies) -> RequestResult<Redundancies> {
        // An emptied, replaced or partly restored namespace would make the servers convert all coded data.
        self.check_namespace().await.map_err(|_| RequestError::NotLeader)?;
        let mut result = self.query_state(|state| state.get_redundancies(&[])).await?;
        for data_ids in request.data_ids.chunks(CHECKED_ID_COUNT) {
            result.coded_data_ids.extend(self.read_state(|state| state.get_redundancies(data_ids))?.coded_data_ids);
            tokio::task::yield_now().await;
        }
        Ok(result)
    }
}

//! Tells storage servers which file contents to delete.

use epochfs_protocol::metadata::MAX_WAIT;
use epochfs_protocol::reclamation::{DeletedData, Deletions, FindDeletedData, GetDeletions};

use super::{Leader, RequestResult};
use crate::state::Topic;

/// IDs that are checked under one lock of the state, so that a large request does not delay changes.
const CHECKED_ID_COUNT: usize = 512;

impl Leader {
    pub async fn get_deletions(&self, GetDeletions { cursor }: GetDeletions) -> RequestResult<Deletions> {
        self.confirm_leadership().await?;
        let wait = self.wait_for_state(&[Topic::Deletions], |state| {
            Ok(Some(state.get_deletions(cursor)?).filter(|deletions| deletions.next_cursor != cursor))
        });
        match tokio::time::timeout(MAX_WAIT, wait).await {
            Ok(result) => result,
            Err(_) => self.read_state(|state| state.get_deletions(cursor)),
        }
    }

    pub async fn find_deleted_data(&self, request: FindDeletedData) -> RequestResult<DeletedData> {
        let mut deleted = self.query_state(|state| state.find_deleted_data(&[])).await?;
        for candidates in request.data_ids.chunks(CHECKED_ID_COUNT) {
            let part = self.read_state(|state| state.find_deleted_data(candidates))?;
            deleted.data_ids.extend(part.data_ids);
            deleted.minimum_epoch = part.minimum_epoch;
            tokio::task::yield_now().await;
        }
        Ok(deleted)
    }
}
